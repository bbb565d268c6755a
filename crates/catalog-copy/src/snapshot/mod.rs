mod derived;
mod history;
mod last_seen;
mod later_replicas;
mod mentions;
mod subscriptions;
mod uncommitted;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt, io,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use catalog_state::{
    Inlined, IntentId, Member, Segment, SegmentId, Unflushed, User,
    inlined::home_hash,
    member::Started,
    quorum,
    records::{Entry, Key, Layout, Record, Records, Size},
    segment::ManifestId,
    state::{
        objects::{self, Kind, Object, ObjectKey, Objects, Overlay},
        rows::FrozenRows,
    },
    user::Users,
};
use model::{
    ClusterVersion, CounterId, FullName, NodeId, PUBLIC, Replica, Shard, ShardId, ShardMap, Table, TableId, Version,
    View, files::DeclaredLocation, temporary::is_temporary,
};

use crate::store::{Reader, Store, or_stop};

/// The catalog at one version, but for the manifests. It never changes.
///
/// It holds no table or view itself. Each is read from the node's store when it is asked for, so a snapshot costs the
/// same however large the catalog is, and whoever walks all tables or views should not keep them all.
///
/// On a thread that answers clients, such a read ends by `model::interrupt::stop` if the disk hangs. All work under a
/// `memory::Watch` turns that into an error.
#[derive(Clone, Default)]
pub struct Snapshot {
    version: Version,
    /// None in a voter's own snapshots, which are only for its nodes and shards.
    reader: Option<Arc<Reader>>,
    /// What the store does not have yet, and what its transaction has changed.
    overlay: Overlay,
    /// The stage whose objects it sees, which is its transaction's.
    stage: Option<IntentId>,
    /// The one temporary schema that it sees, which is its session's.
    temporary_schema: Option<String>,
    cluster: Arc<Cluster>,
    users: Arc<Users>,
    /// All locations, if its transaction has changed any.
    changed_locations: Option<Vec<Arc<DeclaredLocation>>>,
    changed_groups: Option<Arc<catalog_state::ResourceGroups>>,
    uncommitted: BTreeMap<TableId, Uncommitted>,
    drops: catalog_state::state::dropped::Drops,
}

/// What an open transaction has done to one table's rows.
#[derive(Clone, Default)]
pub struct Uncommitted {
    /// None of the committed segments count any more.
    is_cleared: bool,
    /// It is a clone, and has the committed rows of this table.
    source: Option<TableId>,
    removed: BTreeSet<SegmentId>,
    added: BTreeMap<ManifestId, Vec<Segment>>,
    inlined: Vec<Arc<Inlined>>,
}

/// The part that grows with the cluster and seldom changes, which successive snapshots share.
#[derive(Clone, Default)]
struct Cluster {
    /// When the newest of its records was made, and how many there are. Versions that agree on both see the same ones.
    stamp: (Version, usize),
    version: ClusterVersion,
    members: Vec<Member>,
    started: BTreeMap<NodeId, Started>,
    builds: BTreeMap<NodeId, ClusterVersion>,
    voters: Vec<NodeId>,
    locations: Vec<Arc<DeclaredLocation>>,
    groups: Arc<catalog_state::ResourceGroups>,
    lineage: model::Lineage,
    layout: Layout,
    incoming: BTreeMap<ShardId, Vec<Replica>>,
    stand_ins: BTreeMap<ShardId, Vec<Replica>>,
    cuts: BTreeMap<ShardId, Vec<u64>>,
    /// Until the first write it is only implied by the members, and is worked out if somebody asks.
    map: OnceLock<Arc<ShardMap>>,
    is_map_stored: bool,
    /// Those replicas of the map that the version itself does not have.
    later_replicas: Vec<(ShardId, Replica)>,
    positions: OnceLock<HashMap<ShardId, usize>>,
}

impl Snapshot {
    pub fn latest(records: &Records) -> Self {
        Self::new(records, &BTreeMap::new(), records.version, &[])
    }

