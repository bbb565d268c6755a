//! The planner's loop: plan, hold what must be measured, learn, and plan the rest again.

mod dropped;
mod enough;
mod for_steps;
pub mod held;
pub mod learned;
mod needs;
mod projection;
mod recursion;
pub mod sample;
mod starts;
pub mod stops;
pub mod turns;

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Assignment, Column, Error, ExchangeId, Expr, HeldId, NodeId, Result, SortKey, Table, Type,
    logical::{Logical, Names, Query, Source},
    plan::{Exchange, Job, Join, Measurement, Nodes, Operator, Plan, Profile, Sink, Stage},
};

use self::{
    held::{Knowledge, Pending},
    learned::Learned,
    recursion::Parts,
    sample::Sample,
    stops::Stop,
};
use crate::{
    Context, Forecast, Goal, JoinStrategy, Outline, Technique, Techniques,
    costing::common::CommonValues,
    derived::choose::{self, Reuse},
    prepare::{
        barriers,
        conditions::any,
        failing::{EarlyFilters, may_restart, pin_overflows},
        tree::{LogicalNode, Lowering},
    },
    report::{
        explain::{self, Explainer},
        outline,
    },
    search::{
        Search, Spare,
        candidate::{Candidate, Choices, Origin, Step},
        readers::ReaderKeys,
    },
    technique::{
        once::{self, Twin},
        point::{self, Point},
        ranges::RangeColumns,
    },
    validate::Validator,
};

/// Passing over a row in a scan, as against handling it in an operator.
pub const SCANNED_ROW: f64 = 0.25;

/// Plans one attempt at a query, a stage at a time.
pub struct Planner {
    /// Those that nothing reads are left out.
    shared: Vec<Option<LogicalNode>>,
    root: LogicalNode,
    output: Vec<Column>,
    order: Vec<SortKey>,
    names: Names,
    spare: Spare,
    twins: Vec<Twin>,
    /// Those that were applied before the search.
    techniques: Techniques,
    /// Whether a point plan is taken whatever its estimates.
    insists_on_point: bool,
    moves_overflow: bool,
    moves_growth: bool,
    goal: Goal,
    pub(crate) context: Context,
    knowledge: Knowledge,
    validator: Validator,
    exchanges: u16,
    rounds: Vec<Round>,
    /// Of a recursive query. All other fields are then about its current part.
    parts: Option<Box<Parts>>,
    pub(crate) reuse: Reuse,
}

/// One turn of the loop.
pub struct Round {
    /// The plan for all that was left of the query.
    pub plan: Arc<Candidate>,
    /// The parts of it that the stage held.
    pub holds: Vec<Pending>,
    pub samples: Vec<Sample>,
    pub measurements: Vec<Measurement>,
    pub profile: Profile,
    /// If it was stopped, it has measured nothing, and the next round plans all of its work again.
    pub stop: Option<Stop>,
}

impl Round {
    /// Whether the stage runs all of the plan.
    pub fn is_last(&self) -> bool {
        self.holds.is_empty() && self.samples.is_empty()
    }

    /// Whether no stage follows it.
    pub fn ends_query(&self) -> bool {
        self.is_last() && self.stop.is_none()
    }
}

impl Planner {
    pub fn new(mut query: Query, goal: Goal, mut context: Context) -> Result<Self> {
        let has_marks = context.cluster_version >= model::ClusterVersion::V6;
        if has_marks && !context.settings.uses(Technique::EarlyFilters) {
            query.shared.iter_mut().chain([&mut query.root]).for_each(pin_overflows);
        }
        if !has_marks || may_restart(&query, &context) {
            barriers::remove(&mut query);
        } else if query.has_barrier() {
            // A derived table would be matched across it.
            context.derived.clear();
        }
        if !query.recursions.is_empty() {
            return Parts::first_planner(query, goal, Context { derived: vec![], ..context });
        }
        choose::cheapest(query, goal, context)
    }

