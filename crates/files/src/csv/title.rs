//! A title above the header. Taken for the header, it would name the columns wrongly, and make a row of the real one.
//!
//! No sign proves a title, so none is left out unless the user says so (journal 2391).

use std::cmp::Ordering;

use super::{
    Reading,
    infer::{Guess, guess, is_placeholder, is_text},
    records::{Records, Row},
    units,
};

/// The last words of the commonest names of columns.
#[rustfmt::skip]
const USUAL_NAMES: &[&str] = &[
    "account", "address", "age", "amount", "balance", "category", "city", "code", "comment", "company", "cost", "count",
    "country", "currency", "customer", "date", "day", "department", "description", "email", "employee", "gender", "id",
    "item", "location", "manager", "month", "name", "note", "notes", "number", "phone", "price", "product", "qty",
    "quantity", "region", "revenue", "role", "salary", "score", "sku", "state", "status", "store", "street", "surname",
    "team", "time", "timestamp", "title", "type", "user", "value", "year", "zip",
    "betrag", "datum", "kunde", "menge", "ort", "preis", "stadt", "montant", "nom", "prix", "ville", "ciudad", "fecha", "nombre",
];

/// What to tell the user, if the first row of the sample looks like a title.
pub fn doubt(sample: &Records, reading: &Reading) -> Option<String> {
    let first = sample.rows().next()?.line;
    let header = header_below_gaps(sample).or_else(|| header_below_full_title(sample, reading))?;
    Some(format!(
        "line {first} looks like a title, and line {header} like the header. If so, say --skip {}, or else --skip {}",
        header - 1,
        first - 1
    ))
}

/// The first row leaves columns without a name, and this line has words for them all.
fn header_below_gaps(sample: &Records) -> Option<u64> {
    let (first, columns) = (sample.rows().next()?, sample.rows().map(filled_width).max()?);
    let header = sample.rows().find(|&row| names_all(row, columns))?;
    (header.line > first.line && header.fields().all(|field| is_text(field.text))).then_some(header.line)
}

/// The first row names all columns, but this line is more like a header than it, and unlike the rows below.
fn header_below_full_title(sample: &Records, reading: &Reading) -> Option<u64> {
    let rows = Vec::from_iter(sample.rows().filter(|row| !row.is_empty()));
    let columns = rows.iter().copied().map(filled_width).max()?;
    // Nobody writes a title as a program's names.
    if texts(rows[0]).flatten().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_')) {
        return None;
    }
    let is_name = |text: &[u8]| text != reading.dialect.null.as_bytes() && is_word(text) && !is_placeholder(text);
    let is_header = |&at: &usize| {
        let (row, below) = (rows[at], &rows[at + 1..]);
        if !names_all(row, columns) || !texts(row).all(is_name) || repeats(row) || units::are_units(row, below) {
            return false;
        }
        let typed =
            Vec::from_iter((0..columns).filter(|&it| !row.field(it).is_blank()).map(|it| typed_values(below, it)));
        let (typed_columns, names) =
            (typed.iter().filter(|&&values| values > 0).count(), texts(row).filter(|it| is_plain_name(it)).count());
        let has_name = |row: &Row| texts(*row).any(is_plain_name);
        match ((names as isize).cmp(&likeness(rows[0])), typed_columns) {
            (Ordering::Greater, 0) => {
                names >= 2.max(columns / 2)
                    && likeness(rows[0]) <= 0
                    && !below.is_empty()
                    && !below.iter().any(has_name)
            }
            (Ordering::Greater, _) => at == 1 || names > 0,
            (Ordering::Equal, _) => at == 1 && typed_columns > 1,
            (Ordering::Less, _) => false,
        }
    };
    (1..rows.len()).find(is_header).map(|at| rows[at].line)
}

fn filled_width(row: Row) -> usize {
    row.fields().rposition(|field| !field.is_blank()).map_or(0, |last| last + 1)
}

/// pandas and R leave the first columns of a header unnamed, for their index.
fn names_all(row: Row, columns: usize) -> bool {
    filled_width(row) == columns && row.fields().take(columns).skip_while(|it| it.is_blank()).all(|it| !it.is_blank())
}

/// How much a row is like a header. Titles have dates, labels such as `Period:`, and merged cells that repeat.
fn likeness(row: Row) -> isize {
    let is_of_title = |text: &[u8]| {
        text.ends_with(b":") || matches!(guess(text), Guess::Date | Guess::Timestamp | Guess::TimestampTz)
    };
    usual_names(row) as isize - isize::from(repeats(row) || texts(row).any(is_of_title))
}

fn usual_names(row: Row) -> usize {
    let last_words = texts(row).filter_map(|text| text.rsplit(|byte| b" _".contains(byte)).next());
    last_words.filter(|word| is_usual_name(word)).count()
}

/// As `city` or `order_id`. Values such as `Kansas City` end in a usual name too.
fn is_plain_name(text: &[u8]) -> bool {
    text.rsplit(|&byte| byte == b'_').next().is_some_and(is_usual_name)
}

fn is_usual_name(word: &[u8]) -> bool {
    USUAL_NAMES.iter().any(|name| word.eq_ignore_ascii_case(name.as_bytes()))
}

/// Not so a code such as `A123`, or a number in a form that stays text.
pub fn is_word(text: &[u8]) -> bool {
    let letters = String::from_utf8_lossy(text).chars().filter(|it| it.is_alphabetic()).count();
    letters > 0 && letters >= text.iter().filter(|it| it.is_ascii_digit()).count() && is_text(text)
}

/// How many numbers, dates and the like a column has. Zero if it also has texts.
fn typed_values(rows: &[Row], column: usize) -> usize {
    let values = || rows.iter().filter_map(|row| row.text(column)).filter(|text| !is_placeholder(text));
    if values().any(is_text) { 0 } else { values().count() }
}

fn repeats(row: Row) -> bool {
    let mut seen = std::collections::HashSet::new();
    !texts(row).all(|text| seen.insert(text))
}

fn texts<'a>(row: Row<'a>) -> impl Iterator<Item = &'a [u8]> {
    (0..row.width()).filter_map(move |at| row.text(at))
}
