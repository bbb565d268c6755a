use std::sync::Arc;

use catalog::Catalog;
use executor::Executor;
use memory::{Account, Governor};
use shards::Shards;

/// What all statements that one node coordinates have in common.
pub struct Coordinator {
    pub catalog: Catalog,
    pub shards: Shards,
    pub executor: Executor,
    pub governor: Arc<Governor>,
    /// For what transactions keep until they commit.
    pub(crate) uncommitted: Account,
    pub(crate) uncommitted_statistics: Account,
    /// The threads that run queries.
    pub(crate) workers: usize,
}

impl Coordinator {
    pub fn new(catalog: Catalog, shards: Shards, executor: Executor, governor: Arc<Governor>, workers: usize) -> Self {
        let (uncommitted, uncommitted_statistics) = (governor.account(), governor.account());
        Self { catalog, shards, executor, governor, uncommitted, uncommitted_statistics, workers }
    }
}
