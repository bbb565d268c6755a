//! A statement that keeps its work loses and doubles no row, at whichever step a node dies, and repeats little.

mod faults;

use std::time::Duration;

use model::Value;

use crate::{cluster::Cluster, runner::Runner};

const TABLES: &str = "
    CREATE TABLE customers AS SELECT n AS id, 'region ' || n % 7 AS region FROM generate_series(0, 199) n DISTRIBUTED BY (id);
    CREATE TABLE orders AS SELECT n AS id, n * 7919 % 230 AS customer, 'order ' || n AS code
        FROM generate_series(0, 999) n DISTRIBUTED BY (id);
    CREATE TABLE items AS SELECT n AS id, nullif('order ' || n * 104729 % 1100, 'order 5') AS code, n % 13 AS qty
        FROM generate_series(0, 2999) n DISTRIBUTED BY (id);
    ANALYZE";

const JOINED: &str = "SELECT i.id, c.region, i.qty
    FROM items i LEFT JOIN orders o ON o.code = i.code LEFT JOIN customers c ON c.id = o.customer";

/// The plans of large tables, in the smallest steps.
const KEEP: &str = "SET shardline.keep_work = always; SET shardline.size_scale = 10000; SET shardline.reuse = off;
    SET shardline.without = 'replica_groups'";

/// A statement, with one before it that prepares it, and one after it that sums up what it has done.
struct Scene {
    before: &'static str,
    statement: String,
    after: &'static str,
}

fn scene(number: u64) -> Scene {
    let sum = "SELECT count(*), count(DISTINCT id), sum(id * qty), min(region), count(region) FROM result";
    let copy = "DROP TABLE IF EXISTS result; CREATE TABLE result AS SELECT id, code AS region, qty FROM items DISTRIBUTED BY (id)";
    let (before, statement, after) = match number % 6 {
        0 => {
            let groups = format!("SELECT region, qty, count(DISTINCT id % 50) AS n FROM ({JOINED}) j GROUP BY 1, 2");
            ("SELECT", format!("SELECT region, sum(n * qty) FROM ({groups}) g GROUP BY 1 ORDER BY 1"), "SELECT")
        }
        1 => {
            ("DROP TABLE IF EXISTS result", format!("CREATE TABLE result AS {JOINED} DISTRIBUTED BY (region, id)"), sum)
        }
        2 => (copy, "UPDATE result r SET qty = qty + o.customer FROM orders o WHERE o.code = r.region".into(), sum),
        3 => {
            let source = format!("SELECT id + 1500 AS id, region, qty FROM ({JOINED}) j");
            let actions = "WHEN MATCHED AND s.qty = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET qty = r.qty + s.qty
                WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.region, s.qty)";
            (copy, format!("MERGE INTO result r USING ({source}) s ON s.id = r.id {actions}"), sum)
        }
        // A third of the items have one code, so its order is copied to them.
        4 => {
            let join = "SELECT s.id, o.customer FROM skewed s LEFT JOIN orders o ON o.code = s.code";
            let skewed = "DROP TABLE IF EXISTS skewed; CREATE TABLE skewed AS
                SELECT id, CASE WHEN id % 3 = 0 THEN 'order 7' ELSE code END AS code FROM items DISTRIBUTED BY (id); ANALYZE skewed";
            let sums = format!("SELECT count(*), count(DISTINCT id), sum(id * customer) FROM ({join}) j");
            (skewed, format!("SET shardline.join_strategy = shuffle; {sums}"), "SELECT")
        }
        // Each row finds its own number again only if no reader has got another draw, or another tie.
        _ => {
            let drawn =
                "SELECT id, random() AS r, row_number() OVER (PARTITION BY qty ORDER BY code IS NULL) AS n FROM items";
            let again = "SELECT count(*) FROM d a JOIN d b ON a.r = b.r AND a.n = b.n AND a.id = b.id";
            ("SELECT", format!("WITH d AS ({drawn}) {again}"), "SELECT")
        }
    };
    Scene { before, statement, after }
}

struct Ran {
    rows: Vec<Vec<Value>>,
    took: Duration,
    attempts: i64,
    waves: i64,
}

/// Runs the scene through the first node. `meanwhile` is called once its statement is under way.
fn run(cluster: &mut Cluster, scene: &Scene, meanwhile: impl FnOnce(&mut Cluster, &dyn Fn() -> bool)) -> Ran {
    cluster.execute(1, scene.before).unwrap();
    let (started, reply) = (cluster.now(), cluster.submit(1, &format!("{KEEP}; {}", scene.statement)));
    meanwhile(cluster, &|| reply.get().is_some());
    let mut rows = cluster.await_reply(&reply).unwrap();
    let figures = "SELECT attempts, waves FROM shardline.queries WHERE waves > 0 ORDER BY started_at DESC LIMIT 1";
    let [Value::Int(attempts), Value::Int(waves)] = cluster.execute(1, figures).unwrap()[0][..] else { panic!() };
    rows.extend(cluster.execute(1, scene.after).unwrap());
    Ran { rows, took: reply.get().unwrap().0 - started, attempts, waves }
}

