//! The pages of a row group, each checked before the library decodes it.
//!
//! The library allocates for whatever a page claims to hold, so one damaged byte could take gigabytes. Here each claim is
//! compared with the page, and the node is asked for room first (journal 1425).

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parquet::{
    arrow::arrow_reader::RowGroups,
    basic::{Compression, Encoding},
    column::page::{Page, PageIterator, PageMetadata, PageReader},
    errors::Result as ParquetResult,
    file::{
        metadata::{ParquetMetaData, RowGroupMetaData},
        serialized_reader::SerializedPageReader,
    },
    schema::types::ColumnDescPtr,
};

use super::{
    codecs,
    footer::{signed_varint, varint},
    pages::Pages,
};

/// The most that a decoder keeps for one value, apart from the bytes of a string.
const VALUE_BYTES: usize = 16;

pub struct CheckedGroup {
    pub pages: Pages,
    pub footer: Arc<ParquetMetaData>,
    pub group: usize,
    pub batch_rows: usize,
    /// The columns that are read as dictionaries.
    pub coded_leaves: Vec<usize>,
}

impl RowGroups for CheckedGroup {
    fn num_rows(&self) -> usize {
        self.footer.row_group(self.group).num_rows() as usize
    }

    fn column_chunks(&self, leaf: usize) -> ParquetResult<Box<dyn PageIterator>> {
        let mut chunk = self.footer.row_group(self.group).column(leaf).clone();
        let codec = Some(chunk.compression()).filter(|&codec| codecs::is_ours(codec));
        if codec.is_some() {
            chunk = chunk.into_builder().set_compression(Compression::UNCOMPRESSED).build()?;
        }
        Ok(Box::new(OneChunk(Some(Box::new(Chunk {
            reader: SerializedPageReader::new(Arc::new(self.pages.clone()), &chunk, self.num_rows(), None)?,
            pages: self.pages.clone(),
            column: chunk.column_descr_ptr(),
            start: chunk.byte_range().0,
            codec,
            batch_rows: self.batch_rows,
            is_coded: self.coded_leaves.contains(&leaf),
        })))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.footer.row_group(self.group)))
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.footer
    }
}

struct OneChunk(Option<Box<dyn PageReader>>);

impl Iterator for OneChunk {
    type Item = ParquetResult<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageIterator for OneChunk {}

struct Chunk {
    reader: SerializedPageReader<Pages>,
    pages: Pages,
    column: ColumnDescPtr,
    start: u64,
    /// If the pages come from `reader` still compressed.
    codec: Option<Compression>,
    batch_rows: usize,
    is_coded: bool,
}

impl PageReader for Chunk {
    fn get_next_page(&mut self) -> ParquetResult<Option<Page>> {
        let Some(mut page) = self.reader.get_next_page()? else { return Ok(None) };
        self.decompress(&mut page).and_then(|()| self.check(&page)).map_err(|error| self.pages.fail(error))?;
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        self.reader.peek_next_page()
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        self.reader.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> ParquetResult<bool> {
        self.reader.at_record_boundary()
    }
}

impl Iterator for Chunk {
    type Item = ParquetResult<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

impl Chunk {
    fn decompress(&self, page: &mut Page) -> Result<()> {
        let Some(codec) = self.codec else { return Ok(()) };
        let (buffer, plain_bytes) = match page {
            Page::DataPageV2 { is_compressed: false, .. } => return Ok(()),
            Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len, .. } => {
                (buf, *def_levels_byte_len as usize + *rep_levels_byte_len as usize)
            }
            Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
        };
        let (plain, packed) = buffer.split_at_checked(plain_bytes).context(DAMAGED)?;
        let bytes = self.pages.last_page_bytes(self.start).checked_sub(plain_bytes).context(DAMAGED)?;
        let mut values = Vec::with_capacity(plain_bytes + bytes);
        codecs::decompress(codec, packed, bytes, &mut values)?;
        ensure!(values.len() == bytes, DAMAGED);
        values.splice(..0, plain.iter().copied());
        *buffer = Bytes::from(values);
        Ok(())
    }

