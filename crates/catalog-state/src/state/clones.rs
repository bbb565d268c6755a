//! A clone lists the segments of another table under its own id, and borrows that table's inlined commits.
//!
//! From then on the two have nothing else in common, and those never change. A file stays while any listing names it.

use std::io;

use model::{CounterId, Distribution, Error, Table, TableId, Version};

use super::{
    Fault,
    draft::Draft,
    inlined,
    manifests::Edit,
    objects::{self, NEWEST, Object, ObjectKey, Overlay},
    rows::Rows,
};
use crate::{Change, Size, change::conflict, records::Records, segment::ManifestId};

/// For `Change::Clone`.
pub(super) fn check(rows: &Rows, draft: &Overlay, source: &Table, clone: &Table) -> Result<(), Fault> {
    let unchanged = Overlay::default();
    let before = unchanged.over(rows, NEWEST);
    let has_rows_in_draft = |id| [ObjectKey::Size(id), ObjectKey::Unflushed(id)].iter().any(|key| draft.has(key));
    if before.table(clone.id)?.is_some()
        || before.table(source.id)?.is_none()
        || has_rows_in_draft(clone.id)
        || has_rows_in_draft(source.id)
        || !clone.reads_segments_as(source)
    {
        return Err(Error::internal(format!("table {} cannot be a clone of table {}", clone.id, source.id)).into());
    }
    // A table that is brought back has its old origin.
    if before.table_by_origin(clone.origin)?.is_some() || before.view_by_id(clone.origin)?.is_some() {
        return Err(conflict(&format!("table \"{}\" was brought back by another statement", clone.full_name())).into());
    }
    Ok(())
}

/// Gives `clone` the rows that `source` has before `version`.
pub(super) fn share_rows(
    rows: &Rows,
    base: &Records,
    draft: &mut Draft,
    (source, clone): (&Table, TableId),
    version: Version,
) -> io::Result<()> {
    let is_replicated = source.distribution == Distribution::Replicated;
    let shards = draft.shards(base).filter(|_| !is_replicated).map(|placed| ManifestId::Shard(placed.shard.id));
    let manifests = shards.chain([ManifestId::Replicated]).collect();
    draft.edits.push(Edit::Share { manifests, source: source.id, clone, is_replicated });
    let size = draft.objects.over(rows, NEWEST).size(source.id)?.unwrap_or_default();
    // Its log begins here, as after a truncation.
    draft.objects.put(ObjectKey::Size(clone), Object::Size(Size { written: version, truncated: version, ..size }));
    inlined::share(rows, base, draft, (source.id, clone), is_replicated)
}

/// `Premise::ReadableLater`. The grants and policies of the table itself are part of its definition.
pub(super) fn check_readable_later(rows: &Rows, source: TableId, since: Version) -> Result<(), Fault> {
    let unchanged = Overlay::default();
    let (now, then) = (unchanged.over(rows, NEWEST), unchanged.over(rows, since));
    let Some(table) = now.table(source)? else { return Ok(()) };
    if now.written(source)? > since
        && (now.acl(Some(&table.schema))? != then.acl(Some(&table.schema))?
            || super::premises::has_role_changed(rows, since)?)
    {
        let message = format!("table \"{}\" was written to, and rights have changed, since it was cloned", table.name);
        return Err(conflict(&message).into());
    }
    Ok(())
}

pub(super) fn share_statistics(rows: &Rows, draft: &mut Overlay, source: TableId, clone: TableId) -> io::Result<()> {
    if let Some(statistics) = objects::statistics(rows, source)? {
        draft.put(ObjectKey::Statistics(clone), Object::Statistics(statistics));
    }
    Ok(())
}

/// For each sequence of `clone`, the change that makes it go on where the same column's of `source` has come to.
pub(super) fn counts(rows: &Rows, source: &Table, clone: &Table) -> io::Result<Vec<(CounterId, Change)>> {
    let mut changes = Vec::new();
    for (own, theirs) in clone.counters_beside(source) {
        changes.push((own, Change::of_counter(clone.origin, own, super::counters::count(rows, theirs)?)));
    }
    Ok(changes)
}
