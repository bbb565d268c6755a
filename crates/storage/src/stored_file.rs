//! An open segment, which is a whole file, a part of a pack, or still in memory.

use std::{
    fs::{File, Metadata},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::Arc,
};

use memory::file_call;
use model::Result;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::{Fingerprint, damaged};

/// Enough to hide the cost of a system call.
const READ_BYTES: u64 = 64 << 10;

pub struct StoredFile {
    bytes_in: Place,
    start: u64,
    /// None if it ends with the file.
    bytes: Option<u64>,
    /// If it was taken at the opening.
    stamp: Option<Stamp>,
}

enum Place {
    File(Arc<File>),
    Memory(Arc<InMemory>),
}

pub(crate) struct InMemory {
    pub bytes: Vec<u8>,
    pub _reservation: Option<memory::Reservation>,
}

/// It changes when a file is replaced or written to.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Stamp {
    inode: u64,
    modified: (i64, i64),
}

impl Stamp {
    fn of(metadata: &Metadata) -> Self {
        Self { inode: metadata.ino(), modified: (metadata.mtime(), metadata.mtime_nsec()) }
    }
}

/// Opens a file that should be there. A missing file is damage, never an empty segment.
pub fn open_file(path: &Path) -> Result<StoredFile> {
    file_call(|| File::open(path)).map(StoredFile::whole).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => damaged(path, "the file is missing"),
        _ => error.into(),
    })
}

impl StoredFile {
    pub(crate) fn whole(file: File) -> Self {
        Self { bytes_in: Place::File(file.into()), start: 0, bytes: None, stamp: None }
    }

    /// Another reader of the same open file, unless that has been deleted or replaced.
    pub(crate) fn shared(&self) -> Option<Self> {
        let Place::File(file) = &self.bytes_in else { return None };
        let metadata = file_call(|| file.metadata()).ok().filter(|metadata| metadata.nlink() > 0)?;
        Some(Self { bytes_in: Place::File(file.clone()), stamp: Some(Stamp::of(&metadata)), ..*self })
    }

    pub(crate) fn in_memory(bytes: Vec<u8>) -> Self {
        Self::sharing(Arc::new(InMemory { bytes, _reservation: None }))
    }

    pub(crate) fn sharing(bytes: Arc<InMemory>) -> Self {
        Self { bytes_in: Place::Memory(bytes), start: 0, bytes: None, stamp: None }
    }

    pub(crate) fn part(self, start: u64, bytes: u64) -> Self {
        Self { start, bytes: Some(bytes), ..self }
    }

    pub(crate) fn stamp(&self) -> io::Result<Stamp> {
        let Place::File(file) = &self.bytes_in else { return Err(io::ErrorKind::Unsupported.into()) };
        self.stamp.map_or_else(|| Ok(Stamp::of(&file_call(|| file.metadata())?)), Ok)
    }

    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match &self.bytes_in {
            Place::File(file) => file.read_exact_at(buffer, self.start + offset),
            Place::Memory(it) => it.bytes.get(offset as usize..).unwrap_or_default().read_exact(buffer),
        }
    }

    /// Reads all of it, from the disk: the kernel's cache can stay sound long after the disk's copy has gone bad.
    pub fn fingerprint(&self) -> Result<Fingerprint> {
        let file = match &self.bytes_in {
            Place::File(file) => file,
            Place::Memory(it) => return Ok(Fingerprint { bytes: it.bytes.len() as u64, checksum: xxh3_64(&it.bytes) }),
        };
        // The kernel keeps whatever page, of any size, is not wholly within a range. So all of a pack's are dropped.
        #[cfg(target_os = "linux")]
        nix::fcntl::posix_fadvise(file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED)
            .map_err(io::Error::from)?;
        // Reading ahead would fetch the other segments again for each one that is checked.
        #[cfg(target_os = "linux")]
        if self.bytes.is_some() {
            nix::fcntl::posix_fadvise(file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_RANDOM)
                .map_err(io::Error::from)?;
        }
        let (mut buffer, mut hasher, mut bytes) = (vec![0; READ_BYTES as usize], Xxh3Default::new(), 0);
        loop {
            let wanted = self.bytes.map_or(READ_BYTES, |all| READ_BYTES.min(all - bytes)) as usize;
            match file_call(|| file.read_at(&mut buffer[..wanted], self.start + bytes))? {
                0 => return Ok(Fingerprint { bytes, checksum: hasher.digest() }),
                read => {
                    hasher.update(&buffer[..read]);
                    bytes += read as u64;
                }
            }
        }
    }
}
