//! Enum types.
//!
//! A value is held as text: the rank of its label in a fixed number of digits, and then the label. So it sorts, compares and
//! hashes as it should and can be printed without its type's definition. Only making a value needs that.

use serde::{Deserialize, Serialize};

use crate::{TableId, element::Length};

/// In hexadecimal.
pub const RANK_DIGITS: usize = 8;

/// The ranks of new labels are this far apart, which leaves room for 16 more between two, in the worst order.
const RANK_STEP: u32 = 1 << 16;

/// Names an enum type, by the origin of the definition that has its labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumId(Length);

/// In their order, each with its rank. That never changes, since rows hold it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels(Vec<(u32, String)>);

impl EnumId {
    /// None if the origin does not fit into a `Type`.
    pub fn of(origin: TableId) -> Option<Self> {
        Some(Self(origin.0.into())).filter(|id| id.origin() == origin)
    }

    pub fn origin(self) -> TableId {
        TableId(self.0.into())
    }
}

impl Labels {
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(_, label)| label.as_str())
    }

    /// As rows hold them.
    pub fn values(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(rank, label)| format!("{rank:0RANK_DIGITS$x}{label}"))
    }

    /// Puts a label before the one at this position. None if no rank is left there.
    pub fn insert(&mut self, at: usize, label: &str) -> Option<()> {
        let before = at.checked_sub(1).map_or(0, |earlier| self.0[earlier].0);
        let rank = self.0.get(at).map_or(before.checked_add(RANK_STEP), |&(after, _)| Some(before.midpoint(after)))?;
        (rank > before).then(|| self.0.insert(at, (rank, label.into())))
    }
}

pub fn label_of(value: &str) -> &str {
    value.get(RANK_DIGITS..).unwrap_or_default()
}
