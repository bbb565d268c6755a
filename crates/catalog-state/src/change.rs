use std::sync::Arc;

use bytes::Bytes;
use model::{CounterId, Error, FullName, NodeId, Replica, ShardId, SqlState, Table, TableId, Version, View, acl::Acl};
use serde::{Deserialize, Serialize};

use crate::{Inlined, IntentId, KeyClaim, Segment, SegmentId, Tally, UserChange};

/// One part of a commit. The parts apply in order, and all of them or none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    CreateSchema(String),
    /// It must be empty by now.
    DropSchema(String),
    /// The id comes from `Catalog::reserve_table_id`. A schema's tables and views share one set of names (42P07).
    CreateTable(Arc<Table>),
    /// Changes nothing. The commit fails with 40001 unless the table is still defined like this.
    Expect(Arc<Table>),
    /// Gives the table with this id another definition, under which its segments read as before.
    AlterTable(Arc<Table>),
    /// Puts an empty table with a new id in the place of one whose rows the writer has copied at version `read`. If any
    /// were added or deleted since, the commit fails with 40001. So does any later write to the old id.
    ReplaceTable {
        old: TableId,
        new: Arc<Table>,
        read: Version,
    },
    DropTable(TableId),
    /// Removes all segments, and the statistics.
    Truncate(TableId),
    /// A commit that would leave a view without one of its sources, or with another of that name, fails with 40001.
    CreateView {
        view: Arc<View>,
        replace: bool,
    },
    DropView(FullName),
    /// Each must lie within one shard, straddle none of its cuts, and have enough holders, or the commit fails with
    /// `STALE_HOLDERS`. Holders count only as `ConfirmedAt` allows. If its shard has been split, its hashes say where it goes.
    AddSegments(Vec<Segment>),
    /// Adds a transaction's deletion vectors, which share no row with those committed up to `checked`. If a later one
    /// might, the commit fails with `UNCHECKED_DELETIONS`. If it surely does, with 40001. A truncation is not noticed
    /// here: that takes `Premise::NotTruncated`.
    DeleteRows {
        vectors: Vec<Segment>,
        checked: Version,
    },
    /// Names segments that the writer read and now replaces. If one is already gone, the commit fails with 40001.
    RemoveSegments {
        table: TableId,
        shard: ShardId,
        ids: Vec<SegmentId>,
    },
    /// Replaces the table's statistics, if it still exists. They go to every node: send only a material change.
    SetStatistics {
        table: TableId,
        statistics: Bytes,
    },
    User(UserChange),
    /// As `Expect`, for a view.
    ExpectView(Arc<View>),
    /// As `Expect`, before a drop. That the table is gone is a conflict too, since the same statement may succeed when
    /// it is run again: it may say IF EXISTS, or have found the table by CASCADE.
    ExpectToDrop(Arc<Table>),
    /// The writer can copy the segments that follow again. So one that would lose its third holder to a restart fails the
    /// commit with `STALE_HOLDERS`, although two are enough.
    KeepThreeHolders,
    /// The segments that follow were confirmed by their holders to nodes that had reached this version. A holder that has
    /// started since does not count. After `RemoveSegments`, such a holder fails the commit with 40001.
    ConfirmedAt(Version),
    /// Makes the commit a piece of this stage, an intent that must still be open. It may only create schemas, tables and
    /// views, and write to the stage's tables. Nobody else sees them, and they are dropped if the stage ends unpublished.
    Stage(IntentId),
    /// Shows all pieces of the stage whose commit this is.
    PublishStage,
    /// Changes nothing. The commit fails with 40001 unless this has held from the writer's snapshot until now. It is about
    /// what others have committed, so it comes before the writer's own changes.
    Require {
        premise: Premise,
        since: Version,
    },
    CommentOnSchema {
        name: String,
        text: Option<String>,
    },
    /// For a sequence that the commit has made, restarted or set. It is passed over unless the table still has that.
    CreateCounter {
        origin: TableId,
        counter: CounterId,
        drawn: u64,
    },
    /// Creates the schema for a session's temporary tables, which lasts as long as this intent stays open. A snapshot
    /// shows it only if this is among its uncommitted changes.
    TemporarySchema(IntentId),
    /// Makes a view follow the rename of one without an id. Unlike a new definition, this does not conflict with a concurrent rename
    /// of another of its sources. A reader that has been dropped or given another text is passed over.
    FollowRename(Box<FollowRename>),
    /// Drops a view by CASCADE, after what it reads. If it is gone already, it is passed over. The commit fails with 40001
    /// if it has another text than the writer saw, or no longer lacks a source.
    DropDependent {
        name: FullName,
        text: TextDigest,
    },
    Location(Box<crate::LocationChange>),
    /// Adds and deletes rows without files, once for each table. Its deletions are compared with those since `checked`,
    /// as for `DeleteRows`. If the catalog has no room, the commit fails with `TOO_MUCH_INLINED`.
    Inline {
        inlined: Arc<Inlined>,
        checked: Version,
    },
    /// The commit's segments take the place of the table's inlined commits after one version and through another, which
    /// add up to `tally`. It fails with 40001 unless those are the oldest that are unflushed.
    Flush {
        table: TableId,
        after: Version,
        through: Version,
        tally: Tally,
    },
    /// Names a version, so that the changes since then can be read. It fails with 40001 unless the name still means `old`.
    Bookmark {
        name: String,
        old: Option<Version>,
        new: Option<Version>,
    },
    /// Once for each table to which the commit adds unique keys or from which it deletes, and for each partitioned one
    /// that it changes. If a later commit than the writer has checked may have added one of the keys, it fails with `UNCHECKED_KEYS`. During another
    /// writer's turn, it fails with `NOT_ITS_TURN`.
    ClaimKeys(KeyClaim),
    Derived(Box<crate::DerivedChange>),
    ResourceGroup(Box<crate::GroupChange>),
    /// Gives a schema, or else the database, an owner and grants. It fails with 40001 unless those are still `old`.
    SetAcl {
        schema: Option<String>,
        old: Arc<Acl>,
        new: Arc<Acl>,
    },
    /// The events overtake every `ClaimKeys` on the table that has not checked them. With `heeds_writes`, any later write
    /// to the table overtakes this commit's own.
    Partitions {
        table: TableId,
        events: Vec<model::partitions::PartitionEvent>,
        heeds_writes: bool,
    },
    /// Takes a turn on the table before the writer has begun, unless another has one. It always fails with `NOT_ITS_TURN`,
    /// so that the intent stays open for the real commit.
    TakeTurn {
        table: TableId,
        millis: u32,
    },
    /// As `CreateCounter`, for one that is not plain.
    SetCounter {
        origin: TableId,
        counter: CounterId,
        to: model::Counter,
    },
    /// Makes all other writers of the table wait until this intent ends, but each only for so long. Like `TakeTurn`, it
    /// always fails with `NOT_ITS_TURN`.
    HoldWriters {
        table: TableId,
        millis: u32,
    },
    /// The writer has been held for this many milliseconds.
    Waited(u32),
    Subscription(Box<crate::subscription::SubscriptionChange>),
    /// When the commit is first sent, by its coordinator's clock, in microseconds since 1970.
    /// Only a commit that has this keeps the states that it ends.
    Time(i64),
    /// Gives a table that the commit has just created the rows that `source` has now, and lets its sequences go on where
    /// those of `source` are, unless the commit sets them. It must not have changed the rows of either before.
    Clone {
        source: TableId,
        table: TableId,
    },
    /// Drops all past states of the table with this origin, and keeps the commit from making another.
    Purge(TableId),
    /// Gives the role's dropped tables to `heir`, those of this commit too. Without one, they go to the cluster, and the role
    /// also loses its grants on others' dropped tables.
    Disown {
        role: model::role::RoleId,
        heir: Option<model::role::RoleId>,
    },
    /// The leader adds this to every commit, as it puts it into the log.
    Decided(crate::Decision),
    /// The leader puts this just before `Decided`.
    TookEffect(crate::state::effects::Effects),
}

