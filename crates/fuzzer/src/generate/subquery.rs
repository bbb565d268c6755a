//! Subqueries in expressions: `EXISTS`, `IN`, `ANY`, `ALL` and scalar ones.

use itertools::Itertools;

use super::{Generator, MAX_PAIRS, Scope, expr::COMPARISONS};
use crate::values::Kind;

impl Generator<'_> {
    pub fn subquery_condition(&self, scope: &Scope) -> String {
        let _part = self.dice.part();
        let form = self.dice.weighted(&[
            (20, "EXISTS"),
            (16, "NOT EXISTS"),
            (22, "IN"),
            (16, "NOT IN"),
            (5, "ANY"),
            (6, "ALL"),
            (15, "scalar"),
        ]);
        let subject = || match self.column(&scope.columns, |_| true) {
            Some(column) => (self.key(column).sql, self.comparable(column.kind)),
            None => (self.literal(Kind::Int), Kind::Int),
        };
        let mut subjects = vec![subject()];
        // PostgreSQL compares every pair of rows if a row of several values has a NULL.
        subjects.extend(self.dice.maybe(15, subject).filter(|_| form.ends_with("IN") && scope.rows < 1000.0));
        let (left, kinds) = (subjects.iter().map(|it| &it.0).join(", "), subjects.iter().map(|it| it.1).collect_vec());
        let comparison = self.dice.pick(&COMPARISONS);
        let query = |percent| self.query(&self.surroundings(scope, percent), Some(&kinds), false).0.sql;
        match form {
            "EXISTS" | "NOT EXISTS" => format!("({form} ({}))", query(90)),
            "IN" | "NOT IN" => format!("(({left}) {form} ({}))", query(35)),
            "ANY" | "ALL" => format!("({left} {comparison} {form} ({}))", query(50)),
            _ => format!("({left} {comparison} {})", self.scalar_subquery(scope, kinds[0])),
        }
    }

    pub fn scalar_subquery(&self, scope: &Scope, kind: Kind) -> String {
        let _part = self.dice.part();
        let divisor = self.dice.maybe(8, || self.column(&scope.columns, |it| it.plain && it.kind == Kind::Int));
        if let (Some(divisor), Kind::Int, true) = (divisor.flatten(), kind, scope.rows < 500.0) {
            let (from, inner) = self.filtered(&scope.inside(), false);
            let (divisor, dividend) = (&divisor.sql, self.fill("{small}", &inner.bare(), kind, 0));
            // The column keeps the aggregate from belonging to the outer query.
            let own = self.any_column(&inner.columns).sql;
            let value = format!("max({dividend} / {divisor}) FILTER (WHERE {own} IS NOT NULL)");
            return format!("CASE WHEN {divisor} <> 0 THEN (SELECT {value} {from}) END");
        }
        let around = self.surroundings(scope, 70);
        let has_aggregate = !matches!(kind, Kind::Interval | Kind::Uuid | Kind::Bytes);
        if !self.dice.chance(30) && has_aggregate {
            let (from, inner) = self.filtered(&around, false);
            let value = self.aggregate(&inner, Some(kind), "").sql;
            let having = self.dice.maybe(12, || format!(" HAVING count(*) {} 1", self.dice.pick(&COMPARISONS)));
            return format!("(SELECT {value} {from}{})", having.unwrap_or_default());
        }
        let (from, inner) = self.filtered(&around, false);
        let value = self.expr(&inner, kind, 1);
        if self.dice.chance(60) && self.allow_errors {
            self.may_fail.set(true);
            return format!("(SELECT {value} {from})");
        }
        self.chooses.set(self.chooses.get() || kind == Kind::Numeric);
        let offset = self.dice.pick(&["", "", " OFFSET 1"]);
        format!("(SELECT {value} {from} ORDER BY 1{} LIMIT 1{offset})", self.direction())
    }

    /// Correlated with this chance, unless PostgreSQL would have to run it too often.
    fn surroundings(&self, scope: &Scope, percent: u64) -> Scope {
        if self.dice.chance(percent) && scope.rows <= MAX_PAIRS / 3.0 { scope.inside() } else { scope.apart() }
    }
}
