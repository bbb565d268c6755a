//! The stored forms of `Table` and `View`, which were frozen before either had properties.
//!
//! The last field of each was an enum, and has gained a variant that carries them. A definition without properties has
//! the bytes that it always had.

use serde::{Deserialize, Serialize};

use crate::{Distribution, FullName, Properties, Table, TableColumn, TableId, View, ViewClock, ViewSource};

#[derive(Serialize, Deserialize)]
pub struct StoredTable {
    id: TableId,
    origin: TableId,
    schema: String,
    name: String,
    columns: Vec<TableColumn>,
    rest: TableRest,
}

#[derive(Serialize, Deserialize)]
enum TableRest {
    Hashed(Vec<usize>),
    Replicated,
    With(Distribution, Box<Properties>),
}

#[derive(Serialize, Deserialize)]
pub struct StoredView {
    name: FullName,
    sql: String,
    columns: Vec<TableColumn>,
    sources: Vec<ViewSource>,
    rest: ViewRest,
}

/// The first two variants were an `Option`.
#[derive(Serialize, Deserialize)]
enum ViewRest {
    Timeless,
    Written(ViewClock),
    With(Option<ViewClock>, Box<Properties>),
    Identified(TableId, Option<ViewClock>, Box<Properties>),
}

impl From<Table> for StoredTable {
    fn from(Table { id, origin, schema, name, columns, distribution, properties }: Table) -> Self {
        let rest = match distribution {
            _ if !properties.is_empty() => TableRest::With(distribution, Box::new(properties)),
            Distribution::Hashed(key) => TableRest::Hashed(key),
            Distribution::Replicated => TableRest::Replicated,
        };
        Self { id, origin, schema, name, columns, rest }
    }
}

impl From<StoredTable> for Table {
    fn from(StoredTable { id, origin, schema, name, columns, rest }: StoredTable) -> Self {
        let (distribution, properties) = match rest {
            TableRest::Hashed(key) => (Distribution::Hashed(key), Properties::default()),
            TableRest::Replicated => (Distribution::Replicated, Properties::default()),
            TableRest::With(distribution, properties) => (distribution, *properties),
        };
        Self { id, origin, schema, name, columns, distribution, properties }
    }
}

impl From<View> for StoredView {
    fn from(View { id, name, sql, columns, sources, written, properties }: View) -> Self {
        let rest = match written {
            _ if let Some(id) = id => ViewRest::Identified(id, written, Box::new(properties)),
            _ if !properties.is_empty() => ViewRest::With(written, Box::new(properties)),
            None => ViewRest::Timeless,
            Some(clock) => ViewRest::Written(clock),
        };
        Self { name, sql, columns, sources, rest }
    }
}

impl From<StoredView> for View {
    fn from(StoredView { name, sql, columns, sources, rest }: StoredView) -> Self {
        let (id, written, properties) = match rest {
            ViewRest::Timeless => (None, None, Properties::default()),
            ViewRest::Written(clock) => (None, Some(clock), Properties::default()),
            ViewRest::With(written, properties) => (None, written, *properties),
            ViewRest::Identified(id, written, properties) => (Some(id), written, *properties),
        };
        Self { id, name, sql, columns, sources, written, properties }
    }
}
