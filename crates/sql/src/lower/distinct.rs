//! Many DISTINCT aggregates over one input, which is read again for each of their arguments.
//!
//! Otherwise every row is repeated once for each argument, in all of their columns, which is quadratic in their number.
//! Percentiles and `mode` are among them, and would sort all that once for each argument.

use itertools::Itertools;
use model::{Aggregate, AggregateCall, Column, Expr, Physical, Result, Type, Value, logical::Logical};

use super::{Builder, Candidates, Rankings, grouping::can_roll_up_distinct, is_one_of, sharing::is_cheap, tree};

/// Each aggregation has its own exchange. For only two arguments that costs more than it saves, unless one is a text or a
/// UUID, which would be copied to be blanked, and would make every key wide (journal 2883).
const LEAST_ARGUMENTS: usize = 3;

/// From so many on, it pays to hold an input that cannot simply be scanned again.
const LEAST_ARGUMENTS_TO_HOLD: usize = 6;

/// Each aggregation also has operators of its own, and they all take memory at once. So beyond this many arguments, those
/// that are alike share one.
const MOST_AGGREGATIONS: usize = 16;

/// Each argument counts toward the query's limit of relations.
const MOST_ARGUMENTS: usize = 1000;

/// The calls that have one list of arguments.
type Calls = Vec<AggregateCall>;

/// A plan with the columns of its keys, and what gives each of its calls' outputs, or else NULL.
type Part = (Logical, Vec<Column>, Vec<(Column, Expr)>);

impl Builder {
    /// As `aggregate`, if `input` can be read again for each list of arguments, and will have the same rows.
    ///
    /// With several `sets` it is as `roll_up_distinct`, and the number of the set becomes the first key.
    pub fn aggregate_apart(
        &mut self,
        input: &mut Logical,
        keys: &mut Vec<Column>,
        sets: &[Vec<usize>],
        (plain, distinct): (&[AggregateCall], &[AggregateCall]),
        rankings: &Rankings,
    ) -> Result<Option<Logical>> {
        if rankings.values().any(Candidates::reads_columns) {
            return Ok(None);
        }
        let of_arguments = |args| distinct.iter().filter(|call| &call.args == args).cloned().collect_vec();
        let lists = distinct.iter().map(|call| &call.args).unique().map(of_arguments).collect_vec();
        let is_wide = |it: &Column| matches!(it.ty.physical(), Physical::Utf8 | Physical::Bytes16);
        let least = match is_cheap(input) && !tree::is_volatile(input) {
            true => LEAST_ARGUMENTS - usize::from(distinct.iter().flat_map(|call| &call.args).any(is_wide)),
            false if rankings.is_empty() => LEAST_ARGUMENTS_TO_HOLD,
            false => LEAST_ARGUMENTS,
        };
        if sets.len() > 1 && !(lists.len() <= MOST_AGGREGATIONS && can_roll_up_distinct(keys, sets, plain, distinct)) {
            return Ok(None);
        }
        if !(least..=MOST_ARGUMENTS).contains(&lists.len()) || !tree::outer_columns(input).is_empty() {
            return Ok(None);
        }
        let (shares, mut classes) = (lists.len() > MOST_AGGREGATIONS, Vec::<Vec<Calls>>::new());
        for list in lists {
            match classes.iter_mut().find(|class| shares && are_alike(&class[0], &list, rankings)) {
                Some(class) => class.push(list),
                None => classes.push(vec![list]),
            }
        }
        if classes.len() > MOST_AGGREGATIONS {
            return Ok(None);
        }
        self.make_rereadable(input)?;
        let mut parts = Vec::new();
        for class in classes {
            parts.push(match &class[..] {
                [only] => self.aggregate_copy(input, (keys, sets), (Vec::new(), only.clone()), rankings)?,
                _ => self.aggregate_alike(input, keys, &class, rankings)?,
            });
        }
        if !plain.is_empty() {
            parts.push(self.aggregate_copy(input, (keys, sets), (plain.to_vec(), Vec::new()), rankings)?);
        }
        keys.splice(..0, (sets.len() > 1).then(|| parts[0].1[0]));
        let (outputs, mut inputs) = (plain.iter().chain(distinct).map(|call| call.output).collect_vec(), Vec::new());
        for (mut part, own_keys, results) in parts {
            let result = |output: &Column| {
                results.iter().find(|it| it.0 == *output).map_or(tree::null(output.ty), |it| it.1.clone())
            };
            let results = self.compute(&mut part, outputs.iter().map(result));
            inputs.push((part, [own_keys, results].concat()));
        }
        // Each part has a row for every group, so a result's minimum is the only value that it has.
        keys.iter_mut().for_each(|key| *key = self.twin(*key));
        let results = outputs.iter().map(|&output| self.twin(output)).collect_vec();
        let pick = |(&result, output)| AggregateCall {
            function: Aggregate::Min,
            args: vec![result],
            order: Vec::new(),
            output,
        };
        let calls = results.iter().zip(outputs).map(pick).collect();
        Ok(Some(tree::aggregate(
            Logical::Union { inputs, columns: [&keys[..], &results].concat() },
            keys.to_vec(),
            calls,
        )))
    }

