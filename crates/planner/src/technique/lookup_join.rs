//! The lookup join, `fetching` in `shardline.without`: each node asks for the rows that its own keys need, and its own
//! rows stay where they are.
//!
//! That pays where a broadcast would send every node mostly rows that it has no use for, and a shuffle would move wide
//! rows or lose a partitioning. The keys go out stamped with their node, are joined where the other side lives, and the
//! matches come back to that node. The last join has the stamp among its keys, so the validator can prove it complete.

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
        partitioning::{column_of, opposite},
        strategy::Pair,
    },
    technique::shrink::{Mover, SHUFFLE_STAGES, is_certain},
};

/// A node that needs more than this share of a side's keys does better with a broadcast.
const MAX_NEEDED_SHARE: f64 = 0.25;

/// A lookup join handles each asking row several times over, and waits for two exchanges. Keys that weigh more than
/// this share of their rows save too little for that (journal/147).
const MAX_KEYS_SHARE: f64 = 0.5;

impl Pair<'_> {
    /// Adds the joins in which the nodes of the other side look up their keys in `side`.
    pub fn lookup_join(&self, choices: &mut Choices, side: Side) {
        let (search, other) = (self.search, opposite(side));
        let (Some(asker), keys) = (self.group(other).choices.cheapest(false), self.key_columns(other)) else { return };
        let is_home = |it: &&Arc<Candidate>| it.partitioning.meeting_key(&self.join.keys, side).is_some();
        let Some(home) = self.group(side).choices.iter().find(is_home) else { return };
        let asked = asker.estimate.partial_groups(&keys, asker.nodes());
        let needed = asked / asker.nodes() / home.estimate.groups(&self.key_columns(side));
        if asker.nodes() < 2.0 || needed > MAX_NEEDED_SHARE {
            return;
        }
        // Two exchanges in a row, and mostly a stage, add to the wait.
        let is_small = asker.rows() * asker.estimate.row_bytes() < SHUFFLE_STAGES * STAGE_BYTES * asker.nodes();
        if is_small || search.knowledge.has_given_up(self.origin(other)) {
            return;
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
        let Some(answers) = self.answers(side, &asker, home, theirs, asked) else { return };
        let (left, right) = if side == Side::Right { (ours, theirs) } else { (theirs, ours) };
        let mut join = Join::clone(&self.join);
        join.keys.push(JoinKey { left, right, nulls_match: false });
        self.offer_as(choices, &Arc::new(join), side, &answers, &stamped(&asker, ours));
    }

    /// The rows of `home` that match a key of `asker`, once on each node that has the key.
    fn answers(
        &self,
        side: Side,
        asker: &Arc<Candidate>,
        home: &Arc<Candidate>,
        stamp: Column,
        asked: f64,
    ) -> Option<Arc<Candidate>> {
        let (search, other) = (self.search, opposite(side));
        let columns = self.key_columns(other).into_iter().unique().chain([stamp]).collect_vec();
        let again = stamped(&Arc::new(Candidate { cost: 0.0, summarized: None, ..Candidate::clone(asker) }), stamp);
        // A key that was asked for twice would be answered twice, so a partial distinct will not do.
        let asks = Arc::new(search.grouped(&again, &columns, vec![], false, &columns, asked));
        let sent = |it: &Estimate| it.rows * cost::encoded_row_bytes(it, it.rows / asker.nodes() / home.nodes());
        if sent(&asks.estimate) > MAX_KEYS_SHARE * sent(&asker.estimate) {
            return None;
        }
        let key = home.partitioning.meeting_key(&self.join.keys, side)?;
        let asks = search.shuffle(&asks, &key, &home.partitioning.place);

        let turned = |key: &JoinKey| JoinKey { left: column_of(key, other), right: column_of(key, side), ..*key };
        let keys = self.join.keys.iter().map(turned).collect();
        let join = Join { kind: JoinKind::Inner, build: Side::Left, keys, residual: Expr::TRUE, nearest: None };
        let columns = home.estimate.columns.iter().copied().chain([asks.estimate.of(stamp)]).collect();
        let rows = (asked * home.rows() * self.matching.pairs).max(1.0);
        let found = search.join(&Arc::new(join), &asks, home, Estimate { rows, most_rows: f64::INFINITY, columns })?;
        Some(search.send_back(&Arc::new(found), stamp, asker.nodes()).using(Technique::LookupJoin))
    }
}

pub fn stamped(plan: &Arc<Candidate>, stamp: Column) -> Arc<Candidate> {
    // All rows of a frame have the same stamp, so it takes no bits.
    let one = ColumnEstimate { range_bits: Some(0.0), guessed: false, ..ColumnEstimate::guess(stamp, 1.0) };
    let columns = plan.estimate.columns.iter().copied().chain([one]).collect();
    Arc::new(plan.then(Operator::Stamp(stamp), Estimate { columns, ..plan.estimate }))
}
