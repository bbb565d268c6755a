//! Three tables whose join shows at once whether a row was lost or doubled, and clients that keep loading and reading them.

use std::{
    collections::BTreeSet,
    pin::Pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::SinkExt;
use tokio::task::JoinSet;
use tokio_postgres::CopyInSink;

use crate::harness::{Client, Cluster, eventually, patiently};

/// Enough for every shard of a small cluster to get some rows of every batch.
const ORDERS_IN_BATCH: u64 = 500;

const JOIN: &str = "SELECT o.id / 500, count(*), sum(i.amount) FROM orders o JOIN items i ON i.order_id = o.id \
                    JOIN regions r ON r.id = o.region GROUP BY 1";

/// A batch is a run of orders with two items each, committed together.
#[derive(Clone, Default)]
pub struct Shop {
    next_batch: Arc<AtomicU64>,
    acknowledged: Arc<Mutex<BTreeSet<u64>>>,
}

impl Shop {
    pub async fn open(cluster: &Cluster) -> Self {
        let (shop, client) = (Self::default(), cluster.connect(1).await);
        client.run("CREATE TABLE orders (id bigint, region bigint) DISTRIBUTED BY (id)").await;
        client.run("CREATE TABLE items (order_id bigint, amount bigint) DISTRIBUTED BY (order_id)").await;
        client.run("CREATE TABLE regions (id bigint) DISTRIBUTED REPLICATED").await;
        client.run("INSERT INTO regions VALUES (0), (1), (2)").await;
        shop.load(&client).await.unwrap();
        shop
    }

    pub async fn load(&self, client: &Client) -> Result<(), tokio_postgres::Error> {
        self.begin_load(client).await?.finish(client).await
    }

    /// Leaves a transaction open, with its orders written and a COPY of its items half sent.
    pub async fn begin_load(&self, client: &Client) -> Result<OpenLoad, tokio_postgres::Error> {
        let batch = self.next_batch.fetch_add(1, Relaxed);
        client.batch_execute("BEGIN").await?;
        client.copy("COPY orders FROM STDIN", lines(batch, |id| id % 3)).await?;
        let mut items = Box::pin(client.copy_in("COPY items FROM STDIN").await?);
        items.send(lines(batch, |id| id)).await?;
        Ok(OpenLoad { shop: self.clone(), batch, items })
    }

    /// The batches that the client sees. Each must be whole, and there once.
    pub async fn batches(client: &Client) -> Result<BTreeSet<u64>, tokio_postgres::Error> {
        let mut batches = BTreeSet::new();
        for message in patiently(client.simple_query(JOIN)).await? {
            let tokio_postgres::SimpleQueryMessage::Row(row) = message else { continue };
            let [batch, items, amount] = [0, 1, 2].map(|at| row.get(at).unwrap().parse::<u64>().unwrap());
            assert_eq!((items, amount), (2 * ORDERS_IN_BATCH, ids(batch).map(|id| id + 1).sum()), "batch {batch}");
            assert!(batches.insert(batch));
        }
        Ok(batches)
    }

    pub async fn try_check(&self, client: &Client) -> Result<(), tokio_postgres::Error> {
        let acknowledged = self.acknowledged.lock().unwrap().clone();
        let missing = &acknowledged - &Self::batches(client).await?;
        assert!(missing.is_empty(), "the acknowledged batches {missing:?} are missing");
        Ok(())
    }

    /// The join must be right, and must move no row of orders or items.
    pub async fn check(&self, client: &Client) {
        self.try_check(client).await.unwrap();
        let plan = client.rows("EXPLAIN SELECT count(*) FROM orders o JOIN items i ON i.order_id = o.id").await;
        let plan = plan.join("\n").to_lowercase();
        assert!(plan.contains("gather") && !plan.contains("shuffle") && !plan.contains("broadcast"), "{plan}");
    }

    /// A batch's orders and items would still meet if both were put in the wrong shard. Keys hashed afresh would not.
    pub async fn check_placement(&self, client: &Client) {
        self.check(client).await;
        client.run("CREATE TABLE fresh AS SELECT id + 1 - 1 AS id FROM orders DISTRIBUTED BY (id)").await;
        let met = client.row("SELECT count(*) FROM orders JOIN fresh USING (id)").await;
        assert_eq!(met, client.row("SELECT count(*) FROM orders").await);
    }

    /// Keeps loading through one node and reading through another.
    pub async fn crowd(&self, cluster: &Cluster, [writes_to, reads_from]: [usize; 2], errors: Errors) -> Crowd {
        let mut crowd = Crowd::default();
        for (role, node) in [writes_to, reads_from].into_iter().enumerate() {
            let (shop, dsn, mut client) = (self.clone(), cluster.node(node).dsn, cluster.connect(node).await);
            let (stop, successes) = (crowd.stop.clone(), crowd.successes.clone());
            crowd.clients.spawn(async move {
                while !stop.load(Relaxed) {
                    let outcome = if role == 0 { shop.load(&client).await } else { shop.try_check(&client).await };
                    match (outcome, errors) {
                        (Ok(()), _) => drop(successes[role].fetch_add(1, Relaxed)),
                        (Err(_), Errors::Allowed) => client = Client::connect(&dsn).await.unwrap_or(client),
                        (Err(error), Errors::Forbidden) => panic!("{error:?}"),
                    }
                    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
                }
            });
        }
        crowd.gets_on().await;
        crowd
    }
}

pub struct OpenLoad {
    shop: Shop,
    batch: u64,
    items: Pin<Box<CopyInSink<Bytes>>>,
}

impl OpenLoad {
    pub async fn finish(mut self, client: &Client) -> Result<(), tokio_postgres::Error> {
        self.items.send(lines(self.batch, |_| 1)).await?;
        patiently(self.items.as_mut().finish()).await?;
        patiently(client.batch_execute("COMMIT")).await?;
        self.shop.acknowledged.lock().unwrap().insert(self.batch);
        Ok(())
    }
}

/// A wrong answer is never allowed.
#[derive(Clone, Copy)]
pub enum Errors {
    Allowed,
    Forbidden,
}

#[derive(Default)]
pub struct Crowd {
    clients: JoinSet<()>,
    stop: Arc<AtomicBool>,
    successes: Arc<[AtomicU64; 2]>,
}

impl Crowd {
    /// Waits until a load and a query that began after this call have succeeded.
    pub async fn gets_on(&mut self) {
        let before = self.successes.each_ref().map(|count| count.load(Relaxed));
        eventually("loads and queries succeed", async || {
            self.clients.try_join_next().transpose().unwrap();
            self.successes.iter().zip(before).all(|(count, before)| count.load(Relaxed) > before + 1)
        })
        .await;
    }

    pub async fn leave(mut self) {
        self.gets_on().await;
        self.stop.store(true, Relaxed);
        self.clients.join_all().await;
    }
}

/// Waits until nothing moves, every shard has three replicas on nodes that are up, and all `nodes` read their share.
pub async fn balanced(client: &Client, nodes: usize) {
    let condition = format!(
        "SELECT count(*) = {nodes} AND min(reads) >= 4 AND max(reads) - min(reads) <= 1
            AND NOT EXISTS (SELECT 1 FROM shardline.moves)
            AND NOT EXISTS (SELECT 1 FROM shardline.shards GROUP BY shard HAVING count(*) <> 3 OR max(state) <> min(state))
            AND NOT EXISTS (SELECT 1 FROM shardline.nodes WHERE replicas > 0 AND state <> 'up')
         FROM (SELECT count(*) AS reads FROM shardline.shards WHERE is_owner GROUP BY node) owners"
    );
    eventually("the cluster is balanced", async || client.row(&condition).await == "t").await;
}

fn ids(batch: u64) -> std::ops::Range<u64> {
    batch * ORDERS_IN_BATCH..(batch + 1) * ORDERS_IN_BATCH
}

fn lines(batch: u64, second: impl Fn(u64) -> u64) -> Bytes {
    ids(batch).map(|id| format!("{id}\t{}\n", second(id))).collect::<String>().into()
}
