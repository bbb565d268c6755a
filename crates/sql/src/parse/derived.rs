//! The grammar of the statements on derived tables.

use model::Result;
use sqlparser::ast;

use super::{Layout, reader::Reader};
use crate::DerivedCommand;

#[derive(Debug)]
pub enum DerivedSyntax {
    Create {
        name: String,
        query: Box<ast::Query>,
        layout: Layout,
        text: String,
    },
    /// It has no name to resolve.
    Other(DerivedCommand),
}

impl Reader<'_> {
    pub fn derived_command(&mut self) -> Result<Option<DerivedSyntax>> {
        if self.eat("create derived table") {
            let name = self.word()?;
            self.expect("as")?;
            let (query, cluster_by, distributed) = (self.query()?, self.cluster_by()?, self.distributed()?);
            let cluster_by = if cluster_by.is_some() { cluster_by } else { self.cluster_by()? }.unwrap_or_default();
            return Ok(Some(DerivedSyntax::Create {
                name,
                query,
                layout: Layout { distributed, cluster_by, partition_by: None },
                text: String::new(),
            }));
        }
        let command = if self.eat("refresh derived table") {
            DerivedCommand::Refresh(self.word()?)
        } else if self.eat("rebuild derived table") {
            DerivedCommand::Rebuild(self.word()?)
        } else if self.eat("drop derived table") {
            DerivedCommand::Drop { if_exists: self.eat("if exists"), name: self.word()? }
        } else if let Some(phrase) = self.eat_any(&["pause derived tables", "resume derived tables"]) {
            DerivedCommand::Pause(phrase.starts_with("pause"))
        } else {
            return Ok(None);
        };
        Ok(Some(DerivedSyntax::Other(command)))
    }
}
