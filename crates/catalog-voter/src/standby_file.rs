//! The file in which a standby keeps its copy of the catalog: a header, and frames that each have a checksum.
//!
//! It gets its name only once it has the whole state. From then on, whatever comes before a torn or damaged frame is a
//! state that the catalog once had.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Read, Write},
    path::{Path, PathBuf},
    time::SystemTime,
};

use catalog_copy::identity::sync_parent;
use catalog_state::state::rows::decode;
use model::format::CATALOG;
use serde::{Deserialize, Serialize};

use crate::{
    machine::Piece,
    raft::{LogEntry, LogId, Progress},
};

pub const FILE: &str = "standby";
const UNFINISHED_FILE: &str = "standby.new";

/// The copy begins anew once its entries take more room than its state, and than this.
const LEAST_LOG_BYTES: usize = 32 << 20;

#[derive(Serialize, Deserialize)]
pub enum Frame {
    /// The first. All `Rows` together are the state as of this entry.
    State(Progress),
    Rows(Piece),
    /// Committed ones, without a gap.
    Entries(Vec<LogEntry>),
    /// The frames so far have all rows, and every commit that was acknowledged before this time on the standby's clock.
    /// It is for the operator, and nothing else rests on it.
    Complete {
        unix_ms: u64,
    },
}

impl Frame {
    pub fn now() -> Self {
        Self::Complete { unix_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64 }
    }
}

pub struct StandbyFile {
    file: File,
    dir: PathBuf,
    has_its_name: bool,
    last_entry: Option<LogId>,
    state_bytes: usize,
    log_bytes: usize,
}

impl StandbyFile {
    /// An earlier copy stays until the first `commit`.
    pub fn create(dir: &Path) -> io::Result<Self> {
        let mut file = File::create(dir.join(UNFINISHED_FILE))?;
        file.write_all(CATALOG.header().as_bytes())?;
        Ok(Self { file, dir: dir.into(), has_its_name: false, last_entry: None, state_bytes: 0, log_bytes: 0 })
    }

    pub fn last_entry(&self) -> Option<LogId> {
        self.last_entry
    }

    pub fn is_mostly_log(&self) -> bool {
        self.log_bytes > self.state_bytes.max(LEAST_LOG_BYTES)
    }

    pub fn append(&mut self, frame: &Frame) -> io::Result<()> {
        let bytes = model::encode(frame);
        let head = [bytes.len() as u32, crc32fast::hash(&bytes)].map(u32::to_le_bytes);
        self.file.write_all(&[head.as_flattened(), &bytes].concat())?;
        match frame {
            Frame::State(progress) => self.last_entry = progress.last_log_id,
            Frame::Rows(_) => self.state_bytes += bytes.len(),
            Frame::Entries(entries) => {
                self.last_entry = entries.last().map(|entry| entry.log_id).or(self.last_entry);
                self.log_bytes += bytes.len();
            }
            Frame::Complete { .. } => {}
        }
        Ok(())
    }

    pub fn commit(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        let path = self.dir.join(FILE);
        if !std::mem::replace(&mut self.has_its_name, true) {
            fs::rename(self.dir.join(UNFINISHED_FILE), &path)?;
            sync_parent(&path)?;
        }
        memory::check_in_place(&self.file, &path)
    }
}

pub fn remove(dir: &Path) -> io::Result<()> {
    let _ = fs::remove_file(dir.join(UNFINISHED_FILE));
    fs::remove_file(dir.join(FILE))
}

/// The frames before the first that is torn or damaged.
pub fn read(file: File) -> io::Result<impl Iterator<Item = io::Result<Frame>>> {
    let (mut file, mut header) = (BufReader::new(file), Vec::new());
    file.by_ref().take(CATALOG.header().len() as u64 * 2).read_until(b'\n', &mut header)?;
    let version = CATALOG.split_header(&header).map(|(version, _)| version);
    CATALOG.check(version, "the standby's copy").map_err(io::Error::other)?;
    Ok(std::iter::from_fn(move || read_frame(&mut file).transpose()).fuse())
}

fn read_frame(file: &mut impl Read) -> io::Result<Option<Frame>> {
    let (mut head, mut bytes) = ([[0; 4]; 2], Vec::new());
    match file.read_exact(head.as_flattened_mut()) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        read => read?,
    }
    let [length, sum] = head.map(u32::from_le_bytes);
    file.take(length.into()).read_to_end(&mut bytes)?;
    (length > 0 && crc32fast::hash(&bytes) == sum).then(|| decode(&bytes)).transpose()
}
