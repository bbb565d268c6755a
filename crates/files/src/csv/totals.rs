//! Rows of totals. A report has them among its data, and a sum over both would count everything twice.
//!
//! A label alone proves nothing, since a firm or a film may be called Total. A row counts only if one of its numbers is also
//! the sum of other rows. Even that can be chance, so none is left out unless the user says so (journal 2201).

use std::{collections::BTreeSet, sync::OnceLock};

use anyhow::{Result, bail};
use clap::ValueEnum;
use indicatif::ProgressBar;

use super::{
    Block, CsvFile, Reading,
    records::{Field, Records, Row},
};
use crate::{File, errors::for_sql, explained, own_mark::OwnMark};

#[rustfmt::skip]
const LABELS: [&str; 16] = [
    "total", "totals", "subtotal", "subtotals", "sum", "overall", "summe", "gesamt", "gesamtsumme", "gesamtergebnis",
    "insgesamt", "somme", "totale", "totaal", "suma", "summa",
];

const MOST_LABEL_BYTES: usize = 64;

/// Notes may follow a report's total.
const CLOSING_ROWS: usize = 4;

/// What to do with rows that may be no data.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum OddRows {
    /// Leave them out
    Skip,
    /// Load them as data
    Keep,
}

/// Those of one file.
pub struct Totals {
    file: File,
    reading: Reading,
    /// The file's writer uses quotes only where they say something, as ours does for a label that is data.
    quotes_are_rare: bool,
    lines: OnceLock<model::Result<BTreeSet<u64>>>,
}

impl Totals {
    pub fn new(file: &File, reading: &Reading, quotes_are_rare: bool) -> Self {
        Self { file: file.clone(), reading: reading.clone(), quotes_are_rare, lines: OnceLock::new() }
    }

    /// The block's rows, less those that the user has called totals. This blocks.
    pub fn data_of(&self, block: Block, mark: &OwnMark) -> Result<Records> {
        let (is_first, is_closing) = (block.is_first, block.is_closing);
        let mut records = block.checked_records()?;
        records.settle_quotes(mark)?;
        if is_first {
            super::units::skip_if_told(&mut records, &self.file, &self.reading)?;
        }
        let filled = || records.rows().filter(|row| !row.is_empty());
        // Subtotals come with a total at one end of the file. So only a label there is worth reading the file again.
        let outer = filled().take(is_first.into()).chain(filled().rev().take(CLOSING_ROWS * usize::from(is_closing)));
        for (row, label) in outer.filter_map(|row| Some((row, self.label(row)?))) {
            let place = format!("{}, line {}: the row {label:?}", self.file.location, row.line);
            match self.reading.totals {
                None if self.lines()?.contains(&row.line) => bail!(
                    "{place} has the sum of other rows, which sums would then count twice. \
                     Say --totals skip if it is a row of totals, or --totals keep if it is data"
                ),
                Some(OddRows::Skip) if is_bare(label) && !self.lines()?.contains(&row.line) => bail!(
                    "{place} does not have the sum of other rows. \
                     Remove it if it is a row of totals, or say --totals keep if it is data"
                ),
                _ => {}
            }
        }
        if self.reading.totals == Some(OddRows::Skip) {
            let lines = self.lines()?;
            records.retain(|line| !lines.contains(&line));
        }
        Ok(records)
    }

