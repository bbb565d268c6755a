//! Tells the coordinator of an operator that is far over its estimate, while its stage still runs.
//!
//! A node whose alarm rings sends an `Overrun` up the tree. One node's figures may only be skew, so the coordinator polls
//! the meters of all nodes, and its `Judge` decides from their sum. A poll raises the limits, so an operator that goes on
//! growing is heard of again. A stage that keeps to its estimates sends none of these messages.

use std::sync::{
    Arc,
    atomic::{AtomicU8, Ordering::Relaxed},
};

use futures::{Stream, stream};
use model::{
    Error, Result,
    alarm::{Alarm, Reading},
};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::meter::{Meter, paired};

/// After a poll, an alarm rings again when its operator has this many times the rows.
const GROWTH: u64 = 4;

/// Of one run. Each costs two messages for each node, and may cost a search for another plan.
const MAX_POLLS: u8 = 16;

/// Watches a run for the coordinator.
pub trait Judge: Send {
    fn alarms(&self) -> Vec<Alarm>;

    /// An alarm has rung. There is one reading for each of `Stage::operators`.
    fn wants_stop(&mut self, readings: &[Reading]) -> Result<bool>;
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overrun {
    pub operator: u32,
    /// The polls that its node had answered. An overrun that has crossed a poll is dealt with by that one.
    polls: u8,
}

/// The alarms of one run on one node.
pub struct Alarms {
    meters: Vec<Arc<Meter>>,
    bell: Arc<Notify>,
    polls: AtomicU8,
}

impl Alarms {
    pub fn set(alarms: &[Alarm], meters: &[Arc<Meter>]) -> Arc<Self> {
        let bell = Arc::new(Notify::new());
        for alarm in alarms {
            if let Some(meter) = meters.get(alarm.operator as usize) {
                meter.set_alarm(2_u64.saturating_pow(alarm.rows_log2.into()), bell.clone());
            }
        }
        Arc::new(Self { meters: meters.to_vec(), bell, polls: 0.into() })
    }

    /// It never ends.
    pub fn overruns(self: Arc<Self>) -> impl Stream<Item = Overrun> {
        stream::unfold(self, async |alarms| {
            loop {
                alarms.bell.notified().await;
                if let Some(operator) = alarms.meters.iter().position(|meter| meter.is_over_limit()) {
                    return Some((Overrun { operator: operator as u32, polls: alarms.polls.load(Relaxed) }, alarms));
                }
            }
        })
    }

    /// Answers the poll that an overrun of `operator` has caused. Its limit rises even on nodes that are behind, or each
    /// of those would cause another.
    pub fn read(&self, operator: u32) -> Vec<Reading> {
        self.polls.fetch_add(1, Relaxed);
        let read = |(meter, at): (&Arc<Meter>, u32)| {
            let (reading, limit) = (meter.reading(), meter.limit());
            let reached = if at == operator { reading.rows.max(limit) } else { reading.rows };
            meter.set_limit(reached.saturating_mul(GROWTH).max(limit));
            reading
        };
        self.meters.iter().zip(0..).map(read).collect()
    }
}

/// What a node knows of the polls of itself and all nodes below it.
#[derive(Default)]
pub struct Polls {
    begun: u8,
    /// The first overrun since the latest poll began, and whether the parent has been told.
    overrun: Option<(Overrun, bool)>,
    /// This node and its children, as far as they have not answered.
    awaited: usize,
    readings: Vec<Reading>,
}

impl Polls {
    pub fn hear(&mut self, overrun: Overrun) {
        if overrun.polls == self.begun && self.begun < MAX_POLLS {
            self.overrun.get_or_insert((overrun, false));
        }
    }

    /// The overrun to pass on. There is at most one between two polls, and none while one is under way.
    pub fn news(&mut self) -> Option<Overrun> {
        let (overrun, is_told) = self.overrun.as_mut().filter(|_| self.awaited == 0)?;
        (!std::mem::replace(is_told, true)).then_some(*overrun)
    }

    pub fn begin(&mut self, answers: usize) {
        *self = Self { begun: self.begun.saturating_add(1), awaited: answers, ..Self::default() };
    }

    /// Gives the sum with the last answer.
    pub fn answer(&mut self, readings: Vec<Reading>) -> Result<Option<Vec<Reading>>> {
        self.awaited = self.awaited.checked_sub(1).ok_or_else(|| Error::internal("a node sent readings unasked"))?;
        paired(&mut self.readings, readings).for_each(|(ours, theirs)| ours.merge(theirs));
        Ok((self.awaited == 0).then(|| std::mem::take(&mut self.readings)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overrun_that_crosses_a_poll_is_dropped_and_a_later_one_waits_for_its_end() {
        let (mut polls, rows) = (Polls::default(), |rows| vec![Reading { rows, ..Reading::default() }]);
        let [first, later] = [0, 1].map(|polls| Overrun { operator: 3, polls });
        polls.hear(first);
        assert_eq!(polls.news(), Some(first));
        polls.hear(first);
        assert_eq!(polls.news(), None);

        polls.begin(2);
        polls.hear(first);
        assert_eq!(polls.answer(rows(5)).unwrap(), None);
        polls.hear(later);
        assert_eq!(polls.news(), None);
        assert_eq!(polls.answer(rows(7)).unwrap(), Some(rows(12)));
        assert_eq!((polls.news(), polls.news()), (Some(later), None));
    }
}
