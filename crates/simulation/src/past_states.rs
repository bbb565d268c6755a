//! Random writes, clones, drops and faults. Every table and every kept state must then read exactly as a model has it.

use std::{collections::BTreeMap, path::Path, time::Duration};

use model::{Result, SqlState, Value};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use timeouts::LEASE;

use crate::{cluster::Cluster, runner::Runner};

const STEPS: usize = 40;
const NAMES: [&str; 4] = ["a", "b", "c", "d"];

/// Ample for a split, a move, or the deletion of files that nobody needs.
const SETTLED: Duration = LEASE.saturating_mul(4);

/// The rows of a table, by `k`.
type Rows = BTreeMap<i64, i64>;

/// The tables between two statements.
struct Moment {
    time: String,
    tables: BTreeMap<&'static str, Rows>,
    /// Those that the next statement dropped, truncated or changed in large, and that have not been purged since.
    must_be_kept: Vec<&'static str>,
}

struct Story {
    cluster: Cluster,
    tables: BTreeMap<&'static str, Rows>,
    dropped: BTreeMap<&'static str, Vec<Rows>>,
    moments: Vec<Moment>,
    next_key: i64,
    /// At most one machine is away, so that no statement may fail.
    away: Option<usize>,
    /// A disk is lost only once all rows have had the time to get three copies again.
    calm_since: Duration,
}

#[test]
fn every_kept_state_reads_exactly_whatever_happens() {
    Runner::new(0..12).expect_no_failure(tell);
}

fn tell(seed: u64, root: &Path) {
    let (inline_bytes, narrow_rows) = ([256 << 10, 0, 2000][seed as usize % 3], [0, 2500][seed as usize % 2]);
    let cluster = Cluster::found_narrow(seed, root, 4, inline_bytes, narrow_rows);
    let (tables, dropped, moments, calm_since) = Default::default();
    let mut story = Story { cluster, tables, dropped, moments, next_key: 0, away: None, calm_since };
    for _ in 0..STEPS {
        story.note_moment();
        story.step();
        story.strike();
        let name = *NAMES.choose(&mut story.cluster.random).unwrap();
        story.check_present(name);
        let moment = story.cluster.random.random_range(0..story.moments.len());
        story.check_past(moment, name);
    }
    story.bring_back();
    story.cluster.run_for(SETTLED);
    for name in NAMES {
        story.check_present(name);
        (0..story.moments.len()).for_each(|moment| story.check_past(moment, name));
    }
    story.check_listed_states();
    assert_eq!(story.cluster.execute(1, "SELECT * FROM shardline.replication").unwrap(), Vec::<Vec<_>>::new());
    story.run("DROP TABLE IF EXISTS a, b, c, d PURGE");
    story.cluster.run_for(SETTLED);
    let files = story.cluster.machines().into_iter().map(|machine| story.cluster.segment_files(machine));
    assert_eq!(files.sum::<usize>(), 0);
}

impl Story {
    fn try_run(&mut self, text: &str) -> Result<Vec<Vec<Value>>> {
        let up = self.cluster.machines().into_iter().filter(|&it| self.cluster.is_up(it) && self.away != Some(it));
        let machine = *Vec::from_iter(up).choose(&mut self.cluster.random).unwrap();
        self.cluster.execute(machine, text)
    }

    fn run(&mut self, text: &str) -> Vec<Vec<Value>> {
        self.cluster.note(text);
        self.try_run(text).unwrap_or_else(|error| panic!("{text}: {error}"))
    }

    fn note_moment(&mut self) {
        let time = text(&self.try_run("SELECT now()::text").unwrap()[0][0]);
        self.moments.push(Moment { time, tables: self.tables.clone(), must_be_kept: Vec::new() });
        self.cluster.run_for(Duration::from_millis(1));
    }

    fn must_keep(&mut self, name: &'static str) {
        self.moments.last_mut().unwrap().must_be_kept.push(name);
    }

