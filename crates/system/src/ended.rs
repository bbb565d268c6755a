//! A statement that has ended, as the archive stores it and `shardline.history` shows it.

use model::{Float, Type, Value};
use serde::{Deserialize, Serialize};

use crate::{
    Viewer,
    entry::{ENTRY_BYTES, Entry, State, WITHHELD},
    listing::Listed,
};

/// It is stored under its fields' names, so those stay. A field that an earlier build did not write gets its default.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Ended {
    pub id: u64,
    pub node: String,
    pub user: String,
    pub user_id: Option<u64>,
    pub state: String,
    pub is_notable: bool,
    pub started_micros: i64,
    pub seconds: f64,
    pub queued_seconds: f64,
    pub attempts: u32,
    pub nodes: u32,
    pub moved_bytes: u64,
    pub spilled_bytes: u64,
    pub error: Option<String>,
    pub text: String,
    pub profile: Option<String>,
    /// As in `Entry`. The archive stores it beside the other fields.
    #[serde(skip)]
    pub is_concealed: bool,
}

impl Ended {
    pub const COLUMNS: [(&str, Type); 14] = [
        ("id", Type::BigInt),
        ("node", Type::Text),
        ("username", Type::Text),
        ("state", Type::Text),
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
    ];

    pub fn new(entry: Entry, node: &str) -> Self {
        let (is_notable, profile) = (entry.is_notable(), entry.profile_json());
        let (state, error) = match entry.state {
            State::Failed(error) => ("failed", error),
            State::Done => ("done", None),
            State::Running | State::Canceled => ("canceled", None),
        };
        Self {
            id: entry.id.0,
            node: node.into(),
            user: entry.user,
            user_id: entry.user_id,
            state: state.into(),
            is_notable,
            started_micros: entry.started_micros,
            seconds: entry.seconds,
            queued_seconds: entry.status.queued_seconds,
            attempts: entry.totals.attempts,
            nodes: entry.totals.nodes as u32,
            moved_bytes: entry.totals.wire_bytes,
            spilled_bytes: entry.totals.spilled_bytes,
            error,
            text: entry.text,
            profile,
            is_concealed: entry.is_concealed,
        }
    }

    pub fn values(&self) -> [Value; Self::COLUMNS.len()] {
        [
            Value::Int(self.id as i64),
            Value::Text(self.node.clone()),
            Value::Text(self.user.clone()),
            Value::Text(self.state.clone()),
            Value::Int(self.started_micros),
            Value::Float(Float(self.seconds)),
            Value::Float(Float(self.queued_seconds)),
            Value::Int(self.attempts.into()),
            Value::Int(self.nodes.into()),
            Value::Int(self.moved_bytes as i64),
            Value::Int(self.spilled_bytes as i64),
            self.error.clone().map_or(Value::Null, Value::Text),
            Value::Text(self.text.clone()),
            self.profile.clone().map_or(Value::Null, Value::Text),
        ]
    }

    pub fn shown_to(mut self, viewer: Viewer, with_profile: bool) -> Self {
        if self.is_concealed && !viewer.is_admin {
            self = Self { attempts: 0, nodes: 0, moved_bytes: 0, spilled_bytes: 0, profile: None, ..self };
        }
        match viewer.may_see(self.user_id) {
            true => Self { profile: self.profile.filter(|_| with_profile), ..self },
            false => Self { text: WITHHELD.into(), error: None, profile: None, ..self },
        }
    }
}

impl Listed for Ended {
    fn row(&self) -> Vec<Value> {
        self.values().into()
    }

    fn bytes(&self) -> usize {
        let texts = [Some(&self.user), Some(&self.text), self.error.as_ref(), self.profile.as_ref()];
        ENTRY_BYTES + texts.into_iter().flatten().map(String::len).sum::<usize>()
    }
}
