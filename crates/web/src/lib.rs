//! The web console, metrics and health checks. The page is the plain files in `assets/`, which are part of the binary.
//!
//! It never knows how a statement runs: what it shows, it reads from the `shardline` views as any client could.

mod access;
mod listener;
mod metrics;
mod routes;
mod views;

use std::{
    convert::Infallible,
    sync::{Arc, OnceLock},
};

use model::{Error, Result, SqlState};
use session::{Engine, SessionThreads};
use tokio::net::TcpListener;
use tokio_rustls::rustls::ServerConfig;
use tokio_util::sync::CancellationToken;

/// It is there before the rest of the node, so that a node that is catching up is not taken for dead.
pub struct Console {
    name: String,
    serving: OnceLock<Serving>,
    session_threads: SessionThreads,
    stopping: CancellationToken,
    tokens: access::Tokens,
}

/// With this, only clients on this machine may do without TLS.
pub struct Https {
    pub config: Arc<ServerConfig>,
    /// Monitors cannot check such a certificate. So they may ask without TLS for the pages that anybody can read.
    pub is_self_signed: bool,
}

struct Serving {
    engine: Arc<Engine>,
    reader: Arc<views::Reader>,
}

impl Console {
    pub fn new(name: String, session_threads: SessionThreads, stopping: CancellationToken) -> Arc<Self> {
        Arc::new(Self { name, serving: OnceLock::new(), session_threads, stopping, tokens: access::Tokens::default() })
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener, https: Option<Https>) -> Infallible {
        let routes = routes::all(self, https.as_ref().is_some_and(|https| https.is_self_signed));
        listener::accept_all(listener, https.map(|https| https.config), routes).await
    }

    /// The node has caught up, and lets clients in.
    pub fn open(&self, engine: Arc<Engine>) {
        self.serving.get_or_init(|| Serving { engine, reader: Arc::new(views::Reader::new()) });
    }

    fn serving(&self) -> Result<&Serving> {
        let message = "this node is catching up with its cluster, or waits for a majority of the catalog's voters";
        self.serving.get().ok_or_else(|| Error::new(SqlState::NODE_UNAVAILABLE, message))
    }
}
