use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use catalog::Catalog;
use coordinator::{Canceller, Status, Totals, Tracker, now_micros};
use model::{Error, NodeId, QueryId, Result, SqlState};
use parking_lot::Mutex;
use sql::Parsed;

use crate::{
    Caller, Tally, Viewer,
    archive::Archive,
    audit::Event,
    entry::{Entry, State},
    fingerprints::Fingerprints,
    naming::with_node_names,
};

/// What a node keeps of the statements that have ended: one or two hundred, with their profiles.
const RECENT_BYTES: usize = 256 << 10;
const MAX_TEXT_BYTES: usize = 1024;

/// A query id is its coordinator's id above this many bits of a counter.
const COUNTER_BITS: u32 = 40;

/// The statements that this node is coordinating, and the last that it did: its part of `shardline.queries`.
pub struct History {
    me: NodeId,
    counter: AtomicU64,
    running: Mutex<BTreeMap<QueryId, Running>>,
    recent: Mutex<Recent>,
    pub(crate) archive: Arc<Archive>,
    pub fingerprints: Fingerprints,
    pub tally: Tally,
}

struct Running {
    entry: Entry,
    start: Instant,
    tracker: Tracker,
    canceller: Canceller,
    /// If it belongs in `shardline.audit`.
    audited: Option<Parsed>,
}

#[derive(Default)]
struct Recent {
    entries: VecDeque<Entry>,
    bytes: usize,
}

/// A statement's place in the history. One that is dropped before its `end` was canceled.
pub struct Record {
    history: Arc<History>,
    catalog: Catalog,
    id: QueryId,
}

pub fn coordinator_of(id: QueryId) -> NodeId {
    NodeId((id.0 >> COUNTER_BITS) as u32)
}

impl History {
    pub fn new(me: NodeId) -> Arc<Self> {
        // A random start, so that a node that restarts does not reuse the id of a query that others still run.
        let counter = AtomicU64::new(rand::random());
        let (running, recent, archive, fingerprints, tally) = Default::default();
        Arc::new(Self { me, counter, running, recent, archive, fingerprints, tally })
    }

    pub fn begin(self: &Arc<Self>, caller: &Caller, text: &str) -> Record {
        let scope = &caller.scope;
        let id =
            QueryId(u64::from(self.me.0) << COUNTER_BITS | (self.counter.fetch_add(1, Relaxed) % (1 << COUNTER_BITS)));
        if !caller.is_hidden {
            let entry = Entry {
                id,
                user: caller.environment.user.clone(),
                user_id: caller.user_id,
                text: shortened(text),
                started_micros: now_micros(),
                seconds: 0.0,
                state: State::Running,
                status: Status::default(),
                totals: Totals::default(),
                profile: None,
                is_concealed: false,
                kept: Default::default(),
            };
            let (tracker, canceller) = (scope.tracker.clone(), scope.canceller.clone());
            self.running.lock().insert(id, Running { entry, start: Instant::now(), tracker, canceller, audited: None });
        }
        Record { history: self.clone(), catalog: scope.node.catalog.clone(), id }
    }

    pub fn note_login(&self, user: &str, from: std::net::IpAddr, error: Option<&Error>) {
        self.archive.audit.add([Event::of_login(user, from, error)]);
    }

    /// For a statement that fails while it is prepared, and so has no `Record`.
    pub fn note_refusal(&self, caller: &Caller, parsed: &Parsed, error: &Error) {
        let error = Some(shortened(&error.to_string()));
        self.archive.audit.add(Event::of_statement(parsed, &caller.environment.user, now_micros(), error));
    }

    /// Before a statement that belongs in the audit record. It waits only if many before it have yet to be written.
    pub async fn make_room_in_audit(&self, kind: &str) -> Result<()> {
        self.archive.audit.make_room(kind).await
    }

    /// Returns once all changes of rights that have ended are on the disk.
    pub async fn save_audit(&self) -> Result<()> {
        self.archive.audit.save_rights().await
    }

    pub fn running(&self) -> usize {
        self.running.lock().len()
    }

