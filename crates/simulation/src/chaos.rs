//! Random faults under random load.

use std::{
    path::{Path, PathBuf},
    sync::atomic::Ordering::SeqCst,
    time::Duration,
};

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    cluster::{Cluster, PATIENCE, Reply},
    disk,
    history::History,
    runner::Runner,
};

const FAULTS: usize = 24;

/// More machines than this make a seed slower, and no more telling.
const MAX_MACHINES: usize = 7;

/// Statements that clients have under way at one node.
const SESSIONS: usize = 3;

/// How long a healed cluster may take to notice, before a statement that fails is a bug.
const RECOVERY: Duration = Duration::from_secs(15);

struct Chaos {
    cluster: Cluster,
    history: History,
    /// The one machine whose disk forgets what was synced: three replicas promise no more than that.
    forgetful: usize,
    forgetting: Forgetting,
    /// A machine that was cloned from the forgetful one. Whichever of the two takes the other's place has an old disk.
    twin: Option<usize>,
    /// With the machine that each was sent to, and whether it writes.
    unanswered: Vec<(usize, bool, Reply)>,
}

enum Forgetting {
    RolledBackTo(PathBuf),
    Wiped,
    NoMore,
}

#[test]
fn random_faults() {
    Runner::new(0..48).expect_no_failure(run);
}

#[test]
fn random_faults_and_hung_disks() {
    Runner::new(0..16).expect_no_failure(|seed, root| run_with(seed, root, Chaos::strike_or_hang_a_disk));
}

#[test]
fn random_faults_with_a_clone() {
    Runner::new(0..16).expect_no_failure(|seed, root| run_with(seed, root, Chaos::strike_with_a_clone));
}

/// The lower limits make some statements write files, and some transactions spill, so both kinds of deletion meet.
#[test]
fn random_faults_with_inlined_commits() {
    Runner::new(0..48).expect_no_failure(|seed, root| {
        let inline_bytes = [256 << 10, 2000, 600, 256 << 10, 100][seed as usize % 5];
        run_on(Cluster::found_inlining(seed, root, machines_for(seed), inline_bytes), Chaos::strike_after_a_burst)
    });
}

#[test]
fn random_faults_with_long_commits() {
    Runner::new(0..18).expect_no_failure(|seed, root| {
        let inline_bytes = [100, 600, 256 << 10, 200][seed as usize % 4];
        run_on(Cluster::found_wide(seed, root, machines_for(seed), inline_bytes), Chaos::strike_after_a_burst)
    });
}

/// Under the lower limits of rows the tables spread in the midst of the faults, and under the highest they never do.
#[test]
fn random_faults_with_narrow_tables() {
    Runner::new(0..24).expect_no_failure(|seed, root| {
        let (inline_bytes, rows) =
            ([0, 600, 0, 256 << 10, 100][seed as usize % 5], [100, 400, 1500, 30_000][seed as usize % 4]);
        run_on(Cluster::found_narrow(seed, root, machines_for(seed), inline_bytes, rows), Chaos::strike_after_a_burst)
    });
}

#[test]
fn random_faults_while_a_table_is_rewritten() {
    Runner::new(0..12).expect_no_failure(|seed, root| {
        let cluster = Cluster::found_inlining(seed, root, machines_for(seed), [256 << 10, 0][seed as usize % 2]);
        run_on(cluster, Chaos::strike_during_a_rewrite)
    });
}

#[test]
fn a_seed_gives_the_same_run_every_time() {
    let runner = Runner::new(0..4);
    let (first, second) = (runner.run(run), runner.run(run));
    assert!(first.iter().all(|run| run.output.contains("the trace is")));
    assert_eq!(first, second);
    assert_ne!(first[0].output, first[1].output);
}

#[test]
fn disks_that_ignore_syncs_are_found_out() {
    let runs = Runner::new(0..8).run(|seed, root| {
        disk::SYNCS_ARE_IGNORED.store(true, SeqCst);
        run(seed, root);
    });
    assert!(runs.iter().any(|run| !run.passed));
}

fn run(seed: u64, root: &Path) {
    run_with(seed, root, Chaos::strike);
}

fn run_with(seed: u64, root: &Path, strike: fn(&mut Chaos)) {
    run_on(Cluster::found(seed, root, machines_for(seed)), strike);
}

fn machines_for(seed: u64) -> usize {
    [3, 3, 4, 5, 5, 6][seed as usize % 6]
}

fn run_on(mut cluster: Cluster, strike: fn(&mut Chaos)) {
    let history = History::start(&mut cluster);
    let forgetful = *cluster.machines().choose(&mut cluster.random).unwrap();
    let forgetting = match cluster.random.random_bool(0.7) {
        true => Forgetting::RolledBackTo(cluster.copy_disk(forgetful)),
        false => Forgetting::Wiped,
    };
    let mut chaos = Chaos { cluster, history, forgetful, forgetting, twin: None, unanswered: Vec::new() };
    for _ in 0..FAULTS {
        // Mostly within an election or two of the last, sometimes in mid-step, sometimes after leases have run out.
        let longest_ms =
            *[20, 500, 4000, 4000, 4000, 10_000, 10_000, 70_000].choose(&mut chaos.cluster.random).unwrap();
        let calm = Duration::from_millis(chaos.cluster.random.random_range(0..longest_ms));
        chaos.load_for(calm);
        strike(&mut chaos);
    }
    chaos.load_for(Duration::from_secs(5));
    chaos.finish();
}