    fn check(&self, page: &Page) -> Result<()> {
        let (values, is_repeated) = (page.num_values() as usize, self.column.max_rep_level() > 0);
        let value_bytes = VALUE_BYTES.max(self.column.type_length().max(0) as usize);
        if page.is_dictionary_page() {
            ensure!(values <= 8 * page.buffer().len(), DAMAGED);
            return Ok(memory::check_room(values.saturating_mul(value_bytes))?);
        }
        // One row may have all values of a page.
        let mut bytes = if is_repeated { values.saturating_mul(value_bytes) } else { 0 };
        match page.encoding() {
            Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY => {}
            _ if self.is_coded => ensure!(self.encoded_values(page).is_some_and(<[u8]>::is_empty), DAMAGED),
            encoding @ (Encoding::DELTA_BINARY_PACKED
            | Encoding::DELTA_LENGTH_BYTE_ARRAY
            | Encoding::DELTA_BYTE_ARRAY) => {
                let mut rest = self.encoded_values(page).context(DAMAGED)?;
                if encoding != Encoding::DELTA_BINARY_PACKED {
                    memory::check_room(values * VALUE_BYTES)?;
                }
                // Each of these strings repeats the start of the one before it.
                if encoding == Encoding::DELTA_BYTE_ARRAY && !rest.is_empty() {
                    let longest_start = largest_of_deltas(&mut rest, values).context(DAMAGED)?;
                    bytes +=
                        longest_start.min(rest.len()) * if is_repeated { values } else { values.min(self.batch_rows) };
                }
                ensure!(rest.is_empty() || Deltas::begin(&mut rest, values).is_some(), DAMAGED);
            }
            _ => {}
        }
        Ok(memory::check_room(bytes)?)
    }

    /// What follows a data page's levels.
    fn encoded_values<'a>(&self, page: &'a Page) -> Option<&'a [u8]> {
        let mut rest = &page.buffer()[..];
        match *page {
            Page::DataPage { rep_level_encoding, def_level_encoding, num_values, .. } => {
                let levels = [
                    (self.column.max_rep_level(), rep_level_encoding),
                    (self.column.max_def_level(), def_level_encoding),
                ];
                for (most, encoding) in levels.into_iter().filter(|(most, _)| *most > 0) {
                    let bytes = match encoding {
                        Encoding::RLE => 4 + u32::from_le_bytes(*rest.first_chunk()?) as usize,
                        _ => (num_values as usize * (most.ilog2() as usize + 1)).div_ceil(8),
                    };
                    rest = rest.get(bytes..)?;
                }
                Some(rest)
            }
            Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len, .. } => {
                rest.get(def_levels_byte_len as usize + rep_levels_byte_len as usize..)
            }
            Page::DictionaryPage { .. } => Some(rest),
        }
    }
}

const DAMAGED: &str = "a page is damaged";

/// The header of some numbers in the encoding DELTA_BINARY_PACKED.
struct Deltas {
    /// Those of each block.
    miniblocks: usize,
    per_miniblock: usize,
    count: usize,
    first: i64,
}

impl Deltas {
    /// Writers use four or eight miniblocks, in blocks of a few thousand numbers at most.
    const MOST_PER_BLOCK: u64 = 1 << 16;

    fn begin(bytes: &mut &[u8], most: usize) -> Option<Self> {
        let mut small = || varint(bytes).filter(|it| (1..=Self::MOST_PER_BLOCK).contains(it)).map(|it| it as usize);
        let (per_block, miniblocks) = (small()?, small()?);
        let (count, first) = (varint(bytes)? as usize, signed_varint(bytes)?);
        (count <= most && miniblocks <= per_block).then_some(Self {
            miniblocks,
            per_miniblock: per_block / miniblocks,
            count,
            first,
        })
    }
}

/// Passes over at most `most` lengths in that encoding, and gives the largest.
fn largest_of_deltas(bytes: &mut &[u8], most: usize) -> Option<usize> {
    let Deltas { miniblocks, per_miniblock, count, first } = Deltas::begin(bytes, most)?;
    let (mut last, mut largest, mut left) = (first as u32, first as u32, count.saturating_sub(1));
    while left > 0 {
        let least = signed_varint(bytes)? as u32;
        for &bits in bytes.split_off(..miniblocks)?.iter().take(left.div_ceil(per_miniblock)) {
            let bits = Some(usize::from(bits)).filter(|&bits| bits <= 32)?;
            let packed = bytes.split_off(..(bits * per_miniblock).div_ceil(8))?;
            for start in (0..per_miniblock.min(left)).map(|at| at * bits) {
                let word = packed[start / 8..].iter().take(5).rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
                last = last.wrapping_add(least).wrapping_add((word >> (start % 8) & ((1 << bits) - 1)) as u32);
                (largest, left) = (largest.max(last), left - 1);
            }
        }
    }
    Some(largest as usize)
}
