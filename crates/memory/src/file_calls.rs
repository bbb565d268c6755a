//! Calls on files, which hold their thread for as long as the disk hangs.
//!
//! Each is counted, so that the node can notice one that does not return. Threads that must answer clients make none
//! themselves: they hand it to a helper thread, and can stop waiting for that.
//!
//! The state here is the process's, as threads are.

use std::{
    cell::{Cell, OnceCell},
    collections::BTreeSet,
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError, Sender},
    },
    time::Duration,
};

use model::{Error, Result, SqlState, interrupt};
use parking_lot::Mutex;

use crate::DiskSpace;

/// A thread that waits for its helper looks this often whether to give up.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A helper works on a copy of the bytes, since it may outlast its caller's buffer.
const COPIED_BYTES: usize = 256 << 10;

/// For each thread, how many calls it has begun plus how many it has ended. So it is odd during one.
static COUNTS: Mutex<Vec<Weak<AtomicU64>>> = Mutex::new(Vec::new());

/// The syncs that are under way, numbered in the order in which they began, and the latest number.
static SYNCS: Mutex<(BTreeSet<u64>, u64)> = Mutex::new((BTreeSet::new(), 0));

static DISK_HANGS: AtomicBool = AtomicBool::new(false);

type Job = Box<dyn FnOnce() + Send>;

thread_local! {
    static COUNT: Arc<AtomicU64> = {
        let (count, mut all) = (Arc::default(), COUNTS.lock());
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&count));
        count
    };
    static USES_HELPER: Cell<bool> = const { Cell::new(false) };
    static HELPER: OnceCell<Option<Sender<Job>>> = const { OnceCell::new() };
    /// The helper may still be in a call that this thread has stopped waiting for.
    static HAS_GIVEN_UP: Cell<bool> = const { Cell::new(false) };
}

/// Makes one call that a sound disk ends at once: an open, a read or a write, but no sync. They must not nest.
pub fn file_call<T>(call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let count = || COUNT.try_with(|count| count.fetch_add(1, Relaxed)).ok();
    count();
    let outcome = call();
    count();
    outcome
}

/// The calls that were under way at one moment, on any thread.
pub struct FileCalls(Vec<(Arc<AtomicU64>, u64)>);

impl FileCalls {
    pub fn under_way() -> Self {
        let in_call = |count: Arc<AtomicU64>| Some(count.load(Relaxed)).filter(|it| it % 2 == 1).map(|it| (count, it));
        Self(COUNTS.lock().iter().filter_map(Weak::upgrade).filter_map(in_call).collect())
    }

    pub fn have_ended(&self) -> bool {
        self.0.iter().all(|(count, then)| count.load(Relaxed) != *then)
    }
}

/// Makes a call that may take long on a disk that is sound but busy.
pub fn sync_call<T>(call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let number = {
        let (under_way, latest) = &mut *SYNCS.lock();
        *latest += 1;
        under_way.insert(*latest);
        *latest
    };
    let outcome = call();
    SYNCS.lock().0.remove(&number);
    outcome
}

/// Names the `sync_call` that has been under way for longest, on any thread.
pub fn oldest_sync() -> Option<u64> {
    SYNCS.lock().0.first().copied()
}

/// From now on this thread waits for a file only until its statement is stopped, or the disk is known to hang.
pub fn use_helper_for_files() {
    USES_HELPER.set(true);
}

pub fn set_disk_hangs(hangs: bool) {
    DISK_HANGS.store(hangs, Relaxed);
}

/// One read, for a caller that cannot fail for lack of it. A thread that stops waiting for it unwinds, by `interrupt::stop`.
/// So the caller must hold no lock that this would poison, and have left nothing half changed.
pub fn read_at_or_stop(file: &Arc<File>, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
    if !USES_HELPER.get() || std::thread::panicking() {
        return file_call(|| file.read_at(bytes, offset));
    }
    let (file, mut copy) = (file.clone(), vec![0; bytes.len().min(COPIED_BYTES)]);
    let read = on_helper(move || Ok((file.read_at(&mut copy, offset), copy)));
    let (read, copy) = read.unwrap_or_else(|reason| interrupt::stop(reason));
    read.inspect(|&read| bytes[..read].copy_from_slice(&copy[..read]))
}

/// Takes a lock that another thread may hold during a call on a file, and waits for it as for a call of its own.
pub(crate) fn await_lock<Guard>(try_for: impl Fn(Duration) -> Option<Guard>) -> Result<Guard> {
    let mut patience = Duration::ZERO;
    loop {
        if let Some(guard) = try_for(patience) {
            return Ok(guard);
        }
        if USES_HELPER.get() {
            may_wait()?;
        }
        patience = LOOK_EVERY;
    }
}

/// A file with no name, on which any thread may call. Even closing it can hang, since that frees its blocks.
#[derive(Debug)]
pub(crate) struct TemporaryFile(Option<Arc<File>>);

