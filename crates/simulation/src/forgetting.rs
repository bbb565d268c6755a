//! Voters whose disks are old, empty or failing, several at once, and what the cluster may and may not do then.

use std::{path::Path, time::Duration};

use model::{SqlState, Value};
use rand::{Rng, seq::SliceRandom};

use crate::{
    cluster::{Cluster, PATIENCE},
    disk,
    runner::Runner,
};

/// Long enough for every wait and election that a start may take.
pub const SETTLE: Duration = Duration::from_secs(30);

pub fn create(cluster: &mut Cluster, machine: usize, view: &str) {
    cluster.execute(machine, &format!("CREATE VIEW {view} AS SELECT 1")).unwrap();
}

/// It may say that there is no catalog, but never that there is no such view.
pub fn never_denies(cluster: &mut Cluster, machine: usize, view: &str) {
    if cluster.is_up(machine)
        && let Err(error) = cluster.execute(machine, &format!("SELECT * FROM {view}"))
    {
        assert_eq!(error.state, SqlState::NODE_UNAVAILABLE, "{error:?}");
    }
}

pub fn denies(cluster: &mut Cluster, machine: usize, view: &str) -> bool {
    let select = format!("SELECT * FROM {view}");
    cluster.is_up(machine) && cluster.execute(machine, &select).is_err_and(|it| it.state == SqlState::UNDEFINED_TABLE)
}

pub fn all_have(cluster: &mut Cluster, view: &str) {
    cluster.await_all_up();
    cluster.run_for(SETTLE / 3);
    for machine in cluster.machines() {
        if cluster.is_running(machine) {
            cluster.execute(machine, &format!("SELECT * FROM {view}")).unwrap();
        }
    }
}

#[test]
fn two_voters_on_old_disks_wait_for_the_one_that_remembers() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        let old = [2, 3].map(|machine| (machine, cluster.copy_disk(machine)));
        cluster.isolate(&[4, 5]);
        create(&mut cluster, 1, "v");
        for (machine, disk) in &old {
            cluster.cut_power(*machine);
            cluster.restore_disk(*machine, disk);
        }
        cluster.heal();
        cluster.isolate(&[1]);
        [2, 3].into_iter().for_each(|machine| cluster.start(machine));
        cluster.run_for(SETTLE);
        never_denies(&mut cluster, 4, "v");
        cluster.heal();
        all_have(&mut cluster, "v");
    });
}

/// The only voter that has a commit stops at any moment after two others have begun to copy its log.
#[test]
fn empty_disks_that_have_not_caught_up_are_no_witnesses() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        cluster.isolate(&[4, 5]);
        let large = format!("CREATE OR REPLACE VIEW large AS SELECT '{}';", "x".repeat(50_000));
        cluster.execute(1, &large.repeat(30)).unwrap();
        create(&mut cluster, 1, "v");
        cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
        cluster.heal();
        [2, 3].into_iter().for_each(|machine| cluster.lose_catalog(machine));
        cluster.network().longest_delay = Duration::from_millis(100);
        cluster.machines().into_iter().for_each(|machine| cluster.start(machine));
        let has_begun = |cluster: &Cluster, machine| {
            let file = std::fs::read(cluster.voter_log(machine)).unwrap_or_default();
            file.windows(64).step_by(4096).any(|bytes| bytes == [b'x'; 64])
        };
        while !(has_begun(&cluster, 2) && has_begun(&cluster, 3)) {
            assert!(cluster.now() < 2 * PATIENCE, "they never began");
            cluster.run_for(Duration::from_millis(50));
        }
        cluster.cut_power(1);
        cluster.network().longest_delay = Duration::from_millis(1);
        cluster.run_for(SETTLE);
        never_denies(&mut cluster, 4, "v");
        cluster.start(1);
        all_have(&mut cluster, "v");
    });
}

/// In each round a majority takes a commit, and then all but one of them may forget it in any way, or be cloned from before
/// it. That one is out of reach for a while.
#[test]
fn no_mix_of_faults_loses_a_commit_that_one_voter_still_has() {
    Runner::new(0..12).expect_no_failure(any_mix);
}

