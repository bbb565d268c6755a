use std::{io, sync::Arc};

use bytes::Bytes;
use catalog_copy::{HistoryMark, now_micros};
use catalog_state::{
    Change, Decision, Limits, Stamp,
    state::{
        Command, Intents, Outcome, State,
        effects::Begun,
        inventory::Inventory,
        readable::Readable,
        rows::{FrozenRows, ROWS, ReadRows, Rows, Space},
        small_commits::SmallFeed,
    },
};
use futures::{Stream, StreamExt, TryStreamExt};
use model::{ClusterVersion, NodeId, Version};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::SnapshotOf,
};
use parking_lot::RwLock;
use tokio::{
    sync::{Mutex, watch},
    time::Instant,
};

use crate::{
    delays::{Delays, Proposer},
    disk::{Disk, blocking},
    epochs::{self, Epoch},
    log::Log,
    raft::{LogEntry, Progress, Proposal, Types},
};

/// Entries applied in one transaction, whose pages all stay in memory until it commits.
pub const APPLY_BATCH_ENTRIES: usize = 16;

/// The whole state travels in pieces of about this size.
const PIECE_BYTES: usize = 128 << 10;

/// Keys and values.
pub type Piece = Vec<(Bytes, Bytes)>;

/// What Raft calls a snapshot: the whole state, for a voter that the log can no longer catch up. It is read from the
/// disk as it is sent, so making one costs nothing.
pub type Image = Box<dyn Iterator<Item = io::Result<Piece>> + Send + Sync>;

/// The state, as Raft drives it.
#[derive(Clone)]
pub struct Machine {
    pub(super) disk: Disk,
    /// That of the rows' last commit, or None after a failed write. A write works on a copy, and locks this only to commit.
    state: Arc<RwLock<Option<Arc<State>>>>,
    applied: watch::Sender<Applied>,
    /// Held for each `scan`.
    scanning: Arc<Mutex<()>>,
    /// The time of the last commit on which the clocks agreed, and when that was applied here.
    last_sure_time: Arc<RwLock<Option<(i64, Instant)>>>,
    pub(super) delays: Arc<parking_lot::Mutex<Delays>>,
    /// Where the log ended when this process started. Nobody knows when the entries before took effect.
    first_new_index: u64,
}

/// What the I/O thread needs to know of the state, which it must never wait for.
#[derive(Clone, Debug)]
pub struct Applied {
    pub version: Version,
    /// That of `version`.
    pub epoch: Epoch,
    pub gc_watermark: Version,
    pub readable: Arc<Readable>,
    pub cluster_version: ClusterVersion,
    pub intents: Intents,
    pub small_feed: Option<Arc<SmallFeed>>,
    /// The last id that has been given.
    pub last_node: NodeId,
    /// That of the last log entry.
    pub log_index: u64,
    /// The size of the log entries that this process has applied.
    pub log_bytes: usize,
}

impl Machine {
    /// It has all that it had applied when the log was last written.
    pub fn open(disk: Disk, limits: &'static Limits) -> io::Result<Self> {
        let mut state = State::load(&disk.rows()?, limits)?;
        replay(&disk, &mut state)?;
        let applied = watch::Sender::new(Applied::of(&state, &disk.rows()?)?);
        Ok(Self {
            first_new_index: disk.log_file.indexes().end,
            delays: Arc::new(Delays::new(Instant::now()).into()),
            disk,
            applied,
            state: Arc::new(RwLock::new(Some(Arc::new(state)))),
            scanning: Arc::default(),
            last_sure_time: Arc::default(),
        })
    }

    pub(crate) fn last_sure_time(&self) -> Option<(i64, Instant)> {
        *self.last_sure_time.read()
    }

    pub fn applied(&self) -> watch::Receiver<Applied> {
        self.applied.subscribe()
    }

    /// Whether this history has that version. None if it has not come so far, or cannot be read.
    pub async fn contains(&self, mark: HistoryMark) -> Option<bool> {
        let (version, epoch) = {
            let applied = self.applied.borrow();
            (applied.version, applied.epoch)
        };
        match mark.version {
            later if later > version => None,
            recent if recent >= epoch.first => Some(mark.digest == epoch.digest),
            _ if mark == HistoryMark::default() => Some(true),
            earlier => Some(self.read(move |_, rows| Epoch::of(rows, earlier)).await.ok()?.admits(mark)),
        }
    }

