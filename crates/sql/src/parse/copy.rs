//! The grammar of COPY, whose options have an old and a new syntax.

use itertools::Itertools;
use model::{Error, Result, SqlState};
use sqlparser::{ast, tokenizer::Token};

use super::{
    Syntax,
    reader::{Name, Reader, read_all, switch},
};
use crate::{CopyFormat, CopyOptions, ForceQuote, Part, quote};

type Options = Vec<(String, Option<String>)>;

/// The options whose values are columns.
#[derive(Default)]
struct Forced {
    quote: ForceQuote,
    null: Vec<String>,
    not_null: Vec<String>,
}

impl Reader<'_> {
    pub fn copy(&mut self) -> Result<Syntax> {
        if self.eat_token(Token::LParen) {
            let query = if self.at_any(super::modify::WRITES) { self.write(None)? } else { self.query_or_write()? };
            self.expect_token(Token::RParen)?;
            self.expect("to")?;
            return self.copy_to(query);
        }
        let (table, columns) = (self.name()?, self.column_names()?);
        if self.eat("to") {
            return self.copy_to(Syntax::Query(select(&table, columns.as_deref())?));
        }
        self.expect("from")?;
        if let Some(first) = self.quoted() {
            let mut paths = vec![first];
            while self.eat_token(Token::Comma) {
                paths.push(self.quoted().ok_or_else(|| self.unexpected())?);
            }
            let options = self.file_options()?;
            return self.refuse(&["where"], "COPY").map(|()| Syntax::CopyFromFiles { table, columns, paths, options });
        } else if !self.eat("stdin") {
            return Err(
                Error::unsupported("COPY from a program").with_hint("Use COPY FROM STDIN, as psql's \\copy does.")
            );
        }
        let (options, part) = self.copy_options()?;
        self.refuse(&["where"], "COPY")?;
        if options.force_quote != ForceQuote::None {
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, "COPY force quote only available using COPY TO"));
        }
        if part.is_some() {
            return Err(Error::unsupported("PART in COPY FROM"));
        }
        Ok(Syntax::Copy { table, columns, options })
    }

    fn copy_to(&mut self, query: Syntax) -> Result<Syntax> {
        let writes = match &query {
            Syntax::Query(_) => false,
            Syntax::Insert(insert) if !insert.returning.is_empty() => true,
            Syntax::Modify(modify) if !modify.returning.is_empty() => true,
            Syntax::Chain(_) => return Err(Error::unsupported("COPY of a statement with a write in its WITH")),
            _ => return Err(Error::unsupported("COPY of a write without RETURNING")),
        };
        let query = Box::new(query);
        if let Some(path) = self.quoted() {
            if writes {
                return Err(Error::unsupported("COPY of a write to files"));
            }
            return Ok(Syntax::CopyToFiles { query, path, options: self.file_options()? });
        } else if !self.eat("stdout") {
            return Err(Error::unsupported("COPY to a program").with_hint("Use COPY TO STDOUT, as psql's \\copy does."));
        }
        let (options, part) = self.copy_options()?;
        if !options.force_null.is_empty() || !options.force_not_null.is_empty() {
            return Err(Error::unsupported("FORCE_NULL or FORCE_NOT_NULL in COPY TO"));
        } else if writes && part.is_some() {
            return Err(Error::unsupported("PART in COPY of a write"));
        }
        Ok(Syntax::CopyTo { query, options, part })
    }

    fn copy_options(&mut self) -> Result<(CopyOptions, Option<Part>)> {
        self.eat("with");
        let mut forced = Forced::default();
        let mut given = match self.peek(0) {
            Token::LParen => self.in_parentheses(|reader| reader.copy_option(&mut forced))?,
            _ => self.old_copy_options(&mut forced)?,
        };
        let part = given.iter().position(|(name, _)| name == "part").map(|at| part(given.remove(at).1)).transpose()?;
        let Forced { quote: force_quote, null: force_null, not_null: force_not_null } = forced;
        Ok((CopyOptions { force_quote, force_null, force_not_null, ..checked(&given)? }, part))
    }

    fn copy_option(&mut self, forced: &mut Forced) -> Result<(String, Option<String>)> {
        let name = self.word()?;
        if name == "force_quote" {
            let all = self.eat_token(Token::Mul);
            forced.quote = if all { ForceQuote::All } else { ForceQuote::Columns(self.in_parentheses(Self::word)?) };
        } else if name == "force_null" {
            forced.null = self.in_parentheses(Self::word)?;
        } else if name == "force_not_null" {
            forced.not_null = self.in_parentheses(Self::word)?;
        }
        let has_value = !matches!(self.peek(0), Token::Comma | Token::RParen);
        Ok((name, has_value.then(|| self.option_value()).transpose()?))
    }

    pub fn old_file_options(&mut self) -> Result<Options> {
        self.old_copy_options(&mut Forced::default())
    }

    fn old_copy_options(&mut self, forced: &mut Forced) -> Result<Options> {
        let mut options = Vec::new();
        loop {
            options.push(if let Some(format) = self.eat_any(&["csv", "binary"]) {
                ("format".into(), Some(format.into()))
            } else if let Some(name) = self.eat_any(&["header", "freeze"]) {
                (name.into(), None)
            } else if let Some(name) = self.eat_any(&["delimiter", "null", "quote", "escape", "encoding"]) {
                self.eat("as");
                (name.into(), Some(self.option_value()?))
            } else if self.eat("force quote") {
                let all = self.eat_token(Token::Mul);
                forced.quote = if all { ForceQuote::All } else { ForceQuote::Columns(self.list(Self::word)?) };
                ("force_quote".into(), None)
            } else if self.eat("force null") {
                forced.null = self.list(Self::word)?;
                ("force_null".into(), None)
            } else if self.eat("force not null") {
                forced.not_null = self.list(Self::word)?;
                ("force_not_null".into(), None)
            } else {
                return Ok(options);
            });
        }
    }
}

