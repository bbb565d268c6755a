//! One query, run as the planner likes and as it is forced to.

use anyhow::Result;

use crate::{
    query::Query,
    runner::{End, Outcome, Runner},
};

/// So many of the best join orders are rivals.
const RIVAL_ORDERS: usize = 4;

/// Only a rival with less CPU than the chosen plan can cause regret. It gets this many times as much, so that noise cuts off
/// no winner, and more answers are compared.
const RIVAL_ALLOWANCE: f64 = 1.5;

/// These are added to both sides of a ratio, so that a difference which nobody would notice counts for little.
const SLACK_BYTES: f64 = 100e3;
const SLACK_SECONDS: f64 = 0.05;

/// The values of `estimate_scale` that mislead the planner.
pub const WRONG_SCALES: [&str; 2] = ["0.001", "1000"];

pub struct Contest {
    pub number: u64,
    pub traits: Vec<(&'static str, bool)>,
    pub chosen: Entry,
    pub rivals: Vec<Entry>,
    /// One for each of `WRONG_SCALES`, unless the chosen plan gave no answer.
    pub misled: Vec<Entry>,
}

pub struct Entry {
    pub name: String,
    pub setting: Option<(&'static str, String)>,
    pub sql: String,
    pub outcome: Outcome,
}

impl Contest {
    pub async fn hold(runner: &Runner, number: u64, query: &Query<'_>, limit_seconds: f64) -> Result<Self> {
        let sql = query.sql(None);
        // This also warms the caches, which the rivals will find warm.
        let explained = runner.run(None, &format!("EXPLAIN ANALYZE {sql}"), limit_seconds).await?;
        let (outcome, explained) = match explained.end {
            End::Answered(_) => (runner.run(None, &sql, 2.0 * limit_seconds).await?, explained),
            _ => (explained, runner.run(None, &format!("EXPLAIN {sql}"), limit_seconds).await?),
        };
        let chosen = Entry { name: "chosen".into(), setting: None, sql, outcome };
        let enter = async |name: String, setting, sql: String, allowance: f64| {
            let allowed_seconds = (allowance * (chosen.outcome.cpu_seconds + SLACK_SECONDS)).min(limit_seconds);
            let outcome = runner.run(Some(&setting), &sql, allowed_seconds).await?;
            anyhow::Ok(Entry { name, setting: Some(setting), sql, outcome })
        };
        let set = async |name, value: &str, allowance| {
            enter(format!("{name}={value}"), (name, value.into()), chosen.sql.clone(), allowance).await
        };

        let (mut rivals, mut misled) = (Vec::new(), Vec::new());
        for (order, rank) in query.orders.iter().take(RIVAL_ORDERS).zip(1..) {
            let setting = ("keep_join_order", "on".into());
            rivals.push(enter(format!("order {rank}"), setting, query.sql(Some(order)), RIVAL_ALLOWANCE).await?);
        }
        let forced =
            [("join_strategy", "broadcast"), ("join_strategy", "shuffle"), ("adaptive", "off"), ("without", "all")];
        let used = explained.lines().filter_map(|line| line.strip_prefix("Techniques: ")).flat_map(|it| it.split(", "));
        for (name, value) in forced.into_iter().chain(used.map(|technique| ("without", technique))) {
            rivals.push(set(name, value, RIVAL_ALLOWANCE).await?);
        }
        for scale in WRONG_SCALES.iter().filter(|_| chosen.outcome.rows().is_some()) {
            // Its bytes are known only if it ends, so it gets all of the limit.
            misled.push(set("estimate_scale", scale, f64::INFINITY).await?);
        }
        Ok(Self { number, traits: query.join.traits().into(), chosen, rivals, misled })
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        [&self.chosen].into_iter().chain(&self.rivals).chain(&self.misled)
    }

    /// The largest factor by which one rival is better in both bytes and CPU, and that rival.
    ///
    /// The bytes of a chosen plan that ran away are not known. So it is judged by the CPU that it had used by then.
    pub fn regret(&self) -> (f64, Option<&Entry>) {
        let chosen = &self.chosen.outcome;
        match chosen.end {
            End::Answered(_) => self.best_by(|rival| cpu_ratio(chosen, rival).min(bytes_ratio(chosen, rival))),
            _ => self.cpu_regret(),
        }
    }

