//! Whole queries: `WITH`, set operations, grouping, windows, order and limits.

use itertools::Itertools;

use super::{Column, Generator, MAX_PAIRS, MAX_TABLES, Relation, Scope};
use crate::values::Kind;

#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Plain,
    Grouped,
    Windowed,
    Distinct,
    DistinctOn,
    Set,
    CountOfSome,
    RepeatedKey,
}

impl Generator<'_> {
    /// A query whose columns are of these kinds, if any are given, and whether its order is total.
    pub fn query(&self, around: &Scope, kinds: Option<&[Kind]>, top: bool) -> (Relation, bool) {
        let _part = self.dice.part();
        let visible = self.named.borrow().len();
        let definitions = self.dice.some(2, if top { 9 } else { 1 }, || self.definition(around));
        let (mut relation, ordered) = self.body(around, kinds, top);
        self.named.borrow_mut().truncate(visible);
        if !definitions.is_empty() {
            relation.sql = format!("WITH {} {}", definitions.join(", "), relation.sql);
        }
        (relation, ordered)
    }

    fn definition(&self, around: &Scope) -> String {
        let inner = if self.dice.chance(30) { around.inside() } else { around.apart() };
        let (name, (query, _)) = (self.alias('q'), self.query(&inner, None, false));
        let mode = self.dice.weighted(&[(6, ""), (2, "MATERIALIZED "), (1, "NOT MATERIALIZED ")]);
        let definition = format!("{name} AS {mode}({})", query.sql);
        self.named.borrow_mut().push(Relation { sql: name, ..query });
        definition
    }

    fn body(&self, around: &Scope, kinds: Option<&[Kind]>, top: bool) -> (Relation, bool) {
        use Shape::*;
        let shape = self.dice.weighted(&[
            (if kinds.is_some() { 90 } else { 38 }, Plain),
            (32, Grouped),
            (9, Windowed),
            (6, Distinct),
            (3, DistinctOn),
            (if self.tables.get() + 1 < MAX_TABLES { 10 } else { 0 }, Set),
            (if kinds.is_none() { 1 } else { 0 }, CountOfSome),
            // PostgreSQL 15 takes the two keys to be sorted alike, so a join above them is wrong in some of its plans.
            (if top { 3 } else { 0 }, RepeatedKey),
        ]);
        if shape == Set {
            return self.ordered(self.set_operation(around, kinds), vec![], top);
        }
        let (mut from, mut scope) = self.filtered(around, top);
        let mut rows = scope.rows / around.rows;
        let mut items = match shape {
            Grouped => {
                let (clauses, items, groups) = self.grouping(&scope, kinds);
                (from, rows) = (from + &clauses, rows.min(groups));
                scope = around.with(items.clone(), rows);
                items
            }
            Windowed => {
                scope = around.with(self.windows(&scope), rows);
                scope.depth = 0;
                scope.columns.clone()
            }
            CountOfSome => {
                // Which rows a limit without an order takes is open, but not how many.
                let sql = format!("SELECT count(*) AS c0 FROM (SELECT 1 {from}{}) {}", self.limit(), self.alias('r'));
                let columns = vec![Column::new("c0".into(), Kind::Int, self.dice.address())];
                return (Relation { sql, columns, rows: 1.0 }, false);
            }
            RepeatedKey => return (self.repeated_key(&from, &scope, rows), false),
            _ => self.dice.several(5, 55, || self.key(&self.any_column(&scope.columns))),
        };
        let computed = |kind| Column::new(self.expr(&scope, kind, 2), kind, self.dice.address());
        items.extend(
            self.dice.some(2, 20, || computed(self.dice.weighted(&[(4, self.some_kind(&scope)), (1, Kind::Bool)]))),
        );
        if let Some(kinds) = kinds {
            items = kinds.iter().map(|&kind| computed(kind)).collect();
        }
        let (list, columns) = self.select_list(items);
        if matches!(shape, Distinct | DistinctOn) {
            self.choose_among(&columns);
        }
        let (prefix, leading) = match shape {
            // PostgreSQL 15 takes two keys that a condition made equal to stay so after a set has made one NULL, and
            // then sorts by only one of them.
            Grouped if ["ROLLUP", "CUBE", "GROUPING SETS"].iter().any(|sets| from.contains(sets)) => {
                return (Relation { sql: format!("SELECT {list} {from}"), columns, rows }, false);
            }
            Distinct => ("DISTINCT ".into(), vec![]),
            DistinctOn => {
                let keys = self.dice.several(2, 50, || self.any_column(&scope.columns).sql);
                let order = keys.iter().unique().cloned().chain((1..=columns.len()).map(|at| at.to_string()));
                let order = order.map(|key| key + self.direction()).join(", ");
                let sql = format!("SELECT DISTINCT ON ({}) {list} {from} ORDER BY {order}", keys.join(", "));
                return (Relation { sql, columns, rows }, true);
            }
            _ => (String::new(), self.dice.some(2, 25, || self.any_column(&scope.columns).sql)),
        };
        self.ordered(Relation { sql: format!("SELECT {prefix}{list} {from}"), columns, rows }, leading, top)
    }

    pub fn select_list(&self, items: Vec<Column>) -> (String, Vec<Column>) {
        let list = items.iter().enumerate().map(|(at, item)| format!("{} AS c{at}", item.sql)).join(", ");
        let columns = items.into_iter().enumerate().map(|(at, it)| Column { sql: format!("c{at}"), plain: true, ..it });
        (list, columns.collect())
    }

    /// `FROM` and `WHERE`, and the scope of what is selected from them.
    pub fn filtered(&self, around: &Scope, top: bool) -> (String, Scope) {
        let _part = self.dice.part();
        let mut from = self.from(around, if top { MAX_TABLES - 1 } else { 2 });
        let joins = self.list(&mut from, around);
        let pairs = around.rows * from.rows;
        let mut link = self.link(&around.outer, &from.columns, pairs, false);
        let mut scope = around.with(from.columns, from.rows * link.share);
        if pairs * link.share > 5.0 * MAX_PAIRS {
            (link.conditions, scope.outer, scope.rows) = (vec![], vec![], from.rows.max(1.0) * around.rows);
        }
        link.conditions.extend(self.dice.some(3, if scope.depth > 0 { 28 } else { 20 }, || self.condition(&scope, 2)));
        link.conditions.extend(joins);
        // However the division is moved, it must never meet a row that the condition drops.
        if let Some(divisor) = self.dice.maybe(8, || self.column(&scope.columns, |it| it.kind == Kind::Int)).flatten() {
            link.conditions.push(format!("{} <> 0", divisor.sql));
            let quotient = Column::new(format!("(1000 / {})", divisor.sql), Kind::Int, self.dice.address());
            scope.columns.push(Column { plain: false, key_part: divisor.key_part, ..quotient });
        }
        let filter = if link.conditions.is_empty() { "" } else { " WHERE " };
        (format!("FROM {}{filter}{}", from.sql, link.conditions.join(" AND ")), scope)
    }

    fn set_operation(&self, around: &Scope, kinds: Option<&[Kind]>) -> Relation {
        let (left, _) = self.query(around, kinds, false);
        let narrower =
            |kind| if matches!(kind, Kind::Numeric | Kind::Float) && self.dice.chance(30) { Kind::Int } else { kind };
        let kinds = left.columns.iter().map(|column| narrower(column.kind)).collect_vec();
        let (mut right, _) = self.query(around, Some(&kinds), false);
        // Two unrelated queries have few rows in common.
        self.dice.maybe(20, || right.sql = format!("({}) UNION ALL ({})", right.sql, left.sql));
        let operator =
            self.dice.pick(&["UNION ALL", "UNION ALL", "UNION", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"]);
        if operator != "UNION ALL" {
            self.choose_among(&left.columns);
        }
        let widen = |it: Column| Column { collisions: it.collisions.max(0.05), ..it };
        let (sql, rows) = (format!("({}) {operator} ({})", left.sql, right.sql), left.rows + right.rows);
        Relation { sql, rows, columns: left.columns.into_iter().map(widen).collect() }
    }

    /// `GROUP BY` and `HAVING`, the keys and aggregates, and at most how many groups there are.
    fn grouping(&self, scope: &Scope, kinds: Option<&[Kind]>) -> (String, Vec<Column>, f64) {
        let _part = self.dice.part();
        let sets = self.dice.chance(15);
        let keys = self.dice.some(3, 42, || {
            let column = self.column(&scope.columns, |it| it.plain || !sets).expect("every table has a plain column");
            if sets { column.clone() } else { self.key(column) }
        });
        let mut keys = keys.into_iter().unique_by(|key| key.sql.clone()).collect_vec();
        self.choose_among(&keys);
        let list = keys.iter().map(|key| &key.sql).join(", ");
        let mut groups = if keys.is_empty() { 1.0 } else { scope.rows };
        let mut items = self.dice.several(4, 45, || self.aggregate(scope, kinds.map(|kinds| kinds[0]), ""));
        let mut clauses = match &mut keys[..] {
            // Without this, a query that happens to select no aggregate would not be grouped.
            [] if kinds.is_some() => " GROUP BY ()".into(),
            [] => String::new(),
            [first, ..] if sets => {
                groups *= 4.0;
                let sql = format!("grouping({list})");
                items.push(Column { plain: false, ..Column::new(sql, Kind::Int, self.dice.address()) });
                let overlapping = format!("GROUPING SETS (({list}), ({0}), ({0}), ())", first.sql);
                let forms = [
                    format!("ROLLUP ({list})"),
                    format!("CUBE ({list})"),
                    format!("GROUPING SETS ({list})"),
                    overlapping,
                ];
                format!(" GROUP BY {}", self.dice.pick(&forms))
            }
            [only] => {
                only.collisions = only.collisions.min(1.0 / groups);
                format!(" GROUP BY {list}")
            }
            _ => format!(" GROUP BY {list}"),
        };
        keys.append(&mut items);
        let grouped = Scope { columns: keys.clone(), ..scope.clone() };
        clauses.extend(self.dice.maybe(20, || format!(" HAVING {}", self.condition(&grouped, 1))));
        (clauses, keys, groups)
    }

    /// Grouping sets over one column that the select list has twice, so that it is two keys.
    fn repeated_key(&self, from: &str, scope: &Scope, rows: f64) -> Relation {
        let key = self.column(&scope.columns, |it| it.plain).expect("every table has a plain column");
        self.choose_among(std::slice::from_ref(key));
        let grouping = Column::new(format!("grouping({})", key.sql), Kind::Int, self.dice.address());
        let (list, columns) =
            self.select_list(vec![key.clone(), key.clone(), grouping, self.aggregate(scope, None, "")]);
        let sets =
            ["1, ROLLUP (2)", "ROLLUP (2), 1", "2, CUBE (1)", "ROLLUP (2)", "CUBE (1, 2)", "GROUPING SETS (2, 1)"];
        Relation { sql: format!("SELECT {list} {from} GROUP BY {}", self.dice.pick(&sets)), columns, rows: 4.0 * rows }
    }

    /// A few columns, and window functions over them.
    ///
    /// One function may depend on the order among peers. It orders by all of those columns, so that its peers cannot
    /// be told apart.
    fn windows(&self, scope: &Scope) -> Vec<Column> {
        let _part = self.dice.part();
        let columns = self.dice.several(5, 65, || self.any_column(&scope.columns));
        let scope = Scope { columns, ..scope.bare() };
        let over = |order: Vec<String>, frame: &str| {
            let keys = self.dice.some(2, 50, || self.key(&self.any_column(&scope.columns)).sql);
            let partition = if keys.is_empty() { String::new() } else { format!("PARTITION BY {} ", keys.join(", ")) };
            let order = order.into_iter().map(|key| key + self.direction()).join(", ");
            format!(" OVER ({partition}{}{order}{frame})", if order.is_empty() { "" } else { "ORDER BY " })
        };
        // PostgreSQL computes most aggregates anew for each frame whose start moves.
        let frame = |unit: &str| {
            let starts = ["UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW"];
            let exclusions = ["", "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"];
            let start = self.dice.pick(&starts[..if scope.rows < 500.0 { 3 } else { 1 }]);
            format!(
                " {unit} BETWEEN {start} AND {}{}",
                self.dice.pick(&["CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"]),
                self.dice.pick(&exclusions[..if scope.rows < 500.0 { 6 } else { 1 }])
            )
        };
        let call = |kind, sql| Column { plain: false, ..Column::new(sql, kind, self.dice.address()) };
        let mut calls = self.dice.several(2, 50, || {
            let key = self.any_column(&scope.columns);
            let order = vec![key.sql.clone()];
            match self.dice.below(7) {
                0 | 1 => self.aggregate(&scope, None, &over(vec![], "")),
                2 => self.aggregate(&scope, None, &over(order, "")),
                3 => self.aggregate(
                    &scope,
                    None,
                    &over(order, &frame(if key.kind == Kind::Int { "RANGE" } else { "GROUPS" })),
                ),
                4 => {
                    call(Kind::Float, self.dice.pick(&["percent_rank()", "cume_dist()"]).to_string() + &over(order, ""))
                }
                _ => call(Kind::Int, self.dice.pick(&["rank()", "dense_rank()"]).to_string() + &over(order, "")),
            }
        });
        calls.extend(self.dice.maybe(55, || {
            self.choose_among(&scope.columns);
            let (order, value) =
                (scope.columns.iter().map(|it| it.sql.clone()).collect(), self.any_column(&scope.columns));
            let of_value = |options: &[&str]| self.dice.pick(options).replace('@', &value.sql);
            match self.dice.below(4) {
                0 => call(Kind::Int, of_value(&["row_number()", "row_number()", "ntile(3)"]) + &over(order, "")),
                1 => call(value.kind, of_value(&["lag(@)", "lead(@, 2)", "lag(@, 3, @)"]) + &over(order, "")),
                2 => call(
                    value.kind,
                    of_value(&["first_value(@)", "last_value(@)", "nth_value(@, 2)"]) + &over(order, &frame("ROWS")),
                ),
                _ => self.aggregate(&scope, None, &over(order, &frame("ROWS"))),
            }
        }));
        [scope.columns, calls].concat()
    }

    /// Perhaps adds an order, by `leading` and then by every column, and a limit.
    fn ordered(&self, mut relation: Relation, leading: Vec<String>, top: bool) -> (Relation, bool) {
        let _part = self.dice.part();
        if !self.dice.chance(if top { 45 } else { 14 }) {
            return (relation, false);
        }
        self.choose_among(&relation.columns);
        let mut positions = (1..=relation.columns.len()).collect_vec();
        positions.rotate_left(self.dice.below(relation.columns.len()));
        let keys = leading.into_iter().chain(positions.iter().map(usize::to_string));
        let keys = keys.map(|key| key + self.direction()).collect_vec();
        if self.dice.chance(8) {
            relation.sql += &format!(" ORDER BY {} FETCH FIRST {} ROWS WITH TIES", keys[0], 1 + self.dice.below(9));
            return (relation, false);
        }
        relation.sql += &format!(" ORDER BY {}", keys.join(", "));
        relation.sql.extend(self.dice.maybe(if top { 70 } else { 90 }, || self.limit()));
        (relation, true)
    }

    pub fn direction(&self) -> &'static str {
        self.dice.weighted(&[(5, ""), (3, " DESC"), (1, " NULLS FIRST"), (1, " DESC NULLS LAST")])
    }

    pub fn limit(&self) -> String {
        let count = self.dice.weighted(&[(4, 1), (4, 3), (6, 10), (4, 50), (2, 700), (1, 0)]);
        let offset = self.dice.pick(&[1, 2, 7, 100]);
        match self.dice.below(10) {
            0..6 => format!(" LIMIT {count}"),
            6 | 7 => format!(" LIMIT {count} OFFSET {offset}"),
            8 => format!(" OFFSET {offset} ROWS FETCH NEXT {count} ROWS ONLY"),
            _ => format!(" OFFSET {offset}"),
        }
    }
}
