//! Messages to and from the source. `tokio-postgres` has no replication mode, so only `postgres-protocol` is used.

use std::{fmt::Display, sync::Arc};

use bytes::{Buf, Bytes, BytesMut};
use memory::Reservation;
use model::{Error, Result, SqlState};
use postgres_protocol::message::frontend;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{OwnedSemaphorePermit, Semaphore},
};

const READ_BYTES: usize = 64 << 10;

/// A message's tag and length.
const HEADER_BYTES: usize = 5;

/// One message may take this part of the node's pool. It is copied a few times on its way into a table.
const MESSAGE_POOL_DIVISOR: usize = 8;

/// A message of more than this part of the pool is large.
const LARGE_POOL_DIVISOR: usize = 64;

/// Stands for the tag of a message that is too large. Its body is only the beginning, with the header, and the rest is dropped.
pub const OVERSIZED: u8 = 0;
const OVERSIZED_HEAD_BYTES: usize = 64;

/// Far more than the tables of a subscription that the catalog would take.
const MAX_ANSWER_BYTES: usize = 4 << 20;

/// The large messages that all of a node's subscriptions hold are together no larger than the largest may be.
#[derive(Clone)]
pub struct LargeRows {
    kib: Arc<Semaphore>,
    pub least_bytes: usize,
}

impl LargeRows {
    pub fn new(pool_bytes: usize) -> Self {
        Self {
            kib: Arc::new(Semaphore::new(pool_bytes / MESSAGE_POOL_DIVISOR / 1024)),
            least_bytes: pool_bytes / LARGE_POOL_DIVISOR,
        }
    }
}

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send + Sync {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Socket for T {}

/// `receive` and `flush` may be dropped where they wait, and lose nothing.
pub struct Connection {
    socket: Box<dyn Socket>,
    incoming: BytesMut,
    pub(super) outgoing: BytesMut,
    memory: Reservation,
    large_rows: Option<LargeRows>,
    /// For the large message that is being read, and for the one that was taken last. That must be gone by the next read.
    large_turns: [Option<OwnedSemaphorePermit>; 2],
    /// What is still to come of a message that is too large.
    unwanted_bytes: usize,
}

impl Connection {
    pub(super) fn over(socket: Box<dyn Socket>, memory: Reservation) -> Self {
        Self {
            socket,
            incoming: BytesMut::new(),
            outgoing: BytesMut::new(),
            memory,
            large_rows: None,
            large_turns: [None, None],
            unwanted_bytes: 0,
        }
    }

    pub fn sharing(self, large_rows: &LargeRows) -> Self {
        Self { large_rows: Some(large_rows.clone()), ..self }
    }

    pub(super) async fn flush(&mut self) -> Result<()> {
        self.socket.write_all_buf(&mut self.outgoing).await.map_err(lost)?;
        self.socket.flush().await.map_err(lost)
    }

    /// The next message's tag and body. An error of the source is an error here, and its notices are passed over.
    pub(super) async fn receive(&mut self) -> Result<(u8, Bytes)> {
        loop {
            match self.take_message()? {
                Some((OVERSIZED, head)) => return Err(self.too_large(&head)),
                Some(message) => return Ok(message),
                None => self.fill().await?,
            }
        }
    }

    /// As `receive`, if a whole message has been read already.
    pub(super) fn take_message(&mut self) -> Result<Option<(u8, Bytes)>> {
        let dropped_bytes = self.unwanted_bytes.min(self.incoming.len());
        self.incoming.advance(dropped_bytes);
        self.unwanted_bytes -= dropped_bytes;
        while let Some(bytes) = self.next_message_bytes()? {
            if bytes > self.most_bytes() && self.incoming.len() >= OVERSIZED_HEAD_BYTES {
                self.unwanted_bytes = bytes - OVERSIZED_HEAD_BYTES;
                return Ok(Some((OVERSIZED, self.incoming.split_to(OVERSIZED_HEAD_BYTES).freeze())));
            } else if bytes > self.incoming.len() {
                break;
            }
            let mut body = self.incoming.split_to(bytes).freeze();
            if self.large_turns[0].is_some() {
                self.large_turns.swap(0, 1);
                // The buffer goes with the message.
                self.incoming = BytesMut::from(&self.incoming[..]);
            }
            let tag = body[0];
            body.advance(HEADER_BYTES);
            match tag {
                b'E' => return Err(refusal(&body)),
                b'N' | b'S' | b'K' => {}
                _ => return Ok(Some((tag, body))),
            }
        }
        Ok(None)
    }

    fn next_message_bytes(&self) -> Result<Option<usize>> {
        let Some(&[_, length @ ..]) = self.incoming.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let bytes = u32::from_be_bytes(length) as usize + 1;
        if bytes < HEADER_BYTES { Err(malformed()) } else { Ok(Some(bytes)) }
    }

    fn most_bytes(&self) -> usize {
        self.memory.account().governor().pool_bytes() / MESSAGE_POOL_DIVISOR
    }

    /// For an `OVERSIZED` message.
    pub(super) fn too_large(&self, head: &[u8]) -> Error {
        let (bytes, most_bytes) = (Reader(&head[1..]).u32().unwrap_or(0), self.most_bytes());
        let message = format!("the source has sent a row of {bytes} bytes, and at most {most_bytes} fit");
        Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Give the nodes more memory.")
    }

    /// For when `take_message` has none.
    pub(super) async fn fill(&mut self) -> Result<()> {
        let wanted_bytes = self.next_message_bytes()?.filter(|&bytes| bytes <= self.most_bytes()).unwrap_or(0);
        self.large_turns[1] = None;
        if let (Some(LargeRows { kib, least_bytes }), None) = (&self.large_rows, &self.large_turns[0])
            && wanted_bytes > *least_bytes
        {
            self.memory.resize(READ_BYTES);
            let turn = kib.clone().acquire_many_owned((wanted_bytes / 1024) as u32).await;
            self.large_turns[0] = Some(turn.map_err(Error::internal)?);
        }
        if wanted_bytes <= READ_BYTES {
            self.memory.resize(READ_BYTES);
        } else if !self.memory.try_resize(wanted_bytes) {
            return Err(Error::new(SqlState::OUT_OF_MEMORY, "the node has no memory for a large row just now"));
        }
        let missing_bytes = wanted_bytes.saturating_sub(self.incoming.len());
        if self.incoming.capacity() - self.incoming.len() < missing_bytes.max(READ_BYTES / 16) {
            self.incoming.reserve(missing_bytes.max(READ_BYTES));
        }
        match self.socket.read_buf(&mut self.incoming).await.map_err(lost)? {
            0 => Err(lost("the source has closed it")),
            _ => Ok(()),
        }
    }

    pub(super) async fn send_query(&mut self, text: &str) -> Result<()> {
        frontend::query(text, &mut self.outgoing).map_err(Error::internal)?;
        self.flush().await
    }

    /// The rows of a statement's answer, in which NULL is the empty text. After an error the connection is of no more use.
    pub(super) async fn query(&mut self, text: &str) -> Result<Vec<Vec<String>>> {
        self.send_query(text).await?;
        let (mut rows, mut bytes) = (Vec::new(), 0);
        loop {
            match self.receive().await? {
                (b'Z', _) => return Ok(rows),
                (b'D', _) if bytes > MAX_ANSWER_BYTES => {
                    return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the publications have too many columns"));
                }
                (b'D', body) => {
                    bytes += body.len();
                    let mut reader = Reader(&body);
                    let count = reader.u16()?;
                    let field = |_| match reader.u32()? {
                        u32::MAX => Ok(String::new()),
                        length => Ok(String::from_utf8_lossy(reader.bytes(length as usize)?).into()),
                    };
                    rows.push((0..count).map(field).collect::<Result<_>>()?);
                }
                _ => {}
            }
        }
    }
}

/// The rest of a message's body.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0.split_off(..count).ok_or_else(malformed)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        self.bytes(N)?.try_into().map_err(Error::internal)
    }

    pub fn u8(&mut self) -> Result<u8> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn u16(&mut self) -> Result<u16> {
        self.array().map(u16::from_be_bytes)
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn u64(&mut self) -> Result<u64> {
        self.array().map(u64::from_be_bytes)
    }

    /// In microseconds since 1970. PostgreSQL counts from 2000.
    pub fn time(&mut self) -> Result<i64> {
        Ok((self.u64()? as i64).saturating_add(946_684_800_000_000))
    }

    pub fn text(&mut self) -> Result<String> {
        let length = self.0.iter().position(|&byte| byte == 0).ok_or_else(malformed)?;
        Ok(String::from_utf8_lossy(&self.bytes(length + 1)?[..length]).into())
    }
}

