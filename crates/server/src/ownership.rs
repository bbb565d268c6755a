//! A node deletes the segments that its catalog does not list. So it must never run on another's.

use std::{
    convert::Infallible,
    fmt::Display,
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use memory::TheNode;
use model::{Error, Result, SqlState};
use timeouts::PROBE_EVERY;

/// Among the folders of segments. It has one line, which names the cluster and the node.
const FILE: &str = "owner";

/// Fails, having changed nothing, if there are segments that are not those of the node whose identity is beside them.
pub fn check(catalog_dir: &Path, segments_dir: &Path) -> Result<()> {
    let (node, path) = (catalog::owner_of(catalog_dir)?, segments_dir.join(FILE));
    let owner = if_found(fs::read(&path))?.map(|line| String::from_utf8_lossy(&line).trim().to_owned());
    if node.is_some() && node == owner || !has_segments(segments_dir)? {
        return Ok(());
    }
    let (segments, catalog) = (segments_dir.display(), catalog_dir.display());
    let owner = owner.unwrap_or_else(|| "an unknown node".into());
    let (message, hint) = match node {
        None => (
            format!("{segments} has the segments of {owner}, but {catalog} has no identity"),
            "Put that node's catalog folder back.".into(),
        ),
        Some(node) => (
            format!("{segments} has the segments of {owner}, but {catalog} is that of {node}"),
            format!(
                "Put the folders of one node together. If only {} is damaged, write `{node}` to it.",
                path.display()
            ),
        ),
    };
    Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_detail("Nothing was changed. The segments may be the last replicas of a table.")
        .with_hint(format!("{hint} To add a new node, give it an empty directory.")))
}

/// Links or mounts can give two nodes one folder. While it has no segments both pass `check`, and each would delete the other's.
pub fn lock(segments_dir: &Path) -> Result<File> {
    let failed =
        |why: &dyn Display| Error::new(SqlState::IO_ERROR, format!("cannot use {}: {why}", segments_dir.display()));
    let dir =
        fs::create_dir_all(segments_dir).and_then(|()| File::open(segments_dir)).map_err(|error| failed(&error))?;
    match dir.try_lock() {
        Err(TryLockError::WouldBlock) => Err(failed(&"another node is running in it")),
        // NFS cannot lock a directory.
        Ok(()) | Err(TryLockError::Error(_)) => Ok(dir),
    }
}

/// Call it after `check`, and before the first segment is written.
pub fn claim(catalog_dir: &Path, segments_dir: &Path) -> Result<()> {
    // Without segments it is written again, since an earlier process may have failed to sync it.
    if has_segments(segments_dir)? {
        return Ok(());
    }
    fs::create_dir_all(segments_dir)?;
    write(catalog_dir, segments_dir)
}

/// A running node whose folders vanish fetches its segments again, and must be able to start on those.
pub async fn keep_claim(catalog_dir: PathBuf, segments_dir: PathBuf) -> Infallible {
    loop {
        tokio::time::sleep(PROBE_EVERY).await;
        let (catalog_dir, segments_dir) = (catalog_dir.clone(), segments_dir.clone());
        let renew = move || match segments_dir.join(FILE).metadata() {
            Ok(found) if found.len() > 0 => Ok(()),
            _ => write(&catalog_dir, &segments_dir),
        };
        let _ = memory::spawn_blocking(TheNode, renew).await;
    }
}

fn write(catalog_dir: &Path, segments_dir: &Path) -> Result<()> {
    let node = catalog::owner_of(catalog_dir)?.ok_or_else(|| Error::internal("the node's identity is gone"))?;
    let path = segments_dir.join(FILE);
    // In place, so that a node whose disk is full can start again.
    let (mut file, line) = (File::options().write(true).create(true).truncate(false).open(path)?, format!("{node}\n"));
    file.write_all(line.as_bytes())?;
    file.set_len(line.len() as u64)?;
    file.sync_all()?;
    Ok(File::open(segments_dir)?.sync_all()?)
}

fn has_segments(dir: &Path) -> io::Result<bool> {
    for folder in if_found(fs::read_dir(dir))?.into_iter().flatten() {
        let folder = folder?;
        // The folder may be the root of a file system.
        if folder.file_type()?.is_dir()
            && folder.file_name() != "lost+found"
            && fs::read_dir(folder.path())?.next().transpose()?.is_some()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
