//! Verifies a match in the other direction: with the rollup's definition written back in, the query must be what it was.
//!
//! Matching searches, and this only compares. A mistake there thus becomes an error, and never a wrong answer.

use std::collections::HashSet;

use itertools::Itertools;
use model::{
    Aggregate, Expr, Function, Result,
    derived::{Definition, Measure},
};

use super::{
    algebra::Binding,
    block::{Block, Equalities, unpadded},
    rollup::{Match, Partial, bind, own_conditions},
};
use crate::{prepare::conditions::substitute, validate::require};

pub fn check(block: &Block, definition: &Definition, found: &Match) -> Result<()> {
    let leaves = found.leaves.iter().copied().chain(found.others.iter().map(|it| it.0));
    require(leaves.sorted().eq(0..block.leaves.len()), "a match loses a table or repeats one")?;
    require(found.leaves.len() == definition.sides().len(), "a rollup has a table that its query lacks")?;
    let binding = bind(block, definition, &found.leaves);
    require(binding.is_some(), "a rollup reads a column that its table lacks")?;
    let binding = binding.unwrap_or_default();
    let keys = found.columns.iter().copied().zip(definition.keys.iter().map(|it| substitute(it, &binding))).collect();
    let unfolding = Unfolding { block, definition, binding, keys };
    let defined = |all: &[Expr]| all.iter().map(|it| substitute(it, &unfolding.binding)).collect_vec();
    let unfolded = |all: &[Expr]| all.iter().map(|it| substitute(it, &unfolding.keys)).collect_vec();
    let set = |all: &[Expr]| -> HashSet<_> {
        all.iter().filter(|it| !block.equalities.imply(it)).map(|it| block.equalities.spelling(it)).collect()
    };

    for (side, &at) in definition.sides().into_iter().zip(&found.leaves) {
        let (leaf, side) = (&block.leaves[at], &definition.relations[side]);
        let is_same = side.iter().map(|it| it.table).eq(leaf.tables())
            && side[0].kind() == leaf.kind()
            && set(&defined(side[0].on())) == set(&own_conditions(block, at));
        require(is_same, "a rollup joins a table otherwise than its query")?;
    }
    let keeps_join = |(at, on): &(usize, Vec<Expr>)| set(&unfolded(on)) == set(block.leaves[*at].on());
    require(found.others.iter().all(keeps_join), "a match changes a join")?;
    let conditions = [defined(&definition.conditions), unfolded(&found.conditions)].concat();
    let keeps_rows = Equalities::new(&conditions, &unpadded(&block.leaves)) == block.equalities
        && set(&conditions) == set(&block.conditions);
    require(keeps_rows, "a match changes a condition")?;
    let keeps_groups = found.keys.len() == block.keys.len()
        && found.keys.iter().zip(&block.keys).all(|(ours, theirs)| unfolding.is(ours, &theirs.1));
    require(keeps_groups, "a match changes the groups")?;
    let keeps_calls = found.partials.len() == block.calls.len()
        && definition.measures.first() == Some(&Measure::ROWS)
        && found.partials.iter().zip(&block.calls).all(|(partial, call)| unfolding.gives(partial, &call.1));
    require(keeps_calls, "a match changes an aggregate")
}

struct Unfolding<'a> {
    block: &'a Block<'a>,
    definition: &'a Definition,
    binding: Binding,
    keys: Binding,
}

impl Unfolding<'_> {
    fn is(&self, ours: &Expr, theirs: &Expr) -> bool {
        self.block.equalities.spelling(&substitute(ours, &self.keys)) == self.block.equalities.spelling(theirs)
    }

    fn gives(&self, partial: &Partial, call: &Measure) -> bool {
        let of = |result: &Expr| Measure { argument: Some(result.clone()), ..*call };
        match (partial, &call.argument) {
            (&Partial::Stored { measure, counted_by }, argument) => {
                let needs_count = call.function == Aggregate::Sum && call.is_subtractable();
                let count = Measure { argument: argument.clone().filter(|_| needs_count), ..Measure::ROWS };
                self.stores(measure, call) && self.stores(counted_by, &count)
            }
            (Partial::Constant(value), Some(argument)) => self.is(value, argument) && !call.ty.has_equal_spellings(),
            (Partial::Case(arms, otherwise), Some(Expr::Call { function: Function::Case, args, .. })) => {
                let mut pairs = arms.iter().zip(args.iter().tuples());
                args.len() == 2 * arms.len() + 1
                    && pairs.all(|(ours, (condition, result))| {
                        self.is(&ours.0, condition) && self.gives(&ours.1, &of(result))
                    })
                    && self.gives(otherwise, &of(&args[args.len() - 1]))
            }
            _ => false,
        }
    }

    fn stores(&self, at: usize, call: &Measure) -> bool {
        let (stored, equalities) = (&self.definition.measures[at], &self.block.equalities);
        (stored.function, stored.ty) == (call.function, call.ty)
            && match (&stored.argument, &call.argument) {
                (Some(ours), Some(theirs)) => {
                    equalities.spelling(&substitute(ours, &self.binding)) == equalities.spelling(theirs)
                }
                (None, theirs) => theirs.as_ref().is_none_or(|it| self.block.is_never_null(it)),
                (Some(_), None) => false,
            }
    }
}
