//! What may be done to a side of a join before it moves: make it smaller, and measure it.

use std::sync::Arc;

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Column, Expr,
    logical::JoinKind,
    plan::{Join, JoinKey, Operator, Side},
};

use crate::{
    JoinStrategy,
    candidate::{Candidate, Origin, Step},
    conditions::is_not_null,
    cost::{self, STAGE_BYTES},
    estimate::Estimate,
    graph::includes,
    partitioning::{column_of, may_reduce, opposite},
    strategy::Pair,
};

/// A step that would leave more than this share of the rows is not worth weighing.
const WORTH_SHARE: f64 = 0.9;

/// A size is as good as measured if it cannot exceed its estimate by more than this factor.
const CERTAIN: f64 = 1.5;

/// A shuffle waits for a measurement only if it would cost as much as this many stages.
const SHUFFLE_STAGES: f64 = 8.0;

/// One form of a side that is about to move.
#[derive(Clone)]
pub struct Mover {
    pub candidate: Arc<Candidate>,
    /// About what sending it once takes.
    pub wire_bytes: f64,
    reduced: bool,
}

impl Mover {
    pub fn plain(candidate: &Arc<Candidate>) -> Self {
        let rows = &candidate.estimate;
        let wire_bytes = rows.rows * cost::encoded_row_bytes(rows, rows.rows / candidate.nodes());
        Self { candidate: candidate.clone(), wire_bytes, reduced: false }
    }

    pub fn goes_with(&self, other: &Candidate) -> bool {
        self.candidate.summarized.is_none() || other.summarized.is_none()
    }
}

