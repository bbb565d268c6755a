//! Which replicas a new segment is sent to, what their answers add up to, and which error the write gets if that is too little.
//!
//! This is a state machine without clocks or I/O.

use model::{Error, NodeId, Replica, Result, Shard, SqlState};
use placement::REPLICAS;

pub struct Tally<'a> {
    shard: &'a Shard,
    me: NodeId,
    /// They have been asked, and have not answered.
    waiting: Vec<Replica>,
    /// Whatever is sent to a node that is unwell may pile up there, so it is asked only if there is no majority without it.
    reserves: Vec<Replica>,
    /// Stand-ins are added to these.
    pub holders: Vec<Replica>,
    /// They may have failed only for their verdicts, and so are the last resort.
    pub passed_over: Vec<Replica>,
    failure: Option<Error>,
}

/// What stand-ins must make up for.
#[derive(Debug, PartialEq)]
pub enum Shortfall {
    Majority,
    ThirdCopy,
}

impl<'a> Tally<'a> {
    /// The `incoming` replicas get the segment too, but count toward no majority.
    pub fn new(shard: &'a Shard, incoming: &[Replica], me: NodeId, is_unwell: impl Fn(NodeId) -> bool) -> Self {
        let all = shard.replicas.iter().chain(incoming);
        let (reserves, waiting) = all.partition(|replica| replica.node != me && is_unwell(replica.node));
        Self { shard, me, waiting, reserves, holders: Vec::new(), passed_over: Vec::new(), failure: None }
    }

    pub fn waiting(&self) -> &[Replica] {
        &self.waiting
    }

    /// This node's replica, until it has answered.
    pub fn ours(&self) -> Option<Replica> {
        self.waiting.iter().copied().find(|replica| replica.node == self.me)
    }

    /// If those that were asked can make no majority, gives the further replicas to ask. There may be none.
    pub fn call_up_reserves(&mut self) -> Option<Vec<Replica>> {
        if is_majority(self.shard, self.holders.iter().chain(&self.waiting)) {
            return None;
        }
        self.waiting.extend(&self.reserves);
        Some(std::mem::take(&mut self.reserves))
    }

    pub fn hear(&mut self, replica: Replica, outcome: Result<()>, was_cut_short: bool) {
        self.waiting.retain(|&other| other != replica);
        let Err(error) = outcome else { return self.holders.push(replica) };
        if was_cut_short && replica.node != self.me {
            self.passed_over.push(replica);
        }
        // Whichever fails last, a replica that is out of reach is the cause that waiting may cure.
        if error.is_overdue || self.failure.as_ref().is_none_or(|first| first.state != SqlState::NODE_UNAVAILABLE) {
            self.failure = Some(error);
        }
    }

    pub fn has_majority(&self) -> bool {
        is_majority(self.shard, &self.holders)
    }

    pub fn shortfall(&self) -> Option<Shortfall> {
        match self.has_majority() {
            true if count(self.shard, &self.holders) >= self.shard.replicas.len().max(REPLICAS) => None,
            true => Some(Shortfall::ThirdCopy),
            false => Some(Shortfall::Majority),
        }
    }

    /// Gives the holders, in order. `last_failure` is that of the replicas which were passed over, if they were asked again.
    pub fn finish(
        mut self,
        are_enough: impl Fn(&[Replica]) -> bool,
        last_failure: Option<Error>,
    ) -> Result<Vec<Replica>> {
        if are_enough(&self.holders) {
            self.holders.sort_by_key(|holder| holder.node);
            return Ok(self.holders);
        }
        let (Shard { id, replicas, .. }, majority) = (self.shard, majority_of(self.shard));
        let error = last_failure.or(self.failure).unwrap_or_else(|| Error::internal("a shard has no replicas"));
        Err(error.with_detail(format!("A write needs {majority} of the {} replicas of shard {id}.", replicas.len())))
    }
}

pub fn is_majority<'a>(shard: &Shard, some: impl IntoIterator<Item = &'a Replica>) -> bool {
    count(shard, some) >= majority_of(shard)
}

/// How many of a shard's replicas a write needs.
fn majority_of(shard: &Shard) -> usize {
    shard.replicas.len().min(REPLICAS) / 2 + 1
}

fn count<'a>(shard: &Shard, some: impl IntoIterator<Item = &'a Replica>) -> usize {
    some.into_iter().filter(|replica| shard.replicas.contains(replica)).count()
}

#[cfg(test)]
mod tests {
    use model::ShardId;

    use super::*;

    fn on(node: u32) -> Replica {
        Replica { node: NodeId(node), generation: 0 }
    }

    /// This node is the first.
    fn shard() -> Shard {
        Shard { id: ShardId(7), start: 0, replicas: [1, 2, 3].map(on).into() }
    }

    fn silent(node: u32) -> Result<()> {
        Err(Error::unreachable(NodeId(node), "silent"))
    }

    #[test]
    fn an_unwell_replica_is_asked_only_once_the_others_can_make_no_majority() {
        let shard = shard();
        let mut tally = Tally::new(&shard, &[on(4)], NodeId(1), |node| node.0 % 2 == 1);
        assert_eq!((tally.call_up_reserves(), tally.waiting()), (None, &[1, 2, 4].map(on)[..]));
        [1, 4].into_iter().for_each(|node| tally.hear(on(node), Ok(()), false));
        assert_eq!((tally.call_up_reserves(), tally.shortfall()), (None, Some(Shortfall::Majority)));
        tally.hear(on(2), silent(2), false);
        assert_eq!(tally.call_up_reserves(), Some(vec![on(3)]));
        tally.hear(on(3), Ok(()), false);
        assert_eq!(tally.shortfall(), Some(Shortfall::ThirdCopy));
        assert_eq!(tally.finish(|holders| is_majority(&shard, holders), None), Ok([1, 3, 4].map(on).into()));
    }

    #[test]
    fn only_three_sound_replicas_need_no_stand_in() {
        let shard = shard();
        for sound in 0..8_u32 {
            let mut tally = Tally::new(&shard, &[], NodeId(1), |_| false);
            (1..=3).for_each(|node| {
                tally.hear(on(node), if sound << 1 >> node & 1 == 1 { Ok(()) } else { silent(node) }, true)
            });
            let expected = [Some(Shortfall::Majority), Some(Shortfall::Majority), Some(Shortfall::ThirdCopy), None];
            assert_eq!(tally.shortfall(), expected[sound.count_ones() as usize]);
            assert!(!tally.passed_over.contains(&on(1)), "this node is not asked over the network");
        }
    }

    #[test]
    fn a_write_without_a_majority_names_the_failure_that_waiting_may_cure_unless_its_time_is_over() {
        let (shard, full) = (shard(), || Err(Error::new(SqlState::DISK_FULL, "full")));
        let culprit = |outcomes: [Result<()>; 3]| {
            let mut tally = Tally::new(&shard, &[], NodeId(1), |_| false);
            (1..).zip(outcomes).for_each(|(node, outcome)| tally.hear(on(node), outcome, false));
            tally.finish(|holders| is_majority(&shard, holders), None).unwrap_err().culprit.map(|node| node.0)
        };
        assert_eq!(culprit([full(), silent(2), full()]), Some(2));
        assert_eq!(culprit([Ok(()), silent(2), silent(3)]), Some(2));
        assert_eq!(culprit([Ok(()), silent(2), silent(3).map_err(Error::overdue)]), Some(3));
    }
}
