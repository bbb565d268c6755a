//! What passes between a parent and a child in a stage's tree.
//!
//! Each run opens one channel to each child, and the channels stay open until the attempt ends. A node forgets the
//! attempt when its last one closes, so success, failure, a cancel and a dead coordinator all clean up the same way.
//! A node that keeps little hears of that with the next message that it gets anyway.

use std::cell::RefCell;

use bytes::Bytes;
use catalog::{Change, Class, HistoryMark, IntentId};
use exchange::{CountingTree, Deliveries, Sent};
use model::{
    AttemptId, Error, ExchangeId, HeldId, NodeId, Result, RunId, Table, Version,
    alarm::{Alarm, Reading},
    plan::{Nodes, Stage},
};
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::{Owners, alarm::Overrun, laps::Laps, meter::Usage, report::Report, straggler::Pace};

/// A stage with a huge list of values or keys fits, and garbage cannot make us allocate more.
const MAX_ORDERS_BYTES: usize = 64 << 20;

thread_local! {
    /// Setting zstd up asks the processor for its features, and a virtual machine must ask its host. Each holds under 1 MiB.
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(1).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Serialize, Deserialize)]
pub enum Down {
    /// The first message. `orders` is packed once, by the coordinator. `below` are the nodes to pass it on to.
    Start { orders: Bytes, class: Class, below: Vec<NodeId> },
    /// All senders are done, and sent this many rows to the child and to each node below it, in the order of `below`.
    /// Those that were piggybacked come with it.
    Expect { exchange: ExchangeId, rows: Vec<u64>, deliveries: Deliveries },
    /// The last message. The run is to be discarded, also by nodes that are done with it. The attempt goes on.
    Stop,
    /// Asks for `Readings`, since this operator has overrun on some node. Nodes that are done answer too.
    Poll { operator: u32 },
    /// Asks for the child's own `Pace`, if it has one.
    Pace,
}

/// Each speaks for the child and all nodes below it.
#[derive(Serialize, Deserialize)]
pub enum Up {
    Sent(ExchangeId, Sent),
    Done(Box<Report>),
    /// It can follow `Done`, because rows that were sent can still be lost.
    Failed(Error),
    /// The answer to `Stop`. It counts all that the run used, again if `Done` came before it.
    Stopped(Box<Usage>),
    Overrun(Overrun),
    /// One for each of `Stage::operators`.
    Readings(Vec<Reading>),
    /// One node finds itself slow.
    Slow(Pace),
    /// Of the child alone.
    Pace(Pace),
    /// How a `Done` travels whose report has laps. It came with `ClusterVersion::V8`.
    Timed(Box<Report>, Laps),
}

impl Up {
    pub fn encode(self) -> Bytes {
        match self {
            Self::Done(mut report) if !report.laps.is_empty() => {
                let laps = std::mem::take(&mut report.laps);
                model::encode(&Self::Timed(report, laps))
            }
            other => model::encode(&other),
        }
    }
}

/// What holds for all stages of an attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terms {
    pub id: AttemptId,
    pub version: Version,
    /// The coordinator's, in which `version` is meant.
    pub history: HistoryMark,
    /// What the transaction has done so far, and sees on top of `version`.
    pub uncommitted: Vec<Change>,
    /// Nodes that own no shard in this attempt.
    pub avoided: Vec<NodeId>,
    pub owners: Owners,
    /// Replicas that were made after `version`, for shards whose replicas of that time are all out of reach.
    pub later_replicas: Vec<(model::ShardId, model::Replica)>,
    pub class: Class,
    /// Where a `Sink::Write` puts its rows.
    pub write: Option<(Table, IntentId)>,
    /// How much of those all nodes together may send back to the coordinator, instead of writing files.
    pub inline_bytes: usize,
    /// Whether reports also name each operator's busiest node and the time of its last row.
    pub explain: bool,
    /// What the session allows it on each node, if that is less than its share.
    pub memory_kib: Option<u32>,
    /// Whose share of each node it uses. A short statement has none, and goes first.
    pub tenant: Option<model::Tenant>,
    /// What the statement's deadline has left, for a node that must first catch up with `version`.
    pub seconds_left: u8,
}

#[derive(Serialize, Deserialize)]
pub struct Orders {
    pub terms: Terms,
    pub run: RunId,
    pub tree: CountingTree,
    pub stage: Stage,
    pub alarms: Vec<Alarm>,
    /// Where each held result that the stage reads was made, so that a node that lost its part cannot take it for empty.
    /// One that is listed with no nodes is to be dropped.
    pub held: Vec<(HeldId, Nodes)>,
}

impl Orders {
    pub fn pack(&self) -> Result<Bytes> {
        let plain = model::encode(self);
        if plain.len() > MAX_ORDERS_BYTES {
            return Err(Error::new(model::SqlState::STATEMENT_TOO_COMPLEX, "the plan is too large to send"));
        }
        Ok(COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(&plain))?.into())
    }

    pub fn unpack(packed: &[u8]) -> Result<Self> {
        let most_bytes = Self::unpacked_bytes(packed).min(MAX_ORDERS_BYTES);
        model::decode(&DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(packed, most_bytes))?)
    }

    pub fn unpacked_bytes(packed: &[u8]) -> usize {
        zstd::zstd_safe::get_frame_content_size(packed).ok().flatten().unwrap_or(0) as usize
    }
}
