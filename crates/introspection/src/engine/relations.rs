//! The relations of `pg_catalog` and `information_schema`.
//!
//! The library has its own `pg_class` and `pg_attribute`, but they know no sizes or type modifiers, and number tables
//! in the order in which one process meets them. So we fill in what describes our cluster, with PostgreSQL 15's columns.

use std::{collections::BTreeSet, sync::Arc};

use datafusion::{
    arrow::{
        array::{ArrayRef, ListArray, RecordBatch, new_empty_array},
        datatypes::{DataType, Int16Type},
    },
    common::ScalarValue,
    error::Result,
};
use datafusion_pg_catalog::pg_catalog::PG_CATALOG_TABLES;
use expression::oids;
use model::{Generated, Right, TableColumn};

use super::{
    directory::{DATABASE_OID, Directory, OWNER, hashed_oid},
    library::Library,
    properties, types,
};
use crate::{Kind, Relation};

/// Each is `CREATE VIEW schema.name AS query;`.
const VIEWS: &str = include_str!("views.sql");

type Fill = fn(&Directory) -> Result<RecordBatch>;

const FILLED: [(&str, Fill); 13] = [
    ("pg_attrdef", properties::pg_attrdef),
    ("pg_attribute", pg_attribute),
    ("pg_class", pg_class),
    ("pg_constraint", properties::pg_constraint),
    ("pg_cursors", pg_cursors),
    ("pg_database", pg_database),
    ("pg_depend", pg_depend),
    ("pg_description", properties::pg_description),
    ("pg_indexes", properties::pg_indexes),
    ("pg_namespace", pg_namespace),
    ("pg_rewrite", pg_rewrite),
    ("pg_roles", pg_roles),
    ("pg_settings", pg_settings),
];

const PAGE_BYTES: u64 = 8192;
const DEFAULT_COLLATION: i32 = 100;
const DEFAULT_TABLESPACE: i32 = 1663;
const UTF8: i32 = 6;

pub enum Definition {
    Rows(RecordBatch),
    View(&'static str),
}

pub fn find(name: &[String], library: &Library, directory: &Directory) -> Result<Option<Definition>> {
    let (schema, name) = schema_and_name(name);
    Ok(match (view(schema, name), FILLED.iter().find(|(filled, _)| *filled == name)) {
        (Some(text), _) => Some(Definition::View(text)),
        _ if schema != "pg_catalog" => None,
        (_, Some((_, fill))) => Some(Definition::Rows(fill(directory)?)),
        _ => library.tables.get(name).cloned().map(Definition::Rows),
    })
}

/// Those of `pg_catalog` that are no views.
pub fn catalog_relations() -> impl Iterator<Item = &'static str> {
    PG_CATALOG_TABLES.iter().copied().chain(FILLED.map(|(name, _)| name))
}

/// With their schema, unless that is `pg_catalog`.
pub fn catalog_views() -> impl Iterator<Item = &'static str> {
    let names = VIEWS.split("CREATE VIEW ").skip(1).filter_map(|rest| rest.split(' ').next());
    names.map(|name| name.trim_start_matches("pg_catalog."))
}

pub fn is_catalog_relation(name: &[String]) -> bool {
    match name {
        [name] => catalog_relations().any(|known| known == name) || view("pg_catalog", name).is_some(),
        _ => matches!(schema_and_name(name).0, "pg_catalog" | "information_schema"),
    }
}

pub fn is_provided(name: &[String]) -> bool {
    let (schema, name) = schema_and_name(name);
    schema == "pg_catalog" && catalog_relations().any(|known| known == name) || view(schema, name).is_some()
}

pub fn is_empty(name: &[String], library: &Library, directory: &Directory) -> bool {
    let (schema, name) = schema_and_name(name);
    schema == "pg_catalog"
        && library.tables.get(name).is_some_and(|rows| rows.num_rows() == 0)
        && (FILLED.iter().all(|(filled, _)| *filled != name) || properties::has_no_rows(name, directory))
        && view(schema, name).is_none()
}

