use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use catalog::{Change, Inlined, Intent, Pin, Snapshot, Ticket, UserChange};
use futures::FutureExt;
use memory::{Account, Reservation};
use model::{
    ClusterVersion,
    partitions::{PartitionEvent, PartitionUse},
};
use model::{Error, Properties, Result, RowId, SqlState, Table, TableColumn, TableId, interrupt};
use scheduler::{ClientMemory, Held};
use shards::Written;
use sql::OnCommit;
use timeouts::Deadline;

use crate::{
    Coordinator, Scope, TemporarySchema, View, keys,
    listings::{most_segments_bytes, reserve_for},
    premises,
    sequences::NewCounters,
    serial::Serial,
};

/// What kept rows take for each byte that they count for, with the copy that a statement or the commit makes.
const KEPT_COPIES: usize = 6;

/// What a change takes beside its lists and texts.
const CHANGE_BYTES: usize = 256;

/// A transaction's changes are copied into the view of each of its statements.
const CHANGE_COPIES: usize = 2;

/// A staged transaction commits a piece once that has this many changes and tables, segments, or bytes of definitions
/// and of statistics.
const PIECE_CHANGES: usize = 64;
const PIECE_SEGMENTS: usize = 256;
const PIECE_DEFINITION_BYTES: usize = 256 << 10;
const PIECE_STATISTICS_BYTES: usize = 2 << 20;

/// A smaller write wins its share of races without making others wait.
const LEAST_ROWS_FOR_TURN: u64 = 256;

/// One snapshot, and the changes that will be committed together. Dropping it undoes them.
#[derive(Default)]
pub struct Transaction {
    /// Unknown until it starts.
    pub read_only: Option<bool>,
    pub serial: Serial,
    started_micros: Option<i64>,
    pin: Option<Arc<Pin>>,
    intent: Option<Intent>,
    /// If it is staged, all else here is of its latest piece: see `Change::Stage`.
    stage: Option<Intent>,
    changes: Vec<Change>,
    /// How many of the first of them were handed on by earlier pieces, and wait for the stage's end.
    waiting_changes: usize,
    /// The memory of each of `changes`, but for those of the statement that is running.
    held: Vec<Held>,
    /// Rows for tables as they are after `changes`.
    writes: Vec<(Arc<Table>, Written)>,
    /// What it had kept and has since written to files. A savepoint may still hold it.
    spilled: Vec<Weak<Inlined>>,
    memory: Option<Reservation>,
    statistics_memory: Option<Reservation>,
    numbered_rows: u64,
    pub counters: NewCounters,
    pub(crate) claims: keys::Claims,
    pub temporary: TemporarySchema,
    /// The tables that its statements have scanned.
    read: BTreeSet<TableId>,
    /// Those of them that it has written to afterwards.
    written_after_read: BTreeSet<TableId>,
    /// Those that it has rewritten with rows that came after its snapshot.
    pub(crate) ahead: BTreeSet<TableId>,
    /// As its statements have recorded them when they were bound, each with the origin of the parent.
    partition_uses: Vec<(TableId, PartitionUse)>,
    /// If it repeats one that kept losing races: the table of those, and how long a try takes.
    pub wanted_turn: Option<(TableId, Duration)>,
    /// What must still hold of its user, if it has changed anything.
    pub of_user: Option<catalog::Premise>,
    /// It has read or written rows, or its client may have heard from it before the commit.
    pub is_interactive: bool,
}

/// What a transaction had done at some point.
#[derive(Clone)]
pub struct Mark {
    read_only: Option<bool>,
    changes: usize,
    partition_uses: usize,
    /// The last of them, if `annotate` or `change` may replace it.
    last: Option<Change>,
    temporary: TemporarySchema,
    writes: Vec<(Arc<Table>, Written)>,
}

impl Mark {
    pub fn memory_bytes(&self) -> usize {
        let lists = |written: &Written| size_of_val(&written.segments[..]) + size_of_val(written.kept.pieces());
        let segments = self.writes.iter().map(|(_, written)| lists(written));
        segments.chain(self.last.iter().map(change_bytes)).sum()
    }
}

