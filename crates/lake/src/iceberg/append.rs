//! The manifest and the manifest list of an append, in format version 2.

use anyhow::{Context, Result, bail};
use apache_avro::{Decimal, Uuid, types::Value as Datum};
use model::{Type, Value, lake::FieldBounds};
use serde_json::{Value as Json, json};

use super::{
    Metadata, Target,
    avro::{self, Part},
    manifests::each_manifest,
    target::random_uuid,
    values::{decimal_bytes, to_bound},
};
use crate::{Moment, Store, items, number_in, text_in};

/// The status of a new entry.
const ADDED: i32 = 1;

/// A Parquet file that has been written for a `Target`.
pub struct NewDataFile {
    pub path: String,
    pub rows: u64,
    pub bytes: u64,
    pub partition: Vec<Value>,
    pub bounds: Vec<FieldBounds>,
}

/// One manifest, which serves every try at the commit: its entries inherit their sequence number.
pub struct Addition {
    pub snapshot: i64,
    pub path: String,
    length: usize,
    /// Files, rows and bytes.
    counts: [u64; 3],
    summaries: Option<Vec<Datum>>,
}

/// A try at a commit.
pub struct NextSnapshot {
    pub json: Json,
    pub list_path: String,
    pub list: Vec<u8>,
}

impl Addition {
    /// With the bytes of its manifest.
    pub fn new(target: &Target, files: impl Iterator<Item = Result<NewDataFile>>) -> Result<(Self, Vec<u8>)> {
        let types = target.partitions.iter().zip(&target.source_types).map(|(it, &ty)| it.1.result_type(ty));
        let (types, snapshot) = (Vec::from_iter(types), rand::random_range(1..i64::MAX));
        let (mut counts, mut tuples) = ([0; 3], Vec::new());
        let entry = |file: Result<NewDataFile>| -> Result<Datum> {
            let file = file?;
            counts = [counts[0] + 1, counts[1] + file.rows, counts[2] + file.bytes];
            let data = data_file(target, &file, &types)?;
            tuples.push(file.partition);
            Ok(record([
                ("status", Datum::Int(ADDED)),
                ("snapshot_id", optional(Some(Datum::Long(snapshot)))),
                ("sequence_number", optional(None)),
                ("file_sequence_number", optional(None)),
                ("data_file", data),
            ]))
        };
        let about = [
            ("schema", target.schema.to_string()),
            ("schema-id", target.schema["schema-id"].to_string()),
            ("partition-spec", target.spec["fields"].to_string()),
            ("partition-spec-id", target.spec["spec-id"].to_string()),
            ("format-version", "2".into()),
            ("content", "data".into()),
        ];
        let schema = entry_schema(target, &types)?;
        let bytes = avro::write(&schema, &about, |add| files.map(entry).try_for_each(|entry| add(entry?)))?;
        let summaries =
            types.iter().enumerate().map(|(at, &ty)| summary(tuples.iter().map(|it| &it[at]), ty)).collect();
        let path = format!("{}/metadata/{}-m0.avro", target.folder, random_uuid());
        Ok((Self { snapshot, path, length: bytes.len(), counts, summaries }, bytes))
    }

    pub fn rows(&self) -> u64 {
        self.counts[1]
    }

