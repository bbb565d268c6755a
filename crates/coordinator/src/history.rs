use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use futures::{StreamExt, stream};
use model::{Error, NodeId, QueryId, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use transport::{Service, Transport};

use crate::{Tally, query::Totals, transaction::now_micros};

/// With `MAX_TEXT_BYTES`, this keeps the history of 400 nodes small enough for one of them to gather.
const RECENT_STATEMENTS: usize = 32;
const MAX_TEXT_BYTES: usize = 1024;
const NODES_ASKED_AT_ONCE: usize = 32;

/// A query id is its coordinator's id above this many bits of a counter.
const COUNTER_BITS: u32 = 40;

/// The statements that this node is coordinating, and the last few that it did: its part of `shardline.queries`.
pub struct History {
    transport: Transport,
    me: NodeId,
    counter: AtomicU64,
    running: Mutex<BTreeMap<QueryId, (Entry, Instant)>>,
    recent: Mutex<VecDeque<Entry>>,
    pub tally: Tally,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub id: QueryId,
    pub node: NodeId,
    pub user: String,
    pub text: String,
    pub started_micros: i64,
    pub seconds: f64,
    pub state: State,
    pub totals: Totals,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum State {
    Running,
    Done,
    Failed(String),
    Canceled,
}

/// A statement's place in the history. One that is dropped before its `end` was canceled.
pub struct Record {
    history: Arc<History>,
    id: QueryId,
}

impl History {
    pub fn start(transport: Transport, me: NodeId) -> Arc<Self> {
        // A random start, so that a node that restarts does not reuse the id of a query that others still run.
        let counter = AtomicU64::new(rand::random());
        let history = Arc::new(Self {
            transport,
            me,
            counter,
            running: Mutex::default(),
            recent: Mutex::default(),
            tally: Tally::default(),
        });
        let served = history.clone();
        history.transport.serve_calls(Service::History, move |_, (): ()| std::future::ready(Ok(served.entries())));
        history
    }

    pub fn begin(self: &Arc<Self>, user: &str, text: &str) -> Record {
        let id =
            QueryId(u64::from(self.me.0) << COUNTER_BITS | (self.counter.fetch_add(1, Relaxed) % (1 << COUNTER_BITS)));
        let entry = Entry {
            id,
            node: self.me,
            user: user.into(),
            text: text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into(),
            started_micros: now_micros(),
            seconds: 0.0,
            state: State::Running,
            totals: Totals::default(),
        };
        self.running.lock().insert(id, (entry, Instant::now()));
        Record { history: self.clone(), id }
    }

    /// The entries of those of `nodes` that answer.
    pub async fn gather(&self, nodes: Vec<NodeId>) -> Vec<Entry> {
        let ask = |node| self.transport.call(node, Service::History, &());
        let answers: Vec<Result<Vec<Entry>>> =
            stream::iter(nodes).map(ask).buffered(NODES_ASKED_AT_ONCE).collect().await;
        answers.into_iter().flatten().flatten().collect()
    }

    pub fn running(&self) -> usize {
        self.running.lock().len()
    }

    fn entries(&self) -> Vec<Entry> {
        let mut entries: Vec<_> = self.recent.lock().iter().cloned().collect();
        let so_far =
            |(entry, start): &(Entry, Instant)| Entry { seconds: start.elapsed().as_secs_f64(), ..entry.clone() };
        entries.extend(self.running.lock().values().map(so_far));
        entries
    }

    fn close(&self, id: QueryId, state: State, totals: Totals) {
        let Some((entry, start)) = self.running.lock().remove(&id) else { return };
        let entry = Entry { seconds: start.elapsed().as_secs_f64(), state, totals, ..entry };
        self.tally.add(&entry);
        let mut recent = self.recent.lock();
        if recent.len() == RECENT_STATEMENTS {
            recent.pop_front();
        }
        recent.push_back(entry);
    }
}

impl Record {
    pub fn id(&self) -> QueryId {
        self.id
    }

    /// Takes the statement out of the history, and out of the counts.
    pub fn hide(&self) {
        self.history.running.lock().remove(&self.id);
    }

    pub fn end(&mut self, totals: Totals, error: Option<&Error>) {
        self.history.close(self.id, error.map_or(State::Done, |error| State::Failed(error.to_string())), totals);
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        self.history.close(self.id, State::Canceled, Totals::default());
    }
}
