//! A table's rows are under its policies however they are reached.

use crate::{
    harness::{Client, Cluster, refusal},
    users::log_in,
};

const SETUP: &str = "CREATE USER ann PASSWORD 'pw' RIGHTS read; GRANT CREATE ON SCHEMA public TO PUBLIC;
    CREATE TABLE notes (gone int, year int, place int, author text, UNIQUE (year, place, author)) PARTITION BY LIST (year);
    ALTER TABLE notes DROP gone; CREATE TABLE recent PARTITION OF notes FOR VALUES IN (1);
    INSERT INTO notes VALUES (1, 1, 'ann'), (1, 1, 'secret'), (1, 2, 'secret');
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes FOR SELECT USING (author = current_user)";

async fn with_notes(cluster: &Cluster) -> (Client, Client) {
    let admin = cluster.connect(1).await;
    admin.run(SETUP).await;
    (admin, log_in(cluster, 1, "ann", "pw").await.unwrap())
}

#[tokio::test]
async fn a_partition_shows_what_its_parent_does() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    ann.run("CREATE VIEW mine AS TABLE recent").await;
    admin.run("CREATE VIEW published AS TABLE recent").await;
    for (name, count) in [("recent", "1"), ("mine", "1"), ("published", "3")] {
        assert_eq!(ann.row(&format!("SELECT count(*) FROM {name}")).await, count, "{name}");
    }
    assert_eq!(ann.state("CREATE INDEX ON recent (place)").await, "42501");
}

#[tokio::test]
async fn a_detached_partition_keeps_its_parents_policies() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    admin.run("ALTER TABLE notes DETACH PARTITION recent").await;
    assert_eq!(
        [ann.row("TABLE recent").await, admin.state("ALTER TABLE recent DROP author").await],
        ["1|1|ann", "0A000"]
    );
    admin.run("ALTER TABLE notes ATTACH PARTITION recent FOR VALUES IN (1)").await;
    assert_eq!(ann.rows("TABLE recent").await, ["1|1|ann"]);
    admin.run("ALTER TABLE notes DETACH PARTITION recent; CREATE TABLE archive (LIKE notes INCLUDING ALL) PARTITION BY LIST (year)").await;
    admin.run("ALTER TABLE archive ATTACH PARTITION recent FOR VALUES IN (1)").await;
    assert_eq!([ann.state("TABLE recent").await, ann.state("DELETE FROM recent").await], ["0A000"; 2]);
    ann.run("CREATE VIEW mine AS TABLE recent").await;
    assert_eq!(admin.state("DROP USER ann").await, "2BP01");
    admin.run("DROP VIEW mine; ALTER TABLE archive DETACH PARTITION recent").await;
    assert_eq!(ann.rows("TABLE recent").await, ["1|1|ann"]);
}

#[tokio::test]
async fn row_security_closes_a_partition_also_after_a_restore() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    with_notes(&old).await.0.run("ALTER TABLE recent ENABLE ROW LEVEL SECURITY").await;
    let (admin, ann) = (super::backups::restored(&old, &new).await, log_in(&new, 1, "ann", "pw").await.unwrap());
    let open = "ALTER TABLE recent DISABLE ROW LEVEL SECURITY";
    assert_eq!([ann.state("TABLE recent").await, ann.state(open).await], ["0A000", "42501"]);
    admin.run(open).await;
    assert_eq!(ann.rows("TABLE recent").await, ["1|1|ann"]);
}

#[tokio::test]
async fn a_reader_learns_nothing_of_rows_that_a_view_leaves_out() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = super::with_roles(&cluster).await;
    let setup = "CREATE TABLE notes AS SELECT 1 AS id, '1' AS note FROM generate_series(1, 500)
        UNION ALL SELECT 2, 'secret' FROM generate_series(1, 500); CREATE TABLE sealed AS SELECT 2 AS id;
        CREATE VIEW open AS SELECT note FROM notes WHERE id NOT IN (TABLE sealed); GRANT SELECT ON open TO ann";
    admin.run(setup).await;
    admin.run("ANALYZE").await;
    assert_eq!(ann.row("SELECT count(*) FROM open WHERE note::int > 0").await, "500");
    let plans = async |explain| {
        let plan = async |guess| {
            ann.rows(&format!("{explain} SELECT * FROM open WHERE note = '{guess}'")).await.concat().replace(guess, "")
        };
        [plan("secret").await, plan("absent").await]
    };
    for explain in ["EXPLAIN", "EXPLAIN ANALYZE"] {
        let [right, wrong] = plans(explain).await;
        assert_eq!(right, wrong);
    }
    for view in ["queries", "history"] {
        let figures = format!(
            "SELECT count(*), max(nodes), max(bytes_moved) > 0 FROM shardline.{view} WHERE query LIKE 'EXPLAIN ANALYZE%'"
        );
        crate::harness::eventually("both are listed", async || admin.row(&figures).await.starts_with("2|1|")).await;
        assert_eq!(ann.row(&figures).await, "2|0|f");
    }
    let profiles = "SELECT count(profile) FROM shardline.queries WHERE query LIKE 'EXPLAIN ANALYZE%'";
    assert_eq!([admin.row(profiles).await, ann.row(profiles).await], ["2", "0"]);
    admin.run("GRANT SELECT ON notes, sealed TO ann").await;
    assert!(plans("EXPLAIN").await[0].contains("Scan notes"));
    admin.run("ALTER TABLE notes ENABLE ROW LEVEL SECURITY").await;
    assert!(!plans("EXPLAIN").await[0].contains("Scan notes"));
}

