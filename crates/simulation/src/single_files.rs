//! Single files of the catalog are old or missing, and the power fails at any step of the recovery that follows.

use std::{fs, path::Path, time::Duration};

use rand::{Rng, seq::SliceRandom};

use crate::{
    cluster::{Cluster, PATIENCE},
    forgetting::{SETTLE, all_have, create, denies, never_denies},
    runner::Runner,
};

const FILES: [&str; 4] = ["identity", "memo", "voter.redb", "voter.wal"];

/// Nodes lose their power, and start again, at moments that are close together.
fn flicker(cluster: &mut Cluster, machines: &[usize], mut meanwhile: impl FnMut(&mut Cluster)) {
    for _ in 0..cluster.random.random_range(0..12) {
        let longest = Duration::from_millis([20, 300, 3_000][cluster.random.random_range(0..3)]);
        let (wait, victim) =
            (cluster.random.random_range(Duration::ZERO..longest), cluster.random.random_range(0..machines.len()));
        meanwhile(cluster);
        cluster.run_for(wait);
        cluster.cut_power(machines[victim]);
        cluster.start(machines[victim]);
    }
}

#[test]
fn no_mix_of_old_and_missing_files_loses_a_commit_that_one_voter_still_has() {
    Runner::new(0..4).expect_no_failure(|seed, root| mix_old_and_missing_files(seed, root, false));
}

#[test]
fn no_log_or_state_that_is_put_back_without_the_other_loses_a_commit_that_one_voter_still_has() {
    Runner::new(0..4).expect_no_failure(|seed, root| mix_old_and_missing_files(seed, root, true));
}

fn mix_old_and_missing_files(seed: u64, root: &Path, parts_the_pair: bool) {
    let count = 2 + seed as usize % 4;
    let mut cluster = Cluster::found(seed, root, count);
    let mut copies = vec![Vec::new(); count];
    for round in 0..3 {
        cluster.machines().into_iter().for_each(|machine| copies[machine - 1].push(cluster.copy_disk(machine)));
        let mut voters = cluster.machines();
        voters.shuffle(&mut cluster.random);
        let (keeper, view) = (voters.pop().unwrap(), format!("v{round}"));
        create(&mut cluster, keeper, &view);
        cluster.run_for(Duration::from_secs(1));
        for (position, &machine) in voters.iter().enumerate() {
            cluster.cut_power(machine);
            // An operator must speak if most logs are missing, or an identity is. A log that does not match its state is missing.
            let may_be_blank = position < count / 2;
            let groups = match may_be_blank && parts_the_pair {
                true => Vec::from_iter(FILES.chunks(1)),
                false => vec![&FILES[..1], &FILES[1..2], &FILES[2..]],
            };
            for names in groups {
                let old = copies[machine - 1][cluster.random.random_range(0..=round)].join("catalog");
                let fate = cluster.random.random_range(0..3);
                for &name in names {
                    let file = cluster.voter_file(machine).with_file_name(name);
                    match fate {
                        0 if name != "identity" && may_be_blank => drop(fs::remove_file(file)),
                        1 if old.join(name).exists() => crate::disk::put_back(&old.join(name), &file),
                        _ => {}
                    }
                }
            }
        }
        cluster.isolate(&[keeper]);
        voters.iter().for_each(|&machine| cluster.start(machine));
        flicker(&mut cluster, &voters, |_| {});
        cluster.run_for(SETTLE / 3);
        never_denies(&mut cluster, voters[0], &view);
        cluster.heal();
        let all = cluster.machines();
        flicker(&mut cluster, &all, |_| {});
        all_have(&mut cluster, &view);
    }
}

/// The segments of the lost commit would be swept away. In some seeds there are other voters, which have all forgotten too.
#[test]
fn a_node_whose_catalog_folder_alone_is_old_stops_until_the_commits_are_given_up() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, [1, 3][seed as usize % 2]);
        cluster.may_halt = true;
        let all = cluster.machines();
        cluster.run_for(SETTLE / 10);
        let old = Vec::from_iter(all.iter().map(|&machine| cluster.copy_disk(machine)));
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 100) n").unwrap();
        cluster.run_for(SETTLE / 10);
        all.iter().for_each(|&machine| cluster.kill(machine));
        for (&machine, old) in all.iter().zip(&old) {
            for name in FILES {
                let file = cluster.voter_file(machine).with_file_name(name);
                crate::disk::put_back(&old.join("catalog").join(name), &file);
            }
            cluster.start(machine);
        }
        let has_stopped = |cluster: &Cluster| all.iter().any(|&machine| !cluster.exits(machine).is_empty());
        assert!(cluster.run_until(SETTLE, has_stopped), "nobody has noticed");
        cluster.run_for(SETTLE);
        all.iter().for_each(|&machine| never_denies(&mut cluster, machine, "t"));

        for &machine in &all {
            cluster.kill(machine);
            fs::remove_file(cluster.voter_file(machine).with_file_name("memo")).unwrap();
        }
        for _ in 0..2 {
            all.iter().for_each(|&machine| cluster.start(machine));
            cluster.await_all_up();
            assert!(denies(&mut cluster, 1, "t"));
            all.iter().for_each(|&machine| cluster.kill(machine));
        }
    });
}