    fn state_and_rows(&self) -> io::Result<(Arc<State>, FrozenRows)> {
        let state = self.state.read();
        Ok((state.clone().ok_or_else(broken)?, self.disk.rows()?))
    }

    /// Runs `work` on the state and its rows as they are at one moment. It neither waits for the commands that are being
    /// applied, nor holds them up.
    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&State, &FrozenRows) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let this = self.clone();
        blocking(move || this.state_and_rows().and_then(|(state, rows)| work(&state, &rows))).await
    }

    /// As `read`, for work that goes through all listings. It takes one of the few threads that may wait for the disk, so
    /// scans take turns, and a scan keeps its turn even if its caller gives up.
    pub async fn scan<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Inventory, &FrozenRows) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let turn = self.scanning.clone().lock_owned().await;
        self.read(move |state, rows| {
            let _turn = turn;
            work(&state.inventory(), rows)
        })
        .await
    }

    pub async fn write<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut State, &mut Rows) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let this = self.clone();
        blocking(move || {
            let (result, now, state, mut slot) = this.disk.write(|transaction| {
                let mut state = State::clone(this.state.read().as_ref().ok_or_else(broken)?);
                let mut rows = Rows(transaction.open_table(ROWS)?);
                let done = work(&mut state, &mut rows).and_then(|result| Ok((result, Applied::of(&state, &rows)?)));
                let mut slot = this.state.write();
                *slot = None;
                Ok(done.map(|(result, now)| (result, now, state, slot))?)
            })?;
            this.applied.send_modify(|applied| *applied = Applied { log_bytes: applied.log_bytes, ..now });
            *slot = Some(Arc::new(state));
            Ok(result)
        })
        .await
    }

    /// `are_own` says which of the entries this voter has proposed.
    async fn apply_and_time(&self, entries: Vec<LogEntry>, are_own: Vec<bool>) -> io::Result<Vec<Outcome>> {
        let told = entries.iter().filter_map(|entry| Some(command_of(entry)?.effects()?.through)).max();
        let is_new = |entry: &LogEntry| entry.log_id.index >= self.first_new_index;
        let times = Vec::from_iter(entries.iter().map(|entry| (time_of(entry), is_new(entry))));
        let before = self.applied.borrow().version;
        self.delays.lock().begin_applying(before);
        let applied = self.write(|state, rows| apply_and_tell(state, rows, entries)).await?;
        let (mut delays, mut outcomes) = (self.delays.lock(), Vec::new());
        for (((outcome, begun), (time, is_new)), is_own) in applied.into_iter().zip(times).zip(are_own) {
            if let Some((begun, time)) = begun.zip(time).filter(|_| is_own || is_new) {
                let proposer = if is_own { Proposer::ThisVoter } else { Proposer::Another(now_micros()) };
                delays.note_applied(begun, time.micros, proposer);
            }
            outcomes.push(outcome);
        }
        delays.end_applying(told);
        Ok(outcomes)
    }

    pub async fn image(&self) -> io::Result<SnapshotOf<Types, Image>> {
        self.read(|_, rows| {
            let mut all = rows.0.range_owned(..).map_err(io::Error::other)?;
            let mut next_piece = move || {
                let (mut piece, mut bytes) = (Piece::new(), 0);
                while bytes < PIECE_BYTES
                    && let Some((key, value)) = all.next().transpose().map_err(io::Error::other)?
                {
                    bytes += key.value().len() + value.value().len();
                    piece.push((Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value())));
                }
                Ok((!piece.is_empty()).then_some(piece))
            };
            let snapshot: Image = Box::new(std::iter::from_fn(move || next_piece().transpose()));
            Ok(openraft::Snapshot { meta: progress(rows)?, snapshot })
        })
        .await
    }
}

/// The last log entry that the rows reflect, and the voters as of then.
pub fn progress(rows: &impl ReadRows) -> io::Result<Progress> {
    Ok(rows.read(&Space::Applied.key([]))?.unwrap_or_default())
}

/// Brings the last checkpoint up to date.
fn replay(disk: &Disk, state: &mut State) -> io::Result<()> {
    let Some(last) = disk.log_file.marks().applied else { return Ok(()) };
    loop {
        let start = progress(&disk.rows()?)?.last_log_id.map_or(0, |applied| applied.index + 1);
        if start > last.index {
            return Ok(());
        }
        let mut entries = Log(disk.clone()).batch_from(start)?;
        entries.truncate((last.index + 1 - start) as usize);
        if entries.first().is_none_or(|first| first.log_id.index != start) {
            return Err(io::Error::other(format!("the log lacks entry {start}, which was applied")));
        }
        disk.write(|transaction| Ok(apply_entries(state, &mut Rows(transaction.open_table(ROWS)?), entries)?))?;
    }
}

