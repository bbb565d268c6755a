//! What may be done to a side of a join before it moves: make it smaller, and measure it.

use std::{cell::OnceCell, sync::Arc};

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Column, Expr,
    logical::JoinKind,
    plan::{Operator, Side},
};

use crate::{
    Technique,
    costing::cost::{self, STAGE_BYTES, Traffic},
    prepare::{
        conditions::is_not_null,
        graph::{Relation, includes, members},
        tree::Scan,
    },
    search::{
        aggregate::is_repeatable,
        candidate::{Candidate, Origin, Step},
        partitioning::{column_of, may_reduce, opposite},
        strategy::Pair,
    },
    stages::held::INLINE_ROWS,
};

/// A step that would leave more than this share of the rows is not worth weighing.
pub const WORTH_SHARE: f64 = 0.9;

/// Rows that have moved already are merged only if that leaves no more than this share: it saves work, but no bytes.
const MERGED_SHARE: f64 = 0.5;

/// A join of fewer rows than this takes less time than weighing more plans for it would.
const GROUPED_IN_PLACE_ROWS: f64 = 100_000.0;

/// Up to this many combinations of values are mostly codes into dictionaries.
const MOST_LABELS: f64 = 1024.0;

/// A column is skewed if one value has more than this share of the rows.
const SKEWED_SHARE: f64 = 0.01;

/// A size is as good as measured if it cannot exceed its estimate by more than this factor.
const CERTAIN: f64 = 1.5;

/// A shuffle waits for a measurement only if it would cost as much as this many stages.
pub const SHUFFLE_STAGES: f64 = 8.0;

/// The same for a side that has crossed an exchange, whose stage cannot run beside the first and so adds to the wait.
pub const LATER_SHUFFLE_STAGES: f64 = 200.0;

/// A filter that is expected to keep less than one row in this many has much room to be wrong, and little to hold.
const DOUBTFUL_FILTER: f64 = 20.0;

/// One form of a side that is about to move.
#[derive(Clone)]
pub struct Mover {
    pub candidate: Arc<Candidate>,
    /// About what sending it once takes.
    pub wire_bytes: f64,
    shuffle_price: OnceCell<f64>,
    /// The plan of the side that it was made from.
    pub plan: Arc<Candidate>,
    /// The plan of the other side whose keys have reduced it. That plan is paid for only where it is joined.
    pub reduced_by: Option<Arc<Candidate>>,
}

impl Mover {
    pub fn plain(plan: &Arc<Candidate>) -> Self {
        Self {
            candidate: plan.clone(),
            wire_bytes: wire_bytes(plan),
            shuffle_price: OnceCell::new(),
            plan: plan.clone(),
            reduced_by: None,
        }
    }

    pub fn changed(&self, candidate: Arc<Candidate>) -> Self {
        Self { wire_bytes: wire_bytes(&candidate), shuffle_price: OnceCell::new(), candidate, ..self.clone() }
    }

    /// What having it on every one of these nodes costs, roughly, to choose among the forms of a side.
    pub fn broadcast_price(&self, receivers: f64) -> f64 {
        self.candidate.cost + self.wire_bytes * receivers
    }

    /// The same for a shuffle among at most this many nodes.
    pub fn shuffle_price(&self, owners: f64) -> f64 {
        let price = || Traffic::any_shuffle(&self.candidate.estimate, self.candidate.nodes(), owners);
        self.candidate.cost + self.shuffle_price.get_or_init(price)
    }

    fn is_reduced(&self) -> bool {
        self.reduced_by.is_some()
    }

    pub fn goes_with(&self, other: &Self) -> bool {
        let has_source = |it: &Self, other: &Self| {
            it.reduced_by.as_ref().is_none_or(|source| Arc::ptr_eq(source, &other.plan) && !other.is_reduced())
        };
        (self.candidate.summarized.is_none() || other.candidate.summarized.is_none())
            && has_source(self, other)
            && has_source(other, self)
    }
}

fn wire_bytes(plan: &Candidate) -> f64 {
    plan.rows() * cost::encoded_row_bytes(&plan.estimate, plan.rows() / plan.nodes())
}

