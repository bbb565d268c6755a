use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::{Phase, events::Mark, judge::Verdict, percentile};
use crate::Query;

pub const CLASSES: [&str; 3] = ["short", "medium", "heavy"];

/// For this long after an event, a query may still be the first to meet what it has changed.
const AFTERMATH: Duration = Duration::from_secs(10);

pub struct Outcome {
    pub query: Arc<Query>,
    pub verdict: Verdict,
    /// Since the start.
    pub due: Duration,
    pub wait: Duration,
}

impl Outcome {
    pub fn seconds(&self) -> f64 {
        self.verdict.seconds(self.wait)
    }
}

/// Prints what went wrong, what happened, and the waits of the queries that were due in each phase.
pub fn report(phases: &[Phase], outcomes: &[Outcome], marks: &[Mark]) {
    let mut troubles = BTreeMap::<_, Vec<_>>::new();
    for outcome in outcomes.iter().filter(|outcome| outcome.verdict != Verdict::Right) {
        troubles.entry(outcome.verdict.to_string()).or_default().push(outcome);
    }
    for (trouble, outcomes) in troubles {
        let (count, first) = (outcomes.len(), outcomes[0]);
        println!("{count} like {} at {:.0} s: {trouble}", first.query.name, first.due.as_secs_f64());
    }
    for Mark { from, to, note, .. } in marks {
        let met = outcomes.iter().filter(|one| one.due <= *to + AFTERMATH && one.due + one.wait >= *from);
        let longest = met.map(Outcome::seconds).fold(0.0, f64::max);
        let (from, to) = (from.as_secs_f64(), to.as_secs_f64());
        println!("from {from:.1} s to {to:.1} s: {note}; the longest wait around it was {longest:.2} s");
    }

    println!(
        "{:>6} {:>8} {:7} {:>7} {:>9} {:>8} {:>10}",
        "from s", "an hour", "", "queries", "median s", "p99 s", "longest s"
    );
    let mut from = Duration::ZERO;
    for phase in phases {
        for class in CLASSES {
            let is_ours = |one: &&Outcome| one.query.class == class && (from..from + phase.duration).contains(&one.due);
            let ours = || outcomes.iter().filter(is_ours);
            let Some(slowest) = ours().max_by(|a, b| a.seconds().total_cmp(&b.seconds())) else { continue };
            let mut waits: Vec<_> = ours().map(Outcome::seconds).collect();
            let [median, p99, longest] = [0.5, 0.99, 1.0].map(|share| percentile(&mut waits, share));
            let (from, rate, count, name) = (from.as_secs(), phase.per_hour, waits.len(), &slowest.query.name);
            println!("{from:6} {rate:8} {class:7} {count:7} {median:9.3} {p99:8.3} {longest:10.3}  {name}");
        }
        from += phase.duration;
    }
}