impl Chaos {
    /// Ends with a statement under way, for the next fault to meet.
    fn load_for(&mut self, time: Duration) {
        let end = self.cluster.now() + time;
        loop {
            let writes = self.cluster.random.random_bool(0.6);
            self.send(writes);
            let longest_pause = (time / 3).max(Duration::from_secs(1));
            let pause = self.cluster.random.random_range(Duration::ZERO..longest_pause);
            let until = end.min(self.cluster.now() + pause);
            while self.cluster.now() < until {
                let (unanswered, left) = (&mut self.unanswered, until - self.cluster.now());
                self.cluster.run_until(left, |_| unanswered.iter().any(|(.., reply)| reply.get().is_some()));
                // A stale snapshot shows best in the moment after an acknowledgment.
                if unanswered.extract_if(.., |(.., reply)| reply.get().is_some()).filter(|done| done.1).count() > 0 {
                    self.cluster.run_for(Duration::from_micros(1));
                    self.send(false);
                }
            }
            if until == end {
                break;
            }
        }
        self.send(true);
        let head_start = self.cluster.random.random_range(Duration::ZERO..Duration::from_millis(60));
        self.cluster.run_for(head_start);
    }

    fn send(&mut self, writes: bool) {
        self.unanswered.retain(|(machine, ..)| self.cluster.is_up(*machine));
        let has_room = |machine| self.unanswered.iter().filter(|(other, ..)| *other == machine).count() < SESSIONS;
        let mut machines = self.cluster.machines();
        machines.retain(|&machine| self.cluster.is_up(machine) && has_room(machine));
        if let Some(&machine) = machines.choose(&mut self.cluster.random) {
            let write = if self.cluster.random.random_bool(0.15) { History::rewrite } else { History::write };
            let send = if writes { write } else { History::read };
            self.unanswered.push((machine, writes, send(&mut self.history, &mut self.cluster, machine)));
        }
    }

    /// Only a node that commits often opens intents ahead. And new machines bring moves and splits.
    fn strike_after_a_burst(&mut self) {
        for _ in 0..*[0, 0, 24].choose(&mut self.cluster.random).unwrap() {
            self.load_for(Duration::from_millis(1));
        }
        if self.cluster.machines().len() < MAX_MACHINES && self.cluster.random.random_bool(0.1) {
            let new = self.cluster.add_machine();
            self.cluster.start(new);
        }
        self.strike();
    }

    fn strike_during_a_rewrite(&mut self) {
        let machine = *self.cluster.machines().choose(&mut self.cluster.random).unwrap();
        let to = ["BY (k)", "BY (w)", "REPLICATED"].choose(&mut self.cluster.random).unwrap();
        if self.cluster.is_up(machine) {
            self.send(true);
            self.cluster.submit(machine, &format!("ALTER TABLE a SET DISTRIBUTED {to}"));
        }
        for _ in 0..self.cluster.random.random_range(0..4) {
            self.load_for(Duration::from_millis(10));
        }
        self.strike();
    }

    fn strike_or_hang_a_disk(&mut self) {
        let machine = *self.cluster.machines().choose(&mut self.cluster.random).unwrap();
        match self.cluster.random.random_range(0..6) {
            0 | 1 => self.cluster.set_disk_hung(machine, true),
            2 => self.cluster.machines().into_iter().for_each(|machine| self.cluster.set_disk_hung(machine, false)),
            _ => self.strike(),
        }
    }

