use std::{
    cell::{OnceCell, RefCell},
    fs::File,
    ops::Range,
    path::PathBuf,
};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array, new_empty_array},
    buffer::{BooleanBuffer, NullBuffer},
    compute::{FilterBuilder, FilterPredicate, concat, filter},
    datatypes::UInt32Type,
};
use model::{Result, Type};

use crate::{
    index::{Chunk, Encoding, Page},
    packing::unpack_keys,
    page::{Encoded, decode_dictionary, look_up},
};

/// Reads some rows of one column of one row group. It touches only the pages that hold them.
pub(crate) struct ChunkReader<'a> {
    ty: Type,
    chunk: &'a Chunk,
    dictionary: Option<ArrayRef>,
    /// The page that was decoded last, by its position, since the filter and the output often want the same one.
    decoded: Option<(usize, ArrayRef)>,
}

/// Rows of a row group: those in `range`, or only the ones among them whose bit is set.
pub(crate) struct Selection {
    pub range: Range<usize>,
    pub mask: Option<BooleanBuffer>,
    pub rows: usize,
    predicate: OnceCell<FilterPredicate>,
}

/// An open segment file, with the buffers that its pages are read into.
pub(crate) struct PageSource {
    pub file: File,
    pub path: PathBuf,
    pub stored: Vec<u8>,
    pub uncompressed: Vec<u8>,
}

impl<'a> ChunkReader<'a> {
    pub fn new(ty: Type, chunk: &'a Chunk) -> Self {
        Self { ty, chunk, dictionary: None, decoded: None }
    }

    pub fn read(&mut self, selection: &Selection, source: &mut PageSource) -> Result<ArrayRef> {
        if let Some(dictionary) = self.dictionary_of_all_rows(source)? {
            return look_up(self.ty, &dictionary, &self.keys(selection, source)?);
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
            let mask =
                selection.mask.as_ref().map(|mask| mask.slice(wanted.start - selection.range.start, wanted.len()));
            if mask.as_ref().is_some_and(|mask| wanted != selection.range && mask.count_set_bits() == 0) {
                continue;
            }
            let rows = self.page(position, source)?.slice(wanted.start - page_start, wanted.len());
            is_slice = mask.is_none() && wanted.len() < page.rows as usize && page.encoding != Encoding::Keys;
            let mut rows = match mask {
                None => rows,
                Some(mask) if wanted == selection.range => selection.predicate(mask).filter(&rows)?,
                Some(mask) => filter(&rows, &BooleanArray::new(mask, None))?,
            };
            if as_values && page.encoding == Encoding::Keys {
                rows = look_up(self.ty, &self.dictionary(source)?, rows.as_primitive())?;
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

    fn page(&mut self, position: usize, source: &mut PageSource) -> Result<&ArrayRef> {
        if self.decoded.as_ref().is_none_or(|(decoded, _)| *decoded != position) {
            let page = &self.chunk.pages[position];
            let (bytes, nulls) = source.load(page)?;
            let encoded = Encoded { ty: self.ty, encoding: page.encoding, bytes, rows: page.rows as usize, nulls };
            let rows = match self.chunk.dictionary.filter(|_| page.encoding == Encoding::Keys) {
                Some(dictionary) => {
                    let keys = encoded.spread(unpack_keys(bytes, encoded.values()), dictionary.rows);
                    std::sync::Arc::new(UInt32Array::from(keys))
                }
                None => encoded.decode()?,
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

impl Selection {
    pub fn new(range: Range<usize>, mask: Option<BooleanBuffer>) -> Self {
        let rows = mask.as_ref().map_or(range.len(), BooleanBuffer::count_set_bits);
        Self { mask: mask.filter(|_| rows < range.len()), range, rows, predicate: OnceCell::new() }
    }

    /// Made once for all columns.
    fn predicate(&self, mask: BooleanBuffer) -> &FilterPredicate {
        self.predicate.get_or_init(|| FilterBuilder::new(&BooleanArray::new(mask, None)).optimize().build())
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
        let nulls = (page.nulls > 0).then(|| NullBuffer::new(bitmap()));
        let Some(bytes) = page.uncompressed_bytes else { return Ok((values, nulls)) };
        self.uncompressed.clear();
        self.uncompressed.reserve_exact(bytes as usize);
        DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(values, &mut self.uncompressed))?;
        Ok((&self.uncompressed, nulls))
    }
}
