use std::{
    fs::{self, File},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use arrow::{
    array::{AsArray, RecordBatch},
    compute::{concat_batches, filter_record_batch},
    datatypes::Int64Type,
};
use bytes::Bytes;
use expression::Compiled;
use futures::{FutureExt, TryStreamExt, future::try_join_all};
use memory::Governor;
use model::{Comparison::*, hash::remix, *};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tempfile::TempDir;

use crate::{index::Index, index::Summary, *};

mod deleted_ids;
mod joins;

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
    Type::Uuid,
    Type::Interval,
    Type::LongNumeric,
];

/// One segment on a disk of its own.
struct Stored {
    _dir: TempDir,
    governor: Arc<Governor>,
    types: Vec<Type>,
    rows: RecordBatch,
    path: PathBuf,
    sound: Bytes,
    summary: Bytes,
    repairs: Arc<AtomicUsize>,
    runtime_filters: Vec<(Vec<Column>, RuntimeFilter)>,
    /// It lasts from one scan to the next, and has a governor of its own.
    caching: (Scanner, Arc<Governor>),
}

impl Stored {
    async fn new(types: &[Type], rows: usize, value: impl Fn(usize, usize) -> Value) -> Self {
        let array =
            |(at, ty): (usize, &Type)| Value::to_array(*ty, &Vec::from_iter((0..rows).map(|row| value(at, row))));
        let arrays = types.iter().enumerate().map(array).collect();
        let batch = RecordBatch::try_new(schema_of(types.iter().copied()), arrays).unwrap();
        let column = |(at, &ty)| TableColumn { name: format!("c{at}"), ty, not_null: false };
        let columns = types.iter().enumerate().map(column).collect();
        let table = Table::new(TableId(1), model::FullName::public("t"), columns, Distribution::Replicated);

        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path().join("segments")).unwrap();
        let mut writer = SegmentWriter::new(disk.clone(), Arc::new(table));
        let mut start = 0;
        for length in [1; 40].into_iter().chain([3001, 0, 9000]).cycle() {
            let length = length.min(rows - start);
            let piece =
                form::map_columns(&batch.slice(start, length), |array| form::Form::ALL[start % 3].example(array));
            slices(&piece).for_each(|slice| writer.push(&slice).unwrap());
            start += length;
            if start == rows {
                break;
            }
        }
        let FinishedSegment { file, summary, .. } = writer.finish().unwrap();
        let (path, fingerprint) = (disk.path("folder", "segment"), file.fingerprint());
        file.persist(path.clone()).await.unwrap();
        assert_eq!(crate::open_file(&path).and_then(|it| it.fingerprint()), Ok(fingerprint));
        let governor = Governor::new(64 << 20, dir.path().join("spill")).unwrap();
        let sound = fs::read(&path).unwrap().into();
        let lender = Governor::new(64 << 20, dir.path().join("spill")).unwrap();
        Self {
            caching: (Scanner::new(1 << 20, &lender.account()), lender),
            _dir: dir,
            governor,
            types: types.into(),
            rows: batch,
            path,
            sound,
            summary,
            repairs: Arc::default(),
            runtime_filters: Vec::new(),
        }
    }

    fn column(&self, position: usize) -> Column {
        Column { id: ColumnId(position as u32), ty: self.types.get(position).copied().unwrap_or(Type::BigInt) }
    }

    fn compare(&self, position: usize, comparison: Comparison, value: Value) -> Expr {
        Expr::from(self.column(position)).compare(comparison, Expr::Literal(value, self.types[position]))
    }

    fn file(&self) -> SegmentFile {
        let fingerprint = Fingerprint { bytes: self.sound.len() as u64, checksum: 0 };
        let rows = self.rows.num_rows() as u64;
        let (kind, ids, hashes) = Default::default();
        SegmentFile {
            table_columns: self.types.len(),
            path: self.path.clone(),
            fingerprint,
            rows,
            kind,
            ids,
            hashes,
            part_key: Vec::new(),
            summary: self.summary.clone(),
        }
    }

    async fn scan(&self, filter: Expr, positions: &[usize], workers: usize) -> Result<Vec<RecordBatch>> {
        self.scan_by(None, filter, positions, workers).await
    }

    /// With a scanner, it reads as a statement does, through that one's caches.
    async fn scan_by(
        &self,
        scanner: Option<&Scanner>,
        filter: Expr,
        positions: &[usize],
        workers: usize,
    ) -> Result<Vec<RecordBatch>> {
        let delivered: Vec<_> = positions.iter().map(|&position| self.column(position)).collect();
        let read = positions.iter().copied().chain(filter.columns().into_iter().map(|column| column.id.0 as usize));
        let columns: Vec<_> = read.map(|position| (position, self.column(position))).collect();
        let request = ScanRequest::new(&columns, &filter, &delivered, self.runtime_filters.clone())?;
        let file = self.file();
        let (path, sound, repairs) = (self.path.clone(), self.sound.clone(), self.repairs.clone());
        let repair = move |_| {
            repairs.fetch_add(1, Relaxed);
            futures::future::ready(fs::write(&path, &sound).map_err(Error::from)).boxed()
        };
        let account = self.governor.account();
        let request = if scanner.is_some() { request.looking_up(&[]) } else { request };
        let scanner = scanner.cloned().unwrap_or_else(|| Scanner::new(1 << 20, &account));
        let streams = scanner.scan(vec![file], request, workers, &account, Arc::new(repair))?.0;
        Ok(try_join_all(streams.into_iter().map(|stream| stream.try_collect::<Vec<_>>())).await?.concat())
    }

    /// Compares a scan of all columns with the same filter on the rows that were written.
    async fn check(&self, filter: Expr) {
        let positions = Vec::from_iter(0..self.types.len());
        let columns: Vec<_> = positions.iter().map(|&position| self.column(position)).collect();
        let kept = Compiled::new(&filter, &columns).unwrap().select(&self.rows).unwrap();
        for scanner in [None, Some(&self.caching.0)] {
            let batches = self.scan_by(scanner, filter.clone(), &positions, 1).await.unwrap();
            let found = concat_batches(self.rows.schema_ref(), &batches).unwrap();
            assert!(found == filter_record_batch(&self.rows, &kept).unwrap(), "{filter:?}");
        }
    }

    /// Damages every page but those of one row group.
    fn damage_all_groups_but(&self, spared: usize) {
        let summary = Summary::decode(&self.summary, &self.path).unwrap();
        let index: Index = decode(&self.sound[summary.index.offset as usize..]).unwrap();
        let mut bytes = self.sound.to_vec();
        for (_, group) in index.groups.iter().enumerate().filter(|&(at, _)| at != spared) {
            group.chunks.iter().flat_map(|chunk| &chunk.pages).for_each(|page| bytes[page.body.offset as usize] ^= 1);
        }
        fs::write(&self.path, bytes).unwrap();
    }
}