/// What the scene gives without steps, and how it runs with them when nothing fails.
fn calm(cluster: &mut Cluster, scene: &Scene) -> Ran {
    cluster.execute(1, TABLES).unwrap();
    let Scene { before, statement, after } = scene;
    cluster.execute(1, before).unwrap();
    let mut expected = cluster.execute(1, &format!("SET shardline.keep_work = off; {statement}")).unwrap();
    expected.extend(cluster.execute(1, after).unwrap());
    let calm = run(cluster, scene, |_, _| {});
    assert_eq!(calm.rows, expected);
    assert!(calm.waves >= 8, "it has only {} waves", calm.waves);
    calm
}

fn bring_back(cluster: &mut Cluster, machines: &[usize]) {
    machines.iter().for_each(|&machine| cluster.start(machine));
    cluster.await_all_up();
    // Until then, statements go around a node that has failed.
    cluster.run_for(Duration::from_secs(40));
}

/// With two moments for each wave, `victims` gives the machines that die at the moment with some number.
fn kill_at_every_step(cluster: &mut Cluster, scene: &Scene, victims: impl Fn(u32) -> Vec<usize>) -> (Ran, Vec<Ran>) {
    let calm = calm(cluster, scene);
    let moments = 2 * calm.waves as u32;
    let with_deaths = |moment| {
        let ran = run(cluster, scene, |cluster, _| {
            cluster.run_for(calm.took * moment / moments);
            victims(moment).into_iter().for_each(|machine| cluster.kill(machine));
        });
        assert_eq!(ran.rows, calm.rows, "{:?} died at moment {moment} of {moments}", victims(moment));
        bring_back(cluster, &victims(moment));
        ran
    };
    let runs = Vec::from_iter((0..moments).map(with_deaths));
    assert!(runs.iter().filter(|ran| ran.attempts > 1).count() > runs.len() / 2, "most deaths were never met");
    (calm, runs)
}

/// Starting again would take up to twice the waves. Fewer nodes may need a few more.
fn assert_little_is_repeated(calm: &Ran, runs: &[Ran]) {
    let waves = Vec::from_iter(runs.iter().map(|ran| ran.waves));
    assert!(waves.iter().all(|&it| it <= calm.waves * 3 / 2), "{} waves became {waves:?}", calm.waves);
}

#[test]
fn a_node_dies_at_every_step_and_the_statement_goes_on_from_there() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 6);
        let (calm, runs) = kill_at_every_step(&mut cluster, &scene(seed), |moment| vec![2 + moment as usize % 5]);
        assert_little_is_repeated(&calm, &runs);
    });
}

/// Their ranges name nodes, and are planned in a stage that begins after the death.
#[test]
fn a_sort_or_a_window_by_ranges_loses_no_range_with_its_node() {
    Runner::new(0..3).expect_no_failure(|seed, root| {
        let summed = |call| format!("SELECT count(*), sum(id * n) FROM (SELECT id, {call} AS n FROM items) w");
        let statements = [
            summed("row_number() OVER (ORDER BY qty, id)"),
            summed("dense_rank() OVER (ORDER BY id / 3)"),
            "SELECT id, qty FROM items ORDER BY qty, id".into(),
        ];
        let mut cluster = Cluster::found(seed, root, 6);
        let scene = Scene { before: "SELECT", statement: statements[seed as usize % 3].clone(), after: "SELECT" };
        kill_at_every_step(&mut cluster, &scene, |moment| vec![2 + moment as usize % 5]);
        let plan = cluster.execute(1, &format!("{KEEP}; EXPLAIN {}", scene.statement)).unwrap();
        assert!(format!("{plan:?}").contains("Shuffle by ranges"), "{plan:?}");
    });
}

#[test]
fn a_whole_failure_domain_dies_at_every_step() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found_with(seed, root, 6, 0, 3);
        let domain = |moment| if moment % 2 == 0 { vec![2, 5] } else { vec![3, 6] };
        kill_at_every_step(&mut cluster, &scene(seed), domain);
    });
}

/// They may have had both copies of a frame, and then all is computed again.
#[test]
fn two_nodes_of_different_domains_die_together_at_every_step() {
    Runner::new(5..7).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 7);
        kill_at_every_step(&mut cluster, &scene(seed), |moment| vec![2 + moment as usize % 5, 7]);
    });
}

