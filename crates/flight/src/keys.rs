//! The answers to Flight SQL's questions about primary and foreign keys.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, RecordBatch, StringArray},
    compute::cast,
    datatypes::{DataType, Field, Schema},
};
use catalog::Snapshot;
use model::{
    KeyKind, Result, Table,
    foreign_keys::{ForeignKey, KeyAction},
};
use session::DATABASE;

/// A table as a request names it. Without a catalog or a schema, any will do.
#[derive(Clone, Copy)]
pub struct Wanted<'a>(pub &'a Option<String>, pub &'a Option<String>, pub &'a str);

impl Wanted<'_> {
    fn is(self, table: &Table) -> bool {
        let Self(catalog, schema, name) = self;
        table.name == name
            && catalog.as_ref().is_none_or(|it| it.is_empty() || it == DATABASE)
            && schema.as_ref().is_none_or(|it| *it == table.schema)
    }
}

pub fn primary(snapshot: &Snapshot, wanted: Wanted) -> Result<RecordBatch> {
    let mut rows = Vec::new();
    for table in snapshot.tables().filter(|table| wanted.is(table)) {
        for (name, key) in table.properties.keys.iter().filter(|(_, key)| key.kind == KeyKind::Primary) {
            let row = |(&at, number): (_, u32)| [place(&table, at), vec![name.clone(), number.to_string()]].concat();
            rows.extend(key.columns.iter().zip(1..).map(row));
        }
    }
    let own = [Field::new("key_name", DataType::Utf8, true), Field::new("key_sequence", DataType::Int32, false)];
    batch([place_fields(""), own.into()].concat(), rows, 0)
}

pub fn foreign(snapshot: &Snapshot, referenced: Option<Wanted>, owner: Option<Wanted>) -> Result<RecordBatch> {
    let mut rows = Vec::new();
    for table in snapshot.tables().filter(|table| owner.is_none_or(|it| it.is(table))) {
        for (name, key) in &table.properties.foreign_keys {
            let other = key.table.map_or_else(|| Some(table.clone()), |origin| snapshot.table_by_origin(origin));
            let has_columns = |other: &Table| key.referenced.iter().all(|at| !other.properties.hidden.contains(at));
            if let Some(other) = other.filter(|other| has_columns(other) && referenced.is_none_or(|it| it.is(other))) {
                memory::check()?;
                rows.extend(references(&table, name, key, &other));
            }
        }
    }
    let mut fields = [place_fields("pk_"), place_fields("fk_")].concat();
    let sorted_by = if owner.is_some() { 0 } else { fields.len() / 2 };
    fields.push(Field::new("key_sequence", DataType::Int32, false));
    fields.extend(["fk_key_name", "pk_key_name"].map(|name| Field::new(name, DataType::Utf8, true)));
    fields.extend(["update_rule", "delete_rule"].map(|name| Field::new(name, DataType::UInt8, false)));
    batch(fields, rows, sorted_by)
}

fn references(table: &Table, name: &str, key: &ForeignKey, other: &Table) -> Vec<Vec<String>> {
    let unique = other.properties.keys.iter().find(|(_, unique)| {
        unique.columns.len() == key.referenced.len() && unique.columns.iter().all(|at| key.referenced.contains(at))
    });
    let rule = |action| match action {
        Some(KeyAction::Cascade) => "0",
        Some(KeyAction::SetNull) => "2",
        None => "3",
        Some(KeyAction::SetDefault) => "4",
    };
    let rest = [name, unique.map_or("", |it| it.0), rule(key.on_update), rule(key.on_delete)].map(String::from);
    let row = |((&own, &theirs), number): (_, u32)| {
        [place(other, theirs), place(table, own), vec![number.to_string()], rest.to_vec()].concat()
    };
    key.columns.iter().zip(&key.referenced).zip(1..).map(row).collect()
}

/// In the order of the table whose place starts at the column `sorted_by`. An empty text is NULL.
fn batch(fields: Vec<Field>, mut rows: Vec<Vec<String>>, sorted_by: usize) -> Result<RecordBatch> {
    rows.sort_by(|a, b| a[sorted_by..][..3].cmp(&b[sorted_by..][..3]));
    let column = |(at, field): (usize, &Field)| {
        let texts = StringArray::from_iter(rows.iter().map(|row| Some(&row[at]).filter(|text| !text.is_empty())));
        Ok(cast(&texts, field.data_type())?)
    };
    let columns = fields.iter().enumerate().map(column).collect::<Result<Vec<ArrayRef>>>()?;
    Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?)
}

fn place(table: &Table, column: usize) -> Vec<String> {
    [DATABASE, &table.schema, &table.name, &table.columns[column].name].map(String::from).into()
}

fn place_fields(prefix: &str) -> Vec<Field> {
    [("catalog", true), ("db_schema", true), ("table", false), ("column", false)]
        .map(|(part, nullable)| Field::new(format!("{prefix}{part}_name"), DataType::Utf8, nullable))
        .into()
}
