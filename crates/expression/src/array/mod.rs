//! The bytes of an array, which sort, compare and hash as PostgreSQL's arrays do.
//!
//! An array is a zero, its *items*, `END`, and a trailer with the items' spellings (see `spelling`). An item is a tag and
//! then bytes that sort as the element does. The tag tells where it ends, so only `elements` needs to know its type.
//!
//! | tag | is followed by | for |
//! |---|---|---|
//! | `STRING` | bytes up to a zero | texts; and a bytea or a `jsonb`, with its zeros and ones escaped |
//! | `NUMBER` | the key of a `long_numeric` | numerics |
//! | `EIGHT`, `SIXTEEN` | so many bytes | floats; uuids and intervals |
//! | `ZERO` + n, `ZERO` - 1 - n | the n bytes that an integer needs, the highest first | integers of any width, booleans, dates and times |
//! | `NULL` | nothing | |
//!
//! An array whose subscripts start at zero ends in `END_FROM_ZERO` instead. PostgreSQL sorts by elements first, and by lower
//! bounds last. The tags after `END` are free for arrays of other shapes.

mod elements;
mod formats;
mod members;
#[cfg(test)]
mod tests;

use arrow::array::LargeBinaryArray;
pub use elements::{Decoder, Encoder, from_bounded_elements, from_elements, to_elements};
pub use formats::{ArrayReader, ArrayWriter};
pub use members::{Members, integer_series};
use model::Result;

use crate::spelling::{self, Trailer};

const END_FROM_ZERO: u8 = 3;
const END: u8 = 4;
const STRING: u8 = 0x10;
const NUMBER: u8 = 0x11;
const EIGHT: u8 = 0x12;
const SIXTEEN: u8 = 0x13;
const ZERO: u8 = 0x80;
const NULL: u8 = 0xff;

/// One element. Those of one type compare as their keys do, and NULL is the greatest.
#[derive(Clone, Copy)]
pub struct Item<'a> {
    pub key: &'a [u8],
    spelling: &'a [u8],
}

impl<'a> Item<'a> {
    pub const NULL: Self = Self { key: &[NULL], spelling: &[] };

    #[inline]
    pub fn is_null(self) -> bool {
        self.key[0] == NULL
    }

    #[inline]
    fn string(self) -> &'a [u8] {
        if let [STRING, string @ .., _] = self.key { string } else { &[] }
    }

    /// Of an array of texts.
    #[inline]
    pub fn text(self) -> Option<&'a str> {
        str::from_utf8(self.string()).ok().filter(|_| !self.is_null())
    }

    /// Of an array of integers.
    #[inline]
    pub fn integer(self) -> Option<i64> {
        let sign = if self.key[0] < ZERO { -1 } else { 0 };
        (!self.is_null()).then(|| self.key[1..].iter().fold(sign, |high, &byte| high << 8 | i64::from(byte)))
    }

    /// Keys are short, and mostly differ at once, so this is faster than a call of `memcmp`.
    #[inline]
    pub fn equals(self, other: Item) -> bool {
        self.key.len() == other.key.len() && self.key.iter().zip(other.key).all(|(ours, theirs)| ours == theirs)
    }
}

#[derive(Clone, Default)]
pub struct Items<'a> {
    keys: &'a [u8],
    trailer: &'a [u8],
}

#[inline]
pub fn items(array: &[u8]) -> Items<'_> {
    let (keys, trailer) = spelling::split(array);
    Items { keys: keys.get(1..).unwrap_or_default(), trailer }
}

/// As `items`, without their spellings. They serve to count and to compare, and not to make values.
#[inline(always)]
pub fn keys(array: &[u8]) -> Items<'_> {
    Items { keys: array.get(1..).unwrap_or_default(), trailer: &[] }
}

/// The subscript of an array's first element, which is zero or one.
#[inline]
pub fn lower_bound(array: &[u8]) -> i32 {
    i32::from(spelling::split(array).0.last() != Some(&END_FROM_ZERO))
}

