//! The column chunks that scans read again and again stay in memory, checked and decoded (journal 2841).
//!
//! Most of a scan's time goes into copying pages out of the kernel, checking them and summing their differences. A cached
//! chunk has each number in one, two or four bytes, so any row of it can be read by itself. The cache lives on loans.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use arrow::array::{Array, ArrayRef};
use hashbrown::{HashMap, HashSet};
use memory::{Borrower, Governor, Loan};
use model::{Result, Type};
use parking_lot::{Mutex, RwLock};

use crate::{
    Fingerprint, StoredFile,
    decoded::Decoded,
    index::{Chunk, Index},
    stored_file::Stamp,
};

/// Caching a chunk costs about as much as reading it once more, so that is done when it is read for the second time.
const READS_BEFORE_CACHING: u8 = 2;

/// A chunk outlasts this many halvings of its count, less one, without being read.
const MOST_COUNTED_READS: u8 = 8;

/// Once chunks of so many times the cache's size have found no room, all counts are halved. So scans that are too large
/// for the cache replace its contents seldom, and lose at most this part of their time to that.
const REFUSED_PER_HALVING: usize = 8;

/// A chunk is decoded whole, without a pause.
const MOST_CHUNK_BYTES: usize = 2 << 20;

/// What a chunk or a segment takes beside its values or slots.
const OVERHEAD_BYTES: usize = 256;

pub(crate) struct ColumnCache {
    governor: Arc<Governor>,
    segments: RwLock<HashMap<Fingerprint, Arc<CachedSegment>>>,
    refused_bytes: AtomicUsize,
}

pub(crate) struct CachedSegment {
    /// One for each chunk, by row group and then by column.
    slots: Box<[Mutex<Slot>]>,
    columns: usize,
    stamp: Stamp,
    loan: Loan,
}

#[derive(Default)]
struct Slot {
    reads: u8,
    chunk: Option<Arc<CachedChunk>>,
}

pub(crate) struct CachedChunk {
    ty: Type,
    pub dictionary: Option<ArrayRef>,
    pub pages: Vec<Decoded>,
    loan: Loan,
}

/// Where the chunks of one row group are cached, or the one of a column.
#[derive(Clone, Copy)]
pub(crate) struct Place<'a> {
    cache: &'a ColumnCache,
    slots: &'a [Mutex<Slot>],
}

impl ColumnCache {
    pub fn new(governor: &Arc<Governor>) -> Arc<Self> {
        let cache = Arc::new(Self { governor: governor.clone(), segments: RwLock::default(), refused_bytes: 0.into() });
        governor.add_borrower(Arc::downgrade(&cache) as _);
        cache
    }

    /// None if there is no room even to count its reads. A file that has been written to is read again, so that a scan
    /// finds the damage and has it repaired.
    pub fn segment(&self, file: Fingerprint, opened: &StoredFile, index: &Index) -> Option<Arc<CachedSegment>> {
        let stamp = opened.stamp().ok()?;
        if let Some(segment) = self.segments.read().get(&file).filter(|segment| segment.stamp == stamp) {
            return Some(segment.clone());
        }
        let columns = index.groups.first()?.chunks.len();
        let chunks = index.groups.len() * columns;
        let loan = self.borrow(chunks * size_of::<Mutex<Slot>>() + OVERHEAD_BYTES)?;
        let segment =
            Arc::new(CachedSegment { slots: (0..chunks).map(|_| Mutex::default()).collect(), columns, stamp, loan });
        let _freed_without_the_lock = self.segments.write().insert(file, segment.clone());
        Some(segment)
    }

    pub fn place<'a>(&'a self, segment: &'a CachedSegment, group: usize) -> Place<'a> {
        Place { cache: self, slots: &segment.slots[group * segment.columns..][..segment.columns] }
    }

    /// Drops the chunks that have not been read since the last call.
    pub fn age(&self) {
        self.recount(|slot| {
            slot.chunk.take_if(|_| slot.reads == 0);
            std::mem::take(&mut slot.reads) > 0
        });
    }