    /// Running statements go first, and then the newest.
    pub fn entries(&self, viewer: Viewer, with_profiles: bool) -> Vec<Entry> {
        // Both locks are held, so that a statement that ends just now is in exactly one of the two.
        let (running, recent) = (self.running.lock(), self.recent.lock());
        let running = running
            .values()
            .map(|it| Entry { profile: with_profiles.then(|| it.tracker.profile()).flatten(), ..it.so_far() });
        let recent = recent
            .entries
            .iter()
            .rev()
            .cloned()
            .map(|it| Entry { profile: it.profile.filter(|_| with_profiles), ..it });
        running.chain(recent).map(|entry| entry.shown_to(viewer)).collect()
    }

    pub fn cancel(&self, id: QueryId, viewer: Viewer) -> Result<()> {
        match self.running.lock().get(&id) {
            Some(running) if !viewer.may_see(running.entry.user_id) => {
                Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, "permission denied to cancel another user's query"))
            }
            Some(running) => {
                running.canceller.cancel();
                Ok(())
            }
            None => Err(not_running(id)),
        }
    }

    fn close(&self, id: QueryId, state: State) {
        let mut all = self.running.lock();
        let Some(running) = all.remove(&id) else { return };
        let mut entry = Entry { state, profile: running.tracker.profile(), ..running.so_far() };
        entry.status.waiting = None;
        entry.status.progress = matches!(entry.state, State::Done).then_some(1.0);
        self.recent.lock().push(entry.clone());
        drop(all);
        self.tally.add(&entry);
        if let Some(parsed) = running.audited {
            let error = match &entry.state {
                State::Done => None,
                State::Failed(error) => error.clone(),
                State::Running | State::Canceled => Some("canceled".into()),
            };
            self.archive.audit.add(Event::of_statement(&parsed, &entry.user, entry.started_micros, error));
        }
        self.archive.add(entry);
    }
}

pub fn not_running(id: QueryId) -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, format!("query {} is not running", id.0))
}

pub(crate) fn shortened(text: &str) -> String {
    const MARK: &str = "…";
    match text.len() <= MAX_TEXT_BYTES {
        true => text.into(),
        false => [&text[..text.floor_char_boundary(MAX_TEXT_BYTES - MARK.len())], MARK].concat(),
    }
}

impl Running {
    fn so_far(&self) -> Entry {
        let (seconds, status, totals) =
            (self.start.elapsed().as_secs_f64(), self.tracker.status(), self.tracker.totals());
        Entry { seconds, status, totals, kept: self.tracker.kept(), ..self.entry.clone() }
    }
}

impl Recent {
    fn push(&mut self, entry: Entry) {
        self.bytes += entry.kept_bytes();
        self.entries.push_back(entry);
        while self.bytes > RECENT_BYTES
            && let Some(oldest) = self.entries.pop_front()
        {
            self.bytes -= oldest.kept_bytes();
        }
    }
}

impl Record {
    /// Adds the statement to the audit record when it ends, if it belongs there.
    pub fn audit(&self, parsed: &Parsed) {
        if parsed.audited_as().is_some() {
            self.history.running.lock().entry(self.id).and_modify(|running| running.audited = Some(parsed.clone()));
        }
    }

    pub fn id(&self) -> QueryId {
        self.id
    }

    /// From now on, only admins see the statement's profile and figures.
    pub fn conceal(&self) {
        self.history.running.lock().entry(self.id).and_modify(|running| running.entry.is_concealed = true);
    }

    pub fn end(&mut self, error: Option<&Error>) {
        // Work that never waits is not dropped, but fails at its next check.
        if error.is_some_and(|error| error.state == SqlState::QUERY_CANCELED) {
            return self.history.close(self.id, State::Canceled);
        }
        let error = error.map(|error| with_node_names(error, &self.catalog.latest()).to_string());
        self.history.close(self.id, error.map_or(State::Done, |error| State::Failed(Some(shortened(&error)))));
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        self.history.close(self.id, State::Canceled);
    }
}
