//! The lookup join, `fetching` in `shardline.without`: each node asks for the rows that its own keys need, and its own
//! rows stay where they are.
//!
//! That pays where a broadcast would send every node mostly rows that it has no use for, and a shuffle would move wide
//! rows or lose a partitioning. The keys go out stamped with their node, are joined where the other side lives, and the
//! matches come back to that node. The last join has the stamp among its keys, so the validator can prove it complete.
//!
//! A side that lives elsewhere is shuffled to meet the keys. If the join only asks whether there is a match, just the keys
//! come back: those that have one, or those that have none if they are fewer.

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
        cost::{self, STAGE_BYTES},
        estimate::{ColumnEstimate, Estimate},
    },
    search::{
        candidate::{Candidate, Choices, Step},
        partitioning::{Place, column_of, opposite},
        strategy::Pair,
    },
    technique::shrink::{Mover, SHUFFLE_STAGES, WORTH_SHARE, is_certain},
};

/// A node that needs more than this share of a side's keys does better with a broadcast.
const MAX_NEEDED_SHARE: f64 = 0.25;

/// A lookup join handles each asking row several times over, and waits for two exchanges. Keys that weigh more than
/// this share of their rows save too little for that (journal/147).
const MAX_KEYS_SHARE: f64 = 0.5;

/// The same if the other side must be shuffled as well. The lookup then only stands in for a shuffle of the asking rows, and
/// takes about as much CPU as sending two more texts with each.
const MAX_KEYS_SHARE_AWAY: f64 = 0.3;