fn any_mix(seed: u64, root: &Path) {
    let count = 3 + seed as usize % 3;
    let mut cluster = Cluster::found(seed, root, count);
    let mut voters = cluster.machines();
    for round in 0..3 {
        voters.shuffle(&mut cluster.random);
        let old = Vec::from_iter(voters.iter().map(|&machine| cluster.copy_disk(machine)));
        let (keeper, view) = (voters[0], format!("v{round}"));
        cluster.isolate(&voters[count / 2 + 1..]);
        cluster.run_for(SETTLE / 3);
        create(&mut cluster, keeper, &view);

        let (mut blank, mut failing) = (Vec::new(), Vec::new());
        for (place, old) in old.iter().enumerate().skip(1) {
            let machine = voters[place];
            match cluster.random.random_range(0..6) {
                0 => continue,
                1 => {
                    cluster.set_disk_hung(machine, true);
                    failing.push(machine);
                    continue;
                }
                _ => cluster.cut_power(machine),
            }
            match cluster.random.random_range(0..5) {
                0 => {}
                1 => {
                    cluster.lose_catalog(machine);
                    blank.push(machine);
                }
                2 => {
                    voters[place] = cluster.add_machine();
                    cluster.restore_disk(voters[place], old);
                }
                _ => cluster.restore_disk(machine, old),
            }
        }
        cluster.heal();
        if cluster.random.random_bool(0.5) {
            cluster.cut_power(keeper)
        } else {
            cluster.isolate(&[keeper])
        }
        let start = |cluster: &mut Cluster, machine| {
            cluster.join(machine, voters.iter().copied().filter(|&other| other != machine));
        };
        for &machine in &voters[1..] {
            start(&mut cluster, machine);
            let gap = cluster.random.random_range(Duration::ZERO..Duration::from_secs(3));
            cluster.run_for(gap);
        }
        cluster.run_for(SETTLE / 2);
        voters[1..].iter().filter(|it| !failing.contains(it)).for_each(|&it| never_denies(&mut cluster, it, &view));

        cluster.heal();
        failing.into_iter().for_each(|machine| cluster.set_disk_hung(machine, false));
        start(&mut cluster, keeper);
        if blank.len() > count / 2 {
            cluster.run_for(SETTLE / 3);
            blank.into_iter().for_each(|machine| cluster.write_off(machine, machine));
        }
        (0..=round).for_each(|round| all_have(&mut cluster, &format!("v{round}")));
    }
}

#[test]
fn an_operators_word_brings_back_one_whole_copy_beside_two_empty_disks() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        create(&mut cluster, 3, "v");
        cluster.run_for(SETTLE / 3);
        for machine in [1, 2] {
            cluster.cut_power(machine);
            cluster.wipe(machine);
        }
        [1, 2].into_iter().for_each(|machine| cluster.start(machine));
        assert!(!cluster.run_until(2 * SETTLE, |cluster| cluster.is_up(1) || cluster.is_up(2)));
        cluster.write_off(3, 1);
        all_have(&mut cluster, "v");
    });
}

/// Raft's log has all three voters. The other files, which are written later, have only the first.
#[test]
fn an_operators_word_reaches_the_voters_that_only_the_log_names() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1);
        let later = [(); 2].map(|()| cluster.add_machine());
        later.into_iter().for_each(|machine| cluster.join(machine, [1]));
        assert!(cluster.run_until(SETTLE, |cluster| cluster.voters_known_to(1).len() == 3));
        let old = later.map(|machine| (machine, cluster.copy_disk(machine)));
        cluster.await_all_up();
        cluster.run_for(Duration::from_millis(100));
        cluster.kill(1);
        for (machine, disk) in &old {
            cluster.kill(*machine);
            let log = std::fs::read(cluster.voter_log(*machine)).unwrap();
            cluster.restore_disk(*machine, disk);
            std::fs::write(cluster.voter_log(*machine), log).unwrap();
        }
        later.into_iter().for_each(|machine| cluster.start(machine));
        cluster.run_for(SETTLE / 3);
        cluster.write_off(later[seed as usize % 2], 1);
        cluster.await_all_up();
        create(&mut cluster, 2, "v");
    });
}

