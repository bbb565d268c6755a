//! A voter's two files under losses of power, failed syncs, damage, and restores of one without the other.

use std::{
    collections::BTreeMap,
    fs, io,
    ops::Bound::Unbounded,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use catalog_copy::{identity::Badge, page_sums::PAGE_BYTES};
use catalog_state::{
    IntentId, Limits,
    state::{Command, rows::ROWS},
};
use futures::stream;
use model::{NodeId, Version};
use openraft::{
    EntryPayload,
    storage::{IOFlushed, RaftLogStorage, RaftStateMachine},
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use redb::TableDefinition;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use crate::{
    disk::Disk,
    file::BeforeSync,
    log::Log,
    machine::Machine,
    pairing::{FORMAT, Foreign, LOG_FILE, STATE_FILE},
    raft::{LogEntry, LogId, Proposal, Vote},
};

const SECTOR_BYTES: usize = 512;

type Files = BTreeMap<&'static str, Vec<u8>>;

fn files_in(dir: &Path) -> Files {
    [LOG_FILE, STATE_FILE].into_iter().filter_map(|name| Some((name, fs::read(dir.join(name)).ok()?))).collect()
}

fn dir_with(files: &Files) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    dir
}

/// Every other one changes the state. Their sizes range from a few bytes to several pages.
fn entry(term: u64, index: u64) -> LogEntry {
    let command = match index % 2 {
        0 => Command::ReserveTableId,
        _ => Command::Abort((0..index % 7 * 500).map(|intent| IntentId(intent << 20 | term)).collect()),
    };
    let log_id = LogId::new(Vote::new(term, NodeId(1)).leader_id, index);
    LogEntry { log_id, payload: EntryPayload::Normal(Proposal { draw: 1, command }) }
}

/// What the voter has told others.
#[derive(Clone, Default)]
struct Promises {
    term: u64,
    /// The term of each entry.
    entries: Vec<u64>,
    /// How many of them the state must have after a start.
    applied: u64,
    /// The state's version after so many entries.
    versions: BTreeMap<u64, Version>,
}

impl Promises {
    /// Gives the error if the files do not open, and panics if they do and have forgotten something.
    fn check(&self, files: &Files) -> io::Result<()> {
        let dir = dir_with(files);
        let log = Log(Disk::open(dir.path())?);
        let state = Machine::open(log.0.clone(), Limits::SMALL)?.applied().borrow().clone();
        assert!(log.vote().map_or(0, |vote| vote.leader_id.term) >= self.term, "the vote is lost");
        assert!(state.log_index + 1 >= self.applied, "the state has gone back");
        assert!(self.versions.get(&(state.log_index + 1)).is_none_or(|version| *version == state.version));
        let (first, found) = (log.0.log_file.indexes().start, log.0.log_file.read((Unbounded, Unbounded), usize::MAX)?);
        assert!(first <= state.log_index + 1, "entries were purged that the state lacks");
        for (index, &term) in (0..).zip(&self.entries).skip(first as usize) {
            let is_kept = found.get((index - first) as usize) == Some(&model::encode(&entry(term, index)));
            assert!(is_kept, "entry {index} is lost");
        }
        // Whatever was torn must not get in the way of later writes.
        log.0.log_file.write(None, &[Bytes::from_static(b"later")])?;
        let indexes = log.0.log_file.indexes();
        drop(log);
        let reopened = crate::pairing::open(dir.path(), None, Arc::new(|_| Ok(())))?;
        assert_eq!(reopened.2.indexes(), indexes);
        Ok(())
    }
}

/// Uses the disk as Raft does.
struct Driver {
    log: Log,
    machine: Machine,
    promises: Arc<Mutex<Promises>>,
    applied: u64,
}

impl Driver {
    fn open(dir: &Path, promises: Arc<Mutex<Promises>>, before_sync: BeforeSync) -> io::Result<Self> {
        let disk = Disk::open_with(dir, None, before_sync)?;
        Ok(Self { machine: Machine::open(disk.clone(), Limits::SMALL)?, log: Log(disk), promises, applied: 0 })
    }

    fn plain(dir: &Path) -> Self {
        Self::open(dir, Arc::default(), Arc::new(|_| Ok(()))).unwrap()
    }

    async fn vote(&mut self) -> io::Result<()> {
        let term = self.promises.lock().term + 1;
        self.log.save_vote(&Vote::new(term, NodeId(1))).await?;
        self.promises.lock().term = term;
        Ok(())
    }

    async fn append(&mut self, count: u64) -> io::Result<()> {
        let Promises { term, entries, .. } = self.promises.lock().clone();
        let start = entries.len() as u64;
        self.log.append((start..start + count).map(|index| entry(term, index)), IOFlushed::noop()).await?;
        self.log.0.appender.until_idle().await?;
        let mut promises = self.promises.lock();
        promises.entries.extend((0..count).map(|_| term));
        promises.applied = self.applied;
        Ok(())
    }

    async fn apply(&mut self) -> io::Result<()> {
        let terms = self.promises.lock().entries.clone();
        for (index, term) in (0..).zip(terms).skip(self.applied as usize) {
            self.machine.apply(stream::iter([Ok((entry(term, index), None))])).await?;
            self.applied += 1;
            self.promises.lock().versions.insert(self.applied, self.machine.applied().borrow().version);
        }
        Ok(())
    }

    async fn commit(&mut self, count: u64) -> io::Result<()> {
        self.append(count).await?;
        self.apply().await
    }

    fn last_applied(&self) -> LogId {
        entry(self.promises.lock().entries[self.applied as usize - 1], self.applied - 1).log_id
    }

    async fn truncate(&mut self) -> io::Result<()> {
        self.promises.lock().entries.truncate(self.applied as usize);
        self.log.truncate_after(Some(self.last_applied())).await
    }

    async fn purge(&mut self) -> io::Result<()> {
        self.log.purge(self.last_applied()).await?;
        self.log.0.appender.until_idle().await
    }

    /// Replaces more rows than the database caches, so that it writes to its file, and uses freed pages again.
    fn churn(&self, rows: u8) -> io::Result<()> {
        let value = vec![self.applied as u8 | 1; 30_000];
        self.log.0.write(|transaction| {
            let mut table = transaction.open_table(ROWS)?;
            table.retain_in(&[200][..].., |_, _| false)?;
            Ok((0..rows).try_for_each(|row| table.insert(&[200, row][..], &value[..]).map(drop))?)
        })
    }

    /// Before each sync of the state, entries are committed and rows replaced. The sync waits for that.
    async fn checkpoint(&mut self, syncs: &mut mpsc::Receiver<oneshot::Sender<()>>) -> io::Result<()> {
        let disk = self.log.0.clone();
        let mut checkpoint = std::pin::pin!(disk.checkpoint());
        let mut outcome = Ok(());
        loop {
            tokio::select! {
                ended = &mut checkpoint => return ended.and(outcome),
                Some(_held) = syncs.recv() => {
                    let commit = timeout(Duration::from_secs(120), self.commit(2)).await;
                    outcome = outcome.and(commit.expect("a commit waits for a checkpoint")).and(self.churn(50));
                }
            }
        }
    }
}

/// Starts on an empty folder, and does everything that changes the files. `watch` is called before each sync.
async fn lifetime(dir: &Path, promises: Arc<Mutex<Promises>>, is_alone: bool, watch: BeforeSync) -> io::Result<()> {
    let (gate, (sender, mut syncs)) = (Arc::new(Mutex::new(None::<mpsc::Sender<_>>)), mpsc::channel(1));
    let held = gate.clone();
    let before_sync = move |path: &Path| {
        let sender = held.lock().clone();
        if let Some(sender) = sender.filter(|_| path.ends_with(STATE_FILE)) {
            let (hold, released) = oneshot::channel::<()>();
            sender.blocking_send(hold).unwrap();
            let _ = released.blocking_recv();
        }
        watch(path)
    };
    let mut voter = Driver::open(dir, promises, Arc::new(before_sync))?;
    voter.log.0.log_file.is_alone.store(is_alone, SeqCst);
    // The file of the state grows, and later shrinks.
    for rows in [60, 0, 10] {
        voter.vote().await?;
        voter.commit(9).await?;
        voter.churn(rows)?;
        voter.append(3).await?;
        voter.vote().await?;
        voter.truncate().await?;
        voter.commit(1).await?;
        *gate.lock() = Some(sender.clone());
        voter.checkpoint(&mut syncs).await?;
        *gate.lock() = None;
        voter.churn(rows)?;
        voter.purge().await?;
    }
    voter.commit(5).await
}

/// Before each sync, gives `check` what a loss of power may leave: any of the sectors that were written since the last.
fn losing_power(dir: &Path, check: impl Fn(&Files) + Send + Sync + 'static) -> (BeforeSync, Arc<AtomicUsize>) {
    let (dir, steps) = (dir.to_owned(), Arc::new(AtomicUsize::new(0)));
    let (synced, counted) = (Mutex::new(files_in(&dir)), steps.clone());
    let before_sync = move |path: &Path| {
        let (mut synced, present) = (synced.lock(), files_in(&dir));
        let mut random = StdRng::seed_from_u64(counted.fetch_add(1, SeqCst) as u64);
        for kept_share in [0.0, 0.5, 0.98, 1.0] {
            let mut image = synced.clone();
            for (name, new) in &present {
                let old = image.entry(name).or_default();
                if random.random_bool(kept_share) {
                    old.resize(new.len(), 0);
                } else if kept_share > 0.0 && old.len() < new.len() {
                    old.resize(random.random_range(old.len()..new.len()), 0);
                }
                for (old, new) in old.chunks_mut(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES)) {
                    if old != new && random.random_bool(kept_share) {
                        old.copy_from_slice(&new[..old.len()]);
                    }
                }
            }
            check(&image);
        }
        synced.extend(present.into_iter().filter(|(name, _)| path.ends_with(name)));
        Ok(())
    };
    (Arc::new(before_sync), steps)
}

