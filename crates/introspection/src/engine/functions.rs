//! The functions that describe the catalog's objects. The library's answer the same whatever they are asked.

use std::sync::Arc;

use datafusion::{arrow::datatypes::DataType, logical_expr::ScalarUDF};
use model::{Distribution, Error, Result, Right, SqlState};

use super::{
    calls::{Body, Call, function},
    directory::{Directory, OWNER, hashed_oid},
    relations::{catalog_relations, catalog_views, is_catalog_relation, is_provided},
    types,
};
use crate::{Kind, Relation};

/// These are not about the catalog, so they are no reason to ask the clerk.
const OTHER_FUNCTIONS: &[(&str, Body)] = &[
    ("json_build_object", Body::Text(json_object)),
    ("quote_ident", Body::Text(|call| Ok(call.text(0).map(|name| call.directory.quote(&name))))),
    ("array_to_string", Body::Text(joined)),
    ("cardinality", Body::Integer(|call| Ok(Some(call.items()?.len() as i32)))),
    ("array_length array_upper", Body::Integer(upper_bound)),
    ("array_lower", Body::Integer(|call| Ok(upper_bound(call)?.map(|_| 1)))),
];

/// With spaces between the names that share a body.
const CATALOG_FUNCTIONS: &[(&str, Body)] = &[
    ("current_schemas", Body::Texts(current_schemas)),
    ("current_setting", Body::Text(current_setting)),
    ("format_type", Body::Text(format_type)),
    ("obj_description", Body::Text(object_description)),
    ("col_description", Body::Text(column_description)),
    ("pg_get_expr", Body::Text(|call| Ok(call.text(0)))),
    ("pg_get_constraintdef", Body::Text(constraint_text)),
    ("pg_get_viewdef", Body::Text(view_text)),
    ("pg_get_userbyid", Body::Text(user_name)),
    ("pg_encoding_to_char getdatabaseencoding", Body::Text(|_| Ok(Some("UTF8".into())))),
    ("pg_relation_size pg_table_size pg_total_relation_size", Body::Size(|call| Ok(call.relation()?.map(size)))),
    ("pg_database_size", Body::Size(|call| Ok(Some(call.directory.relations.values().map(size).sum())))),
    ("pg_indexes_size", Body::Size(|call| Ok(call.relation()?.map(|_| 0)))),
    ("pg_table_is_visible", Body::Boolean(|call| Ok(call.oid(0).and_then(|oid| call.directory.is_visible(oid))))),
    // All types, functions and collations are in pg_catalog.
    ("pg_type_is_visible pg_function_is_visible pg_collation_is_visible", Body::Boolean(|_| Ok(Some(true)))),
    ("pg_is_in_recovery pg_is_other_temp_schema pg_relation_is_publishable", Body::Boolean(|_| Ok(Some(false)))),
    ("pg_my_temp_schema", Body::Integer(|call| Ok(Some(temporary_schema_oid(call.directory))))),
    ("has_table_privilege has_any_column_privilege", Body::Boolean(|call| has_table_privilege(call, 2))),
    ("has_column_privilege", Body::Boolean(|call| has_table_privilege(call, 3))),
    ("has_schema_privilege has_database_privilege", Body::Boolean(|call| has_privilege(call, 2))),
    // No role is a member of another.
    (
        "pg_has_role",
        Body::Boolean(|call| Ok(Some(call.args.len() == 2 && call.text(0).as_ref() == Some(&call.directory.user)))),
    ),
    // There is nothing that these could describe.
    (
        "pg_get_indexdef pg_get_triggerdef pg_get_ruledef pg_get_partkeydef \
         pg_get_serial_sequence pg_get_statisticsobjdef_columns pg_get_function_result \
         pg_get_function_arguments pg_get_function_identity_arguments pg_tablespace_location shobj_description",
        Body::Text(|_| Ok(None)),
    ),
    // A cast to one of these types calls the function of its name.
    ("regclass", Body::Named(existing_relation, relation_name)),
    ("to_regclass", Body::Named(|call| check_known(call).map(|()| relation_oid(call)), relation_name)),
    ("regtype", Body::Named(|call| call.look_up(type_oid, SqlState::UNDEFINED_OBJECT, "type"), Directory::type_name)),
    ("to_regtype", Body::Named(|call| Ok(type_oid(call)), Directory::type_name)),
    (
        "regnamespace",
        Body::Named(|call| call.look_up(schema_oid, SqlState::INVALID_SCHEMA_NAME, "schema"), schema_name),
    ),
    ("to_regnamespace", Body::Named(|call| Ok(schema_oid(call)), schema_name)),
    ("regrole", Body::Named(|call| call.look_up(role_oid, SqlState::UNDEFINED_OBJECT, "role"), role_name)),
    ("regproc", Body::Text(|call| Ok(call.text(0).map(|name| name.trim_start_matches("pg_catalog.").into())))),
];