    /// The snapshot that follows the table's current one.
    pub fn after(&self, store: &dyn Store, table: &Metadata, target: &Target, now_ms: i64) -> Result<NextSnapshot> {
        let version = table.version(&Moment::Current)?;
        let sequence = table.get("last-sequence-number")?.as_i64().unwrap_or(0) + 1;
        let [files, rows, bytes] = self.counts;
        let own = listed(
            [Datum::String(self.path.clone()), Datum::Long(self.length as i64)],
            [
                number_in(&target.spec, "spec-id")?,
                0,
                sequence,
                sequence,
                self.snapshot,
                files as i64,
                0,
                0,
                rows as i64,
                0,
                0,
            ],
            self.summaries.clone(),
        );
        let about = [
            ("snapshot-id", self.snapshot.to_string()),
            ("parent-snapshot-id", Json::from(version.snapshot).to_string()),
            ("sequence-number", sequence.to_string()),
            ("format-version", "2".into()),
        ];
        let list = avro::write(&list_schema(), &about, |add| {
            Some(own).filter(|_| files > 0).map(&mut *add).transpose()?;
            version.snapshot.into_iter().try_for_each(|id| each_manifest(store, table, id, |it| add(copied(it)?)))
        })?;

        let before = version.snapshot.map(|id| table.snapshot(id)).transpose()?;
        let mut summary = json!({ "operation": "append", "engine-name": "shardline" });
        let added = [("data-files", files), ("records", rows), ("files-size", bytes)];
        added.iter().for_each(|(name, count)| summary[format!("added-{name}")] = count.to_string().into());
        for (name, count) in
            added.into_iter().chain(["delete-files", "position-deletes", "equality-deletes"].map(|it| (it, 0)))
        {
            let name = format!("total-{name}");
            if let Some(total) =
                before.as_ref().map_or(Some(0), |it| it["summary"][&name].as_str()?.parse::<u64>().ok())
            {
                summary[name] = total.saturating_add(count).to_string().into();
            }
        }
        let list_path = format!("{}/metadata/snap-{}-1-{}.avro", target.folder, self.snapshot, random_uuid());
        // Readers refuse a history whose times fall.
        let now_ms = now_ms.max(table.get("last-updated-ms")?.as_i64().unwrap_or(0));
        let mut json = json!({
            "snapshot-id": self.snapshot,
            "sequence-number": sequence,
            "timestamp-ms": now_ms,
            "manifest-list": list_path,
            "summary": summary,
            "schema-id": version.schema,
        });
        version.snapshot.into_iter().for_each(|parent| json["parent-snapshot-id"] = parent.into());
        Ok(NextSnapshot { json, list_path, list })
    }
}

fn record<'a>(fields: impl IntoIterator<Item = (&'a str, Datum)>) -> Datum {
    Datum::Record(fields.into_iter().map(|(name, datum)| (name.into(), datum)).collect())
}

fn optional(datum: Option<Datum>) -> Datum {
    Datum::Union(datum.is_some().into(), Box::new(datum.unwrap_or(Datum::Null)))
}

fn field(id: i64, name: &str, ty: impl Into<Json>) -> Json {
    json!({ "name": name, "type": ty.into(), "field-id": id })
}

fn optional_field(id: i64, name: &str, ty: impl Into<Json>) -> Json {
    json!({ "name": name, "type": ["null", ty.into()], "default": null, "field-id": id })
}

fn record_type(name: &str, fields: impl IntoIterator<Item = Json>) -> Json {
    json!({ "type": "record", "name": name, "fields": Vec::from_iter(fields) })
}

/// Avro allows few letters in a name. Readers go by the field's id.
fn avro_name(name: &str) -> String {
    let letter = |(at, letter): (usize, char)| match letter {
        '0'..='9' if at == 0 => format!("_{letter}"),
        _ if letter.is_ascii_alphanumeric() || letter == '_' => letter.into(),
        _ => format!("_x{:X}", u32::from(letter)),
    };
    name.chars().enumerate().map(letter).collect()
}

fn entry_schema(target: &Target, types: &[Type]) -> Result<Json> {
    let partition = |(json, &ty): (&Json, &Type)| {
        let id = number_in(json, "field-id")?;
        Ok(optional_field(id, &avro_name(text_in(json, "name")?), avro_type(ty, id)))
    };
    let partitions = items(&target.spec["fields"]).iter().zip(types).map(partition).collect::<Result<Vec<_>>>()?;
    let by_id = |id, name, key: i64, ty| {
        let entry =
            record_type(&format!("k{key}_v{}", key + 1), [field(key, "key", "int"), field(key + 1, "value", ty)]);
        optional_field(id, name, json!({ "type": "array", "logicalType": "map", "items": entry }))
    };
    let file = [
        field(134, "content", "int"),
        field(100, "file_path", "string"),
        field(101, "file_format", "string"),
        field(102, "partition", record_type("r102", partitions)),
        field(103, "record_count", "long"),
        field(104, "file_size_in_bytes", "long"),
        by_id(109, "value_counts", 119, "long"),
        by_id(110, "null_value_counts", 121, "long"),
        by_id(125, "lower_bounds", 126, "bytes"),
        by_id(128, "upper_bounds", 129, "bytes"),
    ];
    let entry = [
        field(0, "status", "int"),
        optional_field(1, "snapshot_id", "long"),
        optional_field(3, "sequence_number", "long"),
        optional_field(4, "file_sequence_number", "long"),
        field(2, "data_file", record_type("r2", file)),
    ];
    Ok(record_type("manifest_entry", entry))
}

