//! Executors on real sockets and disks, in one process.

use std::{path::Path, sync::Arc, time::Duration};

use catalog::{Catalog, Change, Class, Config, IntentId, Start, TicketLimits};
use exchange::Exchanges;
use memory::Governor;
use model::{AttemptId, Distribution, FullName, HeldId, QueryId, Table, TableColumn, Type, Version, plan::Nodes};
use shards::Shards;
use tempfile::TempDir;
use tokio::{
    runtime::Handle,
    time::{sleep, timeout},
};
use transport::Transport;

use crate::{Attempt, Executor, ExecutorState, Terms, Workers};

const POOL_BYTES: usize = 8 << 20;
const WORKERS: usize = 3;

/// Only a test that has failed waits this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

pub struct Cluster {
    dir: TempDir,
    nodes: Vec<Executor>,
    attempts: u32,
}

impl Cluster {
    pub async fn start(count: usize) -> Self {
        let mut cluster = Self { dir: testing::scratch_dir(), nodes: Vec::new(), attempts: 0 };
        for _ in 0..count {
            cluster.add_node().await;
        }
        cluster
    }

    pub async fn add_node(&mut self) {
        self.nodes.push(self.start_node(format!("n{}", self.nodes.len())).await);
    }

    async fn start_node(&self, name: String) -> Executor {
        let (dir, transport) =
            (self.dir.path().join(&name), Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap());
        let config = Config {
            name,
            domain: "here".into(),
            address: transport.local_address(),
            sql_address: transport.local_address(),
            start: self.nodes.first().map_or(Start::Init, |first| Start::Join(vec![first.0.transport.local_address()])),
            tickets: TicketLimits { short: 2, heavy: 1 },
            transport: transport.clone(),
            dir: dir.join("catalog"),
            segments_dir: None,
        };
        let (catalog, governor) =
            (Catalog::open(config).await.unwrap(), Governor::new(POOL_BYTES, dir.join("spill")).unwrap());
        let shards = Shards::open(dir.join("shards"), catalog.clone(), transport.clone(), &governor, Handle::current());
        let (shards, exchanges) = (shards.await.unwrap(), Exchanges::new(transport.clone(), &governor));
        Executor::start(transport, catalog, shards, exchanges, governor, Workers::current(), WORKERS)
    }

    pub fn coordinator(&self) -> &ExecutorState {
        &self.nodes[0].0
    }

    /// The coordinator is the very first.
    pub fn first(&self, count: usize) -> Nodes {
        Nodes::Listed(self.nodes[..count].iter().map(|node| node.0.catalog.me()).collect())
    }

    pub async fn attempt(&mut self, write: Option<(Table, IntentId)>) -> Attempt {
        self.attempts += 1;
        let ExecutorState { catalog, governor, .. } = self.coordinator();
        let snapshot = catalog.pin().await.unwrap().snapshot().clone();
        let terms = Terms {
            id: AttemptId { query: QueryId(1), number: self.attempts },
            version: snapshot.version(),
            history: catalog.history(),
            uncommitted: Vec::new(),
            avoided: Vec::new(),
            owners: Default::default(),
            later_replicas: Vec::new(),
            class: Class::Heavy,
            tenant: Some(model::Tenant::ungrouped("ann")),
            write,
            inline_bytes: 0,
            explain: false,
            memory_kib: None,
            seconds_left: 30,
        };
        self.nodes[0].attempt(terms, snapshot, governor.account()).unwrap()
    }

    /// It has one bigint, by which it is hashed.
    pub async fn create_table(&self) -> Table {
        let ExecutorState { catalog, shards, .. } = self.coordinator();
        let columns = vec![TableColumn { name: "n".into(), ty: Type::BigInt, not_null: true }];
        let (id, intent) = (catalog.reserve_table_id().await.unwrap(), catalog.begin_write().await.unwrap());
        let table = Table::new(id, FullName::public("t"), columns, Distribution::Hashed(vec![0]));
        shards.commit(&intent, Version(0), Vec::new(), vec![Change::CreateTable(table.clone().into())]).await.unwrap();
        table
    }

    /// The number of nodes on which a later stage could read this result.
    pub fn holders(&self, id: HeldId) -> usize {
        let known = self.nodes.iter().flat_map(|node| node.0.participants.lock().clone().into_values());
        known.filter_map(|participant| participant.upgrade()).filter(|it| it.held.lock().contains_key(&id)).count()
    }

    pub fn sum_over_governors(&self, figure: impl Fn(&Arc<Governor>) -> u64) -> u64 {
        self.nodes.iter().map(|node| figure(&node.0.governor)).sum()
    }

    /// Counts every replica of every segment, after the nodes have deleted those that nobody needs.
    pub async fn files_after_sweep(&self) -> usize {
        for node in &self.nodes {
            node.0.shards.sweep().await.unwrap();
        }
        segments_below(self.dir.path())
    }
}

fn segments_below(path: &Path) -> usize {
    match path.read_dir() {
        Ok(entries) => entries.map(|entry| segments_below(&entry.unwrap().path())).sum(),
        Err(_) => usize::from(path.extension().is_some_and(|extension| extension == "parquet")),
    }
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(GIVE_UP_AFTER, waiting).await.expect(what);
}
