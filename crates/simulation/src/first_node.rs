//! The first nodes come back on disks from before the others joined, and are not told of those.

use std::{path::Path, time::Duration};

use server::Start;

use crate::{
    cluster::Cluster,
    forgetting::{SETTLE, all_have, create, denies},
    runner::Runner,
};

/// The first `few` of the machines are stopped, and have their disks from when they were the whole cluster.
fn rolled_back(seed: u64, root: &Path, few: usize, machines: usize) -> Cluster {
    let mut cluster = Cluster::found(seed, root, few);
    let old = Vec::from_iter((1..=few).map(|machine| cluster.copy_disk(machine)));
    for _ in few..machines {
        let machine = cluster.add_machine();
        cluster.join(machine, [1]);
    }
    cluster.await_all_up();
    create(&mut cluster, 1, "v");
    for (machine, old) in (1..).zip(&old) {
        cluster.cut_power(machine);
        cluster.restore_disk(machine, old);
    }
    cluster
}

/// Each of these options could have been in use while the cluster grew.
#[test]
fn a_first_node_that_was_told_of_no_peers_serves_no_old_disk() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let mut cluster = rolled_back(seed, root, 1, 3);
        cluster.may_be_refused = true;
        cluster.isolate(&[1]);
        match seed % 3 {
            0 => cluster.join(1, [1]),
            1 => cluster.start_as(1, Start::Init),
            _ => cluster.start_as(1, Start::InitUnlessKnown(Vec::new())),
        }
        assert!(cluster.run_until(SETTLE, |cluster| cluster.is_up(1) || !cluster.exits(1).is_empty()));
        assert!(!cluster.is_up(1), "it serves its old disk");
        cluster.kill(1);
        cluster.heal();
        cluster.start(1);
        all_have(&mut cluster, "v");
    });
}

/// It names no peer, and has lost its disk soon after the others have elected a leader, or long after.
#[test]
fn a_first_node_with_an_empty_disk_founds_no_cluster_beside_the_one_that_calls_it() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let mut cluster = rolled_back(seed, root, 1, 3);
        cluster.may_be_refused = true;
        cluster.wipe(1);
        cluster.run_for(Duration::from_secs([5, 10, 70][seed as usize % 3]));
        cluster.start_as(1, Start::InitUnlessKnown(Vec::new()));
        assert!(cluster.run_until(SETTLE, |cluster| cluster.is_up(1) || !cluster.exits(1).is_empty()));
        assert!(!cluster.is_up(1), "it has founded a second cluster");
        cluster.kill(1);
        cluster.start(1);
        all_have(&mut cluster, "v");
    });
}

/// An operator has said that it is a cluster of one. Once it hears the others it must stop, and they must have lost nothing.
#[test]
fn a_first_node_that_is_wrongly_started_alone_stops_when_it_hears_the_others() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1);
        cluster.may_halt = true;
        let old = cluster.copy_disk(1);
        let others = [cluster.add_machine(), cluster.add_machine()];
        others.into_iter().for_each(|machine| cluster.join(machine, [1]));
        cluster.await_all_up();
        create(&mut cluster, 1, "v");
        cluster.cut_power(1);
        cluster.restore_disk(1, &old);
        cluster.isolate(&[1]);
        cluster.join(1, []);
        cluster.run_for(SETTLE / 2);

        // It has no address at which to ask their leader about its history.
        (0..[1, 40][seed as usize % 2]).for_each(|number| create(&mut cluster, 1, &format!("alone{number}")));
        cluster.heal();
        assert!(cluster.run_until(SETTLE, |cluster| !cluster.exits(1).is_empty()), "it went on");
        cluster.kill(1);
        all_have(&mut cluster, "v");
        assert!(others.iter().all(|&machine| cluster.exits(machine).is_empty()));
    });
}

