use arrow::array::{Array, ArrayRef, AsArray};
use model::{ColumnStats, Result, Value, form, hash::key_hashes};
use serde::{Deserialize, Serialize, Serializer};

use crate::{
    Range,
    distinct::Distinct,
    frequent::{COUNTERS, Frequent},
};

/// A summary of one column: its size, range, number of different values and commonest values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Sketch {
    grain: Grain,
    rows: u64,
    nulls: u64,
    bytes: u64,
    range: Option<Range>,
    distinct: Distinct,
    frequent: Frequent,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Grain {
    /// For held results, which every node reports in every stage: about 200 bytes, and distinct values within 7%.
    Coarse,
    /// For tables: about 1,400 bytes, and distinct values within 2.3%.
    Fine,
}

impl Default for Sketch {
    fn default() -> Self {
        Self::with_grain(Grain::Coarse)
    }
}

impl Sketch {
    pub(crate) fn with_grain(grain: Grain) -> Self {
        let distinct = Distinct::new(if grain == Grain::Coarse { 256 } else { 2048 });
        Self { grain, rows: 0, nulls: 0, bytes: 0, range: None, distinct, frequent: Frequent::default() }
    }

    /// Of a column that was added to a table with this many rows, which all have the one value of `array`.
    pub(crate) fn repeating(mut self, array: &ArrayRef, rows: u64) -> Self {
        if rows > 0 && array.is_valid(0) {
            self.add(array);
            self.frequent.multiply(rows);
            Self { rows, bytes: self.bytes * rows, ..self }
        } else {
            Self { rows, nulls: rows, ..self }
        }
    }

    pub(crate) fn rows(&self) -> u64 {
        self.rows
    }

    pub fn add(&mut self, array: &ArrayRef) {
        self.add_watching(array, COUNTERS);
    }

    /// A dictionary of texts is read as it is.
    pub(crate) fn add_watching(&mut self, array: &ArrayRef, counters: usize) {
        if let Some(entries) = self.add_coded(array, counters) {
            self.range = Range::union((self.nulls < self.rows, self.range.take()), (true, Range::of(&entries)));
            return self.count(array);
        }
        let array = &form::flatten(array);
        if array.null_count() < array.len() {
            let hashes = key_hashes(std::slice::from_ref(array), array.len());
            match array.nulls() {
                Some(nulls) => nulls.valid_indices().for_each(|row| self.distinct.add(hashes[row])),
                None => hashes.iter().for_each(|&hash| self.distinct.add(hash)),
            }
            self.frequent.add(array, &hashes, self.rows, counters);
            self.range = Range::union((self.nulls < self.rows, self.range.take()), (true, Range::of(array)));
        }
        self.bytes += memory_bytes(array) as u64;
        self.count(array);
    }

    /// Gives the entries that some row has. None, with nothing added, unless those are texts and there are any.
    fn add_coded(&mut self, array: &ArrayRef, counters: usize) -> Option<ArrayRef> {
        let (entries, codes) = used_entries(array).ok()??;
        let lengths = Vec::from_iter(entries.as_string_opt::<i32>()?.offsets().lengths().map(|length| length as u32));
        let hashes = key_hashes(std::slice::from_ref(&entries), entries.len());
        hashes.iter().for_each(|&hash| self.distinct.add(hash));
        let (nulls, mut lengths) = (array.logical_nulls(), vectors::gather(&lengths, &codes));
        nulls.iter().flat_map(|nulls| form::positions(&!nulls.inner())).for_each(|row| lengths[row as usize] = 0);
        self.bytes += vectors::fold(&lengths, 0, |sum, length| sum + u64::from(length) + 4);
        self.frequent.add(array, &vectors::gather(&hashes, &codes), self.rows, counters);
        Some(entries)
    }

    fn count(&mut self, array: &ArrayRef) {
        self.rows += array.len() as u64;
        self.nulls += array.logical_null_count() as u64;
    }

    pub fn merge(&mut self, other: &Self) {
        let theirs = (other.nulls < other.rows, other.range.clone());
        self.range = Range::union((self.nulls < self.rows, self.range.take()), theirs);
        self.rows += other.rows;
        self.nulls += other.nulls;
        self.bytes += other.bytes;
        self.distinct.merge(&other.distinct);
        self.frequent.merge(&other.frequent);
    }

    pub fn finish(&self) -> ColumnStats {
        let rows = self.rows.max(1) as f64;
        let most = match &self.range {
            Some(Range { min: Value::Int(min), max: Value::Int(max) }) => max.abs_diff(*min).saturating_add(1),
            _ => u64::MAX,
        };
        let most = most.min(self.rows - self.nulls) as f64;
        // An estimate that cannot be told from the most there could be is nearly always a key or a dense range.
        let estimate = self.distinct.estimate();
        let distinct = if estimate * (1.0 + 2.0 * self.distinct.error()) >= most { most } else { estimate.round() };
        ColumnStats {
            null_share: self.nulls as f64 / rows,
            width_bytes: self.bytes as f64 / rows,
            range: self.range.clone().map(|range| (range.min, range.max)),
            distinct,
            frequent: self.worth_reporting().into_shares(self.rows),
        }
    }

