//! Tables and views, written back as the statements that make them.

use expression::{ColumnWriter, TimeZone};
use itertools::Itertools;
use model::{
    Distribution, Error, FullName, PUBLIC, Result, SqlState, Table, TableColumn, Type, Value, View, ViewClock,
    ViewSource,
};

use crate::{
    Schema, Statement,
    limits::{MAX_PIECE_BYTES, MAX_TEXT_BYTES},
    parse::MAX_NAME_BYTES,
};

pub fn schema_definition(name: &str) -> String {
    format!("CREATE SCHEMA IF NOT EXISTS {}", quote(name))
}

pub fn table_definition(table: &Table) -> String {
    create_table(&quote_full_name(&table.full_name()), &table.columns, &distribution_text(table))
}

pub fn view_definition(view: &View, schema: &dyn Schema) -> String {
    let names = |columns: &[TableColumn]| columns.iter().map(|column| column.name.clone()).collect();
    create_view(view, |source| match source.table {
        Some(origin) => schema.table_by_origin(origin).map(|table| (table.full_name(), names(&table.columns))),
        None => {
            let columns = schema.view(&source.name).map_or_else(|| source.columns.clone(), |view| names(&view.columns));
            Some((source.name.clone(), columns))
        }
    })
}

/// Refuses to make a table or view that a backup could not bring back, on a node whose statements may take `most_bytes`.
/// A view's statement grows when the view or its sources are altered, so it counts as the longest that it can become.
pub fn check_restorable(statement: &Statement, most_bytes: usize) -> Result<()> {
    let (text, longest_bytes) = match statement {
        Statement::Explain { statement, .. } => return check_restorable(statement, most_bytes),
        Statement::CreateTable { name, columns, distribution, .. } => {
            let table = Table::new(Default::default(), name.clone(), columns.clone(), distribution.clone());
            (table_definition(&table), MAX_PIECE_BYTES)
        }
        Statement::AlterTable(Some(alteration)) => (table_definition(&alteration.new), MAX_PIECE_BYTES),
        Statement::CreateView { view, .. } => {
            let word = "\"".repeat(MAX_NAME_BYTES);
            let name = FullName::new(&word, &word);
            let renamed = View { name: name.clone(), ..View::clone(view) };
            (create_view(&renamed, |_| Some((name.clone(), Vec::new()))), MAX_TEXT_BYTES)
        }
        _ => return Ok(()),
    };
    if text.len() > longest_bytes.min(expression::value_limit_bytes()) || crate::memory_needed(&text) > most_bytes {
        return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, "the definition is too long for a backup to restore")
            .with_hint("Use fewer or shorter names, or give the nodes more memory."));
    }
    Ok(())
}

/// `name` and `distribution` are SQL already.
pub fn create_table(name: &str, columns: &[TableColumn], distribution: &str) -> String {
    let column = |column: &TableColumn| {
        let not_null = if column.not_null { " NOT NULL" } else { "" };
        format!("\n    {} {}{not_null}", quote(&column.name), declaration(column.ty))
    };
    format!("CREATE TABLE {name} ({}\n) DISTRIBUTED {distribution}", columns.iter().map(column).join(","))
}

/// What follows DISTRIBUTED.
pub fn distribution_text(table: &Table) -> String {
    match &table.distribution {
        Distribution::Hashed(key) => {
            format!("BY ({})", key.iter().map(|&at| quote(&table.columns[at].name)).join(", "))
        }
        Distribution::Replicated => "REPLICATED".into(),
    }
}

/// To be run with `public` as the search path. `now` gives a source's present name and columns. Where those are no
/// longer what the view's text says, SOURCES tells the difference.
pub fn create_view(view: &View, now: impl Fn(&ViewSource) -> Option<(FullName, Vec<String>)>) -> String {
    let listed = |source: &ViewSource| {
        let (name, columns) = now(source)?;
        let is_found = source.is_qualified || name.schema == PUBLIC;
        let written = match source.is_qualified {
            true => quote_full_name(&source.name),
            false => format!("{} IN {}", quote(&source.name.name), quote(&source.name.schema)),
        };
        let known = source.columns.iter().map(|column| quote(column)).join(", ");
        let is_plain = is_found && name == source.name && columns == source.columns;
        (!is_plain).then(|| format!("{written} ({known}) AS {}", quote_full_name(&name)))
    };
    let sources = match view.sources.iter().filter_map(listed).join(", ") {
        sources if sources.is_empty() => sources,
        sources => format!(" SOURCES ({sources})"),
    };
    let written = view.written.as_ref().map(written_at).unwrap_or_default();
    format!("CREATE VIEW {}{sources}{written} AS {}", quote_full_name(&view.name), view.sql)
}

fn written_at(ViewClock { now, time_zone }: &ViewClock) -> String {
    let (column, mut instant) = (Value::to_array(Type::TimestampTz, [&Value::Int(*now)]), Vec::new());
    ColumnWriter::new(&column, Type::TimestampTz, TimeZone::default()).write_text(0, &mut instant);
    format!(" WRITTEN AT '{}' IN '{time_zone}'", String::from_utf8_lossy(&instant))
}

/// The type with its length, or its precision and scale.
pub fn declaration(ty: Type) -> String {
    match ty.modifier_text() {
        modifier if modifier.is_empty() => expression::oids::without_modifier(ty).to_string(),
        modifier => format!("{}{modifier}", expression::oids::type_name(ty)),
    }
}

pub fn quote_full_name(name: &FullName) -> String {
    format!("{}.{}", quote(&name.schema), quote(&name.name))
}

/// Always in quotes: a backup must still be read when more words have become keywords.
pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