    fn strike(&mut self) {
        let cluster = &mut self.cluster;
        let mut machines = cluster.machines();
        machines.shuffle(&mut cluster.random);
        let (some, others) = machines.split_at(cluster.random.random_range(1..=machines.len() / 2));
        let one = some[0];
        match cluster.random.random_range(0..20) {
            0 => cluster.kill(one),
            1 => cluster.cut_power(one),
            2 => {
                cluster.cut_power(one);
                cluster.start(one);
            }
            3 => {
                machines.iter().for_each(|&machine| cluster.cut_power(machine));
                if cluster.random.random_bool(0.5) {
                    self.forget();
                }
                machines.iter().for_each(|&machine| self.cluster.start(machine));
            }
            4 => cluster.set_paused(one, true),
            5 | 6 => {
                cluster.heal();
                cluster.isolate(some);
            }
            7 => cluster.cut(some, others),
            8 => cluster.cut(others, some),
            9 => cluster.cut(&[one], &others[..1]),
            10 => {
                let leap = Duration::from_secs(*[0, 2, 40, 4000].choose(&mut cluster.random).unwrap());
                cluster.jump_clocks(one, leap);
            }
            11 => {
                let mut millis =
                    |choices: [u64; 3]| Duration::from_millis(*choices.choose(&mut cluster.random).unwrap());
                let (delay, disk_wait) = (millis([1, 10, 100]), millis([2, 2, 50]));
                cluster.network().longest_delay = delay;
                cluster.longest_disk_wait = disk_wait;
                cluster.network().loss_share = *[0.0, 0.01, 0.1].choose(&mut cluster.random).unwrap();
            }
            12 if machines.len() < MAX_MACHINES => {
                let new = cluster.add_machine();
                cluster.start(new);
            }
            12..=14 => {
                cluster.cut_power(self.forgetful);
                self.forget();
                // Those who remember are then often out of reach.
                if self.cluster.random.random_bool(0.5) {
                    self.cluster.heal();
                    self.cluster.isolate(some);
                }
                self.cluster.start(self.forgetful);
            }
            15 if machines.len() > 3 + usize::from(self.twin.is_some())
                && cluster.leaving.is_none()
                && ![Some(self.forgetful), self.twin].contains(&Some(one))
                && cluster.is_up(one) =>
            {
                cluster.note(format_args!("n{one} is drained"));
                cluster.leaving = Some(one);
                cluster.submit(one, &format!("DRAIN NODE 'n{one}'"));
            }
            _ => self.repair(),
        }
    }

    fn strike_with_a_clone(&mut self) {
        let (cluster, original) = (&mut self.cluster, self.forgetful);
        let Some(twin) = self.twin else {
            // An emptied disk would make a new node of the original, and so a second one that forgets.
            self.forgetting = Forgetting::RolledBackTo(cluster.copy_disk(original));
            let twin = *self.twin.insert(cluster.clone_machine(original));
            return cluster.start(twin);
        };
        let (mut twins, mut others) = ([original, twin], cluster.machines_but(&[original, twin]));
        twins.shuffle(&mut cluster.random);
        others.shuffle(&mut cluster.random);
        match cluster.random.random_range(0..10) {
            // The other twin takes over, unknown to the nodes on this side.
            0..=2 => {
                others.truncate(cluster.random.random_range(0..=(others.len() - 1) / 2));
                others.push(if cluster.is_up(twins[0]) { twins[0] } else { twins[1] });
                self.repair();
                self.cluster.isolate(&others);
            }
            // Each side would be a majority, if both twins counted.
            3 | 4 => {
                cluster.heal();
                cluster.isolate(&[&others[..others.len() / 2], &twins[..1]].concat());
            }
            5 => {
                cluster.note("commits are held back, or let go");
                cluster.holds_commits.send_modify(|holds| *holds = !*holds);
            }
            _ => self.strike(),
        }
    }

    fn forget(&mut self) {
        match &mut self.forgetting {
            Forgetting::RolledBackTo(copy) if self.cluster.random.random_bool(0.2) => {
                *copy = self.cluster.copy_disk(self.forgetful)
            }
            Forgetting::RolledBackTo(copy) => self.cluster.restore_disk(self.forgetful, copy),
            Forgetting::Wiped => {
                self.cluster.wipe(self.forgetful);
                self.forgetting = Forgetting::NoMore;
            }
            Forgetting::NoMore => {}
        }
    }

    fn repair(&mut self) {
        self.cluster.heal();
        for machine in self.cluster.machines() {
            self.cluster.set_paused(machine, false);
            self.cluster.set_disk_hung(machine, false);
            self.cluster.start(machine);
        }
    }

    /// Once the faults end, every node must take writes and show all of them.
    fn finish(mut self) {
        self.repair();
        let (cluster, history) = (&mut self.cluster, &mut self.history);
        cluster.network().loss_share = 0.0;
        cluster.network().longest_delay = Duration::from_millis(1);
        cluster.longest_disk_wait = Duration::from_millis(2);
        cluster.holds_commits.send_replace(false);
        history.check();
        let gone = self.twin.map(|twin| if cluster.random.random_bool(0.5) { twin } else { self.forgetful });
        if let Some(gone) = gone {
            cluster.run_for(RECOVERY);
            cluster.kill(gone);
            cluster.machines_but(&[gone]).into_iter().for_each(|machine| cluster.start(machine));
        }
        cluster.await_all_up();
        cluster.run_for(RECOVERY);
        for machine in cluster.staying().into_iter().filter(|&machine| Some(machine) != gone) {
            for send in [History::write, History::read] {
                let reply = send(history, cluster, machine);
                cluster.run_until(PATIENCE, |_| reply.get().is_some());
                assert!(matches!(reply.get(), Some((_, Ok(_)))), "n{machine} has not recovered: {:?}", reply.get());
            }
        }
        history.check();
        let answers = history.operations.iter().filter_map(|operation| operation.reply.get());
        let (sent, succeeded) = (history.operations.len(), answers.filter(|(_, outcome)| outcome.is_ok()).count());
        let trace = cluster.network().trace;
        cluster.note(format_args!("{succeeded} of {sent} statements succeeded, and the trace is {trace:016x}"));
    }
}
