use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use model::{FullName, Result, ShardId, Table, TableId};

use super::Snapshot;
use crate::{
    Change, Segment, SegmentId,
    change::{name_taken, no_such_schema, no_such_view, schema_taken, table_dropped},
    segment::ManifestId,
};

/// What an open transaction has done to one table's segments.
#[derive(Clone, Default)]
pub struct Uncommitted {
    /// None of the committed segments count any more.
    is_cleared: bool,
    removed: BTreeSet<SegmentId>,
    added: BTreeMap<ManifestId, Vec<Segment>>,
}

impl Snapshot {
    /// This snapshot as a transaction sees it after its own changes, which fail here as their commit would.
    ///
    /// It keeps the version and the published statistics, so nothing that is cached by version may come from it. Its
    /// sizes still count the committed segments that the changes remove one by one.
    pub fn with_uncommitted(self: &Arc<Self>, changes: &[Change]) -> Result<Arc<Self>> {
        if changes.is_empty() {
            return Ok(self.clone());
        }
        let mut snapshot = Self::clone(self);
        changes.iter().try_for_each(|change| snapshot.overlay(change))?;
        Ok(Arc::new(snapshot))
    }

    fn overlay(&mut self, change: &Change) -> Result<()> {
        match change {
            Change::CreateSchema(name) if self.has_schema(name) => return Err(schema_taken(name)),
            Change::CreateSchema(name) => drop(self.schemas.insert(name.clone())),
            Change::DropSchema(name) => drop(self.schemas.take(name).ok_or_else(|| no_such_schema(name))?),
            Change::CreateTable(table) => {
                self.put_table(Arc::new(table.clone()))?;
                self.clear(table.id)?;
            }
            Change::Expect(_) | Change::ExpectView(_) => {}
            Change::AlterTable(table) => {
                self.tables.remove(&table.id).ok_or_else(table_dropped)?;
                self.put_table(table.clone())?;
            }
            Change::ReplaceTable { old, new, .. } => {
                self.overlay(&Change::DropTable(*old))?;
                self.overlay(&Change::CreateTable(Table::clone(new)))?;
            }
            Change::DropTable(table) => {
                self.clear(*table)?;
                self.tables.remove(table);
            }
            Change::Truncate(table) => self.clear(*table)?,
            Change::CreateView { view, replace } => {
                self.claim_name(&view.name, *replace)?;
                self.views.insert(view.name.clone(), view.clone());
            }
            Change::DropView(name) => drop(self.views.remove(name).ok_or_else(|| no_such_view(name))?),
            Change::AddSegments(segments) | Change::DeleteRows { vectors: segments, .. } => {
                for segment in segments {
                    let manifest = self.manifest(segment.table, segment.shard)?;
                    self.sizes.entry(segment.table).or_default().1.count(segment, 1);
                    self.uncommitted
                        .entry(segment.table)
                        .or_default()
                        .added
                        .entry(manifest)
                        .or_default()
                        .push(segment.clone());
                }
            }
            Change::RemoveSegments { table, shard, ids } => {
                self.manifest(*table, *shard)?;
                self.uncommitted.entry(*table).or_default().removed.extend(ids);
            }
            Change::SetStatistics { .. } => {}
            Change::User(change) => match change.outcome(&self.users)? {
                Some(user) => drop(Arc::make_mut(&mut self.users).insert(user.name.clone(), user)),
                None => drop(Arc::make_mut(&mut self.users).remove(change.name())),
            },
        }
        Ok(())
    }

    fn put_table(&mut self, table: Arc<Table>) -> Result<()> {
        self.claim_name(&table.full_name(), false)?;
        self.tables.insert(table.id, table);
        Ok(())
    }

    fn claim_name(&self, name: &FullName, replace_view: bool) -> Result<()> {
        if !self.has_schema(&name.schema) {
            return Err(no_such_schema(&name.schema));
        }
        let is_taken = self.table(name).is_some() || self.view(name).is_some() && !replace_view;
        if is_taken { Err(name_taken(name)) } else { Ok(()) }
    }

    fn clear(&mut self, table: TableId) -> Result<()> {
        self.table_by_id(table).ok_or_else(table_dropped)?;
        self.sizes.remove(&table);
        self.statistics.remove(&table);
        self.uncommitted.insert(table, Uncommitted { is_cleared: true, ..Uncommitted::default() });
        Ok(())
    }

    pub(crate) fn manifest(&self, table: TableId, shard: ShardId) -> Result<ManifestId> {
        Ok(ManifestId::of(self.table_by_id(table).ok_or_else(table_dropped)?, shard))
    }

    /// False if it is plain without looking at a manifest that no committed segment of the table counts.
    pub(crate) fn has_committed_segments(&self, table: TableId) -> bool {
        self.sizes.contains_key(&table) && !self.uncommitted.get(&table).is_some_and(|changed| changed.is_cleared)
    }

    /// Turns a manifest's committed segments into those that this snapshot sees.
    pub(crate) fn amend(&self, table: TableId, manifest: ManifestId, segments: &mut Vec<Segment>) {
        if let Some(Uncommitted { removed, added, .. }) = self.uncommitted.get(&table) {
            segments.extend(added.get(&manifest).into_iter().flatten().cloned());
            segments.retain(|segment| !removed.contains(&segment.id));
            segments.sort_unstable_by_key(|segment| segment.id);
        }
    }
}
