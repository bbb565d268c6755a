//! A long statement is a series of short ones: each of its stages is cut into *steps*, whose results are kept.
//!
//! A step runs on all owners or on the coordinator, and names no other node. So it can run again on whichever nodes are
//! left after a failure. A step whose inputs are all divided into shards runs in *waves*, a few shards at a time.
//!
//! `tree` makes a stage independent of its nodes, and `cut` chooses where to cut it. The validator proves each step, and
//! that its waves add up to it (`validate/steps.rs`).

mod cut;
mod tree;

use std::collections::BTreeMap;

use model::{
    Assignment, ClusterVersion, HeldId, Result, SplitId,
    kept::Kept,
    plan::{Hold, Nodes, Operator, Plan, Sink, Source, Stage},
};

pub(crate) use self::{cut::WRITTEN_ROW, tree::Size};
use crate::Planner;

/// Encoding a row, sending it, and writing it to two disks, as against handling it in an operator (journal/bugs/4254).
const COPIED_ROW: f64 = 16.0;
const HELD_PER_MOVED_ROW: f64 = 3.0;

/// Whether statements keep their finished work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keeping {
    /// Those that are expected to be long, or have lost much to a failure.
    Auto,
    /// All that can, in the smallest steps and waves. It only costs time, so it is off. Turn it on to test that they change
    /// no answer, as the fuzzer does (journal 2820).
    Always,
    Never,
}

/// Cuts the stages of one statement.
pub struct Cutter {
    /// The least work that is worth a step or a wave of its own, in rows on one node.
    step_rows: f64,
    /// The most that one result may be expected to take of a node's disk.
    room_bytes: f64,
    /// What stands for each result that the planner takes for held.
    held: BTreeMap<HeldId, Held>,
    results: u32,
}

#[derive(Clone)]
struct Held {
    kept: Kept,
    /// Where the planner takes its rows to be. None if it takes them to be on every node.
    expected: Option<model::kept::Place>,
}

#[derive(Debug)]
pub struct Step {
    pub plan: Plan,
    pub nodes: Nodes,
    pub end: End,
    /// One for each operator of `plan`, in the order of `Plan::walk`.
    pub origins: Vec<Origin>,
    /// The operator of the stage that pays for keeping its rows.
    pub payer: usize,
    /// The rows that one node is expected to handle.
    pub rows: f64,
    pub waves: Option<Waves>,
}

#[derive(Debug)]
pub enum End {
    /// With the hold that it stands for, if any.
    Keep(Kept, Option<Hold>),
    /// The plan reads a result that is held on the nodes of the present attempt, and so cannot run in another.
    Adopt(Kept),
    /// The plan scans the result that was kept for this hold, in case the planner wants more of it than its size.
    Measure(Hold),
    /// The stage's own.
    Sink(Sink),
}

/// What an operator of a step is in the stage.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// A position in `Stage::operators`. That one is charged what this one costs.
    pub operator: usize,
    /// Whether it delivers the same rows as that one.
    pub is_counted: bool,
    /// Whether it delivers all of them in every wave.
    pub is_repeated: bool,
}

#[derive(Debug)]
pub struct Waves {
    /// The waves divide its splits among them.
    pub source: Source,
    /// The part of the step's `rows` that every wave handles again, as for the table of a broadcast join.
    pub repeated_rows: f64,
}

impl Planner {
    /// About how many rows one node will handle from the stage last given out to the end, if that work can be kept.
    pub fn keepable_rows(&self, stage: &Stage) -> Option<f64> {
        let context = &self.context;
        let runs_only_here = |plan: &&Plan| matches!(plan.operator, Operator::Input | Operator::Fetch(_));
        let can_keep = context.cluster_version >= ClusterVersion::V7
            && context.replicated_from.is_none()
            && !context.assignment.shards().is_empty()
            && !stage.operators().iter().any(runs_only_here);
        self.rows_to_the_end().filter(|_| can_keep)
    }

    /// Every held result of a long statement is copied to a second node. This says whether a query would then move many times
    /// the rows that it otherwise does, and spend more on that than on doing all of its `rows` again.
    pub fn is_dear_to_keep(&self, rows: f64) -> bool {
        let (held, moved) = self.rows_held_and_moved();
        !self.writes() && held > HELD_PER_MOVED_ROW * moved && COPIED_ROW * held > rows
    }
}

impl Cutter {
    pub fn new(step_rows: f64, room_bytes: f64) -> Self {
        Self { step_rows, room_bytes, held: BTreeMap::new(), results: 0 }
    }

    /// The steps of the stage that `planner` has last given out. They are proved for the nodes that it plans for.
    pub fn cut(&mut self, planner: &Planner, stage: &Stage) -> Result<Vec<Step>> {
        let live = planner.live_holds();
        self.held.retain(|id, _| live.contains(id));
        let mut steps = cut::steps(self, planner, stage, &live)?;
        steps.iter_mut().try_for_each(|step| step.fit(planner, &planner.context.assignment))?;
        Ok(steps)
    }

    /// The kept results that later stages may read.
    pub fn held_results(&self) -> impl Iterator<Item = u32> {
        self.held.values().map(|held| held.kept.id)
    }
}

impl Step {
    /// Makes it ready to run on these owners, and proves that it is right there.
    pub fn fit(&mut self, planner: &Planner, assignment: &std::sync::Arc<Assignment>) -> Result<()> {
        let owners = assignment.owners();
        each_operator(&mut self.plan, &mut |operator| {
            if let Operator::Ranges(ranges) = operator
                && !ranges.nodes.iter().all(|node| owners.binary_search(node).is_ok())
            {
                ranges.nodes = owners[..ranges.nodes.len().min(owners.len())].to_vec();
            }
        });
        planner.validator().check_step(self, assignment)
    }

    /// The kept results that it reads.
    pub fn reads(&self) -> Vec<u32> {
        let mut ids = Vec::new();
        self.plan.walk(&mut |plan| {
            if let Operator::Scan(scan) = &plan.operator
                && let Source::Kept(kept) = &scan.source
            {
                ids.push(kept.id);
            }
        });
        ids
    }

    /// The plan for one run. With a `wave`, the scans that are not repeated read only those splits.
    pub fn plan_for(&self, wave: Option<&[SplitId]>, fill_in: &mut dyn FnMut(&mut Kept)) -> Plan {
        let (mut plan, mut origins) = (self.plan.clone(), self.origins.iter());
        each_operator(&mut plan, &mut |operator| {
            let is_repeated = origins.next().is_none_or(|origin| origin.is_repeated);
            let Operator::Scan(scan) = operator else { return };
            if let Source::Kept(kept) = &mut scan.source {
                fill_in(kept);
            }
            if let Some(wave) = wave.filter(|_| !is_repeated) {
                let is_read = |split: &SplitId| scan.splits.as_ref().is_none_or(|only| only.contains(split));
                scan.splits = Some(wave.iter().copied().filter(is_read).collect());
            }
        });
        plan
    }
}

/// In the order of `Plan::walk`.
fn each_operator(plan: &mut Plan, visit: &mut impl FnMut(&mut Operator)) {
    visit(&mut plan.operator);
    plan.inputs.iter_mut().for_each(|input| each_operator(input, visit));
}
