//! The grammar of COPY, whose options have an old and a new syntax.

use itertools::Itertools;
use model::{Error, Result, SqlState};
use sqlparser::tokenizer::Token;

use super::{
    Syntax,
    reader::{Reader, switch},
};
use crate::{CopyFormat, CopyOptions};

type Options = Vec<(String, Option<String>)>;

impl Reader<'_> {
    pub fn copy(&mut self) -> Result<Syntax> {
        if *self.peek(0) == Token::LParen {
            return Err(Error::unsupported("COPY TO"));
        }
        let (table, columns) = (self.name()?, self.column_names()?);
        if self.eat("to") {
            return Err(Error::unsupported("COPY TO"));
        }
        self.expect("from")?;
        if !self.eat("stdin") {
            return Err(Error::unsupported("COPY from a file or a program")
                .with_hint("Use COPY FROM STDIN, as psql's \\copy does."));
        }
        self.eat("with");
        let options = if self.eat_token(Token::LParen) { self.options()? } else { self.old_copy_options()? };
        self.refuse(&["where", "force"], "COPY")?;
        Ok(Syntax::Copy { table, columns, options: copy_options(&options)? })
    }

    fn old_copy_options(&mut self) -> Result<Options> {
        let mut options = Vec::new();
        loop {
            options.push(if let Some(format) = self.eat_any(&["csv", "binary"]) {
                ("format".into(), Some(format.into()))
            } else if let Some(name) = self.eat_any(&["header", "freeze"]) {
                (name.into(), None)
            } else if let Some(name) = self.eat_any(&["delimiter", "null", "quote", "escape", "encoding"]) {
                self.eat("as");
                (name.into(), Some(self.option_value()?))
            } else {
                return Ok(options);
            });
        }
    }
}

fn copy_options(given: &Options) -> Result<CopyOptions> {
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
        Some(other) => return Err(invalid(&format!("COPY format \"{other}\" not recognized"))),
    };
    let csv = format == CopyFormat::Csv;
    let (delimiter, null) = if csv { (b',', "") } else { (b'\t', "\\N") };
    let mut options = CopyOptions { format, delimiter, null: null.into(), header: false, quote: b'"', escape: b'"' };
    let mut escape = None;
    for (name, value) in given {
        let text = || value.as_deref().ok_or_else(|| syntax(format!("{name} requires a parameter")));
        let byte = || match text()?.as_bytes() {
            [byte] => Ok(*byte),
            _ => Err(refused(&format!("COPY {name} must be a single one-byte character"))),
        };
        match name.as_str() {
            "format" => drop(text()?),
            "delimiter" | "null" if format == CopyFormat::Binary => {
                return Err(syntax(format!("cannot specify {} in BINARY mode", name.to_uppercase())));
            }
            "quote" | "escape" if !csv => return Err(refused(&format!("COPY {name} available only in CSV mode"))),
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
    if header && format == CopyFormat::Binary {
        Err(refused("cannot specify HEADER in BINARY mode"))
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
