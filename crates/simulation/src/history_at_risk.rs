//! Random changes of tables under wrong clocks, cuts during a commit and disks that fill for a while. No past state may read
//! as another, none may go early, and the newest large change can always be undone.

use std::{collections::BTreeMap, path::Path, time::Duration};

use model::{Result, SqlState, Value};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    cluster::{Cluster, PAUSE},
    known_bug,
    runner::Runner,
    system::{FREE_BYTES, SMALL_DISK_BYTES},
};

const STEPS: usize = 60;

/// Each with the rows that it is filled with.
const TABLES: [(&str, i64); 3] = [("tiny", 3), ("small", 500), ("large", 2000)];

/// In seconds. The catalog cannot rule out a clock that is off by less than `NEAR`.
const CLOCK_ERRORS: [i64; 6] = [-172_800, -60, -3, 3, 60, 172_800];
const NEAR: Duration = Duration::from_secs(5);

/// The count and the sum of a table's values. No two states of a table that have rows have the same.
type Digest = (i64, i64);

struct Moment {
    time: String,
    tables: BTreeMap<&'static str, Digest>,
    /// The table whose state a change has ended since that is always kept.
    must_be_kept: Option<&'static str>,
}

struct Story {
    cluster: Cluster,
    tables: BTreeMap<&'static str, Digest>,
    moments: Vec<Moment>,
    last_value: i64,
    /// The machine whose clock is wrong, and by how many seconds.
    wrong_clock: Option<(usize, i64)>,
    /// Until then, a commit through a machine whose clock was nearly right may have left the time in doubt.
    in_doubt_until: Duration,
}

#[test]
fn no_clock_no_cut_and_no_passing_shortage_costs_a_state_or_shows_another() {
    Runner::new(0..6).expect_no_failure(tell);
}

fn tell(seed: u64, root: &Path) {
    let cluster = Cluster::found_inlining(seed, root, 3, [256 << 10, 0][seed as usize % 2]);
    let (tables, moments, last_value, wrong_clock, in_doubt_until) = Default::default();
    let mut story = Story { cluster, tables, moments, last_value, wrong_clock, in_doubt_until };
    // Its files are large enough to be worth giving up.
    story.run("CREATE TABLE dropped AS SELECT k, md5(k::text) FROM generate_series(1, 100000) k");
    story.run("DROP TABLE dropped");
    for _ in 0..STEPS {
        story.change();
        story.strike();
        let moment = story.cluster.random.random_range(0..story.moments.len());
        story.check(moment);
    }
    (0..story.moments.len()).for_each(|moment| story.check(moment));
    assert_eq!(story.run("UNDROP TABLE dropped; SELECT count(*) FROM dropped"), [[Value::Int(100_000)]]);
}

impl Story {
    /// Through any machine.
    fn run(&mut self, text: &str) -> Vec<Vec<Value>> {
        let machine = *self.cluster.machines().choose(&mut self.cluster.random).unwrap();
        self.cluster.note(format_args!("n{machine}: {text}"));
        let rows = self.cluster.execute(machine, text).unwrap_or_else(|error| panic!("{text}: {error}"));
        if self.wrong_clock.is_some_and(|(wrong, error)| wrong == machine && error.unsigned_abs() <= NEAR.as_secs()) {
            self.in_doubt_until = self.cluster.now() + NEAR;
        }
        rows
    }

    fn right_machines(&self) -> Vec<usize> {
        self.cluster.machines_but(self.wrong_clock.map(|it| it.0).as_slice())
    }

    fn note_moment(&mut self, machine: usize) {
        self.cluster.run_for(Duration::from_millis(50));
        let Value::Text(time) = self.cluster.execute(machine, "SELECT now()::text").unwrap()[0][0].clone() else {
            panic!()
        };
        self.moments.push(Moment { time, tables: self.tables.clone(), must_be_kept: None });
        self.cluster.run_for(Duration::from_millis(50));
    }

