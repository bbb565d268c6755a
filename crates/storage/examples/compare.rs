//! Compares our segments with the Parquet library's writer and reader, on one shard's worth of a table.
//!
//! Usage: compare FILE.parquet ONE_IN OUT_DIR

use std::{fs::File, sync::Arc, time::Instant};

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch},
    compute::{cast, filter_record_batch},
    datatypes::DataType,
};
use futures::TryStreamExt;
use model::{hash::key_hashes, plan::Scan, *};
use parquet::{
    arrow::{ArrowWriter, ProjectionMask, arrow_reader::*},
    basic::Compression,
    file::properties::WriterProperties,
};
use storage::*;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<_> = std::env::args().collect();
    let one_in: u64 = args[2].parse().unwrap();
    let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(&args[1]).unwrap()).unwrap();
    let column = |field: &arrow::datatypes::FieldRef| {
        let ty = match field.data_type() {
            DataType::Int32 => Type::Integer,
            DataType::Int64 => Type::BigInt,
            DataType::Date32 => Type::Date,
            DataType::Timestamp(..) => Type::Timestamp,
            DataType::Decimal128(precision, scale) => Type::numeric(*precision, *scale as u8),
            _ => Type::Text,
        };
        TableColumn { name: field.name().clone(), ty, not_null: false }
    };
    let columns: Vec<_> = reader.schema().fields().iter().map(column).collect();
    let schema = schema_of(columns.iter().map(|column| column.ty));
    let mut batches = Vec::new();
    for batch in reader.with_batch_size(65536).build().unwrap() {
        let batch = batch.unwrap();
        let hashes = key_hashes(&batch.columns()[..1], batch.num_rows());
        let kept: BooleanArray = hashes.iter().map(|hash| hash % one_in == 0).collect();
        let batch = filter_record_batch(&batch, &kept).unwrap();
        let arrays: Vec<ArrayRef> =
            batch.columns().iter().zip(&columns).map(|(a, c)| cast(a, &c.ty.arrow()).unwrap()).collect();
        batches.push(RecordBatch::try_new(schema.clone(), arrays).unwrap());
    }
    let rows = batches.iter().map(RecordBatch::num_rows).sum::<usize>() as f64;
    let per_row = |start: Instant| start.elapsed().as_nanos() as f64 / rows;
    println!("{rows} rows; ns a row to read each of {:?}", columns.iter().map(|c| &c.name).collect::<Vec<_>>());

    let disk = Disk::open(args[3].clone().into()).unwrap();
    let table =
        Table { id: TableId(0), name: "t".into(), columns: columns.clone(), distribution: Distribution::Replicated };
    let start = Instant::now();
    let mut collector = ::statistics::Collector::new(columns.iter().map(|column| column.ty), 1);
    batches.iter().for_each(|batch| collector.add(batch));
    println!("statistics: {:.0} ns a row, {} bytes", per_row(start), encode(&collector).len());
    let start = Instant::now();
    let mut writer = SegmentWriter::new(disk.clone(), Arc::new(table));
    batches.iter().for_each(|batch| writer.push(batch).unwrap());
    let FinishedSegment { file, summary, .. } = writer.finish().unwrap();
    let (path, fingerprint) = (disk.path("out", "ours.parquet"), file.fingerprint());
    print!("{:22} {:5.1} B/row, write {:5.0}, read", "ours", fingerprint.bytes as f64 / rows, per_row(start));
    file.rename(&path).unwrap();
    let account = memory::Governor::new(1 << 30, disk.path("out", "spill")).unwrap().account();
    let scanner = Scanner::new(1 << 24, &account);
    for (position, column) in columns.iter().enumerate() {
        let column = Column { id: ColumnId(0), ty: column.ty };
        let scan = Scan { table: TableId(0), columns: vec![(position, column)], filter: Expr::TRUE, shards: None };
        let mut best = f64::MAX;
        for _ in 0..30 {
            let start = Instant::now();
            let file = SegmentFile { path: path.clone(), fingerprint, rows: rows as u64, summary: summary.clone() };
            let mut lanes = scanner.scan(vec![file], &scan, &[column], 1, &account, Box::new(|_| panic!())).unwrap();
            while lanes[0].try_next().await.unwrap().is_some() {}
            best = best.min(per_row(start));
        }
        print!(" {best:5.1}");
    }
    println!(" (summary {} B)", summary.len());

    let zstd = Compression::ZSTD(Default::default());
    let none = Compression::UNCOMPRESSED;
    for (name, compression, dictionary) in [
        ("library, plain, none", none, false),
        ("library, dict, none", none, true),
        ("library, dict, snappy", Compression::SNAPPY, true),
        ("library, dict, lz4", Compression::LZ4_RAW, true),
        ("library, dict, zstd", zstd, true),
    ] {
        let path = disk.path("out", "library.parquet");
        let start = Instant::now();
        let properties = WriterProperties::builder().set_compression(compression).set_dictionary_enabled(dictionary);
        let mut writer =
            ArrowWriter::try_new(File::create(&path).unwrap(), schema.clone(), Some(properties.build())).unwrap();
        batches.iter().for_each(|batch| writer.write(batch).unwrap());
        writer.close().unwrap();
        print!(
            "{name:22} {:5.1} B/row, write {:5.0}, read",
            path.metadata().unwrap().len() as f64 / rows,
            per_row(start)
        );
        let footer = ArrowReaderMetadata::load(&File::open(&path).unwrap(), ArrowReaderOptions::new()).unwrap();
        for position in 0..columns.len() {
            let once = |_| {
                let start = Instant::now();
                let reader =
                    ParquetRecordBatchReaderBuilder::new_with_metadata(File::open(&path).unwrap(), footer.clone());
                let mask = ProjectionMask::roots(reader.parquet_schema(), [position]);
                reader.with_projection(mask).with_batch_size(BATCH_ROWS).build().unwrap().for_each(drop);
                per_row(start)
            };
            print!(" {:5.1}", (0..30).map(once).fold(f64::MAX, f64::min));
        }
        println!();
    }
}
