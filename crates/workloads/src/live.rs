//! What the live benchmark needs of a workload: dashboards' joins, small transactions, and queries that show what a snapshot holds.

use std::collections::BTreeMap;

use anyhow::Result;
use itertools::Itertools;
use rand::rngs::StdRng;

use crate::{Query, Rows, Write, larkspur::heading};

pub trait Live: Send + Sync {
    /// The shapes of the dashboards' joins, with their blanks.
    fn dashboards(&self) -> Vec<Query>;

    /// The dashboard that has one row for any key. Asked for an acknowledged one, it shows a stale snapshot by itself.
    fn one_row_dashboard(&self) -> &'static str;

    /// Fills a dashboard's blanks. It may name a row of the `acknowledged` transactions.
    fn dashboard(&self, shape: &str, acknowledged: &[u64], random: &mut StdRng) -> String;

    /// The shapes of longer queries that run beside them.
    fn analysts(&self) -> Vec<Query> {
        Vec::new()
    }

    /// The statements of one transaction, or a few that have the same effect as many transactions.
    fn writes(&self, transactions: &[Transaction]) -> Vec<Write>;

    /// A query for the transactions that a snapshot holds, of those numbered `from` or higher and those in `also`.
    fn receipts(&self, from: u64, also: &[u64]) -> String;

    fn read_receipts(&self, rows: &Rows) -> Result<Vec<Transaction>>;

    /// One row of totals that each of a transaction's statements changes, over the rows of the transactions numbered
    /// `from` or higher, or else over the whole tables.
    fn audit(&self, from: Option<u64>) -> String;
}

/// Its two fields decide all of its statements.
///
/// Transactions only insert, add to amounts, set a constant and delete. So a set of them has one result in whatever order
/// they commit, as long as each comes after the one that it follows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Transaction {
    pub number: u64,
    /// One that has been acknowledged, some of whose rows it updates and deletes.
    pub follows: Option<u64>,
}

/// The dashboards of a file in which each has a heading, and an empty line behind it.
pub(crate) fn shapes(file: &'static str) -> Vec<Query> {
    let shape = |text: &'static str| {
        let (name, weight) = heading(text);
        Query { name: name.into(), sql: text.lines().skip(1).join("\n"), class: "short", weight }
    };
    file.split("\n\n").map(shape).collect()
}

/// The keys, by how often they occur.
pub(crate) fn by_count(keys: impl Iterator<Item = u64>) -> BTreeMap<usize, Vec<u64>> {
    keys.sorted().dedup_with_count().into_group_map().into_iter().collect()
}
