use std::{convert::Infallible, sync::Arc};

use model::{Result, Version};
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

use crate::{
    Snapshot,
    client::{Client, PATIENCE, no_majority},
    directory::Directory,
    protocol::Request,
    replica::Replica,
    state::feed::Update,
};

/// Keeps the node's replica up with the latest version that the node has heard of, from whomever.
pub struct Follower {
    pub replica: Mutex<Replica>,
    heard_of: watch::Sender<Version>,
    reached: watch::Sender<Version>,
}

impl Follower {
    pub fn new() -> Self {
        Self { replica: Mutex::default(), heard_of: watch::Sender::default(), reached: watch::Sender::default() }
    }

    /// The only task that pulls, so every update answers the replica's present position.
    pub async fn run(&self, client: &Client, directory: &Directory) -> Infallible {
        let mut heard_of = self.heard_of.subscribe();
        loop {
            let through = *heard_of.borrow_and_update();
            if through <= self.version() {
                let _ = heard_of.changed().await;
                continue;
            }
            let position = self.replica.lock().position();
            match client.ask::<Update>(Request::Pull { position, through }).await {
                Ok(update) => {
                    self.replica.lock().apply(update);
                    let latest = self.latest();
                    directory.follow(&latest);
                    self.reached.send_replace(latest.version());
                }
                Err(error) => tracing::warn!("this node cannot catch up with catalog version {through}: {error}"),
            }
        }
    }

    pub fn announce(&self, version: Version) {
        self.heard_of.send_if_modified(|latest| {
            let is_new = version > *latest;
            *latest = version.max(*latest);
            is_new
        });
    }

    /// Waits until the feed is complete through `version`.
    pub async fn reach(&self, version: Version) -> Result<()> {
        if self.version() < version {
            self.announce(version);
            timeout(PATIENCE, self.changes().wait_for(|reached| *reached >= version))
                .await
                .map(drop)
                .map_err(|_| no_majority())?;
        }
        Ok(())
    }

    pub fn version(&self) -> Version {
        *self.reached.borrow()
    }

    pub fn latest(&self) -> Arc<Snapshot> {
        self.replica.lock().latest()
    }

    pub fn changes(&self) -> watch::Receiver<Version> {
        self.reached.subscribe()
    }
}
