//! `shardline.objects` lists the snapshot's schemas, tables and views in an order in which they can be made.
//! `shardline.definitions` adds the statements that make them, and so must have room for all of those.

use std::{collections::BTreeSet, sync::Arc};

use catalog::Snapshot;
use model::{FullName, Type, Value, View, interrupt};
use sql::SystemTable;

use super::facts::{table, text};
use crate::user_tables::UserTables;

const COLUMNS: [(&str, Type); 5] = [
    ("position", Type::Integer),
    ("kind", Type::Text),
    ("schema", Type::Text),
    ("name", Type::Text),
    ("statement", Type::Text),
];

pub fn definitions(snapshot: &Snapshot) -> SystemTable {
    table(COLUMNS, rows(snapshot))
}

pub fn objects(snapshot: &Snapshot) -> SystemTable {
    let [columns @ .., _] = COLUMNS;
    table(columns, rows(snapshot).map(|[row @ .., _]| row))
}

fn rows(snapshot: &Snapshot) -> impl Iterator<Item = [Value; 5]> {
    let schemas =
        snapshot.schemas().map(|name| [text("schema"), text(&name), Value::Null, text(sql::schema_definition(&name))]);
    let tables = snapshot
        .tables()
        .map(|table| [text("table"), text(&table.schema), text(&table.name), text(sql::table_definition(&table))]);
    let views = sources_first(snapshot).into_iter().filter_map(|name| snapshot.view(&name)).map(|view| {
        let statement = sql::view_definition(&view, &UserTables(snapshot));
        [text("view"), text(&view.name.schema), text(&view.name.name), text(statement)]
    });
    let rows = schemas.chain(tables).chain(views).zip(1..);
    rows.map(|([kind, schema, name, statement], at)| [Value::Int(at), kind, schema, name, statement])
}

fn sources_first(snapshot: &Snapshot) -> Vec<FullName> {
    let with_views_read = |view: Arc<View>| {
        interrupt::poll();
        let views_read = view.sources.iter().filter(|source| source.table.is_none()).map(|source| source.name.clone());
        (view.name.clone(), Vec::from_iter(views_read))
    };
    let (mut ordered, mut waiting): (Vec<_>, Vec<_>) = (Vec::new(), snapshot.views().map(with_views_read).collect());
    while !waiting.is_empty() {
        let names: BTreeSet<_> = waiting.iter().map(|(name, _)| name.clone()).collect();
        let before = ordered.len();
        ordered.extend(waiting.extract_if(.., |(_, read)| !read.iter().any(|name| names.contains(name))));
        // Views that read each other cannot be read at all. They are listed, and fail when they are made.
        if ordered.len() == before {
            ordered.append(&mut waiting);
        }
    }
    ordered.into_iter().map(|(name, _)| name).collect()
}
