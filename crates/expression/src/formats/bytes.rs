//! Bytea and uuid.

use model::{Error, Result, SqlState, Type};

use super::invalid;

fn hex_pair(high: u8, low: u8) -> Option<u8> {
    let (high, low) = (HEX_DIGITS[usize::from(high)], HEX_DIGITS[usize::from(low)]);
    (high | low < 16).then_some(high << 4 | low)
}

/// The value of each byte that is a digit. A branch between digits and letters would go wrong for every other one of a UUID.
const HEX_DIGITS: [u8; 256] = {
    let (mut values, mut byte) = ([u8::MAX; 256], 0);
    while byte < 256 {
        if let Some(value) = (byte as u8 as char).to_digit(16) {
            values[byte] = value as u8;
        }
        byte += 1;
    }
    values
};

pub fn read_hex(text: &[u8]) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len() / 2);
    let mut rest = text.trim_ascii_start();
    while !rest.is_empty() {
        let byte = rest.first_chunk().and_then(|&[high, low]| hex_pair(high, low));
        bytes.push(byte.ok_or_else(|| Error::new(SqlState::INVALID_PARAMETER_VALUE, "invalid hexadecimal data"))?);
        rest = rest[2..].trim_ascii_start();
    }
    Ok(bytes)
}

/// As `write_hex`, with vectors.
#[inline]
pub fn hex_of_16(bytes: [u8; 16]) -> [u8; 32] {
    let half = |at: usize| if at.is_multiple_of(2) { bytes[at / 2] >> 4 } else { bytes[at / 2] & 15 };
    std::array::from_fn(half).map(|half| half + if half < 10 { b'0' } else { b'a' - 10 })
}

pub fn write_hex(bytes: &[u8], out: &mut Vec<u8>) {
    let digit = |half: u8| b"0123456789abcdef"[usize::from(half)];
    out.extend(bytes.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]));
}

/// In hexadecimal after `\x`, or else as they are, with octal escapes.
pub fn read_bytea(field: &[u8]) -> Result<Vec<u8>> {
    if let Some(hex) = field.strip_prefix(b"\\x") {
        return read_hex(hex);
    }
    let mut bytes = Vec::with_capacity(field.len());
    let mut rest = field;
    loop {
        let (byte, after) = match rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', after @ ..] => (b'\\', after),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', after @ ..] => {
                ((a - b'0') << 6 | (b - b'0') << 3 | (c - b'0'), after)
            }
            [b'\\', ..] => return Err(invalid(field, Type::Bytea)),
            [byte, after @ ..] => (*byte, after),
        };
        bytes.push(byte);
        rest = after;
    }
}

/// It may stand in braces, and a hyphen may follow any group of four digits.
pub fn read_uuid(field: &[u8]) -> Result<[u8; 16]> {
    let mut rest = field.strip_prefix(b"{").and_then(|rest| rest.strip_suffix(b"}")).unwrap_or(field);
    let mut uuid = [0; 16];
    for (at, byte) in uuid.iter_mut().enumerate() {
        if at > 0 && at % 2 == 0 {
            rest = rest.strip_prefix(b"-").unwrap_or(rest);
        }
        let pair = rest.first_chunk().and_then(|&[high, low]| hex_pair(high, low));
        *byte = pair.ok_or_else(|| invalid(field, Type::Uuid))?;
        rest = &rest[2..];
    }
    if rest.is_empty() { Ok(uuid) } else { Err(invalid(field, Type::Uuid)) }
}

pub fn write_uuid(uuid: &[u8], out: &mut Vec<u8>) {
    let (digits, mut text) = (hex_of_16(uuid.try_into().expect("a UUID has 16 bytes")), [b'-'; 36]);
    for (dashes, group) in [0..8, 8..12, 12..16, 16..20, 20..32].into_iter().enumerate() {
        text[group.start + dashes..group.end + dashes].copy_from_slice(&digits[group]);
    }
    out.extend_from_slice(&text);
}
