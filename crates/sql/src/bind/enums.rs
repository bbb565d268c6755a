//! Enum types: their statements, and their names where a type is expected.
//!
//! Like a named sequence, an enum type is stored as a table without rows.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Distribution, Error, FullName, PUBLIC, Result, SqlState, Table, TableColumn, Type,
    enums::{EnumId, FURTHER_RANK, Labels},
    interrupt,
};
use sqlparser::ast::{ArrayElemTypeDef, DataType};

use super::{Binder, fail, refuse, relations::Named};
use crate::{
    Statement,
    parse::{MAX_NAME_BYTES, Name, TypeCommand, sql_type},
};

impl Binder<'_> {
    pub fn type_command(&self, command: &TypeCommand) -> Result<Statement> {
        match command {
            TypeCommand::Create { name, labels } => {
                let name = self.new_name(name)?;
                self.check_permanent_schema(&name.schema, "a type in")?;
                if self.find(&name).is_some() {
                    return fail(SqlState::DUPLICATE_OBJECT, format!("type \"{}\" already exists", name.name));
                }
                let column = TableColumn { name: "label".into(), ty: Type::Text, not_null: false };
                let mut table = Table::new(Default::default(), name, vec![column], Distribution::Hashed(vec![0]));
                let own = table.properties.labels.insert(Labels::default());
                labels.iter().enumerate().try_for_each(|(at, label)| add_label(own, at, label))?;
                Ok(Statement::CreateTable { table, if_not_exists: false, query: None, on_commit: None })
            }
            TypeCommand::AddLabel { name, if_not_exists, label, place } => {
                let old = self.enum_named(name)?;
                let mut new = Table::clone(&old);
                let labels = new.properties.labels.get_or_insert_default();
                let at = match place {
                    None => labels.names().count(),
                    Some((other, is_after)) => match labels.names().position(|own| own == other) {
                        Some(at) => at + usize::from(*is_after),
                        None => {
                            return fail(
                                SqlState::INVALID_PARAMETER_VALUE,
                                format!("\"{other}\" is not an existing enum label"),
                            );
                        }
                    },
                };
                if !(*if_not_exists && labels.names().contains(&label.as_str())) {
                    add_label(labels, at, label)?;
                }
                Ok(Statement::Annotate { tag: "ALTER TYPE", tables: vec![(old, new)] })
            }
            TypeCommand::Drop { names, if_exists, cascade } => {
                let present = names.iter().filter(|name| !if_exists || self.look_up(name).is_some());
                let tables: Vec<_> = present.map(|name| self.enum_named(name)).try_collect()?;
                let what = format!("type {}", names.iter().join(", "));
                self.dropping(("DROP TYPE", what), tables, Vec::new(), Vec::new(), *cascade)
            }
        }
    }

    fn enum_named(&self, name: &Name) -> Result<Arc<Table>> {
        self.check_database(name)?;
        match self.look_up(name) {
            Some((_, Named::Table(table))) if table.properties.labels.is_some() => Ok(table),
            _ => fail(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist")),
        }
    }

    /// As `sql_type`, but it finds enum types too.
    pub fn type_written(&self, written: &DataType) -> Result<Type> {
        let name = match (sql_type(written), written) {
            (Err(error), _) if error.state != SqlState::UNDEFINED_OBJECT => return Err(error),
            (Err(_), DataType::Array(ArrayElemTypeDef::SquareBracket(element, _))) => {
                return Ok(self.type_written(element)?.scalar().array().expect("an enum type has arrays"));
            }
            (Err(_), DataType::Custom(name, modifiers)) if modifiers.is_empty() => Name::new(name)?,
            (built_in, _) => return built_in,
        };
        let definition = if self.is_in_formula || self.defined_view.is_some() || !self.open_views.is_empty() {
            self.enum_in_stored_text(&name)?
        } else {
            self.enum_named(&name)?
        };
        let id =
            EnumId::of(definition.origin).ok_or_else(|| Error::unsupported("a type made after 16 million tables"))?;
        self.note_enum(id);
        Ok(Type::Enum(id))
    }

    /// Such a text is bound again under other search paths, and must always mean the same.
    fn enum_in_stored_text(&self, name: &Name) -> Result<Arc<Table>> {
        let meant = self.stored_enum_named(name);
        if self.open_views.is_empty() && (self.defined_view.is_some() || self.draws.is_defining) {
            let is_other = Some(self.enum_named(name)?) != meant;
            refuse(&[(is_other, "leaving out the schema of a type outside public, in a view, a default or a CHECK,")])?;
        }
        meant.ok_or_else(|| Error::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist")))
    }

    /// The enum type that a stored text means by this, or by its elements.
    pub fn stored_enum(&self, written: &DataType) -> Option<Arc<Table>> {
        match written {
            DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => self.stored_enum(element),
            DataType::Custom(name, _) if sql_type(written).is_err() => self.stored_enum_named(&Name::new(name).ok()?),
            _ => None,
        }
    }

    fn stored_enum_named(&self, name: &Name) -> Option<Arc<Table>> {
        let meant = self.schema.table(&FullName::new(name.schema.as_deref().unwrap_or(PUBLIC), &name.name));
        meant.filter(|table| table.properties.labels.is_some())
    }

    /// Makes the labels of these columns' types known to casts.
    pub fn note_enums(&self, columns: &[TableColumn]) {
        enums_of(columns).for_each(|id| self.note_enum(id));
    }

    fn note_enum(&self, id: EnumId) {
        let known = &self.environment.enums;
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

fn add_label(labels: &mut Labels, at: usize, label: &str) -> Result<()> {
    interrupt::poll();
    if label.len() > MAX_NAME_BYTES || label.starts_with(FURTHER_RANK) {
        return fail(SqlState::INVALID_NAME, format!("invalid enum label \"{label}\""));
    } else if labels.names().contains(&label) {
        return fail(SqlState::DUPLICATE_OBJECT, format!("enum label \"{label}\" already exists"));
    }
    let is_full =
        || Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the enum type has no room for another label in this place");
    labels.insert(at, label).ok_or_else(is_full)
}
