//! Joins of three to eight tables that are hard to plan, and that a good plan answers in seconds.

use itertools::Itertools;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    orders::{self, Order},
    schema::{Schema, Table, Values, between, pick},
};

/// The joins of a query's best order together deliver this many times the rows of the largest table, at least and at most.
const WORK: (f64, f64) = (2.5, 30.0);

/// Strict filters leave little to move, whatever the plan. So in this share of the queries, the shares that the filters keep
/// multiply to no less than this.
const MILD_QUERIES: f64 = 0.7;
const MILD_SHARE: f64 = 0.1;

/// A schema may have no join of the wanted kind. After this many, another kind is drawn.
const JOINS_TRIED: usize = 300;

/// A join that is still too large after this many filters were tried is given up.
const FILTERS_TRIED: usize = 20;

pub struct Query<'a> {
    pub join: Join<'a>,
    /// The best first.
    pub orders: Vec<Order>,
    /// The text before FROM, and after WHERE's conditions.
    around: (String, String),
}

/// Inner joins and their filters. The relation at position `i` is called `ti`.
pub struct Join<'a> {
    pub relations: Vec<Relation<'a>>,
    /// Each is a set of columns that must all be equal.
    pub classes: Vec<Vec<Column>>,
    /// The first of these relations must have the lower `amount`.
    pub comparison: Option<(usize, usize)>,
    schema: &'a Schema,
}

pub struct Relation<'a> {
    table: &'a Table,
    filter: Option<Filter>,
}

/// The position of a relation, and that of one of its table's keys.
pub type Column = (usize, usize);

#[derive(Clone, Copy)]
enum Filter {
    /// One condition, which keeps this many rows of a thousand.
    Plain(u64),
    /// Three that all keep about the same rows, so many of a thousand.
    Agreeing(u64),
    /// Two that each keep half of the rows, and together so many of a thousand.
    Opposed(u64),
    /// A range of a dimension's ids. It keeps quite another share of the facts than of the dimension.
    Ids(Values),
    /// The zones that have these values of their key. No statistic of a single column says which those are.
    Zones(Values),
}

impl<'a> Query<'a> {
    pub fn draw(schema: &'a Schema, dice: &mut StdRng) -> Self {
        let largest = schema.tables.iter().map(|table| table.rows).max().unwrap_or(0) as f64;
        loop {
            // The kind is fixed first, or those that most often have the right size would crowd out the others.
            let least_share = if dice.random_bool(MILD_QUERIES) { MILD_SHARE } else { 0.0 };
            let kind = *pick(&[[false, false], [true, false], [true, true]], dice);
            for _ in 0..JOINS_TRIED {
                let mut join = Join::draw(schema, dice);
                if [join.is_many_to_many(), join.is_self_join()] == kind
                    && let Some(orders) = join.filter_to_size(largest, least_share, dice)
                {
                    return Self { around: draw_output(join.relations.len(), dice), join, orders };
                }
            }
        }
    }

    /// With no order, the tables are listed as they were drawn.
    pub fn sql(&self, order: Option<&Order>) -> String {
        let listed = || (0..self.join.relations.len()).map(|at| self.join.item(at)).join(", ");
        let from = order.map_or_else(listed, |order| order.from.clone());
        format!("{} FROM {from} WHERE {} {}", self.around.0, self.join.conditions().join(" AND "), self.around.1)
    }
}

/// Every answer is small and exact, and its order is fixed. All but the top-N depend on every row of the join.
fn draw_output(relations: usize, dice: &mut StdRng) -> (String, String) {
    let [w, x, y, z] = [(); 4].map(|()| format!("t{}", dice.random_range(0..relations)));
    let sum = if dice.random() { format!("sum({y}.amount)") } else { format!("sum({y}.amount * {z}.b)") };
    let (before, after) = match dice.random_range(0..6) {
        0 => (format!("count(*), {sum}"), String::new()),
        1 => (format!("{w}.b, count(*), {sum}, max({x}.name)"), "GROUP BY 1 ORDER BY 1".into()),
        2 => (format!("{w}.b / 10, {x}.b % 10, count(*), {sum}"), "GROUP BY 1, 2 ORDER BY 1, 2".into()),
        3 => (
            format!("count(*), sum(s), sum(s % 1009), min(name) FROM (SELECT {w}.name, {sum} AS s"),
            format!("GROUP BY {w}.id, {w}.name) g"),
        ),
        4 => (
            format!("count(*), sum(s), sum(s % 1009) FROM (SELECT {sum} AS s"),
            format!("GROUP BY {w}.a, {x}.c, {z}.b) g"),
        ),
        _ => {
            let ids = (0..relations).map(|at| format!("t{at}.id")).join(", ");
            (format!("{y}.amount, {w}.name, {x}.name"), format!("ORDER BY 1 DESC, {ids} LIMIT 100"))
        }
    };
    (format!("SELECT {before}"), after)
}