pub fn is_catalog_function(name: &str) -> bool {
    name == "pg_get_keywords" || body(CATALOG_FUNCTIONS, name).is_some()
}

pub fn find(name: &str, directory: &Arc<Directory>) -> Option<ScalarUDF> {
    let body = body(CATALOG_FUNCTIONS, name).or_else(|| body(OTHER_FUNCTIONS, name))?;
    Some(function(name, body, directory))
}

fn body(functions: &[(&str, Body)], wanted: &str) -> Option<Body> {
    functions.iter().find(|(names, _)| names.split(' ').any(|name| name == wanted)).map(|(_, body)| *body)
}

impl Call<'_> {
    fn relation(&self) -> Result<Option<&Relation>> {
        let oid = existing_relation(self)?;
        Ok(oid.and_then(|oid| self.directory.relations.get(&oid)))
    }
}

fn existing_relation(call: &Call) -> Result<Option<i32>> {
    check_known(call)?;
    call.look_up(relation_oid, SqlState::UNDEFINED_TABLE, "relation")
}

/// We have only some of PostgreSQL's own relations, and cannot say whether another exists there.
fn check_known(call: &Call) -> Result<()> {
    let Some(name) = call.name() else { return Ok(()) };
    let may_be_its_own = match &name[..] {
        [alone] => alone.starts_with("pg_") && call.directory.relation_oid(&name).is_none(),
        [database, _, _] if *database != call.directory.database => {
            return Err(Error::unsupported(format!("naming another database, as in {},", name.join("."))));
        }
        _ => is_catalog_relation(&name),
    };
    match may_be_its_own && !is_provided(&name) {
        true => Err(Error::unsupported(format!("the table {}", name.join(".")))),
        false => Ok(()),
    }
}

/// The catalog's own relations are not listed in `pg_class`, but queries name them to say what kind of object they mean.
fn relation_oid(call: &Call) -> Option<i32> {
    let name = call.name()?;
    let own = || name.last().filter(|_| is_catalog_relation(&name)).map(|name| hashed_oid(name));
    call.directory.relation_oid(&name).or_else(own)
}

fn type_oid(call: &Call) -> Option<i32> {
    call.directory.type_oid(&call.text(0)?)
}

fn schema_oid(call: &Call) -> Option<i32> {
    call.directory.schema_oid(call.name()?.first()?)
}

fn role_oid(call: &Call) -> Option<i32> {
    let name = call.name()?.pop()?;
    let user = call.directory.roles.iter().find(|(_, role)| role.name == name);
    user.map(|(oid, _)| *oid).or((name == OWNER.1).then_some(OWNER.0))
}