    /// `ended` are the ended records that the version sees. It shares what it can with `others`, of the same history.
    pub(crate) fn new(records: &Records, ended: &BTreeMap<Key, Entry>, version: Version, others: &[Arc<Self>]) -> Self {
        let of_cluster = || records.at(version, ended, ..).filter(|(key, _)| key.is_of_cluster());
        let cluster = match others.iter().find(|other| records.cluster_is_as_at(other.version.min(version))) {
            Some(other) => other.cluster.clone(),
            None => {
                let stamp = of_cluster().fold((Version(0), 0), |(made, count), (_, it)| (it.made.max(made), count + 1));
                let same = others.iter().map(|other| &other.cluster).find(|other| other.stamp == stamp);
                same.cloned().unwrap_or_else(|| Arc::new(Cluster { stamp, ..Cluster::new(of_cluster()) }))
            }
        };
        let user =
            |(_, entry): (_, &Entry)| if let Record::User(user) = &entry.record { Some(user.clone()) } else { None };
        let users = Users::new(records.at(version, ended, Key::USERS).filter_map(user).collect());
        // Users seldom change, and a node keeps many snapshots.
        let same = others.iter().map(|other| &other.users).find(|other| other.all() == users.all());
        Self { version, cluster, users: same.cloned().unwrap_or_else(|| Arc::new(users)), ..Self::default() }
    }

    pub(crate) fn with_objects(self, reader: Reader, overlay: Overlay) -> Self {
        Self { reader: Some(Arc::new(reader)), overlay, ..self }
    }

    fn read_rows<T: Default>(&self, read: impl FnOnce(&FrozenRows) -> io::Result<T>) -> T {
        self.reader.as_ref().map_or_else(T::default, |reader| or_stop(read(&reader.store().rows())))
    }

    fn read<T: Default>(&self, read: impl FnOnce(Objects<FrozenRows>) -> io::Result<T>) -> T {
        self.read_rows(|rows| read(self.overlay.over(rows, self.version)))
    }

    fn all(&self, kind: Kind) -> impl Iterator<Item = (ObjectKey, Object)> {
        let first = self.read(|objects| objects.next(kind, None));
        std::iter::successors(first, move |(last, _)| self.read(|objects| objects.next(kind, Some(last))))
    }

    pub fn is_staged(&self) -> bool {
        self.stage.is_some()
    }

    /// Whether its staged transaction has made this schema, in an earlier piece or in this one.
    pub fn has_staged_schema(&self, name: &str) -> bool {
        let mark = self.read(|objects| objects.get(&ObjectKey::staged_schema(name)));
        self.is_staged() && (mark.is_some() || self.overlay.has(&ObjectKey::Schema(name.into())))
    }

    /// As `has_staged_schema`, for a table or a view.
    pub fn has_staged_relation(&self, name: &FullName) -> bool {
        let mark = self.read(|objects| objects.get(&ObjectKey::staged_relation(name)));
        self.is_staged() && (mark.is_some() || self.overlay.has(&ObjectKey::TableName(name.clone())))
    }

    fn is_hidden(&self, mark: &ObjectKey) -> bool {
        self.read(|objects| objects.is_hidden(mark, self.stage))
    }

    fn shows(&self, name: &FullName) -> bool {
        name.schema != catalog_state::DERIVED_SCHEMA
            && !self.is_of_another_session(&name.schema)
            && !self.is_hidden(&ObjectKey::staged_relation(name))
    }

    fn shows_schema(&self, name: &str) -> bool {
        name == PUBLIC || !self.is_of_another_session(name) && !self.is_hidden(&ObjectKey::staged_schema(name))
    }

    fn is_of_another_session(&self, schema: &str) -> bool {
        is_temporary(schema) && self.temporary_schema() != Some(schema)
    }

    pub fn temporary_schema(&self) -> Option<&str> {
        self.temporary_schema.as_deref()
    }

    pub fn temporary_tables(&self) -> Vec<TableId> {
        self.temporary_schema().map(|schema| self.read(|objects| objects.tables_in(schema))).unwrap_or_default()
    }

    pub fn temporary_views(&self) -> Vec<FullName> {
        self.temporary_schema().map(|schema| self.read(|objects| objects.views_in(schema))).unwrap_or_default()
    }

