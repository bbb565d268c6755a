//! Who is calling. A password opens a session, and a token finds it again, even on another connection.
//!
//! A connection says nothing of who is calling: channels within a process share one, and so do clients behind a proxy.
//! So each Handshake opens a session of its own. Calls that bring no token cannot be told apart. They use a session that
//! keeps no settings, and whose transaction they join only by naming it. Each reply to them offers a token, and whoever
//! presents the latest one has that session to themselves.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    net::IpAddr,
    ops::{Deref, DerefMut},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};
use http::HeaderValue;
use model::{Error, Result, SqlState};
use parking_lot::Mutex;
use session::{ANYBODY, ClientMemory, DATABASE, Grant, Login, Session, TransactionStatus};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use crate::{
    FlightFrontend,
    answer::Ticketed,
    epochs::{Epochs, Origin},
    presence::Presence,
    statements::Prepared,
};

/// One more leaves a session without its connection: the oldest that holds nothing, or else the oldest.
const SESSIONS_PER_CONNECTION: usize = 8;

/// gRPC closes a connection that has been idle for half an hour, and opens another when it is next needed.
const TOKEN_OUTLIVES_CONNECTION: Duration = Duration::from_secs(24 * 3600);

/// An upload that has been silent for this long ends, if another call of its session waits.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

/// A node that is stopping waits this long for the second call of a driver's commit, which begins the next transaction.
const BEGINS_WITHIN: Duration = Duration::from_secs(5);

/// The node's sessions.
pub struct Clients {
    by_id: Mutex<HashMap<u128, Arc<Client>>>,
    limit: usize,
}

pub struct Client {
    id: u128,
    pub user: String,
    pub login: Login,
    pub memory: ClientMemory,
    /// Calls take turns with it.
    pub session: tokio::sync::Mutex<Session>,
    /// Has a receiver for each call that waits for its turn.
    waiting: watch::Sender<()>,
    /// Shared by the connections that use this session.
    attachment: Mutex<Weak<Attachment>>,
    pub state: Mutex<State>,
    pub backend_pid: i32,
    /// No other lock is taken under this one.
    pub presence: Mutex<Presence>,
}

#[derive(Default)]
pub struct State {
    pub prepared: HashMap<u64, Arc<Prepared>>,
    pub answers: BTreeMap<u64, Ticketed>,
    pub transaction: Option<u64>,
    /// It was begun when the node was already stopping, so nothing may run in it.
    pub is_transaction_late: bool,
    /// The last transaction that was asked to commit, and what came of it.
    pub last_commit: Option<(u64, Result<()>)>,
    pub ending: Ending,
    pub epochs: Epochs,
    /// Of the answer which says that there are transactions. The ADBC driver asks once, as it connects. It takes any
    /// failure for a no, and then leaves autocommit on while its commit and rollback seem to work.
    pub abilities_ticket: Option<bytes::Bytes>,
    /// It starts at random, so that a handle of another session, or of the node's last process, names nothing.
    last_handle: u64,
    /// What `last_handle` started at.
    origin: u64,
    /// The second part of the token. It changes with each call that brings none.
    offer: u64,
    /// Its token has been presented, or was given by a Handshake. No call without it comes here any more.
    pub is_claimed: bool,
    /// The token that was offered to whoever began the open transaction. Nobody else may claim the session meanwhile.
    pub token_of_transaction: Option<String>,
    pub detached: Option<Instant>,
}

/// Whether a transaction has ended, and the session has neither begun one nor run a statement since.
/// Drivers begin the next one at once.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Ending {
    #[default]
    No,
    /// If the call had a timeout, a client that comes back so late may have stopped waiting for the reply.
    Answered { at: Instant, doubtful_from: Option<Instant> },
    /// The call was cut off, or the connection after it. The client may believe that a transaction is open.
    PerhapsUnheard,
}

impl Ending {
    pub fn may_be_unheard(self) -> bool {
        match self {
            Self::No => false,
            Self::Answered { doubtful_from, .. } => doubtful_from.is_some_and(|from| from <= Instant::now()),
            Self::PerhapsUnheard => true,
        }
    }
}

/// A call's session.
pub struct Caller {
    pub client: Arc<Client>,
    /// For the reply's headers. None if the call has brought its token.
    pub token: Option<String>,
}

