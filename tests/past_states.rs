//! Reading tables as they were, who may, and the room that it takes. The simulation has this under faults.

use std::time::SystemTime;

use crate::{
    harness::{Client, Cluster, eventually},
    users::log_in,
};

pub async fn as_of_now(client: &Client) -> String {
    format!("FOR SYSTEM_TIME AS OF '{}'", client.row("SELECT now()").await)
}

#[tokio::test]
async fn a_table_reads_with_the_rows_and_columns_that_it_had() {
    let cluster = Cluster::start(3).await;
    let (client, other) = (cluster.connect(1).await, cluster.connect(3).await);
    client.run("CREATE TABLE t AS SELECT k, k * 2 AS v, 'x' AS note FROM generate_series(1, 20000) k").await;
    let mut states = Vec::new();
    for change in [
        "UPDATE t SET v = 0",
        "ALTER TABLE t DROP COLUMN note",
        "ALTER TABLE t ALTER v TYPE text",
        "ALTER TABLE t SET DISTRIBUTED REPLICATED",
        "ALTER TABLE t ADD more int DEFAULT 3",
        "INSERT INTO t SELECT * FROM t",
        "TRUNCATE t; INSERT INTO t VALUES (1), (2)",
        "DELETE FROM t WHERE k = 1",
        "DROP TABLE t; CREATE TABLE t AS SELECT 'new' AS k",
    ] {
        states.push((as_of_now(&client).await, client.rows("SELECT * FROM t ORDER BY 1").await));
        client.run(change).await;
    }
    for (time, rows) in &states {
        assert!(other.rows(&format!("SELECT * FROM t {time} ORDER BY 1")).await == *rows, "{time}");
        other.run(&format!("CREATE TABLE c CLONE t {time}")).await;
        assert!(client.rows("SELECT * FROM c ORDER BY 1").await == *rows, "{time}");
        client.run("DROP TABLE c").await;
    }
    let (first, second) = (&states[0].0, &states[1].0);
    let lost = format!("SELECT sum(a.v - b.v) FROM t {first} a JOIN t {second} AS b USING (k)");
    assert_eq!(other.row(&lost).await, "400020000");
    let now = other.query_one("SELECT k FROM t FOR SYSTEM_TIME AS OF $1", &[&SystemTime::now()]).await.unwrap();
    assert_eq!(now.get::<_, &str>(0), "new");

    // One row in 20,000 is no reason to keep a state, and the next one must not stand in for it.
    client.run(&format!("CREATE TABLE c CLONE t {first}")).await;
    let unkept = as_of_now(&client).await;
    client.run("DELETE FROM c WHERE k = 1").await;
    assert_eq!(client.state(&format!("SELECT * FROM c {unkept}")).await, "55000");
    client.run("TRUNCATE c").await;
    assert_eq!(client.state(&format!("SELECT * FROM c {unkept}")).await, "55000");
    assert_eq!(
        client.state(&format!("BEGIN; INSERT INTO c VALUES (1); TABLE c {}", as_of_now(&client).await)).await,
        "55000"
    );
}

#[tokio::test]
async fn a_time_in_a_parameter_reads_columns_that_have_since_changed() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT 1 AS k, 2 AS v, 3 AS w").await;
    let then = SystemTime::now();
    client.run("ALTER TABLE t DROP COLUMN v").await;
    client.run("ALTER TABLE t ALTER w TYPE text").await;
    let read =
        async |columns| client.query_one(&format!("SELECT {columns} FROM t FOR SYSTEM_TIME AS OF $1"), &[&then]).await;
    assert_eq!([read("v").await, read("w * 2").await].map(|row| row.unwrap().get::<_, i32>(0)), [2, 6]);
    // This driver asks for the columns before it gives the time.
    assert_eq!(read("*").await.unwrap_err().code().unwrap().code(), "55000");
    assert_eq!(read("never").await.unwrap_err().code().unwrap().code(), "42703");
}

#[tokio::test]
async fn the_newest_large_change_of_a_small_table_can_be_undone_after_any_number_of_edits() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT k, 0 AS v FROM generate_series(1, 500) k").await;
    for _ in 0..30 {
        client.run("UPDATE t SET v = v + 1").await;
    }
    let before = as_of_now(&client).await;
    client.run("UPDATE t SET v = -1").await;
    let repair = "UPDATE t SET v = old.v FROM old WHERE old.k = t.k";
    client.run(&format!("BEGIN; CREATE TABLE old CLONE t {before}; {repair}; COMMIT")).await;
    let then = as_of_now(&client).await;
    for change in ["DELETE FROM t", "INSERT INTO t VALUES (1, 1)", "INSERT INTO t VALUES (2, 2)", "UPDATE t SET v = 0"]
    {
        client.run(change).await;
        assert_eq!(client.row(&format!("SELECT sum(v) FROM t {then}")).await, "15000");
    }
    assert_eq!(client.row("SELECT count(*) <= 11 FROM shardline.past_states").await, "t");
}

