use std::{
    hash::Hash,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use crate::{Account, Cache, Governor};

/// The part of its bytes that remembers what was spent for want of each value.
const LEDGER_ONE_IN: usize = 32;

/// What a map spends on an entry beside its key and its value.
const ENTRY_BYTES: usize = 96;

/// A cache of values that cost more to make than one use of them saves.
///
/// A value is made only once doing without it has cost as much as making it would: the rule of ski rental. So a workload
/// that never asks twice, or whose values do not fit, loses a constant factor at worst. The cache lives on memory that
/// nobody else wants, and the governor empties it before it refuses anybody.
pub struct HotCache<K, V> {
    values: Cache<K, V>,
    spent: Cache<K, Arc<AtomicU64>>,
    limit_bytes: usize,
    governor: Arc<Governor>,
}

/// Memory that can be given back at any time.
pub(crate) trait Spare: Send + Sync {
    /// Says whether there was any.
    fn give_back(&self) -> bool;
}

impl<K: Clone + Eq + Hash + Send + 'static, V: Clone + Send + 'static> HotCache<K, V> {
    pub fn new(limit_bytes: usize, account: &Account) -> Arc<Self> {
        let (values, spent) = (Cache::new(limit_bytes, account), Cache::new(limit_bytes / LEDGER_ONE_IN, account));
        let cache = Arc::new(Self { values, spent, limit_bytes, governor: account.governor().clone() });
        account.governor().add_spare(Arc::downgrade(&cache) as _);
        cache
    }

    pub fn get(&self, key: K) -> Option<V> {
        self.values.get_or_make(key, || Err(())).ok()
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Notes that doing without a value of about `bytes` costs `cost` once more. True, for one caller, when that has
    /// added up to `price` and there is room. That caller should make the value and `put` it.
    pub fn is_due(&self, key: K, cost: u64, price: u64, bytes: usize) -> bool {
        if bytes > self.limit_bytes / 8 || !self.governor.is_ample(bytes) {
            return false;
        }
        let fresh = || Ok::<_, ()>((Arc::default(), size_of::<K>() + ENTRY_BYTES));
        let Ok(spent) = self.spent.get_or_make(key, fresh) else { return false };
        spent.update(Relaxed, Relaxed, |spent| if spent + cost >= price { 0 } else { spent + cost }) + cost >= price
    }

    pub fn put(&self, key: K, value: V, bytes: usize) {
        if self.governor.is_ample(bytes) {
            let _ = self.values.get_or_make(key, || Ok::<_, ()>((value, bytes + size_of::<K>() + ENTRY_BYTES)));
        }
    }

    /// Drops the values that have not been used since the last call, and what was spent for want of such.
    pub fn age(&self) {
        self.values.age();
        self.spent.age();
    }

    pub fn forget(&self, is_needless: impl Fn(&K) -> bool) {
        self.values.forget(|key, _| is_needless(key));
        self.spent.forget(|key, _| is_needless(key));
    }
}

impl<K: Eq + Hash + Send, V: Clone + Send> Spare for HotCache<K, V> {
    fn give_back(&self) -> bool {
        self.values.clear() | self.spent.clear()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_made_once_it_has_been_missed_enough_and_gives_way_to_any_statement() {
        let governor = Governor::new(1 << 20, std::env::temp_dir()).unwrap();
        let cache = HotCache::new(256 << 10, &governor.account());
        assert_eq!([(); 4].map(|()| cache.is_due(1, 4, 10, 30_000)), [false, false, true, false]);
        assert!(!cache.is_due(2, 10, 10, 100_000));
        cache.put(1, "one", 30_000);

        let mut limited = governor.account_within(Some(1)).reservation();
        assert!(!limited.try_grow(2000) && cache.get(1) == Some("one"));
        drop(limited);

        let mut statement = governor.account().reservation();
        assert!(statement.try_grow(1 << 20));
        assert!(cache.get(1).is_none() && !cache.is_due(1, 10, 10, 30_000));
    }
}
