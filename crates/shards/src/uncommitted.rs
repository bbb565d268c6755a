//! Merges the segments of a write that has yet to commit, so that their number follows from its bytes (journal 2901).
//!
//! Each statement, and each round of one, leaves a segment in every shard. The coordinator keeps all of their listings, and
//! sends them to whoever reads the table. The files that a merge replaces stay until the intent ends, so a savepoint may
//! still name them.

use std::{collections::BTreeMap, sync::Arc};

use catalog::{IntentId, Segment, Snapshot};
use futures::{StreamExt, TryStreamExt, stream};
use memory::Account;
use model::{ClusterVersion, Error, Result, RowIds, SegmentKind, Table, Version};
use transport::Service;

use crate::{
    Shards, Written,
    errand::{Done, Errand, other_answer},
    load::Load,
    order::in_order,
    transfer::Request,
    windows::WINDOW_SEGMENTS,
};

/// What one merge reads. It is half of what ends a segment, so the merge makes one.
const MERGED_BYTES: u64 = 32 << 20;
const MERGED_VALUES: u64 = 4 << 20;

/// Merging waits until it removes one segment in this many. Otherwise every statement might start it again.
const REMOVED_ONE_IN: usize = 4;

const MERGES_AT_ONCE: usize = 16;

/// Segments of one shard can be merged if they are of one sort.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sort {
    Vectors,
    /// Their statement is still running.
    RowsWithoutIds,
    Rows,
}

impl Sort {
    fn of(segment: &Segment) -> Self {
        match segment.kind {
            SegmentKind::Deletions => Self::Vectors,
            SegmentKind::Loaded if segment.ids == RowIds::default() => Self::RowsWithoutIds,
            SegmentKind::Loaded | SegmentKind::Compacted => Self::Rows,
        }
    }
}

impl Shards {
    /// Replaces small neighbours among the intent's segments by larger ones, if that leaves far fewer. Those whose merge
    /// fails stay as they are, and so do all if it is dropped. `snapshot` is the one that they were written for.
    pub async fn merge_uncommitted(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        intent: IntentId,
        segments: &mut Vec<Segment>,
    ) {
        let groups = groups(segments, table.columns.len());
        let removed: usize = groups.iter().map(|group| group.len() - 1).sum();
        if removed * REMOVED_ONE_IN < segments.len() || snapshot.cluster_version() < ClusterVersion::V7 {
            return;
        }
        let listed = &*segments;
        let merge = async |group: Vec<usize>| {
            let segments = Vec::from_iter(group.iter().map(|&at| listed[at].clone()));
            let merged = self.merge_on_a_holder(snapshot.version(), table, intent, segments).await;
            merged.inspect_err(|error| tracing::debug!(%error, "a write's segments stay small")).map(|it| (group, it))
        };
        // A failure may take long, and the next would most likely fail too.
        let mut merges = stream::iter(groups).map(merge).buffer_unordered(MERGES_AT_ONCE).boxed();
        let mut replacements = BTreeMap::new();
        while let Some(Ok((group, merged))) = merges.next().await {
            timeouts::Deadline::current().advance();
            replacements.extend(group.iter().map(|&at| (at, Vec::new())));
            replacements.insert(group[0], merged);
        }
        drop(merges);
        let old = std::mem::take(segments).into_iter().enumerate();
        segments.extend(old.flat_map(|(at, segment)| replacements.remove(&at).unwrap_or_else(|| vec![segment])));
    }

    async fn merge_on_a_holder(
        &self,
        version: Version,
        table: &Arc<Table>,
        intent: IntentId,
        segments: Vec<Segment>,
    ) -> Result<Vec<Segment>> {
        // Shards that have the same holders take turns among them.
        let holders = Vec::from_iter(segments[0].holders.iter().map(|holder| holder.node));
        let in_turn = holders.iter().cycle().skip(segments[0].shard.0 as usize % holders.len().max(1));
        let node = in_turn.take(holders.len()).min_by_key(|&&node| self.0.is_suspect(node));
        let node = *node.ok_or_else(|| Error::internal("a new segment has no holder"))?;
        let errand = Errand::Merge { version, table: table.clone(), intent, segments };
        let request = Request::Errand(Box::new(errand), version);
        match self.0.request(node, self.0.transport.call(node, Service::Shards, &request)).await? {
            Done::Spilled(written) => Ok(written.segments),
            _ => Err(other_answer()),
        }
    }

