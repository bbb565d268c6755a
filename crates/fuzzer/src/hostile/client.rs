//! A PostgreSQL client that sends any bytes, and keeps next to nothing of what comes back.

use std::{collections::BTreeMap, net::SocketAddr};

use anyhow::{Context, Result, bail};
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

use super::messages::{message, query, startup};

/// The attacker may read and write, and is no admin.
pub const USER: &str = "attacker";
pub const PASSWORD: &str = "attacker";
/// The two, as HTTP and Flight take them.
pub const BASIC_LOGIN: &str = "Basic YXR0YWNrZXI6YXR0YWNrZXI=";

/// Only so much of a message is kept.
const KEPT_BYTES: u64 = 1000;

const CANCEL_REQUEST: [u8; 8] = [0, 0, 0, 16, 4, 210, 22, 46];

/// Stands in `Errors` for a connection that was closed in the middle of a statement.
pub const DROPPED: &str = "dropped";

/// One message for each SQLSTATE.
pub type Errors = BTreeMap<String, String>;

pub struct Client {
    reader: BufReader<OwnedReadHalf>,
    writer: OwnedWriteHalf,
    pub canceler: Canceler,
}

#[derive(Clone)]
pub struct Canceler {
    address: SocketAddr,
    key: Vec<u8>,
}

#[derive(Default)]
pub struct Reply {
    /// The first value of the last row.
    pub value: String,
    pub errors: Errors,
}

impl Client {
    pub async fn connect(address: SocketAddr, user: &str, password: &str) -> Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let (reader, mut writer) = socket.into_split();
        let mut reader = BufReader::with_capacity(1 << 16, reader);
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        let (mut sent, mut key) = (startup(&format!("user\0{user}\0")), Vec::new());
        loop {
            writer.write_all(&std::mem::take(&mut sent)).await?;
            match receive(&mut reader).await? {
                (b'R', body) if body[3] == 10 => {
                    let length = (scram.message().len() as u32).to_be_bytes();
                    sent = message(b'p', &[b"SCRAM-SHA-256\0", &length, scram.message()]);
                }
                (b'R', body) if body[3] == 11 => {
                    scram.update(&body[4..])?;
                    sent = message(b'p', &[scram.message()]);
                }
                (b'K', body) => key = body,
                (b'E', body) => bail!("{:?}", error(&body)),
                (b'Z', _) => return Ok(Self { reader, writer, canceler: Canceler { address, key } }),
                _ => {}
            }
        }
    }

    /// Gives the first value of the statement's last row.
    pub async fn run(&mut self, sql: &str) -> Result<String> {
        let reply = self.ask(&query(sql)).await;
        match reply.errors.first_key_value() {
            Some((state, message)) => bail!("{sql:.60}: {state} {message}"),
            None => Ok(reply.value),
        }
    }

    /// Sends the bytes, and reads up to the next ReadyForQuery.
    pub async fn ask(&mut self, bytes: &[u8]) -> Reply {
        let mut reply = Reply::default();
        let read = async {
            while let Ok((kind, body)) = receive(&mut self.reader).await {
                match kind {
                    b'Z' => return,
                    b'E' => reply.errors.extend([error(&body)]),
                    b'D' => reply.value = String::from_utf8_lossy(body.get(6..).unwrap_or_default()).into(),
                    _ => {}
                }
            }
            if reply.errors.is_empty() {
                reply.errors.insert(DROPPED.into(), "a node closed a connection and gave no reason".into());
            }
        };
        tokio::join!(self.writer.write_all(bytes), read).0.ok();
        reply
    }

    /// Sends the bytes and, if it `reads`, reports each error. It ends only when the node closes the connection.
    pub async fn pour(&mut self, bytes: &[u8], reads: bool, mut report: impl FnMut(String, String)) {
        let read = async {
            if !reads {
                std::future::pending::<()>().await;
            }
            while let Ok((kind, body)) = receive(&mut self.reader).await {
                if kind == b'E' {
                    let (state, message) = error(&body);
                    report(state, message);
                }
            }
        };
        tokio::join!(self.writer.write_all(bytes), read).0.ok();
    }
}

impl Canceler {
    pub async fn cancel(&self) -> io::Result<()> {
        TcpStream::connect(self.address).await?.write_all(&[&CANCEL_REQUEST[..], &self.key].concat()).await
    }
}

async fn receive(reader: &mut BufReader<OwnedReadHalf>) -> io::Result<(u8, Vec<u8>)> {
    let (kind, length) = (reader.read_u8().await?, u64::from(reader.read_u32().await?).saturating_sub(4));
    let mut body = vec![0; length.min(KEPT_BYTES) as usize];
    reader.read_exact(&mut body).await?;
    if length > KEPT_BYTES {
        io::copy_buf(&mut reader.take(length - KEPT_BYTES), &mut io::sink()).await?;
    }
    Ok((kind, body))
}

fn error(body: &[u8]) -> (String, String) {
    let field = |tag: &[u8]| body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(tag));
    let [state, message] = [b"C", b"M"].map(|tag| String::from_utf8_lossy(field(tag).unwrap_or_default()));
    (state.into(), format!("{message:.150}"))
}

/// Sends the bytes on a new connection, and holds it until the node closes it.
pub async fn pour_raw(address: SocketAddr, bytes: &[u8], reads: bool) -> io::Result<()> {
    let (mut reader, mut writer) = TcpStream::connect(address).await?.into_split();
    let read =
        async { if reads { io::copy(&mut reader, &mut io::sink()).await } else { std::future::pending().await } };
    tokio::try_join!(writer.write_all(bytes), read).map(drop)
}

/// Gives the body of a successful response.
pub async fn http(address: SocketAddr, request: &str, authorization: &str) -> Result<String> {
    let (mut socket, mut response) = (TcpStream::connect(address).await?, String::new());
    let head = format!("{request} HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: {authorization}\r\n\r\n");
    socket.write_all(head.as_bytes()).await?;
    socket.read_to_string(&mut response).await?;
    let body = response.split_once("\r\n\r\n").filter(|(head, _)| head.starts_with("HTTP/1.1 200"));
    Ok(body.with_context(|| format!("{request}: {response:.100}"))?.1.into())
}
