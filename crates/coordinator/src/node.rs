use std::sync::Arc;

use catalog::Catalog;
use executor::Executor;
use health::Resource;
use memory::{Account, Governor};
use model::{Error, Result};
use shards::Shards;

use crate::{Reuse, replica_groups::GroupsInUse};

/// What all statements that one node coordinates have in common.
pub struct Coordinator {
    pub catalog: Catalog,
    pub shards: Shards,
    pub executor: Executor,
    pub governor: Arc<Governor>,
    pub reuse: Reuse,
    /// For what transactions keep until they commit.
    pub(crate) uncommitted: Account,
    pub(crate) uncommitted_statistics: Account,
    /// The threads that run queries.
    pub workers: usize,
    pub(crate) groups_in_use: GroupsInUse,
    pub(crate) waiting_plans: Arc<tokio::sync::Semaphore>,
    pub(crate) long_writes: Arc<tokio::sync::Semaphore>,
}

impl Coordinator {
    pub fn new(catalog: Catalog, shards: Shards, executor: Executor, governor: Arc<Governor>, workers: usize) -> Self {
        let (uncommitted, uncommitted_statistics) = (governor.account(), governor.account());
        let reuse = Reuse::new(&governor.account());
        let groups_in_use = GroupsInUse::default();
        let waiting_plans = crate::waiting_plans::places(&governor);
        Self {
            waiting_plans,
            long_writes: crate::long_commits::places(&governor),
            catalog,
            shards,
            executor,
            governor,
            reuse,
            uncommitted,
            uncommitted_statistics,
            workers,
            groups_in_use,
        }
    }

    /// For planning that is of no statement. The statistics of `tables` should have been fetched.
    pub fn context(&self, snapshot: &catalog::Snapshot, tables: &[model::TableId]) -> Result<planner::Context> {
        Ok(planner::Context {
            assignment: Arc::new(model::Assignment::new(snapshot.shard_map(), &[])?),
            coordinator: self.catalog.me(),
            cluster_version: snapshot.cluster_version(),
            replicated_from: None,
            narrow: Vec::new(),
            may_inline: false,
            stats: tables.iter().map(|&table| (table, self.shards.table_stats(snapshot, table))).collect(),
            derived: Vec::new(),
            settings: Default::default(),
            memory_bytes: self.governor.account().share_bytes() as u64,
            seed: 0,
        })
    }

    /// Makes `Catalog::latest` have every commit that was acknowledged before the call, which may also bring a ticket.
    pub async fn catch_up(&self, user: &str) -> Result<Option<catalog::Ticket>> {
        Ok(Box::pin(self.unless_unfit(self.catalog.pin_with_ticket(user))).await?.1)
    }

    /// Gives `work` up if this node has stopped in a way that no statement can avoid: in its CPU, its link, or its disk,
    /// which takes large answers and a load's rows. It is only for work that has no effect when it is dropped.
    pub(crate) async fn unless_unfit<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            outcome = work => outcome,
            error = self.until_unfit() => Err(error),
        }
    }

    pub(crate) async fn until_unfit(&self) -> Error {
        self.catalog
            .until_unfit(timeouts::UNWELL_GIVES_UP_AFTER, |resource| !matches!(resource, Resource::Threads(_)))
            .await
    }
}
