//! The fields of a file as the columns of a table.

use anyhow::{Result, bail, ensure};
use arrow::array::ArrayRef;
use model::SqlState;

use super::{
    EmptyRows, Reading,
    points::Points,
    records::{BACKSLASH_ADVICE, Block, Row},
    totals::Totals,
};
use crate::{
    explained,
    own_mark::OwnMark,
    values::{Builder, Numbers, Target},
};

pub struct CsvConverter {
    pub file_name: String,
    pub reading: Reading,
    /// Of the fields that every row must have.
    pub names: Vec<String>,
    /// The fields that are converted, in order, each with the column that it becomes.
    pub columns: Vec<(usize, Target)>,
    /// The most fields of a row. Those beyond `names` must be empty.
    pub width: usize,
    pub totals: Totals,
    pub mark: OwnMark,
    pub points: Points,
}

impl CsvConverter {
    /// Gives the columns, and the line of each row. This blocks.
    pub fn convert(&self, block: Block) -> Result<(Vec<ArrayRef>, Vec<u64>)> {
        let mut builders: Vec<_> = self.columns.iter().map(|(_, to)| to.builder()).collect();
        let (records, mut lines) = (self.totals.data_of(block, &self.mark)?, Vec::new());
        for row in records.rows() {
            memory::check()?;
            let place = || format!("{}, line {}", self.file_name, row.line);
            if !self.is_data(row).map_err(|error| error.context(place()))? {
                continue;
            }
            for ((own, to), builder) in self.columns.iter().zip(&mut builders) {
                let value = row.field(*own).value(&self.reading);
                let is_clear = value.filter(|_| to.is_of_numbers()).map_or(Ok(()), |it| self.points.check(*own, it));
                is_clear.and_then(|()| builder.append(value, Numbers::Local)).map_err(|mut error| {
                    if error.state == SqlState::INVALID_ENCODING {
                        error = error.with_hint("If the file is not in UTF-8, say which is its --encoding.");
                    }
                    let shown = value.map(|value| format!(": \"{:.100}\"", String::from_utf8_lossy(value)));
                    explained(error).context(format!(
                        "{}, column {}{}",
                        place(),
                        to.column.name,
                        shown.unwrap_or_default()
                    ))
                })?;
            }
            lines.push(row.line);
        }
        if let Some(flaw) = &records.flaw {
            bail!("{}, {flaw}", self.file_name);
        }
        Ok((builders.iter_mut().map(Builder::finish).collect(), lines))
    }

    fn is_data(&self, row: Row) -> Result<bool> {
        if row.is_empty() {
            match self.reading.empty_rows {
                Some(EmptyRows::Skip) => return Ok(false),
                // Only in a file of one column is a blank line a row.
                _ if self.width == 1 => {}
                _ if row.width() == 1 => return Ok(false),
                Some(EmptyRows::Keep) => {}
                None if self.mark.is_there()? => {}
                None => bail!(
                    "the row is empty. Say --empty-rows skip if a spreadsheet has left it, or --empty-rows keep if it is data"
                ),
            }
        }
        if row.width() != self.names.len() && self.reading.quoting.is_none() {
            let may_be_cut = row.fields().any(|field| field.is_quoted && field.text.ends_with(b"\\"));
            ensure!(!may_be_cut || row.width() == self.width, "the row has {} fields. {BACKSLASH_ADVICE}", row.width());
        }
        if let Some(missing) = self.names.get(row.width()) {
            bail!("missing data for column \"{missing}\"");
        }
        let mut beyond = row.fields().rev().take(row.width() - self.names.len());
        ensure!(row.width() <= self.width && beyond.all(|it| it.is_blank()), "extra data after last expected column");
        Ok(true)
    }
}