impl<'a> Join<'a> {
    fn draw(schema: &'a Schema, dice: &mut StdRng) -> Self {
        let facts = schema.tables.iter().filter(|table| table.is_fact).collect_vec();
        let relations = vec![Relation { table: pick::<&Table>(&facts, dice), filter: None }];
        let mut join = Self { relations, classes: Vec::new(), comparison: None, schema };
        let size = dice.random_range(3..=8);
        while join.relations.len() < size {
            let column = *pick(&join.columns(), dice);
            let domain = join.domain(column);
            // A step adds either a fact with such a key, or the table that the key refers to.
            if dice.random_bool(0.2) {
                let table = *pick(&facts, dice);
                if let Some(key) = table.keys.iter().position(|key| key.domain == domain) {
                    join.comparison =
                        join.comparison.or(dice.random_bool(0.3).then_some((column.0, join.relations.len())));
                    join.add(table, key, column);
                }
            } else if join.class_of(column).iter().all(|&(_, key)| key != 0) {
                join.add(&schema.tables[domain], 0, column);
            }
        }
        let closes_cycle =
            |&(a, b): &(Column, Column)| join.domain(a) == join.domain(b) && !join.class_of(a).contains(&b);
        let cycles = join.columns().into_iter().tuple_combinations().filter(closes_cycle).collect_vec();
        if let Some(&(a, b)) = cycles.choose(dice).filter(|_| dice.random_bool(0.4)) {
            join.equate(a, b);
        }
        join
    }

    fn add(&mut self, table: &'a Table, key: usize, partner: Column) {
        self.relations.push(Relation { table, filter: None });
        self.equate(partner, (self.relations.len() - 1, key));
    }

    fn equate(&mut self, a: Column, b: Column) {
        let merged = [self.class_of(a), self.class_of(b)].concat();
        self.classes.retain(|class| !merged.contains(&class[0]));
        self.classes.push(merged);
    }

    /// Adds filters until the best order's work is within `WORK`, and gives the orders. None if that fails.
    fn filter_to_size(&mut self, largest: f64, least_share: f64, dice: &mut StdRng) -> Option<Vec<Order>> {
        for _ in 0..FILTERS_TRIED {
            self.tighten(dice);
            if self.relations.iter().map(|it| it.rows() / it.table.rows as f64).product::<f64>() < least_share {
                break;
            }
            let orders = orders::draw(self, dice);
            if orders[0].rows <= WORK.1 * largest {
                return (orders[0].rows >= WORK.0 * largest).then_some(orders);
            }
        }
        None
    }

    /// Draws a filter for one relation, and keeps it unless the relation has a stricter one.
    fn tighten(&mut self, dice: &mut StdRng) {
        let at = dice.random_range(0..self.relations.len());
        let table = self.relations[at].table;
        let filter = match dice.random_range(0..if table.is_fact { 4 } else { 6 }) {
            0 => Filter::Plain(between(10.0, 900.0, dice)),
            1 => Filter::Agreeing(between(1.0, 900.0, dice)),
            2 => Filter::Opposed(between(1.0, 100.0, dice)),
            3 | 4 => {
                let (key, width) = table.zoned;
                let all = if table.is_fact { table.keys[key].values } else { table.used };
                let count = between(width as f64, all.count as f64, dice).min(all.count);
                // Only the lowest values of a skewed key are distributed as all of them are.
                let first = all.first + if all.skew > 1 { 0 } else { dice.random_range(0..=all.count - count) };
                let end = (first + count)
                    .next_multiple_of(width)
                    .min(table.keys[key].values.first + table.keys[key].values.count);
                let first = (first - first % width).max(table.keys[key].values.first);
                Filter::Zones(Values { first, count: end - first, ..all })
            }
            _ => {
                let count = between(1.0, table.used.count as f64, dice).max(table.used.count / 100);
                let skipped = if dice.random() { 0 } else { dice.random_range(0..=table.used.count - count) };
                Filter::Ids(Values { first: table.used.first + skipped, count, skew: 1 })
            }
        };
        let filtered = Relation { table, filter: Some(filter) };
        if filtered.rows() < self.relations[at].rows() {
            self.relations[at] = filtered;
        }
    }

    fn columns(&self) -> Vec<Column> {
        let of = |(at, relation): (usize, &Relation)| (0..relation.table.keys.len()).map(move |key| (at, key));
        self.relations.iter().enumerate().flat_map(of).collect()
    }

    fn domain(&self, (at, key): Column) -> usize {
        self.relations[at].table.keys[key].domain
    }

