mod uncommitted;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use model::{
    FullName, NodeId, PUBLIC, Shard, ShardCopy, ShardId, ShardMap, Table, TableId, Version, View, hash::remix,
};

use self::uncommitted::Uncommitted;
use crate::{
    Member, User,
    records::{Key, Layout, Record, Records, Size},
    user::Users,
};

/// The catalog at one version, but for the manifests. It never changes.
#[derive(Clone, Default)]
pub struct Snapshot {
    version: Version,
    tables: BTreeMap<TableId, Arc<Table>>,
    sizes: BTreeMap<TableId, (Version, Size)>,
    statistics: BTreeMap<TableId, (Version, Bytes)>,
    views: BTreeMap<FullName, Arc<View>>,
    schemas: BTreeSet<String>,
    cluster: Arc<Cluster>,
    users: Arc<Users>,
    uncommitted: BTreeMap<TableId, Uncommitted>,
}

/// The part that grows with the cluster and seldom changes, which successive snapshots share.
#[derive(Default)]
struct Cluster {
    members: Vec<Member>,
    voters: Vec<NodeId>,
    layout: Layout,
    incoming: BTreeMap<ShardId, Vec<ShardCopy>>,
    cuts: BTreeMap<ShardId, Vec<u64>>,
    /// Until the first write it is only implied by the members, and is worked out if somebody asks.
    map: OnceLock<Arc<ShardMap>>,
    is_map_stored: bool,
    positions: OnceLock<HashMap<ShardId, usize>>,
}

impl Snapshot {
    /// `neighbour` is any other snapshot that is not below the horizon.
    pub(crate) fn new(records: &Records, version: Version, neighbour: Option<&Snapshot>) -> Self {
        let cluster = match neighbour.filter(|other| records.same_cluster(other.version, version)) {
            Some(other) => other.cluster.clone(),
            None => Arc::new(Cluster::new(records, version)),
        };
        let mut snapshot = Self { version, cluster, ..Self::default() };
        for (key, made, record) in records.at(version).filter(|(key, ..)| !key.is_of_cluster()) {
            match (key, record.clone()) {
                (Key::Table(id), Record::Table(table)) => drop(snapshot.tables.insert(*id, table)),
                (Key::Size(id), Record::Size(size)) => drop(snapshot.sizes.insert(*id, (made, size))),
                (Key::Statistics(id), Record::Statistics(bytes)) => {
                    drop(snapshot.statistics.insert(*id, (made, bytes)))
                }
                (Key::User(name), Record::User(user)) => {
                    drop(Arc::make_mut(&mut snapshot.users).insert(name.clone(), user))
                }
                (Key::View(name), Record::View(view)) => drop(snapshot.views.insert(name.clone(), view)),
                (Key::Schema(name), _) => drop(snapshot.schemas.insert(name.clone())),
                _ => {}
            }
        }
        // Users seldom change, and a node keeps many snapshots.
        if let Some(other) = neighbour.filter(|other| other.users == snapshot.users) {
            snapshot.users = other.users.clone();
        }
        snapshot
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// `public`, and those that users have created.
    pub fn schemas(&self) -> impl Iterator<Item = &str> {
        [PUBLIC].into_iter().chain(self.schemas.iter().map(String::as_str))
    }

    pub fn has_schema(&self, name: &str) -> bool {
        name == PUBLIC || self.schemas.contains(name)
    }

    pub fn table(&self, name: &FullName) -> Option<&Arc<Table>> {
        self.tables().find(|table| table.is_called(name))
    }

    pub fn table_by_id(&self, id: TableId) -> Option<&Arc<Table>> {
        self.tables.get(&id)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.tables.values()
    }

    pub fn view(&self, name: &FullName) -> Option<&Arc<View>> {
        self.views.get(name)
    }

    pub fn views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.views.values()
    }

    pub fn user(&self, name: &str) -> Option<&Arc<User>> {
        self.users.get(name)
    }

    pub fn users(&self) -> impl Iterator<Item = &Arc<User>> {
        self.users.values()
    }

    /// Exact, like `bytes`: both are sums over the table's segments.
    pub fn rows(&self, table: TableId) -> u64 {
        self.sizes.get(&table).map_or(0, |(_, size)| size.stored_rows.saturating_sub(size.deleted_rows))
    }

