//! One-way messages that need no channel and get no answer.
//!
//! A wide shuffle has a pair of nodes for every few rows, and cannot afford to open, close or ping a channel for each.
//! A one-way message has no window: its handler brings its own flow control.

use std::sync::Arc;

use bytes::Bytes;
use model::{Error, NodeId, Result, SqlState};

use crate::{
    connection::Connection,
    frame::{Frame, Kind, MAX_PAYLOAD_BYTES},
};

/// A one-way message is held whole by its receiver. Only a single enormous row comes near this.
pub const MAX_ONE_WAY_BYTES: usize = 256 << 20;

/// Takes a node's one-way messages. It is called on the I/O thread, and must not wait.
pub trait OneWayHandler: Send + Sync {
    fn receive(&self, from: NodeId, message: Bytes);

    /// A connection to `peer` has failed, so messages to or from it may have been lost. None is lost in any other way.
    fn lost(&self, peer: NodeId, error: &Error);
}

/// The connection to one node, for sending one-way messages.
#[derive(Clone)]
pub struct Link(pub(crate) Arc<Connection>);

impl Link {
    /// Queues `head` and `body` as a single one-way message, and waits while too much is unsent.
    pub async fn send_one_way(&self, head: &[u8], mut body: Bytes) -> Result<()> {
        let bytes = head.len() + body.len();
        if bytes > MAX_ONE_WAY_BYTES {
            return Err(Error::new(
                SqlState::INSUFFICIENT_RESOURCES,
                format!("a row of {bytes} bytes is too long to send"),
            ));
        }
        let permit = self.0.send_permit(bytes).await?;
        let mut piece = Bytes::from([head, &body.split_to(body.len().min(MAX_PAYLOAD_BYTES - head.len()))].concat());
        let mut state = self.0.state.lock();
        while !body.is_empty() {
            self.0.send_data(&mut state, Frame::new(Kind::OneWayPart, 0, piece), None);
            piece = body.split_to(body.len().min(MAX_PAYLOAD_BYTES));
        }
        self.0.send_data(&mut state, Frame::new(Kind::OneWay, 0, piece), Some(permit));
        state.failure.clone().map_or(Ok(()), Err)
    }

    /// Queues a one-way message of a few bytes, which passes the data in front of it.
    pub fn note(&self, note: Bytes) -> Result<()> {
        let mut state = self.0.state.lock();
        self.0.send_control(&mut state, Frame::new(Kind::Note, 0, note));
        state.failure.clone().map_or(Ok(()), Err)
    }

    /// While the watch lives, a peer that falls silent is pinged and then reported lost.
    pub fn watch(&self) -> Watch {
        let mut state = self.0.state.lock();
        state.watchers += 1;
        self.0.activate(&mut state);
        Watch(self.0.clone())
    }
}

pub struct Watch(Arc<Connection>);

impl Drop for Watch {
    fn drop(&mut self) {
        self.0.state.lock().watchers -= 1;
    }
}
