//! Messages to and from the source. `tokio-postgres` has no replication mode, so only `postgres-protocol` is used.

use std::fmt::Display;

use bytes::{Buf, Bytes, BytesMut};
use memory::Reservation;
use model::{Error, Result, SqlState};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const READ_BYTES: usize = 64 << 10;

/// A message's tag and length.
const HEADER_BYTES: usize = 5;

/// One message may take this part of the node's pool. It is copied a few times on its way into a table.
const MESSAGE_POOL_DIVISOR: usize = 8;

/// Far more than the tables of a subscription that the catalog would take.
const MAX_ANSWER_BYTES: usize = 4 << 20;

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send + Sync {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Socket for T {}

/// `receive` and `flush` may be dropped where they wait, and lose nothing.
pub struct Connection {
    socket: Box<dyn Socket>,
    incoming: BytesMut,
    pub(super) outgoing: BytesMut,
    memory: Reservation,
}

impl Connection {
    pub(super) fn over(socket: Box<dyn Socket>, memory: Reservation) -> Self {
        Self { socket, incoming: BytesMut::new(), outgoing: BytesMut::new(), memory }
    }

    pub(super) async fn flush(&mut self) -> Result<()> {
        self.socket.write_all_buf(&mut self.outgoing).await.map_err(lost)?;
        self.socket.flush().await.map_err(lost)
    }

    /// The next message's tag and body. An error of the source is an error here, and its notices are passed over.
    pub(super) async fn receive(&mut self) -> Result<(u8, Bytes)> {
        loop {
            match self.take_message()? {
                Some(message) => return Ok(message),
                None => self.fill().await?,
            }
        }
    }

    /// As `receive`, if a whole message has been read already.
    pub(super) fn take_message(&mut self) -> Result<Option<(u8, Bytes)>> {
        while let Some(bytes) = self.next_message_bytes()?.filter(|&bytes| bytes <= self.incoming.len()) {
            let mut body = self.incoming.split_to(bytes).freeze();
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

    pub(super) async fn fill(&mut self) -> Result<()> {
        let wanted_bytes = self.next_message_bytes()?.unwrap_or(0);
        let most_bytes = self.memory.account().governor().pool_bytes() / MESSAGE_POOL_DIVISOR;
        if wanted_bytes > most_bytes {
            let message = format!("the source has sent a row of {wanted_bytes} bytes, and at most {most_bytes} fit");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Give the nodes more memory."));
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
        None if ["08", "40", "53", "57"].iter().any(|class| code.starts_with(class)) => SqlState::CONNECTION_FAILURE,
        None => SqlState::NOT_IN_PREREQUISITE_STATE,
    };
    let error = Error::new(state, format!("the source says: {}", field(b'M').unwrap_or_default()));
    let error = field(b'D').into_iter().fold(error, Error::with_detail);
    field(b'H').into_iter().fold(error, Error::with_hint)
}
