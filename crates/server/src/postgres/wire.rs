use std::{future, io, time::Duration};

use bytes::{Buf, Bytes, BytesMut};
use memory::{Account, Reservation};
use model::{Error, Result, SqlState};
use pgwire::messages::{
    DecodeContext, Message, PgWireFrontendMessage as Request, ProtocolVersion,
    copy::{CopyData, MESSAGE_TYPE_BYTE_COPY_DATA},
    extendedquery::MESSAGE_TYPE_BYTE_PARSE,
    response::{ErrorResponse, SslResponse},
    simplequery::MESSAGE_TYPE_BYTE_QUERY,
    startup::MESSAGE_TYPE_BYTE_PASSWORD_MESSAGE_FAMILY,
};
use tokio_rustls::TlsAcceptor;

use super::{
    shape,
    socket::{Socket, Stream},
};

/// The type byte and the length.
const HEADER_BYTES: usize = 5;

/// The least room for one read. It is what an idle connection holds.
const READ_BYTES: usize = 4 << 10;

/// A COPY's data is read in pieces of up to this size, however large its messages are.
const COPY_PIECE_BYTES: usize = 64 << 10;

/// Output is sent once it reaches this size, and nothing more is made until the client has taken it.
const FLUSH_BYTES: usize = 16 << 10;

/// Only a huge row makes this much output. A client that stops reading in the middle of it for `STALL_LIMIT`, while the
/// node is too short of memory to admit statements, loses its connection.
const LARGE_OUTPUT_BYTES: usize = 4 * FLUSH_BYTES;
const STALL_LIMIT: Duration = Duration::from_secs(2);

/// While a statement runs, this much of what follows is read, to see whether the connection ends behind it.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// One message may be this part of the pool. A statement's syntax tree is many times the size of its text.
const MESSAGE_POOL_DIVISOR: usize = 32;

/// PostgreSQL's own limit on the first message.
const STARTUP_BYTES: usize = 10_000;

/// Each costs far more memory than its bytes. Drivers send about ten.
const STARTUP_PARAMETERS: usize = 64;

/// A step of SCRAM takes about 200.
const PASSWORD_MESSAGE_BYTES: usize = 1024;

/// An error may quote a huge value, and clients take a longer field for a broken connection.
const ERROR_FIELD_BYTES: usize = 4000;

/// A client's socket, as messages, with bounded buffers.
pub struct Wire {
    pub socket: Socket,
    input: BytesMut,
    /// Whole messages that are yet to be sent.
    pub output: Vec<u8>,
    flushed_bytes: usize,
    /// The last flush was in the middle of an answer.
    more_follows: bool,
    /// What is still to come of a CopyData message.
    copy_bytes_left: usize,
    /// The type of the last message, even if it was refused.
    last_type: u8,
    /// The connection has ended, or its bytes can no longer be told apart into messages.
    broken: bool,
    message_limit_bytes: usize,
    message_memory: Reservation,
    account: Account,
}

impl Wire {
    pub fn new(stream: Stream, account: &Account, pool_bytes: usize) -> Self {
        Self {
            socket: Socket::new(stream),
            input: BytesMut::new(),
            output: Vec::new(),
            flushed_bytes: 0,
            more_follows: false,
            copy_bytes_left: 0,
            last_type: 0,
            broken: false,
            message_limit_bytes: pool_bytes / MESSAGE_POOL_DIVISOR,
            message_memory: account.reservation(),
            account: account.clone(),
        }
    }

    /// The messages that open a connection have no type byte.
    pub async fn receive_opening(&mut self) -> Result<Request> {
        self.fill(4).await?;
        let length = (&self.input[..]).get_u32() as usize;
        if !(8..=STARTUP_BYTES).contains(&length) {
            return Err(self.violation("invalid length of startup packet"));
        }
        self.fill(length).await?;
        let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        // Only requests for encryption are this short.
        context.awaiting_frontend_ssl = length == 8;
        let frame = self.input.split_to(length);
        if memchr::memchr_iter(0, &frame).count() > 2 * STARTUP_PARAMETERS {
            return Err(self.violation("too many parameters in the startup packet"));
        }
        self.decode(frame, &context)
    }

