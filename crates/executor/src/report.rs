use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use model::{ExchangeId, HeldId, NodeId, SplitId, hash::remix, plan::OperatorProfile};
use serde::{Deserialize, Serialize};
use shards::Written;
use statistics::Collector;

use crate::hold::HeldPart;

/// What some nodes did in a stage. Reports merge on their way up the tree, so no node reads more than a few.
#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub coverage: Coverage,
    pub holds: BTreeMap<HeldId, HeldPart>,
    pub written: Written,
    pub statistics: Option<Collector>,
    /// Empty unless the attempt is profiled.
    pub operators: Vec<OperatorProfile>,
    /// What each exchange's receivers got from other nodes.
    pub exchange_bytes: BTreeMap<ExchangeId, u64>,
    pub control_bytes: u64,
    pub spilled_bytes: u64,
    /// The nodes that the others had to wait for.
    pub late: BTreeSet<NodeId>,
}

/// The fragments that ran to their end, and the splits that they answered for.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    pub fragments: u64,
    splits: u64,
    /// A sum of hashes, so that one split read twice cannot make up for another that was missed.
    checksum: u32,
}

impl Coverage {
    pub fn add_scan(&mut self, splits: &[SplitId]) {
        for split in splits {
            self.merge(&Self { fragments: 0, splits: 1, checksum: remix(split.0.into(), 0) as u32 });
        }
    }

    fn merge(&mut self, other: &Self) {
        self.fragments += other.fragments;
        self.splits += other.splits;
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

impl Report {
    pub fn merge(&mut self, other: Self) {
        self.coverage.merge(&other.coverage);
        for (id, part) in other.holds {
            match self.holds.entry(id) {
                Entry::Occupied(mut ours) => ours.get_mut().merge(part),
                Entry::Vacant(none) => drop(none.insert(part)),
            }
        }
        self.written.merge(other.written);
        match (&mut self.statistics, other.statistics) {
            (Some(ours), Some(theirs)) => ours.merge(theirs),
            (ours, theirs) => *ours = ours.take().or(theirs),
        }
        self.operators.resize(self.operators.len().max(other.operators.len()), OperatorProfile::default());
        for (ours, theirs) in self.operators.iter_mut().zip(other.operators) {
            ours.rows += theirs.rows;
            ours.micros = ours.micros.max(theirs.micros);
            ours.busiest = std::cmp::max_by_key(ours.busiest, theirs.busiest, |&(_, rows)| rows);
        }
        other.exchange_bytes.into_iter().for_each(|(id, bytes)| *self.exchange_bytes.entry(id).or_default() += bytes);
        self.control_bytes += other.control_bytes;
        self.spilled_bytes += other.spilled_bytes;
        self.late.extend(other.late);
    }
}
