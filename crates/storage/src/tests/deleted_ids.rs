//! Inlined deletions of rows whose ids are stored.

use super::*;

const ROWS: usize = 3 * BATCH_ROWS;

/// Its one column has each row's number modulo 100. The two that follow are the ids.
async fn compacted() -> Stored {
    Stored::new(&[Type::BigInt; 3], ROWS, |at, row| Value::Int([row % 100, 1, row][at] as i64)).await
}

/// How many rows pass. With a `key`, they are looked up once the column has an index.
async fn count(stored: &Stored, deleted: &[u64], key: Option<i64>) -> Result<usize> {
    let id = |number| RowId { write: 1, number };
    let ids = RowIds { first: id(0), last: id(ROWS as u64 - 1) };
    let file = SegmentFile { kind: SegmentKind::Compacted, table_columns: 1, ids, ..stored.file() };
    let filter = key.map_or(Expr::TRUE, |key| stored.compare(0, Equal, Value::Int(key)));
    let deleted = Arc::new(Vec::from_iter(deleted.iter().map(|&number| (id(number), Version(1)))));
    let request = ScanRequest::new(&[(0, stored.column(0))], &filter, &[], Vec::new())?;
    let request = if key.is_some() { request.looking_up(&[]) } else { request };
    let request = request.with_ids(1, IdFilter::without(vec![deleted], Version(1)).into());
    let repair = Arc::new(|_| futures::future::ready(Err(Error::internal("a page was read"))).boxed());
    let mut streams = stored.caching.0.scan(vec![file], request, 1, &stored.governor.account(), repair)?.0;
    streams.remove(0).try_fold(0, async |rows, batch| Ok(rows + batch.num_rows())).await
}

#[tokio::test]
async fn the_ids_of_a_group_are_read_again_only_once_other_rows_of_it_are_deleted() {
    let stored = compacted().await;
    assert_eq!(count(&stored, &[7, 20_007], None).await, Ok(ROWS - 2));
    stored.damage_all_groups_but(0);
    assert_eq!(count(&stored, &[7, 20_007], None).await, Ok(ROWS - 2));
    assert_eq!(count(&stored, &[7, 8, 20_007], None).await, Ok(ROWS - 3));
    assert!(count(&stored, &[7, 20_008], None).await.is_err());
}

#[tokio::test]
async fn lookups_follow_each_change_of_the_deleted_ids() {
    let stored = compacted().await;
    for _ in 0..50 {
        for (deleted, sevens) in [(&[7, 20_007][..], 2), (&[8, 20_007], 1), (&[7, 107, 8207], 3), (&[24_575], 0)] {
            assert_eq!(count(&stored, deleted, Some(7)).await, Ok(ROWS.div_ceil(100) - sevens));
        }
    }
}