fn relation_name(directory: &Directory, oid: i32) -> Option<String> {
    let Some(Relation { schema, name, .. }) = directory.relations.get(&oid) else {
        let is_it = |name: &&str| hashed_oid(name.rsplit('.').next().unwrap_or(name)) == oid;
        return catalog_relations().chain(catalog_views()).find(is_it).map(Into::into);
    };
    Some(match directory.is_visible(oid)? {
        true => directory.quote(name),
        false => format!("{}.{}", directory.quote(schema), directory.quote(name)),
    })
}

fn schema_name(directory: &Directory, oid: i32) -> Option<String> {
    directory.schemas.get(&oid).map(|name| directory.quote(name))
}

fn role_name(directory: &Directory, oid: i32) -> Option<String> {
    directory.roles.get(&oid).map(|role| role.name.clone()).or((oid == OWNER.0).then(|| OWNER.1.into()))
}

fn user_name(call: &Call) -> Result<Option<String>> {
    Ok(call.oid(0).map(|oid| role_name(call.directory, oid).unwrap_or(format!("unknown (OID={oid})"))))
}

fn current_schemas(call: &Call) -> Vec<String> {
    let Directory { search_path, temporary_schema, .. } = call.directory;
    match matches!(call.text(0).as_deref(), Some("true" | "t")) {
        true => model::temporary::lookup_path(search_path, temporary_schema.as_deref()).map(String::from).collect(),
        false => search_path.clone(),
    }
}

fn temporary_schema_oid(directory: &Directory) -> i32 {
    directory.temporary_schema.as_ref().and_then(|name| directory.schema_oid(name)).unwrap_or(0)
}

fn current_setting(call: &Call) -> Result<Option<String>> {
    let wanted = call.text(0).unwrap_or_default();
    match call.directory.settings.iter().find(|(name, _)| name.eq_ignore_ascii_case(&wanted)) {
        Some((_, value)) => Ok(Some(value.clone())),
        None if matches!(call.text(1).as_deref(), Some("true" | "t")) => Ok(None),
        None => {
            Err(Error::new(SqlState::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{wanted}\"")))
        }
    }
}

fn format_type(call: &Call) -> Result<Option<String>> {
    let Some(oid) = call.oid(0) else { return Ok(None) };
    Ok(Some(match call.directory.type_name(oid) {
        // Read back, a bare `character` would have a length of one.
        Some(name) if name == "character" && call.oid(1) == Some(-1) => "bpchar".into(),
        Some(name) => {
            let (start, zone) = name.split_at(name.find(" with").unwrap_or(name.len()));
            [start, &types::modifier_text(oid, call.oid(1).unwrap_or(-1))?, zone].concat()
        }
        None if oid == 0 => "-".into(),
        None => "???".into(),
    }))
}

fn view_text(call: &Call) -> Result<Option<String>> {
    Ok(call.relation()?.and_then(|relation| match &relation.kind {
        Kind::View { text, .. } => Some(text.clone()),
        Kind::Table { .. } => None,
    }))
}

fn constraint_text(call: &Call) -> Result<Option<String>> {
    let Some((table, name)) = call.oid(0).and_then(|oid| call.directory.constraints.get(&oid)) else { return Ok(None) };
    let condition = &call.directory.relations[table].properties.checks[name].condition.sql;
    let is_pretty = matches!(call.text(1).as_deref(), Some("true" | "t"));
    Ok(Some(if is_pretty { format!("CHECK ({condition})") } else { format!("CHECK (({condition}))") }))
}

