//! All rows of one page, in the form from which some of them are the cheapest to pick.

use std::{
    borrow::Cow,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use arrow::{
    array::{Array, ArrayRef, UInt32Array},
    buffer::{BooleanBuffer, NullBuffer, ScalarBuffer},
};
use expression::take;
use model::{Result, Type};
use vectors::Clamped;

use crate::{
    index::{Chunk, Encoding},
    packing::{unpack_keys, unpack_offsets},
    page::{Encoded, widen},
};

/// With fewer than one row in this many picked, narrow words are loaded one by one. Vectors can only pick whole words.
const SINGLY_PICKED_ONE_IN: usize = 4;

pub(crate) enum Decoded {
    Values(ArrayRef),
    /// Positions in the chunk's dictionary.
    Keys(Words),
    Offsets {
        base: i64,
        offsets: Words,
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

/// What a page is decoded for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    FewRows,
    ManyRows,
    /// It will be kept, so it should be small.
    Cache,
}

/// A number for each row.
pub(crate) enum Words {
    Of8(Vec<u8>),
    Of16(Vec<u16>),
    Of32(ScalarBuffer<u32>),
}

/// Runs `$body` with the words as a slice, compiled anew for each width.
macro_rules! with_words {
    ($words:expr, |$slice:ident| $body:expr) => {
        match $words {
            Words::Of8($slice) => $body,
            Words::Of16($slice) => $body,
            Words::Of32($slice) => $body,
        }
    };
}

impl Decoded {
    pub fn new(page: Encoded, chunk: &Chunk, purpose: Purpose) -> Result<Self> {
        let words = |words: Vec<u32>| match purpose {
            Purpose::Cache => Words::narrowest(&words),
            _ => Words::Of32(words.into()),
        };
        let (mut bytes, base) = (page.bytes, chunk.bounds.base().filter(|_| page.encoding == Encoding::Deltas));
        Ok(match (page.encoding, chunk.dictionary, base) {
            (Encoding::Keys, Some(dictionary), _) => {
                Self::Keys(words(page.spread_words(unpack_keys(bytes, page.values()), dictionary.rows)))
            }
            (_, _, Some(base))
                if purpose == Purpose::FewRows
                    && page.values() > 0
                    && let Some(nulls) = &page.nulls =>
            {
                Self::Present { base, offsets: unpack_offsets(&mut bytes, base), ranks: ranks_of(nulls) }
            }
            (_, _, Some(base)) if !page.has_32_bits() || purpose == Purpose::Cache && has_narrow_range(chunk) => {
                let offsets = words(page.spread_words(unpack_offsets(&mut bytes, base), 0));
                Self::Offsets { base, offsets, nulls: page.nulls }
            }
            _ => Self::Values(page.decode()?),
        })
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Values(values) => values.get_array_memory_size(),
            Self::Keys(keys) => keys.memory_bytes(),
            Self::Offsets { offsets, nulls, .. } => {
                offsets.memory_bytes() + nulls.as_ref().map_or(0, |nulls| nulls.buffer().capacity())
            }
            Self::Present { offsets, ranks, .. } => size_of_val(&offsets[..]) + size_of_val(&ranks[..]),
        }
    }

    /// The rows in `range`, or only the `picked` ones, which count from its start.
    pub fn pick(&self, ty: Type, range: Range<usize>, picked: Option<ScalarBuffer<u32>>) -> Result<ArrayRef> {
        let (start, rows) = (range.start, range.len());
        let slice = |values: &ArrayRef| if rows == values.len() { values.clone() } else { values.slice(start, rows) };
        Ok(match (self, picked) {
            (Self::Values(values), None) => slice(values),
            (Self::Values(values), Some(picked)) => take(&slice(values), &UInt32Array::new(picked, None))?,
            (Self::Keys(Words::Of32(keys)), None) => Arc::new(UInt32Array::new(keys.slice(start, rows), None)),
            (Self::Keys(keys), None) => Arc::new(UInt32Array::from(keys.whole(range).into_owned())),
            (Self::Keys(keys), Some(picked)) => Arc::new(UInt32Array::from(keys.pick(range, &picked))),
            (Self::Offsets { base, offsets, nulls }, None) => {
                let nulls = nulls.as_ref().map(|nulls| nulls.slice(start, rows));
                with_words!(offsets, |offsets| widen(ty, *base, &offsets[range], nulls))
            }
            (Self::Offsets { base, offsets, nulls }, Some(picked)) => {
                let pick = |nulls: &NullBuffer| model::take_bits(&nulls.inner().slice(start, rows), &picked).into();
                widen(ty, *base, &offsets.pick(range, &picked), nulls.as_ref().map(pick))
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

    /// Which of these rows have a stored number among the `wanted`, if that can be told without making their values.
    pub fn are_within(&self, rows: Range<usize>, wanted: &RangeInclusive<i64>) -> Option<BooleanBuffer> {
        macro_rules! test {
            ($offsets:expr, $word:ty, $least:expr, $greatest:expr) => {{
                let (offsets, greatest) = (&$offsets[rows.clone()], $greatest.min(<$word>::MAX.into()));
                let (least, span) = ($least as $word, (greatest - $least) as $word);
                match $least <= greatest {
                    true => vectors::bits_where(offsets, offsets, move |it, _| it.wrapping_sub(least) <= span),
                    false => vec![0; rows.len().div_ceil(64)],
                }
            }};
        }
        let Self::Offsets { base, offsets, nulls } = self else { return None };
        let [least, greatest] = [wanted.start(), wanted.end()].map(|&end| i128::from(end) - i128::from(*base));
        let bits = match offsets {
            Words::Of8(offsets) => test!(offsets, u8, least.max(0), greatest),
            Words::Of16(offsets) => test!(offsets, u16, least.max(0), greatest),
            Words::Of32(offsets) => test!(offsets, u32, least.max(0), greatest),
        };
        let bits = BooleanBuffer::new(bits.into(), 0, rows.len());
        Some(nulls.as_ref().map(|valid| &bits & &valid.inner().slice(rows.start, rows.len())).unwrap_or(bits))
    }
}

fn has_narrow_range(chunk: &Chunk) -> bool {
    chunk.bounds.stored_range().is_some_and(|(least, greatest)| greatest.abs_diff(least) <= u16::MAX.into())
}

impl Words {
    fn narrowest(words: &[u32]) -> Self {
        match vectors::fold(words, 0, |all, word| all | word) {
            ..0x100 => Self::Of8(vectors::map(words, |word| word as u8)),
            0x100..0x1_0000 => Self::Of16(vectors::map(words, |word| word as u16)),
            _ => Self::Of32(words.to_vec().into()),
        }
    }

    fn memory_bytes(&self) -> usize {
        with_words!(self, |words| size_of_val(&words[..]))
    }

    fn whole(&self, rows: Range<usize>) -> Cow<'_, [u32]> {
        match self {
            Self::Of8(words) => vectors::map(&words[rows], u32::from).into(),
            Self::Of16(words) => vectors::map(&words[rows], u32::from).into(),
            Self::Of32(words) => words[rows].into(),
        }
    }

    fn pick(&self, rows: Range<usize>, picked: &[u32]) -> Vec<u32> {
        fn singly<W: Copy + Into<u32>>(words: &[W], picked: &[u32]) -> Vec<u32> {
            picked.iter().map(|&row| words[row as usize].into()).collect()
        }
        let are_few = picked.len() * SINGLY_PICKED_ONE_IN < rows.len();
        match self {
            Self::Of8(words) if are_few => singly(&words[rows], picked),
            Self::Of16(words) if are_few => singly(&words[rows], picked),
            _ => vectors::gather(&self.whole(rows), picked),
        }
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