impl State {
    pub fn has_just_committed(&self) -> bool {
        self.ending != Ending::No && matches!(self.last_commit, Some((name, Ok(()))) if self.transaction == Some(name))
    }

    /// The client may have tried to begin its next transaction, and failed. A driver then names none, with autocommit off.
    pub fn doubt_ending(&mut self) {
        if self.ending != Ending::No {
            self.ending = Ending::PerhapsUnheard;
        }
    }

    /// Whether this session gave the handle out, and has asked for no commit since.
    pub fn is_known_uncommitted(&self, name: u64) -> bool {
        self.last_commit.as_ref().map_or(self.origin, |(last, _)| *last) < name && name <= self.last_handle
    }

    pub fn new_handle(&mut self) -> u64 {
        self.last_handle += 1;
        self.last_handle
    }
}

/// The sessions that one connection uses, each with the header that led to it.
pub struct Attached {
    number: u64,
    opened: Instant,
    from: IpAddr,
    sessions: Mutex<VecDeque<(Option<HeaderValue>, Arc<Attachment>)>>,
    /// The connection's place on the node, which it takes with its first session, and its part of that user's quota.
    place: OnceLock<((Grant, memory::HeldDescriptor), ClientMemory)>,
    pub logged_in: Notify,
}

impl Attached {
    pub fn new(from: IpAddr) -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        let number = NEXT.fetch_add(1, Ordering::Relaxed);
        Self {
            number,
            opened: Instant::now(),
            from,
            sessions: Mutex::default(),
            place: OnceLock::new(),
            logged_in: Notify::new(),
        }
    }

    pub fn origin(&self, is_direct: bool) -> Origin {
        Origin { connection: self.number, opened: self.opened, is_direct }
    }

    /// Of the session that was attached last.
    pub fn login(&self) -> Option<Login> {
        self.sessions.lock().front().map(|(_, attachment)| attachment.0.login.clone())
    }

    /// The session that `header` has led to before.
    pub fn client_of(&self, header: Option<&HeaderValue>) -> Option<Arc<Client>> {
        self.sessions.lock().iter().find(|(own, _)| own.as_ref() == header).map(|(_, to)| to.0.clone())
    }

    /// For what the connection itself holds. None until somebody has logged in.
    pub fn memory(&self) -> Option<&ClientMemory> {
        self.place.get().map(|(_, memory)| memory)
    }
}

/// A session holds things only while it has a connection. After that it is its user and its settings.
struct Attachment(Arc<Client>);

impl Drop for Attachment {
    fn drop(&mut self) {
        self.0.state.lock().detached = Some(Instant::now());
        self.0.clone().give_up_work();
    }
}

impl Clients {
    pub fn new(connections: usize) -> Self {
        Self { by_id: Mutex::default(), limit: 2 * SESSIONS_PER_CONNECTION * connections }
    }

