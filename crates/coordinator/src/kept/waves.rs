//! How a step's splits are divided into waves. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};

use model::{Assignment, NodeId, SplitId};
use planner::steps::Step;

/// Each wave leaves a file on every node, and its channels stay open until the attempt ends.
const MOST_WAVES: usize = 32;

/// What the waves of a step do again and again may add this share to it. After a failure they may double it.
const CALM_REPEATED_SHARE: f64 = 0.05;

/// The longer a step lasts and the more nodes it has, the likelier it is to meet a failure. So that share grows in proportion
/// beyond this much work on all nodes together, counted in the least rows of a wave. That is three seconds on 16 nodes.
const SAFE_WORK: f64 = 400.0;

/// One run of a step.
#[derive(Debug, PartialEq)]
pub struct Wave {
    /// None if it is all of the step.
    pub splits: Option<Vec<SplitId>>,
    pub is_last: bool,
    /// Whether all owners have equally many of its splits.
    pub is_even: bool,
    /// Of the step's splits: the share that is done before it, and its own.
    pub done_share: f64,
    pub share: f64,
    /// As in `Step::rows`.
    pub rows: f64,
}

/// The wave that follows those which have read the `done` splits. It takes equally many from each owner that has enough left.
/// If the last one `was_cheap`, the estimate was far too high, and this one takes all.
pub fn next(
    step: &Step,
    done: &BTreeSet<SplitId>,
    assignment: &Assignment,
    step_rows: f64,
    has_failed: bool,
    was_cheap: bool,
) -> Wave {
    let whole = Wave { splits: None, is_last: true, is_even: true, done_share: 0.0, share: 1.0, rows: step.rows };
    let Some(waves) = &step.waves else { return whole };
    let risk = (assignment.owners().len() as f64 * step.rows / step_rows / SAFE_WORK).max(1.0);
    let repeated_share = if has_failed || step_rows == 0.0 { 1.0 } else { (CALM_REPEATED_SHARE * risk).min(1.0) };
    let affordable = 1.0 + repeated_share * step.rows / waves.repeated_rows;
    let wanted = if step_rows == 0.0 { MOST_WAVES as f64 } else { affordable.min(step.rows / step_rows) };

    let mut left = BTreeMap::<NodeId, Vec<SplitId>>::new();
    let all = waves.source.splits(assignment);
    let count = all.len();
    all.filter(|(split, _)| !done.contains(split))
        .for_each(|(split, owner)| left.entry(owner).or_default().push(split));
    let each = count.div_ceil(assignment.owners().len()).div_ceil((wanted as usize).clamp(1, MOST_WAVES));
    // A few splits that are over would make a wave in which most nodes are idle. They join the one before.
    let beyond: usize = left.values().map(|splits| splits.len().saturating_sub(each)).sum();
    let is_last = 2 * beyond < each * assignment.owners().len() || was_cheap && !has_failed && step_rows > 0.0;
    let each = if is_last { usize::MAX } else { each };
    let taken = Vec::from_iter(left.values().map(|splits| &splits[..each.min(splits.len())]));
    let is_even = taken.len() == assignment.owners().len() && taken.iter().all(|it| it.len() == taken[0].len());
    let (splits, share_of) = (taken.concat(), |splits: usize| splits as f64 / count.max(1) as f64);
    if is_last && done.is_empty() {
        return Wave { is_even, ..whole };
    }
    let (done_share, share) = (share_of(done.len()), share_of(splits.len()));
    Wave { splits: Some(splits), is_last, is_even, done_share, share, rows: step.rows * share }
}

#[cfg(test)]
mod tests {
    use model::{
        Replica, Shard, ShardId, ShardMap, TableId,
        plan::{Nodes, Operator, Plan, Sink, Source},
    };
    use planner::steps::{End, Waves};

    use super::*;

    const NODES: u32 = 6;
    const SHARDS: u32 = 48;

    fn without(avoided: &[NodeId]) -> Assignment {
        let replica = |node: u32| Replica { node: NodeId(node % NODES), generation: 1 };
        let replicas = |at: u32| vec![replica(at), replica(at + 1 + at / NODES % 4)];
        let shard = |at: u32| Shard { id: ShardId(at), start: at.into(), replicas: replicas(at) };
        Assignment::new(&ShardMap { shards: (0..SHARDS).map(shard).collect() }, avoided).unwrap()
    }

    /// The sizes of the waves of a step of 100 rows, if a node is lost after so many of them.
    fn sizes(step_rows: f64, repeated_rows: f64, lost_after: usize) -> Vec<usize> {
        sizes_if(false, step_rows, repeated_rows, lost_after)
    }

    fn sizes_if(are_cheap: bool, step_rows: f64, repeated_rows: f64, lost_after: usize) -> Vec<usize> {
        let plan = Plan { operator: Operator::Input, inputs: vec![], columns: vec![] };
        let (end, waves) = (End::Sink(Sink::Write), Some(Waves { source: Source::Table(TableId(1)), repeated_rows }));
        let step = Step { plan, nodes: Nodes::Owners, end, origins: vec![], payer: 0, rows: 100.0, waves };
        let (mut done, mut sizes) = (BTreeSet::new(), Vec::new());
        loop {
            let has_failed = sizes.len() >= lost_after;
            let assignment = without(if has_failed { &[NodeId(2)] } else { &[] });
            let wave = next(&step, &done, &assignment, step_rows, has_failed, are_cheap && !done.is_empty());
            let splits = wave.splits.unwrap_or_else(|| (0..SHARDS).map(SplitId).collect());
            assert!(!splits.is_empty() && splits.iter().all(|&split| done.insert(split)));
            sizes.push(splits.len());
            if wave.is_last {
                assert_eq!(done.len(), SHARDS as usize);
                return sizes;
            }
        }
    }

    #[test]
    fn waves_cover_each_split_once_whenever_the_owners_change() {
        for step_rows in [0.0, 10.0, 25.0, 30.0, 1000.0] {
            (0..10).for_each(|lost_after| assert!(sizes(step_rows, 0.0, lost_after).len() <= 10));
        }
    }

    #[test]
    fn a_cheap_wave_is_followed_by_all_the_rest_unless_work_has_been_lost_or_is_always_kept() {
        assert_eq!(sizes_if(true, 10.0, 0.0, 9), [6, 42]);
        assert_eq!(sizes_if(true, 10.0, 0.0, 1), sizes(10.0, 0.0, 1));
        assert_eq!(sizes_if(true, 0.0, 0.0, 9), [6; 8]);
    }

    #[test]
    fn a_large_broadcast_is_repeated_only_after_a_failure() {
        assert_eq!(
            [sizes(25.0, 0.0, 9), sizes(25.0, 4.0, 9), sizes(25.0, 30.0, 9)],
            [vec![12; 4], vec![24; 2], vec![48]]
        );
        assert!(sizes(25.0, 30.0, 0).len() >= 3);
    }

    #[test]
    fn a_step_that_is_likely_to_meet_a_failure_repeats_a_large_broadcast_too() {
        assert_eq!([sizes(1.5, 25.0, 9), sizes(0.05, 25.0, 9)], [vec![48], vec![12; 4]]);
    }
}
