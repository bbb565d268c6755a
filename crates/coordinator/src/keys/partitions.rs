//! The conflicts that a partition has as a table would. They depend on the rows' values, so the writer looks for them itself,
//! as it does for a doubled key (journal 2050).

use std::sync::Arc;

use catalog::{Change, Snapshot, concurrent_update};
use model::{
    Result, Table, TableId, Version,
    partitions::{PartitionBound, PartitionEvent, PartitionUse},
    plan::{ChangedRows, Changes},
};

use super::first_batch;
use crate::Run;

/// What a transaction has relied on in one partitioned table.
pub struct Reliance {
    pub uses: Vec<PartitionUse>,
    /// Its new rows may be copies of those that it read.
    pub has_written_after_reading: bool,
    /// As for `premises::of`.
    pub stands_alone: bool,
}

impl Reliance {
    fn events(&self) -> impl Iterator<Item = &PartitionEvent> {
        self.uses.iter().filter_map(|it| if let PartitionUse::Causes(event) = it { Some(event) } else { None })
    }

    fn names(&self, bound: &PartitionBound) -> bool {
        self.uses.contains(&PartitionUse::Names(bound.clone()))
    }

    pub(super) fn change(&self, table: TableId) -> Option<Change> {
        let events = Vec::from_iter(self.events().cloned());
        (!events.is_empty()).then_some(Change::Partitions { table, events, heeds_writes: !self.stands_alone })
    }

    /// Fails if it conflicts with a commit after `checked`. `own` stands for the rows that the transaction has added.
    pub(super) async fn check(
        &self,
        run: &mut Run,
        (table, own): (&Arc<Table>, Changes),
        checked: Version,
        latest: &Snapshot,
    ) -> Result<()> {
        let conflict = |what| {
            Err(concurrent_update().with_detail(format!("Another transaction has {what} of table \"{}\".", table.name)))
        };
        let mut closed = Vec::new();
        for event in latest.partition_events_after(table.id, checked) {
            match event {
                PartitionEvent::Removed => return conflict("dropped or detached a partition"),
                PartitionEvent::Renamed(bound) if self.names(&bound) => return conflict("renamed this partition"),
                PartitionEvent::Truncated(bound) if self.has_written_after_reading => closed.push(bound),
                PartitionEvent::SplitOff(bound) if self.names(&PartitionBound::Default) => closed.push(bound),
                _ => {}
            }
        }
        if own.most_rows != Some(0) && has_row_within(run, table, own, &closed).await? {
            return conflict("truncated or added the partition for these rows");
        }
        let size = latest.size(table.id);
        if self.stands_alone || size.written <= checked {
            return Ok(());
        }
        for rows in [ChangedRows::Added, ChangedRows::Deleted] {
            // A truncation deletes the rows that it sees, and so conflicts with others' deletions as any DELETE does.
            let watched = self.events().filter_map(|event| match event {
                PartitionEvent::Truncated(bound) | PartitionEvent::SplitOff(bound) if rows == ChangedRows::Added => {
                    Some(bound)
                }
                PartitionEvent::Renamed(bound) => Some(bound),
                _ => None,
            });
            let watched = Vec::from_iter(watched.cloned());
            let theirs = Changes { after: checked, through: latest.version(), rows, most_rows: None };
            if !watched.is_empty() && (size.truncated > checked || has_row_within(run, table, theirs, &watched).await?)
            {
                return conflict("written to this partition");
            }
        }
        Ok(())
    }
}

async fn has_row_within(run: &mut Run, table: &Arc<Table>, rows: Changes, bounds: &[PartitionBound]) -> Result<bool> {
    if bounds.is_empty() {
        return Ok(false);
    }
    // A bound may have a label that this transaction has added, or one that another has added since. None is ever removed.
    let snapshots = [run.view.snapshot.clone(), run.scope.node.catalog.latest()];
    let fullest = |origin| {
        let known = snapshots.iter().filter_map(|snapshot| snapshot.table_by_origin(origin));
        known.max_by_key(|it| it.properties.labels.as_ref().map(|labels| labels.names().count()))
    };
    let types = table.visible().filter_map(|(_, column)| fullest(column.enum_origin()?));
    let query = sql::any_change_within(table, rows, bounds, types)?;
    Ok(first_batch(run, query).await?.is_some())
}
