//! Decimal digits, eight at a time. Appending a fixed size is one store, where appending a number's own length is a call,
//! and those calls were most of what a large answer's text cost.

const EIGHT_DIGITS: u64 = 100_000_000;
const ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);

#[inline]
pub fn write_integer(value: i64, out: &mut Vec<u8>) {
    if value < 0 {
        out.push(b'-');
    }
    write_padded(value.unsigned_abs(), 1, out);
}

/// With zeros in front, if it has fewer than `width` digits. `width` is not zero.
#[inline]
pub fn write_padded(value: u64, width: usize, out: &mut Vec<u8>) {
    if value >= EIGHT_DIGITS || width > 8 {
        return write_long(value, width, out);
    }
    let digits = eight_digits(value);
    let skipped = (digits.trailing_zeros() as usize / 8).min(8 - width);
    out.extend_from_slice(&((digits + ZEROS) >> (8 * skipped)).to_le_bytes());
    out.truncate(out.len() - skipped);
}

fn write_long(value: u64, width: usize, out: &mut Vec<u8>) {
    write_padded(value / EIGHT_DIGITS, width.saturating_sub(8).max(1), out);
    out.extend_from_slice(&(eight_digits(value % EIGHT_DIGITS) + ZEROS).to_le_bytes());
}

/// `value` is below 100.
#[inline]
pub fn two_digits(value: u32) -> [u8; 2] {
    [b'0' + (value / 10) as u8, b'0' + (value % 10) as u8]
}

/// A digit in each byte, the first in the lowest. Each step halves all parts at once, dividing by a multiplication.
#[inline]
fn eight_digits(value: u64) -> u64 {
    let fours = (value / 10_000) | ((value % 10_000) << 32);
    let hundreds = ((fours * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let twos = hundreds | ((fours - hundreds * 100) << 16);
    let tens = ((twos * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | ((twos - tens * 10) << 8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digits_are_those_of_the_standard_library() {
        let edges = (0..20).flat_map(|power| [10_u64.pow(power) - 1, 10_u64.pow(power)]);
        for value in (0..10_000).flat_map(|part| [part, part * 10_001]).chain(edges).chain([u64::MAX]) {
            for width in [1, 2, 8, 9, 19] {
                let mut out = b"x".to_vec();
                write_padded(value, width, &mut out);
                assert_eq!(out, format!("x{value:0width$}").as_bytes());
            }
            for value in [value as i64, (value as i64).wrapping_neg(), i64::MIN] {
                let mut out = Vec::new();
                write_integer(value, &mut out);
                assert_eq!(out, value.to_string().as_bytes());
            }
        }
    }
}
