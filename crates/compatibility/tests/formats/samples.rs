//! Encodings that are written by hand have no declaration to read. Each is described by what it makes of fixed rows.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use model::{
    Aggregate, AggregateCall, Column, ColumnId, Distribution, Float, FullName, Physical, Table, TableColumn, TableId,
    Type, Value,
    hash::{key_hashes, range_of, remix},
    plan::{Aggregation, Operator, Plan},
    schema_of,
};
use statistics::Collector;
use storage::{Disk, RowDecoder, RowEncoder, SegmentWriter};

use crate::digest;

/// One type of each physical type. `value` does not compile until a new one has been considered.
const TYPES: [Type; 16] = [
    Type::Boolean,
    Type::SmallInt,
    Type::Integer,
    Type::BigInt,
    Type::numeric(12, 2),
    Type::numeric(38, 4),
    Type::Real,
    Type::Double,
    Type::Text,
    Type::Bytea,
    Type::Date,
    Type::Timestamp,
    Type::TimestampTz,
    Type::Interval,
    Type::Uuid,
    Type::LongNumeric,
];

/// Encoders choose their method by the data. These reach each: constant, random, skewed, stepped, rising and extreme.
const SHAPES: [fn(u64, i64) -> i64; 7] = [
    |_, _| 42,
    |random, _| random as i64,
    |random, _| (random >> (random % 64)) as i64,
    |random, _| random.trailing_zeros().into(),
    |random, _| (random % 50) as i64 * 1000 - 7,
    |random, row| row * 9 + (random % 9) as i64,
    |random, _| [i64::MIN, i64::MAX, 0, -1][random as usize % 4],
];

fn value(ty: Type, number: i64) -> Value {
    match ty.physical() {
        Physical::Boolean => Value::Boolean(number % 7 == 3),
        Physical::Int16 => Value::Int((number as i16).into()),
        Physical::Int32 | Physical::Days => Value::Int((number as i32).into()),
        Physical::Int64 | Physical::Timestamp { .. } => Value::Int(number),
        Physical::Decimal(numeric) => Value::Numeric(i128::from(number).pow(2) % 10_i128.pow(numeric.precision.into())),
        Physical::KeyedBytes => {
            let mut bytes = Vec::new();
            model::long_numeric::write_fixed(i128::from(number) * 100, number as usize % 45, &mut bytes);
            Value::LongNumeric(bytes)
        }
        Physical::Float32 | Physical::Float64 => Value::Float(Float(number as f64 / 4.0)),
        Physical::Utf8 => Value::Text(format!("é{number}").repeat(number as usize % 3)),
        Physical::Bytes => Value::Bytes(number.to_le_bytes()[..number as usize % 9].into()),
        Physical::Bytes16 => Value::Bytes([number.to_le_bytes(), number.to_be_bytes()].concat()),
        Physical::Interval => Value::Interval { months: number as i32, days: (number >> 8) as i32, nanos: number },
    }
}

/// Short and long batches with no, few and many NULLs. Each has a column of each shape.
fn batches(ty: Type) -> impl Iterator<Item = RecordBatch> {
    [(1, 0), (30, 50), (3000, 0), (3000, 2), (3000, 98)].into_iter().map(move |(rows, null_percent)| {
        let column = |shape: fn(u64, i64) -> i64| {
            let is_null = |row| remix(row, 1) % 100 < null_percent;
            let at = |row| if is_null(row) { Value::Null } else { value(ty, shape(remix(row, 2), row as i64)) };
            Value::to_array(ty, &Vec::from_iter((0..rows).map(at)))
        };
        RecordBatch::try_new(schema_of([ty; SHAPES.len()]), SHAPES.map(column).into()).unwrap()
    })
}

/// A line for each type, so that a diff shows which of them changed.
fn by_type(name: &str, encode: impl Fn(Type, &RecordBatch) -> Vec<u8>) -> String {
    let line = |ty: Type| {
        let bytes: Vec<_> = batches(ty).flat_map(|batch| encode(ty, &batch)).collect();
        format!("{name} of {}: {} bytes, digest {}\n", ty.arrow(), bytes.len(), digest(&bytes))
    };
    TYPES.map(line).concat()
}

pub fn key_hash() -> String {
    by_type("key hashes", |_, batch| {
        let hashes = key_hashes(batch.columns(), batch.num_rows()).into_iter();
        hashes.flat_map(|hash| [hash, remix(hash, 7), range_of(hash, 1000) as u64]).flat_map(u64::to_be_bytes).collect()
    })
}

pub fn statistics() -> String {
    by_type("statistics", |ty, batch| {
        let mut collector = Collector::new([ty; SHAPES.len()], 1);
        collector.add(batch).unwrap();
        model::encode(&collector).into()
    })
}

