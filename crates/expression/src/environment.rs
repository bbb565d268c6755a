//! The connection's clock and time zone.

use std::{
    fmt,
    sync::{Arc, atomic::AtomicBool},
};

use chrono::{Datelike, Offset, TimeZone as _};
use chrono_tz::{OffsetName, TZ_VARIANTS, Tz, TzOffset};
use model::{Error, Result, SqlState};

use crate::calendar::{self, DAY_MICROS, SECOND_MICROS};

/// What a statement's expressions may know of their connection.
#[derive(Clone, Debug)]
pub struct Environment {
    /// Microseconds since 1970, UTC.
    pub now: i64,
    /// When the statement began, where `now` is when its transaction did.
    pub statement_start: i64,
    pub time_zone: TimeZone,
    /// Whether the statement computes anything by `time_zone`. Reading a quoted time does not count.
    pub zone_was_used: Arc<AtomicBool>,
    pub user: String,
    pub database: String,
    pub backend_pid: i32,
    /// The schemas in which a name without one is looked for. The first that exists takes new tables.
    pub search_path: Vec<String>,
    /// Within the text of a view, whose literals got their values when it was created.
    pub literal_clock: Option<Arc<LiteralClock>>,
    /// Whether the client wants an answer's numerics in one scale for each column, as Arrow and Parquet have them.
    pub decimals: bool,
}

/// The time and the zone by which quoted times are read, in place of the connection's.
#[derive(Debug)]
pub struct LiteralClock {
    pub now: i64,
    pub time_zone: TimeZone,
    /// Whether the value of some literal or other constant may have depended on the time or the zone.
    pub was_read: AtomicBool,
}

impl Environment {
    /// The time zone, for a computation whose result may depend on it.
    pub fn use_zone(&self) -> TimeZone {
        self.zone_was_used.store(true, std::sync::atomic::Ordering::Relaxed);
        self.time_zone
    }

    /// Makes a view that is being created keep the time of its creation.
    pub fn note_clock_read(&self) {
        self.literal_clock.iter().for_each(|clock| clock.was_read.store(true, std::sync::atomic::Ordering::Relaxed));
    }
}

impl Default for Environment {
    fn default() -> Self {
        let (user, database, search_path) = (String::new(), String::new(), vec![model::PUBLIC.into()]);
        Self {
            now: 0,
            statement_start: 0,
            time_zone: TimeZone::default(),
            zone_was_used: Arc::default(),
            user,
            database,
            backend_pid: 0,
            search_path,
            literal_clock: None,
            decimals: false,
        }
    }
}

/// The default is UTC. It prints as text that `parse` reads back.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct TimeZone(Rules);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rules {
    Fixed {
        east_seconds: i32,
    },
    Named(Tz),
    /// MSK, which is three hours east but was four from 2011 to 2014. Unlike Moscow itself, it has no summer time.
    MoscowStandard,
}

impl Default for Rules {
    fn default() -> Self {
        Self::Fixed { east_seconds: 0 }
    }
}

/// In hours east of Greenwich. They win over zones of the same name: `CET` has no summer time.
#[rustfmt::skip]
const ABBREVIATIONS: &[(&str, i32)] = &[
    ("z", 0), ("utc", 0), ("gmt", 0), ("wet", 0), ("bst", 1), ("cet", 1), ("met", 1), ("cest", 2), ("eet", 2),
    ("eest", 3), ("jst", 9), ("kst", 9), ("aest", 10), ("aedt", 11), ("edt", -4), ("est", -5),
    ("cdt", -5), ("cst", -6), ("mdt", -6), ("mst", -7), ("pdt", -7), ("pst", -8), ("hst", -10),
];

/// PostgreSQL's limit on a fixed offset.
const MAX_OFFSET_SECONDS: i32 = 167 * 3600;

