//! Numbers the distinct keys of an aggregation.
//!
//! A key is first turned into 64-bit words, column by column: numbers and short strings as they are, and long strings
//! by their hash. A word that is zero in all rows is left out and costs nothing, so the usual key has one or two. The
//! key's code is its first word, mixed with the others. So once the other words agree, equal codes are equal keys.

use std::{borrow::Cow, ops::Range};

use arrow::{
    array::{ArrayRef, UInt32Array},
    datatypes::DataType,
};
use hashbrown::DefaultHashBuilder;
use model::{Result, Type, form, long_numeric};
use vectors::Clamped;

use crate::{
    buckets::{Buckets, positions_where, scatter},
    cells::{CellStore, Cells, are_equal, hash_cell, width_bytes},
};

/// With its length, a string of this many bytes fills two words.
const SHORT_STRING_BYTES: usize = 15;

/// Where a short string's word has its length.
const LONG_MARK: u64 = 0xff;

const PREFETCHED_STRINGS: usize = 8;

/// One word of each row or group. None stands for zeros.
type Words = Option<Vec<u64>>;

pub struct Keys {
    columns: Vec<KeyColumn>,
    buckets: Buckets,
    /// For each word but the first, which stays `None`. The columns' words are followed by those that mark NULLs, and
    /// last by one that counts how often the key's code had been taken by another key.
    words: Vec<Words>,
    first_null_word: usize,
    /// If the key is one column of one word: the code of NULL, for as long as no value has had the same.
    null_code: Option<u64>,
    hasher: DefaultHashBuilder,
    groups: usize,
    capacity: usize,
}

struct KeyColumn {
    word: usize,
    /// Narrow columns share a word.
    shift_bits: usize,
    varies: bool,
    is_keyed: bool,
    /// Each group's key as it first came, which need not be canonical.
    values: CellStore,
}

/// The rows of one key column whose strings are too long for words.
struct LongStrings {
    column: usize,
    /// The entries, if there are `codes`.
    cells: Cells,
    codes: Option<UInt32Array>,
    rows: Vec<u32>,
}

impl Keys {
    pub fn new(keys: &[(usize, Type)]) -> Self {
        let (mut columns, mut used_bits) = (Vec::new(), 0_usize);
        for &(_, ty) in keys {
            let width = width_bytes(&ty.arrow());
            let bits = 8 * width.unwrap_or(SHORT_STRING_BYTES + 1);
            let start = used_bits.next_multiple_of(bits.min(64));
            let (word, shift_bits, varies) = (start / 64, start % 64, width.is_none());
            let is_keyed = ty.physical() == model::Physical::KeyedBytes;
            columns.push(KeyColumn { word, shift_bits, varies, is_keyed, values: CellStore::new(ty) });
            used_bits = start + bits;
        }
        let first_null_word = used_bits.div_ceil(64);
        let words = vec![None; first_null_word + keys.len().div_ceil(64) + 1];
        let hasher = DefaultHashBuilder::default();
        let null_code = (keys.len() == 1 && first_null_word == 1).then(|| codes(&[None, Some(vec![1])], 1)[0]);
        Self { columns, buckets: Buckets::empty(), words, first_null_word, null_code, hasher, groups: 0, capacity: 0 }
    }

    pub fn groups(&self) -> usize {
        self.groups
    }

    pub fn ensure_one_group(&mut self) {
        self.groups = 1;
    }

    /// The group of each row of these key columns. There must be room for every row to start one.
    /// `are_new` promises that every row does.
    pub fn groups_of(&mut self, keys: &[ArrayRef], rows: usize, are_new: bool) -> Vec<u32> {
        if self.columns.is_empty() {
            self.ensure_one_group();
            return vec![0; rows];
        }
        let keys: &[_] = &keys.iter().map(as_key).collect::<Vec<_>>();
        let (mut words, long_strings) = self.words_of(keys, rows);
        if let (Some(null_code), Some(first)) = (self.null_code, &words[0]) {
            self.null_code.take_if(|_| vectors::fold(first, false, move |any, word| any | (word == null_code)));
        }
        // Keys of one word are their own codes, so no other key can have taken those.
        let have_own_codes = self.null_code.is_some() || words[1..].iter().chain(&self.words).all(Option::is_none);
        if are_new && have_own_codes && long_strings.is_empty() {
            let groups = Vec::from_iter(self.groups as u32..(self.groups + rows) as u32);
            self.buckets.add_new(&codes(&words, rows));
            self.store(keys, &words, &Vec::from_iter(0..rows as u32));
            return groups;
        }
        loop {
            let (groups, added) = self.buckets.find_or_add(&codes(&words, rows));
            self.store(keys, &words, &added);
            if added.len() == rows || self.words.iter().all(Option::is_none) && long_strings.is_empty() {
                return groups;
            }
            // A row that has just started its group needs no look at it.
            let mut is_old = vec![true; rows];
            added.iter().for_each(|&row| is_old[row as usize] = false);
            let mut differences = self.compare_words(&words, &groups);
            for strings in &long_strings {
                self.compare_strings(strings, &groups, &is_old, &mut differences);
            }
            if vectors::fold(&differences, 0, |any, difference| any | difference) == 0 {
                return groups;
            }
            let attempts = words[self.words.len() - 1].get_or_insert_with(|| vec![0; rows]);
            attempts
                .iter_mut()
                .zip(differences)
                .for_each(|(attempt, difference)| *attempt += u64::from(difference != 0));
        }
    }

