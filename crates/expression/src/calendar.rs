//! Arithmetic on dates, timestamps and intervals. Years are astronomical here: 0 is 1 BC.

use std::fmt;

use arrow::datatypes::IntervalMonthDayNano;
use chrono::{Datelike, Months, NaiveDate};
use model::{Error, Result, SqlState};

use crate::{TimeZone, infinity::is_infinite};

pub const SECOND_MICROS: i64 = 1_000_000;
pub const MINUTE_MICROS: i64 = 60 * SECOND_MICROS;
pub const HOUR_MICROS: i64 = 60 * MINUTE_MICROS;
pub const DAY_MICROS: i64 = 24 * HOUR_MICROS;

/// PostgreSQL counts time from here, so this is the zero from which it rounds a half away.
pub const YEAR_2000_MICROS: i64 = 10_957 * DAY_MICROS;

/// 24 November 4714 BC, as in PostgreSQL.
const FIRST_DAY: i64 = -2_440_588;
/// 31 December 262000, a little short of where chrono ends. So every date is also a timestamp.
const LAST_DAY: i64 = 94_974_372;
const DAYS_FROM_YEAR_ONE_TO_1970: i32 = 719_163;

#[rustfmt::skip]
pub const MONTHS: [&str; 12] = [
    "January", "February", "March", "April", "May", "June", "July", "August", "September", "October", "November",
    "December",
];
pub const WEEKDAYS: [&str; 7] = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

pub fn out_of_range(what: &str) -> Error {
    Error::new(SqlState::DATETIME_OVERFLOW, format!("{what} out of range"))
}

#[inline]
pub fn checked_date(days: i64) -> Result<i32> {
    if (FIRST_DAY..=LAST_DAY).contains(&days) { Ok(days as i32) } else { Err(out_of_range("date")) }
}

#[inline]
pub fn checked_timestamp(micros: i64) -> Result<i64> {
    let range = FIRST_DAY * DAY_MICROS..(LAST_DAY + 1) * DAY_MICROS;
    if range.contains(&micros) { Ok(micros) } else { Err(out_of_range("timestamp")) }
}

/// For a result that is infinite only if an argument was.
#[inline]
pub fn checked_or_infinite(micros: i64) -> Result<i64> {
    if is_infinite(micros) { Ok(micros) } else { checked_timestamp(micros) }
}

pub fn checked_time(micros: i64) -> Result<i64> {
    if (0..=DAY_MICROS).contains(&micros) { Ok(micros) } else { Err(out_of_range("time")) }
}

/// For shifts between zones, which can leave the range only by hours at its very ends.
#[inline]
pub fn clamped_timestamp(micros: i64) -> i64 {
    micros.clamp(FIRST_DAY * DAY_MICROS, (LAST_DAY + 1) * DAY_MICROS - 1)
}

#[inline]
pub fn day_of(timestamp: i64) -> i32 {
    timestamp.div_euclid(DAY_MICROS) as i32
}

#[inline]
pub fn midnight(days: i32) -> i64 {
    i64::from(days).saturating_mul(DAY_MICROS)
}

#[inline]
pub fn date(days: i32) -> NaiveDate {
    NaiveDate::from_num_days_from_ce_opt(days.saturating_add(DAYS_FROM_YEAR_ONE_TO_1970)).unwrap_or(NaiveDate::MAX)
}

#[inline]
pub fn days(date: NaiveDate) -> i32 {
    date.num_days_from_ce() - DAYS_FROM_YEAR_ONE_TO_1970
}

#[inline]
pub fn days_from_parts(year: i32, month: u32, day: u32) -> Option<i32> {
    checked_date(days(NaiveDate::from_ymd_opt(year, month, day)?).into()).ok()
}

/// The year as people count it: -1 is 1 BC.
pub fn named_year(year: i32) -> i32 {
    if year > 0 { year } else { year - 1 }
}

/// Months first, keeping the day of the month where it exists; then days, on the local clock; then time.
pub fn add(timestamp: i64, interval: Interval, zone: TimeZone) -> Result<i64> {
    if is_infinite(timestamp) {
        return Ok(timestamp);
    }
    let mut instant = timestamp;
    if interval.months != 0 {
        let local = zone.to_local(instant);
        let (from, months) = (date(day_of(local)), Months::new(interval.months.unsigned_abs()));
        let to = if interval.months > 0 { from.checked_add_months(months) } else { from.checked_sub_months(months) };
        let to = to.ok_or_else(|| out_of_range("timestamp"))?;
        instant = checked_timestamp(zone.to_instant(midnight(days(to)) + local.rem_euclid(DAY_MICROS)))?;
    }
    if interval.days != 0 {
        instant = checked_timestamp(zone.to_instant(zone.to_local(instant).saturating_add(midnight(interval.days))))?;
    }
    checked_timestamp(instant.saturating_add(interval.micros))
}

/// The difference field by field, in years, months and days.
pub fn age(later: i64, earlier: i64) -> Result<Interval> {
    if later < earlier { time_since(earlier, later)?.negated() } else { time_since(later, earlier) }
}

