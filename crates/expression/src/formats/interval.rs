//! Intervals as text, in the style `postgres`. ISO 8601 is read too.

use model::{Result, Type};

use super::{invalid, put, time::write_clock};
use crate::calendar::{DAY_MICROS, Interval, Unit};

pub fn read_interval(field: &[u8]) -> Result<Interval> {
    let text = String::from_utf8_lossy(field.trim_ascii());
    let lower = text.to_ascii_lowercase();
    let (body, ago) = lower.strip_suffix("ago").map_or((lower.as_str(), false), |body| (body, true));
    let amounts = if text.starts_with('P') { iso_amounts(&body[1..]) } else { amounts(body.trim_start_matches('@')) };
    let amounts = amounts.filter(|amounts| !amounts.is_empty()).ok_or_else(|| invalid(field, Type::Interval))?;
    let mut total = Interval::default();
    for (at, &(amount, unit)) in amounts.iter().enumerate() {
        if unit == Unit::Quarter || unit > Unit::Millennium || amounts[..at].iter().any(|&(_, seen)| seen == unit) {
            return Err(invalid(field, Type::Interval));
        }
        total = total.plus(length(amount, unit)?)?;
    }
    if ago { total.negated() } else { Ok(total) }
}

/// A fraction of a year is rounded to months. Fractions of shorter units spill into days and time.
fn length(amount: f64, unit: Unit) -> Result<Interval> {
    let micros = |amount: f64, unit: i64| {
        (amount as i64).saturating_mul(unit).saturating_add((amount.fract() * unit as f64).round_ties_even() as i64)
    };
    let with_days =
        |months: f64, days: f64| Interval::new(months as i64, days as i64, micros(days.fract(), DAY_MICROS));
    match (unit, unit.micros(), unit.months()) {
        (_, Some(unit), _) => Interval::new(0, 0, micros(amount, unit)),
        (Unit::Month, ..) => with_days(amount, amount.fract() * 30.0),
        (_, _, Some(months)) => with_days((amount * f64::from(months)).round_ties_even(), 0.0),
        (Unit::Week, ..) => with_days(0.0, amount * 7.0),
        _ => with_days(0.0, amount),
    }
}

/// `1 year 2 mons -3 days 04:05:06`, or SQL's `1-2 3 4:05:06`.
fn amounts(text: &str) -> Option<Vec<(f64, Unit)>> {
    let mut amounts = Vec::new();
    let mut rest = text.trim_start();
    while !rest.is_empty() {
        let sign = if rest.starts_with('-') { -1.0 } else { 1.0 };
        let unsigned = rest.strip_prefix(['+', '-']).unwrap_or(rest).trim_start();
        let (number, after) = split_while(unsigned, |c| matches!(c, '0'..='9' | '.' | ':' | '-'));
        let (word, after) = split_while(after.trim_start(), |c| c.is_ascii_alphabetic());
        rest = after.trim_start_matches([' ', ',']);
        let parts = number.split([':', '-']).map(|part| part.parse().ok()).collect::<Option<Vec<f64>>>()?;
        let units: &[Unit] = match parts[..] {
            [_] if !word.is_empty() => &[Unit::parse(word)?],
            [_] if rest.split(' ').next()?.contains(':') => &[Unit::Day],
            [_] if rest.is_empty() => &[Unit::Second],
            _ if !word.is_empty() => return None,
            [_, ..12.0] if number.contains('-') => &[Unit::Year, Unit::Month],
            _ if number.contains('-') => return None,
            [_, ..60.0] if number.contains('.') => &[Unit::Minute, Unit::Second],
            [_, ..60.0] | [_, ..60.0, ..61.0] => &[Unit::Hour, Unit::Minute, Unit::Second],
            _ => return None,
        };
        amounts.extend(parts.iter().zip(units).map(|(part, &unit)| (sign * part, unit)));
    }
    Some(amounts)
}

/// `1y2m3dt4h5m6s`: `m` means months before the `t`, and minutes after it.
fn iso_amounts(text: &str) -> Option<Vec<(f64, Unit)>> {
    let (date, time) = text.split_once('t').unwrap_or((text, ""));
    let mut amounts = Vec::new();
    for (half, m) in [(date, Unit::Month), (time, Unit::Minute)] {
        for amount in half.split_inclusive(|c: char| c.is_ascii_alphabetic()) {
            let (number, letter) = split_while(amount, |c| !c.is_ascii_alphabetic());
            amounts.push((number.parse().ok()?, if letter == "m" { m } else { Unit::parse(letter)? }));
        }
    }
    Some(amounts)
}

fn split_while(text: &str, belongs: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|c| !belongs(c)).unwrap_or(text.len()))
}

pub fn write_interval(interval: Interval, out: &mut Vec<u8>) {
    let (months, days, micros) = interval.parts();
    let mut previous = None;
    // A positive part shows its sign when it follows a negative one.
    let mut lead = |amount: i64| match previous.replace(amount) {
        None => "",
        Some(..0) if amount > 0 => " +",
        Some(_) => " ",
    };
    for (amount, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if amount != 0 {
            put!(out, "{}{amount} {unit}{}", lead(amount), if amount == 1 { "" } else { "s" });
        }
    }
    if micros != 0 || (months, days) == (0, 0) {
        put!(out, "{}{}", lead(micros), if micros < 0 { "-" } else { "" });
        write_clock(micros.abs(), out);
    }
}
