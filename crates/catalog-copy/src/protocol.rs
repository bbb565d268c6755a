//! What nodes ask of the catalog.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use catalog_state::{
    IntentId, SegmentId, Wanted,
    segment::ManifestId,
    state::{Command, Intents, feed::Position},
};
use health::{Bulletin, Evidence, Verdict};
use model::{ClusterVersion, Error, NodeId, Result, TableId, Version};
use serde::{Deserialize, Serialize};
use transport::Service;

use crate::{HistoryMark, expiry::Moment};

/// A longer request is announced by an empty message, and not read until it has a permit. Shorter ones pass it.
pub const SMALL_REQUEST_BYTES: usize = 64 << 10;

/// Every request may be sent twice. At worst that wastes an id.
#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    /// To the leader, for `Pinned`. It is the one call that a short query makes. Statements that begin together
    /// share it, and each wants a ticket on loan. The node still uses `loans_in_use` of its earlier ones.
    Pin { statements: usize, loans_in_use: usize },
    /// To the leader, for the command's outcome.
    Propose(Command),
    /// To the leader.
    Renew { oldest_pin: Option<Version>, intents: Vec<IntentId> },
    /// To the leader, for the latest incarnation of the sender's node.
    LatestIncarnation,
    /// To the leader, for `Writes`.
    Writes,
    /// To the leader, which judges the nodes' health.
    Evidence(Vec<Evidence>),
    /// From the leader to every node.
    Bulletin(Bulletin),
    /// To any node, for the readings of its probes.
    Vitals,
    /// To any voter, for an `Update` that reaches at least `through`, and the `HistoryMark` of its version.
    Pull { position: Position, through: Version },
    /// To any voter, for a page of them.
    Segments { version: Version, manifest: ManifestId, table: TableId, after: Option<SegmentId> },
    /// To any voter, for the `Progress` of all moves at this version or a later one.
    Progress(Version),
    /// To any voter that has reached `through`, for the deletion vectors committed since `after`.
    Deletions { after: Version, through: Version },
    /// To any node: the sender's version and address, for the receiver's and its `HistoryMark`. Whichever is behind then pulls.
    Compare(Version, SocketAddr),
    /// To any node, for the time that it takes to fetch `Ballast` from this one.
    TimeLink(NodeId),
    /// To any node, for bytes that mean nothing.
    Ballast,
    /// To any voter that has reached the version, for the table's newest statistics.
    Statistics { version: Version, table: TableId },
    /// To any voter, for the `Replication` at this version or a later one, if these nodes are down.
    Replication { version: Version, down: Vec<NodeId> },
    /// To the leader, for whether its history has this version.
    Contains(HistoryMark),
    /// Any request to a voter, from a node that has seen this version. A voter with another history does not answer it.
    After(HistoryMark, Box<Request>),
    /// To the leader, which refuses it if the snapshot or the intent has been given up.
    CheckLeases { version: Version, intent: Option<IntentId> },
    /// To any voter, for a `Page` of inlined commits.
    Inlined(Wanted),
    /// To any voter that has reached `through`, for a `Page` of the table's log.
    Log { table: TableId, after: Version, through: Version },
    /// To every node: the sender is stopping, and still works for these statements. It needs `ClusterVersion::V7`.
    Leaving(Vec<model::QueryId>),
    /// As `Renew`, but it keeps no files for the versions between the pins. It needs `ClusterVersion::V7`.
    RenewEach { pins: Vec<Version>, intents: Vec<IntentId> },
    /// To the leader, for `Writes` and the `Readable` versions. It needs `ClusterVersion::V7`.
    WritesAndReadable,
    /// As `Pin`, for `Pinned` and an `Option<Update>`: the small commits since `position`, if they are few and nothing else
    /// has happened. It needs `ClusterVersion::V8`.
    PinAndPull { statements: usize, loans_in_use: usize, position: Position },
    /// To the leader, for when the table's newest state `Began`. It needs `ClusterVersion::V8`.
    Began { version: Version, table: TableId },
    /// From the leader to any voter, for its clock and its free space. It needs `ClusterVersion::V10`.
    Gauges,
    /// As `Propose`, but the leader answers with its `Clock` unless that is before the moment, which the client fills in
    /// for each call. It needs `ClusterVersion::V10`.
    ProposeBefore(Option<Moment>, Arc<Command>),
    /// From the leader to a standby, which answers once its disk has the log through this index. It needs `ClusterVersion::V10`.
    CopyThrough(u64),
    /// As `PinAndPull`, or as `Pin` if it has no position, and then for a list of `MachineLoad`. It needs `ClusterVersion::V10`.
    PinWithLoads { statements: usize, loans_in_use: usize, position: Option<Position> },
    /// From the leader to any node, for an `Option<CoreTimes>`. It needs `ClusterVersion::V10`.
    CoreTimes,
    /// From the leader to every node: these answer again. It needs `ClusterVersion::V10`.
    Returned(Vec<NodeId>),
}