/// Where there is no comment, the place in which psql would show one tells how a table is distributed.
fn object_description(call: &Call) -> Result<Option<String>> {
    let is_in = |wanted: &str| call.text(1).is_none_or(|catalog| catalog == wanted);
    if let Some(schema) = call.oid(0).and_then(|oid| call.directory.schemas.get(&oid)).filter(|_| is_in("pg_namespace"))
    {
        return Ok(call.directory.schema_comments.get(schema).cloned());
    }
    let relation = call.relation()?.filter(|_| is_in("pg_class"));
    if let Some(comment) = relation.and_then(|relation| relation.properties.comments.get(&None)) {
        return Ok(Some(comment.clone()));
    }
    let Some(Relation { kind: Kind::Table { distribution, .. }, columns, properties, .. }) = relation else {
        return Ok(None);
    };
    Ok(Some(match distribution {
        Distribution::Replicated => "distributed replicated".into(),
        Distribution::Hashed(key) if properties.hidden.contains(&key[0]) => "distributed randomly".into(),
        Distribution::Hashed(key) => {
            let names: Vec<_> = key.iter().map(|&at| call.directory.quote(&columns[at].name)).collect();
            format!("distributed by ({})", names.join(", "))
        }
    }))
}

fn column_description(call: &Call) -> Result<Option<String>> {
    let position = call.number(1).and_then(|number| usize::try_from(number).ok()?.checked_sub(1));
    let Some((Relation { kind, properties, .. }, position)) = call.relation()?.zip(position) else { return Ok(None) };
    let comment = properties.comments.get(&Some(position));
    let (None, Kind::Table { distribution: Distribution::Hashed(key), .. }) = (comment, kind) else {
        return Ok(comment.cloned());
    };
    let place = key.iter().position(|&at| at == position && !properties.hidden.contains(&at));
    Ok(place.map(|place| match key.len() {
        1 => "distribution key".into(),
        columns => format!("distribution key, {} of {columns}", place + 1),
    }))
}

/// Rights hold for all objects alike. A user comes first if there are more than `plain_args` arguments.
fn has_privilege(call: &Call, plain_args: usize) -> Result<Option<bool>> {
    let role = match call.args.len() > plain_args {
        true => {
            call.look_up(role_oid, SqlState::UNDEFINED_OBJECT, "role")?.and_then(|oid| call.directory.roles.get(&oid))
        }
        false => call.directory.roles.values().find(|role| role.name == call.directory.user),
    };
    let wanted = call.text(call.args.len().saturating_sub(1)).unwrap_or_default().to_lowercase();
    let only_reads = wanted.split(',').any(|privilege| matches!(privilege.trim(), "select" | "usage" | "connect"));
    Ok(Some(role.is_none_or(|role| role.right >= Right::Write) || only_reads))
}

fn has_table_privilege(call: &Call, plain_args: usize) -> Result<Option<bool>> {
    Call { args: &call.args[call.args.len().saturating_sub(plain_args)..], ..*call }.relation()?;
    has_privilege(call, plain_args)
}

fn size(relation: &Relation) -> i64 {
    match relation.kind {
        Kind::Table { bytes, .. } => bytes as i64,
        Kind::View { .. } => 0,
    }
}

/// `array_to_string`, whose third argument stands for NULL.
fn joined(call: &Call) -> Result<Option<String>> {
    let items: Vec<_> = call.items()?.into_iter().filter_map(|item| item.or(call.text(2))).collect();
    Ok(call.text(1).map(|separator| items.join(&separator)))
}

/// An empty array has no dimension, and others have one.
fn upper_bound(call: &Call) -> Result<Option<i32>> {
    Ok(Some(call.items()?.len() as i32).filter(|&length| length > 0 && call.number(1) == Some(1)))
}

fn json_object(call: &Call) -> Result<Option<String>> {
    let string = |at| serde_json::Value::from(call.text(at)).to_string();
    let value = |at: usize| match call.args[at].data_type() {
        ty if ty.is_integer() || ty == DataType::Boolean => Ok(call.text(at).unwrap_or("null".into())),
        ty if ty.is_string() || ty.is_null() => Ok(string(at)),
        _ => Err(Error::unsupported("JSON of anything but text, whole numbers and booleans")),
    };
    let pairs = (1..call.args.len()).step_by(2).map(|at| Ok(format!("{} : {}", string(at - 1), value(at)?)));
    Ok(Some(format!("{{{}}}", pairs.collect::<Result<Vec<_>>>()?.join(", "))))
}
