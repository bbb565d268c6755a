//! Who may see the cluster.
//!
//! A password buys a token, which the page sends in a header. A browser never adds that header by itself, and lets no
//! other site add it, so a forged request has none. Where no password is needed the header must still be there, and the
//! request must be for an address: a name could be one that a stranger has pointed at this machine.

use std::{
    collections::VecDeque,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::http::{HeaderMap, header, uri::Authority};
use base64::{Engine as _, prelude::BASE64_STANDARD};
use model::{Error, Result, SqlState};
use parking_lot::Mutex;
use session::{ANYBODY, DATABASE, Engine, Login, Right, Session, first_of_largest_user};

/// One more logs out the oldest of the user who has most.
const TOKENS: usize = 256;

/// A working day.
const TOKEN_LASTS: Duration = Duration::from_secs(12 * 3600);

/// Kept only in this node's memory.
#[derive(Default)]
pub struct Tokens(Mutex<VecDeque<(u128, Login, Instant)>>);

impl Tokens {
    /// `user` replaces the name in the header, which cannot have a colon.
    pub async fn log_in(
        &self,
        node: &Arc<Engine>,
        user: Option<&str>,
        headers: &HeaderMap,
        from: IpAddr,
    ) -> Result<String> {
        check_host(node, headers)?;
        let decoded = credentials(headers, "Basic").and_then(|encoded| BASE64_STANDARD.decode(encoded).ok());
        let decoded = decoded.and_then(|bytes| String::from_utf8(bytes).ok()).ok_or_else(login_needed)?;
        let (in_header, password) = decoded.split_once(':').ok_or_else(login_needed)?;
        let user = user.unwrap_or(in_header);
        let (login, token) = (node.log_in(user, password, DATABASE, from).await?.login(), rand::random());
        let mut tokens = self.0.lock();
        if tokens.len() == TOKENS
            && let Some(at) = first_of_largest_user(tokens.iter().map(|(_, login, _)| login.name()).zip(0..))
        {
            tokens.remove(at);
        }
        tokens.push_back((token, login, Instant::now()));
        Ok(format!("{token:x}"))
    }

    pub fn log_out(&self, headers: &HeaderMap) {
        self.0.lock().retain(|(token, ..)| Some(*token) != token_in(headers));
    }

    pub fn session(&self, node: &Arc<Engine>, headers: &HeaderMap) -> Result<Session> {
        check_host(node, headers)?;
        if !node.authenticator().needs_password() && credentials(headers, "Bearer").is_some() {
            return Ok(node.session(ANYBODY, DATABASE));
        }
        let given = token_in(headers).ok_or_else(login_needed)?;
        let tokens = self.0.lock();
        let known = tokens.iter().find(|(token, _, since)| *token == given && since.elapsed() < TOKEN_LASTS);
        let session = node.session_of(known.ok_or_else(login_needed)?.1.clone(), DATABASE);
        session.require(Right::None)?;
        session.login().check_may_return(node.authenticator()).map(|()| session)
    }
}

fn check_host(node: &Engine, headers: &HeaderMap) -> Result<()> {
    let host = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let is_address = |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    if node.authenticator().needs_password() || host.is_some_and(|host| is_address(host.host())) {
        return Ok(());
    }
    let message = "without passwords, the console must be opened by the node's address, and not by a name";
    Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
}

fn credentials<'a>(headers: &'a HeaderMap, scheme: &str) -> Option<&'a str> {
    Some(headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix(scheme)?.trim())
}

fn token_in(headers: &HeaderMap) -> Option<u128> {
    u128::from_str_radix(credentials(headers, "Bearer")?, 16).ok()
}

fn login_needed() -> Error {
    Error::new(SqlState::INVALID_AUTHORIZATION, "log in first")
}
