//! The opening of a connection, up to its first ReadyForQuery.

use std::{net::IpAddr, sync::Arc};

use model::{Error, Result, SqlState};
use pgwire::messages::{
    PgWireFrontendMessage as Request, SslNegotiationMetaMessage as Negotiation,
    response::SslResponse,
    startup::{Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup},
};
use session::{Canceller, Session};
use tokio::net::TcpStream;

use super::{
    Admission, PostgresFrontend, connection::Connection, interrupts::Interrupts, scram, socket::Stream, wire::Wire,
};

/// A client may ask for GSSAPI and then for TLS before it gets to the point.
const OPENING_MESSAGES: usize = 3;

const PROTOCOL_3_0: i32 = 3 << 16;

/// None if the client was refused, or only came to cancel another connection's statement.
pub async fn greet(frontend: Arc<PostgresFrontend>, socket: TcpStream, from: IpAddr) -> Option<Connection> {
    let stream = Stream::new(socket);
    let mut wire = Wire::new(stream.clone(), frontend.governor.pool_bytes());
    let interrupts =
        Arc::new(Interrupts::new(stream, wire.socket.clone(), Canceller::under(&frontend.stop.grace_over)));
    match negotiate(frontend, &mut wire, interrupts, from).await {
        Ok(opened) => opened.map(|(session, admission)| Connection::new(wire, session, admission)),
        Err(error) => {
            wire.close(&error).await;
            None
        }
    }
}

async fn negotiate(
    frontend: Arc<PostgresFrontend>,
    wire: &mut Wire,
    interrupts: Arc<Interrupts>,
    from: IpAddr,
) -> Result<Option<(Session, Admission)>> {
    for _ in 0..OPENING_MESSAGES {
        match wire.receive_opening().await? {
            Request::SslNegotiation(Negotiation::PostgresSsl(_))
                if let Some(tls) = frontend.tls.as_ref().filter(|_| !wire.socket.is_encrypted()) =>
            {
                wire.start_tls(&tls.acceptor).await?
            }
            // Both are refused with the same byte.
            Request::SslNegotiation(Negotiation::PostgresSsl(_) | Negotiation::PostgresGss(_)) => {
                wire.send(SslResponse::Refuse)?;
                wire.flush().await?;
            }
            // It needs no TLS, since libpq before version 17 cannot use any for it.
            Request::CancelRequest(request) => {
                if let Some(secret) = request.secret_key.as_i32() {
                    frontend.cancel((request.pid, secret));
                }
                wire.socket.shut_down().await.ok();
                return Ok(None);
            }
            Request::Startup(startup) => {
                return open_session(frontend, wire, interrupts, &startup, from).await.map(Some);
            }
            _ => break,
        }
    }
    Err(wire.violation("expected a startup message"))
}

async fn open_session(
    frontend: Arc<PostgresFrontend>,
    wire: &mut Wire,
    interrupts: Arc<Interrupts>,
    startup: &Startup,
    from: IpAddr,
) -> Result<(Session, Admission)> {
    if frontend.tls.is_some() && !wire.socket.is_encrypted() && !from.to_canonical().is_loopback() {
        return Err(Error::new(SqlState::INVALID_AUTHORIZATION, "connections from other machines must use TLS")
            .with_hint("Connect with sslmode=verify-full."));
    }
    let parameter = |name| startup.parameters.get(name).map(String::as_str);
    // Only Go's lib/pq sends this. It hangs up at a ParameterStatus during a COPY, and passes over notices in silence.
    if parameter("datestyle") == Some("ISO, MDY") {
        wire.socket.probe_with_notices();
    }
    let is_extension = |name: &String| name.starts_with("_pq_.");
    let extensions: Vec<_> = startup.parameters.keys().filter(|name| is_extension(name)).cloned().collect();
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        wire.send(NegotiateProtocolVersion::new(PROTOCOL_3_0, extensions))?;
    }
    let user = parameter("user").ok_or_else(|| wire.violation("the startup message names no user"))?;
    let database = parameter("database").filter(|name| !name.is_empty()).unwrap_or(user);
    let mut session = match frontend.engine.authenticator().challenge(user).await {
        Some(challenge) => {
            let tls = frontend.tls.as_ref().filter(|_| wire.socket.is_encrypted());
            let end_point = tls.and_then(|tls| tls.end_point.as_deref());
            frontend
                .engine
                .session_of(scram::log_in(wire, &frontend.engine, challenge, end_point, from).await?, database)
        }
        None => frontend.engine.session(user, database),
    };
    session::check_database(database, user)?;
    session.login().check_may_connect(frontend.engine.authenticator())?;

    let mut settings = settings_in_options(parameter("options").unwrap_or(""))?;
    let is_setting = |name: &String| !["user", "database", "options"].contains(&name.as_str()) && !is_extension(name);
    settings.extend(startup.parameters.clone().into_iter().filter(|(name, _)| is_setting(name)));
    for (name, value) in settings {
        session.set(&name, &value)?;
    }

    let admission = frontend.admit(&session, interrupts)?;
    let interrupts = admission.interrupts.clone();
    session.list_as(admission.key.0, move |signal| interrupts.signal(signal));
    wire.end_opening(session.memory().clone());
    wire.send(Authentication::Ok)?;
    wire.send(BackendKeyData::new(admission.key.0, SecretKey::I32(admission.key.1)))?;
    Ok((session, admission))
}

/// Reads `-c name=value` and `--name=value`. A backslash keeps a space within a word.
fn settings_in_options(options: &str) -> Result<Vec<(String, String)>> {
    let mut words = vec![String::new()];
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        let last = words.len() - 1;
        match character {
            '\\' => words[last].extend(characters.next()),
            _ if character.is_ascii_whitespace() => words.push(String::new()),
            _ => words[last].push(character),
        }
    }
    let mut words = words.iter().map(String::as_str).filter(|word| !word.is_empty());
    let mut settings = Vec::new();
    while let Some(word) = words.next() {
        let setting = if word == "-c" { words.next() } else { word.strip_prefix("-c").or(word.strip_prefix("--")) };
        let Some((name, value)) = setting.and_then(|setting| setting.split_once('=')) else {
            return Err(Error::new(SqlState::SYNTAX_ERROR, format!("invalid options: \"{options}\""))
                .with_hint("Write each setting as -c name=value."));
        };
        settings.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_come_in_three_spellings() {
        let settings = settings_in_options(r" -c a.b=1  -cc=x\ y\\ --d-e=f=g").unwrap();
        let settings: Vec<_> = settings.iter().map(|(name, value)| (name.as_str(), value.as_str())).collect();
        assert_eq!(settings, [("a.b", "1"), ("c", r"x y\"), ("d_e", "f=g")]);
    }

    #[test]
    fn anything_else_is_refused() {
        for options in ["-c", "-c name", "name=value", "-B 16"] {
            assert!(settings_in_options(options).is_err(), "{options}");
        }
    }
}
