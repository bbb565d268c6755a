//! The fields of a file as the columns of a table.

use std::sync::OnceLock;

use anyhow::{Result, anyhow, bail, ensure};
use arrow::array::ArrayRef;
use expression::ColumnBuilder;
use indicatif::ProgressBar;
use model::{SqlState, TableColumn, Type};

use super::{
    CsvFile, EmptyRows, Reading,
    records::{Block, Row},
    spelling::{Date, DateOrder, with_decimal_point},
};
use crate::{
    File,
    exact::{self, Conversion},
    explained,
};

pub struct CsvConverter {
    file: File,
    reading: Reading,
    conversion: Conversion,
    /// Of the fields that every row must have.
    names: Vec<String>,
    /// The fields that are converted, in order, each with the column that it becomes.
    columns: Vec<(usize, TableColumn)>,
    /// The most fields of a row. Those beyond `names` must be empty.
    width: usize,
    /// For each column, what its dates show, once one has needed it.
    date_orders: Vec<OnceLock<Result<Option<DateOrder>>>>,
}

impl CsvConverter {
    pub fn new(
        file: File,
        reading: Reading,
        conversion: Conversion,
        names: Vec<String>,
        columns: Vec<(usize, TableColumn)>,
        width: usize,
    ) -> Self {
        let date_orders = columns.iter().map(|_| OnceLock::new()).collect();
        Self { file, reading, conversion, names, columns, width, date_orders }
    }

    pub fn wanted(&self) -> &[(usize, TableColumn)] {
        &self.columns
    }

    /// Gives the columns, and the line of each row. This blocks.
    pub fn convert(&self, block: Block) -> Result<(Vec<ArrayRef>, Vec<u64>)> {
        let builder = |(_, column): &(usize, TableColumn)| ColumnBuilder::new(column.ty, self.conversion.time_zone);
        let mut builders: Vec<_> = self.columns.iter().map(builder).collect();
        let (records, mut lines, mut respelled) = (block.checked_records()?, Vec::new(), Vec::new());
        for row in records.rows() {
            memory::check()?;
            let place = || format!("{}, line {}", self.file.location, row.line);
            if !self.is_data(row).map_err(|error| error.context(place()))? {
                continue;
            }
            for (at, ((own, column), builder)) in self.columns.iter().zip(&mut builders).enumerate() {
                let place = || format!("{}, column {}", place(), column.name);
                match row.field(*own).value(&self.reading) {
                    None if column.not_null => return Err(explained(exact::unexpected_null()).context(place())),
                    None => builder.append_null(),
                    Some(value) => self.append(at, value, builder, &mut respelled).map_err(|error| {
                        error.context(format!("{}: \"{:.100}\"", place(), String::from_utf8_lossy(value)))
                    })?,
                }
            }
            lines.push(row.line);
        }
        if let Some(flaw) = &records.flaw {
            bail!("{}, {flaw}", self.file.location);
        }
        Ok((builders.iter_mut().map(ColumnBuilder::finish).collect(), lines))
    }

    fn is_data(&self, row: Row) -> Result<bool> {
        if row.is_empty() {
            match self.reading.empty_rows {
                Some(EmptyRows::Skip) => return Ok(false),
                // Only in a file of one column is a blank line a row.
                _ if self.width == 1 => {}
                _ if row.width() == 1 => return Ok(false),
                Some(EmptyRows::Keep) => {}
                None => bail!(
                    "the row is empty. Say --empty-rows skip if a spreadsheet has left it, or --empty-rows keep if it is data"
                ),
            }
        }
        if let Some(missing) = self.names.get(row.width()) {
            bail!("missing data for column \"{missing}\"");
        }
        let mut beyond = row.fields().rev().take(row.width() - self.names.len());
        ensure!(row.width() <= self.width && beyond.all(|it| it.is_blank()), "extra data after last expected column");
        Ok(true)
    }

    #[inline]
    fn append(&self, at: usize, value: &[u8], builder: &mut ColumnBuilder, respelled: &mut Vec<u8>) -> Result<()> {
        let ty = self.columns[at].1.ty;
        let value = match ty {
            Type::Date | Type::Timestamp | Type::TimestampTz if let Some(date) = Date::needing_order(value) => {
                date.respell(self.date_order(at, &date)?, respelled)
            }
            Type::SmallInt
            | Type::Integer
            | Type::BigInt
            | Type::Numeric(_)
            | Type::LongNumeric
            | Type::Real
            | Type::Double
                if self.reading.decimal_comma =>
            {
                with_decimal_point(value, respelled)
                    .ok_or_else(|| anyhow!("with --decimal-comma, a point can only stand between thousands"))?
            }
            _ => value,
        };
        builder.append_text(value).map_err(|error| match error.state == SqlState::INVALID_ENCODING {
            true => explained(error.with_hint("If the file is not in UTF-8, say which is its --encoding.")),
            false => explained(error),
        })?;
        if self.conversion.checks(ty) { self.conversion.check(value, ty).map_err(explained) } else { Ok(()) }
    }

    fn date_order(&self, column: usize, date: &Date) -> Result<DateOrder> {
        if let Some(order) = self.reading.date_order.or(date.is_the_same_in_both_orders().then_some(DateOrder::Mdy)) {
            return Ok(order);
        }
        match self.date_orders[column].get_or_init(|| self.find_date_order(self.columns[column].0)) {
            Ok(Some(order)) if date.shown_order().is_none_or(|own| own == *order) => Ok(*order),
            Ok(Some(_)) => bail!("an earlier date of this column has its day and its month in the other order"),
            Ok(None) => {
                bail!("the date is ambiguous, as are all of this column. Say --date-order dmy or --date-order mdy")
            }
            Err(error) => bail!("the order of its day and month is unknown, since {error:#}"),
        }
    }

    /// Reads the file again, as far as the column's first date that shows it.
    fn find_date_order(&self, column: usize) -> Result<Option<DateOrder>> {
        let shown = |row: Row| Date::needing_order(row.fields().nth(column)?.value(&self.reading)?)?.shown_order();
        for block in
            CsvFile::open(&self.file, &self.reading, ProgressBar::hidden())?.into_iter().flat_map(|it| it.blocks)
        {
            crate::blocking::check()?;
            if let Some(order) = block?.checked_records()?.rows().find_map(shown) {
                return Ok(Some(order));
            }
        }
        Ok(None)
    }
}
