//! Whether `1.500` is one and a half, or fifteen hundred as spreadsheets in much of Europe write it.

use std::sync::OnceLock;

use anyhow::Result;
use indicatif::ProgressBar;
use model::{Error, SqlState};

use super::{
    CsvFile, Reading,
    infer::{Guess, Judge},
};
use crate::{
    File,
    errors::for_sql,
    own_mark::OwnMark,
    spelling::{Date, has_unclear_point},
};

/// So much of a file is searched for signs. Each of its readers does that, once it has met such a number.
const SEARCHED_BLOCKS: usize = 8;

/// What the points of one file's numbers mean. That is looked up only if it matters.
pub struct Points {
    file: File,
    reading: Reading,
    /// For each field, whether its points may stand between thousands.
    are_doubtful: OnceLock<model::Result<Vec<bool>>>,
}

/// What the values of one column show.
#[derive(Clone, Copy, Default)]
struct Signs {
    /// As in `0.25` or `1234.500`.
    has_decimal_point: bool,
    has_decimal_comma_or_dotted_date: bool,
    /// A program that prints `3` would print `1.5`, and one that prints `1.500` would print `3.000`.
    has_whole_number: bool,
    has_final_zero: bool,
}

impl Points {
    pub fn of(file: &File, reading: &Reading) -> Self {
        Self { file: file.clone(), reading: reading.clone(), are_doubtful: OnceLock::new() }
    }

    /// Fails if the value, which goes to a column of numbers, can be read in two ways. This may block.
    #[inline]
    pub fn check(&self, field: usize, value: &[u8]) -> model::Result<()> {
        if self.reading.decimal_comma || self.reading.decimal_point || !has_unclear_point(value) {
            return Ok(());
        }
        match self.are_doubtful.get_or_init(|| self.search().map_err(for_sql)) {
            Ok(are_doubtful) if are_doubtful.get(field) != Some(&true) => Ok(()),
            Ok(_) => Err(Error::new(
                SqlState::BAD_COPY_FORMAT,
                "the point may stand between thousands. If it does, say --decimal-comma, and otherwise --decimal-point",
            )),
            Err(error) => Err(error.clone()),
        }
    }

    fn search(&self) -> Result<Vec<bool>> {
        let opened = CsvFile::open(&self.file, &self.reading, ProgressBar::hidden())?;
        let Some(CsvFile { layout, blocks }) = opened else { return Ok(Vec::new()) };
        let (mut all, mut judge) = (Vec::<Signs>::new(), Judge::default());
        for block in blocks.take(SEARCHED_BLOCKS) {
            crate::blocking::check()?;
            for row in block?.records().rows() {
                all.resize(all.len().max(row.width()), Signs::default());
                let values =
                    all.iter_mut().zip(row.fields()).filter_map(|(signs, it)| Some((signs, it.value(&self.reading)?)));
                values.for_each(|(signs, value)| signs.add(value.trim_ascii(), &mut judge));
            }
        }
        // Another column's `1.2` may be a code, so it outweighs only the delimiter, and only for a column without whole numbers.
        let has_points = all.iter().any(|it| it.has_decimal_point);
        let has_commas_between_fields = layout.delimiter == b',' && all.len() > 1;
        let is_european = all.iter().any(|it| it.has_decimal_comma_or_dotted_date);
        let is_doubtful = |it: &Signs| {
            !it.has_decimal_point
                && (is_european
                    || layout.delimiter == b';' && (!has_points || it.has_whole_number)
                    || !has_commas_between_fields && it.has_whole_number && it.has_final_zero)
        };
        let are_doubtful = Vec::from_iter(all.iter().map(is_doubtful));
        let is_ours = are_doubtful.contains(&true) && OwnMark::of(&self.file).is_there()?;
        Ok(if is_ours { Vec::new() } else { are_doubtful })
    }
}

impl Signs {
    fn add(&mut self, value: &[u8], judge: &mut Judge) {
        match judge.guess(value) {
            Guess::Number(_) if has_unclear_point(value) => self.has_final_zero |= value.ends_with(b"0"),
            Guess::Number(_) if value.contains(&b'.') => self.has_decimal_point = true,
            Guess::Number(_) => self.has_whole_number = true,
            // `1,500` may be an English number.
            Guess::CommaNumber => self.has_decimal_comma_or_dotted_date |= value.iter().rev().nth(3) != Some(&b','),
            Guess::Date | Guess::Timestamp | Guess::TimestampTz => {
                self.has_decimal_comma_or_dotted_date |= Date::split(value).is_some_and(|it| it.is_dotted())
            }
            _ => {}
        }
    }
}
