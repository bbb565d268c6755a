//! Files on this machine. The library that reaches S3 could read these too, but its listings pass over links to nowhere
//! and names like `store#12` without a word, and it cannot open such names.

use std::{
    collections::BTreeSet,
    fs::{self, Metadata},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;

/// Begins the name of a file that is still being written.
const UNFINISHED: &str = ".shardline-unfinished-";

/// As in Linux.
const MOST_LINKS: usize = 40;

/// By custom, such a file or folder is not data. A partition is, whatever its column is called.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || name.starts_with('_') && !name.contains('=')
}

/// The files in the folder and below it, by their paths below it. It follows links, and fails on whatever it cannot read.
/// Of hidden names it enters only the folders in `also`. It adds the others to `hidden`, each folder with a last `/`.
pub fn walk(folder: &Path, also: &[&str], hidden: &mut Vec<String>) -> Result<Vec<(PathBuf, Metadata)>> {
    let (mut files, mut unvisited) = (Vec::new(), vec![(PathBuf::new(), Vec::new())]);
    while let Some((below, mut above)) = unvisited.pop() {
        let here = folder.join(&below);
        let unlisted = || format!("cannot list {}", here.display());
        let identity = fs::metadata(&here).map(|it| (it.dev(), it.ino())).with_context(unlisted)?;
        ensure!(!above.contains(&identity), "{} is a link to a folder that holds it", here.display());
        above.push(identity);
        for entry in fs::read_dir(&here).with_context(unlisted)? {
            let name = entry.with_context(unlisted)?.file_name();
            let (path, shown) = (here.join(&name), name.to_string_lossy());
            if is_hidden(&shown) && !also.contains(&&*shown) {
                hidden.push(format!("{}{}", below.join(&name).display(), if path.is_dir() { "/" } else { "" }));
                continue;
            }
            match fs::metadata(&path).with_context(|| format!("cannot read {}", path.display()))? {
                found if found.is_dir() => unvisited.push((below.join(name), above.clone())),
                found if found.is_file() => files.push((below.join(name), found)),
                _ => bail!("{} is not a regular file", path.display()),
            }
        }
    }
    Ok(files)
}

/// Whether it holds nothing but folders, and files that were never finished.
pub fn is_empty(folder: &Path) -> io::Result<bool> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(true),
        entries => entries?,
    };
    for entry in entries {
        let entry = entry?;
        let is_nothing = match entry.file_type()?.is_dir() {
            true => is_empty(&entry.path())?,
            false => entry.file_name().to_string_lossy().starts_with(UNFINISHED),
        };
        if !is_nothing {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Without `..` or links, as far as it exists.
pub fn resolved(path: &Path) -> PathBuf {
    fs::canonicalize(path).unwrap_or_else(|_| match path.parent().zip(path.file_name()) {
        Some((parent, name)) => resolved(parent).join(name),
        None => path.into(),
    })
}

/// Where the path ends, and where each link on its way lies.
pub fn stations(path: &Path) -> BTreeSet<PathBuf> {
    let (mut stations, mut unvisited) = (BTreeSet::from([resolved(path)]), vec![path.to_owned()]);
    while let Some(path) = unvisited.pop().filter(|_| stations.len() <= MOST_LINKS) {
        for link in path.ancestors() {
            if let (Ok(target), Some(parent), Some(name)) = (fs::read_link(link), link.parent(), link.file_name())
                && stations.insert(resolved(parent).join(name))
            {
                unvisited.push(parent.join(target));
            }
        }
    }
    stations
}

/// It changes when the file is written to or replaced.
pub fn tag(file: &Metadata) -> String {
    format!("{}-{}.{}-{}", file.ino(), file.mtime(), file.mtime_nsec(), file.len())
}

pub fn read(path: &Path, expected_tag: Option<&str>, range: Range<u64>) -> io::Result<Bytes> {
    let file = fs::File::open(path)?;
    let found = file.metadata()?;
    if expected_tag != Some(&tag(&found)) {
        return Err(io::Error::other("the file has changed while it was read"));
    } else if range.start > range.end || range.end > found.len() {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map(|()| bytes.into())
}

/// A file under a hidden name of its own, which goes when this is dropped.
pub struct Unfinished {
    path: PathBuf,
    destination: PathBuf,
}

impl Unfinished {
    pub fn beside(destination: PathBuf) -> io::Result<(Self, fs::File)> {
        destination.parent().map_or(Ok(()), fs::create_dir_all)?;
        let nanos = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        Self::create(destination, format_args!("{}-{nanos}", std::process::id()))
    }

    fn create(destination: PathBuf, suffix: std::fmt::Arguments) -> io::Result<(Self, fs::File)> {
        let path = destination.with_file_name(format!("{UNFINISHED}{suffix}"));
        let file = fs::File::create_new(&path)?;
        Ok((Self { path, destination }, file))
    }

    /// Gives it its name durably, unless the name is taken. After an error no file of ours has the name.
    pub fn finish(&self) -> io::Result<()> {
        let Self { path, destination } = self;
        fs::hard_link(path, destination).or_else(|_| self.rename_if_free())?;
        fs::remove_file(path).ok();
        sync_folders(destination).inspect_err(|_| drop(fs::remove_file(destination)))
    }

    /// For file systems without hard links. A hidden file keeps rivals out between the look and the renaming.
    fn rename_if_free(&self) -> io::Result<()> {
        let name = self.destination.file_name().unwrap_or_default().display();
        let _lock = Self::create(self.destination.clone(), format_args!("{name}.lock"))?;
        if self.destination.symlink_metadata().is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        fs::rename(&self.path, &self.destination)
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

pub fn delete(file: &Path) -> io::Result<()> {
    fs::remove_file(file).and_then(|()| sync_folders(file))
}

/// Any of the folders above may be new. One that we cannot open is not.
fn sync_folders(file: &Path) -> io::Result<()> {
    file.ancestors().skip(1).map_while(|folder| fs::File::open(folder).ok()).try_for_each(|folder| {
        folder.sync_all().or_else(|error| match error.kind() {
            ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        })
    })
}
