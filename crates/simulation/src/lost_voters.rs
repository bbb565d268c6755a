//! All voters are destroyed, and an operator recovers the catalog from a standby's copy.

use std::{fs, path::Path, time::Duration};

use model::{SqlState, Value};
use rand::{Rng, seq::IndexedRandom};
use timeouts::LEASE;

use crate::{
    cluster::{Cluster, PATIENCE, Reply},
    runner::Runner,
};

const NODES: usize = 10;

/// A standby that can reach the leader has every commit that is older than this.
const MOST_LAG: Duration = Duration::from_secs(2);

/// Each commit adds its number to both tables, and takes the last number from a third.
struct Writer {
    machine: usize,
    acknowledged_at: Vec<Duration>,
    pending: Option<Reply>,
}

impl Writer {
    fn run_for(&mut self, cluster: &mut Cluster, time: Duration) {
        let end = cluster.now() + time;
        while cluster.now() < end {
            let n = self.acknowledged_at.len() + 1;
            let insert = |table| format!("INSERT INTO {table} SELECT {n}, k FROM generate_series(1, 20) k");
            let commit = format!("BEGIN; {}; {}; UPDATE last SET n = {n}; COMMIT", insert("a"), insert("b"));
            let reply = self.pending.get_or_insert_with(|| cluster.submit(self.machine, &commit));
            cluster.run_for(Duration::from_millis(400));
            if let Some((at, outcome)) = reply.get() {
                outcome.as_ref().unwrap();
                self.acknowledged_at.push(*at);
                self.pending = None;
            }
        }
    }
}

/// The number of commits that the cluster has, which must all be whole, and the first ones.
fn commits_kept(cluster: &mut Cluster, machine: usize) -> usize {
    let Value::Int(last) = cluster.execute(machine, "SELECT n FROM last").unwrap()[0][0] else { panic!() };
    for table in ["a", "b"] {
        let rows = cluster.execute(machine, &format!("SELECT n, count(*) FROM {table} GROUP BY n ORDER BY n")).unwrap();
        assert_eq!(rows, Vec::from_iter((1..=last).map(|n| [Value::Int(n), Value::Int(20)])), "{table}");
    }
    last as usize
}

fn settled_cluster(seed: u64, root: &Path, inline_bytes: usize) -> (Cluster, Vec<usize>, Vec<usize>) {
    let mut cluster = Cluster::found_with(seed, root, NODES, inline_bytes, [3, usize::MAX][seed as usize / 2 % 2]);
    let tables = "CREATE TABLE a (n int, k int) DISTRIBUTED BY (k); CREATE TABLE b (n int, k int) DISTRIBUTED BY (k); \
        CREATE TABLE last AS SELECT 0 AS n";
    cluster.execute(1, tables).unwrap();
    cluster.run_for(Duration::from_secs(15));
    let voters = cluster.machines_with_ids(&cluster.voters_known_to(1));
    let standbys = cluster.standbys_known_to(1);
    assert_eq!((voters.len(), standbys.len()), (5, 2));
    (cluster, voters, standbys)
}