fn data_file(target: &Target, file: &NewDataFile, types: &[Type]) -> Result<Datum> {
    let partition = |((json, value), &ty): ((&Json, &Value), &Type)| {
        Ok((avro_name(text_in(json, "name")?), optional(to_datum(value, ty)?)))
    };
    let partition = items(&target.spec["fields"]).iter().zip(&file.partition).zip(types).map(partition);
    let by_id = |value: &dyn Fn(&FieldBounds, Type) -> Option<Datum>| {
        let entry = |it: &FieldBounds| {
            let ty = target.columns[target.fields.iter().position(|own| own.id == it.field)?].ty;
            Some(record([("key", Datum::Int(it.field)), ("value", value(it, ty)?)]))
        };
        optional(Some(Datum::Array(file.bounds.iter().filter_map(entry).collect())))
    };
    Ok(record([
        ("content", Datum::Int(0)),
        ("file_path", Datum::String(file.path.clone())),
        ("file_format", Datum::String("PARQUET".into())),
        ("partition", Datum::Record(partition.collect::<Result<_>>()?)),
        ("record_count", Datum::Long(file.rows as i64)),
        ("file_size_in_bytes", Datum::Long(file.bytes as i64)),
        ("value_counts", by_id(&|_, _| Some(Datum::Long(file.rows as i64)))),
        ("null_value_counts", by_id(&|it, _| Some(Datum::Long(it.nulls? as i64)))),
        ("lower_bounds", by_id(&|it, ty| to_bound(&it.range.as_ref()?.0, ty).map(Datum::Bytes))),
        ("upper_bounds", by_id(&|it, ty| to_bound(&it.range.as_ref()?.1, ty).map(Datum::Bytes))),
    ]))
}

/// `id` makes its name unique, if it needs one.
fn avro_type(ty: Type, id: i64) -> Json {
    match ty {
        Type::Boolean => "boolean".into(),
        Type::Integer => "int".into(),
        Type::BigInt => "long".into(),
        Type::Real => "float".into(),
        Type::Double => "double".into(),
        Type::Text => "string".into(),
        Type::Date => json!({ "type": "int", "logicalType": "date" }),
        Type::Time => json!({ "type": "long", "logicalType": "time-micros" }),
        Type::Timestamp | Type::TimestampTz => {
            json!({ "type": "long", "logicalType": "timestamp-micros", "adjust-to-utc": ty == Type::TimestampTz })
        }
        Type::Uuid => json!({ "type": "fixed", "name": format!("f{id}"), "size": 16, "logicalType": "uuid" }),
        Type::Numeric(it) => {
            let (name, size) = (format!("f{id}"), decimal_bytes(10_i128.pow(it.precision.into()) - 1).len());
            json!({ "type": "fixed", "name": name, "size": size, "logicalType": "decimal", "precision": it.precision, "scale": it.scale })
        }
        _ => "bytes".into(),
    }
}

fn to_datum(value: &Value, ty: Type) -> Result<Option<Datum>> {
    Ok(Some(match (value, ty) {
        (Value::Null, _) => return Ok(None),
        (Value::Boolean(is_true), _) => Datum::Boolean(*is_true),
        (Value::Int(number), Type::Integer) => Datum::Int((*number).try_into()?),
        (Value::Int(number), Type::Date) => Datum::Date((*number).try_into()?),
        (Value::Int(number), Type::BigInt) => Datum::Long(*number),
        (Value::Int(number), Type::Time) => Datum::TimeMicros(*number),
        (Value::Int(number), _) => Datum::TimestampMicros(*number),
        (Value::Float(number), Type::Real) => Datum::Float(number.0 as f32),
        (Value::Float(number), _) => Datum::Double(number.0),
        (Value::Numeric(digits), _) => Datum::Decimal(Decimal::new(decimal_bytes(*digits))?),
        (Value::Text(text), _) => Datum::String(text.clone()),
        (Value::Bytes(bytes), Type::Uuid) => Datum::Uuid(Uuid::from_slice(bytes)?),
        (Value::Bytes(bytes), _) => Datum::Bytes(bytes.clone()),
        _ => bail!("Iceberg has no partitions of type {ty}"),
    }))
}

