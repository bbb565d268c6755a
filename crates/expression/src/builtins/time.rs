//! Arithmetic on dates, timestamps and intervals, and their constructors.

use std::time::{SystemTime, UNIX_EPOCH};

use model::{Error, Expr, Result, SqlState, Type};

use super::{Builtin, fallible, kinds::*, total};
use crate::{
    TimeZone,
    calendar::{self, DAY_MICROS, HOUR_MICROS, MINUTE_MICROS, YEAR_2000_MICROS, add, checked_date, midnight},
    infinity::{self, is_infinite, is_infinite_date},
    run::Fault,
};

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    fallible!("+", (date: Date, days: Int) -> Date, days_later(date, days.into())?),
    fallible!("+", (days: Int, date: Date) -> Date, days_later(date, days.into())?),
    fallible!("-", (date: Date, days: Int) -> Date, days_later(date, -i64::from(days))?),
    fallible!("-", (a: Date, b: Date) -> Int, days_between(a, b)?),
    fallible!("+", (date: Date, by: Interval) -> Timestamp, add(midnight(date), by, utc())?),
    fallible!("+", (by: Interval, date: Date) -> Timestamp, add(midnight(date), by, utc())?),
    fallible!("-", (date: Date, by: Interval) -> Timestamp, add(midnight(date), by.negated()?, utc())?),
    fallible!("+", (time: Timestamp, by: Interval) -> Timestamp, add(time, by, utc())?),
    fallible!("+", (by: Interval, time: Timestamp) -> Timestamp, add(time, by, utc())?),
    fallible!("-", (time: Timestamp, by: Interval) -> Timestamp, add(time, by.negated()?, utc())?),
    fallible!("+", (time: Instant, by: Interval, zone: Zone) -> Instant, add(time, by, zone)?),
    fallible!("+", (by: Interval, time: Instant, zone: Zone) -> Instant, add(time, by, zone)?),
    fallible!("-", (time: Instant, by: Interval, zone: Zone) -> Instant, add(time, by.negated()?, zone)?),
    fallible!("-", (a: Timestamp, b: Timestamp) -> Interval, difference(a, b)?),
    fallible!("-", (a: Instant, b: Instant) -> Interval, difference(a, b)?),
    fallible!("age", (a: Timestamp, b: Timestamp) -> Interval, calendar::age(a, b)?),
    fallible!("age", (a: Instant, b: Instant, zone: Zone) -> Interval, match (zone.to_local(a), zone.to_local(b)) {
        (first, second) if a < b => calendar::time_since(second, first)?.negated()?,
        (first, second) => calendar::time_since(first, second)?,
    }),

    fallible!("+", (date: Date, time: Time) -> Timestamp, at_time(date, time)),
    fallible!("+", (time: Time, date: Date) -> Timestamp, at_time(date, time)),
    total!("+", (time: Time, by: Interval) -> Time, (time + by.micros).rem_euclid(DAY_MICROS)),
    total!("+", (by: Interval, time: Time) -> Time, (time + by.micros).rem_euclid(DAY_MICROS)),
    total!("-", (time: Time, by: Interval) -> Time, (time - by.micros).rem_euclid(DAY_MICROS)),
    total!("-", (a: Time, b: Time) -> Interval, calendar::Interval::new(0, 0, a - b)?),
    fallible!("make_time", (hour: Int, minute: Int, second: Double) -> Time, make_time(hour, minute, second)?),

    fallible!("+", (a: Interval, b: Interval) -> Interval, a.plus(b)?),
    fallible!("-", (a: Interval, b: Interval) -> Interval, a.plus(b.negated()?)?),
    fallible!("-", (a: Interval) -> Interval, a.negated()?),
    fallible!("*", (a: Interval, factor: Double) -> Interval, a.scaled(|part| part * factor)?),
    fallible!("*", (factor: Double, a: Interval) -> Interval, a.scaled(|part| part * factor)?),
    fallible!("/", (a: Interval, divisor: Double) -> Interval, divided(a, divisor)?),
    fallible!("justify_hours", (a: Interval) -> Interval, a.justify_hours()?),
    fallible!("justify_days", (a: Interval) -> Interval, a.justify_days()?),
    fallible!("justify_interval", (a: Interval) -> Interval, a.justify()?),

    fallible!("timezone", (zone: ZoneName, time: Instant) -> Timestamp, named(zone)?.to_local(time)).failing(zone_can_fail),
    fallible!("timezone", (zone: ZoneName, time: Timestamp) -> Instant, named(zone)?.to_instant(time)).failing(zone_can_fail),
    total!("date", (time: Timestamp) -> Date, calendar::day_of(time)),
    total!("date", (time: Instant, zone: Zone) -> Date, calendar::day_of(zone.to_local(time))),
    total!("isfinite", (time: Instant) -> Bool, !is_infinite(time)),
    fallible!("to_timestamp", (seconds: Double) -> Instant, from_epoch(seconds)?),
    fallible!("make_date", (year: Int, month: Int, day: Int) -> Date, make_date(year, month, day)?),
    fallible!("make_timestamp", (year: Int, month: Int, day: Int, hour: Int, minute: Int, second: Double) -> Timestamp,
        midnight(make_date(year, month, day)?) + make_time(hour, minute, second)?),
    fallible!("make_interval", (years: Int, months: Int, weeks: Int, days: Int, hours: Int, minutes: Int, seconds: Double) -> Interval,
        calendar::Interval::new(i64::from(years) * 12 + i64::from(months), i64::from(weeks) * 7 + i64::from(days),
            clock_micros(hours, minutes, seconds))?),
    total!("clock_timestamp", () -> Instant,
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64).volatile(),
];

