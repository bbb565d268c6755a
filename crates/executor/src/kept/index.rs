//! The list of one layer's frames. A large shuffle has millions, so all but its end lies on disk beside them.

use std::sync::Arc;

use arrow::buffer::Buffer;
use memory::{Account, Extent, Reservation, SpillFile};
use model::{NodeId, Result};
use parking_lot::RwLock;

/// So many entries are written, and read, at once.
const BLOCK_ENTRIES: usize = 1024;

/// A finished layer keeps no more in memory. A statement has a layer for each of its waves.
const RESIDENT_ENTRIES: usize = 64;

type File = Arc<RwLock<SpillFile>>;

/// What both holders of a frame know of it.
#[derive(Clone, Copy)]
pub struct Label {
    /// A position in `Assignment::shards`.
    pub shard: u32,
    /// The holder of the second copy.
    pub second: NodeId,
    pub rows: u32,
    /// Whether every shard has this frame.
    pub is_copied: bool,
}

#[derive(Clone)]
pub struct Stored {
    pub label: Label,
    file: File,
    extent: Extent,
}

/// A `Label`, the position of its file in `Index::files`, and the offset, length and checksum of an `Extent`.
type Entry = (u32, NodeId, u32, bool, usize, u64, u32, u32);

pub struct Index {
    /// Frames that were taken over from earlier layers stay in their files.
    files: Vec<File>,
    /// For new frames, and for the `blocks`.
    own: Option<File>,
    blocks: Vec<Extent>,
    tail: Vec<Entry>,
    memory: Reservation,
}

impl Index {
    pub fn new(account: &Account) -> Self {
        let (files, own, blocks, tail) = Default::default();
        Self { files, own, blocks, tail, memory: account.reservation() }
    }

    pub fn append(&mut self, label: Label, frame: &[u8]) -> Result<()> {
        let file = self.own_file()?;
        let extent = file.write().append(frame)?;
        self.list(&Stored { label, file, extent })
    }

    /// Lists a frame that is on this disk already.
    pub fn list(&mut self, Stored { label, file, extent }: &Stored) -> Result<()> {
        let at = self.files.iter().rposition(|known| Arc::ptr_eq(known, file)).unwrap_or_else(|| {
            self.files.push(file.clone());
            self.files.len() - 1
        });
        let (Label { shard, second, rows, is_copied }, Extent { offset, bytes, checksum }) = (*label, *extent);
        self.tail.push((shard, second, rows, is_copied, at, offset, bytes, checksum));
        self.keep_at_most(BLOCK_ENTRIES - 1)
    }

    /// No more frames are expected.
    pub fn finish(&mut self) -> Result<()> {
        self.keep_at_most(RESIDENT_ENTRIES)
    }

    /// Those that are listed now, in order. It holds one block at a time.
    pub fn frames(&self) -> impl Iterator<Item = Result<Stored>> + Send + use<> {
        let (files, own) = (self.files.clone(), self.own.clone());
        let read =
            move |block| model::decode::<Vec<Entry>>(&own.as_ref().expect("a block is in a file").read().read(block)?);
        let blocks = self.blocks.clone().into_iter().map(read).chain([Ok(self.tail.clone())]);
        let entries = blocks.flat_map(|block| {
            let (entries, error) = block.map_or_else(|error| (Vec::new(), Some(Err(error))), |it| (it, None));
            entries.into_iter().map(Ok).chain(error)
        });
        entries.map(move |entry| {
            let (shard, second, rows, is_copied, at, offset, bytes, checksum) = entry?;
            let (label, extent) = (Label { shard, second, rows, is_copied }, Extent { offset, bytes, checksum });
            Ok(Stored { label, file: files[at].clone(), extent })
        })
    }

    fn keep_at_most(&mut self, entries: usize) -> Result<()> {
        if self.tail.len() > entries {
            let block = self.own_file()?.write().append(&model::encode(&self.tail))?;
            self.blocks.push(block);
            self.tail = Vec::new();
        }
        self.memory.resize(self.tail.capacity() * size_of::<Entry>() + self.blocks.capacity() * size_of::<Extent>());
        Ok(())
    }

    fn own_file(&mut self) -> Result<File> {
        Ok(match &self.own {
            Some(file) => file.clone(),
            None => self.own.insert(Arc::new(self.memory.account().spill_file()?.into())).clone(),
        })
    }
}

impl Stored {
    pub fn read(&self) -> Result<Buffer> {
        self.file.read().read(self.extent)
    }

    pub fn bytes(&self) -> usize {
        self.extent.bytes as usize
    }
}

#[cfg(test)]
mod tests {
    use memory::Governor;

    use super::*;

    #[test]
    fn many_frames_are_listed_in_order_and_take_no_memory() {
        const FRAMES: u32 = 100_000;
        let folder = testing::scratch_dir();
        let account = Governor::new(64 << 20, folder.path().into()).unwrap().account();
        let (mut first, mut second) = (Index::new(&account), Index::new(&account));
        for rows in 0..FRAMES {
            let label = Label { shard: rows % 7, second: NodeId(1), rows, is_copied: false };
            first.append(label, &rows.to_le_bytes()).unwrap();
        }
        first.frames().for_each(|stored| second.list(&stored.unwrap()).unwrap());
        drop(first);
        second.finish().unwrap();
        assert!(account.peak_bytes() < 128 << 10, "{}", account.peak_bytes());
        let read = second.frames().map(Result::unwrap).map(|it| (it.label.rows, it.read().unwrap().to_vec()));
        assert!(read.eq((0..FRAMES).map(|rows| (rows, rows.to_le_bytes().to_vec()))));
    }
}
