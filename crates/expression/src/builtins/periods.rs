//! `date_diff`, and the function behind OVERLAPS.

use chrono::Datelike;
use model::Result;

use super::{Builtin, fallible, kinds::*, seeing_nulls};
use crate::{
    TimeZone,
    calendar::{self, SECOND_MICROS, Unit, midnight},
    infinity::is_infinite,
};

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    fallible!("date_diff datediff", (unit: UnitName, from: Date, to: Date) -> Big,
        boundaries(unit, [from, to].map(midnight), TimeZone::default())?),
    fallible!("date_diff datediff", (unit: UnitName, from: Timestamp, to: Timestamp) -> Big,
        boundaries(unit, [from, to], TimeZone::default())?),
    fallible!("date_diff datediff", (unit: UnitName, from: Instant, to: Instant, zone: Zone) -> Big,
        boundaries(unit, [from, to], zone)?),
    fallible!("date_diff datediff", (unit: UnitName, from: Time, to: Time) -> Big, match unit {
        (name, Some(unit)) if unit.micros().is_none() => return Err(invalid(format!("a time has no unit \"{name}\""))),
        _ => boundaries(unit, [from, to], TimeZone::default())?,
    }),
    seeing_nulls!("overlaps", (a: Timestamp, b: Timestamp, c: Timestamp, d: Timestamp) -> Bool, overlaps([a, b], [c, d])),
    seeing_nulls!("overlaps", (a: Instant, b: Instant, c: Instant, d: Instant) -> Bool, overlaps([a, b], [c, d])),
    seeing_nulls!("overlaps", (a: Time, b: Time, c: Time, d: Time) -> Bool, overlaps([a, b], [c, d])),
];

/// How often a new unit begins between two times. As in DuckDB, weeks are whole spans of seven days instead.
fn boundaries((name, unit): (&str, Option<Unit>), times: [i64; 2], zone: TimeZone) -> Result<Option<i64>> {
    if times.into_iter().any(is_infinite) {
        return Ok(None);
    }
    let number = |time: i64| {
        let local = zone.to_local(time);
        let (day, date) = (calendar::day_of(local), || calendar::date(calendar::day_of(local)));
        Some(match unit? {
            // A clock that is put back repeats an hour, which counts again.
            unit if let Some(length) = unit.micros() => (time - local.rem_euclid(length)).div_euclid(length),
            Unit::Epoch => time.div_euclid(SECOND_MICROS),
            Unit::Day | Unit::Week | Unit::DayOfWeek | Unit::IsoDayOfWeek | Unit::DayOfYear | Unit::Julian => {
                day.into()
            }
            Unit::IsoYear => date().iso_week().year().into(),
            unit => (date().year() * 12 + date().month0() as i32).div_euclid(unit.months()?).into(),
        })
    };
    let [Some(from), Some(to)] = times.map(number) else {
        return Err(invalid(format!("unit \"{name}\" not recognized for date_diff")));
    };
    Ok(Some((to - from) / if unit == Some(Unit::Week) { 7 } else { 1 }))
}

/// A period includes its start and not its end, unless it is an instant. Its ends may come in either order, and one that
/// is NULL leaves the answer open only if it would matter.
fn overlaps(first: [Option<i64>; 2], second: [Option<i64>; 2]) -> Option<bool> {
    let ordered = |ends: [Option<i64>; 2]| match ends {
        [Some(a), Some(b)] => Some((i64::min(a, b), Some(i64::max(a, b)))),
        [a, b] => Some((a.or(b)?, None)),
    };
    let mut periods = [ordered(first)?, ordered(second)?];
    periods.sort_unstable();
    let [(start, end), (later_start, later_end)] = periods;
    match end? {
        _ if start == later_start => later_end.map(|_| true),
        end if later_start < end => Some(true),
        _ => later_end.map(|_| false),
    }
}
