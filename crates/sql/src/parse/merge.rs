//! The grammar of MERGE.

use model::{Error, Result, SqlState};
use sqlparser::ast;

use super::{Assignments, Cell, Name, Overriding, reader::Reader};

#[derive(Debug)]
pub struct Merge {
    pub with: Option<ast::With>,
    pub table: Name,
    pub alias: Option<String>,
    pub source: ast::TableWithJoins,
    pub on: ast::Expr,
    pub clauses: Vec<When>,
}

#[derive(Debug)]
pub struct When {
    pub is_matched: bool,
    pub condition: Option<ast::Expr>,
    pub action: MergeAction,
}

#[derive(Debug)]
pub enum MergeAction {
    Insert { columns: Option<Vec<String>>, overriding: Overriding, row: Vec<Cell> },
    Update(Assignments),
    Delete,
    Nothing,
}

impl Reader<'_> {
    /// After MERGE.
    pub fn merge(&mut self, with: Option<ast::With>) -> Result<Merge> {
        self.expect("into")?;
        let (table, alias) = self.target()?;
        self.expect("using")?;
        let source = self.table_and_joins()?;
        self.expect("on")?;
        let (on, mut clauses) = (self.expr()?, vec![self.when()?]);
        while self.at_any(&["when"]) {
            let next = self.when()?;
            if clauses.iter().any(|earlier| earlier.is_matched == next.is_matched && earlier.condition.is_none()) {
                let message = "unreachable WHEN clause specified after unconditional WHEN clause";
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
            clauses.push(next);
        }
        self.refuse(&["returning"], "MERGE")?;
        Ok(Merge { with, table, alias, source, on, clauses })
    }

    fn when(&mut self) -> Result<When> {
        self.expect("when")?;
        let is_matched = !self.eat("not");
        self.expect("matched")?;
        self.refuse(&["by source", "by target"], "MERGE")?;
        let condition = self.eat("and").then(|| self.expr()).transpose()?;
        self.expect("then")?;
        let action = if is_matched && self.eat("update") {
            MergeAction::Update(self.assignments()?)
        } else if is_matched && self.eat("delete") {
            MergeAction::Delete
        } else if !is_matched && self.eat("insert default values") {
            MergeAction::Insert { columns: None, overriding: Overriding::Nothing, row: Vec::new() }
        } else if !is_matched && self.eat("insert") {
            let (columns, overriding) = (self.column_names()?, self.overriding());
            self.expect("values")?;
            MergeAction::Insert { columns, overriding, row: self.row()? }
        } else {
            self.expect("do nothing").map(|()| MergeAction::Nothing)?
        };
        Ok(When { is_matched, condition, action })
    }
}
