//! What nodes are told to run, and what they report.
//!
//! A query runs as a series of stages. A stage's plans are cut at their exchanges into fragments, and each
//! fragment runs once on each of its nodes: the senders of the exchange above it, or the nodes of its job.

use std::{sync::Arc, time::Duration};

use itertools::Either;
use serde::{Deserialize, Serialize};

use crate::{
    AggregateCall, Assignment, Column, ColumnStats, ExchangeId, Expr, HeldId, NodeId, RunId, SortKey, SplitId, TableId,
    Value, Version,
    files::{Export, FileSet},
    finish::Finish,
    kept::{Frames, Kept, LayerId},
    logical::{JoinKind, Series, Unnest, Window},
};

/// The root of a broadcast sorts up to this much of its rows together, which the planner's prices rely on.
pub const MERGED_BROADCAST_BYTES: usize = 12 << 20;

/// Jobs that run side by side. A stage starts when the one before it has ended on every node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    pub jobs: Vec<Job>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub plan: Plan,
    pub nodes: Nodes,
    pub sink: Sink,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sink {
    /// The rows stay where they are, for later stages, and are measured.
    Hold(Hold),
    /// The rows are the answer, in the order in which they arrive. Only on the coordinator.
    Answer,
    /// The rows, with all of the table's columns in order, become segments. Rows of a hashed table must be on their
    /// shard's owner; rows of a replicated table must be on one node. With three more columns each is a change: the
    /// `RowId` to delete, or NULLs, and whether to add the row. That is NULL if another change adds the row's successor.
    Write,
    /// The rows, with all of a table's columns in order, are summed up as its statistics.
    Analyze,
    /// The rows become files, which have no names until the statement ends. Rows for one file must be on one node.
    Files(Arc<Export>),
    /// The rows come from `Operator::Frames`, and their frames are stored. It came with `ClusterVersion::V7`.
    Keep(LayerId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    pub id: HeldId,
    /// The columns whose distinct values, range and frequent values are wanted. Each costs bytes in every report.
    pub sketched: Vec<Column>,
    /// A result of at most this many rows, unless they are very wide, also comes back with its measurement.
    pub inline_rows: u32,
    /// A node that has this much stops, and the result is measured as incomplete.
    pub cap_bytes: Option<u64>,
    /// The job reads only some of its shards. Its rows are measured, and then forgotten.
    pub is_sample: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Nodes {
    /// Every node that owns a shard.
    Owners,
    /// In order, each once.
    Listed(Vec<NodeId>),
}

impl Nodes {
    pub fn resolve<'a>(&'a self, assignment: &'a Assignment) -> &'a [NodeId] {
        match self {
            Self::Owners => assignment.owners(),
            Self::Listed(nodes) => nodes,
        }
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub operator: Operator,
    pub inputs: Vec<Plan>,
    /// What it delivers, in order: any choice of the columns that the operator has or makes. There may be none, and
    /// one may appear twice.
    #[serde(deserialize_with = "crate::interrupt::decoded")]
    pub columns: Vec<Column>,
}

impl Plan {
    /// Whether it is a point plan.
    pub fn has_fetch(&self) -> bool {
        let mut has_fetch = false;
        self.walk(&mut |plan| has_fetch |= matches!(plan.operator, Operator::Fetch(_)));
        has_fetch
    }

    /// Every node recurses over a plan to decode and to run it. This allows four operators for each of a query's levels.
    pub const MAX_DEPTH: usize = 1200;

    pub fn depth(&self) -> usize {
        crate::interrupt::poll();
        1 + self.inputs.iter().map(Self::depth).max().unwrap_or(0)
    }
}

impl Clone for Plan {
    fn clone(&self) -> Self {
        // The inputs come first, so that no deep plan grows all the way down without a poll.
        let inputs = self.inputs.clone();
        crate::interrupt::poll();
        Self { operator: self.operator.clone(), inputs, columns: self.columns.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operator {
    Scan(Scan),
    /// This node's part of a held result, which is empty if the job that made it ran elsewhere. `positions` says where
    /// each delivered column is in it.
    Held {
        id: HeldId,
        positions: Vec<usize>,
    },
    /// All of these rows on every node of the fragment, with the delivered columns in order.
    Values(Vec<Vec<Value>>),
    /// The whole series on every node of the fragment.
    Series(Series),
    /// The client's COPY rows, with the delivered columns in order. Only on the coordinator.
    Input,
    /// Delivers exactly the columns of its input.
    Exchange(Exchange),
    /// Delivers exactly the columns of its input, which has no exchange. Only on the coordinator.
    Fetch(Fetch),
    /// Keeps the order of its input.
    Filter(Expr),
    /// Keeps the order of its input. With no expressions it only chooses columns.
    Map(Vec<(Column, Expr)>),
    /// Adds a bigint column with the id of the node that runs it, for `Route::ToNode`.
    Stamp(Column),
    /// Its inputs are the left and the right side.
    Join(Join),
    Aggregate(Aggregation),
    /// Sorts its input itself.
    Window(Window),
    /// Delivers in order. With a `count` it keeps only the first rows.
    Sort {
        order: Vec<SortKey>,
        count: Option<u64>,
    },
    /// Keeps the order of its input.
    Limit {
        offset: u64,
        count: Option<u64>,
    },
    /// Every input has the delivered columns' types, in order.
    Union,
    /// Keeps the order of its input.
    Unnest(Unnest),
    TopOfEach(TopOfEach),
    /// Exactly one row of each partition, and none that another comes strictly before. The partition has a column, the
    /// count is one, and the order may be empty. This and the next three came with `ClusterVersion::V6`.
    FirstOfEach(TopOfEach),
    /// Its inputs are the rows, and the bounds, which have the columns of the order.
    Ranges(Ranges),
    /// Delivers a row for each batch of its input: a bigint that rises with the node's id and then with each batch, and the
    /// batch as a frame, in a bytea.
    Pack,
    /// The rows in the frames that are its input's only column, in order.
    Unpack,
    /// As `Stamp`, but with the position of the shard that the row was read from. Its input is a scan.
    /// This and the next came with `ClusterVersion::V7`.
    ShardStamp(Column),
    Frames(Frames),
}

/// Adds a bigint column with the node of each row's range, for `Route::ToRange`. A row that comes after `n` of the bounds
/// gets the node at position `n`, or the last. So rows that tie get the same node, and a later row never gets an earlier one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ranges {
    /// Not empty.
    pub order: Vec<SortKey>,
    /// In order, and at least one.
    pub nodes: Vec<NodeId>,
    pub output: Column,
}

/// May drop any row that `count` others of its partition come strictly before. So it needs no partitioning.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopOfEach {
    pub partition: Vec<Column>,
    /// Not empty, except in `FirstOfEach`.
    pub order: Vec<SortKey>,
    pub count: u64,
}

impl Operator {
    /// If only rows with certain key hashes in the column `key` are wanted of it: the column in which only the same are
    /// wanted of its input at this position, provided that the input has that column.
    pub fn source_of_key(&self, input: usize, key: Column) -> Option<Column> {
        match self {
            Self::Filter(_) => Some(key),
            Self::Map(exprs) => exprs.iter().find(|it| it.0 == key).map_or(Some(key), |it| it.1.hashes_as()),
            Self::Aggregate(it) => it.keys.contains(&key).then_some(key),
            Self::Window(it) => it.partition.contains(&key).then_some(key),
            Self::FirstOfEach(it) => it.partition.contains(&key).then_some(key),
            Self::Join(it) => it.passes_keys_to(input).then_some(key),
            _ => None,
        }
    }
}

impl Join {
    /// Whether dropping rows of this input only drops the results that have them. Elsewhere it would leave others unmatched.
    pub fn passes_keys_to(&self, input: usize) -> bool {
        if input == 0 { self.kind != JoinKind::Full } else { self.kind == JoinKind::Inner && self.nearest.is_none() }
    }
}

/// The rows in this node's splits of a source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    pub source: Source,
    /// The position in the source of each column that is delivered or that the filter reads.
    pub columns: Vec<(usize, Column)>,
    /// Only rows for which this is true are delivered.
    pub filter: Expr,
    /// If given, no other split can hold a row that matters.
    pub splits: Option<Vec<SplitId>>,
}

/// What a scan reads. ARCHITECTURE.md says how to add a source.
///
/// A source is divided into *splits*. Each row is in exactly one, and each split has one node that answers for it. Both
/// follow from this value and the attempt's `Assignment` alone. So all nodes agree on them without a message, and a
/// stage is proved complete by counting the splits that were read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// A table at the attempt's version. Its splits are the shards. A replicated table is the exception to the rule
    /// above: each node that scans it delivers all of its rows, and the planner knows that.
    Table(TableId),
    /// Files outside the cluster. A small file is one split, and a large one several.
    Files(Arc<FileSet>),
    /// Some rows of a table at another version. They have the splits that their keys have at the attempt's version.
    Changes(TableId, Changes),
    /// A narrow table, which is read as a replicated one is: each node that scans it delivers all of its rows.
    Whole(TableId),
    /// What an earlier step of a long statement has kept. Its splits are the shards. It came with `ClusterVersion::V7`.
    Kept(Box<Kept>),
}

/// Committed rows that a table has at one of two versions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    pub after: Version,
    pub through: Version,
    pub rows: ChangedRows,
    /// How many they are at most, if that is known. It decides only costs.
    pub most_rows: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChangedRows {
    /// Those that only the later version has.
    Added,
    /// Those that only the earlier version has.
    Deleted,
    /// All of the earlier version, with which the changes of other tables are joined.
    Earlier,
    /// The live rows that the statement's own transaction has added, from this one on. The versions do not matter.
    Own(crate::RowId),
}

impl Source {
    /// Every split, with the node that answers for it.
    pub fn splits(&self, assignment: &Assignment) -> impl ExactSizeIterator<Item = (SplitId, NodeId)> {
        match self {
            Self::Table(_) | Self::Changes(..) | Self::Whole(_) | Self::Kept(_) => {
                Either::Left(assignment.shards().iter().map(|&(shard, owner)| (shard.into(), owner)))
            }
            Self::Files(files) => {
                Either::Right(files.readers(assignment).enumerate().map(|(at, node)| (SplitId(at as u32), node)))
            }
        }
    }
}

impl Scan {
    /// The splits that `nodes`, which are in order, read between them.
    pub fn splits_of(&self, nodes: &[NodeId], assignment: &Assignment) -> Vec<SplitId> {
        let theirs = self.source.splits(assignment).filter(|(_, node)| nodes.binary_search(node).is_ok());
        let is_read = |split: &SplitId| self.splits.as_ref().is_none_or(|only| only.contains(split));
        theirs.map(|(split, _)| split).filter(is_read).collect()
    }

    /// The part of the source's splits that is read, from 0 to 1.
    pub fn share_read(&self, assignment: &Assignment) -> f64 {
        self.splits.as_ref().map_or(1.0, |only| only.len() as f64 / self.source.splits(assignment).len() as f64)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exchange {
    pub id: ExchangeId,
    pub route: Route,
    pub exceptions: Exceptions,
    pub senders: Nodes,
    /// The nodes of the fragment that reads it.
    pub receivers: Nodes,
}

/// Runs its input on replicas of some shards, and brings the rows here. If a join above has few keys, it reads only
/// their shards, and tells the scans there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetch {
    /// Its bytes are counted under this.
    pub id: ExchangeId,
    /// If given, no other shard gives a row. They are in order.
    pub splits: Option<Vec<SplitId>>,
    /// For each part of the key that tells a row's shard: the columns that hash as it, unless they are NULL.
    pub key: Vec<Vec<Column>>,
    /// With more rows than take this much memory, it fails with `TOO_MUCH_TO_FETCH`.
    pub most_bytes: u32,
    /// There is so little to do that one worker on each of as few nodes as possible does it best.
    pub is_light: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Route {
    /// To the only receiver.
    Gather,
    /// To every receiver.
    Broadcast,
    /// To the owner of the shard that holds the key's hash. A row whose owner is no receiver is dropped.
    ToShards(Vec<Column>),
    /// To the receiver at `range_of(hash, receivers)`.
    Spread(Vec<Column>),
    /// To the node whose id is in this column. A row whose node is no receiver is dropped.
    ToNode(Column),
    /// To the node in this column, which the `Ranges` below has made. It came with `ClusterVersion::V6`.
    ToRange(Column),
}

/// The rows that do not go where their key hashes to. A row that *stays* goes to its sender, or, if that is no
/// receiver, to any one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exceptions {
    /// Rows with a NULL in their key stay.
    pub nulls_stay: bool,
    pub hot: Hot,
    /// For a broadcast or a gather of a scan with filters and maps: a receiver that has a replica of a shard computes
    /// that shard's rows itself, and is not sent them.
    pub holders_read: bool,
    pub hop: Hop,
}

/// A wide shuffle may take two hops through a grid, in which far fewer pairs of nodes talk. Its receivers are taken in
/// groups of `width`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Hop {
    #[default]
    Only,
    /// A row goes to some node in the group of its receiver. So the result is not partitioned.
    First { width: u16 },
    /// Rows go where they always do, and come from few senders.
    Second { width: u16 },
}

impl Hop {
    /// Where a sender sends the rows of the receiver at `home`. All three are positions.
    pub fn next_node(self, sender: usize, home: usize, receivers: usize) -> usize {
        let Self::First { width } = self else { return home };
        let group_start = home - home % usize::from(width);
        group_start + sender % usize::from(width).min(receivers - group_start)
    }

    /// About how many of the senders send to one receiver.
    pub fn senders_each(self, senders: usize) -> usize {
        match self {
            Self::Only => senders,
            Self::First { width } => senders.div_ceil(width.into()),
            Self::Second { width } => width.into(),
        }
    }
}

/// The hashes of hot keys, in order, and what becomes of their rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Hot {
    #[default]
    None,
    /// But at least one row with each key goes where it hashes to.
    Stay(Vec<u64>),
    /// They go to every receiver. An outer join pads them only where they hash to.
    Copied(Vec<u64>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    /// The side that goes into the hash table. Either is legal for every kind.
    pub build: Side,
    pub keys: Vec<JoinKey>,
    /// What else must be true for a pair to match. If it has no `expression::access_paths`, every pair of rows with equal
    /// keys is tried.
    pub residual: Expr,
    pub nearest: Option<Nearest>,
}

/// Of each left row's matches, only the first `count` in the order of a right column are needed. The join may deliver
/// any of the others too.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Nearest {
    pub order: SortKey,
    pub count: u64,
    /// Those that tie with the last are needed too.
    pub with_ties: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Left,
    Right,
}

/// Two columns with the same Arrow form.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinKey {
    pub left: Column,
    pub right: Column,
    pub nulls_match: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregation {
    pub keys: Vec<Column>,
    pub calls: Vec<AggregateCall>,
    /// A later aggregation merges the results, so a group may be delivered in several parts, and no input gives no
    /// rows even without keys.
    pub partial: bool,
}

impl Plan {
    /// Calls `visit` with this plan and then all below it, inputs in order. Profiles number operators in this order.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        visit(self);
        self.inputs.iter().for_each(|input| input.walk(visit));
    }

    /// As `walk`, but it does not go below exchanges and fetches.
    pub fn walk_fragment<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        visit(self);
        if !matches!(self.operator, Operator::Exchange(_) | Operator::Fetch(_)) {
            self.inputs.iter().for_each(|input| input.walk_fragment(visit));
        }
    }
}

