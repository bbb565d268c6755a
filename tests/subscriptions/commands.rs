//! The statements, who may run them, and what becomes of a password.

use std::{fs, path::Path};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};

use super::{PASSWORD, Pair, Source};
use crate::{
    files::tool,
    harness::{Client, Cluster, eventually, refusal},
};

#[tokio::test]
async fn mistakes_are_refused_without_quoting_a_password_and_only_an_admin_may_ask() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    for (statement, state) in [
        ("CREATE SUBSCRIPTION s 'password=hunter2' PUBLICATION p", "42601"),
        ("CREATE SUBSCRIPTION s CONNECTION password=hunter2 PUBLICATION p", "42601"),
        ("CREATE SUBSCRIPTION s CONNECTION 'password='hunter2'' PUBLICATION p", "42601"),
        ("CREATE SUBSCRIPTION s CONNECTION 'password=hunter2 PUBLICATION p", "42601"),
        ("CREATE SUBSCRIPTION s CONNECTION 'user=a password=hunter2' PUBLICATION p", "42601"),
        ("CREATE SUBSCRIPTION s CONNECTION 'password=hunter2' PUBLICATION p WITH (colour = red)", "42601"),
        ("CREATE SUBSCRIPTION s CONNECTION 'password=hunter2' PUBLICATION p WITH (binary)", "0A000"),
        ("EXPLAIN CREATE SUBSCRIPTION s CONNECTION 'password=hunter2' PUBLICATION p", "42601"),
        ("SELECT 1; CREATE SUBSCRIPTION s CONNECTION 'password=hunter2' PUBLICATION p", "25001"),
        ("ALTER SUBSCRIPTION s CONNECTION 'password=hunter2'", "42704"),
        ("ALTER SUBSCRIPTION s SET PUBLICATION p", "0A000"),
        ("DROP SUBSCRIPTION s", "42704"),
    ] {
        let error = refusal(admin.simple_query(statement).await);
        assert_eq!(error.code().code(), state, "{statement}");
        assert!(!format!("{error:?}").contains("hunter2"), "{error:?}");
    }
    admin.run("DROP SUBSCRIPTION IF EXISTS s").await;
    assert!(!admin.rows("SELECT * FROM shardline.queries").await.concat().contains("hunter2"));
    assert_eq!(admin.row("SELECT count(*) FROM shardline.subscriptions").await, "0");
    let writer = writer(&cluster).await;
    for statement in
        ["CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p", "ALTER SUBSCRIPTION s ENABLE", "DROP SUBSCRIPTION s"]
    {
        assert_eq!(writer.state(statement).await, "42501");
    }
}

async fn writer(cluster: &Cluster) -> Client {
    cluster.connect(1).await.run("CREATE USER ann PASSWORD 'a long password' RIGHTS write").await;
    let (host, port) =
        cluster.node(1).sql.split_once(':').map(|(host, port)| (host.to_owned(), port.to_owned())).unwrap();
    Client::connect(&format!("host={host} port={port} user=ann password='a long password'")).await.unwrap()
}

