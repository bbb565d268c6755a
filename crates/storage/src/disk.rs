use std::{
    fmt,
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use itertools::Itertools;
use memory::{DiskSpace, TheNode, file_call, sync_call};
use model::{Error, Result, SqlState};
use nix::unistd::{UnlinkatFlags, unlinkat};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, sync::oneshot};

use crate::{
    NewFile, StoredFile,
    packs::{PACKS_FOLDER, Packs},
    sync_queue::{Job, SyncQueue, Waiter},
};

/// Files are written here and then renamed, so a file under its real name is always whole.
const PARTIAL_FOLDER: &str = "partial";

const SET_ASIDE_FOLDER: &str = "set-aside";
const COPIED_BYTES: usize = 64 << 10;

/// Holds one byte, which nothing reads.
const PROBE_FILE: &str = "probe";

/// Threads that sync at once, beyond one for each of the runtime's workers. More would only queue in the kernel, where they
/// hold up every other call on the disk. It leaves one of a node's blocking threads free.
const SPARE_SYNC_THREADS: usize = 2;

/// A directory of folders of immutable files. Small ones may lie in `packs` instead, so they are read through it.
#[derive(Clone)]
pub struct Disk {
    dir: Arc<Path>,
    /// The directory that `dir` led to at the start.
    opened: Arc<Mutex<Arc<File>>>,
    /// The one that was above it.
    parent: Arc<File>,
    next_partial: Arc<AtomicU64>,
    /// Whether its new files are meant for packs, and so begin in memory.
    is_for_packs: bool,
    /// What those take.
    pub(crate) held_bytes: Arc<AtomicUsize>,
    /// All that was written to files, or refused for lack of room.
    wanted_bytes: Arc<AtomicU64>,
    /// The last folder that refused to take a file, until a probe finds that it takes one.
    failed_folder: Arc<Mutex<Option<PathBuf>>>,
    syncs: Arc<Mutex<SyncQueue<NewFile>>>,
    pub(crate) packs: Arc<Packs>,
    /// How often a folder was made. It is locked meanwhile, so whoever has seen the folder sees it counted.
    folders_made: Arc<Mutex<u64>>,
    /// What that was when the last successful sync of the directory began.
    folders_synced: Arc<AtomicU64>,
    /// The length at which a file finds the disk full.
    #[cfg(test)]
    pub(crate) full_at_bytes: u64,
}

/// Tells a file's contents from any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint {
    pub bytes: u64,
    pub checksum: u64,
}

impl Disk {
    /// Clears what a crash left half written.
    pub fn open(dir: PathBuf) -> Result<Self> {
        let partial = dir.join(PARTIAL_FOLDER);
        if partial.exists() {
            fs::remove_dir_all(&partial)?;
        }
        // Only empty folders go, and only now, while nobody can be about to put a file in one.
        for folder in fs::read_dir(&dir).into_iter().flatten() {
            let _ = fs::remove_dir(folder?.path());
        }
        fs::create_dir_all(&partial)?;
        dir.canonicalize()?.ancestors().take(2).try_for_each(sync_dir)?;
        // Links stay in the path, since the next process will follow them to wherever they lead by then.
        let dir = std::path::absolute(dir)?;
        Ok(Self {
            opened: Arc::new(Mutex::new(File::open(&dir)?.into())),
            parent: File::open(dir.parent().unwrap_or(&dir))?.into(),
            packs: Packs::open(&dir).into(),
            dir: dir.into(),
            next_partial: Arc::default(),
            is_for_packs: false,
            held_bytes: Arc::default(),
            wanted_bytes: Arc::default(),
            failed_folder: Arc::default(),
            syncs: Arc::default(),
            folders_made: Arc::default(),
            folders_synced: Arc::default(),
            #[cfg(test)]
            full_at_bytes: u64::MAX,
        })
    }

    pub fn path(&self, folder: &str, name: &str) -> PathBuf {
        self.dir.join(folder).join(name)
    }

