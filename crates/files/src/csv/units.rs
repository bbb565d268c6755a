//! A row of units below the header, as instruments and reports write it. As data, it would make text of every column of numbers.

use anyhow::{Result, bail};

use super::{
    Reading,
    infer::{Guess, guess},
    records::{Field, Records},
    totals::OddRows,
};
use crate::{File, own_mark::OwnMark};

#[rustfmt::skip]
const UNITS: [&str; 34] = [
    "%", "$", "€", "£", "¥", "USD", "EUR", "GBP", "CHF", "JPY", "mg", "g", "kg", "lb", "mm", "cm", "m", "km", "ft", "ms", "s",
    "min", "h", "ml", "l", "°C", "°F", "m/s", "km/h", "Hz", "kW", "kWh", "hPa", "pcs",
];

/// For the first block of a file. The option holds for all files of a load, and some may have no such row.
pub fn skip_if_told(records: &mut Records, reading: &Reading) {
    if reading.units == Some(OddRows::Skip)
        && let Some(line) = line_of_units(records)
    {
        records.retain(|other| other != line);
    }
}

/// For the first block of a file whose types are to be guessed. Where they are given, they settle it.
pub fn refuse_unless_told(records: &Records, file: &File, reading: &Reading, mark: &OwnMark) -> Result<()> {
    if reading.units.is_none()
        && let Some(line) = line_of_units(records)
        && !mark.is_there()?
    {
        bail!(
            "{}, line {line} looks like the units of the numbers below it. If so, say --units skip, or --units keep if it is data",
            file.location,
        );
    }
    Ok(())
}

fn line_of_units(records: &Records) -> Option<u64> {
    let row = records.rows().next()?;
    let is_unit = |field: Field| match field.text.trim_ascii() {
        [b'(', inner @ .., b')'] | [b'[', inner @ .., b']'] => {
            inner.first().is_some_and(|first| !first.is_ascii_digit())
        }
        text => UNITS.iter().any(|unit| unit.as_bytes() == text),
    };
    let is_above_numbers = |at| {
        let mut below = records.rows().skip(1).filter(|row| at < row.width()).map(|row| row.field(at));
        below.find(|field| !field.is_blank()).is_some_and(is_number)
    };
    let mut filled = row.fields().enumerate().filter(|(_, field)| !field.is_blank()).peekable();
    (filled.peek().is_some() && filled.all(|(at, field)| is_unit(field) && is_above_numbers(at))).then_some(row.line)
}

fn is_number(field: Field) -> bool {
    matches!(guess(field.text), Guess::Number(_) | Guess::CommaNumber)
}
