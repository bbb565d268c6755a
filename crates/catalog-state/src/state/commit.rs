use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    sync::Arc,
};

use model::{
    ClusterVersion, Error, FullName, Replica, Result, SegmentKind, ShardId, SqlState, Table, TableId, Version,
};

use super::{
    Changes, Fault, clones, counters, definitions, derived,
    draft::Draft,
    dropped::Drops,
    feed::too_old,
    inlined,
    log::{self, Logged},
    manifests::{self, Edit},
    objects::{self, NEWEST, Object, ObjectKey, Objects, Overlay},
    premises, removals,
    rows::Rows,
    shared_flush, stages,
};
use crate::{
    Change, Churn, Inlined, IntentId, KeyClaim, Limits, Overlaps, Segment, SegmentId, TextDigest,
    change::{concurrent_update, conflict, dropped_meanwhile, table_dropped},
    quorum,
    records::{Records, Size},
    segment::ManifestId,
};

/// A commit being checked.
pub(super) struct Commit<'a> {
    base: &'a Records,
    limits: &'static Limits,
    intent: IntentId,
    /// The one that it is a piece of.
    pub stage: Option<IntentId>,
    /// The one whose temporary schema it creates.
    pub owner: Option<IntentId>,
    pub draft: Draft,
    pub claims: Vec<KeyClaim>,
    /// The tables on which any write overtakes its claim.
    pub watched: BTreeSet<TableId>,
    /// Those that it asks for in case it is refused for now, each with its length in milliseconds.
    pub turns: Vec<(TableId, u32)>,
    /// As `Change::HoldWriters` and `Change::Waited` say.
    pub hold: Option<(TableId, u32)>,
    pub waited_millis: u32,
    /// As `Change::Time`, `Change::Purge` and `Change::Disown` say.
    pub time: Option<i64>,
    pub purged: BTreeSet<TableId>,
    pub disowned: Vec<super::history::Disowned>,
    pub decision: Option<crate::Decision>,
    /// The commits after this version had not taken effect when it got its time.
    pub in_effect: Option<Version>,
    /// The source of each of its clones.
    pub cloned: Vec<TableId>,
    /// What the sequences of its clones begin with, unless it sets them itself.
    inherited_counts: Vec<(model::CounterId, Change)>,
    /// The segments that it has added or removed, and the tables that it has emptied, which the rows may not show yet.
    named: BTreeSet<(ManifestId, TableId, SegmentId)>,
    pub cleared: BTreeSet<TableId>,
    /// The draft does not show these if it has made others of their names.
    pub dropped_views: BTreeSet<FullName>,
    pub drops: Drops,
    /// Only the pass that writes fills it.
    flush: shared_flush::Flush,
    /// A compaction, a cut or a flush, which leaves the rows as they are.
    is_upkeep: bool,
    /// Then the rows of what it adds need not equal those that are listed for what it removes.
    replaces_part: bool,
    /// The table of the last segment, so that thousands of segments do not each read its definition.
    last_table: Option<Arc<Table>>,
    /// Unlike `is_upkeep`, this is the same at each change whether the commit is being checked or written.
    has_removed: bool,
    /// As the last `Change::ConfirmedAt` said.
    confirmed: Version,
    keeps_three_holders: bool,
    /// The shards by their lowest hash, once a segment has named one that is gone.
    starts: BTreeMap<u64, ShardId>,
    /// For each vector that has yet to be compared with those since `checked`: where its change begins in the draft's
    /// `removals`, and where it is itself.
    uncompared: Vec<(usize, usize)>,
    checked: Version,
    /// This is the pass that writes, which need not compare anything again.
    has_passed: bool,
}

impl<'base> Commit<'base> {
    pub fn new(base: &'base Records, limits: &'static Limits, intent: IntentId) -> Self {
        let (draft, named, cleared, dropped_views) = Default::default();
        Self {
            base,
            limits,
            intent,
            stage: None,
            owner: None,
            draft,
            claims: Vec::new(),
            watched: BTreeSet::new(),
            turns: Vec::new(),
            hold: None,
            waited_millis: 0,
            time: None,
            purged: BTreeSet::new(),
            disowned: Vec::new(),
            decision: None,
            in_effect: None,
            cloned: Vec::new(),
            inherited_counts: Vec::new(),
            named,
            cleared,
            dropped_views,
            drops: Drops::default(),
            flush: Default::default(),
            is_upkeep: false,
            replaces_part: false,
            last_table: None,
            has_removed: false,
            confirmed: Version(0),
            keeps_three_holders: false,
            starts: BTreeMap::new(),
            uncompared: Vec::new(),
            checked: Version(0),
            has_passed: false,
        }
    }

