//! Models as tools write them: subqueries with one row for each key, which are joined whether or not they are read.
//!
//! Most shapes come with their near misses, in which a key has several rows, or the join's key is not the subquery's own.

use super::{Column, Generator, Relation};
use crate::values::Kind;

impl Generator<'_> {
    pub fn model_query(&self) -> Option<String> {
        let any = || self.aliased(self.relations[self.dice.below(self.relations.len())].clone(), "");
        let (outer, inner) = (any(), any());
        let is_plain = |it: &Column| matches!(it.kind, Kind::Int | Kind::Text);
        let key = self.column(&inner.columns, is_plain)?;
        let reference = self.column(&outer.columns, |it| it.kind == key.kind)?;
        let [other, third] = [self.column(&inner.columns, is_plain)?, self.column(&inner.columns, is_plain)?];
        (outer.rows * inner.rows * key.collisions.min(reference.collisions) < super::MAX_PAIRS).then_some(())?;

        let model = self.model(&inner, [key, other, third].map(|it| &it.sql[..]));
        let coarser = if key.kind == Kind::Int { "m.k % 5" } else { "left(m.k, 1)" };
        let (equals, own) = (self.dice.weighted(&[(85, "="), (15, "IS NOT DISTINCT FROM")]), &reference.sql);
        let is_small = outer.rows * inner.rows < 5.0 * super::MAX_PAIRS;
        let on = match self.dice.below(8) {
            0 if is_small => format!("{own} = {coarser}"),
            1 if other.kind == key.kind && is_small => format!("{own} = m.v"),
            2 => format!("{own} = m.k AND m.n > 1"),
            _ => format!("{own} {} m.k", if is_small { equals } else { "=" }),
        };
        let number = &self.column(&outer.columns, |it| it.kind == Kind::Int)?.sql;
        let text = &self.column(&outer.columns, |it| it.kind == Kind::Text).unwrap_or(reference).sql;
        let list = match self.dice.below(5) {
            0 => format!("count(*), count({text})"),
            1 => format!("min({number}), count(DISTINCT {own})"),
            2 => format!("count(m.v), count({text})"),
            _ => format!("count(*), count(m.k), sum(m.n), count({text})"),
        };
        let kind = self.dice.weighted(&[(6, "LEFT"), (3, "INNER"), (1, "RIGHT")]);
        let filter = self.dice.pick(&["IS NOT NULL", "% 7 = 1", "% 50 = 1", "= 1"]);
        let grouping = if self.dice.chance(40) { format!("GROUP BY {number} % 3") } else { String::new() };
        Some(format!(
            "SELECT {list} FROM {} {kind} JOIN ({model}) m ON {on} WHERE {number} {filter} {grouping}",
            outer.sql
        ))
    }

    /// It has the columns `k`, `v` and `n`. Rows that tie in a window's order agree in all three.
    fn model(&self, table: &Relation, [key, value, third]: [&str; 3]) -> String {
        let (table, alias) = (&table.sql, self.alias('w'));
        let partition = match self.dice.below(6) {
            0 => format!("{key}, {third}"),
            _ => key.to_owned(),
        };
        let numbered = |call: &str, condition: &str| {
            let over = format!("OVER (PARTITION BY {partition} ORDER BY {value}{})", self.direction());
            format!(
                "SELECT * FROM (SELECT {key} AS k, {value} AS v, {call} {over} AS n FROM {table}) {alias} WHERE {condition}"
            )
        };
        match self.dice.below(8) {
            0 | 1 => {
                format!("SELECT {key} AS k, max({value}) AS v, count({third}) AS n FROM {table} GROUP BY {partition}")
            }
            2 => format!("SELECT {key} AS k, {value} AS v, count(*) OVER (PARTITION BY {third}) AS n FROM {table}"),
            3 => format!(
                "SELECT DISTINCT {key} AS k, min({value}) OVER (PARTITION BY {partition}) AS v, \
                 count({third}) OVER (PARTITION BY {key}) AS n FROM {table}"
            ),
            4 => numbered("rank()", "n = 1"),
            5 => numbered("row_number()", self.dice.pick(&["n <= 2", "n = 2", "n IN (1, 3)", "n > 1", "n <= 1"])),
            _ => numbered("row_number()", "n = 1"),
        }
    }
}
