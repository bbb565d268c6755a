//! `extract`, `date_part`, `date_trunc` and `date_bin`.

use chrono::Datelike;
use model::{Error, Expr, Result, Type, Value};

use super::{Builtin, fallible, kinds::*, time::named};
use crate::{
    Long, TimeZone,
    calendar::{self, DAY_MICROS, HOUR_MICROS, MINUTE_MICROS, SECOND_MICROS, Unit, midnight, named_year},
    decimal::Decimal,
    infinity::is_infinite,
    run::Call,
};

pub const JULIAN_DAY_OF_1970: i64 = 2_440_588;

type Name<'a> = (&'a str, Option<Unit>);

/// The result has a fixed scale wherever the unit tells which.
macro_rules! extract {
    ($params:tt, $field:expr) => {{
    const FIXED: Builtin = fallible!("extract", $params -> Fixed, $field);
    const LONG: Builtin = fallible!("extract", $params -> Numeric, $field.map(Long::from));
        let kernel =
            |call: &Call| if call.ty == Type::LongNumeric { (LONG.kernel)(call) } else { (FIXED.kernel)(call) };
        Builtin::new("extract", FIXED.params, kernel).returning(field_type).failing(can_fail)
    }};
}

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    extract!((unit: UnitName, date: Date), exact_field(unit, midnight(date), with(unit, Type::Date, |unit| of_date(unit, date))?)?),
    extract!((unit: UnitName, time: Timestamp), exact_field(unit, time, of_timestamp(unit, time)?)?),
    extract!((unit: UnitName, time: Instant, zone: Zone), exact_field(unit, time, of_instant(unit, time, zone)?)?),
    extract!((unit: UnitName, time: Time), Some(of_time(unit, time)?)),
    extract!((unit: UnitName, span: Interval), Some(with(unit, Type::Interval, |unit| of_interval(unit, span))?)),
    fallible!("date_part", (unit: UnitName, date: Date) -> Double, as_float(unit, of_timestamp(unit, midnight(date))?, midnight(date))).failing(can_fail),
    fallible!("date_part", (unit: UnitName, time: Timestamp) -> Double, as_float(unit, of_timestamp(unit, time)?, time)).failing(can_fail),
    fallible!("date_part", (unit: UnitName, time: Instant, zone: Zone) -> Double, as_float(unit, of_instant(unit, time, zone)?, zone.to_local(time)))
        .failing(can_fail),
    fallible!("date_part", (unit: UnitName, time: Time) -> Double, as_float(unit, of_time(unit, time)?, time)),
    fallible!("date_part", (unit: UnitName, span: Interval) -> Double,
        with(unit, Type::Interval, |unit| float_of_interval(unit, span))?).failing(can_fail),
    fallible!("date_trunc", (unit: UnitName, time: Timestamp) -> Timestamp, with(length(unit), Type::Timestamp, |unit| truncated(unit, time))?)
        .failing(can_fail),
    fallible!("date_trunc", (unit: UnitName, time: Instant, zone: Zone) -> Instant, truncated_instant(unit, time, zone)?)
        .failing(can_fail),
    fallible!("date_trunc", (unit: UnitName, time: Instant, zone: ZoneName) -> Instant, truncated_instant(unit, time, named(zone)?.place())?),
    fallible!("date_trunc", (unit: UnitName, span: Interval) -> Interval, with(length(unit), Type::Interval, |unit| truncated_interval(unit, span))?),
    fallible!("date_bin", (stride: Interval, time: Timestamp, origin: Timestamp) -> Timestamp, binned(stride, time, origin)?),
    fallible!("date_bin", (stride: Interval, time: Instant, origin: Instant) -> Instant, binned(stride, time, origin)?),
];

/// `date_part` computes in doubles, and so rounds several times. These are the sums that give PostgreSQL's last digit.
fn as_float((_, unit): Name, field: Decimal, local: i64) -> Option<f64> {
    Some(match unit {
        _ if is_infinite(local) => return grows(unit).then_some(f64::INFINITY.copysign(local as f64)),
        Some(Unit::Epoch) => field.digits as f64 / SECOND_MICROS as f64,
        Some(Unit::Julian) => {
            let seconds = whole_plus_fraction(Decimal::new(local.rem_euclid(DAY_MICROS), 6));
            (local.div_euclid(DAY_MICROS) + JULIAN_DAY_OF_1970) as f64 + seconds / 86_400.0
        }
        _ => whole_plus_fraction(field),
    })
}

/// Whether this call of `extract` is refused for an infinite time. `can_fail` leaves that aside, or else no year could be
/// computed before a join.
pub fn refuses_infinity(args: &[Expr]) -> bool {
    grows(constant_unit(args))
}

/// Whether the field of an infinite time is infinite too. The others, which come round again, are NULL.
fn grows(unit: Option<Unit>) -> bool {
    use Unit::*;
    matches!(unit, Some(Year | Decade | Century | Millennium | Epoch | IsoYear | Julian))
}

