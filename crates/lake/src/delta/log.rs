//! Which files of `_delta_log` make up a version.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use model::{Error, SqlState};

use crate::{Store, missing, parse_json};

/// Whole paths.
#[derive(Debug, PartialEq)]
pub struct Segment {
    pub version: i64,
    /// The parts of the newest complete one, if there is any.
    pub checkpoint: Vec<String>,
    /// All that follow it, in order.
    pub commits: Vec<String>,
}

impl Segment {
    /// Of the newest version, unless one is `wanted`.
    pub fn find(store: &dyn Store, folder: &str, wanted: Option<i64>) -> Result<Self> {
        let log = format!("{folder}/_delta_log");
        // It only spares most of a long listing, and may be stale or torn.
        let hint =
            store.read(&format!("{log}/_last_checkpoint"))?.and_then(|it| parse_json(&it).ok()?["version"].as_i64());
        if let Some(first) = hint.filter(|&first| wanted.is_none_or(|wanted| wanted >= first))
            && let Ok(segment) = Self::among(&log, &store.names(&log, &format!("{first:020}"))?, wanted)
        {
            return Ok(segment);
        }
        Self::among(&log, &store.names(&log, "")?, wanted)
    }

    fn among(log: &str, names: &[String], wanted: Option<i64>) -> Result<Self> {
        // By their version and the number of their parts. One of a single file is known by its name.
        let (mut commits, mut checkpoints) = (BTreeSet::new(), BTreeMap::<_, BTreeSet<&String>>::new());
        for name in names {
            let parts = Vec::from_iter(name.split('.'));
            let Some(version) = parts[0].parse::<i64>().ok().filter(|_| parts[0].len() == 20) else { continue };
            let key = match parts[1..] {
                ["json"] => {
                    commits.insert(version);
                    continue;
                }
                ["checkpoint", "parquet"] | ["checkpoint", _, "parquet" | "json"] => (version, 1, name.as_str()),
                ["checkpoint", _, count, "parquet"] if let Ok(count) = count.parse() => (version, count, ""),
                _ => continue,
            };
            checkpoints.entry(key).or_default().insert(name);
        }
        checkpoints.retain(|&(_, count, _), parts| parts.len() == count);
        let Some(newest) = commits.last().copied().max(checkpoints.keys().last().map(|it| it.0)) else {
            return missing(format!("there is no Delta Lake table: {log} has no commit"));
        };
        let version = wanted.unwrap_or(newest);
        let checkpoint = checkpoints.iter().rfind(|it| it.0.0 <= version);
        let needed = checkpoint.map_or(0, |it| it.0.0.saturating_add(1))..=version;
        if !(0..=newest).contains(&version) {
            bail!(Error::new(SqlState::UNDEFINED_OBJECT, format!("the table has no version {version}")));
        } else if let Some(gap) = needed.clone().find(|version| !commits.contains(version)) {
            return missing(format!("version {version} cannot be read, since {log} no longer has commit {gap}"));
        }
        Ok(Self {
            version,
            checkpoint: checkpoint.into_iter().flat_map(|it| it.1).map(|name| format!("{log}/{name}")).collect(),
            commits: needed.map(|version| format!("{log}/{version:020}.json")).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_needs_a_whole_checkpoint_and_every_commit_since() {
        let files = [
            (2, "checkpoint.parquet"),
            (3, "json"),
            (4, "json"),
            (4, "checkpoint.0000000001.0000000002.parquet"),
            (4, "crc"),
            (5, "0a1b.json"),
            (6, "json"),
            (6, "checkpoint.0000000001.0000000002.parquet"),
            (6, "checkpoint.0000000002.0000000002.parquet"),
            (7, "json"),
        ];
        let names = files.map(|(version, rest)| format!("{version:020}.{rest}"));
        let counts = |wanted| Segment::among("", &names, wanted).ok().map(|it| (it.checkpoint.len(), it.commits.len()));
        assert_eq!([None, Some(4), Some(2)].map(counts), [Some((2, 1)), Some((1, 2)), Some((1, 0))]);
        assert_eq!([Some(5), Some(1), Some(8), Some(-1)].map(counts), [None; 4]);
    }
}
