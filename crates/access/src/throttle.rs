//! Slows down those who guess passwords.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use model::Result;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

/// After a wrong password, the next one from that address for that name is not looked at for this long. A right one must
/// wait too, or a guesser would learn as much from a slow answer as from a refusal.
const PAUSE: Duration = Duration::from_millis(100);

/// An IPv6 host may use any address that begins with its network's 64 bits.
const IPV6_HOST_BITS: u32 = 64;

/// The address is part of the key, so that a stranger elsewhere cannot keep a user out.
pub struct Throttle {
    /// By host, and by the hash of a name. Only those are kept that are in use or in their pause.
    queues: parking_lot::Mutex<HashMap<(u128, Option<u64>), Queue>>,
    hasher: RandomState,
}

/// With when it may go on.
type Queue = Arc<Mutex<Option<Instant>>>;

impl Throttle {
    pub fn new() -> Self {
        Self { queues: Default::default(), hasher: RandomState::new() }
    }

    /// Runs `check` in its turn.
    pub async fn attempt<T>(&self, from: IpAddr, user: &str, check: impl Future<Output = Result<T>>) -> Result<T> {
        let host = match from.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits() >> IPV6_HOST_BITS,
        };
        let [of_name, of_host] = self.queues_of(host, user);
        let mut not_before = of_name.lock().await;
        if let Some(at) = *not_before {
            sleep_until(at).await;
        }
        // A node hashes one password at a time, so no host may fill the line for that with many names.
        let _alone = of_host.lock().await;
        // Set first, in case the client leaves as soon as it can tell the outcome.
        *not_before = Some(Instant::now() + PAUSE);
        let outcome = check.await;
        *not_before = outcome.is_err().then(|| Instant::now() + PAUSE);
        outcome
    }

    fn queues_of(&self, host: u128, user: &str) -> [Queue; 2] {
        let (mut queues, now) = (self.queues.lock(), Instant::now());
        queues.retain(|_, queue| Arc::get_mut(queue).is_none_or(|unused| unused.get_mut().is_some_and(|at| at > now)));
        [Some(self.hasher.hash_one(user)), None].map(|name| queues.entry((host, name)).or_default().clone())
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::{pending, ready},
        pin::pin,
        task::{Context, Waker},
    };

    use super::*;

    #[test]
    fn guesses_from_one_address_hold_up_no_login_from_another() {
        let (throttle, mut context) = (Throttle::new(), Context::from_waker(Waker::noop()));
        let names = Vec::from_iter((0..3000).map(|at| at.to_string()));
        let guess = |name| Box::pin(throttle.attempt::<()>([10, 0, 0, 9].into(), name, pending()));
        let mut guesses = Vec::from_iter(names.iter().map(String::as_str).map(guess));
        assert!(guesses.iter_mut().all(|guess| guess.as_mut().poll(&mut context).is_pending()));
        assert!(pin!(throttle.attempt([10, 0, 0, 1].into(), "ann", ready(Ok(())))).poll(&mut context).is_ready());
    }
}
