//! A table's protocol and columns.

use anyhow::{Context, Result};
use model::{
    Type, Value,
    lake::{FieldKind, LakeField},
};
use serde_json::Value as Json;

use crate::{decimal_type, items, number_in, parse_json, text_in, unsupported};

const NEWEST_READER: i64 = 3;

/// A table with those for variants can be read, but for the columns of that type.
const READER_FEATURES: [&str; 11] = [
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "typeWidening-preview",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantShredding-preview",
    "variantType",
    "variantType-preview",
];

pub struct Table {
    /// Each has one stored name, by which the log also knows it.
    pub columns: Vec<LakeField>,
    pub uses_ids: bool,
    /// Indexes into `columns`.
    pub partition_columns: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum Mapping {
    None,
    Name,
    Id,
}

impl Table {
    pub fn parse(protocol: &Json, metadata: &Json) -> Result<Self> {
        let (reader, features) = (number_in(protocol, "minReaderVersion")?, items(&protocol["readerFeatures"]));
        if reader > NEWEST_READER {
            return unsupported(format!("reader version {reader} of Delta Lake"));
        } else if let Some(feature) = features.iter().find(|it| !READER_FEATURES.iter().any(|known| *it == known)) {
            return unsupported(format!("the Delta Lake feature {feature}"));
        } else if let Some(format) = metadata["format"]["provider"].as_str().filter(|it| *it != "parquet") {
            return unsupported(format!("a Delta Lake table with files in {format}"));
        }
        let may_map = reader == 2 || features.iter().any(|it| it == "columnMapping");
        let mode = metadata["configuration"]["delta.columnMapping.mode"].as_str().filter(|_| may_map);
        let mapping = match mode.unwrap_or("none").to_lowercase().as_str() {
            "none" => Mapping::None,
            "name" => Mapping::Name,
            "id" => Mapping::Id,
            other => return unsupported(format!("the column mapping mode \"{other}\"")),
        };
        let columns = fields(&parse_json(text_in(metadata, "schemaString")?.as_bytes())?, mapping)?;
        let position = |name: &Json| {
            let is_named =
                |it: &LakeField| name.as_str().is_some_and(|name| name.to_lowercase() == it.name.to_lowercase());
            columns.iter().position(is_named).with_context(|| format!("the table lacks its partition column {name}"))
        };
        let partition_columns = items(&metadata["partitionColumns"]).iter().map(position).collect::<Result<_>>()?;
        Ok(Self { columns, uses_ids: mapping == Mapping::Id, partition_columns })
    }
}

fn fields(of: &Json, mapping: Mapping) -> Result<Vec<LakeField>> {
    let one = |(position, json): (usize, &Json)| {
        let (name, about) = (text_in(json, "name")?, &json["metadata"]);
        let stored = if mapping == Mapping::None { name } else { text_in(about, "delta.columnMapping.physicalName")? };
        let id = if mapping == Mapping::Id { number_in(about, "delta.columnMapping.id")? } else { position as i64 };
        for change in items(&about["delta.typeChanges"]) {
            let (from, to) = (text_in(change, "fromType")?, text_in(change, "toType")?);
            if !plain_type(from).zip(plain_type(to)).is_some_and(|(from, to)| widens(from, to)) {
                return unsupported(format!("the change of column \"{name}\" from {from} to {to}"));
            }
        }
        Ok(LakeField { id: id.try_into()?, stored_names: vec![stored.into()], ..field(name, &json["type"], mapping)? })
    };
    of["fields"].as_array().context("a schema has no fields")?.iter().enumerate().map(one).collect()
}

fn field(name: &str, ty: &Json, mapping: Mapping) -> Result<LakeField> {
    let part = |name: &str| field(name, &ty[format!("{name}Type")], mapping);
    let kind = match ty.as_str().map_or_else(|| text_in(ty, "type"), Ok)? {
        "struct" => FieldKind::Struct(fields(ty, mapping)?),
        "array" => FieldKind::List(Box::new(part("element")?)),
        "map" => FieldKind::Map(vec![part("key")?, part("value")?]),
        other => plain_type(other).map_or_else(|| FieldKind::Unreadable(other.into()), FieldKind::Plain),
    };
    Ok(LakeField { name: name.into(), id: 0, stored_names: Vec::new(), kind, default: Value::Null })
}

fn plain_type(name: &str) -> Option<Type> {
    Some(match name {
        "boolean" => Type::Boolean,
        "byte" | "short" => Type::SmallInt,
        "integer" => Type::Integer,
        "long" => Type::BigInt,
        "float" => Type::Real,
        "double" => Type::Double,
        "date" => Type::Date,
        "timestamp" => Type::TimestampTz,
        "timestamp_ntz" => Type::Timestamp,
        "string" | "void" => Type::Text,
        "binary" => Type::Bytea,
        _ => decimal_type(name)?,
    })
}

/// The changes that the protocol allows, none of which alters a value.
fn widens(from: Type, to: Type) -> bool {
    use Type::*;
    match (from, to) {
        (SmallInt, SmallInt | Integer | BigInt) | (Integer, BigInt) | (Date, Timestamp) => true,
        (SmallInt | Integer | Real, Double) | (SmallInt | Integer | BigInt, Numeric(_)) => true,
        (Numeric(from), Numeric(to)) => {
            to.scale >= from.scale && to.precision - to.scale >= from.precision - from.scale
        }
        _ => false,
    }
}