    pub(crate) fn as_written(query: Query, goal: Goal, mut context: Context) -> Result<Self> {
        let insists_on_point = context.settings.join_strategy == JoinStrategy::Lookup;
        if insists_on_point {
            context.settings.join_strategy = JoinStrategy::Auto;
        }
        let scale = context.settings.size_scale;
        for stats in context.stats.values_mut().filter(|_| scale != 1.0).map(Arc::make_mut) {
            stats.rows = (stats.rows as f64 * scale) as u64;
            stats.columns.iter_mut().for_each(|column| column.distinct *= scale);
        }
        let mut early = EarlyFilters::new(&query, &context);
        let Query { mut shared, root, output, order, mut names, .. } = query;
        let validator = Validator::new(&context, &goal, shared.iter().chain([&root]).flat_map(tables));
        let mut lowering = Lowering {
            names: &mut names,
            stats: &context.stats,
            settings: context.settings,
            owners: context.assignment.owners().len() as f64,
            shared: Default::default(),
            counted_shared: Default::default(),
            numbered: 0,
            threshold: None,
            may_try: context.settings.is_free() && context.settings.uses(Technique::Thresholds),
        };
        let wanted: Vec<_> = output.iter().copied().chain(order.iter().map(|key| key.column)).collect();
        let mut root = early.normalize(root);
        lowering.share_equal_aggregations(&mut root, &mut shared);
        lowering.drop_repeats(&mut root, &wanted, true);
        lowering.share_stars(&mut root, &mut shared, &context);
        lowering.split_alternatives(&mut root, context.memory_bytes as f64);
        let root = lowering.lower(root, &wanted);
        let mut techniques = Techniques::default();
        let lower = |(index, mut logical)| {
            let readers = lowering.shared.remove(&index)?;
            let condition = any(readers.filters.into_iter().unique().collect());
            if condition != Expr::TRUE && context.settings.uses(Technique::SharedFilters) {
                techniques = techniques.with(Technique::SharedFilters);
                logical = Logical::Filter { input: Box::new(logical), condition };
            }
            let mut logical = early.normalize(logical);
            lowering.drop_repeats(&mut logical, &readers.columns, lowering.counted_shared.contains(&index));
            lowering.split_alternatives(&mut logical, context.memory_bytes as f64);
            Some(lowering.lower(logical, &readers.columns))
        };
        let mut shared: Vec<_> = shared.into_iter().enumerate().rev().map(lower).collect();
        shared.reverse();
        if early.is_used {
            techniques = techniques.with(Technique::EarlyFilters);
        }
        let scans = shared.iter().flatten().chain([&root]).flat_map(LogicalNode::scans).collect_vec();
        let mut knowledge = Knowledge::new(CommonValues::new(scale));
        if !shared.is_empty() {
            knowledge.reader_keys = ReaderKeys::of(shared.iter().flatten().chain([&root]));
        }
        for scan in &scans {
            let Source::Table(table) = &scan.source else { continue };
            for &(position, column) in &scan.columns {
                if let Some(stats) = context.stats.get(&table.id).and_then(|it| it.columns.get(position)) {
                    knowledge.common.note(column, stats);
                }
            }
        }
        let twins = if context.settings.is_free() { once::twins(scans) } else { vec![] };
        let [buckets, stamps] = ["key bucket", "node"].map(|name| [(); 2].map(|()| names.column(name, Type::BigInt)));
        let ranges = RangeColumns::new(&mut names);
        Ok(Self {
            shared,
            root,
            output,
            order,
            names,
            spare: Spare { buckets, stamps, ranges },
            twins,
            techniques,
            insists_on_point,
            moves_overflow: early.moves_overflow && context.settings.uses(Technique::EarlyFilters),
            moves_growth: early.moves_growth,
            goal,
            context,
            knowledge,
            validator,
            exchanges: 0,
            rounds: vec![],
            parts: None,
            reuse: Reuse::default(),
        })
    }

