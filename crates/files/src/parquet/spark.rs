//! Dates and timestamps as Spark meant them.
//!
//! Spark 2, and later versions in their legacy mode, count the days before 15 October 1582 in the Julian calendar. Parquet
//! and SQL use the Gregorian one throughout, so the same date has another number (journal 1064).

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray},
    compute::cast,
    datatypes::{DataType, Date32Type, Int64Type, TimeUnit, TimestampMicrosecondType},
};
use model::{Error, Result, Type};
use parquet::file::metadata::ParquetMetaData;

use super::property;
use crate::exact::DAY_MICROS;

/// 1582-10-15, in days since 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;

/// 1900-01-01. Before it, Java's old classes have other offsets than the time zone database.
const FIRST_DAY_OF_ZONE_RULES: i64 = -25_567;

/// That of a column.
#[derive(Clone, Copy, PartialEq)]
pub enum Calendar {
    Gregorian,
    /// Julian, and then Gregorian.
    Hybrid {
        is_in_utc: bool,
    },
}

/// The major and the minor version of the Spark that wrote the file, if one did. Early ones left only their schema.
pub fn version(footer: &ParquetMetaData) -> Option<(u32, u32)> {
    let unnumbered = property(footer, "org.apache.spark.sql.parquet.row.metadata").map(|_| "2.0");
    let mut numbers = property(footer, "org.apache.spark.version").or(unnumbered)?.split('.').map(|it| it.parse().ok());
    Some((numbers.next()??, numbers.next()??))
}

impl Calendar {
    pub fn of(footer: &ParquetMetaData, ty: Type, is_int96: bool, is_nested: bool) -> Self {
        let (mark, optional_since) = match ty {
            // It may have dates beside its INT96.
            _ if is_nested && let hybrid @ Self::Hybrid { .. } = Self::of(footer, Type::Date, false, false) => {
                return hybrid;
            }
            _ if is_int96 => ("org.apache.spark.legacyINT96", (3, 1)),
            Type::Date | Type::TimestampTz => ("org.apache.spark.legacyDateTime", (3, 0)),
            _ => return Self::Gregorian,
        };
        if property(footer, mark).is_none() && version(footer).is_none_or(|version| version >= optional_since) {
            return Self::Gregorian;
        }
        let zone = property(footer, "org.apache.spark.timeZone").map(|zone| zone.trim_start_matches("Etc/"));
        Self::Hybrid { is_in_utc: matches!(zone, Some("UTC" | "GMT" | "Z" | "+00:00")) }
    }

    /// That of the plain values within a nested column. They are not converted, so all must be the same in both calendars.
    pub fn within(self, leaves: &[ArrayRef]) -> Result<Self> {
        let is_early = |leaf: &ArrayRef| {
            let first = match leaf.data_type() {
                DataType::Date32 => FIRST_GREGORIAN_DAY,
                DataType::Timestamp(TimeUnit::Millisecond, _) => FIRST_DAY_OF_ZONE_RULES * DAY_MICROS / 1000,
                DataType::Timestamp(TimeUnit::Microsecond, _) => FIRST_DAY_OF_ZONE_RULES * DAY_MICROS,
                _ => return false,
            };
            cast(leaf, &DataType::Int64)
                .map_or(true, |all| all.as_primitive::<Int64Type>().iter().flatten().any(|it| it < first))
        };
        match self != Self::Gregorian && leaves.iter().any(is_early) {
            true => Err(Error::unsupported(
                "a date before 1582 or a timestamp before 1900 in Spark's legacy calendar, in a nested column,",
            )),
            false => Ok(Self::Gregorian),
        }
    }

    /// The array, which is of `ty`, in the Gregorian calendar.
    pub fn rebase(self, array: ArrayRef, ty: Type) -> Result<ArrayRef> {
        let Self::Hybrid { is_in_utc } = self else { return Ok(array) };
        let timestamp = |micros: i64| match micros.div_euclid(DAY_MICROS) {
            day if is_in_utc || day >= FIRST_DAY_OF_ZONE_RULES => Ok(micros + (gregorian_day(day) - day) * DAY_MICROS),
            _ => Err(Error::unsupported(
                "a timestamp before 1900 in Spark's legacy calendar, unless the file's zone is UTC,",
            )
            .with_hint(
                "Have Spark write it with datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED.",
            )),
        };
        let rebased: ArrayRef = match ty {
            Type::Date => Arc::new(
                array.as_primitive::<Date32Type>().unary::<_, Date32Type>(|day| gregorian_day(day.into()) as i32),
            ),
            _ => {
                let rebased = array
                    .as_primitive::<TimestampMicrosecondType>()
                    .try_unary::<_, TimestampMicrosecondType, _>(timestamp)?;
                Arc::new(rebased.with_data_type(ty.arrow()))
            }
        };
        expression::admit(&rebased, ty)
    }
}

/// The day that has the same date in the Gregorian calendar. A 29 February that it lacks becomes 1 March, as in Spark.
fn gregorian_day(hybrid_day: i64) -> i64 {
    const JULIAN_FIRST_OF_MARCH_0000: i64 = -719_470;
    const JULIAN_CENTURY_DAYS: i64 = 36_525;
    if hybrid_day >= FIRST_GREGORIAN_DAY {
        return hybrid_day;
    }
    // The calendars agree in the third century, and drift apart by a leap day in three centuries of four.
    let century = (hybrid_day - JULIAN_FIRST_OF_MARCH_0000).div_euclid(JULIAN_CENTURY_DAYS);
    hybrid_day - (century - century.div_euclid(4) - 2)
}
