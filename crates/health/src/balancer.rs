//! How much of its reads each machine should leave to other replicas (journal 4090).
//!
//! Every query needs every machine, so the fullest sets the pace while the others idle. The leader raises a machine's share
//! for as long as that machine is well above the median, and lowers it otherwise. There is one such controller and it moves
//! slowly, so coordinators neither turn all at once nor swing back.

use std::{collections::BTreeMap, net::IpAddr};

use model::NodeId;
use serde::{Deserialize, Serialize};

/// Below this share of its cores, work hardly waits on a machine. Nothing is moved then, since moved work costs more.
const LEAST_BUSY: f32 = 0.6;

/// A machine may be this much busier than the median. To even out less would cost more than it gains.
const MARGIN: f32 = 0.08;

/// The weight of the latest round in a machine's average.
const LATEST_WEIGHT: f32 = 0.4;

/// In each round the share changes by this part of the machine's distance from its target. With twice as much, it would
/// overshoot.
const GAIN: f32 = 0.3;

/// All shares together are at most the work of one in so many machines, or of two. Work that cannot move, such as a long
/// write, may keep many machines full, and each node that a replica group does without costs it four others.
const SHED_ONE_IN: usize = 8;

/// A smaller share is not worth telling.
const LEAST_SHARE: f32 = 0.04;

/// With fewer statements in a round, on average, they seldom meet each other, and the machines are not asked.
const LEAST_STATEMENTS: f32 = 1.0;

/// A machine that is this busy delays all of its nodes.
const CROWDED_PERCENT: u8 = 80;

/// For how long the cores that a node may use have been busy and idle, in any one unit, since some moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoreTimes {
    pub busy: u64,
    pub idle: u64,
}

/// The nodes that listen on one IP address are one machine.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineLoad {
    pub host: IpAddr,
    pub busy_percent: u8,
    /// How many of its shards a query should read elsewhere.
    pub shed_percent: u8,
}

impl MachineLoad {
    /// About how busy it would be if it shed nothing.
    pub fn demand(self) -> u16 {
        u16::from(self.busy_percent) + u16::from(self.shed_percent)
    }

    /// Whether its nodes are slow because it has too much work, and shedding more can still cure that.
    pub fn is_crowded(self) -> bool {
        self.busy_percent >= CROWDED_PERCENT && (1..100).contains(&self.shed_percent)
    }
}

/// Runs on the catalog's leader, in rounds of `LOADS_EVERY`. A new leader starts from nothing.
#[derive(Default)]
pub struct Balancer {
    machines: BTreeMap<IpAddr, Machine>,
    statements: usize,
    mean_statements: f32,
}

struct Machine {
    /// Its nodes may have different cores, so only the readings of one are compared.
    last: (NodeId, CoreTimes),
    busy: Option<f32>,
    shed: f32,
}

impl Balancer {
    pub fn count_statements(&mut self, statements: usize) {
        self.statements += statements;
    }

    /// Says whether the machines are to be asked in this round. If not, all is forgotten.
    pub fn begin_round(&mut self) -> bool {
        self.mean_statements +=
            (std::mem::take(&mut self.statements) as f32 - self.mean_statements) * LATEST_WEIGHT / 4.0;
        if self.mean_statements < LEAST_STATEMENTS {
            self.machines.clear();
        }
        self.mean_statements >= LEAST_STATEMENTS
    }

    /// With each machine that was asked. One that has not answered in time keeps its figures.
    pub fn end_round(&mut self, answers: impl IntoIterator<Item = (IpAddr, NodeId, Option<CoreTimes>)>) {
        let mut earlier = std::mem::take(&mut self.machines);
        let mut measured = Vec::new();
        for (host, node, times) in answers {
            let new = times.map(|times| Machine { last: (node, times), busy: None, shed: 0.0 });
            let Some(mut machine) = earlier.remove(&host).or(new) else { continue };
            measured.extend(times.is_some_and(|times| machine.hear(node, times)).then_some(host));
            self.machines.insert(host, machine);
        }
        let mut all = Vec::from_iter(self.machines.values().filter_map(|machine| machine.busy));
        all.sort_unstable_by(f32::total_cmp);
        let Some(median) = all.get(all.len().saturating_sub(1) / 2) else { return };
        let target = LEAST_BUSY.max(median + MARGIN);
        for (_, machine) in self.machines.iter_mut().filter(|(host, _)| measured.contains(host)) {
            machine.shed = (machine.shed + GAIN * (machine.busy.unwrap_or(target) - target)).clamp(0.0, 1.0);
        }
        let most = (self.machines.len() / SHED_ONE_IN).max(2) as f32;
        let excess = self.machines.values().map(|machine| machine.shed).sum::<f32>() / most;
        self.machines.values_mut().for_each(|machine| machine.shed /= excess.max(1.0));
    }

