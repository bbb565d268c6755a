//! The pages of tables' logs that were read lately.
//!
//! After a load, every derived table and each of its readers asks every node for the same changes, often several times in
//! one plan. Each of those would be a call to a voter.

use std::{sync::Arc, time::Duration};

use catalog::{LogEntry, Page};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use memory::{Account, Cache};
use model::{Result, TableId, Version};
use tokio::time::Instant;

use crate::Shards;

/// The commits never change, but the holders of their vectors do.
const FRESH_FOR: Duration = Duration::from_secs(10);

const POOL_ONE_IN: usize = 32;
const MOST_BYTES: usize = 8 << 20;

/// What a call counts for until its answer is there.
const CALL_BYTES: usize = 4 << 10;

type Call = Shared<BoxFuture<'static, Result<Arc<Page<LogEntry>>>>>;

pub(crate) struct LogPages {
    calls: Cache<(TableId, Version, Version, u64), Call>,
    started: Instant,
}

impl LogPages {
    pub fn new(account: &Account) -> Self {
        let limit_bytes = (account.governor().pool_bytes() / POOL_ONE_IN).min(MOST_BYTES);
        Self { calls: Cache::new(limit_bytes, account), started: Instant::now() }
    }
}

impl Shards {
    /// As `Catalog::log`. `written` is any version from the table's last commit at `after` up to that, and readers that name
    /// the same one share a call.
    pub(crate) async fn log_page(
        &self,
        table: TableId,
        (written, after): (Version, Version),
        through: Version,
    ) -> Result<Arc<Page<LogEntry>>> {
        let LogPages { calls, started } = &self.0.log_pages;
        let key = (table, written, through, started.elapsed().as_secs() / FRESH_FOR.as_secs());
        let call = || {
            let catalog = self.0.catalog.clone();
            async move { catalog.log(table, after, through).await.map(Arc::new) }.boxed().shared()
        };
        // Another reader's failure may be due to its older version.
        if let Some(shared) = calls.get(key)
            && let Ok(page) = shared.await
        {
            return Ok(page);
        }
        let own = call();
        calls.replace(key, own.clone(), CALL_BYTES);
        let page = own.clone().await?;
        calls.replace(key, own, CALL_BYTES + size_of_val(&page.commits[..]) + 3 * model::encoded_len(&*page));
        Ok(page)
    }
}
