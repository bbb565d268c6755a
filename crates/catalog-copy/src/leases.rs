use std::collections::{BTreeMap, BTreeSet};

use catalog_state::IntentId;
use model::Version;

use crate::protocol::Request;

/// The pins and intents whose leases this node renews.
#[derive(Default)]
pub struct Holdings {
    pub pins: BTreeMap<Version, usize>,
    pub intents: BTreeSet<IntentId>,
}

impl Holdings {
    pub fn renewal(&self) -> Option<Request> {
        let oldest_pin = self.pins.keys().next().copied();
        (oldest_pin.is_some() || !self.intents.is_empty())
            .then(|| Request::Renew { oldest_pin, intents: self.intents.iter().copied().collect() })
    }
}
