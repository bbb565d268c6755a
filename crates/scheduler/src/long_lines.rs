//! A row cannot be cut, so every buffer between a COPY's socket and its segments grows with its longest line. COPYs of long
//! lines therefore take turns.

use std::time::Duration;

use model::BATCH_BYTES;
use tokio::time::Instant;

use crate::{Grant, Quota, QuotaLimits};

/// A COPY's place on the node pays for this much text that is not yet cut into chunks.
const ORDINARY_BYTES: usize = 2 * BATCH_BYTES;

/// A line is in memory up to twenty times on its way (journal/bugs/4250). So the longest lines of all COPYs may come to this
/// part of the pool.
const POOL_DIVISOR: usize = 24;

/// A line may be this part of the pool.
const LONGEST_POOL_DIVISOR: usize = 32;

/// After this long, a COPY makes way for those that wait.
const TURN: Duration = Duration::from_secs(2);

/// The room for long lines on one node.
pub(crate) struct LongLines {
    quota: Quota,
    longest_bytes: usize,
}

/// One COPY's part of that.
pub struct LineRoom<'a> {
    all: &'a LongLines,
    user: &'a str,
    /// With the start of its turn.
    grant: Option<(Grant, Instant)>,
    /// The longest line of this turn.
    bytes: usize,
    /// The present line has waited, and the grant is for the longest line there can be.
    has_waited: bool,
}

impl LongLines {
    pub fn new(pool_bytes: usize) -> Self {
        let quota = Quota::new(QuotaLimits { common: pool_bytes / POOL_DIVISOR, spare: 0, spare_per_user: 0 });
        Self { quota, longest_bytes: pool_bytes / LONGEST_POOL_DIVISOR }
    }

    pub fn room<'a>(&'a self, user: &'a str) -> LineRoom<'a> {
        LineRoom { all: self, user, grant: None, bytes: 0, has_waited: false }
    }
}

impl LineRoom<'_> {
    /// Whether the COPY may go on with a line that has come to so many bytes. If not, it hands in its other rows and calls `wait`.
    pub fn fits(&mut self, bytes: usize) -> bool {
        let wanted_bytes = bytes.min(self.all.longest_bytes);
        if bytes <= ORDINARY_BYTES || wanted_bytes <= self.bytes {
            return true;
        }
        self.bytes = wanted_bytes;
        let (grant, _) = self.grant.get_or_insert_with(|| (self.all.quota.empty_grant(self.user), Instant::now()));
        self.has_waited || grant.try_resize(wanted_bytes)
    }

    /// It holds nothing meanwhile, and then has room for the longest line there can be. So a line waits only once, and half
    /// lines cannot pile up.
    pub async fn wait(&mut self) {
        self.grant = None;
        let grant = self.all.quota.take(self.user, self.all.longest_bytes).await;
        (self.grant, self.has_waited) = (Some((grant, Instant::now())), true);
    }

    /// Says whether the COPY's turn is over. It then hands in its rows and calls `leave`.
    pub fn end_line(&mut self) -> bool {
        let Some((grant, since)) = &mut self.grant else { return false };
        self.has_waited = false;
        grant.try_resize(self.bytes) && since.elapsed() >= TURN && self.is_wanted()
    }

    pub fn is_held(&self) -> bool {
        self.grant.is_some()
    }

    /// Whether it has room that another COPY waits for.
    pub fn is_wanted(&self) -> bool {
        self.is_held() && self.all.quota.has_waiters()
    }

    pub fn leave(&mut self) {
        *self = self.all.room(self.user);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn copies_of_long_lines_take_turns_and_others_never_wait() {
        let all = LongLines::new(128 << 20);
        let [mut first, mut second, mut third] = ["ann"; 3].map(|user| all.room(user));
        assert!(first.fits(4 << 20) && !second.fits(2 << 20) && third.fits(ORDINARY_BYTES));
        {
            let mut waiting = std::pin::pin!(second.wait());
            assert!((&mut waiting).now_or_never().is_none() && first.is_wanted());
            first.grant.as_mut().unwrap().1 -= TURN;
            assert!(first.end_line() && !third.end_line());
            first.leave();
            waiting.await;
        }
        assert!(!third.fits(2 << 20), "the rest of that line may still come");
        third.leave();
        assert!(!second.end_line() && third.fits(2 << 20));
    }
}
