//! Intervals as text, in the style `postgres`. ISO 8601 is read too.

use model::{Result, Type};

use super::{invalid, put, time::write_clock};
use crate::calendar::{DAY_MICROS, Interval, Unit};

/// A number of some unit. Its whole part is apart, since a double would lose the last digits of a long one.
#[derive(Clone, Copy)]
struct Amount {
    whole: i64,
    fraction: f64,
    unit: Unit,
}

pub fn read_interval(field: &[u8]) -> Result<Interval> {
    super::check_length(field, Type::Interval)?;
    let text = String::from_utf8_lossy(field.trim_ascii());
    let lower = text.to_ascii_lowercase();
    let (body, ago) = lower.strip_suffix("ago").map_or((lower.as_str(), false), |body| (body, true));
    let amounts = match text.strip_prefix('P') {
        Some(body) => iso_amounts(body),
        None => amounts(body.trim_start_matches('@'), !ago),
    };
    let amounts = amounts.filter(|amounts| !amounts.is_empty()).ok_or_else(|| invalid(field, Type::Interval))?;
    let mut total = Interval::default();
    for (at, &amount @ Amount { unit, .. }) in amounts.iter().enumerate() {
        if unit == Unit::Quarter || unit > Unit::Millennium || amounts[..at].iter().any(|seen| seen.unit == unit) {
            return Err(invalid(field, Type::Interval));
        }
        total = total.plus(amount.length()?)?;
    }
    if ago { total.negated() } else { Ok(total) }
}

impl Amount {
    fn parse(digits: &str, sign: i64, unit: Unit) -> Option<Self> {
        let (whole, fraction) = digits.split_at(digits.find('.').unwrap_or(digits.len()));
        let whole = if whole.is_empty() && fraction.len() > 1 { 0 } else { whole.parse::<u64>().ok()? };
        let fraction = format!("0{fraction}").parse::<f64>().ok()?;
        Some(Self { whole: sign * whole.try_into().unwrap_or(i64::MAX), fraction: sign as f64 * fraction, unit })
    }

    /// A fraction of a year is rounded to months. Fractions of shorter units spill into days and time.
    fn length(self) -> Result<Interval> {
        let Self { whole, fraction, unit } = self;
        let micros = |micros: f64| micros as i64 + micros.fract().round_ties_even() as i64;
        let with_days = |months: i64, days: i64, more_days: f64| {
            Interval::new(months, days.saturating_add(more_days as i64), micros(more_days.fract() * DAY_MICROS as f64))
        };
        match (unit, unit.micros(), unit.months()) {
            (_, Some(unit), _) => {
                Interval::new(0, 0, whole.saturating_mul(unit).saturating_add(micros(fraction * unit as f64)))
            }
            (Unit::Month, ..) => with_days(whole, 0, fraction * 30.0),
            (_, _, Some(months)) => {
                let more_months = (fraction * f64::from(months / 12) * 12.0).round_ties_even() as i64;
                with_days(whole.saturating_mul(months.into()).saturating_add(more_months), 0, 0.0)
            }
            (Unit::Week, ..) => with_days(0, whole.saturating_mul(7), fraction * 7.0),
            _ => with_days(0, whole, fraction),
        }
    }
}

/// `1 year 2 mons -3 days 04:05:06`, or SQL's `1-2 3 4:05:06`. A number at the very end counts seconds.
fn amounts(text: &str, is_at_end: bool) -> Option<Vec<Amount>> {
    let (mut amounts, mut has_clock) = (Vec::new(), false);
    let mut rest = text.trim_start();
    while !rest.is_empty() {
        let sign = if rest.starts_with('-') { -1 } else { 1 };
        let unsigned = rest.strip_prefix(['+', '-']).unwrap_or(rest).trim_start();
        let (number, after) = split_while(unsigned, |c| matches!(c, '0'..='9' | '.' | ':' | '-'));
        let (word, after) = split_while(after.trim_start(), |c| c.is_ascii_alphabetic());
        rest = after.trim_start_matches([' ', ',']);
        let amount = if number.contains(':') && word.is_empty() {
            amounts.extend(clock(number, sign)?);
            has_clock = true;
            continue;
        } else if let Some((years, months)) = number.split_once('-').filter(|_| word.is_empty()) {
            let (years, months) = (years.parse::<u32>().ok()?, months.parse::<u8>().ok().filter(|&it| it < 12)?);
            Amount { whole: sign * (i64::from(years) * 12 + i64::from(months)), fraction: 0.0, unit: Unit::Month }
        } else {
            let unit = match word {
                "" if rest.split(' ').next()?.contains(':') => Unit::Day,
                "" if rest.is_empty() && is_at_end => Unit::Second,
                _ => Unit::parse(word)?,
            };
            Amount::parse(number, sign, unit)?
        };
        // PostgreSQL would drop the time that such a fraction spills into.
        if has_clock && amount.fraction != 0.0 && amount.unit <= Unit::Month {
            return None;
        }
        amounts.push(amount);
        if amount.unit == Unit::Second && amount.fraction != 0.0 {
            amounts.extend([Unit::Millisecond, Unit::Microsecond].map(|unit| Amount { whole: 0, fraction: 0.0, unit }));
        }
    }
    Some(amounts)
}

/// `4:05`, `4:05:06.7` or `5:06.7`, as an amount of every unit below a day, so that none of them can be given again.
fn clock(text: &str, sign: i64) -> Option<[Amount; 5]> {
    let (text, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
    let parts = text.split(':').map(|part| part.parse().ok()).collect::<Option<Vec<i64>>>()?;
    let (hours, minutes, seconds) = match parts[..] {
        [hours, minutes @ 0..60] if fraction.is_empty() => (hours, minutes, 0),
        [minutes @ 0..60, seconds @ 0..=60] if !fraction.is_empty() => (0, minutes, seconds),
        [hours, minutes @ 0..60, seconds @ 0..=60] => (hours, minutes, seconds),
        _ => return None,
    };
    let micros = (format!("0{fraction}").parse::<f64>().ok()? * 1e6).round_ties_even() as i64;
    let parts = [
        (hours, Unit::Hour),
        (minutes, Unit::Minute),
        (seconds, Unit::Second),
        (0, Unit::Millisecond),
        (micros, Unit::Microsecond),
    ];
    Some(parts.map(|(whole, unit)| Amount { whole: sign * whole, fraction: 0.0, unit }))
}

/// `1Y2M3DT4H5M6S`: `M` means months before the `T`, and minutes after it.
fn iso_amounts(text: &str) -> Option<Vec<Amount>> {
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let mut amounts = Vec::new();
    for (half, letters, m) in
        [(date, ["Y", "M", "W", "D"].as_slice(), Unit::Month), (time, &["H", "M", "S"], Unit::Minute)]
    {
        for amount in half.split_inclusive(|c: char| c.is_ascii_alphabetic()) {
            let (number, letter) = split_while(amount, |c| !c.is_ascii_alphabetic());
            let number = number.parse::<f64>().ok().filter(|it| it.abs() <= 1e15 && !number.starts_with('+'))?;
            let unit = if letter == "M" { m } else { Unit::parse(letter).filter(|_| letters.contains(&letter))? };
            amounts.push(Amount { whole: number as i64, fraction: number.fract(), unit });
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
