//! Many DISTINCT aggregates over one table, each in an aggregation of its own.
//!
//! Otherwise every row is repeated once for each of them, in all of their columns, which is quadratic in their number.

use itertools::Itertools;
use model::{Aggregate, AggregateCall, Column, Result, logical::Logical};

use super::{Builder, Rankings, sharing::is_cheap, tree};

/// Each aggregation has its own exchange, which for only two costs more than it saves.
const LEAST_ARGUMENTS: usize = 3;

/// Each also has operators of its own, and they all take memory at once.
const MOST_ARGUMENTS: usize = 16;

impl Builder {
    /// As `aggregate`, if `input` can be read again for each list of arguments, and will have the same rows.
    pub fn aggregate_apart(
        &mut self,
        input: &Logical,
        keys: &mut [Column],
        plain: &[AggregateCall],
        distinct: &[AggregateCall],
    ) -> Result<Option<Logical>> {
        let arguments = distinct.iter().map(|call| &call.args).unique().collect_vec();
        let is_rereadable = is_cheap(input) && !tree::is_volatile(input) && tree::outer_columns(input).is_empty();
        if !is_rereadable || !(LEAST_ARGUMENTS..=MOST_ARGUMENTS).contains(&arguments.len()) {
            return Ok(None);
        }
        let outputs = plain.iter().chain(distinct).map(|call| call.output).collect_vec();
        let of_arguments = |args| (Vec::new(), distinct.iter().filter(|call| &call.args == args).cloned().collect());
        let mut parts: Vec<(Vec<_>, Vec<_>)> = arguments.into_iter().map(of_arguments).collect();
        parts.extend((!plain.is_empty()).then(|| (plain.to_vec(), Vec::new())));
        let mut inputs = Vec::new();
        for (mut plain, mut distinct) in parts {
            let (copy, renaming) = self.copy(input)?;
            let mut results = outputs.iter().map(|output| tree::null(output.ty)).collect_vec();
            for call in plain.iter_mut().chain(&mut distinct) {
                tree::call_columns_mut(call).for_each(|column| *column = renaming[column]);
                let at = outputs.iter().position(|&output| output == call.output).expect("it is one of the calls");
                call.output = self.twin(call.output);
                results[at] = call.output.into();
            }
            let own_keys = keys.iter().map(|key| renaming[key]).collect_vec();
            let mut part = self.aggregate(copy, own_keys.clone(), plain, distinct, &Rankings::new());
            let results = self.compute(&mut part, results);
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
            Logical::Union { inputs, columns: [keys, &results[..]].concat() },
            keys.to_vec(),
            calls,
        )))
    }
}
