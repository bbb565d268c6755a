use bytes::Bytes;
use coordinator::{KeptWork, Status, Totals};
use model::{Float, QueryId, Type, Value};
use planner::Outline;
use serde::{Deserialize, Serialize};

use crate::{Viewer, listing::Listed};

/// A profile grows about this many times when it is written as JSON.
const JSON_GROWTH: usize = 4;

/// What an entry takes beside its texts, once it is a row of the view.
pub const ENTRY_BYTES: usize = 640;

/// What PostgreSQL shows for the text of another user's statement.
pub const WITHHELD: &str = "<insufficient privilege>";

/// A statement that takes this long keeps its profile on disk.
const NOTABLE_SECONDS: f64 = 1.0;

/// One statement in a node's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub id: QueryId,
    pub user: String,
    pub user_id: Option<u64>,
    pub text: String,
    pub started_micros: i64,
    pub seconds: f64,
    pub state: State,
    pub status: Status,
    pub totals: Totals,
    /// An encoded `Outline` for each stage.
    pub profile: Option<Bytes>,
    /// It reads rows that its user may not see, so only admins get its profile and its figures.
    #[serde(skip)]
    pub is_concealed: bool,
    /// It is sent beside the entry, whose format is older.
    #[serde(skip)]
    pub kept: KeptWork,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum State {
    Running,
    Done,
    /// Without its error, if that is withheld.
    Failed(Option<String>),
    Canceled,
}

impl Entry {
    pub const COLUMNS: [(&str, Type); 20] = [
        ("id", Type::BigInt),
        ("node", Type::Text),
        ("username", Type::Text),
        ("state", Type::Text),
        ("waiting_for", Type::Text),
        ("stage", Type::Integer),
        ("progress", Type::Double),
        ("started_at", Type::TimestampTz),
        ("seconds", Type::Double),
        ("queued_seconds", Type::Double),
        ("attempts", Type::Integer),
        ("nodes", Type::Integer),
        ("bytes_moved", Type::BigInt),
        ("bytes_spilled", Type::BigInt),
        ("error", Type::Text),
        ("query", Type::Text),
        ("profile", Type::Text),
        ("core_seconds", Type::Double),
        ("waves", Type::Integer),
        ("repeated_seconds", Type::Double),
    ];

    /// `node` is the name of its coordinator.
    pub fn values(&self, node: Value) -> [Value; Self::COLUMNS.len()] {
        let Self { status, totals, .. } = self;
        let (state, error) = match &self.state {
            State::Running if status.waiting.is_some_and(|wait| wait.is_queue()) => ("queued", None),
            State::Running => ("running", None),
            State::Done => ("done", None),
            State::Canceled => ("canceled", None),
            State::Failed(error) => ("failed", error.clone()),
        };
        let (int, float) = (|number: u64| Value::Int(number as i64), |number| Value::Float(Float(number)));
        [
            int(self.id.0),
            node,
            Value::Text(self.user.clone()),
            Value::Text(state.into()),
            status.waiting.map_or(Value::Null, |wait| Value::Text(wait.reason().into())),
            int(status.stage.into()),
            status.progress.map_or(Value::Null, float),
            Value::Int(self.started_micros),
            float(self.seconds),
            float(status.queued_seconds),
            int(totals.attempts.into()),
            int(totals.nodes as u64),
            int(totals.wire_bytes),
            int(totals.spilled_bytes),
            error.map_or(Value::Null, Value::Text),
            Value::Text(self.text.clone()),
            self.profile_json().map_or(Value::Null, Value::Text),
            float(totals.cost_seconds),
            int(self.kept.waves.into()),
            float(self.kept.repeated_seconds),
        ]
    }

    /// Other users may know all but its text, its error and its plan.
    pub fn shown_to(mut self, viewer: Viewer) -> Self {
        if self.is_concealed && !viewer.is_admin {
            (self.totals, self.status.stage, self.profile) = (Totals::default(), 0, None);
            self.kept = KeptWork::default();
        }
        if viewer.may_see(self.user_id) {
            return self;
        }
        let state = if let State::Failed(_) = self.state { State::Failed(None) } else { self.state };
        Self { text: WITHHELD.into(), state, profile: None, ..self }
    }

    /// Whether somebody may want to know why, later.
    pub fn is_notable(&self) -> bool {
        self.seconds >= NOTABLE_SECONDS || !matches!(self.state, State::Done)
    }

    pub fn profile_json(&self) -> Option<String> {
        let stages = serde_json::to_string(&model::decode::<Vec<Outline>>(self.profile.as_ref()?).ok()?).ok()?;
        Some(format!("{{\"stages\":{stages}}}"))
    }

    pub fn kept_bytes(&self) -> usize {
        self.row_bytes() + self.profile.as_ref().map_or(0, Bytes::len)
    }

    fn row_bytes(&self) -> usize {
        let error = if let State::Failed(Some(error)) = &self.state { error.len() } else { 0 };
        ENTRY_BYTES + self.user.len() + self.text.len() + error
    }
}

/// With the name of its coordinator.
#[derive(Serialize, Deserialize)]
pub struct EntryOfNode(pub Entry, pub Value);

/// The same since `ClusterVersion::V7`.
#[derive(Serialize, Deserialize)]
pub struct EntryWithKeptWork(EntryOfNode, KeptWork);

impl From<EntryOfNode> for EntryWithKeptWork {
    fn from(entry: EntryOfNode) -> Self {
        let kept = entry.0.kept;
        Self(entry, kept)
    }
}

impl From<EntryWithKeptWork> for Entry {
    fn from(EntryWithKeptWork(entry, kept): EntryWithKeptWork) -> Self {
        Self { kept, ..entry.0 }
    }
}

impl Listed for EntryOfNode {
    fn row(&self) -> Vec<Value> {
        self.0.values(self.1.clone()).into()
    }

    fn bytes(&self) -> usize {
        self.0.row_bytes() + JSON_GROWTH * self.0.profile.as_ref().map_or(0, Bytes::len)
    }
}
