//! The file under a voter's database. It believes nothing that it has not synced itself, and checks each page it reads.

use std::{
    error, fmt,
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use catalog_copy::page_sums::{PAGE_BYTES, PageSums};
use memory::sync_call;
use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

/// What is read at a time when all of the file is.
const STRETCH_BYTES: usize = 64 * PAGE_BYTES;

#[derive(Clone, Debug)]
pub struct CheckedFile(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    file: File,
    path: PathBuf,
    sums: PageSums,
    /// Held while the file changes. The scrub reads pages that redb may be writing.
    changing: Mutex<()>,
    has_failed: AtomicBool,
    sync_delay: Duration,
}

/// The disk gave an error for a read of the file, as opposed to a write or a sync.
#[derive(Debug)]
pub struct Unreadable(io::Error);

impl CheckedFile {
    /// After a failed sync, Linux keeps the pages in its cache and never tries to write them again. They read well until
    /// the cache is dropped, also in a later process. So all that the file has is written again, and synced.
    ///
    /// The checksums are those of the pages as they are found. redb then verifies the ones that are in use.
    pub fn open(path: &Path, sync_delay: Duration) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.try_lock()?;
        let (sums, changing, has_failed) = Default::default();
        let this = Shared { file, path: path.into(), sums, changing, has_failed, sync_delay };
        let (len, mut stretch) = (this.file.metadata()?.len(), Vec::new());
        for mut offset in (0..len).step_by(STRETCH_BYTES) {
            stretch.resize(STRETCH_BYTES.min((len - offset) as usize), 0);
            this.file.read_exact_at(&mut stretch, offset).map_err(|error| io::Error::other(Unreadable(error)))?;
            this.sums.record(offset, &stretch);
            for page in stretch.chunks(PAGE_BYTES) {
                // Holes stay holes, so this needs no room.
                if page != [0; PAGE_BYTES] {
                    this.file.write_all_at(page, offset)?;
                }
                offset += page.len() as u64;
            }
        }
        this.file.sync_data()?;
        Ok(Self(Arc::new(this)))
    }

    /// Whether a read has failed, or has found damage. The file must then be opened again.
    pub fn has_failed(&self) -> bool {
        self.0.has_failed.load(SeqCst)
    }

    /// Checks a stretch of the file, and gives the start of the next, if any.
    pub fn scrub(&self, offset: u64) -> io::Result<Option<u64>> {
        let _unchanged = self.0.changing.lock();
        let mut stretch = vec![0; STRETCH_BYTES.min(self.0.file.metadata()?.len().saturating_sub(offset) as usize)];
        self.read_checked(offset, &mut stretch)?;
        Ok((stretch.len() == STRETCH_BYTES).then_some(offset + STRETCH_BYTES as u64))
    }

    fn read_checked(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let read = sync_call(|| self.0.file.read_exact_at(out, offset)).and_then(|()| self.0.sums.check(offset, out));
        read.inspect_err(|_| self.0.has_failed.store(true, SeqCst))
    }
}

impl StorageBackend for CheckedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.file.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.read_checked(offset, out)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let _changing = self.0.changing.lock();
        self.0.sums.truncate(len);
        Ok(sync_call(|| self.0.file.set_len(len))?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if !self.0.sync_delay.is_zero() {
            std::thread::sleep(self.0.sync_delay);
        }
        sync_call(|| self.0.file.sync_data())?;
        Ok(memory::check_in_place(&self.0.file, &self.0.path)?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let _changing = self.0.changing.lock();
        self.0.sums.record(offset, data);
        Ok(sync_call(|| self.0.file.write_all_at(data, offset))?)
    }

    fn close(&self) -> Result<(), BackendError> {
        Ok(self.0.file.unlock()?)
    }
}

impl fmt::Display for Unreadable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the file cannot be read: {}", self.0)
    }
}

impl error::Error for Unreadable {}
