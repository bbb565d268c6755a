//! What `corr`, the covariances and the `regr_` aggregates keep of a set of rows, and what each makes of it.

use std::array::from_fn;

use model::hash::canonical_float;

const Y: usize = 0;
const X: usize = 1;

/// Of pairs of doubles, y and x. Merged in any order, by the formula of Youngs and Cramer.
///
/// The sums are of distances from one of the pairs. So they keep their digits for the spread, however large the values
/// are, and a constant has a spread of exactly zero.
#[derive(Clone, Copy, Default)]
pub struct CoMoments {
    count: f64,
    origin: [f64; 2],
    distances: [f64; 2],
    /// The sums of the squares, and of the products, of the deviations from the means.
    squares: [f64; 2],
    products: f64,
    overflowed: bool,
}

/// It is given at least one row, and `None` stands for NULL.
type Statistic = fn(&CoMoments) -> Option<f64>;

/// Plans name these by their positions, so new ones go at the end.
pub const STATISTICS: &[(&str, Statistic)] = &[
    ("corr", |it| (it.varies(X) && it.varies(Y)).then(|| it.products / (it.squares[X] * it.squares[Y]).sqrt())),
    ("covar_pop", |it| Some(it.products / it.count)),
    ("covar_samp", |it| (it.count > 1.0).then(|| it.products / (it.count - 1.0))),
    ("regr_avgx", |it| Some(it.sum(X) / it.count)),
    ("regr_avgy", |it| Some(it.sum(Y) / it.count)),
    ("regr_intercept", |it| it.varies(X).then(|| (it.sum(Y) - it.sum(X) * it.products / it.squares[X]) / it.count)),
    ("regr_r2", |it| {
        let explained = if it.varies(Y) { it.products * it.products / (it.squares[X] * it.squares[Y]) } else { 1.0 };
        it.varies(X).then_some(explained)
    }),
    ("regr_slope", |it| it.varies(X).then(|| it.products / it.squares[X])),
    ("regr_sxx", |it| Some(it.squares[X])),
    ("regr_sxy", |it| Some(it.products)),
    ("regr_syy", |it| Some(it.squares[Y])),
];

impl CoMoments {
    /// The short form of the state of one row. Equal pairs have equal bytes, so that DISTINCT can compare them.
    #[inline]
    pub fn pair(y: f64, x: f64) -> [[u8; 8]; 2] {
        [y, x].map(|value| canonical_float(value).to_le_bytes())
    }

    /// Reads what `pair` or `to_bytes` wrote. No bytes stand for no rows.
    #[inline(always)]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let parts = bytes.as_chunks().0;
        let two = |at: usize| [f64::from_le_bytes(parts[at]), f64::from_le_bytes(parts[at + 1])];
        match parts.len() {
            2 => Self::of(two(0)),
            8 => {
                let [count, products] = two(0);
                Self { count, products, origin: two(2), distances: two(4), squares: two(6), overflowed: false }
            }
            _ => Self::default(),
        }
    }

    /// Nothing for no rows.
    pub fn to_bytes(self) -> Option<Vec<u8>> {
        let parts = [[self.count, self.products], self.origin, self.distances, self.squares];
        (self.count > 0.0).then(|| parts.map(|two| two.map(f64::to_le_bytes)).as_flattened().concat())
    }

    #[inline(always)]
    fn of(pair: [f64; 2]) -> Self {
        let mut one = Self { count: 1.0, origin: pair, ..Self::default() };
        for at in [Y, X] {
            // Nothing has a distance from infinity, but the mean must still be infinite.
            if !pair[at].is_finite() {
                (one.origin[at], one.distances[at]) = (0.0, pair[at]);
                (one.squares[at], one.products) = (f64::NAN, f64::NAN);
            }
        }
        one
    }

    #[inline(always)]
    pub fn add(&mut self, other: &Self) {
        if self.count == 0.0 {
            *self = *other;
        } else if other.count > 0.0 {
            let added: [_; 2] = from_fn(|at| other.distances[at] + other.count * (other.origin[at] - self.origin[at]));
            // The difference of the two means, times both counts.
            let gaps: [_; 2] = from_fn(|at| self.count * added[at] - other.count * self.distances[at]);
            let scale = 1.0 / (self.count * other.count * (self.count + other.count));
            self.distances = from_fn(|at| self.distances[at] + added[at]);
            self.squares = from_fn(|at| self.squares[at] + (other.squares[at] + gaps[at] * gaps[at] * scale));
            self.products += other.products + gaps[X] * gaps[Y] * scale;
            self.count += other.count;
            self.overflowed |= other.overflowed | self.squares[X].is_infinite() | self.squares[Y].is_infinite();
        }
    }

    /// Whether finite values have led to an infinite sum.
    pub fn has_overflowed(&self) -> bool {
        self.overflowed || [Y, X].into_iter().any(|at| self.sum(at).is_infinite() && !self.squares[at].is_nan())
    }

    fn sum(&self, at: usize) -> f64 {
        self.origin[at] * self.count + self.distances[at]
    }

    fn varies(&self, at: usize) -> bool {
        self.squares[at] != 0.0
    }
}
