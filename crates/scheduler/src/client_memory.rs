//! The one count of what clients make a node hold, at whichever listener, beside their running statements.
//!
//! A client decides how long it keeps a prepared statement, leaves an answer unread or takes over a message. None of
//! that can spill, and no statement is running that could be canceled for it. So it is granted from a quota first.

use std::{sync::Arc, time::Duration};

use memory::{Account, Governor, Reservation, Watch};
use model::{Error, Result, SqlState};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{Grant, Quota, QuotaLimits, RequestLimiter};

/// The limit on sessions allows for this much in each, so a simple statement runs however full the quota is.
const INCLUDED_BYTES: usize = 32 << 10;

/// What a session may hold beyond the quota with `hold_urgently`: some twenty short statements and portals.
const URGENT_BYTES: usize = 8 << 10;

/// What sessions keep and the messages that are arriving may each take this part of the pool. They have separate quotas,
/// so that a message never waits for what may not come back. At 128 MiB this is also the most that the ADBC driver sends.
const POOL_DIVISOR: usize = 4;

/// However large the pool. Decoding a message keeps a thread for as long as it takes to check all of its text.
const MOST_MESSAGE_BYTES: usize = 1 << 30;

/// Answers beyond the limit, so that one user cannot shut the others out.
const SPARE_ANSWERS: usize = 16;
const SPARE_ANSWERS_PER_USER: usize = 4;

/// A client that has waited this long is better off with an error, since another node may have room.
const PATIENCE: Duration = Duration::from_secs(60);

/// Time for the load before a large message to end and free its buffers. Memory that is held for longer may never come back.
const HEADROOM_PATIENCE: Duration = Duration::from_secs(3);

/// One for the node.
#[derive(Clone)]
pub struct ClientQuotas {
    kept: Quota,
    messages: Quota,
    answers: Quota,
    limiter: Arc<RequestLimiter>,
    /// One for all clients: with one each, a crowd of them would shrink every query's share to nothing.
    account: Account,
}

impl ClientQuotas {
    /// `answers` may be unread at once.
    pub fn new(governor: &Arc<Governor>, limiter: Arc<RequestLimiter>, answers: usize) -> Self {
        let common = (governor.pool_bytes() / POOL_DIVISOR).next_multiple_of(1 << 20);
        Self {
            kept: Quota::new(QuotaLimits { common, spare: common / 4, spare_per_user: common / 16 }),
            messages: Quota::new(QuotaLimits { common, spare: common / 4, spare_per_user: common / 16 }),
            answers: Quota::new(QuotaLimits {
                common: answers,
                spare: SPARE_ANSWERS,
                spare_per_user: SPARE_ANSWERS_PER_USER,
            }),
            limiter,
            account: governor.account(),
        }
    }

    pub fn for_session(&self, user: &str) -> ClientMemory {
        let kept = Kept {
            bytes: 0,
            urgent_bytes: 0,
            grant: self.kept.empty_grant(user),
            reservation: self.account.reservation(),
        };
        ClientMemory(Arc::new(Shared { quotas: self.clone(), user: user.into(), kept: Mutex::new(kept) }))
    }
}

/// One session's part. Whatever grows with a client's input and outlasts one step of work holds a `Held` from it.
#[derive(Clone)]
pub struct ClientMemory(Arc<Shared>);

struct Shared {
    quotas: ClientQuotas,
    user: Box<str>,
    kept: Mutex<Kept>,
}

struct Kept {
    bytes: usize,
    /// Not among `bytes`.
    urgent_bytes: usize,
    grant: Grant,
    reservation: Reservation,
}

/// Dropping it gives the memory back.
pub struct Held {
    memory: ClientMemory,
    bytes: usize,
    urgent_bytes: usize,
}

/// The room for one message.
pub struct MessageGrant {
    _grant: Grant,
    _reservation: Reservation,
}

impl ClientMemory {
    /// `what` names the thing in the error.
    pub fn hold(&self, bytes: usize, what: &str) -> Result<Held> {
        let mut held = self.nothing();
        held.resize(bytes, what).map(|()| held)
    }

    /// The same for something small that a full quota must not stop. Half of that room is only for what `is_vital`.
    pub fn hold_urgently(&self, bytes: usize, is_vital: bool, what: &str) -> Result<Held> {
        self.hold(bytes, what).or_else(|refusal| {
            let mut kept = self.0.kept.lock();
            if kept.urgent_bytes + bytes > if is_vital { URGENT_BYTES } else { URGENT_BYTES / 2 } {
                return Err(refusal);
            }
            kept.urgent_bytes += bytes;
            Ok(Held { memory: self.clone(), bytes: 0, urgent_bytes: bytes })
        })
    }

