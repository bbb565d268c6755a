//! The latest events of each partitioned table's partitions.
//!
//! The catalog sees no rows, so it cannot tell which partitions a write has reached. Each writer of such a table has a
//! `KeyClaim`, which a later event overtakes. The writer then compares its rows with the bounds.

use std::io;

use model::{Table, TableId, Version, partitions::PartitionEvent, temporary::is_temporary};

use super::{
    objects::{Kind, NEWEST, Object, ObjectKey, Objects, Overlay},
    rows::{ReadRows, Rows},
};

impl<R: ReadRows> Objects<'_, R> {
    /// Each with the last version in which it happened, the oldest first.
    pub fn partition_events(&self, table: TableId) -> io::Result<Vec<(Version, PartitionEvent)>> {
        Ok(match self.get(&ObjectKey::PartitionEvents(table))? {
            Some(Object::PartitionEvents(events)) => events,
            _ => Vec::new(),
        })
    }
}

/// A removal stands for all that came before it, so there are at most three events for each partition.
pub(super) fn record(
    rows: &Rows,
    draft: &mut Overlay,
    (table, version): (TableId, Version),
    events: Vec<PartitionEvent>,
) -> io::Result<()> {
    let mut all = draft.over(rows, NEWEST).partition_events(table)?;
    let has_removal = events.contains(&PartitionEvent::Removed);
    all.retain(|(_, earlier)| !has_removal && !events.contains(earlier));
    let events = if has_removal { vec![PartitionEvent::Removed] } else { events };
    all.extend(events.into_iter().map(|event| (version, event)));
    draft.put(ObjectKey::PartitionEvents(table), Object::PartitionEvents(all));
    Ok(())
}

pub(super) fn is_overtaken(rows: &Rows, table: TableId, checked: Version, heeds_writes: bool) -> io::Result<bool> {
    let unchanged = Overlay::default();
    let objects = unchanged.over(rows, NEWEST);
    Ok(objects.partition_events(table)?.last().is_some_and(|(version, _)| *version > checked)
        || heeds_writes && objects.written(table)? > checked)
}

/// For a table that is dropped. Earlier builds let a temporary table be attached, and no session can name what is left of it.
pub(super) fn drop_temporary(rows: &Rows, parent: &Table, draft: &mut Overlay) -> io::Result<()> {
    if parent.properties.partitioned.is_none() {
        return Ok(());
    }
    for found in Overlay::default().over(rows, NEWEST).all(Kind::View) {
        if let (key, Object::View(view)) = found?
            && is_temporary(&view.name.schema)
            && view.sources.iter().any(|source| source.table == Some(parent.origin))
        {
            draft.remove(key);
        }
    }
    Ok(())
}