pub fn malformed() -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, "the source has sent a malformed message")
}

pub fn lost(why: impl Display) -> Error {
    Error::new(SqlState::CONNECTION_FAILURE, format!("the connection to the source has failed: {why}"))
}

/// The source's own code is kept only where it would not tell our client something about this cluster.
fn refusal(body: &[u8]) -> Error {
    const LOCK_NOT_AVAILABLE: &str = "55P03";
    let field = |kind: u8| {
        let found = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[kind]));
        found.map(|text| String::from_utf8_lossy(text).into_owned())
    };
    let code = field(b'C').unwrap_or_default();
    let kept = [
        SqlState::OBJECT_IN_USE,
        SqlState::DUPLICATE_OBJECT,
        SqlState::UNDEFINED_OBJECT,
        SqlState::INSUFFICIENT_PRIVILEGE,
    ];
    let state = match kept.into_iter().find(|state| state.as_str() == code) {
        Some(state) => state,
        None if code == LOCK_NOT_AVAILABLE => SqlState::OBJECT_IN_USE,
        None if ["08", "40", "53", "57"].iter().any(|class| code.starts_with(class)) => SqlState::CONNECTION_FAILURE,
        None => SqlState::NOT_IN_PREREQUISITE_STATE,
    };
    let error = Error::new(state, format!("the source says: {}", field(b'M').unwrap_or_default()));
    let error = field(b'D').into_iter().fold(error, Error::with_detail);
    field(b'H').into_iter().fold(error, Error::with_hint)
}
