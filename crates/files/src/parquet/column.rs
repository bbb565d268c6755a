//! The arrays of a Parquet column as those of a table's.

use std::{ops::RangeInclusive, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray},
    compute::cast,
    datatypes::{ArrowPrimitiveType, DataType, Date32Type, Decimal64Type, Decimal128Type, Int64Type, TimeUnit},
};
use expression::{Environment, TimeZone};
use formats::{Cast, columns, in_column};
use model::{Error, Result, SqlState, TableColumn, Type};

use super::{Stored, nested, spark::Calendar};
use crate::exact::{self, Conversion};

/// The years 1 to 9999, in days since 1970. All of them are valid dates.
const USUAL_DAYS: RangeInclusive<i32> = -719_162..=2_932_896;

pub struct ParquetColumn {
    from: Stored,
    to: TableColumn,
    conversion: Conversion,
    cast: Cast,
    /// The cast could change a value, so each is printed and checked as a field of CSV is.
    is_checked: bool,
    /// The cast starts from that text, since SQL's cast of a float to a numeric keeps only 15 digits.
    casts_text: bool,
    /// Older builds wrote a plain numeric as a decimal of 18 places, and printed it without trailing zeros.
    is_padded: bool,
}

impl ParquetColumn {
    /// `declared` is the type that the file names for the column.
    pub fn new(mut from: Stored, declared: Type, to: &TableColumn, conversion: Conversion) -> Result<Self> {
        let Conversion { time_zone, coerces } = conversion;
        // Some writers do not mark their strings as such. A cast would give them in hexadecimal.
        if from.ty == Type::Bytea && to.ty.is_string() {
            from.ty = Type::Text;
        }
        let gets_zone = (from.ty, to.ty.unrounded()) == (Type::Timestamp, Type::TimestampTz);
        if from.is_int96 && gets_zone && time_zone != TimeZone::default() && !coerces {
            let error = Error::new(
                SqlState::INVALID_PARAMETER_VALUE,
                "the file does not say whether its INT96 timestamps are in UTC",
            );
            return Err(in_column(
                error.with_hint("If they are, leave out --time-zone. If they are in that zone, say --coerce."),
                &to.name,
            ));
        }
        let is_integer = |ty| matches!(ty, Type::SmallInt | Type::Integer | Type::BigInt);
        let is_exact = from.ty == Type::Unknown
            || from.ty.widens_to(to.ty)
            || gets_zone
            || is_integer(from.ty) && is_integer(to.ty);
        let is_checked = conversion.checks(from.ty.element().and(to.ty.element()).unwrap_or(to.ty)) && !is_exact;
        let casts_text = !coerces && matches!(from.ty, Type::Real | Type::Double) && to.ty.is_numeric();
        let environment = Environment { time_zone, ..Default::default() };
        let cast = Cast::new(if casts_text { Type::Text } else { from.ty }, to, &environment)?;
        let is_padded = declared == Type::LongNumeric && to.ty == declared && from.ty != declared;
        Ok(Self { from, to: to.clone(), conversion, cast, is_checked, casts_text, is_padded })
    }

    /// The result may have any form.
    pub fn convert(&self, array: &ArrayRef) -> Result<ArrayRef> {
        if let Some(kept) = self.kept(array).filter(|kept| !self.to.not_null || kept.null_count() == 0) {
            return Ok(kept);
        }
        self.as_written(array).and_then(|array| self.fitted(&array)).map_err(|error| in_column(error, &self.to.name))
    }

    /// Whether the bounds of some values are, once converted, bounds of the converted values. Those of floats leave out NaN.
    pub fn keeps_order(&self) -> bool {
        use Type::*;
        let keeps = match (self.from.ty, self.to.ty) {
            (SmallInt | Integer | BigInt, SmallInt | Integer | BigInt | Numeric(_)) | (Date, Timestamp) => true,
            (Numeric(from), Numeric(to)) => from.scale <= to.scale,
            (from, to) => from == to && matches!(to, Boolean | Text | Date | Timestamp | TimestampTz),
        };
        keeps && self.from.calendar == Calendar::Gregorian && !self.from.is_int96
    }

