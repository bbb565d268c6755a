use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use catalog_state::{
    Change, Limits, Segment,
    samples::{segment, table},
};
use futures::future::join_all;
use model::{Result, Table, Version};
use tempfile::TempDir;
use transport::Transport;

use crate::{Catalog, Config, Start};

/// Only a test that has failed waits this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

/// Nodes go by their position, which stays when they are stopped, wiped or moved.
pub struct Cluster {
    dir: TempDir,
    addresses: Vec<SocketAddr>,
    transports: Vec<Option<Transport>>,
    catalogs: Vec<Option<Catalog>>,
    /// For the voters that start from now on.
    pub sync_delay: Duration,
}

impl Cluster {
    pub fn stopped(count: usize) -> Self {
        Self {
            dir: testing::scratch_dir(),
            addresses: (0..count).map(|_| unused_address()).collect(),
            transports: vec![None; count],
            catalogs: vec![None; count],
            sync_delay: Duration::ZERO,
        }
    }

    pub async fn start(count: usize) -> Self {
        let mut cluster = Self::stopped(count);
        cluster.restart(&(0..count).collect::<Vec<_>>()).await;
        cluster
    }

    /// Starts them side by side: the first node with `Init` if all start and its directory is empty.
    pub async fn restart(&mut self, nodes: &[usize]) {
        let opening: Vec<_> =
            nodes.iter().map(|&node| self.begin_opening(node, nodes.len() == self.addresses.len())).collect();
        for (&node, catalog) in nodes.iter().zip(patiently(join_all(opening)).await) {
            self.catalogs[node] = Some(catalog.unwrap().unwrap());
        }
    }

    pub fn begin_opening(&mut self, node: usize, all_start: bool) -> tokio::task::JoinHandle<Result<Catalog>> {
        let start = match (all_start, node) {
            (true, 0) if !self.dir(0).join("identity").exists() => Start::Init,
            (true, 0) if self.addresses.len() == 1 => Start::Alone,
            (true, 0) => Start::Join(self.addresses.clone()),
            (true, _) => Start::Join(vec![self.address(0)]),
            (false, _) => Start::Join(self.addresses.clone()),
        };
        tokio::spawn(Catalog::open_with(self.config(node, start), Limits::SMALL, self.sync_delay))
    }

    pub async fn open(&mut self, node: usize, start: Start) -> Result<Catalog> {
        patiently(Catalog::open_with(self.config(node, start), Limits::SMALL, self.sync_delay)).await
    }

    fn config(&mut self, node: usize, start: Start) -> Config {
        let address = self.address(node);
        let transport = self.transports[node].insert(Transport::bind(address, None).unwrap()).clone();
        Config {
            dir: self.dir(node),
            segments_dir: Some(self.segments_dir(node)),
            transport,
            start,
            name: format!("n{node}"),
            address,
            sql_address: address,
            domain: "here".into(),
            tickets: catalog_copy::TicketLimits { short: 2, heavy: 1 },
        }
    }

    pub async fn stop(&mut self, node: usize) {
        if let Some(catalog) = self.catalogs[node].take() {
            catalog.close().await;
        }
        self.transports[node].take().unwrap().close();
        let file = self.dir(node).join("voter.redb");
        let is_released = || !file.exists() || redb::Database::open(&file).is_ok();
        eventually(async || std::net::TcpListener::bind(self.address(node)).is_ok() && is_released()).await;
    }

    /// Holds up all of the node's networking and Raft until the result is dropped.
    pub fn pause(&self, node: usize) -> std::sync::mpsc::SyncSender<()> {
        let (resume, resumed) = std::sync::mpsc::sync_channel(0);
        let (pause, paused) = std::sync::mpsc::sync_channel(0);
        self.transports[node]
            .as_ref()
            .unwrap()
            .io_runtime()
            .spawn(async move { pause.send(()).map(|()| resumed.recv()) });
        paused.recv().unwrap();
        resume
    }

