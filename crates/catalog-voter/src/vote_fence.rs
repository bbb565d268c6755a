//! A voter cannot tell that its disk was rolled back to an old copy. Were it to vote as if it had never seen what it
//! forgot, it could help elect a leader that lacks a committed entry. So at every start it first asks the other voters
//! how far things had come. That is its *vote fence*: it votes for no candidate whose term or log is behind it.
//!
//! The others may have forgotten too. So, as in the recovery of Viewstamped Replication, a witness counts only once its
//! log has reached its own vote fence. Without enough of those, all voters must testify.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, io,
};

use model::NodeId;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::{
    disk::Disk,
    log::Log,
    machine,
    raft::{LogId, Vote, Voters},
};

/// What a voter's disk says.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
    pub voters: Voters,
    /// Those before `voters`, unless this disk shows that the change was committed.
    pub earlier_voters: Option<Voters>,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// Its disk may be an old one.
    #[default]
    Starting,
    /// An operator has said that whatever it had is gone for good.
    Gone,
    /// Its log has reached its vote fence since it started, so it has forgotten nothing that counts.
    Recovered,
}

/// At least as high as every vote and entry that this voter helped to a majority before it started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct VoteFence {
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
}

impl Testimony {
    pub fn read(disk: &Disk) -> io::Result<Self> {
        let log = Log(disk.clone());
        let progress = machine::progress(&disk.rows()?)?;
        // The state is installed before the log is made to match it, and the process may have ended in between.
        let last_log = log.state()?.last_log_id.max(progress.last_log_id);
        let (mut voters, mut earlier_voters) = (progress.last_membership, None);
        let mut batch = log.batch_from(progress.last_log_id.map_or(0, |applied| applied.index + 1))?;
        while let Some(next) = batch.last().map(|last| last.log_id.index + 1) {
            for entry in std::mem::replace(&mut batch, log.batch_from(next)?) {
                if let EntryPayload::Membership(membership) = entry.payload {
                    earlier_voters = Some(std::mem::replace(&mut voters, Voters::new(Some(entry.log_id), membership)));
                }
            }
        }
        Ok(Self { vote: log.vote(), last_log, voters, earlier_voters, standing: Standing::Starting })
    }

    /// Whether a few voters have gone on by themselves, from disks that are older than a change which `other` knows to be
    /// committed. Each of so few is in every majority, so in one history none of their logs could pass that change by.
    pub fn has_forked_from(&self, other: &Self) -> bool {
        let committed = *other.earlier_voters.as_ref().unwrap_or(&other.voters).log_id();
        can_be_outnumbered(self.voters.voter_ids().count())
            && *self.voters.log_id() < committed
            && self.last_log > committed
    }

    /// Whether the disk is known to have forgotten, and no operator has accepted that.
    pub fn is_blank(&self) -> bool {
        self.last_log.is_none() && self.standing != Standing::Gone
    }
}

impl fmt::Display for Testimony {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Some(vote), Some(last_log)) = (self.vote, self.last_log) else { return f.write_str("no log") };
        let sets = self.voters.membership().get_joint_config().iter();
        let voters = Vec::from_iter(sets.map(|set| Vec::from_iter(set.iter().map(|voter| voter.0))));
        write!(f, "vote {vote}, log through {last_log}, voters {voters:?}, {:?}", self.standing)
    }
}

/// Whether the cluster can have grown until it has a majority without these many voters.
pub fn can_be_outnumbered(voters: usize) -> bool {
    voters <= placement::MAX_VOTERS / 2
}

/// The log of another history may have the highest term, but is worth no more than an empty disk.
pub fn discount_forks(own: &Testimony, others: &mut BTreeMap<NodeId, Testimony>) {
    let all = Vec::from_iter(others.values().chain([own]).cloned());
    for forked in others.values_mut().filter(|it| all.iter().any(|other| it.has_forked_from(other))) {
        *forked = Testimony { vote: forked.vote, ..Testimony::default() };
    }
}

