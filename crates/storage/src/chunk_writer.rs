use std::cell::RefCell;

use arrow::{
    array::{Array, ArrayRef, BooleanArray, UInt32Array},
    buffer::OffsetBuffer,
    compute::{concat, filter},
};
use bytes::Bytes;
use model::{Result, dictionary::unite, form};
use statistics::Range;

use crate::{
    dictionary::{Dictionary, Strings},
    index::{Bounds, Encoding, Extent, Page},
    packing::{pack_keys, put_varint},
    page::{self, strings_of},
};

/// The strings in one page. Fetching a single wide value costs uncompressing this much.
const PAGE_BYTES: usize = 128 << 10;

/// Only strings that are this long on average are compressed. Shorter ones are what queries filter and group by.
const WIDE_STRING_BYTES: usize = 32;

const ZSTD_LEVEL: i32 = 1;

/// Turns one column of one row group into pages. Wide strings are compressed as they arrive, so it stays small.
#[derive(Default)]
pub(crate) struct ChunkWriter {
    pending: Vec<ArrayRef>,
    pending_string_bytes: usize,
    pending_memory_bytes: usize,
    dictionary: Dictionary,
    bounds: Bounds,
    pages: Vec<(Page, Bytes)>,
    pages_bytes: usize,
}

/// Pages with their bodies. They do not know their place in the file yet.
pub(crate) struct FinishedChunk {
    pub bounds: Bounds,
    pub dictionary: Option<(Page, Bytes)>,
    pub pages: Vec<(Page, Bytes)>,
}

