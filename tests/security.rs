//! Credentials, TLS, and the node's own files.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Output, sync::Arc};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_postgres::NoTls;
use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig, RootCertStore,
        pki_types::{CertificateDer, pem::PemObject},
    },
};

use crate::{
    harness::{Client, Cluster, eventually, patiently, refusal, shardline},
    memory::{REFERENCE, numbers},
    users::log_in,
};

pub const ASK_FOR_TLS: &[u8] = b"\0\0\0\x08\x04\xd2\x16\x2f";

/// Makes one for `localhost`, and gives the options that name it.
pub fn certificate(dir: &Path) -> String {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    fs::write(dir.join("cert.pem"), made.cert.pem()).unwrap();
    fs::write(dir.join("key.pem"), made.signing_key.serialize_pem()).unwrap();
    format!("--tls-cert {0}/cert.pem --tls-key {0}/key.pem", dir.display())
}

pub fn client_config(cluster: &Cluster) -> Arc<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.dir().join("cert.pem")).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(transport::crypto_provider().into());
    Arc::new(builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth())
}

async fn run(arguments: &str) -> Result<String, String> {
    let Output { status, stdout, stderr } = patiently(shardline().args(arguments.split(' ')).output()).await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
    if status.success() { Ok(text(stdout)) } else { Err(text(stderr)) }
}

#[tokio::test]
async fn the_launcher_keeps_its_credentials_to_their_owner() {
    let cluster = Cluster::start(2).await;
    let secrets = [cluster.password(), fs::read_to_string(cluster.dir().join("secret")).unwrap().trim().into()];
    let holds_one = |file: &Path| {
        let text = fs::read(file).unwrap_or_default();
        secrets.iter().any(|secret| String::from_utf8_lossy(&text).contains(secret))
    };
    let files = fs::read_dir(cluster.dir()).unwrap().map(|entry| entry.unwrap().path());
    let private: Vec<_> = files.filter(|file| holds_one(file)).chain([cluster.node(1).data]).collect();
    assert_eq!(private.len(), 4, "{private:?}");
    assert!(private.iter().all(|file| fs::metadata(file).unwrap().permissions().mode() & 0o077 == 0));
    for part in ["cmdline", "environ"] {
        assert!(!holds_one(Path::new(&format!("/proc/{}/{part}", cluster.node(1).pid))));
    }
    assert_eq!(refusal(log_in(&cluster, 2, "shardline", "guess").await).code().code(), "28P01");
}

#[tokio::test]
async fn whoever_has_the_secret_makes_the_first_admin_and_replaces_a_lost_password() {
    // The launcher only finds the ports.
    let cluster = Cluster::start(1).await;
    cluster.launcher("down").await;
    let (node, dir) = (cluster.node(1), cluster.dir().display());
    run(&format!("secret {dir}/own")).await.unwrap();
    assert!(run(&format!("secret {dir}/own")).await.is_err());
    let start = format!("node --init {REFERENCE} --data {dir}/fresh --listen {} --sql {}", node.listen, node.sql);
    let _node = shardline().args(format!("{start} --secret-file {dir}/own").split(' ')).spawn().unwrap();
    eventually("it serves", async || TcpStream::connect(&node.sql).await.is_ok()).await;
    assert_eq!(refusal(log_in(&cluster, 1, "ada", "any").await).code().code(), "28P01");

    let appoint = format!("admin --node {} --user ada", node.listen);
    assert!(run(&appoint).await.is_err());
    assert!(run(&format!("{appoint} --secret-file {dir}/secret")).await.unwrap_err().contains("another secret"));
    let too_long = format!("{appoint}{} --secret-file {dir}/own", "a".repeat(61));
    assert!(run(&too_long).await.unwrap_err().contains("at most 63 bytes"));
    let lost = run(&format!("{appoint} --secret-file {dir}/own")).await.unwrap();
    log_in(&cluster, 1, "ada", &lost).await.unwrap().run("CREATE USER bob PASSWORD 'b' RIGHTS read").await;
    let new = run(&format!("{appoint} --secret-file {dir}/own")).await.unwrap();
    assert!(log_in(&cluster, 1, "ada", &lost).await.is_err() && log_in(&cluster, 1, "ada", &new).await.is_ok());
}

#[tokio::test]
async fn an_admin_with_a_name_from_before_the_limit_can_be_dropped() {
    let (cluster, name) = (Cluster::start(1).await, "é".repeat(40));
    let secret = std::fs::read(cluster.dir().join("secret")).unwrap();
    let secret = server::Secret::new(secret.trim_ascii(), false).unwrap();
    server::appoint_admin(cluster.node(1).listen.parse().unwrap(), Some(secret.into()), &name, "pw").await.unwrap();
    let admin = cluster.connect(1).await;
    let recorded = admin.row("SELECT query FROM shardline.audit WHERE kind = 'rights'").await;
    assert_eq!(recorded, format!("shardline admin --user {name}"));
    admin.run(&format!("ALTER USER {name} NOSUPERUSER; DROP USER {name}")).await;
    assert_eq!(admin.row("SELECT count(*) FROM shardline.users").await, "1");
}

