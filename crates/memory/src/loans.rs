//! The part of the pool that nobody has reserved is lent to caches (journal 2841).
//!
//! A loan is in no account, so it makes no statement's share smaller and none spill. It is recalled when statements need the room.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::Governor;

/// Loans together take at most this part of the pool.
const MOST_LENT_PERCENT: usize = 50;

/// A loan is made only while it and all else leave a quarter of the pool free. So the next statement need not recall it at once.
const MOST_TAKEN_PERCENT: usize = 75;

/// A cache that holds loans.
pub trait Borrower: Send + Sync {
    /// Drops at least so many bytes, or all that it has. It may be called under any other lock, and must not ask for memory.
    fn give_back(&self, bytes: usize);
}

/// Dropping it repays it.
#[derive(Debug)]
pub struct Loan {
    lent_bytes: Arc<AtomicUsize>,
    bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Loans {
    bytes: Arc<AtomicUsize>,
    borrowers: Mutex<Vec<Weak<dyn Borrower>>>,
}

impl Governor {
    pub fn add_borrower(&self, borrower: Weak<dyn Borrower>) {
        let mut borrowers = self.loans.borrowers.lock();
        borrowers.retain(|borrower| borrower.strong_count() > 0);
        borrowers.push(borrower);
    }

    /// For a borrower that has been added.
    pub fn try_lend(&self, bytes: usize) -> Option<Loan> {
        let free_bytes = (self.open_bytes() / 100 * MOST_TAKEN_PERCENT).saturating_sub(self.used_bytes());
        let most_bytes = if self.is_admitting() { free_bytes.min(self.most_lent_bytes()) } else { 0 };
        let grown = |lent: usize| lent.checked_add(bytes).filter(|&lent| lent <= most_bytes);
        self.loans.bytes.fetch_update(Relaxed, Relaxed, grown).ok()?;
        Some(Loan { lent_bytes: self.loans.bytes.clone(), bytes })
    }

    pub fn lent_bytes(&self) -> usize {
        self.loans.bytes.load(Relaxed)
    }

    pub fn most_lent_bytes(&self) -> usize {
        self.pool_bytes() / 100 * MOST_LENT_PERCENT
    }

    /// Recalls loans until the pool has room for all that is reserved and for so much more. Says whether that has freed any.
    pub(crate) fn recall_loans(&self, more_bytes: usize) -> bool {
        let lent_bytes = self.lent_bytes();
        let excess_bytes =
            (self.used_bytes() + lent_bytes).saturating_add(more_bytes).saturating_sub(self.open_bytes());
        if excess_bytes.min(lent_bytes) == 0 {
            return false;
        }
        let borrowers = Vec::from_iter(self.loans.borrowers.lock().iter().filter_map(Weak::upgrade));
        borrowers.iter().for_each(|borrower| borrower.give_back(excess_bytes));
        self.lent_bytes() < lent_bytes
    }
}

impl Loan {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Repays all but so much.
    pub fn shrink_to(&mut self, bytes: usize) {
        let repaid_bytes = self.bytes.saturating_sub(bytes);
        self.lent_bytes.fetch_sub(repaid_bytes, Relaxed);
        self.bytes -= repaid_bytes;
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Backstop;

    impl Borrower for Mutex<Vec<Loan>> {
        fn give_back(&self, bytes: usize) {
            let mut loans = self.lock();
            let left = loans.len().saturating_sub(bytes.div_ceil(100));
            loans.truncate(left);
        }
    }

    fn lending() -> (Arc<Governor>, Arc<Mutex<Vec<Loan>>>) {
        let governor = Governor::new(1000, std::env::temp_dir()).unwrap();
        let cache = Arc::new(Mutex::new(Vec::from_iter(std::iter::from_fn(|| governor.try_lend(100)))));
        governor.add_borrower(Arc::downgrade(&cache) as _);
        assert_eq!(governor.lent_bytes(), 500);
        (governor, cache)
    }

    #[test]
    fn a_loan_makes_no_share_smaller_and_is_recalled_only_as_far_as_statements_need() {
        let (governor, _cache) = lending();
        let mut statement = governor.account().reservation();
        assert_eq!(statement.account().spare_bytes(), 1000);
        assert!(statement.try_grow(700) && governor.lent_bytes() == 300 && governor.try_lend(1).is_none());
        assert!(statement.try_grow(300) && governor.lent_bytes() == 0);
    }

    #[test]
    fn near_the_budget_all_loans_go_before_any_statement_does() {
        let (governor, _cache) = lending();
        let watch = governor.account().watch();
        governor.set_backstop(Backstop::new(2000, || 1980, || {}));
        governor.look();
        assert!(governor.lent_bytes() == 0 && !watch.is_stopped());
    }
}