impl<'a> Iterator for Items<'a> {
    type Item = Item<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Item<'a>> {
        let (&tag, rest) = self.keys.split_first()?;
        let length = match tag {
            NULL => 0,
            ZERO.. => usize::from(tag - ZERO),
            STRING => length_through(0, rest),
            NUMBER => number_length(rest),
            EIGHT => 8,
            SIXTEEN => 16,
            END_FROM_ZERO | END => return None,
            _ => usize::from(ZERO - 1 - tag),
        };
        Some(Item { key: self.keys.split_off(..=length)?, spelling: spelling::next(&mut self.trailer) })
    }
}

/// The elements of an array of integers. It reads whole words, and so needs no loop or branch on an item's length.
#[derive(Clone)]
pub struct Integers<'a>(&'a [u8]);

impl<'a> Integers<'a> {
    /// Of a row that is not NULL. The later rows' bytes stay in sight, so that a word can be read at the array's end too.
    #[inline]
    pub fn of(arrays: &'a LargeBinaryArray, row: usize) -> Self {
        Self(&arrays.value_data()[arrays.value_offsets()[row] as usize + 1..])
    }
}

impl Iterator for Integers<'_> {
    type Item = Option<i64>;

    #[inline(always)]
    fn next(&mut self) -> Option<Option<i64>> {
        let (&tag, rest) = self.0.split_first().filter(|(tag, _)| **tag > END)?;
        let sign = u64::from(tag >> 7).wrapping_sub(1);
        let length = if tag == NULL { 0 } else { usize::from((tag ^ sign as u8) & !ZERO) };
        let integer = match rest.first_chunk() {
            Some(&word) => ((u64::from_be_bytes(word) ^ sign).unbounded_shr(64 - 8 * length as u32) ^ sign) as i64,
            None => Item { key: self.0.get(..=length)?, spelling: &[] }.integer().unwrap_or(0),
        };
        self.0 = rest.get(length..)?;
        Some((tag != NULL).then_some(integer))
    }
}

/// How many bytes there are up to and with the first that is `end`.
#[inline]
pub fn length_through(end: u8, bytes: &[u8]) -> usize {
    const ONES: u64 = u64::MAX / 255;
    let Some(&word) = bytes.first_chunk() else {
        return bytes.iter().position(|&byte| byte == end).map_or(bytes.len(), |at| at + 1);
    };
    // Most strings end within a word, which is searched without a call or a loop.
    let word = u64::from_le_bytes(word) ^ (ONES * u64::from(end));
    match word.wrapping_sub(ONES) & !word & (ONES << 7) {
        0 => memchr::memchr(end, bytes).map_or(bytes.len(), |at| at + 1),
        found => found.trailing_zeros() as usize / 8 + 1,
    }
}

/// The length of the key of a `long_numeric` with which `bytes` start.
#[inline]
pub fn number_length(bytes: &[u8]) -> usize {
    2 + length_through(if bytes[0] < 0x80 { u8::MAX } else { 0 }, &bytes[2..])
}

#[inline(always)]
fn write_integer(number: i64, out: &mut Vec<u8>) {
    let length = (64 - (number ^ (number >> 63)).leading_zeros()).div_ceil(8);
    let mut item = [if number < 0 { ZERO - 1 - length as u8 } else { ZERO + length as u8 }; 9];
    item[1..].copy_from_slice(&number.wrapping_shl(64 - 8 * length).to_be_bytes());
    // A copy of a fixed size needs no call.
    out.extend_from_slice(&item);
    out.truncate(out.len() - 8 + length as usize);
}

/// An array of one element for each integer, as `array_agg` and `= ANY` take their arguments.
fn arrays_of_one(integers: &[impl Copy + Into<i64>]) -> LargeBinaryArray {
    let mut bytes = Vec::with_capacity(size_of_val(integers) + 3 * integers.len() + size_of::<i64>());
    let ends = integers.iter().map(|&integer| {
        bytes.push(0);
        write_integer(integer.into(), &mut bytes);
        bytes.push(END);
        bytes.len() as i64
    });
    let offsets = arrow::buffer::OffsetBuffer::new([0].into_iter().chain(ends).collect());
    LargeBinaryArray::new(offsets, bytes.into(), None)
}