#[tokio::test]
async fn a_user_whose_view_reads_under_policies_is_not_dropped() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    for (kind, source) in [("VIEW", "notes"), ("VIEW", "recent"), ("MATERIALIZED VIEW", "notes")] {
        ann.run(&format!("CREATE {kind} mine AS TABLE {source}")).await;
        assert_eq!(admin.state("DROP USER ann").await, "2BP01", "{kind} of {source}");
        ann.run(&format!("DROP {kind} mine")).await;
    }
    admin.run("CREATE TABLE plain AS SELECT 1").await;
    ann.run("CREATE VIEW mine AS TABLE plain").await;
    assert_eq!(admin.row("DROP USER ann; TABLE mine").await, "1");
}

#[tokio::test]
async fn a_doubled_key_of_hidden_rows_is_not_quoted() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    admin.run("CREATE POLICY moves ON notes FOR UPDATE USING (true); ALTER TABLE notes OWNER TO ann").await;
    admin.run("ALTER TABLE notes FORCE ROW LEVEL SECURITY").await;
    for sql in ["UPDATE notes SET place = 0", "ALTER TABLE notes ADD UNIQUE (year, author)"] {
        let doubled = refusal(ann.simple_query(sql).await);
        assert_eq!((doubled.code().code(), doubled.detail()), ("23505", None));
    }
}

#[tokio::test]
async fn a_restrictive_policy_that_cannot_be_applied_closes_its_table() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    let create = |condition| format!("CREATE POLICY narrow ON notes AS RESTRICTIVE USING ({condition})");
    assert_eq!(admin.state(&create("is_cleared(place)")).await, "42883");
    assert_eq!(admin.state("CREATE POLICY wide ON notes USING (place IN (SELECT 2))").await, "0A000");
    for (checks, condition, expected) in [
        ("on", "place IN (SELECT 2)", "0A000"),
        ("false", "is_cleared(place)", "42883"),
        ("false", "author IS NOT DOCUMENT", "42601"),
    ] {
        admin.run(&format!("SET check_function_bodies = {checks}; {}", create(condition))).await;
        assert_eq!(ann.state("TABLE notes").await, expected);
        assert_eq!(admin.row("SELECT count(*) FROM notes").await, "3");
        admin.run("DROP POLICY narrow ON notes").await;
        assert_eq!(ann.row("SELECT count(*) FROM notes").await, "1");
    }
}

#[tokio::test]
async fn attaching_a_table_keeps_the_rows_that_its_owner_cannot_see() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    let setup = "CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE t AS SELECT generate_series(1, 5) AS n;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; ALTER TABLE t FORCE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (n = 1)";
    ann.run(setup).await;
    assert_eq!(ann.state("ALTER TABLE whole ATTACH PARTITION t FOR VALUES IN (1)").await, "23514");
    ann.run("ALTER TABLE whole ATTACH PARTITION t DEFAULT").await;
    assert_eq!(admin.row("SELECT count(*) FROM whole").await, "5");
}

#[tokio::test]
async fn no_handover_shows_the_readers_of_a_view_more_rows() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    let setup = "CREATE ROLE old; CREATE ROLE peer; CREATE ROLE wide; CREATE ROLE exempt BYPASSRLS;
        GRANT SELECT ON notes, recent TO PUBLIC; CREATE POLICY everything ON notes TO wide USING (true)";
    admin.run(setup).await;
    for source in ["notes", "recent"] {
        admin
            .run(&format!("CREATE VIEW v AS TABLE {source}; GRANT SELECT ON v TO ann; ALTER VIEW v OWNER TO old"))
            .await;
        for handover in [
            "ALTER VIEW v OWNER TO exempt",
            "ALTER VIEW v OWNER TO wide",
            "REVOKE ALL ON notes, recent FROM PUBLIC; GRANT ALL ON notes, recent TO old; ALTER VIEW v OWNER TO peer",
            "ALTER TABLE notes OWNER TO old",
            "REASSIGN OWNED BY old TO exempt",
            "REVOKE ALL ON v FROM ann; CREATE VIEW w AS TABLE v; GRANT SELECT ON w TO ann; ALTER TABLE notes OWNER TO old",
            "REVOKE ALL ON v FROM ann; REASSIGN OWNED BY old TO exempt",
        ] {
            assert_eq!(admin.state(handover).await, "2BP01", "{handover}, of {source}");
        }
        admin.run("REASSIGN OWNED BY old TO peer").await;
        assert_eq!(ann.row("SELECT count(*) FROM v").await, "1");
        admin.run("REVOKE ALL ON v FROM ann; ALTER VIEW v OWNER TO wide; GRANT SELECT ON v TO ann").await;
        assert_eq!(ann.row("SELECT count(*) FROM v").await, "3");
        admin.run("DROP VIEW v").await;
    }
}

