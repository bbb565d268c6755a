//! Two processes on copies of one node's disk, and old disks under an open write.

use std::{path::Path, time::Duration};

use model::{SqlState, Value};
use rand::{Rng, seq::SliceRandom};

use crate::{
    cluster::{Cluster, PATIENCE},
    history::History,
    runner::Runner,
    scenarios::{PROMPT, Scene},
};

/// Long enough for elections, and for a supervisor to restart a process several times.
const SETTLE: Duration = Duration::from_secs(12);

/// How many machines, and which is cloned: the leader, another voter, and (of six) a node that does not vote.
fn original_of(seed: u64) -> (usize, usize) {
    [(5, 1), (5, 2), (3, 1), (3, 2), (6, 6), (4, 1), (2, 1), (2, 2)][seed as usize % 8]
}

impl Scene {
    /// Every node that is up gets a write and a read each second.
    fn load_for(&mut self, time: Duration) {
        for _ in 0..time.as_secs() {
            for send in [History::write, History::read] {
                for machine in self.cluster.machines() {
                    if self.cluster.is_up(machine) {
                        send(&mut self.history, &mut self.cluster, machine);
                    }
                }
                self.cluster.run_for(Duration::from_millis(500));
            }
        }
    }

    /// Each side gets one twin and half of the others, so that each would be a majority if both twins counted.
    fn split(&mut self, twins: [usize; 2]) {
        let mut others = self.cluster.machines_but(&twins);
        others.shuffle(&mut self.cluster.random);
        others.truncate(others.len() / 2);
        others.push(twins[0]);
        self.cluster.heal();
        self.cluster.isolate(&others);
    }

    /// One twin must serve, and go on doing so however often the other is restarted. Gives the loser.
    fn settles_on_one_of(&mut self, twins: [usize; 2]) -> usize {
        self.cluster.heal();
        self.cluster.run_for(2 * SETTLE);
        self.load_for(PROMPT);
        self.history.check();
        let [winner, loser] = if self.cluster.is_up(twins[0]) { twins } else { [twins[1], twins[0]] };
        let exits = twins.map(|twin| self.cluster.exits(twin).len());
        assert!(!self.cluster.run_until(SETTLE / 2, |cluster| cluster.is_up(loser) || !cluster.is_up(winner)));
        assert_ne!(exits, twins.map(|twin| self.cluster.exits(twin).len()), "the loser was not restarted");
        self.cluster.kill(loser);
        self.all_serve();
        loser
    }
}

#[test]
fn a_clone_of_a_running_node_is_turned_away_and_disturbs_nobody() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let (machines, original) = original_of(seed);
        let mut scene = Scene::new(seed, root, machines);
        let twin = scene.cluster.clone_machine(original);
        scene.cluster.start(twin);
        let first = scene.history.operations.len();
        scene.load_for(Duration::from_secs(6));
        for operation in &scene.history.operations[first..] {
            assert!(matches!(operation.reply.get(), Some((ended, Ok(_))) if *ended - operation.sent < PROMPT));
        }
        assert!(scene.cluster.exits(twin)[0].message.contains(&format!("running at 10.0.0.1:{original}")));

        // Behind a partition it waits, and it must not take over when that heals.
        scene.split([original, twin]);
        scene.load_for(SETTLE);
        let loser = scene.settles_on_one_of([original, twin]);
        // With an even number of nodes, the clone's side has enough of the voters without it.
        assert!(machines % 2 == 0 || loser == twin && scene.cluster.exits(original).is_empty());
    });
}