#[inline]
fn exact_field((name, unit): Name, time: i64, field: Decimal) -> Result<Option<Decimal>> {
    match is_infinite(time) {
        true if grows(unit) => Err(Error::unsupported(format!("extract of the {name} of an infinite time"))
            .with_hint("A numeric cannot be infinite. Use date_part, which gives a double.")),
        is_infinite => Ok((!is_infinite).then_some(field)),
    }
}

fn float_of_interval(unit: Unit, interval: calendar::Interval) -> Option<f64> {
    if unit != Unit::Epoch {
        return of_interval(unit, interval).map(whole_plus_fraction);
    }
    let (months, days, micros) = interval.parts();
    let seconds = [months / 12 * 31_557_600, months % 12 * 30 * 86_400, days * 86_400];
    Some(seconds.into_iter().fold(micros as f64 / 1e6, |sum, part| sum + part as f64))
}

/// A field that has a scale counts microseconds. Its whole seconds are added to the rest.
#[inline]
fn whole_plus_fraction(field: Decimal) -> f64 {
    match (field.digits as i64, 10_i64.pow(field.scale.into())) {
        (whole, 1) => whole as f64,
        (micros, one) => {
            let fraction = micros % SECOND_MICROS;
            ((micros - fraction) / one) as f64 + fraction as f64 / one as f64
        }
    }
}

fn constant_unit(args: &[Expr]) -> Option<Unit> {
    if let Expr::Literal(Value::Text(name), _) = &args[0] { Unit::parse(name) } else { None }
}

/// Dates and timestamps have the units from a day to a year.
fn can_fail(args: &[Expr]) -> bool {
    constant_unit(args)
        .is_none_or(|unit| unit < Unit::Day || unit > Unit::Year || matches!(args[1].ty(), Type::Interval | Type::Time))
}

fn field_type(args: &[Expr]) -> Type {
    match constant_unit(args) {
        Some(_) if args[1].ty() == Type::Date => Type::numeric(14, 0),
        None | Some(Unit::Julian) => Type::LongNumeric,
        Some(Unit::Epoch) => Type::numeric(23, 6),
        Some(Unit::Second) => Type::numeric(8, 6),
        Some(Unit::Millisecond) => Type::numeric(8, 3),
        Some(_) => Type::numeric(10, 0),
    }
}

/// To `date_trunc`, fields such as `dow` are not units at all.
fn length((name, unit): Name) -> Name {
    (name, unit.filter(|unit| !(Unit::Epoch..=Unit::Julian).contains(unit)))
}

/// `apply` has no answer for a unit that the type lacks.
#[inline]
fn with<T>((name, unit): Name, ty: Type, apply: impl FnOnce(Unit) -> Option<T>) -> Result<T> {
    let unit = unit.ok_or_else(|| invalid(format!("unit \"{name}\" not recognized for type {ty}")))?;
    apply(unit).ok_or_else(|| Error::unsupported(format_args!("unit \"{name}\" of type {ty}")))
}

#[inline]
fn of_date(unit: Unit, days: i32) -> Option<Decimal> {
    let date = calendar::date(days);
    let year = date.year();
    // Centuries begin with year 1, and there is no century 0.
    let period = |years: i32| named_year((year - 1).div_euclid(years) + 1);
    let value = match unit {
        Unit::Day => date.day() as i32,
        Unit::Week => date.iso_week().week() as i32,
        Unit::Month => date.month() as i32,
        Unit::Quarter => date.quarter() as i32,
        Unit::Year => named_year(year),
        Unit::Decade => year.div_euclid(10),
        Unit::Century => period(100),
        Unit::Millennium => period(1000),
        Unit::DayOfWeek => date.weekday().num_days_from_sunday() as i32,
        Unit::IsoDayOfWeek => date.weekday().number_from_monday() as i32,
        Unit::DayOfYear => date.ordinal() as i32,
        Unit::IsoYear => named_year(date.iso_week().year()),
        Unit::Julian => days + JULIAN_DAY_OF_1970 as i32,
        Unit::Epoch => return Some(Decimal::new(i64::from(days) * 86_400, 0)),
        _ => return None,
    };
    Some(Decimal::new(value, 0))
}

fn of_clock(unit: Unit, micros: i64) -> Option<Decimal> {
    Some(match unit {
        Unit::Microsecond => Decimal::new(micros % MINUTE_MICROS, 0),
        Unit::Millisecond => Decimal::new(micros % MINUTE_MICROS, 3),
        Unit::Second => Decimal::new(micros % MINUTE_MICROS, 6),
        Unit::Minute => Decimal::new(micros / MINUTE_MICROS % 60, 0),
        Unit::Hour => Decimal::new(micros / HOUR_MICROS, 0),
        _ => return None,
    })
}

fn of_time(name: Name, time: i64) -> Result<Decimal> {
    with(name, Type::Time, |unit| if unit == Unit::Epoch { Some(Decimal::new(time, 6)) } else { of_clock(unit, time) })
}

