//! When a commit took effect (journal 3400).
//!
//! Its time is the catalog's, and is later than that of the commit before. But a user names a moment by some other clock,
//! such as that of the commit's coordinator. So the old state of a table ends at the earliest time that a believable clock
//! gave the commit, and the new one begins at the latest. No state claims the time in between.

use std::{collections::BTreeMap, io, ops::Range};

use model::history::PastState;

use super::{
    State,
    draft::Draft,
    objects::{NEWEST, Object, ObjectKey, Overlay},
    rows::{ReadRows, Rows, Space},
};
use crate::{Stamp, decision::CLOCK_SKEW_MICROS};

/// Clocks that were set back by up to this much show the same times twice, and no state claims those. After a larger step
/// the clocks had been wrong, and the times that they had shown are free again.
pub const MOST_REPEATED_MICROS: i64 = 86_400_000_000;

/// The median of the clocks wavers by less than this.
const WAVERS_MICROS: i64 = 100_000;

#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub micros: i64,
    /// The state before the commit has held until before this.
    earliest: i64,
    /// The state after it holds from this on.
    pub latest: i64,
    /// The time of the commit before, if that has turned out to be wrong.
    stepped_back_from: Option<i64>,
}

impl Moment {
    /// `sent` is the time at which the coordinator first sent the commit, by its own clock.
    pub fn of(rows: &Rows, sent: i64, stamp: Option<Stamp>) -> io::Result<Self> {
        let last = last(rows)?.unwrap_or(i64::MIN);
        let Some(stamp) = stamp else {
            // Before cluster version 10 there is only the coordinator's clock.
            let micros = if (0..CLOCK_SKEW_MICROS).contains(&last.saturating_sub(sent)) { last + 1 } else { sent };
            return Ok(Self { micros, earliest: micros, latest: micros, stepped_back_from: None });
        };
        let is_far_behind = last.saturating_sub(stamp.micros) > CLOCK_SKEW_MICROS;
        let stepped_back_from = (is_far_behind && stamp.is_settled).then_some(last);
        let micros = if stepped_back_from.is_some() { stamp.micros } else { stamp.micros.max(last + 1) };
        let sent = if sent.abs_diff(stamp.micros) <= CLOCK_SKEW_MICROS as u64 { sent } else { micros };
        let repeated_until = rows.read::<i64>(&Space::RepeatedUntil.key([]))?.max(stepped_back_from);
        let repeated_until = repeated_until.filter(|&until| until.saturating_sub(micros) <= MOST_REPEATED_MICROS);
        let latest = match is_far_behind && !stamp.is_settled {
            true => i64::MAX,
            false => stamp.latest.max(micros).max(sent).max(repeated_until.map_or(micros, |until| until + 1)),
        };
        Ok(Self { micros, earliest: stamp.earliest.min(sent), latest, stepped_back_from })
    }

    /// The times of a state that this ends. If none is certain, it gets the last microsecond, by which it can be named.
    pub fn span_since(self, began: Option<i64>) -> Range<i64> {
        began.filter(|&began| began < self.earliest).map_or(self.micros - 1..self.micros, |began| began..self.earliest)
    }

    pub fn record(self, rows: &mut Rows) -> io::Result<()> {
        rows.write(&last_key(), &self.micros)
    }
}

/// Whether past states claim times that the catalog's clock has yet to reach.
pub fn is_set_back(last: Option<i64>, now: i64) -> bool {
    last.is_some_and(|last| last.saturating_sub(now) > WAVERS_MICROS)
}

/// The time of the last commit that changed a table.
pub fn last(rows: &impl ReadRows) -> io::Result<Option<i64>> {
    rows.read(&last_key())
}

fn last_key() -> Vec<u8> {
    Space::Began.key([])
}

impl State {
    /// If the time has been set back, takes from the past states the times that are now to come.
    pub(super) fn follow_step_back(&mut self, rows: &mut Rows, moment: Moment) -> io::Result<()> {
        let Some(last) = moment.stepped_back_from else { return Ok(()) };
        rows.write(&Space::RepeatedUntil.key([]), &last)?;
        moment.record(rows)?;
        let (mut draft, mut ends) = (Draft::default(), BTreeMap::new());
        for state in Overlay::default().over(rows, NEWEST).past_states()?.into_iter().rev() {
            let end = ends.entry(state.origin).or_insert(moment.micros - 1);
            if state.until > *end {
                let shortened = PastState { from: state.from.min(*end - 1), until: *end, ..state };
                *end = shortened.from;
                draft.objects.put(ObjectKey::Past(shortened.id), Object::Past(shortened));
            }
        }
        self.publish(rows, draft)
    }
}
