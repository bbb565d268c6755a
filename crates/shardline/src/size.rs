use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// A number of bytes, written as in `128MiB` or `1.5GB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Size(pub usize);

/// Binary units come first and largest first, which is the order in which they are tried for display.
const UNITS: [(&str, usize); 9] = [
    ("TiB", 1 << 40),
    ("GiB", 1 << 30),
    ("MiB", 1 << 20),
    ("KiB", 1 << 10),
    ("B", 1),
    ("TB", 1_000_000_000_000),
    ("GB", 1_000_000_000),
    ("MB", 1_000_000),
    ("KB", 1_000),
];

impl FromStr for Size {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
        let number = number.trim().parse::<f64>().ok().filter(|number| *number > 0.0);
        match (number, UNITS.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit))) {
            (Some(number), Some((_, bytes))) => Ok(Self((number * *bytes as f64) as usize)),
            _ => Err("expected a number and a unit, such as 128MiB or 8GiB"),
        }
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, bytes) = UNITS.into_iter().find(|(_, bytes)| self.0.is_multiple_of(*bytes)).unwrap_or(("B", 1));
        write!(f, "{}{name}", self.0 / bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_read_back_as_written() {
        for (text, shown) in [("128MiB", "128MiB"), ("1.5 gib", "1536MiB"), ("1KB", "1000B")] {
            let size: Size = text.parse().unwrap();
            assert_eq!((size.to_string().as_str(), shown.parse()), (shown, Ok(size)));
        }
    }

    #[test]
    fn a_size_needs_a_positive_number_and_a_unit() {
        for text in ["128", "MiB", "-1GiB", "0B", "1 parsec"] {
            assert!(text.parse::<Size>().is_err(), "{text}");
        }
    }
}
