//! The grammar of ALTER TABLE and ALTER VIEW.

use model::{Error, Formula, Generated, Result};
use sqlparser::{ast, tokenizer::Token};

use super::{ColumnDefinition, Constraint, Distributed, SequenceDefinition, Syntax, reader::Reader};

#[derive(Debug)]
pub enum Action {
    Rename(String),
    RenameColumn { old: String, new: String },
    SetSchema(String),
    RenameConstraint { old: String, new: String },
    AddColumn { definition: Box<ColumnDefinition>, if_not_exists: bool },
    DropColumn { name: String, if_exists: bool, cascade: bool },
    AlterColumn { name: String, change: ColumnChange },
    AddConstraint(Constraint),
    DropConstraint { name: String, if_exists: bool, cascade: bool },
    Distribute(Distributed),
    ClusterBy(Vec<String>),
}

#[derive(Debug)]
pub enum ColumnChange {
    Default(Option<Formula>),
    NotNull(bool),
    Type { ty: Box<ast::DataType>, using: Option<Box<ast::Expr>> },
    AddIdentity(SequenceDefinition),
    DropIdentity { if_exists: bool },
    Generated(Generated),
    Restart(Option<i128>),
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
        let actions = if self.eat("rename to") {
            vec![Action::Rename(self.word()?)]
        } else if let Some(phrase) = self.eat_any(&["rename constraint", "rename column", "rename"]) {
            let old = self.word()?;
            self.expect("to")?;
            let new = self.word()?;
            vec![match phrase {
                "rename constraint" => Action::RenameConstraint { old, new },
                _ => Action::RenameColumn { old, new },
            }]
        } else if self.eat("set schema") {
            vec![Action::SetSchema(self.word()?)]
        } else {
            self.list(Self::action)?
        };
        Ok(Syntax::AlterTable { only_view, name, if_exists, actions })
    }

    /// One of those that may come in a list.
    fn action(&mut self) -> Result<Action> {
        let cascade = |reader: &mut Self| reader.eat_any(&["cascade", "restrict"]) == Some("cascade");
        if self.eat("add") {
            if let Some(constraint) = self.table_constraint("ALTER TABLE")? {
                return Ok(Action::AddConstraint(constraint));
            }
            self.eat("column");
            let if_not_exists = self.eat("if not exists");
            Ok(Action::AddColumn { definition: Box::new(self.column_definition("ALTER TABLE")?), if_not_exists })
        } else if self.eat("drop constraint") {
            Ok(Action::DropConstraint { if_exists: self.eat("if exists"), name: self.word()?, cascade: cascade(self) })
        } else if self.eat_any(&["drop column", "drop"]).is_some() {
            Ok(Action::DropColumn { if_exists: self.eat("if exists"), name: self.word()?, cascade: cascade(self) })
        } else if self.eat_any(&["alter column", "alter"]).is_some() {
            Ok(Action::AlterColumn { name: self.word()?, change: self.column_change()? })
        } else if let Some(columns) = self.cluster_by()? {
            Ok(Action::ClusterBy(columns))
        } else if self.at_any(&["set"]) && *self.peek(1) == Token::SemiColon {
            self.advance();
            self.distributed().map(Action::Distribute)
        } else {
            Err(Error::unsupported(format!("this form of ALTER TABLE .. {}", self.word()?.to_uppercase())))
        }
    }

    fn column_change(&mut self) -> Result<ColumnChange> {
        Ok(if self.eat("set default") {
            ColumnChange::Default(Some(self.default_value()?))
        } else if self.eat("drop default") {
            ColumnChange::Default(None)
        } else if let Some(phrase) = self.eat_any(&["set not null", "drop not null"]) {
            ColumnChange::NotNull(phrase == "set not null")
        } else if self.eat_any(&["set data type", "type"]).is_some() {
            let ty = Box::new(self.data_type()?);
            self.refuse(&["collate"], "ALTER TABLE")?;
            ColumnChange::Type { ty, using: self.eat("using").then(|| self.expr().map(Box::new)).transpose()? }
        } else if self.eat("add generated") {
            ColumnChange::AddIdentity(self.identity()?)
        } else if self.eat("drop identity") {
            ColumnChange::DropIdentity { if_exists: self.eat("if exists") }
        } else if self.eat("set generated") {
            ColumnChange::Generated(self.generated()?)
        } else if self.eat("restart") {
            ColumnChange::Restart(self.restart_value()?)
        } else {
            let words = [self.word()?, self.word().unwrap_or_default()].join(" ").to_uppercase();
            return Err(Error::unsupported(format!("ALTER COLUMN .. {}", words.trim_end())));
        })
    }
}