#[tokio::test]
async fn a_node_without_a_secret_stays_on_loopback_and_trusts_clients_until_it_has_users() {
    let cluster = Cluster::start(1).await;
    cluster.launcher("down").await;
    let (node, dir) = (cluster.node(1), cluster.dir().display());
    let start = format!("node --init {REFERENCE} --data {dir}/fresh");
    for listener in ["listen", "sql", "http", "flight"] {
        assert!(run(&format!("{start} --{listener} 192.0.2.1:9")).await.unwrap_err().contains("--insecure"));
    }
    assert!(run(&format!("{start} --sql 192.0.2.1:9 --insecure")).await.unwrap_err().contains("cannot listen"));

    let start = format!("{start} --listen {} --sql {}", node.listen, node.sql);
    let _node = shardline().args(start.split(' ')).spawn().unwrap();
    let anybody = format!("postgresql://anybody@{}", node.sql);
    eventually("it serves", async || Client::connect(&anybody).await.is_ok()).await;
    let client = Client::connect(&anybody).await.unwrap();
    assert_eq!(client.state("CREATE USER ann PASSWORD 'a' RIGHTS read").await, "55000");
    client.run("CREATE USER ada PASSWORD 'a' RIGHTS admin").await;
    assert_eq!(client.state("SELECT 1").await, "28000");
    assert!(Client::connect(&anybody).await.is_err() && log_in(&cluster, 1, "ada", "a").await.is_ok());
}

/// libpq reports a failure otherwise.
#[tokio::test]
async fn a_cancel_request_over_tls_is_ended_cleanly() {
    let cluster = Cluster::unstarted();
    cluster.launcher(&format!("up --port 0 --nodes 1 {REFERENCE} {}", certificate(cluster.dir()))).await;
    let mut stream = TcpStream::connect(cluster.node(1).sql).await.unwrap();
    stream.write_all(ASK_FOR_TLS).await.unwrap();
    assert_eq!(patiently(stream.read_u8()).await.unwrap(), b'S');
    let handshake = TlsConnector::from(client_config(&cluster)).connect("localhost".try_into().unwrap(), stream);
    let mut stream = patiently(handshake).await.unwrap();
    stream.write_all(b"\0\0\0\x10\x04\xd2\x16\x2e\0\0\0\x01\0\0\0\x01").await.unwrap();
    stream.flush().await.unwrap();
    assert_eq!(patiently(stream.read(&mut [0])).await.unwrap(), 0);
}

#[tokio::test]
async fn a_cluster_changes_to_encryption_node_by_node_and_keeps_its_users() {
    let cluster = Cluster::start(3).await;
    numbers(&cluster, 200_000).await.run("CREATE USER ann PASSWORD 'a' RIGHTS read").await;
    cluster.launcher(&format!("up --encrypt {}", certificate(cluster.dir()))).await;
    for number in 1..=3 {
        cluster.launcher(&format!("restart --node n{number}")).await;
        let mut stream = TcpStream::connect(cluster.node(number).sql).await.unwrap();
        stream.write_all(ASK_FOR_TLS).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), b'S');
        let stream = TlsConnector::from(client_config(&cluster)).connect("localhost".try_into().unwrap(), stream).await;
        let login: tokio_postgres::Config = "user=ann password=a sslmode=disable".parse().unwrap();
        let (client, connection) = login.connect_raw(stream.unwrap(), NoTls).await.unwrap();
        tokio::spawn(connection);
        client.batch_execute("SET shardline.without = local_copies").await.unwrap();
        let sql = format!("SELECT a.s FROM t a JOIN t b ON a.s = b.s -- {}", "x".repeat(100_000));
        assert_eq!(patiently(client.query(&sql, &[])).await.unwrap().len(), 200_000);
    }
}