impl Pair<'_> {
    /// The forms in which `side` can be sent. Each new way to send less is one more form here.
    pub fn movers(&self, side: Side) -> Vec<Mover> {
        let choices = &self.group(side).choices;
        let plans = [false, true].into_iter().filter_map(|summarized| choices.cheapest(summarized));
        let trimmed = |plan| Mover::plain(plan).changed(self.without_null_keys(side, &self.search.pinned(plan)));
        let mut movers = plans.map(trimmed).collect_vec();
        let grouped = |it: &Mover| {
            self.search.uses(Technique::EarlyAggregation).then_some(())?;
            let grouped =
                self.distinct(side, &it.candidate, WORTH_SHARE).or_else(|| self.summarized(side, &it.candidate))?;
            Some(it.changed(grouped.using(Technique::EarlyAggregation)))
        };
        movers.extend(movers.iter().filter_map(grouped).collect_vec());
        let reduced = |mover: &Mover| Some(self.distinct_after_reduction(side, mover, self.reduced(side, mover)?));
        movers.extend(movers.iter().filter_map(reduced).collect_vec());
        movers
    }

    /// The forms in which `side` can be joined where it is. Grouping it first saves no bytes there, but the join then
    /// makes fewer rows, and the other side's columns are copied and grouped by less often.
    pub fn stayers(&self, side: Side) -> Vec<Arc<Candidate>> {
        let choices = &self.group(side).choices;
        if !self.search.uses(Technique::EarlyAggregation) || !self.may_group_in_place(side) {
            return choices.iter().cloned().collect();
        }
        let grouped = |plan: &Arc<Candidate>| {
            let grouped = self.summarized(side, plan).filter(|it| it.rows() < plan.rows() * MERGED_SHARE)?;
            let misses_cache = grouped.rows() > cost::CACHED_GROUPS * grouped.nodes();
            (!misses_cache || !self.only_labels(side)).then(|| grouped.using(Technique::EarlyAggregation))
        };
        let cheapest = [false, true].into_iter().filter_map(|summarized| choices.cheapest(summarized));
        choices
            .iter()
            .cloned()
            .chain(cheapest.filter(|it| !it.partitioning.is_replicated()).filter_map(grouped))
            .collect()
    }

    /// Whether this is the last join, and gives each row of `side` one of a few labels. Those are codes, and probing for
    /// one and grouping by it takes less than finding a group that is not in the cache.
    fn only_labels(&self, side: Side) -> bool {
        let (ours, theirs) = (self.group(side), self.group(opposite(side)));
        let labels = &theirs.choices.best().estimate;
        let mut columns = labels.delivered();
        columns.retain(|&column| self.graph.keeps(self.graph.all(), true, column));
        ours.set | theirs.set == self.graph.all()
            && self.rows * WORTH_SHARE <= ours.rows
            && labels.groups(&columns) <= MOST_LABELS
    }

    /// A join with a filtered relation has its scan drop rows almost for free, which the costs leave out. No runtime filter
    /// passes an aggregation, so that waits for such joins, unless this one multiplies the rows.
    fn may_group_in_place(&self, side: Side) -> bool {
        let is_selective =
            |scan: &&Scan| scan.estimate.rows < MERGED_SHARE * scan.estimate.most_rows && !scan.filter.is_empty();
        let filters = |at: usize| {
            let Relation { node, attachment, .. } = &self.graph.relations[at];
            attachment.as_ref().map_or_else(|| node.scans().iter().any(is_selective), |it| it.kind == JoinKind::Semi)
        };
        let multiplies = self.rows * MERGED_SHARE > self.group(side).rows + self.group(opposite(side)).rows;
        self.graph.summary.is_some()
            && self.rows > GROUPED_IN_PLACE_ROWS
            && (multiplies || !members(self.graph.all() & !self.group(side).set).any(filters))
    }

    /// Few rows are left to be grouped. If keys are skewed, the common ones are the likeliest to be among them, so they
    /// repeat far more than the estimate says.
    fn distinct_after_reduction(&self, side: Side, before: &Mover, reduced: Mover) -> Mover {
        let is_skewed = |key| reduced.candidate.estimate.of(key).hot_share > SKEWED_SHARE;
        let worth_share = if self.key_columns(side).into_iter().all(is_skewed) { f64::INFINITY } else { WORTH_SHARE };
        let is_due = !before.candidate.is_aggregate() && self.search.uses(Technique::EarlyAggregation);
        match is_due.then(|| self.distinct(side, &reduced.candidate, worth_share)).flatten() {
            Some(distinct) => reduced.changed(distinct.using(Technique::EarlyAggregation)),
            None => reduced,
        }
    }

    /// Rows with a NULL key match nothing, and would all go to one node.
    fn without_null_keys(&self, side: Side, input: &Arc<Candidate>) -> Arc<Candidate> {
        let strict = self.join.keys.iter().filter(|key| !key.nulls_match).map(|key| column_of(key, side));
        let nullable = strict.filter(|&column| self.may_pile_up_nulls(input, column)).collect_vec();
        if nullable.is_empty() || !may_reduce(self.join.kind, side) {
            return input.clone();
        }
        let mut estimate = input.estimate.clone();
        for it in Arc::make_mut(&mut estimate.columns).iter_mut().filter(|it| nullable.contains(&it.column)) {
            // As for every filter, a row is left: what is then measured is divided by what was expected.
            estimate.rows = (estimate.rows * (1.0 - std::mem::take(&mut it.null_share))).max(estimate.rows.min(1.0));
        }
        Arc::new(input.then(Operator::Filter(Expr::all(nullable.into_iter().map(is_not_null))), estimate))
            .using(Technique::NullKeys)
    }

    /// A join that asks only whether there is a match needs each right row once.
    fn distinct(&self, side: Side, input: &Arc<Candidate>, worth_share: f64) -> Option<Arc<Candidate>> {
        let asks_only = matches!(self.join.kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_));
        (side == Side::Right && asks_only && !is_volatile(&self.join.residual)).then_some(())?;
        // Grouping would merge 1.5 and 1.50, which a condition may tell apart.
        let is_spelled = |column: &Column| column.ty.has_equal_spellings() && input.estimate.has(*column);
        (!self.join.residual.columns().iter().any(is_spelled)).then_some(())?;
        let distinct = self.search.partially_grouped(input, &input.estimate.delivered(), vec![]);
        (distinct.rows() < input.rows() * worth_share && !input.estimate.columns.is_empty()).then(|| Arc::new(distinct))
    }

    /// Does a part of the aggregation above the joins now.
    fn summarized(&self, side: Side, input: &Arc<Candidate>) -> Option<Arc<Candidate>> {
        let (graph, set) = (self.graph, self.group(side).set);
        let summary = graph.summary.as_ref().filter(|it| includes(set, it.arguments))?;
        if graph.attachment(set).is_some_and(|it| it.kind != JoinKind::Left || !summary.ignores_padding) {
            return None;
        }
        let grouping = &summary.grouping;
        let is_result = |column: Column| grouping.calls.iter().any(|call| call.output == column);
        let mut keys = input.estimate.delivered();
        keys.retain(|&column| graph.keeps(set, true, column) && !is_result(column));
        // Grouping would merge 0.0 and -0.0, which a later condition or key may tell apart.
        if keys.is_empty() || !is_repeatable(&keys, &[]) {
            return None;
        }
        if input.estimate.partial_groups(&keys, input.nodes()) > input.rows() * WORTH_SHARE
            && !input.partitioning.groups_by(&keys)
        {
            return None;
        }
        let partial = match input.summarized {
            Some(_) if self.search.knowledge.is_held_grouping(input) => return None,
            Some(_) => self.search.partially_grouped(input, &keys, grouping.merges()?),
            None => {
                let arguments = grouping.arguments();
                let reads = keys.iter().chain(&arguments).copied().unique().collect_vec();
                let input = input.project(&reads, grouping.exprs_for(&arguments));
                self.search.partially_grouped(&input, &keys, grouping.calls.clone())
            }
        };
        let share = input.summarized.unwrap_or(1.0) * partial.rows() / input.rows().max(1.0);
        Some(Arc::new(Candidate { summarized: Some(share), ..partial }))
    }

    /// A shuffle brings the rows of a key together from all nodes. Merged there, they meet their partner once, and its
    /// columns are copied and grouped by once.
    pub fn summarized_on_arrival(&self, side: Side, arrived: &Arc<Candidate>) -> Option<Arc<Candidate>> {
        (arrived.is_exchange() && self.search.uses(Technique::EarlyAggregation)).then_some(())?;
        let merged = self.summarized(side, arrived).filter(|it| it.rows() < arrived.rows() * MERGED_SHARE)?;
        Some(merged.using(Technique::EarlyAggregation))
    }

    /// A side that is about to be sent to `receivers` nodes each, measured first unless the worst that can happen
    /// costs less than measuring.
    pub fn measured(&self, side: Side, mover: &Mover, receivers: f64) -> Arc<Candidate> {
        let (estimate, stage) = (&mover.candidate.estimate, STAGE_BYTES * mover.candidate.nodes());
        let at_worst = estimate.most_rows * cost::encoded_row_bytes(estimate, 1.0) * receivers;
        let is_held = self.search.knowledge.held(self.origin(side)).is_some() && !mover.is_reduced();
        if !self.search.context.settings.adaptive || is_held || is_certain(&mover.candidate) || at_worst <= stage {
            return mover.candidate.clone();
        }
        self.held(side, mover, stage)
    }

    /// The two sides of a shuffle that moves `ours`, each measured first if that may well change the plan.
    pub fn before_shuffle(&self, side: Side, ours: &Mover, theirs: &Mover) -> (Arc<Candidate>, Arc<Candidate>) {
        let (settings, knowledge) = (&self.search.context.settings, self.search.knowledge);
        let is_allowed = settings.is_free() && knowledge.has_stages_left();
        let measure = |side: Side, it: &Mover, other: &Mover| {
            let is_new = knowledge.held(self.origin(side)).is_none() && !knowledge.has_given_up(self.origin(side));
            match is_allowed && is_new && self.is_worth_measuring(it, other, ours.wire_bytes) {
                true => self.held(side, it, 0.0),
                false => it.candidate.clone(),
            }
        };
        (measure(side, ours, theirs), measure(opposite(side), theirs, ours))
    }

    /// A side that is expected to be large streams.
    fn is_worth_measuring(&self, side: &Mover, other: &Mover, shuffled_bytes: f64) -> bool {
        let (plan, owners) = (&side.candidate, self.search.owners.len() as f64);
        let stages = |bytes: f64| bytes / (STAGE_BYTES * owners);
        // It may turn out small enough to broadcast, or to tell which shards of the other side matter.
        let may_be_smaller = plan.rows() <= other.candidate.rows() && {
            let is_first = !plan.any(&|it| matches!(it.step, Step::Exchange(..) | Step::Checkpoint(_)));
            let may_prune = plan.rows() <= INLINE_ROWS && plan.nodes() * 2.0 <= owners;
            may_prune || stages(shuffled_bytes) > if is_first { SHUFFLE_STAGES } else { LATER_SHUFFLE_STAGES }
        };
        // The shuffle may look cheap only because a filter is believed to leave little of a large table.
        let is_doubtful = |it: &Candidate| is_filtered(it) && it.estimate.most_rows > it.rows() * DOUBTFUL_FILTER;
        let is_large = |it: &Candidate| {
            it.inputs.is_empty() && stages(it.estimate.most_rows * it.nodes() / owners) > SHUFFLE_STAGES
        };
        (may_be_smaller && !is_certain(plan)) || (plan.any(&is_doubtful) && plan.any(&is_large))
    }

    pub fn held(&self, side: Side, mover: &Mover, cost: f64) -> Arc<Candidate> {
        self.search.checkpoint(&mover.candidate, self.origin(side), self.group(side).rows, mover.is_reduced(), cost)
    }

    pub fn origin(&self, side: Side) -> Origin {
        Origin::Relations { graph: self.graph.id, set: self.group(side).set }
    }
}

fn is_filtered(plan: &Candidate) -> bool {
    matches!(&plan.step, Step::Source(source, _) if matches!(&**source, Operator::Scan(scan) if scan.filter != Expr::TRUE))
}

/// Whether it is as good as measured: a table's rows are counted by the catalog. A filter that seems to keep them all
/// may yet keep few, and then there are better plans.
pub fn is_certain(plan: &Candidate) -> bool {
    plan.estimate.most_rows <= plan.rows() * CERTAIN && (plan.rows() <= INLINE_ROWS || !plan.any(&is_filtered))
}