    /// The same by CPU alone, whatever the rival moves.
    pub fn cpu_regret(&self) -> (f64, Option<&Entry>) {
        self.best_by(|rival| cpu_ratio(&self.chosen.outcome, rival))
    }

    fn best_by(&self, factor: impl Fn(&Outcome) -> f64) -> (f64, Option<&Entry>) {
        let answered = self.rivals.iter().filter(|rival| rival.outcome.rows().is_some());
        let factors = answered.map(|rival| (factor(&rival.outcome), Some(rival)));
        factors.fold((1.0, None), |best, next| if next.0 > best.0 { next } else { best })
    }

    /// The bytes under one of `WRONG_SCALES`, as a multiple of the chosen plan's. Infinite if that plan ran away.
    pub fn misled_bytes(&self, scale: usize) -> Option<f64> {
        let misled = &self.misled.get(scale)?.outcome;
        Some(misled.rows().map_or(f64::INFINITY, |_| bytes_ratio(misled, &self.chosen.outcome)))
    }

    /// Bugs of the product: errors, and answers that differ.
    pub fn faults(&self) -> Vec<String> {
        let first = self.entries().find(|entry| entry.outcome.rows().is_some());
        let fault = |entry: &Entry| match (&entry.outcome.end, first) {
            (End::Failed(error), _) => Some(format!("{} failed: {error}", entry.name)),
            (end @ End::Answered(_), Some(first)) if *end != first.outcome.end => {
                Some(format!("{} gave other rows than {}", entry.name, first.name))
            }
            _ => None,
        };
        self.entries().filter_map(fault).collect()
    }
}

fn cpu_ratio(one: &Outcome, other: &Outcome) -> f64 {
    (one.cpu_seconds + SLACK_SECONDS) / (other.cpu_seconds + SLACK_SECONDS)
}

fn bytes_ratio(one: &Outcome, other: &Outcome) -> f64 {
    (one.bytes + SLACK_BYTES) / (other.bytes + SLACK_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The figures include the slack.
    fn entry(name: &str, seconds: f64, megabytes: f64, end: End) -> Entry {
        let outcome = Outcome { cpu_seconds: seconds - SLACK_SECONDS, bytes: megabytes * 1e6 - SLACK_BYTES, end };
        Entry { name: name.into(), setting: None, sql: String::new(), outcome }
    }

    fn answer(value: &str) -> End {
        End::Answered(vec![vec![Some(value.into())]])
    }

    fn against_rivals(chosen: Entry) -> Contest {
        let rivals = vec![
            entry("quick", 1.0, 500.0, answer("7")),
            entry("better", 4.0, 25.0, answer("7")),
            entry("cut off", 1.0, 1.0, End::RanAway),
        ];
        Contest { number: 0, traits: Vec::new(), chosen, rivals, misled: Vec::new() }
    }

    #[test]
    fn regret_takes_a_rival_that_answered_and_is_better_in_both() {
        let regret = |seconds, megabytes, end| {
            let contest = against_rivals(entry("chosen", seconds, megabytes, end));
            assert!(contest.faults().is_empty());
            let (factor, rival) = contest.regret();
            format!("{factor:.2} {}", rival.map_or("nobody", |rival| &rival.name))
        };
        assert_eq!(regret(12.0, 100.0, answer("7")), "3.00 better");
        assert_eq!(regret(12.0, 50.0, answer("7")), "2.00 better");
        assert_eq!(regret(12.0, 10.0, answer("7")), "1.00 nobody");
        assert_eq!(regret(30.0, 0.1, End::RanAway), "30.00 quick");
    }

    #[test]
    fn other_rows_and_errors_are_faults_even_if_the_chosen_plan_ran_away() {
        let mut contest = against_rivals(entry("chosen", 30.0, 1.0, End::RanAway));
        contest.misled = vec![entry("low", 1.0, 1.0, answer("8")), entry("high", 1.0, 1.0, End::Failed("oops".into()))];
        assert_eq!(contest.faults(), ["low gave other rows than quick", "high failed: oops"]);
    }
}
