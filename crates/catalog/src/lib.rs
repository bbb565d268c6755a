//! The replicated record of what counts: tables, segments, the shard map and the members.
//!
//! It must never know what is in a row.
#![allow(unused_variables)]

mod change;
mod member;
mod segment;

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use bytes::Bytes;
pub use change::Change;
pub use member::{Member, MemberState};
use model::{NodeId, Result, Shard, ShardCopy, ShardId, ShardMap, Table, TableId, Version};
pub use segment::{IntentId, Segment, SegmentId};
use tokio::sync::watch;

pub struct Config {
    pub dir: PathBuf,
    pub start: Start,
    pub name: String,
    pub address: SocketAddr,
    pub sql_address: SocketAddr,
    pub domain: String,
}

pub enum Start {
    Init,
    Join(Vec<SocketAddr>),
}

#[derive(Clone)]
pub struct Catalog;

impl Catalog {
    /// Returns once the node has caught up, which needs a majority of the voters: start nodes side by side.
    pub async fn open(config: Config) -> Result<Self> {
        todo!()
    }
    pub async fn close(&self) {
        todo!()
    }
    pub fn me(&self) -> NodeId {
        todo!()
    }
    pub async fn pin(&self) -> Result<Pin> {
        todo!()
    }
    pub async fn at(&self, version: Version) -> Result<Arc<Snapshot>> {
        todo!()
    }
    pub fn latest(&self) -> Arc<Snapshot> {
        todo!()
    }
    pub fn changes(&self) -> watch::Receiver<Version> {
        todo!()
    }
    pub async fn segments(&self, snapshot: &Snapshot, table: TableId, shard: ShardId) -> Result<Vec<Segment>> {
        todo!()
    }
    /// Call it before `pin`: the shard map of an empty cluster holds still only while an intent is open.
    pub async fn begin_write(&self) -> Result<Intent> {
        todo!()
    }
    pub async fn reserve_table_id(&self) -> Result<TableId> {
        todo!()
    }
    /// After `STALE_HOLDERS` the intent is still open and `latest()` has the current copies. Any other error ends it.
    pub async fn commit(&self, intent: &Intent, changes: Vec<Change>) -> Result<Version> {
        todo!()
    }
    /// Which of this node's files are still needed. List the files first, then ask.
    pub async fn needed(&self) -> Result<Needed> {
        todo!()
    }
    /// Asks the leader to check on a node that did not answer.
    pub fn suspect(&self, node: NodeId) {
        todo!()
    }
}

pub struct Needed;

impl Needed {
    /// Whether a file of this node's copy of the shard must stay.
    pub fn segment(&self, shard: ShardId, generation: u64, id: SegmentId) -> bool {
        todo!()
    }
    /// Whether some snapshot can still see this segment of a replicated table.
    pub fn replicated_segment(&self, id: SegmentId) -> bool {
        todo!()
    }
}

pub struct Pin;

impl Pin {
    pub fn snapshot(&self) -> &Arc<Snapshot> {
        todo!()
    }
    /// The members that the leader could not reach: the nodes for a first attempt to avoid.
    pub fn down(&self) -> &[NodeId] {
        todo!()
    }
}

pub struct Intent;

impl Intent {
    pub fn id(&self) -> IntentId {
        todo!()
    }
}

pub struct Snapshot;

impl Snapshot {
    pub fn version(&self) -> Version {
        todo!()
    }
    pub fn table(&self, name: &str) -> Option<&Arc<Table>> {
        todo!()
    }
    pub fn table_by_id(&self, id: TableId) -> Option<&Arc<Table>> {
        todo!()
    }
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        std::iter::empty()
    }
    pub fn view(&self, name: &str) -> Option<&str> {
        todo!()
    }
    pub fn views(&self) -> impl Iterator<Item = (&str, &str)> {
        std::iter::empty()
    }
    pub fn shard_map(&self) -> &Arc<ShardMap> {
        todo!()
    }
    pub fn shard(&self, id: ShardId) -> Option<&Shard> {
        todo!()
    }
    /// Copies that are being filled. Writers send to them too, but they count toward no majority.
    pub fn incoming(&self, shard: ShardId) -> &[ShardCopy] {
        todo!()
    }
    /// The shard that keeps a replicated table's new segments.
    pub fn home_shard(&self, table: TableId) -> &Shard {
        todo!()
    }
    pub fn members(&self) -> &[Member] {
        todo!()
    }
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        todo!()
    }
    pub fn voters(&self) -> &[NodeId] {
        todo!()
    }
    pub fn rows(&self, table: TableId) -> u64 {
        todo!()
    }
    /// The size of the table's segments, one copy of each.
    pub fn bytes(&self, table: TableId) -> u64 {
        todo!()
    }
    pub fn stats(&self, table: TableId) -> Option<Bytes> {
        todo!()
    }
    /// The version that published `stats(table)`, to cache their decoded form by.
    pub fn stats_version(&self, table: TableId) -> Option<Version> {
        todo!()
    }
}
