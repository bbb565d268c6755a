use bytes::Bytes;
use coordinator::{Status, Totals};
use model::QueryId;
use serde::{Deserialize, Serialize};

/// What an entry takes beside its texts, once it is a row of the view.
const ENTRY_BYTES: usize = 640;

/// What PostgreSQL shows for the text of another user's statement.
const WITHHELD: &str = "<insufficient privilege>";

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

    pub fn row_bytes(&self) -> usize {
        let error = if let State::Failed(Some(error)) = &self.state { error.len() } else { 0 };
        ENTRY_BYTES + self.user.len() + self.text.len() + error
    }
}
