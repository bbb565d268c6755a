use std::{
    cell::{OnceCell, RefCell},
    ops::Range,
    path::PathBuf,
    sync::Arc,
};

use arrow::{
    array::{Array, ArrayRef, AsArray, UInt32Array, new_empty_array},
    buffer::{BooleanBuffer, NullBuffer, ScalarBuffer},
    compute::concat,
    datatypes::UInt32Type,
    util::bit_chunk_iterator::UnalignedBitChunk,
};
use expression::take;
use model::{Result, Type, form};
use vectors::Clamped;

use crate::{
    index::{Chunk, Encoding, Page},
    packing::{unpack_keys, unpack_offsets},
    page::{Encoded, decode_dictionary, widen},
};

/// With fewer than one row in this many wanted, finding each among the values costs less than giving all NULLs their rows.
const RANKED_ONE_IN: usize = 4;

/// Reads some rows of one column of one row group. It touches only the pages that hold them.
pub(crate) struct ChunkReader<'a> {
    ty: Type,
    chunk: &'a Chunk,
    dictionary: Option<ArrayRef>,
    /// The page that was decoded last, by its position, since the filter and the output often want the same one.
    decoded: Option<(usize, Decoded)>,
    /// Whether a condition reads it too. If not, a page is let go as soon as its last row has been read.
    is_tested: bool,
}

/// All rows of a page, in the form from which some of them are the cheapest to pick.
enum Decoded {
    Values(ArrayRef),
    Keys(ScalarBuffer<u32>),
    Offsets {
        base: i64,
        offsets: Vec<u32>,
        nulls: Option<NullBuffer>,
    },
    /// The offsets of only those rows that are not NULL. Each word of `ranks` has a bit for each of 32 rows that says so,
    /// and above those how many such rows come before.
    Present {
        base: i64,
        offsets: Vec<u32>,
        ranks: Vec<u64>,
    },
}

/// Rows of a row group: those in `range`, or only the ones among them whose bit is set.
pub(crate) struct Selection {
    pub range: Range<usize>,
    pub mask: Option<BooleanBuffer>,
    pub rows: usize,
    picked: OnceCell<ScalarBuffer<u32>>,
}

/// An open segment file, with the buffers that its pages are read into.
pub(crate) struct PageSource {
    pub file: crate::StoredFile,
    pub path: PathBuf,
    pub stored: Vec<u8>,
    pub uncompressed: Vec<u8>,
}

impl<'a> ChunkReader<'a> {
    pub fn new(ty: Type, chunk: &'a Chunk, is_tested: bool) -> Self {
        Self { ty, chunk, dictionary: None, decoded: None, is_tested }
    }

    /// The result may have any form.
    pub fn read(&mut self, selection: &Selection, source: &mut PageSource) -> Result<ArrayRef> {
        if let Some(entries) = self.dictionary_of_all_rows(source)? {
            let keys = self.keys(selection, source)?;
            let is_smaller = entries.len() < keys.len() && form::are_even(&entries);
            return if is_smaller { Ok(form::dictionary(keys, entries)) } else { take(&entries, &keys) };
        }
        self.gather(selection, source, true)
    }

    /// If every row is a key into it. NULL is then an entry like any other.
    pub fn dictionary_of_all_rows(&mut self, source: &mut PageSource) -> Result<Option<ArrayRef>> {
        let all_keys = self.chunk.pages.iter().all(|page| page.encoding == Encoding::Keys);
        all_keys.then(|| self.dictionary(source)).transpose()
    }

    /// Only if there is a `dictionary_of_all_rows`.
    pub fn keys(&mut self, selection: &Selection, source: &mut PageSource) -> Result<UInt32Array> {
        Ok(self.gather(selection, source, false)?.as_primitive::<UInt32Type>().clone())
    }

