//! Semi-join reduction: before a side moves, the other side's keys tell it which of its rows will find no match.
//!
//! It needs no operator of its own, and is priced like any other plan. It is a semi join with those keys, which are
//! broadcast, or, if the side is partitioned by them, each sent only to the node that could have it.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Column, Expr,
    logical::JoinKind,
    plan::{Join, JoinKey, Operator, Side},
};

use crate::{
    Technique,
    costing::{
        cost::{STAGE_BYTES, Traffic},
        estimate::{ColumnEstimate, Estimate},
    },
    search::{
        Search,
        candidate::{Candidate, Step},
        partitioning::{column_of, may_reduce, may_replicate, opposite},
        strategy::Pair,
    },
    technique::shrink::{Mover, WORTH_SHARE, is_certain},
};

/// With fewer buckets than this for each key, too many rows pass by chance.
const MIN_BUCKETS_PER_KEY: f64 = 4.0;

impl Pair<'_> {
    pub fn reduced(&self, side: Side, mover: &Mover) -> Option<Mover> {
        let (search, input, other) = (self.search, &mover.candidate, opposite(side));
        let settings = &search.context.settings;
        let share = if side == Side::Left { self.key_matching.left } else { self.key_matching.right };
        // Rows with a NULL key may be gone already, and a reduction cannot drop them again.
        let present = |plan: &Candidate| -> f64 {
            let strict = self.join.keys.iter().filter(|key| !key.nulls_match);
            strict.map(|key| 1.0 - plan.estimate.of(column_of(key, side)).null_share).product()
        };
        let share =
            if present(input) > present(&mover.plan) { share * present(input) / present(&mover.plan) } else { share };
        let is_worth = share < WORTH_SHARE && mover.wire_bytes > 2.0 * STAGE_BYTES * input.nodes();
        let is_legal = may_reduce(self.join.kind, side) && !self.join.keys.is_empty();
        let is_done = search.knowledge.held(self.origin(side)).is_some_and(|held| held.reduced);
        if !(is_worth && is_legal && settings.is_free() && settings.uses(Technique::Reduction)) || is_done {
            return None;
        }
        let choices = &self.group(other).choices;
        let source = choices.cheapest(false).unwrap_or(choices.best());
        // A join meets a replicated side in place, unless that one's unmatched rows count. Literal rows then still reduce.
        let is_literal = matches!(&source.step, Step::Source(operator, _) if matches!(**operator, Operator::Values(_)));
        let can_reduce = !source.partitioning.is_replicated() || is_literal && !may_replicate(self.join.kind, other);
        if !can_reduce || search.knowledge.has_given_up(self.origin(other)) {
            return None;
        }
        // The other side is read twice, and its keys may be broadcast: two reasons to hold it first.
        let is_at_hand = matches!(source.step, Step::Source(..)) && is_certain(source);
        let held = match is_at_hand {
            true => source.clone(),
            false => self.held(other, &Mover::plain(source), STAGE_BYTES * source.nodes()),
        };
        let held = Arc::new(Candidate { cost: held.cost - source.cost, summarized: None, ..Candidate::clone(&held) });

        let turned = |key: &JoinKey| JoinKey { left: column_of(key, side), right: column_of(key, other), ..*key };
        let keys = self.join.keys.iter().map(turned).collect_vec();
        let forms = search.reductions(input, &held, &keys, share, |share| self.survivors(side, input, share));
        let forms = forms.map(|it| mover.changed(it.using(Technique::Reduction)));

        let price = |it: &Mover| it.shuffle_price(search.owners.len() as f64);
        let mut best = forms.min_by(|a, b| price(a).total_cmp(&price(b)))?;
        best.reduced_by = Some(source.clone());
        Some(best)
    }

    /// Unlike a filter on another column, a reduction keeps all rows of a key or none.
    fn survivors(&self, side: Side, input: &Candidate, share: f64) -> Estimate {
        let mut estimate = input.estimate.filtered(share);
        if let [key] = self.key_columns(side)[..] {
            let keys = Arc::make_mut(&mut estimate.columns).iter_mut().filter(|it| it.column == key);
            keys.for_each(|it| it.distinct = (input.estimate.of(key).distinct * share).max(1.0));
        }
        estimate
    }
}

