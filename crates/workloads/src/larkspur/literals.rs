//! Queries with blanks, and the random literals that fill them.

use chrono::{NaiveDate, TimeDelta};
use rand::{Rng, rngs::StdRng, seq::IteratorRandom};

/// Replaces `{3..9}` and `{2026-01-01..2026-01-31}` by a value of that range, ends included, and `{a|b}` by one of those.
pub fn fill(template: &str, random: &mut StdRng) -> String {
    let mut pieces = template.split('{');
    let mut sql = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let (blank, rest) = piece.split_once('}').expect("a blank is closed");
        sql += &(value(blank, random) + rest);
    }
    sql
}

fn value(blank: &str, random: &mut StdRng) -> String {
    let Some((low, high)) = blank.split_once("..") else {
        return blank.split('|').choose(random).expect("a split has a piece").into();
    };
    if let (Ok(low), Ok(high)) = (low.parse::<u64>(), high.parse()) {
        return random.random_range(low..=high).to_string();
    }
    let [low, high] = [low, high].map(|date| date.parse::<NaiveDate>().expect("a range is of numbers or of dates"));
    (low + TimeDelta::days(random.random_range(0..=(high - low).num_days()))).to_string()
}
