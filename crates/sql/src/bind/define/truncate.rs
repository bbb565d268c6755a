//! TRUNCATE, of tables and of partitions.

use itertools::Itertools;
use model::{Result, acl::Privileges, partitions::PartitionEvent};

use super::{DefinitionBinder, refuse};
use crate::{
    Statement,
    bind::resolve::Resolver,
    parse::{self, Name},
};

impl DefinitionBinder<'_, '_> {
    pub fn truncate(&self, names: &[Name], restarts: bool, referencing: parse::Referencing) -> Result<Statement> {
        let (partitions, names): (Vec<_>, Vec<_>) = names
            .iter()
            .map(|name| self.resolver().partition_named(name).ok_or_else(|| name.clone()))
            .partition_result();
        let mut tables = self.resolver().named_tables(&names, Resolver::table)?;
        if referencing == parse::Referencing::Cascade {
            refuse(&[(!partitions.is_empty(), "TRUNCATE .. CASCADE of a partition")])?;
        }
        self.add_referencing(&mut tables, referencing)?;
        if restarts {
            self.add_owned_sequences(&mut tables);
        }
        let mut truncate = Statement::Truncate { tables, restarts };
        if partitions.is_empty() {
            return Ok(truncate);
        }
        self.needs_of(&mut truncate)?;
        for partition in &partitions {
            self.resolver().need(&partition.parent, Privileges::TRUNCATE);
            self.resolver().need_to_choose_by_bound(partition);
            self.resolver().rely_on_name_of(partition);
            self.resolver().note_partition_event(partition, PartitionEvent::Truncated);
        }
        let steps = partitions.iter().map(|partition| self.emptying(partition)).chain([Ok(truncate)]).try_collect()?;
        Ok(Statement::Steps { tag: "TRUNCATE TABLE", steps })
    }
}