/// The clone starts while the original is cut off, alone or with a voter that therefore never hears of the clone. The
/// network then changes at any moment of that start, so that each twin has half of the other nodes.
#[test]
fn a_clone_that_takes_the_place_of_a_cut_off_node_never_counts_beside_it() {
    Runner::new(0..16).expect_no_failure(|seed, root| {
        let (machines, original) = original_of(seed);
        let mut scene = Scene::new(seed, root, machines);
        let twin = scene.cluster.clone_machine(original);
        scene.succeeds(History::write, 1);
        let companion = (machines >= 5 && seed % 24 < 16).then_some(3 - original.min(2));
        scene.cluster.isolate(&Vec::from_iter(companion.into_iter().chain([original])));
        scene.cluster.start(twin);
        let is_whole_start = seed % 16 < 8;
        let limit =
            if is_whole_start { PATIENCE } else { scene.cluster.random.random_range(Duration::ZERO..4 * PROMPT) };
        assert!(scene.cluster.run_until(limit, |cluster| cluster.is_up(twin)) || !is_whole_start);
        scene.split([original, twin]);
        scene.load_for(SETTLE);
        let loser = scene.settles_on_one_of([original, twin]);
        if is_whole_start {
            assert!(scene.cluster.exits(original)[0].message.contains("is fenced"));
        }

        // The loser comes back as any old disk does.
        scene.cluster.kill(original + twin - loser);
        scene.cluster.start(loser);
        scene.all_serve();
    });
}

/// Voters 1, 4 and 5 record the clone of voter 2, but cannot reach each other, so the log does not tell 4 of it. Voter 3,
/// who has not heard of it, then asks the original and 4 for their votes. The leader goes on with the clone and 5.
#[test]
fn a_candidate_that_has_not_heard_of_a_clone_cannot_win_with_the_originals_vote() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        cluster.run_for(2 * PROMPT);
        let twin = cluster.clone_machine(2);
        cluster.isolate(&[2, 3]);
        cluster.cut(&[1, 4, 5], &[1, 4, 5]);
        cluster.start(twin);
        cluster.run_for(Duration::from_millis(2100 + 100 * (seed % 8)));
        cluster.heal();
        cluster.isolate(&[2, 3, 4]);
        cluster.cut(&[2, 4], &[2, 4]);
        let views =
            [1, 3].map(|machine| (machine, cluster.submit(machine, &format!("CREATE VIEW v{machine} AS SELECT 1"))));
        cluster.run_for(SETTLE);
        cluster.heal();
        cluster.run_for(SETTLE);
        for (machine, reply) in views {
            if cluster.await_reply(&reply).is_ok() {
                cluster.execute(5, &format!("SELECT * FROM v{machine}")).expect("an acknowledged view is gone");
            }
        }
    });
}

/// Voters that join side by side do not all hear of each other's incarnations.
#[test]
fn a_leaders_heir_knows_enough_to_be_elected_at_once() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 6);
        cluster.run_for(2 * PROMPT);
        cluster.give_notice(1);
        cluster.run_for(PROMPT / 10);
        cluster.kill(1);
        let sent = cluster.now();
        cluster.execute(6, "CREATE VIEW v AS SELECT 1").unwrap();
        assert!(cluster.now() - sent < PROMPT, "it waited for an election");
    });
}

#[test]
fn of_twins_that_start_at_once_one_stays() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let (machines, original) = original_of(seed);
        let mut scene = Scene::new(seed, root, machines);
        let stopped = if seed % 3 != 0 { vec![original] } else { scene.cluster.machines() };
        stopped.iter().for_each(|&machine| scene.cluster.cut_power(machine));
        let twin = scene.cluster.clone_machine(original);
        stopped.iter().chain([&twin]).for_each(|&machine| scene.cluster.start(machine));
        scene.load_for(SETTLE / 2);
        scene.split([original, twin]);
        scene.load_for(SETTLE);
        scene.settles_on_one_of([original, twin]);
    });
}

