//! The grammar of CREATE SEQUENCE and ALTER SEQUENCE, and the options that identity columns share with them.

use model::{Error, Generated, Result, Sequence, SqlState, Type};
use sqlparser::tokenizer::Token;

use super::{Name, Syntax, reader::Reader, sql_type};

#[derive(Debug)]
pub struct SequenceCommand {
    pub names: Vec<Name>,
    /// IF EXISTS, or IF NOT EXISTS.
    pub is_lenient: bool,
    pub action: SequenceAction,
}

#[derive(Debug)]
pub enum SequenceAction {
    Create { is_temporary: bool, options: SequenceOptions },
    Alter(SequenceOptions),
    Rename(String),
    SetSchema(String),
    Drop { cascade: bool },
}

/// Each is None unless the statement says it.
#[derive(Debug, Default)]
pub struct SequenceOptions {
    pub ty: Option<Type>,
    pub increment: Option<i64>,
    min: Option<Option<i64>>,
    max: Option<Option<i64>>,
    start: Option<i64>,
    pub restart: Option<Option<i128>>,
    /// A table and its column, or NONE.
    pub owned_by: Option<Option<(Name, String)>>,
    /// Only for a column's.
    pub name: Option<String>,
}

/// That of an identity or serial column.
#[derive(Debug)]
pub struct SequenceDefinition {
    pub sequence: Sequence,
    pub name: Option<String>,
}

impl SequenceOptions {
    pub fn new_sequence(&self, generated: Generated) -> Sequence {
        let mut sequence = self.applied_to(Sequence::new(generated));
        let end = if sequence.increment > 0 { sequence.min.unwrap_or(1) } else { sequence.max.unwrap_or(-1) };
        sequence.start = self.start.unwrap_or(end);
        sequence.restart(self.restart.flatten());
        sequence
    }

    pub fn applied_to(&self, old: Sequence) -> Sequence {
        let (min, max) = (self.min.unwrap_or(old.min), self.max.unwrap_or(old.max));
        let (increment, start) = (self.increment.unwrap_or(old.increment), self.start.unwrap_or(old.start));
        let mut sequence = Sequence { increment, start, min, max, ..old };
        self.restart.into_iter().for_each(|first| sequence.restart(first));
        sequence
    }
}

impl Reader<'_> {
    /// None if the statement is of another kind.
    pub fn sequence_command(&mut self) -> Result<Option<Syntax>> {
        const CREATE: &[&str] =
            &["create sequence", "create unlogged sequence", "create temp sequence", "create temporary sequence"];
        let (is_lenient, names, action) = if let Some(words) = self.eat_any(CREATE) {
            let (is_lenient, name, options) = (self.eat("if not exists"), self.name()?, self.sequence_options()?);
            (is_lenient, vec![name], SequenceAction::Create { is_temporary: words.contains("temp"), options })
        } else if self.eat("alter sequence") {
            (self.eat("if exists"), vec![self.name()?], self.sequence_change()?)
        } else if self.eat("drop sequence") {
            let (is_lenient, names) = (self.eat("if exists"), self.list(Self::name)?);
            (
                is_lenient,
                names,
                SequenceAction::Drop { cascade: self.eat_any(&["cascade", "restrict"]) == Some("cascade") },
            )
        } else {
            return Ok(None);
        };
        Ok(Some(Syntax::Sequence(Box::new(SequenceCommand { names, is_lenient, action }))))
    }

    fn sequence_change(&mut self) -> Result<SequenceAction> {
        match self.eat_any(&["rename to", "set schema"]) {
            Some("rename to") => self.word().map(SequenceAction::Rename),
            Some(_) => self.word().map(SequenceAction::SetSchema),
            None if self.at_end() => Err(self.unexpected()),
            None => self.sequence_options().map(SequenceAction::Alter),
        }
    }

    /// After GENERATED.
    pub fn identity(&mut self) -> Result<SequenceDefinition> {
        let generated = self.generated()?;
        self.expect("as")?;
        if !self.eat("identity") {
            return Err(Error::unsupported("a column that is GENERATED from an expression"));
        }
        self.sequence_of_column(generated)
    }

    /// With its options in parentheses, if those come next.
    pub fn sequence_of_column(&mut self, generated: Generated) -> Result<SequenceDefinition> {
        let mut options = SequenceOptions::default();
        if self.eat_token(Token::LParen) {
            options = self.sequence_options()?;
            self.expect_token(Token::RParen)?;
        }
        if options.ty.is_some() || options.owned_by.is_some() {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "conflicting or redundant options"));
        }
        Ok(SequenceDefinition { sequence: options.new_sequence(generated), name: options.name })
    }

    fn sequence_options(&mut self) -> Result<SequenceOptions> {
        #[rustfmt::skip]
        const WORDS: &[&str] = &[
            "as", "start with", "start", "increment by", "increment", "minvalue", "maxvalue", "no minvalue", "no maxvalue",
            "restart", "owned by", "sequence name", "cache", "no cycle",
        ];
        let mut options = SequenceOptions::default();
        while let Some(words) = self.eat_any(WORDS) {
            match words {
                "as" => options.ty = Some(sql_type(&self.data_type()?)?),
                "start with" | "start" => options.start = Some(self.whole_number()?),
                "increment by" | "increment" => options.increment = Some(self.whole_number()?),
                "minvalue" => options.min = Some(Some(self.whole_number()?)),
                "maxvalue" => options.max = Some(Some(self.whole_number()?)),
                "no minvalue" => options.min = Some(None),
                "no maxvalue" => options.max = Some(None),
                "restart" => options.restart = Some(self.restart_value()?),
                "owned by" => options.owned_by = Some((!self.eat("none")).then(|| self.column_name()).transpose()?),
                "sequence name" => options.name = Some(self.name()?.name),
                // It allows gaps, and promises none.
                "cache" => drop(self.whole_number::<i64>()?),
                _ => {}
            }
        }
        self.refuse(&["cycle"], "a sequence").map(|()| options)
    }

    /// After RESTART.
    pub fn restart_value(&mut self) -> Result<Option<i128>> {
        let has_value = self.eat("with") || matches!(self.peek(0), Token::Number(..) | Token::Minus);
        has_value.then(|| self.whole_number()).transpose()
    }
}
