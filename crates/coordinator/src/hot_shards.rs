//! A query that reads much of one shard gives it to another replica while its usual owner is busy (journal 2921).
//!
//! A point plan is right on any replicas, so its fetches choose by themselves. Any other plan names nodes, and is made again.

use executor::{Assignments, MOST_HOT_SHARDS, usable_replicas};
use model::{Assignment, ClusterVersion, Result, SplitId, logical::Query};
use planner::Goal;

use crate::{Run, stages::Planned};

impl Run {
    pub(crate) fn plan_on_all_nodes(&self, query: &Query, goal: &Goal, all: &Assignments) -> Result<Planned> {
        let usual = self.assign(goal, all, None)?;
        let planned = self.plan_on(query, goal, usual.clone(), all.name(&usual, None)?)?;
        // A write's owners make its files.
        let may_move = matches!(goal, Goal::Answer) && self.view.snapshot.cluster_version() >= ClusterVersion::V10;
        let Some(moved) = may_move.then(|| self.with_hot_shards_moved(&planned, &usual, all)).flatten() else {
            return Ok(planned);
        };
        drop(planned);
        let owners = all.name(&moved, None)?;
        self.plan_on(query, goal, moved.into(), owners)
    }

    /// None if all the shards that the plan singles out stay where they are.
    fn with_hot_shards_moved(&self, planned: &Planned, usual: &Assignment, all: &Assignments) -> Option<Assignment> {
        let loads = Some(self.scope.node.executor.loads()).filter(|loads| !loads.is_empty())?;
        let singled_out = Some(planned.planner.shards_singled_out(MOST_HOT_SHARDS)).filter(|it| !it.is_empty())?;
        let moved = usual.with_owners(|position, owner| {
            let shard = &self.view.snapshot.shard_map().shards[position];
            match singled_out.contains(&SplitId::from(shard.id)) {
                true => loads.choose(owner, usable_replicas(shard, all.avoided()), self.id.0),
                false => owner,
            }
        });
        (moved != *usual).then_some(moved)
    }
}