/// In half of the runs the standby is cut off for the last seconds, in which files are written and another leader is elected.
#[test]
fn a_recovered_cluster_has_every_commit_up_to_a_point_and_none_in_part() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let is_behind = seed % 2 == 1;
        let (mut cluster, voters, standbys) = settled_cluster(seed, root, if is_behind { 0 } else { 64 << 10 });
        let (others, standby) = (cluster.machines_but(&voters), *standbys.choose(&mut cluster.random).unwrap());
        let machine = *others.iter().find(|machine| !standbys.contains(machine)).unwrap();
        let mut writer = Writer { machine, acknowledged_at: Vec::new(), pending: None };
        let time = cluster.random.random_range(Duration::from_secs(4)..Duration::from_secs(8));
        writer.run_for(&mut cluster, time);
        let last_contact = cluster.now();
        if is_behind {
            cluster.cut_power(standby);
            cluster.give_notice(voters[0]);
            writer.run_for(&mut cluster, Duration::from_secs(12));
        }
        voters.iter().for_each(|&voter| cluster.cut_power(voter));
        cluster.cut_power(standby);
        cluster.recover(standby, machine).unwrap();
        assert_eq!(cluster.recover(standby, machine).unwrap_err().state, SqlState::NOT_IN_PREREQUISITE_STATE);
        cluster.start(standby);
        let has_followed = |cluster: &Cluster, it: usize| it == standby || !cluster.exits(it).is_empty();
        assert!(cluster.run_until(PATIENCE, |all| others.iter().all(|&it| has_followed(all, it) && all.is_up(it))));

        let kept = commits_kept(&mut cluster, machine);
        let due = writer.acknowledged_at.iter().filter(|&&at| at + MOST_LAG < last_contact).count();
        assert!(kept >= due && due > 0, "it has {kept} commits of {due}");
        assert_eq!(kept < writer.acknowledged_at.len() && is_behind, is_behind);
        writer.acknowledged_at.truncate(kept);
        writer.pending = None;
        writer.run_for(&mut cluster, Duration::from_secs(3));
        cluster.run_for(2 * LEASE);
        let kept = commits_kept(&mut cluster, standby);
        assert!(kept >= writer.acknowledged_at.len());
        assert_eq!(cluster.voters_known_to(machine).len(), 5);
        let has_set_aside = |&it: &usize| cluster.dir_of(it).join("shards/set-aside").exists();
        assert!(!is_behind || others.iter().any(has_set_aside), "the files of the lost commits were deleted");
        assert!(others.iter().all(|&it| cluster.exits(it).len() == usize::from(it != standby)));

        // A voter that was not destroyed after all keeps its commits until the operator gives them up.
        cluster.may_halt = true;
        cluster.start(voters[0]);
        assert!(cluster.run_until(PATIENCE, |cluster| !cluster.exits(voters[0]).is_empty()));
        assert_eq!(cluster.exits(voters[0])[0].state, SqlState::DATA_CORRUPTED);
        for file in [cluster.voter_file(voters[0]), cluster.voter_log(voters[0])] {
            fs::remove_file(file).unwrap();
        }
        assert!(cluster.run_until(PATIENCE, |cluster| cluster.is_up(voters[0])));
        assert_eq!(commits_kept(&mut cluster, voters[0]), kept);
    });
}

#[test]
fn a_copy_that_is_cut_short_gives_an_earlier_state_and_one_without_its_rows_is_refused() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let (mut cluster, voters, standbys) = settled_cluster(seed, root, 64 << 10);
        let mut writer = Writer { machine: standbys[1], acknowledged_at: Vec::new(), pending: None };
        writer.run_for(&mut cluster, Duration::from_secs(6));
        voters.iter().chain(&standbys[..1]).for_each(|&machine| cluster.cut_power(machine));
        let path = cluster.dir_of(standbys[0]).join("catalog/standby");
        let mut bytes = fs::read(&path).unwrap();
        fs::write(&path, &bytes[..200]).unwrap();
        assert!(cluster.recover(standbys[0], standbys[1]).unwrap_err().message.contains("damaged"));

        let flipped = bytes.len() - 5000;
        bytes[flipped] ^= 1;
        fs::write(&path, bytes).unwrap();
        cluster.recover(standbys[0], standbys[1]).unwrap();
        cluster.start(standbys[0]);
        assert!(cluster.run_until(PATIENCE, |cluster| cluster.is_up(standbys[0])));
        assert!((1..writer.acknowledged_at.len() - 1).contains(&commits_kept(&mut cluster, standbys[0])));
    });
}