#[test]
fn a_long_statement_takes_back_a_node_that_returns_and_the_neighbours_of_one_that_does_not() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let join = |at| format!(" LEFT JOIN items i{at} ON i{at}.id = (i{}.id * 7 + 1) % 3000", at - 1);
        let joins = String::from_iter((1..=24).map(join));
        let statement =
            format!("SET shardline.join_strategy = shuffle; SELECT sum(i0.id * i24.qty) FROM items i0{joins}");
        let scene = Scene { before: "SELECT", statement, after: "SELECT" };
        let mut cluster = Cluster::found_with(seed, root, 6, 0, 3);
        cluster.network().longest_delay = Duration::from_millis(80);
        let calm = calm(&mut cluster, &scene);
        let ran = run(&mut cluster, &scene, |cluster, has_ended| {
            cluster.run_for(calm.took / 8);
            cluster.kill(3);
            let awaited = if seed % 2 == 0 { 3 } else { 6 };
            if awaited == 3 {
                cluster.start(3);
                cluster.await_all_up();
            }
            cluster.run_for(calm.took / 8);
            while !crate::crashes::is_busy(cluster, awaited) {
                assert!(!has_ended(), "it has done without machine {awaited} to its end, after {:?}", calm.took);
                cluster.run_for(Duration::from_millis(100));
            }
        });
        assert_eq!(ran.rows, calm.rows);
        assert!((3..=4).contains(&ran.attempts), "{} attempts", ran.attempts);
    });
}

/// Each node comes back without its frames, so the statement ends only if their copies are made anew in between.
#[test]
fn a_statement_ends_although_nodes_restart_in_turn_far_more_often_than_it_takes() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let (mut cluster, scene) = (Cluster::found(seed, root, 8), scene(seed));
        cluster.network().longest_delay = Duration::from_millis(100);
        let calm = calm(&mut cluster, &scene);
        let ran = run(&mut cluster, &scene, |cluster, has_ended| {
            for machine in (2..=8).cycle().take(20) {
                if cluster.run_until(calm.took / 3, |_| has_ended()) {
                    return;
                }
                cluster.kill(machine);
                cluster.start(machine);
                cluster.await_all_up();
            }
            panic!("it has not ended after twenty restarts");
        });
        assert_eq!(ran.rows, calm.rows);
        assert!(ran.attempts > 1);
    });
}

/// Whether keeping adds at most about a third to the bytes that the query moves.
fn adds_few_bytes(cluster: &mut Cluster, query: &str) -> bool {
    let table = "CREATE TABLE t AS SELECT n, n * 7919 % 100003 AS v FROM generate_series(1::bigint, 100000) n; ANALYZE";
    cluster.execute(1, table).unwrap();
    let [without, with] = ["off", "on"].map(|keeping| {
        let settings = format!("SET shardline.keep_work = {keeping}; SET shardline.size_scale = 1000");
        cluster.execute(1, &format!("{settings}; SET shardline.reuse = off; {query}")).unwrap();
        let moved =
            format!("SELECT bytes_moved FROM shardline.queries WHERE query = '{query}' ORDER BY started_at DESC");
        let Value::Int(bytes) = cluster.execute(1, &moved).unwrap()[0][0] else { panic!() };
        bytes
    });
    with <= without * 3 / 2 + 100_000
}

#[test]
fn keeping_adds_few_bytes_to_a_query_that_moves_no_rows() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let query = "SELECT max(v / s::float8 * n) FROM (SELECT v, n, sum(v) OVER () AS s FROM t) x";
        assert!(adds_few_bytes(&mut Cluster::found(seed, root, 4), query));
    });
}

#[test]
fn keeping_adds_few_bytes_to_a_sort_by_ranges() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let query = "SELECT sum(r % 1013 * n) FROM (SELECT n, row_number() OVER (ORDER BY v) AS r FROM t) x";
        let holds = adds_few_bytes(&mut Cluster::found(seed, root, 4), query);
        crate::known_bug::shows("kept work adds at most a third to the bytes of a sort", holds);
    });
}

/// Slow disks stand for costly expressions, which take no time here.
#[test]
fn a_statement_that_is_long_on_few_rows_keeps_its_work() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 4);
        cluster.execute(1, TABLES).unwrap();
        cluster.longest_disk_wait = Duration::from_millis(600);
        let (started, statement) = (cluster.now(), format!("CREATE TABLE result AS {JOINED}"));
        cluster.execute(1, &statement).unwrap();
        assert!(cluster.now() - started > Duration::from_secs(3), "it took {:?}", cluster.now() - started);
        let kept = cluster.execute(1, "SELECT id FROM shardline.queries WHERE waves > 0").unwrap();
        crate::known_bug::shows("a statement of over two seconds keeps its work", !kept.is_empty());
    });
}