    fn words_of(&self, keys: &[ArrayRef], rows: usize) -> (Vec<Words>, Vec<LongStrings>) {
        let (mut words, mut long_strings) = (vec![None; self.words.len()], Vec::new());
        for (at, column) in self.columns.iter().enumerate() {
            // A dictionary's words are made once for each entry.
            let (codes, values) = form::as_dictionary(&keys[at]).map_or((None, &keys[at]), |it| (Some(it.0), it.1));
            let (cells, mut long_rows) = (Cells::new(&expression::canonical(values)), Vec::new());
            let (mut low, mut high) = column_words(&cells, &mut long_rows);
            if let Cells::Varying { bytes, offsets } = &cells {
                let (bytes, offsets) = (bytes.as_slice(), &offsets[..]);
                for row in long_rows.iter().map(|&row| row as usize) {
                    let string = &bytes[offsets[row] as usize..offsets[row + 1] as usize];
                    low[row] = hash_cell(&self.hasher, 0, string) | LONG_MARK;
                    high.get_mut(row).into_iter().for_each(|word| *word = 0);
                }
            }
            if let Some(codes) = codes.map(UInt32Array::values) {
                low = vectors::gather(&low, codes);
                high = if high.is_empty() { high } else { vectors::gather(&high, codes) };
                if !long_rows.is_empty() {
                    long_rows =
                        vectors::positions(&vectors::bits_where(&low, &low, |word, _| word & LONG_MARK == LONG_MARK));
                }
            }
            if let Some(nulls) = keys[at].logical_nulls().filter(|nulls| nulls.null_count() > 0) {
                let marks = words[self.first_null_word + at / 64].get_or_insert_with(|| vec![0; rows]);
                for row in (!nulls.inner()).set_indices() {
                    marks[row] |= 1 << (at % 64);
                    low[row] = 0;
                    high.get_mut(row).into_iter().for_each(|word| *word = 0);
                }
                long_rows.retain(|&row| nulls.is_valid(row as usize));
            }
            match &mut words[column.word] {
                Some(shared) => shared.iter_mut().zip(low).for_each(|(word, low)| *word |= low << column.shift_bits),
                none => *none = Some(low),
            }
            if vectors::fold(&high, 0, |any, word| any | word) != 0 {
                words[column.word + 1] = Some(high);
            }
            if !long_rows.is_empty() {
                long_strings.push(LongStrings { column: at, cells, codes: codes.cloned(), rows: long_rows });
            }
        }
        (words, long_strings)
    }

    fn store(&mut self, keys: &[ArrayRef], words: &[Words], added: &[u32]) {
        for (stored, words) in self.words.iter_mut().zip(words).skip(1) {
            if let Some(words) = words {
                let stored = stored.get_or_insert_with(|| Vec::with_capacity(self.capacity));
                stored.resize(self.groups, 0);
                stored.extend(added.iter().map(|&row| words[row as usize]));
            } else if let Some(stored) = stored {
                stored.resize(self.groups + added.len(), 0);
            }
        }
        self.groups += added.len();
        let added = &UInt32Array::from(added.to_vec());
        for (column, key) in self.columns.iter_mut().zip(keys).filter(|_| !added.is_empty()) {
            column.values.extend(key, added);
        }
    }

    /// Not zero for each row whose words are not those of its group.
    fn compare_words(&self, words: &[Words], groups: &[u32]) -> Vec<u64> {
        let mut differences = vec![0; groups.len()];
        for (stored, words) in
            self.words.iter().zip(words).filter_map(|(stored, words)| Some((stored.as_ref()?, words)))
        {
            let stored = Clamped::new(stored);
            match words {
                Some(words) => {
                    let (own, any) =
                        vectors::zip_noting(groups, words, move |group, word| [stored.at(group) ^ word; 2].into());
                    if any != 0 {
                        vectors::update(&mut differences, &own, |all, own| all | own);
                    }
                }
                None => vectors::update(&mut differences, groups, move |all, group| all | stored.at(group)),
            }
        }
        differences
    }

