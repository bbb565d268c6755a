use bytes::Bytes;
use model::{ShardId, Table, TableId};
use serde::{Deserialize, Serialize};

use crate::{Segment, SegmentId};

/// One part of a commit. The parts apply in order, and all of them or none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// The id comes from `Catalog::reserve_table_id`. Tables and views share one set of names (42P07).
    CreateTable(Table),
    DropTable(TableId),
    /// Removes all segments, and the statistics.
    Truncate(TableId),
    CreateView {
        name: String,
        sql: String,
        replace: bool,
    },
    DropView(String),
    /// Each must be held by a majority of its shard's copies, or the commit fails with `STALE_HOLDERS`.
    AddSegments(Vec<Segment>),
    /// Names segments that the writer read and now replaces. If one is already gone, the commit fails with 40001.
    RemoveSegments {
        table: TableId,
        shard: ShardId,
        ids: Vec<SegmentId>,
    },
    /// Replaces the table's statistics, which are sent to every node: do it only when they changed materially.
    SetStatistics {
        table: TableId,
        statistics: Bytes,
    },
}
