//! Files on this machine. The library that reaches S3 could read these too, but its listings pass over links to nowhere
//! and names like `store#12` without a word, and it cannot open such names.

use std::{
    collections::BTreeSet,
    fs::{self, Metadata},
    io::{self, ErrorKind, Read, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;

use crate::fence;

/// Begins the name of a file that is still being written.
const UNFINISHED: &str = ".shardline-unfinished-";

/// As in Linux.
const MOST_LINKS: usize = 40;

/// By custom, such a file or folder is not data. A partition is, whatever its column is called.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || name.starts_with('_') && !name.contains('=')
}

/// Gives `add` the files in the folder and below it, by their paths below it. It fails on whatever it cannot read, and on
/// a link if there is a `root`.
/// Of hidden names it enters only the folders in `also`. It adds the others to `hidden`, each folder with a last `/`.
pub fn walk(
    root: Option<&Path>,
    folder: &Path,
    also: &[&str],
    hidden: &mut Vec<String>,
    mut add: impl FnMut(PathBuf, Metadata) -> Result<()>,
) -> Result<()> {
    let mut unvisited = vec![(PathBuf::new(), Vec::new())];
    while let Some((below, mut above)) = unvisited.pop() {
        let here = folder.join(&below);
        let unlisted = || format!("cannot list {}", here.display());
        let identity = fence::metadata(root, &here).map(|it| (it.dev(), it.ino())).with_context(unlisted)?;
        ensure!(!above.contains(&identity), "{} is a link to a folder that holds it", here.display());
        above.push(identity);
        for entry in fs::read_dir(&here).with_context(unlisted)? {
            crate::blocking::check()?;
            let name = entry.with_context(unlisted)?.file_name();
            let (path, shown) = (here.join(&name), name.to_string_lossy());
            if is_hidden(&shown) && !also.contains(&&*shown) {
                hidden.push(format!("{}{}", below.join(&name).display(), if path.is_dir() { "/" } else { "" }));
                continue;
            }
            match fence::metadata(root, &path).with_context(|| format!("cannot read {}", path.display()))? {
                found if found.is_dir() => unvisited.push((below.join(name), above.clone())),
                found if found.is_file() => add(below.join(name), found)?,
                _ => bail!("{} is not a regular file", path.display()),
            }
        }
    }
    Ok(())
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
            false => is_unfinished(&entry.file_name().to_string_lossy()),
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

/// It changes when the file is written to or replaced. Its second half holds only on this machine: another may have its own
/// copy of the folder, or its own numbers for the files of a shared one.
pub fn tag(file: &Metadata) -> String {
    static MACHINE: LazyLock<u32> = LazyLock::new(|| {
        let (name, boot) =
            (nix::unistd::gethostname().unwrap_or_default(), fs::read("/proc/sys/kernel/random/boot_id"));
        xxhash_rust::xxh3::xxh3_64(&[name.as_encoded_bytes(), &boot.unwrap_or_default()].concat()) as u32
    });
    format!("{:x}.{:x}-{:x} {:x} {:x}", file.mtime(), file.mtime_nsec(), file.len(), *MACHINE, file.ino())
}

/// The part of a tag that all machines agree on.
pub fn shared_part(tag: &str) -> &str {
    tag.split(' ').next().unwrap_or(tag)
}

/// An empty tag stands for any.
pub fn read(root: Option<&Path>, path: &Path, expected_tag: &str, range: Range<u64>) -> io::Result<Bytes> {
    let (mut file, wanted) = (fence::open(root, path)?, range.end.saturating_sub(range.start));
    let mut bytes = Vec::with_capacity(wanted as usize);
    file.seek(SeekFrom::Start(range.start))?;
    (&file).take(wanted).read_to_end(&mut bytes)?;
    // A write changes the time before the bytes, so this covers all that was read.
    if !expected_tag.is_empty() {
        let (found, machine) = (tag(&file.metadata()?), |tag: &str| tag.split(' ').nth(1).map(String::from));
        let is_ours = machine(&found) == machine(expected_tag);
        if shared_part(&found) != shared_part(expected_tag) || is_ours && found != expected_tag {
            return Err(changed());
        }
    }
    if bytes.len() as u64 == wanted { Ok(bytes.into()) } else { Err(ErrorKind::UnexpectedEof.into()) }
}

pub const CHANGED: &str = "the file has changed while it was read";

pub fn changed() -> io::Error {
    io::Error::other(CHANGED)
}

pub fn is_unfinished(name: &str) -> bool {
    name.starts_with(UNFINISHED)
}

/// Removes what the attempts at one export have left in the folder, as far as it can.
pub fn remove_unfinished(folder: &Path, export: u64) {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    for entry in entries.filter(|it| it.file_name().to_string_lossy().starts_with(&format!("{UNFINISHED}{export:x}-")))
    {
        fs::remove_file(entry.path()).ok();
    }
}

/// A file under a hidden name of its own, which goes when this is dropped.
pub struct Unfinished {
    path: PathBuf,
    destination: PathBuf,
}

impl Unfinished {
    /// `root` is as in `fence::open`.
    pub fn beside(root: Option<&Path>, destination: PathBuf, export: u64) -> io::Result<(Self, fs::File)> {
        Self::create(root, destination, &format!("{export:x}-{:x}", rand::random::<u64>()))
    }

    fn create(root: Option<&Path>, destination: PathBuf, suffix: &str) -> io::Result<(Self, fs::File)> {
        let path = destination.with_file_name(format!("{UNFINISHED}{suffix}"));
        let file = fence::create(root, &path)?;
        Ok((Self { path, destination }, file))
    }

    /// Gives its hidden name, and leaves the file to whoever calls `take_over`.
    pub fn hand_over(mut self) -> String {
        std::mem::take(&mut self.path).file_name().unwrap_or_default().to_string_lossy().into()
    }

    pub fn take_over(destination: PathBuf, hidden_name: &str) -> Self {
        Self { path: destination.with_file_name(hidden_name), destination }
    }

    /// Gives it its name durably, unless the name is taken. After an error no file of ours has the name.
    pub fn finish(&self) -> io::Result<()> {
        let Self { path, destination } = self;
        fs::hard_link(path, destination).or_else(|_| self.rename_if_free())?;
        fs::remove_file(path).ok();
        sync_folders(destination).inspect_err(|_| drop(fs::remove_file(destination)))
    }

    /// Gives it its name in the place of any other file.
    pub fn replace(self) -> io::Result<()> {
        fs::rename(&self.path, &self.destination)
    }

    /// For file systems without hard links. A hidden file keeps rivals out between the look and the renaming.
    fn rename_if_free(&self) -> io::Result<()> {
        let name = self.destination.file_name().unwrap_or_default().display();
        let _lock = Self::create(None, self.destination.clone(), &format!("{name}.lock"))?;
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
