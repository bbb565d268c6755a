//! What the clients know of their transactions, and so which of them a snapshot must and may hold.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Result, ensure};
use tokio::time::Instant;

use crate::Transaction;

/// A snapshot is asked about this many of the transactions that were acknowledged last, beside those under way.
const RECENT: usize = 64;

pub struct Ledger {
    /// The number of this run's first transaction.
    first: u64,
    entries: Vec<Entry>,
    open: BTreeSet<u64>,
    /// Those whose COMMIT had no clear answer.
    in_doubt: Vec<u64>,
    /// In the order of their acknowledgements.
    pub acknowledged: Vec<u64>,
    /// How many of those have had a transaction follow them.
    followed: usize,
}

struct Entry {
    transaction: Transaction,
    /// When the COMMIT was sent that has taken effect, or still may.
    commit_sent: Option<Instant>,
    acknowledged: Option<Instant>,
}

/// The transactions that a snapshot is asked about. All others had ended for certain by `at`.
pub struct Question {
    at: Instant,
    pub from: u64,
    pub also: Vec<u64>,
}

/// What a snapshot, which was taken between its question and `by`, says that it holds.
pub struct Snapshot {
    pub question: Question,
    pub by: Instant,
    pub holds: Vec<Transaction>,
}

impl Ledger {
    pub fn new(first: u64) -> Self {
        Self { first, entries: vec![], open: BTreeSet::new(), in_doubt: vec![], acknowledged: vec![], followed: 0 }
    }

    pub fn begin(&mut self) -> Transaction {
        let transaction = Transaction { number: self.next(), follows: self.acknowledged.get(self.followed).copied() };
        self.followed += usize::from(transaction.follows.is_some());
        self.open.insert(transaction.number);
        self.entries.push(Entry { transaction, commit_sent: None, acknowledged: None });
        transaction
    }

    /// Says that a COMMIT is about to be sent, or that it has been refused.
    pub fn set_committing(&mut self, number: u64, is_committing: bool) {
        self.entry(number).commit_sent = is_committing.then(Instant::now);
    }

    pub fn end(&mut self, number: u64, is_acknowledged: bool) {
        self.open.remove(&number);
        if is_acknowledged {
            self.entry(number).acknowledged = Some(Instant::now());
            self.acknowledged.push(number);
        } else if self.entry(number).commit_sent.is_some() {
            self.in_doubt.push(number);
        }
    }

    pub fn ask_about_recent(&self) -> Question {
        let recent = self.acknowledged.iter().rev().take(RECENT).chain(self.open.first());
        Question { at: Instant::now(), from: recent.min().copied().unwrap_or(self.next()), also: self.in_doubt.clone() }
    }

    pub fn ask_about_all(&self) -> Question {
        Question { at: Instant::now(), from: self.first, also: Vec::new() }
    }

    pub fn transactions(&self) -> impl Iterator<Item = Transaction> {
        self.entries.iter().map(|entry| entry.transaction)
    }

    /// Whether the snapshot holds each of `transactions`. It must hold those that were acknowledged before it was asked
    /// for, and may hold those whose COMMIT was sent before it answered.
    pub fn contents(&self, Snapshot { question, by, holds }: &Snapshot) -> Result<Vec<bool>> {
        let mut named: HashSet<_> = holds.iter().map(|transaction| transaction.number).collect();
        ensure!(named.len() == holds.len(), "doubled: a transaction is there twice");
        let is_held = |entry: &Entry| {
            let number = entry.transaction.number;
            let was_asked = number >= question.from || question.also.contains(&number);
            let is_held = if was_asked { named.remove(&number) } else { entry.acknowledged.is_some() };
            let (must, may) =
                (entry.acknowledged.is_some_and(|at| at < question.at), entry.commit_sent.is_some_and(|at| at <= *by));
            ensure!(is_held || !must, "stale: transaction {number} had been acknowledged, and is missing");
            ensure!(may || !is_held, "uncommitted: transaction {number} is seen without its COMMIT");
            Ok(is_held)
        };
        let contents = self.entries.iter().map(is_held).collect::<Result<_>>()?;
        ensure!(named.is_empty(), "uncommitted: nobody began the transactions {named:?}");
        Ok(contents)
    }

    fn next(&self) -> u64 {
        self.first + self.entries.len() as u64
    }

    fn entry(&mut self, number: u64) -> &mut Entry {
        &mut self.entries[(number - self.first) as usize]
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_snapshot_holds_what_was_acknowledged_and_nothing_that_was_not_committed() {
        // 10 is acknowledged, 11 is in doubt, 12 was refused, 13 waits for its COMMIT's answer, and 14 has sent none.
        let mut ledger = Ledger::new(10);
        let transactions: Vec<_> = (0..5).map(|_| ledger.begin()).collect();
        (10..14).for_each(|number| ledger.set_committing(number, true));
        ledger.set_committing(12, false);
        (10..13).for_each(|number| ledger.end(number, number == 10));
        let verdict = |held: &[usize]| {
            let at = Instant::now() + Duration::from_millis(1);
            let holds = held.iter().map(|number| transactions[number - 10]).collect();
            let contents =
                ledger.contents(&Snapshot { question: Question { at, ..ledger.ask_about_recent() }, by: at, holds });
            contents.map_or_else(|error| error.to_string().split(':').next().unwrap().to_owned(), |_| "right".into())
        };
        assert_eq!([&[10][..], &[10, 11], &[10, 13], &[10, 11, 13]].map(verdict), ["right"; 4]);
        let wrong = [&[11, 13][..], &[10, 12], &[10, 14], &[10, 10]];
        assert_eq!(wrong.map(verdict), ["stale", "uncommitted", "uncommitted", "doubled"]);
    }
}
