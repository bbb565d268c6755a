//! Every operator's rows and CPU time are counted in every run, and summed on the way up the stage's tree.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    task::{Poll, ready},
    time::{Duration, Instant},
};

use futures::{Stream, StreamExt, stream};
use memory::CpuMeter;
use model::{
    ExchangeId, NodeId, Result, RunId,
    alarm::Reading,
    plan::{OperatorProfile, Profile},
};
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};
use shards::Groups;
use tokio::sync::Notify;

use crate::progress::Started;

/// Reports give CPU time in this unit, so that it takes one byte for a quick operator and two for most others.
const TICK_MICROS: u64 = 100;

/// Outside EXPLAIN ANALYZE, a node is named as an operator's slowest only from this many ticks, so that the reports of small
/// queries stay small.
const SLOW_TICKS: u64 = 100;

/// Counts what one operator does on this node.
pub struct Meter {
    pub cpu: CpuMeter,
    rows: AtomicU64,
    started: Instant,
    last_row_micros: AtomicU64,
    streams: AtomicU32,
    ended_streams: AtomicU32,
    /// The bell rings when the rows pass this.
    limit_rows: AtomicU64,
    bell: OnceLock<Arc<Notify>>,
    /// Weak, since meters outlive their stage and must not keep its files open.
    /// A partition-wise join has one for each of its turns.
    scans: Mutex<Vec<Weak<OnceLock<Arc<Groups>>>>>,
}

impl Meter {
    pub fn new(started: Instant) -> Arc<Self> {
        Arc::new(Self {
            cpu: CpuMeter::default(),
            rows: 0.into(),
            started,
            last_row_micros: 0.into(),
            streams: 0.into(),
            ended_streams: 0.into(),
            limit_rows: u64::MAX.into(),
            bell: OnceLock::new(),
            scans: Mutex::default(),
        })
    }

    pub fn follow_scan(&self, scan: Option<Started>) {
        self.scans.lock().extend(scan.as_ref().map(Arc::downgrade));
    }

    pub fn set_alarm(&self, rows: u64, bell: Arc<Notify>) {
        self.bell.get_or_init(|| bell);
        self.set_limit(rows);
    }

    pub fn set_limit(&self, rows: u64) {
        self.limit_rows.store(rows, Relaxed);
        // The workers may have passed it since the caller looked.
        if self.is_over_limit() {
            self.ring();
        }
    }

    pub fn limit(&self) -> u64 {
        self.limit_rows.load(Relaxed)
    }

    pub fn is_over_limit(&self) -> bool {
        self.rows.load(Relaxed) > self.limit()
    }

    fn ring(&self) {
        self.bell.get().inspect(|bell| bell.notify_one());
    }

    fn count(&self, rows: u64) {
        let before = self.rows.fetch_add(rows, Relaxed);
        if (before..before + rows).contains(&self.limit()) {
            self.ring();
        }
    }

    /// Meters one of the operator's streams.
    pub fn watch<T>(
        self: Arc<Self>,
        mut stream: impl Stream<Item = Result<T>> + Unpin,
        rows_in: fn(&T) -> Result<usize>,
    ) -> impl Stream<Item = Result<T>> {
        self.streams.fetch_add(1, Relaxed);
        stream::poll_fn(move |context| {
            let next = ready!(self.cpu.run(|| stream.poll_next_unpin(context)));
            match &next {
                Some(Ok(item)) => self.count(rows_in(item)? as u64),
                Some(Err(_)) => {}
                None => _ = self.ended_streams.fetch_add(1, Relaxed),
            }
            self.last_row_micros.fetch_max(self.started.elapsed().as_micros() as u64, Relaxed);
            Poll::Ready(next)
        })
    }

    pub fn totals(&self) -> Totals {
        Totals { rows: self.rows.load(Relaxed), cpu_ticks: ticks(&self.cpu) }
    }

    pub fn reading(&self) -> Reading {
        let (streams, scans) = (self.streams.load(Relaxed), self.scans.lock());
        let has_ended = streams > 0 && self.ended_streams.load(Relaxed) >= streams;
        let shares = scans.iter().filter_map(|scan| Some(scan.upgrade()?.get()?.share_taken()));
        let scanned = shares.sum::<f64>() / scans.len().max(1) as f64;
        Reading {
            rows: self.rows.load(Relaxed),
            nodes: (streams > 0).into(),
            ended_nodes: has_ended.into(),
            scanned_permille: (scanned * 1000.0).ceil() as u32,
        }
    }

    /// This node's bid for being the operator's slowest.
    pub fn slowest(&self, me: NodeId, is_explained: bool) -> Option<(u64, NodeId)> {
        Some((ticks(&self.cpu), me)).filter(|&(ticks, _)| ticks >= if is_explained { 1 } else { SLOW_TICKS })
    }

    pub fn extremes(&self, me: NodeId) -> Extremes {
        Extremes { busiest: (me, self.rows.load(Relaxed)), micros: self.last_row_micros.load(Relaxed) }
    }
}

/// What some nodes have used in a run, whether it finished or was stopped.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Usage {
    /// One for each of `Stage::operators`.
    #[serde(serialize_with = "pack", deserialize_with = "unpack")]
    pub totals: Vec<Totals>,
    /// The same, but empty unless `Terms::explain` is set.
    pub extremes: Vec<Extremes>,
    /// By the operator's position: the most ticks that it took on one node, and that node.
    pub slowest: BTreeMap<usize, (u64, NodeId)>,
    pub sink_cpu_ticks: u64,
    /// What each exchange's receivers got from other nodes.
    pub exchange_bytes: BTreeMap<ExchangeId, u64>,
    pub control_bytes: u64,
    pub spilled_bytes: u64,
}

