//! Keeps a leader serving while the voters' disks are slow.
//!
//! Raft sends and answers no heartbeat while it syncs its log, and refuses proposals once a majority's last answer is older than
//! an election timeout. With syncs that take longer than that, it would take only the first proposal after each pause,
//! and two of them in a row would start an election.

use std::{mem, sync::Arc, time::Duration};

use catalog_state::state::{Command, Outcome};
use futures::StreamExt;
use memory::TheNode;
use model::{Error, Result};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use timeouts::{ELECTION, ELECTION_TIMEOUT_MIN, HEARING, JUDGE_TICK, RAFT_HEARTBEAT, VOTER_ANSWER};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use crate::{
    disk::Disk,
    network::{Message, Network},
    raft::{Proposal, Vote},
    voter::{Raft, Voter},
};

/// The leader's write, its followers', and one to spare.
const WRITES: u32 = 3;

#[derive(Clone, Default)]
pub struct Pace(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    last_writes: [Duration; 2],
    last_call: Option<(Vote, Instant)>,
    /// There is at most one for each request that is being served.
    gathered: Vec<(Proposal, oneshot::Sender<Outcome>)>,
}

impl Pace {
    pub fn note_call(&self, leader: Vote) {
        self.0.lock().last_call = Some((leader, Instant::now()));
    }

    pub fn note_entries_written(&self, took: Duration) {
        let last_writes = &mut self.0.lock().last_writes;
        *last_writes = [last_writes[1], took];
    }

    /// For how long a majority may be silent merely because it is writing. It is zero unless the last two writes were slow,
    /// and so also on a disk that has stalled once, or has begun to hang.
    pub fn slack(&self) -> Duration {
        let [earlier, last] = self.0.lock().last_writes;
        let usual = earlier.min(last);
        if usual < RAFT_HEARTBEAT { Duration::ZERO } else { VOTER_ANSWER.min(WRITES * usual) }
    }
}

impl Network {
    /// Whether the leader is there, and has been silent for no longer than disks as slow as this voter's explain.
    pub(crate) async fn is_leader_writing(&self) -> bool {
        let (slack, last_call) = (self.pace.slack(), self.pace.0.lock().last_call);
        let Some((vote, _)) = last_call.filter(|(_, at)| !slack.is_zero() && at.elapsed() < ELECTION + slack) else {
            return false;
        };
        matches!(timeout(HEARING, self.peer(vote.leader_id.node_id).call(Message::Follows(vote))).await, Ok(Ok(true)))
    }
}

impl Voter {
    /// After an error the command may yet be committed.
    pub(crate) async fn write(&self, command: Command) -> Result<Outcome> {
        let (proposal, disk) = (Proposal { draw: self.draw, command }, &self.machine.disk);
        if disk.pace.slack().is_zero() {
            return Ok(self.raft.client_write(proposal).await.map_err(Error::internal)?.data);
        }
        let (tell, outcome) = oneshot::channel();
        let is_first = {
            let gathered = &mut disk.pace.0.lock().gathered;
            gathered.push((proposal, tell));
            gathered.len() == 1
        };
        if is_first {
            memory::spawn(TheNode, write_gathered(self.raft.clone(), disk.clone()));
        }
        outcome.await.map_err(|_| Error::internal("Raft has not taken the proposal"))
    }
}

async fn write_gathered(raft: Raft, disk: Disk) {
    let is_heard = || {
        let heard = raft.data_metrics().borrow_watched().last_quorum_acked;
        heard.is_some_and(|at| openraft::Instant::elapsed(&*at) < ELECTION_TIMEOUT_MIN) || raft.voter_ids().count() == 1
    };
    let takes_proposals = async {
        while raft.is_leader() && !(disk.log_writes.is_closed() && is_heard()) {
            sleep(JUDGE_TICK).await;
        }
    };
    let _ = timeout(disk.pace.slack(), takes_proposals).await;
    let gathered = mem::take(&mut disk.pace.0.lock().gathered);
    drop(disk);
    let (proposals, callers): (Vec<_>, Vec<_>) = gathered.into_iter().filter(|(_, tell)| !tell.is_closed()).unzip();
    if !proposals.is_empty()
        && let Ok(mut results) = raft.client_write_many(proposals, Default::default()).await
    {
        for tell in callers {
            if let Some(Ok(Ok(written))) = results.next().await {
                let _ = tell.send(written.response);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_two_slow_writes_in_a_row_excuse_silence() {
        let pace = Pace::default();
        for (took, slack) in
            [(5, 0), (60_000, 0), (400, 0), (2000, 0), (2000, 6000), (9000, 6000), (9000, 8000), (5, 0)]
        {
            pace.note_entries_written(Duration::from_millis(took));
            assert_eq!(pace.slack(), Duration::from_millis(slack), "{took}");
        }
    }
}
