//! Grouping sets from their finest groups: the coarser ones of a ROLLUP or a CUBE are sums of those, not of the rows.
//!
//! This is the split of an aggregation into partial results and their merge, which every exchange already makes. It
//! needs calls that can be merged, so not DISTINCT ones or those with an order.

use itertools::Itertools;
use model::{AggregateCall, Column, Expr, Result, Type, Value, logical::Logical};

use super::{Builder, is_one_of, tree};

/// A level is held for the next to read only if that spares its rows more than this many copies. Holding costs a stage.
const FEW_SETS: usize = 5;

/// After so many levels few groups are left, and a further stage would cost more than it saves.
const MOST_HELD_LEVELS: usize = 3;

/// A query's grouping sets, each with its number. A set lists positions among the keys.
type Sets<'a> = [(usize, &'a Vec<usize>)];

impl Builder {
    /// Computes `sets` of `keys`, if one of them has all keys and `calls` allow it. Changes `keys` to the result's, and
    /// returns the column that numbers the sets.
    ///
    /// Without such a set, as in `GROUPING SETS (a, b, c)`, the finest groups may be far more than those asked for.
    pub fn roll_up(
        &mut self,
        plan: &mut Logical,
        keys: &mut Vec<Column>,
        sets: &[Vec<usize>],
        calls: &[AggregateCall],
    ) -> Result<Option<Column>> {
        let numbered = sets.iter().enumerate().collect_vec();
        let can_merge = |call: &AggregateCall| call.function.merge().is_some() && call.order.is_empty();
        if finest(&numbered).is_none() || !calls.iter().all(can_merge) {
            return Ok(None);
        }
        let mut parts = Vec::new();
        self.add_levels(tree::take(plan), keys, numbered, calls, &mut parts)?;
        let set = self.names.column("grouping set", Type::Integer);
        *keys = keys.iter().map(|&key| self.twin(key)).collect();
        let columns = [set].into_iter().chain(keys.clone()).chain(calls.iter().map(|call| call.output)).collect();
        *plan = Logical::Union { inputs: parts, columns };
        Ok(Some(set))
    }

    /// Adds plans that together deliver the groups of `sets`, each with its columns: the set, the keys and the results.
    fn add_levels(
        &mut self,
        mut input: Logical,
        keys: &[Column],
        mut sets: Vec<(usize, &Vec<usize>)>,
        calls: &[AggregateCall],
        parts: &mut Vec<(Logical, Vec<Column>)>,
    ) -> Result<()> {
        let (mut keys, mut calls) = (keys.to_vec(), calls.to_vec());
        while let Some(at) = finest(&sets) {
            calls.iter_mut().for_each(|call| call.output = self.twin(call.output));
            input = tree::aggregate(input, sets[at].1.iter().map(|&key| keys[key]).collect(), calls.clone());
            for call in &mut calls {
                (call.function, call.args) = (call.function.merge().expect("it was checked"), vec![call.output]);
            }
            let blanked = keys.iter().enumerate().map(|(key, &column)| match sets[at].1.contains(&key) {
                true => column.into(),
                false => tree::null(column.ty),
            });
            let (blanked, rest) = (blanked.collect_vec(), [&sets[..at], &sets[at + 1..]].concat());
            let pays = rest.len() > FEW_SETS && parts.len() < MOST_HELD_LEVELS && finest(&rest).is_some();
            let is_held = pays && tree::outer_columns(&input).is_empty();
            if is_held {
                self.make_rereadable(&mut input)?;
            }
            keys = self.compute(&mut input, blanked);
            if !is_held {
                break;
            }
            let (mut level, renaming) = self.copy(&input)?;
            let mut columns = self.compute(&mut level, [number(sets[at].0)]);
            columns.extend(keys.iter().chain(calls.iter().map(|call| &call.output)).map(|column| renaming[column]));
            parts.push((level, columns));
            sets = rest;
        }
        calls.iter_mut().for_each(|call| call.output = self.twin(call.output));
        let lists = sets.iter().map(|(_, set)| set.to_vec()).collect_vec();
        let copy = self.expand_sets(&mut input, &mut keys, &lists, &mut calls.iter_mut().collect_vec());
        let results = calls.iter().map(|call| call.output).collect_vec();
        let mut rest = tree::aggregate(input, [&[copy], &keys[..]].concat(), calls);
        let renumbered = sets.iter().enumerate().flat_map(|(at, set)| [is_one_of(copy, [at]), number(set.0)]);
        let renumbered =
            Expr::call(model::Function::Case, renumbered.chain([copy.into()]).collect_vec(), Type::Integer);
        let set = if parts.is_empty() { vec![copy] } else { self.compute(&mut rest, [renumbered]) };
        parts.push((rest, [set, keys, results].concat()));
        Ok(())
    }
}

/// The position of a set that has some keys, and all those of the others.
fn finest(sets: &Sets) -> Option<usize> {
    model::interrupt::poll();
    let all = sets.iter().flat_map(|(_, set)| *set).unique().count();
    sets.iter().position(|(_, set)| all > 0 && set.iter().unique().count() == all)
}

fn number(set: usize) -> Expr {
    Expr::Literal(Value::Int(set as i64), Type::Integer)
}
