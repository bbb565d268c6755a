//! The grammar of row policies.

use std::ops::ControlFlow;

use model::{Formula, Result, acl::Privileges};
use sqlparser::ast::{Expr, visit_expressions};

use super::{Name, expr_in, reader::Reader};
use crate::rights::RoleName;

#[derive(Debug)]
pub enum PolicyCommand {
    Enable(bool),
    Force(bool),
    Create(Box<PolicyDefinition>),
    Drop { name: String, if_exists: bool },
}

#[derive(Debug)]
pub struct PolicyDefinition {
    pub name: String,
    pub is_permissive: bool,
    pub command: Option<Privileges>,
    pub roles: Vec<RoleName>,
    pub using: Option<Formula>,
    pub with_check: Option<Formula>,
}

impl PolicyDefinition {
    pub fn has_subquery(&self) -> bool {
        let stop_at_query = |part: &Expr| match part {
            Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        let mut conditions = self.using.iter().chain(&self.with_check).filter_map(|it| expr_in(&it.sql).ok());
        conditions.any(|condition| visit_expressions(&condition, stop_at_query).is_break())
    }
}

impl Reader<'_> {
    /// With its table.
    pub fn policy_command(&mut self) -> Result<Option<(Name, PolicyCommand)>> {
        if self.eat("drop policy") {
            let (if_exists, name, _, table) = (self.eat("if exists"), self.word()?, self.expect("on")?, self.name()?);
            self.eat_any(&["cascade", "restrict"]);
            return Ok(Some((table, PolicyCommand::Drop { name, if_exists })));
        } else if self.eat("create policy") {
            let (name, _, table) = (self.word()?, self.expect("on")?, self.name()?);
            return Ok(Some((table, PolicyCommand::Create(Box::new(self.policy(name)?)))));
        } else if self.eat_any(&["alter table only", "alter table"]).is_none() {
            return Ok(None);
        }
        let table = self.name()?;
        let command = self.eat_any(&["enable", "disable", "force", "no force"]).map(|word| match word {
            "enable" | "disable" => PolicyCommand::Enable(word == "enable"),
            _ => PolicyCommand::Force(word == "force"),
        });
        Ok(command.filter(|_| self.eat("row level security") && self.at_end()).map(|command| (table, command)))
    }

    /// What is no expression of ours is taken as it stands. The binder decides whether that refuses the policy.
    fn policy_condition(&mut self) -> Result<Formula> {
        match self.attempt(|reader| Ok(reader.default_value().ok()))? {
            Some(condition) => Ok(condition),
            None => Ok(Formula { sql: self.text_in_parentheses()?, written: None }),
        }
    }

    fn policy(&mut self, name: String) -> Result<PolicyDefinition> {
        let is_permissive = self.eat_any(&["as permissive", "as restrictive"]) != Some("as restrictive");
        let command = self.eat_any(&["for all", "for select", "for insert", "for update", "for delete"]);
        let command = command.and_then(|phrase| Privileges::named(&phrase["for ".len()..]));
        let roles = if self.eat("to") { self.list(Self::role_name)? } else { vec![RoleName::Public] };
        let mut condition = |phrase, unless: &[Privileges]| {
            let is_given = command.is_none_or(|command| !unless.contains(&command)) && self.eat(phrase);
            is_given.then(|| self.policy_condition()).transpose()
        };
        let using = condition("using", &[Privileges::INSERT])?;
        let with_check = condition("with check", &[Privileges::SELECT, Privileges::DELETE])?;
        Ok(PolicyDefinition { name, is_permissive, command, roles, using, with_check })
    }
}