    /// The places of all stored strings are read first, so that those loads overlap.
    fn compare_strings(&self, strings: &LongStrings, groups: &[u32], is_old: &[bool], differences: &mut [u64]) {
        let KeyColumn { values, is_keyed, .. } = &self.columns[strings.column];
        let rows = vectors::gather(&strings.rows, &positions_where(strings.rows.iter(), |&row| is_old[row as usize]));
        let stored = values.get_all(&vectors::gather(groups, &rows));
        for (at, row) in rows.into_iter().map(|row| row as usize).enumerate() {
            vectors::prefetch(stored.get(at + PREFETCHED_STRINGS).copied().unwrap_or_default(), 0);
            let canonical = if *is_keyed { long_numeric::key(stored[at]) } else { stored[at] };
            let cell = strings.codes.as_ref().map_or(row, |codes| codes.value(row) as usize);
            differences[row] |= u64::from(!are_equal(strings.cells.get(cell), canonical));
        }
    }

    /// What each group takes, not counting strings.
    pub fn group_bytes(&self) -> usize {
        let values_bytes: usize = self.columns.iter().map(|column| column.values.cell_bytes()).sum();
        Buckets::ENTRY_BYTES + values_bytes + self.words.iter().flatten().count() * size_of::<u64>()
    }

    pub fn held_bytes(&self) -> usize {
        let values_bytes: usize = self.columns.iter().map(|column| column.values.held_bytes()).sum();
        let words: usize = self.words.iter().flatten().map(Vec::capacity).sum();
        self.buckets.held_bytes() + values_bytes + words * size_of::<u64>()
    }

    /// What must be allocated if all strings in these key columns are new.
    pub fn next_allocations_bytes(&self, keys: &[ArrayRef]) -> usize {
        let varying = self.columns.iter().zip(keys).filter(|(column, _)| column.varies);
        varying.map(|(column, key)| column.values.next_allocation_bytes(form::varying_bytes(key))).sum()
    }

    pub fn grow(&mut self, capacity: usize) {
        self.buckets.grow(capacity);
        for words in self.words.iter_mut().flatten() {
            model::interrupt::poll();
            words.reserve_exact(capacity - words.len());
        }
        for column in &mut self.columns {
            model::interrupt::poll();
            column.values.reserve_cells(capacity);
        }
        self.capacity = capacity;
    }

    /// After this the keys can only be read.
    pub fn free_index(&mut self) {
        (self.buckets, self.words) = (Buckets::empty(), Vec::new());
    }

    pub fn varying_bytes(&self, groups: Range<usize>) -> usize {
        let varying = self.columns.iter().filter(|column| column.varies);
        varying.map(|column| column.values.start(groups.end) - column.values.start(groups.start)).sum()
    }

    pub fn arrays(&self, groups: Range<usize>) -> impl Iterator<Item = Result<ArrayRef>> {
        self.columns.iter().map(move |column| column.values.array(groups.clone()))
    }
}

/// A key column in a form that `Keys` reads as it is: flat, or a dictionary of texts with fewer entries than rows.
pub fn as_key(array: &ArrayRef) -> ArrayRef {
    match form::as_dictionary(array) {
        Some((codes, entries))
            if *entries.data_type() == DataType::Utf8 && (1..codes.len()).contains(&entries.len()) =>
        {
            array.clone()
        }
        _ => form::flatten(array),
    }
}

