//! This node's sessions: its part of `pg_stat_activity`, and the signals that they can be sent.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use coordinator::now_micros;
use model::{Type, Value};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sql::{MAX_NAME_BYTES, Signal};

use crate::{Viewer, entry::WITHHELD, history::shortened, listing::Listed};

pub const VIEW: &str = sql::ACTIVITY_VIEW;

/// PostgreSQL's columns. Those that mean nothing here are NULL.
pub const COLUMNS: [(&str, Type); 22] = [
    ("datid", Type::Oid),
    ("datname", Type::Text),
    ("pid", Type::Integer),
    ("leader_pid", Type::Integer),
    ("usesysid", Type::Oid),
    ("usename", Type::Text),
    ("application_name", Type::Text),
    ("client_addr", Type::Text),
    ("client_hostname", Type::Text),
    ("client_port", Type::Integer),
    ("backend_start", Type::TimestampTz),
    ("xact_start", Type::TimestampTz),
    ("query_start", Type::TimestampTz),
    ("state_change", Type::TimestampTz),
    ("wait_event_type", Type::Text),
    ("wait_event", Type::Text),
    ("state", Type::Text),
    ("backend_xid", Type::BigInt),
    ("backend_xmin", Type::BigInt),
    ("query_id", Type::BigInt),
    ("query", Type::Text),
    ("backend_type", Type::Text),
];

/// What a row takes beside its query.
const ROW_BYTES: usize = 1024;

#[derive(Default)]
pub struct Sessions {
    open: Mutex<BTreeMap<u64, Arc<Open>>>,
    counter: AtomicU64,
}

struct Open {
    user_id: Option<u64>,
    signal: Box<dyn Fn(Signal) + Send + Sync>,
    entry: Mutex<Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pid: i32,
    user: String,
    database: String,
    application: String,
    /// None for a viewer who may not see the session's statements.
    doing: Option<Doing>,
}

/// The times are in microseconds.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Doing {
    state: SessionState,
    began: i64,
    transaction_began: Option<i64>,
    query_began: Option<i64>,
    state_changed: i64,
    query: String,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum SessionState {
    #[default]
    Idle,
    IdleInTransaction,
    IdleInFailedTransaction,
    Active,
}

/// Keeps a session listed until it is dropped.
pub struct Activity {
    sessions: Arc<Sessions>,
    number: u64,
    open: Arc<Open>,
}

impl Sessions {
    pub fn list(
        self: &Arc<Self>,
        pid: i32,
        (user, user_id): (&str, Option<u64>),
        database: &str,
        signal: impl Fn(Signal) + Send + Sync + 'static,
    ) -> Activity {
        let doing = Some(Doing { began: now_micros(), state_changed: now_micros(), ..Doing::default() });
        let entry = Entry { pid, user: user.into(), database: database.into(), application: String::new(), doing };
        let open = Arc::new(Open { user_id, signal: Box::new(signal), entry: Mutex::new(entry) });
        let number = self.counter.fetch_add(1, Relaxed);
        self.open.lock().insert(number, open.clone());
        Activity { sessions: self.clone(), number, open }
    }

    pub(crate) fn entries(&self, viewer: Viewer, with_texts: bool) -> Vec<Entry> {
        let shown = |open: &Arc<Open>| {
            let mut entry = open.entry.lock().clone();
            entry.doing.iter_mut().filter(|_| !with_texts).for_each(|doing| doing.query = String::new());
            Entry { doing: entry.doing.filter(|_| viewer.may_see(open.user_id)), ..entry }
        };
        self.open.lock().values().map(shown).collect()
    }

    /// Gives those of the `pids` that are this node's, each with whether the viewer was allowed to send it the signal.
    pub(crate) fn signal(&self, pids: &BTreeSet<i32>, signal: Signal, viewer: Viewer) -> Vec<(i32, bool)> {
        let send = |open: &Arc<Open>| {
            let (pid, is_allowed) = (*pids.get(&open.entry.lock().pid)?, viewer.may_see(open.user_id));
            is_allowed.then(|| (open.signal)(signal));
            Some((pid, is_allowed))
        };
        self.open.lock().values().filter_map(send).collect()
    }
}

impl Activity {
    pub fn statement_starts(&self, text: &str) {
        let (query, now) = (shortened(text), now_micros());
        if let Some(doing) = &mut self.open.entry.lock().doing {
            doing.transaction_began.get_or_insert(now);
            (doing.state, doing.query, doing.query_began, doing.state_changed) =
                (SessionState::Active, query, Some(now), now);
        }
    }

    pub fn transaction_ends(&self) {
        self.open.entry.lock().doing.iter_mut().for_each(|doing| doing.transaction_began = None);
    }

    pub fn waits_for_client(&self, state: SessionState, application: &str) {
        let entry = &mut *self.open.entry.lock();
        application[..application.floor_char_boundary(MAX_NAME_BYTES)].clone_into(&mut entry.application);
        if let Some(doing) = &mut entry.doing {
            (doing.state, doing.state_changed) = (state, now_micros());
            doing.transaction_began.take_if(|_| state == SessionState::Idle);
        }
    }
}

impl Drop for Activity {
    fn drop(&mut self) {
        self.sessions.open.lock().remove(&self.number);
    }
}

impl Listed for Entry {
    fn row(&self) -> Vec<Value> {
        let (text, doing) = (|text: &str| Some(Value::Text(text.into())), self.doing.as_ref());
        let waits = doing.filter(|it| it.state != SessionState::Active);
        let value = |(column, _)| match column {
            "datname" => text(&self.database),
            "pid" => Some(Value::Int(self.pid.into())),
            "usename" => text(&self.user),
            "application_name" => text(&self.application),
            "backend_start" => Some(Value::Int(doing?.began)),
            "xact_start" => doing?.transaction_began.map(Value::Int),
            "query_start" => doing?.query_began.map(Value::Int),
            "state_change" => Some(Value::Int(doing?.state_changed)),
            "wait_event_type" => waits.and(text("Client")),
            "wait_event" => waits.and(text("ClientRead")),
            "state" => text(match doing?.state {
                SessionState::Idle => "idle",
                SessionState::IdleInTransaction => "idle in transaction",
                SessionState::IdleInFailedTransaction => "idle in transaction (aborted)",
                SessionState::Active => "active",
            }),
            "query" => text(doing.map_or(WITHHELD, |it| &it.query)),
            "backend_type" => doing.and(text("client backend")),
            _ => None,
        };
        COLUMNS.map(|column| value(column).unwrap_or(Value::Null)).into()
    }

    fn bytes(&self) -> usize {
        ROW_BYTES + self.doing.as_ref().map_or(0, |it| it.query.len())
    }
}