/// An operator's figures that are summed over nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Totals {
    rows: u64,
    cpu_ticks: u64,
}

/// Those of which the largest node's count.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Extremes {
    busiest: (NodeId, u64),
    micros: u64,
}

impl Usage {
    pub fn merge(&mut self, other: Self) {
        for (ours, theirs) in paired(&mut self.totals, other.totals) {
            ours.rows += theirs.rows;
            ours.cpu_ticks += theirs.cpu_ticks;
        }
        for (ours, theirs) in paired(&mut self.extremes, other.extremes) {
            ours.busiest = std::cmp::max_by_key(ours.busiest, theirs.busiest, |&(_, rows)| rows);
            ours.micros = ours.micros.max(theirs.micros);
        }
        for (at, theirs) in other.slowest {
            self.slowest.entry(at).and_modify(|ours| *ours = theirs.max(*ours)).or_insert(theirs);
        }
        self.sink_cpu_ticks += other.sink_cpu_ticks;
        other.exchange_bytes.into_iter().for_each(|(id, bytes)| *self.exchange_bytes.entry(id).or_default() += bytes);
        self.control_bytes += other.control_bytes;
        self.spilled_bytes += other.spilled_bytes;
    }

    /// The same for a stage in which this many operators come before those that were counted.
    pub fn after(mut self, operators: usize) -> Self {
        self.totals.splice(0..0, vec![Totals::default(); operators]);
        self.slowest = self.slowest.into_iter().map(|(at, slowest)| (at + operators, slowest)).collect();
        if !self.extremes.is_empty() {
            self.extremes.splice(0..0, vec![Extremes::default(); operators]);
        }
        self
    }

    /// `exchanges` has an entry for each operator, with its id if it is an exchange.
    pub fn profile(&self, run: RunId, exchanges: &[Option<ExchangeId>], nodes: usize, elapsed: Duration) -> Profile {
        let cpu = |ticks| Duration::from_micros(ticks * TICK_MICROS);
        let operator = |(at, exchange): (usize, &Option<ExchangeId>)| {
            let Totals { rows, cpu_ticks } = self.totals.get(at).copied().unwrap_or_default();
            let Extremes { busiest, micros } = self.extremes.get(at).copied().unwrap_or_default();
            let wire_bytes = exchange.and_then(|id| self.exchange_bytes.get(&id)).copied().unwrap_or(0);
            let slowest = self.slowest.get(&at).map(|&(ticks, node)| (node, cpu(ticks)));
            OperatorProfile { rows, cpu: cpu(cpu_ticks), busiest, slowest, wire_bytes, micros }
        };
        Profile {
            run,
            nodes,
            operators: exchanges.iter().enumerate().map(operator).collect(),
            sink_cpu: cpu(self.sink_cpu_ticks),
            control_bytes: self.control_bytes,
            spilled_bytes: self.spilled_bytes,
            elapsed,
            finishes: Vec::new(),
        }
    }
}

/// To the nearest, since hundreds of nodes' figures are summed.
pub fn ticks(meter: &CpuMeter) -> u64 {
    (meter.used().as_micros() as u64 + TICK_MICROS / 2) / TICK_MICROS
}

pub fn paired<T: Clone + Default>(ours: &mut Vec<T>, theirs: Vec<T>) -> impl Iterator<Item = (&mut T, T)> {
    ours.resize(ours.len().max(theirs.len()), T::default());
    ours.iter_mut().zip(theirs)
}

/// Reports are most of what a small query moves, so these are packed (journal 1121). The first operators run only on the
/// coordinator, and are just counted. Each other gives its ticks and one bit, which is set if its rows follow. If not,
/// they are those of the operator before it, as below every map.
fn pack<S: Serializer>(totals: &[Totals], serializer: S) -> Result<S::Ok, S::Error> {
    let idle = totals.iter().take(u16::MAX.into()).take_while(|it| **it == Totals::default()).count();
    let (mut words, mut last_rows) = (Vec::new(), 0);
    for &Totals { rows, cpu_ticks } in &totals[idle..] {
        let differs = std::mem::replace(&mut last_rows, rows) != rows;
        words.push(cpu_ticks << 1 | u64::from(differs));
        words.extend(differs.then_some(rows));
    }
    (idle as u16, words).serialize(serializer)
}

fn unpack<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Totals>, D::Error> {
    let (idle, words) = <(u16, Vec<u64>)>::deserialize(deserializer)?;
    let (mut totals, mut words, mut rows) = (vec![Totals::default(); idle.into()], words.into_iter(), 0);
    while let Some(word) = words.next() {
        if word & 1 == 1 {
            rows = words.next().ok_or_else(|| D::Error::missing_field("rows"))?;
        }
        totals.push(Totals { rows, cpu_ticks: word >> 1 });
    }
    Ok(totals)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_totals_come_back_exactly() {
        let figures = [(0, 0), (0, 0), (0, 3), (70_000, 0), (70_000, 900), (0, 0), (0, 0), (u64::MAX, 1)];
        let totals = figures.map(|(rows, cpu_ticks)| Totals { rows, cpu_ticks });
        let sent = model::encode(&Usage { totals: totals.into(), ..Usage::default() });
        assert_eq!(model::decode::<Usage>(&sent).unwrap().totals, totals);
    }
}