    fn step(&mut self) {
        let name = *NAMES.choose(&mut self.cluster.random).unwrap();
        let Some(before) = self.tables.get(name).cloned() else { return self.create(name) };
        let one_in = *[1, 2, 5, 400].choose(&mut self.cluster.random).unwrap();
        let (mut rows, chosen) = (before.clone(), before.keys().filter(|k| *k % one_in == 0).count());
        let changes_much = chosen >= 1000 && chosen * 10 >= before.len();
        let is_kept = match self.cluster.random.random_range(0..12) {
            0..4 => {
                let count = *[1, 20, 20, 1500].choose(&mut self.cluster.random).unwrap();
                let insert = self.insert(name, count, &mut rows);
                self.run(&insert);
                count >= 1000 && count as usize * 2 >= before.len()
            }
            4..6 => {
                self.run(&format!("DELETE FROM {name} WHERE k % {one_in} = 0"));
                rows.retain(|k, _| k % one_in != 0);
                changes_much
            }
            6..8 => {
                self.run(&format!("UPDATE {name} SET v = v + 1 WHERE k % {one_in} = 0"));
                rows.iter_mut().filter(|(k, _)| *k % one_in == 0).for_each(|(_, v)| *v += 1);
                changes_much
            }
            8 => {
                rows.clear();
                let insert = self.insert(name, 300, &mut rows);
                self.run(&format!("BEGIN; TRUNCATE {name}; {insert}; COMMIT"));
                true
            }
            9 if self.cluster.random.random_bool(0.5) => {
                self.run(&format!("DROP TABLE {name} PURGE"));
                self.moments.iter_mut().for_each(|moment| moment.must_be_kept.retain(|it| *it != name));
                self.dropped.remove(name);
                return drop(self.tables.remove(name));
            }
            _ => {
                self.run(&format!("DROP TABLE {name}"));
                self.must_keep(name);
                return self.dropped.entry(name).or_default().extend(self.tables.remove(name));
            }
        };
        if is_kept && !before.is_empty() {
            self.must_keep(name);
        }
        self.tables.insert(name, rows);
    }

    fn insert(&mut self, name: &str, count: i64, rows: &mut Rows) -> String {
        let (first, last) = (self.next_key + 1, self.next_key + count);
        self.next_key = last;
        rows.extend((first..=last).map(|k| (k, k % 10)));
        format!("INSERT INTO {name} SELECT k, k % 10 FROM generate_series({first}, {last}) k")
    }

    fn create(&mut self, name: &'static str) {
        let random = &mut self.cluster.random;
        let present = self.tables.clone().into_iter().choose(random).map(|(source, rows)| (source.to_owned(), rows));
        let past = self.moments.iter().flat_map(|moment| moment.must_be_kept.iter().map(move |it| (moment, it)));
        let past = past
            .choose(random)
            .map(|(moment, it)| (format!("{it} FOR SYSTEM_TIME AS OF '{}'", moment.time), moment.tables[it].clone()));
        let (way, also_writes) = (random.random_range(0..5), random.random_bool(0.4));
        let distributed = *["BY (k)", "BY (k)", "REPLICATED"].choose(random).unwrap();
        let (mut statements, mut rows) = match (way, present, past) {
            (0, ..) if let Some(rows) = self.dropped.get_mut(name).and_then(Vec::pop) => {
                (vec![format!("UNDROP TABLE {name}")], rows)
            }
            (1, _, Some((source, rows))) | (0..4, Some((source, rows)), _) => {
                (vec![format!("CREATE TABLE {name} CLONE {source}")], rows)
            }
            _ => {
                let mut rows = Rows::new();
                let create = format!("CREATE TABLE {name} (k bigint, v bigint) DISTRIBUTED {distributed}");
                (vec![create, self.insert(name, 1500, &mut rows)], rows)
            }
        };
        // The same transaction reads the clone, and writes to it.
        if also_writes {
            statements.extend([format!("DELETE FROM {name} WHERE k % 97 = 0"), self.insert(name, 5, &mut Rows::new())]);
            rows.retain(|k, _| k % 97 != 0);
            rows.extend((self.next_key - 4..=self.next_key).map(|k| (k, k % 10)));
        }
        self.run(&format!("BEGIN; {}; COMMIT", statements.join("; ")));
        self.tables.insert(name, rows);
    }

    fn bring_back(&mut self) {
        if let Some(machine) = self.away.take() {
            self.cluster.start(machine);
            self.cluster.await_all_up();
            self.calm_since = self.cluster.now();
        }
    }

    fn strike(&mut self) {
        let machine = *self.cluster.machines().choose(&mut self.cluster.random).unwrap();
        match self.cluster.random.random_range(0..16) {
            0 | 1 if self.away.is_none() => {
                self.cluster.cut_power(machine);
                self.away = Some(machine);
            }
            2 if self.away.is_none() => {
                self.cluster.run_for((self.calm_since + LEASE).saturating_sub(self.cluster.now()));
                self.cluster.kill(machine);
                self.cluster.wipe(machine);
                self.away = Some(machine);
                self.bring_back();
                self.cluster.run_for(LEASE);
            }
            3 if self.cluster.machines().len() == 4 && self.away.is_none() => {
                for _ in 0..3 {
                    let new = self.cluster.add_machine();
                    self.cluster.start(new);
                }
                self.cluster.await_all_up();
                self.calm_since = self.cluster.now();
            }
            4..8 => self.bring_back(),
            8 => self.cluster.run_for(LEASE * 2),
            9..12 => self.cluster.run_for(Duration::from_secs(4)),
            _ => {}
        }
    }

