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
