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
    unlabelled::{Ends, Unlabelled},
};
use crate::{File, errors::for_sql, explained, own_mark::OwnMark};

#[rustfmt::skip]
const LABELS: [&str; 16] = [
    "total", "totals", "subtotal", "subtotals", "sum", "overall", "summe", "gesamt", "gesamtsumme", "gesamtergebnis",
    "insgesamt", "somme", "totale", "totaal", "suma", "summa",
];

const MOST_LABEL_BYTES: usize = 64;

/// Notes may follow a report's total, and a few of them may have numbers.
const CLOSING_ROWS: usize = 32;
const CLOSING_ROWS_WITH_NUMBERS: usize = 4;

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
    found: OnceLock<model::Result<Found>>,
}

/// What going through the whole file shows.
#[derive(Default)]
struct Found {
    /// Of the rows that have a label and the sum of other rows.
    lines: BTreeSet<u64>,
    /// A row at one end of the file that seems to be a total.
    outer: Option<Labelled>,
    /// One that does not agree with `lines` being the file's totals, all of them and nothing else.
    misfit: Option<Labelled>,
}

/// A row's line and its label, which may be empty.
type Labelled = (u64, String);

impl Totals {
    pub fn new(file: &File, reading: &Reading, quotes_are_rare: bool) -> Self {
        Self { file: file.clone(), reading: reading.clone(), quotes_are_rare, found: OnceLock::new() }
    }

    /// The block's rows, less those that the user has called totals. This blocks.
    pub fn data_of(&self, block: Block, mark: &OwnMark) -> Result<Records> {
        let (is_first, is_closing) = (block.is_first, block.is_closing);
        let mut records = self.records_of(block, mark)?;
        let filled = || records.rows().filter(|row| !row.is_empty());
        // Subtotals come with a total at one end of the file. So only a sign of one there is worth reading the file again.
        let mut outer =
            filled().take(is_first.into()).chain(filled().rev().take(CLOSING_ROWS * usize::from(is_closing)));
        let may_have_one =
            outer.any(|row| self.label(row).is_some()) || is_closing && self.may_end_unlabelled(&records);
        drop(outer);
        let place = |(line, label): &Labelled| {
            let label = if label.is_empty() { "without a label".into() } else { format!("{label:?}") };
            format!("{}, line {line}: the row {label}", self.file.location)
        };
        match self.reading.totals {
            None if may_have_one
                && let Some(row) = &self.found()?.outer
                && !mark.is_there()? =>
            {
                bail!(
                    "{} seems to have the sum of other rows, which sums would then count twice. \
                 Say --totals skip if it is a row of totals, or --totals keep if it is data",
                    place(row)
                )
            }
            Some(OddRows::Skip) => match self.found()? {
                Found { misfit: Some(row), .. } => bail!(
                    "{} may or may not be a total, by the sums of the other rows. \
                     Remove the file's totals yourself, or say --totals keep if it has none",
                    place(row)
                ),
                Found { lines, .. } => records.retain(|line| !lines.contains(&line)),
            },
            _ => {}
        }
        Ok(records)
    }

    /// Whether the last row with numbers begins with a blank, as few others of its block do, and has no text.
    fn may_end_unlabelled(&self, records: &Records) -> bool {
        let has_numbers = |row: &Row| row.fields().any(|field| self.amount(field).is_some());
        let Some(last) = records.rows().rev().take(CLOSING_ROWS).find(has_numbers) else { return false };
        let others = || records.rows().filter(|row| row.line < last.line && row.width() == last.width());
        // Beside subtotals it is half of the sum. Where numbers are negative, only the whole file can tell.
        let may_be_sum = |at| {
            let parts = || others().filter_map(|row| self.amount(row.field(at))).map(|it| it.value);
            self.amount(last.field(at)).is_some_and(|total| {
                3.0 * total.value.abs() >= parts().sum::<f64>().abs() || parts().any(|part| part < 0.0)
            })
        };
        self.is_blank(last, 0)
            && (0..last.width()).all(|at| self.is_blank(last, at) || may_be_sum(at))
            && 2 * others().filter(|row| !row.is_empty() && self.is_blank(*row, 0)).count() <= others().count()
    }

    fn is_blank(&self, row: Row, at: usize) -> bool {
        row.text(at).is_none_or(|text| text == self.reading.dialect.null.as_bytes())
    }