/// Each row group has another character: rising, few values with NULLs, all NULL, constant, short, and extreme.
fn varied(ty: Type, row: usize) -> Value {
    let random = remix(row as u64, 1) as i64;
    let (number, padding) = match row / BATCH_ROWS {
        0 => (row as i64, 40),
        1 if random % 3 == 0 => return Value::Null,
        // The dictionary fills up part of the way through.
        1 => (if row < 14_000 { random % 5 } else { random % 30_000 }, 50),
        2 => return Value::Null,
        3 => (7, 0),
        4 if random % 7 == 0 => return Value::Null,
        4 => (random % 9, row % 13),
        _ if random % 5 == 0 => return Value::Null,
        _ => ([i64::MIN, i64::MAX, i32::MIN.into(), i32::MAX.into(), 0, random][row % 6], row % 3),
    };
    let text = format!("{}é{number}", "x".repeat(padding));
    match ty {
        Type::Boolean => Value::Boolean(number % 2 == 0),
        Type::SmallInt => Value::Int((number as i16).into()),
        Type::Integer | Type::Date => Value::Int((number as i32).into()),
        Type::Numeric(Numeric { precision: 12, .. }) => Value::Numeric((number % 1_000_000_000_000).into()),
        Type::Numeric(_) => Value::Numeric(i128::from(number) * 1_000_003),
        Type::LongNumeric => {
            let mut bytes = Vec::new();
            model::long_numeric::write_fixed(
                i128::from(number) * 10_i128.pow(padding as u32 % 9),
                1 + padding % 9,
                &mut bytes,
            );
            Value::LongNumeric(bytes)
        }
        Type::Real | Type::Double => Value::Float(Float(match number {
            i64::MIN | -1 => -f64::NAN,
            i64::MAX => f64::INFINITY,
            -2 => -0.0,
            _ => (number as f32).into(),
        })),
        Type::Text => Value::Text(if number == 0 { String::new() } else { text }),
        Type::Bytea => Value::Bytes(text.into()),
        Type::Uuid => Value::Bytes(i128::from(number).to_be_bytes().into()),
        Type::Interval => {
            Value::Interval { months: number as i32 % 99, days: -(number as i32 % 50), nanos: number / 4000 * 1000 }
        }
        _ => Value::Int(number),
    }
}

