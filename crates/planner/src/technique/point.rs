//! Point plans, `point_lookups` in `shardline.without`: a query that touches few rows runs on the coordinator alone.
//!
//! The plan starts from the relation whose filter leaves least, and builds each join on the rows that it has so far. The
//! join's keys then choose the shards of the next relation, and are looked up there. All of it is one stage, in which rows
//! move only by `Operator::Fetch`. If a fetch finds too much, the coordinator runs the query again without this technique.
//! A write can have such a plan too, as long as its rows are inlined: they must come to the coordinator for that anyway.
//!
//! It is the ordinary search with fewer choices, on an imagined cluster in which each shard is a node of its own. So a plan
//! never relies on two shards being together, and any replica can run any of them. Its gathers are the fetches.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Column, Comparison, ExchangeId, Expr, Function, NodeId, SplitId,
    logical::JoinKind,
    plan::{Fetch, Operator, Scan, Side, Source},
};

use crate::{
    Context, Settings, Technique,
    costing::{
        cost,
        estimate::{Estimate, drawn},
    },
    prepare::{
        conditions::restriction,
        graph::{Graph, members},
    },
    search::{
        Search,
        candidate::{Candidate, Choices, Step},
        joins::Group,
        partitioning::{Partitioning, may_reduce, opposite},
        strategy::Pair,
    },
};

/// The coordinator of the imagined cluster, which is no shard.
const COORDINATOR: NodeId = NodeId(u32::MAX);

/// Prices, in bytes on the wire, with a microsecond of CPU as two: a call with its plan, opening a shard, a row that
/// passes an operator, a value that is looked up, one that is scanned, and a key that is sent.
const CALL: f64 = 1000.0;
const SHARD: f64 = 10.0;
const ROW: f64 = 0.02;
const LOOKED_UP_VALUE: f64 = 0.2;
const SCANNED_VALUE: f64 = 0.002;
const KEY: f64 = 3.0;

/// The share of lookups that find no index yet, and scan.
const UNINDEXED_SHARE: f64 = 0.05;

/// A condition on text costs this many times as much as one on a number.
const TEXT_VALUES: f64 = 20.0;

/// A fetch whose input costs more than both of these has every owner and every worker share the work.
const LIGHT: f64 = 10_000.0;
const LIGHT_PER_OWNER: f64 = 600.0;

/// More nodes than this are better reached through a stage's tree.
const MOST_CALLS: f64 = 64.0;

/// The stages of another plan take about this much for each node of the cluster, before they carry any row.
const UNRIVALLED_BYTES_PER_OWNER: f64 = 1e3;

/// A point plan may move this much for each node, and this much in all, since it passes through one link and one worker.
const BYTES_PER_OWNER: f64 = 8e3;
const MOST_BYTES: f64 = 256e3;

/// A smaller cluster has the allowances of one with this many nodes.
const FEWEST_OWNERS: f64 = 4.0;

/// A fetch gives up at this many times those bytes. It counts them in memory, where rows take about twice as much.
const OVERRUN: f64 = 8.0;

/// No step of a point plan is expected to deliver more rows than this.
pub const MOST_ROWS: f64 = 20_000.0;

/// Up to this many rows may look at all of their matches, though they want only the nearest.
const MOST_ROWS_WITHOUT_NEAREST: f64 = 100.0;

/// Its scans must deliver less than one in this many of their tables' rows.
const SELECTIVE_ONE_IN: f64 = 16.0;

/// The real cluster, while the search sees the imagined one.
#[derive(Clone, Copy)]
pub struct Point {
    owners: f64,
    replicas: f64,
}

/// What a join tells its probe side.
struct Wanted {
    columns: Vec<Column>,
    keys: f64,
    /// Of the probe side's rows.
    share: f64,
    /// A scan tests each part of the key by itself, so more rows pass than match.
    is_composite: bool,
}

impl Wanted {
    fn share_of(&self, scanned: &Estimate) -> f64 {
        let of_part = |&column: &Column| (self.keys / scanned.of(column).distinct).min(1.0);
        self.share.max(if self.is_composite { self.columns.iter().map(of_part).product() } else { 0.0 })
    }
}

impl Point {
    pub fn new(context: &Context) -> Self {
        Self { owners: context.assignment.owners().len() as f64, replicas: context.assignment.mean_replicas() }
    }

    pub fn imagined(context: &Context) -> Context {
        let settings = Settings { adaptive: false, without: Technique::all().collect(), ..context.settings };
        let assignment = Arc::new(context.assignment.with_a_node_for_each_shard());
        Context { assignment, coordinator: COORDINATOR, settings, ..context.clone() }
    }

