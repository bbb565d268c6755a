use std::collections::BTreeMap;

use arrow::array::{Array, AsArray, RecordBatch};
use model::{
    Result, Type, Value,
    hash::{range_of, remix},
    schema_of,
};
use serde::{Deserialize, Serialize};

/// A filter that keeps 1% of a table keeps ten of these.
const SAMPLE_ROWS: usize = 1000;

/// A table of very many columns has fewer rows in its sample, since every node keeps it.
const SAMPLE_VALUES: usize = 32_000;

/// Longer strings are cut. Names, addresses and short comments stay whole. A longer numeric counts as NULL.
const STRING_BYTES: usize = 96;

/// Rows with many long strings are cut further, so that all strings of a sample take no more. The node's own threads
/// decode and merge samples, and nothing can stop those or make them wait.
const ALL_STRINGS_BYTES: usize = 768 << 10;

/// Rows drawn uniformly from all that were added.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sample {
    limit_rows: usize,
    seen_rows: u64,
    random: u64,
    /// Each is an encoded `Vec<Value>`, which takes a fraction of the memory of the values themselves.
    #[serde(with = "compressed")]
    rows: Vec<Vec<u8>>,
}

impl Sample {
    pub fn new(columns: usize, seed: u64) -> Self {
        let limit_rows = (SAMPLE_VALUES / columns.max(1)).clamp(1, SAMPLE_ROWS);
        Self { limit_rows, seen_rows: 0, random: seed, rows: Vec::new() }
    }

    pub fn seen_rows(&self) -> u64 {
        self.seen_rows
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.iter().map(|row| row.len() + size_of_val(row)).sum()
    }

    pub fn add(&mut self, batch: &RecordBatch) {
        let strings_bytes = ALL_STRINGS_BYTES / self.limit_rows;
        // A later row of the batch may take the place of an earlier one, which then need not be encoded.
        let mut row_of_slot = BTreeMap::new();
        for row in 0..batch.num_rows() {
            self.seen_rows += 1;
            if self.rows.len() < self.limit_rows {
                row_of_slot.insert(self.rows.len(), row);
                self.rows.push(Vec::new());
            } else if let slot = self.below(self.seen_rows)
                && slot < self.rows.len()
            {
                row_of_slot.insert(slot, row);
            }
        }
        let mut values = vec![Value::Null; if row_of_slot.is_empty() { 0 } else { batch.num_columns() }];
        for (slot, row) in row_of_slot {
            self.rows[slot] = encode_row(batch, row, strings_bytes, &mut values);
        }
    }

    /// Keeps the first `kept` columns, and gives each row the `added` values.
    pub fn fit(&mut self, kept: usize, added: &[Value]) {
        self.limit_rows = self.limit_rows.min(Self::new(kept + added.len(), 0).limit_rows);
        while self.rows.len() > self.limit_rows {
            let dropped = self.below(self.rows.len() as u64);
            self.rows.swap_remove(dropped);
        }
        for row in &mut self.rows {
            let mut values: Vec<Value> = model::decode(row).unwrap_or_default();
            values.resize(kept, Value::Null);
            values.extend_from_slice(added);
            *row = model::encode(&values).to_vec();
        }
    }

    /// Draws each row from one side or the other, in proportion to the rows that the side still stands for.
    pub fn merge(&mut self, other: Self) {
        self.limit_rows = self.limit_rows.min(other.limit_rows);
        let mut sides = [(self.seen_rows, std::mem::take(&mut self.rows)), (other.seen_rows, other.rows)];
        self.seen_rows += other.seen_rows;
        self.random ^= other.random.rotate_left(1);
        for _ in 0..self.seen_rows.min(self.limit_rows as u64) {
            let second = self.below(sides[0].0 + sides[1].0) as u64 >= sides[0].0;
            let (stands_for, rows) = &mut sides[usize::from(second)];
            *stands_for -= 1;
            let drawn = self.below(rows.len() as u64);
            self.rows.push(rows.swap_remove(drawn));
        }
    }