    fn label<'a>(&self, row: Row<'a>) -> Option<&'a str> {
        row.fields().filter(|field| !(field.is_quoted && self.quotes_are_rare)).find_map(|field| as_label(field.text))
    }

    fn lines(&self) -> Result<&BTreeSet<u64>> {
        let lines = self.lines.get_or_init(|| self.find_lines().map_err(for_sql));
        lines.as_ref().map_err(|error| explained(error.clone()))
    }

    fn find_lines(&self) -> Result<BTreeSet<u64>> {
        let (mut lines, mut first, mut is_first) = (BTreeSet::new(), None, true);
        let Some(CsvFile { layout, blocks }) = CsvFile::open(&self.file, &self.reading, ProgressBar::hidden())? else {
            return Ok(lines);
        };
        // The sums since the file's start, and then since the last total of each level that is still open.
        let no_sums = vec![Sum::default(); layout.names.len()];
        let mut levels = vec![no_sums.clone()];
        for block in blocks {
            crate::blocking::check()?;
            for row in block?.checked_records()?.rows().filter(|row| !row.is_empty()) {
                let amounts = Vec::from_iter(row.fields().take(no_sums.len()).map(|field| self.amount(field)));
                let least_rows = self.label(row).map(|label| if is_bare(label) || !lines.is_empty() { 1 } else { 2 });
                let level = least_rows.and_then(|least| levels.iter().position(|sums| adds_up(&amounts, sums, least)));
                if std::mem::take(&mut is_first) && least_rows.is_some() {
                    add(&amounts, &mut levels[0]);
                    levels.push(no_sums.clone());
                    first = Some((row.line, amounts, no_sums.clone()));
                } else if let Some(level) = level {
                    lines.insert(row.line);
                    levels.truncate((level + 1).min(MOST_LEVELS - 1));
                    levels.push(no_sums.clone());
                } else {
                    levels.iter_mut().chain(first.iter_mut().map(|it| &mut it.2)).for_each(|sums| add(&amounts, sums));
                }
            }
        }
        lines.extend(first.filter(|(_, amounts, below)| adds_up(amounts, below, 2)).map(|it| it.0));
        Ok(lines)
    }

    /// A number as a report prints it, such as `$1,200.50` or `(7.25)`.
    fn amount(&self, field: Field) -> Option<Sum> {
        let text = str::from_utf8(field.text).ok()?.trim();
        let (decimal, thousands) = if self.reading.decimal_comma { (',', '.') } else { ('.', ',') };
        let is_mark = |letter: char| letter == thousands || letter.is_whitespace() || "$€£¥%()'".contains(letter);
        let digits = text.replace(is_mark, "").replace(decimal, ".");
        let value = digits.parse::<f64>().ok().filter(|value| value.is_finite())?;
        let rounding = digits.split_once('.').map_or(0.0, |(_, places)| 0.5 / 10_f64.powi(places.len() as i32));
        Some(Sum { value: if text.ends_with(')') { -value } else { value }, rounding, rows: 1 })
    }
}

/// Of totals within totals.
const MOST_LEVELS: usize = 16;

#[derive(Clone, Copy, Default)]
struct Sum {
    value: f64,
    /// How far it can be off, since a report rounds what it prints.
    rounding: f64,
    rows: u64,
}

fn add(amounts: &[Option<Sum>], sums: &mut [Sum]) {
    for (sum, amount) in sums.iter_mut().zip(amounts.iter().map(|amount| amount.unwrap_or_default())) {
        sum.value += amount.value;
        sum.rounding += amount.rounding;
        sum.rows += amount.rows;
    }
}

/// One column is enough, since others may have averages.
fn adds_up(amounts: &[Option<Sum>], sums: &[Sum], least_rows: u64) -> bool {
    let is_total = |total: Sum, sum: &Sum| {
        let slack = (sum.rounding + total.rounding).clamp(sum.value.abs() * 1e-12, sum.value.abs() * 1e-3);
        sum.rows >= least_rows && total.value != 0.0 && (total.value - sum.value).abs() <= slack
    };
    amounts.iter().zip(sums).any(|(total, sum)| sum.value.is_finite() && total.is_some_and(|it| is_total(it, sum)))
}

/// The text, if its first or last word may announce a total, as in `Total 2024` or `North total:`.
pub fn as_label(text: &[u8]) -> Option<&str> {
    if text.len() > MOST_LABEL_BYTES || matches!(text, [b'{' | b'[', ..] | [b'0'..=b'9' | b'-', .., b'0'..=b'9']) {
        return None;
    }
    let text = str::from_utf8(text).ok()?;
    let mut words = words(text);
    [words.next(), words.next_back()].into_iter().flatten().any(is_label).then_some(text)
}

/// Whether a label says nothing else.
fn is_bare(label: &str) -> bool {
    words(label).all(|word| is_label(word) || word.eq_ignore_ascii_case("grand"))
}

fn is_label(word: &str) -> bool {
    LABELS.iter().any(|label| label.eq_ignore_ascii_case(word))
}

fn words(text: &str) -> impl DoubleEndedIterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty())
}
