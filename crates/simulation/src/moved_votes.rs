//! Voters come back on disks from before a vote was moved or given up.

use std::path::Path;

use crate::{
    cluster::Cluster,
    forgetting::{SETTLE, all_have, create, denies, never_denies},
    known_bug,
    runner::Runner,
};

/// Voter 5 was down until its vote had gone to node 6, which has a commit that the five have not. They are stopped.
fn rolled_back(seed: u64, root: &Path, others: usize, joined_before_the_copies: bool) -> Cluster {
    let mut cluster = Cluster::found(seed, root, 5);
    let add_others = |cluster: &mut Cluster| {
        for _ in 0..others {
            let machine = cluster.add_machine();
            cluster.start(machine);
            cluster.await_all_up();
        }
        cluster.run_for(SETTLE / 10);
    };
    if joined_before_the_copies {
        add_others(&mut cluster);
    }
    let old = [1, 2, 3, 4, 5].map(|machine| (machine, cluster.copy_disk(machine)));
    if !joined_before_the_copies {
        add_others(&mut cluster);
    }
    cluster.kill(5);
    assert!(cluster.run_until(4 * SETTLE, |cluster| cluster.voter_file(6).exists()), "the vote has not moved");
    cluster.run_for(SETTLE / 10);
    create(&mut cluster, 6, "v");
    cluster.run_for(SETTLE / 10);
    for (machine, disk) in &old {
        cluster.kill(*machine);
        cluster.restore_disk(*machine, disk);
    }
    cluster
}

/// It is not among the addresses to join.
#[test]
fn voters_on_old_disks_find_the_running_node_that_has_got_a_vote_since() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = rolled_back(seed, root, 1, true);
        (1..=5).for_each(|machine| cluster.join(machine, 1..=3));
        all_have(&mut cluster, "v");
    });
}

/// That node is running, or is starting too and is no address to join. The later voter returns, or is written off.
#[test]
fn voters_on_old_disks_wait_for_a_later_voter_of_which_another_node_tells() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = rolled_back(seed, root, 2, false);
        cluster.kill(6);
        if seed % 2 == 0 {
            (1..=5).for_each(|machine| cluster.start(machine));
        } else {
            cluster.kill(7);
            [1, 2, 3, 4, 7].into_iter().for_each(|machine| cluster.join(machine, 1..=5));
            cluster.run_for(SETTLE / 10);
            cluster.join(5, 1..=5);
        }
        cluster.run_for(SETTLE);
        never_denies(&mut cluster, 1, "v");
        if seed % 4 == 3 {
            cluster.may_halt = true;
            cluster.write_off(1, 6);
            return assert!(cluster.run_until(SETTLE, |cluster| cluster.is_up(1)), "the word did not help");
        }
        cluster.start(6);
        all_have(&mut cluster, "v");
    });
}

/// To the five it looks like a restart while a node without a vote is down.
#[test]
fn voters_on_old_disks_wait_for_the_silent_node_that_has_got_a_vote_since() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = rolled_back(seed, root, 1, true);
        cluster.may_halt = true;
        cluster.kill(6);
        (1..=5).for_each(|machine| cluster.start(machine));
        cluster.run_for(SETTLE);
        known_bug::shows("voters from before a vote moved deny no commit", !denies(&mut cluster, 1, "v"));
        cluster.start(6);
        assert!(cluster.run_until(SETTLE, |cluster| !cluster.exits(6).is_empty()), "two histories were mixed");
    });
}

/// Of four voters, 4 is cut off and 3 gives up its vote. Then 1 and 2 commit by themselves, and 2 forgets that.
#[test]
fn a_voter_on_an_old_disk_is_not_misled_by_those_that_missed_a_change_of_voters() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 4);
        cluster.run_for(SETTLE / 10);
        let old = cluster.copy_disk(2);
        cluster.isolate(&[4]);
        cluster.run_for(SETTLE / 3);
        cluster.execute(1, "DRAIN NODE 'n3'").unwrap();
        assert!(cluster.run_until(SETTLE, |cluster| cluster.voters_known_to(1).len() == 3));
        create(&mut cluster, 1, "v");
        cluster.kill(2);
        cluster.restore_disk(2, &old);
        cluster.heal();
        cluster.isolate(&[1]);
        cluster.start(2);
        cluster.run_for(SETTLE);
        never_denies(&mut cluster, 4, "v");
        cluster.heal();
        cluster.run_for(SETTLE);
        cluster.execute(4, "SELECT * FROM v").unwrap();
    });
}