/// The voters by the most recent account. The node's own may be as old as its disk.
pub fn latest_voters<'a>(own: &'a Testimony, others: &'a BTreeMap<NodeId, Testimony>) -> &'a Voters {
    let accounts = others.values().chain([own]).filter(|testimony| testimony.voters.log_id().is_some());
    &accounts.max_by_key(|testimony| (testimony.last_log, *testimony.voters.log_id())).unwrap_or(own).voters
}

/// Every set of voters of which a majority may still decide. An older build may have changed one voter with no joint configuration.
/// Until that is committed, voters that have not heard of it can elect a leader by the earlier set.
pub fn deciding_sets(own: &Testimony, others: &BTreeMap<NodeId, Testimony>) -> Vec<BTreeSet<NodeId>> {
    let latest = latest_voters(own, others);
    let sets = |voters: &Voters| voters.membership().get_joint_config().clone();
    let accounts = others.values().chain([own]).filter(|testimony| testimony.voters.log_id() == latest.log_id());
    let earlier: Option<Vec<_>> = accounts.map(|testimony| testimony.earlier_voters.as_ref()).collect();
    let earlier = earlier.and_then(|all| all.first().map(|voters| sets(voters))).filter(|sets| sets.len() == 1);
    [sets(latest), earlier.unwrap_or_default()].concat()
}

/// A vote that the witnesses must first take on, if any.
///
/// A leader that did not testify may hold this voter's forgotten acknowledgment of an entry that no witness has yet, and
/// commit the entry later with the help of one of them. So with a voter silent, a witness counts only once it has promised
/// itself to a node that did testify, and therefore turns every earlier leader away.
pub fn fencing_vote(me: NodeId, own: &Testimony, others: &BTreeMap<NodeId, Testimony>) -> Option<Vote> {
    let highest = others.values().chain([own]).filter_map(|testimony| Some(testimony.vote?.leader_id)).max()?;
    let fence = match highest.node_id == me || others.contains_key(&highest.node_id) {
        true => Vote::new(highest.term, highest.node_id),
        false => Vote::new(highest.term + 1, me),
    };
    let is_fenced = |voter: &NodeId| {
        others.get(voter).and_then(|other| other.vote).is_some_and(|vote| vote.leader_id >= fence.leader_id)
    };
    let is_safe = |voters: &BTreeSet<NodeId>| {
        let rest = || voters.iter().filter(|&&voter| voter != me);
        !voters.contains(&me)
            || rest().all(|voter| others.contains_key(voter))
            || rest().filter(|voter| !is_fenced(voter)).count() < voters.len() / 2
    };
    (!deciding_sets(own, others).iter().all(is_safe)).then_some(fence)
}

impl VoteFence {
    /// None unless the recovered witnesses meet every majority that this node can have been part of, or all have testified.
    pub fn learn(me: NodeId, own: &Testimony, others: &BTreeMap<NodeId, Testimony>) -> Option<Self> {
        let is_met = |voters: &BTreeSet<NodeId>| {
            let testimony = |voter: &NodeId| if *voter == me { Some(own) } else { others.get(voter) };
            let is_recovered = |voter: &&NodeId| others.get(voter).is_some_and(|it| it.standing == Standing::Recovered);
            let may_have_forgotten = voters.len() - voters.iter().filter(is_recovered).count();
            // If a majority of the disks is empty, a commit may be on none of the rest.
            let blank = voters.iter().filter_map(testimony).filter(|it| it.is_blank()).count();
            may_have_forgotten <= voters.len() / 2
                || voters.iter().all(|voter| testimony(voter).is_some()) && blank <= voters.len() / 2
        };
        let configurations = latest_voters(own, others).membership().get_joint_config();
        // A leader that has just given up its vote may have the longest log. It cannot stand, so nobody could reach that.
        let votes = |(witness, _): &(&NodeId, &Testimony)| configurations.iter().any(|voters| voters.contains(witness));
        (!configurations.is_empty() && deciding_sets(own, others).iter().all(is_met)).then(|| Self {
            vote: others.values().filter_map(|other| other.vote).max_by_key(|vote| vote.leader_id),
            last_log: others.iter().filter(votes).filter_map(|(_, other)| other.last_log).max(),
        })
    }

