//! The files of a snapshot, gathered within a limit of memory.

use anyhow::{Result, bail};
use model::{
    Error, SqlState,
    files::ListedFile,
    lake::{DataFile, LakeField, LakeTable, LakeVersion},
};

pub struct Snapshot {
    pub version: LakeVersion,
    pub columns: Vec<LakeField>,
    /// Each is one split so far. A table's files never change, so they have no tags.
    pub listed: Vec<ListedFile>,
    /// It has no `fields` yet.
    pub table: LakeTable,
    free_bytes: usize,
}

/// What an entry takes besides its encoded length: its structs, in lists that double.
const ENTRY_BYTES: usize = 512;

impl Snapshot {
    pub(crate) fn new(version: LakeVersion, most_bytes: usize) -> Self {
        Self { version, columns: Vec::new(), listed: Vec::new(), table: LakeTable::default(), free_bytes: most_bytes }
    }

    pub(crate) fn add(&mut self, path: String, bytes: u64, file: DataFile) -> Result<()> {
        self.charge(path.len() + 2 * model::encoded_len(&file))?;
        self.listed.push(ListedFile { path, below_bytes: 0, bytes, tag: String::new(), splits: 1 });
        self.table.files.push(file);
        Ok(())
    }

    /// For any entry that is kept until the listing ends.
    pub(crate) fn charge(&mut self, bytes: usize) -> Result<()> {
        let Some(left) = self.free_bytes.checked_sub(ENTRY_BYTES + bytes) else {
            let message = format!(
                "the table's list of files does not fit in this node's memory, after {} data files\nCompact the table, \
                 or give the nodes more memory.",
                self.listed.len()
            );
            bail!(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        };
        self.free_bytes = left;
        Ok(memory::check()?)
    }
}
