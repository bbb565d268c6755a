//! The names of enum types. Like a named sequence, such a type is stored as a table without rows.

use std::sync::Arc;

use model::{FullName, PUBLIC, Result, SqlState, Table, TableColumn, Type, enums::EnumId};
use sqlparser::ast::{ArrayElemTypeDef, DataType};

use super::{Resolver, fail, relations::Named};
use crate::parse::{Name, sql_type};

impl Resolver<'_> {
    pub fn enum_named(&self, name: &Name) -> Result<Arc<Table>> {
        self.check_database(name)?;
        match self.look_up(name) {
            Some((_, Named::Table(table))) if table.properties.labels.is_some() => Ok(table),
            _ => fail(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist")),
        }
    }

    /// The enum type that a stored text means by this, or by its elements.
    pub fn stored_enum(&self, written: &DataType) -> Option<Arc<Table>> {
        match written {
            DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => self.stored_enum(element),
            DataType::Custom(name, _) if sql_type(written).is_err() => self.stored_enum_named(&Name::new(name).ok()?),
            _ => None,
        }
    }

    pub fn stored_enum_named(&self, name: &Name) -> Option<Arc<Table>> {
        let meant = self.schema.table(&FullName::new(name.schema.as_deref().unwrap_or(PUBLIC), &name.name));
        meant.filter(|table| table.properties.labels.is_some())
    }

    /// Makes the labels of these columns' types known to casts.
    pub fn note_enums(&self, columns: &[TableColumn]) {
        enums_of(columns).for_each(|id| self.note_enum(id));
    }

    pub fn note_enum(&self, id: EnumId) {
        let known = &self.enums;
        if known.get(id).is_none()
            && let Some(definition) = self.schema.table_by_origin(id.origin())
        {
            known.add(definition);
        }
    }
}

fn enums_of(columns: &[TableColumn]) -> impl Iterator<Item = EnumId> {
    columns.iter().filter_map(|column| if let Type::Enum(id) = column.ty.scalar() { Some(id) } else { None })
}

/// The column as clients and files have it, who know only the labels of an enum type.
pub fn with_labels(column: &TableColumn) -> TableColumn {
    let text = if column.ty.is_array() { Type::TEXTS } else { Type::Text };
    TableColumn { ty: if let Type::Enum(_) = column.ty.scalar() { text } else { column.ty }, ..column.clone() }
}
