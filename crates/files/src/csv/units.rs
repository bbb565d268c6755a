//! A row of units below the header, as instruments and reports write it. As data, it would make text of every column of numbers.

use anyhow::{Result, bail, ensure};

use super::{
    Reading,
    infer::{Guess, guess},
    records::{Field, Records, Row},
    totals::OddRows,
};
use crate::{File, own_mark::OwnMark};

#[rustfmt::skip]
const UNITS: [&str; 34] = [
    "%", "$", "€", "£", "¥", "USD", "EUR", "GBP", "CHF", "JPY", "mg", "g", "kg", "lb", "mm", "cm", "m", "km", "ft", "ms", "s",
    "min", "h", "ml", "l", "°C", "°F", "m/s", "km/h", "Hz", "kW", "kWh", "hPa", "pcs",
];

/// For the first block of a file. Leaves its first row out if the user has said that it has units.
pub fn skip_if_told(records: &mut Records, file: &File, reading: &Reading) -> Result<()> {
    let Some(first) = records.rows().next().filter(|_| reading.units == Some(OddRows::Skip)) else { return Ok(()) };
    let (place, line) = (&file.location, first.line);
    ensure!(
        !first.fields().any(is_number),
        "{place}, line {line} has a number, and so is no row of units: leave out --units"
    );
    records.retain(|other| other != line);
    Ok(())
}

/// For the first block of a file whose types are to be guessed. Where they are given, they settle it.
pub fn refuse_unless_told(records: &Records, file: &File, reading: &Reading, mark: &OwnMark) -> Result<()> {
    let mut rows = records.rows();
    if let (None, Some(first), Some(second)) = (reading.units, rows.next(), rows.next())
        && has_units_of(first, second)
        && !mark.is_there()?
    {
        bail!(
            "{}, line {} looks like the units of the numbers below it. If so, say --units skip, or --units keep if it is data",
            file.location,
            first.line
        );
    }
    Ok(())
}

fn has_units_of(row: Row, below: Row) -> bool {
    let is_unit = |field: Field| match field.text.trim_ascii() {
        [b'(', inner @ .., b')'] | [b'[', inner @ .., b']'] => {
            inner.first().is_some_and(|first| !first.is_ascii_digit())
        }
        text => UNITS.iter().any(|unit| unit.as_bytes() == text),
    };
    let mut filled = row.fields().zip(below.fields()).filter(|(field, _)| !field.is_blank()).peekable();
    filled.peek().is_some() && filled.all(|(field, below)| is_unit(field) && is_number(below))
}

fn is_number(field: Field) -> bool {
    matches!(guess(field.text), Guess::Number(_) | Guess::CommaNumber)
}