pub fn apply_entries(state: &mut State, rows: &mut Rows, entries: Vec<LogEntry>) -> io::Result<Vec<Outcome>> {
    Ok(apply_and_tell(state, rows, entries)?.into_iter().map(|(outcome, _)| outcome).collect())
}

fn apply_and_tell(
    state: &mut State,
    rows: &mut Rows,
    entries: Vec<LogEntry>,
) -> io::Result<Vec<(Outcome, Option<Begun>)>> {
    let mut progress = progress(rows)?;
    let mut outcomes = Vec::new();
    for entry in entries {
        progress.last_log_id = Some(entry.log_id);
        let (before, author) = (state.records.version, epochs::author_of(&entry));
        let outcome = match entry.payload {
            EntryPayload::Blank => Ok(0),
            EntryPayload::Normal(proposal) => state.apply(rows, proposal.command)?,
            EntryPayload::Membership(membership) => {
                let voters = Command::SetVoters(membership.voter_ids().collect());
                progress.last_membership = openraft::StoredMembership::new(Some(entry.log_id), membership);
                state.apply(rows, voters)?
            }
        };
        outcomes.push((outcome, state.take_begun()));
        if state.records.version > before {
            epochs::extend(rows, before, author)?;
        }
    }
    rows.write(&Space::Applied.key([]), &progress)?;
    Ok(outcomes)
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Image;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<crate::raft::LogId>, crate::raft::Voters)> {
        let progress = self.read(|_, rows| progress(rows)).await?;
        Ok((progress.last_log_id, progress.last_membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut batches = entries.try_chunks(APPLY_BATCH_ENTRIES);
        while let Some(batch) = batches.next().await {
            let (entries, responders): (Vec<_>, Vec<_>) = batch.map_err(|failed| failed.1)?.into_iter().unzip();
            let (bytes, last) = (model::encoded_len(&entries), entries.last().map(|entry| entry.log_id));
            if let Some(Stamp { micros, .. }) = entries.iter().rev().filter_map(time_of).find(|it| it.is_settled) {
                *self.last_sure_time.write() = Some((micros, Instant::now()));
            }
            let outcomes = self.apply_and_time(entries, responders.iter().map(Option::is_some).collect()).await?;
            self.disk.log_file.note(|marks| marks.applied = last);
            self.applied.send_modify(|applied| applied.log_bytes += bytes);
            for (responder, outcome) in responders.into_iter().zip(outcomes) {
                if let Some(responder) = responder {
                    responder.send(outcome);
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &Progress, image: Image) -> io::Result<()> {
        // Beside a checkpoint, all of the new state would be written twice. After this one none has anything to do.
        self.disk.checkpoint().await?;
        self.write(|state, rows| {
            rows.0.retain(|_, _| false).map_err(io::Error::other)?;
            for piece in image {
                for (key, value) in piece? {
                    rows.0.insert(&key[..], &value[..]).map_err(io::Error::other)?;
                }
            }
            *state = State::load(rows, state.limits)?;
            Ok(())
        })
        .await?;
        self.disk.checkpoint().await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Image>>> {
        Ok(Some(self.image().await?).filter(|image| image.meta.last_log_id.is_some()))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Image>> {
        self.image().await
    }
}

impl Applied {
    pub fn mark(&self) -> HistoryMark {
        HistoryMark { version: self.version, digest: self.epoch.digest }
    }

    fn of(state: &State, rows: &impl ReadRows) -> io::Result<Self> {
        Ok(Self {
            version: state.records.version,
            epoch: Epoch::of(rows, state.records.version)?,
            gc_watermark: state.records.gc_watermark,
            readable: Readable::load(rows)?.into(),
            cluster_version: state.cluster_version(),
            intents: state.intents().clone(),
            small_feed: state.small_feed().map(Arc::new),
            last_node: state.last_node(),
            log_index: progress(rows)?.last_log_id.map_or(0, |entry| entry.index),
            log_bytes: 0,
        })
    }
}

fn command_of(entry: &LogEntry) -> Option<&Command> {
    if let EntryPayload::Normal(Proposal { command, .. }) = &entry.payload { Some(command) } else { None }
}

fn time_of(entry: &LogEntry) -> Option<Stamp> {
    let Command::Commit { changes, .. } = command_of(entry)? else { return None };
    let Change::Decided(Decision { time, .. }) = changes.last_part.last()? else { return None };
    Some(*time)
}

fn broken() -> io::Error {
    io::Error::other("an earlier write to the catalog's disk failed")
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use tokio::{sync::oneshot, time::timeout};

    use super::*;

    #[test]
    fn commands_are_applied_while_scans_last_and_their_callers_give_up() {
        let dir = tempfile::tempdir().unwrap();
        let machine = Machine::open(Disk::open(dir.path()).unwrap(), Limits::SMALL).unwrap();
        let transport = transport::Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        transport.io_runtime().block_on(async {
            let mut scans = Vec::new();
            for _ in 0..3 {
                let (running, ended) = mpsc::sync_channel::<()>(0);
                let scan = machine.scan(move |_, _| Ok(ended.recv()));
                assert!(timeout(Duration::from_millis(100), scan).await.is_err());
                scans.push(running);
            }
            let apply = machine.write(|state, rows| state.apply(rows, Command::ReserveTableId));
            assert_eq!(timeout(Duration::from_secs(30), apply).await.expect("it is held up").unwrap(), Ok(1));
        });
    }

    #[tokio::test]
    async fn reads_and_commands_do_not_wait_for_each_other_and_a_read_sees_one_moment() {
        let dir = tempfile::tempdir().unwrap();
        let machine = Machine::open(Disk::open(dir.path()).unwrap(), Limits::SMALL).unwrap();
        let open_intents = |state: &State, rows: &FrozenRows| {
            Ok([state, &State::load(rows, Limits::SMALL)?].map(|it| it.intents().open.len()))
        };
        let hold = || {
            let ((began, has_begun), (release, is_released)) = (oneshot::channel(), mpsc::channel::<()>());
            (move || _ = (began.send(()), is_released.recv()), has_begun, release)
        };
        let both = async {
            let ((wait, has_begun, release), reader) = (hold(), machine.clone());
            let read = move |state: &State, rows: &FrozenRows| {
                wait();
                open_intents(state, rows)
            };
            let read = tokio::spawn(async move { reader.read(read).await });
            has_begun.await.unwrap();
            machine.write(|state, rows| state.apply(rows, Command::BeginWrite)).await.unwrap().unwrap();
            drop(release);
            assert_eq!(read.await.unwrap().unwrap(), [0, 0]);

            let ((wait, has_begun, release), writer) = (hold(), machine.clone());
            let write = |state: &mut State, rows: &mut Rows| state.apply(rows, Command::BeginWrite).inspect(|_| wait());
            let write = tokio::spawn(async move { writer.write(write).await });
            has_begun.await.unwrap();
            assert_eq!(machine.read(open_intents).await.unwrap(), [1, 1]);
            drop(release);
            write.await.unwrap().unwrap().unwrap();
            assert_eq!(machine.read(open_intents).await.unwrap(), [2, 2]);
        };
        timeout(Duration::from_secs(120), both).await.expect("one waits for the other");
    }

    /// A voter is promised to need at most 2 GiB for the 1 GiB of inlined rows that it may have. This is a 64th of that.
    #[tokio::test]
    async fn a_voter_that_is_sent_the_state_again_needs_at_most_twice_its_rows() {
        const ROW: &[u8] = &[1; 40_000];
        const COUNT: u64 = 400;
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(crate::pairing::STATE_FILE);
        let mut machine = Machine::open(Disk::open(dir.path()).unwrap(), Limits::SMALL).unwrap();
        let mut install = async || {
            let piece = |number: u64| Ok(vec![(Bytes::from_iter((!number).to_be_bytes()), Bytes::from_static(ROW))]);
            machine.install_snapshot(&Progress::default(), Box::new((0..COUNT).map(piece))).await.unwrap();
            // Holes take no room.
            4096 * std::fs::read(&path).unwrap().chunks(4096).filter(|page| **page != [0; 4096]).count() as u64
        };
        let allowed_bytes = 2 * COUNT * ROW.len() as u64;
        assert!(install().await > allowed_bytes / 2);
        crate::known_bug::shows("a voter needs at most twice its inlined rows", install().await <= allowed_bytes);
    }
}
