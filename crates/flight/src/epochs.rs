//! Which transaction a call belongs to, if it names none. The ADBC driver's ingests and reused cursors never name one.
//!
//! Such a call may have been held up on its way, or its client may have missed the reply that began or ended a
//! transaction. So a session counts those beginnings and ends, and the count is its *epoch*. The trailers of each such
//! reply give the session's token anew, with the epoch behind it, and the driver presents the last token that it was
//! given. So each call says what its client had heard when it sent it, whatever proxies stand between.
//!
//! Other clients keep their first token, and the driver drops about one new token in a hundred. A call with an old
//! token has only its connection to show, and only if no proxy has opened that.

use http::{HeaderMap, HeaderValue, header::AUTHORIZATION};
use model::{Error, Result, SqlState};
use session::TransactionStatus;
use tokio::time::Instant;

use crate::{
    clients::{Ending, Turn},
    resets::Reset,
    service::Call,
};

/// Between a token and its epoch. Base64, in which a password comes, has no such character.
const SEPARATOR: char = '~';

/// The connection on which a call came.
#[derive(Clone, Copy)]
pub struct Origin {
    pub connection: u64,
    pub opened: Instant,
    /// The client itself has opened it, so its calls arrive in order, and it resets those that it gives up.
    pub is_direct: bool,
}

/// A session's epoch, and what its client is known to have heard of it.
#[derive(Default)]
pub struct Epochs {
    current: u64,
    /// The highest that a call has presented.
    heard: Option<u64>,
    last_change: Option<Change>,
}

/// The call whose reply told of the current epoch.
struct Change {
    connection: u64,
    at: Instant,
    reset: Reset,
    /// From then on the ADBC driver may have timed out.
    doubtful_from: Option<Instant>,
    /// The client has shown that it had the reply.
    is_heard: bool,
}

impl Epochs {
    pub fn current(&self) -> u64 {
        self.current
    }

    /// `call` begins or ends a transaction.
    pub fn advance(&mut self, call: Call) {
        self.current += 1;
        self.tell(call);
    }

    /// Gives the epoch for the reply to `call`.
    pub fn tell(&mut self, call: Call) -> u64 {
        self.last_change = Some(Change {
            connection: call.origin.connection,
            at: Instant::now(),
            reset: call.reset.clone(),
            doubtful_from: call.doubtful_from().filter(|_| call.is_adbc),
            is_heard: false,
        });
        self.current
    }

    pub fn is_unheard(&self, epoch: u64) -> bool {
        epoch == self.current && self.last_change.as_ref().is_some_and(|change| !change.is_heard)
    }

    pub fn note_heard(&mut self) {
        if let Some(change) = &mut self.last_change {
            change.is_heard = true;
        }
    }

    /// The last change, if the connection of `call` proves that it was sent after that.
    fn change_before(&self, call: Call) -> Option<&Change> {
        let Origin { connection, opened, is_direct } = call.origin;
        self.last_change.as_ref().filter(|change| is_direct && (connection == change.connection || opened > change.at))
    }

    fn was_sent_in_current(&self, call: Call) -> bool {
        self.current == 0 || call.epoch == Some(self.current) || self.change_before(call).is_some()
    }

    /// Whether its client had also had the reply that told of that epoch.
    fn knew_of_current(&self, call: Call) -> bool {
        let cannot_have_missed = |change: &Change| {
            let is_in_time = change.doubtful_from.is_none_or(|from| call.arrived < from);
            call.origin.connection == change.connection && !change.reset.has_come() && is_in_time
        };
        call.epoch == Some(self.current)
            || self.change_before(call).is_some_and(|it| it.is_heard || cannot_have_missed(it))
    }
}

/// A call's `authorization` header without its epoch, and that epoch.
pub fn credentials(headers: &HeaderMap) -> (Option<HeaderValue>, Option<u64>) {
    // A driver that got a token in both the headers and the trailers of one reply presents both, in that order.
    let header = headers.get_all(AUTHORIZATION).iter().next_back();
    match header.and_then(|header| header.to_str().ok()?.rsplit_once(SEPARATOR)) {
        Some((token, epoch)) => (token.parse().ok(), epoch.parse().ok()),
        None => (header.cloned(), None),
    }
}

/// The opposite of `credentials`.
pub fn with_epoch(header: &HeaderValue, epoch: u64) -> Option<HeaderValue> {
    format!("{}{SEPARATOR}{epoch}", header.to_str().ok()?).parse().ok()
}

impl Call<'_> {
    /// Refuses a call that one from a later epoch has overtaken. Its client no longer waits for it.
    pub fn check_not_overtaken(self) -> Result<()> {
        let epochs = &mut self.client.state.lock().epochs;
        if self.epoch < epochs.heard && !epochs.was_sent_in_current(self) {
            return Err(unplaced("A transaction has begun or ended since it was sent."));
        }
        epochs.heard = epochs.heard.max(self.epoch);
        if self.epoch == Some(epochs.current) {
            epochs.note_heard();
        }
        Ok(())
    }

    /// For any call that names no transaction. A driver that does not know of the open one would read its old snapshot for ever.
    pub fn check_joining(self, status: TransactionStatus) -> Result<()> {
        self.check_not_overtaken()?;
        if status == TransactionStatus::Open && self.is_adbc && !self.client.state.lock().epochs.knew_of_current(self) {
            return Err(unplaced("Its client may not have had the reply that began the open transaction."));
        }
        Ok(())
    }

    /// Comes before each text. A refusal leaves the transaction as it is, since the write may never have been part of it.
    pub fn check_transaction(self, turn: &mut Turn, writes: bool) -> Result<()> {
        let mut state = self.client.state.lock();
        let is_open = match turn.transaction_status() {
            TransactionStatus::Open if !turn.is_named => true,
            TransactionStatus::Open | TransactionStatus::Failed => return Ok(()),
            TransactionStatus::Idle => false,
        };
        // A call without a token must name its transaction, so one that names none is meant to commit by itself.
        let has_token = self.offered_token.is_none();
        let is_placed = match is_open {
            true => state.epochs.knew_of_current(self),
            false => !has_token || state.epochs.was_sent_in_current(self),
        };
        let doubt = if !is_placed {
            "It names none, and may have been sent before its client heard that the last one had begun or ended."
        } else if is_open {
            return Ok(());
        } else if state.ending == Ending::PerhapsUnheard
            || self.is_adbc && state.ending.may_be_unheard()
            || has_token && !self.origin.is_direct && state.transaction.is_some()
        {
            // A driver is then left without a transaction, with autocommit off. That call leaves no trace if a proxy loses
            // it, or if it times out before it is sent.
            "After the last commit or rollback, the call that begins the next transaction may have failed."
        } else if self.is_adbc && !state.epochs.knew_of_current(self) {
            "The driver may have missed a reply, as it connected or committed, and be in autocommit without knowing."
        } else {
            state.ending = Ending::No;
            return Ok(());
        };
        if writes {
            turn.keep_transaction();
            return Err(unplaced(doubt));
        }
        Ok(())
    }
}

fn unplaced(why: &str) -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "cannot tell which transaction this call belongs to")
        .with_detail(why)
        .with_hint("It has changed nothing. Roll back, or connect again.")
}
