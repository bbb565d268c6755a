//! Where one of a table's files has each column. That follows from ids or stored names, never from today's names.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::datatypes::{Field, Fields};
use model::{
    Error, TableColumn, Type, Value,
    files::{OtherColumns, Shape},
    lake::{DataFile, LakeField, LakeTable},
};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use super::reshape::{Reshape, missing};
use crate::{
    exact::Conversion,
    explained,
    matching::Origin,
    parquet::{ParquetColumn, ParquetFile, Stored},
    values::Target,
};

/// The origin of each column, and the conversions of the file's own, in their order.
type Matched = (Vec<Origin>, Vec<(usize, ParquetColumn)>);

/// The columns that a file is read as.
pub struct Wanted<'a> {
    pub shape: Arc<Shape>,
    /// One for each column of `shape`.
    fields: Vec<Option<&'a LakeField>>,
    /// They hold whatever the file has.
    constants: &'a [(i32, Value)],
    uses_ids: bool,
}

impl<'a> Wanted<'a> {
    /// For the data file at this index.
    pub fn of(table: &'a LakeTable, file: usize, shape: &Arc<Shape>) -> Self {
        let (fields, constants) = (table.fields.iter().map(Option::as_ref).collect(), &table.files[file].constants);
        Self { shape: shape.clone(), fields, constants, uses_ids: table.uses_ids }
    }

    /// Plain fields of Iceberg in their own types, from a data file or else from a file of deletes.
    pub fn key(fields: &'a [LakeField], file: Option<&'a DataFile>) -> Self {
        let column = |it: &LakeField| TableColumn {
            name: it.name.clone(),
            ty: it.sql_type().unwrap_or(Type::Unknown),
            not_null: false,
        };
        let (columns, others) = (fields.iter().map(column).collect(), OtherColumns::Ignored);
        let shape = Arc::new(Shape { columns, defaulted: Vec::new(), from_folders: Vec::new(), others });
        Self {
            shape,
            fields: fields.iter().map(Some).collect(),
            constants: file.map_or(&[], |it| &it.constants),
            uses_ids: true,
        }
    }

    /// Only the columns at `positions` are looked for.
    pub fn matched(&self, file: &ParquetFile, positions: &[usize], conversion: Conversion) -> Result<Matched> {
        let (mut origins, mut columns, stored) = (vec![Origin::Absent; self.fields.len()], Vec::new(), file.fields());
        let has_ids = stored.iter().any(|it| id_of(it).is_some());
        let is_known = |field: &&LakeField| has_ids || !self.uses_ids || !field.stored_names.is_empty();
        ensure!(
            self.fields.iter().flatten().any(is_known) || self.fields.iter().all(Option::is_none),
            Error::unsupported("a file without field ids, in a table without a name mapping,")
        );
        for &at in positions {
            let Some(field) = self.fields[at] else { continue };
            let (to, ty) = (&self.shape.columns[at], field.sql_type().ok().context("a column's type cannot be read")?);
            let target = Target::new(to.clone(), conversion, Box::new(|| Ok(None)));
            let constant = self.constants.iter().find(|it| it.0 == field.id).map(|it| &it.1);
            origins[at] = match (constant, position(stored, field, self.uses_ids)) {
                (None, Some(own)) => {
                    let from = file.stored(own)?;
                    let column = ParquetColumn::new(Stored { ty: meant(from.ty, ty), ..from }, ty, target);
                    let reshape = (ty == Type::Jsonb)
                        .then(|| Reshape::new(stored[own].data_type(), field, self.uses_ids, self.constants));
                    columns.push((own, column.map_err(explained)?.reshaped(reshape.transpose()?)));
                    Origin::File(own)
                }
                _ => match constant.map_or_else(|| missing(field, self.uses_ids, self.constants), Ok)? {
                    Value::Null if !to.not_null => Origin::Absent,
                    value => {
                        let column = ParquetColumn::new(Stored::plain(ty), ty, target).map_err(explained)?;
                        Origin::Folder(column.convert(&Value::to_array(ty, [value])).map_err(explained)?)
                    }
                },
            };
        }
        columns.sort_by_key(|it| it.0);
        columns.dedup_by_key(|it| it.0);
        Ok((origins, columns))
    }
}

fn id_of(field: &Field) -> Option<i32> {
    field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok()
}

/// Among the columns of a file, or the members of one of its structs.
pub fn position(stored: &Fields, field: &LakeField, uses_ids: bool) -> Option<usize> {
    if uses_ids && stored.iter().any(|it| id_of(it).is_some()) {
        return stored.iter().position(|it| id_of(it) == Some(field.id));
    }
    // Delta Lake's names are the same in any case.
    let is_like = |it: &Field| field.stored_names.iter().any(|name| name.to_lowercase() == it.name().to_lowercase());
    let same = stored.iter().position(|it| field.stored_names.contains(it.name()));
    same.or_else(|| stored.iter().position(|it| !uses_ids && is_like(it)))
}

/// The type of a file's values, where the table knows more than the file: whether a time is in UTC, and what bytes mean.
fn meant(stored: Type, declared: Type) -> Type {
    use Type::*;
    match (stored.scalar(), declared.scalar()) {
        (Timestamp | TimestampTz, Timestamp | TimestampTz) | (Bytea, Uuid)
            if stored.is_array() == declared.is_array() =>
        {
            declared
        }
        _ => stored,
    }
}
