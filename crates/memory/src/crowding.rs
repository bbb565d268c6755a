//! Tells a statement that is too large from one that only found others in its way.

use model::Error;

/// An error's fields are frozen, so the hint is also the mark.
const HINT: &str = "Other statements or cursors hold much of it. Run this one again when they have ended.";

pub(crate) fn marked(error: Error, is_crowded: bool) -> Error {
    if is_crowded { error.with_hint(HINT) } else { error }
}

/// Whether a statement ran out of memory or spill space while others held so much that it may well succeed without them.
pub fn is_from_crowding(error: &Error) -> bool {
    error.hint.as_deref() == Some(HINT)
}