impl Change {
    pub fn of_counter(origin: TableId, counter: CounterId, to: model::Counter) -> Self {
        match to.is_plain() {
            true => Self::CreateCounter { origin, counter, drawn: to.drawn },
            false => Self::SetCounter { origin, counter, to },
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FollowRename {
    pub reader: FullName,
    /// The reader's, as the writer saw it.
    pub text: TextDigest,
    pub old: FullName,
    pub new: FullName,
}

/// Stands for a view's text in a change, since one statement may reach thousands of long views.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TextDigest(u64);

impl TextDigest {
    pub fn of(view: &View) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(view.sql.as_bytes()))
    }
}

impl FollowRename {
    /// What the reader becomes, given what has its name now.
    pub fn applied_to(&self, reader: Option<Arc<View>>) -> Option<Arc<View>> {
        reader.filter(|it| TextDigest::of(it) == self.text).map(|it| Arc::new(it.following(&self.old, &self.new)))
    }
}

/// What a transaction counts on, where PostgreSQL would take a lock.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Premise {
    /// No client has added or removed rows of the table.
    NotWritten(TableId),
    NotTruncated(TableId),
    /// The table takes the writes that were made for it then: see `Table::takes_writes_for`.
    NotRenamed(TableId),
    /// No view of this name has been made, replaced or dropped.
    SameView(FullName),
    /// No schema of this name has been made or dropped.
    SameSchema(String),
    /// No column of the table with this origin has been dropped or given another type.
    SameColumns(TableId),
    /// No view that reads the table with this origin has been made or replaced.
    SameReaders(TableId),
    /// The type, the sequence or the table with this origin still exists.
    NotDropped(TableId),
    /// No column has come to have one of these types, or to draw from one of these sequences.
    SameUsers(Vec<TableId>),
    /// No foreign key with an action has come to reference the table.
    SameActions(TableId),
    /// No view whose text contains one of these has been made or replaced.
    NoViewQuotes(Vec<String>),
    /// As `NoViewQuotes`, and no default, check or policy has come to contain one.
    NothingQuotes(Vec<String>),
    /// An UNDROP would still give this past state, with the same rights: nobody has used its name or brought its table back.
    StillDropped(TableId),
    /// No UNDROP has brought back what this role owns or has a grant on.
    NothingBroughtBack(model::role::RoleId),
    /// If the table has been written to, whoever could read it still can: no role has changed, nor a grant on its schema.
    ReadableLater(TableId),
    /// No role, no schema, and nothing that `pg_catalog` lists in one, has been made, changed or dropped. Temporary ones do not count.
    SameDefinitions,
    /// The user of this name and id has not been dropped, and has at least these rights in the whole cluster.
    UserHas(String, model::role::RoleId, model::Right),
}

