//! Compares codecs on the Arrow stream files in the directory that `FRAMES` names.

use std::{fs::File, time::Instant};

use arrow::ipc::{reader::StreamReader, writer::StreamWriter};

use super::*;

fn numbers(column: &ArrayRef) -> Option<Vec<i64>> {
    let decimals = || Some(column.as_primitive_opt::<Decimal128Type>()?.values().iter().map(|&v| v as i64).collect());
    as_integers(column).or_else(decimals)
}

fn ipc_zstd(batch: &RecordBatch) -> usize {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref()).unwrap();
    let schema_bytes = writer.get_ref().len();
    writer.write(batch).unwrap();
    zstd::bulk::compress(&writer.get_ref()[schema_bytes..], 1).unwrap().len()
}

/// Sorted as ours is, and with our strings: only the numbers go another way.
fn with_numbers(batch: &RecordBatch, code: impl Fn(&[i64]) -> usize) -> usize {
    let batch = order::best(batch).map_or(batch.clone(), |order| take_record_batch(batch, &order).unwrap());
    let ours = |column| {
        let mut out = Vec::new();
        write_column(column, &mut out);
        out.len()
    };
    batch.columns().iter().map(|column| numbers(column).map_or_else(|| ours(column), |values| code(&values))).sum()
}

fn planes(values: &[i64]) -> usize {
    let mut values = values.to_vec();
    if values.is_sorted() {
        (1..values.len()).rev().for_each(|at| values[at] -= values[at - 1]);
    }
    let planes: Vec<_> =
        (0..8).flat_map(|plane| values.iter().map(move |value| (value >> (8 * plane)) as u8)).collect();
    zstd::bulk::compress(&planes, 1).unwrap().len()
}

fn pco(values: &[i64]) -> usize {
    pco::standalone::simple_compress(values, &pco::ChunkConfig::default()).unwrap().len()
}

#[test]
#[ignore = "a measurement"]
fn compare_codecs() {
    let files = std::fs::read_dir(std::env::var("FRAMES").unwrap()).unwrap();
    let mut paths: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    paths.sort();
    let codecs: [fn(&RecordBatch) -> usize; 5] = [
        ipc_zstd,
        |batch| with_numbers(batch, planes),
        |batch| with_numbers(batch, pco),
        |batch| encode(batch).len(),
        |batch| encode_in_any_order(batch).unwrap().len(),
    ];
    println!("| rows of | frame | IPC + zstd | planes + zstd | pco | ours, unsorted | ours | decoding |");
    for path in paths {
        let all = StreamReader::try_new(File::open(&path).unwrap(), None).unwrap().next().unwrap().unwrap();
        let ty = |column: &ArrayRef| match *column.data_type() {
            DataType::Decimal128(precision, scale) => Type::numeric(precision, scale as u8),
            ref other => [Type::Integer, Type::BigInt, Type::Date, Type::Text]
                .into_iter()
                .find(|ty| ty.arrow() == *other)
                .unwrap(),
        };
        let types: Vec<_> = all.columns().iter().map(ty).collect();
        for rows in [10, 100, 1000, 50_000.min(all.num_rows())] {
            let own =
                |at| arrow::compute::concat_batches(all.schema_ref(), &[all.slice(at * rows, rows), all.slice(0, 0)]);
            let batches: Vec<_> = (0..(all.num_rows() / rows).min(200)).map(|at| own(at).unwrap()).collect();
            let total = (batches.len() * rows) as f64;
            let nanos = |work: &dyn Fn()| {
                (0..3)
                    .map(|_| {
                        let start = Instant::now();
                        work();
                        start.elapsed().as_nanos()
                    })
                    .min()
                    .unwrap() as f64
                    / total
            };
            print!("| {} | {rows} |", path.file_name().unwrap().display());
            for codec in codecs {
                let bytes = || batches.iter().map(codec).sum::<usize>();
                print!(" {:.2} ({:.0}) |", bytes() as f64 / total, nanos(&|| _ = bytes()));
            }
            let frames: Vec<_> = batches.iter().map(|batch| encode_in_any_order(batch).unwrap()).collect();
            println!(" {:.0} |", nanos(&|| frames.iter().for_each(|frame| drop(decode(frame, &types).unwrap()))));
        }
    }
}
