use std::{sync::Arc, time::SystemTime};

use catalog::{Change, Intent, IntentId, Pin, Segment, Slot, Snapshot};
use memory::Reservation;
use model::{Error, NodeId, Result, Right, SqlState, Table, TableId};
use shards::Written;

use crate::{Coordinator, Login, statement::Scope};

/// What a segment takes beside its summary, with the copies that statements and the commit make of it.
const SEGMENT_BYTES: usize = 4 * size_of::<Segment>();

/// A changed definition is kept by the transaction, and copied by each statement and by the commit.
const DEFINITION_COPIES: usize = 3;

/// The share of the pool that the segments and definitions of all open transactions may take.
const SEGMENTS_ONE_IN: usize = 2;

/// One snapshot, and the changes that will be committed together. Dropping it undoes them.
#[derive(Default)]
pub struct Transaction {
    /// Unknown until it starts.
    pub read_only: Option<bool>,
    started_micros: Option<i64>,
    pin: Option<Arc<Pin>>,
    intent: Option<Intent>,
    changes: Vec<Change>,
    /// Rows for tables as they are after `changes`.
    writes: Vec<(Arc<Table>, Written)>,
    memory: Option<Reservation>,
    changes_memory: Option<Reservation>,
    numbered_rows: u64,
    /// The most that its statements have needed.
    right: Option<Right>,
}

/// What a transaction had done at some point.
#[derive(Clone)]
pub struct Mark {
    read_only: Option<bool>,
    changes: usize,
    writes: Vec<(Arc<Table>, Written)>,
}

/// What a statement sees: the pinned snapshot, and its transaction's earlier changes.
#[derive(Clone)]
pub struct View {
    pub snapshot: Arc<Snapshot>,
    pub intent: Option<IntentId>,
    uncommitted: Vec<Change>,
    pin: Arc<Pin>,
}

impl View {
    /// The nodes that were down when the snapshot was taken.
    pub fn down(&self) -> &[NodeId] {
        self.pin.down()
    }

    /// And those that were slow.
    pub fn slow(&self) -> &[NodeId] {
        self.pin.slow()
    }

    pub fn verdict(&self, node: NodeId) -> Option<&health::Verdict> {
        self.pin.verdict(node)
    }

    /// The transaction's changes that a node must know of to read these tables.
    pub fn uncommitted_in(&self, tables: &[TableId]) -> Vec<Change> {
        let matters = |change: &&Change| match change {
            Change::AddSegments(segments) => segments.iter().any(|segment| tables.contains(&segment.table)),
            Change::User(_) | Change::Expect(_) | Change::ExpectView(_) | Change::ExpectToDrop(_) => false,
            _ => !tables.is_empty(),
        };
        self.uncommitted.iter().filter(matters).cloned().collect()
    }
}

impl Transaction {
    /// Fixes `now()`, and whether it may write.
    pub fn start(&mut self, read_only_by_default: bool) {
        self.read_only.get_or_insert(read_only_by_default);
        self.started_micros = Some(self.now());
    }

    pub fn now(&self) -> i64 {
        self.started_micros.unwrap_or_else(now_micros)
    }

