//! Keys that would pile up on one node in a join's shuffle. Their rows stay where they are instead.
//!
//! A NULL key matches nothing, so it may be anywhere. A hot key's partners on the other side are copied to every node,
//! which is a broadcast join for those keys alone. Its result is partitioned by nothing.

use std::sync::Arc;

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Column, Value,
    hash::key_hashes,
    logical::JoinKind,
    plan::{Exceptions, Hot, Join, Side},
};

use crate::{
    Technique,
    costing::{
        common::CommonValues,
        cost::{self, PAIR_BYTES},
    },
    search::{
        candidate::{Candidate, Choices},
        partitioning::{Place, column_of, may_reduce, may_replicate, opposite},
        strategy::Pair,
    },
};

/// A key is hot if it would add this much to a receiver's fair share.
const HOT_LOAD: f64 = 0.25;

/// If the hottest key adds this much, an ordinary shuffle is not even weighed.
const UNBEARABLE_LOAD: f64 = 0.8;

/// Each takes eight bytes in the plan, twice.
const MAX_HOT_KEYS: usize = 32;

impl CommonValues {
    /// The hashes of the keys that have more than `least` of the rows, with their shares, commonest first.
    fn hot(&self, plan: &Candidate, key: &[Column], least: f64, nulls_match: bool) -> Vec<(u64, f64)> {
        let values = |&column: &Column| {
            let it = plan.estimate.of(column);
            let common = self.of(&it).filter(|_| it.hot_share.max(it.null_share) > least)?;
            let all = common.values.iter().map(move |(value, share)| (value, share.min(it.hot_share)));
            let all = all.chain(nulls_match.then_some((&Value::Null, it.null_share)));
            // A key of several columns is taken to be hot where the commonest values of all of them meet.
            let tried = if key.len() == 1 { MAX_HOT_KEYS } else { 1 };
            Some(
                all.filter(|it| it.1 > least).take(tried).map(|(value, share)| (common.ty, value, share)).collect_vec(),
            )
        };
        let Some(parts) = key.iter().map(values).collect::<Option<Vec<_>>>() else { return vec![] };
        let hashed = |parts: Vec<(_, &Value, f64)>| {
            let arrays = parts.iter().map(|&(ty, value, _)| Value::to_array(ty, [value])).collect_vec();
            (key_hashes(&arrays, 1)[0], parts.iter().map(|it| it.2).fold(cost::skew(&plan.estimate, key), f64::min))
        };
        parts.into_iter().multi_cartesian_product().map(hashed).collect()
    }
}

/// One side of a join, on its way to where `key` hashes to.
#[derive(Clone, Copy)]
pub struct Shuffled<'a> {
    pub plan: &'a Arc<Candidate>,
    pub key: &'a [Column],
    /// It is there already.
    pub in_place: bool,
}