/// The query that `COPY table TO` stands for.
fn select(table: &Name, columns: Option<&[String]>) -> Result<Box<ast::Query>> {
    if let Some(name) = columns.into_iter().flatten().duplicates().next() {
        return Err(Error::new(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once")));
    }
    let list = columns.map_or("*".into(), |names| names.iter().map(|name| quote(name)).join(", "));
    let table = table.database.iter().chain(&table.schema).chain([&table.name]).map(|part| quote(part)).join(".");
    read_all(&format!("SELECT {list} FROM {table}"), |reader| reader.query())
}

fn checked(given: &Options) -> Result<CopyOptions> {
    let syntax = |message: String| Error::new(SqlState::SYNTAX_ERROR, message);
    let invalid = |message: &str| Error::new(SqlState::INVALID_PARAMETER_VALUE, message);
    let refused = |message: &str| Error::new(SqlState::FEATURE_NOT_SUPPORTED, message);
    if !given.iter().map(|(name, _)| name).all_unique() {
        return Err(syntax("conflicting or redundant options".into()));
    }
    let format = match given.iter().find(|(name, _)| name == "format").and_then(|(_, value)| value.as_deref()) {
        None | Some("text") => CopyFormat::Text,
        Some("csv") => CopyFormat::Csv,
        Some("binary") => CopyFormat::Binary,
        Some("columns") => CopyFormat::Columns,
        Some(other) => return Err(invalid(&format!("COPY format \"{other}\" not recognized"))),
    };
    let csv = format == CopyFormat::Csv;
    let mut options = CopyOptions::of(format);
    let mut escape = None;
    for (name, value) in given {
        let text = || value.as_deref().ok_or_else(|| syntax(format!("{name} requires a parameter")));
        let byte = || match text()?.as_bytes() {
            [byte] => Ok(*byte),
            _ => Err(refused(&format!("COPY {name} must be a single one-byte character"))),
        };
        match name.as_str() {
            "format" => drop(text()?),
            "delimiter" | "null" if format.is_binary() => {
                return Err(syntax(format!("cannot specify {} in BINARY mode", name.to_uppercase())));
            }
            "quote" | "escape" | "force_quote" | "force_null" | "force_not_null" if !csv => {
                return Err(refused(&format!("COPY {name} available only in CSV mode")));
            }
            "force_quote" | "force_null" | "force_not_null" => {}
            "delimiter" => options.delimiter = byte()?,
            "null" => options.null = text()?.into(),
            "quote" => options.quote = byte()?,
            "escape" => escape = Some(byte()?),
            "header" if value.as_deref() == Some("match") => return Err(Error::unsupported("HEADER MATCH in COPY")),
            "header" => options.header = switch(name, value.as_deref())?,
            // It saves PostgreSQL a later rewrite of the rows, which we never need.
            "freeze" => drop(switch(name, value.as_deref())?),
            "encoding" if matches!(text()?.to_ascii_lowercase().as_str(), "utf8" | "utf-8" | "unicode") => {}
            "encoding" => return Err(Error::unsupported(format!("the encoding {}", text()?))),
            _ => return Err(syntax(format!("option \"{name}\" not recognized"))),
        }
    }
    options.escape = escape.unwrap_or(options.quote);
    let CopyOptions { delimiter, quote, ref null, header, .. } = options;
    if header && format.is_binary() {
        Err(refused("cannot specify HEADER in BINARY mode"))
    } else if null.len() > crate::limits::MAX_NULL_TEXT_BYTES {
        let message = format!("COPY null representation is longer than {} bytes", crate::limits::MAX_NULL_TEXT_BYTES);
        Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
    } else if b"\r\n".contains(&delimiter) || null.contains(['\r', '\n']) {
        Err(invalid("COPY delimiter and null representation cannot use newline or carriage return"))
    } else if !csv && matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') {
        Err(invalid(&format!("COPY delimiter cannot be \"{}\"", delimiter as char)))
    } else if csv && delimiter == quote {
        Err(invalid("COPY delimiter and quote must be different"))
    } else if null.as_bytes().contains(&delimiter) || (csv && null.as_bytes().contains(&quote)) {
        Err(refused("COPY delimiter and quote must not appear in the NULL specification"))
    } else {
        Ok(options)
    }
}

fn part(text: Option<String>) -> Result<Part> {
    let numbers = text.as_ref().and_then(|text| text.split_once('/'));
    let part =
        numbers.and_then(|(number, count)| Some(Part { number: number.parse().ok()?, count: count.parse().ok()? }));
    part.filter(|part| (1..=part.count).contains(&part.number))
        .ok_or_else(|| Error::new(SqlState::INVALID_PARAMETER_VALUE, "PART takes a value like '2/8', counted from 1"))
}
