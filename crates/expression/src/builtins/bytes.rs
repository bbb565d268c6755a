//! Functions of bytea and uuid, and digests.

use arrow::array::{Array, ArrayRef, AsArray};
use base64::{Engine, engine::general_purpose::STANDARD};
use md5::{Digest, Md5};
use model::{Error, Result, SqlState, Type};
use sha2::{Sha224, Sha256, Sha384, Sha512};

use super::{Builtin, fallible, kinds::*, text::negative_length, total};
use crate::{
    formats::{hex_of_16, read_bytea, read_hex, write_hex},
    run::Call,
};

/// PostgreSQL breaks base64 into lines, each of which encodes this much.
const BASE64_LINE_BYTES: usize = 57;

/// Texts are digested side by side if there are so many, and none is so long that the others would wait for it.
const LEAST_TEXTS_SIDE_BY_SIDE: usize = 8;
const MOST_BYTES_SIDE_BY_SIDE: usize = 1 << 10;

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    total!("||", (a: Bytea, b: Bytea) -> Bytea, [a, b].concat()),
    total!("length octet_length", (bytes: Bytea) -> Int, bytes.len() as i32),
    total!("bit_length", (bytes: Bytea) -> Int, (bytes.len() as i32).saturating_mul(8)),
    total!("substring substr", (bytes: Bytea, from: Int) -> Bytea, between(bytes, from, i64::MAX)),
    fallible!("substring substr", (bytes: Bytea, from: Int, count: Int) -> Bytea,
        between(bytes, from, i64::from(from) + i64::from(u32::try_from(count).map_err(|_| negative_length())?))),
    total!("position", (bytes: Bytea, needle: Bytea) -> Int,
        memchr::memmem::find(bytes, needle).map_or(0, |at| at as i32 + 1)),
    fallible!("get_byte", (bytes: Bytea, at: Int) -> Int, get_byte(bytes, at)?),
    fallible!("encode", (bytes: Bytea, format: Text) -> Text, encode(bytes, format)?),
    fallible!("decode", (text: Text, format: Text) -> Bytea, decode(text, format)?),
    Builtin::new("md5", &[Type::Text], md5_of_texts).returning(|_| Type::Text),
    total!("md5", (bytes: Bytea) -> Text, hex(&Md5::digest(bytes))),
    total!("sha224", (bytes: Bytea) -> Bytea, &Sha224::digest(bytes)[..]),
    total!("sha256", (bytes: Bytea) -> Bytea, &Sha256::digest(bytes)[..]),
    total!("sha384", (bytes: Bytea) -> Bytea, &Sha384::digest(bytes)[..]),
    total!("sha512", (bytes: Bytea) -> Bytea, &Sha512::digest(bytes)[..]),
    total!("gen_random_uuid", () -> Uuid, random_uuid()).volatile(),
];

/// Tools make their keys so.
fn md5_of_texts(call: &Call) -> Result<ArrayRef> {
    const LANES: usize = vectors::MD5_LANES;
    let (texts, mut digests) = (call.args[0].as_string::<i32>(), None);
    let text = |row: usize| texts.value(row.min(texts.len() - 1)).as_bytes();
    written(call, |row, out| {
        if row % LANES == 0 {
            let (next, count) =
                (std::array::from_fn::<_, LANES, _>(|lane| text(row + lane)), LANES.min(call.rows - row));
            let suits = count >= LEAST_TEXTS_SIDE_BY_SIDE && next.iter().all(|it| it.len() <= MOST_BYTES_SIDE_BY_SIDE);
            digests = suits.then(|| vectors::md5(&next[..count]));
        }
        let is_valid = texts.is_valid(row.min(texts.len() - 1));
        if is_valid {
            let digest = digests.as_ref().map_or_else(|| Md5::digest(text(row)).into(), |all| all[row % LANES]);
            out.extend_from_slice(&hex_of_16(digest));
        }
        Ok(is_valid)
    })
}

/// Positions count from one, and `end` is not included.
fn between(bytes: &[u8], from: i32, end: i64) -> &[u8] {
    let index = |position: i64| (position - 1).clamp(0, bytes.len() as i64) as usize;
    &bytes[index(from.into())..index(end)]
}

fn get_byte(bytes: &[u8], at: i32) -> Result<i32> {
    let missing = || format!("index {at} out of valid range, 0..{}", bytes.len() as i64 - 1);
    bytes.get(at as usize).map(|&byte| byte.into()).ok_or_else(|| Error::new(SqlState::SUBSCRIPT_ERROR, missing()))
}

fn hex(bytes: &[u8]) -> String {
    let mut text = Vec::with_capacity(bytes.len() * 2);
    write_hex(bytes, &mut text);
    String::from_utf8(text).expect("hexadecimal digits are ASCII")
}

fn encode(bytes: &[u8], format: &str) -> Result<String> {
    let line = |line: &[u8]| STANDARD.encode(line) + if line.len() == BASE64_LINE_BYTES { "\n" } else { "" };
    match format.to_ascii_lowercase().as_str() {
        "hex" => Ok(hex(bytes)),
        "base64" => Ok(bytes.chunks(BASE64_LINE_BYTES).map(line).collect()),
        "escape" => escape(bytes),
        _ => Err(invalid(format!("unrecognized encoding: \"{format}\""))),
    }
}

fn escape(bytes: &[u8]) -> Result<String> {
    let mut text = String::new();
    for (at, &byte) in bytes.iter().enumerate() {
        match byte {
            b'\\' => text.push_str("\\\\"),
            0 | 128.. => {
                text.extend([b'\\', b'0' + (byte >> 6), b'0' + (byte >> 3 & 7), b'0' + (byte & 7)].map(char::from))
            }
            _ => text.push(byte.into()),
        }
        memory::check_every(at)?;
        within_limit(text.len())?;
    }
    Ok(text)
}

fn decode(text: &str, format: &str) -> Result<Vec<u8>> {
    match format.to_ascii_lowercase().as_str() {
        "hex" => read_hex(text.as_bytes()),
        "base64" => {
            let packed: String = text.split_ascii_whitespace().collect();
            STANDARD.decode(packed).map_err(|_| invalid("invalid base64 sequence"))
        }
        "escape" if text.starts_with("\\x") => {
            Err(Error::new(SqlState::INVALID_TEXT, "invalid input syntax for type bytea"))
        }
        "escape" => read_bytea(text.as_bytes()),
        _ => Err(invalid(format!("unrecognized encoding: \"{format}\""))),
    }
}

/// Version 4, variant 1.
fn random_uuid() -> [u8; 16] {
    let mut uuid: [u8; 16] = rand::random();
    uuid[6] = uuid[6] & 0x0f | 0x40;
    uuid[8] = uuid[8] & 0x3f | 0x80;
    uuid
}
