//! Inlined commits among a voter's rows, from their commit until no snapshot reads them.
//!
//! A table's `Unflushed` says which of them a version sees. A flush, a truncation or a drop *retires* the oldest, and they
//! are erased once the GC watermark has passed that step, as files are.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use model::{ClusterVersion, Error, Result, SqlState, TableId, Version};
use serde::{Deserialize, Serialize};

use super::{
    Fault, State,
    draft::Draft,
    feed::too_old,
    loans,
    objects::{NEWEST, Object, ObjectKey},
    rows::{ReadRows, Rows, Space},
    slices,
};
use crate::{
    Limits,
    change::conflict,
    inlined::{Inlined, Page, Tally, Unflushed},
    records::Records,
};

/// A page ends once this many pieces of the feed have been looked through, however little of that was wanted.
const READ_PIECES: usize = 8;

/// A commit of more than this share of a piece of the feed is stored in slices.
const SLICED_ONE_IN: usize = 4;

pub(super) const ALL_HASHES: (u64, u64) = (0, u64::MAX);

/// What one version does to them.
#[derive(Default)]
pub struct Edits {
    added: BTreeMap<TableId, Arc<Inlined>>,
    retired: Vec<Retired>,
    copied: Vec<Copied>,
}

/// A clone gets its source's unflushed commits under their own versions, which are before its own.
struct Copied {
    source: TableId,
    clone: TableId,
    unflushed: Unflushed,
    is_replicated: bool,
    /// Before cluster version 10 they are stored again.
    is_loan: bool,
}

impl Edits {
    pub(super) fn tally(&self, table: TableId) -> Tally {
        self.added.get(&table).map(|inlined| inlined.tally()).unwrap_or_default()
    }

    /// None if it adds nothing, or retires something.
    pub(super) fn only_added(&self) -> Option<Vec<Arc<Inlined>>> {
        (self.retired.is_empty() && !self.added.is_empty()).then(|| self.added.values().cloned().collect())
    }
}

#[derive(Serialize, Deserialize)]
struct Retired {
    table: TableId,
    through: Version,
    bytes: u64,
}

/// Adds them to the draft of `version`.
pub(super) fn add(
    rows: &Rows,
    base: &Records,
    draft: &mut Draft,
    inlined: Arc<Inlined>,
    limits: Option<&Limits>,
) -> Result<(), Fault> {
    let (table, tally, version) = (inlined.table, inlined.tally(), Version(base.version.0 + 1));
    let added_bytes = draft.inlined.tally(table).bytes + tally.bytes;
    let earlier = draft.objects.over(rows, NEWEST).unflushed(table)?;
    let earlier = earlier.unwrap_or(Unflushed { after: Version(version.0 - 1), ..Unflushed::default() });
    let unflushed = Unflushed { written: version, tally: earlier.tally + tally, ..earlier };
    let is_v10 = draft.cluster_version(base) >= Some(&ClusterVersion::V10);
    let fits = |limits: &Limits| {
        unflushed.tally.bytes <= limits.unflushed_bytes
            || is_v10
                && unflushed.tally.deleted_bytes() <= limits.unflushed_bytes
                && unflushed.tally.bytes <= limits.unflushed_bytes_over(draft.shards(base).count())
    };
    if let Some(limits) = limits
        && (!fits(limits) || stored_bytes(rows)? + added_bytes > limits.inlined_bytes)
    {
        return Err(Error::new(SqlState::TOO_MUCH_INLINED, "the catalog has no room for more inlined rows").into());
    }
    match draft.inlined.added.get_mut(&table) {
        None => drop(draft.inlined.added.insert(table, inlined)),
        Some(earlier) if is_v10 => Arc::make_mut(earlier).append(Arc::unwrap_or_clone(inlined)),
        Some(_) => return Err(Error::internal("a commit inlines rows of one table twice").into()),
    }
    draft.objects.put(ObjectKey::Unflushed(table), Object::Unflushed(unflushed));
    Ok(())
}

