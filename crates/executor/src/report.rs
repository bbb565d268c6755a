use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use model::{HeldId, NodeId, SplitId, hash::remix};
use serde::{Deserialize, Serialize};
use shards::Written;
use statistics::Collector;

use crate::{hold::HeldPart, laps::Laps, meter::Usage};

/// What some nodes did in a run that they finished. Reports merge on their way up the tree, so no node reads more than a few.
#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub coverage: Coverage,
    pub holds: BTreeMap<HeldId, HeldPart>,
    pub written: Written,
    pub exported: Vec<files::Unnamed>,
    pub statistics: Option<Collector>,
    pub usage: Usage,
    /// The nodes that the others had to wait for.
    pub late: BTreeSet<NodeId>,
    /// Some node keeps so much memory for the attempt that it must hear of its end at once.
    pub keeps_much: bool,
    /// They travel beside the report, in `Up::Timed`.
    #[serde(skip)]
    pub laps: Laps,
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
        self.exported.extend(other.exported);
        match (&mut self.statistics, other.statistics) {
            (Some(ours), Some(theirs)) => ours.merge(theirs),
            (ours, theirs) => *ours = ours.take().or(theirs),
        }
        self.usage.merge(other.usage);
        self.late.extend(other.late);
        self.keeps_much |= other.keeps_much;
        other.laps.into_iter().for_each(|(part, laps)| self.laps.entry(part).or_default().extend(laps));
    }
}