impl Stage {
    /// Every operator, in the order in which a profile numbers them.
    pub fn operators(&self) -> Vec<&Plan> {
        let mut operators = Vec::new();
        self.jobs.iter().for_each(|job| job.plan.walk(&mut |plan| operators.push(plan)));
        operators
    }

    /// Every operator, in no promised order.
    pub fn operators_mut(&mut self) -> impl Iterator<Item = &mut Operator> {
        let mut unvisited: Vec<_> = self.jobs.iter_mut().map(|job| &mut job.plan).collect();
        std::iter::from_fn(move || {
            let plan = unvisited.pop()?;
            unvisited.extend(&mut plan.inputs);
            Some(&mut plan.operator)
        })
    }

    /// Each exchange, with the fragment that sends to it.
    pub fn exchanges(&self) -> Vec<(&Exchange, &Plan)> {
        let exchanges = self.operators().into_iter().filter_map(|plan| match &plan.operator {
            Operator::Exchange(exchange) => Some((exchange, &plan.inputs[0])),
            _ => None,
        });
        exchanges.collect()
    }

    /// The top operator of each fragment, with the nodes that run it.
    pub fn fragments(&self) -> impl Iterator<Item = (&Plan, &Nodes)> {
        let senders = self.exchanges().into_iter().map(|(exchange, input)| (input, &exchange.senders));
        self.jobs.iter().map(|job| (&job.plan, &job.nodes)).chain(senders)
    }
}

