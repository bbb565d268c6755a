//! A table as a writer sees it: its current columns and partitions, or those of a new one.

use anyhow::{Context, Result, bail, ensure};
use model::{
    Error, Numeric, SqlState, TableColumn, Type,
    lake::{FieldKind, LakeField},
};
use serde_json::{Value as Json, json};

use super::{
    Metadata,
    schema::{PartitionField, TYPES},
    transform::Transform,
};
use crate::{Moment, items, number_in, text_in, unsupported, uuid_text};

/// The only one that is written. Version 3 has a writer number its rows.
const FORMAT: i64 = 2;

const FIRST_PARTITION_ID: usize = 1000;

pub struct Target {
    /// As the table writes it.
    pub folder: String,
    pub data_folder: String,
    /// Those that the files have, in the order of the statement's.
    pub columns: Vec<TableColumn>,
    pub fields: Vec<LakeField>,
    /// Each with the position of its source among `columns`. None if all of its values are NULL.
    pub partitions: Vec<(Option<usize>, Transform)>,
    /// The types of those sources.
    pub(super) source_types: Vec<Type>,
    pub(super) uuid: Json,
    pub(super) schema: Json,
    pub(super) spec: Json,
}

impl Target {
    /// The `given` columns go to those of their names, or else of their names in any case.
    pub fn of(metadata: &Metadata, given: &[TableColumn]) -> Result<Self> {
        let format = metadata.format()?;
        if format != FORMAT {
            return unsupported(format!("writing to a table of version {format} of the Iceberg format"));
        } else if !metadata.get("properties")?["encryption.key-id"].is_null() {
            return unsupported("an encrypted Iceberg table");
        }
        let (schema, spec) = schema_and_spec(metadata)?;
        let all = metadata.columns(metadata.version(&Moment::Current)?.schema)?;
        let is_required = |at: usize| schema["fields"][at]["required"] == true;
        let (mut columns, mut fields) = (Vec::new(), Vec::<LakeField>::new());
        for TableColumn { name, .. } in given {
            let in_any_case = || all.iter().position(|it| it.name.to_lowercase() == name.to_lowercase());
            let Some(at) = all.iter().position(|it| it.name == *name).or_else(in_any_case) else {
                bail!(Error::new(SqlState::UNDEFINED_COLUMN, format!("the table has no column \"{name}\"")));
            };
            let twice = Error::new(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once"));
            ensure!(!fields.contains(&all[at]), twice);
            let declared = &schema["fields"][at]["type"];
            let plain = if declared.is_string() { declared } else { &declared["element"] };
            // A reader would refuse other bytes than those of the fixed length, and NULLs in a list that has none.
            let is_written =
                plain.as_str().is_some_and(|it| !it.starts_with("fixed")) && declared["element-required"] != true;
            let Some(ty) = all[at].sql_type().ok().filter(|_| is_written) else {
                return unsupported(format!("writing column \"{name}\" of the Iceberg type {declared}"));
            };
            columns.push(TableColumn { name: all[at].name.clone(), ty, not_null: is_required(at) });
            fields.push(all[at].clone());
        }
        if let Some(at) = (0..all.len()).find(|&at| is_required(at) && !fields.contains(&all[at])) {
            bail!(Error::new(SqlState::NOT_NULL_VIOLATION, format!("the table requires column \"{}\"", all[at].name)));
        }

        let (mut partitions, mut source_types) = (Vec::new(), Vec::new());
        for json in items(&spec["fields"]) {
            let PartitionField { source, transform } = PartitionField::parse(json)?;
            let ty = match all.iter().find(|it| Some(it.id) == source).map(|it| &it.kind) {
                Some(&FieldKind::Plain(ty)) if transform.takes(ty) => ty,
                _ => return unsupported(format!("writing to a table with the partition field {json}")),
            };
            partitions.push((fields.iter().position(|it| Some(it.id) == source), transform));
            source_types.push(ty);
        }
        let folder =
            metadata.get("location")?.as_str().context("the table has no location")?.trim_end_matches('/').into();
        let data_folder = match metadata.get("properties")?["write.data.path"].as_str() {
            Some(path) => path.trim_end_matches('/').into(),
            None => format!("{folder}/data"),
        };
        Ok(Self {
            folder,
            data_folder,
            columns,
            fields,
            partitions,
            source_types,
            uuid: metadata.get("table-uuid")?,
            schema,
            spec,
        })
    }

    /// Files that were written for it are right for a table that has changed in nothing but its rows. If it `was_new`, a rival
    /// may have made the same one first.
    pub fn check_unchanged(&self, metadata: &Metadata, was_new: bool) -> Result<()> {
        let (schema, spec) = schema_and_spec(metadata)?;
        let is_same = (was_new || metadata.get("table-uuid")? == self.uuid)
            && metadata.format()? == FORMAT
            && (&schema["fields"], &spec) == (&self.schema["fields"], &self.spec);
        ensure!(
            is_same,
            Error::new(SqlState::SERIALIZATION_FAILURE, "the Iceberg table's definition has changed meanwhile")
        );
        Ok(())
    }
}

fn schema_and_spec(metadata: &Metadata) -> Result<(Json, Json)> {
    let (id, specs) = (metadata.get("default-spec-id")?, metadata.get("partition-specs")?);
    let spec = items(&specs).iter().find(|it| it["spec-id"] == id).context("the table lacks its partition spec")?;
    Ok((metadata.schema(metadata.version(&Moment::Current)?.schema)?, spec.clone()))
}

/// The schema and the partition spec of a table that does not exist yet.
pub struct Definition {
    schema: Json,
    spec: Json,
    last_id: usize,
}

impl Definition {
    /// `partition_by` is like `country, day(ordered_at), bucket(16, id)`.
    pub fn new(columns: &[TableColumn], partition_by: &str) -> Result<Self> {
        let (mut fields, mut last_id) = (Vec::new(), columns.len());
        for (at, TableColumn { name, ty, .. }) in columns.iter().enumerate() {
            let Some(plain) = type_name(ty.scalar()) else {
                let hint = "Cast it to numeric(38, 10), to text, or to another type that Iceberg has.";
                let message = format!("Iceberg has no type for column \"{name}\", which is of type {ty}\n{hint}");
                bail!(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
            };
            last_id += usize::from(ty.is_array());
            let list = json!({ "type": "list", "element-id": last_id, "element": plain, "element-required": false });
            let ty = if ty.is_array() { list } else { plain.into() };
            fields.push(json!({ "id": at + 1, "name": name, "required": false, "type": ty }));
        }
        let mut partitions = Vec::<Json>::new();
        for term in terms(partition_by) {
            let invalid = || Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("cannot partition by {term}"));
            let (transform, source, suffix) = match term.strip_suffix(')').and_then(|it| it.split_once('(')) {
                None => ("identity".into(), term, String::new()),
                Some((function, arguments)) => {
                    let function = function.trim().to_lowercase();
                    match arguments.split_once(',') {
                        Some((number, source)) => {
                            (format!("{function}[{}]", number.trim()), source, format!("_{function}"))
                        }
                        None => (function.clone(), arguments, format!("_{function}")),
                    }
                }
            };
            let fits = |it: &TableColumn| it.name == source.trim() && !it.ty.is_array();
            let at = columns.iter().position(fits).ok_or_else(invalid)?;
            let name = format!("{}{suffix}", columns[at].name);
            let is_taken = partitions.iter().any(|it| it["name"] == name)
                || !suffix.is_empty() && columns.iter().any(|it| it.name == name);
            ensure!(!is_taken && Transform::parse(&transform) != Transform::Unknown, invalid());
            let id = FIRST_PARTITION_ID + partitions.len();
            partitions.push(json!({ "source-id": at + 1, "field-id": id, "name": name, "transform": transform }));
        }
        let schema = json!({ "type": "struct", "schema-id": 0, "fields": fields });
        Ok(Self { schema, spec: json!({ "spec-id": 0, "fields": partitions }), last_id })
    }

