//! Shapes that are common in a warehouse and have plans of their own, but that chance hardly ever puts together.

use itertools::Itertools;

use super::{Column, Generator, Relation};
use crate::values::Kind;

impl Generator<'_> {
    /// A large table, joined to another on that one's most distinct column.
    pub fn warehouse_query(&self) -> Option<String> {
        let any = || &self.relations[self.dice.below(self.relations.len())];
        let (fact, table) =
            (self.aliased([any(), any(), any()].into_iter().max_by_key(|it| it.rows as u64)?.clone(), ""), any());
        let [first, second] = [(); 2].map(|()| self.aliased(table.clone(), ""));
        let key = first.columns.iter().position_min_by(|a, b| a.collisions.total_cmp(&b.collisions))?;
        (first.rows * first.columns[key].collisions < 3.0).then_some(())?;
        let reference = || self.column(&fact.columns, |it| it.kind.compares_with(first.columns[key].kind));
        let lookup = |role: &Relation| {
            let kind = self.dice.pick(&["JOIN", "LEFT JOIN"]);
            Some(format!("{kind} {} ON {} = {}", role.sql, reference()?.sql, role.columns[key].sql))
        };
        let number =
            |of: &Relation| self.column(&of.columns, |it: &Column| it.kind == Kind::Int).map(|it| it.sql.clone());
        Some(match self.dice.below(4) {
            // One table in two roles.
            0 => {
                let at = self.dice.below(first.columns.len());
                let [a, b] = [&first, &second].map(|role| &role.columns[at].sql);
                let (own, joins) = (number(&fact)?, [lookup(&first)?, lookup(&second)?].join(" "));
                format!(
                    "SELECT count(*), count({a}), count(*) FILTER (WHERE {a} = {b} OR {own} > 0) FROM {} {joins}",
                    fact.sql
                )
            }
            // The top rows, with all their columns. Which of some ties are taken is open, so only their keys show.
            1 => {
                let all = fact.columns.iter().chain(&first.columns).enumerate();
                let list = all.clone().map(|(at, it)| format!("{} AS c{at}", it.sql)).join(", ");
                let reads = all.map(|(at, _)| format!("(c{at} IS NULL) = (c{at} IS NOT NULL)")).join(" OR ");
                let (order, count) = (number(self.dice.pick(&[&fact, &first]))?, self.dice.pick(&[1, 5, 40]));
                let top = format!(
                    "SELECT {order} AS k, {list} FROM {} {} ORDER BY 1{} LIMIT {count}",
                    fact.sql,
                    lookup(&first)?,
                    self.direction()
                );
                format!("SELECT k, {reads} FROM ({top}) top")
            }
            // Totals of the large table, by columns of the other.
            2 => {
                let groups = self.dice.several(2, 50, || self.any_column(&first.columns));
                self.choose_among(&groups);
                let groups = groups.iter().map(|it| &it.sql).join(", ");
                let (own, join) = (number(&fact)?, lookup(&first)?);
                format!(
                    "SELECT {groups}, count(*), count({own}), min({own}) FROM {} {join} GROUP BY {groups}",
                    fact.sql
                )
            }
            // A few rows, each with an aggregate over the large table.
            _ => {
                let (own, key) = (number(&first)?, &first.columns[key].sql);
                let subquery =
                    format!("SELECT max({}) FROM {} WHERE {} = {key}", number(&fact)?, fact.sql, reference()?.sql);
                format!("SELECT {key}, ({subquery}) FROM {} WHERE {own} % 7 = 1", first.sql)
            }
        })
    }
}
