//! Slows down those who guess passwords.

use std::{
    hash::{BuildHasher, RandomState},
    net::IpAddr,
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

/// Pairs of address and name are hashed into this many queues, so that no number of them takes more memory.
const QUEUES: usize = 256;

/// An IPv6 host may use any address that begins with its network's 64 bits.
const IPV6_HOST_BITS: u32 = 64;

/// The address is part of the key, so that a stranger elsewhere cannot keep a user out.
pub struct Throttle {
    /// When each may go on.
    queues: Vec<Mutex<Option<Instant>>>,
    hasher: RandomState,
}

impl Throttle {
    pub fn new() -> Self {
        Self { queues: (0..QUEUES).map(|_| Mutex::default()).collect(), hasher: RandomState::new() }
    }

    /// Runs `check` in its turn.
    pub async fn attempt<T>(&self, from: IpAddr, user: &str, check: impl Future<Output = Result<T>>) -> Result<T> {
        let host = match from.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits() >> IPV6_HOST_BITS,
        };
        let mut not_before = self.queues[self.hasher.hash_one((host, user)) as usize % QUEUES].lock().await;
        if let Some(at) = *not_before {
            sleep_until(at).await;
        }
        // Set first, in case the client leaves as soon as it can tell the outcome.
        *not_before = Some(Instant::now() + PAUSE);
        let outcome = check.await;
        *not_before = outcome.is_err().then(|| Instant::now() + PAUSE);
        outcome
    }
}
