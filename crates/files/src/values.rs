//! From a text in a file to a column's value.
//!
//! Every text comes this way: a field of CSV, a value of JSON, a string of Parquet, a folder's name, and each member of an
//! array in any of them. So an option or a check holds for all alike (journal 2200).

use std::sync::OnceLock;

use arrow::array::{ArrayRef, AsArray};
use expression::{ColumnBuilder, Convention, array::ArrayReader};
use model::{Error, Result, SqlState, TableColumn, Type};

use crate::{
    exact::{self, Conversion},
    spelling::{Date, DateOrder, is_iso_time, spell_offset_as_iso, with_decimal_point},
};

/// Reads a file again, as far as the first date of one column that shows the order of day and month.
pub type FindOrder = Box<dyn Fn() -> Result<Option<DateOrder>> + Send + Sync>;

/// A column that the values of one file go to.
pub struct Target {
    pub column: TableColumn,
    pub conversion: Conversion,
    find_order: FindOrder,
    shown_order: OnceLock<Result<Option<DateOrder>>>,
}

/// Whether `--decimal-comma` speaks of a text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Numbers {
    /// Its format prescribes a point, as JSON does for a number that is not in quotes.
    Standard,
    /// It may or may not. A spreadsheet leaves an array as it is, and names no folders.
    Unsure,
    Local,
}

impl Target {
    pub fn new(column: TableColumn, conversion: Conversion, find_order: FindOrder) -> Self {
        Self { column, conversion, find_order, shown_order: OnceLock::new() }
    }

    pub fn builder(&self) -> Builder<'_> {
        let (ty, zone) = (self.column.ty, self.conversion.time_zone);
        let values = match ty.element() {
            Some(element) => Values::Arrays(ArrayReader::new(element, zone)),
            None => Values::Plain(ColumnBuilder::new(ty, zone)),
        };
        Builder { target: self, scalar: ty.scalar(), values, respelled: Vec::new(), admitted_bytes: 0 }
    }

    pub fn is_of_numbers(&self) -> bool {
        is_number(self.column.ty)
    }

    /// `texts` is a flat array of them.
    pub fn read_all(&self, texts: &ArrayRef, numbers: Numbers) -> Result<ArrayRef> {
        let mut builder = self.builder();
        for text in texts.as_string::<i32>() {
            memory::check()?;
            builder.append(text.map(str::as_bytes), numbers)?;
        }
        Ok(builder.finish())
    }

    /// A text that is no array, as SQL reads it.
    #[inline]
    fn respell<'a>(&self, text: &'a [u8], ty: Type, numbers: Numbers, out: &'a mut Vec<u8>) -> Result<&'a [u8]> {
        use Type::*;
        match ty.unrounded() {
            Date | Timestamp | TimestampTz if !is_iso_time(text) => self.respell_time(text, out),
            _ if is_number(ty) && self.conversion.decimal_comma && numbers != Numbers::Standard => {
                match (with_decimal_point(text.trim_ascii(), out), numbers) {
                    (None, Numbers::Local) => {
                        Err(unclear("not a number: with --decimal-comma, a point can only stand between thousands"))
                    }
                    (Some(_), Numbers::Unsure) if text.contains(&b'.') && !text.contains(&b',') => Err(unclear(
                        "the point may stand between thousands, or before decimals. Read the column as text",
                    )),
                    (respelled, _) => Ok(respelled.unwrap_or(text)),
                }
            }
            _ => Ok(text),
        }
    }

    fn respell_time<'a>(&self, text: &[u8], out: &'a mut Vec<u8>) -> Result<&'a [u8]> {
        match Date::needing_order(text) {
            Some(date) => drop(date.respell(self.order_of(&date)?, out)),
            None => text.clone_into(out),
        }
        spell_offset_as_iso(out);
        let Conversion { coerces, date_order, .. } = self.conversion;
        match expression::convention_of(out) {
            Some(Convention::SixDigits) if !coerces || date_order.is_some() => Err(unclear(
                "a date of six digits is ambiguous. If it is year, month and day, say --coerce and no --date-order",
            )),
            Some(Convention::ShortYear) if date_order.is_none() => Err(unclear(
                "the year has only two digits. Say --date-order dmy or --date-order mdy if it comes last and is from 1970 to 2069",
            )),
            Some(Convention::WestwardOffset) if !coerces => Err(unclear(
                "an offset after a zone's name may count eastward or westward. If it counts westward, say --coerce",
            )),
            _ => Ok(out),
        }
    }

    fn order_of(&self, date: &Date) -> Result<DateOrder> {
        let indifferent = date.is_the_same_in_both_orders().then_some(DateOrder::Mdy);
        if let Some(order) = self.conversion.date_order.or(indifferent) {
            return Ok(order);
        }
        match self.shown_order.get_or_init(&self.find_order).clone()? {
            Some(order) if date.shown_order().is_none_or(|own| own == order) => Ok(order),
            Some(_) => Err(unclear("an earlier date of this column has its day and its month in the other order")),
            None => Err(unclear(
                "the date is ambiguous, as are all of this column. Say --date-order dmy or --date-order mdy",
            )),
        }
    }
}

#[inline]
fn is_number(ty: Type) -> bool {
    use Type::*;
    matches!(ty, SmallInt | Integer | BigInt | Numeric(_) | LongNumeric | Real | Double)
}

fn unclear(message: &str) -> Error {
    Error::new(SqlState::BAD_COPY_FORMAT, message)
}

pub struct Builder<'a> {
    target: &'a Target,
    /// The column's type, or that of its members.
    scalar: Type,
    values: Values,
    respelled: Vec<u8>,
    /// How far the values had swollen when it last asked for room.
    admitted_bytes: usize,
}

enum Values {
    Plain(ColumnBuilder),
    Arrays(ArrayReader),
}

impl Builder<'_> {
    /// None is NULL. This may block.
    #[inline]
    pub fn append(&mut self, text: Option<&[u8]>, numbers: Numbers) -> Result<()> {
        let Self { target, scalar, values, respelled, .. } = self;
        let mut append_plain = |builder: &mut ColumnBuilder, text: &[u8], numbers| {
            let text = target.respell(text, *scalar, numbers, respelled)?;
            builder.append_text(text)?;
            if target.conversion.checks(*scalar) { target.conversion.check(text, *scalar) } else { Ok(()) }
        };
        match (text, values) {
            (None, _) if target.column.not_null => return Err(exact::unexpected_null()),
            (None, Values::Plain(builder)) => builder.append_null(),
            (None, Values::Arrays(reader)) => reader.append_null(),
            (Some(text), Values::Plain(builder)) => append_plain(builder, text, numbers)?,
            (Some(text), Values::Arrays(reader)) => {
                let numbers = numbers.min(Numbers::Unsure);
                reader.append_text_with(text, |builder, member| append_plain(builder, member, numbers))?
            }
        }
        let swollen_bytes = match &self.values {
            Values::Plain(builder) => builder.swollen_bytes(),
            Values::Arrays(reader) => reader.swollen_bytes(),
        };
        if swollen_bytes > self.admitted_bytes + model::BATCH_BYTES {
            self.admitted_bytes = swollen_bytes;
            // The members of arrays are padded only when they are finished, in a buffer that doubles.
            memory::check_room(2 * swollen_bytes)?;
        }
        Ok(())
    }

    pub fn finish(&mut self) -> ArrayRef {
        match &mut self.values {
            Values::Plain(builder) => builder.finish(),
            Values::Arrays(reader) => reader.finish(),
        }
    }
}
