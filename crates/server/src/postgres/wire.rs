use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use model::{Error, Result, SqlState};
use pgwire::messages::{
    DecodeContext, Message, PgWireFrontendMessage as Request, ProtocolVersion,
    copy::{CopyData, MESSAGE_TYPE_BYTE_COPY_DATA},
    extendedquery::{MESSAGE_TYPE_BYTE_BIND, MESSAGE_TYPE_BYTE_PARSE},
    response::{ErrorResponse, SslResponse},
    simplequery::MESSAGE_TYPE_BYTE_QUERY,
    startup::MESSAGE_TYPE_BYTE_PASSWORD_MESSAGE_FAMILY,
};
use session::{ClientMemory, MessageGrant};
use tokio_rustls::TlsAcceptor;

use super::{
    output::Output,
    shape,
    socket::{Socket, Stream},
    unread::BeginScanner,
};

/// The type byte and the length.
const HEADER_BYTES: usize = 5;

/// The least room for one read. It is what an idle connection holds, and a longer message must be granted its room.
const READ_BYTES: usize = 4 << 10;

/// A COPY's data is read in pieces of up to this size, however large its messages are.
const COPY_PIECE_BYTES: usize = 64 << 10;

/// One message may be this part of the pool. A statement's syntax tree is many times the size of its text.
const MESSAGE_POOL_DIVISOR: usize = 32;

/// As in PostgreSQL.
const MOST_MESSAGE_BYTES: usize = 1 << 30;

/// PostgreSQL's own limit on the first message.
const STARTUP_BYTES: usize = 10_000;

/// Each costs far more memory than its bytes. Drivers send about ten.
const STARTUP_PARAMETERS: usize = 64;

/// A step of SCRAM takes about 200.
const PASSWORD_MESSAGE_BYTES: usize = 1024;

/// An error may quote a huge value, and clients take a longer field for a broken connection.
const ERROR_FIELD_BYTES: usize = 4000;

/// The message for a prepared statement whose columns are no longer those that the client was told of.
pub const RESULT_CHANGED: &str = "cached plan must not change result type";

/// A client's socket, as messages, with bounded buffers.
pub struct Wire {
    pub socket: Socket,
    input: BytesMut,
    pub output: Output,
    /// The last flush was in the middle of an answer.
    more_follows: bool,
    /// What is still to come of a CopyData message.
    copy_bytes_left: usize,
    /// The type of the last message, even if it was refused.
    last_type: u8,
    /// Has seen the texts that were refused unread since the last `take_unread_begin`.
    unread: BeginScanner,
    /// The connection has ended, or its bytes can no longer be told apart into messages.
    broken: bool,
    message_limit_bytes: usize,
    message_room: Option<MessageGrant>,
    /// From the login on.
    memory: Option<ClientMemory>,
}

