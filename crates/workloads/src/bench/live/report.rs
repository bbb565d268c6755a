use std::{sync::Arc, time::Duration};

use itertools::Itertools;

use super::clients::Served;
use crate::{
    Query,
    bench::{
        events::Mark,
        judge::Verdict,
        outside::{Files, Usage},
        percentile,
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Joins,
    Transactions,
    Analysts,
    Audits,
}

pub struct Outcome {
    pub kind: Kind,
    pub query: Option<Arc<Query>>,
    pub due: Duration,
    pub late: Duration,
    pub wait: Duration,
    /// One that was not sampled counts as right, unless it failed or its fault is plain.
    pub verdict: Verdict,
    pub is_sampled: bool,
    pub served: Served,
}

/// The cluster as seen from outside, at some time since the start.
pub struct Reading {
    pub at: Duration,
    pub usage: Usage,
    pub memory_bytes: u64,
    pub files: Files,
}

/// Prints the details first and the summary last. The readings are from the start to the end of the arrivals.
pub fn print(outcomes: &[Outcome], readings: &[Reading], marks: &[Mark]) {
    let [first, .., last] = readings else { return };
    let of = |kind| outcomes.iter().filter(|one| one.kind == kind).collect_vec();
    let (joins, transactions) = (of(Kind::Joins), of(Kind::Transactions));
    print_troubles(outcomes);
    for Mark { from, to, note, .. } in marks {
        println!("from {:.1} s to {:.1} s: {note}", from.as_secs_f64(), to.as_secs_f64());
    }

    println!(
        "{:19} {:>7} {:>7} {:>9} {:>8} {:>7} {:>9}",
        "", "due", "failed", "reached/s", "median s", "p99 s", "longest s"
    );
    let shapes = joins.iter().copied().into_group_map_by(|one| format!("  {}", one.name()));
    let kinds = [Kind::Joins, Kind::Transactions, Kind::Analysts].map(|kind| (kind.name(), of(kind)));
    for (name, some) in
        shapes.into_iter().sorted_by(|a, b| a.0.cmp(&b.0)).chain(kinds).filter(|line| !line.1.is_empty())
    {
        let [median, p99, longest] = [0.5, 0.99, 1.0].map(|share| wait(&some, share));
        let (due, rate) = (some.len(), reached(&some, first, last));
        let failed = some.iter().filter(|one| one.verdict != Verdict::Right).count();
        println!("{name:19} {due:7} {failed:7} {rate:9.1} {median:8.3} {p99:7.3} {longest:9.3}");
    }
    print_minutes(&joins, &transactions, readings);

    let used = last.usage - first.usage;
    let mean = |some: &[&Outcome], figure: fn(&Served) -> u64| {
        let right = some.iter().filter(|one| one.verdict == Verdict::Right);
        right.clone().map(|one| figure(&one.served)).sum::<u64>() as f64 / right.count().max(1) as f64
    };
    if !transactions.is_empty() {
        println!(
            "a transaction has {:.1} rows, {:.1} KB of text and {:.3} retries",
            mean(&transactions, |served| served.rows_written),
            mean(&transactions, |served| served.text_bytes) / 1e3,
            mean(&transactions, |served| served.retries),
        );
    }
    if !joins.is_empty() {
        println!("{:.1}% of the joins repeat an earlier text", 100.0 * mean(&joins, |served| served.is_repeat.into()));
    }
    let (unit, units) = if joins.is_empty() { ("transaction", &transactions) } else { ("join", &joins) };
    let count = (reached(units, first, last) * last.at.as_secs_f64()).max(1.0);
    let (cpu, kilobytes) = (used.cpu_seconds * 1e3 / count, used.loopback_bytes / 1e3 / count);
    println!("all work together, for each {unit}: {cpu:.1} ms of CPU and {kilobytes:.1} KB on loopback");
    let late = percentile(&mut outcomes.iter().map(|one| one.late.as_secs_f64() * 1e3).collect_vec(), 0.99);
    let cores = used.driver_cpu_seconds / last.at.as_secs_f64();
    println!("the driver used {cores:.2} cores, and took up 99% of the requests within {late:.1} ms");
    let checked = outcomes.iter().filter(|one| one.is_sampled);
    let (answers, snapshots) = (checked.clone().filter(|one| one.query.is_some()).count(), checked.count());
    let wrong = outcomes.iter().filter(|one| matches!(one.verdict, Verdict::Wrong(_))).count();
    let failed = outcomes.iter().filter(|one| one.verdict != Verdict::Right).count() - wrong;
    println!("checked {answers} answers and {snapshots} snapshots: {wrong} wrong; {failed} requests failed");
}

/// One example of each kind of trouble. Wrong answers are of a kind by their first words, and errors by all but their numbers.
fn print_troubles(outcomes: &[Outcome]) {
    let kind_of = |one: &&Outcome| match &one.verdict {
        Verdict::Wrong(why) => (one.kind, why.split(':').take(1).collect()),
        other => (one.kind, other.to_string().replace(char::is_numeric, "")),
    };
    let troubles = outcomes.iter().filter(|one| one.verdict != Verdict::Right).into_group_map_by(kind_of);
    for some in troubles.values().sorted_by_key(|some| some[0].due) {
        println!("{} like {} at {:.0} s: {}", some.len(), some[0].name(), some[0].due.as_secs_f64(), some[0].verdict);
    }
}

/// Waits are of the requests that were due in each minute. Memory and files are those of all nodes at its end.
fn print_minutes(joins: &[&Outcome], transactions: &[&Outcome], readings: &[Reading]) {
    let held = |Reading { memory_bytes, files, .. }: &Reading| {
        let [memory, disk, catalog] = [memory_bytes, &files.bytes, &files.catalog_bytes].map(|bytes| bytes / 1_000_000);
        format!("{memory:9} {:7} {disk:7} {catalog:10}", files.count)
    };
    println!("to s joins/s   p99 s commits/s   p99 s cores   MB/s memory MB   files disk MB catalog MB");
    println!("{:4} {:46} {}", 0, "", held(&readings[0]));
    for (from, to) in readings.iter().tuple_windows() {
        let [(joins, join_wait), (commits, commit_wait)] = [joins, transactions].map(|all| {
            let due = all.iter().copied().filter(|one| (from.at..to.at).contains(&one.due)).collect_vec();
            (reached(all, from, to), if due.is_empty() { 0.0 } else { wait(&due, 0.99) })
        });
        let (used, seconds) = (to.usage - from.usage, (to.at - from.at).as_secs_f64());
        let (cores, megabytes) = (used.cpu_seconds / seconds, used.loopback_bytes / 1e6 / seconds);
        let rates = format!("{joins:7.1} {join_wait:7.3} {commits:9.1} {commit_wait:7.3}");
        println!("{:4} {rates} {cores:5.1} {megabytes:6.1} {}", to.at.as_secs(), held(to));
    }
}

/// How many a second succeeded between two readings. What ends after the arrivals have stopped does not count.
fn reached(outcomes: &[&Outcome], from: &Reading, to: &Reading) -> f64 {
    let ended =
        outcomes.iter().filter(|one| one.verdict == Verdict::Right && (from.at..to.at).contains(&(one.due + one.wait)));
    ended.count() as f64 / (to.at - from.at).as_secs_f64()
}

fn wait(outcomes: &[&Outcome], share: f64) -> f64 {
    percentile(&mut outcomes.iter().map(|one| one.verdict.seconds(one.wait)).collect_vec(), share)
}

impl Outcome {
    fn name(&self) -> String {
        self.query.as_ref().map_or_else(|| self.kind.name(), |query| query.name.clone())
    }
}

impl Kind {
    fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}