#[test]
fn a_first_node_on_a_disk_from_when_it_was_alone_waits_for_the_peers_that_it_was_told_of() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1);
        let old = cluster.copy_disk(1);
        // It is the usual way to set up a cluster: the founder is stopped, and then all start with the same list.
        cluster.kill(1);
        let others = [cluster.add_machine(), cluster.add_machine()];
        cluster.machines().into_iter().for_each(|machine| cluster.start(machine));
        cluster.await_all_up();
        create(&mut cluster, 1, "v");

        cluster.cut_power(1);
        cluster.restore_disk(1, &old);
        // An empty node answers, which says nothing of the other.
        let empty = cluster.add_machine();
        cluster.isolate(&[1, empty]);
        cluster.start(1);
        if seed % 2 == 0 {
            cluster.join(empty, [1]);
        }
        assert!(!cluster.run_until(SETTLE, |cluster| cluster.is_up(1)), "it serves without {others:?}");
        cluster.heal();
        all_have(&mut cluster, "v");
    });
}

#[test]
fn voters_on_disks_from_a_smaller_cluster_wait_for_the_peers_that_they_were_told_of() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 2 + seed as usize % 2);
        let first = cluster.machines();
        let old = Vec::from_iter(first.iter().map(|&machine| cluster.copy_disk(machine)));
        let later = [cluster.add_machine(), cluster.add_machine()];
        later.into_iter().for_each(|machine| cluster.start(machine));
        cluster.await_all_up();
        create(&mut cluster, 1, "v");
        cluster.run_for(SETTLE / 10);

        cluster.isolate(&first);
        first.iter().for_each(|&machine| cluster.cut_power(machine));
        for (&machine, old) in first.iter().zip(&old) {
            cluster.restore_disk(machine, old);
            cluster.start(machine);
        }
        cluster.run_for(SETTLE);
        never_denies(&mut cluster, 1, "v");
        cluster.heal();
        all_have(&mut cluster, "v");
    });
}

/// All voters return on old disks. A node without a vote remembers what they had, in its memory or only on its disk.
#[test]
fn a_node_that_meets_another_history_stops_and_the_others_go_on() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 6);
        cluster.may_halt = true;
        let other = cluster.execute(1, "SELECT substr(node, 2)::int FROM shardline.nodes WHERE NOT is_voter").unwrap();
        let Value::Int(other) = other[0][0] else { panic!() };
        let (other, voters) = (other as usize, cluster.machines_but(&[other as usize]));
        let old = Vec::from_iter(voters.iter().map(|&machine| cluster.copy_disk(machine)));
        (0..20).for_each(|number| create(&mut cluster, other, &format!("lost{number}")));
        cluster.run_for(Duration::from_secs(3));
        cluster.isolate(&[other]);
        if seed % 2 == 0 {
            cluster.kill(other);
        }
        voters.iter().for_each(|&machine| cluster.cut_power(machine));
        for (&machine, old) in voters.iter().zip(&old) {
            cluster.restore_disk(machine, old);
            cluster.start(machine);
        }
        cluster.await_all_up();
        // The new history is the shorter one, or the longer.
        (0..[1, 40][seed as usize / 2 % 2]).for_each(|it| create(&mut cluster, voters[0], &format!("later{it}")));

        cluster.heal();
        cluster.start(other);
        assert!(cluster.run_until(SETTLE, |cluster| cluster.exits(other).len() >= 2), "it went on");
        assert!(cluster.exits(other).iter().all(|exit| exit.message.contains("another history")));
        cluster.kill(other);
        create(&mut cluster, voters[1], "last");
        all_have(&mut cluster, "last");
        assert!(voters.iter().all(|&machine| cluster.exits(machine).is_empty()));
    });
}

