//! Nodes whose builds would read a message differently refuse each other.
//!
//! The dialer's hello has its version. An acceptor of another version answers with its own, and hangs up. The hello,
//! the proof of the secret and this refusal are the same in all versions, so both ends can log why they cannot talk.
//! Otherwise such a node is like one that is cut off: it is tried again, and nothing that it says is read.

use std::{
    fmt, io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use model::format::Format;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::proof::Proven;

/// All that nodes send each other. That includes the catalog's records and segments.
///
/// It has only grown since its oldest version, and the cluster version holds back what is new. So the hello names the
/// oldest, and all builds that agree on that can be in one cluster. Raising it makes the next upgrade a full stop.
pub const WIRE: Format = Format::new("wire", include_str!("../../../compatibility/wire.versions")).read_from(20);

/// The head of a frame of the last kind, which no other frame will ever have, and its length. The version follows.
const REFUSAL: [u8; 2] = [0x0f, 2];

/// More than a dialer sends before it reads.
const DISCARDED_BYTES: u64 = 1 << 20;

/// Refused nodes try again several times a second.
const LOG_EVERY: Duration = Duration::from_secs(5);

/// The version of a node that this one cannot talk to.
#[derive(Clone, Copy, Debug)]
pub struct OtherVersion(pub u16);

impl OtherVersion {
    /// If `input`, which is no valid frame, is an acceptor's refusal.
    pub fn in_refusal(input: &[u8]) -> Option<Self> {
        Some(Self(u16::from_be_bytes(*input.strip_prefix(&REFUSAL)?.first_chunk()?)))
    }

    /// Tells the dialer our version.
    pub async fn refuse(self, Proven { mut stream, seal, .. }: Proven) -> io::Result<()> {
        self.log(stream.peer_addr()?);
        let mut refusal = [REFUSAL, WIRE.oldest.to_be_bytes()].concat();
        seal.map(|mut seal| seal.encrypt(&mut refusal)).transpose()?;
        stream.write_all(&refusal).await?;
        // Closing with its first frames unread would reset the connection, and the refusal might never be read.
        tokio::io::copy(&mut stream.take(DISCARDED_BYTES), &mut tokio::io::sink()).await.map(drop)
    }

    pub fn log(self, peer: SocketAddr) {
        static LAST_LOGGED: Mutex<Option<Instant>> = Mutex::new(None);
        let mut last = LAST_LOGGED.lock();
        if last.is_none_or(|last| last.elapsed() >= LOG_EVERY) {
            *last = Some(Instant::now());
            tracing::error!("cannot work with the node at {peer}: {self}. Run the same build on all nodes");
        }
    }
}

impl fmt::Display for OtherVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "its build speaks version {} of the wire format, and this one speaks version {}", self.0, WIRE.oldest)
    }
}

impl std::error::Error for OtherVersion {}
