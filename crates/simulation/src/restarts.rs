//! All nodes restart, again and again, at random moments around changes of the voters.
//!
//! There are no rows, so a restart is cheap and a drain is quick. Each change of the catalog makes a numbered view.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use model::Value;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    cluster::{Cluster, Reply},
    runner::Runner,
};

const RESTARTS: usize = 8;
const MACHINES: (usize, usize) = (3, 7);

/// From the start of the last node until all serve. A voter with an empty disk first waits 8 seconds for a majority.
const LONGEST_START: Duration = Duration::from_secs(40);

struct Restarts {
    cluster: Cluster,
    /// Without those that were drained and switched off.
    machines: Vec<usize>,
    old_disks: BTreeMap<usize, PathBuf>,
    /// Whether a disk has forgotten since all nodes were last up. Two at once are not covered.
    has_forgotten: bool,
    views: Vec<Reply>,
}

#[test]
fn the_cluster_comes_back_whenever_all_nodes_restart() {
    Runner::new(0..32).expect_no_failure(run);
}

/// Whoever sees a node serve may empty the next disk.
#[test]
fn a_wiped_node_serves_only_once_its_old_vote_is_gone() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, [3, 6][seed as usize % 2]);
        cluster.longest_disk_wait = Duration::from_millis(50);
        cluster.cut_power(2);
        cluster.wipe(2);
        cluster.start(2);
        cluster.await_all_up();
        let old_votes = cluster.execute(2, "SELECT id FROM shardline.nodes WHERE is_voter AND state = 'replaced'");
        assert!(old_votes.unwrap().is_empty());
    });
}

#[test]
fn three_voters_of_five_that_remember_start_beside_two_empty_disks() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        // Of the three that have the view, only node 3 will remember.
        cluster.isolate(&[4, 5]);
        cluster.execute(1, "CREATE VIEW v AS SELECT 1").unwrap();
        cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
        cluster.heal();
        for machine in [1, 2] {
            if seed % 2 == 0 { cluster.wipe(machine) } else { cluster.lose_catalog(machine) }
        }
        [1, 2, 4, 5].into_iter().for_each(|machine| cluster.start(machine));
        assert!(!cluster.run_until(LONGEST_START, |cluster| cluster.is_up(4)), "it did not wait for node 3");
        cluster.start(3);
        cluster.await_all_up();
        cluster.execute(4, "SELECT * FROM v").unwrap();
    });
}

/// The answer to its join is lost, and then there is no majority, so it is given the id that it had before. It stays away
/// until the member that its join made is down, or lost too.
#[test]
fn a_wiped_node_that_loses_power_while_it_joins_comes_back_as_one_member() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        let ids = |cluster: &mut Cluster| {
            cluster.execute(1, "SELECT id FROM shardline.nodes WHERE node = 'n3' ORDER BY id").unwrap().concat()
        };
        let old_id = ids(&mut cluster);
        cluster.cut_power(3);
        cluster.wipe(3);
        [1, 2].into_iter().for_each(|machine| cluster.set_disk_hung(machine, true));
        cluster.start(3);
        cluster.run_for(Duration::from_millis(300));
        cluster.cut_power(3);
        [1, 2].into_iter().for_each(|machine| cluster.set_disk_hung(machine, false));
        cluster.run_for(Duration::from_millis(300));
        assert_eq!(ids(&mut cluster).len(), 2, "the join did not commit");

        [1, 2].into_iter().for_each(|machine| cluster.cut_power(machine));
        cluster.machines().into_iter().for_each(|machine| cluster.start(machine));
        assert!(cluster.run_until(LONGEST_START, |cluster| cluster.voter_file(3).exists()));
        cluster.kill(3);
        cluster.write_off(1, 3);
        cluster.await_all_up();
        cluster.run_for(Duration::from_secs([10, 60][seed as usize % 2]));

        cluster.start(3);
        cluster.await_all_up();
        cluster.run_for(LONGEST_START);
        assert_eq!(ids(&mut cluster), old_id);
        let voters = cluster.execute(3, "SELECT count(*) FROM shardline.nodes WHERE is_voter AND state = 'up'");
        assert_eq!(voters.unwrap(), [[Value::Int(3)]]);
    });
}

/// Of four voters, Raft replaces one with no joint configuration. All lose power before any disk shows that as committed.
#[test]
fn a_restart_of_all_waits_for_no_wiped_voter_whose_successor_has_just_got_its_vote() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 4);
        cluster.run_for(Duration::from_secs(3));
        cluster.longest_disk_wait = Duration::from_millis(50);
        let before = cluster.voters_known_to(1);
        cluster.cut_power(4);
        cluster.wipe(4);
        cluster.start(4);
        assert!(cluster.run_until(LONGEST_START, |it| before.iter().any(|old| !it.voters_known_to(1).contains(old))));
        cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
        cluster.machines().into_iter().for_each(|machine| cluster.start(machine));
        cluster.await_all_up();
    });
}

