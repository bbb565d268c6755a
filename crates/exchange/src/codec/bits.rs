//! Reading and writing varints and runs of bits.

use arrow::array::ArrowNativeTypeOp;
use model::Result;

use super::garbled;

/// Keeps the position of a bit within 32 bits. A series has at most five unary bits a value, and so takes far less.
const MOST_UNARY_BYTES: usize = 1 << 28;

/// What is left of a frame.
pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn take(&mut self, bytes: usize) -> Result<&'a [u8]> {
        self.0.split_off(..bytes).ok_or_else(|| garbled("it ends too soon"))
    }

    pub fn byte(&mut self) -> Result<u8> {
        Ok(self.take(1)?[0])
    }

    /// Takes the next byte if it is this one.
    pub fn skips(&mut self, mark: u8) -> bool {
        self.0.strip_prefix(&[mark]).map(|rest| self.0 = rest).is_some()
    }

    pub fn varint(&mut self) -> Result<u64> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).map_err(garbled)?;
        Ok(value)
    }

    pub fn signed(&mut self) -> Result<i64> {
        self.varint().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    pub fn count(&mut self, max: usize) -> Result<usize> {
        Some(self.varint()? as usize).filter(|&count| count <= max).ok_or_else(|| garbled("a count is too large"))
    }

    /// Bytes behind their length.
    pub fn piece(&mut self) -> Result<&'a [u8]> {
        let bytes = self.varint()?;
        self.take(bytes as usize)
    }
}

pub fn write_varint(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

pub fn write_signed(value: i64, out: &mut Vec<u8>) {
    write_varint(((value << 1) ^ (value >> 63)) as u64, out);
}

pub fn write_piece(piece: &[u8], out: &mut Vec<u8>) {
    write_varint(piece.len() as u64, out);
    out.extend_from_slice(piece);
}

/// What a series is decoded into. A vector holds twice as many values of 32 bits as of 64.
pub trait Word: ArrowNativeTypeOp {
    fn low_bits_of(value: u64) -> Self;
    fn all_of(values: Vec<u32>) -> Vec<Self>;
}

impl Word for u32 {
    #[inline(always)]
    fn low_bits_of(value: u64) -> Self {
        value as Self
    }

    fn all_of(values: Vec<u32>) -> Vec<Self> {
        values
    }
}

impl Word for i64 {
    #[inline(always)]
    fn low_bits_of(value: u64) -> Self {
        value as Self
    }

    fn all_of(values: Vec<u32>) -> Vec<Self> {
        vectors::map(&values, Self::from)
    }
}

pub fn unpack<T: Word>(input: &mut Input, count: usize, width: u32) -> Result<Vec<T>> {
    // Unpacking is faster if it may read beyond the end.
    let packed = input.0;
    input.take((count * width as usize).div_ceil(8))?;
    Ok(match width <= u32::BITS {
        true => T::all_of(vectors::unpack(packed, width, count)),
        false => vectors::map(&vectors::unpack_wide(packed, width, count), T::low_bits_of),
    })
}

/// For each value, `value >> shift` zero bits and then a one.
pub fn pack_unary(values: &[u64], shift: u32, out: &mut Vec<u8>) {
    let (mut word, mut bit) = (0_u64, 0);
    for value in values {
        bit += value >> shift;
        while bit >= 64 {
            out.extend_from_slice(&std::mem::take(&mut word).to_le_bytes());
            bit -= 64;
        }
        word |= 1 << bit;
        bit += 1;
    }
    out.extend_from_slice(&word.to_le_bytes()[..bit.div_ceil(8) as usize]);
}

/// What `pack_unary` wrote: the distances between the first `count` ones.
pub fn unpack_unary(input: &mut Input, count: usize) -> Result<Vec<u32>> {
    // One more one stands just before the input, so that the first distance is like the others.
    let (mut words, mut ones) = (vec![1 << 63], 0);
    let (whole, rest) = input.0[..input.0.len().min(MOST_UNARY_BYTES)].as_chunks();
    let last = std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
    let mut unread = whole.iter().chain([&last]).map(|&bytes| u64::from_le_bytes(bytes));
    while ones < count {
        let word = unread.next().ok_or_else(|| garbled("it ends too soon"))?;
        ones += word.count_ones() as usize;
        words.push(word);
    }
    let positions = vectors::positions(&words);
    input.take((positions[count] - positions[0]).div_ceil(8) as usize)?;
    Ok(vectors::zip_noting(&positions[1..=count], &positions[..count], |next, last| (next - last - 1, 0)).0)
}
