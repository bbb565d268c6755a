//! Segments that are merged by copying their pages.

use arrow::array::{ArrayRef, Int64Array};
use statistics::Range;

use super::*;

fn loaded_by(stored: &Stored, write: u64) -> SegmentFile {
    let id = |number| RowId { write, number };
    SegmentFile { ids: RowIds { first: id(5), last: id(4 + stored.rows.num_rows() as u64) }, ..stored.file() }
}

/// The segment that `files` make for a table of these types, if they can be joined. Only the first has a repair.
async fn join(first: &Stored, files: Vec<SegmentFile>, types: &[Type]) -> Option<SegmentFile> {
    let table = |types: &[Type]| {
        let column = |(at, &ty)| TableColumn { name: format!("c{at}"), ty, not_null: false };
        let columns = types.iter().enumerate().map(column).collect();
        Table::new(TableId(1), model::FullName::public("t"), columns, Distribution::Replicated)
    };
    let files = Vec::from_iter(files.into_iter().map(|file| SegmentFile { table_columns: types.len(), ..file }));
    let disk = Disk::open(first._dir.path().join(format!("joined {}", files.len()))).unwrap();
    let mut writer = SegmentWriter::new(disk.clone(), table(&[types, &[Type::BigInt; 2]].concat()).into());
    let (path, sound, repairs) = (first.path.clone(), first.sound.clone(), first.repairs.clone());
    let repair = Arc::new(move |_| {
        repairs.fetch_add(1, Relaxed);
        futures::future::ready(fs::write(&path, &sound).map_err(Error::from)).boxed()
    });
    let account = first.governor.account();
    let scanner = Scanner::new(1 << 20, &account);
    if !scanner.join(files, &table(types), &mut writer, &account, repair).await.unwrap() {
        assert!(!writer.has_file());
        return None;
    }
    let FinishedSegment { file, rows, summary } = writer.finish().unwrap();
    let (path, fingerprint, kind) = (disk.path("folder", "segment"), file.fingerprint(), SegmentKind::Compacted);
    file.persist(path.clone()).await.unwrap();
    Some(SegmentFile { path, fingerprint, rows, kind, summary, table_columns: types.len(), ..first.file() })
}

#[tokio::test]
async fn every_type_and_id_outlasts_two_joins_and_damage_is_repaired_and_not_copied() {
    let stored = async |rows| Stored::new(&TYPES, rows, |at, row| varied(TYPES[at], row)).await;
    let (one, other) = (stored(VARIED_ROWS).await, stored(3000).await);
    one.damage_all_groups_but(0);
    let first = join(&one, vec![loaded_by(&one, 9)], &TYPES).await.unwrap();
    assert_eq!(one.repairs.load(Relaxed), 1);
    let joined = join(&one, vec![loaded_by(&other, 8), first], &TYPES).await.unwrap();

    let rows = concat_batches(one.rows.schema_ref(), [&other.rows, &one.rows]).unwrap();
    let writes = Int64Array::from([vec![8; 3000], vec![9; VARIED_ROWS]].concat());
    let numbers = Int64Array::from_iter_values((5..3005).chain(5..5 + VARIED_ROWS as i64));
    let expected = [rows.columns(), &[Arc::new(writes) as ArrayRef, Arc::new(numbers)]].concat();

    let columns = Vec::from_iter((0..expected.len()).map(|at| one.column(at)));
    let read = Vec::from_iter(columns.iter().copied().enumerate());
    let (request, account) = (ScanRequest::new(&read, &Expr::TRUE, &columns, Vec::new()), one.governor.account());
    let repair = Arc::new(|_| futures::future::ready(Err(Error::internal("it is damaged"))).boxed());
    let scan = Scanner::new(1 << 20, &account).scan(vec![joined.clone()], request.unwrap(), 1, &account, repair);
    let batches: Vec<_> = scan.unwrap().0.remove(0).try_collect().await.unwrap();
    assert!(concat_batches(batches[0].schema_ref(), &batches).unwrap().columns() == expected);

    let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(&joined.path).unwrap()).unwrap();
    let theirs = reader.with_batch_size(rows.num_rows()).build().unwrap().next().unwrap().unwrap();
    for (at, column) in columns.iter().enumerate().filter(|(_, column)| column.ty != Type::Interval) {
        assert!(*arrow::compute::cast(theirs.column(at), &column.ty.arrow()).unwrap() == *expected[at]);
    }
    let number = Range::of(&expected[TYPES.len() + 1]);
    assert_eq!(range_of_column(&joined.summary, TYPES.len() + 1), number);
    assert_eq!(range_of_column(&joined.summary, 3), Range::of(&expected[3]));
}

#[tokio::test]
async fn segments_are_not_joined_if_they_are_small_too_many_or_older_than_the_columns() {
    let types = [Type::Integer, Type::numeric(12, 2)];
    let value = |at, row| match at {
        0 => Value::Int((remix(row as u64, 0) as i32).into()),
        _ => Value::Numeric(row as i128),
    };
    let stored = Stored::new(&types, LEAST_GROUP_ROWS, value).await;
    let small = Stored::new(&types, LEAST_GROUP_ROWS - 1, value).await;
    for (files, types) in [
        (vec![stored.file(), small.file()], &types[..]),
        (vec![stored.file(); 256], &types),
        (vec![stored.file()], &[Type::BigInt, types[1]]),
        (vec![stored.file()], &[types[0], Type::numeric(30, 2)]),
        (vec![stored.file()], &[types[0], types[1], Type::Text]),
    ] {
        assert!(join(&stored, files, types).await.is_none(), "{types:?}");
    }
    assert!(join(&stored, vec![stored.file(); 255], &types).await.is_some());
}