impl Search<'_> {
    /// The ways to drop rows of `input` that do not match `source`, as all but this share do not. `survivors` gives the
    /// estimate for a share that is left.
    pub fn reductions(
        &self,
        input: &Arc<Candidate>,
        source: &Arc<Candidate>,
        keys: &[JoinKey],
        share: f64,
        survivors: impl Fn(f64) -> Estimate,
    ) -> impl Iterator<Item = Arc<Candidate>> {
        let exact = self.semi_join(input, source, keys.to_vec(), survivors(share));
        exact.into_iter().chain(self.by_buckets(input, source, keys, share, survivors))
    }

    /// Sends the buckets that the keys hash into instead of the keys, and lets a few rows pass by chance. With `2^b`
    /// buckets for each key, their sorted differences take `b + 1.5` bits, where a Bloom filter takes `1.44 b`, and
    /// unlike Bloom filters, the parts from many nodes are no larger than the whole.
    fn by_buckets(
        &self,
        input: &Arc<Candidate>,
        source: &Arc<Candidate>,
        keys: &[JoinKey],
        share: f64,
        survivors: impl Fn(f64) -> Estimate,
    ) -> Option<Arc<Candidate>> {
        let ([ours, theirs], key_of) =
            (self.spare.buckets, |side| keys.iter().map(|key| column_of(key, side)).collect_vec());
        let count = source.estimate.groups(&key_of(Side::Right));
        // Where one more bit for each key, to each node, costs what it saves in rows that pass by chance.
        let price = |rows: &Estimate| Traffic::any_shuffle(rows, input.nodes(), self.owners.len() as f64);
        let avoidable = price(&input.estimate) - price(&input.estimate.filtered(share));
        let per_key = avoidable * 8.0 * std::f64::consts::LN_2 / (count * input.nodes());
        let buckets = (count * per_key).min(2_f64.powi(62));
        if per_key < MIN_BUCKETS_PER_KEY || !self.uses(Technique::KeyBuckets) {
            return None;
        }
        let with_bucket = |plan: &Arc<Candidate>, side: Side, mut columns: Vec<Column>, bucket: Column| {
            let key = key_of(side).into_iter().map(Expr::from);
            columns.push(bucket);
            let mut plan = Arc::unwrap_or_clone(
                plan.project(&columns, vec![(bucket, expression::key_bucket(key, buckets as i64))]),
            );
            let last = &mut Arc::make_mut(&mut plan.estimate.columns)[columns.len() - 1];
            *last = ColumnEstimate { distinct: count, range_bits: Some(buckets.log2()), ..*last };
            Arc::new(plan).using(Technique::KeyBuckets)
        };
        self.semi_join(
            &with_bucket(input, Side::Left, input.estimate.delivered(), ours),
            &with_bucket(source, Side::Right, vec![], theirs),
            vec![JoinKey { left: ours, right: theirs, nulls_match: false }],
            survivors(share + (1.0 - share) / per_key),
        )
    }

    /// The rows of `input` that match `source`, which stay where they are.
    pub fn semi_join(
        &self,
        input: &Arc<Candidate>,
        source: &Arc<Candidate>,
        keys: Vec<JoinKey>,
        result: Estimate,
    ) -> Option<Arc<Candidate>> {
        let columns = keys.iter().map(|key| key.right).unique().collect_vec();
        let distinct = || Arc::new(self.partially_grouped(source, &columns, vec![]));
        let moved = match input.partitioning.meeting_key(&keys, Side::Left) {
            _ if source.partitioning.is_replicated() => source.clone(),
            Some(key) => self.shuffle(&distinct(), &key, &input.partitioning.place),
            None => self.broadcast(&distinct(), input.nodes()),
        };
        let join = Join { kind: JoinKind::Semi, build: Side::Right, keys, residual: Expr::TRUE, nearest: None };
        self.join(&Arc::new(join), input, &moved, result).map(Arc::new)
    }
}
