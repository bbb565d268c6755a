//! Takes the oracle through the sampled snapshots, and compares what was read in each.
//!
//! Clients cannot know the order of concurrent commits, and there are too many orders to try. So each snapshot names the
//! transactions that it holds. The ledger says whether it may hold those, and the oracle what it must then answer.

use anyhow::Result;

use super::clients::{Clients, Sample};
use crate::{Oracle, Transaction, bench::judge::Verdict};

/// Bounds the oracle's statements, whose lists grow with the transactions in them.
const TRANSACTIONS_AT_ONCE: usize = 2000;

pub fn check(oracle: &mut Oracle, clients: &Clients, samples: &[Sample]) -> Result<Vec<Verdict>> {
    let ledger = clients.ledger.read();
    let apply = |oracle: &mut Oracle, transactions: &[Transaction]| {
        transactions.chunks(TRANSACTIONS_AT_ONCE).try_for_each(|some| oracle.apply(clients.workload.writes(some)))
    };
    apply(oracle, &clients.earlier)?;

    // Commits have one order, so of any two snapshots the larger holds all that the smaller does.
    let (mut verdicts, mut by_size) = (vec![Verdict::Right; samples.len()], Vec::new());
    for (at, sample) in samples.iter().enumerate() {
        match ledger.contents(&sample.snapshot) {
            Ok(contents) => by_size.push((contents.iter().filter(|&&is_held| is_held).count(), at)),
            Err(why) => verdicts[at] = Verdict::Wrong(why.to_string()),
        }
    }
    by_size.sort_unstable();

    let mut applied = vec![false; ledger.transactions().count()];
    for (_, at) in by_size {
        let Sample { answer, snapshot, audit } = &samples[at];
        let contents = ledger.contents(snapshot)?;
        let only_in = |these: &[bool], those: &[bool]| -> Vec<_> {
            ledger.transactions().enumerate().filter(|&(at, _)| these[at] && !those[at]).map(|(_, one)| one).collect()
        };
        if let Some(Transaction { number, .. }) = only_in(&applied, &contents).first() {
            verdicts[at] =
                Verdict::Wrong(format!("out of order: it lacks transaction {number}, unlike an older snapshot"));
            continue;
        }
        apply(oracle, &only_in(&contents, &applied))?;
        applied = contents;
        let totals = ("partial: the totals are not those of whole transactions", audit);
        for (kind, (sql, rows)) in [totals].into_iter().chain(answer.as_ref().map(|answer| ("other rows", answer))) {
            if let Err(difference) = oracle.answer(sql)?.check(rows) {
                verdicts[at] = Verdict::Wrong(format!("{kind}: {difference}, for\n{sql}"));
                break;
            }
        }
    }
    Ok(verdicts)
}
