//! The bytes of one row group, fetched as its pages are needed. So a row group may be larger than the node's memory.

use std::{
    io::{self, Read},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use parquet::{
    errors::{ParquetError, Result as ParquetResult},
    file::{
        metadata::ColumnChunkMetaData,
        reader::{ChunkReader, Length},
    },
};

use crate::{File, Place, store::REQUEST_BYTES};

/// A page is fetched with this much more, which nearly always holds the header of the next.
const HEADER_BYTES: u64 = 4 << 10;

/// A call of the kernel, or a request to S3, is not worth fewer.
const LEAST_LOCAL_BYTES: u64 = 16 << 10;
const LEAST_REQUEST_BYTES: u64 = 64 << 10;

/// A page's header begins with its kind and its size, which take up to five bytes and a tag each.
const SIZES_BYTES: usize = 12;

/// A batch has used up more pages than `Pages::begin_batch` allowed.
#[derive(Debug)]
pub struct BatchTooLarge;

impl std::fmt::Display for BatchTooLarge {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a batch takes too many pages")
    }
}

impl std::error::Error for BatchTooLarge {}

#[derive(Clone)]
pub struct Pages(Arc<Shared>);

struct Shared {
    file: File,
    /// In the order of the file.
    chunks: Vec<(Range<u64>, Mutex<Window>)>,
    window_bytes: u64,
    /// What the present batch may still take of whole pages.
    allowed_bytes: AtomicUsize,
    /// The library keeps only the text of an error, so ours waits here.
    failure: Mutex<Option<anyhow::Error>>,
}

/// What has been fetched of a column chunk, and not yet been read.
#[derive(Default)]
struct Window {
    start: u64,
    bytes: Bytes,
    /// The most that was fetched at once, and what its dictionary and its largest page take once decompressed.
    fetched_bytes: usize,
    dictionary_bytes: usize,
    page_bytes: usize,
    last_page_bytes: usize,
    /// Those of its last page of values, if that began within the present batch.
    begun_bytes: usize,
}

impl Pages {
    pub fn new(file: &File, columns: &[&ColumnChunkMetaData], buffer_bytes: usize) -> Result<Self> {
        let mut ranges: Vec<_> = columns.iter().map(|it| it.byte_range()).map(|(at, bytes)| at..at + bytes).collect();
        ranges.retain(|range| !range.is_empty());
        ranges.sort_by_key(|range| range.start);
        ensure!(ranges.iter().all(|range| range.end <= file.bytes), "a column lies beyond the end of the file");
        let (window_bytes, mut firsts) = match file.location.place {
            Place::Local(_) => (LEAST_LOCAL_BYTES, Vec::new().into_iter()),
            Place::S3(..) => {
                let bytes = ((buffer_bytes / ranges.len().max(1)) as u64).clamp(LEAST_REQUEST_BYTES, 2 * REQUEST_BYTES);
                let firsts: Vec<_> = ranges.iter().map(|it| it.start..it.end.min(it.start + bytes)).collect();
                memory::check_room(firsts.iter().map(|it| (it.end - it.start) as usize).sum())?;
                (bytes, file.read_all(firsts)?.into_iter())
            }
        };
        let chunk = |range: Range<u64>| {
            let bytes = firsts.next().unwrap_or_default();
            let window = Window { start: range.start, fetched_bytes: bytes.len(), bytes, ..Window::default() };
            (range, Mutex::new(window))
        };
        Ok(Self(Arc::new(Shared {
            file: file.clone(),
            chunks: ranges.into_iter().map(chunk).collect(),
            window_bytes,
            allowed_bytes: usize::MAX.into(),
            failure: Mutex::default(),
        })))
    }

    /// About what these buffers and the decoders of the pages take.
    pub fn held_bytes(&self) -> usize {
        let held = |window: &Window| window.fetched_bytes + 2 * window.dictionary_bytes + window.page_bytes;
        self.0.chunks.iter().map(|(_, window)| held(&window.lock())).sum()
    }

    /// The pages that lie wholly within the next batch may take `most_bytes`, or it fails with `BatchTooLarge`.
    pub fn begin_batch(&self, most_bytes: usize) {
        self.0.allowed_bytes.store(most_bytes, Relaxed);
        self.0.chunks.iter().for_each(|(_, window)| window.lock().begun_bytes = 0);
    }

    /// The size that the last header gave for its page, once decompressed, in the chunk that begins at `start`.
    pub fn last_page_bytes(&self, start: u64) -> usize {
        self.chunk_at(start).map_or(0, |(_, window)| window.lock().last_page_bytes)
    }

