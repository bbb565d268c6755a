//! Schemas and partition specs.

use anyhow::{Context, Result};
use model::{
    Type, Value,
    lake::{FieldKind, LakeField},
};
use serde_json::Value as Json;

use super::{Transform, values};
use crate::{decimal_type, items, number_in, text_in, unsupported};

/// Those of a schema or a struct. `mapping` is the same level of the table's name mapping.
pub fn fields(of: &Json, mapping: &Json) -> Result<Vec<LakeField>> {
    let listed = of["fields"].as_array().context("a schema has no fields")?;
    let one = |it: &Json| {
        let field = field(text_in(it, "name")?, number_in(it, "id")?, &it["type"], mapping)?;
        let default = match (&field.kind, &it["initial-default"]) {
            (FieldKind::Plain(ty), json) => values::from_json(json, *ty)?,
            (_, Json::Null) => Value::Null,
            _ => return Ok(LakeField { kind: FieldKind::Unreadable("with such a default".into()), ..field }),
        };
        Ok(LakeField { default, ..field })
    };
    listed.iter().map(one).collect()
}

fn field(name: &str, id: i64, ty: &Json, mapping: &Json) -> Result<LakeField> {
    let mapped = items(mapping).iter().find(|it| it["field-id"] == id).unwrap_or(&Json::Null);
    let part = |name: &str| field(name, number_in(ty, &format!("{name}-id"))?, &ty[name], &mapped["fields"]);
    let kind = match ty.as_str().map_or_else(|| text_in(ty, "type"), Ok)? {
        "struct" => FieldKind::Struct(fields(ty, &mapped["fields"])?),
        "list" => FieldKind::List(Box::new(part("element")?)),
        "map" => FieldKind::Map(vec![part("key")?, part("value")?]),
        "timestamp_ns" => FieldKind::Nanoseconds(Type::Timestamp),
        "timestamptz_ns" => FieldKind::Nanoseconds(Type::TimestampTz),
        other => plain_type(other).map_or_else(|| FieldKind::Unreadable(other.into()), FieldKind::Plain),
    };
    let stored_names = items(&mapped["names"]).iter().filter_map(Json::as_str).map(String::from).collect();
    Ok(LakeField { name: name.into(), id: id.try_into()?, stored_names, kind, default: Value::Null })
}

/// The first name of a type is the one that is written.
pub const TYPES: [(&str, Type); 13] = [
    ("boolean", Type::Boolean),
    ("int", Type::Integer),
    ("long", Type::BigInt),
    ("float", Type::Real),
    ("double", Type::Double),
    ("date", Type::Date),
    ("time", Type::Time),
    ("timestamp", Type::Timestamp),
    ("timestamptz", Type::TimestampTz),
    ("string", Type::Text),
    ("uuid", Type::Uuid),
    ("binary", Type::Bytea),
    ("unknown", Type::Text),
];

fn plain_type(name: &str) -> Option<Type> {
    let simple = TYPES.iter().find(|it| it.0 == name).map(|it| it.1);
    simple.or(name.starts_with("fixed[").then_some(Type::Bytea)).or_else(|| decimal_type(name))
}

pub struct PartitionField {
    /// None for a transform of several columns.
    pub source: Option<i32>,
    pub transform: Transform,
}

impl PartitionField {
    pub fn parse(json: &Json) -> Result<Self> {
        let transform = Transform::parse(text_in(json, "transform")?);
        let only = if let [only] = items(&json["source-ids"]) { only.as_i64() } else { None };
        Ok(Self { source: json["source-id"].as_i64().or(only).map(i32::try_from).transpose()?, transform })
    }
}

/// A column that equality deletes name. It may have been dropped since.
pub fn key_field(schemas_newest_first: &[Vec<LakeField>], id: i64) -> Result<LakeField> {
    match schemas_newest_first.iter().flatten().find(|field| i64::from(field.id) == id) {
        Some(field) if matches!(field.kind, FieldKind::Plain(_)) => Ok(field.clone()),
        _ => unsupported(format!("an equality delete by field {id}, which is no plain column of the table,")),
    }
}