/// An array in the making. It can be used again after `finish`.
pub struct Draft {
    bytes: Vec<u8>,
    trailer: Trailer,
    end: u8,
}

impl Default for Draft {
    fn default() -> Self {
        Self { bytes: vec![0], trailer: Trailer::default(), end: END }
    }
}

impl Draft {
    /// The lower bound is zero or one. An array that stays empty has none.
    #[inline]
    pub fn start_at(&mut self, lower_bound: i32) -> &mut Self {
        self.end = if lower_bound == 0 { END_FROM_ZERO } else { END };
        self
    }

    #[inline]
    pub fn push(&mut self, item: Item) {
        self.bytes.extend_from_slice(item.key);
        self.trailer.push(item.spelling);
    }

    #[inline]
    pub fn extend<'a>(&mut self, items: impl IntoIterator<Item = Item<'a>>) -> Result<()> {
        items.into_iter().try_for_each(|item| {
            self.push(item);
            self.check()
        })
    }

    /// Adds the elements of the arrays that stand one after another in `bytes`.
    pub fn extend_from_arrays(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let (mut rest, mut count) = (keys(bytes), 0);
            while rest.next().is_some() {
                count += 1;
            }
            let end = bytes.len() - rest.keys.len();
            let trailer = rest.keys.iter().skip(1).take_while(|&&byte| byte != 0).count();
            match bytes[1..].first_chunk::<16>() {
                // A copy of a fixed size needs no call.
                Some(chunk) if trailer == 0 && end <= 1 + chunk.len() => {
                    self.bytes.extend_from_slice(chunk);
                    self.bytes.truncate(self.bytes.len() - chunk.len() + end - 1);
                    (0..count).for_each(|_| self.trailer.push(&[]));
                    self.check()?;
                }
                _ => self.extend(items(&bytes[..=end + trailer]))?,
            }
            bytes = &bytes[end + trailer + 1..];
        }
        Ok(())
    }

    #[inline]
    pub fn push_text(&mut self, text: Option<&str>) {
        match text {
            Some(text) => self.push_string(text.as_bytes(), &[]),
            None => self.push(Item::NULL),
        }
    }

    #[inline]
    pub fn push_integer(&mut self, number: i64) {
        write_integer(number, &mut self.bytes);
        self.trailer.push(&[]);
    }

    /// A `long_numeric`.
    pub fn push_number(&mut self, number: &[u8]) {
        let (key, zeros) = spelling::split(number);
        self.push_tagged(NUMBER, key, zeros);
    }

    /// A `jsonb`, or an array that is a member of a set.
    pub fn push_nested(&mut self, value: &[u8]) {
        let (key, spelling) = spelling::split(value);
        self.push_escaped(key, spelling);
    }

    #[inline]
    fn push_string(&mut self, string: &[u8], spelling: &[u8]) {
        self.push_tagged(STRING, string, spelling);
        self.bytes.push(0);
    }

    fn push_escaped(&mut self, bytes: &[u8], spelling: &[u8]) {
        self.push_tagged(STRING, &[], spelling);
        for &byte in bytes {
            if byte <= 1 { self.bytes.extend([1, byte + 1]) } else { self.bytes.push(byte) }
        }
        self.bytes.push(0);
    }

    #[inline]
    fn push_tagged(&mut self, tag: u8, bytes: &[u8], spelling: &[u8]) {
        self.bytes.push(tag);
        self.push(Item { key: bytes, spelling });
    }

    /// Fails if it has outgrown a value.
    #[inline]
    pub fn check(&self) -> Result<()> {
        crate::within_limit(self.bytes.len() + self.trailer.bytes())
    }

    #[inline]
    pub fn finish<T>(&mut self, take: impl FnOnce(&[u8]) -> T) -> T {
        let end = std::mem::replace(&mut self.end, END);
        self.bytes.push(if self.bytes.len() == 1 { END } else { end });
        self.trailer.move_to(&mut self.bytes);
        let taken = take(&self.bytes);
        self.bytes.truncate(1);
        taken
    }
}