    /// The version that made the object, whatever the transaction has done to it.
    fn made(&self, key: &ObjectKey) -> Option<Version> {
        let (_, made, object) = self.read_rows(|rows| objects::entry(rows, key, self.version))?;
        object.map(|_| made)
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// `public`, and those that users have created.
    pub fn schemas(&self) -> impl Iterator<Item = String> {
        let name = |(key, _)| if let ObjectKey::Schema(name) = key { Some(name) } else { None };
        let created = self.all(Kind::Schema).filter_map(name);
        [PUBLIC.into()].into_iter().chain(created.filter(|name| self.shows_schema(name)))
    }

    pub fn has_schema(&self, name: &str) -> bool {
        self.stores_schema(name) && self.shows_schema(name)
    }

    /// It also finds those of stages and of other sessions.
    pub fn stores_schema(&self, name: &str) -> bool {
        self.read(|objects| objects.has_schema(name))
    }

    pub fn table(&self, name: &FullName) -> Option<Arc<Table>> {
        self.table_by_id(self.read(|objects| objects.table_id(&ObjectKey::TableName(name.clone())))?)
            .filter(|_| self.shows(name))
    }

    /// It also finds derived tables, and those of stages and of other sessions, whose files need the same upkeep as any.
    pub fn table_by_id(&self, id: TableId) -> Option<Arc<Table>> {
        self.read(|objects| objects.table(id))
    }

    pub fn table_by_origin(&self, origin: TableId) -> Option<Arc<Table>> {
        self.read(|objects| objects.table_by_origin(origin))
    }

    pub fn schema_comment(&self, name: &str) -> Option<String> {
        let found = self.read(|objects| objects.get(&ObjectKey::SchemaComment(name.into())));
        if let Some(Object::Comment(text)) = found { Some(text) } else { None }
    }

    pub fn bookmark(&self, name: &str) -> Option<Version> {
        self.read(|objects| objects.bookmark(name))
    }

    /// In the order of their names.
    pub fn bookmarks(&self) -> impl Iterator<Item = (String, Version)> {
        self.all(Kind::Bookmark).filter_map(|found| match found {
            (ObjectKey::Bookmark(name), Object::Version(version)) => Some((name, version)),
            _ => None,
        })
    }

    /// How many values a sequence had given out. That covers all rows of this snapshot.
    pub fn drawn(&self, counter: CounterId) -> model::Counter {
        self.count_of(counter).unwrap_or_default()
    }

    /// None if no sequence has the counter here.
    pub fn count_of(&self, counter: CounterId) -> Option<model::Counter> {
        let found = self.read(|objects| objects.get(&ObjectKey::Counter(counter)));
        match found? {
            Object::Count(drawn) => Some(model::Counter::plain(drawn)),
            Object::Counter(counter) => Some(counter),
            _ => None,
        }
    }

    /// In the order of their ids.
    pub fn tables(&self) -> impl Iterator<Item = Arc<Table>> {
        self.all(Kind::Table)
            .filter_map(|(_, object)| object.into_table())
            .filter(|table| self.shows(&table.full_name()))
    }

    /// The tables that have segments, but for past states, which stay as they are. It reads no definitions.
    pub fn loaded_tables(&self) -> impl Iterator<Item = TableId> {
        self.all(Kind::Size).filter_map(|found| match found {
            (ObjectKey::Size(table), Object::Size(size)) if size.segments > 0 && !self.is_past(table) => Some(table),
            _ => None,
        })
    }

    pub fn view(&self, name: &FullName) -> Option<Arc<View>> {
        self.read(|objects| objects.view(name)).filter(|_| self.shows(name))
    }

    /// In the order of their names.
    pub fn views(&self) -> impl Iterator<Item = Arc<View>> {
        self.all(Kind::View).filter_map(|(_, object)| object.into_view()).filter(|view| self.shows(&view.name))
    }

    /// As `views`, with other sessions' temporary ones.
    pub fn views_of_all_sessions(&self) -> impl Iterator<Item = Arc<View>> {
        let is_of_another = |view: &View| self.is_of_another_session(&view.name.schema) && view.parent().is_none();
        let views = self.all(Kind::View).filter_map(|(_, object)| object.into_view());
        views.filter(move |view| self.shows(&view.name) || is_of_another(view))
    }

    pub fn user(&self, name: &str) -> Option<&Arc<User>> {
        self.users.get(name)
    }

    pub fn resource_groups(&self) -> &catalog_state::ResourceGroups {
        self.changed_groups.as_ref().unwrap_or(&self.cluster.groups)
    }

    pub fn locations(&self) -> &[Arc<DeclaredLocation>] {
        self.changed_locations.as_ref().unwrap_or(&self.cluster.locations)
    }

    pub fn location(&self, name: &str) -> model::Result<Arc<DeclaredLocation>> {
        self.locations().iter().find(|it| it.name == name).cloned().ok_or_else(|| catalog_state::no_such_location(name))
    }

    pub fn users(&self) -> impl Iterator<Item = &Arc<User>> {
        self.users.all().iter()
    }

    pub fn roles(&self) -> &Arc<model::role::Roles> {
        self.users.roles()
    }

    /// That of a schema, or else of the database.
    pub fn acl(&self, schema: Option<&str>) -> Arc<model::acl::Acl> {
        self.read(|objects| objects.acl(schema))
    }

    /// Exact, like `bytes`: both are sums over the table's segments and its inlined commits.
    pub fn rows(&self, table: TableId) -> u64 {
        let size = self.size(table);
        (size.stored_rows as i64 - size.deleted_rows as i64 + size.correction_rows).max(0) as u64
    }

    /// With the table's inlined commits, which count for no segments.
    pub fn size(&self, table: TableId) -> Size {
        let (size, unflushed) = (self.size_of_segments(table), self.unflushed(table).unwrap_or_default());
        let tally = self.own_inlined(table).iter().fold(unflushed.tally, |sum, own| sum + own.tally());
        Size {
            stored_rows: size.stored_rows + tally.rows,
            deleted_rows: size.deleted_rows + tally.deleted,
            bytes: size.bytes + tally.bytes,
            written: size.written.max(unflushed.written),
            ..size
        }
    }

    fn size_of_segments(&self, table: TableId) -> Size {
        self.read(|objects| objects.size(table)).unwrap_or_default()
    }

    /// The committed rows and deletions of the table that are in no segment.
    pub fn unflushed(&self, table: TableId) -> Option<Unflushed> {
        self.read(|objects| objects.unflushed(table))
    }

    pub fn partition_events_after(&self, table: TableId, after: Version) -> Vec<model::partitions::PartitionEvent> {
        let all = self.read(|objects| objects.partition_events(table));
        all.into_iter().filter_map(|(version, event)| (version > after).then_some(event)).collect()
    }

    pub fn all_unflushed(&self) -> impl Iterator<Item = (TableId, Unflushed)> {
        self.all(Kind::Unflushed).filter_map(|found| match found {
            (ObjectKey::Unflushed(table), Object::Unflushed(unflushed)) => Some((table, unflushed)),
            _ => None,
        })
    }

    /// The size of the table's segments and inlined rows, each counted once.
    pub fn bytes(&self, table: TableId) -> u64 {
        self.size(table).bytes
    }

    /// The last version that added or removed segments of the table, or zero.
    pub fn segments_version(&self, table: TableId) -> Version {
        self.made(&ObjectKey::Size(table)).unwrap_or_default()
    }

    /// The newest that this node has, which may be of a later version. Call `Catalog::fetch_statistics` first.
    pub fn stats(&self, table: TableId) -> Option<Bytes> {
        self.stats_version(table)?;
        self.read_rows(|rows| objects::statistics(rows, table))
    }

    /// The version that published the table's newest statistics, to cache their decoded form by.
    pub fn stats_version(&self, table: TableId) -> Option<Version> {
        let key = ObjectKey::Statistics(table);
        self.made(&key).filter(|_| !self.overlay.has(&key))
    }

    /// The store that lacks the table's statistics, although some are published.
    pub fn lacking_stats(&self, table: TableId) -> Option<&Arc<Store>> {
        self.stats_version(table)?;
        let reader = self.reader.as_ref().filter(|_| !self.read_rows(|rows| objects::has_statistics(rows, table)))?;
        Some(reader.store())
    }

    pub fn shard_map(&self) -> &Arc<ShardMap> {
        let Cluster { members, voters, layout, map, version, .. } = &*self.cluster;
        map.get_or_init(|| Arc::new(layout.shard_map(members, voters, *version)))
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

    /// Replicas that are still fetching their segments. Writers send to them too, but they count toward no majority.
    pub fn incoming(&self, shard: ShardId) -> &[Replica] {
        self.cluster.incoming.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// Partial replicas, which keep the segments that would else have too few copies: in the place of a replica that is
    /// down or full, or after they have been replicas themselves. No query is sent to them, but files are fetched from them.
    pub fn stand_ins(&self, shard: ShardId) -> &[Replica] {
        self.cluster.stand_ins.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// The complete replicas, the incoming ones and the stand-ins. A node has at most one of them.
    pub fn all_replicas<'a>(&'a self, shard: &'a Shard) -> impl Iterator<Item = &'a Replica> {
        shard.replicas.iter().chain(self.incoming(shard.id)).chain(self.stand_ins(shard.id))
    }

    /// Whether a commit would find that enough of the shard's replicas and stand-ins are among `holders`.
    pub fn are_enough(&self, shard: &Shard, holders: &[Replica]) -> bool {
        let domain = |node| self.member(node).map(|member| member.domain.as_str());
        quorum::is_met(&shard.replicas, self.stand_ins(shard.id), holders, domain)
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

    /// The lowest and the highest key hash of the shard.
    pub fn hashes_of(&self, shard: &Shard) -> (u64, u64) {
        let shards = &self.shard_map().shards;
        let next = shards.get(shards.partition_point(|other| other.start <= shard.start));
        (shard.start, next.map_or(u64::MAX, |next| next.start - 1))
    }

    /// Stands for the key hash of all of a replicated table's rows.
    pub fn home_hash(table: TableId) -> u64 {
        home_hash(table)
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

    pub fn is_on_crowded_machine(&self, node: NodeId, loads: &[health::MachineLoad]) -> bool {
        let host = self.member(node).map(|member| member.address.ip());
        loads.iter().any(|load| Some(load.host) == host && load.is_crowded())
    }

    /// Whether the node's present process is the one that confirmed files to a node which had reached `confirmed`.
    pub fn upholds(&self, node: NodeId, confirmed: Version) -> bool {
        self.started(node).upholds(self.member(node), confirmed)
    }

    pub fn started(&self, node: NodeId) -> Started {
        self.cluster.started.get(&node).copied().unwrap_or_default()
    }

    /// Nothing that is newer may be stored or sent, since some member's build may not have it.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.cluster.version
    }

    /// The newest cluster version of the build that the node last started with.
    pub fn build_of(&self, node: NodeId) -> ClusterVersion {
        self.cluster.builds.get(&node).copied().unwrap_or_default()
    }

    pub fn voters(&self) -> &[NodeId] {
        &self.cluster.voters
    }

    pub fn lineage(&self) -> &model::Lineage {
        &self.cluster.lineage
    }
}

impl Cluster {
    fn new<'a>(entries: impl Iterator<Item = (&'a Key, &'a Entry)>) -> Self {
        let mut cluster = Self::default();
        let mut shards = Vec::new();
        for (key, Entry { record, .. }) in entries {
            match record {
                Record::Started(started) if let Key::Started(node) = key => {
                    cluster.started.insert(*node, *started);
                }
                Record::Build(build) if let Key::Build(node) = key => {
                    cluster.builds.insert(*node, *build);
                }
                Record::ClusterVersion(version) => cluster.version = *version,
                Record::ResourceGroups(groups) => cluster.groups = groups.clone(),
                Record::Location(location) => cluster.locations.push(location.clone()),
                Record::Layout(layout) => cluster.layout = *layout,
                Record::Lineage(lineage) => cluster.lineage = lineage.clone(),
                Record::Voters(voters) => cluster.voters = voters.clone(),
                Record::Member(member) => cluster.members.push(member.clone()),
                Record::Shard(placed) => {
                    shards.push(placed.shard.clone());
                    if !placed.cuts.is_empty() {
                        cluster.cuts.insert(placed.shard.id, placed.cuts.clone());
                    }
                    if !placed.stand_ins.is_empty() {
                        cluster.stand_ins.insert(placed.shard.id, placed.stand_ins.clone());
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