impl Pair<'_> {
    /// The forms in which `side` can be sent. Each new way to send less is one more form here.
    pub fn movers(&self, side: Side) -> Vec<Mover> {
        let choices = &self.group(side).choices;
        let plans = [false, true].into_iter().filter_map(|summarized| choices.cheapest(summarized));
        let mut plans = plans.map(|plan| self.without_null_keys(side, &self.search.pinned(plan))).collect_vec();
        let grouped = plans.iter().filter_map(|plan| self.distinct(side, plan).or_else(|| self.summarized(side, plan)));
        plans.extend(grouped.collect_vec());
        let mut movers = plans.iter().map(Mover::plain).collect_vec();
        let reduced = movers.iter().filter_map(|mover| self.reduced(side, mover)).collect_vec();
        movers.extend(reduced.iter().map(|plan| Mover { reduced: true, ..Mover::plain(plan) }));
        movers
    }

    /// Rows with a NULL key match nothing, and would all go to one node.
    fn without_null_keys(&self, side: Side, input: &Arc<Candidate>) -> Arc<Candidate> {
        let strict = self.join.keys.iter().filter(|key| !key.nulls_match).map(|key| column_of(key, side));
        let nullable = strict.filter(|&column| input.estimate.of(column).null_share > 0.01).collect_vec();
        if nullable.is_empty() || !may_reduce(self.join.kind, side) {
            return input.clone();
        }
        let mut estimate = input.estimate.clone();
        for it in Arc::make_mut(&mut estimate.columns).iter_mut().filter(|it| nullable.contains(&it.column)) {
            estimate.rows *= 1.0 - std::mem::take(&mut it.null_share);
        }
        Arc::new(input.then(Operator::Filter(Expr::all(nullable.into_iter().map(is_not_null))), estimate))
    }

    /// A join that asks only whether there is a match needs each right row once.
    fn distinct(&self, side: Side, input: &Arc<Candidate>) -> Option<Arc<Candidate>> {
        let asks_only = matches!(self.join.kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_));
        (side == Side::Right && asks_only && !is_volatile(&self.join.residual)).then_some(())?;
        let distinct = self.search.partially_grouped(input, &input.estimate.delivered(), vec![]);
        (distinct.rows() < input.rows() * WORTH_SHARE && !input.estimate.columns.is_empty()).then(|| Arc::new(distinct))
    }

    /// Does a part of the aggregation above the joins now.
    fn summarized(&self, side: Side, input: &Arc<Candidate>) -> Option<Arc<Candidate>> {
        let (graph, set) = (self.graph, self.group(side).set);
        let summary =
            graph.summary.as_ref().filter(|it| includes(set, it.arguments) && graph.attachment(set).is_none())?;
        let grouping = &summary.grouping;
        let is_result = |column: Column| grouping.calls.iter().any(|call| call.output == column);
        let mut keys = input.estimate.delivered();
        keys.retain(|&column| graph.keeps(set, true, column) && !is_result(column));
        // Grouping would merge 0.0 and -0.0, which a later condition or key may tell apart.
        if keys.is_empty() || !crate::search::is_repeatable(&keys, &[]) {
            return None;
        }
        if input.estimate.partial_groups(&keys, input.nodes()) > input.rows() * WORTH_SHARE
            && !input.partitioning.groups_by(&keys)
        {
            return None;
        }
        let partial = match input.summarized {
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

    /// Drops the rows that will find no match, by a semi join with the other side's distinct keys. Those are
    /// broadcast, or, if this side is partitioned by them, each is sent only to the node that could have it.
    fn reduced(&self, side: Side, mover: &Mover) -> Option<Arc<Candidate>> {
        let (search, input, other) = (self.search, &mover.candidate, opposite(side));
        let settings = &search.context.settings;
        let share = if side == Side::Left { self.matching.left } else { self.matching.right };
        let is_worth = share < WORTH_SHARE && mover.wire_bytes > STAGE_BYTES * input.nodes();
        let is_legal = may_reduce(self.join.kind, side) && !self.join.keys.is_empty();
        let is_done = search.knowledge.held(self.origin(side)).is_some_and(|held| held.reduced);
        if !(is_worth && is_legal && settings.adaptive && settings.join_strategy == JoinStrategy::Auto) || is_done {
            return None;
        }
        // The other side is read twice, and so is held first. It is paid for where it is joined.
        let choices = &self.group(other).choices;
        let source = choices.cheapest(false).unwrap_or(choices.best());
        if source.partitioning.is_replicated() || search.knowledge.is_too_large(self.origin(other)) {
            return None;
        }
        let is_at_hand =
            matches!(source.step, Step::Source(..)) && source.estimate.most_rows <= source.rows() * CERTAIN;
        let held = if is_at_hand {
            source.clone()
        } else {
            self.held(other, &Mover::plain(source), STAGE_BYTES * source.nodes())
        };
        let columns: Vec<Column> = self.key_columns(other).into_iter().unique().collect();
        let keys = search.partially_grouped(&held, &columns, vec![]);
        let keys = Arc::new(Candidate { cost: keys.cost - source.cost, summarized: None, ..keys });

        let pairs = self.join.keys.iter().map(|key| JoinKey {
            left: column_of(key, side),
            right: column_of(key, other),
            ..*key
        });
        let semi =
            Arc::new(Join { kind: JoinKind::Semi, build: Side::Right, keys: pairs.collect(), residual: Expr::TRUE });
        let keys = match input.partitioning.meeting_key(&semi.keys, Side::Left) {
            Some(key) => search.shuffle(&keys, &key, &input.partitioning.place),
            None => search.broadcast(&keys, input.nodes()),
        };
        search.join(&semi, input, &keys, input.estimate.filtered(share)).map(Arc::new)
    }

    /// A side that is about to be sent to `receivers` nodes each, measured first unless the worst that can happen
    /// costs less than measuring.
    pub fn measured(&self, side: Side, mover: &Mover, receivers: f64) -> Arc<Candidate> {
        let Estimate { rows, most_rows, .. } = mover.candidate.estimate;
        let stage = STAGE_BYTES * mover.candidate.nodes();
        let at_risk = (most_rows - rows) * cost::encoded_row_bytes(&mover.candidate.estimate, 1.0) * receivers;
        let is_held = self.search.knowledge.held(self.origin(side)).is_some() && !mover.reduced;
        if !self.search.context.settings.adaptive || is_held || most_rows <= rows * CERTAIN || at_risk <= stage {
            return mover.candidate.clone();
        }
        self.held(side, mover, stage)
    }

    /// Before a shuffle, the smaller side is measured, since it may turn out small enough to broadcast, or to tell
    /// which shards of the other side matter. The larger one streams.
    pub fn measure_smaller(&self, side: Side, ours: &Mover, theirs: &Mover) -> (Arc<Candidate>, Arc<Candidate>) {
        let owners = self.search.owners.len() as f64;
        let measure = |side: Side, smaller: &Mover| {
            let (candidate, origin) = (&smaller.candidate, self.origin(side));
            let knowledge = self.search.knowledge;
            let is_known = candidate.estimate.most_rows <= candidate.rows() * CERTAIN
                && candidate.any(&|it| matches!(&it.step, Step::Source(operator, _) if !is_filtered(operator)));
            let is_worth = ours.wire_bytes > SHUFFLE_STAGES * STAGE_BYTES * owners || candidate.nodes() * 2.0 <= owners;
            let settings = &self.search.context.settings;
            let is_free =
                settings.adaptive && settings.join_strategy == JoinStrategy::Auto && knowledge.has_stages_left();
            let is_new = knowledge.held(origin).is_none() && !knowledge.is_too_large(origin);
            if is_worth && is_free && is_new && !is_known { self.held(side, smaller, 0.0) } else { candidate.clone() }
        };
        match ours.candidate.rows() <= theirs.candidate.rows() {
            true => (measure(side, ours), theirs.candidate.clone()),
            false => (ours.candidate.clone(), measure(opposite(side), theirs)),
        }
    }

    fn held(&self, side: Side, mover: &Mover, cost: f64) -> Arc<Candidate> {
        self.search.checkpoint(&mover.candidate, self.origin(side), self.group(side).rows, mover.reduced, cost)
    }

    fn origin(&self, side: Side) -> Origin {
        Origin::Relations { graph: self.graph.id, set: self.group(side).set }
    }
}

fn is_filtered(source: &Operator) -> bool {
    matches!(source, Operator::Scan(scan) if scan.filter != Expr::TRUE)
}