impl Transaction {
    /// Fixes `now()`, whether it may write, and its isolation.
    pub fn start(&mut self, read_only_by_default: bool, serializable_by_default: bool) {
        self.serial.is_asked_for.get_or_insert(serializable_by_default);
        self.read_only.get_or_insert(read_only_by_default);
        self.fix_now();
    }

    pub fn fix_now(&mut self) -> i64 {
        *self.started_micros.get_or_insert_with(now_micros)
    }

    pub fn now(&self) -> i64 {
        self.started_micros.unwrap_or_else(now_micros)
    }

    /// Takes the snapshot if this is the first statement. A ticket that comes with it is the statement's, so that an
    /// idle transaction holds none.
    pub async fn view(&mut self, node: &Coordinator, user: &str, writes: bool) -> Result<(View, Option<Ticket>)> {
        if writes && self.read_only == Some(true) {
            return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, "cannot write in a read-only transaction"));
        }
        let mut lent = None;
        if writes && self.intent.is_none() {
            lent = Box::pin(node.unless_unfit(self.begin_writing(node, user))).await?;
        }
        if let Some((intent, turn)) = self.intent.as_ref().zip(self.wanted_turn.take()) {
            Box::pin(node.unless_unfit(keys::take_turn(node, intent, turn))).await?;
        }
        if self.pin.is_none() {
            let (pin, ticket) = Box::pin(node.unless_unfit(node.catalog.pin_with_ticket(user))).await?;
            (self.pin, lent) = (Some(Arc::new(pin)), ticket);
        }
        if self.keeps_much(node) {
            Box::pin(self.spill_excess(node)).await?;
        }
        if writes && self.writes.iter().any(|(_, written)| !written.segments.is_empty()) {
            Box::pin(self.shrink_listings(node)).await?;
        }
        self.writes.iter_mut().for_each(|(_, written)| written.kept.coalesce());
        Ok((self.peek(node).await?, lent))
    }

    /// Makes the other writers of these tables wait until it ends, but each only for so long. It must come before the first
    /// statement, so that the snapshot has all that they have written.
    pub async fn hold_writers(&mut self, node: &Coordinator, tables: &[TableId], longest: Duration) -> Result<()> {
        let intent = self.intent.insert(node.catalog.begin_write().await?);
        for &table in tables {
            keys::ask_others_to_wait(node, intent, Change::HoldWriters { table, millis: longest.as_millis() as u32 })
                .await?;
        }
        Ok(())
    }

    /// Opens its intent. It takes the snapshot too, unless there is one or it must first wait for a turn.
    async fn begin_writing(&mut self, node: &Coordinator, user: &str) -> Result<Option<Ticket>> {
        let begin = async {
            if self.pin.is_some() || self.wanted_turn.is_some() {
                self.intent = Some(node.catalog.begin_write().await?);
                return Ok(None);
            }
            let (intent, pin, ticket) = node.catalog.begin_write_and_pin(user).await?;
            (self.intent, self.pin) = (Some(intent), Some(Arc::new(pin)));
            Ok(ticket)
        };
        tokio::join!(begin, node.shards.look_at_room()).0
    }

    async fn shrink_listings(&mut self, node: &Coordinator) -> Result<()> {
        let (Some(intent), Some(pin)) = (&self.intent, &self.pin) else { return Ok(()) };
        for (table, written) in &mut self.writes {
            node.shrink_listings((pin.snapshot(), intent.id()), table, written, 0).await;
        }
        self.count_writes(node)
    }

    fn kept_bytes(&self) -> usize {
        self.writes.iter().map(|(_, written)| written.kept.tally().bytes as usize).sum()
    }

    fn weight_bytes(&self) -> usize {
        self.writes.iter().map(|(_, written)| written.kept.weight_bytes()).sum()
    }

    /// Whether it keeps more than a small commit may.
    pub(crate) fn keeps_much(&self, node: &Coordinator) -> bool {
        self.kept_bytes() > node.shards.inline_limit_bytes()
    }

    /// Leaves it no more than its commit's record may take.
    async fn spill_excess(&mut self, node: &Coordinator) -> Result<()> {
        let Some(snapshot) = self.pinned().cloned() else { return Ok(()) };
        let long_limit = |table: &Table| node.shards.long_commit_bytes(&snapshot, table);
        let limits = self.writes.iter().filter_map(|(table, _)| long_limit(table));
        let is_too_much = limits.min().is_none_or(|limit_bytes| self.weight_bytes() > limit_bytes);
        let others = self.writes.iter().filter(|(table, _)| long_limit(table).is_none());
        let others_bytes: u64 = others.map(|(_, written)| written.kept.tally().bytes).sum();
        let are_others_too_much = others_bytes > node.shards.inline_limit_bytes() as u64;
        self.spill(node, |(table, _)| is_too_much || are_others_too_much && long_limit(table).is_none()).await
    }

    /// Before a statement that reads these tables, and so sends what is kept of them to all nodes. Says whether that was
    /// too much.
    pub(crate) async fn spill_to_read(&mut self, node: &Coordinator, tables: &[TableId]) -> Result<bool> {
        let read = self.writes.iter().filter(|(table, _)| tables.contains(&table.id));
        if read.map(|(_, written)| written.kept.tally().bytes).sum::<u64>() <= node.shards.inline_limit_bytes() as u64 {
            return Ok(false);
        }
        self.spill(node, |(table, _)| tables.contains(&table.id)).await.map(|()| true)
    }

    /// Writes files for the kept rows and deletions of the tables that are `chosen`. The rows keep their ids.
    async fn spill(&mut self, node: &Coordinator, chosen: impl Fn(&(Arc<Table>, Written)) -> bool) -> Result<()> {
        let (Some(intent), Some(pin)) = (&self.intent, &self.pin) else { return Ok(()) };
        for write in &mut self.writes {
            if !write.1.kept.is_empty() && chosen(write) {
                let (table, written) = write;
                node.shards.suspect(pin.down());
                let (snapshot, kept) = (pin.snapshot().clone(), written.kept.pieces().to_vec());
                let files = node.shards.spill(snapshot, table.clone(), intent.id(), kept).boxed().await?;
                self.spilled.extend(std::mem::take(&mut written.kept).pieces().iter().map(Arc::downgrade));
                written.merge(files);
            }
        }
        self.count_writes(node)
    }

    /// The snapshot that it keeps, from its first statement on.
    pub fn pinned(&self) -> Option<&Arc<Snapshot>> {
        self.pin.as_ref().map(|pin| pin.snapshot())
    }

    /// What the next statement would see, without fixing the transaction's snapshot.
    pub async fn peek(&self, node: &Coordinator) -> Result<View> {
        let pin = match &self.pin {
            Some(pin) => pin.clone(),
            None => Arc::new(Box::pin(Deadline::current().within(node.catalog.pin())).await?),
        };
        let added = self.writes.iter().map(|(_, written)| Change::AddSegments(written.segments.clone()));
        let (kept, checked) = (self.writes.iter().flat_map(|(_, it)| it.kept.pieces()), pin.snapshot().version());
        let added = added.chain(kept.cloned().map(|inlined| Change::Inline { inlined, checked }));
        let changes = self.temporary.shown_in(pin.snapshot())?.into_iter().chain(self.changes.iter().cloned());
        let uncommitted: Vec<_> = changes.chain(self.counters.changes()).chain(added).collect();
        let snapshot = pin.snapshot().with_uncommitted(&uncommitted)?;
        Ok(View { snapshot, uncommitted, intent: self.intent.as_ref().map(Intent::id), pin })
    }

    pub fn note_read(&mut self, tables: &[TableId]) {
        self.read.extend(tables);
    }

    /// Fails if it has read a table whose rows are of a later version than all others.
    pub fn check_one_snapshot(&self) -> Result<()> {
        match self.read.is_disjoint(&self.ahead) {
            true => Ok(()),
            false => Err(catalog::concurrent_update()
                .with_detail("Others wrote to a table while this transaction rewrote it, so it cannot also read it.")),
        }
    }

    pub(crate) fn intent(&self) -> Option<&Intent> {
        self.intent.as_ref()
    }

    pub(crate) fn has_read(&self, table: TableId) -> bool {
        self.read.contains(&table)
    }

    pub(crate) fn has_written_to(&self, table: TableId) -> bool {
        self.writes.iter().any(|(own, _)| own.id == table)
    }

    pub fn note_partition_uses(&mut self, uses: Vec<(TableId, PartitionUse)>) {
        for it in uses {
            if !self.partition_uses.contains(&it) {
                self.partition_uses.push(it);
            }
        }
    }

    /// See `premises::of`. A partition is truncated as of the snapshot, so no other change can be put off until the commit.
    fn stands_alone(&self) -> bool {
        !self.is_interactive && (self.changes.is_empty() || !self.truncates_partition())
    }

    pub fn truncates_partition(&self) -> bool {
        self.partition_uses.iter().any(|(_, it)| matches!(it, PartitionUse::Causes(PartitionEvent::Truncated(_))))
    }

    /// The table for whose rows it races with others, if it adds many keys or truncates a partition.
    pub fn contested_table(&self) -> Option<TableId> {
        let truncated = self.writes.first().filter(|_| self.truncates_partition());
        let is_large = self.writes.iter().any(|(_, written)| written.rows >= LEAST_ROWS_FOR_TURN);
        self.claims.first_table().filter(|_| is_large).or(truncated.map(|(table, _)| table.id))
    }

    /// The first table that it writes, unless that is a `contested_table`.
    pub fn table_of_small_write(&self) -> Option<TableId> {
        self.writes.first().filter(|_| self.contested_table().is_none()).map(|(table, _)| table.id)
    }

    /// For each partitioned table that it has changed, by origin.
    fn reliances(&self) -> BTreeMap<TableId, keys::Reliance> {
        let reliance = |origin, has_written_after_reading| {
            let uses = self.partition_uses.iter().filter(|it| it.0 == origin).map(|it| it.1.clone()).collect();
            keys::Reliance { uses, has_written_after_reading, stands_alone: self.stands_alone() }
        };
        let mut all = BTreeMap::new();
        for (table, _) in
            self.writes.iter().filter(|(it, rows)| it.properties.partitioned.is_some() && !rows.is_empty())
        {
            all.insert(table.origin, reliance(table.origin, self.written_after_read.contains(&table.id)));
        }
        for &(origin, _) in self.partition_uses.iter().filter(|(_, it)| matches!(it, PartitionUse::Causes(_))) {
            all.entry(origin).or_insert_with(|| reliance(origin, false));
        }
        all
    }

    pub fn change(&mut self, mut change: Change) {
        // Each holds the whole role twice, and a GRANT makes one for each membership.
        if let Change::User(UserChange::Redefine { old, .. }) = &mut change
            && let Some(Change::User(UserChange::Redefine { old: first, new, verifier: None })) = self.changes.last()
            && new == old
        {
            *old = first.clone();
            self.changes.pop();
            self.held.truncate(self.changes.len());
        }
        match &change {
            Change::DropTable(id) | Change::Truncate(id) | Change::ReplaceTable { old: id, .. } => {
                self.writes.retain(|(table, _)| table.id != *id)
            }
            Change::AlterTable(new) => {
                self.writes.iter_mut().filter(|(old, _)| old.id == new.id).for_each(|(old, _)| *old = new.clone())
            }
            _ => {}
        }
        self.changes.push(change);
    }

    /// Makes `change` to the definition that `expected` names. Each change holds a whole definition, and tools comment on
    /// hundreds of columns in a row. So if the last change made that definition, this one takes its place.
    pub fn annotate(&mut self, expected: Change, change: Change) {
        self.expect_or_take_back(expected);
        self.change(change);
    }

    /// The first half of `annotate`. The caller must go on to define the same table or view anew.
    pub(crate) fn expect_or_take_back(&mut self, expected: Change) {
        let follows = |last: &mut Change| match (last, &expected) {
            (Change::AlterTable(made), Change::Expect(old)) => made == old,
            (Change::CreateView { view: made, replace: true }, Change::ExpectView(old)) => made == old,
            _ => false,
        };
        match self.changes.pop_if(follows) {
            Some(_) => self.held.truncate(self.changes.len()),
            None => self.change(expected),
        }
    }

    /// At the end of a statement. If it fails, the statement's changes are gone, and the transaction must be undone.
    pub fn count_changes(&mut self, memory: &ClientMemory) -> Result<()> {
        while let Some(change) = self.changes.get(self.held.len()) {
            let held = memory.hold(CHANGE_COPIES * change_bytes(change), "so many uncommitted definitions");
            let held = held.inspect_err(|_| self.changes.truncate(self.held.len()))?;
            self.held.push(held);
        }
        Ok(())
    }

    pub(crate) fn has_deleted_from(&self, table: TableId) -> bool {
        self.writes.iter().any(|(own, written)| own.id == table && written.deleted_rows() > 0)
    }

    pub(crate) fn next_row_id(&self) -> RowId {
        RowId { write: self.intent.as_ref().map_or(0, |intent| intent.id().0), number: self.numbered_rows }
    }

    /// Gives the number of new rows. It leaves their keys to the caller: see `keys::add_rows`.
    pub fn add_rows(&mut self, node: &Coordinator, table: Arc<Table>, mut written: Written) -> Result<u64> {
        written.number_rows(&mut self.numbered_rows);
        let rows = written.rows;
        self.written_after_read.extend(self.read.get(&table.id));
        match self.writes.iter_mut().find(|(earlier, _)| earlier.id == table.id) {
            Some((_, earlier)) => earlier.merge(written),
            None => self.writes.push((table, written)),
        }
        self.count_writes(node).map(|()| rows)
    }

    fn count_writes(&mut self, node: &Coordinator) -> Result<()> {
        self.spilled.retain(|piece| piece.strong_count() > 0);
        self.spilled.sort_by_key(Weak::as_ptr);
        self.spilled.dedup_by(|one, other| one.ptr_eq(other));
        let in_savepoints: usize = self.spilled.iter().filter_map(Weak::upgrade).map(|it| it.memory_bytes()).sum();
        // Small writes pass their limit by one statement at most.
        let small_bytes = self.kept_bytes().min(2 * node.shards.inline_limit_bytes());
        let long_bytes = if self.kept_bytes() > small_bytes { self.weight_bytes() } else { 0 };
        let kept_bytes = (KEPT_COPIES * small_bytes).max(crate::long_commits::COPIES * long_bytes) + in_savepoints;
        let memory = self.memory.get_or_insert_with(|| node.uncommitted.reservation());
        reserve_for(memory, self.writes.iter().flat_map(|(_, written)| &written.segments), kept_bytes)?;
        self.count_statistics(&node.uncommitted_statistics, node.uncommitted.used_bytes());
        Ok(())
    }

    /// Statistics decide no answer, so those that have no room are dropped. ANALYZE makes them again.
    fn count_statistics(&mut self, account: &Account, segments_bytes: usize) {
        let memory = self.statistics_memory.get_or_insert_with(|| account.reservation());
        memory.resize(0);
        for (_, written) in &mut self.writes {
            let bytes = written.statistics.as_ref().map_or(0, |statistics| statistics.memory_bytes());
            if segments_bytes + account.used_bytes() + bytes <= most_segments_bytes(account) {
                memory.resize(memory.bytes() + bytes);
            } else {
                written.statistics = None;
            }
        }
    }

    /// It leaves out the statistics, which are large.
    pub fn mark(&self) -> Mark {
        let bare = |written: &Written| Written {
            rows: written.rows,
            dropped_rows: written.dropped_rows,
            segments: written.segments.clone(),
            statistics: None,
            kept: written.kept.clone(),
        };
        let writes = self.writes.iter().map(|(table, written)| (table.clone(), bare(written))).collect();
        let last = self.changes.last().filter(|it| {
            matches!(it, Change::AlterTable(_) | Change::CreateView { .. } | Change::User(UserChange::Redefine { .. }))
        });
        Mark {
            read_only: self.read_only,
            changes: self.changes.len(),
            partition_uses: self.partition_uses.len(),
            last: last.cloned(),
            temporary: self.temporary.clone(),
            writes,
        }
    }

    /// The snapshot stays, and no row's id is given out again. Files that no commit names are collected as ever.
    /// A table that keeps some new rows keeps the statistics of all, which are scaled to its true size when they are read.
    pub fn go_back(&mut self, mut mark: Mark) {
        for (table, kept) in &mut mark.writes {
            let now = self.writes.iter_mut().find(|(now, _)| now == table);
            kept.statistics = now.and_then(|(_, now)| now.statistics.take());
        }
        (self.read_only, self.writes, self.temporary) = (mark.read_only, mark.writes, mark.temporary);
        let replaced = mark.last.filter(|last| self.changes.get(mark.changes - 1) != Some(last));
        self.changes.truncate(mark.changes - replaced.iter().len());
        self.held.truncate(self.changes.len());
        self.changes.extend(replaced);
        self.partition_uses.truncate(mark.partition_uses);
    }

    /// DISCARD TEMP. It takes a new schema, so that the old one goes once the session lets go of it. That needs no write,
    /// and also works if the old one is lost. But the transaction's earlier writes may need the old one, and what depends
    /// on others' objects must be gone before the next statement drops those.
    pub async fn discard_temporary_tables(&mut self, scope: &Scope) -> Result<()> {
        let has_changes = !self.changes.is_empty() || !self.writes.is_empty();
        let is_in_the_way =
            async || self.peek(&scope.node).await.is_ok_and(|it| crate::temporary::has_dependents(&it.snapshot));
        if self.temporary.name().is_none() || !has_changes && !scope.guard(async { Ok(is_in_the_way().await) }).await? {
            self.temporary = TemporarySchema::default();
            return Ok(());
        }
        if self.is_staged() {
            return Err(Error::unsupported("DISCARD in a staged transaction"));
        } else if self.intent.is_none() {
            Box::pin(scope.guard(self.begin_writing(&scope.node, &scope.user))).await?;
        }
        let find = async {
            let view = self.peek(&scope.node).await?;
            Ok((view.snapshot.temporary_views(), view.snapshot.temporary_tables()))
        };
        let (views, tables) = scope.guard(find).await?;
        views.into_iter().for_each(|name| self.change(Change::DropView(name)));
        tables.into_iter().for_each(|id| self.change(Change::DropTable(id)));
        Ok(())
    }

    /// A table whose rows are deleted at each commit never has committed rows, so it is enough to leave the new ones out.
    async fn apply_on_commit(&mut self, node: &Coordinator) -> Result<()> {
        let view = self.peek(node).await?;
        let due = self.temporary.due_at_commit(view.pin.snapshot(), &view.snapshot);
        let readers = crate::temporary::views_dropped_with(&due, &view.snapshot);
        readers.into_iter().for_each(|name| self.change(Change::DropView(name)));
        for (id, action) in due {
            match action {
                OnCommit::Drop => self.change(Change::DropTable(id)),
                OnCommit::DeleteRows => self.writes.retain(|(table, _)| table.id != id),
            }
        }
        Ok(())
    }

    /// Whether `commit` has anything to ask of the catalog.
    pub fn is_writing(&self) -> bool {
        self.intent.is_some() && self.pin.is_some() || self.is_staged()
    }

    /// From now on it may only create schemas, tables and views and fill them, but as many as the catalog can hold.
    pub async fn stage(&mut self, node: &Coordinator) -> Result<()> {
        let stage = node.catalog.begin_write().await?;
        self.changes.push(Change::Stage(stage.id()));
        self.stage = Some(stage);
        Ok(())
    }

    pub fn is_staged(&self) -> bool {
        self.stage.is_some()
    }

    /// Between the statements of a staged transaction, hands what it holds to the catalog if that is much. The next
    /// statement then takes a new snapshot. After an error the transaction must be undone.
    pub async fn commit_piece_if_full(&mut self, scope: &Scope) -> Result<()> {
        let is_of_piece = |it: &&Change| !matches!(it, Change::User(_) | Change::CommentOnSchema { .. });
        let of_piece = || self.changes.iter().skip(self.waiting_changes).filter(is_of_piece);
        let is_full = |_: &mut Intent| {
            of_piece().count() + self.writes.len() >= PIECE_CHANGES
                || self.writes.iter().map(|(_, written)| written.segments.len()).sum::<usize>() >= PIECE_SEGMENTS
                || of_piece().map(change_bytes).sum::<usize>() >= PIECE_DEFINITION_BYTES
                || self.statistics_memory.as_ref().is_some_and(|memory| memory.bytes() >= PIECE_STATISTICS_BYTES)
        };
        // If this call is dropped, the stage ends with it, and no later piece can commit.
        let Some(stage) = self.stage.take_if(is_full) else { return Ok(()) };
        let (read_only, started_micros) = (self.read_only, self.started_micros);
        let changes = self.with_unstaged_changes(Change::Stage(stage.id()));
        let (waiting_changes, temporary) = (changes.len(), self.temporary.clone());
        let next = Self { read_only, started_micros, changes, waiting_changes, temporary, ..Self::default() };
        Box::pin(std::mem::replace(self, next).commit_changes(scope)).await?;
        self.stage = Some(stage);
        Ok(())
    }

    /// `first`, and then the changes that no piece may have, which it takes out. Roles cannot be hidden, and a comment or
    /// a grant may be on a schema that others see already. So those wait for the commit that publishes the stage.
    fn with_unstaged_changes(&mut self, first: Change) -> Vec<Change> {
        let published = self.pinned().cloned();
        let waits = |change: &mut Change| match change {
            Change::SetAcl { schema: Some(name), .. } => {
                // Without a snapshot, it has only what has been waiting since an earlier piece.
                published.as_ref().is_none_or(|it| interrupt::caught(|| it.has_schema(name)) != Ok(false))
            }
            other => matches!(other, Change::CommentOnSchema { .. } | Change::User(_) | Change::SetAcl { .. }),
        };
        [first].into_iter().chain(self.changes.extract_if(.., waits)).collect()
    }

    /// It heeds a cancel and the timeout itself, wherever it can still make sure that nothing is saved.
    pub async fn commit(mut self, scope: &Scope) -> Result<()> {
        if self.serial.has_locked && self.intent.is_none() {
            self.intent = Some(Box::pin(scope.guard(scope.node.catalog.begin_write())).await?);
        }
        if self.is_writing() && self.temporary.name().is_some() {
            Box::pin(scope.guard(self.apply_on_commit(&scope.node))).await?;
        }
        let Some(stage) = self.stage.take() else { return self.commit_changes(scope).await };
        let last_changes = self.with_unstaged_changes(Change::PublishStage);
        self.commit_changes(scope).await?;
        let publish = scope.node.catalog.commit(&stage, last_changes);
        unless_starved(scope, Deadline::default().within(publish)).await.map(drop)
    }

    /// Spills what the commit's record could not take.
    async fn fit_in_record(&mut self, scope: &Scope) -> Result<()> {
        let (node, Some(snapshot)) = (&scope.node, self.pinned().cloned()) else { return Ok(()) };
        if self.keeps_much(node) {
            scope.guard(self.spill_excess(node)).await?;
        }
        let (is_long, limit_bytes) = (self.keeps_much(node), node.shards.inline_limit_bytes());
        let is_chosen = |(table, written): &(Arc<Table>, Written)| {
            // No shard's replicas get more than a small commit could bring them.
            is_long && written.kept.bytes_of_fullest_range() > limit_bytes
                || !node.catalog.has_room_to_inline(&snapshot, table.id, written.kept.tally().bytes)
        };
        scope.guard(self.spill(node, is_chosen)).await
    }

    async fn commit_changes(mut self, scope: &Scope) -> Result<()> {
        if self.kept_bytes() > 0 {
            Box::pin(self.fit_in_record(scope)).await?;
        }
        let (Some(intent), Some(pin)) = (&self.intent, &self.pin) else { return Ok(()) };
        let (Scope { node, canceller, deadline, .. }, read) = (scope, &self.written_after_read);
        let version = node.catalog.latest().cluster_version();
        let premises =
            || Ok(premises::of(pin.snapshot(), version, &self.changes, &self.writes, read, self.stands_alone()));
        let mut changes = interrupt::watched(canceller.watch(*deadline), premises)?;
        let has_written = !self.changes.is_empty() || self.writes.iter().any(|(_, written)| !written.is_empty());
        let since = pin.snapshot().version();
        changes.extend(self.of_user.take().filter(|_| has_written).map(|premise| Change::Require { premise, since }));
        let written = self.writes.iter().map(|(table, _)| table.id);
        let serial = || Ok(self.serial.premises(pin.snapshot(), (&self.read, written), has_written));
        changes.extend(interrupt::watched(canceller.watch(*deadline), serial)?);
        let has_used_rows = !self.read.is_empty() || !self.writes.is_empty() || self.counters.has_drawn_for_clone();
        changes.extend(crate::clones::premises(&self.changes, pin.snapshot(), self.stands_alone() && !has_used_rows));
        let reliances = if version >= ClusterVersion::V4 { self.reliances() } else { BTreeMap::new() };
        let deleting = self.writes.iter().filter(|(_, it)| it.deleted_rows() > 0 && version >= ClusterVersion::V4);
        deleting.for_each(|(table, _)| self.claims.queue_for(table.id));
        let claims_nothing = self.claims.is_empty() && reliances.is_empty();
        let view = if claims_nothing { None } else { Some(Box::pin(scope.guard(self.peek(node))).await?) };
        let checker = || Ok(view.map(|view| keys::checker(scope, view, (self.claims, reliances), &self.writes)));
        let checker = interrupt::watched(canceller.watch(*deadline), checker)?;
        let own = || Ok(crate::renamed_views::with_last_grants(pin.snapshot(), self.changes));
        changes.extend(interrupt::watched(canceller.watch(*deadline), own)?);
        changes.extend(self.counters.changes_to_commit());
        let stop = || canceller.stopped(*deadline);
        let commit = node.shards.commit_unless(intent, pin.snapshot().version(), self.writes, changes, checker, stop);
        let committed = unless_starved(scope, Deadline::current().within(commit)).await;
        committed.map(drop).inspect_err(|error| tracing::warn!(%error, "a commit failed"))
    }
}

