//! What keeps a node within a location that an admin has declared.
//!
//! A path is checked as text first (`DeclaredLocation::below`). In a folder, each step down is then opened without following
//! links. In S3, the node uses the location's endpoint and credentials and no others, and follows no redirect.

use std::{
    fs, io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use model::{Error, SqlState, files::DeclaredLocation};
use nix::{
    errno::Errno,
    fcntl::{OFlag, openat},
    sys::stat::{Mode, mkdirat},
};
use parking_lot::Mutex;

use crate::{Location, Place, local, s3_client};

static DATA_DIRECTORIES: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Through these, a process can read its own memory and its open files.
const SYSTEM_FOLDERS: [&str; 2] = ["/proc", "/sys"];

pub struct Fence {
    pub url: String,
    /// Where the folder really is. None in S3.
    pub root: Option<PathBuf>,
    /// A longer listing would not fit in the node's memory.
    pub most_files: usize,
}

/// No location may hold this directory of the node, or lie within it.
pub fn keep_out_of(directory: &Path) {
    DATA_DIRECTORIES.lock().push(local::resolved(directory));
}

impl Location {
    /// The location's own folder. This blocks.
    pub(crate) fn declared(declared: &DeclaredLocation, most_files: usize) -> Result<Self> {
        let (place, root) = match declared.url.strip_prefix("s3://") {
            Some(rest) => {
                let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
                let store = s3_client::declared(bucket, &crate::sealed::opened(declared)?)?;
                (Place::S3(store, object_store::path::Path::parse(key)?), None)
            }
            None => {
                let root = fs::canonicalize(&declared.url).with_context(|| format!("cannot read {}", declared.url))?;
                let overlaps = |own: &Path| own.starts_with(&root) || root.starts_with(own);
                if DATA_DIRECTORIES.lock().iter().map(AsRef::as_ref).chain(SYSTEM_FOLDERS.map(Path::new)).any(overlaps)
                {
                    let message = format!("the location \"{}\" would reach a node's own files", declared.name);
                    bail!(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
                }
                (Place::Local(root.clone()), Some(root))
            }
        };
        let fence = Some(Arc::new(Fence { url: declared.url.clone(), root, most_files }));
        Ok(Self { place, shown: declared.url.clone(), is_folder: false, fence })
    }

    /// What a statement names, in the location whose own folder this is.
    pub(crate) fn named(&self, declared: &DeclaredLocation, path: &str) -> Result<Self> {
        let found = match declared.below(path).with_context(|| format!("{path} is not in {self}"))? {
            "" => self.clone(),
            below => self.join(below)?,
        };
        Ok(Self { is_folder: path.ends_with('/') || path == declared.url && declared.is_in_s3(), ..found })
    }
}

impl Fence {
    pub fn check_count(&self, files: usize) -> Result<()> {
        if files > self.most_files {
            let message = format!("a statement on this node can list at most {} files", self.most_files);
            let error = Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
            bail!(crate::explained(error.with_hint("Name a folder further down, or give the nodes more memory.")));
        }
        crate::blocking::check()
    }
}

/// Opens a file or a folder for reading. Below `root`, if there is one, it follows no link.
pub fn open(root: Option<&Path>, path: &Path) -> io::Result<fs::File> {
    match root {
        // Or opening a pipe would wait for its writer.
        Some(root) => open_below(root, path, OFlag::O_RDONLY | OFlag::O_NONBLOCK),
        None => fs::File::open(path),
    }
}

pub fn metadata(root: Option<&Path>, path: &Path) -> io::Result<fs::Metadata> {
    if root.is_some() { open(root, path)?.metadata() } else { fs::metadata(path) }
}

/// As `open`, for a new file. It makes the folders above it.
pub fn create(root: Option<&Path>, path: &Path) -> io::Result<fs::File> {
    match root {
        Some(root) => open_below(root, path, OFlag::O_WRONLY | OFlag::O_CREAT | OFlag::O_EXCL),
        None => path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::File::create_new(path)),
    }
}

/// Each step starts from the open folder before it, so a link that appears meanwhile leads nowhere either.
fn open_below(root: &Path, path: &Path, last_flags: OFlag) -> io::Result<fs::File> {
    let mut steps = path.strip_prefix(root).map_err(io::Error::other)?.iter().peekable();
    let mut here = OwnedFd::from(fs::File::open(root)?);
    while let Some(step) = steps.next() {
        let is_last = steps.peek().is_none();
        if !is_last && last_flags.contains(OFlag::O_CREAT) {
            match mkdirat(&here, step, Mode::from_bits_truncate(0o777)) {
                Ok(()) | Err(Errno::EEXIST) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let flags = if is_last { last_flags } else { OFlag::O_RDONLY | OFlag::O_NONBLOCK };
        here = match openat(&here, step, flags | OFlag::O_NOFOLLOW | OFlag::O_CLOEXEC, Mode::from_bits_truncate(0o666))
        {
            Err(Errno::ELOOP) => return Err(io::Error::other("it is reached through a link, and nodes follow none")),
            opened => opened?,
        };
    }
    Ok(here.into())
}
