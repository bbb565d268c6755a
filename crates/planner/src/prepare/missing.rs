//! An anti join of wide rows sends only their keys, and those without a match come back to where the rows are.
//!
//! Whether a row has a match depends only on the columns that the condition reads. So the rows without one are exactly
//! those that agree in these columns, NULLs included, with a narrow row without one. With the table's distribution key
//! among them, the two meet on the row's own node. The table is scanned twice, so its filter must not be volatile.

use std::collections::HashSet;

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Column, Comparison, Expr,
    logical::{JoinKind, Logical},
};

use crate::{
    Technique,
    prepare::{
        conditions::{hashes_as, join_key},
        late::gives_the_same_rows_twice,
        stars::LEAST_SCANNED_ROWS,
        stored::Stored,
        tree::Lowering,
    },
};

/// If no row has a match, the narrow ones travel twice. They must be this small a part of the whole for that to cost little.
const MOST_NARROW_SHARE: f64 = 0.2;

impl Lowering<'_> {
    /// `read` are the columns that are read above.
    pub fn send_keys_first(&mut self, join: &mut Logical, read: &HashSet<Column>) -> Option<()> {
        let Logical::Join { kind: JoinKind::Anti, left, right, on } = &*join else { return None };
        let (lefts, rights, conditions) = (left.columns(), right.columns(), on.clone().conjuncts());
        let keys =
            conditions.iter().filter_map(|it| join_key(it, &lefts, &rights)).map(|key| hashes_as(key.0)).collect_vec();
        let stored = Stored::of(left, *lefts.first()?)
            .filter(|_| !keys.is_empty() && self.settings.is_free() && self.settings.uses(Technique::LateColumns))?;
        let home = stored
            .table
            .key()
            .iter()
            .map(|&at| Some(stored.columns.iter().find(|it| it.0 == at)?.1))
            .collect::<Option<Vec<_>>>()?;
        // Otherwise the rows need not move anyway.
        home.iter().any(|&column| !keys.contains(&Some(column))).then_some(())?;
        let narrow =
            home.into_iter().chain(on.columns().into_iter().filter(|it| lefts.contains(it))).unique().collect_vec();
        let is_exact = !narrow.iter().any(|it| it.ty.has_equal_spellings());
        let estimate =
            self.estimate_scan(left).filter(|_| is_exact && !is_volatile(on) && gives_the_same_rows_twice(left))?;
        let bytes =
            |columns: &mut dyn Iterator<Item = &Column>| columns.map(|&it| estimate.of(it).width_bytes).sum::<f64>();
        let wide_bytes = bytes(&mut lefts.iter().filter(|it| read.contains(it)));
        // A right side that is much smaller is broadcast instead.
        let is_large =
            estimate.rows > LEAST_SCANNED_ROWS && self.most_scanned(right) * self.owners > 2.0 * estimate.rows;
        (is_large && bytes(&mut narrow.iter()) < MOST_NARROW_SHARE * wide_bytes).then_some(())?;

        let found = narrow.iter().map(|&it| self.names.column(self.names.of(it).to_owned(), it.ty)).collect_vec();
        let same = |(&own, &found): (&Column, &Column)| {
            let is_plain = Stored::of(left, own).is_some_and(|it| !it.may_be_null);
            Expr::from(own).compare(if is_plain { Comparison::Equal } else { Comparison::NotDistinct }, found.into())
        };
        let (on, left) = (Expr::all(narrow.iter().zip(&found).map(same)), left.clone());
        // A union of one input hides the copy's columns, which have the ids of the original's.
        let missing = std::mem::replace(join, Logical::Input { columns: vec![] });
        let right = Box::new(Logical::Union { inputs: vec![(missing, narrow)], columns: found });
        *join = Logical::Join { kind: JoinKind::Semi, left, right, on };
        Some(())
    }
}
