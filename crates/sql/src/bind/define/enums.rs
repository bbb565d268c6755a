//! CREATE, ALTER and DROP TYPE.

use itertools::Itertools;
use model::{
    Distribution, Error, Result, SqlState, Table, TableColumn, Type,
    enums::{FURTHER_RANK, Labels},
    interrupt,
};

use super::{DefinitionBinder, fail};
use crate::{
    Statement,
    parse::{MAX_NAME_BYTES, TypeCommand},
};

impl DefinitionBinder<'_, '_> {
    pub fn type_command(&self, command: &TypeCommand) -> Result<Statement> {
        match command {
            TypeCommand::Create { name, labels } => {
                let name = self.resolver().new_name(name)?;
                self.resolver().check_permanent_schema(&name.schema, "a type in")?;
                if self.resolver().find(&name).is_some() {
                    return fail(SqlState::DUPLICATE_OBJECT, format!("type \"{}\" already exists", name.name));
                }
                let column = TableColumn { name: "label".into(), ty: Type::Text, not_null: false };
                let mut table = Table::new(Default::default(), name, vec![column], Distribution::Hashed(vec![0]));
                let own = table.properties.labels.insert(Labels::default());
                labels.iter().enumerate().try_for_each(|(at, label)| add_label(own, at, label))?;
                Ok(Statement::CreateTable { table, if_not_exists: false, query: None, on_commit: None, replaced: None })
            }
            TypeCommand::AddLabel { name, if_not_exists, label, place } => {
                let old = self.resolver().enum_named(name)?;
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
                let present = names.iter().filter(|name| !if_exists || self.resolver().look_up(name).is_some());
                let tables: Vec<_> = present.map(|name| self.resolver().enum_named(name)).try_collect()?;
                let what = format!("type {}", names.iter().join(", "));
                self.dropping(("DROP TYPE", what), tables, Vec::new(), Vec::new(), *cascade)
            }
        }
    }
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
