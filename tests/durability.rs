//! An acknowledged write is saved.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;

use crate::{
    harness::{Cluster, USUAL_OPTIONS, eventually},
    writes::{Writes, test_both_ways},
};

#[tokio::test]
async fn a_cluster_that_is_stopped_and_started_has_all_its_data() {
    for nodes in [1, 4] {
        let cluster = Cluster::on_disk(nodes, USUAL_OPTIONS).await;
        let client = cluster.connect(1).await;
        client.run("CREATE TABLE facts AS SELECT g AS id, g % 10 AS k FROM generate_series(1, 50000) g DISTRIBUTED BY (id)").await;
        client.run("CREATE TABLE kinds AS SELECT g AS k FROM generate_series(0, 4) g DISTRIBUTED REPLICATED").await;
        client.run("CREATE TABLE emptied AS SELECT 1 AS a; CREATE TABLE dropped AS SELECT 1 AS a").await;
        client.run("TRUNCATE emptied; DROP TABLE dropped").await;

        cluster.launcher("down").await;
        cluster.launcher("up").await;
        let client = cluster.connect(nodes).await;
        assert_eq!(client.row("SELECT count(*), sum(id) FROM facts JOIN kinds USING (k)").await, "25000|624975000");
        assert_eq!(client.row("SELECT count(*) FROM emptied").await, "0");
        assert_eq!(client.state("SELECT * FROM dropped").await, "42P01");
        client.run("INSERT INTO facts VALUES (0, 0)").await;
    }
}

async fn killing_every_node_under_load_loses_no_acknowledged_write(writes: Writes) {
    const ROWS: usize = 100;
    let cluster = writes.cluster(3).await;
    cluster
        .connect(1)
        .await
        .run("CREATE TABLE t (writer integer, write integer, id integer) DISTRIBUTED BY (id)")
        .await;

    for round in 0..3 {
        let total = AtomicUsize::new(0);
        let writers = [1, 2, 3].map(async |node| {
            let (client, writer) = (cluster.connect(node).await, round * 10 + node);
            let insert = |write| format!("INSERT INTO t SELECT {writer}, {write}, g FROM generate_series(1, {ROWS}) g");
            let mut acknowledged = 0;
            while client.simple_query(&insert(acknowledged)).await.is_ok() {
                acknowledged += 1;
                total.fetch_add(1, Relaxed);
            }
            (writer, acknowledged)
        });
        let crash = async {
            eventually("writes are acknowledged", async || total.load(Relaxed) >= 20).await;
            cluster.kill(1..=3).await;
        };
        let (writers, ()) = tokio::join!(join_all(writers), crash);

        cluster.launcher("up").await;
        let client = cluster.connect(round + 1).await;
        for (writer, acknowledged) in writers {
            let sql = format!("SELECT write, count(*) FROM t WHERE writer = {writer} GROUP BY write ORDER BY write");
            let whole = |writes| (0..writes).map(|write| format!("{write}|{ROWS}")).collect::<Vec<_>>();
            // The write that was in flight may be there or not, but never in part.
            let found = client.rows(&sql).await;
            assert!(found == whole(acknowledged) || found == whole(acknowledged + 1), "{acknowledged}: {found:?}");
        }
    }
}
test_both_ways!(killing_every_node_under_load_loses_no_acknowledged_write);

#[cfg(target_os = "linux")]
#[tokio::test]
async fn voters_whose_syncs_are_slow_elect_a_leader() {
    use crate::{known_bug, monitoring::leader};

    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(include_str!("preload/slow_syncs.rs"));
    cluster.launcher("up --port 0 --nodes 3 --memory 256MiB --threads 2").await;
    let leader = leader(&cluster).await;
    let client = cluster.connect(leader % 3 + 1).await;
    let markers = [1, 2, 3].map(|node| cluster.node(node).data.join("catalog/syncs-crawl"));
    markers.iter().for_each(|marker| std::fs::write(marker, "").unwrap());
    cluster.kill([leader]).await;
    let succeeds = async |sql| client.simple_query(sql).await.is_ok();
    let killed = std::time::Instant::now();
    eventually("a read succeeds", async || succeeds("SELECT count(*) FROM shardline.tables").await).await;
    let waited = killed.elapsed();
    known_bug::may_show(&format!("a leader is replaced within 5 seconds ({waited:.0?})"), waited.as_secs() < 5);
    eventually("a write succeeds", async || succeeds("CREATE OR REPLACE VIEW v AS SELECT 1").await).await;
}

/// Each write takes two rounds of the catalog, and those together take longer than a statement may go without progress.
#[tokio::test]
async fn writes_slow_down_and_succeed_while_every_sync_takes_four_seconds() {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(&include_str!("preload/slow_syncs.rs").replace("from_secs(1)", "from_secs(4)"));
    cluster.launcher("up --port 0 --nodes 3 --memory 256MiB --threads 2").await;
    let clients = join_all([1, 2, 3].map(|node| cluster.connect(node))).await;
    clients[0].run("CREATE TABLE t (n integer)").await;
    std::fs::write(cluster.dir().join("syncs-crawl"), "").unwrap();
    join_all(clients.iter().map(|client| client.run("INSERT INTO t VALUES (1)"))).await;
    assert_eq!(clients[0].row("SELECT count(*) FROM t").await, "3");
}