#[tokio::test]
async fn a_loss_of_power_at_any_step_loses_nothing_and_no_commit_waits_for_a_checkpoint() {
    for is_alone in [false, true] {
        let (dir, promises) = (tempfile::tempdir().unwrap(), Arc::<Mutex<Promises>>::default());
        let made = promises.clone();
        let (watch, steps) = losing_power(dir.path(), move |image| {
            let made = made.lock().clone();
            // redb refuses a file whose very first write was torn. It is set aside, with nothing in it.
            let is_unborn = !image.contains_key(LOG_FILE);
            made.check(image).unwrap_or_else(|error| assert!(is_unborn, "{error}"));
        });
        lifetime(dir.path(), promises.clone(), is_alone, watch).await.unwrap();
        promises.lock().check(&files_in(dir.path())).unwrap();
        assert!(steps.load(SeqCst) > 40);
    }
}

/// A disk that is full may say so only at the sync.
#[tokio::test]
async fn a_sync_that_fails_at_any_step_is_reported_and_loses_nothing() {
    for failing in 0.. {
        let (dir, promises) = (tempfile::tempdir().unwrap(), Arc::<Mutex<Promises>>::default());
        let syncs = Arc::new(AtomicUsize::new(0));
        let counted = syncs.clone();
        let watch = move |_: &Path| match counted.fetch_add(1, SeqCst) == failing {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        };
        let outcome = lifetime(dir.path(), promises.clone(), false, Arc::new(watch)).await;
        if syncs.load(SeqCst) <= failing {
            return outcome.unwrap();
        }
        assert!(outcome.is_err(), "the failure of sync {failing} went unnoticed");
        let checked = promises.lock().check(&files_in(dir.path()));
        checked.unwrap_or_else(|error| assert!(!dir.path().join(LOG_FILE).exists(), "{error}"));
    }
}

