use std::{collections::HashMap, sync::Arc};

use catalog::{Change, Intent, Segment, Snapshot};
use futures::{StreamExt, future::join_all, stream};
use model::{Error, Result, SqlState, Table, Version};

use crate::{Shards, Written, transfer::Request, write::starts};

/// Each further try needs a shard to have moved again since the last one, or its copies to stay out of reach.
const COMMIT_TRIES: usize = 8;

/// Segments that are being topped up at once.
const TOP_UPS: usize = 8;

impl Shards {
    /// Makes the writes count, all together or not at all. `other` applies first, so it may create or truncate their
    /// tables. Errors mean what those of `Catalog::commit` do, but `STALE_HOLDERS` is never one of them.
    pub async fn commit(
        &self,
        intent: &Intent,
        writes: Vec<(Arc<Table>, Written)>,
        other: Vec<Change>,
    ) -> Result<Version> {
        let (mut segments, mut loaded, mut tables) = (Vec::new(), Vec::new(), HashMap::new());
        for (table, written) in writes {
            segments.extend(written.segments);
            loaded.extend(written.statistics.map(|statistics| (table.id, statistics)));
            tables.insert(table.id, table);
        }
        for _ in 0..COMMIT_TRIES {
            let added = (!segments.is_empty()).then(|| Change::AddSegments(segments.clone()));
            match self.0.catalog.commit(intent, other.iter().cloned().chain(added).collect()).await {
                Err(error) if error.state == SqlState::STALE_HOLDERS => {
                    let latest = self.0.catalog.latest();
                    let (cuts, mut pieces) = (starts(&latest), Vec::new());
                    for segment in segments {
                        match segment.straddles(&cuts) {
                            true => {
                                pieces.extend(self.cut(&tables[&segment.table], segment, &cuts, intent.id()).await?)
                            }
                            false => pieces.push(segment),
                        }
                    }
                    let top_ups = stream::iter(pieces).map(|segment| self.top_up(segment, &latest));
                    segments = top_ups.buffered(TOP_UPS).collect().await;
                }
                Err(error) => return Err(error),
                Ok(version) => {
                    join_all(loaded.into_iter().map(|(table, rows)| self.report_load(table, version, rows))).await;
                    return Ok(version);
                }
            }
        }
        Err(Error::new(SqlState::SERIALIZATION_FAILURE, "the write was not saved, because its shards moved")
            .with_detail("Its segments could not be copied to the nodes that now keep them.")
            .with_hint("Run it again."))
    }

    /// Has the copies that the shard gained since the write fetch the segment. The open intent keeps the old files.
    async fn top_up(&self, mut segment: Segment, latest: &Snapshot) -> Segment {
        let shard = latest.shard_at(segment.hashes.0);
        segment.shard = shard.id;
        let lacking =
            shard.copies.iter().chain(latest.incoming(segment.shard)).filter(|copy| !segment.holders.contains(copy));
        let lacking: Vec<_> = lacking.copied().collect();
        let requests: Vec<_> = lacking.iter().map(|&copy| Request::TopUp(segment.clone(), copy)).collect();
        let answers = join_all(lacking.iter().zip(&requests).map(|(copy, request)| self.ask(copy.node, request))).await;
        // Whether those that answered are enough is for the catalog to say.
        segment
            .holders
            .extend(lacking.into_iter().zip(answers).filter_map(|(copy, answer)| answer.ok().map(|()| copy)));
        segment
    }
}
