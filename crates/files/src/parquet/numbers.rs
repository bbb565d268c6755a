//! Flat columns of numbers, dates and times, decoded with the loops that segments use. Most of what a join reads is such.
//!
//! It knows plain and dictionary pages that are sound. For anything else it fails with `Unusual`, and the library reads the
//! row group instead. So only the library ever says that a page is damaged.

use anyhow::{Context, Result, ensure};
use arrow::{
    array::{ArrayData, ArrayRef, BooleanBufferBuilder, make_array},
    buffer::{Buffer, NullBuffer},
    datatypes::{ArrowNativeType, DataType, TimeUnit},
};
use bytemuck::Pod;
use bytes::{Buf, Bytes};
use parquet::{
    basic::{Encoding, Type as Physical},
    column::page::{Page, PageReader},
    file::metadata::ColumnChunkMetaData,
};

use super::footer::varint;

/// A run of packed values may be of any length. It is unpacked this many at a time.
const UNPACKED_VALUES: usize = 2048;

#[derive(Debug)]
pub struct Unusual;

impl std::fmt::Display for Unusual {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a page is not plain numbers")
    }
}

pub trait Numbers: Send {
    /// Exactly so many. With zero, it checks that none are left.
    fn next(&mut self, rows: usize) -> Result<ArrayRef>;
}

/// Makes the decoder of a column chunk from its pages.
pub type Begin = Box<dyn FnOnce(Box<dyn PageReader>) -> Box<dyn Numbers>>;

/// None unless the stored numbers are those of an array of this type.
pub fn decoder(chunk: &ColumnChunkMetaData, ty: &DataType) -> Option<Begin> {
    fn of<S: Pod + Send, T: Pod + ArrowNativeType + From<S>>(ty: DataType, is_nullable: bool) -> Begin {
        Box::new(move |pages| {
            let (dictionary, levels, values, stored) = Default::default();
            Box::new(Column::<S, T> { pages, ty, is_nullable, dictionary, left: 0, levels, values, stored })
        })
    }
    use {DataType::*, Encoding::*};
    let column = chunk.column_descr();
    #[expect(deprecated, reason = "writers still list it for levels that a column does not have")]
    let is_usual = |it| matches!(it, PLAIN | RLE | BIT_PACKED | PLAIN_DICTIONARY | RLE_DICTIONARY);
    if column.max_rep_level() > 0 || column.max_def_level() > 1 || !chunk.encodings().all(is_usual) {
        return None;
    }
    let of = match (column.physical_type(), ty) {
        (Physical::INT32, Int32 | Date32) | (Physical::FLOAT, Float32) => of::<i32, i32>,
        (Physical::INT32, Decimal64(..)) => of::<i32, i64>,
        (Physical::INT64, Int64 | Decimal64(..) | Timestamp(TimeUnit::Microsecond, _)) => of::<i64, i64>,
        (Physical::DOUBLE, Float64) => of::<i64, i64>,
        _ => return None,
    };
    Some(of(ty.clone(), column.max_def_level() == 1))
}

/// It stores values of `S`, and gives those of `T`.
struct Column<S, T> {
    pages: Box<dyn PageReader>,
    ty: DataType,
    is_nullable: bool,
    dictionary: Vec<T>,
    /// The rows that are left of the present page.
    left: usize,
    levels: Runs,
    values: Values,
    stored: std::marker::PhantomData<S>,
}

enum Values {
    Plain(Bytes),
    Codes(Runs),
}

impl Default for Values {
    fn default() -> Self {
        Self::Plain(Bytes::new())
    }
}

fn plain<S: Pod, T: From<S>>(bytes: &[u8]) -> impl Iterator<Item = T> {
    bytes.chunks_exact(size_of::<S>()).map(|it| bytemuck::pod_read_unaligned::<S>(it).into())
}

impl<S: Pod, T: Pod + From<S>> Column<S, T> {
    /// Tells whether there is another page of values.
    fn turn_page(&mut self) -> Result<bool> {
        while self.left == 0 {
            let Some(page) = self.pages.get_next_page()? else { return Ok(false) };
            let (mut rest, encoding) = (page.buffer().clone(), page.encoding());
            let level_bytes = match page {
                Page::DictionaryPage { num_values, .. } => {
                    let bytes = rest.get(..num_values as usize * size_of::<S>()).context(Unusual)?;
                    let is_plain = matches!(encoding, Encoding::PLAIN | Encoding::PLAIN_DICTIONARY);
                    ensure!(is_plain && self.dictionary.is_empty(), Unusual);
                    self.dictionary = plain::<S, T>(bytes).collect();
                    continue;
                }
                Page::DataPage { .. } if !self.is_nullable => 0,
                Page::DataPage { def_level_encoding: Encoding::RLE, .. } if rest.len() >= 4 => rest.get_u32_le(),
                Page::DataPageV2 { rep_levels_byte_len: 0, def_levels_byte_len, .. } => def_levels_byte_len,
                _ => anyhow::bail!(Unusual),
            };
            ensure!(level_bytes as usize <= rest.len(), Unusual);
            self.levels = Runs::new(rest.split_to(level_bytes as usize), 1);
            self.values = match (encoding, rest.first()) {
                (Encoding::PLAIN, _) | (_, None) => Values::Plain(rest),
                (Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY, Some(&width @ ..=32)) => {
                    Values::Codes(Runs::new(rest.slice(1..), width.into()))
                }
                _ => anyhow::bail!(Unusual),
            };
            self.left = page.num_values() as usize;
        }
        Ok(true)
    }