#[test]
fn a_loss_of_power_at_any_step_of_taking_over_an_older_file_loses_nothing() {
    let (dir, promises) =
        (tempfile::tempdir().unwrap(), Promises { term: 4, entries: vec![3; 900], ..Default::default() });
    let old = redb::Database::create(dir.path().join(STATE_FILE)).unwrap();
    let (owner, incarnations) = (Badge { cluster: 7, node: NodeId(2) }, [(NodeId(2), model::Incarnation::default())]);
    let incarnations = BTreeMap::from(incarnations);
    crate::pairing::commit(&old, |transaction| {
        transaction.open_table(FORMAT)?.insert((), u64::from(model::format::CATALOG.oldest))?;
        transaction.open_table(ROWS)?;
        let mut marks = transaction.open_table(TableDefinition::<&str, &[u8]>::new("marks"))?;
        marks.insert("vote", &model::encode(&Vote::new(4, NodeId(1)))[..])?;
        marks.insert("owner", &model::encode(&owner)[..])?;
        marks.insert("incarnations", &model::encode(&incarnations)[..])?;
        let mut log = transaction.open_table(TableDefinition::<u64, &[u8]>::new("log"))?;
        Ok((0..900).try_for_each(|index| log.insert(index, &model::encode(&entry(3, index))[..]).map(drop))?)
    })
    .unwrap();
    drop(old);
    let expected = promises.clone();
    let (watch, steps) = losing_power(dir.path(), move |image| expected.check(image).unwrap());
    let disk = Disk::open_with(dir.path(), Some(owner), watch).unwrap();
    assert_eq!(disk.log_file.marks().incarnations, incarnations);
    assert!(disk.log_file.position().1 > 1 && steps.load(SeqCst) > 4);
    promises.check(&files_in(dir.path())).unwrap();
}

