//! Voters that are restored together with their memory. A paused process stands for the snapshot of a virtual machine,
//! and its clone for what that machine did until it was restored.

use std::{path::Path, time::Duration};

use model::Value;

use crate::{
    cluster::{Cluster, PATIENCE},
    forgetting::{SETTLE, all_have, create, denies, never_denies},
    known_bug,
    runner::Runner,
};

const RESTORED: [usize; 2] = [2, 3];

/// Two of three voters are put back to snapshots that were taken `apart`, and `age` or more ago. Both have forgotten a
/// commit, and cannot reach the third. `set_clocks` is given each with the time since its snapshot.
fn restore(seed: u64, root: &Path, [apart, age]: [u64; 2], set_clocks: fn(&mut Cluster, usize, Duration)) -> Cluster {
    let mut cluster = Cluster::found(seed, root, 3);
    cluster.run_for(SETTLE / 10);
    let taken = [(2, apart), (3, age)].map(|(machine, then_passes)| {
        let taken = cluster.now();
        cluster.set_paused(machine, true);
        // Unlike a paused process, a snapshot collects no messages.
        cluster.cut(&[1], &[machine]);
        cluster.run_for(Duration::from_secs(then_passes));
        taken
    });
    let twins = RESTORED.map(|machine| cluster.clone_machine(machine));
    cluster.isolate(&RESTORED);
    twins.into_iter().for_each(|twin| cluster.join(twin, [1]));
    assert!(cluster.run_until(PATIENCE, |cluster| twins.iter().all(|&twin| cluster.is_up(twin))));
    create(&mut cluster, 1, "v");
    twins.into_iter().for_each(|twin| cluster.cut_power(twin));
    for (machine, taken) in RESTORED.into_iter().zip(taken) {
        let since = cluster.now() - taken;
        set_clocks(&mut cluster, machine, since);
        cluster.set_paused(machine, false);
    }
    cluster.run_for(SETTLE);
    cluster
}

fn loses_nothing(mut cluster: Cluster) {
    RESTORED.into_iter().for_each(|machine| never_denies(&mut cluster, machine, "v"));
    cluster.heal();
    cluster.run_for(SETTLE);
    all_have(&mut cluster, "v");
}

#[test]
fn a_restored_voter_whose_clocks_stood_still_learns_it_from_another() {
    Runner::new(0..3).expect_no_failure(|seed, root| loses_nothing(restore(seed, root, [6, 0], Cluster::miss_time)));
}

#[test]
fn voters_that_are_restored_to_one_moment_learn_it_when_their_wall_clocks_are_set() {
    Runner::new(0..3).expect_no_failure(|seed, root| {
        loses_nothing(restore(seed, root, [0, 10], |cluster, machine, since| {
            cluster.miss_time(machine, since);
            cluster.move_wall_clock(machine, |time| time + Duration::from_secs(12));
        }))
    });
}

#[test]
fn restored_voters_whose_clocks_went_on_learn_it_from_the_long_pause() {
    Runner::new(0..3).expect_no_failure(|seed, root| loses_nothing(restore(seed, root, [0, 60], |_, _, _| {})));
}

/// To the two it looks like a short pause, during which the third has died.
#[test]
fn voters_that_are_restored_with_their_memory_lose_no_commit() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = restore(seed, root, [0, 0], |_, _, _| {});
        known_bug::shows("voters that are restored with their memory deny no commit", !denies(&mut cluster, 2, "v"));
    });
}

/// Nothing was lost: the machine was only frozen, or paused, or its wall clock was wrong.
#[test]
fn a_false_alarm_costs_no_more_than_a_restart() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, [1, 3][seed as usize % 2]);
        create(&mut cluster, 1, "v");
        let frozen = if seed / 2 % 2 == 0 { vec![1] } else { cluster.machines() };
        frozen.iter().for_each(|&machine| cluster.set_paused(machine, true));
        cluster.run_for(Duration::from_secs(70));
        for &machine in &frozen {
            if seed / 4 % 2 == 0 {
                cluster.miss_time(machine, Duration::from_secs(70));
                cluster.move_wall_clock(machine, |time| time + Duration::from_secs(70));
            }
            cluster.set_paused(machine, false);
        }
        let woken = cluster.now();
        create(&mut cluster, 1, "later");
        assert!(cluster.now() - woken < 2 * timeouts::PROMISED_DELAY, "it took {:?}", cluster.now() - woken);
        all_have(&mut cluster, "v");
    });
}

#[test]
fn a_short_pause_or_one_wrong_wall_clock_does_not_make_two_voters_wait_for_the_third() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        cluster.run_for(SETTLE / 10);
        cluster.cut_power(3);
        let machine = 1 + seed as usize % 2;
        cluster.set_paused(machine, true);
        cluster.run_for(Duration::from_secs(50));
        cluster.move_wall_clock(machine, |time| time + Duration::from_secs(3600));
        cluster.set_paused(machine, false);
        cluster.run_for(SETTLE / 3);
        create(&mut cluster, 1, "v");
    });
}

/// The others have begun another common clock meanwhile, so its own is far ahead.
#[test]
fn a_former_voter_that_was_cut_off_does_not_make_the_voters_start_again() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 6);
        let voters = cluster.execute(1, "SELECT substr(node, 2)::int FROM shardline.nodes WHERE is_voter ORDER BY 1");
        // It is the leader, or a follower.
        let Value::Int(former) = voters.unwrap()[seed as usize % 2][0] else { panic!() };
        let others = cluster.machines_but(&[former as usize]);
        cluster.isolate(&[former as usize]);
        cluster.run_for(SETTLE * 3);
        others.iter().for_each(|&machine| cluster.kill(machine));
        others.iter().for_each(|&machine| cluster.start(machine));
        cluster.await_all_up();
        cluster.run_for(SETTLE / 10);
        cluster.cut_power(others[4]);
        cluster.heal();
        cluster.run_for(SETTLE);
        create(&mut cluster, others[0], "v");
    });
}