    /// The body of the client's next step in logging in.
    pub async fn receive_password(&mut self) -> Result<Vec<u8>> {
        self.fill(HEADER_BYTES).await?;
        let (kind, length) = (self.input[0], (&self.input[1..]).get_u32() as usize);
        if kind != MESSAGE_TYPE_BYTE_PASSWORD_MESSAGE_FAMILY || !(4..=PASSWORD_MESSAGE_BYTES).contains(&length) {
            return Err(self.violation("expected a SCRAM message"));
        }
        self.fill(1 + length).await?;
        Ok(self.input.split_to(1 + length)[HEADER_BYTES..].into())
    }

    /// Agrees to a request for TLS.
    pub async fn start_tls(&mut self, acceptor: &TlsAcceptor) -> Result<()> {
        // Whoever put those bytes there could otherwise have them taken for the client's.
        if !self.input.is_empty() {
            return Err(self.violation("received unencrypted data after the request for TLS"));
        }
        self.send(SslResponse::Accept)?;
        self.flush().await?;
        self.socket.start_tls(acceptor).await.map_err(|error| self.lost(error))
    }

    /// Unless `is_broken` says otherwise, an error concerns one message, and the next can be received.
    pub async fn receive(&mut self) -> Result<Request> {
        self.message_memory.resize(0);
        if self.copy_bytes_left > 0 {
            return self.copy_piece().await;
        }
        if self.input.is_empty() && self.last_type != MESSAGE_TYPE_BYTE_COPY_DATA {
            // The client may now be silent for hours. It should not hold on to its largest message's room.
            self.input = BytesMut::new();
            self.output.shrink_to(READ_BYTES);
        }
        self.fill(HEADER_BYTES).await?;
        self.last_type = self.input[0];
        let Some(body_bytes) = usize::try_from((&self.input[1..]).get_i32()).ok().and_then(|all| all.checked_sub(4))
        else {
            return Err(self.violation("invalid message length"));
        };
        if self.last_type == MESSAGE_TYPE_BYTE_COPY_DATA {
            self.input.advance(HEADER_BYTES);
            self.copy_bytes_left = body_bytes;
            return self.copy_piece().await;
        }
        if let Err(refusal) = self.make_room(body_bytes) {
            self.skip(HEADER_BYTES + body_bytes).await?;
            return Err(refusal);
        }
        self.fill(HEADER_BYTES + body_bytes).await?;
        let frame = self.input.split_to(HEADER_BYTES + body_bytes);
        if !shape::is_whole(self.last_type, &frame[HEADER_BYTES..]) {
            return Err(self.violation("invalid message format"));
        }
        if matches!(self.last_type, MESSAGE_TYPE_BYTE_QUERY | MESSAGE_TYPE_BYTE_PARSE) {
            // pgwire would silently replace bytes that are not UTF-8, and we would store the replacement.
            for text in frame[HEADER_BYTES..].split(|&byte| byte == 0).take(2) {
                let invalid = || Error::new(SqlState::INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"");
                str::from_utf8(text).map_err(|_| invalid())?;
            }
        }
        let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        (context.awaiting_frontend_ssl, context.awaiting_frontend_startup) = (false, false);
        self.decode(frame, &context)
    }

    fn decode(&mut self, mut frame: BytesMut, context: &DecodeContext) -> Result<Request> {
        match Request::decode(&mut frame, context) {
            Ok(Some(request)) => Ok(request),
            Ok(None) => Err(self.violation("invalid message format")),
            Err(error) => Err(self.violation(error.to_string())),
        }
    }

    fn make_room(&mut self, bytes: usize) -> Result<()> {
        if bytes > self.message_limit_bytes {
            let limit = self.message_limit_bytes;
            let message = format!("a message of {bytes} bytes is more than this node's limit of {limit}");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Load many rows with COPY."));
        }
        // The bytes as they arrive, and their decoded copy.
        if bytes > READ_AHEAD_BYTES && !self.message_memory.try_resize(2 * bytes) {
            return Err(Error::new(SqlState::OUT_OF_MEMORY, "no memory for so large a message just now"));
        }
        Ok(())
    }

    async fn copy_piece(&mut self) -> Result<Request> {
        if self.input.is_empty() && self.copy_bytes_left > 0 {
            self.read(COPY_PIECE_BYTES).await?;
        }
        let piece: Bytes = self.input.split_to(self.copy_bytes_left.min(self.input.len())).freeze();
        self.copy_bytes_left -= piece.len();
        Ok(Request::CopyData(CopyData::new(piece)))
    }

    async fn skip(&mut self, mut bytes: usize) -> Result<()> {
        while bytes > self.input.len() {
            bytes -= self.input.len();
            self.input.clear();
            self.read(COPY_PIECE_BYTES).await?;
        }
        self.input.advance(bytes);
        Ok(())
    }