fn is_damage(outcome: io::Result<()>) -> bool {
    outcome.is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
}

#[tokio::test]
async fn damage_anywhere_in_the_log_is_refused_unless_it_can_be_a_torn_write() {
    for is_alone in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let mut voter = Driver::plain(dir.path());
        voter.log.0.log_file.is_alone.store(is_alone, SeqCst);
        voter.vote().await.unwrap();
        for count in [3, 1, 4] {
            voter.commit(count).await.unwrap();
        }
        let before_last = voter.promises.lock().clone();
        voter.append(2).await.unwrap();
        let (sound, mut refusals) = (files_in(dir.path()), 0);
        let promises = if is_alone { voter.promises.lock().clone() } else { before_last };
        let used = sound[LOG_FILE].iter().rposition(|&byte| byte != 0).unwrap();
        let flips = (0..used).step_by(PAGE_BYTES).flat_map(|page| [0, 17, 30, 1000].map(|at| page + at..page + at + 1));
        let pages = (0..used).step_by(PAGE_BYTES).map(|page| page..page + PAGE_BYTES);
        for range in flips.chain(pages) {
            let mut files = sound.clone();
            files.get_mut(LOG_FILE).unwrap()[range].iter_mut().for_each(|byte| *byte ^= 4);
            let outcome = promises.check(&files);
            refusals += usize::from(outcome.is_err());
            assert!(outcome.is_ok() || is_damage(outcome));
        }
        assert!(refusals > 20);
        for len in (0..used).step_by(3000) {
            let mut files = sound.clone();
            files.get_mut(LOG_FILE).unwrap().truncate(len);
            // Its first write is all that a file has whose first growth was torn.
            assert!(len / PAGE_BYTES == 2 || is_damage(promises.check(&files)), "cut to {len} bytes");
        }
    }
}

#[tokio::test]
async fn a_bit_that_flips_in_an_open_log_fails_the_read_and_the_scrub() {
    let dir = tempfile::tempdir().unwrap();
    let mut voter = Driver::plain(dir.path());
    voter.append(8).await.unwrap();
    let file = &voter.log.0.log_file;
    assert_eq!([file.scrub(0).unwrap(), file.scrub(2).unwrap()], [Some(2), None]);
    let (mut bytes, wanted) = (fs::read(dir.path().join(LOG_FILE)).unwrap(), model::encode(&entry(0, 5)));
    let at = bytes.windows(wanted.len()).position(|window| window == wanted).unwrap();
    bytes[at + 100] ^= 1;
    fs::write(dir.path().join(LOG_FILE), bytes).unwrap();
    assert!(voter.log.id_at(4).is_ok() && !voter.log.0.has_failed());
    assert!(voter.log.id_at(5).is_err() && voter.log.0.has_failed() && file.scrub(0).is_err());
}

#[tokio::test]
async fn one_file_without_the_other_catches_up_or_counts_as_damage() {
    let [dir, other_dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut voter, _other, mut copies) = (Driver::plain(dir.path()), Driver::plain(other_dir.path()), Vec::new());
    for round in 0..4 {
        voter.vote().await.unwrap();
        voter.commit(4).await.unwrap();
        voter.log.0.checkpoint().await.unwrap();
        if round == 1 {
            voter.purge().await.unwrap();
        }
        copies.push(files_in(dir.path()));
    }
    let (promises, other) = (voter.promises.lock().clone(), files_in(other_dir.path()));
    let with = |name, from: Option<&Files>| {
        let mut files = copies[3].clone();
        files.remove(name);
        files.extend(from.map(|from| (name, from[name].clone())));
        promises.check(&files)
    };
    copies[1..].iter().for_each(|copy| with(STATE_FILE, Some(copy)).unwrap());
    assert!(is_damage(with(STATE_FILE, Some(&copies[0]))), "it is from before the purge");
    assert!(copies[..3].iter().all(|copy| is_damage(with(LOG_FILE, Some(copy)))));
    for name in [LOG_FILE, STATE_FILE] {
        assert!(is_damage(with(name, None)) && is_damage(with(name, Some(&other))));
        assert!(is_damage(with(name, Some(&[(name, Vec::new())].into()))));
    }
}

