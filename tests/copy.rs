use bytes::Bytes;
use futures::SinkExt;

use crate::harness::{Cluster, eventually, patiently, refusal};

const TABLE: &str = "CREATE TABLE t (id bigint NOT NULL, price numeric(6,2), note text) DISTRIBUTED BY (id)";
const COPY: &str = "COPY t FROM STDIN (FORMAT csv)";

fn lines(count: usize) -> String {
    (1..=count).map(|id| format!("{id},1.25,note {id}\n")).collect()
}

#[tokio::test]
async fn options_and_column_lists_are_honoured() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run(TABLE).await;
    for (statement, data) in [
        (COPY, "1,,\n2,1.005,\"\"\n"),
        ("COPY t FROM STDIN", "3\t\\N\ta\\tb\n"),
        ("COPY t (note, id) FROM STDIN (FORMAT csv, HEADER, DELIMITER ';', NULL 'nil')", "note;id\nnil;4\n\"nil\";5"),
        ("COPY t FROM STDIN WITH CSV QUOTE '''' ESCAPE '\\'", "6,2,'it\\'s'\r\n"),
        (COPY, ""),
    ] {
        client.copy(statement, data).await.unwrap();
    }
    let expected = ["1|NULL|NULL", "2|1.01|", "3|NULL|a\tb", "4|NULL|NULL", "5|NULL|nil", "6|2.00|it's"];
    assert_eq!(client.rows("SELECT * FROM t ORDER BY id").await, expected);
}

#[tokio::test]
async fn a_bad_line_is_named_and_undoes_the_whole_copy() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(1).await;
    client.run(TABLE).await;
    assert_eq!(client.copy(COPY, lines(10)).await.unwrap(), 10);

    let good = lines(200_000);
    for (bad, state, context) in [
        ("7,cheap,x", "22P02", ", column price: \"cheap\""),
        ("7,10000,x", "22003", ", column price: \"10000\""),
        (",1,x", "23502", ": \",1,x\""),
        ("7,1", "22P04", ": \"7,1\""),
        ("7,1,x,y", "22P04", ": \"7,1,x,y\""),
    ] {
        let error = refusal(client.copy(COPY, format!("{good}{bad}\n{good}also bad\n")).await);
        let context = format!("COPY t, line 200001{context}");
        assert_eq!((error.code().code(), error.where_()), (state, Some(context.as_str())));
    }
    assert_eq!(client.row("SELECT count(*) FROM t").await, "10");
}

#[tokio::test]
async fn a_copy_that_its_client_abandons_changes_nothing() {
    let cluster = Cluster::start(3).await;
    let (staying, leaving) = (cluster.connect(1).await, cluster.connect(2).await);
    staying.run(TABLE).await;
    let unfinished = async |client: &tokio_postgres::Client| {
        let mut sink = Box::pin(client.copy_in::<_, Bytes>(COPY).await.unwrap());
        sink.send(lines(300_000).into()).await.unwrap();
        sink
    };
    // Dropping the sink sends CopyFail; dropping the client first closes the socket instead.
    drop(unfinished(&staying).await);
    let sink = unfinished(&leaving).await;
    drop((leaving, sink));

    assert_eq!(staying.copy(COPY, lines(3)).await.unwrap(), 3);
    assert_eq!(staying.row("SELECT count(*) FROM t").await, "3");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn one_message_may_be_larger_than_the_node() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 2").await;
    let client = cluster.connect(1).await;
    client.run(TABLE).await;
    let data = lines(100_000).repeat(100);
    assert!(data.len() > 200 << 20);

    let status = format!("/proc/{}/status", cluster.node(1).pid);
    let watch = async {
        loop {
            let status = std::fs::read_to_string(&status).unwrap();
            let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
            let kib: usize = line.trim().trim_end_matches(" kB").parse().unwrap();
            assert!(kib < 128 << 10, "the node holds {kib} KiB");
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        copied = client.copy(COPY, data) => assert_eq!(copied.unwrap(), 10_000_000),
        () = watch => {}
    }
    assert_eq!(client.row("SELECT count(*), sum(price) FROM t").await, "10000000|12500000.00");
}

#[tokio::test]
async fn a_copy_outlives_a_worker_that_dies_under_it() {
    const ROWS: usize = 600_000;
    let cluster = Cluster::start(4).await;
    let client = cluster.connect(1).await;
    client.run(TABLE).await;
    let mut sink = Box::pin(client.copy_in::<_, Bytes>(COPY).await.unwrap());
    let text = Bytes::from(lines(ROWS));
    sink.send(text.slice(..text.len() / 2)).await.unwrap();
    let partial = cluster.node(4).data.join("shards/partial");
    eventually("the worker has rows", async || std::fs::read_dir(&partial).unwrap().next().is_some()).await;
    cluster.kill([4]).await;
    sink.send(text.slice(text.len() / 2..)).await.unwrap();
    assert_eq!(patiently(sink.as_mut().finish()).await.unwrap(), ROWS as u64);
    assert_eq!(client.row("SELECT count(*), count(DISTINCT id) FROM t").await, format!("{ROWS}|{ROWS}"));
}