fn schema_and_name(name: &[String]) -> (&str, &str) {
    match name {
        [.., schema, name] => (schema, name),
        _ => ("pg_catalog", name.first().map_or("", String::as_str)),
    }
}

fn view(schema: &str, name: &str) -> Option<&'static str> {
    VIEWS.split_once(&format!("CREATE VIEW {schema}.{name} AS"))?.1.split(';').next()
}

fn pg_namespace(directory: &Directory) -> Result<RecordBatch> {
    Columns::of(&directory.schemas)
        .each("oid", |(oid, _)| **oid)
        .each("nspname", |(_, name)| name.as_str())
        .all("nspowner", OWNER.0)
        .all("nspacl", no_list())
        .finish()
}

fn pg_class(directory: &Directory) -> Result<RecordBatch> {
    let size = |relation: &Relation| match relation.kind {
        Kind::Table { rows, bytes, .. } => (rows as f32, i32::try_from(bytes.div_ceil(PAGE_BYTES)).unwrap_or(i32::MAX)),
        Kind::View { .. } => (-1.0, 0),
    };
    let is_view = |relation: &Relation| matches!(relation.kind, Kind::View { .. });
    let schemas: std::collections::HashMap<_, _> = directory.schemas.iter().map(|(oid, name)| (name, *oid)).collect();
    Columns::of(&directory.relations)
        .each("oid", |(oid, _)| **oid)
        .each("relname", |(_, relation)| relation.name.as_str())
        .each("relnamespace", |(_, relation)| schemas.get(&relation.schema).copied())
        .all("reltype reloftype", 0)
        .all("relowner", OWNER.0)
        .all("relam relfilenode reltablespace", 0)
        .each("relpages", |(_, relation)| size(relation).1)
        .each("reltuples", |(_, relation)| size(relation).0)
        .all("relallvisible reltoastrelid", 0)
        .all("relhasindex relisshared", false)
        .each("relpersistence", |(_, it)| if model::temporary::is_temporary(&it.schema) { "t" } else { "p" })
        .each("relkind", |(_, relation)| if is_view(relation) { "v" } else { "r" })
        .each("relnatts", |(_, relation)| relation.columns.len() as i16)
        .each("relchecks", |(_, relation)| relation.properties.checks.len() as i16)
        .all("relhasrules relhastriggers relhassubclass relrowsecurity relforcerowsecurity", false)
        .all("relispopulated", true)
        .each("relreplident", |(_, relation)| if is_view(relation) { "n" } else { "d" })
        .all("relispartition", false)
        .all("relrewrite relfrozenxid relminmxid", 0)
        .all("relacl reloptions", no_list())
        .all("relpartbound", NO_TEXT)
        .finish()
}

/// What PostgreSQL lists for each table, numbered from -1 down: a name, and the OID, length and alignment of its type.
/// No query can read these columns here.
const SYSTEM_COLUMNS: [(&str, i32, i16, &str); 6] = [
    ("ctid", 27, 6, "s"),
    ("xmin", 28, 4, "i"),
    ("cmin", 29, 4, "i"),
    ("xmax", 28, 4, "i"),
    ("cmax", 29, 4, "i"),
    ("tableoid", 26, 4, "i"),
];