const VARIED_ROWS: usize = 5 * BATCH_ROWS + 1001;

#[tokio::test]
async fn every_type_comes_back_as_written_and_the_parquet_library_reads_the_same() {
    for rows in [1, 2, 129, 130, VARIED_ROWS] {
        let stored = Stored::new(&TYPES, rows, |at, row| varied(TYPES[at], row)).await;
        let batches = stored.scan(Expr::TRUE, &Vec::from_iter(0..TYPES.len()), 1).await.unwrap();
        assert!(concat_batches(stored.rows.schema_ref(), &batches).unwrap() == stored.rows);
        assert_eq!(stored.governor.used_bytes(), 0);

        let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(&stored.path).unwrap()).unwrap();
        let theirs = reader.with_batch_size(rows).build().unwrap().next().unwrap().unwrap();
        for at in (0..TYPES.len()).filter(|&at| TYPES[at] != Type::Interval) {
            let theirs = arrow::compute::cast(theirs.column(at), &TYPES[at].arrow()).unwrap();
            assert!(&theirs == stored.rows.column(at), "{}", TYPES[at]);
        }
    }
}

#[tokio::test]
async fn columns_that_were_read_twice_need_no_file_until_they_age_or_give_way_or_it_is_written_to() {
    let stored = Stored::new(&TYPES, VARIED_ROWS, |at, row| varied(TYPES[at], row)).await;
    let ((scanner, lender), positions) = (&stored.caching, Vec::from_iter(0..TYPES.len()));
    let set_time = |time| File::options().write(true).open(&stored.path).unwrap().set_modified(time).unwrap();
    let needs_file_at = async |time| {
        stored.damage_all_groups_but(usize::MAX);
        set_time(time);
        let batches = stored.scan_by(Some(scanner), Expr::TRUE, &positions, 1).await.unwrap();
        assert!(concat_batches(stored.rows.schema_ref(), &batches).unwrap() == stored.rows);
        stored.repairs.swap(0, Relaxed) > 0
    };
    let needs_file = async || needs_file_at(UNIX_EPOCH).await;
    let read_again = async || {
        set_time(UNIX_EPOCH);
        stored.scan_by(Some(scanner), Expr::TRUE, &positions, 1).await.unwrap();
    };
    let age = || (0..2).for_each(|_| scanner.forget_unused_pages());
    let take_pool = || lender.account().reservation().try_grow(lender.pool_bytes() - lender.used_bytes());
    for empty in [&age as &dyn Fn(), &|| assert!(take_pool())] {
        assert!(needs_file().await);
        read_again().await;
        assert!(!needs_file().await);
        empty();
        assert_eq!(lender.lent_bytes(), 0);
    }
    assert!(needs_file().await);
    read_again().await;
    assert!(!needs_file().await && needs_file_at(UNIX_EPOCH + Duration::from_nanos(1)).await);
}

