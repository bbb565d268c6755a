//! How many connections and calls Flight's clients may have. What their sessions keep is counted in `ClientMemory`.

use std::{sync::Arc, time::Duration};

use memory::{Account, Governor, HeldDescriptor};
use model::{Error, Result, SqlState};
use session::{Grant, Quota, QuotaLimits};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout_at},
};

/// One connection may be open for each this much of the pool. It holds a quarter of that at most: one call's window, its
/// buffers and the headers of its calls.
const POOL_BYTES_PER_CONNECTION: usize = 1 << 20;

/// Connections may come to this part of the process's descriptors.
const CONNECTIONS_DESCRIPTORS_DIVISOR: usize = 16;

/// One call may run for each this much of the pool. It holds a small message, or a piece of an answer.
const POOL_BYTES_PER_CALL: usize = 1 << 20;

/// Connections, and calls, beyond the limit, so that one user cannot shut the others out.
const SPARE: usize = 8;
const SPARE_PER_USER: usize = 2;

/// A client that has waited this long is better off with an error, since another node may have room.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Limits {
    connections: Quota,
    calls: Quota,
    /// For the messages that are being sent. One for all clients: with one each, a crowd of them would shrink every query's share to nothing.
    pub account: Account,
}

/// A call is in progress until this is dropped.
pub struct CallPlace {
    _on_connection: OwnedSemaphorePermit,
    _on_node: Grant,
}

impl Limits {
    pub fn new(governor: &Arc<Governor>) -> Self {
        let quota = |common| Quota::new(QuotaLimits { common, spare: SPARE, spare_per_user: SPARE_PER_USER });
        let one_for_each = |bytes| governor.pool_bytes().div_ceil(bytes);
        let descriptors = transport::share_of_descriptors(CONNECTIONS_DESCRIPTORS_DIVISOR);
        Self {
            connections: quota(one_for_each(POOL_BYTES_PER_CONNECTION).min(descriptors)),
            calls: quota(one_for_each(POOL_BYTES_PER_CALL)),
            account: governor.account(),
        }
    }

    pub fn connection_count(&self) -> usize {
        self.connections.limits().common
    }

    pub fn for_connection(&self, user: &str) -> Result<(Grant, HeldDescriptor)> {
        self.connections.try_take(user, 1).map(|grant| (grant, HeldDescriptor::default())).ok_or_else(|| {
            Error::new(SqlState::TOO_MANY_CONNECTIONS, "too many Flight clients on this node")
                .with_hint("Connect to another node: any of them runs any query.")
        })
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_unused()
    }

    /// `places` are those of the call's connection.
    pub async fn for_call(&self, user: &str, places: Arc<Semaphore>) -> Result<CallPlace> {
        let deadline = Instant::now() + PATIENCE;
        let Ok(Ok(_on_connection)) = timeout_at(deadline, places.acquire_owned()).await else {
            return Err(Error::new(SqlState::OUT_OF_MEMORY, "this connection has too many Flight calls in progress")
                .with_hint("Read its answers to their end, close their cursors, or open another connection."));
        };
        let on_node = timeout_at(deadline, self.calls.take(user, 1)).await;
        let _on_node = on_node.map_err(|_| busy("this node is serving too many Flight calls"))?;
        Ok(CallPlace { _on_connection, _on_node })
    }
}

fn busy(message: &str) -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, message).with_hint("Try again later, or connect to another node.")
}