/// Voters 3, 4 and 5 record the clone. Voter 3 then forgets, and would make a majority with the original and voter 2.
#[test]
fn a_voter_that_recorded_a_clone_and_lost_its_disk_learns_of_it_again() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 5);
        let Scene { cluster, .. } = &mut scene;
        let (twin, old) = (cluster.clone_machine(1), cluster.copy_disk(3));
        cluster.isolate(&[1, 2]);
        cluster.start(twin);
        assert!(cluster.run_until(PATIENCE, |cluster| cluster.is_up(twin)));
        cluster.cut_power(3);
        if seed % 2 == 0 {
            cluster.restore_disk(3, &old)
        } else {
            cluster.lose_catalog(3)
        }
        cluster.start(3);
        cluster.await_all_up();
        cluster.heal();
        cluster.isolate(&[1, 2, 3]);
        scene.load_for(SETTLE);
        assert_eq!(scene.settles_on_one_of([1, twin]), 1);
    });
}

#[test]
fn a_node_moves_to_a_new_address() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let (machines, original) = original_of(seed);
        let mut scene = Scene::new(seed, root, machines);
        if seed % 2 == 0 {
            scene.cluster.kill(original)
        } else {
            scene.cluster.cut_power(original)
        }
        let moved = scene.cluster.clone_machine(original);
        scene.cluster.start(moved);
        scene.all_serve();
        assert!(scene.cluster.exits(moved).is_empty());
        let members = scene.cluster.execute(moved, "SELECT count(*) FROM shardline.nodes").unwrap();
        assert_eq!(members, [[Value::Int(machines as i64)]]);
    });
}

/// A transaction stays open while the other nodes restart one at a time, and the cluster settles after each. Nobody
/// repairs files that no commit has named, so in the end some may be on no disk at all.
fn restart_under_an_open_write(
    seed: u64,
    root: &Path,
    machines: usize,
    forget: fn(&mut Cluster, usize, &Path),
) -> bool {
    let mut scene = Scene::new(seed, root, machines);
    let Scene { cluster, .. } = &mut scene;
    cluster.execute(1, "CREATE TABLE t (n int)").unwrap();
    let old_disks = Vec::from_iter(cluster.machines().into_iter().map(|machine| cluster.copy_disk(machine)));
    cluster.holds_commits.send_replace(true);
    let commit = cluster.submit(1, "BEGIN; INSERT INTO t SELECT n FROM generate_series(1, 1000) n; COMMIT");
    cluster.run_for(PROMPT);
    for machine in 2..=machines {
        cluster.cut_power(machine);
        forget(cluster, machine, &old_disks[machine - 1]);
        cluster.start(machine);
        cluster.await_all_up();
        cluster.run_for(SETTLE);
    }
    cluster.holds_commits.send_replace(false);
    let outcome =
        cluster.await_reply(&commit).inspect_err(|error| assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE));
    // What was acknowledged must be on a majority by then, and not only once repair has got to it.
    cluster.cut_power(1);
    let rows = cluster.execute(2, "SELECT count(*) FROM t").unwrap();
    assert_eq!(rows, [[Value::Int(if outcome.is_ok() { 1000 } else { 0 })]]);
    outcome.is_ok()
}

#[test]
fn a_write_fails_if_all_holders_of_a_file_have_come_back_without_it() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let forget = [Cluster::restore_disk, |cluster: &mut Cluster, machine, _: &Path| cluster.wipe(machine)];
        assert!(!restart_under_an_open_write(seed, root, 5, forget[seed as usize % 2]));
    });
}

#[test]
fn a_write_is_confirmed_again_by_holders_that_have_restarted() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        assert!(match seed % 4 {
            0 => restart_under_an_open_write(seed, root, 5, |_, _, _| {}),
            1 => restart_under_an_open_write(seed, root, 3, Cluster::restore_disk),
            // The cluster grows meanwhile, so the files must also be cut where their shards were split.
            2 => restart_under_an_open_write(seed, root, 3, |cluster, _, _| {
                let new = cluster.add_machine();
                cluster.start(new);
            }),
            _ => restart_under_an_open_write(seed, root, 3, |cluster, machine, _| cluster.wipe(machine)),
        });
    });
}
