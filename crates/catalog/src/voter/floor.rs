//! A voter cannot tell that its disk was rolled back to an old copy. Were it to vote as if it had never seen what it
//! forgot, it could help elect a leader that lacks a committed entry. So at every start it first asks the other voters
//! how far things had come, and never goes below that.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use model::NodeId;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::{LogId, Vote, Voters, disk::Disk, log::Log, machine};

/// What a voter's disk says.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
    pub voters: Voters,
}

/// At least as high as every vote and entry that this voter helped to a majority before it started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Floor {
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
}

impl Testimony {
    pub fn read(disk: &Disk) -> io::Result<Self> {
        let log = Log(disk.clone());
        let progress = machine::progress(&disk.rows()?)?;
        let mut voters = progress.last_membership;
        let mut batch = log.batch_from(progress.last_log_id.map_or(0, |applied| applied.index + 1))?;
        while let Some(next) = batch.last().map(|last| last.log_id.index + 1) {
            for entry in std::mem::replace(&mut batch, log.batch_from(next)?) {
                if let EntryPayload::Membership(membership) = entry.payload {
                    voters = Voters::new(Some(entry.log_id), membership);
                }
            }
        }
        Ok(Self { vote: log.vote()?, last_log: log.state()?.last_log_id, voters })
    }
}

/// The voters by the most recent account. The node's own may be as old as its disk.
pub fn latest_voters<'a>(own: &'a Testimony, others: &'a BTreeMap<NodeId, Testimony>) -> &'a Voters {
    let accounts = others.values().chain([own]).filter(|testimony| testimony.voters.log_id().is_some());
    &accounts.max_by_key(|testimony| (testimony.last_log, *testimony.voters.log_id())).unwrap_or(own).voters
}

impl Floor {
    /// None unless the others who testified meet every majority that this node can have been part of.
    pub fn learn(me: NodeId, own: &Testimony, others: &BTreeMap<NodeId, Testimony>) -> Option<Self> {
        let is_met = |voters: &BTreeSet<NodeId>| {
            let silent = voters.iter().filter(|&&voter| voter != me && !others.contains_key(&voter)).count();
            silent == 0 || silent + usize::from(voters.contains(&me)) <= voters.len() / 2
        };
        let configurations = latest_voters(own, others).membership().get_joint_config();
        (!configurations.is_empty() && configurations.iter().all(is_met)).then(|| Self {
            vote: others.values().filter_map(|other| other.vote).max_by_key(|vote| vote.leader_id),
            last_log: others.values().filter_map(|other| other.last_log).max(),
        })
    }

    /// The vote to record before Raft starts, if the disk's is behind. Raft itself then turns deposed leaders away.
    pub fn raised(&self, own: Option<Vote>) -> Option<Vote> {
        let highest = self.vote?.leader_id;
        own.is_none_or(|own| own.leader_id < highest).then(|| Vote::new(highest.term, highest.node_id))
    }

    /// Whether this node may vote for a candidate, which may be itself.
    pub fn allows(&self, vote: &Vote, last_log: Option<LogId>) -> bool {
        self.vote.is_none_or(|floor| vote.leader_id.term > floor.leader_id.term) && last_log >= self.last_log
    }
}
