//! For how much of the time a derived table would lag behind each base table. It knows no clock and does no I/O.
//!
//! Under a stream of commits no reader ever finds it up to date, and the difference can cost more than a selective query does.

use std::{collections::BTreeMap, time::Duration};

use model::{TableId, Version};

pub const SAMPLE_EVERY: Duration = Duration::from_secs(1);

/// With fewer, a stream of commits cannot be told from one load.
const LEAST_SAMPLES: u32 = 3;

/// A commit leaves a derived table behind for about so many samples.
const LAG_SAMPLES: f64 = 3.0;

/// A table is watched until no statement has named it for so many samples, or it is the idlest of too many.
const WATCHED_SAMPLES: u32 = 3600;
const MOST_TABLES: usize = 256;

#[derive(Default)]
pub struct Writes {
    tables: BTreeMap<TableId, Watched>,
    /// The catalog's at the latest samples, the oldest first.
    versions: [Version; LEAST_SAMPLES as usize + 1],
}

#[derive(Default)]
struct Watched {
    written: Option<Version>,
    /// A bit for each of the latest samples, set if it found a new commit.
    changes: u64,
    samples: u32,
    unnamed_samples: u32,
}

impl Writes {
    pub fn watch(&mut self, table: TableId) {
        if self.tables.len() >= MOST_TABLES && !self.tables.contains_key(&table) {
            let idlest = self.tables.iter().max_by_key(|(_, it)| it.unnamed_samples).map(|(&table, _)| table);
            idlest.map(|table| self.tables.remove(&table));
        }
        self.tables.entry(table).or_default().unnamed_samples = 0;
    }

    /// `written` gives a table's last commit.
    pub fn sample(&mut self, version: Version, written: impl Fn(TableId) -> Version) {
        self.versions[0] = version;
        self.versions.rotate_left(1);
        self.tables.retain(|&table, it| {
            if let Some(before) = it.written.replace(written(table)) {
                it.changes = it.changes << 1 | u64::from(it.written != Some(before));
                it.samples = (it.samples + 1).min(u64::BITS);
            }
            it.unnamed_samples += 1;
            it.unnamed_samples < WATCHED_SAMPLES
        });
    }

    /// Whether its last commit is recent, and may be one of a stream that has not been watched for long enough.
    pub fn is_too_new(&self, table: TableId, written: Version) -> bool {
        written > self.versions[0] && self.tables.get(&table).is_some_and(|it| it.samples < LEAST_SAMPLES)
    }

    /// One commit says nothing about how often they come, so it does not count.
    pub fn lag_share(&self, table: TableId) -> f64 {
        let share = |it: &Watched| f64::from(it.changes.count_ones().saturating_sub(1)) / f64::from(it.samples.max(1));
        (LAG_SAMPLES * self.tables.get(&table).map_or(0.0, share)).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_of_commits_is_told_from_loads_within_seconds() {
        let (mut writes, tables) = (Writes::default(), [1, 2, 30].map(TableId));
        tables.into_iter().for_each(|table| writes.watch(table));
        for second in 29..200 {
            assert_eq!(writes.is_too_new(tables[0], Version(second)), second < 33);
            writes.sample(Version(second), |every| Version(second / u64::from(every.0)));
            let [stream, _, loads] = tables.map(|table| writes.lag_share(table));
            assert!(second < 32 || stream == 1.0 && loads < 0.1, "{stream} and {loads} at {second}");
        }
        assert_eq!(writes.lag_share(tables[1]), 1.0);
        writes.watch(TableId(4));
        assert_eq!([190, 199].map(|written| writes.is_too_new(TableId(4), Version(written))), [false, true]);
    }
}