#[tokio::test]
async fn sql_reaches_none_of_a_node_s_files() {
    let cluster = Cluster::start(1).await;
    let (client, dir) = (cluster.connect(1).await, cluster.dir().display());
    client.run("CREATE TABLE t (a text)").await;
    fs::write(cluster.dir().join("private.csv"), "name\nhidden-word\n").unwrap();
    let (read, written) = (format!("{dir}/private.csv"), format!("{dir}/written.csv"));
    let mut attempts = vec![
        format!("COPY t FROM '{read}'"),
        format!("COPY t FROM PROGRAM 'cat {read}'"),
        format!("COPY t TO '{written}'"),
        format!("COPY t TO PROGRAM 'touch {written}'"),
        format!("COPY pg_catalog.pg_class TO '{written}'"),
        format!("COPY (SELECT relname FROM pg_class) TO '{written}' STORED AS CSV"),
        format!("EXPLAIN ANALYZE COPY (SELECT relname FROM pg_class) TO '{written}'"),
        format!("CREATE EXTERNAL TABLE pg_catalog.x STORED AS CSV LOCATION '{read}'"),
        format!("WITH c AS (SELECT 1 FROM pg_class) INSERT INTO \"{written}\" SELECT * FROM c"),
        format!("LOAD '{read}'"),
    ];
    let sources = ["'@'", "\"@\"", "\"file://@\"", "read_csv('@')", "pg_read_file('@')", "pg_ls_dir('@/..')"];
    let values =
        ["pg_read_file('@')", "pg_read_binary_file('@')", "pg_stat_file('@')", "lo_import('@')", "lo_export(1, '@')"];
    for (from, beside) in [("", ""), (" FROM pg_catalog.pg_class", ", pg_catalog.pg_class")] {
        attempts.extend(sources.map(|source| format!("SELECT * FROM {}{beside}", source.replace('@', &read))));
        attempts.extend(values.map(|value| format!("SELECT {}{from}", value.replace('@', &read))));
    }
    // It makes a table of that name, and no file.
    client
        .run(&format!("BEGIN; SELECT relname INTO \"{written}\" FROM pg_class; COMMIT; DROP TABLE \"{written}\""))
        .await;
    for sql in attempts {
        let error = refusal(client.simple_query(&sql).await);
        assert!(!format!("{error:?}").contains("hidden-word") && error.code().code() != "XX000", "{sql}: {error:?}");
    }
    client.run("CREATE TABLE \"../../written.csv\" AS SELECT 1 AS a").await;
    assert!(!Path::new(&written).exists());
}

#[tokio::test]
async fn a_directory_that_others_could_read_is_closed_at_the_start() {
    let cluster = Cluster::on_files(1).await;
    let data = cluster.node(1).data;
    cluster.kill([1]).await;
    fs::set_permissions(&data, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.launcher("restart --node n1").await;
    cluster.connect(1).await.run("CREATE TABLE t AS SELECT 1 AS x").await;
    let segments = cluster.segments(1).into_keys().collect::<Vec<_>>();
    assert!(!segments.is_empty());
    for path in segments.iter().chain([&data]) {
        assert_eq!(data.join(path).metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

const LOCATION_KEY: &str = "a-key-that-opens-nothing";

#[tokio::test]
async fn a_locations_key_is_not_readable_on_a_nodes_disk() {
    let cluster = Cluster::start(1).await;
    let (admin, (_store, endpoint)) = (cluster.connect(1).await, unused_endpoint());
    let settings = format!("endpoint '{endpoint}', access_key_id 'id', secret_access_key '{LOCATION_KEY}'");
    admin.run(&format!("CREATE LOCATION lake URL 's3://lake' ({settings})")).await;
    admin.run(&format!("ALTER LOCATION lake ({settings}, session_token '{LOCATION_KEY}')")).await;
    let data = cluster.node(1).data;
    assert!(is_on_disk(&data, &endpoint) && !is_on_disk(&data, LOCATION_KEY));
}

#[tokio::test]
async fn a_node_without_a_secret_hides_a_locations_key() {
    let cluster = Cluster::start(1).await;
    cluster.launcher("down").await;
    let (node, data) = (cluster.node(1), cluster.dir().join("fresh"));
    let start =
        format!("node --init {REFERENCE} --data {} --listen {} --sql {}", data.display(), node.listen, node.sql);
    let _node = shardline().args(start.split(' ')).spawn().unwrap();
    let anybody = format!("postgresql://anybody@{}", node.sql);
    eventually("it serves", async || Client::connect(&anybody).await.is_ok()).await;
    let (admin, (_store, endpoint)) = (Client::connect(&anybody).await.unwrap(), unused_endpoint());
    let settings = format!("endpoint '{endpoint}', access_key_id 'id', secret_access_key '{LOCATION_KEY}'");
    assert_eq!(admin.state(&format!("CREATE LOCATION lake URL 's3://lake' ({settings})")).await, "55000");
    admin.run(&format!("CREATE LOCATION lake URL 's3://lake' (endpoint '{endpoint}')")).await;
    assert_eq!(admin.state(&format!("ALTER LOCATION lake ({settings})")).await, "55000");
    assert!(is_on_disk(&data, &endpoint) && !is_on_disk(&data, LOCATION_KEY));
}

fn unused_endpoint() -> (std::net::TcpListener, String) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    (listener, endpoint)
}

fn is_on_disk(data: &Path, text: &str) -> bool {
    std::process::Command::new("grep").args(["-rqF", text]).arg(data).status().unwrap().success()
}
