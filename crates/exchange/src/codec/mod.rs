//! A batch as bytes: its row count and then each column, with no schema. `journal/011-wire-encoding.md` has the figures.
//!
//! Nearly everything is turned into series of integers, so that one encoder, `integers`, does most of the work.

mod bits;
mod dictionary;
mod integers;
mod keys;
mod order;
mod pattern;
mod strings;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arrow::{
    array::*,
    buffer::{BooleanBuffer, NullBuffer},
    compute::filter,
    datatypes::*,
};
use bytes::Bytes;
use model::{
    ClusterVersion, Error, Result, SqlState,
    form::{self, Form, flatten, flatten_batch},
};

use bits::{Input, write_varint};
use integers::Choice;
use keys::{Hints, KeyColumn};

/// Keeps a garbled row count from becoming an allocation. No batch comes near it.
const MAX_ROWS: usize = 1 << 26;

/// Enough rows to show how well a column compresses, and few enough to cost next to nothing.
const SAMPLE_ROWS: usize = 512;

/// A frame with fewer rows takes longer to weigh than to write. So many such frames follow the choices of one before them.
const WEIGHED_ROWS: usize = 16_384;
const FOLLOWING_FRAMES: usize = 31;

/// Encodes the rows in their order, for a node of any version.
pub fn encode(batch: &RecordBatch) -> Bytes {
    Encoder::new(ClusterVersion::V1, true).encode(batch).expect("only a change of order can fail")
}

/// Encodes the rows in whichever order is likely to take the fewest bytes, for a node of any version.
pub fn encode_in_any_order(batch: &RecordBatch) -> Result<Bytes> {
    Encoder::new(ClusterVersion::V1, false).encode(batch)
}

/// For frames that are alike, as those that a shuffle cuts from one buffer are. Choosing the order and the methods for a
/// small frame takes most of its time, so it is done for one and followed for the next few. Any choice gives the same rows.
pub struct Encoder {
    /// Every receiver has at least this version.
    version: ClusterVersion,
    keeps_order: bool,
    /// The positions of a shuffle's keys.
    keys: Vec<usize>,
    /// The rows of the frame that was weighed last, and how many may still follow it.
    weighed_rows: usize,
    following_frames: usize,
    sorted_by: Option<usize>,
    choices: Vec<(Option<Choice>, Hints)>,
}

impl Encoder {
    /// Unless it `keeps_order`, the rows of each frame are sorted in whichever way makes it smallest.
    pub fn new(version: ClusterVersion, keeps_order: bool) -> Self {
        let (keys, weighed_rows, following_frames, sorted_by, choices) = Default::default();
        Self { version, keeps_order, keys, weighed_rows, following_frames, sorted_by, choices }
    }

    /// The rows of one key come to one frame of a shuffle, so those columns are the likeliest to repeat.
    pub fn with_keys(self, keys: &[usize]) -> Self {
        Self { keys: keys.to_vec(), ..self }
    }

    pub fn encode(&mut self, batch: &RecordBatch) -> Result<Bytes> {
        let (columns, rows): (Vec<_>, _) = (batch.columns().iter().map(writable).collect(), batch.num_rows());
        let is_alike = (self.weighed_rows / 2 + 1..WEIGHED_ROWS.min(2 * self.weighed_rows)).contains(&rows);
        let follows = self.following_frames > 0 && is_alike;
        if !follows {
            let fresh = Self::new(self.version, self.keeps_order).with_keys(&self.keys);
            *self = Self { weighed_rows: rows, following_frames: FOLLOWING_FRAMES + 1, ..fresh };
        }
        self.following_frames -= 1;
        self.choices.resize(columns.len(), Default::default());
        let has_keys = self.version >= ClusterVersion::V7;
        let as_key = |(column, (_, hints)): (_, &mut (_, _))| has_keys.then(|| KeyColumn::new(column, hints)).flatten();
        let keys = Vec::from_iter(columns.iter().zip(&mut self.choices).map(as_key));
        let sort_key = |at: usize| keys[at].as_ref().and_then(KeyColumn::sort_key).unwrap_or(columns[at].clone());
        let order = if follows || self.keeps_order {
            self.sorted_by.and_then(|at| order::by(&sort_key(at)))
        } else {
            let order;
            let is_wide = |&at: &usize| keys.get(at).and_then(Option::as_ref).is_some_and(KeyColumn::is_spelled_out);
            let (all, preferred) =
                (Vec::from_iter((0..columns.len()).map(sort_key)), self.keys.iter().copied().find(is_wide));
            (self.sorted_by, order) = order::best(&all, preferred).unzip();
            order
        };

        let mut out = Vec::new();
        write_varint(rows as u64, &mut out);
        for ((column, key), (choice, hints)) in columns.iter().zip(keys).zip(&mut self.choices) {
            match (key, &order) {
                (Some(key), _) => key.write(order.as_ref(), hints, &mut out),
                (None, Some(order)) => write_column(&model::take(column, order)?, choice, &mut out),
                (None, None) => write_column(column, choice, &mut out),
            }
        }
        Ok(out.into_boxed_slice().into())
    }
}