/// As `age`, of two readings of a clock. The `later` one may be the less, if the clock was put back between them.
pub fn time_since(later: i64, earlier: i64) -> Result<Interval> {
    if is_infinite(later) || is_infinite(earlier) {
        return Err(out_of_range("timestamp"));
    }
    let (to, from) = (date(day_of(later)), date(day_of(earlier)));
    let mut micros = later.rem_euclid(DAY_MICROS) - earlier.rem_euclid(DAY_MICROS);
    let mut days = i64::from(to.day()) - i64::from(from.day());
    let mut months = i64::from(to.year() - from.year()) * 12 + i64::from(to.month()) - i64::from(from.month());
    if micros < 0 {
        micros += DAY_MICROS;
        days -= 1;
    }
    if days < 0 {
        days += i64::from(from.num_days_in_month());
        months -= 1;
    }
    Interval::new(months, days, micros)
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    /// Arrow holds the time in nanoseconds, which limits it to 292 years.
    pub fn new(months: i64, days: i64, micros: i64) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.checked_mul(1000)) {
            (Ok(months), Ok(days), Some(_)) => Ok(Self { months, days, micros }),
            _ => Err(out_of_range("interval")),
        }
    }

    pub fn parts(self) -> (i64, i64, i64) {
        (self.months.into(), self.days.into(), self.micros)
    }

    pub fn negated(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        Self::new(-months, -days, -micros)
    }

    pub fn plus(self, other: Self) -> Result<Self> {
        let (a, b) = (self.parts(), other.parts());
        Self::new(a.0 + b.0, a.1 + b.1, a.2 + b.2)
    }

    /// Multiplies or divides each part. Fractions of months spill into days, and fractions of days into time.
    pub fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let to_micros = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilled_days = to_micros(months.fract() * 30.0);
        let seconds = to_micros((days.fract() + spilled_days - spilled_days.trunc()) * 86_400.0);
        let micros = (scale(self.micros as f64) + seconds % 86_400.0 * 1e6).round_ties_even();
        if !micros.is_finite() {
            return Err(out_of_range("interval"));
        }
        let days = days.trunc() + spilled_days.trunc() + (seconds / 86_400.0).trunc();
        Self::new(months as i64, days as i64, micros as i64)
    }

    /// Moves whole days out of the time, and gives both one sign.
    pub fn justify_hours(self) -> Result<Self> {
        let total = i128::from(self.days) * i128::from(DAY_MICROS) + i128::from(self.micros);
        let day = i128::from(DAY_MICROS);
        Self::new(self.months.into(), (total / day) as i64, (total % day) as i64)
    }

    /// Moves whole months of 30 days out of the days, and gives both one sign.
    pub fn justify_days(self) -> Result<Self> {
        let total = i64::from(self.months) * 30 + i64::from(self.days);
        Self::new(total / 30, total % 30, self.micros)
    }

    pub fn justify(self) -> Result<Self> {
        let days = Self::new(0, i64::from(self.months) * 30 + i64::from(self.days), self.micros)?;
        days.justify_hours()?.justify_days()
    }
}

impl From<IntervalMonthDayNano> for Interval {
    fn from(interval: IntervalMonthDayNano) -> Self {
        Self { months: interval.months, days: interval.days, micros: interval.nanoseconds / 1000 }
    }
}

impl From<Interval> for IntervalMonthDayNano {
    fn from(interval: Interval) -> Self {
        Self::new(interval.months, interval.days, interval.micros * 1000)
    }
}

/// Seconds east of Greenwich, which print as `+05` or `-03:30`.
pub struct Offset(pub i32);

impl fmt::Display for Offset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.0.abs();
        write!(f, "{}{:02}", if self.0 < 0 { '-' } else { '+' }, seconds / 3600)?;
        match (seconds / 60 % 60, seconds % 60) {
            (0, 0) => Ok(()),
            (minutes, 0) => write!(f, ":{minutes:02}"),
            (minutes, seconds) => write!(f, ":{minutes:02}:{seconds:02}"),
        }
    }
}

/// A unit of time, or a field of a timestamp. Those up to `Millennium` are lengths, from short to long.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Epoch,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Julian,
    Zone,
    ZoneHour,
    ZoneMinute,
}

impl Unit {
    pub fn parse(name: &str) -> Option<Self> {
        Some(match name.to_ascii_lowercase().as_str() {
            "microsecond" | "microseconds" | "us" | "usec" | "usecs" => Self::Microsecond,
            "millisecond" | "milliseconds" | "ms" | "msec" | "msecs" => Self::Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Self::Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Self::Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" | "mons" => Self::Month,
            "quarter" | "qtr" => Self::Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Self::Year,
            "decade" | "decades" | "dec" | "decs" => Self::Decade,
            "century" | "centuries" | "c" | "cent" => Self::Century,
            "millennium" | "millennia" | "millenniums" | "mil" | "mils" => Self::Millennium,
            "epoch" => Self::Epoch,
            "dow" => Self::DayOfWeek,
            "isodow" => Self::IsoDayOfWeek,
            "doy" => Self::DayOfYear,
            "isoyear" => Self::IsoYear,
            "julian" => Self::Julian,
            "timezone" => Self::Zone,
            "timezone_hour" => Self::ZoneHour,
            "timezone_minute" => Self::ZoneMinute,
            _ => return None,
        })
    }

    /// The length of an hour or less.
    pub fn micros(self) -> Option<i64> {
        [1, 1000, SECOND_MICROS, MINUTE_MICROS, HOUR_MICROS].get(self as usize).copied()
    }

    /// The length of a month or more.
    pub fn months(self) -> Option<i32> {
        [1, 3, 12, 120, 1200, 12_000].get((self as usize).checked_sub(Self::Month as usize)?).copied()
    }
}
