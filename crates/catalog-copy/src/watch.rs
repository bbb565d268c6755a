//! What every node does for the cluster's health: it watches its neighbour, sends its evidence to the leader, and says
//! when it starts to take work and when it stops, so that no statement has to find that out.

use std::{convert::Infallible, time::Duration};

use catalog_state::MemberState;
use futures::future::join_all;
use health::{Ailment, Evidence, Monitor, Resource};
use model::{Error, NodeId, Result, SqlState, Version};
use timeouts::{
    Deadline, EVIDENCE_TIMEOUT, RING_PROBE_EVERY, SERVING_NOTICE_TIMEOUT, STARVED_GIVES_UP_AFTER, UNWELL_WAIT,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    node::CatalogNode,
    protocol::{Answer, Request},
};

/// Enough to tell a link of 20 Mbit/s from one of 200 behind a shaper that lets a burst pass.
pub const BALLAST_BYTES: usize = 512 << 10;

impl CatalogNode {
    /// The members form a ring in which each watches the next that answers. So a failure is noticed, and a missed
    /// announcement made up for, while no node's idle traffic grows with the cluster.
    pub async fn watch_neighbour(&self) -> Infallible {
        loop {
            sleep(RING_PROBE_EVERY).await;
            let snapshot = self.follower.latest();
            let (before, after) =
                snapshot.members().split_at(snapshot.members().partition_point(|member| member.id < self.id));
            let others = after
                .iter()
                .chain(before)
                .filter(|member| member.id != self.id && member.state != MemberState::Superseded);
            let ring: Vec<_> = others.map(|member| member.id).collect();
            let mut silent = Vec::new();
            // A lost machine takes a whole stretch of the ring with it, so each round tries as many again.
            while silent.len() < ring.len() {
                let stretch = &ring[silent.len()..ring.len().min(2 * silent.len() + 1)];
                let answers = join_all(stretch.iter().map(|&other| self.compare_with(other))).await;
                silent
                    .extend(stretch.iter().zip(&answers).filter(|(_, answered)| !**answered).map(|(other, _)| *other));
                if answers.contains(&true) {
                    break;
                }
            }
            if !silent.is_empty() {
                let _ = self.client.ask::<()>(Request::Evidence(vec![Evidence::Failed(silent)])).await;
            }
        }
    }

    pub async fn send_evidence(&self) -> Infallible {
        let health = self.transport.health();
        loop {
            health.until(|monitor| monitor.has_evidence().then_some(())).await;
            self.testify(health.update(Monitor::take_evidence), EVIDENCE_TIMEOUT).await;
        }
    }

    pub async fn testify(&self, evidence: Vec<Evidence>, patience: Duration) {
        let _ = timeout(patience, self.client.ask::<()>(Request::Evidence(evidence))).await;
    }

    /// Waits until this node's clients are better off with an error, and another node, because a resource that their
    /// work `needs` has finished nothing here for as long as its `patience`. The work gets a moment first, since it may
    /// not need the part that is stuck.
    pub async fn until_unfit(&self, patience: Duration, needs: impl Fn(&Resource) -> bool) -> Error {
        let (health, deadline, began) = (self.transport.health(), Deadline::current(), Instant::now());
        let ailment = |monitor: &Monitor| {
            // Such a node may never hear its verdict.
            let is_cut_off = monitor.is_badly_starved() && self.client.leaderless_for() >= STARVED_GIVES_UP_AFTER;
            let disk = monitor.own_disk_stalls(self.id).then_some(Ailment::Stalled(Resource::Disk));
            let ailment = disk.or_else(|| monitor.certain_ailment()).or_else(|| monitor.own_ailment(self.id));
            let ailment = ailment.or(is_cut_off.then_some(Ailment::Stalled(Resource::Cpu)))?;
            // A verdict outlasts its cause, and a node that is only overloaded gets one too.
            let has_stopped = match ailment.resource() {
                Resource::Cpu => {
                    monitor.is_badly_starved() && deadline.idle_since(began) + UNWELL_WAIT >= STARVED_GIVES_UP_AFTER
                }
                Resource::Link => monitor.symptom().is_some(),
                _ => monitor.stalled_for() >= patience,
            };
            (has_stopped && matches!(&ailment, Ailment::Stalled(resource) if needs(resource))).then_some(ailment)
        };
        loop {
            let found = health.until(ailment).await;
            // A hang is old by now, so the time that the work has had counts.
            let is_hang = !matches!(found.resource(), Resource::Cpu | Resource::Link);
            let ends = if is_hang { began } else { Instant::now() } + UNWELL_WAIT;
            if timeout_at(ends, health.until(|monitor| ailment(monitor).is_none().then_some(()))).await.is_err() {
                let error = Error::new(SqlState::NODE_UNAVAILABLE, format!("this node is unwell: {found}"));
                return error.with_hint("Connect to another node.");
            }
        }
    }

    /// Waits until the feed is complete through `version`, unless this node has stopped making progress.
    pub async fn reach(&self, version: Version) -> Result<()> {
        tokio::select! {
            biased;
            reached = self.follower.reach(version, &self.client) => reached,
            error = self.until_unfit(timeouts::UNWELL_GIVES_UP_AFTER, |_| true) => Err(error),
        }
    }

    pub async fn say_serving(&self) {
        self.testify(vec![Evidence::Serving], SERVING_NOTICE_TIMEOUT).await;
    }

    /// The better of two tries, since the first may have to connect.
    pub async fn time_link(&self, from: NodeId) -> Result<Duration> {
        let mut best = Duration::MAX;
        for _ in 0..2 {
            let started = Instant::now();
            self.transport.call::<_, Answer>(from, Request::Ballast.service(), &Request::Ballast).await?;
            best = best.min(started.elapsed());
        }
        Ok(best)
    }
}
