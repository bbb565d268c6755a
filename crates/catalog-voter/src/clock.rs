//! The catalog's time: the median of the voters' wall clocks, so that no one of them can move it (journal 3400).
//!
//! The leader's steady clock carries it on. If the median jumps, as it does on a cluster of one, the steady clock counts
//! until the jump has lasted. Nothing here does I/O or reads a clock.

use std::{collections::BTreeMap, ops::RangeInclusive};

use catalog_state::{Stamp, decision::CLOCK_SKEW_MICROS, state::moments::MOST_REPEATED_MICROS};
use model::NodeId;

/// A smaller difference from the steady clock is no jump.
const JITTER_MICROS: u64 = 20_000;

/// A jump is believed once it has lasted this long.
const SETTLES_MICROS: i64 = 30_000_000;

/// A clock that no other confirms must run evenly for this long before anything is erased on its word.
const TRUSTED_ALONE_MICROS: i64 = 3_600_000_000;

/// The time is asked for far more often. After a longer gap the process was paused, or its steady clock has leapt.
const LONGEST_GAP_MICROS: i64 = 5_000_000;

/// A smaller step back hides only what was committed a moment ago.
const REPEATS_MICROS: i64 = 1_000_000;

/// A state that would end earlier than this before its commit gets no time at all, or it would seem old.
const MOST_BEHIND_MICROS: i64 = 3_600_000_000;

/// All times are in microseconds. An *offset* is what a wall clock is ahead of the leader's steady clock.
#[derive(Default)]
pub struct Clock {
    /// Those of the other voters. Each is only known to within the round trip of its call.
    others: BTreeMap<NodeId, RangeInclusive<i64>>,
    voters: usize,
    believed: Option<Believed>,
    /// That of an earlier leader's time, less the delay of its commit. It only decides between two middle clocks.
    recalled: Option<i64>,
    last_steady: i64,
    /// The time from which it was last set back. The clocks have shown all earlier ones.
    shown_until: Option<i64>,
    /// The median has just jumped back, so it shows times for the second time.
    is_repeating: bool,
}

#[derive(Clone, Copy)]
struct Believed {
    offset: i64,
    /// Whether a majority, of at least two clocks, has ever agreed with it.
    was_confirmed: bool,
    since: i64,
    /// When the median jumped away from it.
    differs_since: Option<i64>,
}

impl Clock {
    /// The other voters.
    pub fn set_voters(&mut self, others: &[NodeId]) {
        self.others.retain(|voter, _| others.contains(voter));
        self.voters = others.len() + 1;
    }

    pub fn recall(&mut self, offset: i64) {
        self.recalled = Some(offset);
    }

    /// The voter's wall clock showed `wall` at some time `during` the call, by the steady clock.
    pub fn hear(&mut self, voter: NodeId, wall: i64, during: RangeInclusive<i64>) {
        // All three readings are rounded down.
        self.others.insert(voter, wall - during.end() - 1..=wall - during.start() + 1);
    }

    /// Whether no further voter's clock is needed to tell the time.
    pub fn has_heard_enough(&self, steady: i64, wall: i64) -> bool {
        self.voters == self.others.len() + 1 || self.confirms(self.medians(wall - steady)[0], wall - steady)
    }

