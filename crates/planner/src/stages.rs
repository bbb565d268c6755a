//! The planner's loop: plan, hold what must be measured, learn, and plan the rest again.

use std::sync::Arc;

use model::{
    Assignment, Column, ExchangeId, NodeId, Result, SortKey, Type,
    logical::{Names, Query},
    plan::{Exchange, Job, Join, Measurement, Nodes, Operator, Plan, Profile, Sink, Stage},
};

use crate::{
    Context, Goal,
    candidate::{Candidate, Choices, Step},
    explain::{self, Explainer},
    held::{Knowledge, Pending},
    normalize::normalize,
    search::Search,
    tree::{Lowering, Node},
    validate::Validator,
};

/// Passing over a row in a scan, as against handling it in an operator.
const SCANNED_ROW: f64 = 0.25;

/// Plans one attempt at a query, a stage at a time.
pub struct Planner {
    /// Those that nothing reads are left out.
    shared: Vec<Option<Node>>,
    root: Node,
    output: Vec<Column>,
    order: Vec<SortKey>,
    names: Names,
    buckets: [Column; 2],
    goal: Goal,
    context: Context,
    knowledge: Knowledge,
    validator: Validator,
    exchanges: u16,
    rounds: Vec<Round>,
}

/// One turn of the loop.
pub struct Round {
    /// The plan for all that was left of the query.
    pub plan: Arc<Candidate>,
    /// The parts of it that the stage held. With none, the stage ran all of it.
    pub holds: Vec<Pending>,
    pub measurements: Vec<Measurement>,
    pub profile: Profile,
}

impl Planner {
    pub fn new(query: Query, goal: Goal, context: Context) -> Result<Self> {
        let Query { shared, root, output, order, mut names } = query;
        let mut lowering = Lowering {
            names: &mut names,
            stats: &context.stats,
            estimate_scale: context.settings.estimate_scale,
            shared: Default::default(),
            graphs: 0,
        };
        let wanted: Vec<_> = output.iter().copied().chain(order.iter().map(|key| key.column)).collect();
        let root = lowering.lower(normalize(root), &wanted);
        let lower = |(index, logical)| {
            let wanted = lowering.shared.remove(&index)?;
            Some(lowering.lower(normalize(logical), &wanted))
        };
        let mut shared: Vec<_> = shared.into_iter().enumerate().rev().map(lower).collect();
        shared.reverse();
        let validator = Validator::new(&context, &goal, shared.iter().flatten().chain([&root]).flat_map(Node::tables));
        let buckets = [(); 2].map(|()| names.column("key bucket", Type::BigInt));
        let (knowledge, rounds) = (Knowledge::default(), vec![]);
        Ok(Self {
            shared,
            root,
            output,
            order,
            names,
            buckets,
            goal,
            context,
            knowledge,
            validator,
            exchanges: 0,
            rounds,
        })
    }

    /// The next stage to run, validated, or `None` once the stage with the answer or the write has been given out.
    pub fn next_stage(&mut self) -> Result<Option<Stage>> {
        if self.rounds.last().is_some_and(|round| round.holds.is_empty()) {
            return Ok(None);
        }
        let plan = self.search();
        let holds = self.knowledge.next_holds(&plan, &self.context);
        let mut jobs: Vec<_> = holds.iter().map(|it| self.job(&it.candidate, Sink::Hold(it.hold.clone()))).collect();
        if jobs.is_empty() {
            jobs.push(self.job(&plan, if matches!(self.goal, Goal::Answer) { Sink::Answer } else { Sink::Write }));
        }
        let stage = Stage { jobs };
        self.validator.check(&stage)?;
        self.rounds.push(Round { plan, holds, measurements: vec![], profile: Profile::default() });
        Ok(Some(stage))
    }

