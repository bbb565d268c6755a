//! Opens a replication connection, on which both SQL and the replication commands can be sent.

use std::time::Duration;

use bytes::BytesMut;
use memory::Account;
use model::{Error, Result, SqlState};
use postgres_protocol::{
    authentication::{
        md5_hash,
        sasl::{ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256},
    },
    message::frontend,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::{
    address::{Address, SslMode},
    connection::{Connection, Reader, Socket, lost, malformed},
    tls,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

/// A source that loses its power says nothing, and some commands rightly take hours to answer.
const KEEPALIVE_EVERY: Duration = Duration::from_secs(5);

/// Values arrive as text, so nothing that shapes it is left to the source's defaults. Nor may a policy hide rows silently.
const SETTINGS: [(&str, &str); 14] = [
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("standard_conforming_strings", "on"),
    ("search_path", "pg_catalog"),
    ("row_security", "off"),
    ("jit", "off"),
    ("statement_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
    ("idle_session_timeout", "0"),
    // It then says something at least every half of this.
    ("wal_sender_timeout", "30s"),
];

/// The kinds of a request for authentication.
const ACCEPTED: u32 = 0;
const CLEAR_TEXT: u32 = 3;
const MD5: u32 = 5;
const SASL: u32 = 10;
const SASL_CONTINUE: u32 = 11;
const SASL_FINAL: u32 = 12;

impl Connection {
    /// `id` is the subscription's. The source lists the connection under it.
    pub async fn open(address: &Address, id: u64, account: &Account) -> Result<Self> {
        Self::open_as(address, (id, "database"), account).await
    }

    /// It takes only SQL, and none of the source's WAL senders.
    pub async fn open_for_sql(address: &Address, id: u64, account: &Account) -> Result<Self> {
        Self::open_as(address, (id, "false"), account).await
    }

    async fn open_as(address: &Address, client: (u64, &str), account: &Account) -> Result<Self> {
        let (mode, port) = (address.ssl_mode()?, address.port()?);
        let patience = address.connect_seconds()?.map_or(CONNECT_TIMEOUT, |it| Duration::from_secs(it.into()));
        let either_way = async {
            match Self::open_once(address, client, account, mode >= SslMode::Prefer).await {
                Err(first) if matches!(mode, SslMode::Allow | SslMode::Prefer) => {
                    Self::open_once(address, client, account, mode == SslMode::Allow).await.map_err(|_| first)
                }
                outcome => outcome,
            }
        };
        timeout(patience, either_way).await.unwrap_or_else(|_| Err(lost("it does not answer"))).map_err(|error| {
            let message = format!("could not connect to the source at {}, port {port}", address.host());
            let explained = Error::new(SqlState::CONNECTION_FAILURE, message).with_detail(error.message.clone());
            error.hint.clone().into_iter().fold(explained, Error::with_hint)
        })
    }

    async fn open_once(
        address: &Address,
        (id, replication): (u64, &str),
        account: &Account,
        asks_for_tls: bool,
    ) -> Result<Self> {
        let mut socket = TcpStream::connect((address.host(), address.port()?)).await.map_err(lost)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_EVERY).with_interval(KEEPALIVE_EVERY);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive).and_then(|()| socket.set_nodelay(true)).map_err(lost)?;
        let (socket, end_point): (Box<dyn Socket>, _) = if asks_for_tls && offers_tls(&mut socket).await? {
            tls::handshake(address, socket).await.map(|(stream, end_point)| (Box::new(stream) as _, end_point))?
        } else if address.ssl_mode()? >= SslMode::Require {
            return Err(lost("the source has no TLS, which sslmode requires"));
        } else {
            (Box::new(socket), None)
        };
        let (mut connection, name) = (Self::over(socket, account.reservation()), application_name(id));
        let own = [("user", address.user()), ("application_name", &name), ("replication", replication)];
        let given = [("database", address.get("dbname")), ("options", address.get("options"))];
        let given = given.into_iter().filter_map(|(name, value)| Some((name, value?)));
        frontend::startup_message(given.chain(own).chain(SETTINGS), &mut connection.outgoing).map_err(lost)?;
        connection.authenticate(address, end_point).await?;
        while connection.receive().await?.0 != b'Z' {}
        Ok(connection)
    }

    async fn authenticate(&mut self, address: &Address, end_point: Option<Vec<u8>>) -> Result<()> {
        let password = || address.password.as_deref().map(str::as_bytes).ok_or_else(|| lost("it asks for a password"));
        let must_bind = address.binds_channel()?;
        let (kind, data) = self.next_request().await?;
        let offers = |mechanism: &str| data.split(|&byte| byte == 0).any(|it| it == mechanism.as_bytes());
        let end_point = end_point.filter(|_| must_bind != Some(false));
        let binds = kind == SASL && end_point.is_some() && offers(SCRAM_SHA_256_PLUS);
        if must_bind == Some(true) && !binds {
            return Err(lost("it does not offer channel binding"));
        }
        match kind {
            ACCEPTED => return Ok(()),
            CLEAR_TEXT => frontend::password_message(password()?, &mut self.outgoing).map_err(lost)?,
            MD5 => {
                let hash = md5_hash(address.user().as_bytes(), password()?, data.try_into().map_err(|_| malformed())?);
                frontend::password_message(hash.as_bytes(), &mut self.outgoing).map_err(lost)?
            }
            SASL => {
                let (mechanism, binding) = match end_point {
                    Some(hash) if binds => (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(hash)),
                    Some(_) => (SCRAM_SHA_256, ChannelBinding::unrequested()),
                    None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
                };
                let mut scram = ScramSha256::new(password()?, binding);
                frontend::sasl_initial_response(mechanism, scram.message(), &mut self.outgoing).map_err(lost)?;
                scram.update(&self.expect_request(SASL_CONTINUE).await?).map_err(lost)?;
                frontend::sasl_response(scram.message(), &mut self.outgoing).map_err(lost)?;
                scram.finish(&self.expect_request(SASL_FINAL).await?).map_err(lost)?;
            }
            _ => return Err(lost("it asks for a way of logging in that is not supported")),
        }
        self.expect_request(ACCEPTED).await.map(drop)
    }

    async fn next_request(&mut self) -> Result<(u32, Vec<u8>)> {
        self.flush().await?;
        let (b'R', body) = self.receive().await? else { return Err(malformed()) };
        let mut reader = Reader(&body);
        Ok((reader.u32()?, reader.0.into()))
    }

    async fn expect_request(&mut self, wanted: u32) -> Result<Vec<u8>> {
        let (kind, data) = self.next_request().await?;
        if kind == wanted { Ok(data) } else { Err(malformed()) }
    }
}

/// It reads one byte and no more, so that nothing which was sent in the clear counts as encrypted.
async fn offers_tls(socket: &mut TcpStream) -> Result<bool> {
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await.map_err(lost)?;
    match socket.read_u8().await.map_err(lost)? {
        answer @ (b'S' | b'N') => Ok(answer == b'S'),
        _ => Err(malformed()),
    }
}

pub fn application_name(id: u64) -> String {
    format!("shardline {id:016x}")
}
