//! The bytes of a `Type::Bpchar`: a zero, the text without its trailing spaces, another zero, and a one for each space.
//!
//! All but the ones are its key, as `Physical::KeyedBytes` has it. No long numeric starts with a zero, so the key hash
//! can tell the two apart.

pub fn write(text: &str, out: &mut Vec<u8>) {
    let trimmed = text.trim_end_matches(' ');
    out.push(0);
    out.extend_from_slice(trimmed.as_bytes());
    out.push(0);
    out.resize(out.len() + text.len() - trimmed.len(), 1);
}

/// The text without its trailing spaces, and their number.
pub fn read(value: &[u8]) -> (&[u8], usize) {
    let key = crate::long_numeric::key(value);
    (if let [_, text @ .., _] = key { text } else { &[] }, value.len() - key.len())
}