/// To the node, either is the start of a cluster of one in every respect.
#[test]
fn a_first_node_that_is_wrongly_told_to_start_by_itself_waits_for_its_silent_peers() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = rolled_back(seed, root, 1, 3);
        cluster.may_be_refused = true;
        [2, 3].into_iter().for_each(|machine| cluster.kill(machine));
        if seed % 2 == 0 {
            cluster.start_as(1, Start::Alone);
        } else {
            cluster.wipe(1);
            cluster.start_as(1, Start::InitUnlessKnown(Vec::new()));
        }
        let serves = cluster.run_until(SETTLE, |cluster| cluster.is_up(1));
        crate::known_bug::shows("a first node with the wrong option serves no old or empty disk", !serves);
    });
}

/// They have the higher term, and the others' clients ask them first or in turn. In some seeds they are starting when the
/// network heals, and in some all nodes are.
#[test]
fn the_few_that_went_on_alone_stop_and_the_majority_never_does() {
    Runner::new(0..12).expect_no_failure(|seed, root| {
        let (few, machines) = [(1, 3), (1, 5), (2, 5), (1, 6)][seed as usize % 4];
        let mut cluster = rolled_back(seed, root, few, machines);
        cluster.may_halt = true;
        let first = Vec::from_iter(1..=few);
        let others = cluster.machines_but(&first);
        cluster.isolate(&first);
        for round in 0..4 {
            first.iter().for_each(|&machine| cluster.kill(machine));
            first.iter().for_each(|&machine| cluster.join(machine, []));
            cluster.await_all_up();
            create(&mut cluster, 1, &format!("alone{round}"));
        }
        let restarting = [Vec::new(), first.clone(), cluster.machines()][seed as usize / 4 % 3].clone();
        restarting.iter().for_each(|&machine| cluster.kill(machine));
        cluster.heal();
        for &machine in &restarting {
            if first.contains(&machine) { cluster.join(machine, []) } else { cluster.start(machine) }
        }
        for turn in 0..60 {
            let machine = others[turn % others.len()];
            if cluster.is_up(machine) {
                cluster.submit(machine, "SELECT * FROM v");
            }
            cluster.run_for(SETTLE / 60);
        }
        assert!(others.iter().all(|&machine| cluster.exits(machine).is_empty()), "a sound node has stopped");
        assert!(first.iter().any(|&machine| cluster.exits(machine).len() >= 2), "they went on");
        if restarting.len() < machines {
            others.iter().for_each(|&machine| drop(cluster.execute(machine, "SELECT * FROM v").unwrap()));
        }

        for &machine in &first {
            cluster.kill(machine);
            assert!(std::fs::read(cluster.voter_log(machine)).unwrap().windows(6).any(|bytes| bytes == b"alone3"));
            cluster.wipe(machine);
        }
        first.iter().for_each(|&machine| cluster.start(machine));
        all_have(&mut cluster, "v");
        assert!(others.iter().all(|&machine| cluster.exits(machine).is_empty()));
    });
}

/// The new nodes get ids that the sound ones have too, or only some of them. In some seeds the sound nodes are starting
/// when the network heals, and in some the others are.
#[test]
fn a_first_node_that_went_on_alone_and_was_joined_stops_no_sound_node() {
    Runner::new(0..12).expect_no_failure(|seed, root| {
        let (few, machines, joining) = [(1, 3, 1), (1, 3, 2), (1, 5, 2), (2, 5, 2)][seed as usize % 4];
        let mut cluster = rolled_back(seed, root, few, machines);
        cluster.may_halt = true;
        let (first, sound) = (Vec::from_iter(1..=few), Vec::from_iter(few + 1..=machines));
        let new = Vec::from_iter((0..joining).map(|_| cluster.add_machine()));
        cluster.isolate(&sound);
        first.iter().for_each(|&machine| cluster.join(machine, new.iter().copied()));
        new.iter().for_each(|&machine| cluster.join(machine, [1]));
        cluster.await_all_up();
        create(&mut cluster, 1, "alone");
        let restarting = [Vec::new(), sound.clone(), cluster.machines_but(&sound)][seed as usize / 4 % 3].clone();
        restarting.iter().for_each(|&machine| cluster.kill(machine));
        cluster.heal();
        restarting.iter().for_each(|&machine| cluster.start(machine));
        cluster.run_for(SETTLE);
        assert!(sound.iter().all(|&machine| cluster.exits(machine).is_empty()), "a sound node has stopped");
        assert!(first.iter().any(|&machine| !cluster.exits(machine).is_empty()), "nobody has said what is wrong");
        if restarting != sound {
            sound.iter().for_each(|&machine| drop(cluster.execute(machine, "SELECT * FROM v").unwrap()));
        }

        cluster.machines().into_iter().for_each(|machine| cluster.kill(machine));
        first.iter().for_each(|&machine| cluster.wipe(machine));
        (1..=machines).for_each(|machine| cluster.join(machine, (1..=machines).filter(|&other| other != machine)));
        all_have(&mut cluster, "v");
        assert!(denies(&mut cluster, machines, "alone"));
    });
}