/// The operator was wrong: the voter that had the commits comes back.
#[test]
fn a_voter_with_another_history_stops_and_keeps_its_log() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        cluster.may_halt = true;
        let old = [2, 3].map(|machine| (machine, cluster.copy_disk(machine)));
        (0..20).for_each(|number| create(&mut cluster, 1, &format!("forgotten{number}")));
        cluster.isolate(&[1]);
        for (machine, disk) in &old {
            cluster.cut_power(*machine);
            cluster.restore_disk(*machine, disk);
        }
        [2, 3].into_iter().for_each(|machine| cluster.start(machine));
        cluster.run_for(SETTLE / 3);
        cluster.write_off(2, 1);
        cluster.await_all_up();
        (0..[1, 40][seed as usize % 2]).for_each(|number| create(&mut cluster, 2, &format!("later{number}")));
        cluster.heal();
        assert!(cluster.run_until(SETTLE, |cluster| cluster.exits(1).len() >= 2), "it went on");
        cluster.kill(1);
        assert!(std::fs::read(cluster.voter_log(1)).unwrap().windows(11).any(|bytes| bytes == b"forgotten19"));
        all_have(&mut cluster, "later0");
    });
}

/// The voter that was written off still leads when it comes back, and tells the others how far it has committed. Their
/// disks are slow, so their next leader sends heartbeats before it has committed anything itself.
#[test]
fn a_deposed_leader_with_another_history_ends_no_sound_voter() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        cluster.may_halt = true;
        let old = [2, 3].map(|machine| (machine, cluster.copy_disk(machine)));
        (0..20).for_each(|number| create(&mut cluster, 1, &format!("forgotten{number}")));
        cluster.isolate(&[1]);
        for (machine, disk) in &old {
            cluster.cut_power(*machine);
            cluster.restore_disk(*machine, disk);
            cluster.start(*machine);
        }
        cluster.run_for(SETTLE / 3);
        cluster.write_off(2, 1);
        cluster.await_all_up();
        create(&mut cluster, 2, "later");
        cluster.heal();
        cluster.run_for(SETTLE / 30);
        cluster.longest_disk_wait = Duration::from_millis(200);
        cluster.run_for(SETTLE);
        cluster.kill(1);
        assert!([2, 3].iter().all(|&sound| cluster.exits(sound).is_empty()), "a sound voter has ended");
        all_have(&mut cluster, "later");
    });
}

/// All voters go back to before a table was made. The node without a vote still has files of it.
#[test]
fn a_node_sweeps_no_files_by_a_catalog_that_was_rolled_back() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 6);
        cluster.may_halt = true;
        cluster.run_for(SETTLE);
        let other = cluster.execute(1, "SELECT substr(node, 2)::int FROM shardline.nodes WHERE NOT is_voter").unwrap();
        let Value::Int(other) = other[0][0] else { panic!() };
        let (other, voters) = (other as usize, cluster.machines_but(&[other as usize]));
        let old = Vec::from_iter(voters.iter().map(|&machine| cluster.copy_disk(machine)));
        cluster.execute(other, "CREATE TABLE t AS SELECT n FROM generate_series(1, 2000) n").unwrap();
        cluster.run_for(Duration::from_secs(3));
        let files = files_in(&cluster.copy_disk(other).join("shards"));
        assert!(files > files_in(&old[0].join("shards")), "it has no segment");
        if seed % 2 == 0 {
            cluster.kill(other);
        }
        voters.iter().for_each(|&machine| cluster.cut_power(machine));
        for (&machine, old) in voters.iter().zip(&old) {
            cluster.restore_disk(machine, old);
            cluster.start(machine);
        }
        assert!(cluster.run_until(PATIENCE, |cluster| cluster.is_up(voters[0])));
        (0..20).for_each(|number| create(&mut cluster, voters[0], &format!("later{number}")));
        cluster.start(other);
        cluster.run_for(3 * timeouts::LEASE);
        assert!(!cluster.exits(other).is_empty());
        assert_eq!(files_in(&cluster.copy_disk(other).join("shards")), files);
    });
}

fn files_in(dir: &Path) -> usize {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| if path.is_dir() { files_in(&path) } else { 1 }).sum()
}

#[test]
fn what_was_written_before_a_failed_sync_is_written_again_before_it_is_believed() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1);
        disk::fail_next_large_sync(&cluster.voter_log(1));
        // The entry is in the cache, so the voter finds it when it opens its file again.
        cluster.execute(1, &format!("CREATE VIEW first AS SELECT '{}'", "x".repeat(disk::LARGE_SYNC_BYTES))).unwrap();
        assert!(cluster.now() > Duration::from_secs(5), "no sync has failed");
        create(&mut cluster, 1, "second");
        disk::forget_failed_writes(&cluster.voter_log(1));
        cluster.cut_power(1);
        cluster.start(1);
        all_have(&mut cluster, "first");
        all_have(&mut cluster, "second");
    });
}