    /// A dictionary or a narrow decimal in its own form, if all of its values are right as they are.
    fn kept(&self, array: &ArrayRef) -> Option<ArrayRef> {
        match (array.data_type(), self.from.ty, self.to.ty) {
            (DataType::Dictionary(..), Type::Text, Type::Text) if array.null_count() < array.len() => {
                expression::admit(array.as_any_dictionary().values(), Type::Text).is_ok().then(|| array.clone())
            }
            (DataType::Decimal64(..), Type::Numeric(from), Type::Numeric(to)) if from.scale == to.scale => {
                let largest = 10_i64.checked_pow(from.precision.min(to.precision).into())? - 1;
                let narrow = array.as_primitive::<Decimal64Type>().clone();
                let narrow = Arc::new(narrow.with_data_type(DataType::Decimal64(to.precision, to.scale as i8)));
                are_within::<Decimal64Type>(array, -largest..=largest).then_some(narrow)
            }
            _ => None,
        }
    }

    fn as_written(&self, array: &ArrayRef) -> Result<ArrayRef> {
        let Stored { ty, calendar, .. } = self.from;
        if !self.conversion.coerces && nested::any_leaf(array, has_nanoseconds) {
            return Err(exact::lost_nanoseconds(ty));
        }
        match array.data_type() {
            _ if ty == Type::Jsonb => return nested::to_jsonb(array),
            // In this form it is checked for being UTF-8.
            DataType::FixedSizeBinary(_) if ty == Type::Text => {
                return columns::convert(&cast(array, &DataType::BinaryView)?, ty);
            }
            // The usual cases, which need no copy before their check.
            DataType::Utf8View if ty == Type::Text => return expression::admit(&cast(array, &DataType::Utf8)?, ty),
            DataType::Int32 | DataType::Int64 | DataType::Float64 => return Ok(array.clone()),
            DataType::Date32 if calendar == Calendar::Gregorian && are_within::<Date32Type>(array, USUAL_DAYS) => {
                return Ok(array.clone());
            }
            _ => {}
        }
        calendar.rebase(columns::convert(array, ty)?, ty)
    }

    fn fitted(&self, array: &ArrayRef) -> Result<ArrayRef> {
        let (values, from, to) = match self.from.ty.element().zip(self.to.ty.element()).filter(|_| self.is_checked) {
            Some((from, to)) => (expression::array::to_elements(array, from).0, from, to),
            None => (array.clone(), self.from.ty, self.to.ty),
        };
        let texts =
            (self.is_checked || self.casts_text).then(|| expression::to_text(&values, from, self.conversion.time_zone));
        if let Some(texts) = texts.as_ref().filter(|_| self.is_checked) {
            let check = |text: &str| self.conversion.check(text.as_bytes(), to);
            texts.as_string::<i32>().iter().flatten().try_for_each(check)?;
        }
        let array = match (self.from.ty, self.to.ty) {
            (from, to) if from == to => array.clone(),
            (Type::Numeric(from), Type::Numeric(to)) if from.scale == to.scale && from.precision <= to.precision => {
                Arc::new(array.as_primitive::<Decimal128Type>().clone().with_data_type(self.to.ty.arrow()))
            }
            _ => self.cast.apply(texts.as_ref().filter(|_| self.casts_text).unwrap_or(array))?,
        };
        if self.to.not_null && array.null_count() > 0 {
            return Err(exact::unexpected_null());
        }
        Ok(if self.is_padded { expression::canonical(&array) } else { array })
    }
}

/// It looks at every value, since a loop without an exit is vectorized.
fn are_within<T: ArrowPrimitiveType>(array: &ArrayRef, range: RangeInclusive<T::Native>) -> bool {
    let (least, greatest) = range.into_inner();
    array.as_primitive::<T>().values().iter().fold(true, |all, &value| all & (value >= least) & (value <= greatest))
}

fn has_nanoseconds(array: &ArrayRef) -> bool {
    use {DataType::*, TimeUnit::Nanosecond};
    matches!(array.data_type(), Timestamp(Nanosecond, _) | Duration(Nanosecond) | Time64(Nanosecond))
        && cast(array, &Int64)
            .is_ok_and(|all| all.as_primitive::<Int64Type>().iter().flatten().any(|it| it % 1000 != 0))
}
