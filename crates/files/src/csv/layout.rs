//! What the first lines of a file tell: its delimiter, and the names of its columns.

use anyhow::{Context, Result, bail, ensure};

use super::{
    Reading, headless,
    records::{Blocks, Records, Row},
    title,
};
use crate::names;

pub const DELIMITERS: [u8; 4] = *b",\t;|";

/// How many lines are looked at. A title with notes is shorter.
const SAMPLE_LINES: usize = 32;

/// Far more than a table can have. It bounds the memory for their names.
const MOST_COLUMNS: usize = 1 << 14;

pub struct Layout {
    pub delimiter: u8,
    /// Those that the file does not give are `column1`, `column2` and so on.
    pub names: Vec<String>,
    /// The columns up to the last one that has a name. Any others may be there only because lines end with a delimiter.
    pub named: usize,
    /// No header shows that the writer puts quotes around every text.
    pub quotes_are_rare: bool,
    /// What to tell the user, if the line that was taken for the header looks like a title.
    pub doubt: Option<String>,
    /// Likewise, if it looks like a row.
    pub may_be_headless: Option<String>,
}

impl Layout {
    /// Leaves `blocks` at the first row, and ready to split it. None if there is not even a header.
    pub(super) fn read(blocks: &mut Blocks, reading: &Reading) -> Result<Option<Self>> {
        let (has_header, mut skipped) = (!reading.dialect.no_header, 0);
        // Excel's way to name the delimiter.
        let declared = blocks.take_line(|line| match line {
            _ if !has_header && reading.skip == Some(0) => None,
            [word @ .., byte] if word.eq_ignore_ascii_case(b"sep=") && byte.is_ascii() && *byte != b'"' => Some(*byte),
            _ => None,
        })?;
        if declared.is_some() && !has_header && reading.skip.is_none() {
            bail!("{}, line 1 may name the delimiter. If so, say --skip 1, or --skip 0 if it is a row", blocks.name);
        }
        skipped += usize::from(declared.is_some());
        let is_skipped = |line: &[u8], at| at < reading.skip.unwrap_or(0) || has_header && line.trim_ascii().is_empty();
        while blocks.take_line(|line| is_skipped(line, skipped).then_some(()))?.is_some() {
            crate::blocking::check()?;
            skipped += 1;
        }
        let given =
            reading.dialect.delimiter.or(declared).or(reading.has_one_column.then(|| blocks.syntax().delimiter));
        let (delimiter, doubt) = match given {
            Some(delimiter) => (delimiter, title::doubt(&blocks.peek(delimiter, SAMPLE_LINES)?, reading)),
            None => find_delimiter(blocks, reading)?,
        };
        let first = blocks.peek(delimiter, 1)?;
        if let Some(flaw) = &first.flaw {
            bail!("{}, {flaw}", blocks.name);
        }
        let Some(first) = first.rows().next() else { return Ok(None) };
        ensure!(first.width() <= MOST_COLUMNS, "{} has more than {MOST_COLUMNS} columns", blocks.name);
        let later = || first.fields().skip(1).filter(|field| !field.is_blank());
        let is_padded = later().any(|it| it.is_padded) && later().all(|it| it.is_padded || it.is_quoted);
        let syntax = blocks.syntax();
        (syntax.delimiter, syntax.is_padded) = (delimiter, has_header && is_padded);

        let (mut written, mut named) = (Vec::new(), None);
        for field in first.fields() {
            let name = str::from_utf8(field.text).ok().filter(|name| !name.contains('\0'));
            let name = name.with_context(|| format!("{} is not in UTF-8. Say which is its --encoding", blocks.name))?;
            if has_header && !field.is_blank() {
                written.push(name.trim_ascii().to_owned());
                named = Some(written.len());
            } else {
                written.push(format!("column{}", written.len() + 1));
            }
        }
        let quotes_are_rare = !has_header || first.fields().any(|field| !field.is_quoted && !field.is_blank());
        let may_be_headless = match has_header && !reading.dialect.header {
            true => headless::doubt(&blocks.peek(delimiter, SAMPLE_LINES)?, reading),
            false => None,
        };
        if has_header {
            blocks.take_block(1)?;
        }
        let doubt =
            doubt.filter(|_| has_header && reading.skip.is_none()).map(|it| format!("in {}, {it}", blocks.name));
        Ok(Some(Self {
            delimiter,
            named: named.unwrap_or(written.len()),
            names: names::distinct(&written),
            quotes_are_rare,
            doubt,
            may_be_headless: may_be_headless.map(|it| format!("in {}, {it}", blocks.name)),
        }))
    }
}

/// The one that gives all of the first rows the same number of fields, or else the header the most. With it comes any
/// doubt about the header.
fn find_delimiter(blocks: &mut Blocks, reading: &Reading) -> Result<(u8, Option<String>)> {
    let usual = blocks.syntax().delimiter;
    let candidates = [usual].into_iter().chain(DELIMITERS.into_iter().filter(|&other| other != usual));
    let samples = candidates.map(|it| Ok((it, blocks.peek(it, SAMPLE_LINES)?))).collect::<Result<Vec<_>>>()?;
    let width = |sample: &Records| sample.rows().next().map_or(0, Row::width);
    let splitting = || samples.iter().filter(|(_, sample)| width(sample) > 1);
    let is_even = |sample: &Records| sample.rows().all(|row| row.width() == width(sample) || row.is_blank_line());
    let even: Vec<_> = splitting().filter(|(_, sample)| is_even(sample)).collect();
    // Commas in every value of a column are common, as in 1,5. Other delimiters in every value are not.
    if let [(b',', _), (other @ (b';' | b'\t'), _), ..] = even[..] {
        bail!(
            "both ',' and {:?} could separate the fields of {}. Say which is the --delimiter",
            *other as char,
            blocks.name
        );
    }
    Ok(match even.first().copied().or_else(|| splitting().rev().max_by_key(|(_, sample)| width(sample))) {
        Some((delimiter, sample)) => (*delimiter, title::doubt(sample, reading)),
        None => (usual, samples.iter().find_map(|(_, sample)| title::doubt(sample, reading))),
    })
}
