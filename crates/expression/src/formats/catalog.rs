//! The small types of `pg_catalog`: `oid`, `name`, `"char"`, and `regclass` with its kin.

use model::{Error, Result, SqlState, Type};

use super::{digits::write_integer, number::read_integer};

pub const MAX_NAME_BYTES: usize = 63;

/// A negative number stands for the one with the same 32 bits.
pub fn read_oid(field: &[u8]) -> Result<u32> {
    let number: i64 = read_integer(field, Type::Oid)?;
    u32::try_from(number).or(i32::try_from(number).map(i32::cast_unsigned)).map_err(|_| {
        Error::new(SqlState::NUMERIC_OUT_OF_RANGE, format!("value \"{number}\" is out of range for type oid"))
    })
}

pub fn read_letter(field: &[u8]) -> u8 {
    match *field {
        [b'\\', a @ b'0'..=b'7', b @ b'0'..=b'7', c @ b'0'..=b'7'] => (a & 3) << 6 | (b & 7) << 3 | c & 7,
        _ => field.first().copied().unwrap_or(0),
    }
}

pub fn letter_text(byte: u8) -> String {
    match byte {
        0 => String::new(),
        1..=127 => char::from(byte).into(),
        _ => format!("\\{byte:o}"),
    }
}

/// The bytes of a `Type::Reg`. A client's value has only a name or only an OID, until binding has looked it up.
pub fn named_oid(oid: u32, name: &str) -> Vec<u8> {
    [&oid.to_be_bytes(), name.as_bytes()].concat()
}

pub fn oid_and_name(value: &[u8]) -> (u32, &str) {
    let (oid, name) = value.split_first_chunk().unwrap_or((&[0; 4], &[]));
    (u32::from_be_bytes(*oid), str::from_utf8(name).unwrap_or_default())
}

pub fn read_named_oid(text: &str) -> Result<Vec<u8>> {
    Ok(match text {
        "-" => named_oid(0, ""),
        _ if text.bytes().all(|byte| byte.is_ascii_digit()) => named_oid(read_oid(text.as_bytes())?, ""),
        _ => named_oid(0, text),
    })
}

pub fn write_named_oid(value: &[u8], out: &mut Vec<u8>) {
    match oid_and_name(value) {
        (0, "") => out.push(b'-'),
        (oid, "") => write_integer(oid.into(), out),
        (_, name) => out.extend_from_slice(name.as_bytes()),
    }
}
