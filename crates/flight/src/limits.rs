//! What Flight's clients together can make a node hold.

use std::{sync::Arc, time::Duration};

use memory::{Account, Governor, Reservation, SpillFile};
use model::{Error, Result, SqlState};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};

/// One connection may be open for each this much of the pool. It holds a quarter of that at most: its window, its
/// buffers and the headers of its calls.
const POOL_BYTES_PER_CONNECTION: usize = 1 << 20;

/// One call may run for each this much of the pool. It holds a small message, or a piece of an answer.
const POOL_BYTES_PER_CALL: usize = 1 << 20;

/// A message no larger than this never waits behind another.
const SMALL_MESSAGE_BYTES: usize = 64 << 10;

/// Larger ones must be held whole, and share this part of the pool. At 128 MiB that is the most that the ADBC driver
/// sends unless it is told otherwise.
const MESSAGES_POOL_DIVISOR: usize = 4;

/// However large the pool. Decoding a message keeps a thread for as long as it takes to check all of its text.
const MOST_MESSAGE_BYTES: usize = 1 << 30;

/// What outlasts the message that brought it may take this part of the pool: statements, parameters, dictionaries and tickets.
const KEPT_POOL_DIVISOR: usize = 8;

/// A client that has waited this long is better off with an error, since another node may have room.
const PATIENCE: Duration = Duration::from_secs(60);

/// Memory comes back from running queries batch by batch, and nobody announces it.
const LOOK_EVERY: Duration = Duration::from_millis(5);

pub struct Limits {
    pub connection_count: usize,
    connections: Arc<Semaphore>,
    call_count: usize,
    calls: Arc<Semaphore>,
    message_limit_bytes: usize,
    /// One permit for each byte.
    messages: Arc<Semaphore>,
    /// One for all clients: with one each, a crowd of them would shrink every query's share to nothing.
    in_flight: Account,
    kept: Account,
}

/// The room for one message.
pub struct Lease {
    _bytes: Option<OwnedSemaphorePermit>,
    _memory: Reservation,
}

impl Limits {
    pub fn new(governor: &Arc<Governor>) -> Self {
        let pool_bytes = governor.pool_bytes();
        let connection_count = pool_bytes.div_ceil(POOL_BYTES_PER_CONNECTION);
        let call_count = pool_bytes.div_ceil(POOL_BYTES_PER_CALL);
        let messages_bytes = (pool_bytes / MESSAGES_POOL_DIVISOR).next_multiple_of(1 << 20);
        Self {
            connection_count,
            connections: Arc::new(Semaphore::new(connection_count)),
            call_count,
            calls: Arc::new(Semaphore::new(call_count)),
            message_limit_bytes: messages_bytes.min(MOST_MESSAGE_BYTES),
            messages: Arc::new(Semaphore::new(messages_bytes)),
            in_flight: governor.account(),
            kept: governor.account(),
        }
    }

    pub fn for_connection(&self) -> Result<OwnedSemaphorePermit> {
        self.connections.clone().try_acquire_owned().map_err(|_| {
            Error::new(SqlState::TOO_MANY_CONNECTIONS, "too many Flight clients on this node")
                .with_hint("Connect to another node: any of them runs any query.")
        })
    }

    pub fn has_calls(&self) -> bool {
        self.calls.available_permits() < self.call_count
    }

    pub async fn for_call(&self) -> Result<OwnedSemaphorePermit> {
        let place = timeout(PATIENCE, self.calls.clone().acquire_owned()).await;
        place.map_err(|_| busy("this node is serving too many Flight calls"))?.map_err(Error::internal)
    }

    pub async fn for_message(&self, bytes: usize) -> Result<Lease> {
        if bytes > self.message_limit_bytes {
            let limit = self.message_limit_bytes;
            let message = format!("a message of {bytes} bytes is more than this node's limit of {limit}");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Send smaller batches. With pyarrow, pass table.to_reader(max_chunksize=10000)."));
        }
        let mut permits = None;
        if bytes > SMALL_MESSAGE_BYTES {
            let turn = timeout(PATIENCE, self.messages.clone().acquire_many_owned(bytes as u32)).await;
            permits = Some(turn.map_err(|_| busy("this node is receiving too much"))?.map_err(Error::internal)?);
            self.memory().await?;
        }
        // It is not asked for, because the load that it belongs to frees memory only when more rows come.
        Ok(Lease { _bytes: permits, _memory: self.count(bytes) })
    }

    /// Waits while the node is close to its budget.
    pub async fn memory(&self) -> Result<()> {
        let wait = async {
            while !self.in_flight.governor().admits() {
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(PATIENCE, wait).await.map_err(|_| busy("this node has no memory just now"))
    }

    /// Tells the governor of bytes that one of the other limits has allowed.
    pub fn count(&self, bytes: usize) -> Reservation {
        let mut reservation = self.in_flight.reservation();
        reservation.resize(bytes);
        reservation
    }

    pub fn spill_file(&self) -> Result<SpillFile> {
        self.in_flight.spill_file()
    }

    pub fn keep(&self, bytes: usize, what: &str) -> Result<Reservation> {
        let limit = self.kept.governor().pool_bytes() / KEPT_POOL_DIVISOR;
        let mut reservation = self.kept.reservation();
        reservation.resize(bytes);
        if self.kept.used_bytes() > limit {
            let detail = format!("Flight's statements, parameters and dictionaries may take {limit} bytes in all.");
            return Err(Error::new(SqlState::OUT_OF_MEMORY, format!("this node has no room to keep {what}"))
                .with_detail(detail)
                .with_hint("Close statements that are no longer needed, and send large dictionaries decoded."));
        }
        Ok(reservation)
    }
}

fn busy(message: &str) -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, message).with_hint("Try again later, or connect to another node.")
}