    fn read(&mut self, relation: &str) -> Result<Rows> {
        let rows = self.try_run(&format!("SELECT k, v FROM {relation}"))?;
        let by_key = Rows::from_iter(rows.iter().map(|row| (int(&row[0]), int(&row[1]))));
        assert_eq!(by_key.len(), rows.len(), "{relation} has a row twice");
        Ok(by_key)
    }

    fn check_present(&mut self, name: &str) {
        let found = self.read(name).map_err(|error| error.state);
        assert!(found == self.tables.get(name).cloned().ok_or(SqlState::UNDEFINED_TABLE), "{name} is wrong");
    }

    fn check_past(&mut self, moment: usize, name: &str) {
        let relation = format!("{name} FOR SYSTEM_TIME AS OF '{}'", self.moments[moment].time);
        match (self.read(&relation), &self.moments[moment]) {
            (Ok(rows), moment) => assert!(Some(&rows) == moment.tables.get(name), "{relation} is wrong"),
            (Err(error), moment) => {
                let is_refusal =
                    [SqlState::NOT_IN_PREREQUISITE_STATE, SqlState::UNDEFINED_TABLE].contains(&error.state);
                assert!(is_refusal && !moment.must_be_kept.contains(&name), "{relation}: {error}");
            }
        }
    }

    /// Each can be read at both of its ends.
    fn check_listed_states(&mut self) {
        let ends = "valid_from::text, (valid_until - interval '1 microsecond')::text";
        for state in self.run(&format!("SELECT name, rows, {ends} FROM shardline.past_states")) {
            let [first, last] = [&state[2], &state[3]]
                .map(|time| self.read(&format!("{} FOR SYSTEM_TIME AS OF '{}'", text(&state[0]), text(time))).unwrap());
            assert!(first == last && first.len() as i64 == int(&state[1]), "{state:?}");
        }
    }
}

fn int(value: &Value) -> i64 {
    if let Value::Int(number) = value { *number } else { panic!("{value:?} is no number") }
}

fn text(value: &Value) -> String {
    if let Value::Text(text) = value { text.clone() } else { panic!("{value:?} is no text") }
}

#[test]
fn a_lost_file_of_a_past_state_holds_up_no_drain_and_is_no_damage() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 4);
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n").unwrap();
        cluster.execute(1, "DROP TABLE t").unwrap();
        cluster.machines().into_iter().for_each(|machine| cluster.lose_segment_files(machine));
        cluster.run_for(LEASE);
        let damage = "SELECT name FROM shardline.replication UNION ALL SELECT state FROM shardline.shards WHERE state = 'damaged'";
        assert_eq!(cluster.execute(1, damage).unwrap(), Vec::<Vec<_>>::new());
        cluster.leaving = Some(4);
        cluster.execute(1, "DRAIN NODE 'n4'").unwrap();
        cluster.run_for(SETTLED);
        assert_eq!(cluster.execute(1, "SELECT count(*) FROM shardline.shards WHERE node = 'n4'").unwrap(), [[Value::Int(0)]]);
        assert_eq!(cluster.execute(1, "UNDROP TABLE t").unwrap_err().state, SqlState::UNDEFINED_TABLE);
    });
}

#[test]
fn an_older_table_does_not_stand_in_for_one_that_was_given_up() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        // The first has no file to lose.
        for text in ["CREATE TABLE t (n int)", "CREATE OR REPLACE TABLE t AS SELECT 1 AS n", "DROP TABLE t"] {
            cluster.execute(1, text).unwrap();
        }
        cluster.machines().into_iter().for_each(|machine| cluster.lose_segment_files(machine));
        cluster.run_for(Duration::from_secs(600));
        assert_eq!(cluster.execute(1, "SELECT rows FROM shardline.past_states").unwrap(), [[Value::Int(0)]]);
        assert_eq!(cluster.execute(1, "UNDROP TABLE t").unwrap_err().state, SqlState::UNDEFINED_TABLE);
    });
}

#[test]
fn an_attached_table_keeps_its_history() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1);
        let attach = "ALTER TABLE parent ATTACH PARTITION t DEFAULT";
        let parent = "CREATE TABLE parent (n int) PARTITION BY LIST (n)";
        for text in [parent, "CREATE TABLE t AS SELECT 1 AS n", "TRUNCATE t", attach] {
            cluster.execute(1, text).unwrap();
        }
        cluster.run_for(SETTLED);
        cluster.execute(1, "ALTER TABLE parent DETACH PARTITION t").unwrap();
        let kept = cluster.execute(1, "SELECT rows FROM shardline.past_states WHERE name = 't'").unwrap();
        assert_eq!(kept, [[Value::Int(1)]]);
    });
}