#[tokio::test]
async fn a_comparison_on_stored_offsets_agrees_with_one_on_values_at_the_edges_of_each_width() {
    for (ty, span) in
        [Type::Integer, Type::BigInt].into_iter().flat_map(|ty| [255, 256, 65_535, 65_536].map(|it| (ty, it)))
    {
        let value = |_, row| if row % 9 == 4 { Value::Null } else { Value::Int(row as i64 * span / 2999 - 100) };
        let (stored, wide) = (Stored::new(&[ty], 3000, value).await, Type::numeric(30, 1));
        let cast = Expr::call(Function::Cast, [stored.column(0).into()], wide);
        for edge in [-101, -100, -99, 0, span - 101, span - 100, span - 99] {
            for comparison in [Equal, Less, LessOrEqual, Greater, GreaterOrEqual] {
                stored.check(stored.compare(0, comparison, Value::Int(edge))).await;
                for tenths in [0, 5].map(|tenths| Value::Numeric(i128::from(edge) * 10 + tenths)) {
                    stored.check(cast.clone().compare(comparison, Expr::Literal(tenths, wide))).await;
                }
            }
        }
    }
}

#[tokio::test]
async fn pruning_never_changes_what_a_filter_keeps() {
    let call = |function, args: Vec<Expr>| Expr::call(function, args, Type::Boolean);
    for ty in TYPES {
        let value = |at, row| if at == 0 { varied(ty, row) } else { Value::Int((row % 100) as i64) };
        let stored = Stored::new(&[ty, Type::Integer], VARIED_ROWS, value).await;
        let column = Expr::from(stored.column(0));
        let is_null = call(Function::IsNull, vec![column.clone()]);
        stored.check(is_null.clone()).await;
        stored.check(call(Function::Not, vec![is_null.clone()])).await;

        let rows = [0, 7, BATCH_ROWS - 1, 2 * BATCH_ROWS].into_iter().chain(9000..9006).chain(41_000..41_006);
        for value in rows.map(|row| varied(ty, row)) {
            let literal = Expr::Literal(value.clone(), ty);
            for comparison in [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual, NotDistinct] {
                stored.check(stored.compare(0, comparison, value.clone())).await;
                stored.check(literal.clone().compare(comparison, column.clone())).await;
            }
            let is_in = call(Function::In, vec![column.clone(), Expr::Literal(varied(ty, 5000), ty), literal]);
            stored.check(is_in.clone()).await;
            stored.check(call(Function::Or, vec![is_in, is_null.clone()])).await;
            for kept_percent in [3, 60] {
                let first = stored.compare(1, Less, Value::Int(kept_percent));
                stored.check(Expr::all([first, stored.compare(0, GreaterOrEqual, value.clone())])).await;
            }
        }
    }
}

#[tokio::test]
async fn a_filter_on_a_rising_column_reads_one_row_group_even_through_a_cast() {
    let value = |at, row| if at < 2 { Value::Int(row as i64) } else { Value::Text(format!("{row:08}")) };
    let stored = Stored::new(&[Type::Integer, Type::Date, Type::Text], 40_000, value).await;
    stored.damage_all_groups_but(2);
    let cast = |at, ty, value| {
        Expr::call(Function::Cast, [stored.column(at).into()], ty).compare(Equal, Expr::Literal(value, ty))
    };
    let list = [stored.column(0).into()]
        .into_iter()
        .chain([-5, 20_000, 50_000].map(|v| Expr::Literal(Value::Int(v), Type::Integer)));
    for filter in [
        Expr::all([stored.compare(1, Greater, Value::Int(19_999)), stored.compare(1, Less, Value::Int(20_001))]),
        stored.compare(2, Equal, Value::Text("00020000".into())),
        Expr::call(Function::In, list.collect::<Vec<_>>(), Type::Boolean),
        cast(0, Type::BigInt, Value::Int(20_000)),
        cast(0, Type::numeric(14, 2), Value::Numeric(2_000_000)),
        cast(1, Type::Timestamp, Value::Int(20_000 * 86_400_000_000)),
    ] {
        let batches = stored.scan(filter, &[stored.types.len() + 1, 2], 4).await.unwrap();
        assert_eq!(batches.len(), 1);
        assert_eq!(batches[0].column(0).as_primitive::<Int64Type>().values(), &[20_000]);
    }
    fs::remove_file(&stored.path).unwrap();
    assert!(stored.scan(stored.compare(0, Greater, Value::Int(39_999)), &[0], 4).await.unwrap().is_empty());
    assert_eq!(stored.repairs.load(Relaxed), 0);
}