fn of_timestamp(name: Name, time: i64) -> Result<Decimal> {
    with(name, Type::Timestamp, |unit| match unit {
        Unit::Epoch => Some(Decimal::new(time, 6)),
        Unit::Julian => {
            let fraction = Long::new(time.rem_euclid(DAY_MICROS), 0).over(&Long::new(DAY_MICROS, 0)).ok()?;
            fraction.plus(&Long::new(time.div_euclid(DAY_MICROS) + JULIAN_DAY_OF_1970, 0)).to_decimal()
        }
        _ => of_clock(unit, time.rem_euclid(DAY_MICROS)).or_else(|| of_date(unit, calendar::day_of(time))),
    })
}

fn of_instant(name: Name, time: i64, zone: TimeZone) -> Result<Decimal> {
    match name.1 {
        Some(Unit::Epoch) => of_timestamp(name, time),
        Some(Unit::Zone) => Ok(Decimal::new(zone.east_seconds(time), 0)),
        Some(Unit::ZoneHour) => Ok(Decimal::new(zone.east_seconds(time) / 3600, 0)),
        Some(Unit::ZoneMinute) => Ok(Decimal::new(zone.east_seconds(time) / 60 % 60, 0)),
        _ => of_timestamp(name, zone.to_local(time)),
    }
}

fn of_interval(unit: Unit, interval: calendar::Interval) -> Option<Decimal> {
    let (months, days, micros) = interval.parts();
    match unit {
        Unit::Day => Some(Decimal::new(days, 0)),
        Unit::Month => Some(Decimal::new(months % 12, 0)),
        Unit::Quarter => Some(Decimal::new(months % 12 / 3 + 1, 0)),
        Unit::Epoch => {
            // A year counts as 365.25 days here, and any other month as 30.
            let seconds = months / 12 * 31_557_600 + (months % 12 * 30 + days) * 86_400;
            Some(Decimal::new(i128::from(seconds) * i128::from(SECOND_MICROS) + i128::from(micros), 6))
        }
        _ => unit.months().map(|length| Decimal::new(months / i64::from(length), 0)).or_else(|| of_clock(unit, micros)),
    }
}

#[inline]
fn truncated(unit: Unit, time: i64) -> Option<i64> {
    if is_infinite(time) {
        return (unit <= Unit::Millennium).then_some(time);
    } else if let Some(length) = unit.micros() {
        return Some(time - time.rem_euclid(length));
    }
    let days = calendar::day_of(time);
    let date = calendar::date(days);
    let january = |year| chrono::NaiveDate::from_yo_opt(year, 1).map(calendar::days);
    Some(midnight(match unit {
        Unit::Day => days,
        Unit::Week => days - date.weekday().num_days_from_monday() as i32,
        Unit::Month => days - date.day0() as i32,
        Unit::Quarter => calendar::days_from_parts(date.year(), date.quarter() * 3 - 2, 1)?,
        Unit::Year => days - date.ordinal0() as i32,
        Unit::Decade => january(date.year().div_euclid(10) * 10)?,
        Unit::Century => january((date.year() - 1).div_euclid(100) * 100 + 1)?,
        Unit::Millennium => january((date.year() - 1).div_euclid(1000) * 1000 + 1)?,
        _ => return None,
    }))
}

/// Within a day it keeps the instant's own offset. A day or more starts at the local midnight, whatever its offset.
#[inline]
fn truncated_instant(name: Name, time: i64, zone: TimeZone) -> Result<i64> {
    let local = zone.to_local(time);
    with(length(name), Type::TimestampTz, |unit| {
        truncated(unit, local)
            .map(|start| if unit < Unit::Day { time - (local - start) } else { zone.to_instant(start) })
    })
}

fn truncated_interval(unit: Unit, interval: calendar::Interval) -> Option<calendar::Interval> {
    let calendar::Interval { months, micros, .. } = interval;
    match (unit.micros(), unit.months()) {
        (Some(length), _) => Some(calendar::Interval { micros: micros - micros % length, ..interval }),
        (_, Some(length)) => Some(calendar::Interval { months: months - months % length, days: 0, micros: 0 }),
        _ => (unit == Unit::Day).then_some(calendar::Interval { micros: 0, ..interval }),
    }
}

fn binned(stride: calendar::Interval, time: i64, origin: i64) -> Result<i64> {
    if is_infinite(time) {
        return Ok(time);
    } else if is_infinite(origin) {
        return Err(calendar::out_of_range("origin"));
    } else if stride.months != 0 {
        return Err(Error::unsupported("a stride of months or years"));
    }
    match midnight(stride.days).saturating_add(stride.micros) {
        ..=0 => Err(Error::new(model::SqlState::DATETIME_OVERFLOW, "stride must be greater than zero")),
        length => calendar::checked_timestamp(time.saturating_sub((time - origin).rem_euclid(length))),
    }
}