impl Wire {
    pub fn new(stream: Stream, pool_bytes: usize) -> Self {
        Self {
            socket: Socket::new(stream),
            input: BytesMut::new(),
            output: Output::default(),
            more_follows: false,
            copy_bytes_left: 0,
            last_type: 0,
            unread: BeginScanner::default(),
            broken: false,
            message_limit_bytes: (pool_bytes / MESSAGE_POOL_DIVISOR).min(MOST_MESSAGE_BYTES),
            message_room: None,
            memory: None,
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
        let is_whole = shape::are_parameters_whole(&frame[8..]);
        match self.decode(frame, &context)? {
            Request::Startup(_) if !is_whole => Err(self.violation("invalid startup packet layout")),
            request => Ok(request),
        }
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

    /// The client has logged in, and may send as much as it likes.
    pub fn end_opening(&mut self, memory: ClientMemory) {
        self.socket.end_opening();
        self.memory = Some(memory);
    }

    pub fn memory(&self) -> &ClientMemory {
        self.memory.as_ref().expect("the client has logged in")
    }

    /// Whatever is kept of the last message is now counted elsewhere.
    pub fn release_message(&mut self) {
        self.message_room = None;
    }

    /// Gives back the room that the last reads took, before a wait that may last for hours.
    pub fn shrink_input(&mut self) {
        self.input = BytesMut::from(&self.input[..]);
    }

    /// Unless `is_broken` says otherwise, an error concerns one message, and the next can be received.
    pub async fn receive(&mut self) -> Result<Request> {
        if self.input.is_empty() {
            // The client may now be silent for hours.
            self.shrink_input();
            self.output.buffer.shrink_to(READ_BYTES);
        }
        self.receive_in_reads_of(READ_BYTES).await
    }

    /// Waits for the next message to begin.
    pub async fn is_sync_next(&mut self) -> Result<bool> {
        use pgwire::messages::extendedquery::{
            MESSAGE_TYPE_BYTE_CLOSE, MESSAGE_TYPE_BYTE_FLUSH, MESSAGE_TYPE_BYTE_SYNC,
        };
        self.fill(1).await?;
        // Some drivers put a Close or a Flush before their Sync. After those, a client may be waiting for a reply, so only what
        // has arrived counts.
        let mut rest = &self.input[..];
        while let [MESSAGE_TYPE_BYTE_CLOSE | MESSAGE_TYPE_BYTE_FLUSH, tail @ ..] = rest {
            let after = tail.first_chunk().and_then(|length| tail.get(u32::from_be_bytes(*length) as usize..));
            rest = after.unwrap_or_default();
        }
        Ok(rest.first() == Some(&MESSAGE_TYPE_BYTE_SYNC))
    }

    /// Whether the next message has begun to arrive, and begins another statement.
    pub fn is_statement_next(&self) -> bool {
        matches!(self.input.first(), Some(&(MESSAGE_TYPE_BYTE_BIND | MESSAGE_TYPE_BYTE_PARSE)))
    }

    /// As `receive`, for a COPY that has its place on the node, and with it the memory for larger reads.
    pub async fn receive_rows(&mut self) -> Result<Request> {
        self.receive_in_reads_of(COPY_PIECE_BYTES).await
    }

    async fn receive_in_reads_of(&mut self, read_bytes: usize) -> Result<Request> {
        self.release_message();
        self.socket.count_message();
        if self.copy_bytes_left > 0 {
            return self.copy_piece(read_bytes).await;
        }
        while self.input.len() < HEADER_BYTES {
            self.read(read_bytes).await?;
        }
        self.last_type = self.input[0];
        let Some(body_bytes) = usize::try_from((&self.input[1..]).get_i32()).ok().and_then(|all| all.checked_sub(4))
        else {
            return Err(self.violation("invalid message length"));
        };
        if self.last_type == MESSAGE_TYPE_BYTE_COPY_DATA {
            self.input.advance(HEADER_BYTES);
            self.copy_bytes_left = body_bytes;
            return self.copy_piece(read_bytes).await;
        }
        if let Err(refusal) = self.make_room(body_bytes).await {
            self.input.advance(HEADER_BYTES);
            self.skip(body_bytes).await?;
            return Err(refusal);
        }
        self.fill(HEADER_BYTES + body_bytes).await?;
        let frame = self.input.split_to(HEADER_BYTES + body_bytes);
        if body_bytes > READ_BYTES {
            self.shrink_input();
        }
        if !shape::is_whole(self.last_type, &frame[HEADER_BYTES..]) {
            if !self.last_had_text() {
                return Err(self.violation("invalid message format"));
            }
            // A driver has passed on a user's text, and the conversation is still in step.
            self.unread.scan(&frame[HEADER_BYTES..]);
            return Err(Error::new(SqlState::PROTOCOL_VIOLATION, "invalid message format")
                .with_hint("A statement cannot hold a zero byte."));
        }
        if self.last_had_text() {
            // pgwire would silently replace bytes that are not UTF-8, and we would store the replacement.
            let body = &frame[HEADER_BYTES..];
            let texts = &body[..memchr::memchr_iter(0, body).nth(1).unwrap_or(body.len())];
            if str::from_utf8(texts).is_err() {
                self.unread.scan(body);
                return Err(Error::new(SqlState::INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\""));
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

    async fn make_room(&mut self, bytes: usize) -> Result<()> {
        if bytes > self.message_limit_bytes {
            let limit = self.message_limit_bytes;
            let message = format!("a message of {bytes} bytes is more than this node's limit of {limit}");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Load many rows with COPY."));
        }
        if bytes > READ_BYTES {
            // Long messages leave free pages behind, which only the backstop gives back in time.
            self.memory().account().governor().check();
            // The bytes as they arrive, their decoded copy, and the list of a Bind's parameters, which may each be a mere length.
            let parameters = if self.last_type == MESSAGE_TYPE_BYTE_BIND { bytes / size_of::<i32>() } else { 0 };
            let list_bytes = parameters.min(u16::MAX.into()) * size_of::<Option<Bytes>>();
            self.socket.set_waits_for_room(true);
            let room = self.memory().for_message(2 * bytes + list_bytes).await;
            self.socket.set_waits_for_room(false);
            self.message_room = Some(room?);
        }
        Ok(())
    }

    async fn copy_piece(&mut self, read_bytes: usize) -> Result<Request> {
        if self.input.is_empty() && self.copy_bytes_left > 0 {
            self.read(read_bytes).await?;
        }
        let piece: Bytes = self.input.split_to(self.copy_bytes_left.min(self.input.len())).freeze();
        self.copy_bytes_left -= piece.len();
        Ok(Request::CopyData(CopyData::new(piece)))
    }

    async fn skip(&mut self, mut bytes: usize) -> Result<()> {
        while bytes > 0 {
            self.fill(1).await?;
            let piece = self.input.split_to(bytes.min(self.input.len()));
            if self.last_had_text() {
                self.unread.scan(&piece);
            }
            bytes -= piece.len();
        }
        Ok(())
    }

    fn last_had_text(&self) -> bool {
        matches!(self.last_type, MESSAGE_TYPE_BYTE_QUERY | MESSAGE_TYPE_BYTE_PARSE)
    }

    /// Whether a text that `receive` has refused may have opened a transaction.
    pub fn take_unread_begin(&mut self) -> bool {
        std::mem::take(&mut self.unread).has_found()
    }

    async fn fill(&mut self, bytes: usize) -> Result<()> {
        if self.input.len() < bytes {
            self.input.reserve(bytes - self.input.len() + READ_BYTES);
        }
        while self.input.len() < bytes {
            self.read(READ_BYTES.max(bytes - self.input.len())).await?;
        }
        Ok(())
    }

    async fn read(&mut self, room_bytes: usize) -> Result<()> {
        if self.input.capacity() - self.input.len() < READ_BYTES {
            self.input.reserve(room_bytes);
        }
        match self.socket.read_buf(&mut (&mut self.input).limit(room_bytes)).await {
            Ok(0) => Err(self.lost(io::ErrorKind::UnexpectedEof.into())),
            Ok(_) => Ok(()),
            Err(error) => Err(self.lost(error)),
        }
    }

    /// Runs `work`, and drops it if the client goes away first.
    pub async fn while_connected<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let watch = async {
            while self.input.len() < READ_BYTES {
                self.read(READ_BYTES).await?;
            }
            std::future::pending().await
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
        self.output.buffer.extend_from_slice(&bytes);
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
            // The routine in PostgreSQL's source. Drivers know by it that they must prepare the statement again.
            (b'R', (error.message == RESULT_CHANGED).then_some("RevalidateCachedQuery")),
        ];
        let clip = |text: &str| text[..text.floor_char_boundary(ERROR_FIELD_BYTES)].replace('\0', "\\0");
        self.send(ErrorResponse::new(fields.into_iter().filter_map(|(code, text)| Some((code, clip(text?)))).collect()))
    }

    /// Tells the client why the connection ends, if it still listens.
    pub async fn close(mut self, why: &Error) {
        self.broken = true;
        if !self.output.is_large() && self.send_error(why).is_ok() {
            self.flush().await.ok();
        }
    }

    pub fn is_full(&self) -> bool {
        self.output.is_full()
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
        self.release_message();
        if self.output.is_large() {
            self.set_aside()?;
        }
        self.output.write_to(&mut self.socket).await.map_err(|error| self.lost(error))
    }

    /// In place of a flush, for a caller that must not wait.
    pub fn set_aside(&mut self) -> Result<()> {
        let Some(memory) = &self.memory else { return Ok(()) };
        self.output.set_aside(&mut self.socket, memory).map_err(|error| self.lost(error))
    }

    /// Whether some of the next message has been read.
    pub fn has_input(&self) -> bool {
        !self.input.is_empty()
    }

    pub fn is_broken(&self) -> bool {
        self.broken
    }

    pub fn last_was_simple_query(&self) -> bool {
        self.last_type == MESSAGE_TYPE_BYTE_QUERY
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
