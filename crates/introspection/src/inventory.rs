use std::collections::BTreeMap;

use model::{Distribution, Properties, Right, TableColumn, TableId};
use serde::{Deserialize, Serialize};

/// All that the clerk is told of a snapshot and a session.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    pub user: String,
    pub database: String,
    /// Microseconds since 1970, UTC.
    pub now: i64,
    pub statement_start: i64,
    pub time_zone: String,
    pub backend_pid: i32,
    pub settings: Vec<(String, String)>,
    /// Each with whether it outlives its transaction.
    pub cursors: Vec<(String, bool)>,
    /// Only schemas that exist.
    pub search_path: Vec<String>,
    pub schemas: Vec<String>,
    pub schema_comments: BTreeMap<String, String>,
    pub roles: Vec<Role>,
    pub relations: Vec<Relation>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Role {
    pub name: String,
    pub right: Right,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Relation {
    pub schema: String,
    pub name: String,
    pub columns: Vec<TableColumn>,
    pub properties: Properties,
    pub kind: Kind,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Kind {
    /// `bytes` are those of one replica.
    Table { id: TableId, distribution: Distribution, rows: u64, bytes: u64 },
    View {
        text: String,
        /// The schema and the name of each table and view that it reads.
        reads: Vec<[String; 2]>,
    },
}
