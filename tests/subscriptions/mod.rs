//! Subscriptions, against a PostgreSQL of their own on loopback.

mod changes;
mod commands;
mod drifts;
mod faults;
mod histories;
mod identities;
mod progress;
mod stops;

use std::{
    net::Ipv4Addr,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};

use fuzzer::PrivatePostgres;

use crate::harness::{Client, Cluster, eventually};

/// Below those that the kernel gives to clients, so it is still free after a restart.
const PORT: u16 = 25_432;

const PASSWORD: &str = "swordfish of the source";

/// `postgres` needs no password. Subscriptions log in as `reader`, who does.
const ACCESS: &str = "host all postgres samehost trust\nhost all reader samehost scram-sha-256\n";

/// With room for the subscriptions of a full cluster, and as many of PostgreSQL's own.
const SETTINGS: &str = "-c wal_level=logical -c max_wal_senders=150 -c max_replication_slots=150 -c max_worker_processes=110 \
    -c max_logical_replication_workers=100 -c wal_retrieve_retry_interval=200ms";

/// It has a publication `p` of all tables.
struct Source {
    server: PrivatePostgres,
    host: Ipv4Addr,
}

impl Source {
    async fn start() -> Self {
        static STARTED: AtomicU8 = AtomicU8::new(1);
        let [.., high, low] = std::process::id().to_be_bytes();
        let host = Ipv4Addr::new(127, high, low, STARTED.fetch_add(1, Relaxed));
        let source = Self { server: PrivatePostgres::start().unwrap(), host };
        source.server.write_file("pg_hba.conf", &ACCESS.replace("samehost", "127.0.0.0/8")).unwrap();
        source.restart("fast");
        let reader = format!("CREATE ROLE reader LOGIN REPLICATION PASSWORD '{PASSWORD}' IN ROLE pg_read_all_data");
        source.connect().await.run(&format!("{reader}; CREATE PUBLICATION p FOR ALL TABLES")).await;
        source
    }

    fn restart(&self, mode: &str) {
        self.server.stop(mode).unwrap();
        self.start_again();
    }

    fn start_again(&self) {
        self.server.start_again(&format!("-h {} -p {PORT} {SETTINGS}", self.host)).unwrap();
    }

    fn dsn(&self) -> String {
        format!("host={} port={PORT} user=postgres options='-c TimeZone=UTC'", self.host)
    }

    async fn connect(&self) -> Client {
        Client::connect(&self.dsn()).await.unwrap()
    }

    /// As a literal, with more settings at its end.
    fn connection(&self, more: &str) -> String {
        format!("'host={} port={PORT} dbname=postgres user=reader password=''{PASSWORD}'' {more}'", self.host)
    }
}

/// A source and a cluster, with a client of each.
struct Pair {
    source: Source,
    cluster: Cluster,
    theirs: Client,
    ours: Client,
}

impl Pair {
    async fn start(nodes: usize, definitions: &str) -> Self {
        Self::with(Cluster::start(nodes).await, definitions).await
    }

    async fn with(cluster: Cluster, definitions: &str) -> Self {
        let source = Source::start().await;
        let pair = Self { theirs: source.connect().await, ours: cluster.connect(1).await, source, cluster };
        pair.on_both(definitions).await;
        pair
    }

    async fn on_both(&self, sql: &str) {
        self.ours.run(sql).await;
        self.theirs.run(sql).await;
    }

    async fn subscribe(&self, publications: &str) {
        let connection = self.source.connection("");
        self.ours.run(&format!("CREATE SUBSCRIPTION s CONNECTION {connection} PUBLICATION {publications}")).await;
    }

    async fn shown(&self, columns: &str) -> String {
        self.ours.row(&format!("SELECT {columns} FROM shardline.subscriptions")).await
    }

    /// Waits until the query has the same rows on both sides.
    async fn agree_on(&self, query: &str) {
        let sorted = async |client: &Client| itertools::sorted(client.rows(query).await).collect::<Vec<_>>();
        let (expected, mut last) = (sorted(&self.theirs).await, String::new());
        eventually(&format!("both sides agree on {query}"), async || {
            let (rows, state) = (sorted(&self.ours).await, self.shown("state, error").await);
            if state != last {
                println!("{state}");
                last = state;
            }
            rows == expected
        })
        .await;
    }

    /// Skips what the error names.
    async fn skip(&self, error: &str) {
        let (_, rest) = error.split_once("finished at ").or(error.split_once("lsn = '")).unwrap();
        self.ours.run(&format!("ALTER SUBSCRIPTION s SKIP (lsn = '{}')", rest.trim_end_matches("')."))).await;
    }

    /// Waits until the subscription has stopped with an error that has this text, and gives all of the error.
    async fn stops_with(&self, text: &str) -> String {
        let mut shown = String::new();
        eventually(&format!("it stops with {text}"), async || {
            let now = self.shown("state, error").await;
            if now != shown {
                println!("{now}");
                shown = now;
            }
            shown.starts_with("stopped|") && shown.contains(text)
        })
        .await;
        shown
    }
}
