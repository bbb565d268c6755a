//! Every key, of however many columns, becomes one 64-bit code, so that one kind of table serves all joins.

use std::hash::BuildHasher;

use arrow::array::{Array, ArrayRef, RecordBatch};
use hashbrown::DefaultHashBuilder;

use super::{
    index::Pairs,
    shape::{Role, Shape},
};
use crate::{
    buckets::{NO_CODE, NONE},
    cells::{Cells, are_equal, bounds_of, hash_cell, is_integer, map_integers, nulls_of},
};

/// A stored key is asked for this many rows before it is compared.
const AHEAD_ROWS: usize = 12;

#[derive(Clone)]
pub enum Coder {
    /// Integer keys are the digits of one number, each counted from its least value. Equal codes are equal keys.
    Packed(Vec<Digit>),
    /// Any other key is hashed. The table sees to it that no two of its keys share a hash, and compares what it finds.
    Hashed { hasher: DefaultHashBuilder, nulls_match: Vec<bool> },
}

#[derive(Clone)]
pub struct Digit {
    least: i64,
    /// Multiplying by this divides a multiple of the key's step by that step, and takes any other number out of range.
    inverse_step: u64,
    /// How many values lie between the least and the greatest. NULL, if it matches, comes after them.
    values: u64,
    weight: u64,
    nulls_match: bool,
}

impl Coder {
    /// Each call draws a new seed.
    pub fn hashed(shape: &Shape) -> Self {
        Self::Hashed { hasher: DefaultHashBuilder::default(), nulls_match: shape.nulls_match.clone() }
    }

    /// What is subtracted from the key to give its code, if that is all. The usual key has no other digit that it could
    /// run into, so it needs no test of its range.
    pub fn only_offset(&self) -> Option<i64> {
        let Self::Packed(digits) = self else { return None };
        let &[Digit { least, inverse_step: 1, nulls_match: false, .. }] = &digits[..] else { return None };
        Some(least)
    }

    /// `keys` must be canonical. A key beyond the ranges of a packed coder has some code beyond those of all others.
    pub fn codes(&self, keys: &[ArrayRef], rows: usize) -> Vec<u64> {
        if let (Some(least), [key]) = (self.only_offset(), keys) {
            let mut codes = map_integers(key, move |value| value.wrapping_sub(least) as u64);
            forget_nulls(key, &mut codes);
            return codes;
        }
        match self {
            Self::Packed(digits) => {
                let mut terms = digits.iter().zip(keys).map(|(digit, key)| digit.terms(key));
                let mut codes = terms.next().unwrap_or_else(|| vec![0; rows]);
                terms.for_each(|terms| vectors::update(&mut codes, &terms, u64::saturating_add));
                codes
            }
            Self::Hashed { hasher, nulls_match } => {
                let mut codes = vec![0; rows];
                for key in keys {
                    add_hashes(key, hasher, &mut codes);
                }
                let strict_keys = keys.iter().zip(nulls_match).filter(|(_, nulls_match)| !**nulls_match);
                strict_keys.for_each(|(key, _)| forget_nulls(key, &mut codes));
                codes
            }
        }
    }
}

/// Each kind of cell has its own loop, in which hashing is inlined. A code keeps its highest bit clear.
fn add_hashes(key: &ArrayRef, hasher: &DefaultHashBuilder, codes: &mut [u64]) {
    #[inline(always)]
    fn add<'a>(cells: impl Iterator<Item = &'a [u8]>, hasher: &DefaultHashBuilder, codes: &mut [u64]) {
        for (code, cell) in codes.iter_mut().zip(cells) {
            *code = hash_cell(hasher, *code, cell) >> 1;
        }
    }
    let null_rows = nulls_of(key).map_or(Vec::new(), |nulls| model::form::positions(&!nulls.inner()));
    let before = vectors::gather(codes, &null_rows);
    match &Cells::new(key) {
        Cells::Varying { bytes, offsets } => {
            let bytes = bytes.as_slice();
            add(offsets.windows(2).map(|pair| &bytes[pair[0] as usize..pair[1] as usize]), hasher, codes);
        }
        Cells::Fixed { bytes, width: 16 } => add(bytes.as_chunks::<16>().0.iter().map(|it| &it[..]), hasher, codes),
        cells => add((0..key.len()).map(|row| cells.get(row)), hasher, codes),
    }
    null_rows.into_iter().zip(before).for_each(|(row, code)| codes[row as usize] = hasher.hash_one(code) >> 1);
}

fn forget_nulls(key: &ArrayRef, codes: &mut [u64]) {
    if let Some(nulls) = nulls_of(key) {
        model::form::positions(&!nulls.inner()).into_iter().for_each(|row| codes[row as usize] = NO_CODE);
    }
}

