//! Nodes come back at each other's addresses, as when those are handed out anew at every start.

use rand::{Rng, seq::SliceRandom};

use crate::{
    cluster::Cluster,
    forgetting::{SETTLE, all_have, create, never_denies},
    runner::Runner,
};

/// Voter 5 alone remembers a commit, and is the last to start. The node that has its address is no voter.
#[test]
fn a_node_that_has_come_by_a_voters_address_does_not_testify_for_it() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        let sixth = cluster.add_machine();
        cluster.start(sixth);
        cluster.await_all_up();
        let old = [1, 2, 3, 4, sixth].map(|machine| (machine, cluster.copy_disk(machine)));
        create(&mut cluster, 5, "v");
        cluster.machines().into_iter().for_each(|machine| cluster.kill(machine));
        old.iter().for_each(|(machine, disk)| cluster.restore_disk(*machine, disk));
        cluster.swap_disks(5, sixth);
        (1..=5).for_each(|machine| cluster.start(machine));
        cluster.run_for(SETTLE);
        never_denies(&mut cluster, 1, "v");
        cluster.start(sixth);
        all_have(&mut cluster, "v");
    });
}

/// Some or all nodes restart, in any order and at any of their addresses, and some on old disks. One always remembers.
#[test]
fn the_cluster_comes_back_at_shuffled_addresses() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 2 + seed as usize % 6);
        for round in 0..3 {
            let mut moving = cluster.machines();
            moving.shuffle(&mut cluster.random);
            moving.truncate(cluster.random.random_range(2..=moving.len()));
            let old = cluster.copy_disk(moving[0]);
            let view = format!("v{round}");
            create(&mut cluster, moving[1], &view);
            moving.iter().for_each(|&machine| cluster.cut_power(machine));
            if cluster.random.random_bool(0.5) {
                cluster.restore_disk(moving[0], &old);
            }
            moving.windows(2).for_each(|pair| cluster.swap_disks(pair[0], pair[1]));
            moving.shuffle(&mut cluster.random);
            for &machine in &moving {
                cluster.start(machine);
                let pause = [0, 0, 1, 10][cluster.random.random_range(0..4)];
                cluster.run_for(SETTLE * pause / 30);
            }
            all_have(&mut cluster, &view);
        }
    });
}
