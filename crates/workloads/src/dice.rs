use std::fmt::{self, Display, from_fn};

use chrono::{Days, NaiveDate};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const WORDS: [&str; 28] = [
    "amber", "birch", "cedar", "dune", "ember", "fern", "grove", "heath", "iris", "juniper", "kelp", "linen", "maple",
    "nettle", "olive", "pine", "quartz", "reed", "slate", "thyme", "umber", "vale", "willow", "yarrow", "zinc", "moss",
    "clay", "flint",
];

/// The days from 2024 to 2026.
pub const DAYS: u64 = 1096;

/// The random choices of one row. Each depends only on the seed, the row and its own salt, so any row can be made
/// alone, and a return can work out the day of its order.
#[derive(Clone, Copy)]
pub struct Dice {
    pub seed: u64,
    pub row: u64,
}

impl Dice {
    pub fn bits(self, salt: u64) -> u64 {
        xxh3_64_with_seed(&(self.row * 256 + salt).to_le_bytes(), self.seed)
    }

    /// From 0 up to 1.
    pub fn unit(self, salt: u64) -> f64 {
        (self.bits(salt) >> 11) as f64 / (1_u64 << 53) as f64
    }

    /// From 1 to `most`, as are the next two.
    pub fn uniform(self, salt: u64, most: u64) -> u64 {
        1 + self.bits(salt) % most
    }

    pub fn zipf(self, salt: u64, most: u64) -> u64 {
        scatter((most as f64).powf(self.unit(salt)), most)
    }

    /// A milder skew than `zipf`.
    pub fn uneven(self, salt: u64, most: u64) -> u64 {
        scatter(most as f64 * self.unit(salt).powi(2), most)
    }

    pub fn pick(self, salt: u64, options: &[&'static str]) -> &'static str {
        options[self.bits(salt) as usize % options.len()]
    }

    pub fn word(self, salt: u64) -> &'static str {
        self.pick(salt, &WORDS)
    }

    /// Three words. It uses three salts.
    pub fn phrase(self, salt: u64) -> impl Display {
        from_fn(move |f| write!(f, "{} {} {}", self.word(salt), self.word(salt + 1), self.word(salt + 2)))
    }

    /// Thirty-two hexadecimal digits, which nothing can compress.
    pub fn digest(self, salt: u64) -> impl Display {
        from_fn(move |f| write!(f, "{:016x}{:016x}", self.bits(salt), Self { seed: !self.seed, ..self }.bits(salt)))
    }

    pub fn money(self, salt: u64, most: u64) -> impl Display {
        hundredths(self.uniform(salt, most * 100))
    }

    /// `value` for this share of the rows, and else NULL.
    pub fn sometimes(self, salt: u64, share: f64, value: impl Display) -> impl Display {
        nullable((self.unit(salt) < share).then_some(value))
    }

    pub fn any_day(self, salt: u64) -> NaiveDate {
        day(self.uniform(salt, DAYS) - 1)
    }
}

/// Popular keys are scattered over the key range, so that no range filter finds them.
fn scatter(rank: f64, most: u64) -> u64 {
    1 + rank as u64 * 1_000_003 % most
}

pub fn day(number: u64) -> NaiveDate {
    const { NaiveDate::from_ymd_opt(2024, 1, 1).unwrap() }.checked_add_days(Days::new(number)).expect("a nearby day")
}

pub fn hundredths(count: u64) -> impl Display {
    from_fn(move |f| write!(f, "{}.{:02}", count / 100, count % 100))
}

pub fn nullable(value: Option<impl Display>) -> impl Display {
    from_fn(move |f| -> fmt::Result { value.as_ref().map_or(Ok(()), |value| value.fmt(f)) })
}

/// Writes its arguments as one line.
macro_rules! row {
    ($csv:expr, $first:expr $(, $rest:expr)* $(,)?) => {{
        write!($csv, "{}", $first)?;
        $(write!($csv, ",{}", $rest)?;)*
        $csv.write_char('\n')
    }};
}
pub(crate) use row;