impl TimeZone {
    /// Reads the value of `SET TIME ZONE`: a name, a number of hours east, or a POSIX offset such as `UTC+3`.
    pub fn parse(name: &str) -> Result<Self> {
        let hours = name.parse::<f64>().ok().filter(|hours| hours.abs() * 3600.0 <= MAX_OFFSET_SECONDS.into());
        let zone = hours.map(|hours| Self::fixed((hours * 3600.0) as i32));
        zone.or_else(|| Self::named(name)).or_else(|| Self::posix(name)).ok_or_else(|| {
            Error::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("invalid value for parameter \"TimeZone\": \"{name}\""),
            )
        })
    }

    /// Reads a zone inside a timestamp or after `AT TIME ZONE`.
    pub(crate) fn in_value(name: &str) -> Option<Self> {
        if name.eq_ignore_ascii_case("msk") {
            return Some(Self(Rules::MoscowStandard));
        }
        let known = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
        known.map(|(_, hours)| Self::fixed(hours * 3600)).or_else(|| Self::named(name)).or_else(|| Self::posix(name))
    }

    /// The zone that an abbreviation takes its offsets from, if they have changed.
    pub(crate) fn place(self) -> Self {
        if self.0 == Rules::MoscowStandard { Self(Rules::Named(Tz::Europe__Moscow)) } else { self }
    }

    pub(crate) fn fixed(east_seconds: i32) -> Self {
        Self(Rules::Fixed { east_seconds })
    }

    fn named(name: &str) -> Option<Self> {
        if name.eq_ignore_ascii_case("utc") {
            return Some(Self::default());
        }
        let any_case = || TZ_VARIANTS.iter().copied().find(|zone| zone.name().eq_ignore_ascii_case(name));
        name.parse().ok().or_else(any_case).map(|zone| Self(Rules::Named(zone)))
    }

    /// POSIX counts westwards: `UTC+3` is three hours behind Greenwich.
    fn posix(name: &str) -> Option<Self> {
        let offset = match name.split_once('>') {
            Some((_, offset)) => offset,
            None => name.trim_start_matches(|c: char| c.is_ascii_alphabetic()),
        };
        let (sign, digits) = match offset.strip_prefix('-') {
            Some(digits) => (1, digits),
            None => (-1, offset.strip_prefix('+').unwrap_or(offset)),
        };
        let mut seconds = 0;
        for (part, unit) in digits.splitn(3, ':').zip([3600, 60, 1]) {
            seconds += i32::from(part.parse::<u8>().ok().filter(|&number| number < 60 || unit == 3600)?) * unit;
        }
        (seconds <= MAX_OFFSET_SECONDS).then(|| Self::fixed(sign * seconds))
    }

    /// How far the local clock is ahead of UTC at an instant.
    #[inline]
    pub(crate) fn east_seconds(self, instant: i64) -> i32 {
        match self.0 {
            Rules::Fixed { east_seconds } => east_seconds,
            Rules::Named(zone) => offset_in(zone, instant).fix().local_minus_utc(),
            Rules::MoscowStandard => match offset_in(Tz::Europe__Moscow, instant) {
                offset if offset.abbreviation() == Some("MSK") => offset.fix().local_minus_utc(),
                _ => 3 * 3600,
            },
        }
    }

    #[inline]
    pub(crate) fn to_local(self, instant: i64) -> i64 {
        instant.saturating_add(i64::from(self.east_seconds(instant)) * SECOND_MICROS)
    }

    /// A local time that the clocks skipped takes the offset from before the change, and one that they showed
    /// twice takes the offset from after it.
    #[inline]
    pub(crate) fn to_instant(self, local: i64) -> i64 {
        let with_offset_at = |instant| local.saturating_sub(i64::from(self.east_seconds(instant)) * SECOND_MICROS);
        if self.0 == Rules::MoscowStandard {
            return with_offset_at(self.place().to_instant(local));
        }
        let later = with_offset_at(local.saturating_add(DAY_MICROS));
        if self.to_local(later) == local { later } else { with_offset_at(local.saturating_sub(DAY_MICROS)) }
    }
}

/// The tables of changes end with this year.
const LAST_TABLED_YEAR: i32 = 2099;

/// A year beyond the tables changes its clocks as the last year does that has the same calendar.
fn offset_in(zone: Tz, instant: i64) -> TzOffset {
    let time = calendar::civil(instant);
    if time.year() <= LAST_TABLED_YEAR {
        return zone.offset_from_utc_datetime(&time);
    }
    let mut same_dates = (0..=LAST_TABLED_YEAR).rev().filter_map(|year| time.with_year(year));
    zone.offset_from_utc_datetime(&same_dates.find(|earlier| earlier.weekday() == time.weekday()).unwrap_or(time))
}

impl fmt::Display for TimeZone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Rules::Named(zone) => f.write_str(zone.name()),
            Rules::MoscowStandard => f.write_str("MSK"),
            Rules::Fixed { east_seconds: 0 } => f.write_str("UTC"),
            Rules::Fixed { east_seconds } => {
                write!(f, "<{}>{}", calendar::Offset(east_seconds), calendar::Offset(-east_seconds))
            }
        }
    }
}
