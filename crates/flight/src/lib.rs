//! The Arrow Flight SQL frontend. It never knows how a statement runs.
//!
//! `connection` accepts calls and `grpc` frames their messages. `service` says what each call does, for the session
//! that `clients` finds. The message types are `arrow_flight`'s, but the conversation is ours, because it must bound
//! what clients can make a node hold, and must never take a load that was cut off for a whole one.

mod answer;
mod clients;
mod connection;
mod epochs;
mod grpc;
mod ingest;
mod intake;
mod keys;
mod limits;
mod metadata;
mod presence;
mod resets;
mod service;
mod statements;
mod status;
mod upload;

use std::{sync::Arc, time::Duration};

use clients::Clients;
use limits::Limits;
use memory::{Governor, TheNode};
use model::Result;
use session::{Engine, SessionThreads};
use tokio::net::TcpListener;
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};
use tokio_util::sync::CancellationToken;
use transport::Lobby;

/// Connections on which nobody has logged in yet have places of their own, and only for this long.
const CONNECTIONS_PER_STRANGER: usize = 4;
const STRANGERS_DESCRIPTORS_DIVISOR: usize = 32;
const LOG_IN_WITHIN: Duration = Duration::from_secs(20);

pub struct FlightFrontend {
    engine: Arc<Engine>,
    limits: Limits,
    clients: Clients,
    session_threads: SessionThreads,
    tls: Option<TlsAcceptor>,
    stopping: CancellationToken,
}

impl FlightFrontend {
    /// With `tls`, only clients on this machine may do without it.
    pub fn new(
        engine: Arc<Engine>,
        governor: &Arc<Governor>,
        session_threads: SessionThreads,
        tls: Option<Arc<ServerConfig>>,
        stopping: CancellationToken,
    ) -> Self {
        let limits = Limits::new(governor);
        Self {
            engine,
            clients: Clients::new(limits.connection_count()),
            limits,
            session_threads,
            tls: tls.map(TlsAcceptor::from),
            stopping,
        }
    }

    /// Whether a client would lose anything if the node ended now.
    pub fn is_busy(&self) -> bool {
        self.limits.has_calls() || self.clients.hold_work()
    }

    /// HTTP/2 and logins are served on the runtime on which this runs, and each call on the session threads.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) -> Result<()> {
        let mut lobby = Lobby::new(
            self.limits.connection_count() / CONNECTIONS_PER_STRANGER,
            STRANGERS_DESCRIPTORS_DIVISOR,
            LOG_IN_WITHIN,
        );
        loop {
            let ((socket, from, place), frontend) = (lobby.next(&listener).await, self.clone());
            memory::spawn(TheNode, async move {
                if let Err(error) = connection::serve(frontend, socket, from, place).await {
                    tracing::debug!(%error, "a Flight connection ended");
                }
            });
        }
    }
}