    fn label<'a>(&self, row: Row<'a>) -> Option<&'a str> {
        let heeds_quotes = self.quotes_are_rare && self.reading.totals.is_none();
        let is_data =
            |it: &Field| heeds_quotes && it.is_quoted && !it.text.iter().any(|byte| b",;|\t\n\"".contains(byte));
        row.fields().filter(|field| !is_data(field)).find_map(|field| as_label(field.text))
    }

    fn found(&self) -> Result<&Found> {
        let found = self.found.get_or_init(|| self.search().map_err(for_sql));
        found.as_ref().map_err(|error| explained(error.clone()))
    }

    fn search(&self) -> Result<Found> {
        let Some(CsvFile { layout, blocks }) = CsvFile::open(&self.file, &self.reading, ProgressBar::hidden())? else {
            return Ok(Found::default());
        };
        let (width, mark) = (layout.names.len(), OwnMark::of(&self.file));
        let mut search = Search {
            levels: vec![vec![Sum::default(); width]],
            least_labelled: vec![f64::MAX; width],
            ..Search::default()
        };
        let mut ends = Ends::new(width);
        for block in blocks {
            crate::blocking::check()?;
            for row in self.records_of(block?, &mark)?.rows().filter(|row| !row.is_empty()) {
                let amounts = Vec::from_iter(row.fields().take(width).map(|field| self.amount(field)));
                search.add(&amounts, self.label(row).map(|label| (row.line, label.into())));
                if !search.lines.contains(&row.line) {
                    ends.add(row.line, &amounts, |at| self.is_blank(row, at));
                }
            }
        }
        let mut found = search.finish();
        // A later total has counted it as data.
        if let Some(Unlabelled { line, has_subtotals }) = ends.finish()
            && found.lines.last().is_none_or(|&labelled| labelled < line)
        {
            found.lines.insert(line);
            found.outer.get_or_insert((line, String::new()));
            found.misfit = found.misfit.or(has_subtotals.then(|| (line, String::new())));
        }
        Ok(found)
    }

    fn records_of(&self, block: Block, mark: &OwnMark) -> Result<Records> {
        let (is_first, mut records) = (block.is_first, block.checked_records()?);
        records.settle_quotes(mark)?;
        if is_first {
            super::units::skip_if_told(&mut records, &self.file, &self.reading)?;
        }
        Ok(records)
    }

    /// A number as a report prints it, such as `$1,200.50` or `(7.25)`.
    fn amount(&self, field: Field) -> Option<Sum> {
        let text = str::from_utf8(field.text).ok()?.trim();
        let (decimal, thousands) = if self.reading.decimal_comma { (',', '.') } else { ('.', ',') };
        let is_mark = |letter: char| letter == thousands || letter.is_whitespace() || "$€£¥%()'".contains(letter);
        let digits = text.replace(is_mark, "").replace(decimal, ".");
        let value = digits.parse::<f64>().ok().filter(|value| value.is_finite())?;
        let rounding = digits.split_once('.').map_or(0.5, |(_, places)| 0.5 / 10_f64.powi(places.len() as i32));
        Some(Sum { value: if text.ends_with(')') { -value } else { value }, rounding, rows: 1 })
    }
}

/// Of totals within totals.
const MOST_LEVELS: usize = 16;

#[derive(Default)]
struct Search {
    lines: BTreeSet<u64>,
    /// The sums since the file's start, and then since the last total of each level that is still open.
    levels: Vec<Vec<Sum>>,
    has_begun: bool,
    first: Option<First>,
    last_total: Option<Labelled>,
    rows_since_total: usize,
    last_label: Option<Labelled>,
    /// In each column, the least magnitude that any row with a label has.
    least_labelled: Vec<f64>,
    /// The last total's numbers, and the sums that it was found to have.
    last_match: (Vec<Option<Sum>>, Vec<Sum>),
    rows_since_label: usize,
}

/// A first row that has a label.
struct First {
    row: Labelled,
    amounts: Vec<Option<Sum>>,
    below: Vec<Sum>,
    /// It has the sum of the rows down to a later label.
    heads_a_group: bool,
}