/// A commit that is dropped may still take effect.
async fn unless_starved<T>(scope: &Scope, commit: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        outcome = commit => outcome,
        reason = scope.until_starved() => Err(catalog::unknown_outcome().with_detail(reason.message.clone())),
    }
}

fn change_bytes(change: &Change) -> usize {
    let name = |name: &String| 2 * size_of::<String>() + name.len();
    let columns = |columns: &[TableColumn]| columns.iter().map(|column| name(&column.name)).sum::<usize>();
    // In memory, a property takes about twice its stored form.
    let properties = |properties: &Properties| 2 * model::encoded_len(properties);
    let bytes = match change {
        Change::CommentOnSchema { text, .. } => text.as_ref().map_or(0, String::len),
        Change::SetAcl { .. } | Change::User(_) => 2 * model::encoded_len(change),
        Change::FollowRename(_) => CHANGE_BYTES,
        Change::CreateTable(table)
        | Change::AlterTable(table)
        | Change::ReplaceTable { new: table, .. }
        | Change::Expect(table)
        | Change::ExpectToDrop(table) => columns(&table.columns) + properties(&table.properties),
        Change::CreateView { view, .. } | Change::ExpectView(view) => {
            let sources =
                view.sources.iter().map(|source| CHANGE_BYTES + source.columns.iter().map(name).sum::<usize>());
            view.sql.len() + columns(&view.columns) + properties(&view.properties) + sources.sum::<usize>()
        }
        _ => 0,
    };
    CHANGE_BYTES + bytes
}

pub fn now_micros() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
}

#[cfg(test)]
mod tests {
    use memory::Governor;
    use model::{Distribution, FullName, Type};
    use statistics::Collector;

    use super::*;

    #[test]
    fn statistics_give_way_to_segments() {
        let (dir, statistics) = (tempfile::tempdir().unwrap(), Collector::new([Type::Text; 8], 0));
        let bytes = statistics.memory_bytes();
        let account = Governor::new(4 * bytes, dir.path().into()).unwrap().account();
        let table = Arc::new(Table::new(TableId(1), FullName::public("t"), Vec::new(), Distribution::Replicated));
        let writes = vec![(table, Written { statistics: Some(statistics), ..Written::default() })];
        let mut transaction = Transaction { writes, ..Transaction::default() };
        for (segments_bytes, kept_bytes) in [(bytes, bytes), (bytes + 1, 0)] {
            transaction.count_statistics(&account, segments_bytes);
            assert_eq!(account.used_bytes(), kept_bytes);
        }
    }
}