/// The rows in a better order, if there is one.
pub fn best_order(batch: &RecordBatch) -> Option<UInt32Array> {
    Some(order::best(batch.columns(), None)?.1)
}

/// The column in a form that is encoded as it is, and that keeps little more alive than its own rows.
pub fn writable(column: &ArrayRef) -> ArrayRef {
    let is_writable = match form::as_dictionary(column) {
        Some((codes, entries)) => *entries.data_type() == DataType::Utf8 && entries.len() <= codes.len() / 2,
        None => Form::of(column) == Form::Narrow,
    };
    if is_writable { column.clone() } else { flatten(column) }
}

/// About what `batch` takes on the wire, judged by its first rows.
pub fn estimate_bytes(batch: &RecordBatch) -> usize {
    let sample = batch.slice(0, batch.num_rows().min(SAMPLE_ROWS));
    let bytes = Encoder::new(ClusterVersion::NEWEST, false)
        .encode(&sample)
        .map_or(memory::batch_bytes(&sample), |frame| frame.len());
    bytes * batch.num_rows() / sample.num_rows().max(1)
}

pub fn decode(frame: &[u8], schema: &SchemaRef) -> Result<RecordBatch> {
    let batch = decode_in_any_form(frame, schema)?;
    memory::check_room(memory::batch_bytes(&batch))?;
    Ok(flatten_batch(batch))
}

pub fn decode_in_any_form(frame: &[u8], schema: &SchemaRef) -> Result<RecordBatch> {
    let mut input = Input(frame);
    let rows = input.count(MAX_ROWS)?;
    let columns = schema.fields().iter().map(|field| read_column(&mut input, field.data_type().clone(), rows));
    let columns = columns.collect::<Result<_>>()?;
    if !input.0.is_empty() {
        return Err(garbled("it has bytes left over"));
    }
    form::batch(schema, columns, rows)
}

pub fn rows(frame: &[u8]) -> Result<usize> {
    Input(frame).count(MAX_ROWS)
}

fn garbled(why: impl std::fmt::Display) -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, format!("a frame is garbled: {why}"))
}