    /// Fails if the directory has been moved, replaced or unmounted. What is at its path then may be another node's, or may
    /// be hidden again at the next start. So nothing there is to be counted on, written or deleted.
    pub fn check_in_place(&self) -> io::Result<()> {
        let opened = self.opened.lock().clone();
        let Err(displaced) = file_call(|| memory::check_in_place(&opened, &self.dir)) else { return Ok(()) };
        // One that has been deleted cannot come back, so an empty one may take its place.
        let parent = self.dir.parent().unwrap_or(&self.dir);
        if opened.metadata()?.nlink() > 0 || memory::check_in_place(&self.parent, parent).is_err() {
            return Err(displaced);
        }
        fs::create_dir_all(&self.dir)?;
        let new = File::open(&self.dir)?;
        if self.files_unchecked()?.next().is_some() || self.dir.join(PACKS_FOLDER).exists() {
            return Err(displaced);
        }
        self.parent.sync_all()?;
        *self.opened.lock() = new.into();
        Ok(())
    }

    /// Gives the file a second name, in a folder that only an operator empties.
    pub fn copy_aside(&self, folder: &str, name: &str) -> io::Result<()> {
        let (path, aside) = (self.path(folder, name), self.path(SET_ASIDE_FOLDER, name));
        self.make_folder_for(&aside)?;
        if fs::hard_link(&path, &aside).is_err_and(|error| error.kind() != io::ErrorKind::AlreadyExists) {
            self.copy(&path, &aside).map_err(io::Error::other)?;
        }
        [&*self.dir, &self.dir.join(SET_ASIDE_FOLDER)].into_iter().try_for_each(sync_dir)
    }

    /// For a file that lies in a pack, or on a file system without links.
    fn copy(&self, from: &Path, to: &Path) -> Result<()> {
        let (stored, mut copy, mut buffer) = (self.open_segment(from)?, self.create()?, vec![0; COPIED_BYTES]);
        let bytes = stored.fingerprint()?.bytes;
        for offset in (0..bytes).step_by(COPIED_BYTES) {
            let buffer = &mut buffer[..COPIED_BYTES.min((bytes - offset) as usize)];
            stored.read_exact_at(buffer, offset)?;
            copy.write_all(buffer)?;
        }
        copy.sync()?;
        copy.rename(to)
    }