#[test]
fn clones_and_states_with_other_columns_share_their_files_through_a_split() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 4);
        // Its file stores NULLs in a column whose missing value is 7.
        let setup = "CREATE TABLE t (k int, v smallint, d numeric(9, 2), s varchar(9)) DISTRIBUTED BY (k);
            ALTER TABLE t ADD nulls int DEFAULT 7;
            INSERT INTO t SELECT k, -k, k / 100.0, k, NULL FROM generate_series(1, 5000) k";
        let changes = [
            "ALTER k TYPE bigint, ALTER v TYPE int",
            "ADD later int DEFAULT 1",
            "ADD later text DEFAULT 'two'",
            "DROP nulls",
            "ALTER d TYPE numeric(30, 2), ALTER s TYPE text, ALTER nulls TYPE bigint",
        ];
        let clones =
            changes.iter().enumerate().map(|(at, it)| format!("CREATE TABLE c{at} CLONE t;ALTER TABLE c{at} {it}"));
        let last = "ALTER TABLE t ALTER v TYPE bigint;ALTER TABLE t DROP nulls;ALTER TABLE t ADD other int DEFAULT 3";
        for text in [setup.into()].into_iter().chain(clones).chain([last.into()]) {
            text.split(';').for_each(|statement| drop(cluster.execute(1, statement).unwrap()));
        }
        let read = |cluster: &mut Cluster| {
            let states = "SELECT name, valid_from::text FROM shardline.past_states ORDER BY 2";
            let past = |state: &Vec<Value>| format!("{} FOR SYSTEM_TIME AS OF '{}'", text(&state[0]), text(&state[1]));
            let mut all = Vec::from_iter(cluster.execute(1, states).unwrap().iter().map(past));
            all.extend(["t", "c0", "c1", "c2", "c3", "c4"].map(String::from));
            let rows =
                |it| format!("SELECT * FROM {it} ORDER BY k; SELECT * FROM {it} WHERE k = 77 AND v < 0 AND d > 0");
            Vec::from_iter(all.iter().map(|it| cluster.execute(1, &rows(it)).unwrap()))
        };
        let shards = |cluster: &mut Cluster| {
            int(&cluster.execute(1, "SELECT count(DISTINCT shard) FROM shardline.shards").unwrap()[0][0]) as usize
        };
        let before = (read(&mut cluster), shards(&mut cluster));
        for _ in 0..3 {
            let machine = cluster.add_machine();
            cluster.start(machine);
        }
        cluster.run_for(SETTLED * 2);
        let files = cluster.machines().into_iter().map(|it| cluster.segment_files(it)).sum::<usize>();
        assert!(shards(&mut cluster) > before.1 && before.0.len() > 10);
        assert_eq!(files, 3 * shards(&mut cluster));
        assert!(read(&mut cluster) == before.0);
    });
}

#[test]
fn clones_share_their_files_through_a_split_until_the_last_is_gone() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 4);
        let files =
            |cluster: &Cluster| cluster.machines().into_iter().map(|it| cluster.segment_files(it)).sum::<usize>();
        let count = |cluster: &mut Cluster, text: &str| int(&cluster.execute(1, text).unwrap()[0][0]) as usize;
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 5000) n").unwrap();
        let (before, shards) = (files(&cluster), "SELECT count(DISTINCT shard) FROM shardline.shards");
        cluster.execute(1, "CREATE TABLE c CLONE t; CREATE TABLE d CLONE t").unwrap();
        assert_eq!(files(&cluster), before);
        let shards_before = count(&mut cluster, shards);
        for _ in 0..3 {
            let machine = cluster.add_machine();
            cluster.start(machine);
        }
        cluster.run_for(SETTLED * 2);
        let shards_after = count(&mut cluster, shards);
        assert!(shards_after > shards_before);
        assert_eq!(files(&cluster), 3 * shards_after);
        cluster.execute(1, "DROP TABLE t, c PURGE").unwrap();
        cluster.run_for(SETTLED);
        assert_eq!(count(&mut cluster, "SELECT sum(n) FROM d"), 12_502_500);
        cluster.execute(1, "DROP TABLE d").unwrap();
        cluster.run_for(SETTLED);
        assert_eq!(files(&cluster), 3 * shards_after);
        cluster
            .machines()
            .into_iter()
            .for_each(|it| cluster.move_wall_clock(it, |at| at + Duration::from_secs(86_400)));
        cluster.run_for(SETTLED);
        assert_eq!(files(&cluster), 0);
    });
}