#[tokio::test]
async fn a_condition_that_can_fail_sees_only_the_rows_that_the_others_kept() {
    let stored = Stored::new(&[Type::Integer], 20_000, |_, row| Value::Int(row as i64 % 10)).await;
    let nine = Expr::Literal(Value::Int(9), Type::Integer);
    let quotient = Expr::call(Function::Divide, [nine.clone(), stored.column(0).into()], Type::Integer);
    let risky = quotient.compare(Equal, nine);
    let guarded = Expr::all([stored.compare(0, NotEqual, Value::Int(0)), risky.clone()]);
    let batches = stored.scan(guarded, &[], 2).await.unwrap();
    assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), 2000);
    assert_eq!(stored.scan(risky, &[], 2).await.unwrap_err().state, SqlState::DIVISION_BY_ZERO);
}

#[tokio::test]
async fn a_runtime_filter_is_used_while_it_drops_most_rows_and_skipped_while_it_does_not() {
    let value = |at, row| if at == 0 { Value::Int(row as i64) } else { Value::Int(row as i64 % 100) };
    let mut stored = Stored::new(&[Type::BigInt, Type::Integer], 100_000, value).await;
    for (one_in, kept_percent, is_used) in [(7, 100, true), (7, 50, true), (7, 3, true), (2, 100, false)] {
        let seen = Arc::new(AtomicUsize::new(0));
        let counter = seen.clone();
        let runtime_filter = move |key: &[arrow::array::ArrayRef]| {
            counter.fetch_add(key[0].len(), Relaxed);
            key[0].as_primitive::<Int64Type>().values().iter().map(|id| id % one_in == 0).collect()
        };
        stored.runtime_filters = vec![(vec![stored.column(0)], Arc::new(runtime_filter))];
        let batches = stored.scan(stored.compare(1, Less, Value::Int(kept_percent)), &[0], 1).await.unwrap();
        let mut found: Vec<_> =
            batches.iter().flat_map(|b| b.column(0).as_primitive::<Int64Type>().values().to_vec()).collect();
        if !is_used {
            assert_eq!(seen.load(Relaxed), BATCH_ROWS);
            found.retain(|id| id % one_in == 0);
        }
        assert!(found == Vec::from_iter((0..100_000).filter(|id| id % one_in == 0 && id % 100 < kept_percent)));
    }
}

#[tokio::test]
async fn no_damage_changes_an_answer() {
    let types = [Type::BigInt, Type::Text, Type::Text];
    let stored = Stored::new(&types, 50, |at, row| varied(types[at], if at == 1 { row } else { 9000 + row })).await;
    let flipped = (0..stored.sound.len()).map(|at| {
        let mut bytes = stored.sound.to_vec();
        bytes[at] ^= 0x10;
        bytes
    });
    for bytes in flipped.chain([Vec::new(), stored.sound[..100].to_vec()]) {
        fs::write(&stored.path, bytes).unwrap();
        assert!(stored.scan(Expr::TRUE, &[0, 1, 2], 1).await.unwrap() == [stored.rows.clone()]);
    }
    assert!(stored.repairs.swap(0, Relaxed) > stored.sound.len() / 2);
    fs::remove_file(&stored.path).unwrap();
    assert_eq!(stored.scan(Expr::TRUE, &[], 1).await.unwrap()[0].num_rows(), 50);
    assert_eq!(stored.repairs.load(Relaxed), 1);
}

