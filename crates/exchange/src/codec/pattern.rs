//! Texts that follow a pattern, such as UUIDs, digests and codes: each position has only a few possible characters.
//!
//! Such a text is a number whose digits are its characters. As one it takes no more bytes than zstd would leave, in a tenth
//! of the time. The texts are cut into *slices* of four positions, so that all arithmetic runs on vectors of many rows.

use arrow::array::{Array, StringArray};
use model::Result;

use super::{bits::Input, garbled, integers};

/// It stands where plain strings have the first byte of their lengths, which is never this.
pub const MARK: u8 = 0x3f;

const SLICE_BYTES: usize = 4;
const MOST_SLICES: usize = 24;

/// A text is written this many slices at a time, and so many texts are made together, within the first cache.
const PIECE_SLICES: usize = 4;
const PIECE_BYTES: usize = PIECE_SLICES * SLICE_BYTES;
const BLOCK_ROWS: usize = 128;

/// Stands for the characters beyond a text's end. Only ASCII has patterns, so no character is this.
const FILLER: u8 = 0xff;

/// Hexadecimal digits take four bits. Words take more here than zstd leaves of them.
const MOST_BITS_PER_BYTE: f64 = 4.5;

/// Texts that have no pattern mostly show that in their first rows.
const TRIAL_ROWS: usize = 32;

/// In a header, a position that has the same characters as the last one that varied.
const AS_BEFORE: u8 = 0x80;

/// The characters of one position: `size` of them from `first`, leaving out `gap` after the digits.
#[derive(Clone, Copy, Default, PartialEq)]
struct Alphabet {
    first: u8,
    size: u8,
    gap: u8,
}

type Slice = [Alphabet; SLICE_BYTES];

/// Appends the pattern to `head`. Gives the texts' lengths, and then their numbers in words of 64 bits, the highest first.
///
/// None, with nothing appended, if zstd would do better. The numbers of NULL rows mean nothing.
pub fn split(texts: &StringArray, head: &mut Vec<u8>) -> Option<Vec<Vec<i64>>> {
    if texts.len() > 8 * TRIAL_ROWS {
        Cut::new(&texts.slice(0, TRIAL_ROWS)).filter(|trial| trial.bytes == 0 || trial.pays(0))?;
    }
    let cut = Cut::new(texts)?;
    let header = header(&cut.pattern);
    cut.pays(header.len()).then_some(())?;
    head.extend(header);
    let mut lanes = vec![vectors::map(&cut.lengths, i64::from)];
    for ((slice, characters), (word, shift)) in cut.pattern.iter().zip(&cut.slices).zip(layout(&cut.pattern)) {
        if bits(slice) > 0 {
            lanes.resize_with(word + 2, || vec![0; texts.len()]);
            let slice = *slice;
            let add = move |word: i64, four| word | i64::from(number(slice, u32::from_le_bytes(four))) << shift;
            vectors::update(&mut lanes[word + 1], characters, add);
        }
    }
    Some(lanes)
}

/// What follows the `MARK`: the lengths and the bytes of `count` texts. `total_bytes` checks the former, and adds them up.
pub fn read(
    input: &mut Input,
    count: usize,
    total_bytes: impl Fn(&[usize]) -> Result<usize>,
) -> Result<(Vec<usize>, Vec<u8>)> {
    let pattern = read_header(input)?;
    let lengths = vectors::map(&integers::read_low_bits::<u32>(input, count)?, |length| length as usize);
    if vectors::fold(&lengths, 0, usize::max) > pattern.len() * SLICE_BYTES {
        return Err(garbled("a text is longer than its pattern"));
    }
    let (total, places) = (total_bytes(&lengths)?, layout(&pattern));
    let varying = pattern.iter().zip(&places).filter(|(slice, _)| bits(slice) > 0);
    let word_count = varying.map(|(_, place)| place.0 + 1).max().unwrap_or(0);
    let words = (0..word_count).map(|_| integers::read(input, count)).collect::<Result<Vec<_>>>()?;

    let spelling = |(&slice, &(word, shift)): (&Slice, &(usize, u32))| {
        let (mask, divisors) = (!u32::MAX.unbounded_shl(bits(&slice)), slice.map(|it| Divisor::new(it.size)));
        Spelling { slice, divisors, mask, shift, words: words.get(word).filter(|_| mask != 0).map(Vec::as_slice) }
    };
    let bytes = spell(&Vec::from_iter(pattern.iter().zip(&places).map(spelling)), &lengths, total);
    Ok((lengths, bytes))
}

