//! Where subscriptions and their positions are among the objects.

use std::{io, sync::Arc};

use super::{
    Fault,
    objects::{Kind, NEWEST, Object, ObjectKey, Objects, Overlay},
    rows::{ReadRows, Rows},
};
use crate::subscription::{Position, Subscription, SubscriptionChange};

impl<R: ReadRows> Objects<'_, R> {
    pub fn subscription(&self, name: &str) -> io::Result<Option<(Arc<Subscription>, Position)>> {
        Ok(match (self.get(&ObjectKey::Subscription(name.into()))?, self.get(&ObjectKey::Position(name.into()))?) {
            (Some(Object::Subscription(subscription)), Some(Object::Position(position))) => {
                Some((subscription, position.into()))
            }
            (Some(Object::Subscription(subscription)), Some(Object::WitnessedPosition(lsn, witness))) => {
                Some((subscription, Position { lsn, witness: Some(witness) }))
            }
            _ => None,
        })
    }
}

impl Overlay {
    /// The definition is written only if it has changed, since it goes to every node.
    pub fn set_subscription(
        &mut self,
        name: &str,
        old: Option<&Subscription>,
        new: Option<(Arc<Subscription>, Position)>,
    ) {
        let keys = [ObjectKey::Subscription(name.into()), ObjectKey::Position(name.into())];
        let Some((subscription, position)) = new else { return keys.into_iter().for_each(|key| self.remove(key)) };
        let [definition_key, position_key] = keys;
        if old != Some(&*subscription) {
            self.put(definition_key, Object::Subscription(subscription));
        }
        let Position { lsn, witness } = position;
        self.put(position_key, witness.map_or(Object::Position(lsn), |it| Object::WitnessedPosition(lsn, it)));
    }
}

pub(super) fn apply(rows: &Rows, draft: &mut Overlay, change: &SubscriptionChange) -> Result<(), Fault> {
    let objects = draft.over(rows, NEWEST);
    let old = objects.subscription(&change.name)?;
    let count = objects.all(Kind::Position).collect::<io::Result<Vec<_>>>()?.len();
    let new = change.outcome(old.clone(), count)?;
    draft.set_subscription(&change.name, old.as_ref().map(|(subscription, _)| &**subscription), new);
    Ok(())
}
