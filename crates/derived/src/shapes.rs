//! Which recurring queries have paid for a derived table. It knows no clock and does no I/O.
//!
//! This is the ski rental rule: build once the savings that were forgone equal the price of building. Whatever comes next,
//! that costs at most twice the best choice in hindsight. All costs are in core-seconds.

use std::{collections::BTreeMap, time::Duration};

use coordinator::{LEAST_COST_SECONDS, Reason};
use itertools::Itertools;
use model::TableId;

/// The shape that was seen longest ago makes room for a new one.
const MOST_SHAPES: usize = 128;

/// The latest statements of a shape show which of its literals vary. With fewer, some would agree by chance.
const LEAST_SAMPLES: usize = 4;
const MOST_SAMPLES: usize = 6;

/// Without it, a query that is cheap and rare would pay for a table in the end, and never for its upkeep.
const HALF_LIFE: Duration = Duration::from_secs(3600);

/// The price of the smallest table: its files, its commits, and its place in every statement's planning.
pub const LEAST_BUILD_SECONDS: f64 = 2.0;

/// Each table that fails or does not pay multiplies the price of the shape's next by this.
const SETBACK_TIMES: f64 = 4.0;

const MOST_REFUSED: usize = 8;

/// A smaller saving is within the error of its estimate.
const LEAST_SHARE: f64 = 0.2;

/// A shape whose best table would save less than this share may pay for other tables too.
const PROMISING_SHARE: f64 = 0.5;

/// `Sample` is what a statement asked for.
pub struct Shapes<Sample>(BTreeMap<u64, Shape<Sample>>);

struct Shape<Sample> {
    samples: Vec<Sample>,
    /// What each of those cost.
    latest_seconds: Vec<f64>,
    seen: Duration,
    /// These three are since it last had a table.
    statements: u64,
    spent_seconds: f64,
    /// What a perfect table would have saved, fading with its age.
    forgone_seconds: f64,
    review_at_seconds: f64,
    price_times: f64,
    /// Definitions that could not be built.
    refused: Vec<u64>,
    is_building: bool,
    /// The latest table that was found to serve it.
    table: Option<TableId>,
    /// Until a review shows otherwise.
    is_promising: bool,
}

/// A table that would serve a shape.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub digest: u64,
    /// While it is up to date.
    pub saved_share: f64,
    /// What its difference would add to a statement, on average.
    pub lag_seconds: f64,
    /// Of the time for which it would lag. A reader then does at worst without it.
    pub lag_share: f64,
    pub build_seconds: f64,
}

impl<Sample> Default for Shapes<Sample> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Sample> Shapes<Sample> {
    /// The statement cost `seconds`, of which `share` went to what the sample describes.
    pub fn hear(&mut self, now: Duration, key: u64, sample: Sample, seconds: f64, share: f64) {
        if self.0.len() >= MOST_SHAPES && !self.0.contains_key(&key) {
            let oldest = self.0.iter().min_by_key(|(_, shape)| (shape.is_building, shape.seen)).map(|(&key, _)| key);
            oldest.map(|key| self.0.remove(&key));
        }
        let shape = self.0.entry(key).or_insert_with(|| Shape {
            samples: Vec::new(),
            latest_seconds: Vec::new(),
            seen: now,
            statements: 0,
            spent_seconds: 0.0,
            forgone_seconds: 0.0,
            review_at_seconds: LEAST_BUILD_SECONDS,
            price_times: 1.0,
            refused: Vec::new(),
            is_building: false,
            table: None,
            is_promising: true,
        });
        shape.forgone_seconds *= 0.5_f64.powf((now - shape.seen).div_duration_f64(HALF_LIFE));
        shape.forgone_seconds += (seconds - LEAST_COST_SECONDS).max(0.0) * share;
        (shape.seen, shape.statements, shape.spent_seconds) =
            (now, shape.statements + 1, shape.spent_seconds + seconds);
        if shape.samples.len() == MOST_SAMPLES {
            shape.samples.remove(0);
            shape.latest_seconds.remove(0);
        }
        shape.samples.push(sample);
        shape.latest_seconds.push(seconds);
    }