fn utc() -> TimeZone {
    TimeZone::default()
}

pub fn named(zone: Result<TimeZone, &str>) -> Result<TimeZone> {
    zone.map_err(|name| invalid(format!("time zone \"{name}\" not recognized")))
}

fn zone_can_fail(args: &[Expr]) -> bool {
    !matches!(&args[0], Expr::Literal(model::Value::Text(name), _) if TimeZone::in_value(name).is_some())
}

#[inline]
fn days_later(date: i32, days: i64) -> Result<i32> {
    if is_infinite_date(date) { Ok(date) } else { checked_date(i64::from(date) + days) }
}

#[inline]
fn days_between(a: i32, b: i32) -> Result<i32> {
    if is_infinite_date(a) || is_infinite_date(b) { Err(cannot_subtract("dates")) } else { Ok(a - b) }
}

fn at_time(date: i32, time: i64) -> i64 {
    midnight(date) + if is_infinite_date(date) { 0 } else { time }
}

#[cold]
fn cannot_subtract(what: &str) -> Error {
    Error::new(SqlState::DATETIME_OVERFLOW, format!("cannot subtract infinite {what}"))
}

fn difference(a: i64, b: i64) -> Result<calendar::Interval> {
    if is_infinite(a) || is_infinite(b) {
        return Err(cannot_subtract("timestamps"));
    }
    calendar::Interval::new(0, (a - b) / DAY_MICROS, (a - b) % DAY_MICROS)
}

fn divided(interval: calendar::Interval, divisor: f64) -> Result<calendar::Interval> {
    if divisor == 0.0 {
        Err(Fault::DivisionByZero.error(Type::Interval))
    } else {
        interval.scaled(|part| part / divisor)
    }
}

/// PostgreSQL moves to its own epoch before it multiplies, which decides how the product is rounded.
fn from_epoch(seconds: f64) -> Result<i64> {
    if seconds.is_finite() {
        let since_2000 = seconds - (YEAR_2000_MICROS / calendar::SECOND_MICROS) as f64;
        calendar::checked_timestamp(((since_2000 * 1e6).round_ties_even() as i64).saturating_add(YEAR_2000_MICROS))
    } else if seconds.is_infinite() {
        infinity::timestamp(seconds < 0.0)
    } else {
        Err(calendar::out_of_range("timestamp"))
    }
}

/// A negative year is a year BC.
fn make_date(year: i32, month: i32, day: i32) -> Result<i32> {
    let days = calendar::days_from_parts(year + i32::from(year < 0), month as u32, day as u32).filter(|_| year != 0);
    let message = || format!("date field value out of range: {year}-{month:02}-{day:02}");
    days.ok_or_else(|| Error::new(SqlState::DATETIME_OVERFLOW, message()))
}

fn clock_micros(hours: i32, minutes: i32, seconds: f64) -> i64 {
    let seconds = if seconds.is_nan() { i64::MAX } else { (seconds * 1e6).round_ties_even() as i64 };
    (i64::from(hours) * HOUR_MICROS + i64::from(minutes) * MINUTE_MICROS).saturating_add(seconds)
}

fn make_time(hour: i32, minute: i32, second: f64) -> Result<i64> {
    let micros = clock_micros(hour, minute, second);
    let valid = hour >= 0 && (0..60).contains(&minute) && (0.0..=60.0).contains(&second) && micros <= DAY_MICROS;
    if valid { Ok(micros) } else { Err(calendar::out_of_range("time field value")) }
}
