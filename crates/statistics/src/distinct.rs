use model::hash::remix;
use serde::{Deserialize, Serialize};

const SEED: u64 = 0xd157;

/// A HyperLogLog sketch of the number of different values.
///
/// It is our own because the wire form is the point: two bytes a value for few values, half a byte a register for many.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "Packed", from = "Packed")]
pub(crate) struct Distinct {
    /// For each class of hashes, one more than the most trailing zeros seen. Their number is a power of two.
    registers: Vec<u8>,
}

impl Distinct {
    pub fn new(registers: usize) -> Self {
        Self { registers: vec![0; registers] }
    }

    #[inline]
    pub fn add(&mut self, key_hash: u64) {
        let hash = remix(key_hash, SEED);
        let at = (hash >> 48) as usize & (self.registers.len() - 1);
        self.registers[at] = self.registers[at].max((hash | 1 << 48).trailing_zeros() as u8 + 1);
    }

    pub fn merge(&mut self, other: &Self) {
        self.registers.iter_mut().zip(&other.registers).for_each(|(ours, &theirs)| *ours = theirs.max(*ours));
    }

    pub fn estimate(&self) -> f64 {
        let count = self.registers.len() as f64;
        let empty = self.registers.iter().filter(|&&rank| rank == 0).count() as f64;
        let sum: f64 = self.registers.iter().map(|&rank| 0.5_f64.powi(rank.into())).sum();
        let estimate = 0.7213 / (1.0 + 1.079 / count) * count * count / sum;
        // For few values, the share of registers that none has hit says more.
        if estimate < 2.5 * count && empty > 0.0 { count * (count / empty).ln() } else { estimate }
    }

    /// The estimate's standard error, as a share of it.
    pub fn error(&self) -> f64 {
        1.04 / (self.registers.len() as f64).sqrt()
    }
}

#[derive(Serialize, Deserialize)]
enum Packed {
    /// Each register that is not empty, behind the number of empty ones before it.
    Sparse { registers: u16, set: Vec<(u16, u8)> },
    /// Four bits a register, above the lowest one. The rare rank that does not fit hardly moves the estimate.
    Dense { lowest: u8, pairs: Vec<u8> },
}

impl From<Distinct> for Packed {
    fn from(Distinct { registers }: Distinct) -> Self {
        if registers.iter().filter(|&&rank| rank > 0).count() < registers.len() / 4 {
            let runs =
                registers.split_inclusive(|&rank| rank > 0).map(|run| (run.len() as u16 - 1, run[run.len() - 1]));
            return Self::Sparse { registers: registers.len() as u16, set: runs.filter(|run| run.1 > 0).collect() };
        }
        let lowest = registers.iter().copied().min().unwrap_or(0);
        let nibble = |rank: u8| (rank - lowest).min(15);
        Self::Dense { lowest, pairs: registers.chunks(2).map(|pair| nibble(pair[0]) | nibble(pair[1]) << 4).collect() }
    }
}

impl From<Packed> for Distinct {
    fn from(packed: Packed) -> Self {
        let registers = match packed {
            Packed::Sparse { registers: count, set } => {
                let runs = set.into_iter().flat_map(|(empty, rank)| std::iter::repeat_n(0, empty.into()).chain([rank]));
                runs.chain(std::iter::repeat(0)).take(count.into()).collect()
            }
            Packed::Dense { lowest, pairs } => {
                pairs.into_iter().flat_map(|pair| [lowest + (pair & 15), lowest + (pair >> 4)]).collect()
            }
        };
        Self { registers }
    }
}
