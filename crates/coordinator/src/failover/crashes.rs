//! Tells a statement that ends the nodes that run it from one that merely meets their deaths (journal 3750).
//!
//! Seen from outside, a crash and a restart by the operator are alike. So a statement that keeps meeting deaths is held
//! back, as a control. Deaths that go on without it are not its doing. If they only ever come while it runs, it is ended.

use std::time::Duration;

/// Fewer deaths than this delay no statement.
const HELD_AFTER_DEATHS: u32 = 3;

/// One control without a death is also what the end of a rolling restart looks like.
const LEAST_CONTROLS: u32 = 2;

/// A statement is blamed only once it has been held back for this many times as long as it ran. Five deaths that come at
/// random then all miss the controls less than once in a thousand.
const CONTROL_PER_RUN: u32 = 3;

/// A control aims at this many, which leaves time for the attempt that follows it.
const AIMED_CONTROL_PER_RUN: u32 = 5;

/// Attempts that only meet dead nodes take less than this together.
const LEAST_RUN: Duration = Duration::from_millis(100);

const SHORTEST_CONTROL: Duration = Duration::from_secs(3);

/// The first control is the one that an innocent statement is likely to pay for. Each further one may be longer.
const LONGEST_FIRST_CONTROL: Duration = Duration::from_secs(8);
const CONTROL_GROWTH: u32 = 4;

/// The evidence since the last milestone, and since the last control in which a node died.
#[derive(Default)]
pub struct Crashes {
    deaths: u32,
    controls: u32,
    ran: Duration,
    held: Duration,
    /// Each asks for one more control, so that no number of random deaths makes a false verdict likely.
    acquittals: u32,
}

#[derive(Debug, PartialEq)]
pub enum Finding {
    GoOn,
    /// Run nothing for this long, and report with `after_control`.
    Control(Duration),
    /// It has caused so many deaths.
    Guilty(u32),
}

impl Crashes {
    /// An attempt has failed, whatever the reason.
    pub fn note_run(&mut self, ran_for: Duration) {
        self.ran += ran_for;
    }

    /// Whether the next death would be the first.
    pub fn is_clean(&self) -> bool {
        self.deaths == 0
    }

    /// Whether its attempts have lasted long enough to have done harm.
    pub fn has_run(&self) -> bool {
        self.ran >= LEAST_RUN
    }

    pub fn would_hold_after(&self, domains: u32) -> bool {
        self.deaths + domains >= HELD_AFTER_DEATHS
    }

    /// Nodes of so many failure domains have died at once.
    pub fn after_deaths(&mut self, domains: u32) -> Finding {
        self.deaths += domains;
        if self.deaths < HELD_AFTER_DEATHS {
            return Finding::GoOn;
        }
        // One at a time, each death from the third on is followed by a control. Several domains seldom die at once by
        // chance, so each further one stands for a control, but for the first.
        let has_died_enough = self.deaths >= HELD_AFTER_DEATHS + LEAST_CONTROLS + self.acquittals;
        if has_died_enough && self.controls > self.acquittals && self.held >= self.ran * CONTROL_PER_RUN {
            return Finding::Guilty(self.deaths);
        }
        let longest = LONGEST_FIRST_CONTROL.saturating_mul(CONTROL_GROWTH.saturating_pow(self.controls));
        Finding::Control((self.ran * AIMED_CONTROL_PER_RUN).saturating_sub(self.held).clamp(SHORTEST_CONTROL, longest))
    }

    pub fn after_control(&mut self, lasted: Duration, has_a_node_died: bool) {
        match has_a_node_died {
            true => *self = Self { acquittals: self.acquittals + 1, ..Self::default() },
            false => (self.controls, self.held) = (self.controls + 1, self.held + lasted),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// The deaths until the verdict, of at most `most`. `next_death` is given whether the statement runs.
    fn verdict(most: usize, mut next_death: impl FnMut(bool) -> Duration) -> Option<u32> {
        let mut crashes = Crashes::default();
        for _ in 0..most {
            crashes.note_run(next_death(true));
            match crashes.after_deaths(1) {
                Finding::GoOn => {}
                Finding::Control(time) => crashes.after_control(time, next_death(false) <= time),
                Finding::Guilty(deaths) => return Some(deaths),
            }
        }
        None
    }

    #[test]
    fn a_statement_under_which_alone_nodes_die_is_ended_after_a_few_deaths() {
        let deaths = |millis| verdict(100, |runs| if runs { Duration::from_millis(millis) } else { Duration::MAX });
        assert_eq!([1, 1000, 15_000, 600_000].map(deaths), [Some(5), Some(5), Some(7), Some(10)]);
    }

    #[test]
    fn one_control_is_enough_if_several_domains_die_at_once_after_it() {
        let after_control = |domains| {
            let mut crashes = Crashes::default();
            crashes.note_run(Duration::from_millis(500));
            let Finding::Control(time) = crashes.after_deaths(3) else { panic!() };
            crashes.after_control(time, false);
            crashes.after_deaths(domains)
        };
        assert_eq!([1, 2].map(after_control), [Finding::Control(SHORTEST_CONTROL), Finding::Guilty(5)]);
    }

    #[test]
    fn deaths_at_regular_times_are_never_blamed_on_a_statement() {
        for seconds in [1, 5, 15, 60, 600] {
            assert_eq!(verdict(10_000, |_| Duration::from_secs(seconds)), None);
        }
    }

    #[test]
    fn deaths_at_random_times_are_hardly_ever_blamed_on_a_statement() {
        let mut random = StdRng::seed_from_u64(0);
        for mean_seconds in [0.5, 3.0, 20.0, 300.0] {
            let mut gap = |_| Duration::from_secs_f64(-mean_seconds * (1.0 - random.random::<f64>()).ln());
            let blamed = (0..10_000).filter(|_| verdict(100, &mut gap).is_some()).count();
            assert!(blamed <= 20, "{blamed} of 10,000 with a death every {mean_seconds} s");
        }
    }
}