    pub fn is_small(self, plan: &Candidate, context: &Context) -> bool {
        let (bytes, mut read_rows, mut stored_rows) = (expected_bytes(plan), 0.0, 0.0);
        plan.walk(&mut |it| {
            if let Step::Source(operator, _) = &it.step
                && let Operator::Scan(scan) = &**operator
            {
                read_rows += it.rows();
                stored_rows += context.rows_in(&scan.source).unwrap_or(0.0);
            }
        });
        let is_selective = read_rows * SELECTIVE_ONE_IN <= stored_rows;
        is_selective && plan.cost.is_finite() && bytes <= self.bytes() && !plan.any(&|it| it.rows() > MOST_ROWS)
    }

    /// The `ordinary` plan is looked for only if it could move much less than this point plan.
    pub fn cheaper(self, plan: Arc<Candidate>, ordinary: impl FnOnce() -> Arc<Candidate>) -> Arc<Candidate> {
        let surplus_bytes = expected_bytes(&plan) - UNRIVALLED_BYTES_PER_OWNER * self.owners.max(FEWEST_OWNERS);
        (surplus_bytes > 0.0).then(ordinary).filter(|rival| expected_bytes(rival) < surplus_bytes).unwrap_or(plan)
    }

    pub fn rows_per_node(self, plan: &Candidate) -> f64 {
        let mut moving = 0.0;
        plan.walk(&mut |it| moving += if it.is_exchange() { it.cost - it.inputs[0].cost } else { 0.0 });
        (plan.cost - moving).max(0.0) / ROW / self.owners
    }

    /// The operator for a gather of `input`, in a cluster with this many `shards`.
    pub fn operator(self, id: ExchangeId, input: &Candidate, shards: usize) -> Operator {
        let (homes, key) = (input.partitioning.nodes(), &input.partitioning.key);
        let part = |part| key.iter().filter(|it| it.part == part).map(|it| it.column).collect();
        Operator::Fetch(Fetch {
            id,
            splits: (homes.len() < shards).then(|| homes.iter().map(|home| SplitId(home.0)).collect()),
            key: (0..input.partitioning.parts()).map(part).collect(),
            most_bytes: (OVERRUN * self.bytes()) as u32,
            is_light: input.cost <= LIGHT.max(LIGHT_PER_OWNER * self.owners),
        })
    }

    fn bytes(self) -> f64 {
        (BYTES_PER_OWNER * self.owners.max(FEWEST_OWNERS)).min(MOST_BYTES)
    }
}

/// Whether it reads only tables, and moves rows by fetches and in no other way.
pub fn is_legal(plan: &Candidate) -> bool {
    let is_foreign = |it: &Candidate| match &it.step {
        Step::Exchange(..) => !it.is_fetch() || it.partitioning.only_node() != Some(COORDINATOR),
        Step::Checkpoint(_) => true,
        // The client's rows may be gone by the time that the plan is given up.
        Step::Source(operator, _) if **operator == Operator::Input => true,
        Step::Source(operator, _) if let Operator::Scan(scan) = &**operator => {
            !matches!(scan.source, Source::Table(_) | Source::Whole(_))
        }
        _ => false,
    };
    plan.any(&Candidate::is_fetch) && !plan.any(&is_foreign)
}

