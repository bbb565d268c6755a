//! Who is calling. A password opens a session, and a token finds it again, even on another connection.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    net::IpAddr,
    ops::{Deref, DerefMut},
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};
use http::HeaderValue;
use model::{Error, Result, SqlState};
use parking_lot::Mutex;
use session::{ANYBODY, ClientMemory, DATABASE, Grant, Session, TransactionStatus};
use tokio::{sync::Notify, time::Instant};

use crate::{FlightFrontend, answer::Ticketed, statements::Prepared};

/// Drivers log in once on a connection. One that does so more often leaves its oldest session without a connection.
const SESSIONS_PER_CONNECTION: usize = 4;

/// gRPC closes a connection that has been idle for half an hour, and opens another when it is next needed.
const TOKEN_OUTLIVES_CONNECTION: Duration = Duration::from_secs(24 * 3600);

/// The node's sessions, by their tokens.
pub struct Clients {
    by_token: Mutex<HashMap<u128, Arc<Client>>>,
    limit: usize,
}

pub struct Client {
    token: u128,
    pub user: String,
    pub memory: ClientMemory,
    /// Calls take turns with it.
    session: tokio::sync::Mutex<Session>,
    /// Shared by the connections that use this session.
    attachment: Mutex<Weak<Attachment>>,
    pub state: Mutex<State>,
}

#[derive(Default)]
pub struct State {
    pub prepared: HashMap<u64, Arc<Prepared>>,
    pub answers: BTreeMap<u64, Ticketed>,
    pub transaction: Option<u64>,
    last_handle: u64,
    detached: Option<Instant>,
}

impl State {
    pub fn new_handle(&mut self) -> u64 {
        self.last_handle += 1;
        self.last_handle
    }
}

/// The sessions that one connection uses, each with the header that led to it.
pub struct Attached {
    from: IpAddr,
    sessions: Mutex<VecDeque<(Option<HeaderValue>, Arc<Attachment>)>>,
    /// The connection's place on the node, which it takes with its first session.
    place: OnceLock<Grant>,
    pub logged_in: Notify,
}

impl Attached {
    pub fn new(from: IpAddr) -> Self {
        Self { from, sessions: Mutex::default(), place: OnceLock::new(), logged_in: Notify::new() }
    }
}

/// A session holds things only while it has a connection. After that it is its user and its settings.
struct Attachment(Arc<Client>);

impl Drop for Attachment {
    fn drop(&mut self) {
        let client = self.0.clone();
        {
            let state = &mut *client.state.lock();
            (state.prepared, state.answers) = Default::default();
            state.detached = Some(Instant::now());
        }
        // A call that has the session undoes the transaction when it is dropped, but it may just be ending.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { client.session.lock().await.fail() });
        }
    }
}

impl Clients {
    pub fn new(connections: usize) -> Self {
        Self { by_token: Mutex::default(), limit: 2 * SESSIONS_PER_CONNECTION * connections }
    }

    /// A call that brings a password or nothing gets the session that the connection has for it.
    pub async fn find(
        &self,
        frontend: &FlightFrontend,
        attached: &Attached,
        header: Option<&HeaderValue>,
    ) -> Result<Arc<Client>> {
        let engine = &frontend.engine;
        let words = header.and_then(|header| header.to_str().ok()?.split_once(' '));
        let known = attached.sessions.lock().iter().find(|(own, _)| own.as_ref() == header).map(|(_, to)| to.0.clone());
        let client = match (known.filter(|client| self.by_token.lock().contains_key(&client.token)), words) {
            (Some(client), _) => return Ok(client),
            (_, Some((scheme, token))) if scheme.eq_ignore_ascii_case("bearer") => self.with_token(token)?,
            (_, Some((scheme, credentials))) if scheme.eq_ignore_ascii_case("basic") => {
                let text = STANDARD_NO_PAD.decode(credentials.trim_end_matches('=')).ok();
                let text = text.and_then(|bytes| String::from_utf8(bytes).ok()).unwrap_or_default();
                let (user, password) = text.split_once(':').ok_or_else(|| unknown("the credentials are malformed"))?;
                self.admit(engine.log_in(user, password, DATABASE, attached.from).await?)
            }
            _ if engine.authenticator().needs_password() => {
                return Err(unknown("a user's name and password are required"));
            }
            _ => self.admit(engine.log_in(ANYBODY, "", DATABASE, attached.from).await?),
        };
        let attachment = client.attach();
        if attached.place.get().is_none() {
            attached.place.set(frontend.limits.for_connection(&client.user)?).ok();
            attached.logged_in.notify_one();
        }
        let mut attached = attached.sessions.lock();
        attached.retain(|(own, _)| own.as_ref() != header);
        // Its own copy, which does not keep the connection's buffer alive.
        let header = header.and_then(|header| HeaderValue::from_bytes(header.as_bytes()).ok());
        attached.push_front((header, attachment));
        attached.truncate(SESSIONS_PER_CONNECTION);
        Ok(client)
    }

