//! The steps that one change of a definition brings with it.

use model::{Result, partitions::PartitionEvent};

use super::{
    DefinitionBinder,
    regclass::{renamed_in_view, view_following},
};
use crate::Statement;

impl DefinitionBinder<'_, '_> {
    /// The statement, with what it takes to keep partitions, the counts of foreign keys and constants in step with it.
    pub fn with_consequences(&self, mut statement: Statement) -> Result<Statement> {
        let (tag, before, after) = match &mut statement {
            Statement::Drop { tag, views, tables, .. } => (*tag, self.before_dropping(views, tables)?, Vec::new()),
            Statement::CreateTable { table, .. } => ("CREATE TABLE", Vec::new(), self.recounted(None, table)),
            Statement::AlterTable(Some(it)) => {
                let renames = self.follow_within(it);
                let partitions = self.partitions_following(&it.old, &it.new)?.into_iter();
                it.dependents.partitions = partitions.map(|view| renamed_in_view(&view, &renames).into()).collect();
                (it.tag, self.views_following(&renames), self.recounted(Some((&it.old, &it.dependents)), &it.new))
            }
            Statement::RenameView { tag, old, new, .. } => {
                if let Some(partition) = self.resolver().as_partition(old.clone()) {
                    self.resolver().note_partition_event(&partition, PartitionEvent::Renamed);
                }
                let renames = [(old.name.clone(), new.name.clone())].into();
                let after = view_following(new.clone(), &renames).into_iter().chain(self.tables_following(&renames));
                (*tag, self.views_following(&renames), after.collect())
            }
            _ => return Ok(statement),
        };
        Ok(match before.len() + after.len() {
            0 => statement,
            _ => Statement::Steps { tag, steps: before.into_iter().chain([statement]).chain(after).collect() },
        })
    }
}