impl Search<'_> {
    /// The best of the orders that start from a filtered relation, and then always take the cheapest next step.
    pub fn point_joins(&self, graph: &Graph, relations: &[Group]) -> Choices {
        let may_start =
            |at: &usize| graph.relations[*at].attachment.as_ref().is_none_or(|it| it.kind == JoinKind::Semi);
        let is_filtered = |at: &usize| graph.relations[*at].node.scans().iter().all(|scan| !scan.filter.is_empty());
        let starts = (0..relations.len()).filter(may_start);
        let starts = starts.filter(|at| relations[*at].rows <= MOST_ROWS && is_filtered(at));
        let neighbours = graph.neighbours();
        let from = |start: usize| {
            let mut have = Group { choices: relations[start].choices.clone(), ..relations[start] };
            while have.set != graph.all() {
                let around = members(have.set).fold(0, |around, at| around | neighbours[at]) & !have.set;
                let pair = |next: usize| {
                    let (left, _) = graph.orient(have.set, 1 << next)?;
                    Some(match left == have.set {
                        true => (Pair::new(self, graph, &have, &relations[next], None), Side::Left),
                        false => (Pair::new(self, graph, &relations[next], &have, None), Side::Right),
                    })
                };
                let (pair, side) = members(around).filter_map(pair).min_by_key(|(pair, side)| pair.rank(*side))?;
                let set = have.set | pair.group(opposite(side)).set;
                have = Group { set, rows: pair.rows, choices: pair.point_plans(side) };
            }
            Some(have.choices)
        };
        let best = starts.filter_map(from).flat_map(|choices| choices.iter().cloned().collect_vec());
        let best: Choices = best.collect();
        if best.iter().next().is_some() { best } else { from(0).expect("the written order is legal") }
    }

    /// Gives the top step of a point plan its price.
    pub fn point_priced(&self, plan: Candidate) -> Candidate {
        self.narrowed(plan, None)
    }

    /// About how many rows have the values that the scan's most selective `=` or IN lists.
    fn listed_rows(&self, scan: &Scan) -> f64 {
        let rows = |condition: &Expr| {
            let (Source::Table(table) | Source::Whole(table)) = &scan.source else { return None };
            let list = restriction(condition).filter(|it| it.comparison == Comparison::Equal)?;
            let (stats, column) = (self.context.stats.get(table)?, list.subject.hashes_as()?);
            let distinct = stats.columns.get(scan.columns.iter().find(|it| it.1 == column)?.0)?.distinct;
            Some(stats.rows as f64 * list.values.len() as f64 / distinct.max(1.0))
        };
        let conditions = match &scan.filter {
            Expr::Call { function: Function::And, args, .. } => &args[..],
            only => std::slice::from_ref(only),
        };
        conditions.iter().filter_map(rows).fold(f64::INFINITY, f64::min)
    }

    /// With `wanted`, the plan gets the rows and the price that it will have once a join has told it its keys.
    fn narrowed(&self, mut plan: Candidate, wanted: Option<&Wanted>) -> Candidate {
        let Some(point) = self.point else { return plan };
        let mut share: f64 = 1.0;
        for (at, input) in plan.inputs.iter_mut().enumerate() {
            let source = |&key: &Column| match &plan.step {
                Step::Local(operator) => operator.source_of_key(at, key),
                Step::Join(join, ..) => join.passes_keys_to(at).then_some(key),
                _ => Some(key),
            };
            let Some(wanted) = wanted else { break };
            let columns = wanted.columns.iter().filter_map(source).filter(|&it| input.estimate.has(it)).collect_vec();
            if !columns.is_empty() {
                let before = input.rows();
                *input = Arc::new(self.narrowed(Candidate::clone(input), Some(&Wanted { columns, ..*wanted })));
                share = share.min(input.rows() / before);
            }
        }
        let shards_of = |plan: &Candidate| match wanted.filter(|it| plan.partitioning.groups_by(&it.columns)) {
            Some(wanted) => (drawn(plan.nodes(), wanted.keys).max(1.0), true),
            None => (plan.nodes(), false),
        };
        let own_cost = match &plan.step {
            Step::Source(operator, _) if let Operator::Scan(scan) = &**operator => {
                share = wanted.map_or(1.0, |wanted| wanted.share_of(&plan.estimate));
                let (shards, is_routed) = shards_of(&plan);
                let probes = wanted.map_or(0.0, |wanted| wanted.keys * if is_routed { 1.0 } else { shards });
                let stored = self.context.rows_in(&scan.source).unwrap_or(plan.rows());
                let stored = stored * scan.share_read(&self.context.assignment) * shards / plan.nodes();
                let weight = |column: Column| if column.ty.physical().varies_in_length() { TEXT_VALUES } else { 1.0 };
                let scanning =
                    stored * SCANNED_VALUE * scan.filter.columns().into_iter().map(weight).sum::<f64>().max(1.0);
                let found = (stored * share).min(self.listed_rows(scan));
                let finding =
                    scanning.min(stored * SCANNED_VALUE * UNINDEXED_SHARE + (probes + found) * LOOKED_UP_VALUE);
                shards * SHARD + finding + plan.rows() * share * scan.columns.len() as f64 * LOOKED_UP_VALUE
            }
            Step::Exchange(route, exceptions, _) => {
                let (input, (shards, is_routed)) = (&plan.inputs[0], shards_of(&plan.inputs[0]));
                let calls = drawn((point.owners / point.replicas).max(1.0), shards).max(1.0);
                (plan.estimate.rows, share) = (rows_from(input, calls), 1.0);
                let keys = wanted.map_or(0.0, |wanted| wanted.keys * wanted.columns.len() as f64);
                let bytes = plan.rows() * cost::encoded_row_bytes(&plan.estimate, plan.rows() / calls)
                    + keys * KEY * if is_routed { 1.0 } else { calls };
                plan.step = Step::Exchange(route.clone(), exceptions.clone(), bytes);
                plan.technique = Some(Technique::PointLookups);
                if calls > MOST_CALLS { f64::INFINITY } else { calls * CALL + bytes }
            }
            _ => plan.inputs.iter().map(|input| input.rows() * ROW).sum(),
        };
        let rows = (plan.rows() * share).max(plan.rows().min(1.0));
        let cost = own_cost + plan.inputs.iter().map(|input| input.cost).sum::<f64>();
        Candidate { estimate: Estimate { rows, ..plan.estimate }, cost, ..plan }
    }
}

