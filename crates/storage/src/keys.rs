//! The few values that a scan wants of one column: the literals of `=` and IN, or the keys of a join's small side.

use std::{
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
};

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array},
    buffer::BooleanBuffer,
    compute::{cast, max, min},
    datatypes::{DataType, Int32Type, Int64Type},
};
use hashbrown::HashSet;
use model::{Column, Comparison, Expr, Function, Value, hash::key_hashes};

use crate::RuntimeFilter;

/// A sieve has this many bits for each key, so that few other values pass it.
const SIEVE_BITS_PER_KEY: usize = 64;

/// So few rows are tested by a binary search of the keys.
const SEARCHED_ROWS_PER_KEY: usize = 4;
const MOST_SEARCHED_ROWS: usize = 256;

pub(crate) struct Keys {
    /// The column's index among those of the request.
    pub column: usize,
    /// In order, each once. A row whose value has another key hash is of no use.
    pub hashes: Vec<u64>,
}

impl Keys {
    pub fn new(column: usize, values: &ArrayRef) -> Self {
        let mut hashes = key_hashes(std::slice::from_ref(values), values.len());
        hashes.sort_unstable();
        hashes.dedup();
        Self { column, hashes }
    }

    /// Passes the rows that have one of the keys, which were made from `values`.
    pub fn filter(&self, values: &ArrayRef) -> RuntimeFilter {
        let (values, sorted, (hashes, integers)) =
            (values.clone(), self.hashes.clone(), <(OnceLock<_>, OnceLock<_>)>::default());
        Arc::new(move |key| {
            let (rows, of_rows) = (key[0].len(), || key_hashes(key, key[0].len()).into_iter());
            // After a lookup there are about as many rows as keys, and no set is worth making.
            if rows <= SEARCHED_ROWS_PER_KEY * sorted.len() && rows <= MOST_SEARCHED_ROWS {
                return of_rows().map(|hash| sorted.binary_search(&hash).is_ok()).collect();
            }
            match (integers.get_or_init(|| Integers::new(&values)), key[0].data_type()) {
                (Some(wanted), DataType::Int32) => wanted.among(key[0].as_primitive::<Int32Type>().values()),
                (Some(wanted), DataType::Int64) => wanted.among(key[0].as_primitive::<Int64Type>().values()),
                _ => {
                    let hashes = hashes.get_or_init(|| HashSet::<u64>::from_iter(sorted.iter().copied()));
                    of_rows().map(|hash| hashes.contains(&hash)).collect()
                }
            }
        })
    }

    /// The range of the `values` that the keys were made from, if they are all integers within it.
    pub fn gapless(&self, values: &ArrayRef) -> Option<RangeInclusive<i64>> {
        let values = as_integers(values).filter(|values| values.null_count() == 0)?;
        let (least, greatest) = (min(&values)?, max(&values)?);
        (greatest.abs_diff(least) == self.hashes.len() as u64 - 1).then_some(least..=greatest)
    }

    /// Those from the lowest hash to the highest.
    pub fn within(&self, (low, high): (u64, u64)) -> &[u64] {
        let from_low = &self.hashes[self.hashes.partition_point(|&hash| hash < low)..];
        &from_low[..from_low.partition_point(|&hash| hash <= high)]
    }
}

/// Integer keys are tested by their low bits first, which is several times as fast as hashing each row.
struct Integers {
    sieve: Vec<u64>,
    all: HashSet<i64>,
    /// The least key, if the sieve has a bit for each integer from there to the greatest. Then it decides alone.
    exact_from: Option<i64>,
}

fn as_integers(values: &ArrayRef) -> Option<Int64Array> {
    Some(cast(Some(values).filter(|it| it.data_type().is_integer())?, &DataType::Int64).ok()?.as_primitive().clone())
}

