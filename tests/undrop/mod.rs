//! UNDROP gives the table that was last dropped under a name, whole, or an error. A clone or an UNDROP in an open
//! transaction has that transaction's snapshot, or the commit fails.

mod random;

use crate::{
    harness::{Client, Cluster, eventually},
    past_states::as_of_now,
    raw_client::RawClient,
    users::log_in,
};

async fn two_clients() -> (Cluster, Client, Client) {
    let cluster = Cluster::start(2).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    (cluster, first, second)
}

async fn with_ann() -> (Cluster, Client, Client) {
    let (cluster, admin, _) = two_clients().await;
    admin.run("CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE ROLE heir; GRANT CREATE ON SCHEMA public TO PUBLIC").await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    (cluster, admin, ann)
}

/// Each in a transaction of its own.
async fn run_each(client: &Client, statements: &str) {
    for statement in statements.split(';') {
        client.run(statement).await;
    }
}

#[tokio::test]
async fn keys_and_bookmarks_are_of_the_rows_that_a_clone_gets() {
    let (_cluster, client, writer) = two_clients().await;
    client.run("CREATE TABLE t AS SELECT 1 AS k").await;
    for also in ["ALTER TABLE c ADD PRIMARY KEY (k)", "CREATE BOOKMARK b", "COMMENT ON TABLE c IS 'a copy'"] {
        client.run(&format!("BEGIN; CREATE TABLE c CLONE t; {also}")).await;
        writer.run("INSERT INTO t VALUES (1)").await;
        assert_eq!(client.state("COMMIT").await, "40001", "{also}");
        writer.run("TRUNCATE t; INSERT INTO t VALUES (1)").await;
    }
}

#[tokio::test]
async fn a_clone_that_stands_alone_takes_later_rows_only_if_nothing_ties_it_to_its_snapshot() {
    let (cluster, admin, _) = two_clients().await;
    let setup = "CREATE ROLE ann; CREATE ROLE readers; CREATE SCHEMA hr; CREATE TABLE hr.t AS SELECT 1 AS k;
        GRANT SELECT ON hr.t TO readers; GRANT CREATE ON SCHEMA public TO PUBLIC";
    admin.run(setup).await;
    let ways = [
        ("ann", None, "SELECT 1", None),
        ("ann", None, "REVOKE readers FROM ann", Some("42501")),
        ("ann", None, "REVOKE USAGE ON SCHEMA hr FROM readers", Some("42501")),
        ("NONE", Some("CREATE BOOKMARK b"), "SELECT 1", Some("40001")),
    ];
    for (at, (role, also, meanwhile, refusal)) in ways.into_iter().enumerate() {
        admin.run("GRANT readers TO ann; GRANT USAGE ON SCHEMA hr TO readers").await;
        let (clone, mut client) = (format!("CREATE TABLE c{at} CLONE hr.t"), RawClient::connect(&cluster).await);
        client.ask(&[format!("QSET ROLE {role}\0").as_bytes()]).await;
        // Until the Sync, the node neither answers nor commits.
        for statement in also.into_iter().chain([&*clone]) {
            let parse = format!("P\0{statement}\0\0\0");
            client.send_together(&[parse.as_bytes(), b"B\0\0\0\0\0\0\0\0", b"E\0\0\0\0\0"]).await;
        }
        let has_run = format!("SELECT count(*) FROM shardline.queries WHERE query = '{clone}' AND state <> 'running'");
        eventually("the clone has been made", async || admin.row(&has_run).await == "1").await;
        admin.run(meanwhile).await;
        admin.run("INSERT INTO hr.t VALUES (2)").await;
        let replies = client.ask(&[b"S"]).await;
        let state = replies.split(' ').find_map(|reply| reply.strip_prefix("E:"));
        assert_eq!(state, refusal, "{also:?}, {meanwhile}: {replies}");
        assert_eq!(admin.row(&format!("SELECT to_regclass('c{at}') IS NULL")).await == "t", refusal.is_some());
    }
    assert_eq!(admin.row("SELECT sum(k) FROM c0").await, "3");
}

#[tokio::test]
async fn an_open_undrop_fails_once_its_table_or_its_name_has_been_used() {
    let (_cluster, client, other) = two_clients().await;
    let ways = [
        "UNDROP TABLE t; INSERT INTO t VALUES (2); DROP TABLE t",
        "UNDROP TABLE t; ALTER TABLE t RENAME TO u; DROP TABLE u",
        "CREATE TABLE t AS SELECT 3 AS k; DROP TABLE t",
        "DROP TABLE t PURGE",
    ];
    for way in ways {
        run_each(&client, "DROP TABLE IF EXISTS t, u PURGE; CREATE TABLE t AS SELECT 1 AS k; DROP TABLE t").await;
        client.run("BEGIN; UNDROP TABLE t").await;
        run_each(&other, way).await;
        assert_eq!(client.state("COMMIT").await, "40001", "{way}");
    }
}