#[tokio::test]
async fn a_repair_in_the_middle_of_a_scan_neither_loses_nor_doubles_a_row() {
    let mut stored = Stored::new(&[Type::BigInt], 50_000, |_, row| Value::Int(row as i64)).await;
    stored.damage_all_groups_but(0);
    let batches = stored.scan(Expr::TRUE, &[0], 3).await.unwrap();
    let mut found: Vec<_> =
        batches.iter().flat_map(|b| b.column(0).as_primitive::<Int64Type>().values().to_vec()).collect();
    found.sort_unstable();
    assert!(found == Vec::from_iter(0..50_000));

    stored.damage_all_groups_but(0);
    stored.sound = fs::read(&stored.path).unwrap().into();
    assert_eq!(stored.scan(Expr::TRUE, &[0], 3).await.unwrap_err().state, SqlState::DATA_CORRUPTED);
}

#[tokio::test]
async fn all_that_lookups_have_cached_of_a_file_goes_with_it() {
    let stored = Stored::new(&[Type::BigInt], 50_000, |_, row| Value::Int(row as i64 * 7919 % 50_000)).await;
    let (account, column) = (stored.governor.account(), stored.column(0));
    let (scanner, repair): (_, Repair) = (Scanner::new(1 << 20, &account), Arc::new(|_| unreachable!()));
    for key in 0..100 {
        let request = ScanRequest::new(&[(0, column)], &stored.compare(0, Equal, Value::Int(key)), &[column], vec![]);
        let scan = scanner.scan(vec![stored.file()], request.unwrap().looking_up(&[]), 1, &account, repair.clone());
        let batches: Vec<_> = scan.unwrap().0.remove(0).try_collect().await.unwrap();
        assert_eq!(batches[0].column(0).as_primitive::<Int64Type>().values(), &[key]);
    }
    let cached_bytes = account.used_bytes();
    scanner.forget([PathDigest::of("another".as_ref())]);
    assert!(cached_bytes > 400_000 && account.used_bytes() == cached_bytes, "{cached_bytes}");
    scanner.forget([PathDigest::of(&stored.path)]);
    assert_eq!(account.used_bytes(), 0);
}

#[tokio::test]
async fn wide_rows_come_in_bounded_batches() {
    // The first column compresses, and the second is a dictionary of one entry.
    let value = |at, row| match at {
        2 => Value::Int(row as i64),
        _ => Value::Text(format!("{:03000}", if at == 0 { row } else { 0 })),
    };
    let stored = Stored::new(&[Type::Text, Type::Text, Type::BigInt], 9000, value).await;
    assert!(stored.sound.len() < 200_000, "{}", stored.sound.len());
    let batches = stored.scan(Expr::TRUE, &[0, 1, 2], 1).await.unwrap();
    assert!(batches.iter().all(|batch| memory::held_bytes(batch) < BATCH_BYTES + 4096));
    assert!(concat_batches(stored.rows.schema_ref(), &batches).unwrap() == stored.rows);
}

#[tokio::test]
async fn a_row_group_is_small_once_decoded_however_wide_its_rows_and_however_well_they_compress() {
    let sparse = |at, row| if at == row { Value::Text("a".repeat(120_000)) } else { Value::Null };
    let shapes = [
        Stored::new(&[Type::Text; 200], 200, sparse).await,
        Stored::new(&[Type::Text], 3000, |_, row| Value::Text(format!("{row:08000}"))).await,
        Stored::new(&[Type::BigInt; 300], 8000, |_, _| Value::Null).await,
    ];
    for stored in shapes {
        let summary = Summary::decode(&stored.summary, &stored.path).unwrap();
        let index: Index = decode(&stored.sound[summary.index.offset as usize..]).unwrap();
        for group in index.groups {
            let bytes: u32 = group.chunks.iter().flat_map(|chunk| &chunk.pages).map(|page| page.memory_bytes).sum();
            assert!(bytes <= 5 << 20, "{bytes}");
        }
        assert_eq!(is_large_when_decoded(&stored.summary), stored.types.len() > 1);
        stored.check(Expr::TRUE).await;
    }
}

