//! The grammar of CREATE FUNCTION and DROP FUNCTION, and of a function's name in other statements.

use model::{
    Error, Result, SqlState, ViewClock,
    functions::{NAME_ENDING, Volatility},
};
use sqlparser::{ast::DataType, tokenizer::Token};

use super::{ListedSource, MAX_NAME_BYTES, Name, Syntax, reader::Reader, statements_in};

#[derive(Debug)]
pub enum FunctionCommand {
    Create(Box<FunctionDefinition>),
    Drop { functions: Vec<FunctionName>, if_exists: bool, cascade: bool },
}

#[derive(Debug)]
pub struct FunctionDefinition {
    /// As it is stored.
    pub name: Name,
    pub or_replace: bool,
    pub parameters: Vec<(String, DataType)>,
    pub result: FunctionResult,
    pub volatility: Volatility,
    pub is_strict: bool,
    pub sources: Vec<ListedSource>,
    pub written: Option<ViewClock>,
    /// One statement, which has not been parsed.
    pub body: String,
    pub is_quoted: bool,
}

#[derive(Debug)]
pub enum FunctionResult {
    Value(DataType),
    SetOf(DataType),
    Table(Vec<(String, DataType)>),
}

/// The stored name, and the parameters if they are given.
#[derive(Debug)]
pub struct FunctionName(pub Name, pub Option<Vec<(String, DataType)>>);

/// The name under which a function is stored. A backup gives that one.
pub fn stored_name(name: Name) -> Name {
    if name.name.ends_with(NAME_ENDING) { name } else { Name { name: name.name + NAME_ENDING, ..name } }
}

impl Reader<'_> {
    /// None if the statement is of another kind.
    pub fn function_command(&mut self) -> Result<Option<Syntax>> {
        let command = if let Some(phrase) = self.eat_any(&["create function", "create or replace function"]) {
            FunctionCommand::Create(self.function_definition(phrase != "create function")?.into())
        } else if self.eat("drop function") {
            let (if_exists, functions) = (self.eat("if exists"), self.list(Self::function_name)?);
            FunctionCommand::Drop { functions, if_exists, cascade: self.cascades() }
        } else {
            return Ok(None);
        };
        Ok(Some(Syntax::Function(Box::new(command))))
    }

    pub fn function_name(&mut self) -> Result<FunctionName> {
        let name = stored_name(self.name()?);
        Ok(FunctionName(name, (*self.peek(0) == Token::LParen).then(|| self.parameters()).transpose()?))
    }

    fn parameters(&mut self) -> Result<Vec<(String, DataType)>> {
        self.expect_token(Token::LParen)?;
        let all = if *self.peek(0) == Token::RParen { Vec::new() } else { self.list(Self::parameter)? };
        self.expect_token(Token::RParen).map(|()| all)
    }

    fn parameter(&mut self) -> Result<(String, DataType)> {
        const PLACE: &str = "a function's parameters";
        self.refuse(&["out", "inout", "variadic"], PLACE)?;
        self.eat("in");
        let ends =
            |it: &Self| matches!(it.peek(0), Token::Comma | Token::RParen | Token::Eq) || it.at_any(&["default"]);
        let parameter = match self.attempt(|reader| Ok(reader.data_type().ok().filter(|_| ends(reader))))? {
            Some(ty) => (String::new(), ty),
            None => (self.word()?, self.data_type()?),
        };
        match self.at_any(&["default"]) || *self.peek(0) == Token::Eq {
            true => Err(Error::unsupported(format!("DEFAULT in {PLACE}"))),
            false => Ok(parameter),
        }
    }

    fn function_definition(&mut self, or_replace: bool) -> Result<FunctionDefinition> {
        let invalid = |message: &str| Error::new(SqlState::INVALID_FUNCTION_DEFINITION, message);
        let (name, parameters) = (stored_name(self.name()?), self.parameters()?);
        if name.name.len() > MAX_NAME_BYTES {
            let most = MAX_NAME_BYTES - NAME_ENDING.len();
            return Err(Error::unsupported(format!("a function whose name is longer than {most} bytes")));
        } else if !self.eat("returns") {
            return Err(invalid("function result type must be specified"));
        }
        self.refuse(&["void", "trigger", "record", "setof record"], "a function's result")?;
        let result = if self.eat("setof") {
            FunctionResult::SetOf(self.data_type()?)
        } else if self.eat("table") {
            FunctionResult::Table(self.in_parentheses(|reader| Ok((reader.word()?, reader.data_type()?)))?)
        } else {
            FunctionResult::Value(self.data_type()?)
        };
        let (mut volatility, mut is_strict, mut has_language) = (Volatility::Volatile, false, false);
        let (mut sources, mut written, mut body, mut is_quoted) = (Vec::new(), None, None, false);
        while !self.at_end() {
            self.refuse(&["security definer", "set", "window", "support", "transform", "begin atomic"], "a function")?;
            if let Some(said) = Volatility::ALL.into_iter().find(|it| self.eat(it.name())) {
                volatility = said;
            } else if let Some(said) = self.eat_any(&["strict", "returns null on null input", "called on null input"]) {
                is_strict = !said.starts_with("called");
            } else if self.eat("language") {
                match self.option_value()? {
                    sql if sql.eq_ignore_ascii_case("sql") => has_language = true,
                    other => return Err(Error::unsupported(format!("a function in the language {other}"))),
                }
            } else if self.eat_any(&["cost", "rows", "parallel"]).is_some() {
                // These, and those below, are hints for PostgreSQL's planner.
                self.option_value()?;
            } else if self.eat_any(&["leakproof", "not leakproof", "security invoker"]).is_some() {
            } else if self.eat("sources") {
                sources = self.in_parentheses(Self::listed_source)?;
            } else if self.at_any(&["written"]) && written.is_none() {
                written = Some(self.written_at()?.ok_or_else(|| self.unexpected())?);
            } else if body.is_none() && self.eat("as") {
                (body, is_quoted) = (Some(self.function_body()?), true);
            } else if body.is_none() && self.eat("return") {
                (body, has_language) = (Some(format!("SELECT {}", self.expr_text()?)), true);
            } else {
                return Err(self.unexpected());
            }
        }
        let body = body.ok_or_else(|| invalid("no function body specified"))?;
        if !has_language {
            return Err(invalid("no language specified"));
        }
        let [body] = Vec::from_iter(statements_in(&body).take(2))[..] else {
            return Err(Error::unsupported("a function whose body is not exactly one statement"));
        };
        let body = body.into();
        Ok(FunctionDefinition {
            name,
            or_replace,
            parameters,
            result,
            volatility,
            is_strict,
            sources,
            written,
            body,
            is_quoted,
        })
    }

    fn function_body(&mut self) -> Result<String> {
        let text = match self.peek(0) {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text.clone(),
            Token::DollarQuotedString(text) => text.value.clone(),
            _ => return Err(self.unexpected()),
        };
        self.advance();
        Ok(text)
    }
}
