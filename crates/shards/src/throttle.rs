use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

/// Unused time is saved up to this much, which makes up for timers that are coarser than a chunk.
const BURST: Duration = Duration::from_millis(20);

/// Spaces out all of a node's background work, so that queries keep most of its disk and its link.
#[derive(Default)]
pub(crate) struct Throttle {
    /// When the bytes that have passed so far are paid for.
    paid_at: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Pace {
    /// A client is waiting.
    Full,
    BytesPerSecond(u64),
    /// At most so many bytes a second, and fewer while they delay statements. It needs `ClusterVersion::V10`.
    GivingWay(u64),
}

impl Pace {
    pub fn giving_way(self) -> Self {
        if let Self::BytesPerSecond(rate) = self { Self::GivingWay(rate) } else { self }
    }
}

impl Throttle {
    pub async fn pass(&self, bytes: u64, pace: Pace) {
        let (Pace::BytesPerSecond(rate) | Pace::GivingWay(rate)) = pace else { return };
        let cost = Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64);
        let paid_at = {
            let (mut paid_at, earliest) = (self.paid_at.lock(), Instant::now() - BURST);
            let start = paid_at.map_or(earliest, |paid_at| paid_at.max(earliest));
            *paid_at.insert(start + cost)
        };
        sleep_until(paid_at).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// A busy machine can only make it slower.
    #[tokio::test]
    async fn transfers_share_one_rate() {
        let (throttle, start) = (Throttle::default(), Instant::now());
        join_all((0..10).map(|_| throttle.pass(10_000, Pace::BytesPerSecond(1_000_000)))).await;
        assert!(start.elapsed() >= Duration::from_millis(99) - BURST);
    }
}
