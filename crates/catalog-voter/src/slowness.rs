//! A leader that is slow, but never stalls, gets no verdict and holds up every write. So it times its own commits, and hands
//! over to a voter whose disk or link is clearly faster.
//!
//! When all voters are slow, as in an overload, none is clearly faster. An election would then only add to the delay.

use std::{convert::Infallible, time::Duration};

use catalog_copy::{
    node::CatalogNode,
    protocol::{Answer, Request},
};
use catalog_state::state::Command;
use futures::{FutureExt, future::join_all};
use health::{Evidence, Monitor, Reading};
use model::NodeId;
use timeouts::{
    HAND_OVER_TIMEOUT, NOTICE_EVERY, PROMISED_DELAY, RAFT_HEARTBEAT, SLOW_COMMIT, VITALS_WINDOW, timeout_in_ticks,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{verdicts::call, voter::Voter};

/// So many commits in a row must be slow. One short stall is not worth an election.
const SLOW_COMMITS: usize = 5;

/// The leader must have waited this many times as long as a majority of the voters.
const TIMES_SLOWER: u32 = 8;

/// How long a node has lately had to wait for its disk, and for an answer from another voter.
#[derive(Clone, Copy, Debug)]
struct Delays {
    disk: Duration,
    link: Duration,
}

impl Voter {
    pub(super) async fn resign_when_slow(&self, node: &CatalogNode) -> Infallible {
        loop {
            sleep(RAFT_HEARTBEAT).await;
            // These two cost nothing to read, so a sound leader writes nothing to time itself.
            let has_symptom = self.own_disk_delay(node) >= SLOW_COMMIT / 2
                || self.has_heard_no_majority_for(RAFT_HEARTBEAT + SLOW_COMMIT / 2);
            if !has_symptom || self.slow_commits(1).await.is_none() {
                continue;
            }
            // Over a slow link the survey takes seconds too, so it does not wait for the other commits.
            let survey = self.survey(node).map(Ok);
            let Ok(((), others)) = tokio::try_join!(self.slow_commits(SLOW_COMMITS - 1).map(|it| it.ok_or(())), survey)
            else {
                continue;
            };
            // Its own disk is judged last, since its probe takes a moment to show a delay.
            let disk = self.own_disk_delay(node);
            // So do the others' probes, if a stall has struck all disks at once.
            let others = if disk >= SLOW_COMMIT / 2 { self.survey(node).await } else { others };
            let (others, round_trips): (Vec<_>, Vec<_>) = others.into_iter().unzip();
            let own = Delays { disk, link: round_trips.into_iter().min().unwrap_or_default() };
            tracing::debug!(?own, ?others, "the leader has compared its delays with the other voters'");
            if let Some(heir) = choose_heir(own, others, self.raft.voter_ids().count()) {
                tracing::warn!(%heir, "this node is too slow to lead the catalog");
                // A handover from a slow node often fails, and any voter may win the election that follows.
                self.possible_heirs(node).into_iter().for_each(|voter| own_up(node, voter));
                timeout_in_ticks(HAND_OVER_TIMEOUT, self.hand_over_to(heir)).await;
            }
            sleep(VITALS_WINDOW / 2).await;
        }
    }

    fn own_disk_delay(&self, node: &CatalogNode) -> Duration {
        disk_delay(&node.transport.health().read(Monitor::vitals)).max(self.machine.disk.appender.writing_for())
    }

    /// Makes so many empty commits, and gives None as soon as one is prompt.
    async fn slow_commits(&self, count: usize) -> Option<()> {
        for _ in 0..count {
            // Raft refuses at once while the majority's last acknowledgment is too old, which is no sign of speed.
            let (_, committed) =
                tokio::join!(sleep(SLOW_COMMIT), timeout(SLOW_COMMIT, self.propose(Command::Abort(Vec::new()))));
            if committed == Ok(true) {
                return None;
            }
        }
        Some(())
    }

    /// Each of the other voters times its link to the next. Beside its delays stands this node's round trip to it.
    async fn survey(&self, node: &CatalogNode) -> Vec<((NodeId, Delays), Duration)> {
        let others = self.possible_heirs(node);
        let survey = async |(&voter, &next): (&NodeId, &NodeId)| {
            let time_link = Request::TimeLink(next);
            let ask = async || {
                let asked = Instant::now();
                let readings: Vec<Reading> = call(node, voter, &Request::Vitals, PROMISED_DELAY).await?;
                Some((disk_delay(&readings), asked.elapsed()))
            };
            // On a link that delivers in bursts, one call can be prompt by luck. The next, sent right after it, cannot.
            let vitals = async {
                let ((_, first), (disk, second)) = (ask().await?, ask().await?);
                Some((disk, first.max(second)))
            };
            let (vitals, link) = tokio::join!(vitals, call(node, voter, &time_link, PROMISED_DELAY));
            let (disk, round_trip) = vitals?;
            Some(((voter, Delays { disk, link: link? }), round_trip))
        };
        let answers = join_all(others.iter().zip(others.iter().cycle().skip(1)).map(survey)).await;
        answers.into_iter().flatten().collect()
    }
}

/// Tells a possible heir that this node is slow, or statements would wait for it until the new judge had found that out again.
/// The heir listens only once it leads, and an answer takes long, so the word is repeated without waiting for one.
fn own_up(node: &CatalogNode, heir: NodeId) {
    for turn in 0..timeouts::ticks(HAND_OVER_TIMEOUT, NOTICE_EVERY) {
        let (transport, request) = (node.transport.clone(), Request::Evidence(vec![Evidence::Slow]));
        memory::spawn(memory::TheNode, async move {
            sleep(NOTICE_EVERY * turn as u32).await;
            let _ = timeout(HAND_OVER_TIMEOUT, transport.call::<_, Answer>(heir, request.service(), &request)).await;
        });
    }
}

fn disk_delay(readings: &[Reading]) -> Duration {
    readings.iter().filter(|it| it.resource.is_disk()).map(|reading| reading.longest).max().unwrap_or_default()
}

/// The fastest of the `others`, if those that are clearly faster than the leader can commit by themselves.
fn choose_heir(own: Delays, mut others: Vec<(NodeId, Delays)>, voters: usize) -> Option<NodeId> {
    let total = |delays: Delays| delays.disk + delays.link;
    others.retain(|&(_, delays)| total(delays) * TIMES_SLOWER <= total(own) && total(own) >= SLOW_COMMIT / 2);
    let fastest = others.iter().min_by_key(|&&(_, delays)| total(delays))?;
    (others.len() > voters / 2).then_some(fastest.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair is the milliseconds of a disk and of a link. The leader is first.
    fn heir(voters: [(u64, u64); 5]) -> Option<u32> {
        let [own, others @ ..] =
            voters.map(|(disk, link)| Delays { disk: Duration::from_millis(disk), link: Duration::from_millis(link) });
        choose_heir(own, (2..).map(NodeId).zip(others).collect(), 5).map(|node| node.0)
    }

    #[test]
    fn a_leader_hands_over_only_if_a_majority_is_clearly_faster() {
        assert_eq!(heir([(1500, 1), (9, 1), (5, 1), (9, 1), (1500, 1)]), Some(3));
        assert_eq!(heir([(5, 900), (5, 1), (9, 1), (9, 1), (9, 1)]), Some(2));
        assert_eq!(heir([(1500, 1), (5, 1), (5, 1), (900, 1), (5, 900)]), None);
        assert_eq!(heir([(40, 1), (1, 1), (1, 1), (1, 1), (1, 1)]), None);
    }
}
