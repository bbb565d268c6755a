//! gRPC's framing of messages on one HTTP/2 stream: a flag, a length, and the bytes.

use std::{fmt, future::poll_fn, sync::Arc, time::Duration};

use arrow::buffer::MutableBuffer;
use bytes::{Buf, Bytes};
use h2::{SendStream, server::SendResponse};
use http::{
    HeaderMap, HeaderValue, Response,
    header::{AUTHORIZATION, CONTENT_TYPE},
};
use memory::{Account, Reservation};
use model::{Error, Result, SqlState};
use parking_lot::Mutex;
use session::{ClientMemory, MessageGrant};
use tokio::time::timeout;

use crate::{intake::Body, limits::CallPlace, status};

pub const PREFIX_BYTES: usize = 5;

/// The limit on calls allows for a message of this size in each, so it never waits behind another.
const SMALL_MESSAGE_BYTES: usize = 64 << 10;

/// Others may be waiting for the room of a message that has stopped halfway.
const STALL: Duration = Duration::from_secs(30);

/// What the client sends in one call.
pub struct Incoming {
    body: Arc<Mutex<Body>>,
    unread: Bytes,
}

impl Incoming {
    pub fn new(body: Arc<Mutex<Body>>) -> Self {
        Self { body, unread: Bytes::new() }
    }

    /// False only if the client has said that it is done. A call that was reset or cut off is an error.
    pub async fn has_more(&mut self) -> Result<bool> {
        self.take(usize::MAX).await
    }

    async fn take(&mut self, most_bytes: usize) -> Result<bool> {
        if self.unread.is_empty() {
            self.unread = poll_fn(|context| self.body.lock().poll_take(context, most_bytes)).await?.unwrap_or_default();
        }
        Ok(!self.unread.is_empty())
    }

    /// The bytes are aligned for any Arrow array.
    pub async fn next(&mut self, memory: &ClientMemory) -> Result<Option<(MutableBuffer, Option<MessageGrant>)>> {
        if !self.has_more().await? {
            return Ok(None);
        }
        let prefix = self.read(PREFIX_BYTES).await?;
        if prefix[0] != 0 {
            return Err(Error::unsupported("gRPC's compression"));
        }
        let bytes = (&prefix[1..]).get_u32() as usize;
        let (limit, mut room) = (memory.message_limit_bytes(), None);
        if bytes > limit {
            let message = format!("a message of {bytes} bytes is more than this node's limit of {limit}");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Send smaller batches. With pyarrow, pass table.to_reader(max_chunksize=10000)."));
        } else if bytes > SMALL_MESSAGE_BYTES {
            room = Some(memory.for_message(bytes).await?);
            memory.until_admitted(bytes).await?;
        }
        Ok(Some((self.read(bytes).await?, room)))
    }

    /// At least so many of the next bytes, unless the call ends or stalls first. They stay unread.
    pub async fn peek(&mut self, bytes: usize) -> &[u8] {
        while self.unread.len() < bytes {
            let start = std::mem::take(&mut self.unread);
            // The call may have no place yet, so the rest stays with the intake, which counts it.
            let has_more = matches!(timeout(STALL, self.take(bytes)).await, Ok(Ok(true)));
            if !start.is_empty() {
                self.unread = [&start[..], &self.unread[..]].concat().into();
            }
            if !has_more {
                break;
            }
        }
        &self.unread
    }

    /// Passes over the rest of the call.
    pub async fn drain(&mut self) -> Result<()> {
        while self.has_more().await? {
            self.unread.clear();
        }
        Ok(())
    }

    async fn read(&mut self, bytes: usize) -> Result<MutableBuffer> {
        let mut buffer = MutableBuffer::with_capacity(bytes);
        while buffer.len() < bytes {
            if !timeout(STALL, self.has_more()).await.map_err(|_| violation("a message stopped halfway"))?? {
                return Err(violation("the call ended in the middle of a message"));
            }
            buffer.extend_from_slice(&self.unread.split_to(self.unread.len().min(bytes - buffer.len())));
        }
        Ok(buffer)
    }
}

/// What we send in one call.
pub struct Outgoing {
    stream: SendStream<Bytes>,
    /// None for a call that only has an error to tell.
    place: Option<Arc<CallPlace>>,
    account: Account,
}

/// A client may grant a large window and then not read. Its messages then stay with HTTP/2 after their call has ended,
/// so each keeps the call's place and its own memory until it has been written.
struct Unwritten {
    message: Bytes,
    _place: Option<Arc<CallPlace>>,
    _memory: Reservation,
}

impl AsRef<[u8]> for Unwritten {
    fn as_ref(&self) -> &[u8] {
        &self.message
    }
}

impl Outgoing {
    pub fn start(
        mut response: SendResponse<Bytes>,
        token: Option<&HeaderValue>,
        place: Option<CallPlace>,
        account: Account,
    ) -> Result<Self> {
        let mut head = Response::builder().header(CONTENT_TYPE, "application/grpc");
        if let Some(token) = token {
            head = head.header(AUTHORIZATION, token);
        }
        let stream = response.send_response(head.body(()).map_err(Error::internal)?, false).map_err(lost)?;
        Ok(Self { stream, place: place.map(Arc::new), account })
    }

    /// Returns once the client has made room for all of it.
    pub async fn send(&mut self, message: Bytes) -> Result<()> {
        let mut _memory = self.account.reservation();
        _memory.resize(message.len());
        let mut message = Bytes::from_owner(Unwritten { message, _place: self.place.clone(), _memory });
        while !message.is_empty() {
            self.stream.reserve_capacity(message.len());
            while self.stream.capacity() == 0 {
                let granted = poll_fn(|context| self.stream.poll_capacity(context)).await;
                granted.ok_or_else(|| lost("the call was reset"))?.map_err(lost)?;
            }
            self.stream.send_data(message.split_to(self.stream.capacity().min(message.len())), false).map_err(lost)?;
        }
        Ok(())
    }

    /// A client that has `token` has had the whole reply.
    pub fn finish(mut self, outcome: Result<()>, token: Option<HeaderValue>) {
        let token = token.filter(|_| outcome.is_ok());
        let mut trailers = status::trailers(outcome);
        trailers.extend(token.map(|token| (AUTHORIZATION, token)));
        // It fails only if the client has gone.
        self.stream.send_trailers(trailers).ok();
    }
}

/// A message as `Outgoing::send` wants it.
pub fn frame(message: &impl prost::Message) -> Bytes {
    let bytes = message.encoded_len();
    let mut frame = Vec::with_capacity(PREFIX_BYTES + bytes);
    frame.push(0);
    frame.extend((bytes as u32).to_be_bytes());
    message.encode_raw(&mut frame);
    frame.into()
}

/// What the header `grpc-timeout` says: up to eight digits, and a unit.
pub fn timeout_of(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get("grpc-timeout")?.to_str().ok()?;
    let (number, unit) = text.split_at(text.len().checked_sub(1)?);
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(number.parse().ok()?)
}

pub fn violation(message: impl fmt::Display) -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, message.to_string())
}

pub fn lost(why: impl fmt::Display) -> Error {
    Error::new(SqlState::CONNECTION_FAILURE, format!("the connection to the client was lost: {why}"))
}