    fn next_value(&mut self) -> i64 {
        self.last_value += 10_000;
        self.last_value
    }

    fn change(&mut self) {
        self.note_moment(self.right_machines()[0]);
        let (began, (name, size)) = (self.cluster.now(), *TABLES.choose(&mut self.cluster.random).unwrap());
        let (before, value) = (self.tables.remove(name), self.next_value());
        let (rows, sum) = before.unwrap_or_default();
        let fill = format!("INSERT INTO {name} SELECT {value} FROM generate_series(1, {size})");
        let (text, after, changed_rows) = match self.cluster.random.random_range(0..12) {
            _ if before.is_none() => (format!("CREATE TABLE {name} (v bigint)"), Some((0, 0)), 0),
            _ if rows == 0 => (fill, Some((size, size * value)), 0),
            0 => (format!("DROP TABLE {name}"), None, i64::MAX),
            1 => (format!("TRUNCATE {name}"), Some((0, 0)), i64::MAX),
            2 => (format!("DELETE FROM {name}"), Some((0, 0)), rows),
            3 | 4 => (format!("INSERT INTO {name} VALUES ({value})"), Some((rows + 1, sum + value)), 0),
            _ => (format!("UPDATE {name} SET v = {value}"), Some((rows, rows * value)), rows),
        };
        self.run(&text);
        self.tables.extend(after.map(|after| (name, after)));
        if changed_rows > 0 && self.in_doubt_until < began {
            let moment = self.moments.len() - 1;
            self.moments[moment].must_be_kept = Some(name);
            self.check(moment);
            self.moments[moment].must_be_kept.take_if(|_| changed_rows < 1000);
        }
    }

    fn strike(&mut self) {
        let machine = *self.cluster.machines().choose(&mut self.cluster.random).unwrap();
        match self.cluster.random.random_range(0..16) {
            0..4 => {
                let error = *CLOCK_ERRORS.choose(&mut self.cluster.random).unwrap();
                let was_wrong = self.wrong_clock.take();
                self.wrong_clock = was_wrong.is_none().then_some((machine, error));
                let (machine, seconds) = was_wrong.map_or((machine, error), |(machine, error)| (machine, -error));
                self.cluster.note(format_args!("n{machine}'s clock moves by {seconds} s"));
                self.cluster.move_wall_clock(machine, |time| moved(time, seconds));
                // Voters restart if two clocks leap forward at once.
                self.cluster.run_for(Duration::from_secs(if was_wrong.is_some() { 10 } else { 3 }));
            }
            4 => self.hold_up_a_commit(machine),
            5 => {
                self.cluster.note(format_args!("n{machine}'s disk is full for a while"));
                FREE_BYTES.lock().insert(self.cluster.dir_of(machine).into(), SMALL_DISK_BYTES / 16);
                self.cluster.run_for(Duration::from_secs(20));
                FREE_BYTES.lock().clear();
                self.cluster.run_for(Duration::from_secs(10));
            }
            7 => self.drop_on_full_disks(),
            6 => self.cluster.run_for(Duration::from_secs(40)),
            _ => {}
        }
    }

    /// What is left of the reserve is for the drop alone.
    fn drop_on_full_disks(&mut self) {
        self.run("CREATE TABLE victim AS SELECT generate_series(1, 100) AS k");
        let dirs = self.cluster.machines().into_iter().map(|it| self.cluster.dir_of(it).into());
        FREE_BYTES.lock().extend(dirs.map(|dir| (dir, SMALL_DISK_BYTES / 64)));
        self.cluster.run_for(Duration::from_secs(2));
        assert_eq!(self.cluster.execute(1, "CREATE TABLE copy CLONE victim").unwrap_err().state, SqlState::DISK_FULL);
        self.run("DROP TABLE victim");
        assert_eq!(self.run("SELECT count(*) FROM shardline.past_states WHERE name = 'victim'"), [[Value::Int(0)]]);
        FREE_BYTES.lock().clear();
        self.cluster.run_for(Duration::from_secs(10));
    }