/// For a clone.
pub(super) fn share(
    rows: &Rows,
    base: &Records,
    draft: &mut Draft,
    (source, clone): (TableId, TableId),
    is_replicated: bool,
) -> io::Result<()> {
    if let Some(unflushed) = draft.objects.over(rows, NEWEST).unflushed(source)? {
        draft.objects.put(ObjectKey::Unflushed(clone), Object::Unflushed(unflushed));
        let is_loan = draft.cluster_version(base) >= Some(&ClusterVersion::V10);
        draft.inlined.copied.push(Copied { source, clone, unflushed, is_replicated, is_loan });
    }
    Ok(())
}

/// For `Change::Flush`.
pub(super) fn flush(
    rows: &Rows,
    draft: &mut Draft,
    table: TableId,
    (after, through): (Version, Version),
    tally: Tally,
) -> Result<(), Fault> {
    let objects = draft.objects.over(rows, NEWEST);
    let Some(unflushed) = objects.unflushed(table)?.filter(|now| now.after == after) else {
        return Err(conflict("the inlined rows were flushed or removed meanwhile").into());
    };
    let is_whole = through == unflushed.written;
    let adds_up = |left: &Tally| after < through && through <= unflushed.written && is_whole == (left.bytes == 0);
    let left = (unflushed.tally - tally).filter(adds_up).ok_or_else(|| Error::internal("a flush does not add up"))?;
    // Premises must go on seeing the last write.
    let mut size = objects.size(table)?.unwrap_or_default();
    size.written = size.written.max(unflushed.written);
    draft.objects.put(ObjectKey::Size(table), Object::Size(size));
    let key = ObjectKey::Unflushed(table);
    match is_whole {
        true => draft.objects.remove(key),
        false => draft.objects.put(key, Object::Unflushed(Unflushed { after: through, tally: left, ..unflushed })),
    }
    draft.inlined.retired.push(Retired { table, through, bytes: tally.bytes });
    Ok(())
}

/// For a table that is emptied or dropped.
pub(super) fn clear(rows: &Rows, draft: &mut Draft, table: TableId) -> Result<(), Fault> {
    if draft.inlined.added.contains_key(&table) {
        return Err(Error::internal("a commit empties a table after it has inlined rows").into());
    }
    if let Some(Unflushed { written, tally, .. }) = draft.objects.over(rows, NEWEST).unflushed(table)? {
        draft.objects.remove(ObjectKey::Unflushed(table));
        draft.inlined.retired.push(Retired { table, through: written, bytes: tally.bytes });
    }
    Ok(())
}

/// Scans apply deletion vectors to inlined rows only once they have been told of some by this.
pub(super) fn note_vectors(rows: &Rows, draft: &mut Draft, version: Version) -> io::Result<()> {
    for (&table, _) in draft.logged.iter().filter(|(_, logged)| logged.has_vectors) {
        if let Some(unflushed) = draft.objects.over(rows, NEWEST).unflushed(table)? {
            let unflushed = Unflushed { vectors: version, ..unflushed };
            draft.objects.put(ObjectKey::Unflushed(table), Object::Unflushed(unflushed));
        }
    }
    Ok(())
}

/// Without `slicing`, every commit is one row, as before cluster version 10.
pub(super) fn record(rows: &mut Rows, version: Version, edits: &Edits, slicing: Option<&Limits>) -> io::Result<()> {
    for (index, retired) in (0..).zip(&edits.retired) {
        rows.write(&Space::Retired.key([version.0, index]), retired)?;
    }
    for &Copied { source, clone, unflushed, is_replicated, is_loan } in &edits.copied {
        if is_loan {
            loans::lend(rows, (source, clone), unflushed, is_replicated)?;
            continue;
        }
        let [start, end] = [unflushed.after, unflushed.written].map(|version| key(source, Version(version.0 + 1)));
        rows.visit_mut(&start, &end, |rows, (version, inlined): (Version, Inlined)| {
            rows.write(&key(clone, version), &(version, inlined.copied_to(clone, is_replicated)))
        })?;
        rows.write(&Space::InlinedBytes.key([]), &(stored_bytes(rows)? + unflushed.tally.bytes))?;
    }
    for (&table, inlined) in &edits.added {
        let is_long = slicing.is_some_and(|it| inlined.tally().bytes > (it.piece_bytes / SLICED_ONE_IN) as u64);
        let stand_in = is_long.then(|| slices::write(rows, version, inlined)).transpose()?;
        rows.write(&key(table, version), &(version, stand_in.as_ref().unwrap_or(inlined)))?;
    }
    let bytes: u64 = edits.added.values().map(|inlined| inlined.tally().bytes).sum();
    if bytes == 0 { Ok(()) } else { rows.write(&Space::InlinedBytes.key([]), &(stored_bytes(rows)? + bytes)) }
}

