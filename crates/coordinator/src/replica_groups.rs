//! Whether a query runs on all nodes, or within one replica group (journal 1540).
//!
//! A group has a third of the nodes. So it has a third of the messages that start and end a stage, a third of the copies
//! of each broadcast, and a ninth of the pairs of a shuffle. But each of its nodes has three times the rows.

use std::sync::Arc;

use executor::{Assignments, REPLICA_GROUPS};
use model::{
    Result,
    logical::Query,
    plan::{Fetch, Operator, Stage},
};
use planner::{Goal, Technique};

use crate::{Run, run::uses_files, stages::Planned};

/// On fewer nodes, a stage and a broadcast cost too little to give up two thirds of the cores for.
const LEAST_NODES: usize = 24;

/// Taking part in a query costs a node three milliseconds or more. For each node that is spared that, every thread of the
/// others may handle so many rows, which take about a third as long (journal 2724).
const ROWS_PER_SPARED_NODE: f64 = 100_000.0;

/// However large the cluster is, a group adds no more than about a tenth of a second to the wait.
const MOST_ROWS_PER_THREAD: f64 = 10e6;

/// A group also has a third of the links. Each takes 30 ms for so many bytes at a gigabit a second.
const MOST_SHUFFLED_BYTES: f64 = 4e6;

/// Each query that this node coordinates within a group holds a clone of that group's number.
pub(crate) struct GroupsInUse([Arc<u8>; REPLICA_GROUPS]);

impl Default for GroupsInUse {
    fn default() -> Self {
        Self(std::array::from_fn(|group| Arc::new(group as u8)))
    }
}

impl Run {
    /// A plan that leaves most nodes out, if the query has few enough rows for that.
    pub(crate) fn plan_for_few_nodes(&self, query: &Query, goal: &Goal, all: &Assignments) -> Result<Option<Planned>> {
        let nodes = all.widest.owners().len();
        let is_allowed = !self.scope.settings.without.has(Technique::ReplicaGroups);
        // An attempt that has failed may need all the room that there is.
        if nodes < LEAST_NODES || !is_allowed || !matches!(goal, Goal::Answer) || !self.approach.uses_groups {
            return Ok(None);
        }
        let granted = self.ticket.group().and_then(|group| self.scope.node.groups_in_use.0.get(usize::from(group)));
        let group = granted.cloned().unwrap_or_else(|| self.least_busy_group(all));
        let assignment = self.assign(goal, all, Some(*group))?;
        let spared_nodes = nodes.saturating_sub(assignment.owners().len()) as f64;
        let owners = all.name(&assignment, Some(*group))?;
        let mut planned = self.plan_on(query, goal, assignment, owners)?;
        // A point plan is right under any assignment, and its light fetches choose few replicas by themselves.
        let fetches = planned.first_stage.as_ref().map(fetches_in).unwrap_or_default();
        let is_point_plan = !fetches.is_empty();
        if is_point_plan && fetches.iter().all(|fetch| fetch.is_light) {
            return Ok(Some(planned));
        }
        let most_rows =
            (ROWS_PER_SPARED_NODE * spared_nodes).min(MOST_ROWS_PER_THREAD) * self.scope.node.workers as f64;
        let would_spill = planned.planner.needs().memory_bytes > self.account.share_bytes() as f64;
        if planned.planner.rows_per_node() > most_rows
            || would_spill
            || planned.planner.shuffled_bytes_per_node() > MOST_SHUFFLED_BYTES
            || planned.first_stage.as_ref().is_some_and(uses_files)
        {
            return Ok(is_point_plan.then_some(planned));
        }
        planned.planner.note(Technique::ReplicaGroups);
        (planned.group, planned.share_of_nodes) = (Some(group), 1.0 - spared_nodes / nodes as f64);
        Ok(Some(planned))
    }

    /// Of equally busy groups it takes this node's own. Then a lone client always finds warm caches, and clients of
    /// different nodes use different groups. A heavy query is then moved by the leader, which sees those of all nodes.
    fn least_busy_group(&self, all: &Assignments) -> Arc<u8> {
        let me = self.scope.node.catalog.me();
        let is_own = |group: u8| all.within(Some(group)).is_ok_and(|it| it.owners().binary_search(&me).is_ok());
        let groups = self.scope.node.groups_in_use.0.iter();
        groups.min_by_key(|group| (Arc::strong_count(group), !is_own(***group))).expect("there are groups").clone()
    }
}

fn fetches_in(stage: &Stage) -> Vec<&Fetch> {
    let operators = stage.operators().into_iter();
    operators.filter_map(|plan| if let Operator::Fetch(fetch) = &plan.operator { Some(fetch) } else { None }).collect()
}
