//! What a recovery must not undo is acknowledged only once a standby has it: rights, and the values of sequences.
//!
//! A recovery skips some values of each sequence, so most draws need not wait (journal 3700).

use std::{collections::BTreeMap, time::Duration};

use catalog_copy::{node::CatalogNode, protocol::Request};
use catalog_state::{
    Change,
    state::{Command, recovery::skipped_values},
};
use futures::{StreamExt, stream::FuturesUnordered};
use model::{ClusterVersion, CounterId};

use crate::{standby::standbys, verdicts::call, voter::Voter};

/// A cluster whose standbys all hang goes on without them after this long.
pub const STANDBY_WAIT: Duration = Duration::from_secs(2);

/// To forget a counter costs its next draw a wait.
const MOST_COUNTERS: usize = 4096;

/// What would be at stake if a command were lost.
#[derive(Clone, Copy)]
pub enum Stake {
    Definitions,
    Values { counter: CounterId, offset: i64, count: u32 },
}

/// What the leader knows of its standbys.
#[derive(Default)]
pub struct Safeguard {
    /// For a counter and its offset, a count that a standby has.
    counts: BTreeMap<(CounterId, i64), u64>,
    /// None has answered in time, or fetched the log since.
    pub are_silent: bool,
}

impl Stake {
    pub fn of(command: &Command) -> Option<Self> {
        match *command {
            Command::Draw { counter, count } => Some(Self::Values { counter, offset: 0, count }),
            Command::DrawWithOffset { counter, count, offset } => Some(Self::Values { counter, offset, count }),
            Command::Appoint(_) => Some(Self::Definitions),
            Command::Commit { ref changes, .. } => {
                (changes.earlier_parts > 0 || changes.last_part.iter().any(may_matter)).then_some(Self::Definitions)
            }
            _ => None,
        }
    }
}

/// Owners, grants and policies are parts of definitions, so every change of one counts.
fn may_matter(change: &Change) -> bool {
    matches!(
        change,
        Change::User(_)
            | Change::SetAcl { .. }
            | Change::Disown { .. }
            | Change::Location(_)
            | Change::AlterTable(_)
            | Change::ReplaceTable { .. }
            | Change::CreateView { replace: true, .. }
            | Change::DropTable(_)
            | Change::DropView(_)
            | Change::DropSchema(_)
            | Change::Purge(_)
            | Change::PublishStage
            | Change::CreateCounter { .. }
            | Change::SetCounter { .. }
    )
}

impl Voter {
    /// For a command that has just been applied, with its outcome.
    pub(crate) async fn safeguard(&self, node: &CatalogNode, stake: Stake, outcome: u64) {
        let Stake::Values { counter, offset, count } = stake else {
            self.until_a_standby_has_all(node).await;
            return;
        };
        let (key, drawn) = ((counter, offset), outcome.wrapping_add(count.into()));
        {
            let counts = &mut self.office.lock().safeguard.counts;
            // After a `setval` to an earlier value, the standby's count is lower than the one that is noted.
            let covers =
                |&copied: &u64| [outcome, drawn].iter().all(|it| it.wrapping_sub(copied) <= skipped_values(copied));
            if counts.get(&key).is_some_and(covers) {
                return;
            }
            counts.remove(&key);
        }
        if self.until_a_standby_has_all(node).await {
            let counts = &mut self.office.lock().safeguard.counts;
            if counts.len() >= MOST_COUNTERS {
                counts.clear();
            }
            counts.insert(key, drawn);
        }
    }

    /// False if the cluster has no standby that answers.
    async fn until_a_standby_has_all(&self, node: &CatalogNode) -> bool {
        let (snapshot, index) = (node.follower.latest(), self.machine.applied().borrow().log_index);
        if snapshot.cluster_version() < ClusterVersion::V10 || self.office.lock().safeguard.are_silent {
            return false;
        }
        let request = Request::CopyThrough(index);
        let ask = |standby| call::<()>(node, standby, &request, STANDBY_WAIT);
        let mut answers = FuturesUnordered::from_iter(standbys(&snapshot).into_iter().map(ask));
        if answers.is_empty() {
            return false;
        }
        while let Some(answer) = answers.next().await {
            if answer.is_some() {
                return true;
            }
        }
        tracing::warn!(
            "no standby answers. Until one does, a recovery could undo changes of rights and repeat sequences"
        );
        self.office.lock().safeguard.are_silent = true;
        false
    }
}