/// How to get one slice of each text back. It has no `words` if all texts agree in it.
struct Spelling<'a> {
    slice: Slice,
    divisors: [Divisor; SLICE_BYTES],
    mask: u32,
    shift: u32,
    words: Option<&'a [i64]>,
}

/// The texts of these `lengths`, which add up to `total`, one after another.
fn spell(spellings: &[Spelling], lengths: &[usize], total: usize) -> Vec<u8> {
    let mut bytes = vec![0; total + PIECE_BYTES];
    vectors::widest(
        #[inline(always)]
        || {
            let (mut slices, mut pieces) = ([[0_u32; BLOCK_ROWS]; PIECE_SLICES], [[0_u32; PIECE_SLICES]; BLOCK_ROWS]);
            let mut block_start = 0;
            for (block, lengths) in lengths.chunks(BLOCK_ROWS).enumerate() {
                // A piece may reach beyond its text's end, but only into the first pieces of later texts. Those come last.
                for (piece, spellings) in spellings.chunks(PIECE_SLICES).enumerate().rev() {
                    for (fours, &Spelling { slice, divisors, mask, shift, words }) in slices.iter_mut().zip(spellings) {
                        let Some(words) = words else {
                            fours.fill(characters(slice, divisors, 0));
                            continue;
                        };
                        for (four, word) in fours.iter_mut().zip(&words[block * BLOCK_ROWS..]) {
                            *four = characters(slice, divisors, (word >> shift) as u32 & mask);
                        }
                    }
                    for (row, piece) in pieces.iter_mut().enumerate() {
                        *piece = [slices[0][row], slices[1][row], slices[2][row], slices[3][row]];
                    }
                    let (mut start, offset) = (block_start, piece * PIECE_BYTES);
                    for (&length, piece) in lengths.iter().zip(&pieces) {
                        let to = std::hint::select_unpredictable(offset < length, start + offset, total);
                        bytes[to..to + PIECE_BYTES].copy_from_slice(piece.map(u32::to_le_bytes).as_flattened());
                        start += length;
                    }
                }
                block_start += lengths.iter().sum::<usize>();
            }
        },
    );
    bytes.truncate(total);
    bytes
}

/// Texts in slices, with the alphabets that those turned out to have.
struct Cut {
    lengths: Vec<u32>,
    slices: Vec<Vec<[u8; SLICE_BYTES]>>,
    pattern: Vec<Slice>,
    /// Of the texts that are not NULL.
    rows: usize,
    bytes: usize,
}