/// Nothing is committed between the loss of the folder and the end of the process.
#[test]
fn a_node_whose_segments_were_deleted_under_it_still_notices_an_old_catalog_folder() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1);
        cluster.may_halt = true;
        cluster.run_for(SETTLE / 10);
        let old = cluster.copy_disk(1).join("catalog");
        create(&mut cluster, 1, "v");
        cluster.run_for(SETTLE);
        fs::remove_dir_all(cluster.voter_file(1).parent().unwrap().with_file_name("shards")).unwrap();
        cluster.run_for(SETTLE / 3);
        cluster.kill(1);
        for name in FILES {
            crate::disk::put_back(&old.join(name), &cluster.voter_file(1).with_file_name(name));
        }
        cluster.start(1);
        assert!(cluster.run_until(SETTLE, |cluster| !cluster.exits(1).is_empty()), "it has not noticed");
    });
}

/// The identities still say who got the id 3, which the catalog has forgotten and gives again.
#[test]
fn nodes_that_have_given_up_a_join_accept_the_next_node_with_its_id() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 2);
        create(&mut cluster, 1, "v");
        let old = [1, 2].map(|machine| (machine, cluster.copy_disk(machine)));
        let third = cluster.add_machine();
        cluster.start(third);
        cluster.await_all_up();
        cluster.run_for(SETTLE / 10);
        cluster.machines().into_iter().for_each(|machine| cluster.kill(machine));
        for (machine, old) in old {
            cluster.put_back_catalog(machine, &old);
            fs::remove_file(cluster.voter_file(machine).with_file_name("memo")).unwrap();
            cluster.start(machine);
        }
        cluster.run_for(SETTLE / 10);
        cluster.write_off(1, third);
        cluster.await_all_up();
        cluster.wipe(third);
        cluster.start(third);
        all_have(&mut cluster, "v");
        assert!(cluster.machines().into_iter().all(|machine| cluster.exits(machine).is_empty()));
    });
}

/// A new node knocks all through the voters' start. In the later seeds one of them loses its power just after the join.
#[test]
fn a_node_that_joins_while_the_voters_give_up_a_join_stops_neither() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 2);
        create(&mut cluster, 1, "v");
        let old = [1, 2].map(|machine| (machine, cluster.copy_disk(machine)));
        let third = cluster.add_machine();
        cluster.start(third);
        cluster.await_all_up();
        cluster.run_for(SETTLE / 10);
        cluster.machines().into_iter().for_each(|machine| cluster.kill(machine));
        for (machine, old) in old {
            cluster.put_back_catalog(machine, &old);
            fs::remove_file(cluster.voter_file(machine).with_file_name("memo")).unwrap();
            cluster.start(machine);
        }
        let (new, asked) = (cluster.add_machine(), 1 + seed as usize % 2);
        cluster.join(new, [asked]);
        cluster.run_for(SETTLE / 10);
        cluster.write_off(1, third);
        if seed >= 4 {
            assert!(cluster.run_until(PATIENCE, |cluster| cluster.transport(new).lineage() != Default::default()));
            cluster.cut_power(3 - asked);
            cluster.join(3 - asked, [asked]);
        }
        all_have(&mut cluster, "v");
    });
}

/// The word may reach only some of the voters. In the end the one that was written off returns after all.
#[test]
fn power_cuts_around_an_operators_word_lose_no_commit_that_a_running_voter_has() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3 + seed as usize % 4);
        let mut rest = cluster.machines();
        rest.shuffle(&mut cluster.random);
        let gone = rest.pop().unwrap();
        let old = cluster.copy_disk(rest[0]);
        create(&mut cluster, gone, "v");
        cluster.run_for(Duration::from_secs(1));
        cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
        cluster.restore_disk(rest[0], &old);
        rest.iter().for_each(|&machine| cluster.start(machine));
        let tell = |cluster: &mut Cluster| {
            let told = rest[cluster.random.random_range(0..rest.len())];
            cluster.write_off(told, gone);
        };
        flicker(&mut cluster, &rest, tell);
        let began = cluster.now();
        while !rest.iter().all(|&machine| cluster.is_up(machine)) {
            assert!(cluster.now() < began + PATIENCE, "the word did not help");
            tell(&mut cluster);
            cluster.run_for(SETTLE / 6);
        }
        all_have(&mut cluster, "v");
        create(&mut cluster, rest[0], "later");
        cluster.start(gone);
        let all = cluster.machines();
        flicker(&mut cluster, &all, |_| {});
        ["v", "later"].into_iter().for_each(|view| all_have(&mut cluster, view));
    });
}
