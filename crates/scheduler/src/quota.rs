//! A limited amount of something that all users of a node share: sessions, calls or bytes.

use std::sync::Arc;

use fairness::{ClaimId, FairSemaphore, Limits as QuotaLimits, Standing};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A `FairSemaphore` by user, for tasks to share and to wait on.
#[derive(Clone)]
pub struct Quota(Arc<Mutex<Claims>>);

/// A claim that waits has the means to tell its task.
type Claims = FairSemaphore<Arc<str>, Option<oneshot::Sender<()>>>;

/// What one holder has taken. Dropping it gives that back.
pub struct Grant {
    quota: Quota,
    user: Arc<str>,
    /// Most sessions never take anything, and so never take the lock.
    claim: Option<ClaimId>,
}

impl Quota {
    pub fn new(limits: QuotaLimits) -> Self {
        Self(Arc::new(Mutex::new(Claims::new(limits))))
    }

    pub fn limits(&self) -> QuotaLimits {
        self.0.lock().limits
    }

    /// Whether only the spare part is left.
    pub fn is_full(&self) -> bool {
        self.0.lock().available() == 0
    }

    pub(crate) fn is_half_taken(&self) -> bool {
        let claims = self.0.lock();
        claims.available() <= claims.limits.common / 2
    }

    pub(crate) fn has_waiters(&self) -> bool {
        self.0.lock().waiting() > 0
    }

    pub fn is_unused(&self) -> bool {
        self.0.lock().held() == 0
    }

    pub(crate) fn empty_grant(&self, user: &str) -> Grant {
        Grant { quota: self.clone(), user: user.into(), claim: None }
    }

    pub fn try_take(&self, user: &str, amount: usize) -> Option<Grant> {
        let mut grant = self.empty_grant(user);
        grant.try_resize(amount).then_some(grant)
    }

    /// Waits for the user's turn. One who asks for more than the common part gets all of it.
    pub async fn take(&self, user: &str, amount: usize) -> Grant {
        let (mut grant, (tell, granted)) = (self.empty_grant(user), oneshot::channel());
        grant.claim =
            Some(self.change(|it| it.enqueue(grant.user.clone(), 1, amount.min(it.limits.common), Some(tell))));
        granted.await.expect("only its grant ends a claim");
        grant
    }

    /// Any change may let waiters in.
    fn change<T>(&self, change: impl FnOnce(&mut Claims) -> T) -> T {
        let mut claims = self.0.lock();
        let outcome = change(&mut claims);
        let granted = Vec::from_iter(std::iter::from_fn(|| claims.grant_next().map(|id| claims[id].value.take())));
        drop(claims);
        granted.into_iter().flatten().for_each(|tell| _ = tell.send(()));
        outcome
    }
}

impl Grant {
    /// Shrinking always succeeds.
    #[must_use]
    pub(crate) fn try_resize(&mut self, amount: usize) -> bool {
        match self.claim {
            None if amount == 0 => true,
            Some(id) => self.quota.change(|claims| claims.try_hold(id, amount)),
            None => {
                let mut claims = self.quota.0.lock();
                let id = claims.enqueue(self.user.clone(), 1, amount, None);
                match claims.try_hold(id, amount) {
                    true => self.claim = Some(id),
                    false => drop(claims.remove(id)),
                }
                self.claim.is_some()
            }
        }
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        if let Some(id) = self.claim {
            self.quota.change(|claims| claims.remove(id));
        }
    }
}

/// Which entry a full table drops, so that one user cannot push out those of others: the least of the user who has most.
pub fn first_of_largest_user<'a, T: Ord + Copy>(entries: impl Iterator<Item = (&'a str, T)>) -> Option<T> {
    let (mut entries, mut table) = (Vec::from_iter(entries), FairSemaphore::new(QuotaLimits::default()));
    entries.sort_by_key(|&(_, entry)| entry);
    entries.into_iter().for_each(|(user, entry)| _ = table.enqueue(user, 1, 1, entry));
    table.of_greediest(Standing::Waiting).next().map(|id| table[id].value)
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