impl Integers {
    fn new(values: &ArrayRef) -> Option<Self> {
        let values = as_integers(values)?;
        let mut all = HashSet::<i64>::with_capacity(values.len());
        all.extend(values.iter().flatten());
        let words = (all.len() * SIEVE_BITS_PER_KEY / 64).next_power_of_two();
        let mut sieve = vec![0; words];
        all.iter().for_each(|&key| sieve[(key >> 6) as usize & (words - 1)] |= 1 << (key & 63));
        let is_exact = |&least: &i64| all.iter().all(|key| key.abs_diff(least) < 64 * words as u64);
        Some(Self { exact_from: min(&values).filter(is_exact), sieve, all })
    }

    fn among(&self, values: &[impl Copy + Into<i64>]) -> BooleanBuffer {
        let passes = |value: i64| self.sieve[(value >> 6) as usize & (self.sieve.len() - 1)] >> (value & 63) & 1 == 1;
        let (rows, value, bits) = (values.len(), |row: usize| values[row].into(), 64 * self.sieve.len() as u64);
        match self.exact_from {
            Some(least) => BooleanBuffer::collect_bool(rows, |row| {
                passes(value(row)) & (value(row) >= least) & (value(row).abs_diff(least) < bits)
            }),
            None => BooleanBuffer::collect_bool(rows, |row| passes(value(row)) && self.all.contains(&value(row))),
        }
    }
}

/// The column that `condition` compares with a list of literals, and those. They may be of a wider type, which hashes alike.
pub(crate) fn listed(condition: &Expr) -> Option<(Column, ArrayRef)> {
    let mut pairs = Vec::new();
    alternatives(condition, &mut pairs)?;
    let subject = pairs.first()?.0;
    let column = subject.hashes_as()?;
    let values = pairs.iter().map(|&(of, item)| match item {
        Expr::Literal(value, ty) if of == subject && ty.physical() == subject.ty().physical() => Some(value),
        _ => None,
    });
    Some((column, Value::to_array(subject.ty(), values.collect::<Option<Vec<_>>>()?)))
}

/// Adds the two sides of each equality, if `condition` is true only where one of those is.
fn alternatives<'a>(condition: &'a Expr, pairs: &mut Vec<(&'a Expr, &'a Expr)>) -> Option<()> {
    let Expr::Call { function, args, .. } = condition else { return None };
    match (function, &args[..]) {
        (Function::Or, _) => return args.iter().try_for_each(|arg| alternatives(arg, pairs)),
        (Function::Compare(Comparison::Equal), [item @ Expr::Literal(..), subject] | [subject, item]) => {
            pairs.push((subject, item));
        }
        (Function::In, [subject, list @ ..]) => pairs.extend(list.iter().map(|item| (subject, item))),
        _ => return None,
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integer_keys_pass_exactly_their_rows_however_they_are_spread() {
        let rows = Vec::from_iter((-300..300).chain([i64::MIN, i64::MIN + 64, i64::MAX - 64, i64::MAX]));
        let cases: [(&[i64], _); 6] = [
            (&[7, 7], Some(7..=7)),
            (&[1, -1, 0, 1], Some(-1..=1)),
            (&[-60, 3, 67], None),
            (&[0, 128], None),
            (&[i64::MAX], Some(i64::MAX..=i64::MAX)),
            (&[i64::MIN, i64::MAX], None),
        ];
        for (wanted, range) in cases {
            let values: ArrayRef = Arc::new(Int64Array::from(wanted.to_vec()));
            let keys = Keys::new(0, &values);
            let passed = keys.filter(&values)(&[Arc::new(Int64Array::from(rows.clone()))]);
            assert!(passed.iter().eq(rows.iter().map(|row| wanted.contains(row))), "{wanted:?}");
            assert_eq!(keys.gapless(&values), range);
        }
        let with_null: ArrayRef = Arc::new(Int64Array::from(vec![Some(1), None, Some(3)]));
        assert_eq!(Keys::new(0, &with_null).gapless(&with_null), None);
    }
}
