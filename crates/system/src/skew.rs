//! How evenly each table's rows lie. Only a shard's own nodes know its segments, so its owner is asked.

use std::collections::BTreeMap;

use catalog::Catalog;
use coordinator::View;
use futures::StreamExt;
use model::{Assignment, NodeId, ShardId, TableId};
use serde::{Deserialize, Serialize};

use crate::peers::{Peers, Question};

/// The rows of the fullest shard, and of the fullest node, over the mean. 1 is even.
#[derive(Clone, Copy)]
pub struct Skew {
    pub of_shards: f64,
    pub of_nodes: f64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Rows {
    all: i64,
    fullest_shard: i64,
}

/// Of the tables that have rows. Of none, if an owner does not answer.
pub async fn measure(peers: &Peers, view: &View) -> BTreeMap<TableId, Skew> {
    let Ok(assignment) = Assignment::new(view.snapshot.shard_map(), view.down()) else { return BTreeMap::new() };
    let mut owned = BTreeMap::<NodeId, Vec<ShardId>>::new();
    assignment.shards().iter().for_each(|&(shard, owner)| owned.entry(owner).or_default().push(shard));
    let questions = owned.into_iter().map(|(owner, shards)| (owner, Question::RowsIn(shards))).collect();
    let mut answers = std::pin::pin!(peers.ask_all::<BTreeMap<TableId, Rows>>(questions));
    let mut tables = BTreeMap::<TableId, (Rows, i64)>::new();
    while let Some(answer) = answers.next().await {
        let Ok(answer) = answer else { return BTreeMap::new() };
        for (table, part) in answer {
            let (rows, fullest_node) = tables.entry(table).or_default();
            *rows = Rows { all: rows.all + part.all, fullest_shard: rows.fullest_shard.max(part.fullest_shard) };
            *fullest_node = part.all.max(*fullest_node);
        }
    }
    let skew = |(table, (rows, fullest_node)): (TableId, (Rows, i64))| {
        let over_mean = |most: i64, parts: usize| most as f64 * parts as f64 / rows.all as f64;
        let of_shards = over_mean(rows.fullest_shard, assignment.shards().len());
        (rows.all > 0)
            .then(|| (table, Skew { of_shards, of_nodes: over_mean(fullest_node, assignment.owners().len()) }))
    };
    tables.into_iter().filter_map(skew).collect()
}

/// An owner's answer.
pub fn rows_in(catalog: &Catalog, shards: &[ShardId]) -> BTreeMap<TableId, Rows> {
    let mut tables = BTreeMap::<TableId, Rows>::new();
    for &shard in shards {
        let mut own = BTreeMap::<TableId, i64>::new();
        for segment in catalog.kept_segments(shard).filter(|segment| !segment.is_narrow()) {
            *own.entry(segment.table).or_default() += segment.net_rows();
        }
        for (table, count) in own {
            let rows = tables.entry(table).or_default();
            *rows = Rows { all: rows.all + count, fullest_shard: rows.fullest_shard.max(count) };
        }
    }
    tables
}
