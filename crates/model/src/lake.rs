//! One snapshot of an Iceberg or Delta Lake table, as nodes need it to read the table's Parquet files.

use serde::{Deserialize, Serialize};

use crate::{Result, Type, Value};

/// What a table's log says about the files of a `FileSet`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LakeTable {
    /// One for each column of the `Shape`. None if the table has no such column.
    pub fields: Vec<Option<LakeField>>,
    /// Whether files know their columns by `LakeField::id`.
    pub uses_ids: bool,
    /// One for each file of the set.
    pub files: Vec<DataFile>,
    pub position_deletes: Vec<DeleteFile>,
    pub equality_deletes: Vec<EqualityDeletes>,
}

/// A column, or a part of a nested one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LakeField {
    pub name: String,
    /// It is unique among its siblings, even if files do not have it.
    pub id: i32,
    /// What it is called in files that have no ids.
    pub stored_names: Vec<String>,
    pub kind: FieldKind,
    /// Its value in files that lack it.
    pub default: Value,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldKind {
    Plain(Type),
    /// A timestamp that is stored, and described, in nanoseconds.
    Nanoseconds(Type),
    List(Box<LakeField>),
    /// The key and the value.
    Map(Vec<LakeField>),
    Struct(Vec<LakeField>),
    /// With the format's name of the type.
    Unreadable(String),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataFile {
    /// With the deleted ones. None if the log does not say.
    pub rows: Option<u64>,
    /// The values that all of its rows have, by field id.
    pub constants: Vec<(i32, Value)>,
    pub buckets: Vec<Bucket>,
    /// An encoded `Vec<FieldBounds>`, which takes a fifth of the memory in this form.
    pub bounds: Vec<u8>,
    pub deleted: DeletedRows,
    /// Equality deletes with a higher one apply to it.
    pub sequence: i64,
    /// Indexes into `LakeTable::equality_deletes`.
    pub equality_deletes: Vec<u32>,
}

/// All values of a field in a file have this one of Iceberg's `count` hash buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    pub field: i32,
    pub count: u32,
    pub number: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldBounds {
    pub field: i32,
    pub nulls: Option<u64>,
    /// No value is below the first, or above the second.
    pub range: Option<(Value, Value)>,
}

/// Where the positions of a file's deleted rows are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeletedRows {
    #[default]
    None,
    /// A deletion vector between its length and its checksum, in a file below the location.
    Vector {
        path: String,
        offset: u64,
        bytes: u64,
        rows: u64,
    },
    InlineVector {
        vector: Vec<u8>,
        rows: u64,
    },
    /// Indexes into `LakeTable::position_deletes`. Those files know this one by `name`.
    Listed {
        name: String,
        files: Vec<u32>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeleteFile {
    /// Below the location.
    pub path: String,
    pub bytes: u64,
    pub sequence: i64,
}

/// The files that delete rows of one partition, or of all, by the same key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EqualityDeletes {
    pub key: Vec<LakeField>,
    pub files: Vec<DeleteFile>,
}

/// The newest state of a table when a statement first named it. The statement reads no later one, however it names the table.
#[derive(Clone, Debug, PartialEq)]
pub struct LakeHead {
    pub folder: String,
    /// As the table's format puts it.
    pub state: String,
}

impl LakeField {
    /// Those of a struct, and of the structs among them.
    pub fn members(&self) -> Vec<&Self> {
        let FieldKind::Struct(members) = &self.kind else { return Vec::new() };
        members.iter().flat_map(|member| [vec![member], member.members()].concat()).collect()
    }

    /// A list of plain values is an array, and any other nesting a document. The error is the name of a type.
    pub fn sql_type(&self) -> Result<Type, &str> {
        match &self.kind {
            FieldKind::Plain(ty) | FieldKind::Nanoseconds(ty) => Ok(*ty),
            FieldKind::List(item) => {
                let is_plain = matches!(item.kind, FieldKind::Plain(_) | FieldKind::Nanoseconds(_));
                Ok(item.sql_type()?.array().filter(|_| is_plain).unwrap_or(Type::Jsonb))
            }
            FieldKind::Map(parts) | FieldKind::Struct(parts) => {
                parts.iter().try_for_each(|part| part.sql_type().map(drop)).map(|()| Type::Jsonb)
            }
            FieldKind::Unreadable(name) => Err(name),
        }
    }
}

impl DataFile {
    pub fn constant(&self, field: i32) -> Option<&Value> {
        self.constants.iter().find(|it| it.0 == field).map(|it| &it.1)
    }

    pub fn field_bounds(&self) -> Result<Vec<FieldBounds>> {
        if self.bounds.is_empty() { Ok(Vec::new()) } else { crate::decode(&self.bounds) }
    }

    pub fn set_bounds(&mut self, bounds: &[FieldBounds]) {
        self.bounds = crate::encode(bounds).to_vec();
    }
}
