//! Extreme sizes, and SQL expressions for extreme values.

use super::Registry;
use crate::dice::Dice;

pub const TYPES: [&str; 15] = [
    "text",
    "bytea",
    "boolean",
    "smallint",
    "integer",
    "bigint",
    "numeric",
    "real",
    "double precision",
    "date",
    "timestamp",
    "timestamptz",
    "interval",
    "uuid",
    "varchar(10)",
];

/// Pieces that mean something to a pattern, a template, a replacement, or a parser of values.
#[rustfmt::skip]
const PIECES: &[&str] = &[
    "a", "a", "a", "b", "ab", "aab", "é", "😀", " ", "''", "\\", "\"", ",", "\n", "0", "9", "1 ", "-", ".", "e", "=",
    "%", "_", "%a", "_a", "%_", "a%b", "a?", "a*", ".*", "(a?)", "(a*)*", "(a|b)", "a|", "(", "[a-z]", "[^b]", "\\w", "\\S+?",
    "a{255}", "(a{99}){99}", "[[:alpha:]]{200}", "\\m", "^", "\\1", "\\&", "%s", "%L", "%%", "YYYY", "Month", "FMDay", "DD",
    "US", "HH24:", "\"a\"", "9G", "1 day ", "1:", "QUJD",
];

/// Short texts that some function takes as an option.
const WORDS: &[&str] =
    &["", "a", "g", "gi", "i", "hex", "base64", "escape", "day", "epoch", "week", "America/New_York"];

pub struct Values<'a> {
    pub dice: &'a Dice,
    pub registry: &'a Registry,
    pub scale: f64,
    pub budget_bytes: usize,
}