impl ChunkWriter {
    /// Once `most_pending` arrays wait, they are joined into one.
    pub fn push(&mut self, array: &ArrayRef, most_pending: usize) -> Result<()> {
        let offsets = match form::as_dictionary(array).map(|(codes, entries)| form::coded_lengths(codes, entries)) {
            Some(lengths) => Some(OffsetBuffer::from_lengths(lengths.into_iter().map(|length| length as usize))),
            None => strings_of(array).map(|(offsets, _)| offsets),
        };
        let mut start = 0;
        while let Some(offsets) = offsets.as_ref().filter(|_| start < array.len()) {
            let bytes_until = |end: i32| (end - offsets[start]) as usize;
            let room = PAGE_BYTES.saturating_sub(self.pending_string_bytes);
            let rows = offsets[start + 1..].partition_point(|&end| bytes_until(end) <= room);
            // A value that is larger than a page gets one to itself.
            let rows = rows.max(usize::from(self.pending.is_empty()));
            self.pending_string_bytes += bytes_until(offsets[start + rows]);
            self.hold(array.slice(start, rows));
            start += rows;
            if start < array.len() || self.pending_string_bytes >= PAGE_BYTES {
                self.seal_page()?;
            }
        }
        if start < array.len() {
            self.hold(array.clone());
        }
        if self.pending.len() >= most_pending {
            let joined = self.take_pending()?;
            self.hold(joined);
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.pending_memory_bytes + self.dictionary.memory_bytes() + self.pages_bytes
    }

    pub fn finish(mut self) -> Result<FinishedChunk> {
        self.seal_page()?;
        let (entries, mut body) = self.dictionary.finish();
        let mut dictionary = None;
        if self.pages.iter().any(|(page, _)| page.encoding == Encoding::Keys) {
            let mut page = new_page(entries, Encoding::Plain, body.len());
            // Parquet lets a data page opt out of its chunk's compression, but not a dictionary.
            if self.pages.iter().any(|(page, _)| page.uncompressed_bytes.is_some()) {
                page.uncompressed_bytes = Some(body.len() as u32);
                body = compress(&body)?;
            }
            dictionary = Some((page, body.into()));
        }
        Ok(FinishedChunk { bounds: self.bounds, dictionary, pages: self.pages })
    }

    fn hold(&mut self, array: ArrayRef) {
        self.pending_memory_bytes += array.get_array_memory_size();
        self.pending.push(array);
    }

    /// If it is a dictionary, only its codes are NULL.
    fn take_pending(&mut self) -> Result<ArrayRef> {
        self.pending_memory_bytes = 0;
        let pending = std::mem::take(&mut self.pending);
        if let Some(parts) = pending.iter().map(|array| form::as_dictionary(array)).collect::<Option<Vec<_>>>()
            && let Some(united) = unite(&pending, parts.iter().map(|(_, entries)| entries.len()).sum(), PAGE_BYTES)
                .filter(|united| united.logical_null_count() < united.len())
        {
            return Ok(united);
        }
        let pending = Vec::from_iter(pending.iter().map(form::flatten));
        Ok(concat(&pending.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }

    /// The key of each value, and the strings that are new in the dictionary. No value is NULL.
    fn keys_of(&mut self, values: &ArrayRef) -> Result<Option<(Vec<u32>, ArrayRef)>> {
        let used = statistics::used_entries(values)?;
        let cells = used.as_ref().map_or(values, |(entries, _)| entries);
        let Some((offsets, bytes)) = strings_of(cells) else { return Ok(None) };
        let Some((keys, new_cells)) = self.dictionary.keys_of(Strings { offsets: &offsets, bytes }, values.len())
        else {
            return Ok(None);
        };
        let keys = if let Some((_, codes)) = &used { vectors::gather(&keys, codes) } else { keys };
        Ok(Some((keys, model::take(cells, &UInt32Array::from(new_cells))?)))
    }

    fn seal_page(&mut self) -> Result<()> {
        if self.pending.is_empty() {
            return Ok(());
        }
        let rows = self.take_pending()?;
        let string_bytes = std::mem::take(&mut self.pending_string_bytes);

        // Parquet's definition levels: one bit-packed run, which is Arrow's bitmap, or one run of ones or of zeros.
        let mut body = Vec::new();
        let mut values = match rows.nulls().filter(|nulls| nulls.null_count() > 0) {
            Some(nulls) if nulls.null_count() == rows.len() => {
                put_varint((rows.len() as u64) << 1, &mut body);
                body.push(0);
                rows.slice(0, 0)
            }
            Some(nulls) => {
                put_varint((rows.len().div_ceil(8) as u64) << 1 | 1, &mut body);
                body.extend(page::bitmap(nulls.inner()));
                filter(&rows, &BooleanArray::new(nulls.inner().clone(), None))?
            }
            None => {
                put_varint((rows.len() as u64) << 1, &mut body);
                body.push(1);
                rows.clone()
            }
        };
        let (has_nulls, levels_bytes) = (values.len() < rows.len(), body.len());
        // The bounds already hold for the strings that the dictionary had.
        let (encoding, unseen) = match self.keys_of(&values)? {
            Some((keys, unseen)) => {
                pack_keys(keys, &mut body);
                (Encoding::Keys, unseen)
            }
            None => {
                values = form::flatten(&values);
                (page::encode(&values, &mut body), values.clone())
            }
        };
        self.bounds.widen(Bounds { has_nulls, has_values: !unseen.is_empty(), range: Range::of(&unseen) });

        let mut page = new_page(rows.len(), encoding, page::decoded_bytes(&rows, 0..rows.len()));
        (page.nulls, page.levels_bytes) = (rows.null_count() as u32, levels_bytes as u32);
        if encoding == Encoding::Lengths && string_bytes > values.len() * WIDE_STRING_BYTES {
            let (levels, encoded) = body.split_at(levels_bytes);
            let compressed = compress(encoded)?;
            if compressed.len() <= encoded.len() * 3 / 4 {
                page.uncompressed_bytes = Some(encoded.len() as u32);
                body = [levels, &compressed].concat();
            }
        }
        body.shrink_to_fit();
        self.pages_bytes += body.len();
        self.pages.push((page, body.into()));
        Ok(())
    }
}

fn new_page(rows: usize, encoding: Encoding, memory_bytes: usize) -> Page {
    let (rows, memory_bytes) = (rows as u32, memory_bytes as u32);
    Page { body: Extent::default(), rows, nulls: 0, levels_bytes: 0, encoding, uncompressed_bytes: None, memory_bytes }
}

fn compress(bytes: &[u8]) -> Result<Vec<u8>> {
    thread_local!(static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> = RefCell::default());
    Ok(COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.set_compression_level(ZSTD_LEVEL)?;
        compressor.compress(bytes)
    })?)
}
