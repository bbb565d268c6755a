//! Deletion vectors, which both formats store alike: a magic number and a portable Roaring bitmap of 64-bit positions.

use anyhow::{Context, Result, ensure};
pub use roaring::RoaringTreemap as Positions;

const MAGIC: [u8; 4] = 1_681_511_377_u32.to_le_bytes();

/// In a file, a vector stands between its length and its CRC-32.
pub const FRAME_BYTES: u64 = 8;

/// `rows` is how many positions the log says that it has.
pub fn decode(vector: &[u8], rows: u64) -> Result<Positions> {
    let Some(bitmap) = vector.strip_prefix(&MAGIC) else {
        return crate::unsupported("a deletion vector that is not in the portable Roaring format");
    };
    let positions = Positions::deserialize_from(bitmap).ok().context("a deletion vector is damaged")?;
    ensure!(positions.len() == rows, "a deletion vector has {} rows, and the log says {rows}", positions.len());
    Ok(positions)
}

pub fn decode_framed(frame: &[u8], rows: u64) -> Result<Positions> {
    let checked = || {
        let (length, rest) = frame.split_first_chunk()?;
        let (vector, checksum) = rest.split_last_chunk()?;
        let is_whole = u32::from_be_bytes(*length) as usize == vector.len();
        (is_whole && crc32fast::hash(vector).to_be_bytes() == *checksum).then_some(vector)
    };
    decode(checked().context("a deletion vector fails its checksum")?, rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_byte_of_a_stored_vector_is_noticed() {
        let (positions, mut vector) = (Positions::from_iter([0, 7, 70_000, 1 << 33]), MAGIC.to_vec());
        positions.serialize_into(&mut vector).unwrap();
        let frame =
            [&(vector.len() as u32).to_be_bytes()[..], &vector, &crc32fast::hash(&vector).to_be_bytes()].concat();
        assert_eq!(decode_framed(&frame, 4).unwrap(), positions);
        assert!(decode_framed(&frame, 5).is_err());
        for at in 0..frame.len() {
            let mut damaged = frame.clone();
            damaged[at] ^= 1;
            assert!(decode_framed(&damaged, 4).is_err() && decode_framed(&frame[..at], 4).is_err());
        }
    }
}
