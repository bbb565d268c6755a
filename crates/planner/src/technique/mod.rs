//! The ways to send less. Each can be switched off, to measure what it alone saves and costs.

pub mod local_replicas;
pub mod lookup_join;
pub mod once;
pub mod point;
pub mod ranges;
pub mod reduce;
pub mod shrink;
pub mod skew;
pub mod threshold;

use std::{fmt, str::FromStr};

use itertools::Itertools;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Technique {
    Reduction,
    KeyBuckets,
    EarlyAggregation,
    LateColumns,
    PassedKeys,
    SharedFilters,
    LookupJoin,
    BroadcastOnce,
    HotKeys,
    NullKeys,
    FewReceivers,
    Relays,
    Grid,
    Sampling,
    LocalReplicas,
    Thresholds,
    Ranges,
    PointLookups,
    ReplicaGroups,
    EarlyFilters,
}

const NAMES: [(Technique, &str); 20] = [
    (Technique::Reduction, "reduction"),
    (Technique::KeyBuckets, "key_buckets"),
    (Technique::EarlyAggregation, "early_aggregation"),
    (Technique::LateColumns, "late_columns"),
    (Technique::PassedKeys, "passed_keys"),
    (Technique::SharedFilters, "shared_filters"),
    (Technique::LookupJoin, "fetching"),
    (Technique::BroadcastOnce, "broadcast_once"),
    (Technique::HotKeys, "hot_keys"),
    (Technique::NullKeys, "null_keys"),
    (Technique::FewReceivers, "few_receivers"),
    (Technique::Relays, "relays"),
    (Technique::Grid, "grid"),
    (Technique::Sampling, "sampling"),
    (Technique::LocalReplicas, "local_copies"),
    (Technique::Thresholds, "thresholds"),
    (Technique::Ranges, "ranges"),
    (Technique::PointLookups, "point_lookups"),
    (Technique::ReplicaGroups, "replica_groups"),
    (Technique::EarlyFilters, "early_filters"),
];

/// A set of techniques. As text, it is their names with commas between them, or `none`, or `all`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Techniques(u32);

impl Techniques {
    pub fn has(self, technique: Technique) -> bool {
        self.0 & 1 << technique as u32 != 0
    }

    pub fn with(self, technique: Technique) -> Self {
        Self(self.0 | 1 << technique as u32)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Technique> {
        Technique::all().filter(move |&technique| self.has(technique))
    }
}

impl Technique {
    pub fn all() -> impl Iterator<Item = Self> {
        NAMES.into_iter().map(|it| it.0)
    }
}

impl FromIterator<Technique> for Techniques {
    fn from_iter<I: IntoIterator<Item = Technique>>(techniques: I) -> Self {
        techniques.into_iter().fold(Self::default(), Self::with)
    }
}

impl FromStr for Techniques {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let named = |name: &str| NAMES.iter().find(|it| it.1 == name.trim()).map(|it| it.0).ok_or(());
        match text.to_lowercase().as_str() {
            "" | "none" => Ok(Self::default()),
            "all" => Ok(Technique::all().collect()),
            list => list.split(',').map(named).collect(),
        }
    }
}

impl fmt::Display for Technique {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(NAMES[*self as usize].1)
    }
}

impl fmt::Display for Techniques {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_empty() { f.write_str("none") } else { write!(f, "{}", self.iter().format(", ")) }
    }
}