#[test]
fn a_drain_beside_a_dead_node_waits_with_its_vote() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        cluster.cut_power(3);
        cluster.run_for(Duration::from_secs(8 * (seed % 2)));
        cluster.execute(1, "DRAIN NODE 'n2'").unwrap();
        cluster.run_for(SETTLE);
        create(&mut cluster, 1, "v");
        cluster.start(3);
        cluster.run_for(SETTLE);
        let voters = cluster.execute(1, "SELECT count(*) FROM shardline.nodes WHERE is_voter").unwrap();
        assert_eq!(voters, [[Value::Int(2)]]);
    });
}

#[test]
fn a_new_cluster_whose_last_active_node_is_lost_refuses_rows_until_it_returns() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        cluster.cut_power(3);
        cluster.execute(1, "DRAIN NODE 'n1'").unwrap();
        cluster.execute(1, "DRAIN NODE 'n2'").unwrap();
        cluster.run_for(2 * SETTLE);
        let create = "CREATE TABLE t AS SELECT generate_series(1, 1000) AS n";
        assert_eq!(cluster.execute(1, create).unwrap_err().state, SqlState::NODE_UNAVAILABLE);
        cluster.start(3);
        cluster.run_for(SETTLE);
        cluster.execute(3, create).unwrap();
        assert_eq!(cluster.execute(3, "SELECT count(*) FROM t").unwrap(), [[Value::Int(1000)]]);
    });
}

#[test]
fn a_node_that_was_away_while_all_voters_changed_finds_the_new_ones() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        let [away, steady] = [(); 2].map(|()| cluster.add_machine());
        [away, steady].into_iter().for_each(|machine| cluster.start(machine));
        cluster.await_all_up();
        cluster.run_for(SETTLE / 10);
        cluster.set_paused(away, true);
        cluster.run_for(SETTLE / 3);
        for old in 1..=5 {
            cluster.execute(steady, &format!("DRAIN NODE 'n{old}'")).unwrap();
            cluster.run_for(SETTLE / 10);
        }
        create(&mut cluster, steady, "v");
        (1..=5).for_each(|old| cluster.kill(old));
        cluster.set_paused(away, false);
        all_have(&mut cluster, "v");
    });
}

/// The first start gets its incarnation from witnesses, and ends before there is a leader to record it.
#[test]
fn a_start_with_a_wrong_clock_does_not_fence_the_next() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        create(&mut cluster, 1, "v");
        cluster.machines().into_iter().for_each(|machine| cluster.kill(machine));
        [1, 2].into_iter().for_each(|machine| cluster.start(machine));
        cluster.run_for(Duration::from_secs(2));
        cluster.move_wall_clock(3, |time| time + Duration::from_secs(86_400));
        cluster.start(3);
        cluster.run_for(Duration::from_millis(600 + 100 * (seed % 8)));
        cluster.kill(3);
        cluster.move_wall_clock(3, |time| time - Duration::from_secs(86_400));
        cluster.run_for(SETTLE / 3);
        cluster.longest_disk_wait = Duration::from_millis(50);
        cluster.start(3);
        all_have(&mut cluster, "v");
    });
}

/// The first node that the empty one asks has no vote, and still lists the voter that had the address before the last.
#[test]
fn an_empty_disk_takes_the_place_of_the_latest_voter_at_its_address() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 4);
        create(&mut cluster, 2, "v");
        cluster.leaving = Some(1);
        cluster.execute(2, "DRAIN NODE 'n1'").unwrap();
        cluster.run_for(SETTLE / 10);
        cluster.kill(1);
        for all_restart in [false, true] {
            (2..=4).filter(|&machine| all_restart || machine == 3).for_each(|machine| cluster.kill(machine));
            cluster.wipe(3);
            (1..=4).filter(|&machine| all_restart || machine == 3).for_each(|machine| cluster.start(machine));
            cluster.await_all_up();
            cluster.run_for(SETTLE / 10);
        }
        cluster.execute(3, "SELECT * FROM v").unwrap();
    });
}
