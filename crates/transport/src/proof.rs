//! How the two ends of a connection prove that they hold the cluster's secret, before either reads a frame.
//!
//! ```text
//! dialer    mark and wish for TLS, nonce, hello
//! acceptor  wish for TLS, nonce, its tag
//! dialer    its tag, and then frames or TLS
//! ```
//!
//! A tag covers all that was said, who says it, and the address that was dialed. The other end's nonce makes a recorded
//! tag useless, the role an echoed one, and the address one that a stranger passes on to another node.

use std::{io, net::SocketAddr};

use model::{Error, Result, SqlState};
use ring::{
    hmac,
    rand::{SystemRandom, generate},
};
use subtle::ConstantTimeEq;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    frame::Hello,
    tls::{Endpoints, Seal},
};

/// Anybody who dials gets a tag to try guesses against, so the secret must be beyond guessing.
const MIN_SECRET_BYTES: usize = 32;

/// Not the first byte of a bare hello. Its lowest bit is the wish for TLS.
const MARK: u8 = 0xd6;
const NONCE_BYTES: usize = 16;
const TAG_BYTES: usize = 16;

const DIALER: &[u8] = b"dialer";
const ACCEPTOR: &[u8] = b"acceptor";
const DIALER_WITHIN_TLS: &[u8] = b"within tls";

/// What all nodes of a cluster share, and nobody else has.
pub struct Secret {
    key: hmac::Key,
    /// A connection is encrypted if either end wishes it, so a cluster can change over node by node.
    wishes_tls: bool,
    tls: Endpoints,
    sealing_key: hmac::Tag,
}

/// A connection whose other end is proven.
pub struct Proven {
    pub stream: TcpStream,
    pub seal: Option<Seal>,
    /// To be sent in front of the first frames, in their packet.
    pub unsent: Vec<u8>,
}

impl Secret {
    pub fn new(secret: &[u8], encrypt: bool) -> Result<Self> {
        if secret.len() < MIN_SECRET_BYTES {
            let message = format!("the cluster's secret must have at least {MIN_SECRET_BYTES} bytes");
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint("Run `shardline secret`."));
        }
        let derive = |purpose: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), purpose);
        let key = hmac::Key::new(hmac::HMAC_SHA256, derive(b"shardline tags").as_ref());
        let tls = Endpoints::new(derive(b"shardline tls").as_ref()).map_err(Error::internal)?;
        Ok(Self { key, wishes_tls: encrypt, tls, sealing_key: derive(b"shardline seals") })
    }

    /// For what the nodes store and nobody else may read. It tells nothing of the other keys.
    pub fn sealing_key(&self) -> &[u8] {
        self.sealing_key.as_ref()
    }

    pub(crate) async fn dial(&self, mut stream: TcpStream, address: SocketAddr, hello: Hello) -> io::Result<Proven> {
        let mut said = [&[MARK | u8::from(self.wishes_tls)][..], &nonce()?].concat();
        hello.write(&mut said);
        stream.write_all(&said).await?;
        let answer: [u8; 1 + NONCE_BYTES + TAG_BYTES] = read(&mut stream).await.map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("it hung up, perhaps because it was given no secret or is of an early build ({error})"),
            )
        })?;
        let (answer, theirs) = answer.split_at(1 + NONCE_BYTES);
        said.extend([answer, &place(address)].concat());
        self.check(ACCEPTOR, &said, theirs)?;
        let ours = self.tag(DIALER, &said);
        if !self.wishes_tls && answer[0] == 0 {
            return Ok(Proven { stream, seal: None, unsent: ours.into() });
        }
        stream.write_all(&ours).await?;
        let (stream, tls) = self.tls.connector.connect(address.ip().into(), stream).await?.into_inner();
        said.extend(Seal::identity(&tls)?);
        Ok(Proven { stream, seal: Some(Seal::new(tls)), unsent: self.tag(DIALER_WITHIN_TLS, &said).into() })
    }

    /// A stranger never gets as far as TLS, so it costs one tag and about a kilobyte.
    pub(crate) async fn accept(&self, mut stream: TcpStream) -> io::Result<(Hello, Proven)> {
        let mark = stream.read_u8().await?;
        if mark & !1 != MARK {
            return Err(io::Error::other("it has no secret"));
        }
        let (their_nonce, hello): ([u8; NONCE_BYTES], _) = (read(&mut stream).await?, read(&mut stream).await?);
        let answer = [&[u8::from(self.wishes_tls)][..], &nonce()?].concat();
        let mut said = [&[mark][..], &their_nonce, &hello, &answer, &place(stream.local_addr()?)].concat();
        let hello = Hello::read(&hello).ok_or_else(|| io::Error::other("it is no node"))?;
        stream.write_all(&[&answer[..], &self.tag(ACCEPTOR, &said)].concat()).await?;
        self.check(DIALER, &said, &read::<TAG_BYTES>(&mut stream).await?)?;
        if !self.wishes_tls && mark == MARK {
            return Ok((hello, Proven { stream, seal: None, unsent: Vec::new() }));
        }
        // TLS proves the acceptor. The dialer proves itself once more within it, for this session of TLS alone.
        let within_tls = async {
            let mut stream = self.tls.acceptor.accept(stream).await?;
            let theirs = read::<TAG_BYTES>(&mut stream).await?;
            let (stream, tls) = stream.into_inner();
            said.extend(Seal::identity(&tls)?);
            self.check(DIALER_WITHIN_TLS, &said, &theirs)?;
            Ok((hello, Proven { stream, seal: Some(Seal::new(tls)), unsent: Vec::new() }))
        };
        Box::pin(within_tls).await
    }

    fn tag(&self, role: &[u8], said: &[u8]) -> [u8; TAG_BYTES] {
        let tag = hmac::sign(&self.key, &[role, said].concat());
        *tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }

    fn check(&self, role: &[u8], said: &[u8], tag: &[u8]) -> io::Result<()> {
        let wrong = || io::Error::other("it has another secret, or listens on another address than the one dialed");
        bool::from(self.tag(role, said).ct_eq(tag)).then_some(()).ok_or_else(wrong)
    }
}

/// An address, without the parts that mean something on one machine only.
fn place(address: SocketAddr) -> Vec<u8> {
    format!("{} {}", address.ip().to_canonical(), address.port()).into()
}

fn nonce() -> io::Result<[u8; NONCE_BYTES]> {
    Ok(generate(&SystemRandom::new()).map_err(|_| io::Error::other("there are no random numbers"))?.expose())
}

async fn read<const BYTES: usize>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    stream.read_exact(&mut bytes).await.map(|_| bytes)
}
