//! `shardline.definitions`: the statements that make the snapshot's schemas, tables and views, in an order that works.

use std::{collections::BTreeSet, sync::Arc};

use catalog::Snapshot;
use model::{FullName, TableColumn, Type, Value, View, ViewSource, interrupt};
use sql::{SystemTable, quote, quote_full_name};

use super::facts::{table, text};

pub fn definitions(snapshot: &Snapshot) -> SystemTable {
    let schemas = snapshot.schemas().map(|name| {
        [text("schema"), text(&name), Value::Null, text(format!("CREATE SCHEMA IF NOT EXISTS {}", quote(&name)))]
    });
    let tables = snapshot.tables().map(|table| {
        let (name, distribution) = (quote_full_name(&table.full_name()), sql::distribution_text(&table));
        let statement = sql::create_table(&name, &table.columns, &distribution);
        [text("table"), text(&table.schema), text(&table.name), text(statement)]
    });
    let views = sources_first(snapshot).into_iter().filter_map(|name| snapshot.view(&name)).map(|view| {
        let statement = sql::create_view(&view, |source| present(snapshot, source));
        [text("view"), text(&view.name.schema), text(&view.name.name), text(statement)]
    });
    let rows = schemas.chain(tables).chain(views).zip(1..);
    let columns = [
        ("position", Type::Integer),
        ("kind", Type::Text),
        ("schema", Type::Text),
        ("name", Type::Text),
        ("statement", Type::Text),
    ];
    table(columns, rows.map(|([kind, schema, name, statement], at)| [Value::Int(at), kind, schema, name, statement]))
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

fn present(snapshot: &Snapshot, source: &ViewSource) -> Option<(FullName, Vec<String>)> {
    let names = |columns: &[TableColumn]| columns.iter().map(|column| column.name.clone()).collect();
    let Some(origin) = source.table else {
        let columns = snapshot.view(&source.name).map_or_else(|| source.columns.clone(), |view| names(&view.columns));
        return Some((source.name.clone(), columns));
    };
    snapshot.table_by_origin(origin).map(|table| (table.full_name(), names(&table.columns)))
}