    pub fn forget(&self, files: &HashSet<Fingerprint>) {
        let _freed_without_the_lock = Vec::from_iter(files.iter().map(|file| self.segments.write().remove(file)));
    }

    fn borrow(&self, bytes: usize) -> Option<Loan> {
        let (loan, most_bytes) = (self.governor.try_lend(bytes), REFUSED_PER_HALVING * self.governor.most_lent_bytes());
        let refused = |all_bytes: usize| if all_bytes + bytes > most_bytes { 0 } else { all_bytes + bytes };
        if loan.is_none() && self.refused_bytes.update(Relaxed, Relaxed, refused) + bytes > most_bytes {
            self.recount(|slot| {
                slot.reads /= 2;
                slot.chunk.take_if(|_| slot.reads == 0);
                slot.reads > 0
            });
        }
        loan
    }

    /// Calls `stays` for every slot, and drops the segments of which none does.
    fn recount(&self, stays: impl Fn(&mut Slot) -> bool) {
        let segments = Vec::from_iter(self.segments.read().iter().map(|(&file, segment)| (file, segment.clone())));
        let is_unused = |segment: &CachedSegment| segment.slots.iter().filter(|it| stays(&mut it.lock())).count() == 0;
        self.forget(&segments.iter().filter(|(_, segment)| is_unused(segment)).map(|&(file, _)| file).collect());
    }
}

impl Borrower for ColumnCache {
    fn give_back(&self, mut bytes: usize) {
        let take_any = || self.segments.write().extract_if(|_, _| true).next();
        while bytes > 0
            && let Some((_, segment)) = take_any()
        {
            // A scan may still hold the segment.
            let chunks = segment.slots.iter().filter_map(|slot| std::mem::take(&mut *slot.lock()).chunk);
            bytes = bytes.saturating_sub(chunks.map(|chunk| chunk.loan.bytes()).sum::<usize>() + segment.loan.bytes());
        }
    }
}

impl Place<'_> {
    /// That of the chunk at this position in the row group.
    pub fn of_chunk(self, position: usize) -> Self {
        Self { slots: &self.slots[position..=position], ..self }
    }

    /// Counts a read of the chunk, and gives it if it is cached. If it is due, `decode` gives its dictionary and its pages.
    pub fn read(
        self,
        (ty, chunk): (Type, &Chunk),
        decode: impl FnOnce() -> Result<(Option<ArrayRef>, Vec<Decoded>)>,
    ) -> Result<Option<Arc<CachedChunk>>> {
        {
            let mut slot = self.slots[0].lock();
            slot.reads = MOST_COUNTED_READS.min(slot.reads + 1);
            // The column may have been widened.
            slot.chunk.take_if(|cached| cached.ty != ty);
            if slot.chunk.is_some() || slot.reads < READS_BEFORE_CACHING {
                return Ok(slot.chunk.clone());
            }
        }
        let pages = chunk.pages.iter().chain(&chunk.dictionary);
        let most_bytes = pages.map(|page| page.memory_bytes as usize + page.rows as usize * 4 + OVERHEAD_BYTES).sum();
        let Some(mut loan) = (most_bytes <= MOST_CHUNK_BYTES).then(|| self.cache.borrow(most_bytes)).flatten() else {
            return Ok(None);
        };
        let (dictionary, pages) = decode()?;
        let dictionary_bytes = dictionary.as_ref().map_or(0, Array::get_array_memory_size);
        loan.shrink_to(dictionary_bytes + pages.iter().map(|page| page.memory_bytes() + OVERHEAD_BYTES).sum::<usize>());
        memory::transferred(-(loan.bytes() as isize));
        let cached = Arc::new(CachedChunk { ty, dictionary, pages, loan });
        self.slots[0].lock().chunk = Some(cached.clone());
        Ok(Some(cached))
    }
}
