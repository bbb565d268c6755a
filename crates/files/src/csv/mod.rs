//! CSV files, as programs and spreadsheets write them.
//!
//! `text` undoes compression and encoding, `layout` finds the delimiter and the header, and `records` splits the rest
//! into fields. Of those, `infer` finds the types for a new table, and `convert` makes columns.

pub mod convert;
mod headless;
pub mod infer;
pub mod json_lines;
mod layout;
pub mod points;
mod records;
#[cfg(test)]
mod tests;
mod text;
mod title;
pub mod totals;
pub mod units;
mod unlabelled;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use encoding_rs::Encoding;
use indicatif::ProgressBar;
pub use layout::{DELIMITERS, Layout};
pub use records::Block;
use records::{Blocks, Quoting};
use sql::{CopyFormat, CopyOptions};
pub use text::{BYTE_ORDER_MARK, NeedsWindow, WINDOW_BYTES, is_named_zstandard};

use crate::{File, Format, spelling::DateOrder};

/// What a load and an export both take.
#[derive(Args, Clone, Default)]
#[command(next_help_heading = "CSV")]
pub struct Dialect {
    /// One character, or "tab" [default: a comma, or a tab in a .tsv file. A load also finds ; and |]
    #[arg(long, value_parser = delimiter)]
    pub delimiter: Option<u8>,
    /// What stands for NULL when it is not in quotes [default: nothing]
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    pub null: String,
    // Keeps the first row of a file that has no header; there is no gain to measure. Off because most files have one.
    // Turn it on for those that do not. No journal entry covers it.
    /// The first line is a row, and not the names of the columns
    #[arg(long)]
    pub no_header: bool,
    /// The first line has the names of the columns, even if they look like values
    #[arg(long, conflicts_with = "no_header")]
    pub header: bool,
}

pub fn delimiter(text: &str) -> Result<u8> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        [byte] if !b"\"\r\n".contains(byte) => Ok(*byte),
        _ => bail!("it must be one ASCII character, and no quote or line end"),
    }
}

impl Dialect {
    /// As `options`. It fails if no reader could tell the text for NULL from a value, or from several.
    pub(crate) fn for_writing(&self, file_name: &str) -> model::Result<CopyOptions> {
        let options = self.options(file_name);
        if self.null.starts_with('"') || self.null.bytes().any(|byte| [options.delimiter, b'\r', b'\n'].contains(&byte))
        {
            let message = "the text for NULL cannot begin with a quote, or have the delimiter or a line end in it";
            return Err(model::Error::new(model::SqlState::INVALID_PARAMETER_VALUE, message));
        }
        Ok(options)
    }

    /// The header is left to the caller.
    pub fn options(&self, file_name: &str) -> CopyOptions {
        let is_tsv = [".tsv", ".tsv.gz", ".tsv.zst"].iter().any(|end| file_name.to_lowercase().ends_with(end));
        let delimiter = self.delimiter.unwrap_or(if is_tsv { b'\t' } else { b',' });
        CopyOptions { delimiter, null: self.null.clone(), ..CopyOptions::of(CopyFormat::Csv) }
    }
}

/// How to read files. Each option settles something that a file may leave open, and a load that needs one fails and names
/// it. None is on by default, because a wrong guess would change rows without a word (journal 1061).
#[derive(Args, Clone, Default)]
#[command(next_help_heading = "CSV")]
pub struct Reading {
    #[command(flatten)]
    pub dialect: Dialect,
    /// Such as windows-1252, utf-16le or shift_jis [default: utf-8]
    #[arg(long, value_parser = encoding)]
    pub encoding: Option<&'static Encoding>,
    /// Lines to pass over at the start of each file, such as a title
    #[arg(long, value_name = "LINES")]
    pub skip: Option<usize>,
    /// What a quote at the start of a field means [default: csv, but tab-separated files that could be either are refused]
    #[arg(long)]
    pub quoting: Option<Quoting>,
    /// What to do with rows of nothing but delimiters [default: refuse them]
    #[arg(long)]
    pub empty_rows: Option<EmptyRows>,
    /// What to do with rows that are labelled as totals, and have the sum of other rows [default: refuse them]
    #[arg(long)]
    pub totals: Option<totals::OddRows>,
    /// What to do with a row of units below the header [default: refuse it if the types are to be guessed]
    #[arg(long)]
    pub units: Option<totals::OddRows>,
    /// How to read 01/02/2024 [default: as the other dates of its column and file show]
    #[arg(long)]
    pub date_order: Option<DateOrder>,
    /// Numbers are written as 1234,5 or 1.234,5
    #[arg(long)]
    pub decimal_comma: bool,
    /// 1.500 is one and a half [default: as the file's other values show]
    #[arg(long, conflicts_with = "decimal_comma")]
    pub decimal_point: bool,
    #[arg(skip)]
    has_one_column: bool,
    /// No memory is set aside for the window of a decoder, so a file that has one fails with `NeedsWindow`.
    #[arg(skip)]
    pub(crate) lacks_window: bool,
}

impl Reading {
    /// Files without a header have the table's columns. If that is one, a `;` or `|` in their lines is part of a value.
    pub fn for_columns(&self, count: usize) -> Self {
        Self { has_one_column: self.dialect.no_header && count == 1, ..self.clone() }
    }
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum EmptyRows {
    /// Leave them out
    Skip,
    /// Load them as rows of empty fields
    Keep,
}

pub fn encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes()).context("the Encoding Standard has no such label")
}

pub struct CsvFile {
    pub layout: Layout,
    /// Those after the header.
    pub blocks: Blocks,
}

impl CsvFile {
    /// None if it has not even one line. This blocks, as reading its blocks does.
    pub fn open(file: &File, reading: &Reading, progress: ProgressBar) -> Result<Option<Self>> {
        let mut blocks = Blocks::open(file, reading, progress)?;
        Ok(Layout::read(&mut blocks, reading)?.map(|layout| Self { layout, blocks }))
    }
}

impl Blocks {
    fn open(file: &File, reading: &Reading, progress: ProgressBar) -> Result<Self> {
        let name = file.location.to_string();
        ensure!(
            file.bytes > 0 || !Format::is_compressed(&name),
            "{name} is cut short: even with no rows it would not be empty"
        );
        let text = text::open(file.reader(progress)?, reading).with_context(|| format!("cannot read {name}"))?;
        Ok(Self::new(name, text, reading))
    }
}
