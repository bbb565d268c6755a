//! Queries whose answer depends on the order of a sorted subquery, which PostgreSQL keeps.

use itertools::Itertools;

use super::{Column, Generator, Relation, Scope};
use crate::values::Kind;

impl Generator<'_> {
    /// Also says whether the order of its own rows is total.
    pub fn over_sorted_subquery(&self, around: &Scope) -> (Relation, bool) {
        let _part = self.dice.part();
        let (from, scope) = self.filtered(&around.apart(), false);
        let (list, mut columns) = self.select_list(self.dice.several(4, 65, || self.any_column(&scope.columns)));
        // The order is by all columns, so rows that it does not tell apart are equal.
        self.choose_among(&columns);
        let rest: String = (2..=columns.len()).map(|at| format!(", {at}{}", self.direction())).collect();
        let (direction, limit) = (self.direction(), self.dice.maybe(40, || self.limit()).unwrap_or_default());
        let sorted = format!("SELECT {list} {from} ORDER BY 1{direction}{rest}{limit}");
        let (name, passed_on) = (self.alias('q'), self.dice.below(4));
        let (with, source) = match passed_on {
            0 => (String::new(), format!("({sorted}) {name}")),
            1 => (format!("WITH {name} AS ({sorted}) "), name),
            2 => (format!("WITH {name} AS MATERIALIZED ({sorted}) "), name),
            _ => (String::new(), format!("(SELECT * FROM ({sorted}) {name} OFFSET 0) {name}")),
        };
        let value = self.any_column(&columns);
        let text = match value.kind {
            Kind::Int | Kind::Text | Kind::Time | Kind::Bool | Kind::Uuid => format!("left({}::text, 8)", value.sql),
            _ => format!("({} IS NULL)::text", value.sql),
        };
        let all = columns.iter().map(|column| &column.sql).join(", ");
        let last = |kind| Column::new(format!("c{}", columns.len()), kind, self.dice.address());
        // PostgreSQL keeps the order through a sort only if it knows that there is nothing to do. It does not know that
        // of a materialized query, nor of a column that a condition has made constant.
        let is_known = passed_on != 2 && !from.contains(['=', '(']);
        let (sql, ordered) = match self.dice.below(if is_known { 6 } else { 4 }) {
            0 => {
                let sql = format!("SELECT md5(string_agg({text}, ',')) AS c0 FROM {source}");
                columns = vec![Column::new("c0".into(), Kind::Text, self.dice.address())];
                (sql, false)
            }
            1 => (format!("SELECT {all} FROM {source}{}", self.limit()), true),
            4 => (format!("SELECT DISTINCT ON (c0) {all} FROM {source} ORDER BY c0{direction}"), true),
            form => {
                let window = match form {
                    5 if direction.is_empty() && self.dice.chance(50) => "PARTITION BY c0".into(),
                    5 => format!("ORDER BY c0{direction}"),
                    _ => String::new(),
                };
                let (kind, call) = self.dice.pick(&[
                    (Kind::Int, "row_number() OVER (#)"),
                    (Kind::Int, "ntile(3) OVER (#)"),
                    (Kind::Int, "count(@) OVER (# ROWS BETWEEN 2 PRECEDING AND CURRENT ROW)"),
                    (value.kind, "lag(@) OVER (#)"),
                    (value.kind, "first_value(@) OVER (#)"),
                    (value.kind, "last_value(@) OVER (#)"),
                ]);
                let (call, added) = (call.replace('@', &value.sql).replace('#', &window), last(kind));
                let sql = format!("SELECT {all}, {call} AS {} FROM {source}", added.sql);
                columns.push(added);
                (sql, false)
            }
        };
        (Relation { sql: with + &sql, columns, rows: scope.rows }, ordered)
    }
}
