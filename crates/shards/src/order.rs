//! Sorts rows by their table's CLUSTER BY before they become segments, so that each row group has a narrow range of keys.
//!
//! No reader trusts the declaration. All that a scan knows of a segment's order is the bounds that were recorded for its
//! row groups, and those are true in whatever order the rows came.

use std::sync::Arc;

use async_stream::try_stream;
use catalog::Segment;
use futures::{StreamExt, TryStreamExt};
use memory::Account;
use model::{Batches, Column, ColumnId, Distribution, SortKey, Table, Type};
use tokio::sync::Mutex;

/// Rows are sorted this much at a time, which bounds what a load spills. It is several row groups for each of a node's shards.
const RUN_BYTES: usize = if cfg!(test) { 1 << 20 } else { 512 << 20 };

/// With fewer rows, segments may have separate ranges of keys by chance.
const LEAST_ORDERED_ROWS: u64 = 64;

/// The order in which to merge segments. Parallel loads often take a range of keys each, and commit in any order. Their
/// segments are put in the order of those ranges, which joins gain from. Each one's rows stay together, and so do its dates.
pub(crate) fn by_key<'a>(table: &Table, segments: &'a [Segment]) -> Vec<&'a Segment> {
    let with_range = |segment: &'a Segment| {
        let Distribution::Hashed(key) = &table.distribution else { return None };
        let range = storage::range_of_column(&segment.summary, *key.first()?)?;
        (segment.rows >= LEAST_ORDERED_ROWS).then_some((range.min, range.max, segment))
    };
    let mut ranges: Vec<_> = segments.iter().map(with_range).collect::<Option<_>>().unwrap_or_default();
    ranges.sort_by(|one, other| one.0.cmp(&other.0));
    match !ranges.is_empty() && ranges.windows(2).all(|pair| pair[0].1 <= pair[1].0) {
        true => ranges.into_iter().map(|(.., segment)| segment).collect(),
        false => segments.iter().collect(),
    }
}

/// `rows` have the table's columns. After those may come a row id, and whether to add the row.
pub(crate) fn in_order(table: &Table, rows: Batches, account: &Account) -> Batches {
    let types = table.columns.iter().map(|column| column.ty).chain([Type::BigInt, Type::BigInt, Type::Boolean]);
    let columns: Vec<_> = types.zip(0..).map(|(ty, id)| Column { id: ColumnId(id), ty }).collect();
    // A compaction leaves out the last columns if they are all NULL.
    let keys = table.properties.cluster_by.iter().filter(|&&position| position < table.columns.len());
    let order: Vec<_> =
        keys.map(|&at| SortKey { column: columns[at], descending: false, nulls_first: false }).collect();
    if order.is_empty() {
        return rows;
    }
    let (unread, context) =
        (Arc::new(Mutex::new(rows.fuse())), operators::Context { account: account.clone(), workers: 1 });
    Box::pin(try_stream! {
        loop {
            let Some(first) = unread.lock().await.try_next().await? else { break };
            let (width, unread) = (first.num_columns(), unread.clone());
            let run: Batches = Box::pin(try_stream! {
                let (mut next, mut bytes) = (Some(first), 0);
                while let Some(batch) = next {
                    bytes += memory::batch_bytes(&batch);
                    yield batch;
                    next = if bytes < RUN_BYTES { unread.lock().await.try_next().await? } else { None };
                }
            });
            let mut sorted = operators::sorted(run, &columns[..width], &order, &context)?;
            while let Some(batch) = sorted.try_next().await? {
                yield batch;
            }
        }
    })
}