    pub fn size(&self, table: TableId) -> Size {
        self.sizes.get(&table).map(|&(_, size)| size).unwrap_or_default()
    }

    /// The size of the table's segments, one copy of each.
    pub fn bytes(&self, table: TableId) -> u64 {
        self.sizes.get(&table).map_or(0, |(_, size)| size.bytes)
    }

    /// The last version that added or removed segments of the table, or zero.
    pub fn segments_version(&self, table: TableId) -> Version {
        self.sizes.get(&table).map_or(Version(0), |(made, _)| *made)
    }

    /// The newest that this node had when it made the snapshot. They may be of a later version.
    pub fn stats(&self, table: TableId) -> Option<Bytes> {
        self.statistics.get(&table).map(|(_, bytes)| bytes.clone())
    }

    /// The version that published `stats(table)`, to cache their decoded form by.
    pub fn stats_version(&self, table: TableId) -> Option<Version> {
        self.statistics.get(&table).map(|(made, _)| *made)
    }

    pub fn shard_map(&self) -> &Arc<ShardMap> {
        let Cluster { members, layout, map, .. } = &*self.cluster;
        map.get_or_init(|| {
            let nodes: Vec<_> = members.iter().filter_map(Member::placeable).collect();
            Arc::new(placement::lay_out(&nodes, layout.first_shard, layout.generation))
        })
    }

    /// Until the first write, the map only follows from the members.
    pub fn has_stored_map(&self) -> bool {
        self.cluster.is_map_stored
    }

    pub fn shard(&self, id: ShardId) -> Option<&Shard> {
        let shards = &self.shard_map().shards;
        let positions = self.cluster.positions.get_or_init(|| shards.iter().map(|shard| shard.id).zip(0..).collect());
        positions.get(&id).map(|&position| &shards[position])
    }

    /// Copies that are being filled. Writers send to them too, but they count toward no majority.
    pub fn incoming(&self, shard: ShardId) -> &[ShardCopy] {
        self.cluster.incoming.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// Where the shard will be split. No new segment may straddle these hashes.
    pub fn cuts(&self, shard: ShardId) -> &[u64] {
        self.cluster.cuts.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// The shard that holds this key hash.
    pub fn shard_at(&self, hash: u64) -> &Shard {
        let shards = &self.shard_map().shards;
        &shards[shards.partition_point(|shard| shard.start <= hash) - 1]
    }

    /// Stands for the key hash of all of a replicated table's rows.
    pub fn home_hash(table: TableId) -> u64 {
        remix(table.0.into(), 0)
    }

    /// The shard that keeps a replicated table's segments.
    pub fn home_shard(&self, table: TableId) -> &Shard {
        self.shard_at(Self::home_hash(table))
    }

    /// In the order of their ids.
    pub fn members(&self) -> &[Member] {
        &self.cluster.members
    }

    pub fn member(&self, id: NodeId) -> Option<&Member> {
        let members = self.members();
        members.binary_search_by_key(&id, |member| member.id).ok().map(|position| &members[position])
    }

    pub fn voters(&self) -> &[NodeId] {
        &self.cluster.voters
    }
}

impl Cluster {
    fn new(records: &Records, version: Version) -> Self {
        let mut cluster = Self::default();
        let mut shards = Vec::new();
        for (_, _, record) in records.at(version) {
            match record {
                Record::Layout(layout) => cluster.layout = *layout,
                Record::Voters(voters) => cluster.voters = voters.clone(),
                Record::Member(member) => cluster.members.push(member.clone()),
                Record::Shard(placed) => {
                    shards.push(placed.shard.clone());
                    if !placed.cuts.is_empty() {
                        cluster.cuts.insert(placed.shard.id, placed.cuts.clone());
                    }
                    if !placed.incoming.is_empty() {
                        cluster.incoming.insert(placed.shard.id, placed.incoming.clone());
                    }
                }
                _ => {}
            }
        }
        if !shards.is_empty() {
            cluster.is_map_stored = true;
            shards.sort_unstable_by_key(|shard| shard.start);
            cluster.map = Arc::new(ShardMap { shards }).into();
        }
        cluster
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Snapshot({})", self.version)
    }
}
