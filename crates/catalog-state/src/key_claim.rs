//! What a commit says of the unique keys that it adds to a table.

use model::{TableId, Version};
use serde::{Deserialize, Serialize};

/// The writer has found none of its `keys` among the rows that others had committed through `checked`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyClaim {
    pub table: TableId,
    pub keys: NewKeys,
    pub checked: Version,
    /// If it is overtaken, it asks other writers to wait this long for its next try. Zero asks for no turn.
    pub turn_millis: u32,
    /// How long it has itself waited for another writer's turn to end.
    pub waited_millis: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NewKeys {
    /// In order.
    Listed(Vec<KeyDigest>),
    /// They are too many to list, so any key may be among them.
    Unlisted,
}

/// Equal keys have equal digests. Where unequal ones do, a writer merely checks again.
pub type KeyDigest = [u8; 4];

impl NewKeys {
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Listed(digests) if digests.is_empty())
    }

    pub fn listed(&self) -> &[KeyDigest] {
        if let Self::Listed(digests) = self { digests } else { &[] }
    }

    pub fn may_share_one_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Listed(ours), Self::Listed(theirs)) => theirs.iter().any(|key| ours.binary_search(key).is_ok()),
            _ => !self.is_empty() && !other.is_empty(),
        }
    }
}

impl Default for NewKeys {
    fn default() -> Self {
        Self::Listed(Vec::new())
    }
}