/// One column's first words, and its second ones if it has any. Those of `long_rows` are left to the caller.
fn column_words(cells: &Cells, long_rows: &mut Vec<u32>) -> (Vec<u64>, Vec<u64>) {
    fn narrow<const WIDTH: usize>(bytes: &[u8]) -> (Vec<u64>, Vec<u64>) {
        let word =
            |cell: &[u8; WIDTH]| u64::from_le_bytes(std::array::from_fn(|at| cell.get(at).copied().unwrap_or(0)));
        (bytes.as_chunks().0.iter().map(word).collect(), Vec::new())
    }
    match cells {
        Cells::Bits(bits) => (bits.iter().map(u64::from).collect(), Vec::new()),
        Cells::Fixed { bytes, width: 2 } => narrow::<2>(bytes),
        Cells::Fixed { bytes, width: 4 } => narrow::<4>(bytes),
        Cells::Fixed { bytes, width: 8 } => narrow::<8>(bytes),
        Cells::Fixed { bytes, .. } => {
            // The high half of a small decimal only repeats its sign, and so becomes zero.
            let halves = |value: u128| (value as u64, (value >> 64) as u64 ^ (value as i64 >> 63) as u64);
            bytes.as_chunks().0.iter().map(|&cell| halves(u128::from_le_bytes(cell))).unzip()
        }
        Cells::Varying { bytes, offsets } => {
            let bytes = bytes.as_slice();
            let strings =
                || offsets.iter().zip(&offsets[1..]).map(|(&start, &end)| (start as usize, (end - start) as usize));
            let length_bits = strings().fold(0, |bits, (_, length)| bits | length as u32) as usize;
            if length_bits > SHORT_STRING_BYTES {
                *long_rows = positions_where(strings(), |(_, length)| length > SHORT_STRING_BYTES);
            }
            if long_rows.len() == strings().len() {
                return (vec![0; long_rows.len()], Vec::new());
            }
            let low =
                move |(start, length): (usize, usize)| first_bytes(bytes, start, length % 16) << 8 | length as u64;
            let high =
                move |(start, length): (usize, usize)| first_bytes(bytes, start + 7, (length % 16).saturating_sub(7));
            (strings().map(low).collect(), if length_bits > 7 { strings().map(high).collect() } else { Vec::new() })
        }
    }
}

/// As many as fit into a word of the `count` bytes from `start`, which are fewer than 16.
#[inline(always)]
fn first_bytes(bytes: &[u8], start: usize, count: usize) -> u64 {
    const MASKS: [u64; 16] = {
        let (mut masks, mut count) = ([u64::MAX; 16], 0);
        while count < 8 {
            masks[count] = (1 << (8 * count)) - 1;
            count += 1;
        }
        masks
    };
    // Reading past the string's end and masking is much faster than copying just its bytes.
    let loaded = match bytes.get(start..start + 8) {
        Some(eight) => eight.try_into().expect("it has eight bytes"),
        None => {
            std::hint::cold_path();
            std::array::from_fn(|at| bytes.get(start + at).copied().unwrap_or(0))
        }
    };
    u64::from_le_bytes(loaded) & MASKS[count % 16]
}

/// A word of zero adds nothing, so it makes no difference whether it was left out.
fn codes(words: &[Words], rows: usize) -> Cow<'_, [u64]> {
    let mut codes = words[0].as_deref().map_or_else(|| vec![0; rows].into(), Cow::from);
    for (at, words) in words.iter().enumerate().skip(1) {
        let Some(words) = words else { continue };
        let factor = u128::from(scatter(at as u64) | 1);
        for (code, &word) in codes.to_mut().iter_mut().zip(words) {
            let product = u128::from(word) * factor;
            *code = code.wrapping_add(product as u64 ^ (product >> 64) as u64);
        }
    }
    codes
}

#[cfg(test)]
mod tests {
    use model::Value;

    use super::*;

    #[test]
    fn null_is_told_from_the_number_that_has_its_code() {
        let array = |values: &[&Value]| [Value::to_array(Type::BigInt, values.iter().copied())];
        for null_is_first in [false, true] {
            let mut keys = Keys::new(&[(0, Type::BigInt)]);
            let twin = &Value::Int(keys.null_code.unwrap() as i64);
            let (first, second) = if null_is_first { (&Value::Null, twin) } else { (twin, &Value::Null) };
            keys.grow(12);
            assert_eq!(keys.groups_of(&array(&[first, &Value::Int(0)]), 2, true), [0, 1]);
            assert_eq!(keys.groups_of(&array(&[second]), 1, true), [2]);
            assert_eq!(keys.groups_of(&array(&[second, &Value::Int(0), first]), 3, false), [2, 1, 0]);
        }
    }

    #[test]
    fn keys_with_the_same_code_are_told_apart() {
        let code = |first, second| codes(&[Some(vec![first]), Some(vec![second])], 1)[0];
        let colliding = |second: i64| [code(0, second as u64).wrapping_neg() as i64, second].map(Value::Int);
        let rows = [1, 2, 3, 2, 1, 3].map(colliding);
        let arrays = [0, 1].map(|at| Value::to_array(Type::BigInt, rows.iter().map(|row| &row[at])));

        let mut keys = Keys::new(&[(0, Type::BigInt), (1, Type::BigInt)]);
        keys.grow(12);
        assert_eq!(keys.groups_of(&arrays, 6, false), [0, 1, 2, 1, 0, 2]);
        assert_eq!(keys.groups_of(&arrays.map(|array| array.slice(2, 2)), 2, false), [2, 1]);
    }
}