impl Search {
    fn add(&mut self, amounts: &[Option<Sum>], labelled: Option<Labelled>) {
        if amounts.iter().all(Option::is_none) {
            return;
        }
        let width = self.levels[0].len();
        let (no_sums, is_first) = (|| vec![Sum::default(); width], !std::mem::replace(&mut self.has_begun, true));
        self.rows_since_total += 1;
        self.rows_since_label += 1;
        if let Some(row) = &labelled {
            (self.last_label, self.rows_since_label) = (labelled.clone(), 0);
            self.first.iter_mut().for_each(|first| first.heads_a_group |= adds_up(&first.amounts, &first.below, 2));
            for (at, least) in self.least_labelled.iter_mut().enumerate() {
                *least = least.min(amounts.get(at).copied().flatten().map_or(0.0, |it| it.value.abs()));
            }
            let least_rows = if is_bare(&row.1) || !self.lines.is_empty() { 1 } else { 2 };
            if let Some(level) = self.levels.iter().position(|sums| adds_up(amounts, sums, least_rows)) {
                self.lines.insert(row.0);
                self.last_match = (amounts.into(), self.levels[level].clone());
                (self.last_total, self.rows_since_total) = (labelled, 0);
                self.levels.truncate((level + 1).min(MOST_LEVELS - 1));
                return self.levels.push(no_sums());
            }
        }
        self.levels
            .iter_mut()
            .chain(self.first.iter_mut().map(|it| &mut it.below))
            .for_each(|sums| add(amounts.iter().copied(), sums));
        if let Some(row) = labelled.filter(|_| is_first) {
            self.levels.push(no_sums());
            self.first = Some(First { row, amounts: amounts.into(), below: no_sums(), heads_a_group: false });
        }
    }

    fn finish(mut self) -> Found {
        let (opening, heading) = match self.first {
            Some(first) if adds_up(&first.amounts, &first.below, 2) => {
                self.last_match = (first.amounts, first.below);
                (Some(first.row), None)
            }
            first => (None, first.filter(|it| it.heads_a_group).map(|it| it.row)),
        };
        self.lines.extend(opening.as_ref().map(|row| row.0));
        let closing = self.last_total.clone().filter(|_| self.rows_since_total < CLOSING_ROWS_WITH_NUMBERS);
        // A row of data that was taken for a total is missing from the sums, so the last real one no longer adds up.
        let unexplained = self.last_label.filter(|(line, label)| {
            let most_later = if is_bare(label) || !self.lines.is_empty() { CLOSING_ROWS_WITH_NUMBERS } else { 1 };
            self.rows_since_label < most_later && !self.lines.contains(line)
        });
        // No firm is called so. In a pivot table it does not add up, since the subtotals have no label.
        let grand = unexplained.clone().filter(|(_, label)| {
            ["grand total", "gesamtergebnis"].iter().any(|it| label.trim().eq_ignore_ascii_case(it))
        });
        let total = closing.or(opening);
        let rough =
            total.clone().filter(|_| !is_conclusive(&self.last_match.0, &self.last_match.1, &self.least_labelled));
        let stray = self.last_total.filter(|_| total.is_none());
        Found {
            lines: self.lines,
            outer: total.or(grand).or(heading.clone()),
            misfit: unexplained.or(heading).or(stray).or(rough),
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Sum {
    pub value: f64,
    /// How far it can be off, since a report rounds what it prints.
    pub rounding: f64,
    pub rows: u64,
}

pub(super) fn add(amounts: impl Iterator<Item = Option<Sum>>, sums: &mut [Sum]) {
    for (sum, amount) in sums.iter_mut().zip(amounts.map(Option::unwrap_or_default)) {
        sum.value += amount.value;
        sum.rounding += amount.rounding;
        sum.rows += amount.rows;
    }
}

/// One column is enough, since others may have averages. But any row may repeat a year or a count of the one before it, so
/// the total of a single row must repeat all of its numbers.
fn adds_up(amounts: &[Option<Sum>], sums: &[Sum], least_rows: u64) -> bool {
    let repeats_all = || amounts.iter().zip(sums).all(|(total, sum)| total.is_none_or(|it| it.value == sum.value));
    let is_total = |total, sum: &Sum| is_total(total, sum, least_rows) && (sum.rows > 1 || repeats_all());
    amounts.iter().zip(sums).any(|(total, sum)| total.is_some_and(|it| is_total(it, sum)))
}

/// In a long file, the slack for rounding could hide a whole row. Whether some column is too close for that to be one with
/// a label, which was misjudged either way.
fn is_conclusive(amounts: &[Option<Sum>], sums: &[Sum], least_labelled: &[f64]) -> bool {
    let is_close =
        |total: Sum, sum: &Sum, least| is_total(total, sum, 1) && 2.0 * (total.value - sum.value).abs() < least;
    amounts
        .iter()
        .zip(sums)
        .zip(least_labelled)
        .any(|((total, sum), &least)| total.is_some_and(|it| is_close(it, sum, least)))
}

pub(super) fn is_total(total: Sum, sum: &Sum, least_rows: u64) -> bool {
    let slack = || (sum.rounding + total.rounding).clamp(sum.value.abs() * 1e-12, sum.value.abs() * 5e-3);
    sum.value.is_finite() && sum.rows >= least_rows && total.value != 0.0 && (total.value - sum.value).abs() <= slack()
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