#[tokio::test]
async fn no_handover_gives_a_materialized_view_other_rows() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    let setup = "CREATE ROLE old; CREATE ROLE peer; CREATE ROLE exempt BYPASSRLS; CREATE ROLE reader;
        CREATE TABLE open AS SELECT unnest(ARRAY['old', 'peer']) AS person;
        CREATE TABLE own AS TABLE open; ALTER TABLE own ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON own USING (person = user);
        CREATE TABLE few AS TABLE open; ALTER TABLE few ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON few USING (person = 'old');
        CREATE FUNCTION of_few() RETURNS SETOF few LANGUAGE sql AS 'TABLE few';
        CREATE FUNCTION me() RETURNS name LANGUAGE sql AS 'SELECT current_role';
        CREATE VIEW calling AS SELECT * FROM of_few(); CREATE VIEW asking AS SELECT * FROM open WHERE person = current_user;
        GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC; GRANT CREATE ON SCHEMA public TO PUBLIC";
    admin.run(setup).await;
    let (to_peer, to_exempt) = ("REASSIGN OWNED BY old TO peer", "ALTER MATERIALIZED VIEW m OWNER TO exempt");
    for (source, refused) in [
        ("own", to_peer),
        ("asking", to_peer),
        ("open WHERE person = me()", to_peer),
        ("open WHERE pg_has_role(person, 'USAGE')", to_peer),
        ("open WHERE person IN (SELECT role_name FROM information_schema.enabled_roles)", to_peer),
        ("of_few()", to_exempt),
        ("calling", to_exempt),
        ("calling", "ALTER TABLE few OWNER TO old"),
    ] {
        let make = format!("SET ROLE old; CREATE MATERIALIZED VIEW m AS SELECT * FROM {source}; RESET ROLE");
        admin.run(&format!("{make}; GRANT SELECT ON m TO reader")).await;
        assert_eq!(admin.state(refused).await, "2BP01", "{source}");
        if refused != to_peer {
            admin.run(&format!("BEGIN; {to_peer}; ROLLBACK")).await;
        }
        admin.run(&format!("BEGIN; REVOKE ALL ON m FROM reader; {refused}; ROLLBACK; DROP MATERIALIZED VIEW m")).await;
    }
}

#[tokio::test]
async fn a_laxer_parent_does_not_open_an_attached_table() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    let policed =
        |table| format!("ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON {table} USING (n = 1)");
    for difference in [
        "CREATE POLICY more ON whole USING (n = 2)",
        "ALTER TABLE whole OWNER TO ann",
        "ALTER TABLE whole OWNER TO ann; ALTER TABLE t OWNER TO ann; ALTER TABLE t FORCE ROW LEVEL SECURITY",
    ] {
        admin.run("CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE t AS SELECT 2 AS n").await;
        admin.run(&format!("{}; {}; {difference}", policed("whole"), policed("t"))).await;
        admin.run("ALTER TABLE whole ATTACH PARTITION t DEFAULT").await;
        assert_eq!(ann.state("TABLE t").await, "0A000", "{difference}");
        admin.run("DROP TABLE whole").await;
    }
}

#[tokio::test]
async fn a_partition_is_detached_after_the_role_of_its_policy_was_dropped() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    admin
        .run("CREATE ROLE gone; CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE t AS SELECT 1 AS n")
        .await;
    admin.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t TO gone USING (true)").await;
    for step in
        ["ALTER TABLE whole ATTACH PARTITION t DEFAULT", "DROP ROLE gone", "ALTER TABLE whole DETACH PARTITION t"]
    {
        admin.run(step).await;
    }
    assert_eq!(ann.row("SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn a_partition_that_is_attached_again_follows_its_parents_policies() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    let (detach, attach) =
        ("ALTER TABLE notes DETACH PARTITION recent", "ALTER TABLE notes ATTACH PARTITION recent DEFAULT");
    admin.run(&format!("CREATE POLICY wide ON notes USING (true); {detach}; {attach}")).await;
    for step in ["DROP POLICY wide ON notes", detach] {
        admin.run(step).await;
        assert_eq!(ann.row("SELECT count(*) FROM recent").await, "1", "{step}");
    }
}

#[tokio::test]
async fn a_partitions_own_policy_holds_only_its_columns() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_notes(&cluster).await;
    admin.run("CREATE TABLE t AS SELECT 0 AS k, 0 AS junk, generate_series(1, 2) AS n, 0 AS last").await;
    admin.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (n = 1)").await;
    admin.run("CREATE TABLE whole (LIKE t) PARTITION BY LIST (k); ALTER TABLE whole ATTACH PARTITION t DEFAULT").await;
    for column in ["junk", "last"] {
        admin.run(&format!("ALTER TABLE whole DROP {column}")).await;
        assert_eq!(admin.state("ALTER TABLE whole DROP n").await, "0A000");
    }
    admin.run("ALTER TABLE whole DETACH PARTITION t").await;
    assert_eq!(ann.rows("TABLE t").await, ["0|1"]);
}