fn pg_attribute(directory: &Directory) -> Result<RecordBatch> {
    let columns = directory.relations.iter().flat_map(|(&oid, relation)| {
        let system = SYSTEM_COLUMNS.iter().filter(|_| matches!(relation.kind, Kind::Table { .. }));
        let system = system.zip(1_i16..).map(move |(_, number)| (oid, -number, None));
        system.chain(relation.columns.iter().zip(1_i16..).map(move |(column, number)| (oid, number, Some(column))))
    });
    type Row<'a> = (i32, i16, Option<&'a TableColumn>);
    fn storage<'a>(&(_, number, column): &Row<'a>) -> (&'a str, i32, i16, &'static str) {
        match column {
            Some(it) => (&it.name, oids::oid(it.ty) as i32, oids::length(it.ty), types::alignment(it.ty)),
            None => SYSTEM_COLUMNS[(-number - 1) as usize],
        }
    }
    let is_text = |column: &TableColumn| column.ty.is_string();
    let own =
        |&(oid, number, _): &Row| Some((&directory.relations[&oid].properties, usize::try_from(number - 1).ok()?));
    let is_hidden = |row: &Row| own(row).is_some_and(|(properties, at)| properties.hidden.contains(&at));
    let identity =
        |row: &Row| match own(row).and_then(|(properties, at)| Some(properties.sequences.get(&at)?.generated)) {
            Some(Generated::Always) => "a",
            Some(Generated::ByDefault) => "d",
            Some(Generated::Serial) | None => "",
        };
    Columns::of(columns)
        .each("attrelid", |(oid, ..)| *oid)
        .each("attname", |row| storage(row).0)
        .each("atttypid", |row| if is_hidden(row) { 0 } else { storage(row).1 })
        .each("attstattarget", |(.., column)| column.map_or(0, |_| -1))
        .each("attlen", |row| storage(row).2)
        .each("attnum", |(_, number, _)| *number)
        .all("attndims", 0)
        .all("attcacheoff", -1)
        .each("atttypmod", |(.., column)| column.map_or(-1, |column| oids::modifier(column.ty)))
        .each("attbyval", |row| matches!(storage(row).2, 1 | 2 | 4 | 8))
        .each("attalign", |row| storage(row).3)
        .each("attstorage", |row| if storage(row).2 < 0 { "x" } else { "p" })
        .all("attcompression", "")
        .each("attnotnull", |(.., column)| column.is_none_or(|column| column.not_null))
        .each("atthasdef", |row| own(row).is_some_and(|(it, at)| it.fills(at)) && identity(row).is_empty())
        .all("atthasmissing", false)
        .each("attidentity", identity)
        .all("attgenerated", "")
        .each("attisdropped", is_hidden)
        .all("attislocal", true)
        .all("attinhcount", 0)
        .each("attcollation", |(.., column)| if column.is_some_and(is_text) { DEFAULT_COLLATION } else { 0 })
        .all("attacl attoptions attfdwoptions attmissingval", no_list())
        .finish()
}

/// To PostgreSQL a view is a rule, which here has the OID of its view.
fn pg_rewrite(directory: &Directory) -> Result<RecordBatch> {
    Columns::of(directory.relations.iter().filter(|(_, relation)| matches!(relation.kind, Kind::View { .. })))
        .each("oid", |(oid, _)| **oid)
        .all("rulename", "_RETURN")
        .each("ev_class", |(oid, _)| **oid)
        .all("ev_type", "1")
        .all("ev_enabled", "O")
        .all("is_instead", true)
        .all("ev_qual ev_action", NO_TEXT)
        .finish()
}

/// A view's rule is part of the view, and depends on what it reads. Tools learn from this what a CASCADE drops.
fn pg_depend(directory: &Directory) -> Result<RecordBatch> {
    let mut rows = BTreeSet::new();
    for (&view, relation) in &directory.relations {
        if let Kind::View { reads, .. } = &relation.kind {
            rows.insert((view, view, "i"));
            rows.extend(reads.iter().filter_map(|name| directory.relation_oid(name)).map(|read| (view, read, "n")));
        }
    }
    Columns::of(rows)
        .all("classid", hashed_oid("pg_rewrite"))
        .each("objid", |(view, ..)| *view)
        .all("objsubid", 0)
        .all("refclassid", hashed_oid("pg_class"))
        .each("refobjid", |(_, read, _)| *read)
        .all("refobjsubid", 0)
        .each("deptype", |(.., kind)| *kind)
        .finish()
}

/// A cluster is one database, under whatever name the client asked for.
fn pg_database(directory: &Directory) -> Result<RecordBatch> {
    Columns::of([()])
        .all("oid", DATABASE_OID)
        .all("datname", directory.database.as_str())
        .all("datdba", OWNER.0)
        .all("encoding", UTF8)
        .all("datlocprovider", "c")
        .all("datistemplate", false)
        .all("datallowconn", true)
        .all("datconnlimit", -1)
        .all("datfrozenxid datminmxid", 0)
        .all("dattablespace", DEFAULT_TABLESPACE)
        .all("datcollate", "C")
        .all("datctype", "C.UTF-8")
        .all("daticulocale datcollversion", NO_TEXT)
        .all("datacl", no_list())
        .finish()
}