    /// The costliest of those that may have paid for a table by now. Answer with `served` or `choose`.
    pub fn due(&self, may_start: impl Fn(&Sample) -> bool) -> Option<(u64, &[Sample])> {
        let is_due = |it: &Shape<_>| {
            !it.is_building && it.samples.len() >= LEAST_SAMPLES && it.forgone_seconds >= it.review_at_seconds
        };
        let due = self.0.iter().filter(|(_, shape)| is_due(shape) && may_start(&shape.samples[0]));
        let costliest = due.max_by(|(_, one), (_, other)| one.forgone_seconds.total_cmp(&other.forgone_seconds));
        costliest.map(|(&key, shape)| (key, &shape.samples[..]))
    }

    /// Whether it recurs, and a table of its own is likely to take most of its cost away.
    pub fn is_promising(&self, key: u64) -> bool {
        self.0.get(&key).is_some_and(|shape| shape.is_promising)
    }

    pub fn table(&self, key: u64) -> Option<TableId> {
        self.0.get(&key)?.table
    }

    /// It starts to pay from nothing, since this table serves it, or a build has failed.
    pub fn served(&mut self, key: u64, table: Option<TableId>) {
        if let Some(shape) = self.0.get_mut(&key) {
            shape.table = table.or(shape.table);
            (shape.statements, shape.spent_seconds, shape.forgone_seconds) = (0, 0.0, 0.0);
            (shape.review_at_seconds, shape.is_building) = (LEAST_BUILD_SECONDS, false);
        }
    }

    /// The position of the candidate that is to be built now, if the best is paid for. Then say `building` or `put_off`.
    pub fn choose(&mut self, key: u64, candidates: &[Candidate]) -> Option<(usize, Reason)> {
        let shape = self.0.get_mut(&key)?;
        // A shape's first statements meet cold caches, and build indexes. No table would save later ones that.
        let middle =
            shape.latest_seconds.iter().copied().sorted_by(f64::total_cmp).nth(shape.latest_seconds.len() / 2)?;
        let seconds_each = middle.min(shape.spent_seconds / shape.statements as f64);
        let possible = candidates.iter().enumerate().filter(|(_, it)| !shape.refused.contains(&it.digest));
        let net = possible.map(|(at, it)| (at, it.saved_share - (it.lag_seconds / seconds_each).min(it.lag_share)));
        let best = net.filter(|&(_, share)| share >= LEAST_SHARE).min_by(|one, other| other.1.total_cmp(&one.1));
        let Some((best, saved_share)) = best else {
            self.put_off(key);
            return None;
        };
        shape.is_promising = saved_share >= PROMISING_SHARE;
        // A build does what one statement does, and more.
        let build_seconds = LEAST_BUILD_SECONDS + candidates[best].build_seconds.max(seconds_each);
        shape.review_at_seconds = build_seconds * shape.price_times / saved_share;
        let reason = Reason { statements: shape.statements, seconds_each, build_seconds };
        (shape.forgone_seconds >= shape.review_at_seconds).then_some((best, reason))
    }

    /// Nothing can be built for it now. It is due again once it has cost as much again.
    pub fn put_off(&mut self, key: u64) {
        self.0
            .entry(key)
            .and_modify(|shape| (shape.review_at_seconds, shape.is_promising) = (2.0 * shape.forgone_seconds, false));
    }

    /// Until it is `served`.
    pub fn building(&mut self, key: u64) {
        self.0.entry(key).and_modify(|shape| shape.is_building = true);
    }

    /// The definition raised an error, or turned out far larger than its estimate.
    pub fn refuse(&mut self, key: u64, digest: u64) {
        match self.0.get_mut(&key) {
            Some(shape) if shape.refused.len() < MOST_REFUSED => shape.refused.push(digest),
            _ => self.raise_price(key),
        }
    }

