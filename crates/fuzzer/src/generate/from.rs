//! `FROM`: tables, derived tables and every kind of join.

use itertools::Itertools;

use super::{Column, Generator, MAX_PAIRS, Relation, Scope, expr::COMPARISONS};
use crate::{dice::mix, values::Kind};

/// Conditions between two sets of columns, and the share of the pairs of rows that they are expected to let through.
pub struct Link {
    pub conditions: Vec<String>,
    pub share: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Stored,
    Named,
    Derived,
    Nested,
    Values,
    Series,
}

impl Generator<'_> {
    pub fn from(&self, around: &Scope, most_joins: usize) -> Relation {
        let _part = self.dice.part();
        // In a star or a snowflake, every join finds at most about one row, so the first table's rows go through all.
        let star = self.dice.chance(35);
        let mut left = self.source(around, star);
        let percent = if star { 45 } else { [15, 25, 25, 60][self.dice.address() as usize % 4] };
        self.dice.some(most_joins, percent, || {
            if self.has_room() {
                let tables = self.tables.get();
                match if star { self.lookup(&left, around) } else { self.join(&left, around) } {
                    Some(joined) if joined.rows * around.rows.sqrt() <= MAX_PAIRS.max(1.5 * left.rows) => left = joined,
                    _ => self.tables.set(tables),
                }
            }
        });
        left
    }

    /// More tables after commas, and the conditions that join them in the `WHERE`.
    pub fn list(&self, from: &mut Relation, around: &Scope) -> Vec<String> {
        let conditions = self.dice.some(3, 6, || {
            let right = self.has_room().then(|| self.source(around, false))?;
            let link = self.link(&from.columns, &right.columns, from.rows * right.rows, false);
            let rows = (from.rows * right.rows * link.share).max(from.rows);
            (rows * around.rows.sqrt() <= MAX_PAIRS).then_some(())?;
            (from.sql, from.rows) = (format!("{}, {}", from.sql, right.sql), rows);
            from.columns.extend(right.columns);
            Some(link.conditions)
        });
        conditions.into_iter().flatten().flatten().collect()
    }

    fn source(&self, around: &Scope, large: bool) -> Relation {
        use Source::*;
        let _part = self.dice.part();
        let named = self.named.borrow().clone();
        let source = self.dice.weighted(&[
            (70, Stored),
            (if named.is_empty() { 0 } else { 70 }, Named),
            (if around.depth > 0 { 22 } else { 0 }, Derived),
            (4, Nested),
            (2, Values),
            (1, Series),
        ]);
        self.tables.set(self.tables.get() + usize::from(!matches!(source, Derived | Nested)));
        match source {
            Stored => {
                let options =
                    (0..if large { 3 } else { 1 }).map(|_| &self.relations[self.dice.below(self.relations.len())]);
                self.aliased(options.max_by_key(|it| it.rows as u64).expect("there are options").clone(), "")
            }
            Named => self.aliased(self.dice.pick(&named), ""),
            Derived => {
                let inner = if self.dice.chance(30) { around.inside() } else { around.apart() };
                self.derived(&inner)
            }
            Nested => {
                let left = self.source(&around.apart(), false);
                match self.join(&left, &around.apart()).filter(|joined| joined.rows <= MAX_PAIRS) {
                    Some(joined) if !joined.sql.starts_with(&left.sql) => joined,
                    Some(joined) => Relation { sql: format!("({})", joined.sql), ..joined },
                    None => left,
                }
            }
            Values => {
                let kinds = [Kind::Int, self.dice.weighted(&Kind::WEIGHTED)];
                let rows = self.dice.several(5, 60, || format!("({})", kinds.map(|it| self.literal(it)).join(", ")));
                let columns =
                    ["a", "b"].iter().zip(kinds).map(|(name, kind)| Column::new(name.to_string(), kind, kind as u64));
                let sql = format!("(VALUES {})", rows.join(", "));
                self.aliased(Relation { sql, columns: columns.collect(), rows: rows.len() as f64 }, " (a, b)")
            }
            Series => {
                let rows = self.dice.pick(&[2, 0, 10, 300]);
                let column = Column { collisions: 1.0 / f64::from(rows + 1), ..Column::new("a".into(), Kind::Int, 0) };
                let sql = format!("generate_series(1, {rows})");
                self.aliased(Relation { sql, columns: vec![column], rows: rows.into() }, " (a)")
            }
        }
    }

    pub fn derived(&self, around: &Scope) -> Relation {
        let (query, _) = self.query(around, None, false);
        self.aliased(Relation { sql: format!("({})", query.sql), ..query }, "")
    }

    pub fn aliased(&self, relation: Relation, column_names: &str) -> Relation {
        let (alias, identity) = (self.alias('r'), self.dice.address());
        let qualify =
            |it: Column| Column { sql: format!("{alias}.{}", it.sql), identity: mix(identity ^ it.identity), ..it };
        let columns = relation.columns.into_iter().map(qualify).collect();
        Relation { sql: format!("{} {alias}{column_names}", relation.sql), columns, rows: relation.rows }
    }

    /// Joins on the new table's most distinct column.
    fn lookup(&self, left: &Relation, around: &Scope) -> Option<Relation> {
        let right = self.source(around, false);
        let key = right.columns.iter().min_by(|a, b| a.collisions.total_cmp(&b.collisions))?;
        let reference = self.column(&left.columns, |it| it.kind.compares_with(key.kind))?;
        let kind = self.dice.weighted(&[(75, "JOIN"), (25, "LEFT JOIN")]);
        Some(Relation {
            sql: format!("{} {kind} {} ON {} = {}", left.sql, right.sql, reference.sql, key.sql),
            rows: left.rows * (right.rows * key.collisions).max(1.0),
            columns: [&left.columns[..], &right.columns].concat(),
        })
    }

    fn join(&self, left: &Relation, around: &Scope) -> Option<Relation> {
        let kind = self.dice.weighted(&[(40, "JOIN"), (28, "LEFT JOIN"), (12, "RIGHT JOIN"), (14, "FULL JOIN")]);
        let full = kind == "FULL JOIN";
        if self.dice.chance(10) && around.depth > 0 && matches!(kind, "JOIN" | "LEFT JOIN") {
            let scope = around.with(left.columns.clone(), left.rows);
            let right =
                if self.dice.chance(30) { self.set_function(&scope.bare()) } else { self.derived(&scope.inside()) };
            let columns = [&left.columns[..], &right.columns].concat();
            let on = self.dice.maybe(30, || self.condition(&around.with(columns.clone(), 1.0).bare(), 0));
            let sql = format!("{} {kind} LATERAL {} ON {}", left.sql, right.sql, on.unwrap_or("true".into()));
            return Some(Relation { sql, columns, rows: left.rows * right.rows.max(1.0) });
        }
        let right = self.source(around, false);
        if let Some(joined) = self.dice.maybe(12, || self.using(left, kind, &right)).flatten() {
            return Some(joined);
        }
        let (pairs, columns) = (left.rows * right.rows, [&left.columns[..], &right.columns].concat());
        // PostgreSQL has no full join without an equality.
        let mut link = self.link(&left.columns, &right.columns, pairs, full);
        if full && link.conditions.is_empty() {
            return None;
        }
        let rows = (pairs * link.share).max(left.rows).max(right.rows);
        let mut scope = around.with(columns.clone(), rows);
        if !self.dice.chance(25) || full {
            scope.depth = 0;
        }
        link.conditions.extend(self.dice.some(2, 14, || self.condition(&scope, 1)));
        let sql = match (kind, link.conditions.join(" AND ")) {
            ("JOIN", on) if on.is_empty() => format!("{} CROSS JOIN {}", left.sql, right.sql),
            (_, on) => format!("{} {kind} {} ON {}", left.sql, right.sql, if on.is_empty() { "true" } else { &on }),
        };
        Some(Relation { sql, columns, rows })
    }

    /// The merged column gets its name from a subquery, where no other table can make it ambiguous.
    fn using(&self, left: &Relation, kind: &str, right: &Relation) -> Option<Relation> {
        let name = |column: &Column| column.sql.rsplit('.').next().unwrap_or_default().to_string();
        let partner = |it: &Column| left.columns.iter().filter(|other| name(other) == name(it)).exactly_one().ok();
        if !right.columns.iter().map(name).all_unique() {
            return None;
        }
        let key = self.column(&right.columns, |it| partner(it).is_some_and(|other| other.kind == it.kind))?;
        // PostgreSQL takes the side that needs no cast, which for a computed numeric is not the same as ours.
        if kind == "JOIN" && [left, right].iter().any(|side| side.sql.contains(['(', 'q'])) {
            self.choose_among(std::slice::from_ref(key));
        }
        let share = (key.collisions * partner(key)?.collisions).sqrt();
        let both = [&left.columns[..], &right.columns].concat();
        let mut items = vec![Column { sql: name(key), ..key.clone() }];
        items.extend(self.dice.some(5, 70, || self.any_column(&both)));
        let (list, columns) = self.select_list(items);
        let sql = format!("(SELECT {list} FROM {} {kind} {} USING ({}))", left.sql, right.sql, name(key));
        let rows = (left.rows * right.rows * share).max(left.rows).max(right.rows);
        Some(self.aliased(Relation { sql, columns, rows }, ""))
    }

    /// Has an equality if one is `needed`, or if there would be too many `pairs` without.
    pub fn link(&self, left: &[Column], right: &[Column], pairs: f64, needed: bool) -> Link {
        let _part = self.dice.part();
        let mut link = Link { conditions: vec![], share: 1.0 };
        let few = pairs <= MAX_PAIRS && !needed;
        let partner = |of: &Column| self.column(left, |it| it.kind.compares_with(of.kind));
        let any_pair = || {
            let key = self.column(right, |it| left.iter().any(|other| other.kind.compares_with(it.kind)))?;
            Some((partner(key)?, key))
        };
        let keys = match self.dice.weighted(&[(55, "any"), (30, "distribution"), (15, "none")]) {
            "none" if few => {
                let unequal = self.dice.maybe(70, any_pair).flatten();
                let comparison = self.dice.pick(&COMPARISONS[1..]);
                link.conditions.extend(unequal.map(|(left, right)| format!("{} {comparison} {}", left.sql, right.sql)));
                return link;
            }
            "distribution" => {
                let aligned = |key: &Column| {
                    self.column(left, |it| it.key_part == key.key_part && it.kind.compares_with(key.kind))
                };
                let parts = right.iter().filter(|it| it.key_part.is_some()).take(3);
                parts.filter_map(|key| Some((aligned(key).or_else(|| partner(key))?, key))).collect()
            }
            _ => vec![],
        };
        let mut keys: Vec<_> = if keys.is_empty() { Vec::from_iter(any_pair()) } else { keys };
        keys.extend(self.dice.maybe(15, any_pair).flatten());
        for (at, (left, right)) in keys.into_iter().enumerate() {
            let _part = self.dice.part();
            let (left, right) = (self.key(left), self.key(right));
            let null_safe = self.dice.chance(12) && (few || at > 0);
            let sign = if null_safe { "IS NOT DISTINCT FROM" } else { "=" };
            link.conditions.push(format!("{} {sign} {}", left.sql, right.sql));
            // Further keys are often tied to the first.
            link.share = link.share.min((left.collisions * right.collisions).sqrt());
        }
        link
    }
}
