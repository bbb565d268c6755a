//! The records of nodes, shards and users that have been replaced or removed since the GC watermark.
//!
//! An open snapshot holds the watermark back for any time, so voters and followers alike keep these among their `Rows`.
//! They are stored in the order in which they ended, so a recent version reads few of them.

use std::{collections::BTreeMap, io};

use model::{NodeId, Replica, ShardId, Version};

use super::rows::{ReadRows, Rows, Space};
use crate::records::{Ended, Entry, Key};

impl Ended {
    fn row(&self) -> Vec<u8> {
        [&Space::Ended.key([self.until.0])[..], &model::encode(&self.key)].concat()
    }
}

pub fn write(rows: &mut Rows, ended: &Ended) -> io::Result<()> {
    rows.write(&ended.row(), ended)
}

/// For voters, which must know for any node which shards it has had.
pub fn index_replicas(rows: &mut Rows, ended: &Ended) -> io::Result<()> {
    let mut replicas = ended.entry.replicas();
    replicas.try_for_each(|(shard, replica)| rows.write(&replica_row(shard, replica), &(shard, ended.until)))
}

fn replica_row(shard: ShardId, replica: &Replica) -> Vec<u8> {
    Space::FormerReplica.key([replica.node.0.into(), shard.0.into()])
}

/// The shards of which an ended record gives the node a replica.
pub fn former_shards(rows: &impl ReadRows, node: NodeId) -> io::Result<Vec<ShardId>> {
    let prefix = Space::FormerReplica.key([node.0.into()]);
    rows.scan::<(ShardId, Version)>(prefix.clone(), &prefix)?.map(|row| Ok(row?.1.0)).collect()
}

/// The first version from which on no ended record gives the node a replica.
pub fn had_replicas_until(rows: &impl ReadRows, node: NodeId) -> io::Result<Version> {
    let prefix = Space::FormerReplica.key([node.0.into()]);
    rows.scan::<(ShardId, Version)>(prefix.clone(), &prefix)?.try_fold(Version(0), |last, row| Ok(last.max(row?.1.1)))
}

/// Those that the version sees.
pub fn seen_at(rows: &impl ReadRows, version: Version) -> io::Result<BTreeMap<Key, Entry>> {
    let mut seen = BTreeMap::new();
    for row in rows.scan(Space::Ended.key([]), &Space::Ended.key([version.0 + 1]))? {
        let (_, Ended { key, entry, .. }) = row?;
        if entry.made <= version {
            seen.insert(key, entry);
        }
    }
    Ok(seen)
}

/// Erases those that only versions below `gc_watermark` saw.
pub fn forget_below(rows: &mut Rows, gc_watermark: Version) -> io::Result<()> {
    rows.visit_mut(&Space::Ended.key([]), &Space::Ended.key([gc_watermark.0 + 1]), |rows, ended: Ended| {
        for (shard, replica) in ended.entry.replicas() {
            if rows.read(&replica_row(shard, replica))? == Some((shard, ended.until)) {
                rows.erase(&replica_row(shard, replica))?;
            }
        }
        rows.erase(&ended.row())
    })
}
