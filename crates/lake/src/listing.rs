//! The files of a snapshot, gathered within a limit of memory.

use anyhow::{Result, bail};
use model::{
    Error, SqlState,
    files::ListedFile,
    lake::{DataFile, FieldBounds, LakeField, LakeTable},
};

pub struct Snapshot {
    pub columns: Vec<LakeField>,
    /// Each is one split so far. A table's files never change, so they have no tags.
    pub listed: Vec<ListedFile>,
    /// It has no `fields` yet.
    pub table: LakeTable,
    free_bytes: usize,
    /// How many columns of a file keep their bounds. Those only save work, so they give way when room is short.
    most_bounds: usize,
}

/// What an entry takes besides its encoded length: its structs, in lists that double.
const ENTRY_BYTES: usize = 512;

/// The listing, and the plan's copy of it.
const COPIES: usize = 2;

impl Snapshot {
    pub(crate) fn new(most_bytes: usize) -> Self {
        let (columns, listed, table) = Default::default();
        Self { columns, listed, table, free_bytes: most_bytes, most_bounds: usize::MAX }
    }

    pub(crate) fn add(&mut self, path: String, bytes: u64, mut file: DataFile, bounds: &[FieldBounds]) -> Result<()> {
        self.charge(path.len() + COPIES * model::encoded_len(&file))?;
        while !bounds.is_empty() && self.most_bounds > 0 {
            file.set_bounds(&bounds[..bounds.len().min(self.most_bounds)]);
            if let Some(left) = self.free_bytes.checked_sub(COPIES * file.bounds.len()) {
                self.free_bytes = left;
                break;
            }
            file.bounds = Vec::new();
            self.halve_bounds()?;
        }
        self.listed.push(ListedFile { path, below_bytes: 0, bytes, tag: String::new(), splits: 1 });
        self.table.files.push(file);
        Ok(())
    }

    /// The first columns keep theirs.
    fn halve_bounds(&mut self) -> Result<()> {
        self.most_bounds = self.most_bounds.min(self.columns.len()) / 2;
        for file in &mut self.table.files {
            let (bounds, bytes) = (file.field_bounds()?, file.bounds.len());
            file.set_bounds(&bounds[..bounds.len().min(self.most_bounds)]);
            self.free_bytes += COPIES * bytes.saturating_sub(file.bounds.len());
            memory::check()?;
        }
        Ok(())
    }

    /// For any entry that is kept until the listing ends.
    pub(crate) fn charge(&mut self, bytes: usize) -> Result<()> {
        while self.free_bytes < ENTRY_BYTES + bytes && self.most_bounds > 0 {
            self.halve_bounds()?;
        }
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