impl Pair<'_> {
    /// Adds the joins in which the nodes of the other side look up their keys in `side`, which may move as one of `movers`.
    pub fn lookup_join(&self, choices: &mut Choices, side: Side, movers: &[Mover]) -> Option<()> {
        let (search, other) = (self.search, opposite(side));
        let (asker, keys) = (self.group(other).choices.cheapest(false)?, self.key_columns(other));
        let asked = asker.estimate.partial_groups(&keys, asker.nodes());
        let is_home = |it: &&Arc<Candidate>| it.partitioning.meeting_key(&self.join.keys, side).is_some();
        let at_home = self.group(side).choices.iter().find(is_home);
        let is_narrow = |asks: &Estimate, most_share: f64, receivers: f64| {
            let sent = |it: &Estimate| it.rows * cost::encoded_row_bytes(it, it.rows / asker.nodes() / receivers);
            sent(asks) <= most_share * sent(&asker.estimate)
        };
        let home = match at_home {
            Some(home) => home.clone(),
            None => {
                let most_share = if self.only_asks(side) { MAX_KEYS_SHARE } else { MAX_KEYS_SHARE_AWAY };
                is_narrow(&asker.estimate.project(&keys, &[]), most_share, search.owners.len() as f64).then_some(())?;
                self.brought_home(side, movers)?
            }
        };
        let needed = asked / asker.nodes() / home.estimate.groups(&self.key_columns(side));
        if asker.nodes() < 2.0 || needed > MAX_NEEDED_SHARE {
            return None;
        }
        // Two exchanges in a row, and mostly a stage, add to the wait.
        let is_small = asker.rows() * asker.estimate.row_bytes() < SHUFFLE_STAGES * STAGE_BYTES * asker.nodes();
        if is_small || search.knowledge.has_given_up(self.origin(other)) {
            return None;
        }
        // It is read twice, and both readings must find each row on the same node.
        let asker = match matches!(asker.step, Step::Source(..)) && is_certain(asker) {
            true => asker.clone(),
            false => {
                let rows = asker.rows() / asker.nodes();
                let keeping = cost::table(rows, asker.estimate.row_bytes(), asker.nodes(), search.memory_bytes());
                self.held(other, &Mover::plain(asker), STAGE_BYTES * asker.nodes() + keeping)
            }
        };
        let [ours, theirs] = search.spare.stamps;
        let columns = keys.iter().copied().unique().chain([theirs]).collect_vec();
        let again = stamped(&Arc::new(Candidate { cost: 0.0, summarized: None, ..Candidate::clone(&asker) }), theirs);
        let may_repeat =
            asked < WORTH_SHARE * asker.rows() || keys.iter().any(|&key| self.may_pile_up_nulls(&asker, key));
        let asks = match self.only_asks(side) {
            true if may_repeat => Arc::new(search.grouped(&again, &columns, vec![], true, &columns, asked)),
            true => again.project(&columns, vec![]),
            // A key that was asked for twice would be answered twice, so a partial distinct will not do.
            false => Arc::new(search.grouped(&again, &columns, vec![], false, &columns, asked)),
        };
        is_narrow(&asks.estimate, MAX_KEYS_SHARE, home.nodes()).then_some(())?;
        let asks =
            search.shuffle(&asks, &home.partitioning.meeting_key(&self.join.keys, side)?, &home.partitioning.place);

        let mut join = Join::clone(&self.join);
        let found = match self.only_asks(side) {
            true => self.verdicts(&asks, &home, theirs, &mut join)?,
            false => self.answers(side, &asks, &home, theirs, asked)?,
        };
        let found = search.send_back(&found, theirs, asker.nodes()).using(Technique::LookupJoin);
        let (left, right) = if side == Side::Right { (ours, theirs) } else { (theirs, ours) };
        join.keys.push(JoinKey { left, right, nulls_match: false });
        self.offer_as(choices, &Arc::new(join), side, &found, &stamped(&asker, ours)).then_some(())
    }

    /// Whether the keys alone decide what becomes of the other side's rows, and nothing of `side` is delivered.
    fn only_asks(&self, side: Side) -> bool {
        matches!(self.join.kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_))
            && self.join.residual == Expr::TRUE
            && self.key_columns(side).iter().all_unique()
    }

    /// The cheapest form of `side`, on the owners of its keys.
    fn brought_home(&self, side: Side, movers: &[Mover]) -> Option<Arc<Candidate>> {
        let (search, price) = (self.search, |it: &&Mover| it.shuffle_price(self.search.owners.len() as f64));
        let is_plain = |it: &&Mover| {
            it.reduced_by.is_none() && it.candidate.summarized.is_none() && !it.plan.partitioning.is_replicated()
        };
        let mover = movers.iter().filter(is_plain).min_by(|a, b| price(a).total_cmp(&price(b)))?;
        let measured = self.before_shuffle(side, mover, &Mover::plain(self.group(opposite(side)).choices.best())).0;
        Some(search.shuffle(&measured, &self.key_columns(side), &Place::Owners(search.owners.clone())))
    }

    /// The `asks` that decide the join, in the columns of the right side. Changes the `last` join to suit them.
    fn verdicts(
        &self,
        asks: &Arc<Candidate>,
        home: &Arc<Candidate>,
        stamp: Column,
        last: &mut Join,
    ) -> Option<Arc<Candidate>> {
        let unmatched_share = self.matching.rows(JoinKind::Anti, 1.0, 1.0);
        let (kind, share) = match last.kind {
            JoinKind::Semi | JoinKind::Anti if unmatched_share < self.matching.left => {
                (JoinKind::Anti, unmatched_share)
            }
            _ => (JoinKind::Semi, self.matching.left),
        };
        let found =
            self.search.join(&Arc::new(Join { kind, ..last.clone() }), asks, home, asks.estimate.filtered(share))?;
        let renames = last.keys.iter().map(|key| (key.right, key.left.into())).collect_vec();
        let columns = last.keys.iter().map(|key| key.right).chain([stamp]).collect_vec();
        if kind == JoinKind::Anti {
            // A NULL key may be among those without a match, and must find its rows again.
            last.keys.iter_mut().for_each(|key| key.nulls_match = true);
            last.kind = if last.kind == JoinKind::Anti { JoinKind::Semi } else { JoinKind::Anti };
        }
        Some(Arc::new(found).project(&columns, renames))
    }

    /// The rows of `home` that match one of the `asks`, once for each.
    fn answers(
        &self,
        side: Side,
        asks: &Arc<Candidate>,
        home: &Arc<Candidate>,
        stamp: Column,
        asked: f64,
    ) -> Option<Arc<Candidate>> {
        let other = opposite(side);
        let turned = |key: &JoinKey| JoinKey { left: column_of(key, other), right: column_of(key, side), ..*key };
        let keys = self.join.keys.iter().map(turned).collect();
        let join = Join { kind: JoinKind::Inner, build: Side::Left, keys, residual: Expr::TRUE, nearest: None };
        let columns = home.estimate.columns.iter().copied().chain([asks.estimate.of(stamp)]).collect();
        let rows = (asked * home.rows() * self.key_matching.pairs).max(1.0);
        self.search
            .join(&Arc::new(join), asks, home, Estimate { rows, most_rows: f64::INFINITY, columns })
            .map(Arc::new)
    }
}

pub fn stamped(plan: &Arc<Candidate>, stamp: Column) -> Arc<Candidate> {
    // All rows of a frame have the same stamp, so it takes no bits.
    let one = ColumnEstimate { range_bits: Some(0.0), guessed: false, ..ColumnEstimate::guess(stamp, 1.0) };
    let columns = plan.estimate.columns.iter().copied().chain([one]).collect();
    Arc::new(plan.then(Operator::Stamp(stamp), Estimate { columns, ..plan.estimate }))
}