    /// The next stage to run, validated, or `None` once the stage with the answer or the write has been given out.
    pub fn next_stage(&mut self) -> Result<Option<Stage>> {
        self.turn_to_next_part()?;
        if self.rounds.last().is_some_and(Round::ends_query) {
            return Ok(None);
        }
        let plan = self.reuse.searched.take().unwrap_or_else(|| self.search());
        let mut holds = self.knowledge.next_holds(&plan, &self.context);
        let is_free = |pending: &Pending| !pending.candidate.any(&Candidate::is_exchange);
        let samples = match self.context.settings.adaptive && self.context.settings.uses(Technique::Sampling) {
            true => self.knowledge.next_samples(&plan, holds.iter().any(is_free), &self.context),
            false => vec![],
        };
        holds.retain(|it| is_free(it) || !samples.iter().any(|sample| sample.bears_on(&it.candidate)));
        let mut jobs: Vec<_> = holds.iter().map(|it| self.job(&it.candidate, Sink::Hold(it.hold.clone()))).collect();
        jobs.extend(samples.iter().map(|sample| self.sample_job(sample)));
        if jobs.is_empty() {
            if self.has_parts_left() {
                return Err(Error::internal("a part of a recursive query would be its answer"));
            }
            let sink = match &self.goal {
                Goal::Answer => Sink::Answer,
                Goal::Write(_) => Sink::Write,
                Goal::Export(export) => Sink::Files(export.clone()),
            };
            jobs.push(self.job(&plan, sink));
        }
        model::interrupt::limit_depth(|| jobs.iter().any(|job| job.plan.depth() > model::plan::Plan::MAX_DEPTH));
        let stage = Stage { jobs };
        self.validator.check(&stage)?;
        self.rounds.push(Round { plan, holds, samples, measurements: vec![], profile: Profile::default(), stop: None });
        Ok(Some(stage))
    }

    /// About how many rows one node will handle, by the plan of the stage last given out and of all that follows it.
    pub fn rows_per_node(&self) -> f64 {
        if self.has_parts_left() {
            return f64::INFINITY;
        }
        if let Some(round) = self.rounds.last().filter(|round| round.plan.any(&Candidate::is_fetch)) {
            return Point::new(&self.context).rows_per_node(&round.plan);
        }
        let mut rows = 0.0;
        let mut add = |candidate: &Candidate| {
            rows += candidate.rows() / candidate.nodes();
            if let Step::Source(operator, _) = &candidate.step
                && let Operator::Scan(scan) = &**operator
                && let Some(all) = self.context.rows_in(&scan.source)
            {
                rows += SCANNED_ROW * all * scan.share_read(&self.context.assignment) / candidate.nodes();
            }
        };
        if let Some(round) = self.rounds.last() {
            round.plan.walk(&mut add);
        }
        rows
    }

    /// Reports on the stage last given out, with one measurement for each of its held results.
    pub fn ran(&mut self, mut measurements: Vec<Measurement>, profile: Profile) {
        let scaled = |count: u64| (count as f64 * self.context.settings.size_scale) as u64;
        let round = self.rounds.last_mut().expect("a stage has been given out");
        self.parts.iter_mut().for_each(|parts| parts.note(&round.holds, &measurements));
        for it in &mut measurements {
            // This is the one place where a measurement decides an answer.
            let origin = round.holds.iter().find(|pending| pending.hold.id == it.id).map(|it| it.checkpoint.origin);
            it.complete &= !matches!(origin, Some(Origin::Trial { rows, .. }) if it.rows < rows);
            self.knowledge.true_rows.extend(origin.map(|origin| (origin, it.rows)));
            (it.rows, it.wire_bytes) = (scaled(it.rows), scaled(it.wire_bytes));
        }
        let of = |id| measurements.iter().find(|it| it.id == id).expect("every hold is measured");
        for pending in &round.holds {
            self.knowledge.learn(pending, of(pending.hold.id), &explain::tables(&pending.candidate));
        }
        round.samples.iter().for_each(|sample| self.knowledge.learn_sample(sample, of(sample.hold.id)));
        let Knowledge { order, last_order, .. } = &mut self.knowledge;
        (*order, *last_order) = Default::default();
        round.plan.walk(&mut |it| last_order.extend(if let Step::Join(_, _, sides) = it.step { sides } else { None }));
        if round.holds.iter().all(|it| it.is_confirmed_by(of(it.hold.id)))
            && round.samples.iter().all(|it| it.refuted_by(of(it.hold.id)).is_none())
        {
            order.clone_from(last_order);
        }
        (round.measurements, round.profile) = (measurements, profile);
    }

