//! The few values that a scan wants of one column: the literals of `=` and IN, or the keys of a join's small side.

use std::sync::{Arc, OnceLock};

use arrow::{
    array::{ArrayRef, AsArray},
    buffer::BooleanBuffer,
    compute::cast,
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
}

impl Integers {
    fn new(values: &ArrayRef) -> Option<Self> {
        let values = cast(Some(values).filter(|it| it.data_type().is_integer())?, &DataType::Int64).ok()?;
        let mut all = HashSet::<i64>::with_capacity(values.len());
        all.extend(values.as_primitive::<Int64Type>().iter().flatten());
        let words = (all.len() * SIEVE_BITS_PER_KEY / 64).next_power_of_two();
        let mut sieve = vec![0; words];
        all.iter().for_each(|&key| sieve[(key >> 6) as usize & (words - 1)] |= 1 << (key & 63));
        Some(Self { sieve, all })
    }

    fn among(&self, values: &[impl Copy + Into<i64>]) -> BooleanBuffer {
        BooleanBuffer::collect_bool(values.len(), |row| {
            let value = values[row].into();
            let word = self.sieve[(value >> 6) as usize & (self.sieve.len() - 1)];
            word >> (value & 63) & 1 == 1 && self.all.contains(&value)
        })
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