impl TemporaryFile {
    pub fn new_in(dir: &Path) -> Result<Self> {
        let dir = dir.to_owned();
        let create = move || tempfile::tempfile_in(dir);
        let file = if USES_HELPER.get() { on_helper(create)? } else { file_call(create)? };
        Ok(Self(Some(Arc::new(file))))
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        if !USES_HELPER.get() {
            return Ok(file_call(|| self.file().write_all_at(bytes, offset))?);
        }
        bytes.chunks(COPIED_BYTES).zip((offset..).step_by(COPIED_BYTES)).try_for_each(|(part, offset)| {
            let (file, copy) = (self.file().clone(), part.to_vec());
            on_helper(move || file.write_all_at(&copy, offset))
        })
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> Result<()> {
        if !USES_HELPER.get() {
            return Ok(file_call(|| self.file().read_exact_at(bytes, offset))?);
        }
        bytes.chunks_mut(COPIED_BYTES).zip((offset..).step_by(COPIED_BYTES)).try_for_each(|(part, offset)| {
            let (file, mut copy) = (self.file().clone(), vec![0; part.len()]);
            part.copy_from_slice(&on_helper(move || file.read_exact_at(&mut copy, offset).map(|()| copy))?);
            Ok(())
        })
    }

    /// Frees its blocks.
    pub fn truncate(&self) -> Result<()> {
        let file = self.file().clone();
        let truncate = move || file.set_len(0);
        if USES_HELPER.get() { on_helper(truncate) } else { Ok(file_call(truncate)?) }
    }

    fn file(&self) -> &Arc<File> {
        self.0.as_ref().expect("it is taken only when this is dropped")
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        let file = self.0.take();
        if USES_HELPER.get() {
            hand_over(Box::new(move || drop(file)));
        }
    }
}

pub(crate) fn disk_space(dir: &Path) -> Result<DiskSpace> {
    if !USES_HELPER.get() {
        return Ok(file_call(|| DiskSpace::of(dir))?);
    }
    let dir = dir.to_owned();
    on_helper(move || DiskSpace::of(&dir))
}

fn on_helper<T: Send + 'static>(call: impl FnOnce() -> io::Result<T> + Send + 'static) -> Result<T> {
    // Copies must not pile up behind a call that hangs.
    if HAS_GIVEN_UP.get() {
        unless_disk_hangs()?;
        await_helper(|| Ok(()))?;
    }
    await_helper(call)
}

fn await_helper<T: Send + 'static>(call: impl FnOnce() -> io::Result<T> + Send + 'static) -> Result<T> {
    let (done, outcome) = mpsc::sync_channel(1);
    hand_over(Box::new(move || drop(done.send(file_call(call)))));
    HAS_GIVEN_UP.set(true);
    loop {
        match outcome.recv_timeout(LOOK_EVERY) {
            Err(RecvTimeoutError::Timeout) => may_wait()?,
            outcome => {
                HAS_GIVEN_UP.set(false);
                return Ok(outcome.map_err(Error::internal)??);
            }
        }
    }
}

fn may_wait() -> Result<()> {
    crate::check().and_then(|()| interrupt::ask_watcher()).and_then(|()| unless_disk_hangs())
}

fn unless_disk_hangs() -> Result<()> {
    let error = || Error::new(SqlState::NODE_UNAVAILABLE, "this node is unwell: its disk hangs");
    if DISK_HANGS.load(Relaxed) { Err(error().with_hint("Connect to another node.")) } else { Ok(()) }
}

/// The helper starts with its first job, and ends with its thread. If there can be none, the job runs here.
fn hand_over(job: Job) {
    #[expect(clippy::disallowed_methods, reason = "it holds one call with bytes, and files that are open already")]
    let start = || {
        let (jobs, queue) = mpsc::channel::<Job>();
        let work = move || queue.into_iter().for_each(|job| job());
        crate::spawn_thread("file-helper", crate::TheNode, work).ok().map(|_| jobs)
    };
    match HELPER.try_with(|helper| helper.get_or_init(start).clone()) {
        Ok(Some(jobs)) => drop(jobs.send(job)),
        _ => job(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Governor;

    #[test]
    fn a_call_that_hangs_is_noticed_and_its_statement_can_still_be_stopped() {
        use_helper_for_files();
        let watch = Governor::new(1 << 20, std::env::temp_dir()).unwrap().account().watch();
        let (stopping, (thaw, thawed)) = (watch.clone(), mpsc::sync_channel::<()>(0));
        let hang = move || {
            stopping.stop(Error::new(SqlState::QUERY_CANCELED, "canceled"));
            thawed.recv().map_err(io::Error::other)
        };
        assert_eq!(watch.run(|| on_helper(hang)).unwrap_err().state, SqlState::QUERY_CANCELED);
        assert!(!FileCalls::under_way().have_ended());
        thaw.send(()).unwrap();

        let (file, bytes) = (TemporaryFile::new_in(&std::env::temp_dir()).unwrap(), b"abc".repeat(COPIED_BYTES));
        let mut read = vec![0; bytes.len()];
        file.write_all_at(&bytes, 7).and_then(|()| file.read_exact_at(&mut read, 7)).unwrap();
        assert!(read == bytes);
    }
}