impl Cut {
    fn new(texts: &StringArray) -> Option<Self> {
        let (offsets, data) = (texts.value_offsets(), texts.value_data());
        let starts = &offsets[..texts.len()];
        let mut lengths = vectors::zip_noting(&offsets[1..], starts, |end, start| ((end - start) as u32, 0)).0;
        if let Some(nulls) = texts.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| lengths[row] = 0);
        }
        let count = (vectors::fold(&lengths, 0, u32::max) as usize).div_ceil(SLICE_BYTES);
        let data_used = &data[offsets[0] as usize..offsets[texts.len()] as usize];
        // A few long texts among short ones would make the slices far larger than the frame.
        let are_even = count * texts.len() <= data_used.len() + SLICE_BYTES * texts.len();
        (count <= MOST_SLICES && are_even && data_used.is_ascii()).then_some(())?;
        let slice = |offset: usize| {
            let mut fours = Vec::from_iter(starts.iter().map(|&start| four_at(data, start as usize + offset)));
            vectors::update(&mut fours, &lengths, move |four, length| {
                let beyond = u32::MAX.unbounded_shl(8 * length.saturating_sub(offset as u32));
                (u32::from_le_bytes(four) | beyond).to_le_bytes()
            });
            fours
        };
        let slices = Vec::from_iter((0..count).map(|at| slice(at * SLICE_BYTES)));
        let mut pattern = Vec::from_iter(slices.iter().map(|fours| alphabets(fours.as_flattened())));
        // Few rows lack some character at most positions. Alphabets that repeat save more in the header than they waste.
        let mut before = Alphabet::default();
        for own in pattern.as_flattened_mut().iter_mut().filter(|own| own.size > 1) {
            before = if before.has_all_of(*own) && before.size / 4 * 3 <= own.size { before } else { *own };
            *own = before;
        }
        let bytes = vectors::fold(&lengths, 0, |sum, length| sum + length as usize);
        Some(Self { lengths, slices, pattern, rows: texts.len() - texts.null_count(), bytes })
    }

    fn pays(&self, header_bytes: usize) -> bool {
        let row_bits: u32 = self.pattern.iter().map(bits).sum();
        ((8 * header_bytes + self.rows * row_bits as usize) as f64) < MOST_BITS_PER_BYTE * self.bytes as f64
    }
}

#[inline(always)]
fn four_at(bytes: &[u8], start: usize) -> [u8; SLICE_BYTES] {
    match bytes.get(start..start + SLICE_BYTES) {
        Some(four) => four.try_into().expect("it has four bytes"),
        None => {
            std::hint::cold_path();
            std::array::from_fn(|at| bytes.get(start + at).copied().unwrap_or(FILLER))
        }
    }
}

/// Of the slices in `bytes`. Each figure is the least or the greatest of some sum that wraps, for which `FILLER` does not count.
fn alphabets(bytes: &[u8]) -> Slice {
    const WIDTH: usize = 64;
    const AFTER_DIGITS: u8 = b'9' + 1;
    let (whole, rest) = bytes.as_chunks::<WIDTH>();
    let last: [u8; WIDTH] = std::array::from_fn(|at| rest.get(at).copied().unwrap_or(FILLER));
    let (least, least_letter, end) = vectors::widest(
        #[inline(always)]
        || {
            let (mut least, mut least_letter, mut end) = ([u8::MAX; WIDTH], [u8::MAX; WIDTH], [0_u8; WIDTH]);
            for chunks in [whole, &[last]] {
                for chunk in chunks {
                    for at in 0..WIDTH {
                        least[at] = least[at].min(chunk[at]);
                        least_letter[at] = least_letter[at].min(chunk[at].wrapping_sub(AFTER_DIGITS));
                        end[at] = end[at].max(chunk[at].wrapping_add(1));
                    }
                }
            }
            (least, least_letter, end)
        },
    );
    std::array::from_fn(|position| {
        let of = |all: [u8; WIDTH]| all.into_iter().skip(position).step_by(SLICE_BYTES);
        let (first, end) = (of(least).fold(u8::MAX, u8::min), of(end).fold(0, u8::max));
        let gap = if first < AFTER_DIGITS && end > AFTER_DIGITS { of(least_letter).fold(u8::MAX, u8::min) } else { 0 };
        if end == 0 { Alphabet { first: 0, size: 1, gap } } else { Alphabet { first, size: end - first - gap, gap } }
    })
}

impl Alphabet {
    fn has_all_of(self, other: Self) -> bool {
        let end = |it: Self| it.first + it.size + it.gap;
        (self.gap == other.gap || self.gap == 0) && self.first <= other.first && end(other) <= end(self)
    }
}