#[tokio::test]
async fn reassign_owned_and_undrop_fit_one_order() {
    let (_cluster, admin, ann) = with_ann().await;
    let create = "CREATE TABLE t (k int) PARTITION BY LIST (k); CREATE TABLE t1 PARTITION OF t DEFAULT;
        CREATE SEQUENCE s; ALTER SEQUENCE s OWNED BY t.k; DROP TABLE t";
    run_each(&ann, create).await;
    admin.run("BEGIN; REASSIGN OWNED BY ann TO heir").await;
    assert_eq!(admin.state("SAVEPOINT before; UNDROP TABLE t").await, "0A000");
    ann.run("UNDROP TABLE t").await;
    assert_eq!(admin.state("ROLLBACK TO before; COMMIT").await, "40001");

    ann.run("DROP TABLE t").await;
    ann.run("BEGIN; UNDROP TABLE t").await;
    admin.run("REASSIGN OWNED BY ann TO heir").await;
    assert_eq!(ann.state("COMMIT").await, "40001");
    admin.run("UNDROP TABLE t").await;
    let owners = "SELECT pg_get_userbyid(relowner) FROM pg_class WHERE relname IN ('t', 't1', 's')";
    assert_eq!(admin.rows(owners).await, ["heir"; 3]);
}

#[tokio::test]
async fn a_table_is_kept_under_the_name_and_the_rights_that_it_was_dropped_with() {
    let (_cluster, admin, ann) = with_ann().await;
    run_each(&admin, "CREATE TABLE old AS SELECT 'monday' AS day; DROP TABLE old; CREATE SCHEMA attic").await;
    ann.run("CREATE TABLE t (id serial, day text); INSERT INTO t (day) VALUES ('tuesday')").await;
    admin.run("CREATE TABLE new AS SELECT 'wednesday' AS day").await;
    admin.run("ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t; DROP TABLE old").await;
    admin.run("UNDROP TABLE old").await;
    assert_eq!(admin.row("SELECT day, nextval('t_id_seq') FROM old").await, "tuesday|2");

    admin.run("ALTER TABLE old OWNER TO heir; DROP TABLE old").await;
    assert_eq!(ann.state("UNDROP TABLE old").await, "42501");

    // The older of two tables is dropped last.
    run_each(&admin, "CREATE TABLE attic.t AS SELECT 'thursday' AS day").await;
    admin.run("DROP TABLE attic.t; ALTER TABLE t SET SCHEMA attic; DROP TABLE attic.t").await;
    assert_eq!(admin.state("UNDROP TABLE t").await, "42P01");
    assert_eq!(admin.row("UNDROP TABLE attic.t; TABLE attic.t").await, "wednesday");
}

#[tokio::test]
async fn undrop_never_falls_back_to_an_older_table() {
    let (_cluster, client, _) = two_clients().await;
    client.run("CREATE TABLE parent (k int) PARTITION BY LIST (k)").await;
    let ways: [(&[&str], _); 5] = [
        (&["CREATE TABLE t (k int)", "BEGIN; DROP TABLE t"], "0A000"),
        (&["CREATE TABLE t (k int); DROP TABLE t"], "42P01"),
        (&["CREATE TABLE t PARTITION OF parent DEFAULT", "DROP TABLE t"], "42P01"),
        (
            &["UNDROP TABLE t", "ALTER TABLE parent ATTACH PARTITION t DEFAULT", "DELETE FROM t", "DROP TABLE t"],
            "42P01",
        ),
        (&["CREATE TABLE u (k int)", "PURGE TABLE u; ALTER TABLE u RENAME TO t; DROP TABLE t"], "42P01"),
    ];
    for (way, state) in ways {
        run_each(&client, "DROP TABLE IF EXISTS t PURGE; CREATE TABLE t AS SELECT 1 AS k").await;
        let then = as_of_now(&client).await;
        client.run("DROP TABLE t").await;
        for statement in way {
            client.run(statement).await;
        }
        assert_eq!(client.state("UNDROP TABLE t").await, state, "{way:?}");
        assert_eq!(client.row(&format!("ROLLBACK; SELECT k FROM t {then}")).await, "1");
    }
    // A look at a dropped table leaves it as it is.
    run_each(&client, "CREATE TABLE t AS SELECT 2 AS k; DROP TABLE t").await;
    assert_eq!(client.row("UNDROP TABLE t; TABLE t; DROP TABLE t").await, "2");
    assert_eq!(client.row("UNDROP TABLE t; TABLE t").await, "2");
}

