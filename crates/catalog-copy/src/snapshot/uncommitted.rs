use std::sync::Arc;

use catalog_state::{
    Change, Inlined, Segment, SegmentId,
    change::{name_taken, no_such_schema, no_such_view, schema_taken, table_dropped},
    segment::ManifestId,
    state::{
        dropped::Drops,
        objects::{Object, ObjectKey},
        stages::being_restored,
    },
};
use itertools::Itertools;
use model::{Distribution, FullName, Result, SegmentKind, Table, TableId};

use super::{Snapshot, Uncommitted};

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
        if matches!(change, Change::DropTable(_) | Change::DropView(_)) {
            self.drops.append(self.read(|objects| Drops::of(change, &objects)));
        }
        match change {
            Change::Stage(stage) => self.stage = Some(*stage),
            Change::TemporarySchema(owner) => {
                // The snapshot may be older than the schema.
                self.overlay.put(ObjectKey::Schema(owner.temporary_schema()), Object::Schema);
                self.temporary_schema = Some(owner.temporary_schema());
            }
            Change::CreateSchema(name) if self.is_hidden(&ObjectKey::staged_schema(name)) => {
                return Err(being_restored(name));
            }
            Change::CreateSchema(name) if self.has_schema(name) => return Err(schema_taken(name)),
            Change::CreateSchema(name) => self.overlay.put(ObjectKey::Schema(name.clone()), Object::Schema),
            Change::DropSchema(name) if !self.has_schema(name) => return Err(no_such_schema(name)),
            Change::DropSchema(name) => {
                self.overlay.comment_on_schema(name.clone(), None);
                self.overlay.remove(ObjectKey::Acl(Some(name.clone())));
                self.overlay.remove(ObjectKey::Schema(name.clone()));
            }
            Change::CommentOnSchema { name, text } => self.overlay.comment_on_schema(name.clone(), text.clone()),
            Change::CreateCounter { counter, drawn, .. } => {
                self.overlay.put(ObjectKey::Counter(*counter), Object::Count(*drawn))
            }
            Change::SetCounter { counter, to, .. } => {
                self.overlay.put(ObjectKey::Counter(*counter), Object::Counter(*to))
            }
            Change::CreateTable(table) => {
                self.claim_name(&table.full_name(), false)?;
                self.overlay.create_table(table.clone());
                self.clear(table.id)?;
            }
            Change::Expect(_)
            | Change::ExpectView(_)
            | Change::ExpectToDrop(_)
            | Change::ConfirmedAt(_)
            | Change::Decided(_)
            | Change::TookEffect(_)
            | Change::KeepThreeHolders => {}
            Change::HoldWriters { .. } | Change::Waited(_) | Change::Time(_) | Change::Disown { .. } => {}
            Change::Clone { source, table } => {
                self.overlay.put(ObjectKey::Size(*table), Object::Size(self.size_of_segments(*source)));
                if let Some(unflushed) = self.unflushed(*source) {
                    self.overlay.put(ObjectKey::Unflushed(*table), Object::Unflushed(unflushed));
                }
                self.uncommitted.entry(*table).or_default().source = Some(*source);
            }
            Change::Purge(origin) => {
                for state in self.past_states().into_iter().filter(|state| state.origin == *origin) {
                    self.overlay.remove(ObjectKey::Past(state.id));
                }
            }
            Change::Require { .. } | Change::ClaimKeys(_) | Change::Partitions { .. } | Change::TakeTurn { .. } => {}
            Change::AlterTable(table) => {
                let old = self.table_by_id(table.id).ok_or_else(table_dropped)?;
                if !old.is_called(&table.full_name()) {
                    self.claim_name(&table.full_name(), false)?;
                }
                self.overlay.alter_table(&old, table.clone());
            }
            Change::ReplaceTable { old, new, .. } => {
                self.overlay(&Change::DropTable(*old))?;
                self.overlay(&Change::CreateTable(new.clone()))?;
            }
            Change::DropTable(table) => {
                let table = self.clear(*table)?;
                self.overlay.drop_table(&table);
            }
            Change::Truncate(table) => drop(self.clear(*table)?),
            Change::CreateView { view, replace } => {
                if view.is_plain() && !(*replace && self.has_foreign_view(&view.name)) {
                    self.claim_name(&view.name, *replace)?;
                }
                self.overlay.put(ObjectKey::View(view.name.clone()), Object::View(view.clone()));
            }
            Change::FollowRename(rename) => {
                if let Some(view) = rename.applied_to(self.view(&rename.reader)) {
                    self.overlay(&Change::CreateView { view, replace: true })?;
                }
            }
            Change::DropDependent { name, .. } => self.overlay(&Change::DropView(name.clone()))?,
            Change::DropView(name) if self.view(name).is_none() && !self.has_foreign_view(name) => {
                return Err(no_such_view(name));
            }
            Change::DropView(name) => self.overlay.remove(ObjectKey::View(name.clone())),
            Change::AddSegments(segments) | Change::DeleteRows { vectors: segments, .. } => {
                for segments in segments.chunk_by(|one, next| one.table == next.table) {
                    let table = self.table_by_id(segments[0].table).ok_or_else(table_dropped)?;
                    let mut size = self.size_of_segments(table.id);
                    let added = &mut self.uncommitted.entry(table.id).or_default().added;
                    for segment in segments {
                        size.count(segment, 1);
                        added.entry(ManifestId::of_segment(&table, segment)).or_default().push(segment.clone());
                    }
                    self.overlay.put(ObjectKey::Size(table.id), Object::Size(size));
                }
            }
            Change::RemoveSegments { table, ids, .. } => {
                self.table_by_id(*table).ok_or_else(table_dropped)?;
                self.uncommitted.entry(*table).or_default().removed.extend(ids);
            }
            Change::Bookmark { name, new: None, .. } => self.overlay.remove(ObjectKey::Bookmark(name.clone())),
            Change::Bookmark { name, new: Some(version), .. } => {
                self.overlay.put(ObjectKey::Bookmark(name.clone()), Object::Version(*version))
            }
            Change::Inline { inlined, .. } => {
                self.uncommitted.entry(inlined.table).or_default().inlined.push(inlined.clone())
            }
            Change::SetStatistics { .. } | Change::PublishStage | Change::Flush { .. } => {}
            // It gives the table no freshness, so no statement reads it before its commit.
            Change::Derived(change) => {
                if let catalog_state::DerivedChange::Create { table, .. } = &**change {
                    self.overlay.create_table(table.clone());
                    self.clear(table.id)?;
                }
            }
            Change::ResourceGroup(change) => {
                let changed = self.resource_groups().changed(change, self.users().map(|user| user.id))?;
                self.changed_groups = Some(changed.into());
            }
            Change::Subscription(change) => self.change_subscription(change)?,
            Change::Location(change) => {
                let changed = change.outcome(self.locations(), &Vec::from_iter(self.users().map(|user| user.id)))?;
                let others = self.locations().iter().filter(|other| other.name != change.name());
                self.changed_locations = Some(others.cloned().chain(changed).collect());
            }
            Change::SetAcl { schema, new, .. } => {
                self.overlay.put(ObjectKey::Acl(schema.clone()), Object::Acl(new.clone()))
            }
            Change::User(change) => {
                let user = change.outcome(&self.users)?;
                Arc::make_mut(&mut self.users).replace(change.name(), user);
            }
        }
        Ok(())
    }

    /// Another session's temporary view follows what it reads, although no statement here can name it.
    fn has_foreign_view(&self, name: &FullName) -> bool {
        self.is_of_another_session(&name.schema) && self.read(|objects| objects.view(name)).is_some()
    }

    fn claim_name(&self, name: &FullName, replace_view: bool) -> Result<()> {
        if !self.has_schema(&name.schema) {
            return Err(no_such_schema(&name.schema));
        }
        if !self.shows(name) {
            return Err(being_restored(name));
        }
        let is_taken = self.read(|objects| objects.is_taken(name, replace_view));
        if is_taken { Err(name_taken(name)) } else { Ok(()) }
    }

    fn clear(&mut self, id: TableId) -> Result<Arc<Table>> {
        let table = self.table_by_id(id).ok_or_else(table_dropped)?;
        self.overlay.remove(ObjectKey::Size(id));
        self.overlay.remove(ObjectKey::Unflushed(id));
        self.overlay.remove(ObjectKey::Statistics(id));
        self.uncommitted.insert(id, Uncommitted { is_cleared: true, ..Uncommitted::default() });
        Ok(table)
    }

    /// What its transaction has written to the table without files.
    pub fn own_inlined(&self, table: TableId) -> &[Arc<Inlined>] {
        self.uncommitted.get(&table).map_or(&[], |changed| &changed.inlined)
    }

    /// Whether its transaction has written deletion vectors for the table.
    pub fn has_own_vectors(&self, table: TableId) -> bool {
        let added = self.uncommitted.get(&table).into_iter().flat_map(|changed| changed.added.values());
        added.flatten().any(|segment| segment.kind == SegmentKind::Deletions)
    }

    /// False if it is plain without looking at a manifest that no committed segment of the table counts.
    pub fn has_committed_segments(&self, table: TableId) -> bool {
        self.made(&ObjectKey::Size(self.listed_under(table))).is_some()
            && !self.uncommitted.get(&table).is_some_and(|changed| changed.is_cleared && changed.source.is_none())
    }

    /// Whether its transaction has added or removed any segment of the table.
    pub fn has_changed_segments(&self, table: TableId) -> bool {
        self.uncommitted.get(&table).is_some_and(|it| it.is_cleared || !it.added.is_empty() || !it.removed.is_empty())
    }

    /// Turns a page of a manifest's committed segments, those that follow `after`, into one of those that this snapshot sees.
    /// Returns the id that the next page follows, if there may be one.
    pub fn amend(
        &self,
        table: TableId,
        manifest: ManifestId,
        after: Option<SegmentId>,
        page: &mut Vec<Segment>,
        page_segments: usize,
    ) -> Option<SegmentId> {
        let Some(Uncommitted { removed, added, source, .. }) = self.uncommitted.get(&table) else {
            return page.get(page_segments - 1).map(|last| last.id);
        };
        if source.is_some() && !page.is_empty() {
            let is_replicated = self.table_by_id(table).is_some_and(|it| it.distribution == Distribution::Replicated);
            *page = page.drain(..).map(|segment| segment.shared_with(table, is_replicated)).collect();
        }
        let added = added.get(&manifest).into_iter().flatten().filter(|segment| Some(segment.id) > after);
        page.extend(added.k_smallest_by_key(page_segments, |segment| segment.id).cloned());
        page.sort_unstable_by_key(|segment| segment.id);
        page.truncate(page_segments);
        let last = page.get(page_segments - 1).map(|last| last.id);
        page.retain(|segment| !removed.contains(&segment.id));
        last
    }
}
