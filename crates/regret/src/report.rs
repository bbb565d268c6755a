//! The text that the command prints.

use anyhow::Result;
use itertools::Itertools;

use crate::{
    contest::{Contest, Entry, WRONG_SCALES},
    runner::{End, Runner},
};

const WORST_SHOWN: usize = 5;

/// The table counts the queries with a factor over each of these.
const BOUNDS: [f64; 2] = [2.0, 5.0];

/// One of the things that a contest measures, if it could.
type Figure<'a> = (String, Box<dyn Fn(&Contest) -> Option<f64> + 'a>);

pub fn line(contest: &Contest) -> String {
    let (regret, winner) = contest.regret();
    let winner = winner.map(|winner| format!("; {}", figures(winner))).unwrap_or_default();
    let misled = (0..WRONG_SCALES.len()).map(|at| contest.misled_bytes(at).map_or("-".into(), factor)).join(" and ");
    let traits = contest.traits.iter().filter(|(_, has)| *has).map(|(name, _)| name).join(" ");
    let (number, chosen, by_cpu) = (contest.number, figures(&contest.chosen), contest.cpu_regret().0);
    // Faults are told at once, since a long run may be interrupted before its summary.
    let faults = contest.faults().iter().map(|fault| format!("\nWRONG: {fault}")).join("");
    format!(
        "query {number}: regret {regret:.2} ({chosen}{winner}), by CPU {by_cpu:.2}, misled {misled} [{traits}]{faults}"
    )
}

fn figures(Entry { name, outcome, .. }: &Entry) -> String {
    match &outcome.end {
        End::Answered(_) => format!("{name}: {:.2} s, {:.2} MB", outcome.cpu_seconds, outcome.bytes / 1e6),
        End::RanAway => format!("{name}: cut off after {:.2} s", outcome.cpu_seconds),
        End::Failed(_) => format!("{name}: failed"),
    }
}

fn factor(factor: f64) -> String {
    if factor.is_finite() { format!("{factor:.2}") } else { "cut off".into() }
}

/// The figures of every entry, and the plans of the chosen one, those that beat it and those that were misled. These run again.
pub async fn details(contest: &Contest, runner: &Runner) -> Result<String> {
    let mut lines = Vec::new();
    let winners = [Some(&contest.chosen), contest.regret().1, contest.cpu_regret().1];
    let misled = contest.misled.iter().enumerate().filter(|&(at, _)| contest.misled_bytes(at) > Some(BOUNDS[0]));
    for entry in winners.into_iter().flatten().chain(misled.map(|(_, entry)| entry)).unique_by(|entry| &entry.name) {
        let setting = entry.setting.iter().map(|(name, value)| format!("SET shardline.{name} = '{value}';\n")).join("");
        lines.push(format!("\n-- {}\n{setting}{};", entry.name, entry.sql));
        let explain = if entry.outcome.rows().is_some() { "EXPLAIN ANALYZE" } else { "EXPLAIN" };
        let allowed_seconds = 1.0 + 2.0 * entry.outcome.cpu_seconds;
        let plan = runner.run(entry.setting.as_ref(), &format!("{explain} {}", entry.sql), allowed_seconds).await?;
        lines.extend(plan.lines().cloned());
    }
    Ok(format!("{}\n\n{}", lines.join("\n"), contest.entries().map(figures).join("\n")))
}

pub fn summary(contests: &[Contest], command: &str) -> String {
    let mut overall: Vec<Figure> = vec![
        ("regret".into(), Box::new(|contest| Some(contest.regret().0))),
        ("regret by CPU alone".into(), Box::new(|contest| Some(contest.cpu_regret().0))),
    ];
    for (at, scale) in WRONG_SCALES.iter().enumerate() {
        overall.push((format!("bytes with estimates x {scale}"), Box::new(move |contest| contest.misled_bytes(at))));
    }
    let by_trait = contests.iter().take(1).flat_map(|contest| &contest.traits).map(|&(name, _)| -> Figure {
        (format!("regret with {name}"), Box::new(move |it| it.traits.contains(&(name, true)).then(|| it.regret().0)))
    });

    let heads = ["queries", "median", "90%", "99%", "worst", "over 2", "over 5"].map(String::from);
    let mut lines = vec![totals(contests), String::new(), row("", heads)];
    lines.extend(overall.iter().chain(&by_trait.collect_vec()).filter_map(|figure| distribution(figure, contests)));
    let repeat = |contest: &Contest| format!("    {command} --only {}", contest.number);
    for (name, figure) in &overall {
        let ranked = contests.iter().filter_map(|it| Some((figure(it)?, it))).sorted_by(|a, b| b.0.total_cmp(&a.0));
        lines.push(format!("\nThe worst {name}:"));
        lines.extend(
            ranked.take(WORST_SHOWN).flat_map(|(_, contest)| [format!("  {}", line(contest)), repeat(contest)]),
        );
    }
    for contest in contests {
        lines.extend(contest.faults().iter().flat_map(|fault| [format!("WRONG: {fault}"), repeat(contest)]));
    }
    lines.join("\n")
}

fn totals(contests: &[Contest]) -> String {
    let count = |holds: fn(&Contest) -> bool| contests.iter().filter(|contest| holds(contest)).count();
    let heavy = count(|contest| contest.chosen.outcome.cpu_seconds > 1.0);
    let ran_away = count(|contest| contest.chosen.outcome.end == End::RanAway);
    let unanswered = count(|contest| contest.entries().all(|entry| entry.outcome.rows().is_none()));
    let plans = contests.iter().flat_map(Contest::entries).collect_vec();
    let answers = plans.iter().filter(|entry| entry.outcome.rows().is_some()).count();
    format!(
        "{} queries, of which {heavy} took over a core-second. The chosen plan was cut off in {ran_away}, and every plan in {unanswered}.\n\
         {} plans ran, {answers} of them to their end. {} queries had other rows or an error under some plan.",
        contests.len(),
        plans.len(),
        count(|contest| !contest.faults().is_empty()),
    )
}

fn distribution((name, figure): &Figure, contests: &[Contest]) -> Option<String> {
    let sorted = contests.iter().filter_map(figure).sorted_by(f64::total_cmp).collect_vec();
    sorted.first()?;
    let percentiles = [50, 90, 99, 100].map(|percent| factor(sorted[(sorted.len() * percent).div_ceil(100) - 1]));
    let over = BOUNDS.map(|limit| sorted.iter().filter(|&&value| value > limit).count().to_string());
    Some(row(name, [sorted.len().to_string()].into_iter().chain(percentiles).chain(over)))
}

fn row(name: &str, cells: impl IntoIterator<Item = String>) -> String {
    format!("{name:<30}{:>9}", cells.into_iter().format(""))
}
