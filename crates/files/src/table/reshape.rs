//! A nested column as the table defines it today. Its members may have been renamed, added, dropped or widened since a
//! file was written.

use std::sync::Arc;

use anyhow::bail;
use arrow::{
    array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray, UInt32Array, new_null_array},
    compute::take,
    datatypes::{DataType, Field},
};
use formats::columns;
use model::{
    Error, Result, Type, Value,
    lake::{FieldKind, LakeField},
};

use super::columns::position;

pub enum Reshape {
    Plain(Type),
    List(Box<Reshape>),
    Map(Vec<Reshape>),
    Struct(Vec<(String, Member)>),
}

pub enum Member {
    /// At this position of the file's struct.
    Stored(usize, Reshape),
    Default(Type, Value),
}

impl Reshape {
    /// `stored` has the file's field ids. The `constants` of its partition supply the members that it lacks.
    pub fn new(
        stored: &DataType,
        field: &LakeField,
        uses_ids: bool,
        constants: &[(i32, Value)],
    ) -> anyhow::Result<Self> {
        let of = |stored: &Field, field| Self::new(stored.data_type(), field, uses_ids, constants);
        Ok(match (stored, &field.kind) {
            (_, FieldKind::Plain(ty) | FieldKind::Nanoseconds(ty)) if !stored.is_nested() => Self::Plain(*ty),
            (DataType::List(stored), FieldKind::List(item)) => Self::List(Box::new(of(stored, item)?)),
            (DataType::Map(entries, _), FieldKind::Map(parts))
                if let DataType::Struct(stored) = entries.data_type() =>
            {
                Self::Map(
                    stored.iter().zip(parts).map(|(stored, part)| of(stored, part)).collect::<anyhow::Result<_>>()?,
                )
            }
            (DataType::Struct(stored), FieldKind::Struct(members)) => {
                let mut all = Vec::new();
                for field in members {
                    let member = match position(stored, field, uses_ids) {
                        Some(at) => Member::Stored(at, of(&stored[at], field)?),
                        None => Member::Default(
                            field.sql_type().unwrap_or(Type::Text),
                            missing(field, uses_ids, constants)?.clone(),
                        ),
                    };
                    all.push((field.name.clone(), member));
                }
                Self::Struct(all)
            }
            _ => bail!("the file's \"{}\" is not of the type that the table gives it", field.name),
        })
    }

    pub fn apply(&self, array: &ArrayRef) -> Result<ArrayRef> {
        let field = |name: &str, array: &ArrayRef| Arc::new(Field::new(name, array.data_type().clone(), true));
        let nulls = array.nulls().cloned();
        Ok(match self {
            Self::Plain(ty) => plain(array, *ty)?,
            Self::List(item) => {
                let lists = array.as_list::<i32>();
                let items = item.apply(lists.values())?;
                Arc::new(ListArray::try_new(field("item", &items), lists.offsets().clone(), items, nulls)?)
            }
            Self::Map(parts) => {
                let maps = array.as_map();
                let (keys, values) = (parts[0].apply(maps.keys())?, parts[1].apply(maps.values())?);
                let key = Arc::new(Field::new("key", keys.data_type().clone(), false));
                let entries = StructArray::try_new([key, field("value", &values)].into(), vec![keys, values], None)?;
                let entry = Arc::new(Field::new("entries", entries.data_type().clone(), false));
                Arc::new(MapArray::try_new(entry, maps.offsets().clone(), entries, nulls, false)?)
            }
            Self::Struct(members) => {
                let member = |(_, member): &(String, Member)| match member {
                    Member::Stored(at, reshape) => reshape.apply(array.as_struct().column(*at)),
                    Member::Default(_, Value::Null) => Ok(new_null_array(&DataType::Boolean, array.len())),
                    Member::Default(ty, value) => plain(
                        &take(&Value::to_array(*ty, [value]), &UInt32Array::from_value(0, array.len()), None)?,
                        *ty,
                    ),
                };
                let arrays = members.iter().map(member).collect::<Result<Vec<_>>>()?;
                let fields = members.iter().zip(&arrays).map(|(member, array)| field(&member.0, array)).collect();
                Arc::new(StructArray::try_new_with_length(fields, arrays, nulls, array.len())?)
            }
        })
    }
}

/// The value of a column or a member in a file that lacks it.
pub fn missing<'a>(field: &'a LakeField, uses_ids: bool, constants: &'a [(i32, Value)]) -> anyhow::Result<&'a Value> {
    // Without ids in its files, a table's ids are unique only among siblings, and no member has a constant.
    let constant = |field: &LakeField| constants.iter().find(|it| uses_ids && it.0 == field.id).map(|it| &it.1);
    if field.members().into_iter().filter_map(constant).any(|value| *value != Value::Null) {
        bail!(Error::unsupported(format!(
            "a file without the struct \"{}\" that its partition is taken from",
            field.name
        )));
    }
    Ok(constant(field).unwrap_or(&field.default))
}

/// In an Arrow type that `to_jsonb` prints as it would a value of `ty`.
fn plain(array: &ArrayRef, ty: Type) -> Result<ArrayRef> {
    match ty {
        _ if array.data_type().is_null() => Ok(array.clone()),
        Type::Uuid | Type::Time => Ok(columns::as_text(&columns::convert(array, ty)?, ty)),
        Type::Double | Type::Numeric(_) | Type::Timestamp | Type::TimestampTz | Type::Text => {
            columns::convert(array, ty)
        }
        _ => Ok(array.clone()),
    }
}
