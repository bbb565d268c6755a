//! Small commits that came with the answer to a pin, so that the statement need not wait for a pull (journal 3101).

use catalog_state::state::feed::{Position, Update};

use crate::HistoryMark;

/// The leader's update for a position that this node had when it asked for the pin. It has only inlined commits.
pub struct Offer {
    pub position: Position,
    pub update: Update,
    pub mark: HistoryMark,
}

impl Offer {
    /// The part that a mirror at `now` lacks. A pull may have taken it further meanwhile.
    pub(crate) fn after(self, now: &Position) -> Option<(Update, HistoryMark)> {
        let Self { position, mut update, mark } = self;
        let fits = (position.version..update.version).contains(&now.version)
            && position.manifests == now.manifests
            && now.cursor.is_none();
        update.objects.retain(|(_, made, _)| *made > now.version);
        update.inlined.as_mut()?.retain(|(made, _)| *made > now.version);
        fits.then_some((update, mark))
    }
}
