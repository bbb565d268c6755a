use std::{collections::BTreeSet, io, sync::Arc};

use model::{Error, FullName, PUBLIC, Result, ShardCopy, ShardId, SqlState, Table, TableId, Version, ViewSource};
use placement::COPIES;

use super::{
    Fault, Outcome, State,
    draft::Draft,
    feed::too_old,
    manifests::{self, Edit},
    parts::{self, Changes},
    removals::{self, Removal},
    rows::{ReadRows, Rows, Space},
};
use crate::{
    Change, IntentId, Segment, SegmentId,
    change::{concurrent_update, name_taken, no_such_schema, no_such_view, schema_taken, table_dropped},
    records::{Key, Record, Records, Size},
    segment::ManifestId,
};

/// A writer that lost the answer to its commit asks again within seconds, long before this many more writes have begun.
pub const REMEMBERED_OUTCOMES: u64 = 1 << 16;

impl State {
    pub(super) fn begin_write(&mut self, rows: &mut Rows) -> io::Result<IntentId> {
        self.settle(rows)?;
        let intents = &mut self.ledger.intents;
        intents.last.0 += 1;
        intents.open.insert(intents.last);
        if let Some(forgotten) = intents.last.0.checked_sub(REMEMBERED_OUTCOMES) {
            rows.erase(&Space::Outcome.key([forgotten]))?;
        }
        Ok(intents.last)
    }

    /// The changes may be too many for memory. So they are read twice, a part at a time: to be checked, and to be written.
    pub(super) fn commit(&mut self, rows: &mut Rows, intent: IntentId, changes: &Changes) -> Result<u64, Fault> {
        if !self.ledger.intents.open.contains(&intent) {
            let forgotten =
                || Err(Error::new(SqlState::COMPLETION_UNKNOWN, "the outcome of this write is no longer known"));
            return Ok(rows.read::<Outcome>(&Space::Outcome.key([intent.0]))?.unwrap_or_else(forgotten)?);
        }
        let mut check = Commit::new(&self.records, intent);
        let outcome = match Fault::sort(check.add_all(rows, changes, |_, _| Ok(())))? {
            Ok(()) => {
                let mut commit = Commit { is_upkeep: check.is_upkeep, ..Commit::new(&self.records, intent) };
                drop(check);
                let (version, listings) = (commit.version(), &mut self.ledger.listings);
                let write =
                    |rows: &mut Rows, edit| manifests::edit(rows, edit, version).map(|added| *listings += added);
                Fault::sort(commit.add_all(rows, changes, write))?.map_err(io::Error::other)?;
                let draft = commit.draft;
                self.publish(rows, draft)?;
                Ok(self.records.version.0)
            }
            Err(stale) if [SqlState::STALE_HOLDERS, SqlState::UNCHECKED_DELETIONS].contains(&stale.state) => {
                return Err(stale.into());
            }
            // The intent ends, or a delayed duplicate of this commit could succeed after its writer reported the failure.
            Err(refusal) => Err(refusal),
        };
        self.end(rows, intent, &outcome)?;
        Ok(outcome?)
    }

    pub(super) fn abort(&mut self, rows: &mut Rows, intents: Vec<IntentId>) -> io::Result<()> {
        let aborted = Err(conflict("the write was given up because its coordinator fell silent"));
        intents.into_iter().try_for_each(|intent| self.end(rows, intent, &aborted))
    }

    fn end(&mut self, rows: &mut Rows, intent: IntentId, outcome: &Outcome) -> io::Result<()> {
        if self.ledger.intents.open.remove(&intent) {
            rows.write(&Space::Outcome.key([intent.0]), outcome)?;
            parts::forget(rows, intent)?;
        }
        Ok(())
    }
}

/// A commit being checked.
struct Commit<'a> {
    base: &'a Records,
    intent: IntentId,
    draft: Draft,
    /// The segments that it has added or removed, and the tables that it has emptied, which the rows may not show yet.
    named: BTreeSet<(TableId, SegmentId)>,
    cleared: BTreeSet<TableId>,
    /// A compaction or a cut, which leaves the rows as they are.
    is_upkeep: bool,
}

