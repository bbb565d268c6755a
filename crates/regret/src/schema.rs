//! Facts and dimensions whose values are functions of the row's number. The cluster makes them itself.

use itertools::Itertools;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

/// The first is a calendar. They come before the facts, and a table refers only to earlier ones.
const DIMENSIONS: usize = 5;

/// The calendar and the second dimension have the same sizes at any scale. These are the least and the most rows of the
/// other tables, as shares of the first fact's.
const SHARES: [(f64, f64); 6] = [(0.0002, 0.005), (0.005, 0.05), (0.1, 0.5), (1.0, 1.0), (0.4, 1.0), (0.05, 0.5)];

/// A dimension may be replicated up to this size.
const MOST_REPLICATED_ROWS: u64 = 100_000;

/// The values of a key that are in use make about this many zones.
const ZONES: u64 = 60;

/// The square of a smaller number fits in a bigint.
const PRIME: u64 = (1 << 31) - 1;

pub struct Schema {
    pub tables: Vec<Table>,
}

/// Beside its keys, every table has an `id`, an `amount` and a `name`, and three columns that say the same: `a` is even over
/// 0 to 999, `b` is `a / 10`, and `c` is `999 - a`. Its `zone` follows from one of its keys, as a month does from a day.
pub struct Table {
    pub name: String,
    pub rows: u64,
    pub is_fact: bool,
    /// The columns that joins use. The first is `id`.
    pub keys: Vec<Key>,
    /// The ids that other tables refer to.
    pub used: Values,
    /// The position of the key that `zone` follows from, and how many of its values in a row make one zone.
    pub zoned: (usize, u64),
    definition: String,
}

pub struct Key {
    pub name: String,
    /// The position of the table whose ids it holds.
    pub domain: usize,
    pub values: Values,
}

/// The distribution of `first + floor(count * u ^ skew)`, where `u` is even over 0 to 1. The lowest values are the hot ones.
#[derive(Clone, Copy)]
pub struct Values {
    pub first: u64,
    pub count: u64,
    pub skew: u32,
}

impl Values {
    pub fn share_below(self, value: u64) -> f64 {
        (value.saturating_sub(self.first) as f64 / self.count as f64).min(1.0).powf(1.0 / f64::from(self.skew))
    }
}

impl Schema {
    /// The first fact has `rows` rows.
    pub fn draw(rows: u64, dice: &mut StdRng) -> Self {
        let mut sizes = vec![73_000, between(20.0, 500.0, dice)];
        sizes.extend(SHARES.map(|(least, most)| between(least * rows as f64, most * rows as f64, dice).max(20)));
        let mut schema = Self { tables: Vec::new() };
        for rows in sizes {
            schema.tables.push(schema.draw_table(rows, dice));
        }
        schema
    }

    fn draw_table(&self, rows: u64, dice: &mut StdRng) -> Table {
        let at = self.tables.len();
        let is_fact = at >= DIMENSIONS;
        let name = if is_fact { format!("f{}", at - DIMENSIONS) } else { format!("d{at}") };
        let mut keys = vec![Key { name: "id".into(), domain: at, values: Values { first: 0, count: rows, skew: 1 } }];
        let mut key_values = vec!["n::int".to_owned()];
        for (domain, target) in self.tables.iter().enumerate() {
            let is_date = is_fact && domain == 0;
            if is_date || dice.random_bool(if is_fact { 0.8 } else { 0.5 }) {
                let values @ Values { first, count, skew } = Values { skew: *pick(&[1, 1, 2, 4], dice), ..target.used };
                // Facts arrive in the order of their dates.
                let even = if is_date { format!("n::float8 / {rows}") } else { noise(dice) };
                let name = format!("{}_id", target.name);
                key_values.push(format!("{first} + floor({count} * power({even}, {skew}))::int"));
                keys.push(Key { name, domain, values });
            }
        }
        let one_in = if at == 0 { 40 } else { *pick(&[1, 1, 3, 20], dice) };
        let count = (rows / one_in).max(10);
        let used = Values { first: dice.random_range(0..=rows - count), count, skew: 1 };
        let key = if is_fact { dice.random_range(1..keys.len()) } else { 0 };
        let zoned = (key, if is_fact { keys[key].values.count } else { count }.div_ceil(ZONES));
        let mut columns =
            key_values.iter().zip(&keys).map(|(value, key)| format!("{value} AS {}", key.name)).collect_vec();
        columns.push(format!("({}) / {} AS zone", key_values[key], zoned.1));
        let [a, amount, label] =
            [1000, 10_000, 1_000_000].map(|count| format!("floor({count} * {})::int", noise(dice)));
        columns.push(format!(
            "{a} AS a, {a} / 10 AS b, 999 - {a} AS c, {amount} AS amount, 'name number ' || {label} AS name"
        ));
        let distribution = match dice.random_range(0..3) {
            0 if !is_fact && rows <= MOST_REPLICATED_ROWS => "REPLICATED".into(),
            0 if is_fact => format!("BY ({})", pick(&keys, dice).name),
            _ => "BY (id)".to_owned(),
        };
        let definition = format!(
            "CREATE TABLE {name} AS SELECT {} FROM generate_series(0::bigint, {}) n DISTRIBUTED {distribution}",
            columns.join(", "),
            rows - 1
        );
        Table { name, rows, is_fact, keys, used, zoned, definition }
    }

    /// They replace the tables of any other schema.
    pub fn statements(&self) -> Vec<String> {
        let drop = format!("DROP TABLE IF EXISTS {}", self.tables.iter().map(|table| &table.name).join(", "));
        let create = self.tables.iter().map(|table| table.definition.clone());
        [drop].into_iter().chain(create).chain(["ANALYZE".into()]).collect()
    }
}

/// An expression that is even over 0 to 1, and unrelated to any other. Unlike `random()`, it is the same in every run.
fn noise(dice: &mut StdRng) -> String {
    let [square, linear, constant] = [(); 3].map(|()| dice.random_range(PRIME / 8..PRIME));
    format!("(((n * {square} + {linear}) % {PRIME} * n + {constant}) % {PRIME})::float8 / {PRIME}")
}

/// Every order of magnitude is as likely as another.
pub fn between(least: f64, most: f64, dice: &mut StdRng) -> u64 {
    (least * (most / least).powf(dice.random())).round() as u64
}

pub fn pick<'a, T>(choices: &'a [T], dice: &mut StdRng) -> &'a T {
    choices.choose(dice).expect("there is a choice")
}