    /// An answer keeps its spill files open until it has been read.
    pub fn place_for_answer(&self) -> Result<Grant> {
        self.0.quotas.answers.try_take(&self.0.user, 1).ok_or_else(|| {
            Error::new(SqlState::INSUFFICIENT_RESOURCES, "too many cursors and unread answers on this node")
                .with_hint("Close cursors, connect to another node, or raise the limit on open files.")
        })
    }

    pub fn nothing(&self) -> Held {
        Held { memory: self.clone(), bytes: 0, urgent_bytes: 0 }
    }

    /// For spill files and spools.
    pub fn account(&self) -> &Account {
        &self.0.quotas.account
    }

    /// For encoding an answer, whose statement has ended. A row can be of any length, and is encoded whole.
    pub fn watch_with(&self, alarm: impl FnMut(usize) -> Result<()> + Send + 'static) -> Watch {
        self.account().governor().account().watch_with(alarm)
    }

    pub fn message_limit_bytes(&self) -> usize {
        self.0.quotas.messages.limits().common.min(MOST_MESSAGE_BYTES)
    }

    /// Waits while the node is close to its budget, or `bytes` more would make the backstop cancel somebody.
    pub async fn until_admitted(&self, bytes: usize) -> Result<()> {
        self.0.quotas.limiter.until_admitted_in_full(&self.0.user).await?;
        let began = Instant::now();
        while !self.account().governor().has_headroom(bytes) && began.elapsed() < HEADROOM_PATIENCE {
            sleep(HEADROOM_PATIENCE / 100).await;
        }
        Ok(())
    }

    /// Waits for its turn. Meanwhile the message stays with the kernel and the client.
    pub async fn for_message(&self, bytes: usize) -> Result<MessageGrant> {
        let turn = timeout(PATIENCE, self.0.quotas.messages.take(&self.0.user, bytes)).await;
        let _grant = turn.map_err(|_| {
            Error::new(SqlState::OUT_OF_MEMORY, "this node is receiving too much")
                .with_hint("Try again later, or connect to another node.")
        })?;
        let mut _reservation = self.account().reservation();
        _reservation.resize(bytes);
        Ok(MessageGrant { _grant, _reservation })
    }
}

impl Held {
    /// Only growing can fail, and then nothing has changed.
    pub fn resize(&mut self, bytes: usize, what: &str) -> Result<()> {
        let mut kept = self.memory.0.kept.lock();
        let total_bytes = kept.bytes - self.bytes + bytes;
        let granted_bytes = total_bytes.saturating_sub(INCLUDED_BYTES);
        if !kept.grant.try_resize(granted_bytes) {
            let limit = self.memory.0.quotas.kept.limits().common;
            return Err(Error::new(SqlState::OUT_OF_MEMORY, format!("this node has no room to keep {what}"))
                .with_detail(format!("Its sessions may keep {limit} bytes in all, and this one has {}.", kept.bytes))
                .with_hint("Close statements and cursors, commit, or connect to another node."));
        }
        kept.reservation.resize(granted_bytes);
        (kept.bytes, self.bytes) = (total_bytes, bytes);
        Ok(())
    }

    /// For what is kept only to save time. It must not grow further then, so that there is room for what sessions need.
    pub fn is_in_the_way(&self) -> bool {
        self.bytes > INCLUDED_BYTES / 2 && self.memory.0.quotas.kept.is_half_taken()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.resize(0, "nothing").ok();
        if self.urgent_bytes > 0 {
            self.memory.0.kept.lock().urgent_bytes -= self.urgent_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sessions_share_one_limit_which_the_governor_sees() {
        let governor = Governor::new(64 << 20, std::env::temp_dir()).unwrap();
        let quotas = ClientQuotas::new(&governor, RequestLimiter::new(&governor).into(), 1);
        let hold = |user, bytes| quotas.for_session(user).hold(INCLUDED_BYTES + bytes, "it").ok();
        let hog: Vec<_> = std::iter::from_fn(|| hold("hog", 1 << 20)).collect();
        assert_eq!(governor.used_bytes(), 17 << 20);
        assert!(hold("hog", 0).is_some() && hold("hog", 1).is_none() && hold("ann", 1 << 20).is_some());
        drop(hog);
        assert_eq!(governor.used_bytes(), 0);
    }

    #[test]
    fn what_only_saves_time_leaves_room_for_what_is_needed() {
        let governor = Governor::new(64 << 20, std::env::temp_dir()).unwrap();
        let quotas = ClientQuotas::new(&governor, RequestLimiter::new(&governor).into(), 1);
        let grow = |_| {
            let mut batch = quotas.for_session("sink").nothing();
            while batch.bytes() < 1 << 20 && !batch.is_in_the_way() {
                batch.resize(batch.bytes() + 1024, "a batch").unwrap();
            }
            batch
        };
        let batches = Vec::from_iter((0..100).map(grow));
        assert_eq!((batches[0].bytes(), batches[99].bytes()), (1 << 20, 17 << 10));
        assert!(quotas.for_session("sink").hold(7 << 20, "it").is_ok());
    }
}
