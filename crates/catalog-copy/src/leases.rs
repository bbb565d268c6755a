use std::collections::{BTreeMap, BTreeSet};

use catalog_state::IntentId;
use model::{ClusterVersion, Version};

use crate::protocol::Request;

/// The pins and intents whose leases this node renews.
#[derive(Default)]
pub struct Holdings {
    pub pins: BTreeMap<Version, usize>,
    pub intents: BTreeSet<IntentId>,
}

impl Holdings {
    pub fn renewal(&self, version: ClusterVersion) -> Option<Request> {
        let (pins, intents) = (self.pins.keys().copied(), self.intents.iter().copied());
        (!self.pins.is_empty() || !self.intents.is_empty())
            .then(|| Request::renewal(pins.collect(), intents.collect(), version))
    }
}