    pub fn move_elsewhere(&mut self, node: usize) {
        self.addresses[node] = unused_address();
    }

    pub fn dir(&self, node: usize) -> PathBuf {
        self.dir.path().join(node.to_string())
    }

    /// It does not exist, unless the test makes it.
    pub fn segments_dir(&self, node: usize) -> PathBuf {
        self.dir(node).with_extension("shards")
    }

    pub fn copy_disk(&self, node: usize) -> Vec<(PathBuf, Vec<u8>)> {
        let files = fs::read_dir(self.dir(node)).unwrap().map(|file| file.unwrap().path());
        files.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    pub fn restore_disk(&self, node: usize, files: &[(PathBuf, Vec<u8>)]) {
        fs::remove_dir_all(self.dir(node)).unwrap();
        fs::create_dir(self.dir(node)).unwrap();
        files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }

    pub fn node(&self, node: usize) -> &Catalog {
        self.catalogs[node].as_ref().unwrap()
    }

    pub fn adopt(&mut self, node: usize, catalog: Catalog) {
        self.catalogs[node] = Some(catalog);
    }

    pub fn address(&self, node: usize) -> SocketAddr {
        self.addresses[node]
    }

    pub async fn leader(&self) -> usize {
        let find = || self.catalogs.iter().position(|catalog| catalog.as_ref().is_some_and(Catalog::is_leader));
        eventually(async || find().is_some()).await;
        find().unwrap()
    }

    /// A node that does not vote, and will not be made to.
    pub async fn follower(&self) -> usize {
        eventually(async || self.node(0).latest().voters().len() == placement::MAX_VOTERS).await;
        let snapshot = self.node(0).latest();
        (0..self.catalogs.len()).find(|&node| !snapshot.voters().contains(&self.node(node).me())).unwrap()
    }

    pub async fn create_table(&self, node: usize, name: &str) -> Table {
        let catalog = self.node(node);
        let table = table(catalog.reserve_table_id().await.unwrap(), name);
        catalog
            .commit(&catalog.begin_write().await.unwrap(), vec![Change::CreateTable(table.clone().into())])
            .await
            .unwrap();
        table
    }

    /// Adds a segment of one row to every shard.
    pub async fn load(&self, node: usize, table: &Table) -> Result<Version> {
        let catalog = self.node(node);
        let (intent, pin) = (catalog.begin_write().await?, catalog.pin().await?);
        let segments = pin.snapshot().shard_map().shards.iter().map(|shard| segment(intent.id(), table.id, shard));
        catalog.commit(&intent, add(catalog, segments.collect())).await
    }

    /// The table's rows by its manifests, which must agree with its row count.
    pub async fn count(&self, node: usize, table: &Table) -> Result<usize> {
        let pin = self.node(node).pin().await?;
        let mut rows = 0;
        for shard in &pin.snapshot().shard_map().shards {
            rows += self.node(node).segments(pin.snapshot(), table, shard.id).await?.len();
        }
        assert_eq!(rows as u64, pin.snapshot().rows(table.id));
        Ok(rows)
    }
}

/// All of 127/8 is loopback, so tests that run side by side never meet, even while a node's port lies unused.
fn unused_address() -> SocketAddr {
    let [a, b, c]: [u8; 3] = rand::random();
    (Ipv4Addr::new(127, a.max(1), b, c.clamp(1, 254)), 29_001).into()
}

/// As if all holders had confirmed them just now.
pub fn add(catalog: &Catalog, segments: Vec<Segment>) -> Vec<Change> {
    vec![Change::ConfirmedAt(catalog.latest().version()), Change::AddSegments(segments)]
}

pub async fn patiently<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(GIVE_UP_AFTER, work).await.expect("it never happened")
}

pub async fn eventually(mut condition: impl AsyncFnMut() -> bool) {
    patiently(async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}