    /// That of the empty table.
    pub fn metadata(&self, folder: &str) -> Result<Metadata> {
        let json = json!({
            "format-version": FORMAT,
            "table-uuid": random_uuid(),
            "location": folder,
            "last-sequence-number": 0,
            "last-column-id": self.last_id,
            "schemas": [self.schema],
            "current-schema-id": 0,
            "partition-specs": [self.spec],
            "default-spec-id": 0,
            "last-partition-id": FIRST_PARTITION_ID - 1 + items(&self.spec["fields"]).len(),
            "sort-orders": [{ "order-id": 0, "fields": [] }],
            "default-sort-order-id": 0,
            "properties": {},
        });
        Metadata::parse(json.to_string().as_bytes())
    }

    /// Has a REST catalog answer with the metadata of the empty table, and not make it yet.
    pub fn staging_request(&self, name: &str) -> Json {
        json!({ "name": name, "schema": self.schema, "partition-spec": self.spec, "stage-create": true })
    }

    /// Whether an existing table is partitioned as this one would be. `columns` are those that it was made with.
    pub fn has_partitions_of(&self, target: &Target) -> Result<bool> {
        let own = |it: &Json| {
            Ok((Some(number_in(it, "source-id")? as usize - 1), Transform::parse(text_in(it, "transform")?)))
        };
        Ok(items(&self.spec["fields"]).iter().map(own).collect::<Result<Vec<_>>>()? == target.partitions)
    }
}

/// Those between the commas that are in no parentheses.
fn terms(list: &str) -> impl Iterator<Item = &str> {
    let mut depth = 0;
    let is_separator = move |letter| {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        letter == ',' && depth == 0
    };
    list.split(is_separator).map(str::trim).filter(|term| !term.is_empty())
}

fn type_name(ty: Type) -> Option<String> {
    let ty = match ty.unrounded() {
        Type::Numeric(Numeric { precision, scale }) => return Some(format!("decimal({precision}, {scale})")),
        Type::SmallInt => Type::Integer,
        Type::Json | Type::Jsonb | Type::Enum(_) => Type::Text,
        ty if ty.is_string() => Type::Text,
        ty => ty,
    };
    TYPES.iter().find(|it| it.1 == ty).map(|it| it.0.into())
}

/// Of version 4.
pub fn random_uuid() -> String {
    uuid_text(rand::random::<u128>() & !(0xf << 76 | 3 << 62) | 4 << 76 | 2 << 62)
}
