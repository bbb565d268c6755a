//! The leader runs the cluster's [`Judge`]: it gives it ticks, makes the calls that it asks for, and sends out its
//! bulletins. All of that happens on the transport's thread, and needs neither the disk nor Raft.

use std::{convert::Infallible, time::Duration};

use catalog_copy::{
    node::CatalogNode,
    protocol::{Answer, Request},
};
use futures::{
    StreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use health::{Action, Bulletin, Evidence, Judge, LinkTimes, Monitor, Verdict};
use model::{ClusterVersion, NodeId};
use serde::de::DeserializeOwned;
use timeouts::{
    BULLETIN_TIMEOUT, HAND_OVER_TIMEOUT, JUDGE_TICK, LINK_TEST_TIMEOUT, RETURNS_EVERY, SURVEY_TIMEOUT, timeout_in_ticks,
};
use tokio::{
    sync::Notify,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

use crate::{leader::CONCURRENT_CALLS, voter::Voter};

impl Voter {
    pub(super) async fn judge_nodes(&self, node: &CatalogNode) -> Infallible {
        self.office.lock().judge = node.transport.health().read(|monitor| Judge::succeeding(monitor.unwell()));
        // The last leader may have lost its office because it is too slow to say that it is unwell.
        let predecessor = node.client.leader().filter(|&leader| leader != node.id);
        self.office.lock().judge.hear(node.id, Evidence::Failed(Vec::from_iter(predecessor)));
        // Each step wakes the next. For a leader that is starved of CPU, every sleep between them would last seconds.
        let (has_acted, has_spread) = (Notify::new(), Notify::new());
        tokio::select! {
            never = self.tick_judge(node, &has_acted) => never,
            never = self.send_bulletins(node, &has_acted, &has_spread) => never,
            never = self.announce_returns(node) => never,
            never = self.resign_when_unfit(node, &has_spread) => never,
        }
    }

    async fn tick_judge(&self, node: &CatalogNode, has_acted: &Notify) -> Infallible {
        let (mut ticks, mut actions) = (interval(JUDGE_TICK), FuturesUnordered::new());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (health, mut is_well) = (node.transport.health(), true);
        loop {
            let tick = async {
                tokio::select! {
                    biased;
                    _ = ticks.tick() => {}
                    _ = health.until(Monitor::symptom), if is_well => {}
                }
            };
            tokio::select! {
                biased;
                Some(()) = actions.next() => has_acted.notify_waiters(),
                () = tick => {
                    let snapshot = node.follower.latest();
                    let members = snapshot.members().iter().map(|it| health::Member { id: it.id, domain: &it.domain });
                    // Its own report would take several turns of a thread that may be starved.
                    let own = health.read(|monitor| monitor.symptom().map(|_| monitor.vitals()));
                    is_well = own.is_none();
                    own.into_iter().for_each(|vitals| self.office.lock().judge.hear(node.id, Evidence::Vitals(vitals)));
                    let due = self.office.lock().judge.tick(&members.collect::<Vec<_>>());
                    actions.extend(due.into_iter().map(|action| self.act(node, action)));
                }
            }
        }
    }

    async fn act(&self, node: &CatalogNode, action: Action) {
        match action {
            Action::Check(suspect) => {
                // A node that is starved of CPU answers now and then, and that alone must not clear it.
                let (has_answered, vitals) =
                    tokio::join!(node.compare_with(suspect), ask(node, suspect, &Request::Vitals));
                let judge = &mut self.office.lock().judge;
                vitals.into_iter().for_each(|vitals| judge.hear(suspect, Evidence::Vitals(vitals)));
                judge.checked(suspect, has_answered);
            }
            Action::Survey(peers) => {
                let ask = async |peer| Some((peer, call(node, peer, &Request::Vitals, SURVEY_TIMEOUT).await?));
                let answers: Vec<_> = join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect();
                self.office.lock().judge.surveyed(&answers);
            }
            Action::TimeLink(test) => {
                let time = async |from, to| call(node, to, &Request::TimeLink(from), LINK_TEST_TIMEOUT).await;
                let before = time(test.reference, test.witness).await;
                let tested = [time(test.quarantined, test.witness).await, time(test.witness, test.quarantined).await];
                let usual = [before, time(test.reference, test.witness).await];
                self.office.lock().judge.timed(&test, LinkTimes { tested, usual });
            }
        }
    }

    /// One after the other, so that no node hears an earlier one after a later.
    async fn send_bulletins(&self, node: &CatalogNode, has_acted: &Notify, has_spread: &Notify) -> Infallible {
        loop {
            let _ = timeout(JUDGE_TICK, has_acted.notified()).await;
            let Some(mut bulletin) = self.office.lock().judge.take_bulletin() else { continue };
            if self.may_be_cut_off() {
                // A starved leader has heard no majority for long whenever it gets to run. It may still accuse itself.
                if bulletin.unwell.iter().all(|(unwell, _)| *unwell != node.id) {
                    continue;
                }
                // Each bulletin replaces the last. If a successor has named this node and more, that one must stand.
                let is_left_out = |other: &NodeId| bulletin.unwell.iter().all(|(unwell, _)| unwell != other);
                let knows_more = |monitor: &Monitor| {
                    monitor.unwell().contains_key(&node.id) && monitor.unwell().keys().any(is_left_out)
                };
                if node.transport.health().read(knows_more) {
                    continue;
                }
                (bulletin.silent, bulletin.lossy) = Default::default();
            }
            // Everybody needs the leader, so it is replaced and not suspected. Its heir will come to the same verdict.
            bulletin.lossy.retain(|other| *other != node.id);
            self.spread(node, bulletin).await;
            has_spread.notify_waiters();
        }
    }

    async fn spread(&self, node: &CatalogNode, bulletin: Bulletin) {
        let verdicts = self.office.lock().judge.verdicts();
        let is_gone = |id: &NodeId| verdicts.get(id) == Some(&Verdict::Down) || bulletin.silent.contains(id);
        // A node that is unwell may be silent at times, and must still learn that it is to turn its clients away.
        let listens = |id: &NodeId| !is_gone(id) || bulletin.unwell.iter().any(|(unwell, _)| unwell == id);
        let listeners: Vec<_> = node.follower.latest().members().iter().map(|it| it.id).filter(listens).collect();
        tell(node, listeners, &Request::Bulletin(bulletin)).await;
    }

    /// Apart from the bulletins, which must not wait for it.
    async fn announce_returns(&self, node: &CatalogNode) -> Infallible {
        loop {
            sleep(RETURNS_EVERY).await;
            let returned = self.office.lock().judge.take_returned();
            if returned.is_empty() || node.follower.latest().cluster_version() < ClusterVersion::V10 {
                continue;
            }
            let verdicts = self.office.lock().judge.verdicts();
            let listens = |id: &NodeId| verdicts.get(id) != Some(&Verdict::Down);
            let listeners = node.follower.latest().members().iter().map(|it| it.id).filter(listens).collect();
            tell(node, listeners, &Request::Returned(returned)).await;
        }
    }

    /// If Raft itself is waiting for the disk, this fails. But then its heartbeats stop too, and the others elect a leader.
    async fn resign_when_unfit(&self, node: &CatalogNode, has_spread: &Notify) -> Infallible {
        loop {
            let is_known = timeout(JUDGE_TICK, has_spread.notified()).await.is_ok();
            let verdict = self.office.lock().judge.verdicts().remove(&node.id);
            if let Some(Verdict::Unwell(_) | Verdict::LossyLink) = verdict {
                // The bulletin goes first, since this term ends with the handover.
                if !is_known {
                    let _ = timeout(2 * JUDGE_TICK, has_spread.notified()).await;
                }
                tokio::join!(timeout_in_ticks(HAND_OVER_TIMEOUT, self.hand_over(node)), sleep(HAND_OVER_TIMEOUT));
            }
        }
    }
}

async fn tell(node: &CatalogNode, listeners: Vec<NodeId>, request: &Request) {
    let tell = async |listener| _ = call::<()>(node, listener, request, BULLETIN_TIMEOUT).await;
    stream::iter(listeners).for_each_concurrent(CONCURRENT_CALLS, tell).await;
}

/// A leader that is starved of CPU must still be able to find that out, and to say so.
pub(super) async fn call<T: DeserializeOwned>(
    node: &CatalogNode,
    to: NodeId,
    request: &Request,
    patience: Duration,
) -> Option<T> {
    timeout_in_ticks(patience, ask(node, to, request)).await?
}

async fn ask<T: DeserializeOwned>(node: &CatalogNode, to: NodeId, request: &Request) -> Option<T> {
    match node.transport.call(to, request.service(), request).await {
        Ok(Answer::Done(answer)) => model::decode(&answer).ok(),
        _ => None,
    }
}