    fn append_values(&mut self, count: usize, out: &mut Vec<T>) -> Option<()> {
        let dictionary = &self.dictionary[..];
        match &mut self.values {
            Values::Plain(bytes) => {
                out.extend(plain::<S, T>(bytes.get(..count * size_of::<S>())?));
                bytes.advance(count * size_of::<S>());
                Some(())
            }
            Values::Codes(codes) => codes.take(count, |run| {
                match run {
                    Run::Repeated(code, count) => out.resize(out.len() + count, *dictionary.get(code as usize)?),
                    Run::Listed(codes) => {
                        dictionary.get(vectors::fold(codes, 0, u32::max) as usize)?;
                        let entries = vectors::Clamped::new(dictionary);
                        vectors::widest(
                            #[inline(always)]
                            || out.extend(codes.iter().map(|&code| entries.at(code))),
                        );
                    }
                }
                Some(())
            }),
        }
    }
}

impl<S: Pod + Send, T: Pod + ArrowNativeType + From<S>> Numbers for Column<S, T> {
    fn next(&mut self, rows: usize) -> Result<ArrayRef> {
        let (mut values, mut valid, mut done) = (Vec::with_capacity(rows), BooleanBufferBuilder::new(0), 0);
        while done < rows {
            ensure!(self.turn_page()?, Unusual);
            let count = self.left.min(rows - done);
            let mut present = if self.is_nullable { 0 } else { count };
            let note = |run: Run| {
                match run {
                    Run::Repeated(level @ ..=1, count) => {
                        valid.append_n(count, level == 1);
                        present += level as usize * count;
                    }
                    Run::Repeated(..) => return None,
                    Run::Listed(levels) => {
                        let words = vectors::bits_where(levels, levels, |level, _| level == 1);
                        valid.append_packed_range(0..levels.len(), bytemuck::cast_slice(&words));
                        present += vectors::fold(levels, 0, |sum, level| sum + level) as usize;
                    }
                }
                Some(())
            };
            self.levels.take(if self.is_nullable { count } else { 0 }, note).context(Unusual)?;
            self.append_values(present, &mut values).context(Unusual)?;
            (self.left, done) = (self.left - count, done + count);
        }
        ensure!(rows > 0 || !self.turn_page()?, Unusual);
        let nulls = (values.len() < rows).then(|| NullBuffer::new(valid.finish()));
        if let Some(nulls) = &nulls {
            let mut spread = vec![T::zeroed(); rows];
            nulls.valid_indices().zip(values).for_each(|(row, value)| spread[row] = value);
            values = spread;
        }
        Ok(make_array(
            ArrayData::builder(self.ty.clone()).len(rows).add_buffer(Buffer::from_vec(values)).nulls(nulls).build()?,
        ))
    }
}

/// Parquet's mixture of repeated and bit-packed numbers.
#[derive(Default)]
struct Runs {
    rest: Bytes,
    width: u32,
    /// What is left of the present run: a number so many times, or so many that are still packed.
    repeated: (u32, usize),
    packed: usize,
    /// Those from `given` on are yet to be given.
    unpacked: Vec<u32>,
    given: usize,
}

enum Run<'a> {
    Repeated(u32, usize),
    Listed(&'a [u32]),
}

impl Runs {
    fn new(rest: Bytes, width: u32) -> Self {
        Self { rest, width, ..Self::default() }
    }

    /// Gives `each` the next so many, in pieces that are not empty. None if there are fewer.
    fn take(&mut self, mut wanted: usize, mut each: impl FnMut(Run) -> Option<()>) -> Option<()> {
        while wanted > 0 {
            let (listed, repeats) = (wanted.min(self.unpacked.len() - self.given), wanted.min(self.repeated.1));
            if listed > 0 {
                each(Run::Listed(&self.unpacked[self.given..][..listed]))?;
                (self.given, wanted) = (self.given + listed, wanted - listed);
            } else if repeats > 0 {
                each(Run::Repeated(self.repeated.0, repeats))?;
                (self.repeated.1, wanted) = (self.repeated.1 - repeats, wanted - repeats);
            } else if self.packed > 0 {
                // Some writers leave out the padding of the last run.
                let stored = (8 * self.rest.len()).checked_div(self.width as usize).unwrap_or(usize::MAX);
                let count = Some(self.packed.min(UNPACKED_VALUES).min(stored)).filter(|&count| count > 0)?;
                (self.unpacked, self.given) = (vectors::unpack(&self.rest, self.width, count), 0);
                self.rest.advance((count * self.width as usize).div_ceil(8));
                self.packed -= count;
            } else {
                self.begin_run()?;
            }
        }
        Some(())
    }

    fn begin_run(&mut self) -> Option<()> {
        let mut bytes = &self.rest[..];
        let header = u32::try_from(varint(&mut bytes)?).ok().filter(|&header| header > 1)? as usize;
        if header & 1 == 1 {
            self.packed = 8 * (header >> 1);
        } else {
            let number = bytes.split_off(..self.width.div_ceil(8) as usize)?;
            self.repeated = (number.iter().rev().fold(0, |number, &byte| number << 8 | u32::from(byte)), header >> 1);
        }
        self.rest.advance(self.rest.len() - bytes.len());
        Some(())
    }
}