/// From `ClusterVersion::V5` on, empty messages may come before the answer to a proposal. Each is a sign of progress.
#[derive(Serialize, Deserialize)]
pub enum Answer {
    Done(Bytes),
    Refused(Error),
    /// This node cannot answer. If it was a proposal, it may yet take effect.
    AskAnother {
        leader: Option<NodeId>,
    },
    /// From the leader: the sender has seen a version that the catalog does not have.
    OtherHistory,
    /// From the leader, which has not taken this call's proposal.
    Clock(Moment),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Pinned {
    pub mark: HistoryMark,
    pub verdicts: BTreeMap<NodeId, Verdict>,
    pub tickets_lent: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Writes {
    pub version: Version,
    pub gc_watermark: Version,
    pub intents: Intents,
}

impl Request {
    /// Renews these leases, as exactly as a cluster of this version can.
    pub fn renewal(pins: Vec<Version>, intents: Vec<IntentId>, version: ClusterVersion) -> Self {
        match version >= ClusterVersion::V7 {
            true => Self::RenewEach { pins, intents },
            false => Self::Renew { oldest_pin: pins.into_iter().min(), intents },
        }
    }

    /// Proposes a command that must not take effect once the sender has given up, as far as a cluster of this version can.
    pub fn proposal(command: Command, version: ClusterVersion) -> Self {
        match version >= ClusterVersion::V10 {
            true => Self::ProposeBefore(None, Arc::new(command)),
            false => Self::Propose(command),
        }
    }

    /// None unless this is a request that expires.
    pub(crate) fn expiring_at(&self, expiry: impl FnOnce() -> Option<Moment>) -> Option<Self> {
        match self {
            Self::After(seen, request) => Some(Self::After(*seen, Box::new(request.expiring_at(expiry)?))),
            Self::ProposeBefore(_, command) => Some(Self::ProposeBefore(expiry(), command.clone())),
            _ => None,
        }
    }

    pub fn postpone_expiry(&mut self, by: Duration) {
        match self {
            Self::After(_, request) => request.postpone_expiry(by),
            Self::ProposeBefore(Some(expiry), _) => expiry.since_start += by,
            _ => {}
        }
    }

    /// For a read that any voter can answer, the version that it must have reached.
    pub fn needed_version(&self) -> Option<Version> {
        match *self {
            Self::Pull { through, .. } | Self::Deletions { through, .. } | Self::Log { through, .. } => Some(through),
            Self::Inlined(wanted) => Some(wanted.seen_at),
            Self::Segments { version, .. }
            | Self::Statistics { version, .. }
            | Self::Progress(version)
            | Self::Replication { version, .. } => Some(version),
            Self::After(_, ref request) => request.needed_version(),
            _ => None,
        }
    }

    /// Whether an answer shows that the leader still has its majority.
    pub fn needs_majority(&self) -> bool {
        match self {
            Self::After(_, request) => request.needs_majority(),
            _ => matches!(
                self,
                Self::Pin { .. }
                    | Self::PinAndPull { .. }
                    | Self::PinWithLoads { .. }
                    | Self::Propose(_)
                    | Self::ProposeBefore(..)
                    | Self::Renew { .. }
                    | Self::RenewEach { .. }
                    | Self::LatestIncarnation
                    | Self::CheckLeases { .. }
            ),
        }
    }

    pub fn is_proposal(&self) -> bool {
        match self {
            Self::After(_, request) => request.is_proposal(),
            _ => matches!(self, Self::Propose(_) | Self::ProposeBefore(..)),
        }
    }

    /// Whether the answer takes time in proportion to the number of segments in the cluster.
    pub fn is_scan(&self) -> bool {
        match self {
            Self::After(_, request) => request.is_scan(),
            _ => matches!(self, Self::Progress(_) | Self::Replication { .. }),
        }
    }

    /// What is small and urgent takes the connection on which no data is ever queued.
    pub fn service(&self) -> Service {
        match self {
            Self::After(_, request) => request.service(),
            Self::Pin { .. }
            | Self::PinAndPull { .. }
            | Self::PinWithLoads { .. }
            | Self::CoreTimes
            | Self::Contains(_)
            | Self::CheckLeases { .. }
            | Self::Renew { .. }
            | Self::RenewEach { .. }
            | Self::LatestIncarnation
            | Self::Evidence(_)
            | Self::Bulletin(_)
            | Self::Returned(_)
            | Self::Leaving(_)
            | Self::Vitals
            | Self::Gauges
            | Self::CopyThrough(_)
            | Self::TimeLink(_)
            | Self::Compare(..) => Service::Heartbeat,
            Self::Propose(_)
            | Self::ProposeBefore(..)
            | Self::Writes
            | Self::WritesAndReadable
            | Self::Ballast
            | Self::Pull { .. }
            | Self::Segments { .. }
            | Self::Statistics { .. }
            | Self::Progress(_)
            | Self::Replication { .. }
            | Self::Inlined(_)
            | Self::Log { .. }
            | Self::Began { .. }
            | Self::Deletions { .. } => Service::Catalog,
        }
    }
}

impl Answer {
    pub fn done(value: &impl Serialize) -> Self {
        Self::Done(model::encode(value))
    }

    pub fn of(result: Result<impl Serialize>) -> Self {
        result.map_or_else(Self::Refused, |value| Self::done(&value))
    }
}
