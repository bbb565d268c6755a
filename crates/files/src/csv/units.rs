//! A row of units below the header, as instruments and reports write it. As data, it would make text of every column of numbers.

use anyhow::{Result, bail};

use super::{
    Reading,
    infer::{Guess, guess, is_placeholder},
    records::{Records, Row},
    totals::OddRows,
};
use crate::{File, own_mark::OwnMark};

/// In any case.
#[rustfmt::skip]
const UNITS: &[&str] = &[
    "%", "‰", "$", "€", "£", "¥", "USD", "EUR", "GBP", "CHF", "JPY", "CAD", "AUD", "CNY", "INR", "SEK", "NOK", "DKK",
    "lb", "lbs", "oz", "ft", "inch", "mi", "gal", "sec", "min", "hr", "mph", "kph", "rpm", "psi", "ppm", "ppb", "dB", "bpm",
    "°", "°C", "°F", "deg", "degC", "degF", "Celsius", "Kelvin", "mmHg", "kcal", "pcs", "percent", "knots", "volts", "kB", "MB", "GB",
    "bytes", "meters", "metres", "seconds", "minutes", "hours", "days", "years",
];

/// These may have a prefix such as `k`.
#[rustfmt::skip]
const METRIC: &[&str] = &[
    "m", "g", "s", "l", "L", "h", "t", "A", "V", "W", "K", "N", "J", "C", "S", "Hz", "Pa", "Wh", "Ah", "Nm", "mol", "bar", "rad", "Ω",
];

/// What stands above dates and times, besides a pattern such as `yyyy-mm-dd`.
const ZONES: &[&str] = &["UTC", "GMT", "CET", "CEST", "EST", "CST", "MST", "PST", "LST", "local", "ISO"];

/// What such a row has for a column without a unit.
const FILLERS: &[&str] = &["#", "unit", "units", "text", "string"];

/// The rows below it that tell what a column has.
const JUDGED_ROWS: usize = 1024;

/// For the first block of a file. The option holds for all files of a load, and some may have no such row.
pub fn skip_if_told(records: &mut Records, file: &File, reading: &Reading) -> Result<()> {
    if reading.units != Some(OddRows::Skip) {
        return Ok(());
    } else if let Some(line) = first_line_if(records, are_units) {
        records.retain(|other| other != line);
    } else if let Some(line) = first_line_if(records, |row, below| has_only_words(row, below, reading)) {
        bail!(
            "{}, line {line} has words above numbers, which may be units or data. Remove the row, or say --units keep if it is data",
            file.location
        );
    }
    Ok(())
}

/// For the first block of a file whose types are to be guessed. Where they are given, they settle it.
pub fn refuse_unless_told(records: &Records, file: &File, reading: &Reading, mark: &OwnMark) -> Result<()> {
    if reading.units.is_none()
        && let Some(line) = first_line_if(records, are_units)
        && !mark.is_there()?
    {
        bail!(
            "{}, line {line} looks like the units of the numbers below it. If so, say --units skip, or --units keep if it is data",
            file.location,
        );
    }
    Ok(())
}

fn first_line_if(records: &Records, test: impl Fn(Row, &[Row]) -> bool) -> Option<u64> {
    let rows = Vec::from_iter(records.rows().take(JUDGED_ROWS));
    let (row, below) = rows.split_first()?;
    test(*row, below).then_some(row.line)
}

/// Whether it has no number or time, although a column that it fills has those below.
fn has_only_words(row: Row, below: &[Row], reading: &Reading) -> bool {
    let is_value = |text: &&[u8]| !is_placeholder(text) && *text != reading.dialect.null.as_bytes();
    let values = || (0..row.width()).filter_map(|at| Some((at, row.text(at).filter(is_value)?)));
    values().all(|(_, text)| !is_measure(text))
        && values().any(|(at, _)| first_value(below, at).is_some_and(is_measure))
}

fn first_value<'a>(rows: &[Row<'a>], column: usize) -> Option<&'a [u8]> {
    rows.iter().filter_map(|row| row.text(column)).find(|text| !is_placeholder(text))
}

/// Whether it has a known unit above numbers or times, and nothing that could be a value of its column.
pub(super) fn are_units(row: Row, below: &[Row]) -> bool {
    let (mut known, mut letters) = (0, 0);
    for (at, text) in (0..row.width()).filter_map(|at| Some((at, row.text(at)?))) {
        let (value, word) = (first_value(below, at), String::from_utf8_lossy(text));
        let is_above_measures = value.is_some_and(is_measure);
        if is_above_measures && (is_unit(&word) || is_unit_of_time(&word)) {
            // One capital is as likely a grade or a size.
            *if matches!(text, [b'A'..=b'Z']) { &mut letters } else { &mut known } += 1;
        } else if !(is_above_measures && !is_measure(text)
            || value.is_none() && is_unit(&word)
            || is_placeholder(text)
            || is_among(FILLERS, word.trim_matches(['(', ')', '[', ']'])))
        {
            return false;
        }
    }
    known > 0 || letters > 1
}

fn is_unit(text: &str) -> bool {
    if let [b'(', inner @ .., b')'] | [b'[', inner @ .., b']'] = text.as_bytes() {
        return inner.first().is_some_and(|first| !first.is_ascii_digit());
    }
    let is_simple = |part: &str| {
        let part = ["-1", "-2", "-3", "^2", "^3", "2", "3", "²", "³"]
            .iter()
            .find_map(|power| part.strip_suffix(power))
            .unwrap_or(part);
        let unprefixed = part.strip_prefix(['n', 'µ', 'μ', 'u', 'm', 'c', 'd', 'h', 'k', 'M', 'G']);
        // Two capitals are more often a code, as MA and GA are.
        let is_code = matches!(part.as_bytes(), [b'M' | b'G', second @ b'A'..=b'Z'] if *second != b'W');
        is_among(UNITS, part) || METRIC.contains(&part) || unprefixed.is_some_and(|it| METRIC.contains(&it)) && !is_code
    };
    text.starts_with("degree") || text.split(['/', '·', '*', ' ']).all(is_simple)
}

fn is_unit_of_time(text: &str) -> bool {
    let mut words = text.split(|letter: char| !letter.is_alphabetic());
    let is_pattern = text.len() > 3 && text.to_lowercase().chars().all(|letter| "ymdhst-/.: ".contains(letter));
    words
        .next()
        .is_some_and(|first| is_among(ZONES, first) || is_pattern && is_among(&["yyyy", "yy", "mm", "dd", "hh"], first))
}

/// A number, a date or a time.
fn is_measure(value: &[u8]) -> bool {
    use Guess::*;
    matches!(value, [b'0'..=b'9', b':', ..] | [b'0'..=b'9', _, b':', ..])
        || matches!(guess(value), Number(_) | CommaNumber | Date | Timestamp | TimestampTz)
}

fn is_among(words: &[&str], text: &str) -> bool {
    words.iter().any(|word| word.eq_ignore_ascii_case(text))
}