    /// The vote to record before Raft starts, if the disk's is behind. Raft itself then turns deposed leaders away.
    pub fn raised(&self, own: Option<Vote>) -> Option<Vote> {
        let highest = self.vote?.leader_id;
        own.is_none_or(|own| own.leader_id < highest).then(|| Vote::new(highest.term, highest.node_id))
    }

    /// Whether this node may vote for a candidate, which may be itself.
    pub fn allows(&self, vote: &Vote, last_log: Option<LogId>) -> bool {
        self.vote.is_none_or(|vote_fence| vote.leader_id.term > vote_fence.leader_id.term) && last_log >= self.last_log
    }
}

#[cfg(test)]
mod tests {
    use openraft::{Membership, impls::leader_id_adv::LeaderId};

    use super::*;

    fn entry(term: u64, index: u64) -> Option<LogId> {
        Some(LogId::new(LeaderId { term, node_id: NodeId(0) }, index))
    }

    /// The nodes whose bits are set.
    fn nodes(set: u32) -> impl Iterator<Item = NodeId> + Clone {
        (0..u32::BITS).filter(move |node| set >> node & 1 == 1).map(NodeId)
    }

    fn testimony(voters: u32, term: u64, index: u64) -> Testimony {
        let membership = Membership::new_with_defaults(vec![nodes(voters).collect()], []);
        let vote = Some(Vote::new_committed(term, NodeId(0)));
        let voters = Voters::new(entry(1, voters.into()), membership);
        Testimony { vote, last_log: entry(term, index), voters, earlier_voters: None, standing: Standing::Recovered }
    }

    /// A majority has accepted entry 200 from the leader of term 3, and then node 0, one of them, is rolled back to the
    /// first term. Goes through every such majority and every set of voters that node 0 can reach when it starts, and counts the
    /// cases in which a candidate without the entry, or the deposed leader of term 2, finds a majority.
    fn accidents(count: u32, obeys_vote_fence: bool) -> usize {
        let all = (1 << count) - 1;
        let mut accidents = 0;
        for knowing in (0..=all).filter(|set: &u32| set & 1 == 1 && set.count_ones() > count / 2) {
            let disk = |node: NodeId| match node.0 {
                0 => testimony(all, 1, 100),
                node if knowing >> node & 1 == 1 => testimony(all, 3, 200),
                _ => testimony(all, 2, 150),
            };
            for reached in (0..=all).step_by(2) {
                let others = nodes(reached).map(|node| (node, disk(node))).collect();
                let vote_fence = if obeys_vote_fence {
                    VoteFence::learn(NodeId(0), &disk(NodeId(0)), &others)
                } else {
                    Some(VoteFence::default())
                };
                let Some(vote_fence) = vote_fence else { continue };
                let is_majority =
                    |agree: &dyn Fn(NodeId) -> bool| nodes(all).filter(|&node| agree(node)).count() as u32 > count / 2;
                for log in [entry(1, 100), entry(2, 150)] {
                    let grants = |node| {
                        disk(node).last_log <= log
                            && (node != NodeId(0) || vote_fence.allows(&Vote::new(4, NodeId(1)), log))
                    };
                    accidents += usize::from(is_majority(&grants));
                }
                let vote = |node| {
                    vote_fence.raised(disk(node).vote).filter(|_| node == NodeId(0)).or(disk(node).vote).unwrap()
                };
                accidents += usize::from(is_majority(&|node| vote(node).leader_id.term <= 2));
            }
        }
        accidents
    }

    #[test]
    fn no_majority_forgets_an_entry_or_a_term_with_one_voter_rolled_back() {
        for count in 2..=7 {
            assert_eq!(accidents(count, true), 0, "{count} voters");
        }
        assert!(accidents(3, false) > 0 && accidents(5, false) > 0);
    }