impl Pair<'_> {
    /// Joins that need no fetch come first, unless they only make the rows wider before they are fetched.
    fn rank(&self, ours: Side) -> (bool, u64) {
        let theirs = &self.group(opposite(ours)).choices.best().partitioning;
        let meets = |plan: &Arc<Candidate>| {
            let sides = if ours == Side::Left { [&plan.partitioning, theirs] } else { [theirs, &plan.partitioning] };
            Partitioning::joined(self.join.kind, &self.join.keys, sides[0], sides[1]).is_some()
        };
        let is_colocated = !theirs.is_replicated() && self.group(ours).choices.iter().any(meets);
        (!(is_colocated && self.rows <= MOST_ROWS), self.rows as u64)
    }

    /// The join that builds on the side `ours`: where the rows are, if they can meet there, and on the coordinator.
    fn point_plans(&self, ours: Side) -> Choices {
        let (search, other) = (self.search, opposite(ours));
        let strict = self.join.keys.iter().zip(self.key_columns(other)).filter(|(key, _)| !key.nulls_match);
        let columns = strict.map(|(_, column)| column).filter(|_| may_reduce(self.join.kind, other)).collect_vec();
        let keys = self.group(ours).choices.best().estimate.groups(&self.key_columns(ours));
        let share = if other == Side::Left { self.matching.left } else { self.matching.right };
        let wanted = Some(Wanted { columns, keys, share, is_composite: self.join.keys.len() > 1 })
            .filter(|it| !it.columns.is_empty() && self.may_build_on(ours));
        let narrowed = |plan: &Arc<Candidate>| Arc::new(search.narrowed(Candidate::clone(plan), wanted.as_ref()));
        let here = |plan: &Arc<Candidate>| search.gather(plan, COORDINATOR);

        let (mut joined, theirs) = (Choices::default(), self.group(other).choices.best());
        let in_place = narrowed(theirs);
        let fetched = if theirs.partitioning.is_replicated() { in_place.clone() } else { narrowed(&here(theirs)) };
        let gathered = self.group(ours).choices.iter().map(here).collect::<Choices>();
        let elsewhere = self.group(ours).choices.iter().filter(|it| it.partitioning.only_node() != Some(COORDINATOR));
        for (plan, theirs) in elsewhere.map(|plan| (plan, &in_place)).chain([(gathered.best(), &fetched)]) {
            let mut offered = Choices::default();
            self.offer(&mut offered, ours, plan, theirs);
            offered.iter().for_each(|plan| joined.add(self.building_on(ours, plan)));
        }
        joined
    }

    /// Only a join that builds on the right can stop at the nearest matches. For a few left rows it need not.
    fn may_build_on(&self, side: Side) -> bool {
        let stops_early = self.join.nearest.is_some() && self.group(Side::Left).rows > MOST_ROWS_WITHOUT_NEAREST;
        !self.join.keys.is_empty() && (side == Side::Right || !stops_early)
    }

    /// `plan` is a join, perhaps below a filter.
    fn building_on(&self, side: Side, plan: &Candidate) -> Arc<Candidate> {
        let mut plan = plan.clone();
        match &mut plan.step {
            Step::Join(join, build, _) if self.may_build_on(side) => {
                *build = side;
                if side == Side::Left && join.nearest.is_some() {
                    Arc::make_mut(join).nearest = None;
                }
            }
            Step::Join(..) => {}
            _ => plan.inputs[0] = self.building_on(side, &plan.inputs[0]),
        }
        Arc::new(self.search.point_priced(plan))
    }
}

/// The rows that `plan` delivers if so many nodes run it. The search has counted partial results for each shard.
fn rows_from(plan: &Candidate, nodes: f64) -> f64 {
    let Step::Local(operator) = &plan.step else { return plan.rows() };
    plan.rows().min(match &**operator {
        Operator::Aggregate(it) if it.partial => plan.inputs[0].estimate.partial_groups(&it.keys, nodes),
        Operator::Sort { count: Some(count), .. } | Operator::Limit { count: Some(count), .. } => *count as f64 * nodes,
        _ => f64::INFINITY,
    })
}

fn expected_bytes(plan: &Candidate) -> f64 {
    let mut bytes = 0.0;
    plan.walk(&mut |it| bytes += if let Step::Exchange(.., wire_bytes) = it.step { wire_bytes } else { 0.0 });
    bytes
}
