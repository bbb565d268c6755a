//! How the listener's threads stop a connection's statement, even while every session thread is busy.

use std::{future::poll_fn, pin::pin, time::Duration};

use parking_lot::Mutex;
use session::Canceller;
use sql::Signal;
use tokio_util::sync::CancellationToken;

use super::socket::{Socket, Stream};

/// Enough for a commit that is under way to be answered.
const LAST_WORDS: Duration = Duration::from_secs(2);

pub struct Interrupts {
    stream: Stream,
    socket: Socket,
    /// For all that the connection will ever run.
    connection: Canceller,
    /// By `pg_terminate_backend`.
    pub terminated: CancellationToken,
    state: Mutex<State>,
}

struct State {
    /// For what the client has sent since it was last told that we are ready.
    request: Canceller,
    /// All that has been read is dealt with, and the session waits for more.
    is_waiting: bool,
    /// The client has been told that it is logged in.
    has_begun: bool,
}

impl Interrupts {
    pub fn new(stream: Stream, socket: Socket, connection: Canceller) -> Self {
        let state = State { request: connection.child(), is_waiting: false, has_begun: false };
        Self { stream, socket, state: Mutex::new(state), connection, terminated: CancellationToken::new() }
    }

    /// A cancel request does nothing to an idle session. But it does apply to a statement that is still in the socket,
    /// because no session thread has been free to read it.
    pub fn cancel_request(&self) {
        let state = self.state.lock();
        if !state.is_waiting || self.stream.has_unread_bytes() {
            state.request.cancel();
        }
    }

    pub fn signal(&self, signal: Signal) {
        match signal {
            Signal::Cancel => self.cancel_request(),
            Signal::Terminate => {
                self.terminated.cancel();
                self.cancel_all();
            }
        }
    }

    /// Ends when a terminated session has had its time to say so. It may be waiting for a client that does not read.
    pub async fn until_overdue(&self) {
        self.terminated.cancelled().await;
        tokio::time::sleep(LAST_WORDS).await;
    }

    /// Cancels everything once the client has closed its end.
    pub async fn watch_for_hangup(&self) {
        self.stream.hung_up().await;
        self.cancel_all();
    }

    pub fn cancel_all(&self) {
        self.connection.cancel();
    }

    /// A client that leaves with input still unsent cannot tell us: its kernel goes on sending, and the end comes last. But
    /// it answers any byte of ours with a reset. So a client that is ahead of its session is sent something.
    ///
    /// The socket need not be full at this moment: its window may be small, so that it runs dry again and again.
    pub fn probe_if_ahead(&self) {
        let State { has_begun, is_waiting, .. } = *self.state.lock();
        let is_reading = is_waiting && !self.socket.waits_for_room();
        let is_ahead = has_begun && (self.socket.is_flooded() || !is_reading && self.stream.has_backlog());
        if is_ahead && self.socket.probe().is_err() {
            self.connection.cancel();
        }
    }

    /// As `Stream::silent_for`.
    pub fn silent_for(&self) -> Duration {
        self.stream.silent_for()
    }

    pub fn has_unread_bytes(&self) -> bool {
        self.stream.has_unread_bytes()
    }

    /// Forgets the cancel requests so far. One that comes late for this request must not hit the next.
    pub fn end_request(&self) {
        let mut state = self.state.lock();
        (state.request, state.is_waiting) = (self.connection.child(), true);
    }

    /// Waits for the client's next message, and gives the canceller for what it asks.
    pub async fn next<T>(&self, receive: impl Future<Output = T>) -> (T, Canceller) {
        let mut receive = pin!(receive);
        poll_fn(|context| {
            self.state.lock().is_waiting = false;
            let received = receive.as_mut().poll(context);
            let mut state = self.state.lock();
            (state.is_waiting, state.has_begun) = (received.is_pending(), true);
            if state.is_waiting && !self.has_pending_cancel(&state) {
                state.request = self.connection.child();
            }
            received.map(|message| (message, state.request.clone()))
        })
        .await
    }

    /// Whether a cancel request has come for a message that has yet to be read.
    fn has_pending_cancel(&self, state: &State) -> bool {
        state.request.check(None).is_err() && self.stream.has_unread_bytes()
    }
}
