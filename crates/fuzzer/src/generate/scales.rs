//! Queries in which equal numerics of different scales meet, and that still have only one right text.
//!
//! `{x}` and `{i}` are a numeric and an integer of the table `{a}`, and `{y}` and `{j}` are those of `{b}`. A key of a
//! group is shown only through `round`, which hides which of its values was chosen.

use super::{Generator, MAX_PAIRS, Relation};
use crate::values::Kind;

const OF_ONE_TABLE: &[&str] = &[
    "SELECT {x}, {x} / 7, {x} * {x}, {i} / nullif({x}, 0), sqrt(abs({x})), {x}::text FROM {a}",
    "SELECT round({x}, 60), count(*), sum({x}), avg({x}), min({x}::text), max({x}::text) FROM {a} GROUP BY {x}",
    "SELECT {i} % 5, sum({x}), avg({x}), variance({x}), stddev_pop({x}), round(min({x}), 60) FROM {a} GROUP BY ROLLUP (1)",
    "SELECT count(DISTINCT {x}), count(DISTINCT {x}::text), sum({x} / 3), round(sum(DISTINCT {x}), 60), sum({x}) FROM {a}",
    "SELECT round(k, 60), n, s FROM (SELECT {x} AS k, count(*) AS n, sum({x}) AS s FROM {a} GROUP BY ROLLUP (1)) q",
    "SELECT k::text, count(*) FROM (SELECT {x} AS k FROM {a}) q GROUP BY k::text, k",
    "SELECT {x}, rank() OVER (ORDER BY {x}), count(*) OVER (PARTITION BY {x}), sum({x}) OVER (ORDER BY {x} DESC) FROM {a}",
    "SELECT {x}, avg({x}) OVER (PARTITION BY {i} % 3), var_pop({x}) OVER (PARTITION BY {x}) FROM {a}",
    // Without the OFFSET, PostgreSQL would test the text before it counts.
    "SELECT * FROM (SELECT {x} AS k, count(*) OVER (PARTITION BY {x}) FROM {a} OFFSET 0) q WHERE k::text LIKE '%.0'",
    "SELECT {x} FROM {a} WHERE {x} IN (1, 2.00, 0.500, 4.0, 5 / 1.0, 1 / 3.0) OR {x} = 6.000::numeric",
    "SELECT {x} FROM {a} WHERE {x} = 2.00",
    "SELECT {x} FROM {a} WHERE {x} <= 4.00::numeric AND {x} >= 1 / 1.0 AND {x} <> 2.0",
    "SELECT {x} FROM {a} WHERE {x} > (SELECT avg({x}) FROM {a})",
    "SELECT {x} FROM {a} WHERE {x} = (SELECT max({x}) FROM {a})",
    "SELECT {x} FROM {a} ORDER BY {x} DESC NULLS LAST, {x}::text DESC LIMIT 7",
    "SELECT {x} FROM {a} ORDER BY {x} FETCH FIRST 3 ROWS WITH TIES",
    "SELECT DISTINCT ON ({x}) {x} FROM {a} ORDER BY {x}, {x}::text DESC",
];

const OF_TWO_TABLES: &[&str] = &[
    "SELECT {x}, {y}, {x} + {y} FROM {a} {join} {b} ON {x} = {y}",
    "SELECT {x} FROM {a} {join} {b} ON {x} = {y} WHERE {y}::text LIKE '%.0'",
    "SELECT {x}, {y} FROM {a} {join} {b} ON {x} = {y} WHERE {x} = 2.0",
    "SELECT {x}::text, {y}::text, count(*) FROM {a} {join} {b} ON {x} = {y} GROUP BY 1, 2",
    "SELECT round({x}, 60), sum({x}), sum({y}), avg({y}), count(*) FROM {a} {join} {b} ON {x} = {y} GROUP BY {x}",
    "SELECT {j} % 3, sum({x}), max({x}::text), sum({x} * {y}), var_samp({x}) FROM {a} {join} {b} ON {x} = {y} GROUP BY 1",
    "SELECT {i} % 3, sum({x}), avg({y}), stddev({y}) FROM {a} {join} {b} ON {i} = {j} GROUP BY 1",
    "SELECT k FROM (SELECT {x} AS k FROM {a}) p {join} (SELECT {y} AS k FROM {b}) q USING (k)",
    "SELECT {x}, (SELECT sum({y}) FROM {b} WHERE {y} = {x}) FROM {a}",
    "SELECT {x}, (SELECT sum({y} * {x}) FROM {b} WHERE {y} = {x}) FROM {a}",
    "SELECT {x}, (SELECT max({y}::text || {x}::text) FROM {b} WHERE {y} <= {x}) FROM {a}",
    "SELECT {x}, (SELECT {y} FROM {b} WHERE {y} = {x} ORDER BY {y}::text DESC LIMIT 1) FROM {a}",
    "SELECT {x} FROM {a} WHERE {x} IN (SELECT {y} FROM {b})",
    "SELECT {x} FROM {a} WHERE {x} NOT IN (SELECT {y} FROM {b} WHERE {y} > 1)",
    "SELECT {x} FROM {a} WHERE EXISTS (SELECT 1 FROM {b} WHERE {y} = {x} AND {y}::text <> {x}::text)",
    "SELECT {x} FROM {a} WHERE EXISTS (SELECT 1 FROM {b} WHERE {y} = {x} AND {y}::text LIKE '%.0')",
    "SELECT {x}, l.* FROM {a}, LATERAL (SELECT {y}, {x} / 4 FROM {b} WHERE {y} = {x} ORDER BY {y}::text LIMIT 2) l",
    "SELECT {x} FROM {a} UNION ALL SELECT {y} FROM {b}",
    "SELECT round(k, 60) FROM (SELECT {x} AS k FROM {a} {set} SELECT {y} FROM {b}) q",
];

impl Generator<'_> {
    pub fn scales_query(&self) -> Option<String> {
        let table = || {
            let any = || &self.relations[self.dice.below(self.relations.len())];
            let has_numerics = |it: &&Relation| it.columns.iter().any(|column| column.kind == Kind::Numeric);
            let tables = [any(), any(), any()].into_iter().filter(|it| !it.is_view());
            Some(self.aliased(tables.max_by_key(has_numerics)?.clone(), ""))
        };
        let (a, b) = (table()?, table()?);
        let is_joined = a.rows * b.rows <= 20.0 * MAX_PAIRS && self.dice.chance(65);
        let mut sql = self.dice.pick(if is_joined { OF_TWO_TABLES } else { OF_ONE_TABLE }).to_string();
        for (table, [name, numeric, integer]) in [(a, ["{a}", "{x}", "{i}"]), (b, ["{b}", "{y}", "{j}"])] {
            let of = |kind| self.column(&table.columns, |it| it.kind == kind).map(|it| it.sql.clone());
            let (whole, other) = (of(Kind::Int)?, of(Kind::Int)?);
            let computed = self.dice.pick(&[
                format!("round({whole} % 50, ({other} % 3)::integer)"),
                format!("({whole} % 40 / 4.0)"),
                format!("coalesce(nullif({whole} % 9, 2), 2.0)"),
                format!("({whole} % 20)::numeric(8,1)"),
            ]);
            let value = of(Kind::Numeric).filter(|_| self.dice.chance(80)).unwrap_or(computed);
            sql = sql.replace(name, &table.sql).replace(numeric, &value).replace(integer, &whole);
        }
        let join = self.dice.pick(&["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]);
        let set = self.dice.pick(&["UNION", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"]);
        Some(sql.replace("{join}", join).replace("{set}", set))
    }
}