/// Of one partition field in a manifest.
fn summary<'a>(values: impl Iterator<Item = &'a Value> + Clone, ty: Type) -> Option<Datum> {
    let is_nan = |it: &&Value| matches!(it, Value::Float(number) if number.0.is_nan());
    let ordered = values.clone().filter(|it| **it != Value::Null && !is_nan(it));
    let bound = |value: Option<&Value>, zero: f64| match value? {
        Value::Float(number) if number.0 == 0.0 => to_bound(&Value::Float(model::Float(zero)), ty),
        value => to_bound(value, ty),
    };
    // Writers disagree on the order of UUIDs, and no bounds would mean no values.
    if ty == Type::Uuid {
        return None;
    }
    let (has_null, has_nan) = (values.clone().any(|it| *it == Value::Null), values.clone().any(|it| is_nan(&it)));
    Some(summary_of(has_null, Some(has_nan), [bound(ordered.clone().min(), -0.0), bound(ordered.max(), 0.0)]))
}

fn summary_of(has_null: bool, has_nan: Option<bool>, [lowest, highest]: [Option<Vec<u8>>; 2]) -> Datum {
    record([
        ("contains_null", Datum::Boolean(has_null)),
        ("contains_nan", optional(has_nan.map(Datum::Boolean))),
        ("lower_bound", optional(lowest.map(Datum::Bytes))),
        ("upper_bound", optional(highest.map(Datum::Bytes))),
    ])
}

/// The numbers of a manifest list's record that follow the path and the length: their ids, names and types.
const NUMBERS: [(i64, &str, &str); 11] = [
    (502, "partition_spec_id", "int"),
    (517, "content", "int"),
    (515, "sequence_number", "long"),
    (516, "min_sequence_number", "long"),
    (503, "added_snapshot_id", "long"),
    (504, "added_files_count", "int"),
    (505, "existing_files_count", "int"),
    (506, "deleted_files_count", "int"),
    (512, "added_rows_count", "long"),
    (513, "existing_rows_count", "long"),
    (514, "deleted_rows_count", "long"),
];

fn list_schema() -> Json {
    let summary = [
        field(509, "contains_null", "boolean"),
        optional_field(518, "contains_nan", "boolean"),
        optional_field(510, "lower_bound", "bytes"),
        optional_field(511, "upper_bound", "bytes"),
    ];
    let summaries = json!({ "type": "array", "element-id": 508, "items": record_type("r508", summary) });
    let first = [field(500, "manifest_path", "string"), field(501, "manifest_length", "long")];
    let numbers = NUMBERS.map(|(id, name, ty)| field(id, name, ty));
    record_type("manifest_file", first.into_iter().chain(numbers).chain([optional_field(507, "partitions", summaries)]))
}

fn listed([path, length]: [Datum; 2], numbers: [i64; NUMBERS.len()], summaries: Option<Vec<Datum>>) -> Datum {
    let number =
        |((_, name, ty), number)| (name, if ty == "int" { Datum::Int(number as i32) } else { Datum::Long(number) });
    let first = [("manifest_path", path), ("manifest_length", length)].into_iter();
    record(
        first
            .chain(NUMBERS.into_iter().zip(numbers).map(number))
            .chain([("partitions", optional(summaries.map(Datum::Array)))]),
    )
}

/// A record of an older list, which may be of version 1.
fn copied(old: Part) -> Result<Datum> {
    super::manifests::check_not_encrypted(old)?;
    let mut numbers = [0; NUMBERS.len()];
    for (number, (_, name, _)) in numbers.iter_mut().zip(NUMBERS) {
        let found = old.get(name).as_number();
        let since_version_2 = (name == "content" || name.ends_with("sequence_number")).then_some(0);
        *number = found.or(since_version_2).with_context(|| format!("a manifest has no {name}"))?;
    }
    let summary = |it: Part| {
        let flag = |name| if let Datum::Boolean(is_true) = it.get(name).datum() { Some(*is_true) } else { None };
        let bounds = ["lower_bound", "upper_bound"].map(|name| it.get(name).as_bytes().map(Vec::from));
        summary_of(flag("contains_null").unwrap_or(true), flag("contains_nan"), bounds)
    };
    let summaries = Some(old.get("partitions")).filter(|it| !it.is_null()).map(|it| it.items().map(summary).collect());
    Ok(listed(
        [Datum::String(old.text("manifest_path")?.into()), Datum::Long(old.number("manifest_length")?)],
        numbers,
        summaries,
    ))
}
