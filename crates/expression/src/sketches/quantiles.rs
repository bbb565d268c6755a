//! A histogram whose buckets widen as values come, for `approx_quantile`.
//!
//! A bucket has the doubles that agree in all but their lowest bits, so its width is a share of its values, as in DDSketch.
//! Only as many bits are dropped as bring the buckets that are in use within `MOST_BUCKETS`. So few different values stay
//! exact, and values that lie close together, such as times, get narrow buckets.

use model::hash::canonical_float;

use super::Sketch;

/// They take 48 KiB. Values of one sign that span nine powers of ten then have buckets of at most 1.6% of their size.
const MOST_BUCKETS: usize = 2048;

const SIGN: u64 = 1 << 63;

#[derive(Clone, Default)]
pub struct QuantileSketch {
    dropped_bits: u8,
    /// In order. None is empty.
    buckets: Vec<Bucket>,
}

/// Its ends are values that were seen, as numbers that sort as the doubles do.
#[derive(Clone, Copy)]
struct Bucket {
    least: u64,
    greatest: u64,
    rows: u64,
}

impl Bucket {
    #[inline]
    fn absorb(&mut self, other: Self) {
        self.least = self.least.min(other.least);
        self.greatest = self.greatest.max(other.greatest);
        self.rows += other.rows;
    }
}

impl QuantileSketch {
    /// An estimate of `percentile_disc`. It lies between the least and the greatest value of the true one's bucket.
    pub fn quantile(&self, fraction: f64) -> Option<f64> {
        let rows: u64 = self.buckets.iter().map(|bucket| bucket.rows).sum();
        let mut before = ((fraction * rows as f64).ceil() as u64).min(rows).saturating_sub(1);
        let bucket = self.buckets.iter().find(|it| before.checked_sub(it.rows).map(|rest| before = rest).is_none())?;
        let [least, greatest] =
            [bucket.least, bucket.greatest].map(|key| f64::from_bits(if key & SIGN == 0 { !key } else { key ^ SIGN }));
        Some(match before {
            0 => least,
            _ if before + 1 == bucket.rows => greatest,
            _ if !(greatest - least).is_finite() => least,
            _ => (least + (greatest - least) * (before as f64 / (bucket.rows - 1) as f64)).min(greatest),
        })
    }

    #[inline]
    fn add(&mut self, added: Bucket) {
        let dropped = self.dropped_bits;
        match self.buckets.binary_search_by_key(&(added.least >> dropped), |bucket| bucket.least >> dropped) {
            Ok(at) => self.buckets[at].absorb(added),
            Err(at) if self.buckets.len() < MOST_BUCKETS => self.buckets.insert(at, added),
            Err(_) => {
                self.widen_to(dropped + 1);
                self.add(added);
            }
        }
    }

    fn widen_to(&mut self, dropped_bits: u8) {
        self.dropped_bits = dropped_bits;
        self.buckets.dedup_by(|later, earlier| {
            (later.least >> dropped_bits == earlier.least >> dropped_bits).then(|| earlier.absorb(*later)).is_some()
        });
    }
}

impl Sketch for QuantileSketch {
    #[inline]
    fn insert(&mut self, double: u64) {
        let bits = canonical_float(f64::from_bits(double)).to_bits();
        let key = if bits & SIGN == 0 { bits | SIGN } else { !bits };
        self.add(Bucket { least: key, greatest: key, rows: 1 });
    }

    fn merge(&mut self, other: &Self) {
        if other.dropped_bits > self.dropped_bits {
            self.widen_to(other.dropped_bits);
        }
        other.buckets.iter().for_each(|&bucket| self.add(bucket));
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let Some((&dropped_bits, rest)) = bytes.split_first() else { return Self::default() };
        let buckets = rest.as_chunks().0.as_chunks().0.iter().map(|words| {
            let [least, greatest, rows] = words.map(u64::from_le_bytes);
            Bucket { least, greatest, rows }
        });
        Self { dropped_bits, buckets: buckets.collect() }
    }

    fn to_bytes(&self) -> Vec<u8> {
        let words = self.buckets.iter().flat_map(|bucket| [bucket.least, bucket.greatest, bucket.rows]);
        [self.dropped_bits].into_iter().chain(words.flat_map(u64::to_le_bytes)).collect()
    }

    fn heap_bytes(&self) -> usize {
        self.buckets.capacity() * size_of::<Bucket>()
    }
}
