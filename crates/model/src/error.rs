use std::{fmt, io, ops::Deref};

use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};

use crate::NodeId;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A message may quote a value of any length, and is copied into reports, logs and the history.
const MOST_MESSAGE_BYTES: usize = 4 << 10;

/// An error as a PostgreSQL client expects it. It travels between nodes unchanged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Error(Box<Fields>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fields {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// Where it happened, such as the line and column of a COPY.
    pub context: Option<String>,
    /// The node whose failure caused this. Another attempt that avoids it may succeed.
    pub culprit: Option<NodeId>,
    /// The culprit's replica of a shard is at fault, and not what the statement asked of the node.
    pub is_bad_replica: bool,
    /// It has waited in vain for as long as a statement may, so there is no time for another attempt.
    pub is_overdue: bool,
}

impl Error {
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        let mut message = message.into();
        if message.len() > MOST_MESSAGE_BYTES {
            message = format!("{}...", &message[..message.floor_char_boundary(MOST_MESSAGE_BYTES)]);
        }
        Self(Box::new(Fields {
            state,
            message,
            detail: None,
            hint: None,
            context: None,
            culprit: None,
            is_bad_replica: false,
            is_overdue: false,
        }))
    }

    /// A broken invariant: our bug, never the user's.
    pub fn internal(message: impl fmt::Display) -> Self {
        Self::new(SqlState::INTERNAL_ERROR, message.to_string())
    }

    pub fn unsupported(what: impl fmt::Display) -> Self {
        Self::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{what} is not supported"))
    }

    pub fn unreachable(node: NodeId, why: impl fmt::Display) -> Self {
        Self::new(SqlState::NODE_UNAVAILABLE, format!("node {node} is unreachable: {why}")).blaming(node)
    }

    /// Whether it was made by `unreachable`. Otherwise its culprit was reached, and has failed at its work.
    pub fn is_unreachable(&self) -> bool {
        self.culprit.is_some_and(|node| self.message.starts_with(&Self::unreachable(node, "").message))
    }

    /// Whether a node could not use its files, for a reason that another node need not share.
    pub fn is_local_to_files(&self) -> bool {
        matches!(self.state, SqlState::DISK_FULL | SqlState::INSUFFICIENT_RESOURCES | SqlState::IO_ERROR)
    }

    pub fn with_detail(mut self, detail: impl Into<String>) -> Self {
        self.0.detail = Some(detail.into());
        self
    }

    pub fn with_hint(mut self, hint: impl Into<String>) -> Self {
        self.0.hint = Some(hint.into());
        self
    }

    pub fn with_context(mut self, context: impl Into<String>) -> Self {
        self.0.context = Some(context.into());
        self
    }

    pub fn overdue(mut self) -> Self {
        self.0.is_overdue = true;
        self
    }

    pub fn blaming(mut self, node: NodeId) -> Self {
        self.0.culprit = Some(node);
        self
    }

    pub fn blaming_replica_on(mut self, node: NodeId) -> Self {
        self.0.is_bad_replica = true;
        self.blaming(node)
    }
}

impl Deref for Error {
    type Target = Fields;

    fn deref(&self) -> &Fields {
        &self.0
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.message, self.state.as_str())
    }
}

impl std::error::Error for Error {}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        const ENFILE: i32 = 23;
        const EMFILE: i32 = 24;
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                Self::new(SqlState::DISK_FULL, error.to_string()).with_hint("Free some disk space, or add nodes.")
            }
            _ if matches!(error.raw_os_error(), Some(ENFILE | EMFILE)) => {
                Self::new(SqlState::INSUFFICIENT_RESOURCES, error.to_string())
                    .with_hint("Raise the limit on open files.")
            }
            _ => Self::new(SqlState::IO_ERROR, error.to_string()),
        }
    }
}

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Self {
        match error {
            ArrowError::IoError(_, error) => error.into(),
            ArrowError::ExternalError(error) => error.downcast().map_or_else(Self::internal, |ours| *ours),
            other => Self::internal(other),
        }
    }
}

