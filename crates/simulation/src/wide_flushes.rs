//! When a wide cluster flushes a table's inlined rows, and when it tells its nodes of them.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use model::Value;

use crate::{cluster::Cluster, runner::Runner};

/// Its 48 shards wait for 1,152 KiB, where a small cluster of such nodes flushes at 1,024. This commits 1,048.
fn with_commits(seed: u64, root: &Path, key: &str) -> Cluster {
    let mut cluster = Cluster::found_wide(seed, root, 12, 32 << 10);
    cluster.execute(1, "CREATE TABLE t (k int, note text) DISTRIBUTED BY (k)").unwrap();
    for first in (0..35).map(|commit| 30 * commit) {
        let series = format!("generate_series({first}, {first} + 29) n");
        cluster.execute(2, &format!("INSERT INTO t SELECT {key}, repeat('x', 1000) FROM {series}")).unwrap();
    }
    cluster.run_for(Duration::from_secs(5));
    cluster
}

fn has_files(cluster: &Cluster) -> bool {
    cluster.machines().into_iter().any(|machine| cluster.segment_files(machine) > 0)
}

#[test]
fn rows_of_many_keys_wait_longer_for_their_flush_than_those_of_a_busy_key() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let is_busy = seed == 0;
        let mut cluster = with_commits(seed, root, if is_busy { "7" } else { "n" });
        assert_eq!(has_files(&cluster), is_busy);
        cluster.run_for(Duration::from_secs(30));
        assert!(has_files(&cluster));
        assert_eq!(cluster.execute(3, "SELECT count(*) FROM t").unwrap(), [[Value::Int(1050)]]);
    });
}

#[test]
fn an_idle_node_among_many_hears_of_small_commits_in_batches_and_of_each_new_table() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let (mut cluster, updates) = (Cluster::found_wide(seed, root, 33, 32 << 10), Arc::new(AtomicUsize::new(0)));
        cluster.execute(1, "CREATE TABLE t AS SELECT 0 AS k").unwrap();
        cluster.run_for(Duration::from_secs(3));
        let voters = cluster.machines_with_ids(&cluster.voters_known_to(1));
        let (idle, counted) = (*cluster.machines_but(&voters).last().unwrap(), updates.clone());
        cluster.spawn_on(idle, async move |node| {
            let mut changes = node.catalog().changes();
            while changes.changed().await.is_ok() {
                counted.fetch_add(1, Relaxed);
            }
        });
        let mut heard_of = |statement: &str| {
            for number in 0..30 {
                cluster.execute(1, &statement.replace('#', &number.to_string())).unwrap();
                cluster.run_for(Duration::from_millis(60));
            }
            cluster.run_for(Duration::from_secs(1));
            updates.swap(0, Relaxed)
        };
        let (rows, tables) = (heard_of("INSERT INTO t VALUES (#)"), heard_of("CREATE TABLE t# (k int)"));
        assert!((1..=20).contains(&rows) && tables >= 28, "{rows} and {tables}");
    });
}