impl<'base> Commit<'base> {
    fn new(base: &'base Records, intent: IntentId) -> Self {
        let (draft, named, cleared) = Default::default();
        Self { base, intent, draft, named, cleared, is_upkeep: false }
    }

    /// Hands the edits of manifests to `write`, and keeps the rest in the draft.
    fn add_all(
        &mut self,
        rows: &mut Rows,
        changes: &Changes,
        mut write: impl FnMut(&mut Rows, Edit) -> io::Result<()>,
    ) -> Result<(), Fault> {
        let mut checks_views = false;
        for index in 0..=changes.earlier_parts {
            for change in changes.part(rows, self.intent, index)? {
                checks_views |=
                    matches!(change, Change::DropTable(_) | Change::DropView(_) | Change::CreateView { .. });
                self.is_upkeep |= matches!(change, Change::RemoveSegments { .. });
                self.add(rows, change)?;
            }
            self.draft.edits.drain(..).try_for_each(|edit| write(rows, edit))?;
        }
        Ok(if checks_views { self.check_views() } else { Ok(()) }?)
    }

    fn add(&mut self, rows: &Rows, change: Change) -> Result<(), Fault> {
        match change {
            Change::CreateSchema(name) if self.has_schema(&name) => return Err(schema_taken(&name).into()),
            Change::CreateSchema(name) => self.draft.put(Key::Schema(name), Record::Schema),
            Change::DropSchema(name) => self.drop_schema(name)?,
            Change::CreateTable(table) => self.create_table(Arc::new(table))?,
            Change::Expect(table) if *self.table(table.id)? != table => return Err(altered(&table).into()),
            Change::Expect(_) => {}
            Change::ExpectView(view) => {
                if !matches!(self.draft.get(self.base, &Key::View(view.name.clone())), Some(Record::View(now)) if *now == view)
                {
                    return Err(conflict(&format!("view \"{}\" was changed by another statement", view.name)).into());
                }
            }
            Change::AlterTable(table) => {
                if !self.table(table.id)?.is_called(&table.full_name()) {
                    self.claim_name(&table.full_name(), false)?;
                }
                self.draft.put(Key::Table(table.id), Record::Table(table));
            }
            Change::ReplaceTable { old, new, read } => {
                if matches!(self.base.latest(&Key::Size(old)), Some(Record::Size(size)) if size.written > read) {
                    let message = format!("table \"{}\" was written to while it was redistributed", new.full_name());
                    return Err(conflict(&message).into());
                }
                self.drop_table(old)?;
                self.create_table(new)?;
            }
            Change::DropTable(table) => self.drop_table(table)?,
            Change::Truncate(table) => self.clear(table)?,
            Change::CreateView { view, replace } => {
                self.claim_name(&view.name, replace)?;
                self.draft.put(Key::View(view.name.clone()), Record::View(view));
            }
            Change::DropView(name) => {
                if self.draft.get(self.base, &Key::View(name.clone())).is_none() {
                    return Err(no_such_view(&name).into());
                }
                self.draft.remove(self.base, Key::View(name));
            }
            Change::AddSegments(segments) => segments.into_iter().try_for_each(|segment| self.add_segment(segment))?,
            Change::User(change) => self.draft.change_user(self.base, &change)?,
            Change::DeleteRows { vectors, checked } => self.delete_rows(rows, vectors, checked)?,
            Change::RemoveSegments { table, shard, ids } => {
                ids.into_iter().try_for_each(|id| self.remove_segment(rows, table, shard, id))?
            }
            Change::SetStatistics { table, statistics } => {
                if self.table(table).is_ok() {
                    self.draft.put(Key::Statistics(table), Record::Statistics(statistics));
                }
            }
        }
        Ok(())
    }

    /// The one that this commit will make.
    fn version(&self) -> Version {
        Version(self.base.version.0 + 1)
    }