    /// Another commit overtakes it, well after a moment at which neither had been made.
    fn hold_up_a_commit(&mut self, machine: usize) {
        let Some((name, (rows, sum))) = self.tables.clone().into_iter().max_by_key(|it| it.1) else { return };
        let other = self.right_machines().into_iter().find(|&it| it != machine).unwrap();
        let (late, early) = (self.next_value(), self.next_value());
        self.cluster.holds_commits.send_replace(true);
        let reply = self.cluster.submit(machine, &format!("BEGIN; INSERT INTO {name} VALUES ({late}); COMMIT"));
        self.cluster.run_for(Duration::from_secs(2));
        self.cluster.isolate(&[machine]);
        // A leader would put the commit into its own log.
        self.cluster.run_for(Duration::from_secs(4));
        self.cluster.holds_commits.send_replace(false);
        self.cluster.run_for(Duration::from_secs(1));
        self.note_moment(other);
        self.cluster.run_for(Duration::from_secs(6));
        self.cluster.execute(other, &format!("INSERT INTO {name} VALUES ({early})")).unwrap();
        self.cluster.heal();
        self.cluster.await_reply(&reply).unwrap();
        self.tables.insert(name, (rows + 2, sum + late + early));
        self.cluster.run_for(Duration::from_secs(10));
        self.check(self.moments.len() - 1);
    }

    fn check(&mut self, moment: usize) {
        for (name, _) in TABLES {
            let relation = format!("{name} FOR SYSTEM_TIME AS OF '{}'", self.moments[moment].time);
            let found = self.digest(&relation);
            let Moment { tables, must_be_kept, .. } = &self.moments[moment];
            match found {
                Ok(digest) => assert_eq!(Some(&digest), tables.get(name), "{relation}"),
                Err(error) => {
                    let is_refusal =
                        [SqlState::NOT_IN_PREREQUISITE_STATE, SqlState::UNDEFINED_TABLE].contains(&error.state);
                    assert!(is_refusal && *must_be_kept != Some(name), "{relation}: {error}");
                }
            }
        }
    }

    fn digest(&mut self, relation: &str) -> Result<Digest> {
        let text = format!("SELECT count(*), coalesce(sum(v), 0)::bigint FROM {relation}");
        let [Value::Int(rows), Value::Int(sum)] = self.cluster.execute(self.right_machines()[0], &text)?[0][..] else {
            panic!()
        };
        Ok((rows, sum))
    }
}

fn moved(time: Duration, seconds: i64) -> Duration {
    Duration::from_secs(time.as_secs().strict_add_signed(seconds))
}

#[test]
fn the_clock_of_a_cluster_of_one_erases_nothing_by_a_jump_and_shows_no_other_state() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1);
        cluster.execute(1, "CREATE TABLE dropped AS SELECT 1 AS k").unwrap();
        cluster.execute(1, "DROP TABLE dropped").unwrap();
        for (seconds, lasts) in [(172_800, 10), (-60, 10), (172_800, 100), (-60, 100), (-3600, 100)] {
            cluster.run_for(Duration::from_secs(100));
            cluster.execute(1, "CREATE OR REPLACE TABLE t AS SELECT generate_series(1, 1000) AS k").unwrap();
            cluster.run_for(Duration::from_secs(1));
            let Value::Text(time) = cluster.execute(1, "SELECT now()::text").unwrap()[0][0].clone() else { panic!() };
            cluster.move_wall_clock(1, |time| moved(time, seconds));
            cluster.run_for(Duration::from_secs(lasts));
            cluster.execute(1, "INSERT INTO t VALUES (0)").unwrap();
            cluster.move_wall_clock(1, |time| moved(time, -seconds));
            for wait in [0, 40] {
                cluster.run_for(Duration::from_secs(wait));
                let then = cluster.execute(1, &format!("SELECT count(*) FROM t FOR SYSTEM_TIME AS OF '{time}'"));
                let refused = Err(SqlState::NOT_IN_PREREQUISITE_STATE);
                let then = then.map(|rows| rows[0][0].clone()).map_err(|error| error.state);
                assert!([Ok(Value::Int(1000)), refused].contains(&then), "{seconds} s for {lasts} s: {then:?}");
            }
        }
        cluster.execute(1, "UNDROP TABLE dropped").unwrap();
    });
}