    /// Whether any session has a transaction open, or an answer waiting.
    pub fn hold_work(&self) -> bool {
        self.by_token.lock().values().any(|client| {
            let in_transaction = |session: &Session| session.transaction_status() == TransactionStatus::Open;
            client.session.try_lock().is_ok_and(|session| in_transaction(&session))
                || !client.state.lock().answers.is_empty()
        })
    }

    pub fn close(&self, client: &Client) {
        self.by_token.lock().remove(&client.token);
    }

    fn with_token(&self, token: &str) -> Result<Arc<Client>> {
        let client = u128::from_str_radix(token, 16).ok().and_then(|token| self.by_token.lock().get(&token).cloned());
        let is_fresh = |since: Instant| since.elapsed() < TOKEN_OUTLIVES_CONNECTION;
        let client = client.filter(|client| client.state.lock().detached.is_none_or(is_fresh));
        client.ok_or_else(|| unknown("the token has expired, or is another node's"))
    }

    /// A full table forgets a session that has no connection, as nearly half of them do: the oldest of the user with most.
    fn admit(&self, session: Session) -> Arc<Client> {
        let (attachment, state) = Default::default();
        let (user, memory) = (session.login().name().into(), session.memory().clone());
        let client =
            Arc::new(Client { token: rand::random(), user, memory, session: session.into(), attachment, state });
        let mut by_token = self.by_token.lock();
        if by_token.len() >= self.limit {
            let detached = by_token.values().filter_map(|it| Some((&*it.user, (it.state.lock().detached?, it.token))));
            if let Some((_, token)) = session::first_of_largest_user(detached) {
                by_token.remove(&token);
            }
        }
        by_token.insert(client.token, client.clone());
        client
    }
}

impl Client {
    pub fn token(&self) -> String {
        format!("{:032x}", self.token)
    }

    /// Waits for the calls before this one. `transaction` is the one that the call names, which must be the open one.
    /// A call that names none joins it too.
    pub async fn turn(&self, transaction: Option<&[u8]>) -> Result<Turn<'_>> {
        let session = self.session.lock().await;
        let open = self.state.lock().transaction.filter(|_| session.transaction_status() != TransactionStatus::Idle);
        if transaction.is_some_and(|named| Some(handle(named)) != open) {
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "the transaction has ended"));
        }
        Ok(Turn { session, succeeded: false })
    }

    fn attach(self: &Arc<Self>) -> Arc<Attachment> {
        let mut shared = self.attachment.lock();
        let attachment = shared.upgrade().unwrap_or_else(|| Arc::new(Attachment(self.clone())));
        *shared = Arc::downgrade(&attachment);
        self.state.lock().detached = None;
        attachment
    }
}

/// One call's use of its session. Unless it ends with `commit`, the transaction is undone.
pub struct Turn<'a> {
    session: tokio::sync::MutexGuard<'a, Session>,
    succeeded: bool,
}

impl Turn<'_> {
    /// Commits the call's statements, unless they are part of a longer transaction.
    pub async fn commit(mut self) -> Result<()> {
        self.session.end_batch().await.inspect(|()| self.succeeded = true)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if !self.succeeded {
            self.session.fail();
        }
    }
}

impl Deref for Turn<'_> {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.session
    }
}

impl DerefMut for Turn<'_> {
    fn deref_mut(&mut self) -> &mut Session {
        &mut self.session
    }
}

/// A ticket, or the name of a statement or a transaction, as the client gives it back. None is 0.
pub fn handle(bytes: &[u8]) -> u64 {
    bytes.try_into().map_or(0, u64::from_be_bytes)
}

pub fn handle_bytes(handle: u64) -> bytes::Bytes {
    handle.to_be_bytes().to_vec().into()
}

fn unknown(message: &str) -> Error {
    Error::new(SqlState::INVALID_PASSWORD, message).with_hint("Connect with the options username and password.")
}
