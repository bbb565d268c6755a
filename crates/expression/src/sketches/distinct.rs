//! HyperLogLog, for `approx_count_distinct`.

use model::hash::remix;

use super::Sketch;

/// 16 KiB of registers give a standard error of 0.8%.
const INDEX_BITS: u32 = 14;
const REGISTERS: usize = 1 << INDEX_BITS;
const GREATEST_RANK: usize = (64 - INDEX_BITS) as usize + 1;

/// Up to this many hashes are kept as they are, so that a small group takes little memory and is counted exactly. Their
/// bytes are fewer than those of the registers, which tells the two forms apart.
const MOST_HASHES: usize = 1024;

/// All rows of one node share some bits of their key's own hash.
const SEED: u64 = 0xa99c;

#[derive(Clone)]
pub enum DistinctSketch {
    /// In order.
    Hashes(Vec<u64>),
    /// For each class of hashes, one more than the most trailing zeros seen.
    Registers(Box<[u8]>),
}

impl Default for DistinctSketch {
    fn default() -> Self {
        Self::Hashes(Vec::new())
    }
}

impl DistinctSketch {
    #[inline]
    fn add(&mut self, hash: u64) {
        match self {
            Self::Registers(registers) => {
                let rank = (hash | 1 << (64 - INDEX_BITS)).trailing_zeros() as u8 + 1;
                let register = &mut registers[(hash >> (64 - INDEX_BITS)) as usize];
                *register = rank.max(*register);
            }
            Self::Hashes(hashes) => match hashes.binary_search(&hash) {
                Ok(_) => {}
                Err(at) if hashes.len() < MOST_HASHES => hashes.insert(at, hash),
                Err(_) => {
                    let few = std::mem::replace(self, Self::Registers(vec![0; REGISTERS].into()));
                    self.merge(&few);
                    self.add(hash);
                }
            },
        }
    }

    /// By the estimator of "New cardinality estimation algorithms for HyperLogLog sketches" (2017), which needs no table of
    /// biases. Its correction for full registers matters only near 2^64 values, and is left out.
    pub fn estimate(&self) -> i64 {
        let registers = match self {
            Self::Hashes(hashes) => return hashes.len() as i64,
            Self::Registers(registers) => registers,
        };
        let mut with_rank = [0_u32; GREATEST_RANK + 1];
        registers.iter().for_each(|&rank| with_rank[usize::from(rank)] += 1);
        let all = REGISTERS as f64;
        let of_used = with_rank[1..].iter().rev().fold(0.0, |sum, &count| (sum + f64::from(count)) / 2.0);
        let (mut power, mut weight) = (f64::from(with_rank[0]) / all, 1.0);
        let mut of_empty = power;
        while power > 0.0 && power < 1.0 {
            power *= power;
            of_empty += power * weight;
            weight *= 2.0;
        }
        (all * all / (2.0 * std::f64::consts::LN_2) / (of_used + all * of_empty)).round() as i64
    }
}

impl Sketch for DistinctSketch {
    #[inline]
    fn insert(&mut self, key_hash: u64) {
        self.add(remix(key_hash, SEED));
    }

    fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (_, Self::Hashes(hashes)) => hashes.iter().for_each(|&hash| self.add(hash)),
            (Self::Registers(ours), Self::Registers(theirs)) => {
                ours.iter_mut().zip(theirs).for_each(|(ours, &theirs)| *ours = theirs.max(*ours));
            }
            (Self::Hashes(_), Self::Registers(_)) => {
                let few = std::mem::replace(self, other.clone());
                self.merge(&few);
            }
        }
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        match bytes.len() {
            REGISTERS => Self::Registers(bytes.into()),
            _ => Self::Hashes(bytes.as_chunks().0.iter().map(|&hash| u64::from_le_bytes(hash)).collect()),
        }
    }

    fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Hashes(hashes) => hashes.iter().flat_map(|hash| hash.to_le_bytes()).collect(),
            Self::Registers(registers) => registers.to_vec(),
        }
    }

    fn heap_bytes(&self) -> usize {
        match self {
            Self::Hashes(hashes) => hashes.capacity() * size_of::<u64>(),
            Self::Registers(_) => REGISTERS,
        }
    }
}