fn bits(slice: &Slice) -> u32 {
    integers::significant_bits(slice.iter().map(|it| u64::from(it.size)).product::<u64>() - 1)
}

/// For each slice, its word and the place of its lowest bit there. Earlier slices get the higher bits.
fn layout(pattern: &[Slice]) -> Vec<(usize, u32)> {
    let (mut ends, mut used_bits) = (Vec::new(), vec![0]);
    for bits in pattern.iter().map(bits) {
        if used_bits[used_bits.len() - 1] + bits > u64::BITS {
            used_bits.push(0);
        }
        let word = used_bits.len() - 1;
        used_bits[word] += bits;
        ends.push((word, used_bits[word]));
    }
    ends.into_iter().map(|(word, end)| (word, used_bits[word] - end)).collect()
}

#[inline(always)]
fn number(slice: Slice, four: u32) -> u32 {
    let mut number = 0_u32;
    for (at, Alphabet { first, size, gap }) in slice.into_iter().enumerate() {
        let character = four >> (8 * at) & 0xff;
        let skipped = if character > b'9'.into() { u32::from(first) + u32::from(gap) } else { first.into() };
        let digit = if character == FILLER.into() { 0 } else { character.wrapping_sub(skipped) };
        number = number.wrapping_mul(size.into()).wrapping_add(digit);
    }
    number
}

#[inline(always)]
fn characters(slice: Slice, divisors: [Divisor; SLICE_BYTES], mut number: u32) -> u32 {
    let mut four = 0;
    for at in (0..SLICE_BYTES).rev() {
        let (Alphabet { first, size, gap }, higher) = (slice[at], divisors[at].divide(number));
        let character = number.wrapping_sub(higher.wrapping_mul(size.into())).wrapping_add(first.into());
        four |= character.wrapping_add(if character > b'9'.into() { gap.into() } else { 0 }) << (8 * at);
        number = higher;
    }
    four
}

/// Vectors cannot divide. This multiplies instead, which is exact for numbers of up to 31 bits.
#[derive(Clone, Copy)]
struct Divisor {
    factor: u32,
    shift: u32,
}

impl Divisor {
    fn new(divisor: u8) -> Self {
        let shift = 31 + integers::significant_bits(u64::from(divisor) - 1);
        Self { factor: ((1 << shift) / u64::from(divisor) + 1) as u32, shift }
    }

    #[inline(always)]
    fn divide(self, number: u32) -> u32 {
        ((u64::from(number) * u64::from(self.factor)) >> self.shift) as u32
    }
}

/// A position with one character is that character. Any other is `AS_BEFORE`, or has its size above that, and the rest behind.
fn header(pattern: &[Slice]) -> Vec<u8> {
    let (mut header, mut before) = (vec![MARK, pattern.len() as u8], Alphabet::default());
    for &alphabet in pattern.as_flattened() {
        match alphabet.size {
            1 => header.push(alphabet.first),
            _ if std::mem::replace(&mut before, alphabet) == alphabet => header.push(AS_BEFORE),
            size => header.extend([AS_BEFORE + (size - 1), alphabet.first, alphabet.gap]),
        }
    }
    header
}

fn read_header(input: &mut Input) -> Result<Vec<Slice>> {
    let mut pattern = vec![Slice::default(); input.count(MOST_SLICES)?];
    let mut before = Alphabet { first: 0, size: 1, gap: 0 };
    for alphabet in pattern.as_flattened_mut() {
        *alphabet = match input.byte()? {
            first @ ..AS_BEFORE => Alphabet { first, size: 1, gap: 0 },
            AS_BEFORE => before,
            code => {
                before = Alphabet { size: code - AS_BEFORE + 1, first: input.byte()?, gap: input.byte()? };
                before
            }
        };
    }
    Ok(pattern)
}