    fn class_of(&self, column: Column) -> Vec<Column> {
        self.classes.iter().find(|class| class.contains(&column)).cloned().unwrap_or(vec![column])
    }

    /// In the rows that pass the relation's filter.
    pub fn values(&self, (at, key): Column) -> Values {
        match self.relations[at].filter {
            Some(Filter::Ids(ids)) if key == 0 => ids,
            Some(Filter::Zones(values)) if key == self.relations[at].table.zoned.0 => values,
            _ => self.relations[at].table.keys[key].values,
        }
    }

    /// A relation as FROM names it.
    pub fn item(&self, at: usize) -> String {
        format!("{} t{at}", self.relations[at].table.name)
    }

    pub fn conditions(&self) -> Vec<String> {
        let name = |&(at, key): &Column| format!("t{at}.{}", self.relations[at].table.keys[key].name);
        let pairs = self.classes.iter().flat_map(|class| class.iter().map(name).tuple_windows());
        let comparison = self.comparison.map(|(lower, higher)| format!("t{lower}.amount < t{higher}.amount"));
        let filters = self
            .relations
            .iter()
            .enumerate()
            .filter_map(|(at, relation)| Some(relation.filter?.sql(at, relation.table)));
        pairs.map(|(a, b)| format!("{a} = {b}")).chain(comparison).chain(filters).collect()
    }

    fn is_many_to_many(&self) -> bool {
        self.classes.iter().any(|class| class.iter().filter(|&&(_, key)| key != 0).count() > 1)
    }

    fn is_self_join(&self) -> bool {
        let facts = self.relations.iter().map(|relation| relation.table).filter(|table| table.is_fact);
        !facts.map(|table| &table.name).all_unique()
    }

    /// Each thing that makes a join hard to plan, and whether this one has it.
    pub fn traits(&self) -> [(&'static str, bool); 7] {
        let all = self.classes.iter().flatten().copied().filter(|&(_, key)| key != 0).collect_vec();
        let is_correlated =
            |relation: &Relation| matches!(relation.filter, Some(Filter::Agreeing(_) | Filter::Opposed(_)));
        [
            ("skew", all.iter().any(|&column| self.values(column).skew > 1)),
            ("correlated", self.relations.iter().any(is_correlated)),
            ("zones", self.relations.iter().any(|it| matches!(it.filter, Some(Filter::Zones(_))))),
            ("many-to-many", self.is_many_to_many()),
            ("self-join", self.is_self_join()),
            ("cycle", self.classes.iter().map(|class| class.len() - 1).sum::<usize>() >= self.relations.len()),
            ("partly-used", all.iter().any(|&it| self.values(it).count < self.schema.tables[self.domain(it)].rows)),
        ]
    }
}

impl Relation<'_> {
    /// Those that pass its filter.
    pub fn rows(&self) -> f64 {
        match self.filter {
            None => self.table.rows as f64,
            Some(Filter::Plain(kept) | Filter::Agreeing(kept) | Filter::Opposed(kept)) => {
                (self.table.rows * kept) as f64 / 1000.0
            }
            Some(Filter::Ids(ids)) => ids.count as f64,
            Some(Filter::Zones(Values { first, count, .. })) => {
                let all = self.table.keys[self.table.zoned.0].values;
                self.table.rows as f64 * (all.share_below(first + count) - all.share_below(first))
            }
        }
    }
}

impl Filter {
    fn sql(self, at: usize, table: &Table) -> String {
        match self {
            Self::Plain(kept) => format!("t{at}.a < {kept}"),
            Self::Agreeing(kept) => {
                format!("t{at}.a < {kept} AND t{at}.b <= {} AND t{at}.c > {}", kept / 10, 999 - kept)
            }
            Self::Opposed(kept) => format!("t{at}.a < {} AND t{at}.b >= 50", 500 + kept),
            Self::Ids(Values { first, count, .. }) => format!("t{at}.id BETWEEN {first} AND {}", first + count - 1),
            Self::Zones(Values { first, count, .. }) => {
                format!("t{at}.zone BETWEEN {} AND {}", first / table.zoned.1, (first + count - 1) / table.zoned.1)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice;

    #[test]
    fn a_seed_always_gives_the_same_queries_and_every_trait_is_common() {
        let draw = |number| {
            let schema = Schema::draw(1_000_000, &mut dice(1, "schema", number / 10));
            let query = Query::draw(&schema, &mut dice(1, "query", number));
            (schema.statements(), query.sql(query.orders.first()), query.join.traits())
        };
        assert_eq!(draw(7), draw(7));
        let counts = (0..100).flat_map(|number| draw(number).2).filter(|(_, has)| *has).counts();
        assert!(counts.len() == 7 && counts.values().all(|&count| count >= 15), "{counts:?}");
    }
}
