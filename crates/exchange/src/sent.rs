//! What senders report, so that receivers can tell when they have everything.

use std::collections::BTreeMap;

use bytes::Bytes;
use model::NodeId;
use serde::{Deserialize, Serialize};

/// What one sender, or several merged, report when they are done.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sent {
    /// Of the rows that went through outboxes.
    pub(crate) counts: RowCounts,
    /// The others, which are yet to be routed.
    pub(crate) piggybacked: Vec<Bytes>,
    pub(crate) piggybacked_rows: u64,
}

impl Sent {
    pub fn merge(&mut self, other: Self) {
        self.counts.merge(&other.counts);
        self.piggybacked.extend(other.piggybacked);
        self.piggybacked_rows += other.piggybacked_rows;
    }

    pub fn piggybacked_bytes(&self) -> usize {
        self.piggybacked.iter().map(Bytes::len).sum()
    }
}

/// What one sender, or several merged, put into an exchange for each receiver. Rows are counted, not frames, so that
/// frames may be merged on their way.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowCounts {
    everyone: u64,
    #[serde(with = "gaps")]
    each: BTreeMap<NodeId, u64>,
}

impl RowCounts {
    /// What `receiver` must expect.
    pub fn of(&self, receiver: NodeId) -> u64 {
        self.everyone + self.each.get(&receiver).unwrap_or(&0)
    }

    pub fn merge(&mut self, other: &Self) {
        self.everyone += other.everyone;
        other.each.iter().for_each(|(&receiver, &rows)| self.add(receiver, rows));
    }

    pub(crate) fn for_everyone(rows: u64) -> Self {
        Self { everyone: rows, each: BTreeMap::new() }
    }

    pub(crate) fn add(&mut self, receiver: NodeId, rows: u64) {
        if rows > 0 {
            *self.each.entry(receiver).or_default() += rows;
        }
    }
}

/// Each id travels as its distance from the one before, which fits in a byte.
mod gaps {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(each: &BTreeMap<NodeId, u64>, serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        serializer.collect_seq(each.iter().map(|(id, rows)| (id.0 - std::mem::replace(&mut last, id.0), rows)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<NodeId, u64>, D::Error> {
        let mut id = 0_u32;
        let absolute = |(gap, rows)| {
            id = id.wrapping_add(gap);
            (NodeId(id), rows)
        };
        Ok(Vec::<(u32, u64)>::deserialize(deserializer)?.into_iter().map(absolute).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_add_up_and_take_two_bytes_a_receiver() {
        let mut counts = RowCounts::default();
        (1..=400).for_each(|id| counts.add(NodeId(id), u64::from(id % 50 + 1)));
        counts.merge(&counts.clone());
        counts.merge(&RowCounts::for_everyone(5));
        assert_eq!((counts.of(NodeId(399)), counts.of(NodeId(401))), (105, 5));
        let bytes = model::encode(&counts);
        assert_eq!((bytes.len(), model::decode(&bytes)), (803, Ok(counts)));
    }
}
