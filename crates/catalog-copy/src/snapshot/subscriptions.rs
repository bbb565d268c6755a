use std::sync::Arc;

use catalog_state::{
    state::objects::{Kind, ObjectKey},
    subscription::{Position, Subscription, SubscriptionChange},
};
use model::Result;

use super::Snapshot;

impl Snapshot {
    /// With its position.
    pub fn subscription(&self, name: &str) -> Option<(Arc<Subscription>, Position)> {
        self.read(|objects| objects.subscription(name))
    }

    /// In order.
    pub fn subscription_names(&self) -> Vec<String> {
        let name = |(key, _)| if let ObjectKey::Position(name) = key { Some(name) } else { None };
        self.all(Kind::Position).filter_map(name).collect()
    }

    pub(super) fn change_subscription(&mut self, change: &SubscriptionChange) -> Result<()> {
        let new = change.outcome(self.subscription(&change.name), self.subscription_names().len())?;
        self.overlay.set_subscription(&change.name, None, new);
        Ok(())
    }
}
