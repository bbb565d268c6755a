//! Strings: a dictionary if they repeat, and then their lengths as integers and their bytes through zstd.

use std::{cell::RefCell, cmp::Reverse, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, UInt32Array},
    buffer::{NullBuffer, OffsetBuffer},
    datatypes::DataType,
};
use model::{Result, form, long_numeric};
use zstd::bulk::{Compressor, Decompressor};

use super::{
    bits::{Input, write_piece, write_varint},
    dictionary::{Dictionary, TRIAL_ROWS},
    garbled,
    integers::{self, Choice},
    pattern, spread,
};

const ZSTD_LEVEL: i32 = 1;

/// Below this, zstd's header takes more than it saves.
const ZSTD_MIN_BYTES: usize = 48;

/// Copying this fixed size is one instruction, where copying a word's own length is a call.
const SHORT_WORD_BYTES: usize = 16;

/// A column that might take more once it is flat is made flat at once, where there is a check that it has room.
const MOST_CODED_BYTES: usize = 2 << 20;

thread_local! {
    /// Setting zstd up takes longer than compressing a small frame. The pair holds under 1 MiB.
    static ZSTD: RefCell<(Compressor<'static>, Decompressor<'static>)> =
        RefCell::new((Compressor::new(ZSTD_LEVEL).expect("the level is valid"), Decompressor::default()));
}

/// `column` has no NULLs, and may be a dictionary. It starts with the size of the frame's own dictionary, or zero.
pub fn write(column: &ArrayRef, choice: &mut Option<Choice>, out: &mut Vec<u8>) {
    let (own_codes, values) = form::as_dictionary(column).map_or((None, column), |(codes, all)| (Some(codes), all));
    let values = as_bytes(values);
    let rows = own_codes.map_or_else(|| (0..values.len() as u32).collect(), |codes| codes.values().to_vec());
    let gives_up = |words, seen| words > rows.len() * 2 / 3 || words == TRIAL_ROWS && seen == words;
    let Some(found) = Dictionary::find(&rows, own_codes.map_or(0, |_| values.len()), |at| values.value(at), gives_up)
    else {
        write_varint(0, out);
        return write_flat(&form::flatten(column), out);
    };
    // Frequent strings get the small codes.
    let Dictionary { words, codes } = found.sorted(|cell, rows| (Reverse(rows), values.value(cell as usize)));
    let words = Vec::from_iter(words.iter().map(|word| values.value(word.0 as usize)));
    write_varint(words.len() as u64, out);
    write_plain(words.iter().map(|word| word.len()), &words.concat(), out);
    integers::write_as(&codes, choice, out);
}

/// The strings of a flat array without NULLs, one after another.
pub fn write_flat(flat: &ArrayRef, out: &mut Vec<u8>) {
    let strings = as_bytes(flat);
    let offsets = strings.offsets();
    write_plain(offsets.lengths(), &strings.value_data()[offsets[0] as usize..offsets[strings.len()] as usize], out);
}

fn as_bytes(flat: &ArrayRef) -> BinaryArray {
    match flat.data_type() {
        DataType::Utf8 => flat.as_string::<i32>().clone().into(),
        DataType::LargeBinary => long_numeric::to_bytes(flat.as_binary()),
        _ => flat.as_binary().clone(),
    }
}

/// Reads `count` strings, and puts them at the rows that are not NULL. Texts may stay a dictionary.
pub fn read(input: &mut Input, ty: &DataType, count: usize, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    let array = |lengths: Vec<usize>, bytes: Vec<u8>, nulls: Option<NullBuffer>| -> Result<ArrayRef> {
        let (offsets, bytes) = (OffsetBuffer::from_lengths(spread(lengths, nulls.as_ref())), bytes.into());
        Ok(match ty {
            DataType::Utf8 => Arc::new(model::checked_texts(offsets, bytes, nulls)?),
            DataType::LargeBinary => long_numeric::from_bytes(BinaryArray::try_new(offsets, bytes, nulls)?),
            _ => Arc::new(BinaryArray::try_new(offsets, bytes, nulls)?),
        })
    };
    let word_count = input.count(count)?;
    let (lengths, bytes) = read_plain(input, if word_count == 0 { count } else { word_count })?;
    if word_count == 0 {
        return array(lengths, bytes, nulls);
    }
    let codes = integers::read_low_bits(input, count)?;
    if vectors::fold(&codes, 0, u32::max) as usize >= word_count {
        return Err(garbled("a code has no string"));
    }
    if *ty == DataType::Utf8 && lengths.iter().all(|length| length * count <= MOST_CODED_BYTES) {
        let entries = array(lengths.clone(), bytes.clone(), None)?;
        if form::are_even(&entries) {
            let codes = spread(codes, nulls.as_ref());
            return Ok(form::dictionary(UInt32Array::new(codes.into(), nulls), entries));
        }
    }
    let (lengths, bytes) = look_up(&lengths, bytes, &codes)?;
    array(lengths, bytes, nulls)
}

/// The lengths and the bytes of the words that `codes` name.
fn look_up(word_lengths: &[usize], mut words: Vec<u8>, codes: &[u32]) -> Result<(Vec<usize>, Vec<u8>)> {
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

/// The bytes are compressed exactly if there are fewer of them than the lengths add up to.
fn write_plain(lengths: impl Iterator<Item = usize>, bytes: &[u8], out: &mut Vec<u8>) {
    integers::write(&lengths.map(|length| length as i64).collect::<Vec<_>>(), out);
    let compress = || ZSTD.with_borrow_mut(|(zstd, _)| zstd.compress(bytes).ok());
    let compressed = (bytes.len() >= ZSTD_MIN_BYTES).then(compress).flatten();
    write_piece(compressed.as_deref().filter(|compressed| compressed.len() < bytes.len()).unwrap_or(bytes), out);
}

fn read_plain(input: &mut Input, count: usize) -> Result<(Vec<usize>, Vec<u8>)> {
    if count > 0 && input.skips(pattern::MARK) {
        return pattern::read(input, count, total_bytes);
    }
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
