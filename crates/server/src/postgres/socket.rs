//! A client's connection, with or without TLS.

use std::{
    future::poll_fn,
    io,
    mem::MaybeUninit,
    net::Shutdown,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::BufMut;
use futures::FutureExt;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, Join, ReadBuf, Take},
    net::TcpStream,
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use super::silence::Silence;

/// All that a client may send until it has logged in: a handshake of TLS, a startup message and its proof.
const OPENING_BYTES: u64 = 16 << 10;

/// One record. The rest of an answer waits with us.
const TLS_UNSENT_BYTES: usize = 16 << 10;

/// A client whose machine has died would otherwise keep its place, its transaction and its statement for ever.
const PROBE_AFTER: Duration = Duration::from_secs(60);

/// Far less than any socket holds when it is full, and more than most statements.
const BACKLOG_BYTES: usize = 4 << 10;

/// Far more than one statement takes, and far fewer than one read can bring.
const FLOOD_MESSAGES: usize = 100;

type Tcp = Join<Take<Stream>, Stream>;

/// A ParameterStatus that changes nothing. The protocol allows it at any time.
const PROBE: &[u8] = b"S\0\0\0\x19server_encoding\0UTF8\0";

/// For clients that take no ParameterStatus during a COPY. Others would print it.
const NOTICE_PROBE: &[u8] = b"N\0\0\0\x20SDEBUG\0C00000\0Mstill there\0\0";

/// The session reads and writes it, and the listener may put a probe between two messages. Neither waits with the lock.
#[derive(Clone)]
pub struct Socket(Arc<Mutex<Shared>>);

struct Shared {
    layer: Layer,
    /// From the end of a flush to the next write. Nobody is then waiting to write, so a probe takes nobody's wake.
    is_between_messages: bool,
    probe: &'static [u8],
    /// What the socket has not taken of a probe. It goes before anything else.
    unsent_probe: &'static [u8],
    /// Received since anything was last sent.
    unanswered_messages: usize,
    /// The session reads no further until the node has room for its next message.
    waits_for_room: bool,
}

enum Layer {
    Plain(Tcp),
    Tls(Box<TlsStream<Tcp>>),
    /// Its handshake has not ended, or has failed.
    Gone,
}

impl Socket {
    pub fn new(stream: Stream) -> Self {
        let layer = Layer::Plain(tokio::io::join(stream.clone().take(OPENING_BYTES), stream));
        Self(Arc::new(Mutex::new(Shared {
            layer,
            is_between_messages: false,
            probe: PROBE,
            unsent_probe: &[],
            unanswered_messages: 0,
            waits_for_room: false,
        })))
    }

    pub async fn start_tls(&mut self, acceptor: &TlsAcceptor) -> io::Result<()> {
        let Layer::Plain(tcp) = std::mem::replace(&mut self.0.lock().layer, Layer::Gone) else { return Err(gone()) };
        let handshake = acceptor.accept_with(tcp, |tls| tls.set_buffer_limit(Some(TLS_UNSENT_BYTES)));
        let tls = Box::new(Box::pin(handshake).await?);
        self.0.lock().layer = Layer::Tls(tls);
        Ok(())
    }

    pub fn is_encrypted(&self) -> bool {
        matches!(self.0.lock().layer, Layer::Tls(_))
    }

    /// The client has logged in, and may send as much as it likes.
    pub fn end_opening(&mut self) {
        if let Some(tcp) = self.0.lock().layer.tcp() {
            tcp.reader_mut().set_limit(u64::MAX);
        }
    }

    /// While more is to come, the kernel gathers our small writes into full packets. Ending that sends what it has.
    pub fn set_more_follows(&self, more_follows: bool) {
        if let Some(tcp) = self.0.lock().layer.tcp() {
            tcp.writer().tcp.set_nodelay(!more_follows).ok();
        }
    }

    pub async fn read_buf(&mut self, input: &mut impl BufMut) -> io::Result<usize> {
        poll_fn(|context| match &mut self.0.lock().layer {
            Layer::Plain(tcp) => pin!(tcp.read_buf(input)).poll(context),
            Layer::Tls(tls) => pin!(tls.read_buf(input)).poll(context),
            Layer::Gone => Poll::Ready(Err(gone())),
        })
        .await
    }

    pub fn probe_with_notices(&self) {
        self.0.lock().probe = NOTICE_PROBE;
    }

    pub fn count_message(&self) {
        self.0.lock().unanswered_messages += 1;
    }

    /// Whether the client sends on and on, and is sent nothing.
    pub fn is_flooded(&self) -> bool {
        self.0.lock().unanswered_messages >= FLOOD_MESSAGES
    }

