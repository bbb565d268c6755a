//! The clients of a node that is out of file descriptors. Other nodes open the files in its place.
#![cfg(target_os = "linux")]

use crate::harness::{Cluster, limit_open_files};

#[tokio::test]
async fn a_node_that_can_open_no_file_still_reads_and_commits() {
    let cluster = Cluster::on_files(4).await;
    let (sound, reader, writer, loser) =
        (cluster.connect(1).await, cluster.connect(4).await, cluster.connect(4).await, cluster.connect(4).await);
    // The nodes connect to each other now, so that it is a file that cannot be opened later.
    writer.run("CREATE TABLE t AS SELECT k, 0 AS v FROM generate_series(0, 1999) k").await;
    sound.run("CREATE TABLE r AS SELECT n FROM generate_series(1, 100) n DISTRIBUTED REPLICATED").await;
    writer.run("BEGIN; UPDATE t SET v = 1 WHERE k % 2 = 1").await;
    loser.run("BEGIN; UPDATE t SET v = 5 WHERE k < 500").await;
    sound.run("UPDATE t SET v = 1 WHERE k % 2 = 0").await;
    limit_open_files(&cluster.node(4), 3);

    writer.run("COMMIT").await;
    assert_eq!(loser.state("COMMIT").await, "40001");
    assert_eq!(reader.row("SELECT sum(n), (SELECT sum(v) FROM t) FROM r").await, "5050|2000");
}
