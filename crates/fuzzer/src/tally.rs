//! What a campaign found, and which parts of the planner it reached.

use std::{collections::BTreeMap, fmt};

use itertools::Itertools;

#[derive(Default)]
pub struct Tally {
    /// Those that PostgreSQL answered, and that were therefore asked of Shardline.
    pub queries: u64,
    pub runs: u64,
    pub with_rows: u64,
    pub failures: u64,
    pub probes: u64,
    /// The probes that only PostgreSQL answered, by Shardline's SQLSTATE.
    pub unanswered_probes: BTreeMap<String, u64>,
    pub refused: BTreeMap<String, u64>,
    pub excused: BTreeMap<String, u64>,
    /// Why PostgreSQL gave no answer.
    pub skipped: BTreeMap<String, u64>,
    pub plans: u64,
    /// How many of the plans had each feature.
    pub features: BTreeMap<String, u64>,
}

/// Lines of `EXPLAIN ANALYZE` that start with one of these are counted under it.
const FEATURES: &str = "Stage 2|Stage 3|Stage 4|Hold #|Held #|Planned again: will|Planned again: no need|Broadcast|Gather|\
    Shuffle by|Shuffle to the shards|Partial aggregate|Partial distinct|Top|Window|Union all|Values of";

impl Tally {
    pub fn count_plan(&mut self, lines: &[String]) {
        let mut features = vec![];
        // The joins above the current line: how far each is indented, and its kind.
        let mut joins: Vec<(usize, &str)> = vec![];
        let mut above = "";
        for line in lines {
            let (text, indent) = (line.trim_start(), line.len() - line.trim_start().len());
            joins.retain(|&(above, _)| above < indent);
            features.extend(FEATURES.split('|').find(|it| text.starts_with(it)).map(str::to_owned));
            features.extend(["spilled", "gave up"].into_iter().filter(|it| text.contains(it)).map(str::to_owned));
            if let Some(techniques) = text.strip_prefix("Techniques: ") {
                features.extend(techniques.split(", ").map(|name| format!("Technique {name}")));
            }
            if text.starts_with("Partial aggregate") && !joins.is_empty() {
                features.push("Partial aggregate below a join".into());
            }
            if above.starts_with("Partial aggregate") && text.starts_with("Shuffle") && !joins.is_empty() {
                features.push("Partial aggregate between a shuffle and a join".into());
            }
            if above.contains("gave up") && text.starts_with("Top") {
                features.push("Threshold that found too few".into());
            }
            above = text;
            if let Some((_, join)) = joins.last().filter(|_| text.contains("hot keys go to all")) {
                features.push(format!("{join} that copies the partners of hot keys"));
            }
            if let Some((join, _)) = text.split_once(", builds ") {
                features.push(format!("{join})"));
                joins.push((indent, join.split(" (").next().unwrap_or(join)));
            }
        }
        self.plans += 1;
        features.into_iter().unique().for_each(|feature| count(&mut self.features, feature));
    }

    pub fn refused_share(&self) -> f64 {
        self.refused.values().sum::<u64>() as f64 / self.queries.max(1) as f64
    }

    pub fn unanswered_probe_share(&self) -> f64 {
        self.unanswered_probes.values().sum::<u64>() as f64 / self.probes.max(1) as f64
    }
}

pub fn count(counts: &mut BTreeMap<String, u64>, what: impl Into<String>) {
    *counts.entry(what.into()).or_default() += 1;
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let reached = format!("Of {} plans that were looked at", self.plans);
        let lists = [
            (reached.as_str(), &self.features),
            ("Skipped, because PostgreSQL said", &self.skipped),
            ("Excused", &self.excused),
            ("Refused", &self.refused),
            ("Probes that only PostgreSQL answered, by SQLSTATE", &self.unanswered_probes),
        ];
        for (title, counts) in lists.into_iter().filter(|(_, counts)| !counts.is_empty()) {
            writeln!(f, "{title}:")?;
            counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>8}  {what}"))?;
        }
        let Self { queries, with_rows, runs, probes, failures, .. } = self;
        let refused = 100.0 * self.refused_share();
        write!(
            f,
            "{queries} queries ({with_rows} with rows) in {runs} runs, and {probes} probes: {failures} failed, {refused:.2}% refused"
        )
    }
}
