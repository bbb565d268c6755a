//! What both of a voter's files are read, written and synced through.

use std::{
    error, fmt,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use memory::sync_call;

/// Is called with the file's path before each sync. Tests use it to slow a sync down, to fail it, or to look at the disk.
pub type BeforeSync = Arc<dyn Fn(&Path) -> io::Result<()> + Send + Sync>;

/// An open file whose calls the node's health monitor can see.
pub struct WatchedFile {
    pub file: File,
    pub path: PathBuf,
    before_sync: BeforeSync,
}

impl WatchedFile {
    /// Makes the file if it is missing.
    pub fn open(path: &Path, before_sync: BeforeSync) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Self { file, path: path.into(), before_sync })
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    pub fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        sync_call(|| self.file.read_exact_at(out, offset)).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => error,
            _ => io::Error::other(Unreadable(error)),
        })
    }

    pub fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        sync_call(|| self.file.write_all_at(data, offset))
    }

    pub fn set_len(&self, len: u64) -> io::Result<()> {
        sync_call(|| self.file.set_len(len))
    }

    pub fn sync(&self) -> io::Result<()> {
        (self.before_sync)(&self.path)?;
        sync_call(|| self.file.sync_data())?;
        memory::check_in_place(&self.file, &self.path)
    }

    /// Sends a part of the file to the disk and waits for it, so that the next sync has less to do. It makes nothing
    /// durable. An error is that of a failed sync, and no later sync reports it again.
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "neither nix nor rustix has this call")]
    pub fn write_back(&self, range: Range<u64>) -> io::Result<()> {
        use std::os::fd::AsRawFd;
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let (start, length) = (range.start as i64, (range.end - range.start) as i64);
        // SAFETY: the call takes no pointer, and the descriptor is open.
        sync_call(|| match unsafe { libc::sync_file_range(self.file.as_raw_fd(), start, length, flags) } {
            0 => Ok(()),
            _ => match io::Error::last_os_error() {
                error if error.kind() == io::ErrorKind::Unsupported => Ok(()),
                error => Err(error),
            },
        })
    }

    #[cfg(not(target_os = "linux"))]
    pub fn write_back(&self, _: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}

impl fmt::Debug for WatchedFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(f)
    }
}

/// The error after which a voter's files are set aside.
pub fn damage(how: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, how.to_string())
}

/// The disk gave an error for a read of the file, as opposed to a write or a sync.
#[derive(Debug)]
pub struct Unreadable(io::Error);

impl fmt::Display for Unreadable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the file cannot be read: {}", self.0)
    }
}

impl error::Error for Unreadable {}
