use std::{
    cell::{OnceCell, RefCell},
    ops::{Range, RangeInclusive},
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

use crate::{
    column_cache::{CachedChunk, Place},
    decoded::{Decoded, Purpose},
    index::{Chunk, Encoding, Page},
    page::{Encoded, decode_dictionary},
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
    /// Until the cache has been asked.
    place: Option<Place<'a>>,
    cached: Option<Arc<CachedChunk>>,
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
    pub fn new(ty: Type, chunk: &'a Chunk, is_tested: bool, place: Option<Place<'a>>) -> Self {
        Self { ty, chunk, dictionary: None, decoded: None, is_tested, place, cached: None }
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
        self.ask_cache(source)?;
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
            let purpose = if wants_few { Purpose::FewRows } else { Purpose::ManyRows };
            let (is_all, decoded) = (picked.is_none(), self.page(position, purpose, source)?);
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

    /// Which of these rows have a stored number among the `wanted`, if that can be told without making their values.
    pub fn are_within(
        &mut self,
        rows: Range<usize>,
        wanted: &RangeInclusive<i64>,
        source: &mut PageSource,
    ) -> Result<Option<BooleanBuffer>> {
        self.ask_cache(source)?;
        match self.chunk.pages.len() {
            1 => Ok(self.page(0, Purpose::ManyRows, source)?.are_within(rows, wanted)),
            _ => Ok(None),
        }
    }

    /// The cache hears of a chunk once, and only if some of its rows are wanted.
    fn ask_cache(&mut self, source: &mut PageSource) -> Result<()> {
        let Some(place) = self.place.take() else { return Ok(()) };
        let (ty, chunk) = (self.ty, self.chunk);
        self.cached = place.read((ty, chunk), || {
            let dictionary = chunk.dictionary.map(|_| self.dictionary(source)).transpose()?;
            let pages = chunk.pages.iter().map(|page| Decoded::new(source.encoded(ty, page)?, chunk, Purpose::Cache));
            Ok((dictionary, pages.collect::<Result<_>>()?))
        })?;
        self.dictionary = self.cached.as_ref().and_then(|cached| cached.dictionary.clone());
        Ok(())
    }

    fn page(&mut self, position: usize, purpose: Purpose, source: &mut PageSource) -> Result<&Decoded> {
        if self.decoded.as_ref().is_none_or(|(decoded, _)| *decoded != position) {
            if let Some(cached) = &self.cached {
                return Ok(&cached.pages[position]);
            }
            let encoded = source.encoded(self.ty, &self.chunk.pages[position])?;
            self.decoded = Some((position, Decoded::new(encoded, self.chunk, purpose)?));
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
    fn encoded(&mut self, ty: Type, page: &Page) -> Result<Encoded<'_>> {
        let (bytes, nulls) = self.load(page)?;
        Ok(Encoded { ty, encoding: page.encoding, bytes, rows: page.rows as usize, nulls })
    }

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