/// Which rows are not NULL, and then the values of only those.
fn write_column(column: &ArrayRef, choice: &mut Option<Choice>, out: &mut Vec<u8>) {
    let column = match column.logical_nulls().filter(|nulls| nulls.null_count() > 0) {
        Some(nulls) => {
            write_flags(nulls.inner(), out);
            filter(column, &BooleanArray::new(nulls.inner().clone(), None)).expect("the lengths are equal")
        }
        None => {
            write_varint(0, out);
            column.clone()
        }
    };
    if let Some(values) = as_integers(&column) {
        return integers::write_as(&values, choice, out);
    }
    match column.data_type() {
        DataType::Boolean => write_flags(column.as_boolean().values(), out),
        DataType::Float32 => {
            integers::write_floats(column.as_primitive::<Float32Type>().values(), f32::to_le_bytes, out)
        }
        DataType::Float64 => {
            integers::write_floats(column.as_primitive::<Float64Type>().values(), f64::to_le_bytes, out)
        }
        DataType::Decimal64(..) => {
            integers::write_as(column.as_primitive::<Decimal64Type>().values(), choice, out);
            integers::write(&[0][..column.len().min(1)], out);
        }
        DataType::Decimal128(..) => write_wide(halves(column.as_primitive::<Decimal128Type>().values()), choice, out),
        DataType::FixedSizeBinary(16) => write_wide(keys::uuid_halves(column.as_fixed_size_binary()), choice, out),
        DataType::Interval(_) => {
            let intervals = column.as_primitive::<IntervalMonthDayNanoType>().values();
            let parts: [fn(&IntervalMonthDayNano) -> i64; 3] =
                [|v| v.months.into(), |v| v.days.into(), |v| v.nanoseconds];
            parts.iter().for_each(|part| integers::write(&intervals.iter().map(part).collect::<Vec<_>>(), out));
        }
        DataType::Utf8 | DataType::Binary | DataType::LargeBinary | DataType::Dictionary(..) => {
            strings::write(&column, choice, out)
        }
        other => panic!("{other} is not the Arrow form of any SQL type"),
    }
}

fn read_column(input: &mut Input, ty: DataType, rows: usize) -> Result<ArrayRef> {
    memory::check()?;
    let nulls = Some(NullBuffer::new(read_flags(input, rows)?)).filter(|nulls| nulls.null_count() > 0);
    let count = rows - nulls.as_ref().map_or(0, NullBuffer::null_count);
    let mut series = || integers::read(input, count);
    Ok(match ty {
        DataType::Int16 => primitive::<Int16Type>(series()?.iter().map(|&v| v as i16).collect(), nulls, ty),
        DataType::Int32 => of_32_bits::<Int32Type>(integers::read_low_bits(input, count)?, nulls),
        DataType::Date32 => of_32_bits::<Date32Type>(integers::read_low_bits(input, count)?, nulls),
        DataType::Int64 => primitive::<Int64Type>(series()?, nulls, ty),
        DataType::Timestamp(..) => primitive::<TimestampMicrosecondType>(series()?, nulls, ty),
        DataType::Interval(_) => {
            let (months, days, nanos) = (series()?, series()?, series()?);
            let interval = |at: usize| IntervalMonthDayNano::new(months[at] as i32, days[at] as i32, nanos[at]);
            primitive::<IntervalMonthDayNanoType>((0..count).map(interval).collect(), nulls, ty)
        }
        DataType::Float32 => {
            primitive::<Float32Type>(integers::read_floats(input, count, f32::from_le_bytes)?, nulls, ty)
        }
        DataType::Float64 => {
            primitive::<Float64Type>(integers::read_floats(input, count, f64::from_le_bytes)?, nulls, ty)
        }
        DataType::Decimal128(precision, scale) => match (series()?, series()?) {
            (low, high) if vectors::fold(&high, 0, |any, word| any | word) == 0 => {
                primitive::<Decimal64Type>(low, nulls, DataType::Decimal64(precision, scale))
            }
            (low, high) => primitive::<Decimal128Type>(wide(low, high), nulls, ty),
        },
        DataType::Boolean => {
            let values = spread(read_flags(input, count)?.iter().collect(), nulls.as_ref());
            Arc::new(BooleanArray::new(values.into(), nulls))
        }
        DataType::FixedSizeBinary(16) => {
            let words = spread(keys::read_uuids(input, count)?, nulls.as_ref());
            let bytes = vectors::map(&words, i128::to_be_bytes).into_flattened();
            Arc::new(FixedSizeBinaryArray::try_new(16, bytes.into(), nulls)?)
        }
        DataType::Utf8 | DataType::Binary | DataType::LargeBinary => strings::read(input, &ty, count, nulls)?,
        other => return Err(Error::internal(format!("{other} is not the Arrow form of any SQL type"))),
    })
}

