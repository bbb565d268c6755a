//! The connection's clock and time zone.

use std::sync::{Arc, Mutex, atomic::AtomicBool};

use model::{ClusterVersion, SequenceId, Table, enums::EnumId};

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
    /// A query fails where row policies would hide rows from it, as those who make backups want.
    pub refuses_policies: bool,
    pub database: String,
    pub backend_pid: i32,
    /// The schemas in which a name without one is looked for. The first that exists takes new tables.
    pub search_path: Vec<String>,
    /// Within the text of a view, whose literals got their values when it was created.
    pub literal_clock: Option<Arc<LiteralClock>>,
    /// Whether the client wants an answer's numerics in one scale for each column, as Arrow and Parquet have them.
    pub decimals: bool,
    /// For describing a statement whose AS OF has a parameter: the tables have their columns of this time, or else of today.
    pub described_as_of: Option<i64>,
    pub last_values: LastValues,
    pub enums: KnownEnums,
    /// What all nodes can compute. The binder sets it.
    pub cluster_version: ClusterVersion,
}

/// The definitions of the enum types that a statement has come across, which its binder adds.
#[derive(Clone, Debug, Default)]
pub struct KnownEnums(Arc<Mutex<Vec<Arc<Table>>>>);

impl KnownEnums {
    pub fn add(&self, definition: Arc<Table>) {
        self.0.lock().expect("nothing panics under it").push(definition);
    }

    pub fn get(&self, id: EnumId) -> Option<Arc<Table>> {
        self.0.lock().expect("nothing panics under it").iter().find(|known| known.origin == id.origin()).cloned()
    }
}

/// What each sequence last gave a session, for `currval` and `lastval`. The latest comes last.
#[derive(Clone, Debug, Default)]
pub struct LastValues(Arc<Mutex<Vec<(DrawnFrom, i64)>>>);

/// A sequence, and the counter that it had at the time.
type DrawnFrom = (SequenceId, model::CounterId);

impl LastValues {
    /// Beyond this, the session forgets the sequences that it has not used for longest.
    const MOST_SEQUENCES: usize = 256;

    pub fn note(&self, sequence: DrawnFrom, value: i64) {
        let mut all = self.0.lock().expect("nothing panics under it");
        all.retain(|(other, _)| *other != sequence);
        if all.len() == Self::MOST_SEQUENCES {
            all.remove(0);
        }
        all.push((sequence, value));
    }

    /// `setval` does not change which sequence `lastval` means.
    pub fn note_set(&self, sequence: DrawnFrom, value: i64) {
        let last = self.0.lock().expect("nothing panics under it").last().copied();
        self.note(sequence, value);
        last.into_iter().filter(|(other, _)| other.0 != sequence.0).for_each(|(other, value)| self.note(other, value));
    }

    pub fn last_sequence(&self) -> Option<DrawnFrom> {
        self.0.lock().expect("nothing panics under it").last().map(|&(sequence, _)| sequence)
    }

    pub fn of(&self, is_wanted: impl Fn(DrawnFrom) -> bool) -> Option<i64> {
        let all = self.0.lock().expect("nothing panics under it");
        all.iter().rfind(|(own, _)| is_wanted(*own)).map(|&(_, value)| value)
    }
}

/// The time and the zone by which quoted times are read, in place of the connection's.
#[derive(Debug)]
pub struct LiteralClock {
    pub now: i64,
    pub time_zone: TimeZone,
    /// Whether the value of some literal or other constant may have depended on the time or the zone.
    pub was_read: AtomicBool,
    /// The quoted values among those, each with the type that it was read as.
    pub quoted: Mutex<Vec<(String, model::Type)>>,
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
            described_as_of: None,
            statement_start: 0,
            time_zone: TimeZone::default(),
            zone_was_used: Arc::default(),
            user,
            session_user: None,
            role: None,
            refuses_policies: false,
            database,
            backend_pid: 0,
            search_path,
            literal_clock: None,
            decimals: false,
            last_values: LastValues::default(),
            enums: KnownEnums::default(),
            cluster_version: ClusterVersion::NEWEST,
        }
    }
}