    /// Takes the snapshot if this is the first statement. A slot that comes with it is the statement's, so that an
    /// idle transaction holds none.
    pub async fn view(&mut self, node: &Coordinator, writes: bool) -> Result<(View, Option<Slot>)> {
        if writes && self.read_only == Some(true) {
            return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, "cannot write in a read-only transaction"));
        }
        // The intent comes first, because it holds the shard map of an empty cluster still.
        if writes && self.intent.is_none() {
            self.intent = Some(node.catalog.begin_write().await?);
        }
        let mut lent = None;
        if self.pin.is_none() {
            let (pin, slot) = node.catalog.pin_with_slot().await?;
            (self.pin, lent) = (Some(Arc::new(pin)), slot);
        }
        Ok((self.peek(node).await?, lent))
    }

    /// What the next statement would see, without fixing the transaction's snapshot.
    pub async fn peek(&self, node: &Coordinator) -> Result<View> {
        let pin = match &self.pin {
            Some(pin) => pin.clone(),
            None => Arc::new(node.catalog.pin().await?),
        };
        let added = self.writes.iter().map(|(_, written)| Change::AddSegments(written.segments.clone()));
        let uncommitted: Vec<_> = self.changes.iter().cloned().chain(added).collect();
        let snapshot = pin.snapshot().with_uncommitted(&uncommitted)?;
        Ok(View { snapshot, uncommitted, intent: self.intent.as_ref().map(Intent::id), pin })
    }

    /// The user must have the right now, and still have it at the commit.
    pub fn require(&mut self, scope: &Scope, right: Right) -> Result<()> {
        self.right = self.right.max(Some(right));
        scope.login.require(&scope.node, right)
    }

    pub fn change(&mut self, change: Change) {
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

    /// Gives the number of new rows.
    pub fn add_rows(&mut self, node: &Coordinator, table: Arc<Table>, mut written: Written) -> Result<u64> {
        written.number_rows(&mut self.numbered_rows);
        let rows = written.rows;
        match self.writes.iter_mut().find(|(earlier, _)| earlier.id == table.id) {
            Some((_, earlier)) => earlier.merge(written),
            None => self.writes.push((table, written)),
        }
        let memory = self.memory.get_or_insert_with(|| node.uncommitted.reservation());
        reserve_for(memory, self.writes.iter().flat_map(|(_, written)| &written.segments))?;
        Ok(rows)
    }

    /// The definitions that it has made or dropped stay in memory until the commit, as its segments do.
    pub fn reserve_for_changes(&mut self, node: &Coordinator) -> Result<()> {
        let bytes = |change: &Change| {
            let columns = match change {
                Change::CreateTable(table) => &table.columns[..],
                Change::Expect(table)
                | Change::ExpectToDrop(table)
                | Change::AlterTable(table)
                | Change::ReplaceTable { new: table, .. } => &table.columns,
                Change::CreateView { view, .. } | Change::ExpectView(view) => &view.columns,
                _ => &[],
            };
            DEFINITION_COPIES * (size_of_val(columns) + model::encoded_len(change))
        };
        match self.changes.iter().map(bytes).sum() {
            0 => Ok(()),
            bytes => {
                let memory = self.changes_memory.get_or_insert_with(|| node.uncommitted.reservation());
                resize(memory, bytes, "changed too many tables and views", "Commit more often.")
            }
        }
    }

    pub fn mark(&self) -> Mark {
        Mark { read_only: self.read_only, changes: self.changes.len(), writes: self.writes.clone() }
    }

    /// The snapshot stays, and no row's id is given out again. Files that no commit names are collected as ever.
    pub fn go_back(&mut self, mark: Mark) {
        (self.read_only, self.writes) = (mark.read_only, mark.writes);
        self.changes.truncate(mark.changes);
    }

    pub async fn commit(self, node: &Coordinator, login: &Login) -> Result<()> {
        let (Some(intent), Some(pin)) = (&self.intent, &self.pin) else { return Ok(()) };
        if let Some(right) = self.right {
            login.require(node, right)?;
        }
        let committed = node.shards.commit(intent, pin.snapshot().version(), self.writes, self.changes).await;
        committed.map(drop).inspect_err(|error| tracing::warn!(%error, "a commit failed"))
    }
}

/// The coordinator keeps the description of every segment until the commit, and cannot spill them.
pub fn reserve_for<'a>(memory: &mut Reservation, segments: impl IntoIterator<Item = &'a Segment>) -> Result<()> {
    let bytes = segments.into_iter().map(|segment| SEGMENT_BYTES + segment.summary.len()).sum();
    resize(memory, bytes, "written too many files", "Commit more often, or load through several nodes.")
}

fn resize(memory: &mut Reservation, bytes: usize, excess: &str, hint: &str) -> Result<()> {
    let of_others = memory.account().used_bytes() - memory.bytes();
    if of_others + bytes > memory.account().governor().pool_bytes() / SEGMENTS_ONE_IN {
        let message = format!("this node's open transactions have {excess} for its memory");
        return Err(Error::new(SqlState::OUT_OF_MEMORY, message).with_hint(hint));
    }
    memory.resize(bytes);
    Ok(())
}

pub fn now_micros() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
}