#[test]
fn a_dropped_table_outlasts_nodes_that_are_taken_for_lost_and_return() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 8);
        cluster.run_for(Duration::from_secs(30));
        cluster.execute(1, "CREATE TABLE t AS SELECT generate_series(1, 5000) AS k").unwrap();
        cluster.execute(1, "DROP TABLE t").unwrap();
        let fewest_voters = "SELECT node FROM shardline.shards WHERE shard = (SELECT shard FROM shardline.shards
            JOIN shardline.nodes USING (node) GROUP BY shard ORDER BY count(*) FILTER (WHERE is_voter), shard LIMIT 1)";
        let holders = cluster.execute(1, fewest_voters).unwrap().concat();
        let holders = Vec::from_iter((1..=8).filter(|it| holders.contains(&Value::Text(format!("n{it}")))));
        assert_eq!(holders.len(), 3);
        holders.iter().for_each(|&machine| cluster.kill(machine));
        cluster.run_for(Duration::from_secs(90));
        holders.iter().for_each(|&machine| cluster.start(machine));
        cluster.await_all_up();
        cluster.run_for(Duration::from_secs(30));
        assert_eq!(cluster.execute(1, "UNDROP TABLE t; SELECT count(*) FROM t").unwrap(), [[Value::Int(5000)]]);
    });
}

#[test]
fn a_state_that_is_kept_keeps_its_files_through_a_split_on_disks_that_are_nearly_full() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        cluster.execute(1, "CREATE TABLE t AS SELECT generate_series(1, 5000) AS k").unwrap();
        cluster.run_for(Duration::from_secs(1));
        let Value::Text(time) = cluster.execute(1, "SELECT now()::text").unwrap()[0][0].clone() else { panic!() };
        cluster.run_for(Duration::from_secs(1));
        cluster.execute(1, "TRUNCATE t").unwrap();
        FREE_BYTES.lock().insert(root.into(), SMALL_DISK_BYTES / 10);
        let read = format!("SELECT count(*) FROM t FOR SYSTEM_TIME AS OF '{time}' WHERE k % 2 = 0");
        cluster.holds_commits.send_replace(true);
        let reply = cluster.submit(1, &format!("BEGIN; {read}; {PAUSE}; {read}"));
        for _ in 0..4 {
            let machine = cluster.add_machine();
            cluster.start(machine);
        }
        cluster.run_for(Duration::from_secs(200));
        cluster.holds_commits.send_replace(false);
        assert_eq!(cluster.await_reply(&reply).unwrap().last().unwrap(), &[Value::Int(2500)]);
    });
}

#[test]
fn no_deleted_row_is_read_as_of_now_after_all_clocks_were_set_back() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        for (name, deletes_first) in [("early", true), ("late", false)] {
            cluster.execute(1, &format!("CREATE TABLE {name} AS SELECT generate_series(1, 2000) AS k")).unwrap();
            cluster.run_for(Duration::from_secs(200));
            for deletes in [deletes_first, !deletes_first] {
                match deletes {
                    true => drop(cluster.execute(1, &format!("DELETE FROM {name} WHERE k > 1")).unwrap()),
                    false => (1..=3).for_each(|it| cluster.move_wall_clock(it, |time| moved(time, -60))),
                }
                cluster.run_for(Duration::from_secs(2));
            }
            for _ in 0..9 {
                let count = cluster.execute(1, &format!("SELECT count(*) FROM {name} FOR SYSTEM_TIME AS OF now()"));
                let count = count.map(|rows| rows[0][0].clone()).map_err(|error| error.state);
                assert!([Ok(Value::Int(1)), Err(SqlState::NOT_IN_PREREQUISITE_STATE)].contains(&count), "{name}");
                cluster.run_for(Duration::from_secs(11));
            }
            cluster.execute(1, &format!("SELECT * FROM {name} FOR SYSTEM_TIME AS OF now()")).unwrap();
        }
    });
}