fn pg_roles(directory: &Directory) -> Result<RecordBatch> {
    let users = directory.roles.iter().map(|(oid, role)| (*oid, role.name.as_str(), role.right == Right::Admin));
    Columns::of(users.chain([(OWNER.0, OWNER.1, false)]))
        .each("rolname", |(_, name, _)| *name)
        .each("rolsuper", |(.., is_admin)| *is_admin)
        .all("rolinherit", true)
        .each("rolcreaterole", |(.., is_admin)| *is_admin)
        .all("rolcreatedb", false)
        .each("rolcanlogin", |(oid, ..)| *oid != OWNER.0)
        .all("rolreplication", false)
        .all("rolconnlimit", -1)
        .all("rolpassword", "********")
        .all("rolvaliduntil", NO_TEXT)
        .all("rolbypassrls", false)
        .all("rolconfig", no_list())
        .each("oid", |(oid, ..)| *oid)
        .finish()
}

fn pg_settings(directory: &Directory) -> Result<RecordBatch> {
    Columns::of(&directory.settings)
        .each("name", |(name, _)| name.as_str())
        .each("setting", |(_, value)| value.as_str())
        .all("unit category short_desc extra_desc", NO_TEXT)
        .all("context", "user")
        .all("vartype", "string")
        .all("source min_val max_val", NO_TEXT)
        .all("enumvals", no_list())
        .finish()
}

fn pg_cursors(directory: &Directory) -> Result<RecordBatch> {
    Columns::of(&directory.cursors)
        .each("name", |(name, _)| name.as_str())
        .each("is_holdable", |(_, with_hold)| *with_hold)
        .all("is_binary is_scrollable", false)
        .finish()
}

pub const NO_TEXT: Option<&str> = None;

fn no_list() -> ScalarValue {
    ScalarValue::new_null_list(DataType::Utf8, true, 1)
}

/// A relation in the making, with a row for each `T`.
pub struct Columns<T> {
    rows: Vec<T>,
    columns: Vec<(&'static str, Result<ArrayRef>)>,
}

impl<T> Columns<T> {
    pub fn of(rows: impl IntoIterator<Item = T>) -> Self {
        Self { rows: rows.into_iter().collect(), columns: Vec::new() }
    }

    pub fn each<V: Default + Into<ScalarValue>>(mut self, name: &'static str, value: impl Fn(&T) -> V) -> Self {
        let array = match self.rows.is_empty() {
            true => Ok(new_empty_array(&V::default().into().data_type())),
            false => ScalarValue::iter_to_array(self.rows.iter().map(|row| value(row).into())),
        };
        self.columns.push((name, array));
        self
    }

    /// An array of `attnum`s, from positions.
    pub fn column_numbers(mut self, name: &'static str, positions: impl Fn(&T) -> &Vec<usize>) -> Self {
        let lists = self.rows.iter().map(|row| Some(positions(row).iter().map(|&at| Some(at as i16 + 1))));
        self.columns.push((name, Ok(Arc::new(ListArray::from_iter_primitive::<Int16Type, _, _>(lists)))));
        self
    }

    /// Columns, with spaces between their names, that have one value in all rows.
    pub fn all(mut self, names: &'static str, value: impl Into<ScalarValue>) -> Self {
        let value = value.into();
        self.columns.extend(names.split(' ').map(|name| (name, value.to_array_of_size(self.rows.len()))));
        self
    }

    pub fn finish(self) -> Result<RecordBatch> {
        let columns = self.columns.into_iter().map(|(name, array)| Ok((name, array?, true)));
        Ok(RecordBatch::try_from_iter_with_nullable(columns.collect::<Result<Vec<_>>>()?)?)
    }
}
