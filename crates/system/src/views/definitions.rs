//! `shardline.definitions`: the statements that make the snapshot's schemas, tables and views, in an order that works.
//! It must have room for all of those. `shardline.objects(first, count)` gives some of its rows, without the statements.

use std::{collections::BTreeSet, iter, sync::Arc};

use catalog::Snapshot;
use model::{Distribution, FullName, RelationKind, Table, Type, Value, View, interrupt, temporary::is_temporary};
use sql::SystemTable;

use super::facts::{table, text};
use crate::user_tables::UserTables;

enum Object {
    Schema(String),
    Table(Arc<Table>),
    View(FullName),
}

pub fn definitions(snapshot: &Snapshot) -> SystemTable {
    let row = |(object, position): (Object, _)| {
        let statement = match &object {
            Object::Schema(name) => sql::schema_definition(name, &UserTables(snapshot)),
            Object::Table(table) => sql::table_definition(table, &UserTables(snapshot)),
            Object::View(name) => sql::view_definition(&*snapshot.view(name)?, &UserTables(snapshot)),
        };
        let [kind, schema, name] = object.names(snapshot);
        Some([Value::Int(position), kind, schema, name, text(statement)])
    };
    let columns = [
        ("position", Type::Integer),
        ("kind", Type::Text),
        ("schema", Type::Text),
        ("name", Type::Text),
        ("statement", Type::Text),
    ];
    let mut all = table(columns, in_order(snapshot).filter_map(row));
    for table in snapshot.tables().inspect(|_| interrupt::poll()).filter(|table| !is_temporary(&table.schema)) {
        for statement in sql::foreign_key_statements(&table, &UserTables(snapshot)) {
            let position = Value::Int(all.rows.len() as i64 + 1);
            all.rows.push(vec![position, text("foreign key"), text(&table.schema), text(&table.name), text(statement)]);
        }
    }
    all
}

/// Positions count from one.
pub fn objects(snapshot: &Snapshot, first: usize, count: usize) -> SystemTable {
    let row = |(object, position): (Object, _)| {
        let [rows, bytes, is_replicated] = match &object {
            Object::Table(table) => [
                Value::Int(snapshot.rows(table.id) as i64),
                Value::Int(snapshot.bytes(table.id) as i64),
                Value::Boolean(table.distribution == Distribution::Replicated),
            ],
            _ => [Value::Null, Value::Null, Value::Null],
        };
        let [kind, schema, name] = object.names(snapshot);
        [Value::Int(position), kind, schema, name, rows, bytes, is_replicated]
    };
    let columns = [
        ("position", Type::Integer),
        ("kind", Type::Text),
        ("schema", Type::Text),
        ("name", Type::Text),
        ("rows", Type::BigInt),
        ("bytes", Type::BigInt),
        ("is_replicated", Type::Boolean),
    ];
    table(columns, in_order(snapshot).skip(first.saturating_sub(1)).take(count).map(row))
}

fn in_order(snapshot: &Snapshot) -> impl Iterator<Item = (Object, i64)> {
    let schemas = snapshot.schemas().filter(|name| !is_temporary(name)).map(Object::Schema);
    let tables = sequences_first(snapshot).map(Object::Table);
    let views = iter::once_with(|| sources_first(snapshot)).flatten().map(Object::View);
    schemas.chain(tables).chain(views).inspect(|_| interrupt::poll()).zip(1..)
}

/// Types come first too. A default draws only from a named sequence, or from a column of a table that is no newer than its own.
fn sequences_first(snapshot: &Snapshot) -> impl Iterator<Item = Arc<Table>> {
    let permanent = || snapshot.tables().filter(|table| !is_temporary(&table.schema));
    let place = |table: Arc<Table>| {
        let is_of_table = |origin: &_| snapshot.table_by_origin(*origin).is_some_and(|it| it.properties.is_of_table());
        let newer = table.properties.drawn_from.values().map(|it| it.origin).filter(|&it| it > table.origin);
        let awaited = newer.filter(is_of_table).max();
        (awaited.unwrap_or(table.origin), awaited.is_some(), table.origin)
    };
    let places =
        iter::once_with(move || BTreeSet::from_iter(permanent().filter(|it| it.properties.is_of_table()).map(place)));
    let tables = places.flatten().filter_map(|(.., origin)| snapshot.table_by_origin(origin));
    permanent().filter(|table| !table.properties.is_of_table()).chain(tables)
}

impl Object {
    /// Its kind, schema and name.
    fn names(&self, snapshot: &Snapshot) -> [Value; 3] {
        let (kind, name) = match self {
            Self::Schema(name) => return [text("schema"), text(name), Value::Null],
            Self::Table(table) => match table.kind() {
                RelationKind::Type => ("type", table.full_name()),
                RelationKind::Sequence => ("sequence", table.full_name()),
                _ => ("table", table.full_name()),
            },
            Self::View(name) if snapshot.table(name).is_some() => ("materialized view", name.clone()),
            Self::View(name) if snapshot.view(name).is_some_and(|it| it.is_function()) => ("function", name.clone()),
            Self::View(name) => ("view", name.clone()),
        };
        [text(kind), text(&name.schema), text(&name.name)]
    }
}

fn sources_first(snapshot: &Snapshot) -> Vec<FullName> {
    let with_views_read = |view: Arc<View>| {
        interrupt::poll();
        (view.name.clone(), view.reference(), view.references())
    };
    let permanent = snapshot.views().filter(|view| !is_temporary(&view.name.schema));
    let (mut ordered, mut waiting): (Vec<_>, Vec<_>) = (Vec::new(), permanent.map(with_views_read).collect());
    while !waiting.is_empty() {
        let unmade: BTreeSet<_> = waiting.iter().map(|(_, own, _)| own.clone()).collect();
        let before = ordered.len();
        ordered.extend(waiting.extract_if(.., |(.., read)| read.is_disjoint(&unmade)));
        // Views that read each other cannot be read at all. They are listed, and fail when they are made.
        if ordered.len() == before {
            ordered.append(&mut waiting);
        }
    }
    ordered.into_iter().map(|(name, ..)| name).collect()
}