impl Digit {
    fn terms(&self, key: &ArrayRef) -> Vec<u64> {
        let &Self { least, inverse_step, values, weight, nulls_match } = self;
        let term = move |value: i64, inverse_step: u64, weight: u64| {
            let digit = (value.wrapping_sub(least) as u64).wrapping_mul(inverse_step);
            std::hint::select_unpredictable(digit < values, digit.wrapping_mul(weight), NO_CODE)
        };
        // Vectors are slow to multiply 64 bits.
        let mut terms = match (inverse_step, weight) {
            (1, 1) => map_integers(key, move |value| term(value, 1, 1)),
            (1, _) => map_integers(key, move |value| term(value, 1, weight)),
            _ => map_integers(key, move |value| term(value, inverse_step, weight)),
        };
        if let Some(nulls) = nulls_of(key) {
            let null_term = if nulls_match { values * weight } else { NO_CODE };
            model::form::positions(&!nulls.inner()).into_iter().for_each(|row| terms[row as usize] = null_term);
        }
        terms
    }
}

/// Sets to `NONE` the build row of each pair whose key in `stored` differs from its probe row's in `keys`.
pub fn forget_unequal(keys: &[ArrayRef], stored: &[ArrayRef], pairs: &mut Pairs) {
    for (key, stored) in keys.iter().zip(stored) {
        let (cells, stored_cells) = (Cells::new(key), Cells::new(stored));
        let any_null = key.null_count() + stored.null_count() > 0;
        // The places of all stored keys are read first, so that those loads overlap.
        let stored_cell = |&at: &u32| if at == NONE { &[][..] } else { stored_cells.get(at as usize) };
        let theirs = Vec::from_iter(pairs.build.iter().map(stored_cell));
        for (pair, (&row, found)) in pairs.probe.iter().zip(&mut pairs.build).enumerate().filter(|it| *it.1.1 != NONE) {
            vectors::prefetch(theirs.get(pair + AHEAD_ROWS).copied().unwrap_or_default(), 0);
            let (row, at) = (row as usize, *found as usize);
            let equal = match any_null && (key.is_null(row) || stored.is_null(at)) {
                true => key.is_null(row) && stored.is_null(at),
                false => are_equal(cells.get(row), theirs[pair]),
            };
            if !equal {
                *found = NONE;
            }
        }
    }
}

/// The least and greatest value so far of each integer key on the build side.
pub struct KeyRanges {
    /// None for a key that is no integer, or that has had only NULLs.
    pub bounds: Vec<Option<(i64, i64)>>,
    /// No build row is ever delivered or looked at.
    pub only_keys_matter: bool,
    all_integers: bool,
    step: u64,
    nulls_match: Vec<bool>,
}

impl KeyRanges {
    pub fn new(shape: &Shape) -> Self {
        let all_integers = shape.build.keys.iter().all(|&at| is_integer(shape.build.columns[at].ty));
        Self {
            bounds: vec![None; shape.build.keys.len()],
            only_keys_matter: shape.build.role == Role::Silent && shape.residual.is_none(),
            all_integers,
            step: shape.key_step,
            nulls_match: shape.nulls_match.clone(),
        }
    }

    #[cfg(test)]
    pub fn from_zero(greatest: i64) -> Self {
        let (bounds, nulls_match) = (vec![Some((0, greatest))], vec![false]);
        Self { bounds, only_keys_matter: false, all_integers: true, step: 1, nulls_match }
    }

    pub fn of(shape: &Shape, batch: &RecordBatch) -> Self {
        Self { bounds: shape.build.keys.iter().map(|&at| bounds_of(batch.column(at))).collect(), ..Self::new(shape) }
    }

    pub fn merge(&mut self, other: &Self) {
        for (bounds, &other) in self.bounds.iter_mut().zip(&other.bounds) {
            if let Some((least, greatest)) = other {
                *bounds = Some(bounds.map_or((least, greatest), |old| (old.0.min(least), old.1.max(greatest))));
            }
        }
    }

    /// The packed coder and its number of codes, if the keys are integers and fit into 64 bits.
    pub fn packed(&self) -> Option<(Coder, u64)> {
        let (mut digits, mut weight) = (Vec::new(), 1_u64);
        for (bounds, &nulls_match) in self.bounds.iter().zip(&self.nulls_match) {
            let values =
                bounds.map_or(Some(0), |(least, greatest)| (greatest.abs_diff(least) / self.step).checked_add(1))?;
            digits.push(Digit {
                least: bounds.map_or(0, |(least, _)| least),
                inverse_step: inverse(self.step),
                values,
                weight,
                nulls_match,
            });
            weight = weight.checked_mul(values.checked_add(nulls_match.into())?.max(1))?;
        }
        self.all_integers.then_some((Coder::Packed(digits), weight))
    }
}

/// Modulo 2 to the 64th. The first guess has three bits right, and each step of Newton's method doubles that.
fn inverse(odd: u64) -> u64 {
    (0..5).fold(odd, |guess, _| guess.wrapping_mul(2_u64.wrapping_sub(odd.wrapping_mul(guess))))
}
