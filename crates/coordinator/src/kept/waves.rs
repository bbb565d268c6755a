//! How a step's splits are divided into waves. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};

use model::{Assignment, NodeId, SplitId};
use planner::steps::Step;

/// Each wave leaves a file on every node, and its channels stay open until the attempt ends.
const MOST_WAVES: usize = 32;

/// What the waves of a step do again and again may add this share to it. After a failure they may double it.
const CALM_REPEATED_SHARE: f64 = 0.05;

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
pub fn next(step: &Step, done: &BTreeSet<SplitId>, assignment: &Assignment, step_rows: f64, has_failed: bool) -> Wave {
    let whole = Wave { splits: None, is_last: true, is_even: true, done_share: 0.0, share: 1.0, rows: step.rows };
    let Some(waves) = &step.waves else { return whole };
    let repeated_share = if has_failed || step_rows == 0.0 { 1.0 } else { CALM_REPEATED_SHARE };
    let affordable = 1.0 + repeated_share * step.rows / waves.repeated_rows;
    let wanted = if step_rows == 0.0 { MOST_WAVES as f64 } else { affordable.min(step.rows / step_rows) };

    let mut left = BTreeMap::<NodeId, Vec<SplitId>>::new();
    let all = waves.source.splits(assignment);
    let count = all.len();
    all.filter(|(split, _)| !done.contains(split)).for_each(|(split, owner)| left.entry(owner).or_default().push(split));
    let each = count.div_ceil(assignment.owners().len()).div_ceil((wanted as usize).clamp(1, MOST_WAVES));
    // A few splits that are over would make a wave in which most nodes are idle. They join the one before.
    let beyond: usize = left.values().map(|splits| splits.len().saturating_sub(each)).sum();
    let is_last = 2 * beyond < each * assignment.owners().len();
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
