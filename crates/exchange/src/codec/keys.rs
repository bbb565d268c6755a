//! Texts and UUIDs as *lanes*: series with an integer for each row. It came with `ClusterVersion::V7` (journal 2880).
//!
//! A value that repeats becomes its code in a dictionary, and a text that follows a pattern becomes its number. That is done
//! before the frame is sorted, so the frame can be sorted by such a key, and the texts are never copied.

use std::{cmp::Reverse, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, FixedSizeBinaryArray, Int64Array, StringArray, UInt32Array},
    buffer::{NullBuffer, ScalarBuffer},
    datatypes::DataType,
};
use model::{Result, form};

use super::{
    bits::{Input, write_varint},
    dictionary::{Dictionary, TRIAL_ROWS},
    garbled, halves,
    integers::{self, Choice},
    pattern, spread, strings, wide, write_flags,
};

/// It stands where plain UUIDs have the first byte of a series, which is never this.
const CODED_UUIDS: u8 = 0x3e;

/// Neighbours that are equal are sent once if that saves this many bits of each row. Their codes take one.
const LEAST_SAVED_BITS: usize = 4;

/// What was learned of a column from one frame, for the frames that follow it.
#[derive(Clone, Default)]
pub struct Hints {
    hardly_repeats: bool,
    choices: Vec<Option<Choice>>,
}

pub struct KeyColumn {
    nulls: Option<NullBuffer>,
    /// What comes before the lanes, such as a dictionary's words.
    head: Vec<u8>,
    lanes: Vec<ScalarBuffer<i64>>,
    /// The lane that a sort shortens most.
    leading: usize,
    is_uuid: bool,
    /// Texts that have no lanes.
    plain: Option<ArrayRef>,
}

impl KeyColumn {
    /// None unless the column, which must be `writable`, has texts or UUIDs.
    pub fn new(column: &ArrayRef, hints: &mut Hints) -> Option<Self> {
        let (own_codes, cells) = form::as_dictionary(column).map_or((None, column), |(codes, all)| (Some(codes), all));
        matches!(cells.data_type(), DataType::Utf8 | DataType::FixedSizeBinary(16)).then_some(())?;
        let nulls = column.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        (nulls.as_ref().map_or(0, NullBuffer::null_count) < column.len()).then_some(())?;
        let (mut head, mut leading, mut plain) = (Vec::new(), 0, None);
        let repeated =
            (own_codes.is_some() || !hints.hardly_repeats).then(|| repeated(cells, own_codes, nulls.as_ref()));
        let lanes = match repeated.flatten() {
            Some(Dictionary { words, codes }) => {
                let cells = model::take(cells, &words.iter().map(|word| word.0).collect()).expect("they are its rows");
                write_words(&cells, &mut head);
                vec![spread(codes, nulls.as_ref())]
            }
            None => {
                (hints.hardly_repeats, leading) = (true, 1);
                let flat = form::flatten(column);
                match flat.as_string_opt() {
                    Some(texts) => {
                        write_varint(0, &mut head);
                        let lanes = pattern::split(texts, &mut head);
                        plain = lanes.is_none().then_some(flat);
                        lanes.unwrap_or_default()
                    }
                    None => uuid_halves(flat.as_fixed_size_binary()).into(),
                }
            }
        };
        let (lanes, is_uuid) = (lanes.into_iter().map(Into::into).collect(), *cells.data_type() != DataType::Utf8);
        Some(Self { nulls, head, lanes, leading, is_uuid, plain })
    }

    /// Numbers by whose order the rows would take fewer bytes.
    pub fn sort_key(&self) -> Option<ArrayRef> {
        Some(Arc::new(Int64Array::new(self.lanes.get(self.leading)?.clone(), self.nulls.clone())))
    }

    /// Whether its rows are sent as their own numbers, and not as codes.
    pub fn is_spelled_out(&self) -> bool {
        self.leading > 0 && !self.lanes.is_empty()
    }

    pub fn write(&self, order: Option<&UInt32Array>, hints: &mut Hints, out: &mut Vec<u8>) {
        let mut rows = order.map(|order| order.values().clone());
        match self.nulls.as_ref().map(NullBuffer::inner) {
            Some(valid) => {
                let valid = rows.as_ref().map_or_else(|| valid.clone(), |rows| model::take_bits(valid, rows));
                write_flags(&valid, out);
                let kept = form::positions(&valid);
                rows = Some(rows.map(|rows| vectors::gather(&rows, &kept)).unwrap_or(kept).into());
            }
            None => write_varint(0, out),
        }
        let pick =
            |lane: &ScalarBuffer<i64>| rows.as_ref().map_or(lane.clone(), |rows| vectors::gather(lane, rows).into());
        let mut lanes = Vec::from_iter(self.lanes.iter().map(pick));
        let runs = (self.leading > 0).then(|| Runs::of(&lanes)).flatten();
        match &runs {
            // The first row of each run is a word of a dictionary.
            Some(Runs { starts, .. }) => {
                out.extend(self.is_uuid.then_some(CODED_UUIDS));
                write_varint(starts.len() as u64, out);
                out.extend(self.head.iter().skip(1));
                lanes.iter_mut().for_each(|lane| *lane = vectors::gather(lane, starts).into());
            }
            None => out.extend(&self.head),
        }
        hints.choices.resize(lanes.len(), None);
        lanes.iter().zip(&mut hints.choices).for_each(|(lane, choice)| integers::write_quickly(lane, choice, out));
        if let Some(Runs { codes, .. }) = runs {
            integers::write_quickly(&codes, &mut Some(Choice::DIFFERENCES), out);
        }
        if let Some(texts) = &self.plain {
            let picked = rows.map(|rows| model::take(texts, &UInt32Array::new(rows, None)).expect("they are its rows"));
            strings::write_flat(picked.as_ref().unwrap_or(texts), out);
        }
    }
}