    fn worth_reporting(&self) -> Frequent {
        let mut frequent = self.frequent.clone();
        match self.grain {
            // Enough to find the keys that would overload a node.
            Grain::Coarse => frequent.keep(8, (self.rows / 100).max(3)),
            // Small writes add up, so a value that was seen once still counts.
            Grain::Fine => frequent.keep(48, self.rows / 1000),
        }
        frequent
    }
}

impl Serialize for Sketch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(&Self { frequent: self.worth_reporting(), ..self.clone() }, serializer)
    }
}

impl<'de> Deserialize<'de> for Sketch {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::deserialize(deserializer)
    }
}

/// The entries of a dictionary that some row has and that are not NULL, and each row's place among them. A NULL has any.
///
/// None if it is no dictionary, or has only NULLs.
pub fn used_entries(array: &ArrayRef) -> Result<Option<(ArrayRef, Vec<u32>)>> {
    let Some((codes, entries)) = form::as_dictionary(array) else { return Ok(None) };
    let (mut places, mut used) = (vec![0; entries.len()], Vec::new());
    match codes.nulls() {
        Some(nulls) => nulls.valid_indices().for_each(|row| places[codes.value(row) as usize] = 1),
        None => codes.values().iter().for_each(|&code| places[code as usize] = 1),
    }
    for (entry, place) in (0..).zip(&mut places) {
        let is_used = *place == 1 && entries.is_valid(entry as usize);
        *place = if is_used { used.len() as u32 } else { 0 };
        used.extend(is_used.then_some(entry));
    }
    if used.is_empty() {
        return Ok(None);
    }
    Ok(Some((model::take(entries, &used.into())?, vectors::gather(&places, codes.values()))))
}

fn memory_bytes(array: &dyn Array) -> usize {
    let offsets = match (array.as_string_opt::<i32>(), array.as_binary_opt::<i32>(), array.as_fixed_size_binary_opt()) {
        (Some(text), ..) => text.value_offsets(),
        (_, Some(bytes), _) => bytes.value_offsets(),
        (.., Some(fixed)) => return array.len() * fixed.value_length() as usize,
        _ if let Some(long) = array.as_binary_opt::<i64>() => {
            return (long.offsets()[long.len()] - long.offsets()[0]) as usize + 8 * long.len();
        }
        _ => return array.data_type().primitive_width().map_or(array.len().div_ceil(8), |width| width * array.len()),
    };
    (offsets[array.len()] - offsets[0]) as usize + 4 * array.len()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use model::hash::remix;

    use super::*;

    /// What arrives from a node that held these keys, and its size.
    fn report(keys: Vec<Option<i64>>) -> (Sketch, usize) {
        let mut sketch = Sketch::default();
        keys.chunks(8192).for_each(|keys| sketch.add(&(Arc::new(Int64Array::from(keys.to_vec())) as ArrayRef)));
        let bytes = model::encode(&sketch);
        (model::decode(&bytes).unwrap(), bytes.len())
    }

    #[test]
    fn every_form_gives_the_same_sketch() {
        for (rows, nulls_one_in) in [(1, 1), (40, 1), (40, 3), (3000, 7), (3000, u64::MAX)] {
            let text =
                |row| (!remix(row, 1).is_multiple_of(nulls_one_in)).then(|| "é".repeat((remix(row, 2) % 9) as usize));
            let texts: ArrayRef = Arc::new(arrow::array::StringArray::from_iter((0..rows + 5).map(text)));
            let sketch = |form: form::Form| {
                let mut sketch = Sketch::default();
                sketch.add(&form.example(&texts).slice(5, rows as usize));
                sketch
            };
            assert_eq!(sketch(form::Form::Dictionary), sketch(form::Form::Flat));
        }
    }

    #[test]
    fn few_rows_take_tens_of_bytes() {
        assert!(report(vec![]).1 < 12);
        let (sketch, bytes) = report((0..10).map(|key| Some(key * 1000)).collect());
        assert!(bytes < 50, "{bytes}");
        assert_eq!(sketch.finish().distinct, 10.0);
    }

    #[test]
    fn a_key_with_three_percent_of_the_rows_is_found_across_400_nodes() {
        let mut all = Sketch::default();
        for node in 0..400 {
            let key = |row| match remix(row, node) % 100 {
                0..3 => Some(-7),
                3..13 => None,
                _ => Some((remix(row, node + 1000) % 50_000) as i64 * 9),
            };
            let (sketch, bytes) = report((0..10_000).map(key).collect());
            assert!(bytes < 220, "{bytes}");
            all.merge(&sketch);
        }
        let stats = all.finish();
        assert_eq!(stats.range, Some((Value::Int(-7), Value::Int(49_999 * 9))));
        assert!((42_000.0..58_000.0).contains(&stats.distinct), "{}", stats.distinct);
        assert!((0.099..0.101).contains(&stats.null_share));
        assert!(matches!(stats.frequent[..], [(Value::Int(-7), share)] if (0.026..0.034).contains(&share)));
    }

    #[test]
    fn a_key_that_turns_hot_late_is_found() {
        let keys = (0..2_000_000).map(|row| Some(if row > 1_000_000 && row % 16 == 0 { -1 } else { row % 300 }));
        assert_eq!(report(keys.collect()).0.finish().frequent[0].0, Value::Int(-1));
    }
}