    /// Deletes it from the directory that was opened, wherever that is now.
    pub fn remove(&self, folder: &str, name: &str) -> io::Result<()> {
        let opened = self.opened.lock().clone();
        let was_packed = self.packs.remove(&self.path(folder, name));
        match unlinkat(&*opened, &Path::new(folder).join(name), UnlinkatFlags::NoRemoveDir) {
            Err(nix::Error::ENOENT) if was_packed => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// Opens a segment that should be there. A missing one is damage.
    pub fn open_segment(&self, path: &Path) -> Result<StoredFile> {
        self.packs.open_segment(path)
    }

    /// Lets a segment that has no file be opened all the same, for as long as any handle on it lives. None if the bytes
    /// are not the `expected` ones.
    pub fn keep_in_memory(
        &self,
        path: PathBuf,
        bytes: Vec<u8>,
        expected: Fingerprint,
        room: memory::Reservation,
    ) -> Option<StoredFile> {
        let segment = Arc::new(crate::stored_file::InMemory { bytes, _reservation: Some(room) });
        let file = StoredFile::sharing(segment.clone());
        (file.fingerprint().ok()? == expected).then(|| self.packs.keep_in_memory(path, &segment))?;
        Some(file)
    }

    /// Finds the segments in packs that have been put back since the start.
    pub fn look_for_packs(&self) {
        self.packs.look_again()
    }

    /// The segment's length, if it is there.
    pub fn stored_bytes(&self, path: &Path) -> Option<u64> {
        self.packs.stored_bytes(path)
    }

    /// Makes sure that the name of a file that was once given to `NewFile::persist` survives a loss of power.
    pub async fn sync_name(&self, path: PathBuf) -> Result<()> {
        if self.packs.has(&path) {
            return Ok(());
        }
        Ok(memory::spawn_blocking(TheNode, move || sync_folders(&path)).await.map_err(Error::internal)??)
    }

    /// The same disk. Its small new files stay in memory until they are copied into a pack.
    pub fn for_packs(&self) -> Self {
        Self { is_for_packs: true, ..self.clone() }
    }

    pub fn create(&self) -> Result<NewFile> {
        let partial = (!self.is_for_packs).then(|| self.create_partial()).transpose()?;
        Ok(NewFile::new(self.clone(), partial))
    }

    pub(crate) fn create_partial(&self) -> io::Result<(File, PathBuf)> {
        self.check_in_place()?;
        let path = self.path(PARTIAL_FOLDER, &self.next_partial.fetch_add(1, Relaxed).to_string());
        let file = file_call(|| match File::create_new(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                fs::create_dir_all(self.dir.join(PARTIAL_FOLDER))?;
                sync_dir(&self.dir)?;
                File::create_new(&path)
            }
            created => created,
        });
        Ok((file?, path))
    }

    /// Fails with `DISK_FULL` unless so many more bytes of segments would fit.
    pub fn check_room(&self, bytes: u64) -> Result<()> {
        Ok(self.space()?.check_for_segment(bytes)?)
    }

    /// It grows by all that is written to new files, or is refused for lack of room.
    pub fn wanted_bytes(&self) -> u64 {
        self.wanted_bytes.load(Relaxed)
    }

    /// For bytes that are about to be written.
    pub(crate) fn check_space(&self, bytes: u64) -> io::Result<()> {
        self.wanted_bytes.fetch_add(bytes, Relaxed);
        self.space()?.check_for_segment(bytes)
    }

    pub fn space(&self) -> io::Result<DiskSpace> {
        file_call(|| DiskSpace::of(&self.dir))
    }

    /// For a small file that is no segment.
    pub fn note_path(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    /// Writes a byte and waits until it is on the disk. It overwrites the last one, so the file system's journal is spared.
    /// It also makes a new file, without waiting for that, since a disk that can make none keeps no replica up to date.
    pub fn probe(&self) -> Result<()> {
        self.check_in_place()?;
        let new = self.create();
        let file = File::options().create(true).truncate(false).write(true).open(self.dir.join(PROBE_FILE))?;
        (&file).write_all(b"?").and_then(|()| file.sync_data())?;
        let mut new = new?;
        let failed_folder = self.failed_folder.lock().take();
        let Some(path) = failed_folder.map(|folder| folder.join(PROBE_FILE)) else { return Ok(new.write_all(b"?")?) };
        new.rename(&path)?;
        Ok(fs::remove_file(path)?)
    }

    /// Syncs a new file of one byte. Like a segment, and unlike `probe`, that waits for the file system's journal.
    pub fn probe_journal(&self) -> Result<()> {
        self.check_in_place()?;
        let path = self.path(PARTIAL_FOLDER, PROBE_FILE);
        let mut file = File::create(&path)?;
        let synced = file.write_all(b"?").and_then(|()| file.sync_all());
        Ok(synced.and(fs::remove_file(path))?)
    }

    /// It grows for as long as the files that were given to `NewFile::persist` get nearer to being durable.
    pub fn finished_syncs(&self) -> u64 {
        self.syncs.lock().finished()
    }

    /// The syncs that wait for a thread, numbered in the order in which they will begin.
    pub fn queued_syncs(&self) -> Range<u64> {
        self.syncs.lock().waiting()
    }

    /// Gives the file its name by way of the queue that `push` chooses, and waits until it is durable.
    pub(crate) async fn persist(
        self,
        push: fn(&mut SyncQueue<NewFile>, NewFile, PathBuf, Waiter, usize) -> bool,
        file: NewFile,
        path: PathBuf,
    ) -> Result<()> {
        let ((waiter, outcome), packs) = (oneshot::channel(), self.packs.clone());
        let replaces_record = packs.has(&path);
        let most_threads = Handle::current().metrics().num_workers() + SPARE_SYNC_THREADS;
        if push(&mut self.syncs.lock(), file, path.clone(), waiter, most_threads) {
            memory::spawn_blocking(TheNode, move || self.sync_until_idle());
        }
        outcome.await.map_err(Error::internal)??;
        // The record may be damaged, and would hide the new file. It may also be the only durable copy until now.
        let remove = move || path.exists() && packs.remove(&path);
        if replaces_record {
            memory::spawn_blocking(TheNode, remove).await.map_err(Error::internal)?;
        }
        Ok(())
    }

    /// Gives a partial file its name, without waiting for the disk.
    pub(crate) fn link(&self, partial: &Path, path: &Path) -> io::Result<()> {
        // Linux renames between directories under one lock for the whole file system, and holds it while it waits for the
        // disk. A link locks only its folder. But it replaces no damaged file, and some file systems have no links.
        let linked = file_call(|| {
            self.make_folder_for(path)?;
            fs::hard_link(partial, path).or_else(|_| fs::rename(partial, path))
        });
        linked.inspect_err(|_| *self.failed_folder.lock() = path.parent().map(Path::to_path_buf))
    }

    fn sync_until_idle(&self) {
        let next = || self.syncs.lock().next_job();
        while let Some(job) = next() {
            match job {
                // Its write has been given up, or has gone around this node.
                Job::File(.., waiter) if waiter.is_closed() => {}
                Job::File(mut file, path, waiter) => {
                    let named = file.sync().map_err(Error::from).and_then(|()| file.rename(&path));
                    self.syncs.lock().file_synced(path.parent().unwrap_or(&self.dir), waiter, named);
                }
                Job::Folder(folder, waiters) => {
                    let synced = self.sync_folder(&folder);
                    self.syncs.lock().folder_synced(waiters, synced);
                }
                Job::Pack(files) => self.pack(files),
            }
        }
    }

    fn pack(&self, files: Vec<(NewFile, PathBuf, Waiter)>) {
        let (mut packed, mut waiters) = (Vec::<(NewFile, PathBuf)>::new(), Vec::new());
        for (file, path, waiter) in files.into_iter().filter(|(.., waiter)| !waiter.is_closed()) {
            if self.packs.takes(&path, file.bytes()) && packed.iter().all(|(_, other)| *other != path) {
                packed.push((file, path));
                waiters.push(waiter);
            } else {
                self.syncs.lock().push_job(Job::File(file, path, waiter));
            }
        }
        let folder = self.dir.join(PACKS_FOLDER);
        let held_bytes = packed.iter().map(|(file, _)| file.held_bytes() as u64).sum();
        // Each file goes as soon as it is copied, so the disk needs no room for all of them twice.
        let segments = packed.into_iter().map(|(file, path)| Ok((path, file.reader()?, file.bytes())));
        let make_durable = |is_new| if is_new { self.sync_folder(&folder) } else { Ok(self.check_in_place()?) };
        let append = || {
            self.check_in_place()?;
            file_call(|| self.make_folder_for(&folder.join(PROBE_FILE)))?;
            self.packs.append(segments, make_durable)
        };
        let room = if held_bytes > 0 { self.check_space(held_bytes).map_err(Into::into) } else { Ok(()) };
        let outcome = match room {
            Ok(()) if !waiters.is_empty() => {
                append().inspect_err(|_| *self.failed_folder.lock() = Some(folder.clone()))
            }
            room => room,
        };
        self.syncs.lock().pack_synced(waiters, outcome);
    }

    fn sync_folder(&self, folder: &Path) -> Result<()> {
        sync_call(|| sync_dir(folder))?;
        let made = *self.folders_made.lock();
        if self.folders_synced.load(Relaxed) < made {
            sync_call(|| sync_dir(&self.dir))?;
            self.folders_synced.fetch_max(made, Relaxed);
        }
        Ok(self.check_in_place()?)
    }

    fn make_folder_for(&self, file: &Path) -> io::Result<()> {
        let Some(folder) = file.parent().filter(|folder| !folder.is_dir()) else { return Ok(()) };
        let mut made = self.folders_made.lock();
        *made += 1;
        fs::create_dir_all(folder)
    }

    /// The folder and name of every whole file. They are read as they are taken, since there may be very many.
    pub fn files(&self) -> Result<impl Iterator<Item = io::Result<(String, String)>>> {
        self.check_in_place()?;
        Ok(self.files_unchecked()?.chain(self.packs.names().into_iter().map(Ok)))
    }

    fn files_unchecked(&self) -> io::Result<impl Iterator<Item = io::Result<(String, String)>>> {
        let name = |entry: &fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        let open = move |folder: io::Result<fs::DirEntry>| {
            let folder = folder?;
            let has_whole_files = folder.file_name() != PARTIAL_FOLDER
                && folder.file_name() != PACKS_FOLDER
                && folder.file_name() != SET_ASIDE_FOLDER
                && folder.file_type()?.is_dir();
            let files = has_whole_files.then(|| fs::read_dir(folder.path())).transpose()?.into_iter().flatten();
            io::Result::Ok(files.map_ok(move |file| (name(&folder), name(&file))))
        };
        Ok(fs::read_dir(&self.dir)?.map(open).flatten_ok().map(|file| file?))
    }
}

/// The error that another copy of the file can cure.
pub fn damaged(path: &Path, why: impl fmt::Display) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, format!("segment {} is damaged: {why}", path.display()))
}

/// The folder may be new, and whoever made it may not have synced the directory above it yet.
fn sync_folders(file: &Path) -> io::Result<()> {
    file.ancestors().skip(1).take(2).try_for_each(|dir| sync_call(|| sync_dir(dir)))
}

fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}