/// A write, the table's rows before and after it, and the milliseconds for which its commit waits.
type Stall = (&'static str, [i64; 2], u64);

const DELETE: Stall = ("DELETE FROM t WHERE k = 3", [3, 2], 120);

/// It is followed by a commit of its statistics.
const INSERT: Stall = ("INSERT INTO t VALUES (2)", [1, 2], 100);

/// With the times before and during a write that waits for the disks of the followers.
fn after_a_stalled_commit(seed: u64, root: &Path, (write, [rows, _], millis): Stall) -> (Cluster, [String; 2]) {
    let mut cluster = Cluster::found_inlining(seed, root, 3, 256 << 10);
    cluster.execute(1, &format!("CREATE TABLE t AS SELECT generate_series(1, {rows}) AS k")).unwrap();
    // The leader records long waits twice a second.
    cluster.run_for(Duration::from_millis(130 * seed));
    let before = look(&mut cluster, rows);
    cluster.holds_commits.send_replace(true);
    let reply = cluster.submit(1, &format!("BEGIN; {write}; COMMIT"));
    cluster.run_for(Duration::from_secs(1));
    [2, 3].into_iter().for_each(|machine| cluster.set_disk_hung(machine, true));
    cluster.holds_commits.send_replace(false);
    cluster.run_for(Duration::from_millis(millis));
    let during = look(&mut cluster, rows);
    [2, 3].into_iter().for_each(|machine| cluster.set_disk_hung(machine, false));
    cluster.await_reply(&reply).unwrap();
    (cluster, [before, during])
}

/// The time of a query that finds so many rows.
fn look(cluster: &mut Cluster, rows: i64) -> String {
    match &cluster.execute(1, "SELECT now()::text, count(*) FROM t").unwrap()[0][..] {
        [Value::Text(time), count] if *count == Value::Int(rows) => time.clone(),
        seen => panic!("{seen:?}"),
    }
}

fn count_as_of(cluster: &mut Cluster, time: &str) -> std::result::Result<Value, SqlState> {
    let count = cluster.execute(2, &format!("SELECT count(*) FROM t FOR SYSTEM_TIME AS OF '{time}'"));
    count.map(|rows| rows[0][0].clone()).map_err(|error| error.state)
}

fn restart(cluster: &mut Cluster, machines: &[usize]) {
    machines.iter().for_each(|&machine| cluster.kill(machine));
    cluster.run_for(Duration::from_secs(10));
    machines.iter().for_each(|&machine| cluster.start(machine));
    cluster.await_all_up();
}

#[test]
fn a_commit_that_waits_for_the_voters_disks_is_not_read_as_of_a_time_before_it_took_effect() {
    Runner::new(0..4).expect_no_failure(|seed, root| check_times_around(seed, root, DELETE));
}

#[test]
fn an_insert_that_waits_for_the_voters_disks_is_not_read_as_of_a_time_before_it_took_effect() {
    Runner::new(0..4).expect_no_failure(|seed, root| check_times_around(seed, root, INSERT));
}

fn check_times_around(seed: u64, root: &Path, stall @ (_, [old_rows, rows], _): Stall) {
    let (mut cluster, [before, during]) = after_a_stalled_commit(seed, root, stall);
    let times = [before, during, look(&mut cluster, rows)];
    let check = |cluster: &mut Cluster| {
        let counts = times.each_ref().map(|time| count_as_of(cluster, time));
        assert_eq!(counts, [Ok(Value::Int(old_rows)), Err(SqlState::NOT_IN_PREREQUISITE_STATE), Ok(Value::Int(rows))]);
    };
    check(&mut cluster);
    // The delay reaches the log with the next commit, or else by itself.
    match seed {
        0 => {}
        1 => drop(cluster.execute(1, "CREATE TABLE other (k int)").unwrap()),
        _ => cluster.run_for(Duration::from_secs(1)),
    }
    if seed > 0 {
        restart(&mut cluster, if seed == 3 { &[1] } else { &[1, 2, 3] });
        check(&mut cluster);
    }
    cluster.execute(1, "TRUNCATE t").unwrap();
    check(&mut cluster);
}

#[test]
fn a_follower_knows_of_a_wait_for_the_disks_that_its_leader_has_not_recorded() {
    Runner::new(0..3).expect_no_failure(|seed, root| {
        let (mut cluster, [_, during]) = after_a_stalled_commit(seed, root, DELETE);
        restart(&mut cluster, &[1]);
        assert_eq!(count_as_of(&mut cluster, &during), Err(SqlState::NOT_IN_PREREQUISITE_STATE));
    });
}

#[test]
fn a_wait_for_the_voters_disks_outlasts_a_restart_of_all_just_after_it() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (mut cluster, [_, during]) = after_a_stalled_commit(seed, root, DELETE);
        restart(&mut cluster, &[1, 2, 3]);
        let held = count_as_of(&mut cluster, &during) != Ok(Value::Int(2));
        known_bug::may_show("AS OF shows no commit that was still under way", held);
    });
}