/// One step in moving or repairing replicas.
///
/// A move is `Begin`, then `Hold` for the files copied, `Complete`, perhaps `MakeFirst`, `Retire` of the old replica,
/// and its `Release` once the copies that stay have been read.
/// Every step may be repeated, and one that would endanger data is refused, so a rebalancer needs no memory of its own:
/// it may die anywhere, and two may run at once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Gives the node an incoming replica with a new generation. From then on writers send it their segments too.
    /// A stand-in becomes one, and keeps its generation and its files.
    Begin { shard: ShardId, node: NodeId },
    /// The replica has these files safely on disk. Segments that have gone meanwhile are passed over. It fails with
    /// `STALE_HOLDERS` if the node has started since `confirmed`, a version that it had reached when it looked.
    Hold { shard: ShardId, replica: Replica, segments: Vec<(TableId, SegmentId)>, confirmed: Version },
    /// The replica has lost these files, or they are damaged.
    Lose { shard: ShardId, replica: Replica, segments: Vec<(TableId, SegmentId)> },
    /// Marks an incoming replica as complete, and lists it last. Fails with `STALE_HOLDERS` if it lacks a segment, such
    /// as one that was committed while it was being filled. A segment that no active node has does not count.
    Complete { shard: ShardId, replica: Replica },
    /// Makes a complete replica the one that queries read.
    MakeFirst { shard: ShardId, replica: Replica },
    /// `Release` in cluster version 1. It passes over the segments for which the replica is not listed, unless none is and
    /// its node is not draining.
    Drop { shard: ShardId, replica: Replica },
    /// Announces where the shard will be split. From then on, a commit of a segment that straddles a cut fails with
    /// `STALE_HOLDERS`. A shard that has cuts keeps them.
    Cut { shard: ShardId, at: Vec<u64> },
    /// Replaces the shard by one for each range between its cuts, with the same replicas and files. Fails with
    /// `STALE_HOLDERS` while a segment that can be fetched straddles a cut. One that is lost is listed in parts.
    Split(ShardId),
    /// Takes an active member for lost, so that its replicas are made again elsewhere.
    GiveUp(NodeId),
    /// A lost member has answered, and is active again.
    TakeBack(NodeId),
    /// `Command::Drain` in cluster version 1. It is forgotten if the member is superseded.
    Drain(NodeId),
    /// Forgets a member that is not active and has neither a replica nor a vote. Its directory is refused from then on.
    Remove(NodeId),
    /// Makes the node a stand-in with a new generation, unless it has a replica of any kind.
    StandIn { shard: ShardId, node: NodeId },
    /// Turns a replica into a stand-in, which keeps all of its files. Fails with `STALE_HOLDERS` if too few complete
    /// replicas would be left, or while those lack a segment that they could fetch.
    Retire { shard: ShardId, replica: Replica },
    /// Withdraws the shard's cuts, since it cannot be split for now.
    Uncut(ShardId),
    /// A member says whether it has room for more segments.
    SetFull(NodeId, bool),
    /// Gives up a replica's files. Fails with `STALE_HOLDERS` unless every segment has three other holders (or one on every
    /// active member), or for a replica that is not complete, while any segment `needs` it. Older snapshots still read the
    /// replica, so its files stay until the GC watermark has passed.
    Release { shard: ShardId, replica: Replica },
}

pub fn name_taken(name: &FullName) -> Error {
    Error::new(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}

pub fn schema_taken(name: &str) -> Error {
    Error::new(SqlState::DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists"))
}

pub fn no_such_schema(name: &str) -> Error {
    Error::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
}

pub fn no_such_view(name: &FullName) -> Error {
    Error::new(SqlState::UNDEFINED_TABLE, format!("view \"{name}\" does not exist"))
}

pub fn table_dropped() -> Error {
    Error::new(SqlState::UNDEFINED_TABLE, "the table was dropped by another statement")
}

pub fn concurrent_update() -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
        .with_hint("Nothing was written. Try again.")
}

pub(crate) fn conflict(message: &str) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Nothing was written. Try again.")
}

/// The writer found it on its snapshot, or it would not have asked to drop it.
pub(crate) fn dropped_meanwhile(kind: &str, name: impl std::fmt::Display) -> Error {
    conflict(&format!("{kind} \"{name}\" was dropped or replaced by another statement"))
}