    pub fn set_waits_for_room(&self, waits_for_room: bool) {
        self.0.lock().waits_for_room = waits_for_room;
    }

    pub fn waits_for_room(&self) -> bool {
        self.0.lock().waits_for_room
    }

    pub async fn write(&mut self, output: &[u8]) -> io::Result<usize> {
        poll_fn(|context| {
            let mut shared = self.0.lock();
            (shared.is_between_messages, shared.unanswered_messages) = (false, 0);
            ready!(shared.poll_probe_written(context))?;
            shared.layer.writer()?.poll_write(context, output)
        })
        .await
    }

    /// Only whole messages may have been written.
    pub async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|context| {
            let mut shared = self.0.lock();
            let flushed = shared.poll_flush(context);
            shared.is_between_messages = flushed.is_ready();
            flushed
        })
        .await
    }

    /// Says that nothing more will come. A client takes TLS that ends without this for a failure.
    pub async fn shut_down(&mut self) -> io::Result<()> {
        poll_fn(|context| self.0.lock().layer.writer()?.poll_shutdown(context)).await
    }

    /// Sends a message that means nothing, unless the session is in the middle of sending. It never waits.
    pub fn probe(&self) -> io::Result<()> {
        let mut shared = self.0.lock();
        if !shared.is_between_messages {
            return Ok(());
        }
        if shared.unsent_probe.is_empty() {
            (shared.unsent_probe, shared.unanswered_messages) = (shared.probe, 0);
        }
        poll_fn(|context| shared.poll_flush(context)).now_or_never().unwrap_or(Ok(()))
    }
}

impl Shared {
    fn poll_probe_written(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.unsent_probe.is_empty() {
            let written = ready!(self.layer.writer()?.poll_write(context, self.unsent_probe))?;
            self.unsent_probe = self.unsent_probe.get(written..).filter(|_| written > 0).ok_or_else(gone)?;
        }
        Poll::Ready(Ok(()))
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_probe_written(context))?;
        self.layer.writer().map_or(Poll::Ready(Ok(())), |writer| writer.poll_flush(context))
    }
}

impl Layer {
    fn tcp(&mut self) -> Option<&mut Tcp> {
        match self {
            Self::Plain(tcp) => Some(tcp),
            Self::Tls(tls) => Some(tls.get_mut().0),
            Self::Gone => None,
        }
    }

    fn writer(&mut self) -> io::Result<Pin<&mut (dyn AsyncWrite + Unpin)>> {
        match self {
            Self::Plain(tcp) => Ok(Pin::new(tcp)),
            Self::Tls(tls) => Ok(Pin::new(tls)),
            Self::Gone => Err(gone()),
        }
    }
}

/// A TCP connection that a session reads and writes while the listener watches it.
#[derive(Clone)]
pub struct Stream {
    tcp: Arc<TcpStream>,
    silence: Arc<Silence>,
}

impl Stream {
    pub fn new(tcp: TcpStream) -> Self {
        // Output is already gathered into whole answers.
        tcp.set_nodelay(true).ok();
        SockRef::from(&tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER)).ok();
        Self { tcp: Arc::new(tcp), silence: Arc::default() }
    }

    /// For how long, in all, the client has had nothing for a reader that wanted more. The reader's wait for a thread
    /// afterwards is not part of it.
    pub fn silent_for(&self) -> Duration {
        self.silence.total()
    }

    pub fn has_unread_bytes(&self) -> bool {
        self.has_unread::<1>()
    }

    /// Whether so much is unread that more, and the end of the stream, may be waiting at the client's side.
    pub fn has_backlog(&self) -> bool {
        self.has_unread::<BACKLOG_BYTES>()
    }

    fn has_unread<const BYTES: usize>(&self) -> bool {
        SockRef::from(&*self.tcp).peek(&mut [MaybeUninit::uninit(); BYTES]).is_ok_and(|bytes| bytes == BYTES)
    }

    /// Completes when the client has closed its end, even if what it sent before is unread. Only Linux tells.
    pub async fn hung_up(&self) {
        // The socket is not registered for urgent data, so of this interest only the end of the stream remains.
        #[cfg(target_os = "linux")]
        if self.tcp.ready(tokio::io::Interest::PRIORITY).await.is_ok_and(|ready| ready.is_read_closed()) {
            return;
        }
        std::future::pending().await
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        loop {
            ready!(self.silence.measure(context, |context| self.tcp.poll_read_ready(context)))?;
            match self.tcp.try_read_buf(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(drop)),
            }
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.tcp.poll_write_ready(context))?;
            match self.tcp.try_write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&*self.tcp).shutdown(Shutdown::Write))
    }
}

fn gone() -> io::Error {
    io::ErrorKind::NotConnected.into()
}