    /// `logs_in` is for a Handshake.
    pub async fn find(
        &self,
        frontend: &FlightFrontend,
        attached: &Attached,
        header: Option<&HeaderValue>,
        logs_in: bool,
    ) -> Result<Caller> {
        let engine = &frontend.engine;
        let words = header.and_then(|header| header.to_str().ok()?.split_once(' '));
        let presented = words.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, token)| token);
        let known = attached.client_of(header).filter(|client| client.presence.lock().ended.is_none());
        if let Some(client) = known.filter(|client| !logs_in && self.by_id.lock().contains_key(&client.id)) {
            let token = client.offer_token();
            if presented.is_some() || token.is_some() {
                return Ok(Caller { client, token });
            }
        }
        let client = match (presented, words) {
            (Some(token), _) => {
                let client = self.with_token(token)?;
                // A session without a connection is not listed, so no admin could have ended it.
                if client.state.lock().detached.is_some() {
                    engine.authenticator().refresh_users().await;
                    client.login.check_may_return(engine.authenticator())?;
                }
                client
            }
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
        let token = presented.map_or_else(|| client.offer_token(), |token| logs_in.then(|| token.into()));
        // Its own copy, which does not keep the connection's buffer alive.
        let mut header = header.and_then(|header| HeaderValue::from_bytes(header.as_bytes()).ok());
        if let Some(token) = token.as_ref().filter(|_| logs_in) {
            client.state.lock().is_claimed = true;
            header = Some(HeaderValue::try_from(format!("Bearer {token}")).map_err(Error::internal)?);
        }
        let attachment = client.attach();
        let Attached { sessions, place, logged_in, .. } = attached;
        // Locked first, so that whoever hears of the login finds its session.
        let mut attached = sessions.lock();
        if place.get().is_none() {
            place.set((frontend.limits.for_connection(&client.user)?, engine.client_memory(&client.user))).ok();
            logged_in.notify_one();
        }
        // Of two first calls that come at once, both keep their sessions.
        attached.retain(|(own, to)| to.0.id != client.id && (*own != header || to.0.holds_anything()));
        if attached.len() >= SESSIONS_PER_CONNECTION {
            let leaving = attached.iter().rposition(|(_, to)| !to.0.holds_anything());
            attached.remove(leaving.unwrap_or(SESSIONS_PER_CONNECTION - 1));
        }
        attached.push_front((header, attachment));
        Ok(Caller { client, token })
    }

    /// Whether any session has a transaction open or an answer waiting, or is in the middle of a driver's commit.
    pub fn hold_work(&self) -> bool {
        self.by_id.lock().values().any(|client| {
            let in_transaction = |session: &Session| session.transaction_status() == TransactionStatus::Open;
            let is_open = client.session.try_lock().is_ok_and(|session| in_transaction(&session));
            let state = client.state.lock();
            let may_begin = matches!(state.ending, Ending::Answered { at, .. } if at.elapsed() < BEGINS_WITHIN);
            is_open && !state.is_transaction_late
                || !state.answers.is_empty()
                || may_begin && state.has_just_committed() && state.detached.is_none()
        })
    }

    pub fn close(&self, client: &Client) {
        self.by_id.lock().remove(&client.id);
    }

    fn with_token(&self, token: &str) -> Result<Arc<Client>> {
        let claim = || {
            let (id, offer) = token.split_once('.')?;
            let client = self.by_id.lock().get(&u128::from_str_radix(id, 16).ok()?).cloned()?;
            let mut state = client.state.lock();
            let is_fresh = state.detached.is_none_or(|since| since.elapsed() < TOKEN_OUTLIVES_CONNECTION);
            let offer = u64::from_str_radix(offer, 16).ok()?;
            let is_valid = state.token_of_transaction.as_ref().map_or(offer == state.offer, |only| only == token);
            (is_fresh && is_valid).then(|| (state.is_claimed, state.offer) = (true, offer))?;
            Some(client.clone())
        };
        let client = claim().ok_or_else(gone)?;
        let ended = client.presence.lock().ended.clone();
        ended.map_or(Ok(client), Err)
    }

    /// A full table forgets a session that has no connection, as nearly half of them do: the oldest of the user with most.
    fn admit(&self, session: Session) -> Arc<Client> {
        let (attachment, waiting) = Default::default();
        let origin = rand::random::<u64>() / 2;
        let state = Mutex::new(State { last_handle: origin, origin, ..State::default() });
        let (user, memory) = (session.login().name().into(), session.memory().clone());
        let client = Arc::new(Client {
            id: rand::random(),
            user,
            login: session.login(),
            memory,
            session: session.with_decimals().into(),
            waiting,
            attachment,
            state,
            backend_pid: rand::random_range(1..i32::MAX),
            presence: Mutex::default(),
        });
        let mut by_id = self.by_id.lock();
        if by_id.len() >= self.limit {
            let detached = by_id.values().filter_map(|it| Some((&*it.user, (it.state.lock().detached?, it.id))));
            if let Some((_, id)) = session::first_of_largest_user(detached) {
                by_id.remove(&id);
            }
        }
        by_id.insert(client.id, client.clone());
        client
    }
}

impl Client {
    /// A new token in the place of the last, unless the session is claimed.
    fn offer_token(&self) -> Option<String> {
        let mut state = self.state.lock();
        (!state.is_claimed).then(|| {
            state.offer = rand::random();
            format!("{:032x}.{:016x}", self.id, state.offer)
        })
    }

