//! Functions that return sets, as lateral items of FROM.

use super::{Column, Generator, Relation, Scope};
use crate::values::Kind;

/// Each gives a few rows at most.
const CALLS: &[(Kind, &str)] = &[
    (Kind::Int, "unnest(({ints})[:4])"),
    (Kind::Text, "unnest(({texts})[:4])"),
    (Kind::Int, "generate_series({small} % 2, {small} % 3)"),
    (Kind::Text, "regexp_split_to_table(left({text}, 3), '')"),
    (Kind::Jsonb, "jsonb_array_elements({jsonb} || '[]')"),
];

impl Generator<'_> {
    /// Its arguments read the columns of `scope`.
    pub fn set_function(&self, scope: &Scope) -> Relation {
        let (kind, call) = self.dice.pick(CALLS);
        let sql = self.fill(call, scope, kind, 1) + " WITH ORDINALITY";
        let columns = vec![Column::new("a".into(), kind, 0), Column::new("b".into(), Kind::Int, 1)];
        self.aliased(Relation { sql, columns, rows: 3.0 }, " (a, b)")
    }
}