/// It is back soon after the election, or when it has been found down, or when it has lost its vote.
#[test]
fn a_first_node_that_the_others_can_reach_catches_up_without_being_told_of_them() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let mut cluster = rolled_back(seed, root, 1, [3, 6][seed as usize % 2]);
        cluster.run_for(Duration::from_secs([5, 10, 70][seed as usize / 2 % 3]));
        cluster.join(1, []);
        cluster.await_all_up();
        cluster.execute(1, "SELECT * FROM v").unwrap();
    });
}

/// The disks of the nodes that join take seconds for any work, so they get their votes late. In the later seeds they are
/// down meanwhile, for long enough to be out of service.
#[test]
fn no_second_node_is_up_while_the_first_is_the_only_voter() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1);
        let others = [cluster.add_machine(), cluster.add_machine()];
        others.into_iter().for_each(|machine| cluster.join(machine, [1]));
        let is_one_up = |cluster: &Cluster| others.iter().any(|&machine| cluster.is_up(machine));
        for turn in 0..60 {
            if seed >= 4 && turn == 6 * (seed - 3) {
                others.into_iter().for_each(|machine| cluster.kill(machine));
                cluster.run_for(Duration::from_secs(70));
                others.into_iter().for_each(|machine| cluster.join(machine, [1]));
            }
            others.into_iter().for_each(|machine| cluster.set_disk_hung(machine, true));
            cluster.run_until(Duration::from_secs(2 + seed % 4), is_one_up);
            others.into_iter().for_each(|machine| cluster.set_disk_hung(machine, false));
            if cluster.run_until(Duration::from_micros(100), is_one_up) {
                break;
            }
        }
        assert!(cluster.run_until(SETTLE, is_one_up));
        assert!(cluster.voters_known_to(1).len() > 1, "one disk holds the catalog");

        let old = cluster.copy_disk(1);
        create(&mut cluster, 1, "v");
        cluster.cut_power(1);
        cluster.restore_disk(1, &old);
        cluster.join(1, others);
        cluster.await_all_up();
        all_have(&mut cluster, "v");
    });
}

/// The seeds differ in how far the third node has come when its disk hangs for good.
#[test]
fn a_joining_node_whose_disk_hangs_keeps_no_other_from_the_second_vote() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1);
        let stuck = cluster.add_machine();
        cluster.join(stuck, [1]);
        for _ in 0..=seed {
            cluster.set_disk_hung(stuck, false);
            cluster.run_for(Duration::from_micros(100));
            cluster.set_disk_hung(stuck, true);
            cluster.run_for(Duration::from_secs(1));
        }
        if cluster.voters_known_to(1).len() == 1 {
            let sound = cluster.add_machine();
            cluster.join(sound, [1]);
            assert!(cluster.run_until(Duration::from_secs(60), |cluster| cluster.is_up(sound)), "it waits");
            assert!(cluster.voters_known_to(1).len() > 1, "one disk holds the catalog");
        }
    });
}

/// Adds a node that answers calls and passes its probes, but cannot make its voter's file.
fn add_node_that_cannot_vote(cluster: &mut Cluster) {
    let (stuck, file) = (cluster.add_machine(), cluster.voter_file(cluster.machines().len()));
    cluster.join(stuck, [1]);
    let has_joined = |_: &Cluster| catalog::owner_of(file.parent().unwrap()).unwrap().is_some();
    cluster.set_disk_hung(stuck, true);
    assert!(cluster.run_until(SETTLE, has_joined));
    std::os::unix::fs::symlink("missing/voter.redb", &file).unwrap();
    cluster.set_disk_hung(stuck, false);
}