impl Pair<'_> {
    /// Adds the joins that bring `ours`, on `side`, and `theirs` together at `place`.
    pub fn meet(&self, choices: &mut Choices, side: Side, ours: Shuffled, theirs: Shuffled, place: &Place) {
        let both = [(side, ours, theirs), (opposite(side), theirs, ours)];
        let loads = both.map(|(side, hot, partners)| self.around_hot_keys(choices, side, hot, partners, place));
        if loads.into_iter().flatten().all(|load| load < UNBEARABLE_LOAD) {
            let [ours, theirs] = both.map(|(side, it, _)| match it.in_place {
                true => it.plan.clone(),
                false => self.shuffled(side, it, place, Hot::None, 0.0),
            });
            self.offer(choices, side, &ours, &theirs);
            for (side, arrived, other) in [(side, &ours, &theirs), (opposite(side), &theirs, &ours)] {
                if let Some(merged) = self.summarized_on_arrival(side, arrived) {
                    self.offer(choices, side, &merged, other);
                }
            }
        }
    }

    /// Adds the join in which the hot keys of `side` stay, if that moves less than they would. Says by how many fair
    /// shares the hottest would have overloaded its node.
    fn around_hot_keys(
        &self,
        choices: &mut Choices,
        side: Side,
        hot: Shuffled,
        partners: Shuffled,
        place: &Place,
    ) -> Option<f64> {
        let (search, receivers) = (self.search, place.nodes().len() as f64);
        let is_whole = matches!(place, Place::Exactly(_)) || place.nodes().len() == search.owners.len();
        let is_legal = self.may_copy_partners_of(side, hot) && is_whole && receivers > 1.0;
        let least = HOT_LOAD / receivers;
        if !is_legal
            || hot.in_place
            || !search.uses(Technique::HotKeys)
            || cost::skew(&hot.plan.estimate, hot.key) < least
        {
            return None;
        }
        let (common, nulls_match) = (&search.knowledge.common, self.join.keys.iter().any(|key| key.nulls_match));
        let keys = common.hot(hot.plan, hot.key, least, nulls_match);
        let shares = || keys.iter().map(|it| it.1);
        let (hottest, share) = (shares().reduce(f64::max)?, shares().sum::<f64>().min(1.0));
        let (theirs, usual) =
            (common.hot(partners.plan, partners.key, 0.0, nulls_match), partners.plan.estimate.groups(partners.key));
        let partner_share = |key: &(u64, f64)| theirs.iter().find(|it| it.0 == key.0).map_or(1.0 / usual, |it| it.1);
        let copied = keys.iter().map(partner_share).sum::<f64>().min(1.0);

        let bytes = |it: &Candidate, share: f64| it.rows() * share * cost::encoded_row_bytes(&it.estimate, it.rows());
        if bytes(hot.plan, share) < (bytes(partners.plan, copied) + PAIR_BYTES) * receivers {
            return None;
        }
        let hashes = keys.iter().map(|it| it.0).sorted().dedup().collect_vec();
        let stays = self.shuffled(side, hot, place, Hot::Stay(hashes.clone()), share);
        let copies = match partners.in_place {
            true => search.copy_in_place(partners.plan, partners.key, hashes, copied),
            false => self.shuffled(opposite(side), partners, place, Hot::Copied(hashes), copied),
        };
        self.offer(choices, side, &stays, &copies).then_some(hottest * receivers)
    }

    /// An outer join pads a copied row only on the node that its key hashes to, which gets a few of the hot rows. So
    /// any one of those must match it if any other would.
    fn may_copy_partners_of(&self, side: Side, hot: Shuffled) -> bool {
        let Join { kind, residual, .. } = &*self.join;
        let key_decides = || {
            self.key_columns(side).iter().all(|column| hot.key.contains(column))
                && !is_volatile(residual)
                && !residual.columns().into_iter().any(|column| hot.plan.estimate.has(column))
        };
        may_replicate(*kind, opposite(side)) || matches!(kind, JoinKind::Left | JoinKind::Full) && key_decides()
    }

    /// `share` is that of the hot rows.
    fn shuffled(&self, side: Side, it: Shuffled, place: &Place, hot: Hot, share: f64) -> Arc<Candidate> {
        // On a side that may be reduced, such rows have been dropped.
        let is_strict = |column| self.join.keys.iter().all(|key| column_of(key, side) != column || !key.nulls_match);
        let nulls_stay = !may_reduce(self.join.kind, side)
            && it.key.iter().all(|&column| is_strict(column))
            && it.key.iter().any(|&column| self.may_pile_up_nulls(it.plan, column));
        self.search.shuffle_except(
            it.plan,
            it.key,
            place,
            Exceptions { nulls_stay, hot, ..Exceptions::default() },
            share,
        )
    }

    pub fn may_pile_up_nulls(&self, plan: &Candidate, column: Column) -> bool {
        let it = plan.estimate.of(column);
        let is_common = it.null_share > (HOT_LOAD / self.search.owners.len() as f64).min(0.01);
        (is_common || it.guessed && self.search.knowledge.common.of(&it).is_none())
            && self.search.uses(Technique::NullKeys)
    }
}
