//! Queries with one right answer although their parts have several: they compare a result with itself.

use super::{Generator, MAX_PAIRS};
use crate::values::Kind;

impl Generator<'_> {
    pub fn identity_query(&self) -> Option<String> {
        let any = || self.aliased(self.relations[self.dice.below(self.relations.len())].clone(), "");
        let (outer, inner) = (any(), any());
        let number = || Some(self.column(&inner.columns, |it| it.kind == Kind::Int)?.sql.clone());
        let (a, b, from) = (number()?, number()?, &inner.sql);
        if self.dice.chance(35) {
            return Some(self.equal_quotients(&a, &b, from));
        }
        (outer.rows * inner.rows <= 100.0 * MAX_PAIRS).then_some(())?;
        let key = &self.column(&outer.columns, |it| it.kind == Kind::Int)?.sql;
        let rows = format!("FROM {from} WHERE {} = {key}", number()?);
        // How many rows each has is certain, but their values depend on the order in which the input is met.
        let unsteady = self.dice.pick(&[
            format!("SELECT sum({a}::float8 / 7) AS v {rows}"),
            format!("SELECT avg({a}::float8 / 7) AS v {rows} GROUP BY {b} % 3"),
            format!("SELECT {a} AS v {rows} ORDER BY {b} % 2 LIMIT 2"),
            format!("SELECT {a}::float8 + row_number() OVER (ORDER BY {b} % 2) AS v {rows}"),
            format!("SELECT length(string_agg({a}::text, ',')) + ascii(string_agg({b}::text, ',')) AS v {rows}"),
        ]);
        let reader = self.dice.pick(&[
            "SELECT count(*) FROM (SELECT v FROM twice EXCEPT ALL SELECT v FROM twice) rest",
            "SELECT count(*) FROM twice WHERE v NOT IN (SELECT v FROM twice)",
            "SELECT count(*) FROM twice x WHERE (SELECT count(*) FROM generate_series(1, 3) n WHERE n > x.v OR n <= x.v) <> 3 AND v IS NOT NULL",
        ]);
        Some(format!("SELECT {key}, (WITH twice AS ({unsteady}) {reader}) FROM {}", outer.sql))
    }

    /// The same quotient, from operands of other declared sizes. PostgreSQL's places depend only on their scales.
    fn equal_quotients(&self, a: &str, b: &str, from: &str) -> String {
        let quotient = || {
            let [top, bottom] = [(); 2].map(|()| self.dice.pick(&[6, 12, 20, 38]));
            let quotient = format!("({a} % 1000)::numeric({top},2) / nullif({b} % 100, 0)::numeric({bottom},0)");
            self.dice.pick(&["@", "coalesce(@, NULL::bigint)", "@ + 0::bigint", "@ * 1"]).replace('@', &quotient)
        };
        let (left, right) = (quotient(), quotient());
        match self.dice.chance(50) {
            true => format!("SELECT count(*), count(*) FILTER (WHERE {left} = {right}) FROM {from}"),
            false => {
                format!("SELECT count(*) FROM (SELECT {left} FROM {from} INTERSECT ALL SELECT {right} FROM {from}) q")
            }
        }
    }
}
