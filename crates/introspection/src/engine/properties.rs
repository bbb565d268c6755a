//! Defaults, constraints, comments and index hints, as PostgreSQL's catalog has them.
//!
//! Where that has a syntax tree, we have the expression's text, which `pg_get_expr` gives back as it is.

use datafusion::{
    arrow::{array::RecordBatch, datatypes::DataType},
    common::ScalarValue,
    error::Result,
};
use model::{FullName, Generated, Properties};

use super::{
    directory::{Directory, hashed_oid},
    relations::{Columns, NO_TEXT},
};
use crate::Relation;

/// Whether this is a relation of `pg_catalog` that nothing in the cluster gives a row.
pub fn has_no_rows(name: &str, directory: &Directory) -> bool {
    let all = |is_empty: fn(&Properties) -> bool| directory.relations.values().all(|it| is_empty(&it.properties));
    match name {
        "pg_attrdef" => all(|properties| properties.defaults.is_empty() && properties.sequences.is_empty()),
        "pg_constraint" => directory.constraints.is_empty(),
        "pg_description" => directory.schema_comments.is_empty() && all(|properties| properties.comments.is_empty()),
        _ => false,
    }
}

pub fn pg_attrdef(directory: &Directory) -> Result<RecordBatch> {
    let mut rows = Vec::new();
    for (&oid, Relation { name, columns, properties, .. }) in &directory.relations {
        rows.extend(properties.defaults.iter().map(|(&at, default)| (oid, at, default.sql.clone())));
        // Tools know a serial column by this default.
        for (&at, _) in properties.sequences.iter().filter(|(_, sequence)| sequence.generated == Generated::Serial) {
            let sequence = directory.quote(&format!("{name}_{}_seq", columns[at].name)).replace('\'', "''");
            rows.push((oid, at, format!("nextval('{sequence}'::regclass)")));
        }
    }
    Columns::of(rows)
        .each("oid", |(oid, at, _)| hashed_oid(&format!("{oid}.{at}")))
        .each("adrelid", |(oid, ..)| *oid)
        .each("adnum", |(_, at, _)| *at as i16 + 1)
        .each("adbin", |(.., text)| text.clone())
        .finish()
}

pub fn pg_constraint(directory: &Directory) -> Result<RecordBatch> {
    let rows = directory.constraints.iter().map(|(&oid, (table, name))| {
        let relation = &directory.relations[table];
        (oid, *table, name.as_str(), relation, &relation.properties.checks[name])
    });
    let none = |item| ScalarValue::new_null_list(item, true, 1);
    Columns::of(rows)
        .each("oid", |(oid, ..)| *oid)
        .each("conname", |(_, _, name, ..)| *name)
        .each("connamespace", |(.., relation, _)| directory.schema_oid(&relation.schema))
        .all("contype", "c")
        .all("condeferrable condeferred", false)
        .all("convalidated", true)
        .each("conrelid", |(_, table, ..)| *table)
        .all("contypid conindid conparentid confrelid", 0)
        .all("confupdtype confdeltype confmatchtype", " ")
        .all("conislocal", true)
        .all("coninhcount", 0)
        .all("connoinherit", false)
        .column_numbers("conkey", |(.., check)| &check.columns)
        .all("confkey", none(DataType::Int16))
        .all("conpfeqop conppeqop conffeqop", none(DataType::Int32))
        .all("confdelsetcols", none(DataType::Int16))
        .all("conexclop", none(DataType::Int32))
        .each("conbin", |(.., check)| format!("({})", check.condition.sql))
        .finish()
}

pub fn pg_description(directory: &Directory) -> Result<RecordBatch> {
    let of_relations = directory.relations.iter().flat_map(|(&oid, relation)| {
        let comments = relation.properties.comments.iter();
        comments.map(move |(column, text)| (Some(oid), "pg_class", column.map_or(0, |at| at as i32 + 1), text))
    });
    let of_schemas =
        directory.schema_comments.iter().map(|(name, text)| (directory.schema_oid(name), "pg_namespace", 0, text));
    Columns::of(of_relations.chain(of_schemas))
        .each("objoid", |(oid, ..)| *oid)
        .each("classoid", |(_, catalog, ..)| hashed_oid(catalog))
        .each("objsubid", |(_, _, column, _)| *column)
        .each("description", |(.., text)| text.as_str())
        .finish()
}

/// Hints are not in `pg_index` or `pg_class`, where tools would take them for indexes.
pub fn pg_indexes(directory: &Directory) -> Result<RecordBatch> {
    let tables = directory.relations.values();
    Columns::of(tables.flat_map(|table| table.properties.indexes.iter().map(move |(name, index)| (table, name, index))))
        .each("schemaname", |(table, ..)| table.schema.as_str())
        .each("tablename", |(table, ..)| table.name.as_str())
        .each("indexname", |(_, name, _)| name.as_str())
        .all("tablespace", NO_TEXT)
        .each("indexdef", |(table, name, index)| {
            let full_name = FullName::new(&table.schema, &table.name);
            sql::index_definition(name, index, &full_name, &table.columns, |name| directory.quote(name))
        })
        .finish()
}
