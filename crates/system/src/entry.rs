use bytes::Bytes;
use coordinator::{Status, Totals};
use model::QueryId;
use planner::Outline;
use serde::{Deserialize, Serialize};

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
    /// What other users may know of it: all but its text, its error and its plan.
    pub fn redacted(self) -> Self {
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

    pub fn row_bytes(&self) -> usize {
        let error = if let State::Failed(Some(error)) = &self.state { error.len() } else { 0 };
        ENTRY_BYTES + self.user.len() + self.text.len() + error
    }
}