    /// It writes for the shards of `version`, since the transaction looks for its own segments in those.
    pub(crate) async fn merge_here(
        &self,
        version: Version,
        table: &Table,
        intent: IntentId,
        segments: &[Segment],
        account: &Account,
    ) -> Result<Written> {
        let snapshot = self.0.catalog.at(version).await?;
        let (files, sort) = (self.placed(&snapshot, segments), Sort::of(&segments[0]));
        let (stored, mut rows) = match sort {
            Sort::Vectors => (table.clone(), self.read_vectors(files, table, account)?),
            Sort::RowsWithoutIds | Sort::Rows => {
                let (stored, rows) = self.read_rows(files, table, account).await?;
                let rows = in_order(&stored, rows, account);
                (stored, rows)
            }
        };
        let mut load = Load::new(self, &snapshot, &stored, intent, account).with_full_segments();
        let without_ids = Vec::from_iter(0..stored.columns.len());
        while let Some(batch) = rows.try_next().await? {
            match sort {
                Sort::Vectors => load.put(SegmentKind::Deletions, &batch).await?,
                Sort::RowsWithoutIds => load.put(SegmentKind::Loaded, &batch.project(&without_ids)?).await?,
                Sort::Rows => load.put(SegmentKind::Compacted, &batch).await?,
            }
        }
        let (written, rows) = (load.finish().await?, |of: &[Segment]| of.iter().map(|it| it.rows).sum::<u64>());
        match rows(&written.segments) == rows(segments) {
            true => Ok(written),
            false => Err(Error::internal("a merge of a write's segments does not add up")),
        }
    }
}

/// The positions of those that should become one segment. Each group has several, which are neighbours in their shard.
fn groups(segments: &[Segment], columns: usize) -> Vec<Vec<usize>> {
    let mut runs = BTreeMap::<_, Vec<usize>>::new();
    for (at, segment) in segments.iter().enumerate().filter(|(_, segment)| !segment.is_narrow()) {
        runs.entry((segment.shard, Sort::of(segment))).or_default().push(at);
    }
    let mut groups = Vec::new();
    for mut run in runs.into_values() {
        // From the newest back, since those are the smallest.
        while let Some(last) = run.pop() {
            let (mut group, mut bytes, mut rows) = (vec![last], segments[last].bytes, segments[last].rows);
            // A segment waits until those after it add half of its size, so a row is rewritten only a few times.
            while let Some(at) = run.pop_if(|&mut at| {
                segments[at].rows <= 2 * rows
                    && group.len() < WINDOW_SEGMENTS
                    && bytes + segments[at].bytes <= MERGED_BYTES
                    && (rows + segments[at].rows) * columns as u64 <= MERGED_VALUES
            }) {
                (bytes, rows) = (bytes + segments[at].bytes, rows + segments[at].rows);
                group.push(at);
            }
            group.reverse();
            groups.extend((group.len() > 1).then_some(group));
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use catalog::SegmentId;
    use model::ShardId;

    use super::*;

    fn segment(shard: u32, kind: SegmentKind, rows: u64) -> Segment {
        let (intent, writer, table, hashes, ids, holders, summary) = Default::default();
        let (id, shard) = (SegmentId { intent, writer, number: 0 }, ShardId(shard));
        Segment { id, table, shard, hashes, part_of: None, kind, ids, rows, bytes: rows, checksum: 0, holders, summary }
    }

    #[test]
    fn a_group_has_one_shard_and_one_sort_and_spares_a_much_larger_segment() {
        use SegmentKind::{Compacted, Deletions, Loaded};
        let listed = [(1, Loaded, 900), (1, Loaded, 10), (2, Loaded, 10), (1, Deletions, 10), (1, Compacted, 10)];
        let listed = listed.into_iter().chain([(1, Loaded, 10), (1, Deletions, 10), (1, Loaded, 10)]);
        let segments = Vec::from_iter(listed.map(|(shard, kind, rows)| segment(shard, kind, rows)));
        assert_eq!(groups(&segments, 1), [vec![3, 6], vec![1, 5, 7]]);
        assert!(groups(&segments, MERGED_VALUES as usize).is_empty());
    }
}