#[tokio::test]
async fn a_partitioned_table_comes_back_whole() {
    let (cluster, admin, ann) = with_ann().await;
    let setup = "CREATE TABLE kinds (kind int PRIMARY KEY); INSERT INTO kinds VALUES (1); CREATE SCHEMA side;
        CREATE TABLE t (id int, day int, kind int REFERENCES kinds ON DELETE CASCADE, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
        CREATE TABLE early PARTITION OF t FOR VALUES FROM (0) TO (10); GRANT SELECT ON early TO ann;
        CREATE TABLE side.late (kind int, day int NOT NULL, id int NOT NULL); COMMENT ON COLUMN side.late.day IS 'when';
        ALTER TABLE t ATTACH PARTITION side.late FOR VALUES FROM (10) TO (20);
        CREATE SEQUENCE ids START 5; ALTER SEQUENCE ids OWNED BY t.id; ALTER TABLE t ALTER id SET DEFAULT nextval('ids');
        CREATE INDEX by_kind ON t (kind); INSERT INTO t (day, kind) VALUES (1, 1), (15, 1)";
    run_each(&admin, setup).await;
    let definitions = "SELECT statement FROM shardline.definitions ORDER BY 1";
    let before = admin.rows(definitions).await;
    run_each(&admin, "DROP TABLE t; DROP SCHEMA side; CREATE TABLE early (k int)").await;
    assert_eq!(admin.state("UNDROP TABLE t").await, "42P07");
    admin.run("DROP TABLE early").await;
    assert_eq!(admin.state("UNDROP TABLE t").await, "3F000");
    admin.run("CREATE SCHEMA side").await;
    let other = cluster.connect(2).await;
    assert_eq!(other.row("UNDROP TABLE t; TABLE side.late").await, "1|15|6");
    assert_eq!(admin.rows(definitions).await, before);
    assert_eq!([ann.row("TABLE early").await, ann.state("TABLE t").await], ["5|1|1", "42501"]);
    assert_eq!(admin.row("INSERT INTO early (day) VALUES (2) RETURNING id").await, "7");
    assert_eq!(admin.state("INSERT INTO t (day) VALUES (20)").await, "23514");
    assert_eq!(admin.state("DELETE FROM kinds").await, "0A000");

    // Without the table that it references, a foreign key is gone.
    run_each(&admin, "DROP TABLE t; DROP TABLE kinds; UNDROP TABLE t; TRUNCATE early").await;
    assert_eq!(admin.row("SELECT count(*) FROM pg_constraint WHERE contype = 'f'").await, "0");
    assert_eq!(admin.row("INSERT INTO t (day) VALUES (2); SELECT sum(id) FROM t").await, "15");
}

#[tokio::test]
async fn parts_whose_names_are_taken_get_new_ones() {
    let (_cluster, client, _) = two_clients().await;
    let create = "CREATE OR REPLACE TABLE t (id serial PRIMARY KEY, n int); CREATE INDEX by_n ON t (n);
        CREATE SEQUENCE numbers; ALTER SEQUENCE numbers OWNED BY t.n; ALTER TABLE t ALTER n SET DEFAULT nextval('numbers')";
    run_each(&client, &format!("{create}; INSERT INTO t DEFAULT VALUES; {create}; ALTER TABLE t RENAME TO newer"))
        .await;
    client.run("UNDROP TABLE t; INSERT INTO t DEFAULT VALUES; INSERT INTO newer DEFAULT VALUES").await;
    assert_eq!(client.rows("SELECT * FROM t ORDER BY id; TABLE newer").await, ["1|1", "2|2", "1|1"]);
    assert_eq!(client.state("INSERT INTO t VALUES (1)").await, "23505");
    let names = "SELECT relname FROM pg_class WHERE relname LIKE 't\\_%' ORDER BY 1";
    assert_eq!(client.rows(names).await, ["t_id_seq", "t_id_seq1", "t_n_seq", "t_pkey", "t_pkey1"]);
    client.run("DROP INDEX t_n_idx, by_n").await;
}

#[tokio::test]
async fn an_attached_table_keeps_its_history_until_that_is_purged() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    let setup = "CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE TABLE parent (a text, b text) PARTITION BY LIST (a);
        CREATE TABLE t AS SELECT 'secret' AS pin, 'x' AS a; GRANT SELECT ON t TO ann";
    run_each(&admin, setup).await;
    let (ann, then) = (log_in(&cluster, 1, "ann", "pw").await.unwrap(), as_of_now(&admin).await);
    let (attach, detach) = ("ALTER TABLE parent ATTACH PARTITION t DEFAULT", "ALTER TABLE parent DETACH PARTITION t");
    let (read, listed) =
        (format!("SELECT * FROM t {then}"), "SELECT count(*) FROM shardline.past_states WHERE name = 't'");
    admin.run("ALTER TABLE t DROP pin, ADD b text").await;
    admin.run(attach).await;
    assert_eq!(admin.row(listed).await, "1");
    admin.run(detach).await;
    // Its columns now have the positions and the types that `pin` and `a` had.
    assert_eq!([admin.row(&read).await, ann.state(&read).await], ["secret|x", "42501"]);
    for purged in ["t", "parent"] {
        run_each(&admin, &format!("TRUNCATE t; INSERT INTO t VALUES ('y'); {attach}")).await;
        assert_ne!(admin.row(listed).await, "0");
        run_each(&admin, &format!("PURGE TABLE {purged}; {detach}")).await;
        assert_eq!([admin.row(listed).await, admin.state(&read).await], ["0", "55000"]);
    }
}

