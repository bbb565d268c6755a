//! Types, and the values that break joins.

use crate::dice::mix;

/// Types of one kind can stand in for each other in an expression.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Int,
    Numeric,
    Float,
    Text,
    Time,
    Bool,
    Interval,
    Uuid,
    Bytes,
    TimeOfDay,
    /// Not a `Text`, since `concat` and patterns would show which of two equal values stands for a group.
    Char,
    Ints,
    Texts,
    Jsonb,
}

impl Kind {
    pub const WEIGHTED: [(u64, Kind); 14] = [
        (30, Kind::Int),
        (12, Kind::Numeric),
        (8, Kind::Float),
        (16, Kind::Text),
        (8, Kind::Time),
        (4, Kind::Bool),
        (2, Kind::Interval),
        (2, Kind::Uuid),
        (2, Kind::Bytes),
        (2, Kind::TimeOfDay),
        (5, Kind::Char),
        (3, Kind::Ints),
        (2, Kind::Texts),
        (3, Kind::Jsonb),
    ];

    pub fn compares_with(self, other: Kind) -> bool {
        let is_number = |kind| matches!(kind, Kind::Int | Kind::Numeric | Kind::Float);
        let is_string = |kind| matches!(kind, Kind::Text | Kind::Char);
        self == other || is_string(self) && is_string(other) || is_number(self) && is_number(other)
    }

    pub fn types(self) -> Vec<&'static Type> {
        TYPES.iter().filter(|it| it.kind == self).collect()
    }

    /// The value at a position of a sequence that all types share, so that keys of unlike types meet.
    pub fn nth(self, at: usize) -> String {
        let number = if at % 4 == 3 { -(at as i64) } else { at as i64 };
        match self {
            Kind::Int | Kind::Numeric | Kind::Float => number.to_string(),
            Kind::Text | Kind::Char => format!("{}{}", ["a", "b", "Ab", "c "][at % 4], at / 4),
            Kind::Time => format!("{}-{:02}-{:02}", 1999 + at / 336, at / 28 % 12 + 1, at % 28 + 1),
            Kind::TimeOfDay => format!("{:02}:{:02}:{:02}", at % 24, at / 24 % 60, at / 1440 % 60),
            Kind::Bool => at.is_multiple_of(2).to_string(),
            Kind::Interval => format!("{} hours", number * 12),
            Kind::Uuid => format!("{:016x}{at:016x}", mix(at as u64)),
            Kind::Ints => format!("{{{number}{}}}", ["", ",1", ",NULL,2", ",0,0"][at % 4]),
            Kind::Texts => format!("{{\"{}\"{}}}", Kind::Text.nth(at), ["", ",a0", ",NULL"][at % 3]),
            Kind::Jsonb => {
                ["#", r#"{"a": #, "b": [1, "a0"]}"#, r#"[#, {"a": 1}]"#][at % 3].replace('#', &number.to_string())
            }
            Kind::Bytes => format!("\\x{at:04x}"),
        }
    }
}

pub struct Type {
    pub name: &'static str,
    pub kind: Kind,
    /// Separated by `|`.
    edges: &'static str,
}

impl Type {
    pub fn edges(&self) -> Vec<&'static str> {
        self.edges.split('|').collect()
    }
}

const fn of(kind: Kind, name: &'static str, edges: &'static str) -> Type {
    Type { name, kind, edges }
}

const TYPES: &[Type] = &[
    of(Kind::Int, "integer", "-1|2147483647|-2147483648|32768|16777217|16777216"),
    of(
        Kind::Int,
        "bigint",
        "-1|9007199254740992|9007199254740993|-9007199254740993|9223372036854775807|-9223372036854775808|4294967295|\
         4294967297|2147483647",
    ),
    of(Kind::Int, "smallint", "-1|32767|-32768|255"),
    of(Kind::Numeric, "numeric(12,2)", "-1|0.5|0.1|1.5|-0.01|2147483647|9999999999.99"),
    of(
        Kind::Numeric,
        "numeric(20,0)",
        "-1|9007199254740993|9223372036854775807|9223372036854775808|18446744073709551617",
    ),
    of(Kind::Numeric, "numeric(30,6)", "-1|0.5|0.1|1.000001|9007199254740993|9007199254740992.5|18446744073709551617"),
    of(
        Kind::Numeric,
        "numeric",
        "-1|0.5|0.50|0.1|1.5|1.500|0.000000000001|9007199254740993|-0.00|18446744073709551617.000|1.00000000000000000000000000000000000000001|-7e-50",
    ),
    of(Kind::Float, "double precision", "NaN|-NaN|-0|Infinity|-Infinity|0.5|0.1|-1|9007199254740992|16777217|1e30"),
    of(Kind::Float, "real", "NaN|-0|Infinity|-Infinity|0.5|0.1|-1|16777216"),
    of(
        Kind::Text,
        "text",
        "| |a0 |a0  |A0|é|É|Straße|İıſ|ΟΔΟΣ|Ⱥǅ|日本|%|a0, and then enough to be longer than any prefix|a0, and then enough to be",
    ),
    of(Kind::Text, "varchar(12)", "| |a0 |A0|é|É|οδοσ|a0, and then"),
    of(Kind::Time, "date", "1970-01-01|1969-12-31|2000-02-29|0001-01-01|9999-12-31"),
    of(
        Kind::Time,
        "timestamp",
        "1970-01-01|1969-12-31 23:59:59.999999|1999-01-01 00:00:00.000001|9999-12-31|1999-01-02 12:00",
    ),
    of(Kind::Time, "timestamptz", "1970-01-01|1999-01-01 02:00+02|1999-01-02 12:00|0001-01-01"),
    of(Kind::Time, "timestamp(0)", "1969-12-31 23:59:59.999999|1999-01-01 00:00:00.5|2000-02-28 23:59:59.5|9999-12-31"),
    of(Kind::Time, "timestamptz(3)", "1999-01-01 02:00:00.0004+02|1999-01-02 12:00:00.0015"),
    of(Kind::TimeOfDay, "time", "24:00|23:59:59.999999|00:00:00.000001|01:00:00.5"),
    of(Kind::TimeOfDay, "time(0)", "23:59:59.5|00:59:59.5|01:00:00.4"),
    of(Kind::Char, "char(8)", "| |a0 | a0|A0|é|a0\u{1}|日本日本日本日本"),
    of(Kind::Char, "char(12)", "|a0  |a0, and then"),
    of(Kind::Char, "bpchar", "| |a0 |a0  |é |a0\u{1}|a0\u{2} "),
    of(Kind::Bool, "boolean", "true"),
    of(Kind::Interval, "interval", "1 day|1 mon|30 days|720 hours|1 day -24 hours|-1 day +36 hours|1 year|360 days"),
    of(Kind::Uuid, "uuid", "00000000000000000000000000000000|ffffffffffffffffffffffffffffffff"),
    of(Kind::Ints, "bigint[]", "{}|{NULL}|{1,1}|{1,1,NULL}|{-9223372036854775808,255,256}"),
    of(Kind::Texts, "text[]", r#"{}|{NULL}|{""}|{"NULL"}|{a,0}|{é,"a,b"}"#),
    of(Kind::Jsonb, "jsonb", r#"[]|{}|null|true|"a0"|-0.5|[[]]|{"a": null}|{"b": 1, "aa": {"a": 2}}"#),
    of(Kind::Bytes, "bytea", "|\\x00|\\x000000|\\xff"),
];