    /// About how many rows one node will handle, by the plan of the stage last given out and of all that follows it.
    pub fn rows_per_node(&self) -> f64 {
        let mut rows = 0.0;
        let mut add = |candidate: &Candidate| {
            rows += candidate.rows() / candidate.nodes();
            if let Step::Source(operator, _) = &candidate.step
                && let Operator::Scan(scan) = &**operator
                && let Some(stats) = self.context.stats.get(&scan.table)
            {
                let all = self.context.assignment.shards().len();
                let read = scan.shards.as_ref().map_or(all, Vec::len) as f64 / all as f64;
                rows += SCANNED_ROW * stats.rows as f64 * read / candidate.nodes();
            }
        };
        if let Some(round) = self.rounds.last() {
            round.plan.walk(&mut add);
        }
        rows
    }

    /// Reports on the stage last given out, with one measurement for each of its held results.
    pub fn ran(&mut self, measurements: Vec<Measurement>, profile: Profile) {
        let round = self.rounds.last_mut().expect("a stage has been given out");
        for pending in &round.holds {
            let measurement = measurements.iter().find(|it| it.id == pending.hold.id).expect("every hold is measured");
            self.knowledge.learn(pending, measurement, &explain::tables(&pending.candidate));
        }
        (round.measurements, round.profile) = (measurements, profile);
    }

    /// Before any stage has run, the plan on estimates. After the last, what happened.
    pub fn explain(&self) -> Result<Vec<String>> {
        let explainer = Explainer::new(&self.names, &self.context);
        Ok(if self.rounds.is_empty() { explainer.expected(&self.search()) } else { explainer.analyzed(&self.rounds) })
    }

    /// The cheapest plan for all that has not been computed yet.
    fn search(&self) -> Arc<Candidate> {
        let owners = self.context.assignment.owners().into();
        let mut search = Search {
            context: &self.context,
            owners,
            knowledge: &self.knowledge,
            buckets: self.buckets,
            shared: vec![],
        };
        for (index, node) in self.shared.iter().enumerate() {
            let plan = node.as_ref().map(|node| search.plan_shared(index, node));
            search.shared.push(plan);
        }
        let finish = |plan| match &self.goal {
            Goal::Answer => search.answer(plan, &self.output, &self.order),
            Goal::Write(table) => search.write(plan, &self.output, table),
        };
        search.plan(&self.root, &[]).iter().map(finish).collect::<Choices>().best().clone()
    }

    fn job(&mut self, candidate: &Candidate, sink: Sink) -> Job {
        let nodes = self.nodes_of(candidate);
        Job { plan: self.emit(candidate, &nodes), nodes, sink }
    }

    /// The plan of a candidate without checkpoints, in a fragment that runs on `nodes`.
    fn emit(&mut self, candidate: &Candidate, nodes: &Nodes) -> Plan {
        let mut below = nodes.clone();
        let operator = match &candidate.step {
            Step::Source(operator, _) | Step::Local(operator) => Operator::clone(operator),
            Step::Join(join, build) => Operator::Join(Join { build: *build, ..Join::clone(join) }),
            Step::Exchange(route, _) => {
                below = self.nodes_of(&candidate.inputs[0]);
                self.exchanges += 1;
                let (id, route) = (ExchangeId(self.exchanges), route.clone());
                Operator::Exchange(Exchange { id, route, senders: below.clone(), receivers: nodes.clone() })
            }
            Step::Checkpoint(_) => unreachable!("what is below a checkpoint runs in an earlier stage"),
        };
        let inputs = candidate.inputs.iter().map(|input| self.emit(input, &below)).collect();
        Plan { operator, inputs, columns: candidate.estimate.delivered() }
    }

    fn nodes_of(&self, candidate: &Candidate) -> Nodes {
        match candidate.partitioning.nodes() {
            // A replicated result that leaves its fragment must count once.
            [] => Nodes::Listed(vec![self.context.coordinator]),
            nodes => listed(nodes, &self.context.assignment),
        }
    }
}

fn listed(nodes: &[NodeId], assignment: &Assignment) -> Nodes {
    if nodes == assignment.owners() { Nodes::Owners } else { Nodes::Listed(nodes.to_vec()) }
}
