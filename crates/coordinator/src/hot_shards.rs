//! A query that reads much of one shard gives it to another replica while its usual owner is busy (journal 2921).
//!
//! A point plan is right on any replicas, so its fetches choose by themselves. Any other plan names nodes, and is made again.

use std::sync::Arc;

use executor::{Assignments, MOST_HOT_SHARDS, Reassignment, usable_replicas};
use model::{ClusterVersion, NodeId, Result, SplitId, logical::Query};
use planner::Goal;

use crate::{Run, stages::Planned};

impl Run {
    pub(crate) fn plan_on_all_nodes(
        &self,
        query: &Query,
        goal: &Goal,
        all: &Assignments,
        avoided: &[NodeId],
    ) -> Result<Planned> {
        let usual = self.plan_on(query, goal, all.widest.clone())?;
        // As with a replica group: failover reasons about first replicas, and a write's owners make its files.
        let may_move = matches!(goal, Goal::Answer)
            && !self.has_tried_a_group
            && self.view.snapshot.cluster_version() >= ClusterVersion::V7;
        let Some(code) = may_move.then(|| self.reassignment(&usual, all, avoided)).flatten().map(Reassignment::code)
        else {
            return Ok(usual);
        };
        drop(usual);
        let mut planned = self.plan_on(query, goal, all.within(Some(code))?)?;
        planned.group = Some(Arc::new(code));
        Ok(planned)
    }

    /// For the busiest owner of a shard that the plan singles out.
    fn reassignment(&self, planned: &Planned, all: &Assignments, avoided: &[NodeId]) -> Option<Reassignment> {
        let loads = Some(self.scope.node.executor.loads()).filter(|loads| !loads.is_empty())?;
        let (singled_out, map) = (planned.planner.shards_singled_out(MOST_HOT_SHARDS), self.view.snapshot.shard_map());
        let shards =
            all.widest.shards().iter().enumerate().filter(|(_, it)| singled_out.contains(&SplitId::from(it.0)));
        let (position, &(_, usual)) = shards.max_by(|(_, a), (_, b)| loads.of(a.1).total_cmp(&loads.of(b.1)))?;
        let owner = loads.choose(usual, usable_replicas(&map.shards[position], avoided), self.id.0);
        Reassignment::to(owner, position, map, avoided)
    }
}