    fn gather(&mut self, selection: &Selection, source: &mut PageSource, as_values: bool) -> Result<ArrayRef> {
        let (mut parts, mut page_end, mut is_slice) = (Vec::new(), 0, false);
        for (position, page) in self.chunk.pages.iter().enumerate() {
            let page_start = page_end;
            page_end += page.rows as usize;
            let wanted = page_start.max(selection.range.start)..page_end.min(selection.range.end);
            if wanted.is_empty() {
                continue;
            }
            let picked = selection.picked_within(&wanted);
            if picked.as_ref().is_some_and(|picked| picked.is_empty()) {
                continue;
            }
            let (ty, is_tested, is_whole) = (self.ty, self.is_tested, wanted.len() == page.rows as usize);
            let wants_few =
                is_whole && picked.as_ref().is_some_and(|picked| picked.len() * RANKED_ONE_IN < wanted.len());
            let (is_all, decoded) = (picked.is_none(), self.page(position, wants_few, source)?);
            is_slice = is_all && !is_whole && matches!(decoded, Decoded::Values(_));
            let mut rows = decoded.pick(ty, wanted.start - page_start..wanted.end - page_start, picked)?;
            if !is_tested && wanted.end == page_end {
                self.decoded = None;
            } else if is_all && is_whole && matches!(decoded, Decoded::Offsets { .. }) {
                self.decoded = Some((position, Decoded::Values(rows.clone())));
            }
            if as_values && page.encoding == Encoding::Keys {
                rows = take(&self.dictionary(source)?, rows.as_primitive())?;
            }
            parts.push(rows);
        }
        Ok(match &parts[..] {
            [] => new_empty_array(&self.ty.arrow()),
            // A copy, since whoever keeps a slice keeps the whole page alive.
            [only] if is_slice => concat(&[only, &only.slice(0, 0)])?,
            [only] => only.clone(),
            _ => concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?,
        })
    }

    fn page(&mut self, position: usize, wants_few: bool, source: &mut PageSource) -> Result<&Decoded> {
        if self.decoded.as_ref().is_none_or(|(decoded, _)| *decoded != position) {
            let page = &self.chunk.pages[position];
            let base = self.chunk.bounds.base().filter(|_| page.encoding == Encoding::Deltas);
            let (bytes, nulls) = source.load(page)?;
            let encoded = Encoded { ty: self.ty, encoding: page.encoding, bytes, rows: page.rows as usize, nulls };
            let rows = match (page.encoding, self.chunk.dictionary, base) {
                (Encoding::Keys, Some(dictionary), _) => {
                    Decoded::Keys(encoded.spread_words(unpack_keys(bytes, encoded.values()), dictionary.rows).into())
                }
                (_, _, Some(base))
                    if wants_few
                        && encoded.values() > 0
                        && let Some(nulls) = &encoded.nulls =>
                {
                    Decoded::Present { base, offsets: unpack_offsets(&mut &*bytes, base), ranks: ranks_of(nulls) }
                }
                (_, _, Some(base)) if !encoded.has_32_bits() => {
                    let offsets = encoded.spread_words(unpack_offsets(&mut &*bytes, base), 0);
                    Decoded::Offsets { base, offsets, nulls: encoded.nulls }
                }
                _ => Decoded::Values(encoded.decode()?),
            };
            self.decoded = Some((position, rows));
        }
        Ok(&self.decoded.as_ref().expect("it was just decoded").1)
    }

    fn dictionary(&mut self, source: &mut PageSource) -> Result<ArrayRef> {
        if let Some(dictionary) = &self.dictionary {
            return Ok(dictionary.clone());
        }
        let page = self.chunk.dictionary.as_ref().expect("a chunk with keys has a dictionary");
        let dictionary = decode_dictionary(self.ty, source.load(page)?.0, self.chunk.bounds.has_nulls)?;
        Ok(self.dictionary.insert(dictionary).clone())
    }
}

