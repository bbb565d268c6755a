//! `pg_catalog` and `information_schema`, for tools that browse tables. The binder reads them as any other relations.
//!
//! | file | has |
//! |---|---|
//! | `tables.txt` | the columns of the tables, whose rows `rows.rs` and `built_in.rs` give |
//! | `views.sql` | the views |
//! | `functions.txt` | the functions, as expressions over the maps of `maps.rs` |
//! | `directory.rs` | an OID for everything |
//! | `rights.rs` | the rows and maps of roles, grants and policies |

mod built_in;
mod directory;
mod enums;
mod foreign_keys;
mod functions;
mod keys;
mod maps;
mod named_relations;
mod names;
mod partitions;
mod rights;
mod rows;

use std::{
    collections::BTreeMap,
    sync::{LazyLock, OnceLock},
};

pub use directory::Directory;
use expression::oids::type_named;
pub use maps::array_text;
use model::{FullName, TableColumn, Type};
pub use names::KeptNames;
pub use rows::relation_column;

pub struct Relation {
    pub oid: u32,
    pub name: FullName,
    pub definition: Definition,
    /// A view's are known once it has been bound.
    pub columns: OnceLock<Vec<TableColumn>>,
}

pub enum Definition {
    /// For each column, the text of the value that all rows have, if they have one.
    Table(Vec<Option<&'static str>>),
    View(&'static str),
}

/// What a relation's text says for NULL.
pub const NULL: &str = "NULL";

static RELATIONS: LazyLock<BTreeMap<FullName, Relation>> = LazyLock::new(|| {
    let tables = entries(include_str!("tables.txt")).map(|(head, body)| {
        let (name, oid) = head.split_once(' ').expect("a table has an OID");
        let (columns, constants): (Vec<_>, _) = body.split_whitespace().map(column).unzip();
        let (oid, name) = (oid.parse().expect("an OID is a number"), FullName::new("pg_catalog", name));
        Relation { oid, name, definition: Definition::Table(constants), columns: columns.into() }
    });
    let views = include_str!("views.sql").split("CREATE VIEW ").skip(1).map(|text| {
        let (name, query) = text.split_once(" AS").expect("a view has a query");
        let (oid, (schema, name)) = (directory::hashed_oid(name), name.split_once('.').expect("a view has a schema"));
        Relation {
            oid,
            name: FullName::new(schema, name),
            definition: Definition::View(query),
            columns: OnceLock::new(),
        }
    });
    tables.chain(views).map(|relation| (relation.name.clone(), relation)).collect()
});

pub fn relation(name: &FullName) -> Option<&'static Relation> {
    // Every name without a schema is looked for here.
    let may_be_listed = name.name.starts_with("pg_") || name.schema == "information_schema";
    may_be_listed.then(|| RELATIONS.get(name)).flatten()
}

fn column(text: &'static str) -> (TableColumn, Option<&'static str>) {
    let (name, rest) = text.split_once(':').expect("a column has a type");
    let (ty, constant) = rest.split_once('=').map_or((rest, None), |(ty, constant)| (ty, Some(constant)));
    (TableColumn { name: name.into(), ty: column_type(ty), not_null: false }, constant)
}

fn column_type(name: &str) -> Type {
    match name.strip_prefix('_') {
        Some(element) => column_type(element).array(),
        None if name == "int2vector" => Some(Type::VECTOR),
        None if name == "any" => Some(Type::Unknown),
        None => type_named(name),
    }
    .expect("it is one of our types")
}

/// Each paragraph's first line, and its others.
fn entries(file: &'static str) -> impl Iterator<Item = (&'static str, &'static str)> {
    file.split("\n\n")
        .filter(|paragraph| !paragraph.starts_with('#'))
        .filter_map(|paragraph| paragraph.split_once('\n'))
}

pub struct Function {
    name: &'static str,
    /// `Type::Unknown` takes any value, as text.
    pub parameters: Vec<Type>,
    pub result: Type,
    pub body: &'static str,
}

static FUNCTIONS: LazyLock<Vec<Function>> = LazyLock::new(|| {
    let ty = |name: &str| column_type(name.trim());
    let function = |signature: &'static str, result, body| {
        let (name, parameters) = signature.trim().split_once('(').expect("a function has parameters");
        let parameters = parameters.split_terminator(',').map(ty).collect();
        Function { name, parameters, result: ty(result), body }
    };
    let functions = entries(include_str!("functions.txt")).flat_map(|(head, body)| {
        let (signatures, result) = head.rsplit_once(')').expect("a function has a result");
        signatures.split(')').map(move |signature| function(signature, result, body))
    });
    functions.collect()
});

pub fn functions(name: &str) -> impl Iterator<Item = &'static Function> {
    FUNCTIONS.iter().filter(move |function| function.name == name)
}

/// Whether a user's relation is found by its name alone, with `public` as the search path. The catalog's come first.
pub fn needs_no_schema(name: &FullName) -> bool {
    name.schema == model::PUBLIC && relation(&FullName::new("pg_catalog", &name.name)).is_none()
}

#[cfg(test)]
mod tests {
    use expression::Environment;
    use itertools::Itertools;

    use super::*;
    use crate::{MemorySchema, Parameters, bind, parse};

    #[test]
    fn every_relation_and_function_binds() {
        let environment = Environment::default();
        let definitions = "CREATE TABLE t (a serial PRIMARY KEY CHECK (a > 0), b text[] DEFAULT '{}'); CREATE VIEW v AS SELECT * FROM t";
        let schema = MemorySchema::new(definitions, &environment).unwrap();
        let calls = FUNCTIONS.iter().filter(|function| !function.name.starts_with('_')).map(|function| {
            let argument = |&ty: &Type| format!("a::text::{}", crate::declaration(ty));
            format!("SELECT {}({}) FROM t", function.name, function.parameters.iter().map(argument).join(", "))
        });
        for query in RELATIONS.keys().map(|name| format!("SELECT * FROM {}.{}", name.schema, name.name)).chain(calls) {
            bind(&parse(&query).unwrap()[0], &schema, &environment, Parameters::NONE).map(drop).expect(&query);
        }
    }
}