/// Rows that are equal to the one before them. A frame that is sorted by a foreign key has too few for a dictionary that is
/// found by hashing to pay, but each would still take all the bits of a random key (journal 3062).
struct Runs {
    starts: Vec<u32>,
    /// Each row's run.
    codes: Vec<i64>,
}

impl Runs {
    fn of(lanes: &[ScalarBuffer<i64>]) -> Option<Self> {
        let rows = lanes.first()?.len();
        let (mut ends, mut row_bits) = (vec![0; rows.div_ceil(64)], 0);
        for lane in lanes {
            let (next, before) = (&lane[1..], &lane[..rows - 1]);
            let changes = vectors::bits_where(next, before, |next, before| next != before);
            ends.iter_mut().zip(changes).for_each(|(ends, changes)| *ends |= changes);
            let first = lane[0];
            row_bits += vectors::fold(lane, 0, move |varying, value| varying | (value ^ first)).count_ones() as usize;
        }
        let repeats = rows - 1 - vectors::count_ones(&ends);
        // Of a sorted key, the bits that tell its place among the rows are saved already.
        let saved_bits = repeats * row_bits.saturating_sub(rows.ilog2() as usize);
        (saved_bits > LEAST_SAVED_BITS * rows + u64::BITS as usize).then(|| Self {
            starts: [0].into_iter().chain(vectors::positions(&ends).into_iter().map(|end| end + 1)).collect(),
            codes: vectors::map(&vectors::ranks(&ends)[..rows], i64::from),
        })
    }
}

/// The dictionary of the rows that are not NULL, if at most half of them are distinct. Frequent values get the small codes.
fn repeated(cells: &ArrayRef, own_codes: Option<&UInt32Array>, nulls: Option<&NullBuffer>) -> Option<Dictionary> {
    let valid = nulls.map(|nulls| form::positions(nulls.inner()));
    let rows = match own_codes.map(UInt32Array::values) {
        Some(codes) => valid.map_or_else(|| codes.to_vec(), |valid| vectors::gather(codes, &valid)),
        None => valid.unwrap_or_else(|| (0..cells.len() as u32).collect()),
    };
    // If half of the rows were distinct, the first ones would have more than twice this many repeats.
    let too_few_repeats = |seen: usize| seen * seen / (3 * rows.len()) + 1;
    let gives_up = |words: usize, seen: usize| {
        words > rows.len() / 2
            || words == TRIAL_ROWS.min(rows.len() / 4).max(32) && seen - words < too_few_repeats(seen)
    };
    let shared_cells = own_codes.map_or(0, |_| cells.len());
    let found = match (cells.as_string_opt::<i32>(), cells.as_fixed_size_binary_opt()) {
        (Some(texts), _) => Dictionary::find(&rows, shared_cells, |at| texts.value(at).as_bytes(), gives_up),
        (_, uuids) => {
            let uuids = uuids?;
            Dictionary::find(&rows, shared_cells, |at| uuids.value(at), gives_up)
        }
    };
    Some(found?.sorted(|_, rows| Reverse(rows)))
}

fn write_words(words: &ArrayRef, out: &mut Vec<u8>) {
    let texts: Option<&StringArray> = words.as_string_opt();
    out.extend(texts.is_none().then_some(CODED_UUIDS));
    write_varint(words.len() as u64, out);
    let lanes = match texts {
        Some(texts) => pattern::split(texts, out),
        None => Some(uuid_halves(words.as_fixed_size_binary()).into()),
    };
    match lanes {
        Some(lanes) => lanes.iter().for_each(|lane| integers::write_quickly(lane, &mut None, out)),
        None => strings::write_flat(words, out),
    }
}

pub fn uuid_halves(uuids: &FixedSizeBinaryArray) -> [Vec<i64>; 2] {
    halves(&vectors::map(&uuids.value_data().as_chunks().0[..uuids.len()], i128::from_be_bytes))
}

pub fn read_uuids(input: &mut Input, count: usize) -> Result<Vec<i128>> {
    let plain = |input: &mut Input, count| Ok(wide(integers::read(input, count)?, integers::read(input, count)?));
    if count == 0 || !input.skips(CODED_UUIDS) {
        return plain(input, count);
    }
    let word_count = input.count(count)?;
    let (words, codes): (Vec<_>, _) = (plain(input, word_count)?, integers::read_low_bits(input, count)?);
    match (vectors::fold(&codes, 0, u32::max) as usize) < word_count {
        true => Ok(vectors::gather(&words, &codes)),
        false => Err(garbled("a code has no UUID")),
    }
}
