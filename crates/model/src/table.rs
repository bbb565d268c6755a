use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{TableId, Type};

/// The schema that every cluster has.
pub const PUBLIC: &str = "public";

/// The schemas in which the cluster describes itself. They are in no catalog, and nothing can be created in them.
pub const SYSTEM_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "shardline"];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Its segments and statistics go by this. A change of its distribution writes them anew, under another id.
    pub id: TableId,
    /// The id that it was created with, by which views know it.
    pub origin: TableId,
    pub schema: String,
    pub name: String,
    /// Columns are only ever added at the end, so an older segment holds the first few.
    pub columns: Vec<TableColumn>,
    pub distribution: Distribution,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableColumn {
    pub name: String,
    pub ty: Type,
    pub not_null: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distribution {
    /// By the key hash of the columns at these positions, in this order.
    Hashed(Vec<usize>),
    /// Every node can read all rows.
    Replicated,
}

/// Of a table or a view. It prints without its schema if that is `public`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FullName {
    pub schema: String,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub name: FullName,
    /// The query as it was written. Its names mean what `sources` says, and not what they would mean now.
    pub sql: String,
    pub columns: Vec<TableColumn>,
    pub sources: Vec<ViewSource>,
    /// There if its text has a literal whose value depends on it, such as `'now'` or a `timestamptz`.
    pub written: Option<ViewClock>,
}

/// When a view was created, and under what time zone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewClock {
    /// Microseconds since 1970, UTC.
    pub now: i64,
    pub time_zone: String,
}

/// A table or a view that a view's text names, as it was when that view was created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSource {
    pub name: FullName,
    /// Whether the text gives the schema.
    pub is_qualified: bool,
    /// The origin of a table of the user's. Anything else cannot be renamed, and goes by `name`.
    pub table: Option<TableId>,
    /// What its columns were called. The view does not see those that were added since.
    pub columns: Vec<String>,
}

impl Table {
    pub fn new(id: TableId, name: FullName, columns: Vec<TableColumn>, distribution: Distribution) -> Self {
        Self { id, origin: id, schema: name.schema, name: name.name, columns, distribution }
    }

    pub fn full_name(&self) -> FullName {
        FullName::new(&self.schema, &self.name)
    }

    pub fn is_called(&self, name: &FullName) -> bool {
        self.name == name.name && self.schema == name.schema
    }

    /// Whether it is called what `earlier` was, and so are the columns that it had then.
    pub fn keeps_names_of(&self, earlier: &Self) -> bool {
        self.is_called(&earlier.full_name()) && self.columns.starts_with(&earlier.columns)
    }
}

impl FullName {
    pub fn new(schema: &str, name: &str) -> Self {
        Self { schema: schema.into(), name: name.into() }
    }

    pub fn public(name: &str) -> Self {
        Self::new(PUBLIC, name)
    }

    pub fn is_system(&self) -> bool {
        SYSTEM_SCHEMAS.contains(&self.schema.as_str())
    }
}

impl fmt::Display for FullName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.schema == PUBLIC { f.write_str(&self.name) } else { write!(f, "{}.{}", self.schema, self.name) }
    }
}
