//! Stopping on purpose, so that no client of another node notices.

use std::time::Duration;

use flight::FlightFrontend;
use session::Engine;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::postgres::PostgresFrontend;

/// The node must have had no work for this long. A statement that took its snapshot just before the leader heard of the
/// stop is still being planned. One that comes later still runs again elsewhere, at once.
const QUIET_FOR: Duration = Duration::from_millis(250);

const POLL: Duration = Duration::from_millis(10);

/// Time for the clients that outlasted the grace to be told, and for their commits to end.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// How far a stop has come.
#[derive(Clone, Default)]
pub struct Stop {
    /// No new client is let in, and no new transaction starts.
    pub begun: CancellationToken,
    /// Nor does any go on. This cancels the statements of PostgreSQL clients.
    pub grace_over: CancellationToken,
}

impl Stop {
    /// Returns when the process may end.
    pub async fn carry_out(
        &self,
        engine: &Engine,
        postgres: &PostgresFrontend,
        flight: &FlightFrontend,
        grace: Duration,
    ) {
        tracing::info!(grace_seconds = grace.as_secs(), "stopping");
        self.begun.cancel();
        let catalog = engine.catalog();
        let finish = async {
            if timeout(grace, quiet(|| engine.is_busy() || postgres.has_clients() || flight.is_busy())).await.is_err() {
                tracing::warn!("the grace is over, and work is still running");
            }
            self.grace_over.cancel();
            let told = async {
                while postgres.has_clients() {
                    sleep(POLL).await;
                }
            };
            let _ = timeout(LAST_WORDS, async { tokio::join!(told, catalog.checkpoint()) }).await;
        };
        catalog.give_notice().await;
        tokio::select! {
            () = finish => tracing::info!("stopped"),
            never = catalog.repeat_notice() => match never {},
            never = engine.hand_work_back() => match never {},
        }
    }
}

async fn quiet(is_busy: impl Fn() -> bool) {
    let mut since = Instant::now();
    while since.elapsed() < QUIET_FOR {
        sleep(POLL).await;
        if is_busy() {
            since = Instant::now();
        }
    }
}