/// What a held result turned out to be.
#[derive(Clone, Debug, PartialEq)]
pub struct Measurement {
    pub id: HeldId,
    /// If not, a node reached the cap: the figures are lower bounds, and the result must not be read.
    pub complete: bool,
    pub rows: u64,
    pub memory_bytes: u64,
    /// What sending all of it once would take.
    pub wire_bytes: u64,
    pub busiest_node_rows: u64,
    /// One for each of `Hold::sketched`.
    pub sketched: Vec<ColumnStats>,
    /// All of its rows, if it is small enough.
    pub inline: Option<Vec<Vec<Value>>>,
}

/// What one run of a stage did. If the run was stopped, its figures are lower bounds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Profile {
    pub run: RunId,
    /// How many took part.
    pub nodes: usize,
    /// One for each operator, job after job, in the order of `Plan::walk`.
    pub operators: Vec<OperatorProfile>,
    /// What the jobs' sinks used, on all nodes together.
    pub sink_cpu: Duration,
    /// Plans and reports.
    pub control_bytes: u64,
    pub spilled_bytes: u64,
    pub elapsed: Duration,
    /// Only under EXPLAIN ANALYZE, and only of runs that finished.
    pub finishes: Vec<Finish>,
}

impl Profile {
    /// Rows, plans and reports.
    pub fn wire_bytes(&self) -> u64 {
        self.control_bytes + self.operators.iter().map(|operator| operator.wire_bytes).sum::<u64>()
    }

    /// Of operators and sinks. Planning, and the sockets between nodes, are not in it.
    pub fn cpu(&self) -> Duration {
        self.sink_cpu + self.operators.iter().map(|operator| operator.cpu).sum()
    }
}

/// `busiest` and `micros` are reported only under EXPLAIN ANALYZE.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct OperatorProfile {
    /// Delivered, on all nodes together.
    pub rows: u64,
    /// Without that of its inputs, on all nodes together. For an exchange: at both ends.
    pub cpu: Duration,
    /// The node that delivered the most rows, and how many.
    pub busiest: (NodeId, u64),
    /// The node on which it used the most CPU, and how much. Outside EXPLAIN ANALYZE, none if it was quick on all.
    pub slowest: Option<(NodeId, Duration)>,
    /// For an exchange: bytes that crossed from one node to another.
    pub wire_bytes: u64,
    /// The longest that a node took from the start of the stage to the operator's last row.
    pub micros: u64,
}
