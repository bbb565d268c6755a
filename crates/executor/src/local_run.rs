use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Instant,
};

use memory::{CpuMeter, Spooled};
use model::{
    Batches, ExchangeId, HeldId, NodeId,
    plan::{Nodes, Sink},
};
use parking_lot::Mutex;

use crate::{
    Answer,
    alarm::Alarms,
    message::Orders,
    meter::{self, Meter, Usage},
    participant::Participant,
};

/// An attempt that has ended may keep this much for another second.
const LITTLE_BYTES: usize = 128 << 10;

/// What one node keeps for one run of a stage.
///
/// The tasks of a stopped run may go on for a moment, beside those of the next. So they put their results only here,
/// where no later run looks, and a held result passes to the `Participant` once all of this node's fragments have ended.
pub struct LocalRun {
    pub participant: Arc<Participant>,
    /// One for each of `Stage::operators`.
    pub meters: Vec<Arc<Meter>>,
    pub alarms: Arc<Alarms>,
    pub sink_cpu: CpuMeter,
    pub held: Mutex<HashMap<HeldId, Arc<Spooled>>>,
    /// Only on the coordinator: the rows from the client, and those for it.
    pub input: Mutex<Option<Batches>>,
    pub answer: Mutex<Option<Answer>>,
    exchanges: Vec<ExchangeId>,
    /// The held results that the stage makes, and the earlier ones that its orders say to drop.
    made: Vec<HeldId>,
    superseded: Vec<HeldId>,
    spilled_before: u64,
    /// What the inputs of fetches have used, and on which other nodes.
    fetched: Mutex<(Usage, BTreeSet<NodeId>)>,
}

impl LocalRun {
    pub fn new(participant: Arc<Participant>, orders: &Orders, input: Option<Batches>) -> Arc<Self> {
        crate::load::tell(&participant, orders.tree.root);
        let (stage, started) = (&orders.stage, Instant::now());
        let made =
            stage.jobs.iter().filter_map(|job| if let Sink::Hold(hold) = &job.sink { Some(hold.id) } else { None });
        let superseded = orders.held.iter().filter(|(_, nodes)| *nodes == Nodes::Listed(Vec::new()));
        let meters = Vec::from_iter(stage.operators().iter().map(|_| Meter::new(started)));
        Arc::new(Self {
            alarms: Alarms::set(&orders.alarms, &meters),
            meters,
            sink_cpu: CpuMeter::default(),
            held: Mutex::default(),
            input: Mutex::new(input),
            answer: Mutex::default(),
            exchanges: stage.exchanges().iter().map(|(exchange, _)| exchange.id).collect(),
            made: made.collect(),
            superseded: superseded.map(|&(id, _)| id).collect(),
            spilled_before: participant.account.spilled_bytes(),
            fetched: Mutex::default(),
            participant,
        })
    }

    pub fn free_superseded(&self) {
        self.participant.held.lock().retain(|id, _| !self.superseded.contains(id));
    }

    /// Lets later stages read what this run has held.
    pub fn publish(&self) {
        self.participant.held.lock().extend(self.held.lock().drain());
    }

    pub fn keeps_much(&self) -> bool {
        let held_bytes: u64 = self.participant.held.lock().values().map(|held| held.bytes()).sum();
        held_bytes as usize + self.participant.account.used_bytes() > LITTLE_BYTES
    }

    /// Undoes the run on this node, even if its part has ended. Nothing may call `publish` afterwards.
    pub fn discard(&self) {
        self.exchanges.iter().for_each(|&exchange| self.participant.exchanges.abandon(exchange));
        self.participant.held.lock().retain(|id, _| !self.made.contains(id));
        // The fragments may never have started, and no later orders will name these again.
        self.free_superseded();
    }

    pub fn add_fetched(&self, node: NodeId, usage: Usage) {
        let (mut fetched, is_other) = (self.fetched.lock(), node != self.participant.me());
        // This node's account has counted what was spilled here.
        fetched.0.merge(Usage { spilled_bytes: if is_other { usage.spilled_bytes } else { 0 }, ..usage });
        fetched.1.extend(is_other.then_some(node));
    }

    pub fn called_nodes(&self) -> usize {
        self.fetched.lock().1.len()
    }

    /// So far, on this node and for its fetches.
    pub fn usage(&self) -> Usage {
        let Participant { exchanges, account, terms, .. } = &*self.participant;
        let received = self.exchanges.iter().map(|&id| (id, exchanges.received_bytes(id)));
        let explained = self.meters.iter().filter(|_| terms.explain);
        let slowest =
            |(at, meter): (usize, &Arc<Meter>)| Some((at, meter.slowest(self.participant.me(), terms.explain)?));
        let mut usage = self.fetched.lock().0.clone();
        usage.merge(Usage {
            totals: self.meters.iter().map(|meter| meter.totals()).collect(),
            extremes: explained.map(|meter| meter.extremes(self.participant.me())).collect(),
            slowest: self.meters.iter().enumerate().filter_map(slowest).collect(),
            sink_cpu_ticks: meter::ticks(&self.sink_cpu),
            exchange_bytes: received.filter(|&(_, bytes)| bytes > 0).collect(),
            control_bytes: 0,
            spilled_bytes: account.spilled_bytes() - self.spilled_before,
        });
        usage
    }
}