#[test]
fn a_restart_leaves_no_doubt_about_a_commit_that_nothing_has_followed() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found_inlining(seed, root, 3, 256 << 10);
        cluster.execute(1, "CREATE TABLE t AS SELECT generate_series(1, 3) AS k").unwrap();
        cluster.execute(1, "DELETE FROM t WHERE k = 3").unwrap();
        let time = look(&mut cluster, 2);
        restart(&mut cluster, &[1, 2, 3]);
        assert_eq!(count_as_of(&mut cluster, &time), Ok(Value::Int(2)));
    });
}

/// Machine 2 misses the last commit, and comes to lead `pause` after its return. Gives the count as of a time in its absence.
fn under_a_leader_that_was_away(seed: u64, root: &Path, is_killed: bool, pause: Duration) -> Option<Value> {
    let mut cluster = Cluster::found_inlining(seed, root, 3, 256 << 10);
    cluster.execute(1, "CREATE TABLE t AS SELECT generate_series(1, 3) AS k").unwrap();
    cluster.run_for(Duration::from_secs(30));
    if is_killed {
        cluster.kill(2)
    } else {
        cluster.isolate(&[2])
    }
    cluster.run_for(Duration::from_secs(1));
    cluster.execute(1, "DELETE FROM t WHERE k = 3").unwrap();
    cluster.run_for(Duration::from_secs(1));
    let time = look(&mut cluster, 2);
    cluster.run_for(Duration::from_secs(1));
    if is_killed {
        cluster.start(2)
    } else {
        cluster.heal()
    }
    cluster.await_all_up();
    cluster.run_for(pause);
    // Either of the others may win each election.
    for _ in 0..3 {
        for other in [1, 3] {
            restart(&mut cluster, &[other]);
        }
    }
    count_as_of(&mut cluster, &time).ok()
}

#[test]
fn the_absence_of_a_follower_leaves_no_doubt_when_it_comes_to_lead() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let count = under_a_leader_that_was_away(seed, root, seed < 2, Duration::from_secs(10));
        assert_eq!(count, Some(Value::Int(2)));
    });
}

#[test]
fn a_cut_of_a_follower_leaves_no_doubt_when_it_leads_just_after_it() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let count = under_a_leader_that_was_away(seed, root, false, Duration::from_secs(1));
        known_bug::may_show("AS OF reads the time for which the leader was cut off", count == Some(Value::Int(2)));
    });
}
