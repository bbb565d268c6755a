//! What a process leaves for the next one in its directory: the latest incarnation and version that it knew of.
//!
//! The file is written in place and never synced, and a node runs on if it cannot be written. No commit rests on it. It
//! spares the next process from being fenced by its own past, and lets it notice that the voters have lost commits.
//! A copy among the segments does the latter if the catalog's folder alone is put back to an earlier state.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use memory::TheNode;
use model::Incarnation;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::{HistoryMark, identity::Badge};

const FILE: &str = "memo";

/// Always the same length, within one sector, so that a write replaces all of it.
const BODY_BYTES: usize = 124;

/// The two may be on different disks, so neither waits for the other.
pub struct Memos {
    original: MemoFile,
    copy: Option<MemoFile>,
}

#[derive(Clone)]
pub struct MemoFile {
    path: PathBuf,
    is_copy: bool,
    badge: Badge,
    /// Opened by the first write, with what was written last.
    written: Arc<Mutex<Option<(File, Memo)>>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memo {
    pub incarnation: Incarnation,
    pub seen: HistoryMark,
}

impl Memos {
    pub fn new(dir: &Path, dir_of_copy: Option<&Path>, badge: Badge) -> Self {
        let file = |dir: &Path, is_copy| MemoFile { path: dir.join(FILE), is_copy, badge, written: Arc::default() };
        Self { original: file(dir, false), copy: dir_of_copy.map(|dir| file(dir, true)) }
    }

    pub fn files(&self) -> impl Iterator<Item = &MemoFile> {
        std::iter::once(&self.original).chain(&self.copy)
    }

    /// To remove the original is to give up what it and its copy say.
    pub fn read(&self) -> io::Result<Memo> {
        let Some(memo) = self.original.read()? else { return Ok(Memo::default()) };
        let copy = self.copy.as_ref().map(MemoFile::read).transpose()?.flatten().unwrap_or_default();
        Ok(if copy.seen.version > memo.seen.version { Memo { seen: copy.seen, ..memo } } else { memo })
    }
}

impl MemoFile {
    /// None if there is no file. One that is torn, or another node's, says nothing.
    fn read(&self) -> io::Result<Option<Memo>> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        Ok(Some(decode(&bytes).filter(|(badge, _)| *badge == self.badge).map(|(_, memo)| memo).unwrap_or_default()))
    }

    /// One write at a time, so that a file that hangs takes up one thread. `latest` is asked in that turn, so that a
    /// write that was overtaken does not undo the later one.
    pub async fn write(&self, latest: impl FnOnce() -> Memo + Send + 'static) -> io::Result<()> {
        let (this, mut written) = (self.clone(), self.written.clone().lock_owned().await);
        memory::spawn_blocking(TheNode, move || this.write_in_turn(&mut written, latest)).await?
    }

    fn write_in_turn(&self, written: &mut Option<(File, Memo)>, latest: impl FnOnce() -> Memo) -> io::Result<()> {
        let open = || File::options().write(true).create(true).truncate(false).open(&self.path);
        let (file, last) = match written {
            Some(open) => open,
            None => written.insert((open()?, Memo::default())),
        };
        // The segments' folder may be deleted under a running node, which makes it again.
        if self.is_copy && file.metadata()?.nlink() == 0 {
            let found = fs::read(&self.path).ok().and_then(|bytes| decode(&bytes));
            if found.is_some_and(|(badge, _)| badge != self.badge) {
                return Err(io::Error::other(format!("{} is now another node's", self.path.display())));
            }
            (*file, *last) = (open()?, Memo::default());
        }
        let memo = latest();
        if memo != *last {
            let mut bytes = model::encode(&(self.badge, memo)).to_vec();
            bytes.resize(BODY_BYTES, 0);
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            file.write_all_at(&bytes, 0)?;
            *last = memo;
        }
        Ok(())
    }
}

fn decode(bytes: &[u8]) -> Option<(Badge, Memo)> {
    let checked = bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body) == u32::from_le_bytes(**sum));
    checked.and_then(|(body, _)| model::decode(body).ok())
}

#[cfg(test)]
mod tests {
    use model::{NodeId, Version};

    use super::*;

    #[tokio::test]
    async fn a_copy_that_was_deleted_is_written_again_but_not_over_another_nodes() {
        let dir = tempfile::tempdir().unwrap();
        let copy_of = |node| Memos::new(dir.path(), Some(dir.path()), Badge { cluster: 1, node: NodeId(node) }).copy;
        let [ours, theirs] = [1, 2].map(|node| copy_of(node).unwrap());
        let memo = || Memo { seen: HistoryMark { version: Version(7), digest: 7 }, ..Memo::default() };
        ours.write(memo).await.unwrap();
        fs::remove_file(&ours.path).unwrap();
        theirs.write(memo).await.unwrap();
        assert!(ours.write(memo).await.is_err());
        assert_eq!(theirs.read().unwrap(), Some(memo()));

        fs::remove_file(&ours.path).unwrap();
        ours.write(memo).await.unwrap();
        assert_eq!(ours.read().unwrap(), Some(memo()));
    }
}
