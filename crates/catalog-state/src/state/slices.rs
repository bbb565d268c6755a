//! A long inlined commit is stored in *slices*, by the first bits of its key hashes. Each node of a large cluster wants a
//! small share of it, and a voter then reads little more than that share (journal 4130).

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use model::{TableId, Version};

use super::rows::{ReadRows, Rows, Space};
use crate::{Deleted, Inlined, KeyRows};

/// With more, the slices of a commit of some megabytes would be smaller than a page.
const SLICE_BITS: u32 = 8;

/// Each item has its position in the whole commit.
type Slice<Run, Row> = (Vec<(u32, Run)>, Vec<(u32, Row)>);

/// Gives what stands in the commit's place. That has no rows and no deletions, as no other stored commit has.
pub(super) fn write(rows: &mut Rows, version: Version, whole: &Inlined) -> io::Result<Inlined> {
    let mut slices = BTreeMap::<u64, Slice<&KeyRows, &Deleted>>::new();
    (0..).zip(&whole.rows).for_each(|run| slices.entry(slice_of(run.1.hash.get())).or_default().0.push(run));
    (0..).zip(&whole.deleted).for_each(|row| slices.entry(slice_of(row.1.hash.get())).or_default().1.push(row));
    slices.iter().try_for_each(|(&number, slice)| rows.write(&key(whole.table, version, number), slice))?;
    Ok(Inlined { rows: Vec::new(), deleted: Vec::new(), ..*whole })
}

/// The commit that `stored` is or stands for, with at least what it did within these ranges of key hashes.
pub(super) fn read(
    rows: &impl ReadRows,
    version: Version,
    stored: Inlined,
    ranges: &[(u64, u64)],
) -> io::Result<Inlined> {
    if !stored.is_empty() {
        return Ok(stored);
    }
    let (mut runs, mut deleted) = (Vec::new(), Vec::new());
    for number in BTreeSet::from_iter(ranges.iter().flat_map(|&(low, high)| slice_of(low)..=slice_of(high))) {
        let slice: Slice<KeyRows, Deleted> = rows.read(&key(stored.table, version, number))?.unwrap_or_default();
        runs.extend(slice.0);
        deleted.extend(slice.1);
    }
    Ok(Inlined { rows: in_order(runs), deleted: in_order(deleted), ..stored })
}

/// Those of the table's commits after one version and through another.
pub(super) fn erase(rows: &mut Rows, table: TableId, after: Version, through: Version) -> io::Result<()> {
    let [start, end] = [after, through].map(|version| key(table, Version(version.0 + 1), 0));
    rows.erase_between(&start, &end)
}

fn in_order<T>(mut items: Vec<(u32, T)>) -> Vec<T> {
    items.sort_unstable_by_key(|(position, _)| *position);
    items.into_iter().map(|(_, item)| item).collect()
}

fn slice_of(hash: u64) -> u64 {
    hash >> (u64::BITS - SLICE_BITS)
}

fn key(table: TableId, version: Version, slice: u64) -> Vec<u8> {
    Space::InlinedSlice.key([table.0.into(), version.0, slice])
}
