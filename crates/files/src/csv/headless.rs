//! A file without a header. If its first row were taken for the names of the columns, that row would be lost.
//!
//! A first line that has values is never taken for a row unasked, since names may be numbers or dates too.

use super::{
    Reading,
    infer::{Guess, guess, is_placeholder, is_text},
    records::{Records, Row},
    title::is_word,
};

/// What to tell the user, if the first row of the sample has a value, and no column shows it to be a header.
pub fn doubt(sample: &Records, reading: &Reading) -> Option<String> {
    let (first, below) = (sample.rows().next()?, Vec::from_iter(sample.rows().skip(1)));
    let is_null = |text: &[u8]| text == reading.dialect.null.as_bytes() || text == b"\\N";
    let mut values = Vec::new();
    for (at, text) in (0..first.width()).filter_map(|at| Some((at, first.text(at)?))) {
        let later = below.iter().filter_map(|row| row.text(at)).filter(|it| !is_null(it) && !is_placeholder(it));
        let column = later.map(guess).fold(Guess::OnlyNulls, Guess::and);
        let is_typed = !matches!(column, Guess::OnlyNulls | Guess::Text);
        let is_flag = guess(text) == Guess::Boolean && column.and(Guess::Boolean) == Guess::Boolean;
        if is_flag || is_number_or_time(text) || is_typed && (is_null(text) || !is_text(text) && fits(text, column)) {
            values.push((at, text));
        } else if is_typed && is_word(text) && !is_placeholder(text) && !fits(text, column) {
            return None;
        }
    }
    let (_, value) = values.first().filter(|_| !are_years_above_figures(&values, &below))?;
    Some(format!(
        "line {} has the value \"{:.100}\" where a header has a name. If it is a row, say --no-header, or else --header",
        first.line,
        String::from_utf8_lossy(value)
    ))
}

fn fits(text: &[u8], column: Guess) -> bool {
    column.and(guess(text)) != Guess::Text
}

/// Also in a form that stays text, such as `007`, `1,5` or `12:30`.
fn is_number_or_time(text: &[u8]) -> bool {
    text.iter().any(u8::is_ascii_digit)
        && (!is_text(text) || !String::from_utf8_lossy(text).contains(char::is_alphabetic))
}

/// As in `country,2023,2024`, the usual header of a table with a column for each year.
fn are_years_above_figures(values: &[(usize, &[u8])], below: &[Row]) -> bool {
    let year = |text: &[u8]| str::from_utf8(text).ok()?.parse::<u16>().ok().filter(|it| (1900..2100).contains(it));
    let has_figures = |at: usize| below.iter().filter_map(|row| row.text(at)).any(|text| year(text).is_none());
    let years: Option<Vec<_>> = values.iter().map(|&(at, text)| year(text).filter(|_| has_figures(at))).collect();
    years.is_some_and(|years| years.len() > 1 && years.windows(2).all(|pair| pair[0].abs_diff(pair[1]) == 1))
}
