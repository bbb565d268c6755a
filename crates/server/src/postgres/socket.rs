//! A client's connection, with or without TLS.

use std::io;

use bytes::BytesMut;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Join, Take},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

/// All that a client may send until it has logged in: a handshake of TLS, a startup message and its proof.
const OPENING_BYTES: u64 = 16 << 10;

/// One record. The rest of an answer waits with us.
const TLS_UNSENT_BYTES: usize = 16 << 10;

type Tcp = Join<Take<OwnedReadHalf>, OwnedWriteHalf>;

pub enum Socket {
    Plain(Tcp),
    Tls(Box<TlsStream<Tcp>>),
    /// Its handshake has not ended, or has failed.
    Gone,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        // Output is already gathered into whole answers.
        stream.set_nodelay(true).ok();
        let (reader, writer) = stream.into_split();
        Self::Plain(tokio::io::join(reader.take(OPENING_BYTES), writer))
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
        tcp.writer().as_ref().set_nodelay(!more_follows).ok();
    }

    pub async fn read_buf(&mut self, input: &mut BytesMut) -> io::Result<usize> {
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

fn gone() -> io::Error {
    io::ErrorKind::NotConnected.into()
}