    /// Of all machines, or of none while none is to shed anything.
    pub fn loads(&self) -> Vec<MachineLoad> {
        if self.machines.values().all(|machine| machine.shed < LEAST_SHARE) {
            return Vec::new();
        }
        let percent = |share: f32| (100.0 * share).round() as u8;
        let load = |(&host, machine): (_, &Machine)| {
            let shed_percent = if machine.shed < LEAST_SHARE { 0 } else { percent(machine.shed) };
            Some(MachineLoad { host, busy_percent: percent(machine.busy?), shed_percent })
        };
        self.machines.iter().filter_map(load).collect()
    }
}

impl Machine {
    /// Says whether the reading could be compared with the last. After a restart of the machine it cannot.
    fn hear(&mut self, node: NodeId, times: CoreTimes) -> bool {
        let (last_node, last) = std::mem::replace(&mut self.last, (node, times));
        let since = times.busy.checked_sub(last.busy).zip(times.idle.checked_sub(last.idle));
        let Some((busy, idle)) = since.filter(|&since| last_node == node && since != (0, 0)) else { return false };
        let latest = busy as f32 / (busy as f32 + idle as f32);
        self.busy = Some(self.busy.map_or(latest, |mean| mean + (latest - mean) * LATEST_WEIGHT));
        true
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use model::hash::remix;

    use super::*;

    const MACHINES: usize = 20;

    /// Machines whose shed work costs the others twice as much.
    #[derive(Default)]
    struct Fleet {
        balancer: Balancer,
        times: [CoreTimes; MACHINES],
        rounds: u64,
    }

    impl Fleet {
        fn shed(&self) -> Vec<u8> {
            let loads = self.balancer.loads();
            (0..MACHINES).map(|at| loads.get(at).map_or(0, |load| load.shed_percent)).collect()
        }

        /// Queries keep each machine so busy, give or take a fifth, and the first ones have `other_work`. Gives the first
        /// machine's share after each round.
        fn run(&mut self, rounds: usize, statements: usize, queries: f32, other_work: &[f32]) -> Vec<u8> {
            let round = |_| {
                self.rounds += 1;
                let queries = queries * (0.8 + (remix(self.rounds, 1) % 41) as f32 / 100.0);
                let shed = Vec::from_iter(self.shed().into_iter().map(|percent| f32::from(percent) / 100.0));
                let inherited = 2.0 * shed.iter().sum::<f32>() / MACHINES as f32;
                for (at, times) in self.times.iter_mut().enumerate() {
                    let share = if shed[at] > 0.0 { 1.0 - shed[at] } else { 1.0 + inherited };
                    let busy = (200.0 * (queries * share + other_work.get(at).unwrap_or(&0.0)).min(1.0)) as u64;
                    *times = CoreTimes { busy: times.busy + busy, idle: times.idle + 200 - busy };
                }
                self.balancer.count_statements(statements);
                if self.balancer.begin_round() {
                    let answer = |(at, times)| (Ipv4Addr::from(at).into(), NodeId(at), Some(times));
                    self.balancer.end_round((0..).zip(self.times).map(answer));
                }
                self.shed()[0]
            };
            (0..rounds).map(round).collect()
        }
    }

    #[test]
    fn a_full_machine_sheds_a_steady_share_and_takes_it_back_when_it_has_room() {
        let mut fleet = Fleet::default();
        let shares = fleet.run(200, 10, 0.6, &[0.35, 0.35]);
        assert!(shares[20..].iter().all(|share| (30..55).contains(share)), "{shares:?}");
        assert!(shares.windows(2).all(|pair| pair[0].abs_diff(pair[1]) <= 10));
        assert_eq!(fleet.shed()[2..], [0; MACHINES - 2]);
        fleet.run(20, 10, 0.6, &[]);
        assert_eq!(fleet.balancer.loads(), []);
    }

    #[test]
    fn nothing_moves_while_no_machine_is_full_or_all_are_or_few_statements_run() {
        for (statements, queries, other_work) in [(10, 0.2, 0.3), (10, 1.3, 0.35), (10, 0.8, 0.05), (0, 0.1, 1.0)] {
            assert_eq!(Fleet::default().run(100, statements, queries, &[other_work]), [0; 100]);
        }
    }

    #[test]
    fn many_machines_that_stay_full_shed_little_each() {
        let mut fleet = Fleet::default();
        fleet.run(100, 10, 0.3, &[1.0; 8]);
        assert_eq!(fleet.shed()[..9], [25, 25, 25, 25, 25, 25, 25, 25, 0]);
    }

    #[test]
    fn a_machine_that_stays_full_sheds_all_and_is_then_no_excuse_for_a_slow_node() {
        let mut fleet = Fleet::default();
        fleet.run(5, 10, 0.3, &[1.0]);
        assert!(fleet.balancer.loads()[0].is_crowded());
        assert_eq!(fleet.run(15, 10, 0.3, &[1.0])[14], 100);
        assert!(!fleet.balancer.loads().into_iter().any(MachineLoad::is_crowded));
        fleet.run(30, 0, 0.0, &[1.0]);
        assert_eq!(fleet.balancer.loads(), []);
    }
}
