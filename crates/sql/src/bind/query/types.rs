//! The names of types, among them those of the users.

use std::sync::Arc;

use model::{Error, Result, SqlState, Table, Type, enums::EnumId};
use sqlparser::ast::{ArrayElemTypeDef, DataType};

use super::{QueryBinder, refuse};
use crate::parse::{Name, sql_type};

impl QueryBinder<'_> {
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
        let definition =
            if self.is_in_formula || self.resolver.defined_view.is_some() || !self.resolver.open_views.is_empty() {
                self.enum_in_stored_text(&name)?
            } else {
                self.resolver.enum_named(&name)?
            };
        let id =
            EnumId::of(definition.origin).ok_or_else(|| Error::unsupported("a type made after 16 million tables"))?;
        self.resolver.note_enum(id);
        Ok(Type::Enum(id))
    }

    /// Such a text is bound again under other search paths, and must always mean the same.
    fn enum_in_stored_text(&self, name: &Name) -> Result<Arc<Table>> {
        let meant = self.resolver.stored_enum_named(name);
        if self.resolver.open_views.is_empty() && (self.resolver.defined_view.is_some() || self.draws.is_defining) {
            let is_other = Some(self.resolver.enum_named(name)?) != meant;
            refuse(&[(is_other, "leaving out the schema of a type outside public, in a view, a default or a CHECK,")])?;
        }
        meant.ok_or_else(|| Error::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist")))
    }
}