    /// `wall` is the leader's own clock.
    pub fn stamp(&mut self, steady: i64, wall: i64) -> Stamp {
        if steady - std::mem::replace(&mut self.last_steady, steady) > LONGEST_GAP_MICROS {
            self.others.clear();
            self.recalled = None;
            self.believed = self.believed.map(|it| Believed { since: steady, was_confirmed: false, ..it });
        }
        let (own, [low, high]) = (wall - steady, self.medians(wall - steady));
        let earlier = self.believed.map(|it| it.offset).or(self.recalled).unwrap_or(low);
        // Of an even number of clocks, either middle one may be right.
        let median = if earlier.abs_diff(low) <= earlier.abs_diff(high) { low } else { high };
        let is_confirmed = self.confirms(median, own);
        let new = Believed { offset: median, was_confirmed: is_confirmed, since: steady, differs_since: None };
        let believed = self.believed.insert(match self.believed {
            Some(old) if old.offset.abs_diff(median) <= JITTER_MICROS => {
                Believed { was_confirmed: old.was_confirmed || is_confirmed, since: old.since, ..new }
            }
            Some(old) if is_confirmed && !old.was_confirmed => new,
            Some(old) if old.differs_since.is_none_or(|since| steady - since < SETTLES_MICROS) => {
                Believed { differs_since: old.differs_since.or(Some(steady)), ..old }
            }
            Some(Believed { offset, differs_since: Some(since), .. }) => {
                self.shown_until = self.shown_until.max((median < offset).then_some(steady + offset));
                Believed { since, ..new }
            }
            _ => new,
        });
        let offset = believed.offset;
        self.is_repeating = offset - median > REPEATS_MICROS;
        self.shown_until.take_if(|until| *until - (steady + offset) > MOST_REPEATED_MICROS);
        let is_near = |other: &i64| other.abs_diff(offset) <= CLOCK_SKEW_MICROS as u64;
        let near = || [low, high].into_iter().filter(is_near).chain([offset]);
        let is_as_recalled = self.recalled.is_some_and(|it| it.abs_diff(median) <= CLOCK_SKEW_MICROS as u64);
        let ahead = if believed.was_confirmed || is_as_recalled { median } else { high };
        Stamp {
            micros: steady + offset,
            earliest: if offset - median > MOST_BEHIND_MICROS {
                i64::MIN
            } else {
                steady + near().fold(median, i64::min)
            },
            latest: (steady + near().fold(ahead, i64::max)).max(self.shown_until.unwrap_or(i64::MIN)),
            is_settled: believed.differs_since.is_none()
                && is_near(&low)
                && is_near(&high)
                && steady - believed.since >= SETTLES_MICROS,
        }
    }

    /// The time, unless the clocks have just been set back, so that a user's time could mean either of two moments.
    pub fn unambiguous_time(&mut self, steady: i64, wall: i64) -> Option<i64> {
        Some(self.stamp(steady, wall).micros).filter(|_| !self.is_repeating)
    }

    /// The time, if it is certain enough that something may be erased for its age.
    pub fn certain_time(&mut self, steady: i64, wall: i64) -> Option<i64> {
        let micros = self.stamp(steady, wall).micros;
        let believed = self.believed.filter(|it| it.differs_since.is_none())?;
        let is_trusted_alone = self.voters == 1 && steady - believed.since >= TRUSTED_ALONE_MICROS;
        (is_trusted_alone || self.confirms(believed.offset, wall - steady)).then_some(micros)
    }

    /// The two middle offsets. Each is the leader's own if the calls cannot tell it from that, since that one is exact.
    fn medians(&self, own: i64) -> [i64; 2] {
        let mut offsets = Vec::from_iter(self.nearest_to(own, own));
        offsets.sort_unstable();
        [offsets[(offsets.len() - 1) / 2], offsets[offsets.len() / 2]]
    }

    fn confirms(&self, offset: i64, own: i64) -> bool {
        let agreeing = self.nearest_to(offset, own).filter(|it| it.abs_diff(offset) <= CLOCK_SKEW_MICROS as u64);
        agreeing.count() > (self.voters / 2).max(1)
    }