    pub fn raise_price(&mut self, key: u64) {
        self.0.entry(key).and_modify(|shape| shape.price_times *= SETBACK_TIMES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROLLUP: Candidate =
        Candidate { digest: 1, saved_share: 1.0, lag_seconds: 0.0, lag_share: 1.0, build_seconds: 8.0 };
    const COPY: Candidate =
        Candidate { digest: 2, saved_share: 0.5, lag_seconds: 0.0, lag_share: 1.0, build_seconds: 8.0 };

    /// After how many statements, this far apart and at this cost, which candidate is built.
    fn until_built(shapes: &mut Shapes<()>, apart_seconds: u64, seconds: f64) -> Option<(u64, usize)> {
        (1..10_000).find_map(|count| {
            shapes.hear(Duration::from_secs(count * apart_seconds), 7, (), seconds, 1.0);
            let (key, _) = shapes.due(|_| true)?;
            let chosen = shapes.choose(key, &[ROLLUP, COPY]).inspect(|_| shapes.building(key));
            assert!(shapes.due(|_| true).is_none(), "it would be reviewed without end");
            Some((count, chosen?.0))
        })
    }

    #[test]
    fn a_table_is_built_once_the_savings_forgone_have_paid_for_it() {
        assert_eq!(until_built(&mut Shapes::default(), 0, 1.0), Some((11, 0)));
    }

    #[test]
    fn however_costly_a_statement_is_it_must_recur() {
        assert_eq!(until_built(&mut Shapes::default(), 0, 1000.0), Some((4, 0)));
    }

    #[test]
    fn cheap_statements_and_rare_ones_never_pay() {
        assert_eq!(until_built(&mut Shapes::default(), 0, LEAST_COST_SECONDS), None);
        assert_eq!(until_built(&mut Shapes::default(), 3600, 1.0), None);
    }

    #[test]
    fn what_was_refused_is_not_tried_again_and_a_table_that_did_not_pay_raises_the_price() {
        let mut shapes = Shapes::default();
        until_built(&mut shapes, 0, 1.0);
        shapes.refuse(7, ROLLUP.digest);
        shapes.served(7, None);
        assert_eq!(until_built(&mut shapes, 0, 1.0), Some((21, 1)));
        shapes.served(7, None);
        shapes.raise_price(7);
        assert_eq!(until_built(&mut shapes, 0, 1.0), Some((82, 1)));
    }

    #[test]
    fn a_table_is_judged_with_the_difference_that_its_readers_would_need() {
        let (mut shapes, lagging) = (Shapes::default(), Candidate { lag_seconds: 0.9, ..ROLLUP });
        (0..100).for_each(|_| shapes.hear(Duration::ZERO, 7, (), 1.0, 1.0));
        assert_eq!(shapes.choose(7, &[lagging, COPY]).unwrap().0, 1);
        assert!(shapes.choose(7, &[lagging]).is_none() && !shapes.is_promising(7));
    }

    #[test]
    fn a_shape_that_was_costly_only_while_caches_were_cold_gets_no_table_that_lags() {
        let (mut shapes, lagging) = (Shapes::default(), Candidate { lag_seconds: 0.05, ..ROLLUP });
        [[1.0; 20], [0.05; 20]].concat().into_iter().for_each(|it| shapes.hear(Duration::ZERO, 7, (), it, 1.0));
        assert!(shapes.choose(7, &[lagging]).is_none());
    }

    #[test]
    fn shapes_that_never_recur_push_out_only_each_other() {
        let mut shapes = Shapes::default();
        for count in 0..10_000 {
            shapes.hear(Duration::from_secs(count), if count % 100 == 0 { 0 } else { count }, (), 5.0, 1.0);
        }
        assert_eq!((shapes.0.len(), shapes.due(|_| true).unwrap().0, shapes.0[&0].statements), (MOST_SHAPES, 0, 100));
    }
}
