//! Reading and writing varints and runs of bits.

use model::Result;

use super::garbled;

/// What is left of a frame.
pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn take(&mut self, bytes: usize) -> Result<&'a [u8]> {
        self.0.split_off(..bytes).ok_or_else(|| garbled("it ends too soon"))
    }

    pub fn byte(&mut self) -> Result<u8> {
        Ok(self.take(1)?[0])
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

pub fn unpack(input: &mut Input, count: usize, width: u32) -> Result<Vec<u64>> {
    Ok(vectors::unpack_wide(input.take((count * width as usize).div_ceil(8))?, width, count))
}

/// For each value, `value >> shift` zero bits and then a one.
pub fn pack_unary(values: &[u64], shift: u32, out: &mut Vec<u8>) {
    let bits = values.iter().map(|value| (value >> shift) as usize + 1).sum::<usize>();
    let mut next_bit = out.len() * 8;
    out.resize(out.len() + bits.div_ceil(8), 0);
    for value in values {
        let bit = next_bit + (value >> shift) as usize;
        out[bit / 8] |= 1 << (bit % 8);
        next_bit = bit + 1;
    }
}

/// Adds what `pack_unary` wrote to the low bits in `values`.
pub fn unpack_unary(input: &mut Input, shift: u32, values: &mut [u64]) -> Result<()> {
    let mut ones = arrow::util::bit_iterator::BitIndexIterator::new(input.0, 0, input.0.len() * 8);
    let mut next_bit = 0;
    for value in values {
        let bit = ones.next().ok_or_else(|| garbled("it ends too soon"))?;
        *value |= ((bit - next_bit) as u64).wrapping_shl(shift);
        next_bit = bit + 1;
    }
    input.take(next_bit.div_ceil(8)).map(drop)
}