    fn nearest_to(&self, offset: i64, own: i64) -> impl Iterator<Item = i64> {
        self.others.values().map(move |range| offset.clamp(*range.start(), *range.end())).chain([own])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i64 = 1_000_000;
    const DAY: i64 = 86_400 * SECOND;
    const EPOCH: i64 = 20_000 * DAY;

    fn hearing(errors: &[i64]) -> Clock {
        let (mut clock, others) = (Clock::default(), Vec::from_iter((2..).take(errors.len()).map(NodeId)));
        clock.set_voters(&others);
        others.iter().zip(errors).for_each(|(&voter, error)| clock.hear(voter, EPOCH + error, -100..=100));
        clock
    }

    /// By how much the earliest, the chosen and the latest time are off, when the leader's clock is off by `error`.
    fn errors(clock: &mut Clock, seconds: i64, error: i64) -> [i64; 3] {
        let now = EPOCH + seconds * SECOND;
        clock.last_steady = seconds * SECOND;
        let stamp = clock.stamp(seconds * SECOND, now + error);
        [stamp.earliest, stamp.micros, stamp.latest].map(|time| time - now)
    }

    fn certain_error(clock: &mut Clock, seconds: i64, error: i64) -> Option<i64> {
        let now = EPOCH + seconds * SECOND;
        clock.last_steady = seconds * SECOND;
        clock.certain_time(seconds * SECOND, now + error).map(|time| time - now)
    }

    #[test]
    fn nothing_is_certain_just_after_the_steady_clock_has_leapt() {
        for mut clock in [hearing(&[]), hearing(&[0, 0])] {
            errors(&mut clock, 0, 0);
            assert_eq!(clock.certain_time(2 * DAY, EPOCH + 2 * DAY), None);
        }
    }

    #[test]
    fn no_one_of_three_clocks_moves_the_time() {
        for error in [-2 * DAY, -3 * SECOND, 3 * SECOND, 2 * DAY] {
            assert_eq!(errors(&mut hearing(&[0, error]), 0, 0), [0; 3]);
            let mut clock = hearing(&[0, 0]);
            for seconds in [0, 100, 10_000] {
                assert!(errors(&mut clock, seconds, error).iter().all(|it| it.abs() <= 101), "{error}");
            }
            assert!(certain_error(&mut clock, 10_000, error).unwrap().abs() <= 101);
        }
    }

    #[test]
    fn of_two_clocks_the_one_that_has_not_jumped_counts() {
        let mut clock = hearing(&[0]);
        assert_eq!(errors(&mut clock, 0, 0), [0; 3]);
        for error in [-2 * DAY, 2 * DAY] {
            assert!(errors(&mut clock, 1000, error).iter().all(|it| it.abs() <= 101));
            assert_eq!(certain_error(&mut clock, 1000, error), None);
        }
        let [.., latest] = errors(&mut hearing(&[0]), 0, -DAY);
        assert!(latest.abs() <= 101, "a new leader cannot tell which is right");
    }

    #[test]
    fn of_two_clocks_a_new_leader_believes_the_one_that_fits_the_last_commit() {
        for error in [-2 * DAY, -60 * SECOND, 60 * SECOND, 2 * DAY] {
            for (own, other) in [(0, error), (error, 0)] {
                let mut clock = hearing(&[other]);
                clock.recall(EPOCH - SECOND);
                assert!(errors(&mut clock, 0, own).iter().all(|it| it.abs() <= 101), "{own} and {other}");
            }
        }
    }

    #[test]
    fn the_jump_of_a_lone_clock_is_in_doubt_until_it_has_lasted() {
        let mut clock = hearing(&[]);
        assert_eq!(errors(&mut clock, 0, 0), [0; 3]);
        assert_eq!(errors(&mut clock, 1, -60 * SECOND), [-60 * SECOND, 0, 0]);
        assert_eq!(errors(&mut clock, 2, 0), [0; 3]);
        assert_eq!([3, 32].map(|seconds| errors(&mut clock, seconds, DAY)), [[0, 0, DAY]; 2]);
        assert_eq!(errors(&mut clock, 33, DAY), [DAY; 3]);
        assert_eq!([3600, 3603].map(|seconds| certain_error(&mut clock, seconds, DAY)), [None, Some(DAY)]);
    }
}
