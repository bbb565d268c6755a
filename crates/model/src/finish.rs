//! When the nodes finished a part of a stage, and why the last was last. It is known only under EXPLAIN ANALYZE.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The last node is blamed on its rows, or on its processor, from this ratio to the median node.
const NOTABLE_RATIO: f64 = 1.5;

/// Fewer nodes have no median to compare the last with.
const LEAST_NODES: usize = 3;

/// What one node had done when it finished a part of a stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lap {
    pub node: NodeId,
    /// Since the stage began on that node.
    pub micros: u64,
    /// Delivered by the part's operators, and counted at each.
    pub rows: u64,
    pub cpu_micros: u64,
}

/// Over all nodes that ran one part of a stage. The times of a step's waves are added up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Finish {
    /// Of a long statement's stage, from 1. Otherwise 0.
    pub step: u32,
    /// The part is the sending to this exchange, counted from 1 at the top of the plan. 0 is all of a node's work.
    pub exchange: u32,
    pub waves: u32,
    pub nodes: usize,
    pub half: Duration,
    pub nine_tenths: Duration,
    pub all: Duration,
    /// Of the wave with the longest tail.
    pub tail: Tail,
}

/// The last node, beside the medians of all.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tail {
    pub last: Lap,
    pub median_micros: u64,
    pub median_rows: u64,
    pub median_cpu_micros: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    MoreRows,
    /// A slower processor, or rows that cost more.
    MoreCpu,
    /// For a core, the disk, or other nodes.
    Waiting,
}

impl Finish {
    pub fn of(exchange: u32, mut laps: Vec<Lap>) -> Option<Self> {
        let last = *laps.iter().max_by_key(|lap| lap.micros).filter(|_| laps.len() >= LEAST_NODES)?;
        let nodes = laps.len();
        let mut ranked = |percent: usize, figure: fn(&Lap) -> u64| {
            figure(laps.select_nth_unstable_by_key((nodes * percent).div_ceil(100) - 1, figure).1)
        };
        let tail = Tail {
            last,
            median_micros: ranked(50, |lap| lap.micros),
            median_rows: ranked(50, |lap| lap.rows),
            median_cpu_micros: ranked(50, |lap| lap.cpu_micros),
        };
        let times = [tail.median_micros, ranked(90, |lap| lap.micros), last.micros];
        let [half, nine_tenths, all] = times.map(Duration::from_micros);
        Some(Self { step: 0, exchange, waves: 1, nodes, half, nine_tenths, all, tail })
    }

    /// Adds this wave to the earlier ones of its step.
    pub fn add_to(self, finishes: &mut Vec<Self>) {
        let Some(sum) = finishes.iter_mut().find(|it| (it.step, it.exchange) == (self.step, self.exchange)) else {
            return finishes.push(self);
        };
        sum.waves += self.waves;
        sum.nodes = sum.nodes.max(self.nodes);
        sum.half += self.half;
        sum.nine_tenths += self.nine_tenths;
        sum.all += self.all;
        sum.tail = std::cmp::max_by_key(sum.tail, self.tail, Tail::delay_micros);
    }
}

impl Tail {
    fn delay_micros(&self) -> u64 {
        self.last.micros - self.median_micros
    }

    /// Its own work is the cause only if that is notably more than the median's.
    pub fn cause(&self) -> Cause {
        let exceeds = |own: u64, median: u64| own as f64 > NOTABLE_RATIO * median as f64;
        match (exceeds(self.last.cpu_micros, self.median_cpu_micros), exceeds(self.last.rows, self.median_rows)) {
            (true, true) => Cause::MoreRows,
            (true, false) => Cause::MoreCpu,
            (false, _) => Cause::Waiting,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 1 to 19 finish after that many microseconds, with 100 rows and 100 microseconds of CPU. Node 20 is last.
    fn finish(micros: u64, rows: u64, cpu_micros: u64) -> Finish {
        let others = (1..20).rev().map(|at| Lap { node: NodeId(at), micros: at.into(), rows: 100, cpu_micros: 100 });
        Finish::of(1, others.chain([Lap { node: NodeId(20), micros, rows, cpu_micros }]).collect()).unwrap()
    }

    fn micros(finish: &Finish) -> [u128; 3] {
        [finish.half, finish.nine_tenths, finish.all].map(|time| time.as_micros())
    }

    #[test]
    fn the_last_node_is_compared_with_the_median() {
        assert_eq!(micros(&finish(50, 100, 100)), [10, 18, 50]);
        assert_eq!(finish(50, 300, 300).tail.cause(), Cause::MoreRows);
        assert_eq!(finish(50, 100, 300).tail.cause(), Cause::MoreCpu);
        assert_eq!(finish(50, 300, 110).tail.cause(), Cause::Waiting);
        assert_eq!(Finish::of(1, vec![Lap::default(); 2]), None);
    }

    #[test]
    fn the_waves_of_a_step_add_up_and_keep_the_longest_tail() {
        let (mut sums, worst) = (Vec::new(), finish(90, 300, 300));
        for wave in [finish(50, 100, 100), worst, Finish { step: 2, ..worst }, finish(20, 100, 100)] {
            wave.add_to(&mut sums);
        }
        assert_eq!((sums.len(), sums[0].waves, micros(&sums[0]), sums[0].tail), (2, 3, [30, 54, 160], worst.tail));
    }
}