/// The values, if the type is an integer of at most 64 bits. Those of NULL rows are arbitrary.
fn as_integers(column: &ArrayRef) -> Option<Vec<i64>> {
    fn widen<T: ArrowPrimitiveType<Native: Into<i64>>>(column: &ArrayRef) -> Option<Vec<i64>> {
        Some(vectors::map(column.as_primitive::<T>().values(), Into::into))
    }
    match column.data_type() {
        DataType::Int16 => widen::<Int16Type>(column),
        DataType::Int32 => widen::<Int32Type>(column),
        DataType::Date32 => widen::<Date32Type>(column),
        DataType::Int64 => widen::<Int64Type>(column),
        DataType::Timestamp(..) => widen::<TimestampMicrosecondType>(column),
        _ => None,
    }
}

fn primitive<T: ArrowPrimitiveType>(values: Vec<T::Native>, nulls: Option<NullBuffer>, ty: DataType) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::new(spread(values, nulls.as_ref()).into(), nulls).with_data_type(ty))
}

fn of_32_bits<T: ArrowPrimitiveType<Native = i32>>(bits: Vec<u32>, nulls: Option<NullBuffer>) -> ArrayRef {
    primitive::<T>(bits.into_iter().map(u32::cast_signed).collect(), nulls, T::DATA_TYPE)
}

/// Puts the values at the rows that are not NULL.
fn spread<T: Copy + Default>(values: Vec<T>, nulls: Option<&NullBuffer>) -> Vec<T> {
    let Some(nulls) = nulls else { return values };
    let mut all = vec![T::default(); nulls.len()];
    nulls.valid_indices().zip(values).for_each(|(row, value)| all[row] = value);
    all
}

/// The signed low words and then what remains, which for nearly all decimals is a series of zeros.
fn halves(values: &[i128]) -> [Vec<i64>; 2] {
    let high = |value: i128| (value.wrapping_sub((value as i64).into()) >> 64) as i64;
    [vectors::map(values, |value| value as i64), vectors::map(values, high)]
}

fn write_wide([low, high]: [Vec<i64>; 2], choice: &mut Option<Choice>, out: &mut Vec<u8>) {
    integers::write_as(&low, choice, out);
    integers::write(&high, out);
}

fn wide(low: Vec<i64>, high: Vec<i64>) -> Vec<i128> {
    low.into_iter().zip(high).map(|(low, high)| (i128::from(high) << 64).wrapping_add(low.into())).collect()
}

/// How many are false, and then where the rarer kind is: as positions if it is rare enough, or else as a bitmap.
fn write_flags(flags: &BooleanBuffer, out: &mut Vec<u8>) {
    let unset = flags.len() - flags.count_set_bits();
    write_varint(unset as u64, out);
    match rare_flag(flags.len(), unset) {
        Some((rare, _)) => {
            let rare = if rare { flags.clone() } else { !flags };
            integers::write(&rare.set_indices().map(|row| row as i64).collect::<Vec<_>>(), out);
        }
        None => out.extend_from_slice(&flags.sliced()[..flags.len().div_ceil(8)]),
    }
}

fn read_flags(input: &mut Input, count: usize) -> Result<BooleanBuffer> {
    let Some((rare, rare_count)) = rare_flag(count, input.count(count)?) else {
        return Ok(BooleanBuffer::new(input.take(count.div_ceil(8))?.into(), 0, count));
    };
    let mut flags = BooleanBufferBuilder::new(count);
    flags.append_n(count, !rare);
    for row in integers::read(input, rare_count)? {
        if row as usize >= count {
            return Err(garbled("a flag is beyond the last row"));
        }
        flags.set_bit(row as usize, rare);
    }
    Ok(flags.finish())
}

/// The flag whose positions are smaller than a bitmap, if any, and how often it occurs.
fn rare_flag(count: usize, unset: usize) -> Option<(bool, usize)> {
    let (rare, rare_count) = if unset <= count / 2 { (false, unset) } else { (true, count - unset) };
    (rare_count == 0 || rare_count * 5 + 32 < count).then_some((rare, rare_count))
}