    pub fn to_batch(&self, types: &[Type]) -> Result<RecordBatch> {
        let rows = self.rows.iter().map(|row| model::decode(row)).collect::<Result<Vec<Vec<Value>>>>()?;
        let column = |(at, ty): (usize, &Type)| Value::to_array(*ty, rows.iter().map(|row| &row[at]));
        Ok(RecordBatch::try_new(schema_of(types.iter().copied()), types.iter().enumerate().map(column).collect())?)
    }

    fn below(&mut self, limit: u64) -> usize {
        self.random = remix(self.random, 0);
        range_of(self.random, limit as usize)
    }
}

/// Its strings together take at most `strings_bytes`. `values` are those of an earlier row, whose texts are filled again.
fn encode_row(batch: &RecordBatch, row: usize, strings_bytes: usize, values: &mut [Value]) -> Vec<u8> {
    for (value, column) in values.iter_mut().zip(batch.columns()) {
        let (column, row) = match model::form::as_dictionary(column) {
            Some((codes, entries)) if codes.is_valid(row) => (entries, codes.value(row) as usize),
            _ => (column, row),
        };
        match (&mut *value, column.as_string_opt::<i32>().filter(|texts| texts.is_valid(row))) {
            (Value::Text(old), Some(texts)) => {
                let text = texts.value(row);
                text[..text.floor_char_boundary(STRING_BYTES)].clone_into(old);
            }
            _ => *value = Value::from_array(column, row),
        }
    }
    let lengths = values.iter_mut().filter_map(|value| cut(value, STRING_BYTES));
    let (strings, bytes) = lengths.fold((0, 0), |(strings, bytes), length| (strings + 1, bytes + length));
    if bytes > strings_bytes {
        values.iter_mut().for_each(|value| _ = cut(value, strings_bytes / strings));
    }
    model::encode_exactly(values)
}

/// Gives the length that is left, if it is a string.
fn cut(value: &mut Value, most_bytes: usize) -> Option<usize> {
    match value {
        Value::Text(text) => {
            text.truncate(text.floor_char_boundary(most_bytes));
            Some(text.len())
        }
        Value::Bytes(bytes) => {
            bytes.truncate(most_bytes);
            Some(bytes.len())
        }
        Value::LongNumeric(bytes) if bytes.len() <= most_bytes => Some(bytes.len()),
        Value::LongNumeric(_) => {
            *value = Value::Null;
            None
        }
        _ => None,
    }
}

/// On the wire the sample goes by column, where like values lie together and compress better.
mod compressed {
    use model::{Result, Value};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    const ZSTD_LEVEL: i32 = 3;

    pub fn serialize<S: Serializer>(rows: &[Vec<u8>], serializer: S) -> Result<S::Ok, S::Error> {
        let pack = || -> Result<Vec<Vec<u8>>> {
            let columns = transpose(rows.iter().map(|row| model::decode(row)))?;
            let mut zstd = zstd::bulk::Compressor::new(ZSTD_LEVEL)?;
            columns.iter().map(|column| Ok(zstd.compress(&model::encode(column))?)).collect()
        };
        pack().map_err(ser::Error::custom)?.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Vec<u8>>, D::Error> {
        let packed = Vec::<Vec<u8>>::deserialize(deserializer)?;
        let rows = transpose(packed.iter().map(|column| model::decode(&zstd::decode_all(&column[..])?)));
        Ok(rows.map_err(de::Error::custom)?.iter().map(|row| model::encode(row).to_vec()).collect())
    }

    fn transpose(lines: impl Iterator<Item = Result<Vec<Value>>>) -> Result<Vec<Vec<Value>>> {
        let mut crossing = Vec::new();
        for line in lines {
            let line = line?;
            crossing.resize_with(line.len(), Vec::new);
            crossing.iter_mut().zip(line).for_each(|(values, value)| values.push(value));
        }
        Ok(crossing)
    }
}
