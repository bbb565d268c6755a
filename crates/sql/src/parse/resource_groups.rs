//! The grammar of resource groups, which is Greenplum's.

use std::ops::RangeInclusive;

use model::{Error, GroupSetting, Result, SqlState};
use sqlparser::tokenizer::Token;

use super::reader::Reader;

const WEIGHTS: RangeInclusive<u32> = 1..=500;
const CONCURRENCIES: RangeInclusive<u32> = 1..=1000;
const MEMORIES_MIB: RangeInclusive<u32> = 1..=1 << 30;

/// Stands for no limit.
const UNLIMITED: &str = "-1";

#[derive(Clone, Debug, PartialEq)]
pub enum GroupCommand {
    Create(String, Vec<GroupSetting>),
    Alter(String, Vec<GroupSetting>),
    Drop { name: String, if_exists: bool },
    Assign { user: String, group: Option<String> },
}

impl Reader<'_> {
    pub fn group_command(&mut self) -> Result<Option<GroupCommand>> {
        Ok(Some(if self.eat("create resource group") {
            let name = self.word()?;
            if name.is_empty() || name == "none" {
                return Err(invalid(format!("a resource group cannot be named \"{name}\"")));
            }
            let settings = if self.eat("with") { self.in_parentheses(Self::group_setting)? } else { Vec::new() };
            GroupCommand::Create(name, each_once(settings)?)
        } else if self.eat("alter resource group") {
            let name = self.word()?;
            self.expect("set")?;
            GroupCommand::Alter(name, each_once(self.list(Self::group_setting)?)?)
        } else if self.eat("drop resource group") {
            GroupCommand::Drop { if_exists: self.eat("if exists"), name: self.word()? }
        } else {
            return self.attempt(Self::group_assignment);
        }))
    }

    fn group_assignment(&mut self) -> Result<Option<GroupCommand>> {
        let user = self.eat_any(&["alter role", "alter user"]).and_then(|_| self.word().ok());
        let Some(user) = user.filter(|_| self.eat("resource group")) else { return Ok(None) };
        Ok(Some(GroupCommand::Assign { user, group: (!self.eat("none")).then(|| self.word()).transpose()? }))
    }

    fn group_setting(&mut self) -> Result<GroupSetting> {
        let name = self.word()?;
        self.eat_token(Token::Eq);
        let value = self.option_value()?;
        let within = |range: RangeInclusive<u32>| {
            let number = value.parse().ok().filter(|number| range.contains(number));
            number.ok_or_else(|| invalid(format!("{name} must be from {} to {}", range.start(), range.end())))
        };
        let limit = |range| (value != UNLIMITED).then(|| within(range)).transpose();
        match name.as_str() {
            "cpu_weight" => Ok(GroupSetting::Weight(within(WEIGHTS)? as u16)),
            "concurrency" => Ok(GroupSetting::Concurrency(limit(CONCURRENCIES)?.map(|most| most as u16))),
            "memory_quota" => Ok(GroupSetting::MemoryMib(limit(MEMORIES_MIB)?)),
            _ => Err(Error::unsupported(format!("the resource group setting \"{name}\""))
                .with_hint("The settings are CPU_WEIGHT, CONCURRENCY and MEMORY_QUOTA.")),
        }
    }
}

fn each_once(settings: Vec<GroupSetting>) -> Result<Vec<GroupSetting>> {
    match itertools::Itertools::all_unique(&mut settings.iter().map(std::mem::discriminant)) {
        true => Ok(settings),
        false => Err(Error::new(SqlState::SYNTAX_ERROR, "conflicting or redundant options")),
    }
}

fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