    pub fn writes(&self) -> bool {
        matches!(self.goal, Goal::Write(_))
    }

    /// Lets EXPLAIN name a technique that the caller has applied.
    pub fn note(&mut self, technique: Technique) {
        self.techniques = self.techniques.with(technique);
    }

    /// Whether `error` is an overflow that its plans so far may have met in a row that a join would yet drop.
    pub fn may_be_early_overflow(&self, error: &model::Error) -> bool {
        let moves_its_cause = match error.state {
            model::SqlState::NUMERIC_OUT_OF_RANGE | model::SqlState::DATETIME_OVERFLOW => self.moves_overflow,
            model::SqlState::PROGRAM_LIMIT_EXCEEDED => self.moves_growth,
            _ => return false,
        };
        moves_its_cause || self.rounds.iter().any(|round| round.plan.any(&|it| it.summarized.is_some()))
    }

    /// Held results that no stage from now on will read.
    pub fn superseded(&self) -> Vec<HeldId> {
        let retired = self.parts.iter().flat_map(|parts| parts.retired.clone());
        retired.chain(self.knowledge.superseded()).collect()
    }

    /// Before any stage has run, the plan on estimates. After the last, what happened.
    pub fn explain(&self, node_name: &dyn Fn(NodeId) -> String) -> Vec<String> {
        let explainer = Explainer::new(&self.names, &self.context, node_name, self.techniques);
        let own =
            if self.rounds.is_empty() { explainer.expected(&self.search()) } else { explainer.analyzed(&self.rounds) };
        self.parts.iter().flat_map(|parts| parts.explain()).chain(own).chain(self.reuse.lines.clone()).collect()
    }

    /// Of the stage last given out. None if the plan is too large to keep.
    pub fn outline(&self) -> Option<Outline> {
        let explainer = Explainer::new(&self.names, &self.context, &|node| node.to_string(), self.techniques);
        let sink = if matches!(self.goal, Goal::Answer) { outline::Sink::Answer } else { outline::Sink::Write };
        Outline::new(&self.rounds, &explainer, sink)
    }

    /// On estimates alone, before any stage has run.
    pub fn forecast(&self) -> Forecast {
        Forecast::of(&self.search())
    }

    pub(crate) fn first_plan(&self) -> Option<&Candidate> {
        self.rounds.first().map(|round| &*round.plan)
    }

    fn has_parts_left(&self) -> bool {
        self.parts.as_ref().is_some_and(|parts| !parts.is_at_rest())
    }

    /// The cheapest plan for all that has not been computed yet.
    pub(crate) fn search(&self) -> Arc<Candidate> {
        match self.point_plan() {
            Some(plan) if self.insists_on_point => plan,
            Some(plan) => Point::new(&self.context).cheaper(plan, || self.ordinary_plan()),
            None => self.ordinary_plan(),
        }
    }

    fn ordinary_plan(&self) -> Arc<Candidate> {
        let plan = self.search_in(&self.context, None);
        if !once::shares_in_vain(&plan) {
            return plan;
        }
        let mut context = self.context.clone();
        context.settings.without = context.settings.without.with(Technique::BroadcastOnce);
        self.search_in(&context, None)
    }

    fn point_plan(&self) -> Option<Arc<Candidate>> {
        let Context { settings, replicated_from, assignment, .. } = &self.context;
        let is_allowed = settings.is_free() && settings.uses(Technique::PointLookups) && !settings.keeps_join_order;
        let may_end_here = match self.goal {
            Goal::Answer => true,
            Goal::Write(_) => self.context.may_inline,
            Goal::Export(_) => false,
        };
        let is_possible = may_end_here
            && self.rounds.is_empty()
            && self.shared.iter().all(Option::is_none)
            && replicated_from.is_none()
            && !assignment.shards().is_empty();
        let is_likely = || self.root.scans().iter().any(|scan| scan.estimate.rows <= point::MOST_ROWS);
        (is_allowed && is_possible && (self.insists_on_point || is_likely())).then_some(())?;
        let point = Point::new(&self.context);
        let plan = self.search_in(&Point::imagined(&self.context), Some(point));
        (point::is_legal(&plan) && (self.insists_on_point || point.is_small(&plan, &self.context))).then_some(plan)
    }