    fn aggregate_copy(
        &mut self,
        input: &Logical,
        (keys, sets): (&[Column], &[Vec<usize>]),
        (mut plain, mut distinct): (Calls, Calls),
        rankings: &Rankings,
    ) -> Result<Part> {
        let ((mut copy, renaming), mut results) = (self.copy(input)?, Vec::new());
        let originals = distinct.clone();
        for call in plain.iter_mut().chain(&mut distinct) {
            tree::call_columns_mut(call).for_each(|column| *column = renaming[column]);
            let own = self.twin(call.output);
            results.push((std::mem::replace(&mut call.output, own), own.into()));
        }
        let mut keys = keys.iter().map(|key| renaming[key]).collect_vec();
        if sets.len() > 1 {
            let set = self.roll_up_distinct(&mut copy, &mut keys, sets, (&plain, &distinct));
            return Ok((copy, set.into_iter().chain(keys).collect(), results));
        }
        let rankings = rankings_of(&distinct, &originals, rankings);
        Ok((self.aggregate(copy, keys.clone(), plain, distinct, &rankings), keys, results))
    }

    /// Puts the values of all arguments into one column, and groups by the number of the argument too.
    fn aggregate_alike(
        &mut self,
        input: &Logical,
        keys: &[Column],
        class: &[Calls],
        rankings: &Rankings,
    ) -> Result<Part> {
        let mut inputs = Vec::new();
        for (number, calls) in class.iter().enumerate() {
            let (mut copy, renaming) = self.copy(input)?;
            let mut own = keys.iter().chain(&calls[0].args).map(|column| renaming[column]).collect_vec();
            own.extend(self.compute(&mut copy, [Expr::Literal(Value::Int(number as i64), Type::Integer)]));
            inputs.push((copy, own));
        }
        let own_keys = keys.iter().map(|&key| self.twin(key)).collect_vec();
        let (value, number) = (self.twin(class[0][0].args[0]), self.names.column("distinct argument", Type::Integer));
        if keys.is_empty() {
            // There is a result even without rows. A NULL makes it, and adds nothing to it.
            let columns = vec![self.twin(value), self.twin(number)];
            let rows = (0..class.len()).map(|number| vec![Value::Null, Value::Int(number as i64)]).collect();
            inputs.push((Logical::Values { columns: columns.clone(), rows }, columns));
        }
        let own =
            |call: &AggregateCall| AggregateCall { args: vec![value], output: self.twin(call.output), ..call.clone() };
        let (calls, mut results) = (class[0].iter().map(own).collect_vec(), Vec::new());
        for (at, list) in class.iter().enumerate() {
            let result = |own: &AggregateCall| tree::when(is_one_of(number, [at]), own.output.into());
            results.extend(list.iter().map(|call| call.output).zip(calls.iter().map(result)));
        }
        let values = Logical::Union { inputs, columns: [&own_keys[..], &[value, number]].concat() };
        let rankings = rankings_of(&calls, &class[0], rankings);
        let part = self.aggregate(values, [&own_keys[..], &[number]].concat(), Vec::new(), calls, &rankings);
        Ok((part, own_keys, results))
    }
}

/// Gives each of the `copies` the ranking of its original.
fn rankings_of(copies: &Calls, originals: &Calls, rankings: &Rankings) -> Rankings {
    let pairs = copies.iter().zip(originals);
    pairs.filter_map(|(copy, original)| Some((copy.output, rankings.get(&original.output)?.clone()))).collect()
}

/// Whether both apply the same functions to one argument of the same type.
fn are_alike(ours: &Calls, theirs: &Calls, rankings: &Rankings) -> bool {
    let shape = |call: &AggregateCall| match (&call.args[..], &call.order[..]) {
        ([argument], []) => Some((call.function, argument.ty, call.output.ty, rankings.get(&call.output))),
        _ => None,
    };
    ours.len() == theirs.len() && ours.iter().zip(theirs).all(|(a, b)| shape(a).is_some() && shape(a) == shape(b))
}
