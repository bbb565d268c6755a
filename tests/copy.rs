use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};

use crate::{
    gauge::Gauge,
    harness::{Client, Cluster, eventually, patiently, refusal},
};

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
    // The odd line end is found while the chunk with the bad value is still being parsed.
    let error = refusal(client.copy(COPY, format!("{}7,cheap,x\n8,1,x\r\n", lines(model::BATCH_ROWS - 1))).await);
    assert_eq!(error.where_(), Some(format!("COPY t, line {}, column price: \"cheap\"", model::BATCH_ROWS).as_str()));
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

    let gauge = Gauge::start(&cluster);
    assert_eq!(client.copy(COPY, data).await.unwrap(), 10_000_000);
    gauge.assert_within(128);
    assert_eq!(client.row("SELECT count(*), sum(price) FROM t").await, "10000000|12500000.00");
}

#[tokio::test]
async fn a_copy_outlives_a_worker_that_dies_under_it() {
    const ROWS: usize = 600_000;
    const MORE_ROWS: usize = 2000;
    let cluster = Cluster::start(4).await;
    let client = cluster.connect(1).await;
    client.run(TABLE).await;
    let mut sink = Box::pin(client.copy_in::<_, Bytes>(COPY).await.unwrap());
    let text = Bytes::from(lines(ROWS));
    let half = lines(ROWS / 2).len();
    sink.send(text.slice(..half)).await.unwrap();
    let partial = cluster.node(4).data.join("shards/partial");
    // While the client is silent, its last rows wait in buffers. So it goes on until the worker has begun a file.
    let mut rows = ROWS;
    eventually("the worker has rows", async || {
        let more = String::from_iter((1..=MORE_ROWS).map(|at| format!("{},1.25,more\n", rows + at)));
        sink.send(more.into()).await.unwrap();
        rows += MORE_ROWS;
        std::fs::read_dir(&partial).unwrap().next().is_some()
    })
    .await;
    sink.send(text.slice(half..half + 3)).await.unwrap();
    cluster.kill([4]).await;
    sink.send(text.slice(half + 3..)).await.unwrap();
    assert_eq!(patiently(sink.as_mut().finish()).await.unwrap(), rows as u64);
    assert_eq!(client.row("SELECT count(*), count(DISTINCT id) FROM t").await, format!("{rows}|{rows}"));
}

/// A row of awkward values of every type, a row of NULLs, and texts that need escapes or quotes in some format.
const AWKWARD: &str = r#"
    CREATE TABLE w (id integer, "a,""b" text, b boolean, s smallint, l bigint, n numeric(20,4), r real,
        d double precision, v varchar(3), y bytea, day date, t timestamp, z timestamptz, i interval, u uuid);
    INSERT INTO w VALUES (1, 'naïve 雪', true, -32768, 9007199254740993, -10000.001, 'NaN', '1e100', 'a b', '\x005c22',
        '0044-03-15 BC', '1999-12-31 23:59:59.999999', '2024-06-30 12:00:00.5+00', '1 year -2 days 03:04:05.6',
        'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11');
    INSERT INTO w (id, "a,""b") VALUES (2, NULL), (3, ''), (4, '\.'), (5, '\N'), (6, 'nil'), (7, ' it''s "x", y|z; '),
        (8, chr(1) || chr(8) || chr(9) || chr(10) || chr(11) || chr(12) || chr(13) || chr(127) || '\');
    SET TIME ZONE 'Asia/Kolkata'"#;

/// The messages that the server sends.
async fn copy_out(client: &Client, sql: &str) -> Vec<Bytes> {
    let messages = async { client.copy_out(sql).await?.try_collect().await };
    patiently(messages).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

#[tokio::test]
async fn what_is_copied_out_is_copied_in_unchanged() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(1).await;
    client.run(AWKWARD).await;
    client.run("CREATE TABLE twin AS SELECT * FROM w WITH NO DATA").await;
    for options in ["", "BINARY", "(FORMAT csv, HEADER)", "(DELIMITER '|', NULL 'none')", "CSV QUOTE '''' ESCAPE '\\'"]
    {
        let data = copy_out(&client, &format!("COPY w TO STDOUT {options}")).await.concat();
        client.run("TRUNCATE twin").await;
        assert_eq!(client.copy(&format!("COPY twin FROM STDIN {options}"), data).await.unwrap(), 8);
        let rows = async |table| client.rows(&format!("SELECT * FROM {table} ORDER BY id")).await;
        assert_eq!(rows("twin").await, rows("w").await, "{options}");
    }
    for (sql, state) in [
        ("COPY w TO '/tmp/w'", "42501"),
        ("COPY (SELECT 1) TO PROGRAM 'cat'", "0A000"),
        ("COPY w FROM '/etc/passwd'", "42501"),
        ("COPY w (id, id) TO STDOUT", "42701"),
        ("COPY w TO STDOUT (FORMAT csv, FORCE_QUOTE (nothing))", "42703"),
        ("COPY w TO STDOUT (FORMAT csv, FORCE_NULL (id))", "0A000"),
        ("COPY w FROM STDIN (FORCE_NULL (id))", "0A000"),
        ("COPY w FROM STDIN CSV FORCE NOT NULL id, nothing", "42703"),
        ("COPY (SELECT 1 / (id - 8) FROM w) TO STDOUT", "22012"),
    ] {
        assert_eq!(client.state(sql).await, state, "{sql}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn copy_to_sends_the_same_messages_as_postgres() {
    let (cluster, postgres) = (Cluster::start(3).await, fuzzer::PrivatePostgres::start().unwrap());
    let (ours, theirs) = (cluster.connect(1).await, Client::connect(&postgres.dsn()).await.unwrap());
    ours.run(AWKWARD).await;
    theirs.run(AWKWARD).await;
    let sources = [
        "(SELECT * FROM w ORDER BY id)",
        r#"(SELECT "a,""b" AS id FROM w ORDER BY w.id)"#,
        "(SELECT * FROM w WHERE id < 0)",
    ];
    let options = [
        "",
        "(FORMAT binary)",
        "(HEADER, DELIMITER ',', NULL 'nil')",
        "(DELIMITER E'\\x01')",
        "(FORMAT csv, HEADER)",
        "(FORMAT csv, HEADER, FORCE_QUOTE *, NULL 'nil')",
        "(FORMAT csv, FORCE_QUOTE (id), DELIMITER ' ', NULL 'nil')",
        "WITH CSV HEADER QUOTE AS '''' ESCAPE '\\' FORCE QUOTE id",
    ];
    for sql in sources.iter().flat_map(|source| options.map(|options| format!("COPY {source} TO STDOUT {options}"))) {
        assert_eq!(copy_out(&ours, &sql).await, copy_out(&theirs, &sql).await, "{sql}");
    }
}