/// PostgreSQL's five-character error code.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlState([u8; 5]);

impl SqlState {
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or("XX000")
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

macro_rules! states {
    ($($(#[$doc:meta])* $name:ident = $code:literal,)*) => {
        impl SqlState {
            $($(#[$doc])* pub const $name: Self = Self(*$code);)*
        }
    };
}

states! {
    CONNECTION_FAILURE = b"08006",
    PROTOCOL_VIOLATION = b"08P01",
    FEATURE_NOT_SUPPORTED = b"0A000",
    INVALID_GRANT_OPERATION = b"0LP01",
    CARDINALITY_VIOLATION = b"21000",
    STRING_TOO_LONG = b"22001",
    NUMERIC_OUT_OF_RANGE = b"22003",
    NULL_VALUE_NOT_ALLOWED = b"22004",
    INVALID_DATETIME_FORMAT = b"22007",
    DATETIME_OVERFLOW = b"22008",
    SEQUENCE_LIMIT_EXCEEDED = b"2200H",
    SUBSTRING_ERROR = b"22011",
    DIVISION_BY_ZERO = b"22012",
    INVALID_FRAME_OFFSET = b"22013",
    INVALID_NTILE = b"22014",
    INVALID_NTH_VALUE = b"22016",
    INVALID_REGULAR_EXPRESSION = b"2201B",
    INVALID_LOGARITHM = b"2201E",
    INVALID_POWER = b"2201F",
    INVALID_WIDTH_BUCKET = b"2201G",
    INVALID_LIMIT = b"2201W",
    INVALID_OFFSET = b"2201X",
    INVALID_ENCODING = b"22021",
    INVALID_PARAMETER_VALUE = b"22023",
    INVALID_ESCAPE = b"22025",
    SUBSCRIPT_ERROR = b"2202E",
    INVALID_SAMPLE_SEED = b"2202G",
    INVALID_SAMPLE_SIZE = b"2202H",
    INVALID_TEXT = b"22P02",
    INVALID_BINARY = b"22P03",
    BAD_COPY_FORMAT = b"22P04",
    UNTRANSLATABLE_CHARACTER = b"22P05",
    /// A condition has failed for a row that may be no part of the query. The coordinator plans again, so no client sees this.
    FAILED_EARLY = b"22S01",
    NOT_NULL_VIOLATION = b"23502",
    UNIQUE_VIOLATION = b"23505",
    CHECK_VIOLATION = b"23514",
    READ_ONLY_TRANSACTION = b"25006",
    ACTIVE_TRANSACTION = b"25001",
    NO_ACTIVE_TRANSACTION = b"25P01",
    IN_FAILED_TRANSACTION = b"25P02",
    IDLE_IN_TRANSACTION_TIMEOUT = b"25P03",
    UNDEFINED_PREPARED_STATEMENT = b"26000",
    INVALID_AUTHORIZATION = b"28000",
    INVALID_PASSWORD = b"28P01",
    DEPENDENT_OBJECTS_STILL_EXIST = b"2BP01",
    UNDEFINED_CURSOR = b"34000",
    UNDEFINED_SAVEPOINT = b"3B001",
    INVALID_CATALOG_NAME = b"3D000",
    INVALID_SCHEMA_NAME = b"3F000",
    /// The write did not happen, and may be tried again.
    SERIALIZATION_FAILURE = b"40001",
    /// Too few current replicas hold a segment. The writer tops them up and commits again.
    STALE_HOLDERS = b"40S01",
    /// Others have deleted rows near the writer's. It compares their vectors with its own, and commits again.
    UNCHECKED_DELETIONS = b"40S02",
    /// The catalog takes no more inlined rows for now. The writer puts them in files, and commits again.
    TOO_MUCH_INLINED = b"40S03",
    /// Others may have added one of the writer's keys. It compares their rows with its own, and commits again.
    UNCHECKED_KEYS = b"40S04",
    /// It is another writer's turn to add keys to the table. This one waits a little, and commits again.
    NOT_ITS_TURN = b"40S05",
    /// This process ends, and the next one belongs to a catalog that an operator has recovered.
    CATALOG_RECOVERED = b"57S01",
    /// The write may have happened.
    COMPLETION_UNKNOWN = b"40003",
    INSUFFICIENT_PRIVILEGE = b"42501",
    SYNTAX_ERROR = b"42601",
    INVALID_NAME = b"42602",
    NAME_TOO_LONG = b"42622",
    DUPLICATE_COLUMN = b"42701",
    AMBIGUOUS_COLUMN = b"42702",
    UNDEFINED_COLUMN = b"42703",
    UNDEFINED_OBJECT = b"42704",
    DUPLICATE_OBJECT = b"42710",
    DUPLICATE_ALIAS = b"42712",
    DUPLICATE_FUNCTION = b"42723",
    AMBIGUOUS_FUNCTION = b"42725",
    INVALID_FUNCTION_DEFINITION = b"42P13",
    GROUPING_ERROR = b"42803",
    DATATYPE_MISMATCH = b"42804",
    WRONG_OBJECT_TYPE = b"42809",
    CANNOT_COERCE = b"42846",
    UNDEFINED_FUNCTION = b"42883",
    GENERATED_ALWAYS = b"428C9",
    RESERVED_NAME = b"42939",
    UNDEFINED_TABLE = b"42P01",
    UNDEFINED_PARAMETER = b"42P02",
    DUPLICATE_CURSOR = b"42P03",
    DUPLICATE_PREPARED_STATEMENT = b"42P05",
    DUPLICATE_SCHEMA = b"42P06",
    DUPLICATE_TABLE = b"42P07",
    AMBIGUOUS_ALIAS = b"42P09",
    INVALID_COLUMN_REFERENCE = b"42P10",
    INVALID_FOREIGN_KEY = b"42830",
    INVALID_TABLE_DEFINITION = b"42P16",
    INVALID_OBJECT_DEFINITION = b"42P17",
    INDETERMINATE_DATATYPE = b"42P18",
    INVALID_RECURSION = b"42P19",
    WINDOWING_ERROR = b"42P20",
    COLLATION_MISMATCH = b"42P21",
    INSUFFICIENT_RESOURCES = b"53000",
    DISK_FULL = b"53100",
    OUT_OF_MEMORY = b"53200",
    TOO_MANY_CONNECTIONS = b"53300",
    PROGRAM_LIMIT_EXCEEDED = b"54000",
    /// A query was planned for few rows, and has met many. Its coordinator plans it again, so no client sees this.
    TOO_MUCH_TO_FETCH = b"54S01",
    /// The culprit is far slower than the other nodes. The coordinator starts again without it, so no client sees this.
    STRAGGLER = b"57S01",
    STATEMENT_TOO_COMPLEX = b"54001",
    TOO_MANY_COLUMNS = b"54011",
    TOO_MANY_ARGUMENTS = b"54023",
    NOT_IN_PREREQUISITE_STATE = b"55000",
    OBJECT_IN_USE = b"55006",
    QUERY_CANCELED = b"57014",
    ADMIN_SHUTDOWN = b"57P01",
    /// A node, a shard or the catalog cannot be reached just now.
    NODE_UNAVAILABLE = b"58000",
    IO_ERROR = b"58030",
    UNDEFINED_FILE = b"58P01",
    DUPLICATE_FILE = b"58P02",
    /// A file outside the cluster cannot be read or written. Unlike with `IO_ERROR`, no node is at fault.
    FILE_UNAVAILABLE = b"58S01",
    SNAPSHOT_TOO_OLD = b"72000",
    INTERNAL_ERROR = b"XX000",
    DATA_CORRUPTED = b"XX001",
}