    /// Each of the others has the entry, never had it, has forgotten it, is blank, or has it and is silent.
    #[test]
    fn no_mix_of_old_and_empty_disks_gives_a_vote_fence_below_a_commit_that_a_voter_has() {
        for count in 2..=5 {
            let all = (1 << count) - 1;
            let old = Testimony { standing: Standing::Starting, ..testimony(all, 1, 100) };
            for mix in 0..5_u32.pow(count - 1) {
                let kinds = Vec::from_iter((1..count).map(|node| (NodeId(node), mix / 5_u32.pow(node - 1) % 5)));
                let acknowledged = 1 + kinds.iter().filter(|(_, kind)| *kind != 1).count() as u32;
                let is_held = kinds.iter().any(|(_, kind)| [0, 4].contains(kind));
                let disks = [testimony(all, 3, 200), testimony(all, 2, 150), old.clone(), Testimony::default()];
                let others = kinds.iter().filter_map(|&(node, kind)| Some((node, disks.get(kind as usize)?.clone())));
                if let Some(vote_fence) = VoteFence::learn(NodeId(0), &old, &others.collect()) {
                    assert!(acknowledged <= count / 2 || !is_held || vote_fence.last_log == entry(3, 200), "{kinds:?}");
                }
            }
        }
    }

    #[test]
    fn a_disk_testifies_to_a_state_that_was_installed_just_before_a_crash() {
        use catalog_state::state::rows::{ROWS, Rows, Space};
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path()).unwrap();
        let progress = crate::raft::Progress { last_log_id: entry(3, 200), ..Default::default() };
        let install =
            |it: &redb::WriteTransaction| Ok(Rows(it.open_table(ROWS)?).write(&Space::Applied.key([]), &progress)?);
        disk.write(install).unwrap();
        assert_eq!(Testimony::read(&disk).unwrap().last_log, entry(3, 200));
    }

    #[test]
    fn a_voter_needs_no_more_witnesses_than_safety_does() {
        let needed = |count: u32| {
            let own = testimony((1 << count) - 1, 1, 100);
            (0..count).find(|&others| {
                VoteFence::learn(NodeId(0), &own, &(1..=others).map(|node| (NodeId(node), own.clone())).collect())
                    .is_some()
            })
        };
        assert_eq!([1, 2, 3, 4, 5].map(needed), [0, 1, 2, 2, 3].map(Some));
    }

    #[test]
    fn a_disk_from_a_smaller_cluster_must_ask_the_present_voters() {
        let others = BTreeMap::from([(NodeId(1), testimony(0b11111, 2, 200))]);
        assert_eq!(VoteFence::learn(NodeId(0), &testimony(0b11, 1, 100), &others), None);
    }

    /// Voter 2 is silent. With an earlier process of voter 0, it is a majority of the three.
    #[test]
    fn the_earlier_voters_count_until_a_change_is_known_to_be_committed() {
        let (own, committed) = (testimony(0b111, 1, 100), testimony(0b1111, 2, 200));
        let pending = Testimony { earlier_voters: Some(own.voters.clone()), ..committed.clone() };
        let learns = |first: &Testimony| {
            let others = [(NodeId(1), first.clone()), (NodeId(3), pending.clone())];
            VoteFence::learn(NodeId(0), &own, &others.into()).is_some()
        };
        assert!(!learns(&pending) && learns(&committed));
    }

    #[test]
    fn the_log_of_a_node_without_a_vote_sets_no_vote_fence() {
        let others = [(1, 100), (2, 101), (3, 107)].map(|(node, index)| (NodeId(node), testimony(0b111, 2, index)));
        let vote_fence = VoteFence::learn(NodeId(0), &testimony(0b111, 2, 100), &others.into()).unwrap();
        assert_eq!(vote_fence.last_log, entry(2, 101));
    }

    #[test]
    fn a_voter_never_votes_again_in_a_term_that_it_may_have_voted_in() {
        let vote_fence = VoteFence { vote: Some(Vote::new(7, NodeId(1))), last_log: None };
        assert!(
            !vote_fence.allows(&Vote::new(7, NodeId(2)), entry(6, 1))
                && vote_fence.allows(&Vote::new(8, NodeId(2)), entry(6, 1))
        );
    }
}
