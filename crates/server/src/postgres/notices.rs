//! What a client is told beside a statement's result.

use std::sync::Arc;

use model::Result;
use parking_lot::Mutex;
use pgwire::messages::response::NoticeResponse;
use session::Session;
use sql::Parsed;

use super::wire::Wire;

/// Of one statement. A file can have a warning for each of its columns.
const MOST_WARNINGS: usize = 16;

/// The warnings of the running statement.
pub struct Notices(Arc<Mutex<Vec<String>>>);

impl Notices {
    pub fn of(session: &mut Session) -> Self {
        let all = Arc::<Mutex<Vec<String>>>::default();
        let notices = Self(all.clone());
        session.warn = Some(Arc::new(move |warning| match &mut *all.lock() {
            all if all.len() < MOST_WARNINGS => all.push(warning.into()),
            all if all.len() == MOST_WARNINGS => all.push("further warnings are left out".into()),
            _ => {}
        }));
        notices
    }

    /// Drops those of statements that were only described, or have failed.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    pub fn send(&self, statement: &Parsed, session: &Session, wire: &mut Wire) -> Result<()> {
        let warnings = std::mem::take(&mut *self.0.lock());
        for (severity, text) in warnings.iter().map(|text| ("WARNING", text.as_str())).chain(statement.notice()) {
            let least = session.show("client_min_messages")?.to_lowercase();
            if !matches!((least.as_str(), severity), ("error", _) | ("warning", "NOTICE")) {
                let state = if severity == "NOTICE" { "00000" } else { "01000" };
                let fields = [(b'S', severity), (b'V', severity), (b'C', state), (b'M', text)];
                wire.send(NoticeResponse::new(fields.map(|(code, text)| (code, text.into())).into()))?;
            }
        }
        Ok(())
    }
}