#[tokio::test]
async fn a_clone_is_of_its_transactions_snapshot() {
    let cluster = Cluster::start(2).await;
    let (client, writer) = (cluster.connect(1).await, cluster.connect(2).await);
    client.run("CREATE TABLE t (id serial PRIMARY KEY, v int); INSERT INTO t (v) VALUES (1)").await;
    client.run("BEGIN; CREATE TABLE c CLONE t").await;
    writer.run("INSERT INTO t (v) VALUES (2)").await;
    assert_eq!(client.state("COMMIT").await, "40001");
    client.run("BEGIN; CREATE TABLE c CLONE t; COMMIT; INSERT INTO c (v) VALUES (3)").await;
    assert_eq!(client.rows("SELECT * FROM c ORDER BY 1").await, ["1|1", "2|2", "3|3"]);

    client.run("BEGIN; CREATE TABLE d CLONE t").await;
    writer.run("DELETE FROM t").await;
    assert_eq!(client.rows("SELECT v FROM d ORDER BY 1").await, ["1", "2"]);
    assert_eq!(client.state("COMMIT").await, "40001");

    client.run("DROP TABLE c").await;
    client.run("BEGIN; UNDROP TABLE c; ALTER TABLE c RENAME TO first").await;
    writer.run("UNDROP TABLE c; ALTER TABLE c RENAME TO second").await;
    assert_eq!(client.state("COMMIT").await, "40001");
}

#[tokio::test]
async fn todays_rights_and_policies_hold_for_every_past() {
    let cluster = Cluster::start(2).await;
    let admin = cluster.connect(1).await;
    let setup =
        "CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE ROLE bob; CREATE ROLE eve; GRANT CREATE ON SCHEMA public TO ann;
        CREATE TABLE pay AS SELECT id, id * 10 AS amount, 'secret' AS note FROM generate_series(1, 4) id;
        ALTER TABLE pay OWNER TO bob; GRANT SELECT ON pay TO ann, eve";
    admin.run(setup).await;
    let (ann, then) = (log_in(&cluster, 2, "ann", "pw").await.unwrap(), as_of_now(&admin).await);
    let (read, clone) = (format!("SELECT sum(amount) FROM pay {then}"), format!("CREATE TABLE mine CLONE pay {then}"));
    let listed = "SELECT count(*) FROM shardline.past_states WHERE name = 'pay'";
    admin.run("TRUNCATE pay; INSERT INTO pay VALUES (1, 1), (9, 9)").await;
    assert_eq!([ann.row(&read).await, ann.row(listed).await], ["100", "1"]);
    ann.run(&format!("{clone}; DELETE FROM mine WHERE id = 1; DROP TABLE mine; CREATE TABLE own (id int)")).await;
    assert_eq!(ann.state("PURGE TABLE pay").await, "42501");

    admin.run("ALTER TABLE pay ENABLE ROW LEVEL SECURITY; CREATE POLICY low ON pay TO ann, eve USING (id <= 2)").await;
    assert_eq!([ann.row(&read).await, ann.row(listed).await], ["30", "0"]);
    assert_eq!([ann.state(&clone).await, ann.state("CREATE TABLE mine CLONE pay").await], ["0A000", "0A000"]);
    // Today's `id` was called `amount` then, so the policy would test another column.
    let swap = "DROP POLICY low ON pay; ALTER TABLE pay RENAME id TO x; ALTER TABLE pay RENAME amount TO id;
        ALTER TABLE pay RENAME x TO amount; CREATE POLICY low ON pay TO ann, eve USING (id <= 2)";
    admin.run(swap).await;
    assert_eq!(ann.state(&read).await, "42501");
    admin.run(swap).await;
    assert_eq!(ann.row(&read).await, "30");

    admin.run("REVOKE SELECT ON pay FROM ann").await;
    assert_eq!(ann.state(&read).await, "42501");
    admin.run("GRANT SELECT ON pay TO ann; ALTER TABLE pay DROP COLUMN note").await;
    assert_eq!(ann.state(&read).await, "42501");

    let last = format!("SELECT sum(amount) FROM pay {}", as_of_now(&admin).await);
    assert_eq!(ann.row(&last).await, "1");
    admin.run("DROP TABLE pay").await;
    admin.run("DROP ROLE eve").await;
    ann.run("CREATE TABLE pay (id int)").await;
    assert_eq!([ann.state(&last).await, ann.state(&clone).await], ["42501", "0A000"]);
    ann.run("DROP TABLE pay PURGE").await;
    assert_eq!([ann.state("UNDROP TABLE pay").await, ann.row(listed).await], ["42501", "0"]);

    admin.run("UNDROP TABLE pay").await;
    assert_eq!(admin.row("SELECT tableowner FROM pg_tables WHERE tablename = 'pay'").await, "bob");
    assert_eq!([ann.row("SELECT sum(amount) FROM pay").await, admin.row(&read).await], ["1", "100"]);
}

