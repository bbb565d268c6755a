//! Under EXPLAIN ANALYZE, each node tells when it finished each part of a stage. The coordinator ranks them.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use model::{
    ClusterVersion, ExchangeId, NodeId,
    finish::{Finish, Lap},
    plan::{Operator, Plan, Stage},
};

use crate::{local_run::LocalRun, meter::Meter};

/// By `Finish::exchange`.
pub type Laps = BTreeMap<u32, Vec<Lap>>;

pub struct Stopwatch {
    me: NodeId,
    started: Instant,
    run: Arc<LocalRun>,
    /// Each exchange, with the meters of the fragment that sends to it.
    senders: Vec<(ExchangeId, Vec<Arc<Meter>>)>,
}

impl Stopwatch {
    /// None unless the times are wanted, and all nodes can read them.
    pub fn start(run: &Arc<LocalRun>, stage: &Stage) -> Option<Self> {
        let participant = &run.participant;
        if !participant.terms.explain || participant.snapshot.cluster_version() < ClusterVersion::V8 {
            return None;
        }
        let operators = stage.operators();
        let meter_of = BTreeMap::from_iter(operators.iter().map(|&plan| std::ptr::from_ref(plan)).zip(&run.meters));
        let sender = |plan: &&Plan| {
            let Operator::Exchange(exchange) = &plan.operator else { return None };
            let mut meters = Vec::new();
            plan.inputs[0].walk_fragment(&mut |plan| meters.push(meter_of[&std::ptr::from_ref(plan)].clone()));
            Some((exchange.id, meters))
        };
        let senders = operators.iter().filter_map(sender).collect();
        Some(Self { me: participant.me(), started: Instant::now(), run: run.clone(), senders })
    }

    pub fn sent(&self, exchange: ExchangeId, laps: &mut Laps) {
        if let Some(((_, meters), number)) = self.senders.iter().zip(1..).find(|((id, _), _)| *id == exchange) {
            laps.entry(number).or_default().push(self.lap(meters));
        }
    }

    pub fn done(&self, laps: &mut Laps) {
        let mut lap = self.lap(&self.run.meters);
        lap.cpu_micros += self.run.sink_cpu.used().as_micros() as u64;
        laps.entry(0).or_default().push(lap);
    }

    fn lap(&self, meters: &[Arc<Meter>]) -> Lap {
        Lap {
            node: self.me,
            micros: self.started.elapsed().as_micros() as u64,
            rows: meters.iter().map(|meter| meter.reading().rows).sum(),
            cpu_micros: meters.iter().map(|meter| meter.cpu.used().as_micros() as u64).sum(),
        }
    }
}

/// From the bottom of the plan to its top, which is about the order in which they end.
pub fn finishes(laps: Laps) -> Vec<Finish> {
    laps.into_iter().rev().filter_map(|(exchange, laps)| Finish::of(exchange, laps)).collect()
}