    /// What lies behind an error of the library.
    pub fn cause_of(&self, error: impl Into<anyhow::Error>) -> anyhow::Error {
        self.0.failure.lock().take().unwrap_or_else(|| error.into())
    }

    pub fn fail(&self, error: impl Into<anyhow::Error>) -> ParquetError {
        ParquetError::General(self.0.failure.lock().insert(error.into()).to_string())
    }

    fn chunk_at(&self, start: u64) -> ParquetResult<&(Range<u64>, Mutex<Window>)> {
        let chunks = &self.0.chunks;
        let found = chunks[..chunks.partition_point(|(range, _)| range.start <= start)].last();
        found.ok_or_else(|| ParquetError::General("a page lies outside of its column".into()))
    }

    /// The bytes from `start` on: at least `least` of them, unless their chunk ends first.
    fn from(&self, start: u64, least: usize) -> ParquetResult<Bytes> {
        let (range, window) = self.chunk_at(start)?;
        let (mut window, end) = (window.lock(), range.end.min(start + least as u64).max(start));
        if start < window.start || end > window.start + window.bytes.len() as u64 {
            let end = range.end.min((end + HEADER_BYTES).max(start + self.0.window_bytes)).max(start);
            window.bytes = Bytes::new();
            memory::check_room((end - start) as usize).map_err(|error| self.fail(error))?;
            (window.start, window.bytes) = (start, self.0.file.read(start..end).map_err(|error| self.fail(error))?);
            window.fetched_bytes = window.fetched_bytes.max(window.bytes.len());
        }
        Ok(window.bytes.slice((start - window.start) as usize..))
    }

    /// The library allocates whatever a page's header says, so the node is asked for room first.
    fn admit_page(&self, start: u64) -> ParquetResult<()> {
        const DICTIONARY_PAGE: usize = 2;
        let mut header = &self.from(start, SIZES_BYTES)?[..];
        let sizes = next_number(&mut header).zip(next_number(&mut header));
        let (kind, bytes) = sizes.ok_or_else(|| ParquetError::General("a page's header is damaged".into()))?;
        memory::check_room(if kind == DICTIONARY_PAGE { 2 * bytes } else { bytes })
            .map_err(|error| self.fail(error))?;
        let window = &mut *self.chunk_at(start)?.1.lock();
        let most = if kind == DICTIONARY_PAGE { &mut window.dictionary_bytes } else { &mut window.page_bytes };
        *most = bytes.max(*most);
        window.last_page_bytes = bytes;
        let ended_bytes = std::mem::replace(&mut window.begun_bytes, if kind == DICTIONARY_PAGE { 0 } else { bytes });
        let allowed = self.0.allowed_bytes.fetch_update(Relaxed, Relaxed, |bytes| bytes.checked_sub(ended_bytes));
        allowed.map(drop).map_err(|_| self.fail(BatchTooLarge))
    }
}

/// The next field of a struct in Thrift's compact form, if it is an i32 that is not negative.
fn next_number(bytes: &mut &[u8]) -> Option<usize> {
    const NEXT_FIELD_IS_I32: u8 = 0x15;
    bytes.split_off_first().filter(|&&tag| tag == NEXT_FIELD_IS_I32)?;
    u32::try_from(super::footer::signed_varint(bytes)?).ok().map(|number| number as usize)
}

impl Length for Pages {
    fn len(&self) -> u64 {
        self.0.file.bytes
    }
}

impl ChunkReader for Pages {
    type T = Header;

    /// The library reads only headers in this way. It also asks where it has the header already, and then reads nothing.
    fn get_read(&self, start: u64) -> ParquetResult<Header> {
        Ok(Header { pages: self.clone(), next: start, ready: Bytes::new(), is_admitted: false })
    }

    fn get_bytes(&self, start: u64, length: usize) -> ParquetResult<Bytes> {
        let bytes = if length == 0 { Bytes::new() } else { self.from(start, length)? };
        if bytes.len() < length {
            return Err(ParquetError::EOF("a page is longer than its column".into()));
        }
        Ok(bytes.slice(..length))
    }
}

pub struct Header {
    pages: Pages,
    /// The position after `ready`.
    next: u64,
    ready: Bytes,
    is_admitted: bool,
}

impl Read for Header {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !std::mem::replace(&mut self.is_admitted, true) {
            self.pages.admit_page(self.next)?;
        }
        if self.ready.is_empty() {
            self.ready = self.pages.from(self.next, 1)?;
            self.next += self.ready.len() as u64;
        }
        (&mut self.ready).reader().read(buffer)
    }
}
