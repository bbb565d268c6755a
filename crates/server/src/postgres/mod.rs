//! The PostgreSQL protocol, version 3.0. pgwire reads and writes the messages; the conversation is ours, because it
//! must bound what a client can make a node hold, and notice a client that leaves while its query runs.

mod ahead;
mod connection;
mod copy;
mod extended;
mod interrupts;
mod notices;
mod output;
mod rows;
mod scram;
mod shape;
mod silence;
mod socket;
mod startup;
mod types;
mod unread;
mod wire;

use std::{collections::HashMap, sync::Arc, time::Duration};

use interrupts::Interrupts;
use memory::{Governor, HeldDescriptor, TheNode};
use model::{Error, Result, SqlState};
use parking_lot::Mutex;
use session::{Engine, Grant, Quota, QuotaLimits, Session, SessionThreads};
use tokio::{net::TcpListener, sync::Notify};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;
use transport::Lobby;

use crate::{Tls, stop::Stop};

/// What a session holds while its client is not reading: its buffers, a piece of its answer, its task and its settings.
const SESSION_BYTES: usize = 64 << 10;

/// And with TLS, a record each way.
const TLS_SESSION_BYTES: usize = 96 << 10;

/// Sessions may come to this part of the pool, which makes about 500 on a node of 128 MiB.
const SESSIONS_POOL_DIVISOR: usize = 2;

/// And to this part of the process's descriptors.
const SESSIONS_DESCRIPTORS_DIVISOR: usize = 4;

/// Sessions beyond the limit, so that one user cannot shut the others out.
const SPARE_SESSIONS: usize = 32;
const SPARE_SESSIONS_PER_USER: usize = 2;

/// A connection that has not logged in keeps its place for no longer than this.
const STARTUP_WAIT: Duration = Duration::from_secs(30);
const STRANGERS_DESCRIPTORS_DIVISOR: usize = 10;

/// How often a client that has sent far ahead is asked whether it is still there.
const PROBE_EVERY: Duration = Duration::from_millis(250);

pub struct PostgresFrontend {
    engine: Arc<Engine>,
    governor: Arc<Governor>,
    threads: usize,
    session_threads: SessionThreads,
    places: Quota,
    sessions: Mutex<HashMap<CancelKey, Arc<Interrupts>>>,
    session_began: Notify,
    tls: Option<FrontendTls>,
    stop: Stop,
}

struct FrontendTls {
    acceptor: TlsAcceptor,
    end_point: Option<Vec<u8>>,
}

/// What a client must present to cancel a session's statement. The protocol calls the first half a process id.
type CancelKey = (i32, i32);

impl PostgresFrontend {
    pub fn new(
        engine: Arc<Engine>,
        governor: Arc<Governor>,
        threads: usize,
        session_threads: SessionThreads,
        tls: Option<Tls>,
        stop: Stop,
    ) -> Self {
        let tls = tls.map(|tls| FrontendTls { acceptor: tls.config(&["postgresql"]).into(), end_point: tls.end_point });
        let session_bytes = if tls.is_some() { TLS_SESSION_BYTES } else { SESSION_BYTES };
        let common = governor.pool_bytes() / SESSIONS_POOL_DIVISOR / session_bytes;
        let common = common.min(transport::share_of_descriptors(SESSIONS_DESCRIPTORS_DIVISOR));
        let places = Quota::new(QuotaLimits { common, spare: SPARE_SESSIONS, spare_per_user: SPARE_SESSIONS_PER_USER });
        Self {
            engine,
            governor,
            threads,
            session_threads,
            places,
            sessions: Mutex::default(),
            session_began: Notify::new(),
            tls,
            stop,
        }
    }

    /// Clients log in on the runtime on which this runs, which then watches them while their sessions run elsewhere.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) -> Result<()> {
        let mut lobby = Lobby::new(self.places.limits().common, STRANGERS_DESCRIPTORS_DIVISOR, STARTUP_WAIT);
        let _probes = AbortOnDropHandle::new(memory::spawn(TheNode, self.clone().probe_clients()));
        loop {
            let ((socket, from, place), frontend) = (lobby.next(&listener).await, self.clone());
            memory::spawn(TheNode, async move {
                let greeting = Box::pin(startup::greet(frontend.clone(), socket, from));
                let Some(connection) = place.hold_for(greeting).await.flatten().map(Box::new) else { return };
                let (interrupts, login) = (connection.interrupts(), connection.session.login());
                let conversation = frontend.engine.in_turns(login.clone(), connection.converse());
                // What a client has sent ahead is not started once it has left.
                let session =
                    AbortOnDropHandle::new(memory::spawn_on(&frontend.session_threads.0, TheNode, conversation));
                tokio::select! {
                    _ = session => {}
                    () = interrupts.watch_for_hangup() => {}
                    () = interrupts.until_overdue() => {}
                    () = frontend.engine.until_void(&login) => interrupts.cancel_all(),
                }
            });
        }
    }

    async fn probe_clients(self: Arc<Self>) {
        loop {
            while self.sessions.lock().is_empty() {
                self.session_began.notified().await;
            }
            tokio::time::sleep(PROBE_EVERY).await;
            let sessions: Vec<_> = self.sessions.lock().values().cloned().collect();
            for session in sessions {
                // A task that has used up its budget can write to no socket.
                while !tokio::task::coop::has_budget_remaining() {
                    tokio::task::yield_now().await;
                }
                session.probe_if_ahead();
            }
        }
    }

    pub fn has_clients(&self) -> bool {
        !self.sessions.lock().is_empty()
    }

    fn admit(self: Arc<Self>, session: &Session, interrupts: Arc<Interrupts>) -> Result<Admission> {
        let _place = self.places.try_take(session.login().name(), 1).ok_or_else(|| {
            Error::new(SqlState::TOO_MANY_CONNECTIONS, "too many clients on this node")
                .with_hint("Connect to another node: any of them runs any query.")
        })?;
        let key = (rand::random_range(1..i32::MAX), rand::random());
        self.sessions.lock().insert(key, interrupts.clone());
        self.session_began.notify_one();
        Ok(Admission { frontend: self, key, interrupts, _place, _descriptor: HeldDescriptor::default() })
    }

    fn cancel(&self, key: CancelKey) {
        if let Some(interrupts) = self.sessions.lock().get(&key) {
            interrupts.cancel_request();
        }
    }
}

/// A session's place on the node.
struct Admission {
    frontend: Arc<PostgresFrontend>,
    key: CancelKey,
    interrupts: Arc<Interrupts>,
    _place: Grant,
    _descriptor: HeldDescriptor,
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.frontend.sessions.lock().remove(&self.key);
    }
}