#[test]
fn either_file_is_refused_beside_the_identity_of_another_node() {
    let [ours, theirs] = [1, 2].map(|node| Badge { cluster: 7, node: NodeId(node) });
    let open = |dir: &Path, me| Disk::open_with(dir, Some(me), Arc::new(|_| Ok(()))).map(|_| files_in(dir));
    let made = [ours, theirs].map(|me| open(tempfile::tempdir().unwrap().path(), me).unwrap());
    for name in [LOG_FILE, STATE_FILE] {
        let mut files = made[0].clone();
        files.insert(name, made[1][name].clone());
        let error = open(dir_with(&files).path(), ours).unwrap_err();
        assert!(error.get_ref().unwrap().is::<Foreign>() && error.to_string().contains(name), "{error}");
    }
}

#[test]
fn the_log_keeps_what_it_is_given_and_uses_its_room_again() {
    let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let open = || crate::pairing::open(dir.path(), None, Arc::new(|_| Ok(()))).unwrap().2;
    let (mut log, mut first, mut kept) = (open(), 0, Vec::<Bytes>::new());
    let file_bytes = || dir.path().join(LOG_FILE).metadata().unwrap().len();
    log.write(None, &[vec![1; 40 << 20].into()]).unwrap();
    log.write(Some(0), &[]).unwrap();
    for step in 0..3000_u32 {
        let end = first + kept.len() as u64;
        match random.random_range(0..20) {
            0 => {
                // As after the whole state was sent, this may lie beyond the end.
                let next = random.random_range(first..end + 3) + 1;
                kept.drain(..kept.len().min((next - first) as usize));
                first = next;
                log.note(|marks| marks.purged = Some(entry(1, next - 1).log_id));
                log.write(None, &[]).unwrap();
            }
            1 => {
                kept.truncate(random.random_range(0..=kept.len()));
                log.write(Some(first + kept.len() as u64), &[]).unwrap();
            }
            2 if step % 4 == 0 => log = open(),
            _ => {
                let count = random.random_range(0..4);
                let make = |_| Bytes::from(step.to_le_bytes().repeat(random.random_range(1..5000)));
                let entries = Vec::from_iter((0..count).map(make));
                log.write(Some(end), &entries).unwrap();
                kept.extend(entries);
            }
        }
        assert_eq!(log.indexes(), first..first + kept.len() as u64);
        assert!(log.read((Unbounded, Unbounded), usize::MAX).unwrap() == kept);
    }
    assert!(file_bytes() <= 16 << 20, "{} bytes", file_bytes());
    assert!(log.write(Some(log.indexes().end + 1), &[Bytes::new()]).is_err(), "it has left a gap");
}

#[tokio::test]
async fn a_candidate_asks_while_its_vote_is_synced_and_its_win_costs_no_sync() {
    let (dir, me) = (tempfile::tempdir().unwrap(), Badge { cluster: 7, node: NodeId(2) });
    let (gate, syncs) = (Arc::new(tokio::sync::Mutex::new(())), Arc::new(AtomicUsize::new(0)));
    let (held, counted) = (gate.clone(), syncs.clone());
    let before_sync = move |_: &Path| {
        drop(futures::executor::block_on(held.lock()));
        counted.fetch_add(1, SeqCst);
        Ok(())
    };
    let mut log = Log(Disk::open_with(dir.path(), Some(me), Arc::new(before_sync)).unwrap());
    let waits = |call: std::pin::Pin<Box<dyn Future<Output = io::Result<()>> + '_>>| {
        futures::FutureExt::now_or_never(call).is_none()
    };
    for (term, candidate) in [(1, me.node), (2, NodeId(3))] {
        let (before, closed) = (syncs.load(SeqCst), gate.lock().await);
        let [asked, won] = [Vote::new(term, candidate), Vote::new_committed(term, candidate)];
        assert_eq!(waits(Box::pin(log.save_vote(&asked))), candidate != me.node);
        assert_eq!(waits(Box::pin(log.until_vote_saved())), candidate == me.node);
        assert!(waits(Box::pin(log.save_vote(&won))));
        drop(closed);
        log.save_vote(&won).await.unwrap();
        assert_eq!((log.vote().unwrap().leader_id, syncs.load(SeqCst)), (asked.leader_id, before + 1));
    }
}