#[tokio::test]
async fn a_role_that_gives_up_what_it_owns_gives_up_its_dropped_tables_too() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    admin.run("CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE ROLE heir; GRANT CREATE ON SCHEMA public TO ann").await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    ann.run("CREATE TABLE handed AS SELECT 1 AS k").await;
    let first = as_of_now(&admin).await;
    ann.run("DROP TABLE handed").await;
    admin.run("REASSIGN OWNED BY ann TO heir; CREATE TABLE granted (k int); GRANT SELECT ON granted TO ann").await;
    ann.run("CREATE TABLE left_over AS SELECT 2 AS k").await;
    let second = as_of_now(&admin).await;
    admin.run("DROP TABLE granted").await;
    admin.run("DROP OWNED BY ann").await;
    assert_eq!(ann.state(&format!("SELECT * FROM handed {first}")).await, "42501");
    assert_eq!(ann.state(&format!("SELECT * FROM left_over {second}")).await, "42501");
    ann.run("DROP TABLE IF EXISTS handed, left_over PURGE").await;
    admin.run("UNDROP TABLE handed; UNDROP TABLE left_over; UNDROP TABLE granted").await;
    assert_eq!(admin.row("SELECT tableowner FROM pg_tables WHERE tablename = 'handed'").await, "heir");
    assert_eq!(ann.state("SELECT * FROM granted").await, "42501");
}

#[tokio::test]
async fn an_open_transaction_loses_the_dropped_tables_that_its_role_gives_up() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    admin.run("CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE ROLE heir; GRANT CREATE ON SCHEMA public TO ann").await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    let ways = [
        "REASSIGN OWNED BY ann TO heir",
        "UNDROP TABLE t; ALTER TABLE t OWNER TO heir",
        "UNDROP TABLE t; ALTER TABLE t OWNER TO heir; DROP TABLE t",
        "DROP OWNED BY ann",
    ];
    for way in ways {
        for drops_first in [true, false] {
            admin.run("DROP TABLE IF EXISTS t PURGE; GRANT CREATE ON SCHEMA public TO ann").await;
            ann.run("CREATE TABLE t AS SELECT 1 AS k").await;
            let mut read = String::from("SELECT k FROM t ");
            if drops_first {
                read += &as_of_now(&admin).await;
                admin.run("DROP TABLE t").await;
            }
            ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
            assert_eq!(ann.row(&read).await, "1");
            admin.run("DROP TABLE IF EXISTS t").await;
            assert_eq!(ann.row(&read).await, "1");
            for statement in way.split("; ") {
                admin.run(statement).await;
            }
            assert_eq!(ann.state(&read).await, "42501", "{way}, {drops_first}");
            ann.run("ROLLBACK").await;
        }
    }
}

/// The disks have a reserve of 100 MiB, and the test says how much is free beyond that.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn history_gives_way_on_a_filling_disk_even_under_an_open_transaction() {
    let mut cluster = Cluster::unstarted();
    cluster.preload(include_str!("preload/scarcity.rs"));
    cluster.launcher("up --port 0 --nodes 3 --memory 256MiB --threads 2 --inline-limit 0").await;
    let (client, reader) = (cluster.connect(1).await, cluster.connect(2).await);
    let leave_free = |mib: u64| {
        for marker in cluster.nodes().iter().map(|node| node.data.join("no-space")) {
            std::fs::write(marker.with_extension("new"), (100 + mib).to_string()).unwrap();
            std::fs::rename(marker.with_extension("new"), marker).unwrap();
        }
    };
    leave_free(100);
    client.run("CREATE TABLE small AS SELECT 1 AS k; DROP TABLE small; CREATE TABLE small AS SELECT 2 AS k").await;
    client.run("CREATE TABLE large AS SELECT k, md5(k::text) FROM generate_series(1, 300000) k").await;
    client.run("DROP TABLE small").await;
    let then = as_of_now(&client).await;
    client.run("DROP TABLE large").await;
    let undoer = cluster.connect(3).await;
    for open in [&reader, &undoer] {
        open.run("BEGIN; SELECT count(*) FROM shardline.past_states").await;
    }
    leave_free(1);
    let kept = async || client.rows("SELECT name FROM shardline.past_states").await;
    eventually("the large table is given up", async || kept().await == ["small"]).await;
    let files = || cluster.nodes().iter().enumerate().map(|(at, _)| cluster.segments(at + 1).len()).sum::<usize>();
    eventually("its files go", async || files() == 3).await;
    assert_eq!(reader.state(&format!("SELECT max(md5) FROM large {then}")).await, "55000");
    assert_eq!(undoer.state("UNDROP TABLE large; SELECT max(md5) FROM large").await, "55000");
    client.run("UNDROP TABLE small").await;
    assert_eq!(client.row("SELECT k FROM small").await, "2");
}