#[test]
fn a_file_without_a_name_does_not_outlive_its_writer_or_a_crash() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path().into()).unwrap();
    let partial_files = || fs::read_dir(dir.path().join("partial")).unwrap().count();
    drop(disk.create().unwrap());
    std::mem::forget(disk.create().unwrap());
    assert_eq!((partial_files(), disk.files().unwrap().count()), (1, 0));
    Disk::open(dir.path().into()).unwrap();
    assert_eq!(partial_files(), 0);
}

#[tokio::test]
async fn a_directory_that_is_deleted_is_made_again_but_no_other_with_files_is_taken_for_it() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().join("segments");
    let disk = Disk::open(dir.clone()).unwrap();
    fs::remove_dir_all(&dir).unwrap();
    disk.create().unwrap().persist(disk.path("1", "ours")).await.unwrap();
    disk.remove("1", "ours").unwrap();

    fs::remove_dir_all(&dir).unwrap();
    fs::create_dir_all(dir.join("1")).and_then(|()| fs::write(dir.join("1/theirs"), "")).unwrap();
    assert!(disk.create().is_err() && disk.probe().is_err() && disk.files().is_err());
    assert!(disk.remove("1", "theirs").is_err() && dir.join("1/theirs").exists());
}

#[tokio::test]
async fn a_segment_says_its_version_and_another_version_is_refused_without_repair() {
    let mut stored = Stored::new(&[Type::BigInt], 100, |_, row| Value::Int(row as i64)).await;
    let reader = ParquetRecordBatchReaderBuilder::try_new(stored.sound.clone()).unwrap();
    let label = &reader.metadata().file_metadata().key_value_metadata().unwrap()[0];
    assert_eq!((&label.key[..], &label.value), ("shardline.format", &Some(format::SEGMENT.version.to_string())));

    stored.summary = encode(&(9999_u64, "whatever a later build keeps here"));
    let error = stored.scan(Expr::TRUE, &[0], 1).await.unwrap_err();
    assert!(error.message.contains("version 9999 of the segment format"), "{error}");
    assert_eq!((error.state, stored.repairs.load(Relaxed)), (SqlState::NOT_IN_PREREQUISITE_STATE, 0));
}

#[test]
fn a_disk_that_fills_at_any_byte_of_a_segment_is_reported_as_full() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = Disk::open(dir.path().into()).unwrap();
    let column = TableColumn { name: "n".into(), ty: Type::BigInt, not_null: true };
    let table = Arc::new(Table::new(TableId(1), model::FullName::public("t"), vec![column], Distribution::Replicated));
    let values = Vec::from_iter((0..1200).map(|row| Value::Int(remix(row, 0) as i64)));
    let batch = RecordBatch::try_new(schema_of([Type::BigInt]), vec![Value::to_array(Type::BigInt, &values)]).unwrap();
    let write = |disk: &Disk| {
        let mut writer = SegmentWriter::new(disk.clone(), table.clone());
        writer.push(&batch).and_then(|()| writer.flush()).and_then(|()| writer.push(&batch))?;
        writer.finish().map(|segment| segment.file.fingerprint().bytes)
    };
    let bytes = write(&disk).unwrap();
    for full_at_bytes in (0..bytes).step_by(97).chain([bytes - 1]) {
        disk.full_at_bytes = full_at_bytes;
        assert_eq!(write(&disk).map_err(|error| error.state), Err(SqlState::DISK_FULL), "at byte {full_at_bytes}");
    }
}