    fn has_schema(&self, name: &str) -> bool {
        name == PUBLIC || self.draft.get(self.base, &Key::Schema(name.into())).is_some()
    }

    fn drop_schema(&mut self, name: String) -> Result<()> {
        if !self.has_schema(&name) {
            return Err(no_such_schema(&name));
        }
        let has_view = self.draft.views(self.base).any(|view| view.name.schema == name);
        if has_view || self.draft.tables(self.base).any(|table| table.schema == name) {
            return Err(conflict(&format!("another statement has put something in schema \"{name}\"")));
        }
        self.draft.remove(self.base, Key::Schema(name));
        Ok(())
    }

    fn create_table(&mut self, table: Arc<Table>) -> Result<()> {
        self.claim_name(&table.full_name(), false)?;
        if self.draft.table(self.base, table.id).is_some() {
            return Err(Error::internal(format!("table id {} is taken", table.id)));
        }
        self.draft.put(Key::Table(table.id), Record::Table(table));
        Ok(())
    }

    fn drop_table(&mut self, id: TableId) -> Result<()> {
        self.clear(id)?;
        self.draft.remove(self.base, Key::Size(id));
        self.draft.remove(self.base, Key::Table(id));
        Ok(())
    }

    fn claim_name(&self, name: &FullName, replace_view: bool) -> Result<()> {
        if !self.has_schema(&name.schema) {
            return Err(no_such_schema(&name.schema));
        }
        let is_view = self.draft.view(self.base, name.clone()).is_some();
        if is_view && !replace_view || self.draft.tables(self.base).any(|table| table.is_called(name)) {
            return Err(name_taken(name));
        }
        Ok(())
    }

    /// The writer has checked this on its snapshot, so only a race makes it fail.
    fn check_views(&self) -> Result<()> {
        let origins: BTreeSet<_> = self.draft.tables(self.base).map(|table| table.origin).collect();
        let exists = |source: &ViewSource| match source.table {
            Some(origin) => origins.contains(&origin),
            None => source.name.is_system() || self.draft.view(self.base, source.name.clone()).is_some(),
        };
        match self.draft.views(self.base).find(|view| !view.sources.iter().all(exists)) {
            Some(view) => Err(conflict(&format!("view \"{}\" would be left without what it reads", view.name))),
            None => Ok(()),
        }
    }

    fn table(&self, id: TableId) -> Result<&Arc<Table>> {
        let lives_on = |old: &Table| self.draft.tables(self.base).any(|table| table.origin == old.origin);
        self.draft.table(self.base, id).ok_or_else(|| match self.base.last_known(&Key::Table(id)) {
            Some(Record::Table(old)) if lives_on(old) => altered(old),
            _ => table_dropped(),
        })
    }

    fn clear(&mut self, id: TableId) -> Result<()> {
        let table = self.table(id)?;
        let mut manifests: Vec<_> =
            self.draft.shards(self.base).map(|placed| ManifestId::of(table, placed.shard.id)).collect();
        manifests.dedup();
        self.draft.edits.push(Edit::Clear(manifests, id));
        self.draft.put(Key::Size(id), Record::Size(Size { written: self.version(), ..Size::default() }));
        self.draft.remove(self.base, Key::Statistics(id));
        self.draft.removals.push(Removal::All(id));
        self.cleared.insert(id);
        Ok(())
    }

