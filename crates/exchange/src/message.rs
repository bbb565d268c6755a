//! What the two ends of an exchange say to each other.

use arrow::array::RecordBatch;
use bytes::Bytes;
use model::{AttemptId, ExchangeId, Result};
use serde::{Deserialize, Serialize};

/// The start of every one-way message. A frame's encoded rows follow it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Head {
    pub attempt: AttemptId,
    pub stream: StreamId,
    pub message: Message,
}

/// Names an inbox within an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub exchange: ExchangeId,
    pub reader: ReaderKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReaderKind {
    /// The operator above the exchange.
    Consumer,
    /// The task that passes a broadcast on.
    Relay,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Rows, sent on the eager allowance.
    Eager,
    /// Rows, sent on credit.
    Granted,
    /// Frames of this cost are waiting.
    Ask {
        bytes: usize,
    },
    Answer(Answer),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Grant,
    /// Nobody will read any more.
    Close,
}

/// Some rows on their way.
#[derive(Clone, Debug)]
pub enum Payload {
    Frame(Bytes),
    /// Rows that stay on their node are not encoded.
    Rows(RecordBatch),
}

/// What keeping a payload takes beside its bytes, so that tiny ones are bounded too.
const PAYLOAD_OVERHEAD_BYTES: usize = 64;

impl Payload {
    /// It does not decode a frame.
    pub fn rows(&self) -> Result<usize> {
        match self {
            Self::Frame(frame) => crate::codec::rows(frame),
            Self::Rows(batch) => Ok(batch.num_rows()),
        }
    }

    /// What it takes of an outbox, of credit and of an inbox.
    pub fn cost_bytes(&self) -> usize {
        PAYLOAD_OVERHEAD_BYTES
            + match self {
                Self::Frame(frame) => frame.len(),
                Self::Rows(batch) => memory::batch_bytes(batch),
            }
    }
}