/// Parquet's footer is left out. Only other programs read it, and it names the version of the library.
pub fn segments() -> String {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path().join("segments")).unwrap();
    by_type("segments", |ty, batch| {
        let column = |at| TableColumn { name: format!("c{at}"), ty, not_null: false };
        let columns = (0..SHAPES.len()).map(column).collect();
        let table = Table::new(TableId(1), FullName::public("t"), columns, Distribution::Replicated);
        let (mut writer, mut file) = (SegmentWriter::new(disk.clone(), Arc::new(table)), Vec::new());
        writer.push(batch).unwrap();
        let segment = writer.finish().unwrap();
        file.resize(segment.file.fingerprint().bytes as usize, 0);
        segment.file.reader().unwrap().read_exact_at(&mut file, 0).unwrap();
        let footer_bytes = 8 + u32::from_le_bytes(*file[file.len() - 8..].first_chunk().unwrap()) as usize;
        // The summary starts with the version, which would make each new version look like a further change.
        let version_bytes = model::encode(&model::format::SEGMENT.version).len();
        [&file[..file.len() - footer_bytes], &segment.summary[version_bytes..]].concat()
    })
}

pub fn inlined_rows() -> String {
    by_type("inlined rows", |ty, batch| {
        let rows = batch.slice(batch.num_rows() / 7, batch.num_rows() - batch.num_rows() / 7);
        let (encoder, mut bytes) = (RowEncoder::new(rows.columns()), Vec::new());
        (0..rows.num_rows()).for_each(|row| encoder.encode(row, &mut bytes));
        let mut decoder = RowDecoder::new([ty; SHAPES.len()]);
        decoder.push(&bytes, rows.num_rows(), SHAPES.len()).unwrap();
        assert_eq!(decoder.finish().unwrap(), rows.columns());
        bytes
    })
}

pub fn exchanges() -> String {
    by_type("exchanged rows", |_, batch| exchange::encode(batch).into()) + &exchanged_keys()
}

/// Texts with a pattern, and texts and UUIDs that repeat, have encodings of their own.
fn exchanged_keys() -> String {
    let key = |ty, row: u64| match ty {
        Type::Text => Value::Text(format!("k-{:x}-{}", remix(row, 1), row % 1000)),
        _ => value(ty, remix(row, 1) as i64),
    };
    let mut bytes = Vec::new();
    for ty in [Type::Text, Type::Uuid] {
        let column = |distinct: u64| Value::to_array(ty, &Vec::from_iter((0..3000).map(|row| key(ty, row % distinct))));
        let batch = RecordBatch::try_new(schema_of([ty; 2]), [300, 3000].map(column).into()).unwrap();
        bytes.extend(exchange::Encoder::new(model::ClusterVersion::V7, true).encode(&batch).unwrap());
    }
    format!("since cluster version 7, exchanged keys: {} bytes, digest {}\n", bytes.len(), digest(&bytes))
}

/// Of the partial aggregates, only those of a variance or a correlation are not ordinary values.
pub fn partial_aggregates() -> String {
    let floats = [1.0, 2.0, 6.0].map(|number| Value::Float(Float(number)));
    let numerics = [1, -2 << 100, 6].map(Value::Numeric);
    let pairs = [[1.0, 2.0], [2.0, 8.0], [6.0, 5.0]].map(|pair| Value::Bytes(pair.map(f64::to_le_bytes).concat()));
    partial_aggregate(Aggregate::Moments, Type::Double, &floats)
        + &partial_aggregate(Aggregate::CoMoments, Type::Bytea, &pairs)
        + &partial_aggregate(Aggregate::PowerSums, Type::numeric(38, 2), &numerics)
        + &partial_aggregate(
            Aggregate::LongPowerSums,
            Type::LongNumeric,
            &[1, -44, i64::MAX].map(|it| value(Type::LongNumeric, it)),
        )
}

#[tokio::main(flavor = "current_thread")]
async fn partial_aggregate(function: Aggregate, ty: Type, values: &[Value]) -> String {
    let [value, moments] = [(1, ty), (2, Type::Bytea)].map(|(id, ty)| Column { id: ColumnId(id), ty });
    let call = AggregateCall { function, args: vec![value], order: Vec::new(), output: moments };
    let input = Plan { operator: Operator::Input, inputs: Vec::new(), columns: vec![value] };
    let operator = Operator::Aggregate(Aggregation { keys: Vec::new(), calls: vec![call], partial: true });
    let plan = Plan { operator, inputs: vec![input], columns: vec![moments] };

    let dir = tempfile::tempdir().unwrap();
    let account = memory::Governor::new(64 << 20, dir.path().join("spill")).unwrap().account();
    let values = Value::to_array(ty, values);
    let rows = stream::iter([Ok(RecordBatch::try_new(schema_of([ty]), vec![values]).unwrap())]).boxed();
    let mut streams = operators::run(&plan, vec![vec![rows]], &operators::Context { account, workers: 1 }).unwrap();
    let batch = streams[0].try_next().await.unwrap().unwrap();
    format!("{function:?} of three values: {:?}\n", Value::from_array(batch.column(0), 0))
}

pub fn frames() -> String {
    format!("frames: digest {}\n", digest(&transport::sample_frames()))
}

pub fn functions() -> String {
    let line = |signature: String| format!("function {signature}: {:?}\n", model::FunctionId::of(&signature));
    let mut lines: Vec<_> = expression::function_signatures().map(line).collect();
    lines.sort();
    lines.concat()
}
