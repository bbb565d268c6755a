//! The PostgreSQL protocol, version 3.0. pgwire reads and writes the messages; the conversation is ours, because it
//! must bound what a client can make a node hold, and notice a client that leaves while its query runs.

mod connection;
mod copy;
mod extended;
mod interrupts;
mod rows;
mod scram;
mod shape;
mod socket;
mod startup;
mod types;
mod wire;

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use coordinator::{Coordinator, Login, Session, SessionThreads};
use interrupts::Interrupts;
use memory::Governor;
use model::{Error, Result, SqlState};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use transport::Lobby;

use crate::{Tls, stop::Stop};

/// What a session holds while its client is not reading: its buffers, a piece of its answer, its task and its settings.
const SESSION_BYTES: usize = 64 << 10;

/// And with TLS, a record each way.
const TLS_SESSION_BYTES: usize = 96 << 10;

/// Sessions may come to this part of the pool, which makes about 500 on a node of 128 MiB.
const SESSIONS_POOL_DIVISOR: usize = 2;

/// Sessions beyond the limit, for users who have fewer than `FEW_SESSIONS`. So one user cannot shut the others out.
const SPARE_SESSIONS: usize = 32;
const FEW_SESSIONS: usize = 2;

/// A connection that has not logged in keeps its place for no longer than this.
const STARTUP_WAIT: Duration = Duration::from_secs(30);

/// Strangers must not be able to fill the disk with the log.
const REFUSAL_LOGGED_EVERY: Duration = Duration::from_secs(1);
const REFUSAL_BYTES: usize = 128;

pub struct FrontDoor {
    coordinator: Arc<Coordinator>,
    governor: Arc<Governor>,
    threads: usize,
    session_threads: SessionThreads,
    sessions: Mutex<HashMap<CancelKey, (Arc<Interrupts>, Login)>>,
    tls: Option<DoorTls>,
    stop: Stop,
    refusal_logged: Mutex<Option<Instant>>,
}

struct DoorTls {
    acceptor: TlsAcceptor,
    end_point: Option<Vec<u8>>,
}

/// What a client must present to cancel a session's statement. The protocol calls the first half a process id.
type CancelKey = (i32, i32);

impl FrontDoor {
    pub fn new(
        coordinator: Arc<Coordinator>,
        governor: Arc<Governor>,
        threads: usize,
        session_threads: SessionThreads,
        tls: Option<Tls>,
        stop: Stop,
    ) -> Self {
        let tls = tls.map(|tls| DoorTls { acceptor: tls.config(&["postgresql"]).into(), end_point: tls.end_point });
        Self {
            coordinator,
            governor,
            threads,
            session_threads,
            sessions: Mutex::default(),
            tls,
            stop,
            refusal_logged: Mutex::default(),
        }
    }

    /// Clients log in on the runtime on which this runs, which then watches them while their sessions run elsewhere.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) -> Result<()> {
        let lobby = Lobby::new(self.session_limit(), STARTUP_WAIT);
        loop {
            let (socket, from) = transport::accept(&listener).await;
            let (door, place) = (self.clone(), lobby.enter(from).await);
            tokio::spawn(async move {
                let greeting = Box::pin(startup::greet(door.clone(), socket, from));
                let Some(connection) = place.hold_for(greeting).await.flatten().map(Box::new) else { return };
                let interrupts = connection.interrupts();
                tokio::select! {
                    _ = door.session_threads.0.spawn(connection.converse()) => {}
                    () = interrupts.watch_for_hangup() => {}
                }
            });
        }
    }

    pub fn has_clients(&self) -> bool {
        !self.sessions.lock().is_empty()
    }

    fn session_limit(&self) -> usize {
        self.governor.pool_bytes()
            / SESSIONS_POOL_DIVISOR
            / if self.tls.is_some() { TLS_SESSION_BYTES } else { SESSION_BYTES }
    }

    fn admit(self: Arc<Self>, session: &Session, interrupts: Arc<Interrupts>) -> Result<Admission> {
        let login = session.login();
        let key = (rand::random_range(1..i32::MAX), rand::random());
        let mut sessions = self.sessions.lock();
        let has_few = || sessions.values().filter(|(_, other)| other.name() == login.name()).count() < FEW_SESSIONS;
        if sessions.len() >= self.session_limit()
            && !(sessions.len() < self.session_limit() + SPARE_SESSIONS && has_few())
        {
            return Err(Error::new(SqlState::TOO_MANY_CONNECTIONS, "too many clients on this node")
                .with_hint("Connect to another node: any of them runs any query."));
        }
        sessions.insert(key, (interrupts.clone(), login));
        drop(sessions);
        Ok(Admission { door: self, key, interrupts })
    }

    fn note_refusal(&self, error: &Error, from: IpAddr) {
        let mut logged = self.refusal_logged.lock();
        if error.state == SqlState::INVALID_PASSWORD && logged.is_none_or(|at| at.elapsed() > REFUSAL_LOGGED_EVERY) {
            *logged = Some(Instant::now());
            let reason = &error.message[..error.message.floor_char_boundary(REFUSAL_BYTES)];
            tracing::warn!(%from, ?reason, "a login was refused");
        }
    }

    fn cancel(&self, key: CancelKey) {
        if let Some((interrupts, _)) = self.sessions.lock().get(&key) {
            interrupts.cancel_request();
        }
    }
}

/// A session's place on the node.
struct Admission {
    door: Arc<FrontDoor>,
    key: CancelKey,
    interrupts: Arc<Interrupts>,
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.door.sessions.lock().remove(&self.key);
    }
}