    /// For the pass that writes, which knows from its first change on what the check has found the commit to be.
    /// Past states may be published between the two.
    pub fn start_over(self) -> impl for<'later> Fn(&'later Records) -> Commit<'later> + use<> {
        let Self { limits, intent, is_upkeep, replaces_part, .. } = self;
        move |base| Commit { is_upkeep, replaces_part, has_passed: true, ..Commit::new(base, limits, intent) }
    }

    /// Hands the edits of manifests to `write`, and keeps the rest in the draft.
    pub fn add_all(
        &mut self,
        rows: &mut Rows,
        changes: &Changes,
        mut write: impl FnMut(&mut Rows, Edit) -> io::Result<()>,
    ) -> Result<(), Fault> {
        for index in 0..=changes.earlier_parts {
            for change in changes.part(rows, self.intent, index)? {
                self.is_upkeep |= matches!(change, Change::RemoveSegments { .. } | Change::Flush { .. });
                self.add(rows, change)?;
            }
            self.draft.edits.drain(..).try_for_each(|edit| write(rows, edit))?;
        }
        mem::take(&mut self.flush).share(rows, &mut self.draft)?;
        self.draft.edits.drain(..).try_for_each(|edit| write(rows, edit))?;
        let version = self.version();
        inlined::note_vectors(rows, &mut self.draft, version)?;
        for (counter, change) in &self.inherited_counts {
            if !self.draft.objects.has(&ObjectKey::Counter(*counter)) {
                counters::set(rows, &mut self.draft.objects, change)?;
            }
        }
        counters::drop_unused(rows, &mut self.draft.objects)?;
        stages::mark(rows, &mut self.draft, self.stage)
    }

    fn add(&mut self, rows: &Rows, change: Change) -> Result<(), Fault> {
        self.last_table = None;
        if self.draft.cluster_version(self.base) >= Some(&ClusterVersion::V4) {
            super::last_seen::before(&change, rows, &mut self.draft.objects)?;
        }
        self.drops.append(Drops::of(&change, &self.objects(rows))?);
        match change {
            Change::CreateSchema(name) => definitions::create_schema(rows, &mut self.draft.objects, name)?,
            Change::DropSchema(name) => definitions::drop_schema(rows, &mut self.draft.objects, name)?,
            Change::CreateTable(table) => definitions::create_table(rows, &mut self.draft.objects, table)?,
            Change::CommentOnSchema { name, text } => {
                definitions::comment_on_schema(rows, &mut self.draft.objects, name, text)?
            }
            Change::CreateCounter { .. } | Change::SetCounter { .. } => {
                counters::set(rows, &mut self.draft.objects, &change)?
            }
            Change::Expect(table) if self.table(rows, table.id)? != table => return Err(altered(&table).into()),
            Change::Expect(_) => {}
            Change::ExpectToDrop(table) if self.objects(rows).table(table.id)?.is_none() => {
                return Err(dropped_meanwhile("table", table.full_name()).into());
            }
            Change::ExpectToDrop(table) => self.add(rows, Change::Expect(table))?,
            Change::ExpectView(view) => {
                if self.objects(rows).view(&view.name)?.is_none_or(|now| now != view) {
                    return Err(conflict(&format!("view \"{}\" was changed by another statement", view.name)).into());
                }
            }
            Change::AlterTable(table) => {
                let old = self.table(rows, table.id)?;
                if !old.is_called(&table.full_name()) {
                    definitions::claim_name(&self.objects(rows), &table.full_name(), false)?;
                }
                self.draft.objects.alter_table(&old, table);
            }
            Change::ReplaceTable { old, new, read } => {
                if Overlay::default().over(rows, NEWEST).written(old)? > read {
                    let message = format!("table \"{}\" was written to while it was redistributed", new.full_name());
                    return Err(conflict(&message).into());
                }
                self.drop_table(rows, old)?;
                definitions::create_table(rows, &mut self.draft.objects, new)?;
            }
            Change::DropTable(table) if derived::is_dropped(rows, table)? => {}
            Change::DropTable(table) => {
                if self.draft.cluster_version(self.base) >= Some(&ClusterVersion::V4) {
                    super::partitions::drop_temporary(rows, &*self.table(rows, table)?, &mut self.draft.objects)?;
                }
                self.drop_table(rows, table)?
            }
            Change::Truncate(table) => self.clear(rows, &*self.table(rows, table)?)?,
            Change::CreateView { view, replace } => {
                if self.draft.cluster_version(self.base) >= Some(&ClusterVersion::V7) {
                    super::view_ids::check(&view)?;
                }
                if view.is_plain() {
                    definitions::claim_name(&self.objects(rows), &view.name, replace)?;
                }
                self.draft.objects.put(ObjectKey::View(view.name.clone()), Object::View(view));
            }
            Change::FollowRename(rename) => {
                if let Some(view) = rename.applied_to(self.objects(rows).view(&rename.reader)?) {
                    self.add(rows, Change::CreateView { view, replace: true })?;
                }
            }
            Change::DropDependent { name, text } => match self.objects(rows).view(&name)? {
                None => {}
                Some(view)
                    if TextDigest::of(&view) == text && definitions::lacks_source(&self.objects(rows), &view)? =>
                {
                    self.add(rows, Change::DropView(name))?
                }
                Some(_) => return Err(dropped_meanwhile("view", name).into()),
            },
            Change::DropView(name) => {
                if self.objects(rows).view(&name)?.is_none() {
                    return Err(dropped_meanwhile("view", name).into());
                }
                self.dropped_views.insert(name.clone());
                self.draft.objects.remove(ObjectKey::View(name));
            }
            Change::AddSegments(segments) => segments.into_iter().try_for_each(|it| self.add_segment(rows, it))?,
            Change::ConfirmedAt(version) => self.confirmed = version,
            Change::KeepThreeHolders => self.keeps_three_holders = true,
            Change::Stage(stage) => self.stage = Some(stage),
            Change::TemporarySchema(owner) => {
                self.owner = Some(owner);
                definitions::create_schema(rows, &mut self.draft.objects, owner.temporary_schema())?
            }
            Change::PublishStage => stages::publish(rows, &mut self.draft.objects, self.intent)?,
            Change::Require { premise: crate::Premise::UserHas(name, id, right), .. } => {
                super::rights::check_user(self.base, &name, id, right)?
            }
            Change::Require { .. } if self.has_passed => {}
            Change::Require { premise: crate::Premise::SameReaders(origin), since }
                if self.draft.cluster_version(self.base) >= Some(&ClusterVersion::V7) =>
            {
                premises::check_readers(rows, origin, since)?
            }
            Change::Require { premise, since } => {
                premises::check(rows, &premise, since)?;
                if premise == crate::Premise::SameDefinitions {
                    premises::check_roles(rows, self.base, since)?;
                }
                if self.draft.cluster_version(self.base) >= Some(&ClusterVersion::V4) {
                    premises::check_for_partitions(rows, &premise, since)?;
                }
            }
            Change::ResourceGroup(change) => self.draft.change_groups(self.base, &change)?,
            Change::Subscription(change) => super::subscriptions::apply(rows, &mut self.draft.objects, &change)?,
            Change::Location(change) => self.draft.change_location(self.base, &change)?,
            Change::User(change) => self.draft.change_user(self.base, &change)?,
            Change::SetAcl { schema, old, new } => {
                super::rights::set_acl(rows, &mut self.draft.objects, schema, &old, new)?
            }
            Change::DeleteRows { vectors, checked } => self.delete_rows(rows, vectors, checked)?,
            Change::RemoveSegments { table, shard, ids } => {
                self.has_removed = true;
                ids.into_iter().try_for_each(|id| self.remove_segment(rows, table, shard, id))?
            }
            Change::ClaimKeys(claim) => {
                self.log(claim.table, |logged| logged.keys = claim.keys.clone());
                self.turns.extend((claim.turn_millis > 0).then_some((claim.table, claim.turn_millis)));
                self.claims.push(claim);
            }
            Change::TakeTurn { table, millis } => {
                self.turns.push((table, millis));
                return Err(Error::new(SqlState::NOT_ITS_TURN, "the write has yet to begin").into());
            }
            Change::HoldWriters { table, millis } => {
                self.hold = Some((table, millis));
                return Err(Error::new(SqlState::NOT_ITS_TURN, "the rewrite has yet to end").into());
            }
            Change::Waited(millis) => self.waited_millis = millis,
            Change::Time(micros) => self.time = Some(micros),
            Change::TookEffect(effects) => self.in_effect = Some(effects.through),
            Change::Decided(decision) => self.decision = Some(decision),
            Change::Clone { source, table } => self.clone_table(rows, source, table)?,
            Change::Disown { role, heir } => self.disowned.push((role, heir)),
            Change::Purge(origin) => {
                self.purged.insert(origin);
                for state in self.objects(rows).past_states()?.into_iter().filter(|state| state.origin == origin) {
                    self.drop_table(rows, state.id)?;
                }
            }
            Change::Partitions { table, events, heeds_writes } => {
                let at = (self.table(rows, table)?.id, self.version());
                self.watched.extend(heeds_writes.then_some(table));
                super::partitions::record(rows, &mut self.draft.objects, at, events)?
            }
            Change::Inline { inlined, checked } => self.inline(rows, inlined, checked)?,
            Change::Flush { table, after, through, tally } => {
                inlined::flush(rows, &mut self.draft, table, (after, through), tally)?;
                self.flush.of = self.has_passed.then_some((table, (after, through), tally));
                derived::count(rows, &mut self.draft.objects, table, tally.into())?
            }
            Change::Bookmark { name, old, new } => log::set_bookmark(rows, &mut self.draft.objects, name, old, new)?,
            Change::Derived(change) => derived::apply(rows, &mut self.draft.objects, *change)?,
            Change::SetStatistics { table, statistics } => {
                if self.objects(rows).table(table)?.is_some() {
                    self.draft.objects.put(ObjectKey::Statistics(table), Object::Statistics(statistics));
                }
            }
        }
        Ok(())
    }

    /// The one that this commit will make.
    pub fn version(&self) -> Version {
        Version(self.base.version.0 + 1)
    }

    fn objects<'a, 'rows>(&'a self, rows: &'a Rows<'rows>) -> Objects<'a, Rows<'rows>> {
        self.draft.objects.over(rows, NEWEST)
    }

    pub fn drop_table(&mut self, rows: &Rows, id: TableId) -> Result<(), Fault> {
        let table = self.table(rows, id)?;
        self.clear(rows, &table)?;
        self.draft.objects.drop_table(&table);
        derived::forget(rows, &mut self.draft.objects, &table)?;
        Ok(())
    }

    fn clone_table(&mut self, rows: &Rows, source: TableId, clone: TableId) -> Result<(), Fault> {
        let (source, clone, version) = (self.table(rows, source)?, self.table(rows, clone)?, self.version());
        clones::check(rows, &self.draft.objects, &source, &clone)?;
        clones::share_rows(rows, self.base, &mut self.draft, (&source, clone.id), version)?;
        self.cloned.push(source.id);
        clones::share_statistics(rows, &mut self.draft.objects, source.id, clone.id)?;
        self.inherited_counts.extend(clones::counts(rows, &source, &clone)?);
        Ok(())
    }

    fn table(&self, rows: &Rows, id: TableId) -> Result<Arc<Table>, Fault> {
        let objects = self.objects(rows);
        if let Some(table) = objects.table(id)? {
            return Ok(table);
        }
        Err(match objects::last_known(rows, id)? {
            Some(old) if objects.table_id(&ObjectKey::TableOrigin(old.origin))?.is_some() => altered(&old).into(),
            Some(old) if objects.is_taken(&old.full_name(), false)? => {
                dropped_meanwhile("table", old.full_name()).into()
            }
            _ => table_dropped().into(),
        })
    }

    fn manifest(&mut self, rows: &Rows, table: TableId, shard: ShardId) -> Result<ManifestId, Fault> {
        let table =
            self.last_table.take().filter(|last| last.id == table).map_or_else(|| self.table(rows, table), Ok)?;
        Ok(ManifestId::of(self.last_table.insert(table), shard))
    }

    fn clear(&mut self, rows: &Rows, table: &Table) -> Result<(), Fault> {
        let mut manifests: Vec<_> =
            self.draft.shards(self.base).map(|placed| ManifestId::of(table, placed.shard.id)).collect();
        manifests.push(ManifestId::Replicated);
        manifests.dedup();
        let (id, emptied) = (table.id, Size { written: self.version(), truncated: self.version(), ..Size::default() });
        self.draft.edits.push(Edit::Clear(manifests, id));
        self.draft.objects.put(ObjectKey::Size(id), Object::Size(emptied));
        self.draft.objects.remove(ObjectKey::Statistics(id));
        self.cleared.insert(id);
        inlined::clear(rows, &mut self.draft, id)
    }

    fn inline(&mut self, rows: &Rows, inlined: Arc<Inlined>, checked: Version) -> Result<(), Fault> {
        let table = inlined.table;
        if !self.has_passed {
            self.table(rows, table)?;
        }
        if inlined.write != self.intent.0 || inlined.is_empty() {
            return Err(Error::internal(format!("write {} may not inline these rows", self.intent)).into());
        }
        if !inlined.deleted.is_empty() && checked < self.base.gc_watermark {
            return Err(too_old(checked).into());
        }
        if !inlined.deleted.is_empty() && self.must_compare(table) {
            log::compare_deleted(rows, table, &inlined.deleted, checked)?;
        }
        self.log(table, |logged| {
            logged.write = logged.write.or((!inlined.rows.is_empty()).then_some(inlined.write));
            logged.deleted.extend(&inlined.deleted);
        });
        // A past state that was kept since the check may have taken the room.
        inlined::add(rows, self.base, &mut self.draft, inlined, (!self.has_passed).then_some(self.limits))
    }

    /// In a table that the writer has emptied, it can have deleted only its own rows.
    fn must_compare(&self, table: TableId) -> bool {
        !self.has_passed && !self.is_upkeep && !self.cleared.contains(&table)
    }

    fn is_logged(&self) -> bool {
        !self.is_upkeep && self.draft.cluster_version(self.base) >= Some(&ClusterVersion::V3)
    }

    fn log(&mut self, table: TableId, note: impl FnOnce(&mut Logged)) {
        if self.is_logged() {
            note(self.draft.logged.entry(table).or_default());
        }
    }

    fn add_segment(&mut self, rows: &Rows, mut segment: Segment) -> Result<(), Fault> {
        self.follow_split(&mut segment);
        let manifest = self.manifest(rows, segment.table, segment.shard)?;
        let manifest = if segment.is_narrow() { ManifestId::Replicated } else { manifest };
        self.check_segment(manifest, &mut segment)?;
        self.count(rows, &segment, 1)?;
        if segment.kind != SegmentKind::Deletions {
            self.log(segment.table, |logged| logged.write = Some(segment.id.intent.0));
        }
        if self.is_logged() {
            let (added, deleted) =
                if segment.kind == SegmentKind::Deletions { (0, segment.rows) } else { (segment.rows, 0) };
            derived::count(rows, &mut self.draft.objects, segment.table, Churn { added, deleted })?;
        }
        if self.has_passed && self.is_upkeep && self.flush.segments.len() <= shared_flush::MOST_LISTINGS / 2 {
            self.flush.segments.push((manifest, segment.clone()));
        }
        self.draft.edits.push(Edit::Add(manifest, segment));
        Ok(())
    }

    /// A split changes no file and no holder, so a segment that lies within one of the new shards simply belongs to that.
    fn follow_split(&mut self, segment: &mut Segment) {
        if self.draft.shard(self.base, segment.shard).is_some() {
            return;
        }
        if self.starts.is_empty() {
            self.starts = self.draft.shards(self.base).map(|placed| (placed.shard.start, placed.shard.id)).collect();
        }
        let shard_at = |hash| self.starts.range(..=hash).next_back().map(|(_, &shard)| shard);
        if let Some(shard) = shard_at(segment.hashes.0).filter(|&shard| shard_at(segment.hashes.1) == Some(shard)) {
            segment.shard = shard;
        }
    }

    /// Removes the holders that are no longer replicas of the segment's shard.
    fn check_segment(&mut self, manifest: ManifestId, segment: &mut Segment) -> Result<()> {
        // Only an open intent keeps a file from being collected, so a commit may name no files but its own.
        if segment.id.intent != self.intent || !self.named.insert((manifest, segment.table, segment.id)) {
            return Err(Error::internal(format!("write {} may not add segment {:?}", self.intent, segment.id)));
        }
        // Rows that were cut up by an earlier layout belong to no shard of this one, whichever replicas hold them.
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
        let named = segment.holders.len();
        segment.holders = placed.all_replicas().filter(|replica| segment.holders.contains(replica)).copied().collect();
        let listed = segment.holders.len();
        let has_restarted = |holder: &mut Replica| !self.draft.upholds(self.base, holder.node, self.confirmed);
        // A majority is enough for new rows, but old ones must not end up with fewer replicas than they had.
        if segment.holders.extract_if(.., has_restarted).count() > 0 && self.has_removed {
            return Err(conflict("a node that holds the rewritten rows has restarted"));
        }
        // The writer counts on a copy that is about to be deleted, or may be gone, and can make another.
        let counted = if self.keeps_three_holders { segment.holders.len() } else { listed };
        if counted < named.min(placement::REPLICAS) {
            let message = format!("a holder of the new rows has left shard {}, or has restarted", segment.shard);
            return Err(Error::new(SqlState::STALE_HOLDERS, message));
        }
        let domain = |node| self.draft.member(self.base, node).map(|member| member.domain.as_str());
        if !quorum::is_met(&placed.shard.replicas, &placed.stand_ins, &segment.holders, domain) {
            return Err(Error::new(
                SqlState::STALE_HOLDERS,
                format!("too few replicas of shard {} hold the new rows", segment.shard),
            ));
        }
        Ok(())
    }

    fn delete_rows(&mut self, rows: &Rows, vectors: Vec<Segment>, checked: Version) -> Result<(), Fault> {
        if checked != self.checked {
            self.compare_deletions(rows)?;
            self.checked = checked;
        }
        if checked < self.base.gc_watermark {
            return Err(too_old(checked).into());
        }
        vectors.iter().try_for_each(|vector| self.add_segment(rows, vector.clone()))?;
        for vectors in vectors.chunk_by(|one, next| one.table == next.table) {
            self.log(vectors[0].table, |logged| logged.has_vectors = true);
            if self.must_compare(vectors[0].table) {
                log::compare_vectors(rows, vectors, checked)?;
            }
        }
        let change = self.draft.removals.len();
        // In a table that the writer has emptied, it can have deleted only its own rows.
        let shared = (change..).zip(&vectors).filter(|(_, ours)| !self.cleared.contains(&ours.table));
        self.uncompared.extend(shared.map(|(at, _)| (change, at)));
        self.draft.removals.extend(vectors);
        Ok(())
    }

    /// Refuses the first change that may share a row with a later commit. The whole catalog waits for this, so the
    /// others' vectors are read once for all changes, and once more for the one that is refused.
    pub fn compare_deletions(&mut self, rows: &Rows) -> Result<(), Fault> {
        let (uncompared, vectors) = (mem::take(&mut self.uncompared), &self.draft.removals);
        if uncompared.is_empty() {
            return Ok(());
        }
        let (overlaps, mut first) = (Overlaps::new(uncompared.iter().map(|&(_, at)| &vectors[at])), uncompared.len());
        for theirs in removals::after(rows, self.checked)? {
            let theirs = theirs?;
            while let Some(earlier) = overlaps.among_first(first, &theirs).next() {
                first = earlier;
            }
        }
        let Some(&(refused, _)) = uncompared.get(first) else { return Ok(()) };
        let of_change = uncompared[first..].iter().take_while(|(change, _)| *change == refused);
        let ours: Vec<_> = of_change.map(|&(_, at)| &vectors[at]).collect();
        for theirs in removals::after(rows, self.checked)? {
            let theirs = theirs?;
            let share_an_end = |ours: &Segment| ours.ids.first == theirs.ids.first || ours.ids.last == theirs.ids.last;
            if ours.iter().any(|ours| ours.overlaps(&theirs) && share_an_end(ours)) {
                return Err(concurrent_update().into());
            }
        }
        Err(log::unchecked().into())
    }

    fn remove_segment(&mut self, rows: &Rows, table: TableId, shard: ShardId, id: SegmentId) -> Result<(), Fault> {
        let manifest = self.manifest(rows, table, shard)?;
        let is_narrow = manifests::find(rows, ManifestId::Replicated, table, id)?.is_some();
        let manifest = if is_narrow { ManifestId::Replicated } else { manifest };
        let untouched = !self.cleared.contains(&table) && self.named.insert((manifest, table, id));
        let listing =
            manifests::find(rows, manifest, table, id)?.filter(|listing| untouched && listing.removed.is_none());
        let listing = listing.ok_or_else(concurrent_update)?;
        self.replaces_part |= listing.segment.is_part();
        self.count(rows, &listing.segment, -1)?;
        self.draft.edits.push(Edit::Remove(manifest, listing));
        Ok(())
    }

    fn count(&mut self, rows: &Rows, segment: &Segment, sign: i64) -> io::Result<()> {
        let mut size = self.objects(rows).size(segment.table)?.unwrap_or_default();
        size.count(segment, sign);
        if self.replaces_part {
            size.correction_rows -= sign * segment.net_rows();
        }
        if !self.is_upkeep {
            size.written = self.version();
        }
        self.draft.objects.put(ObjectKey::Size(segment.table), Object::Size(size));
        Ok(())
    }
}

fn altered(table: &Table) -> Error {
    conflict(&format!("table \"{}\" was altered by another statement", table.full_name()))
}
