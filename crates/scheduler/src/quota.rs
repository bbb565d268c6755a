//! A limited amount of something that all users of a node share: sessions, calls or bytes.

use std::{cmp::Reverse, collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// The common part goes to whoever asks first, so one user may take all of it. Behind it stands a spare part, of which
/// each user gets only a little. So no user can shut the others out.
#[derive(Clone)]
pub struct Quota(Arc<Shared>);

#[derive(Clone, Copy)]
pub struct QuotaLimits {
    pub common: usize,
    pub spare: usize,
    pub spare_per_user: usize,
}

struct Shared {
    limits: QuotaLimits,
    common: Semaphore,
    spare_used: Mutex<HashMap<Arc<str>, usize>>,
}

/// What one holder has taken. Dropping it gives that back.
pub struct Grant {
    quota: Quota,
    user: Arc<str>,
    common: usize,
    spare: usize,
}

impl Quota {
    pub fn new(limits: QuotaLimits) -> Self {
        Self(Arc::new(Shared { limits, common: Semaphore::new(limits.common), spare_used: Mutex::default() }))
    }

    pub fn limits(&self) -> QuotaLimits {
        self.0.limits
    }

    /// Whether only the spare part is left.
    pub fn is_full(&self) -> bool {
        self.0.common.available_permits() == 0
    }

    pub fn is_unused(&self) -> bool {
        self.0.common.available_permits() == self.0.limits.common && self.0.spare_used.lock().is_empty()
    }

    pub(crate) fn empty_grant(&self, user: &str) -> Grant {
        Grant { quota: self.clone(), user: user.into(), common: 0, spare: 0 }
    }

    pub fn try_take(&self, user: &str, amount: usize) -> Option<Grant> {
        let mut grant = self.empty_grant(user);
        grant.try_resize(amount).then_some(grant)
    }

    /// Waits in the order of arrival. One who asks for more than the common part gets all of it.
    pub async fn take(&self, user: &str, amount: usize) -> Grant {
        let mut grant = self.empty_grant(user);
        if !grant.try_resize(amount) {
            let permits = u32::try_from(amount.min(self.0.limits.common)).unwrap_or(u32::MAX);
            self.0.common.acquire_many(permits).await.expect("it is never closed").forget();
            grant.common = permits as usize;
        }
        grant
    }
}

impl Grant {
    /// Shrinking always succeeds.
    #[must_use]
    pub(crate) fn try_resize(&mut self, amount: usize) -> bool {
        let held = self.common + self.spare;
        if amount <= held {
            self.give_back(held - amount);
            return true;
        }
        let (Shared { limits, common, spare_used }, more) = (&*self.quota.0, amount - held);
        if let Some(permits) = u32::try_from(more).ok().and_then(|more| common.try_acquire_many(more).ok()) {
            permits.forget();
            self.common += more;
            return true;
        }
        let mut used = spare_used.lock();
        let fits = used.get(&self.user).unwrap_or(&0) + more <= limits.spare_per_user
            && used.values().sum::<usize>() + more <= limits.spare;
        if fits {
            *used.entry(self.user.clone()).or_default() += more;
            self.spare += more;
        }
        fits
    }

    fn give_back(&mut self, amount: usize) {
        let spare = amount.min(self.spare);
        if spare > 0 {
            let mut used = self.quota.0.spare_used.lock();
            *used.entry(self.user.clone()).or_default() -= spare;
            used.retain(|_, amount| *amount > 0);
        }
        self.quota.0.common.add_permits(amount - spare);
        (self.spare, self.common) = (self.spare - spare, self.common - (amount - spare));
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.give_back(self.common + self.spare);
    }
}

/// Which entry a full table drops, so that one user cannot push out those of others: the least of the user who has most.
pub fn first_of_largest_user<'a, T: Ord + Copy>(entries: impl Iterator<Item = (&'a str, T)>) -> Option<T> {
    let mut users = HashMap::<_, (usize, T)>::new();
    for (user, entry) in entries {
        let (count, first) = users.entry(user).or_insert((0, entry));
        (*count, *first) = (*count + 1, entry.min(*first));
    }
    users.into_values().max_by_key(|&(count, first)| (count, Reverse(first))).map(|(_, first)| first)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_user_who_takes_all_leaves_a_little_for_others_and_everything_comes_back() {
        let quota = Quota::new(QuotaLimits { common: 10, spare: 4, spare_per_user: 2 });
        let mut hog: Vec<_> = std::iter::from_fn(|| quota.try_take("hog", 1)).collect();
        assert_eq!(hog.len(), 12);
        assert!(quota.try_take("ann", 3).is_none());
        let ann = quota.try_take("ann", 2).unwrap();
        assert!(quota.try_take("bob", 1).is_none());

        let mut waiting = Box::pin(quota.take("bob", 10));
        assert!((&mut waiting).now_or_never().is_none());
        hog.drain(..9);
        assert!(quota.try_take("ann", 1).is_none(), "nobody passes one who waits");
        drop((hog, ann, waiting));
        assert!(quota.is_unused());
    }
}