    async fn fill(&mut self, bytes: usize) -> Result<()> {
        let least = if self.last_type == MESSAGE_TYPE_BYTE_COPY_DATA { COPY_PIECE_BYTES } else { READ_BYTES };
        while self.input.len() < bytes {
            self.read(least.max(bytes - self.input.len())).await?;
        }
        Ok(())
    }

    async fn read(&mut self, room_bytes: usize) -> Result<()> {
        if self.input.capacity() - self.input.len() < READ_BYTES {
            self.input.reserve(room_bytes);
        }
        match self.socket.read_buf(&mut self.input).await {
            Ok(0) => Err(self.lost(io::ErrorKind::UnexpectedEof.into())),
            Ok(_) => Ok(()),
            Err(error) => Err(self.lost(error)),
        }
    }

    /// Runs `work`, and drops it if the client goes away first.
    pub async fn while_connected<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let watch = async {
            while self.input.len() < READ_AHEAD_BYTES {
                self.read(READ_BYTES).await?;
            }
            future::pending().await
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            lost = watch => lost,
        }
    }

    /// Adds to the output. Nothing is sent before the next flush.
    pub fn send(&mut self, message: impl Message) -> Result<()> {
        let mut bytes = BytesMut::new();
        message.encode(&mut bytes).map_err(Error::internal)?;
        self.output.extend_from_slice(&bytes);
        Ok(())
    }

    pub fn send_error(&mut self, error: &Error) -> Result<()> {
        let severity = if self.broken { "FATAL" } else { "ERROR" };
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(error.state.as_str())),
            (b'M', Some(&error.message)),
            (b'D', error.detail.as_deref()),
            (b'H', error.hint.as_deref()),
            (b'W', error.context.as_deref()),
        ];
        let clip = |text: &str| text[..text.floor_char_boundary(ERROR_FIELD_BYTES)].replace('\0', "\\0");
        self.send(ErrorResponse::new(fields.into_iter().filter_map(|(code, text)| Some((code, clip(text?)))).collect()))
    }

    /// Tells the client why the connection ends, if it still listens.
    pub async fn close(mut self, why: &Error) {
        self.broken = true;
        if self.output.len() <= LARGE_OUTPUT_BYTES && self.send_error(why).is_ok() {
            self.flush().await.ok();
        }
    }

    pub fn is_full(&self) -> bool {
        self.output.len() >= FLUSH_BYTES
    }

    /// If it is dropped halfway, the next flush goes on where it stopped.
    pub async fn flush(&mut self) -> Result<()> {
        self.write_out(false).await
    }

    /// The same in the middle of an answer, which `flush` must end.
    pub async fn flush_part(&mut self) -> Result<()> {
        self.write_out(true).await
    }

    async fn write_out(&mut self, more_follows: bool) -> Result<()> {
        if std::mem::replace(&mut self.more_follows, more_follows) != more_follows {
            self.socket.set_more_follows(more_follows);
        }
        while self.flushed_bytes < self.output.len() {
            let write = self.socket.write(&self.output[self.flushed_bytes..]);
            let written = match self.output.len() > LARGE_OUTPUT_BYTES {
                false => write.await,
                true => match tokio::time::timeout(STALL_LIMIT, write).await {
                    Ok(written) => written,
                    Err(_) if self.account.governor().admits() => continue,
                    Err(_) => Err(io::Error::other("it does not read, and the node needs the memory")),
                },
            };
            self.flushed_bytes += written.map_err(|error| self.lost(error))?;
        }
        self.socket.flush().await.map_err(|error| self.lost(error))?;
        self.output.clear();
        self.flushed_bytes = 0;
        Ok(())
    }

    pub fn is_broken(&self) -> bool {
        self.broken
    }

    pub fn last_was_simple_query(&self) -> bool {
        self.last_type == MESSAGE_TYPE_BYTE_QUERY
    }

    pub fn message_limit_bytes(&self) -> usize {
        self.message_limit_bytes
    }

    /// An error after which the conversation cannot go on.
    pub fn violation(&mut self, message: impl Into<String>) -> Error {
        self.broken = true;
        Error::new(SqlState::PROTOCOL_VIOLATION, message)
    }

    fn lost(&mut self, error: io::Error) -> Error {
        self.broken = true;
        Error::new(SqlState::CONNECTION_FAILURE, format!("the connection to the client was lost: {error}"))
    }
}