/// Each node without a vote is the only such replica of some shards.
#[test]
fn rows_that_are_written_while_a_replica_is_down_outlive_the_voters() {
    Runner::new(2..4).expect_no_failure(|seed, root| {
        let (mut cluster, voters, standbys) = settled_cluster(seed, root, 0);
        let others = cluster.machines_but(&[&voters[..], &standbys].concat());
        for &machine in &others {
            cluster.kill(machine);
            let create = format!("CREATE TABLE without_{machine} AS SELECT n FROM generate_series(1, 2000) n");
            cluster.execute(voters[0], &create).unwrap();
            cluster.run_for(MOST_LAG);
            if machine != others[2] {
                cluster.start(machine);
                cluster.await_all_up();
            }
        }
        voters.iter().chain(&standbys[..1]).for_each(|&machine| cluster.cut_power(machine));
        cluster.recover(standbys[0], standbys[1]).unwrap();
        [standbys[0], others[2]].into_iter().for_each(|machine| cluster.start(machine));
        assert!(cluster.run_until(PATIENCE, |cluster| cluster.is_up(standbys[0])));
        cluster.run_for(LEASE / 2);
        for machine in others {
            let sum = cluster.execute(standbys[0], &format!("SELECT sum(n)::bigint FROM without_{machine}"));
            assert_eq!(sum.unwrap(), [[Value::Int(2_001_000)]]);
        }
    });
}

/// Cuts the voters' power at once, and goes on from the copy of a standby.
fn lose_voters(cluster: &mut Cluster, voters: &[usize], standby: usize) {
    let others = cluster.machines_but(voters);
    let beside = *others.iter().find(|&&it| it != standby && cluster.is_up(it)).unwrap();
    voters.iter().chain([&standby]).for_each(|&machine| cluster.cut_power(machine));
    cluster.recover(standby, beside).unwrap();
    cluster.start(standby);
    let has_followed = |cluster: &Cluster, it: usize| it == standby || !cluster.exits(it).is_empty();
    assert!(cluster.run_until(PATIENCE, |all| others.iter().all(|&it| has_followed(all, it) && all.is_up(it))));
}

/// One standby is down meanwhile, so the other must have all.
#[test]
fn a_recovery_undoes_no_change_of_rights_and_repeats_no_value_of_a_sequence() {
    const DRAW: &str = "SELECT nextval('numbers')";
    const MANY: &str = "SELECT nextval('numbers') FROM generate_series(1, 5000)";
    const MAY_READ: &str = "SELECT has_table_privilege('ann', 'last', 'SELECT')";
    const SCENES: [&[&str]; 6] = [
        &[MANY, "REVOKE SELECT ON last FROM readers"],
        &[MANY, "REVOKE readers FROM ann"],
        &[DRAW, DRAW, DRAW],
        &[MANY, MANY],
        &[MANY, DRAW, DRAW],
        &[MANY, "SELECT setval('numbers', 40)", DRAW, DRAW, DRAW],
    ];
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let (mut cluster, voters, standbys) = settled_cluster(seed, root, 64 << 10);
        let setup = "CREATE USER ann; CREATE ROLE readers; GRANT readers TO ann; GRANT SELECT ON last TO readers; \
            CREATE SEQUENCE numbers";
        cluster.execute(1, setup).unwrap();
        cluster.kill(standbys[1]);
        cluster.run_for(MOST_LAG);
        let mut last = Vec::new();
        for statement in SCENES[seed as usize % SCENES.len()] {
            last = cluster.execute(voters[1], statement).unwrap().pop().unwrap_or(last);
        }
        cluster.start(standbys[1]);
        lose_voters(&mut cluster, &voters, standbys[0]);
        let next = cluster.execute(standbys[0], DRAW).unwrap().remove(0);
        let (&[Value::Int(last)], &[Value::Int(next)]) = (&last[..], &next[..]) else { panic!() };
        assert!(last < next && next <= last + last / 32 + 1, "{next} follows {last}");
        let is_revoked = SCENES[seed as usize % SCENES.len()][1].starts_with("REVOKE");
        assert_eq!(cluster.execute(standbys[0], MAY_READ).unwrap(), [[Value::Boolean(!is_revoked)]]);
    });
}

