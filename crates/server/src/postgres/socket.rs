//! A client's connection, with or without TLS.

use std::{
    io,
    mem::MaybeUninit,
    net::Shutdown,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::BufMut;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Join, ReadBuf, Take},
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

type Tcp = Join<Take<Stream>, Stream>;

pub enum Socket {
    Plain(Tcp),
    Tls(Box<TlsStream<Tcp>>),
    /// Its handshake has not ended, or has failed.
    Gone,
}

impl Socket {
    pub fn new(stream: Stream) -> Self {
        Self::Plain(tokio::io::join(stream.clone().take(OPENING_BYTES), stream))
    }

    pub async fn start_tls(&mut self, acceptor: &TlsAcceptor) -> io::Result<()> {
        let Self::Plain(tcp) = std::mem::replace(self, Self::Gone) else { return Err(gone()) };
        let handshake = acceptor.accept_with(tcp, |tls| tls.set_buffer_limit(Some(TLS_UNSENT_BYTES)));
        *self = Self::Tls(Box::new(Box::pin(handshake).await?));
        Ok(())
    }

    pub fn is_encrypted(&self) -> bool {
        matches!(self, Self::Tls(_))
    }

    /// The client has logged in, and may send as much as it likes.
    pub fn end_opening(&mut self) {
        match self {
            Self::Plain(tcp) => tcp.reader_mut().set_limit(u64::MAX),
            Self::Tls(tls) => tls.get_mut().0.reader_mut().set_limit(u64::MAX),
            Self::Gone => {}
        }
    }

    /// While more is to come, the kernel gathers our small writes into full packets. Ending that sends what it has.
    pub fn set_more_follows(&self, more_follows: bool) {
        let tcp = match self {
            Self::Plain(tcp) => tcp,
            Self::Tls(tls) => tls.get_ref().0,
            Self::Gone => return,
        };
        tcp.writer().tcp.set_nodelay(!more_follows).ok();
    }

    pub async fn read_buf(&mut self, input: &mut impl BufMut) -> io::Result<usize> {
        match self {
            Self::Plain(tcp) => tcp.read_buf(input).await,
            Self::Tls(tls) => tls.read_buf(input).await,
            Self::Gone => Err(gone()),
        }
    }

    pub async fn write(&mut self, output: &[u8]) -> io::Result<usize> {
        match self {
            Self::Plain(tcp) => tcp.write(output).await,
            Self::Tls(tls) => tls.write(output).await,
            Self::Gone => Err(gone()),
        }
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        match self {
            Self::Tls(tls) => tls.flush().await,
            Self::Plain(_) | Self::Gone => Ok(()),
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
        SockRef::from(&*self.tcp).peek(&mut [MaybeUninit::uninit()]).is_ok_and(|bytes| bytes > 0)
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
