//! The order in which PostgreSQL would hand a relation's rows to the query that reads it.
//!
//! SQL does not promise that the order of a subquery, a view or a WITH query reaches its reader. But PostgreSQL keeps
//! it, and people rely on that. Our operators keep no order, since rows meet from many nodes and threads. So an order
//! is carried upwards as sort keys, and whatever depends on the order of its input sorts by them itself.

use itertools::Itertools;
use model::{Column, SortKey, logical::Logical};

use crate::lower::tree::Renaming;

#[derive(Clone, Default)]
pub struct RowOrder {
    /// Columns of the relation's plan, which need not be among its outputs.
    keys: Vec<SortKey>,
    /// How many of the keys the answer and a LIMIT follow. The others are worth a sort only where they decide a value.
    shown: usize,
    /// How many of those come from the query's own ORDER BY.
    stated: usize,
}

impl RowOrder {
    pub fn stated(keys: Vec<SortKey>) -> Self {
        Self { shown: keys.len(), stated: keys.len(), keys }
    }

    /// The order of a list or a series. Sorting by it would keep a LIMIT from stopping early.
    pub fn as_generated(column: Column, descending: bool) -> Self {
        Self { keys: vec![SortKey { column, descending, nulls_first: false }], shown: 0, stated: 0 }
    }

    /// Of the inputs of a UNION ALL, one after the other. The answer follows it only if one of them is sorted.
    pub fn of_union(keys: Vec<SortKey>, inputs: &[Self]) -> Self {
        Self { shown: if inputs.iter().any(|it| it.shown > 0) { keys.len() } else { 0 }, stated: 0, keys }
    }

    /// As the query that reads the relation sees it.
    pub fn inherited(self) -> Self {
        Self { stated: 0, ..self }
    }

    /// After an ORDER BY, which leaves rows alone that are sorted already.
    pub fn sorted_by(self, keys: Vec<SortKey>) -> Self {
        match self.keys.starts_with(&keys) {
            true => Self { shown: self.shown.max(keys.len()), stated: keys.len(), ..self },
            false => Self::stated(keys),
        }
    }

    /// After a DISTINCT ON, which also sorts by those of its keys that ORDER BY leaves out.
    pub fn distinct_on(stated: Vec<SortKey>, columns: &[Column]) -> Self {
        let ascending = columns.iter().map(|&column| SortKey { column, descending: false, nulls_first: false });
        let keys = stated.iter().copied().chain(ascending).unique_by(|key| key.column).collect_vec();
        Self { shown: keys.len(), stated: stated.len(), keys }
    }

    /// After an aggregation, whose groups come in this order as far as it is by their keys.
    pub fn through(mut self, aggregation: &Logical) -> Self {
        let kept = aggregation.columns();
        self.keys.truncate(self.columns().take_while(|column| kept.contains(column)).count());
        Self { shown: self.shown.min(self.keys.len()), stated: 0, ..self }
    }

    /// After a join that takes each of these rows in turn, and its partners in their order.
    pub fn joined(mut self, partners: Self) -> Self {
        self.keys.extend(partners.keys);
        self
    }

    /// After each row has been repeated for the values of a series, which a sorted answer shows in their order.
    pub fn repeated(self, series: Self) -> Self {
        let keys = series.breaking_ties_of(&self.keys);
        let is_all_shown = self.shown > 0 && self.shown == self.keys.len();
        Self { shown: if is_all_shown { keys.len() } else { self.shown }, keys, ..self }
    }

    pub fn renamed(&self, renaming: &Renaming) -> Self {
        Self { keys: self.keys.iter().map(|key| SortKey { column: renaming[&key.column], ..*key }).collect(), ..*self }
    }

    /// `keys`, and then this order among the rows that they do not tell apart.
    pub fn breaking_ties_of(&self, keys: &[SortKey]) -> Vec<SortKey> {
        let further = self.keys.iter().filter(|own| keys.iter().all(|key| key.column != own.column));
        keys.iter().chain(further).copied().collect()
    }

    pub fn columns(&self) -> impl Iterator<Item = Column> {
        self.keys.iter().map(|key| key.column)
    }

    pub fn shown_keys(&self) -> Vec<SortKey> {
        self.keys[..self.shown].to_vec()
    }

    pub fn stated_keys(&self) -> Vec<SortKey> {
        self.keys[..self.stated].to_vec()
    }
}