#[test]
fn standbys_that_are_down_hold_up_one_change_at_most() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let (mut cluster, voters, standbys) = settled_cluster(seed, root, 64 << 10);
        standbys.iter().for_each(|&standby| cluster.cut_power(standby));
        let began = cluster.now();
        (0..10).for_each(|n| drop(cluster.execute(voters[1], &format!("CREATE USER u{n}")).unwrap()));
        assert!(cluster.now() - began < timeouts::PROMISED_DELAY);

        cluster.start(standbys[0]);
        standbys[1..].iter().for_each(|&standby| cluster.start(standby));
        cluster.await_all_up();
        cluster.run_for(MOST_LAG);
        cluster.kill(standbys[1]);
        ["DROP USER u0", "DROP USER u1"].into_iter().for_each(|it| drop(cluster.execute(voters[1], it).unwrap()));
        cluster.start(standbys[1]);
        lose_voters(&mut cluster, &voters, standbys[0]);
        assert!(cluster.execute(standbys[0], "DROP USER u1").is_err());
    });
}

/// Whether a cluster of this size keeps a table if it loses its voters right after that, its first write.
fn keeps_its_first_write(seed: u64, root: &Path, nodes: usize) -> bool {
    let mut cluster = Cluster::found_with(seed, root, nodes, 0, [3, usize::MAX][seed as usize % 2]);
    cluster.run_for(Duration::from_secs(15));
    let (voters, standby) = (cluster.machines_with_ids(&cluster.voters_known_to(1)), cluster.standbys_known_to(1)[0]);
    cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 5000) n").unwrap();
    cluster.run_for(Duration::from_secs(1));
    if nodes == voters.len() + 1 {
        let alone =
            "SELECT FROM shardline.shards JOIN shardline.nodes USING (node) GROUP BY shard HAVING bool_and(is_voter)";
        return cluster.execute(1, &format!("SELECT count(*) FROM ({alone}) alone")).unwrap() == [[Value::Int(0)]];
    }
    lose_voters(&mut cluster, &voters, standby);
    cluster.execute(standby, "SELECT sum(n)::bigint FROM t").is_ok_and(|sum| sum == [[Value::Int(12_502_500)]])
}

#[test]
fn from_seven_nodes_on_even_the_first_write_outlives_the_voters() {
    Runner::new(0..8)
        .expect_no_failure(|seed, root| assert!(keeps_its_first_write(seed, root, 7 + seed as usize / 2 % 4)));
}

#[test]
fn six_nodes_keep_shards_on_voters_alone() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        crate::known_bug::shows("six nodes lose no shard with their voters", keeps_its_first_write(seed, root, 6));
    });
}

#[test]
fn a_copy_from_long_before_the_loss_has_all_its_files() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let (mut cluster, voters, standbys) = settled_cluster(seed, root, 0);
        cluster.execute(1, "INSERT INTO a SELECT k, k FROM generate_series(1, 4000) k").unwrap();
        cluster.run_for(MOST_LAG);
        standbys.iter().for_each(|&standby| cluster.kill(standby));
        cluster.execute(voters[0], "DROP TABLE a PURGE").unwrap();
        cluster.run_for(4 * LEASE);
        voters.iter().for_each(|&voter| cluster.cut_power(voter));
        let beside = cluster.machines_but(&[&voters[..], &standbys].concat())[0];
        cluster.recover(standbys[0], beside).unwrap();
        standbys.iter().for_each(|&standby| cluster.start(standby));
        assert!(cluster.run_until(PATIENCE, |cluster| cluster.is_up(standbys[0])));
        cluster.run_for(LEASE);
        let sum = cluster.execute(standbys[0], "SELECT sum(k)::bigint FROM a");
        assert!(sum.iter().all(|sum| *sum == [[Value::Int(8_002_000)]]), "{sum:?}");
        crate::known_bug::shows("a standby's old copy has all its files", sum.is_ok());
    });
}