fn any_file_has(path: &Path, text: &str) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| any_file_has(&entry.path(), text)),
        Err(_) => {
            path.is_file() && fs::read(path).unwrap_or_default().windows(text.len()).any(|it| it == text.as_bytes())
        }
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_password_shows_nowhere_and_a_backup_has_the_tables_but_not_the_subscription() {
    let pair = Pair::start(2, "CREATE TABLE t (id int PRIMARY KEY)").await;
    let Pair { source, cluster, theirs, ours } = &pair;
    let slots = async || theirs.rows("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary").await;
    let create =
        |more, rest| format!("CREATE SUBSCRIPTION s CONNECTION {} PUBLICATION {rest}", source.connection(more));
    assert_eq!(ours.state(&create("password=wrong", "p")).await, "08006");
    assert_eq!(ours.state(&create("", "missing")).await, "42704");
    assert_eq!(ours.state(&create("", "p WITH (create_slot = false)")).await, "42704");
    theirs.run("CREATE TABLE u (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    assert_eq!(ours.state(&create("", "p")).await, "42P01");
    assert!(slots().await.is_empty());
    ours.run("CREATE TABLE u (id int)").await;
    ours.run(&create("", "p WITH (slot_name = 'mine', copy_data = false)")).await;
    assert_eq!(ours.state(&create("", "p")).await, "42710");
    theirs.run("INSERT INTO t VALUES (2)").await;
    pair.agree_on("SELECT * FROM t WHERE id > 1").await;
    assert_eq!(ours.rows("SELECT * FROM t").await, ["2"]);
    eventually("it shows a lag", async || pair.shown("lag_seconds >= 0").await == "t").await;
    let shown = "SELECT name, state, connection, slot_name FROM shardline.subscriptions";
    assert_eq!(writer(cluster).await.row(shown).await, "s|streaming|NULL|NULL");
    assert_eq!(
        ours.row(shown).await,
        format!("s|streaming|dbname=postgres host={} port=25432 user=reader|mine", source.host)
    );

    let other = Source::start().await;
    ours.run(&format!("ALTER SUBSCRIPTION s CONNECTION {}", other.connection(""))).await;
    pair.stops_with("another database system").await;
    assert_eq!(ours.state("DROP SUBSCRIPTION s").await, "55000");
    ours.run(&format!("ALTER SUBSCRIPTION s CONNECTION {}", source.connection(""))).await;
    ours.run("BEGIN; ALTER SUBSCRIPTION s DISABLE; ROLLBACK").await;
    theirs.run("INSERT INTO t VALUES (3)").await;
    pair.agree_on("SELECT * FROM t WHERE id > 1").await;

    tool(cluster, &["backup", "saved"]).await.unwrap();
    for view in ["queries", "history", "subscriptions", "definitions"] {
        assert!(!ours.rows(&format!("SELECT * FROM shardline.{view}")).await.concat().contains(PASSWORD), "{view}");
    }
    assert!(!any_file_has(cluster.dir(), PASSWORD));
    assert!(any_file_has(cluster.dir(), "user=reader") && !any_file_has(&cluster.dir().join("saved"), "user=reader"));
    assert_eq!(slots().await, ["mine"]);
    ours.run("DROP SUBSCRIPTION s").await;
    assert!(slots().await.is_empty());
    ours.run("DROP TABLE t, u; DROP USER ann").await;
    tool(cluster, &["restore", "saved"]).await.unwrap();
    assert_eq!(ours.row("SELECT sum(id), (SELECT count(*) FROM shardline.subscriptions) FROM t").await, "5|0");

    ours.run(&create("", "p WITH (connect = false)")).await;
    theirs.run("SELECT pg_create_logical_replication_slot('s', 'pgoutput')").await;
    ours.run("TRUNCATE t; ALTER SUBSCRIPTION s ENABLE").await;
    pair.stops_with("has not listed its tables").await;
    ours.run("ALTER SUBSCRIPTION s REFRESH PUBLICATION").await;
    pair.agree_on("SELECT * FROM t").await;
    ours.run("ALTER SUBSCRIPTION s DISABLE").await;
    source.server.stop("fast").unwrap();
    assert_eq!(ours.state("DROP SUBSCRIPTION s").await, "08006");
    ours.run("ALTER SUBSCRIPTION s SET (slot_name = NONE)").await;
    assert_eq!(ours.state("ALTER SUBSCRIPTION s ENABLE").await, "55000");
    ours.run("DROP SUBSCRIPTION s").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn tls_is_used_and_checked_as_sslmode_says() {
    let mut pair = Pair::start(1, "CREATE TABLE t (id int PRIMARY KEY)").await;
    let connects = async |pair: &Pair, settings: &str| {
        let connection = pair.source.connection(&settings.replace("DIR", pair.cluster.dir().to_str().unwrap()));
        let create = format!("CREATE SUBSCRIPTION s CONNECTION {connection} PUBLICATION missing");
        match pair.ours.state(&create).await.as_str() {
            "08006" => false,
            state => state == "42704" || panic!("{settings}: {state}"),
        }
    };
    for (settings, expected) in [("", true), ("sslmode=require", false), ("channel_binding=require", false)] {
        assert_eq!(connects(&pair, settings).await, expected, "{settings}");
    }

    let [authority, _] = ["right", "wrong"].map(|name| {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(rcgen::DnType::CommonName, name);
        let made = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        fs::write(pair.cluster.dir().join(name), made.pem()).unwrap();
        made
    });
    let certify = |source: &Source, name: String| {
        let key = KeyPair::generate().unwrap();
        let certificate = CertificateParams::new([name]).unwrap().signed_by(&key, &authority).unwrap();
        let access = "host all postgres 127.0.0.0/8 trust\nhostssl all reader 127.0.0.0/8 scram-sha-256\n".into();
        let files = [("server.crt", certificate.pem()), ("server.key", key.serialize_pem()), ("pg_hba.conf", access)];
        files.iter().for_each(|(name, text)| source.server.write_file(name, text).unwrap());
        source.server.write_file("postgresql.auto.conf", "ssl = on").unwrap();
        source.restart("fast");
    };
    certify(&pair.source, "another.invalid".into());
    for (settings, expected) in [
        ("sslmode=disable", false),
        ("sslmode=allow", true),
        ("", true),
        ("sslmode=require channel_binding=require", true),
        ("sslmode=require sslrootcert=DIR/wrong", false),
        ("sslmode=verify-ca sslrootcert=DIR/wrong", false),
        ("sslmode=verify-ca sslrootcert=DIR/missing", false),
        ("sslmode=verify-ca sslrootcert=DIR/right", true),
        ("sslmode=verify-full sslrootcert=DIR/right", false),
    ] {
        assert_eq!(connects(&pair, settings).await, expected, "{settings}");
    }
    certify(&pair.source, pair.source.host.to_string());
    assert!(!connects(&pair, "sslmode=verify-full").await);
    let connection =
        pair.source.connection(&format!("sslmode=verify-full sslrootcert={}/right", pair.cluster.dir().display()));
    pair.ours.run(&format!("CREATE SUBSCRIPTION s CONNECTION {connection} PUBLICATION p")).await;
    pair.theirs = pair.source.connect().await;
    pair.theirs.run("INSERT INTO t VALUES (1)").await;
    pair.agree_on("SELECT * FROM t").await;
}
