use bytes::Bytes;
use coordinator::{Status, Totals};
use model::QueryId;
use serde::{Deserialize, Serialize};

/// What an entry takes beside its texts, once it is a row of the view.
const ENTRY_BYTES: usize = 640;

/// One statement in a node's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub id: QueryId,
    pub user: String,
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
    Failed(String),
    Canceled,
}

impl Entry {
    pub fn row_bytes(&self) -> usize {
        let error = if let State::Failed(error) = &self.state { error.len() } else { 0 };
        ENTRY_BYTES + self.user.len() + self.text.len() + error
    }
}
