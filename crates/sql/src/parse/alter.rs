//! The grammar of ALTER TABLE and ALTER VIEW.

use model::{Error, Result, TableColumn};
use sqlparser::tokenizer::Token;

use super::{Distributed, Syntax, reader::Reader};

#[derive(Debug)]
pub enum Action {
    Rename(String),
    RenameColumn { old: String, new: String },
    SetSchema(String),
    AddColumn { column: TableColumn, if_not_exists: bool },
    Distribute(Distributed),
}

impl Reader<'_> {
    /// After ALTER.
    pub fn alter(&mut self) -> Result<Syntax> {
        let only_view = self.eat("view");
        if !only_view && !self.eat("table") {
            return Err(Error::unsupported(format!("ALTER {}", self.word()?.to_uppercase())));
        }
        let if_exists = self.eat("if exists");
        self.eat("only");
        let name = self.name()?;
        self.refuse(&["rename constraint"], "ALTER TABLE")?;
        let actions = if self.eat("rename to") {
            vec![Action::Rename(self.word()?)]
        } else if self.eat_any(&["rename column", "rename"]).is_some() {
            let old = self.word()?;
            self.expect("to")?;
            vec![Action::RenameColumn { old, new: self.word()? }]
        } else if self.eat("set schema") {
            vec![Action::SetSchema(self.word()?)]
        } else {
            self.list(Self::action)?
        };
        Ok(Syntax::AlterTable { only_view, name, if_exists, actions })
    }

    /// One of those that may come in a list.
    fn action(&mut self) -> Result<Action> {
        if self.eat_any(&["add column", "add"]).is_some() {
            let if_not_exists = self.eat("if not exists");
            let column = self.column_definition("ALTER TABLE")?;
            if column.not_null {
                return Err(Error::unsupported("adding a column that is NOT NULL")
                    .with_detail("There are no defaults, so the rows that exist have NULL in it."));
            }
            Ok(Action::AddColumn { column, if_not_exists })
        } else if self.at_any(&["set"]) && *self.peek(1) == Token::SemiColon {
            self.advance();
            self.distributed().map(Action::Distribute)
        } else {
            Err(Error::unsupported(format!("this form of ALTER TABLE .. {}", self.word()?.to_uppercase())))
        }
    }
}
