//! The grammar of clones, and of the statements that bring tables back or erase their past.

use model::Result;
use sqlparser::ast;

use super::{Lifetime, Name, Syntax, reader::Reader};

#[derive(Debug)]
pub enum HistoryCommand {
    Clone { name: Name, if_not_exists: bool, lifetime: Lifetime, source: Name, time: Option<Box<ast::Expr>> },
    Undrop(Name),
    Purge(Vec<Name>),
    DropAndPurge { names: Vec<Name>, if_exists: bool, cascade: bool },
}

impl From<HistoryCommand> for Syntax {
    fn from(command: HistoryCommand) -> Self {
        Self::History(Box::new(command))
    }
}

impl Reader<'_> {
    /// After CREATE TABLE name CLONE.
    pub fn clone_of(&mut self, name: Name, if_not_exists: bool, lifetime: Lifetime) -> Result<Syntax> {
        let source = self.name()?;
        let time = self.eat("for system_time as of").then(|| self.expr().map(Box::new)).transpose()?;
        Ok(HistoryCommand::Clone { name, if_not_exists, lifetime, source, time }.into())
    }

    pub fn history_command(&mut self) -> Result<Option<Syntax>> {
        Ok(Some(if self.eat("undrop") {
            self.expect("table")?;
            HistoryCommand::Undrop(self.name()?).into()
        } else if self.eat("purge") {
            self.expect("table")?;
            HistoryCommand::Purge(self.list(Self::name)?).into()
        } else {
            return Ok(None);
        }))
    }
}