pub(super) fn forget_below(rows: &mut Rows, gc_watermark: Version) -> io::Result<()> {
    let (start, end) = (Space::Retired.key([]), Space::Retired.key([gc_watermark.0 + 1]));
    let mut freed = BTreeSet::new();
    rows.visit_mut(&start, &end, |rows, Retired { table, through, bytes }| {
        if loans::retire(rows, table, through, &mut freed)? {
            return Ok(());
        }
        rows.erase_between(&key(table, Version(0)), &key(table, Version(through.0 + 1)))?;
        slices::erase(rows, table, Version(0), through)?;
        rows.write(&Space::InlinedBytes.key([]), &(stored_bytes(rows)? - bytes))
    })?;
    freed.into_iter().try_for_each(|table| loans::erase_unused(rows, table))?;
    rows.erase_between(&start, &end)
}

/// Erases what there is of the table's own commits after one version and through another.
pub(super) fn erase(rows: &mut Rows, table: TableId, after: Version, through: Version) -> io::Result<()> {
    let commits = between(rows, table, (after, through), vec![ALL_HASHES])?;
    let bytes = commits.map(|commit| Ok(commit?.1.tally().bytes)).sum::<io::Result<u64>>()?;
    if bytes == 0 {
        return Ok(());
    }
    rows.erase_between(&key(table, Version(after.0 + 1)), &key(table, Version(through.0 + 1)))?;
    slices::erase(rows, table, after, through)?;
    rows.write(&Space::InlinedBytes.key([]), &(stored_bytes(rows)? - bytes))
}

/// Of all tables, retired or not.
pub fn stored_bytes(rows: &impl ReadRows) -> io::Result<u64> {
    Ok(rows.read(&Space::InlinedBytes.key([]))?.unwrap_or(0))
}

/// The table's own commits, without those that it has borrowed. They may lack what is outside the `ranges` of key hashes.
pub(super) fn between(
    rows: &impl ReadRows,
    table: TableId,
    (after, through): (Version, Version),
    ranges: Vec<(u64, u64)>,
) -> io::Result<impl Iterator<Item = io::Result<(Version, Inlined)>>> {
    let [start, end] = [after, through].map(|version| key(table, Version(version.0 + 1)));
    Ok(rows.scan_between(&start, &end)?.map(move |row| {
        let (_, (version, stored)) = row?;
        Ok((version, slices::read(rows, version, stored, &ranges)?))
    }))
}

fn key(table: TableId, version: Version) -> Vec<u8> {
    Space::Inlined.key([table.0.into(), version.0])
}

/// Asks for a page of the inlined commits that the version `seen_at` reads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub seen_at: Version,
    pub table: TableId,
    /// Both ends are included.
    pub hashes: (u64, u64),
    pub after: Version,
    pub through: Version,
}

impl State {
    /// For a node that has not kept them from the feed. The state must have reached `seen_at`.
    pub fn inlined(&self, rows: &impl ReadRows, wanted: Wanted) -> io::Result<Result<Page<Inlined>>> {
        let Wanted { seen_at, table, hashes, after, through } = wanted;
        if seen_at < self.records.gc_watermark {
            return Ok(Err(too_old(seen_at)));
        }
        let (mut commits, mut read_bytes, mut bytes) = (Vec::new(), 0, 0);
        let borrowed = loans::borrowed(rows, table, (after, through), hashes)?;
        for commit in borrowed.chain(between(rows, table, (after, through), vec![hashes])?) {
            let (version, whole) = commit?;
            read_bytes += whole.memory_bytes();
            if let Some(part) = whole.part(|hash| hash.is_within(hashes)) {
                bytes += part.memory_bytes();
                commits.push((version, part));
            }
            if bytes.max(read_bytes / READ_PIECES) >= self.limits.piece_bytes {
                return Ok(Ok(Page { commits, through: version }));
            }
        }
        Ok(Ok(Page { commits, through }))
    }
}
