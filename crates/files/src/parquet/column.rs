//! The arrays of a Parquet column as those of a table's.

use std::{ops::RangeInclusive, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, new_null_array},
    compute::cast,
    datatypes::{ArrowPrimitiveType, DataType, Date32Type, Decimal64Type, Decimal128Type, Int64Type, TimeUnit},
};
use expression::{Environment, TimeZone};
use formats::{Cast, columns, in_column};
use model::{Error, Result, SqlState, Type};

use super::{Stored, nested, spark::Calendar};
use crate::{
    exact::{self, Conversion},
    table::reshape::Reshape,
    values::{Numbers, Target},
};

/// The years 1 to 9999, in days since 1970. All of them are valid dates.
const USUAL_DAYS: RangeInclusive<i32> = -719_162..=2_932_896;

pub struct ParquetColumn {
    from: Stored,
    to: Target,
    route: Route,
    /// Older builds wrote a plain numeric as a decimal of 18 places, and printed it without trailing zeros.
    is_padded: bool,
    /// For a nested column of a table.
    reshape: Option<Reshape>,
}

/// How values get from the file's type to the column's.
enum Route {
    /// By SQL's cast. If that could change a value, each is printed and checked first.
    Cast { cast: Box<Cast>, is_checked: bool },
    /// Each is read from its text, as a field of CSV is.
    Text(Numbers),
    /// The types do not fit, which does no harm as long as all values are NULL.
    None(Error),
}

impl ParquetColumn {
    /// `declared` is the type that the file names for the column.
    pub fn new(mut from: Stored, declared: Type, to: Target) -> Result<Self> {
        // Some writers do not mark their strings as such. A cast would give them in hexadecimal.
        if from.ty.scalar() == Type::Bytea && to.column.ty.scalar().is_string() {
            from.ty = if from.ty.is_array() { Type::TEXTS } else { Type::Text };
        }
        if from.is_list_of_nothing && to.column.ty == Type::Jsonb {
            from.ty = Type::Jsonb;
        }
        let route = match Self::route(from, declared, &to) {
            Err(error) if from.seems_all_null => Route::None(error),
            route => route?,
        };
        let is_padded = declared == Type::LongNumeric && to.column.ty == declared && from.ty != declared;
        Ok(Self { from, to, route, is_padded, reshape: None })
    }

    pub fn reshaped(self, reshape: Option<Reshape>) -> Self {
        Self { reshape, ..self }
    }

    fn route(from: Stored, declared: Type, Target { column: to, conversion, .. }: &Target) -> Result<Route> {
        let Conversion { time_zone, coerces, types_are_guessed, .. } = *conversion;
        let (source, wanted) = (from.ty.scalar(), to.ty.scalar());
        let gets_zone = (source, wanted.unrounded()) == (Type::Timestamp, Type::TimestampTz);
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
        // As texts, the values would sort and compare otherwise than if this file had been among those that gave the types.
        if types_are_guessed && wanted.is_string() && !matches!(source, Type::Text | Type::Unknown) && !coerces {
            return Err(in_column(crate::untyped::mismatch(declared, to.ty), &to.name));
        }
        let is_alike = from.ty.is_array() == to.ty.is_array();
        match (source, wanted.unrounded()) {
            (_, Type::Reg(_) | Type::Enum(_)) => {}
            (Type::Text, _) if is_alike && !wanted.is_string() || !is_alike && to.ty.is_array() => {
                return Ok(Route::Text(if declared.scalar().is_string() { Numbers::Local } else { Numbers::Standard }));
            }
            // SQL's casts would keep only 15 digits, and only the hours of one day.
            (Type::Real | Type::Double, Type::Numeric(_) | Type::LongNumeric) | (Type::Interval, Type::Time)
                if is_alike && !coerces =>
            {
                return Ok(Route::Text(Numbers::Standard));
            }
            _ => {}
        }
        let is_integer = |ty| matches!(ty, Type::SmallInt | Type::Integer | Type::BigInt);
        let is_exact = source == Type::Unknown
            || source.widens_to(if types_are_guessed { wanted } else { wanted.unrounded() })
            || (source, wanted) == (Type::Timestamp, Type::TimestampTz)
            || is_integer(source) && is_integer(wanted);
        let cast = Box::new(Cast::new(from.ty, to, &Environment { time_zone, ..Default::default() })?);
        Ok(Route::Cast { cast, is_checked: conversion.checks(wanted) && !is_exact })
    }

    /// The result may have any form.
    pub fn convert(&self, array: &ArrayRef) -> Result<ArrayRef> {
        if let Some(kept) = self.kept(array).filter(|kept| !self.to.column.not_null || kept.null_count() == 0) {
            return Ok(kept);
        }
        self.as_written(array)
            .and_then(|array| self.fitted(&array))
            .map_err(|error| in_column(error, &self.to.column.name))
    }

    /// Whether the bounds of some values are, once converted, bounds of the converted values. Those of floats leave out NaN.
    pub fn keeps_order(&self) -> bool {
        use Type::*;
        let keeps = match (self.from.ty, self.to.column.ty) {
            (SmallInt | Integer | BigInt, SmallInt | Integer | BigInt | Numeric(_)) | (Date, Timestamp) => true,
            (Numeric(from), Numeric(to)) => from.scale <= to.scale,
            (from, to) => from == to && matches!(to, Boolean | Text | Date | Timestamp | TimestampTz),
        };
        keeps && self.from.calendar == Calendar::Gregorian && !self.from.is_int96
    }

    /// A dictionary or a narrow decimal in its own form, if all of its values are right as they are.
    fn kept(&self, array: &ArrayRef) -> Option<ArrayRef> {
        match (array.data_type(), self.from.ty, self.to.column.ty) {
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
        if !self.to.conversion.coerces && nested::leaves(array).iter().any(has_nanoseconds) {
            return Err(exact::lost_nanoseconds(ty));
        }
        let calendar = if array.data_type().is_nested() { calendar.within(&nested::leaves(array))? } else { calendar };
        match array.data_type() {
            _ if let Some(reshape) = &self.reshape => return nested::to_jsonb(&reshape.apply(array)?),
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
        let (from, Target { column: to, conversion, .. }) = (self.from.ty, &self.to);
        let printed = |values: &ArrayRef, ty| match ty {
            Type::Text => values.clone(),
            _ => expression::to_text(values, ty, conversion.time_zone),
        };
        let array = match (from, to.ty, &self.route) {
            _ if from == to.ty => array.clone(),
            (Type::Numeric(from), Type::Numeric(wider), _)
                if from.scale == wider.scale && from.precision <= wider.precision =>
            {
                Arc::new(array.as_primitive::<Decimal128Type>().clone().with_data_type(to.ty.arrow()))
            }
            (.., Route::Cast { cast, is_checked: false }) => cast.apply(array)?,
            (.., Route::Cast { cast, is_checked: true }) => {
                let values = from.element().map_or(array.clone(), |ty| expression::array::to_elements(array, ty).0);
                let check = |text: &str| conversion.check(text.as_bytes(), to.ty.scalar());
                printed(&values, from.scalar()).as_string::<i32>().iter().flatten().try_for_each(check)?;
                cast.apply(array)?
            }
            (.., Route::Text(numbers)) => self.to.read_all(&printed(array, from), *numbers)?,
            (.., Route::None(_)) if array.null_count() == array.len() => new_null_array(&to.ty.arrow(), array.len()),
            (.., Route::None(error)) => return Err(error.clone()),
        };
        if to.not_null && array.null_count() > 0 {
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
