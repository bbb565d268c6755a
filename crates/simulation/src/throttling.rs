//! A long write sends less while queries run and round trips are longer than they can be, and loses no row by that.

use std::time::Duration;

use model::Value;

use crate::{cluster::Cluster, runner::Runner};

const WRITE: &str = "SET shardline.keep_work = always; SET shardline.size_scale = 10000; SET shardline.reuse = off;
    CREATE TABLE result AS SELECT * FROM texts DISTRIBUTED BY (text)";

const ROWS: i64 = 1_200_000;

/// Gives the time that the write takes. `meanwhile` is called for each second of it.
fn write(cluster: &mut Cluster, mut meanwhile: impl FnMut(&mut Cluster, u32)) -> Duration {
    cluster.execute(1, "DROP TABLE IF EXISTS result").unwrap();
    cluster.run_for(Duration::from_secs(10));
    let (started, reply) = (cluster.now(), cluster.submit(1, WRITE));
    for second in (0..).take_while(|_| reply.get().is_none()) {
        assert!(second < 600, "the write is starved");
        meanwhile(cluster, second);
        cluster.run_for(Duration::from_secs(1));
    }
    cluster.await_reply(&reply).unwrap();
    let sums = cluster.execute(1, "SELECT count(*), count(DISTINCT id) FROM result").unwrap();
    assert_eq!(sums, [[Value::Int(ROWS), Value::Int(ROWS)]]);
    reply.get().unwrap().0 - started
}

#[test]
fn a_long_write_gives_way_on_a_crowded_network_and_outlives_a_node_meanwhile() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        let tables = format!(
            "CREATE TABLE texts AS SELECT n AS id, md5(n::text) || md5((-n)::text) AS text
                 FROM generate_series(1, {ROWS}) n DISTRIBUTED BY (id)"
        );
        cluster.execute(1, &tables).unwrap();
        cluster.network().longest_delay = Duration::from_millis(200);
        let query = |cluster: &mut Cluster| {
            drop(cluster.submit(2, "SET shardline.reuse = off; SELECT count(*) FROM texts WHERE id < 100"));
        };
        let alone = write(&mut cluster, |_, _| {});
        let beside_queries = write(&mut cluster, |cluster, _| query(cluster));
        assert!(beside_queries > alone * 8 / 7, "{alone:?} alone, {beside_queries:?} beside queries");
        write(&mut cluster, |cluster, second| match second {
            6 => cluster.kill(4),
            _ => query(cluster),
        });
    });
}