    fn search_in(&self, context: &Context, point: Option<Point>) -> Arc<Candidate> {
        let owners = context.assignment.owners().into();
        let mut search = Search {
            context,
            owners,
            knowledge: &self.knowledge,
            spare: self.spare,
            point,
            twins: &self.twins,
            passes: 0.into(),
            shared: vec![],
        };
        for (index, node) in self.shared.iter().enumerate() {
            let plan = node.as_ref().map(|node| search.plan_shared(index, node));
            search.shared.push(plan);
        }
        let finish = |plan| match &self.goal {
            Goal::Answer => search.answer(plan, &self.output, &self.order),
            Goal::Export(export) if export.is_one_file || !self.order.is_empty() => {
                search.answer(plan, &self.output, &self.order)
            }
            Goal::Export(_) => search.pinned(plan).project(&self.output, vec![]),
            Goal::Write(_) if point.is_some() => search.answer(plan, &self.output, &[]),
            Goal::Write(table) => search.write(plan, &self.output, table),
        };
        search.plan(&self.root, &Learned::default()).iter().map(finish).collect::<Choices>().best().clone()
    }

    fn job(&mut self, candidate: &Candidate, sink: Sink) -> Job {
        let nodes = match candidate.technique {
            Some(Technique::BroadcastOnce) => {
                let all = self.context.assignment.owners().iter().copied().merge([self.context.coordinator]);
                listed(&all.dedup().collect_vec(), &self.context.assignment)
            }
            _ if candidate.any(&Candidate::is_fetch) => Nodes::Listed(vec![self.context.coordinator]),
            _ => self.nodes_of(candidate),
        };
        Job { plan: self.emit(candidate, &nodes), nodes, sink }
    }

    fn sample_job(&mut self, sample: &Sample) -> Job {
        let nodes = Nodes::Listed(crate::search::prune::owners(&sample.shards));
        let mut plan = self.emit(&sample.candidate, &nodes);
        let mut lowest = &mut plan;
        while !lowest.inputs.is_empty() {
            lowest = &mut lowest.inputs[0];
        }
        if let Operator::Scan(scan) = &mut lowest.operator {
            scan.splits = Some(sample.shards.iter().map(|it| it.0.into()).collect());
        }
        Job { plan, nodes, sink: Sink::Hold(sample.hold.clone()) }
    }

    /// The plan of a candidate without checkpoints, in a fragment that runs on `nodes`.
    fn emit(&mut self, candidate: &Candidate, nodes: &Nodes) -> Plan {
        let mut below = nodes.clone();
        let operator = match &candidate.step {
            Step::Source(operator, _) | Step::Local(operator) => Operator::clone(operator),
            Step::Join(join, build, _) => Operator::Join(Join { build: *build, ..Join::clone(join) }),
            Step::Exchange(..) if candidate.is_fetch() => {
                self.exchanges += 1;
                let (id, shards) = (ExchangeId(self.exchanges), self.context.assignment.shards().len());
                Point::new(&self.context).operator(id, &candidate.inputs[0], shards)
            }
            Step::Exchange(route, exceptions, _) => {
                below = self.nodes_of(&candidate.inputs[0]);
                self.exchanges += 1;
                let (id, route, exceptions) = (ExchangeId(self.exchanges), route.clone(), exceptions.clone());
                Operator::Exchange(Exchange { id, route, exceptions, senders: below.clone(), receivers: nodes.clone() })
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

pub fn tables(logical: &Logical) -> Vec<&Arc<Table>> {
    match logical {
        Logical::Scan { source: Source::Table(table) | Source::Changes(table, _), .. } => vec![table],
        _ => logical.inputs().into_iter().flat_map(tables).collect(),
    }
}

fn listed(nodes: &[NodeId], assignment: &Assignment) -> Nodes {
    if nodes == assignment.owners() { Nodes::Owners } else { Nodes::Listed(nodes.to_vec()) }
}