    fn add_segment(&mut self, mut segment: Segment) -> Result<()> {
        let manifest = ManifestId::of(self.table(segment.table)?, segment.shard);
        // Only an open intent keeps a file from being collected, so a commit may name no files but its own.
        if segment.id.intent != self.intent || !self.named.insert((segment.table, segment.id)) {
            return Err(Error::internal(format!("write {} may not add segment {:?}", self.intent, segment.id)));
        }
        // Rows that were cut up by an earlier layout belong to no shard of this one, whichever copies hold them.
        let laid_out = self.draft.layout(self.base).map_or(0, |layout| layout.generation);
        if segment.holders.iter().any(|holder| holder.generation < laid_out) {
            return Err(conflict("the shards were laid out anew during the write"));
        }
        let placed = self.draft.shard(self.base, segment.shard);
        let Some(placed) = placed.filter(|placed| !segment.straddles(&placed.cuts)) else {
            let message = format!("shard {} has been split, or is about to be", segment.shard);
            return Err(Error::new(SqlState::STALE_HOLDERS, message));
        };
        if segment.hashes.0 < placed.shard.start || segment.hashes.1 > placed.last {
            return Err(Error::internal(format!("segment {:?} has rows outside shard {}", segment.id, segment.shard)));
        }
        segment.holders = placed.all_copies().filter(|copy| segment.holders.contains(copy)).copied().collect();
        let copies = &placed.shard.copies;
        let holding = || copies.iter().filter(|copy| segment.holders.contains(copy));
        // During a move there are more copies, and two holders could be the old and the new one on the same machine.
        let is_exposed = copies.len() > COPIES && self.domains(holding()) == 1 && self.domains(copies) >= COPIES;
        if holding().count() <= copies.len().min(COPIES) / 2 || is_exposed {
            return Err(Error::new(
                SqlState::STALE_HOLDERS,
                format!("too few copies of shard {} hold the new rows", segment.shard),
            ));
        }
        self.count(&segment, 1);
        self.draft.edits.push(Edit::Add(manifest, segment));
        Ok(())
    }

    /// How many failure domains the copies are in.
    fn domains<'a>(&self, copies: impl IntoIterator<Item = &'a ShardCopy>) -> usize {
        let members = copies.into_iter().filter_map(|copy| self.draft.member(self.base, copy.node));
        members.map(|member| &member.domain).collect::<BTreeSet<_>>().len()
    }

    fn delete_rows(&mut self, rows: &Rows, vectors: Vec<Segment>, checked: Version) -> Result<(), Fault> {
        if checked < self.base.horizon {
            return Err(too_old(checked).into());
        }
        vectors.iter().try_for_each(|vector| self.add_segment(vector.clone()))?;
        let mut is_open = false;
        for removal in removals::after(rows, checked)? {
            // In a table that the writer has emptied, it can have deleted only its own rows.
            for ours in vectors.iter().filter(|vector| !self.cleared.contains(&vector.table)) {
                let is_sure = match &removal {
                    Removal::All(table) => *table == ours.table,
                    Removal::Rows(theirs) if ours.overlaps(theirs) => {
                        is_open = true;
                        ours.ids.first == theirs.ids.first || ours.ids.last == theirs.ids.last
                    }
                    Removal::Rows(_) => false,
                };
                if is_sure {
                    return Err(concurrent_update().into());
                }
            }
        }
        if is_open {
            return Err(Error::new(SqlState::UNCHECKED_DELETIONS, "others have changed rows nearby").into());
        }
        self.draft.removals.extend(vectors.into_iter().map(Removal::Rows));
        Ok(())
    }

    fn remove_segment(&mut self, rows: &Rows, table: TableId, shard: ShardId, id: SegmentId) -> Result<(), Fault> {
        let manifest = ManifestId::of(self.table(table)?, shard);
        let untouched = !self.cleared.contains(&table) && self.named.insert((table, id));
        let listing =
            manifests::find(rows, manifest, table, id)?.filter(|listing| untouched && listing.removed.is_none());
        let listing = listing.ok_or_else(concurrent_update)?;
        self.count(&listing.segment, -1);
        self.draft.edits.push(Edit::Remove(manifest, listing));
        Ok(())
    }

    fn count(&mut self, segment: &Segment, sign: i64) {
        let mut size = self.draft.size(self.base, segment.table).copied().unwrap_or_default();
        size.count(segment, sign);
        if !self.is_upkeep {
            size.written = self.version();
        }
        self.draft.put(Key::Size(segment.table), Record::Size(size));
    }
}

fn conflict(message: &str) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Nothing was written. Try again.")
}

fn altered(table: &Table) -> Error {
    conflict(&format!("table \"{}\" was altered by another statement", table.full_name()))
}