/// The sound nodes join one after another, so each needs a change of its own.
#[test]
fn a_node_that_cannot_vote_keeps_no_other_from_a_later_vote() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1 + seed as usize % 2);
        add_node_that_cannot_vote(&mut cluster);
        while cluster.machines().len() < 5 {
            let sound = cluster.add_machine();
            cluster.join(sound, [1]);
            let is_due = |cluster: &Cluster| cluster.voters_known_to(1).len() == sound - 1 && cluster.is_up(sound);
            assert!(cluster.run_until(2 * SETTLE, is_due), "the voters are {:?}", cluster.voters_known_to(1));
        }
        create(&mut cluster, 1, "v");
    });
}

/// The seeds differ in who dies, which may be the leader or two voters, and in how many nodes cannot vote.
#[test]
fn a_node_that_cannot_vote_keeps_no_other_from_the_vote_of_a_dead_voter() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (dead, stuck) = [(&[2][..], 1), (&[1], 1), (&[2], 2), (&[2, 3], 1)][seed as usize % 4];
        let mut cluster = Cluster::found(seed, root, 5);
        (0..stuck).for_each(|_| add_node_that_cannot_vote(&mut cluster));
        let sound = cluster.add_machine();
        cluster.join(sound, [1]);
        cluster.await_all_up();
        create(&mut cluster, 1, "v");
        dead.iter().for_each(|&machine| cluster.kill(machine));
        let heir = cluster.transport(sound).me();
        let is_done = |voters: Vec<_>| voters.len() == 5 && voters.contains(&heir);
        let has_moved = cluster.run_until((3 + stuck) * SETTLE, |cluster| is_done(cluster.voters_known_to(5)));
        assert!(has_moved, "the voters are {:?}", cluster.voters_known_to(5));
        cluster.execute(sound, "SELECT * FROM v").unwrap();
        create(&mut cluster, sound, "later");
    });
}

/// Neither can take the vote when it is due. The seeds differ in which is mended then.
#[test]
fn a_node_that_was_passed_over_gets_the_vote_of_a_dead_voter_once_it_is_mended() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        (0..2).for_each(|_| add_node_that_cannot_vote(&mut cluster));
        cluster.await_all_up();
        let (voters, mended) = (cluster.voters_known_to(1), 6 + seed as usize % 2);
        cluster.kill(2);
        assert!(!cluster.run_until(6 * SETTLE, |cluster| cluster.voters_known_to(1) != voters));
        std::fs::remove_file(cluster.voter_file(mended)).unwrap();
        let heir = cluster.transport(mended).me();
        assert!(cluster.run_until(SETTLE, |cluster| cluster.voters_known_to(1).contains(&heir)));
    });
}

/// The node that cannot vote keeps the other a learner for a while. Its clock goes on, and that of the voters begins anew.
#[test]
fn voters_that_all_restart_beside_a_running_learner_go_on() {
    Runner::new(0..3).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1 + seed as usize % 3);
        let voters = cluster.machines();
        create(&mut cluster, 1, "v");
        cluster.run_for(2 * SETTLE);
        add_node_that_cannot_vote(&mut cluster);
        let learner = cluster.add_machine();
        cluster.join(learner, [1]);
        cluster.run_for(SETTLE / 10);
        assert_eq!(cluster.voters_known_to(1).len(), voters.len());
        voters.iter().for_each(|&machine| cluster.kill(machine));
        voters.iter().for_each(|&machine| cluster.start(machine));
        cluster.run_for(SETTLE / 2);
        for turn in 0..20 {
            let began = cluster.now();
            create(&mut cluster, 1, &format!("later{turn}"));
            assert!(cluster.now() - began < Duration::from_secs(1), "the voters start again and again");
            cluster.run_for(Duration::from_millis(200));
        }
        all_have(&mut cluster, "v");
    });
}