fn run(seed: u64, root: &Path) {
    let mut cluster = Cluster::found(seed, root, MACHINES.0 + seed as usize % (MACHINES.1 - MACHINES.0 + 1));
    cluster.longest_disk_wait = Duration::from_millis(*[2, 10, 50].choose(&mut cluster.random).unwrap());
    let machines = cluster.machines();
    let mut test = Restarts { cluster, machines, old_disks: BTreeMap::new(), has_forgotten: false, views: Vec::new() };
    let mut longest = Duration::ZERO;
    for _ in 0..RESTARTS {
        for _ in 0..test.cluster.random.random_range(1..=3) {
            test.change();
            test.write_for_a_while();
        }
        test.restart_all();
        let started = test.cluster.now();
        test.cluster.await_all_up();
        longest = longest.max(test.cluster.now() - started);
        test.has_forgotten = false;
        test.check();
    }
    assert!(longest <= LONGEST_START, "a restart took {longest:.1?}");
    test.cluster.note(format_args!("the longest restart took {longest:.1?}"));
}

impl Restarts {
    fn change(&mut self) {
        let one = self.any();
        match self.cluster.random.random_range(0..6) {
            0 | 1 if self.machines.len() < MACHINES.1 => {
                let new = self.cluster.add_machine();
                self.machines.push(new);
                self.start(new);
            }
            0..=2 if self.machines.len() > MACHINES.0 && self.cluster.leaving.is_none() && self.cluster.is_up(one) => {
                self.cluster.note(format_args!("n{one} is drained"));
                self.cluster.leaving = Some(one);
                self.cluster.submit(one, &format!("DRAIN NODE 'n{one}'"));
            }
            3 if self.cluster.is_up(one) => drop(self.old_disks.insert(one, self.cluster.copy_disk(one))),
            choice => {
                self.cluster.await_all_up();
                self.has_forgotten = false;
                self.cluster.cut_power(one);
                self.write_for_a_while();
                if choice != 5 {
                    self.forget(one);
                }
                self.start(one);
            }
        }
    }

    fn restart_all(&mut self) {
        let stop = if self.cluster.random.random_bool(0.7) { Cluster::cut_power } else { Cluster::kill };
        let is_whole = self.machines.iter().all(|&machine| self.cluster.is_up(machine));
        self.one_by_one(&[0, 0, 20], |test, machine| stop(&mut test.cluster, machine));
        if (is_whole || !self.has_forgotten) && self.cluster.random.random_bool(0.5) {
            let one = self.any();
            self.forget(one);
        }
        self.one_by_one(&[1, 20, 20, 300, 1500], Self::start);
    }

    fn one_by_one(&mut self, longest_gaps_ms: &[u64], act: impl Fn(&mut Self, usize)) {
        let (mut machines, longest) =
            (self.machines.clone(), *longest_gaps_ms.choose(&mut self.cluster.random).unwrap());
        machines.shuffle(&mut self.cluster.random);
        for machine in machines {
            let gap = self.cluster.random.random_range(Duration::ZERO..=Duration::from_millis(longest));
            self.cluster.run_for(gap);
            act(self, machine);
        }
    }

    fn forget(&mut self, machine: usize) {
        self.has_forgotten = true;
        match (self.cluster.random.random_range(0..3), self.old_disks.get(&machine)) {
            (0 | 1, Some(old)) => self.cluster.restore_disk(machine, old),
            (0, None) => self.cluster.lose_catalog(machine),
            _ => {
                self.old_disks.remove(&machine);
                self.cluster.wipe(machine);
            }
        }
    }

    fn start(&mut self, machine: usize) {
        let others = self.machines.iter().copied().filter(|&other| other != machine);
        self.cluster.join(machine, others);
    }

    /// Ends with a write under way, so that the voters' logs differ.
    fn write_for_a_while(&mut self) {
        let longest = *[5, 30, 300, 2000].choose(&mut self.cluster.random).unwrap();
        for longest_ms in [longest, longest, 10] {
            let machine = self.any();
            if self.cluster.is_up(machine) {
                let text = format!("CREATE VIEW v{} AS SELECT 1", self.views.len());
                self.views.push(self.cluster.submit(machine, &text));
            }
            let time = self.cluster.random.random_range(Duration::ZERO..Duration::from_millis(longest_ms));
            self.cluster.run_for(time);
        }
    }

    /// Every acknowledged view must be there. A node whose drain has ended is switched off.
    fn check(&mut self) {
        let is_acknowledged = |number: &usize| matches!(self.views[*number].get(), Some((_, Ok(_))));
        let acknowledged = Vec::from_iter((0..self.views.len()).filter(is_acknowledged));
        let machine = self.any();
        let names = self.cluster.execute(machine, "SELECT name FROM shardline.definitions").unwrap().concat();
        for number in acknowledged {
            assert!(names.contains(&Value::Text(format!("v{number}"))), "the acknowledged view v{number} is gone");
        }

        let Some(leaving) = self.cluster.leaving else { return };
        let state = format!("SELECT state FROM shardline.nodes WHERE node = 'n{leaving}' AND state <> 'replaced'");
        match self.cluster.execute(machine, &state).unwrap().concat().pop() {
            Some(Value::Text(state)) if state != "drained" => {
                drop(self.cluster.submit(machine, &format!("DRAIN NODE 'n{leaving}'")))
            }
            _ => {
                self.cluster.cut_power(leaving);
                self.cluster.leaving = None;
                self.machines.retain(|&machine| machine != leaving);
            }
        }
    }

    /// One that is not being drained.
    fn any(&mut self) -> usize {
        let staying = Vec::from_iter(self.machines.iter().filter(|&&machine| self.cluster.leaving != Some(machine)));
        **staying.choose(&mut self.cluster.random).unwrap()
    }
}
