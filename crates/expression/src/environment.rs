//! The connection's clock and time zone.

use std::sync::{Arc, atomic::AtomicBool};

use crate::TimeZone;

/// What a statement's expressions may know of their connection.
#[derive(Clone, Debug)]
pub struct Environment {
    /// Microseconds since 1970, UTC.
    pub now: i64,
    /// When the statement began, where `now` is when its transaction did.
    pub statement_start: i64,
    pub time_zone: TimeZone,
    /// Whether the statement computes anything by `time_zone`. Reading a quoted time does not count.
    pub zone_was_used: Arc<AtomicBool>,
    /// Who has logged in.
    pub user: String,
    /// As SET SESSION AUTHORIZATION and SET ROLE have said.
    pub session_user: Option<String>,
    pub role: Option<String>,
    pub database: String,
    pub backend_pid: i32,
    /// The schemas in which a name without one is looked for. The first that exists takes new tables.
    pub search_path: Vec<String>,
    /// Within the text of a view, whose literals got their values when it was created.
    pub literal_clock: Option<Arc<LiteralClock>>,
    /// Whether the client wants an answer's numerics in one scale for each column, as Arrow and Parquet have them.
    pub decimals: bool,
}

/// The time and the zone by which quoted times are read, in place of the connection's.
#[derive(Debug)]
pub struct LiteralClock {
    pub now: i64,
    pub time_zone: TimeZone,
    /// Whether the value of some literal or other constant may have depended on the time or the zone.
    pub was_read: AtomicBool,
}

impl Environment {
    pub fn session_user(&self) -> &String {
        self.session_user.as_ref().unwrap_or(&self.user)
    }

    pub fn current_user(&self) -> &String {
        self.role.as_ref().unwrap_or(self.session_user())
    }

    /// The time zone, for a computation whose result may depend on it.
    pub fn use_zone(&self) -> TimeZone {
        self.zone_was_used.store(true, std::sync::atomic::Ordering::Relaxed);
        self.time_zone
    }

    /// Makes a view that is being created keep the time of its creation.
    pub fn note_clock_read(&self) {
        self.literal_clock.iter().for_each(|clock| clock.was_read.store(true, std::sync::atomic::Ordering::Relaxed));
    }
}

impl Default for Environment {
    fn default() -> Self {
        let (user, database, search_path) = (String::new(), String::new(), vec![model::PUBLIC.into()]);
        Self {
            now: 0,
            statement_start: 0,
            time_zone: TimeZone::default(),
            zone_was_used: Arc::default(),
            user,
            session_user: None,
            role: None,
            database,
            backend_pid: 0,
            search_path,
            literal_clock: None,
            decimals: false,
        }
    }
}
