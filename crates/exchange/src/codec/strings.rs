//! Strings: a dictionary if they repeat, and then their lengths as integers and their bytes through zstd.

use std::{cell::RefCell, cmp::Reverse};

use arrow::{
    array::{Array, BinaryArray},
    buffer::{NullBuffer, OffsetBuffer},
};
use hashbrown::HashMap;
use model::Result;
use zstd::bulk::{Compressor, Decompressor};

use super::{
    bits::{Input, write_piece, write_varint},
    garbled, integers, spread,
};

const ZSTD_LEVEL: i32 = 1;

/// Below this, zstd's header takes more than it saves.
const ZSTD_MIN_BYTES: usize = 48;

/// If this many strings in a row are all different, the rest are not worth hashing.
const DICTIONARY_TRIAL_ROWS: usize = 1024;

/// Copying this fixed size is one instruction, where copying a word's own length is a call.
const SHORT_WORD_BYTES: usize = 16;

thread_local! {
    /// Setting zstd up takes longer than compressing a small frame. The pair holds under 1 MiB.
    static ZSTD: RefCell<(Compressor<'static>, Decompressor<'static>)> =
        RefCell::new((Compressor::new(ZSTD_LEVEL).expect("the level is valid"), Decompressor::default()));
}

/// `strings` has no NULLs. It starts with the size of the dictionary, or zero.
pub fn write(strings: &BinaryArray, out: &mut Vec<u8>) {
    let Some((words, codes)) = dictionary(strings) else {
        write_varint(0, out);
        let offsets = strings.offsets();
        let bytes = &strings.value_data()[offsets[0] as usize..offsets[strings.len()] as usize];
        return write_plain(offsets.lengths(), bytes, out);
    };
    write_varint(words.len() as u64, out);
    write_plain(words.iter().map(|word| word.len()), &words.concat(), out);
    integers::write(&codes, out);
}

/// Reads `count` strings, and puts them at the rows that are not NULL.
pub fn read(input: &mut Input, count: usize, nulls: Option<NullBuffer>) -> Result<BinaryArray> {
    let (lengths, bytes) = match input.count(count)? {
        0 => read_plain(input, count)?,
        word_count => {
            let (lengths, bytes) = read_plain(input, word_count)?;
            look_up(&lengths, bytes, &integers::read(input, count)?)?
        }
    };
    Ok(BinaryArray::try_new(OffsetBuffer::from_lengths(spread(lengths, nulls.as_ref())), bytes.into(), nulls)?)
}

/// The lengths and the bytes of the words that `codes` name.
fn look_up(word_lengths: &[usize], mut words: Vec<u8>, codes: &[i64]) -> Result<(Vec<usize>, Vec<u8>)> {
    if codes.iter().any(|&code| code as usize >= word_lengths.len()) {
        return Err(garbled("a code has no string"));
    }
    let starts = word_lengths.iter().scan(0, |start, length| Some(std::mem::replace(start, *start + length)));
    let starts: Vec<_> = starts.collect();
    let lengths: Vec<_> = codes.iter().map(|&code| word_lengths[code as usize]).collect();
    let (mut bytes, mut end) = (vec![0; total_bytes(&lengths)? + SHORT_WORD_BYTES], 0);
    words.extend([0; SHORT_WORD_BYTES]);
    for (&code, &length) in codes.iter().zip(&lengths) {
        let start = starts[code as usize];
        // The next word overwrites the excess.
        bytes[end..end + SHORT_WORD_BYTES].copy_from_slice(&words[start..start + SHORT_WORD_BYTES]);
        if length > SHORT_WORD_BYTES {
            bytes[end..end + length].copy_from_slice(&words[start..start + length]);
        }
        end += length;
    }
    bytes.truncate(end);
    Ok((lengths, bytes))
}

/// The distinct strings and each row's code, unless most are distinct. Frequent strings get the small codes.
fn dictionary(strings: &BinaryArray) -> Option<(Vec<&[u8]>, Vec<i64>)> {
    let (mut ids, mut words) = (HashMap::new(), Vec::new());
    let mut codes = Vec::with_capacity(strings.len());
    for string in (0..strings.len()).map(|row| strings.value(row)) {
        let id = *ids.entry(string).or_insert_with(|| {
            words.push((Reverse(0), string, words.len()));
            words.len() - 1
        });
        words[id].0.0 += 1;
        codes.push(id as i64);
        if words.len() > strings.len() * 2 / 3 || words.len() == DICTIONARY_TRIAL_ROWS && codes.len() == words.len() {
            return None;
        }
    }
    words.sort_unstable();
    let mut code_of_id = vec![0; words.len()];
    words.iter().enumerate().for_each(|(code, &(_, _, id))| code_of_id[id] = code as i64);
    codes.iter_mut().for_each(|code| *code = code_of_id[*code as usize]);
    (!words.is_empty()).then(|| (words.into_iter().map(|(_, word, _)| word).collect(), codes))
}

/// The bytes are compressed exactly if there are fewer of them than the lengths add up to.
fn write_plain(lengths: impl Iterator<Item = usize>, bytes: &[u8], out: &mut Vec<u8>) {
    integers::write(&lengths.map(|length| length as i64).collect::<Vec<_>>(), out);
    let compress = || ZSTD.with_borrow_mut(|(zstd, _)| zstd.compress(bytes).ok());
    let compressed = (bytes.len() >= ZSTD_MIN_BYTES).then(compress).flatten();
    write_piece(compressed.as_deref().filter(|compressed| compressed.len() < bytes.len()).unwrap_or(bytes), out);
}

fn read_plain(input: &mut Input, count: usize) -> Result<(Vec<usize>, Vec<u8>)> {
    let lengths: Vec<_> = integers::read(input, count)?.into_iter().map(|length| length as usize).collect();
    let (total_bytes, piece) = (total_bytes(&lengths)?, input.piece()?);
    let bytes = match piece.len() == total_bytes {
        true => piece.to_vec(),
        false => ZSTD.with_borrow_mut(|(_, zstd)| zstd.decompress(piece, total_bytes)).map_err(garbled)?,
    };
    if bytes.len() == total_bytes { Ok((lengths, bytes)) } else { Err(garbled("strings do not match their lengths")) }
}

/// Fails unless there is room for them.
fn total_bytes(lengths: &[usize]) -> Result<usize> {
    let total_bytes = lengths.iter().fold(0, |total: usize, &length| total.saturating_add(length));
    i32::try_from(total_bytes).map_err(|_| garbled("strings are too long"))?;
    memory::check_room(total_bytes).map(|()| total_bytes)
}