impl Values<'_> {
    /// A number up to `most`: usually that, and otherwise any order of magnitude.
    pub fn size(&self, most: usize) -> usize {
        let exponent = if self.dice.chance(35) { self.dice.below(1000) as f64 / 1000.0 } else { 1.0 };
        (((most as f64).powf(exponent) * self.scale) as usize).max(1)
    }

    /// The length of one long value. At full scale it is a little more than a node takes.
    pub fn value_bytes(&self) -> usize {
        self.size(self.budget_bytes / 60)
    }

    /// The length of a message: beyond a node's limits, just within those of a message or a statement, or less.
    pub fn message_bytes(&self) -> usize {
        self.size(self.dice.pick(&[self.budget_bytes / 16, self.budget_bytes / 64 - 200, 250_000]))
    }

    pub fn piece(&self) -> &'static str {
        self.dice.pick(PIECES)
    }

    pub fn any_type(&self) -> &'static str {
        if self.dice.chance(40) { "text" } else { self.dice.pick(&TYPES) }
    }

    /// An expression of this type. With `per_row` it may read the integer column `x`, so that it is not a constant.
    pub fn of(&self, ty: &str, per_row: bool) -> String {
        let _part = self.dice.part();
        let varies = per_row && self.dice.chance(60);
        let extremes: &[&str] = match ty.split(['(', ' ']).next().unwrap_or_default() {
            "text" => return self.text(varies),
            "bytea" => return format!("decode({}, 'escape')", self.text(varies)),
            "boolean" => &["true", "false"],
            "smallint" => &["32767", "-32768", "0", "1"],
            "integer" if self.dice.chance(40) => {
                return format!("({}{})", self.value_bytes(), [" ", " - x"][usize::from(varies)]);
            }
            "integer" => &["2147483647", "-2147483648", "1000000000", "-1000000", "1000", "0", "1", "-1"],
            "bigint" => &["9223372036854775807", "-9223372036854775808", "4294967296", "0", "1"],
            "numeric" => &[
                "99999999999999999999",
                "-99999999999999999999.9",
                "0.000000000000000001",
                "1.000001",
                "0",
                "9e4095",
                "-1e-16383",
                "7e2000",
                "5999.5",
                "1e-999",
            ],
            "real" => &["3e38", "1e-38", "NaN", "-Infinity", "0"],
            "double" => &["1.7e308", "-1e18", "5e-324", "NaN", "Infinity", "0", "1e15"],
            "date" => &["262000-01-01", "4713-01-01 BC", "2024-02-29"],
            "timestamp" | "timestamptz" => &["262000-01-01 00:00", "4713-01-01 00:00 BC", "2024-03-10 02:30"],
            "interval" => &["178000000 years", "-2147483648 days", "2500000 hours", "1 microsecond", "0"],
            "uuid" => &["ffffffff-ffff-ffff-ffff-ffffffffffff"],
            // A type that this file does not know is still attacked through its text form.
            _ => &[],
        };
        if extremes.is_empty() || self.dice.chance(4) {
            return format!("CAST({} AS {ty})", self.text(varies));
        }
        let [one, other] = [(); 2].map(|()| format!("CAST('{}' AS {ty})", self.dice.pick(extremes)));
        if varies { format!("CASE WHEN x % 2 = 0 THEN {one} ELSE {other} END") } else { one }
    }

    fn text(&self, varies: bool) -> String {
        let repeated = |piece: &str, bytes: usize| format!("repeat('{piece}', {})", (bytes / piece.len()).max(1));
        let text = match self.dice.below(12) {
            0 | 1 => return format!("'{}'::text", self.dice.pick(WORDS)),
            2 => format!("'{}'::text", self.piece()),
            3 => {
                let (bytes, close) = (self.value_bytes() / 2, self.dice.pick(&[")", ")*", "){2}", "|b)"]));
                format!("{} || 'a' || {}", repeated("(", bytes / close.len()), repeated(close, bytes))
            }
            4 => format!("{} || '{}'", repeated(self.piece(), self.value_bytes()), self.piece()),
            5 => format!("'{}' || {} || 'b'", self.piece(), repeated("a", self.value_bytes())),
            // Patterns and templates have lower limits than other texts.
            6 | 7 => repeated(self.piece(), self.size(20_000)),
            8 => repeated("a", self.value_bytes()),
            _ => repeated(self.piece(), self.value_bytes()),
        };
        if varies { format!("({text} || x)") } else { format!("({text})") }
    }

    /// A call of one of the registry's functions or operators.
    pub fn call(&self, per_row: bool) -> String {
        let _part = self.dice.part();
        // Only functions of long values have much room to be slow or large.
        let takes_long = |types: &[String]| types.is_empty() || types.iter().any(|it| it == "text" || it == "bytea");
        let scalars = self.registry.scalars.iter().map(|it| (if takes_long(&it.1) { 6 } else { 1 }, it));
        let (name, types) = self.dice.weighted(&scalars.collect::<Vec<_>>());
        let args: Vec<_> = match types.is_empty() {
            true => {
                let others = vec![self.of(self.any_type(), per_row); self.dice.pick(&[0, 1, 2, 2, 100])];
                self.dice.maybe(50, || self.of("text", per_row)).into_iter().chain(others).collect()
            }
            false => types.iter().map(|ty| self.of(ty, per_row)).collect(),
        };
        match &args[..] {
            [left, right] if !name.starts_with(char::is_alphabetic) => format!("({left} {name} {right})"),
            [operand] if !name.starts_with(char::is_alphabetic) => format!("({name} {operand})"),
            // Quotes keep a name from being read as special syntax, as `position` and `extract` would be.
            _ => format!("\"{name}\"({})", args.join(", ")),
        }
    }

    /// One of the operators or casts that all types have.
    pub fn operation(&self, per_row: bool) -> String {
        let _part = self.dice.part();
        let ty = self.any_type();
        let [a, b] = [(); 2].map(|()| self.of(ty, per_row));
        match self.dice.below(8) {
            0..=2 => format!("CAST({a} AS {})", self.any_type()),
            3 => format!("({a} {} {b})", self.dice.pick(&["+", "-", "*", "/", "%"])),
            4 => format!("({a} {} {b})", self.dice.pick(&["=", "<", "IS DISTINCT FROM", "SIMILAR TO", "ILIKE"])),
            5 => format!("({a} IN ({b}, {a}))"),
            6 => format!("coalesce({a}, {b})"),
            _ => format!("CASE {a} WHEN {b} THEN {b} ELSE {a} END"),
        }
    }

    /// A call of an aggregate, on the column `x` or a value that varies with it.
    pub fn aggregate(&self) -> String {
        let _part = self.dice.part();
        let name = self.dice.pick(&self.registry.aggregates);
        let args = match name.split('_').next() {
            Some("string") => format!("{}, {}", self.of("text", true), self.of("text", true)),
            Some("bool" | "every") => "x > 0".into(),
            Some("min" | "max" | "count") => self.of(self.any_type(), true),
            _ => self.dice.pick(&["x", "x * 1.5", "x::float8"]).into(),
        };
        format!("{name}({args})")
    }

    /// A call with its OVER clause.
    pub fn window(&self) -> String {
        let _part = self.dice.part();
        let (name, rows) = (self.dice.pick(&self.registry.windows), self.size(2_000_000));
        let call = match name.as_str() {
            _ if self.dice.chance(60) => self.aggregate(),
            "ntile" => format!("ntile({rows})"),
            "lag" | "lead" | "nth_value" => format!("{name}({}, {rows})", self.of(self.any_type(), true)),
            _ if name.ends_with("_value") => format!("{name}({})", self.of(self.any_type(), true)),
            _ => format!("{name}()"),
        };
        let unit = self.dice.pick(&["ROWS", "RANGE", "GROUPS"]);
        let start = self.dice.pick(&["UNBOUNDED PRECEDING".into(), format!("{rows} PRECEDING"), "CURRENT ROW".into()]);
        let end = self.dice.pick(&["UNBOUNDED FOLLOWING".into(), format!("{rows} FOLLOWING"), "CURRENT ROW".into()]);
        let partition = self.dice.pick(&["", "PARTITION BY x % 2 ", "PARTITION BY x "]);
        format!("{call} OVER ({partition}ORDER BY x {unit} BETWEEN {start} AND {end})")
    }

    /// Something for FROM that has the integer column `x`.
    pub fn rows(&self) -> String {
        match self.dice.below(8) {
            0 => "(SELECT x FROM small WHERE x < 4)".into(),
            1..=3 => "small".into(),
            4 | 5 => "big".into(),
            6 => "(SELECT x::int AS x FROM generate_series(1, 2000000000) AS x)".into(),
            _ => "(SELECT a.x FROM big a, small b)".into(),
        }
    }
}
