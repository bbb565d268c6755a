//! What a process leaves for the next one in its directory: the latest incarnation and version that it knew of.
//!
//! The file is written in place and never synced, and a node runs on if it cannot be written. No commit rests on it. It
//! spares the next process from being fenced by its own past, and lets it notice that the voters have lost commits.
//! A copy among the segments does the latter if the catalog's folder alone is put back to an earlier state.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use model::Incarnation;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{HistoryMark, identity::Badge};

const FILE: &str = "memo";

/// Always the same length, within one sector, so that a write replaces all of it.
const BODY_BYTES: usize = 124;

pub struct MemoFile {
    path: PathBuf,
    copy: Option<Box<MemoFile>>,
    badge: Badge,
    /// Opened by the first write, with what was written last.
    written: Mutex<Option<(File, Memo)>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memo {
    pub incarnation: Incarnation,
    pub seen: HistoryMark,
}

impl MemoFile {
    pub fn new(dir: &Path, dir_of_copy: Option<&Path>, badge: Badge) -> Self {
        let copy = dir_of_copy.map(|dir| Box::new(Self::new(dir, None, badge)));
        Self { path: dir.join(FILE), copy, badge, written: Mutex::default() }
    }

    /// One that is torn, or another node's, says nothing. To remove the file is to give up what it and its copy say.
    pub fn read(&self) -> io::Result<Memo> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Memo::default()),
            bytes => bytes?,
        };
        let checked = bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body) == u32::from_le_bytes(**sum));
        let decoded = checked.and_then(|(body, _)| model::decode::<(Badge, Memo)>(body).ok());
        let memo = decoded.filter(|(badge, _)| *badge == self.badge).map(|(_, memo)| memo).unwrap_or_default();
        let copy = self.copy.as_ref().map(|copy| copy.read()).transpose()?.unwrap_or_default();
        Ok(if copy.seen.version > memo.seen.version { Memo { seen: copy.seen, ..memo } } else { memo })
    }

    /// `latest` is asked under the lock, so that a write that was overtaken does not undo the later one.
    pub fn write(&self, latest: &dyn Fn() -> Memo) -> io::Result<()> {
        let mut written = self.written.lock();
        let (file, last) = match &mut *written {
            Some(open) => open,
            None => {
                let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
                written.insert((file, Memo::default()))
            }
        };
        let memo = latest();
        if memo != *last {
            let mut bytes = model::encode(&(self.badge, memo)).to_vec();
            bytes.resize(BODY_BYTES, 0);
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            file.write_all_at(&bytes, 0)?;
            *last = memo;
        }
        self.copy.as_ref().map_or(Ok(()), |copy| copy.write(latest))
    }
}