impl Decoded {
    /// The rows in `range`, or only the `picked` ones, which count from its start.
    fn pick(&self, ty: Type, range: Range<usize>, picked: Option<ScalarBuffer<u32>>) -> Result<ArrayRef> {
        let (start, rows) = (range.start, range.len());
        Ok(match (self, picked) {
            (Self::Values(values), None) => values.slice(start, rows),
            (Self::Values(values), Some(picked)) => take(&values.slice(start, rows), &UInt32Array::new(picked, None))?,
            (Self::Keys(keys), None) => Arc::new(UInt32Array::new(keys.slice(start, rows), None)),
            (Self::Keys(keys), Some(picked)) => Arc::new(UInt32Array::from(vectors::gather(&keys[range], &picked))),
            (Self::Offsets { base, offsets, nulls }, None) => {
                let nulls = nulls.as_ref().map(|nulls| nulls.slice(start, rows));
                widen(ty, *base, &offsets[range], nulls)
            }
            (Self::Offsets { base, offsets, nulls }, Some(picked)) => {
                let pick = |nulls: &NullBuffer| model::take_bits(&nulls.inner().slice(start, rows), &picked).into();
                widen(ty, *base, &vectors::gather(&offsets[range], &picked), nulls.as_ref().map(pick))
            }
            (Self::Present { base, offsets, ranks }, picked) => {
                let picked = picked.unwrap_or_else(|| (0..rows as u32).collect());
                let (ranks, offsets, start) = (Clamped::new(ranks), Clamped::new(offsets), start as u32);
                let words = vectors::map(&picked, move |row| ranks.at((start + row) / 32));
                let bit = move |row: u32| 1_u32 << ((start + row) % 32);
                let valid = vectors::bits_where(&picked, &words, move |row, word| word as u32 & bit(row) != 0);
                let (values, _) = vectors::zip_noting(&picked, &words, move |row, word| {
                    (offsets.at((word >> 32) as u32 + (word as u32 & (bit(row) - 1)).count_ones()), 0)
                });
                widen(ty, *base, &values, Some(BooleanBuffer::new(valid.into(), 0, picked.len()).into()))
            }
        })
    }
}

fn ranks_of(nulls: &NullBuffer) -> Vec<u64> {
    let (mut ranks, mut before) = (Vec::with_capacity(nulls.len() / 32 + 2), 0);
    for word in nulls.inner().bit_chunks().iter_padded() {
        for half in [word as u32, (word >> 32) as u32] {
            ranks.push(before << 32 | u64::from(half));
            before += u64::from(half.count_ones());
        }
    }
    ranks
}

impl Selection {
    pub fn new(range: Range<usize>, mask: Option<BooleanBuffer>) -> Self {
        // Arrow's own count is compiled for processors that have no instruction for it.
        let count = |mask: &BooleanBuffer| {
            let words = UnalignedBitChunk::new(mask.values(), mask.offset(), mask.len());
            let ends = words.prefix().into_iter().chain(words.suffix());
            vectors::count_ones(words.chunks()) + ends.map(|word| word.count_ones() as usize).sum::<usize>()
        };
        let rows = mask.as_ref().map_or(range.len(), count);
        Self { mask: mask.filter(|_| rows < range.len()), range, rows, picked: OnceCell::new() }
    }

    /// The rows whose bit is set, counted from the start of the range. The list is made once for all columns.
    pub fn picked(&self) -> Option<&ScalarBuffer<u32>> {
        let mask = self.mask.as_ref()?;
        Some(self.picked.get_or_init(|| form::positions(mask).into()))
    }

    /// As `picked`, for a part of the range.
    fn picked_within(&self, part: &Range<usize>) -> Option<ScalarBuffer<u32>> {
        let picked = self.picked()?;
        if *part == self.range {
            return Some(picked.clone());
        }
        let [start, end] = [part.start, part.end].map(|row| (row - self.range.start) as u32);
        let [from, to] = [start, end].map(|edge| picked.partition_point(|&row| row < edge));
        Some(picked[from..to].iter().map(|row| row - start).collect())
    }
}

impl PageSource {
    /// The page's values, checked and uncompressed, and which of its rows are NULL.
    fn load(&mut self, page: &Page) -> Result<(&[u8], Option<NullBuffer>)> {
        thread_local!(static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default());
        let body = page.body.read(&self.file, &self.path, &mut self.stored)?;
        let (levels, values) = body.split_at(page.levels_bytes as usize);
        let rows = page.rows as usize;
        let bitmap = || BooleanBuffer::new(levels[levels.len() - rows.div_ceil(8)..].into(), 0, rows);
        let nulls = match page.nulls {
            0 => None,
            nulls if nulls == page.rows => Some(NullBuffer::new_null(rows)),
            _ => Some(NullBuffer::new(bitmap())),
        };
        let Some(bytes) = page.uncompressed_bytes else { return Ok((values, nulls)) };
        self.uncompressed.clear();
        self.uncompressed.reserve_exact(bytes as usize);
        DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(values, &mut self.uncompressed))?;
        Ok((&self.uncompressed, nulls))
    }
}
