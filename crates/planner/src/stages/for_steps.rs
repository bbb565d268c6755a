//! What `steps` needs to know of the planner's state.

use model::{
    Column, HeldId,
    plan::{Hop, Hot, Operator, Route},
};

use crate::{
    Goal, Planner,
    search::candidate::{Candidate, Step},
    steps::{Size, WRITTEN_ROW},
    validate::Validator,
};

impl Planner {
    pub(crate) fn validator(&self) -> &Validator {
        &self.validator
    }

    pub(crate) fn lookup_stamps(&self) -> [Column; 2] {
        self.spare.stamps
    }

    /// The held results that the stage last given out, or a later one, may read.
    pub(crate) fn live_holds(&self) -> Vec<HeldId> {
        let superseded = self.superseded();
        self.knowledge.readable().filter(|id| !superseded.contains(id)).collect()
    }

    /// One for each job of the stage last given out.
    pub(crate) fn job_plans(&self) -> impl Iterator<Item = &Candidate> {
        self.rounds.last().into_iter().flat_map(|round| {
            let holds = round.holds.iter().map(|it| &*it.candidate);
            holds.chain(round.samples.iter().map(|it| &*it.candidate)).chain(round.is_last().then_some(&*round.plan))
        })
    }

    /// On one node. None for a recursive query, whose rounds have planners of their own.
    pub(crate) fn rows_to_the_end(&self) -> Option<f64> {
        let (plan, mut rows) = (&self.rounds.last().filter(|_| self.parts.is_none())?.plan, 0.0);
        plan.walk(&mut |it| rows += Size::work_of(self, it));
        let written = if let Goal::Write(_) = self.goal { WRITTEN_ROW * plan.rows() / plan.nodes() } else { 0.0 };
        Some(rows + written)
    }

    /// On one node: the rows of the largest result that the present plan holds or is about to, and all rows that it moves.
    pub(crate) fn rows_held_and_moved(&self) -> (f64, f64) {
        let (mut held, mut moved) = (0.0_f64, 0.0);
        let mut count = |it: &Candidate| match &it.step {
            Step::Source(operator, _) if !matches!(**operator, Operator::Held { .. }) => {}
            Step::Source(..) | Step::Checkpoint(_) => held = held.max(it.rows() / it.nodes()),
            Step::Exchange(..) => moved += it.rows() / it.nodes(),
            _ => {}
        };
        self.rounds.last().into_iter().for_each(|round| round.plan.walk(&mut count));
        (held, moved)
    }

    /// The key by which the present plan shuffles a result that it is about to hold, in one hop and without exceptions.
    pub(crate) fn next_key(&self, id: HeldId) -> Option<&[Column]> {
        let round = self.rounds.last()?;
        let (origin, mut found) = (round.holds.iter().find(|it| it.hold.id == id)?.checkpoint.origin, None);
        round.plan.walk(&mut |it| {
            if let Step::Exchange(Route::ToShards(key) | Route::Spread(key), exceptions, _) = &it.step
                && (exceptions.hop, &exceptions.hot, exceptions.nulls_stay) == (Hop::Only, &Hot::None, false)
                && matches!(it.inputs[0].step, Step::Checkpoint(checkpoint) if checkpoint.origin == origin)
            {
                found = Some(&key[..]);
            }
        });
        found
    }
}