#[tokio::test]
async fn a_sequence_that_two_dropped_tables_keep_comes_back_where_it_last_was() {
    let (_cluster, client, _) = two_clients().await;
    for (schema, second_drop) in [("kept", "DROP TABLE a"), ("purged", "DROP TABLE a PURGE")] {
        client.run(&format!("CREATE SCHEMA {schema}; SET search_path = {schema}")).await;
        run_each(&client, "CREATE TABLE a (id int); CREATE SEQUENCE s; ALTER SEQUENCE s OWNED BY a.id").await;
        run_each(&client, "CREATE TABLE b (id int DEFAULT nextval('s')); DROP TABLE a, b; UNDROP TABLE a").await;
        let last: i64 = client.row("SELECT setval('s', 5000)").await.parse().unwrap();
        assert_eq!(client.state(&format!("{second_drop}; UNDROP TABLE b")).await, "0A000");
        run_each(&client, &format!("{second_drop}; UNDROP TABLE b; INSERT INTO b DEFAULT VALUES")).await;
        assert_eq!(client.row(&format!("SELECT id > {last} FROM b")).await, "t", "{second_drop}");
    }
}

#[tokio::test]
async fn what_a_table_drew_from_or_once_called_its_partitions_does_not_keep_it_away() {
    let (_cluster, client, _) = two_clients().await;
    let setup = "CREATE SCHEMA s; CREATE SEQUENCE s.q; CREATE TABLE s.t (id int DEFAULT nextval('s.q'));
        INSERT INTO s.t DEFAULT VALUES; DROP SCHEMA s CASCADE; CREATE SCHEMA s; CREATE SEQUENCE s.q";
    run_each(&client, &format!("{setup}; UNDROP TABLE s.t; INSERT INTO s.t DEFAULT VALUES")).await;
    assert_eq!(client.row("SELECT count(DISTINCT id) FROM s.t").await, "2");
    assert_eq!(client.row("SELECT nextval('s.q')").await, "1");

    client.run("CREATE TABLE u (id int DEFAULT nextval('s.q')); INSERT INTO u VALUES (7)").await;
    client.run("DROP TABLE u; DROP SCHEMA s CASCADE").await;
    client.run("UNDROP TABLE u").await;
    assert_eq!(client.row("TABLE u").await, "7");

    for name in ["p", "n"] {
        client.run(&format!("CREATE TABLE {name} (k text) PARTITION BY LIST (k)")).await;
        client
            .run(&format!("CREATE TABLE {name}1 PARTITION OF {name} DEFAULT; INSERT INTO {name} VALUES ('{name}')"))
            .await;
    }
    let swap = "ALTER TABLE p RENAME TO old; ALTER TABLE p1 RENAME TO old1; ALTER TABLE n RENAME TO p;
        ALTER TABLE n1 RENAME TO p1; DROP TABLE old";
    client.run(swap).await;
    client.run("UNDROP TABLE old").await;
    assert_eq!([client.row("TABLE old1").await, client.row("TABLE p1").await], ["p", "n"]);

    client.run("CREATE TABLE p2 PARTITION OF p FOR VALUES IN ('two'); INSERT INTO p VALUES ('two')").await;
    client.run("DROP TABLE p1; ALTER TABLE p2 RENAME TO p1; DROP TABLE p").await;
    client.run("UNDROP TABLE p").await;
    assert_eq!([client.row("TABLE p1").await, client.row("TABLE p2").await], ["n", "two"]);
    client.run("DROP TABLE p1; ALTER TABLE p RENAME TO p1; DROP TABLE p1").await;
    client.run("UNDROP TABLE p1").await;
    assert_eq!(client.row("TABLE p1_part").await, "n");
}
