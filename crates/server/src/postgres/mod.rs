//! The PostgreSQL protocol, version 3.0. pgwire reads and writes the messages; the conversation is ours, because it
//! must bound what a client can make a node hold, and notice a client that leaves while its query runs.

mod connection;
mod copy;
mod extended;
mod rows;
mod startup;
mod types;
mod wire;

use std::{collections::HashMap, sync::Arc, time::Duration};

use coordinator::{Canceller, Coordinator};
use memory::Governor;
use model::{Error, Result, SqlState};
use parking_lot::Mutex;
use tokio::{net::TcpListener, sync::Semaphore};

/// What a session holds while its client is not reading: its buffers, a piece of its answer, its task and its settings.
const SESSION_BYTES: usize = 64 << 10;

/// Sessions may come to this part of the pool, which makes about 500 on a node of 128 MiB.
const SESSIONS_POOL_DIVISOR: usize = 2;

/// Connections beyond the limit on sessions, so that a full node can still hear a cancel request and say it is full.
const SPARE_CONNECTIONS: usize = 64;

/// Accepting fails when the node is out of file descriptors, and would fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub struct FrontDoor {
    coordinator: Arc<Coordinator>,
    governor: Arc<Governor>,
    threads: usize,
    sessions: Mutex<HashMap<CancelKey, Canceller>>,
}

/// What a client must present to cancel a session's statement. The protocol calls the first half a process id.
type CancelKey = (i32, i32);

impl FrontDoor {
    pub fn new(coordinator: Arc<Coordinator>, governor: Arc<Governor>, threads: usize) -> Self {
        Self { coordinator, governor, threads, sessions: Mutex::default() }
    }

    pub async fn serve(self, listener: TcpListener) -> Result<()> {
        let room = Arc::new(Semaphore::new(self.session_limit() + SPARE_CONNECTIONS));
        let door = Arc::new(self);
        loop {
            let place = room.clone().acquire_owned().await.map_err(Error::internal)?;
            match listener.accept().await {
                Ok((socket, _)) => {
                    let door = door.clone();
                    tokio::spawn(async move {
                        if let Some(connection) = startup::greet(door, socket).await {
                            connection.converse().await;
                        }
                        drop(place);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    fn session_limit(&self) -> usize {
        self.governor.pool_bytes() / SESSIONS_POOL_DIVISOR / SESSION_BYTES
    }

    fn admit(self: Arc<Self>, canceller: Canceller) -> Result<Admission> {
        let key = (rand::random_range(1..i32::MAX), rand::random());
        let mut sessions = self.sessions.lock();
        if sessions.len() >= self.session_limit() {
            return Err(Error::new(SqlState::TOO_MANY_CONNECTIONS, "too many clients on this node")
                .with_hint("Connect to another node: any of them runs any query."));
        }
        sessions.insert(key, canceller);
        drop(sessions);
        Ok(Admission { door: self, key })
    }

    fn cancel(&self, key: CancelKey) {
        if let Some(canceller) = self.sessions.lock().get(&key) {
            canceller.cancel();
        }
    }
}

/// A session's place on the node.
struct Admission {
    door: Arc<FrontDoor>,
    key: CancelKey,
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.door.sessions.lock().remove(&self.key);
    }
}
