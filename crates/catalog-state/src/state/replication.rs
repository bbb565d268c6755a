//! Which data has fewer replicas than it should, by table and by shard.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use model::{NodeId, Replica, ShardId, TableId};
use placement::REPLICAS;
use serde::{Deserialize, Serialize};

use super::{
    inventory::Inventory,
    manifests,
    objects::{NEWEST, Overlay},
    rows::ReadRows,
};

/// It lists only what falls short, so on a sound cluster it is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Replication {
    pub tables: BTreeMap<TableId, Shortfall>,
    /// Shards with a segment that no replica has.
    pub damaged: BTreeSet<ShardId>,
    /// Replicas that lack a segment.
    pub incomplete: BTreeSet<(ShardId, NodeId)>,
    /// Shards with a segment that has fewer holders than it should, be they up or down. A stand-in counts only on an active node.
    pub short: BTreeSet<ShardId>,
}

/// Counts of one table's segments. Each segment is in at most one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shortfall {
    /// Every replica has found it missing or damaged, or has had its disk replaced.
    pub lost: u64,
    /// Only nodes that are down have it.
    pub unavailable: u64,
    /// Some node that is up has it, but fewer than should.
    pub under_replicated: u64,
}

impl Inventory {
    pub fn replication(&self, rows: &impl ReadRows, down: &[NodeId]) -> io::Result<Replication> {
        let mut report = Replication::default();
        let has_its_disk = |replica: &&Replica| self.nodes_with_disks.contains(&replica.node);
        let derived = BTreeMap::from_iter(Overlay::default().over(rows, NEWEST).derived_tables()?);
        let past = BTreeSet::from_iter(Overlay::default().over(rows, NEWEST).past_states()?.iter().map(|it| it.id));
        for placed in &self.shards {
            let (shard, wanted) = (placed.shard.id, placed.shard.replicas.len().min(REPLICAS));
            for listing in manifests::present(rows, shard)? {
                let segment = listing?.1.segment;
                // A derived table is listed only if it has lost a file, and then its shards are sound all the same.
                // So is a past state. No drain waits for a node that has the last copy of one, and is down.
                // But one that is only taken for lost may return with it.
                let is_past = past.contains(&segment.table);
                let is_derived = is_past || derived.contains_key(&segment.table);
                let is_gone =
                    |it: &Replica| is_past && self.draining_nodes.contains(&it.node) && down.contains(&it.node);
                if is_derived && !segment.holders.iter().any(|holder| has_its_disk(&holder) && !is_gone(holder)) {
                    report.tables.entry(segment.table).or_default().lost += 1;
                    continue;
                }
                let lacking = placed.shard.replicas.iter().filter(|replica| !segment.holders.contains(replica));
                report.incomplete.extend(lacking.map(|replica| (shard, replica.node)));
                let holders = segment.holders.iter().filter(has_its_disk);
                let stays = |it: &&Replica| self.active_nodes.contains(&it.node) || !placed.stand_ins.contains(it);
                if holders.clone().filter(stays).count() < wanted {
                    report.short.insert(shard);
                }
                let up = holders.clone().filter(|holder| !down.contains(&holder.node)).count();
                if up >= wanted || is_derived {
                    continue;
                }
                let shortfall = report.tables.entry(segment.table).or_default();
                match (holders.count(), up) {
                    (0, _) => {
                        shortfall.lost += 1;
                        report.damaged.insert(shard);
                    }
                    (_, 0) => shortfall.unavailable += 1,
                    _ => shortfall.under_replicated += 1,
                }
            }
        }
        Ok(report)
    }
}

impl Shortfall {
    /// Each count with its name, the worst first.
    pub fn by_state(&self) -> [(&'static str, u64); 3] {
        [("lost", self.lost), ("unavailable", self.unavailable), ("under_replicated", self.under_replicated)]
    }
}
