//! The steps that one change of a definition brings with it.

use model::{Result, partitions::PartitionEvent};

use super::DefinitionBinder;
use crate::Statement;

impl DefinitionBinder<'_, '_> {
    /// The statement, with what it takes to keep partitions, the counts of foreign keys and the constants of views in step with it.
    pub fn with_consequences(&self, statement: Statement) -> Result<Statement> {
        let (tag, before, after) = match &statement {
            Statement::Drop { tag, views, tables, .. } => (*tag, self.before_dropping(views, tables)?, Vec::new()),
            Statement::CreateTable { table, .. } => ("CREATE TABLE", Vec::new(), self.recounted(None, table)),
            Statement::AlterTable(Some(it)) => (
                it.tag,
                Vec::new(),
                [self.partitions_following(&it.new)?, self.recounted(Some((&it.old, &it.dependents)), &it.new)]
                    .concat(),
            ),
            Statement::RenameView { tag, old, .. } => {
                if let Some(partition) = self.resolver().as_partition(old.clone()) {
                    self.resolver().note_partition_event(&partition, PartitionEvent::Renamed);
                }
                (*tag, Vec::new(), Vec::new())
            }
            _ => return Ok(statement),
        };
        let (first, last) = self.constants_following(&statement)?;
        let (before, after) = ([first, before].concat(), [after, last].concat());
        Ok(match before.len() + after.len() {
            0 => statement,
            _ => Statement::Steps { tag, steps: before.into_iter().chain([statement]).chain(after).collect() },
        })
    }
}