    fn holds_anything(&self) -> bool {
        let is_idle = self.session.try_lock().is_ok_and(|it| it.transaction_status() == TransactionStatus::Idle);
        let state = self.state.lock();
        !is_idle || !state.prepared.is_empty() || !state.answers.is_empty()
    }

    /// Waits for the calls before this one. `transaction` is the one that the call names, which must be the open one.
    /// A call that names none joins it too, if it `may_join`.
    pub async fn turn(self: &Arc<Self>, transaction: Option<&[u8]>, may_join: bool) -> Result<Turn<'_>> {
        let mut turn = self.wait_for_turn().await;
        turn.is_named = transaction.is_some();
        let is_open = turn.transaction_status() != TransactionStatus::Idle;
        let refusal = match transaction {
            Some(named) if !is_open || self.state.lock().transaction != Some(handle(named)) => ended(),
            None if is_open && !may_join => needs_token("a call that does not name the open transaction"),
            _ => return Ok(turn),
        };
        turn.pass();
        Err(refusal)
    }

    pub async fn wait_for_turn(self: &Arc<Self>) -> Turn<'_> {
        let _waiting = self.waiting.subscribe();
        let mut session = self.session.lock().await;
        session.close_interrupted_cursors();
        self.list(&mut session);
        Turn { client: self, session, succeeded: false, is_named: false, only_begins: false }
    }

    /// For a call that has the turn and waits for its client's rows. A driver whose source of rows has failed may leave
    /// its call open, and the call that it makes next would wait for ever.
    pub async fn unless_abandoned<T>(&self, rows: impl Future<Output = Result<T>>) -> Result<T> {
        let abandoned = async {
            tokio::time::sleep(ABANDONED_AFTER).await;
            while self.waiting.receiver_count() == 0 {
                tokio::time::sleep(ABANDONED_AFTER / 10).await;
            }
        };
        tokio::select! {
            biased;
            rows = rows => rows,
            () = abandoned => Err(Error::new(SqlState::QUERY_CANCELED, "the client has stopped sending rows")
                .with_detail("Another call of its session was waiting. Nothing was written.")),
        }
    }

    fn attach(self: &Arc<Self>) -> Arc<Attachment> {
        let mut shared = self.attachment.lock();
        let attachment = shared.upgrade().unwrap_or_else(|| Arc::new(Attachment(self.clone())));
        *shared = Arc::downgrade(&attachment);
        let mut state = self.state.lock();
        state.detached = None;
        state.doubt_ending();
        attachment
    }
}

/// One call's use of its session. Unless it ends with `commit`, the transaction is undone.
pub struct Turn<'a> {
    client: &'a Client,
    session: tokio::sync::MutexGuard<'a, Session>,
    succeeded: bool,
    /// The call has named the open transaction, or a statement that was prepared in it.
    pub is_named: bool,
    /// A driver begins its next transaction at once. That holds nothing yet, and so may be idle for any time.
    pub only_begins: bool,
}

impl Turn<'_> {
    /// Leaves the transaction as it is.
    pub fn pass(mut self) {
        self.keep_transaction();
    }

    /// For a call that is about to fail, and has changed nothing.
    pub fn keep_transaction(&mut self) {
        self.succeeded = true;
    }

    /// Commits the call's statements, unless they are part of a longer transaction.
    pub async fn commit(&mut self) -> Result<()> {
        self.session.end_batch().await.inspect(|()| self.succeeded = true)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if !self.succeeded {
            self.session.fail();
        }
        let patience = self.session.wait_for_client().filter(|_| !self.only_begins);
        let presence = &mut *self.client.presence.lock();
        (presence.canceller, presence.patience) = (None, patience);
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

pub fn ended() -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "the transaction has ended")
}

pub fn needs_token(what: &str) -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, format!("{what} needs the session's token"))
        .with_detail("Clients that share a connection cannot be told apart without it.")
        .with_hint("Log in with a Handshake, and send the `authorization` header of its reply with each call.")
}

pub fn gone() -> Error {
    unknown("the session is gone: its token has expired, or is another node's")
}

fn unknown(message: &str) -> Error {
    Error::new(SqlState::INVALID_PASSWORD, message).with_hint("Connect with the options username and password.")
}
