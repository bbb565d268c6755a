//! How long a large node works on for a statement that was canceled.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_postgres::NoTls;

use crate::{
    gauge::{MIB, anonymous_bytes, cpu_ticks},
    harness::{Cluster, patiently, refusal},
    known_bug,
    memory::list,
};

#[tokio::test]
async fn a_statement_that_holds_gigabytes_of_short_strings_stops_within_a_second() {
    let cluster = Cluster::start_with(1, "--memory 8GiB --threads 1").await;
    let (node, client) = (cluster.node(1), cluster.connect(1).await);
    let rows = "SELECT i, i::text AS s FROM generate_series(1, 1000000000000) i";
    let sql = format!("SELECT {} FROM ({rows}) t GROUP BY i", list(8, ", ", |at| format!("max(s || {at})")));
    let cancel = async {
        let grown = async {
            while anonymous_bytes(&node) < 2560 * MIB {
                sleep(Duration::from_millis(20)).await;
            }
        };
        // On a busy machine it is canceled while it is smaller.
        _ = timeout(Duration::from_secs(30), grown).await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
        cpu_ticks(&node)
    };
    let (outcome, ticks) = tokio::join!(patiently(client.simple_query(&sql)), cancel);
    assert_eq!(refusal(outcome).code().code(), "57014");
    sleep(Duration::from_secs(5)).await;
    known_bug::may_show("a node stops within a second of a cancel", cpu_ticks(&node) - ticks <= 100);
}

/// Setting groups aside early would shorten a stop. But keys that keep coming back would then take room for every row.
#[tokio::test]
async fn millions_of_short_strings_that_fit_into_memory_need_no_disk() {
    let cluster = Cluster::start_with(1, "--memory 3GiB --threads 1 --spill 8MiB").await;
    let rows = "SELECT i, i::text AS s FROM generate_series(1, 1200000) i";
    let groups = list(8, ", ", |at| format!("max(s || {at}) AS m{at}"));
    let all = list(8, " || ", |at| format!("m{at}"));
    let sql = format!("SELECT count({all}) FROM (SELECT {groups} FROM ({rows}) t GROUP BY i % 600000) x");
    assert_eq!(cluster.connect(1).await.row(&sql).await, "600000");
}
