//! Attacks that once made a breach. They are written out, since a seed draws another attack whenever a kind is added.

use std::time::Duration;

use super::{
    attack::{
        Attack,
        Ending::{self, Leave, Stall, Timeout},
        Script,
    },
    messages::{FLOOD_BYTES, MOST_FIELDS, TEXT_OID, bind, extended, message, parse, query, sync},
    statements::unfold,
};

const MANY_KEYS: &str = "SELECT count(*) FROM big a FULL JOIN big b ON «a.x + $i = b.x + $i¦ AND »";
const ROLLUP: &str = "SELECT count(*) FROM big t GROUP BY ROLLUP («x + $i¦,»)";
const LONG_ROWS: &str = "SELECT t0.v«, t$i.v» FROM long t0 «FULL JOIN long t$i ON t$i.x = t0.x »";
const LONG_LINES: &str = "COPY (SELECT repeat('\"', 1565873 / 1) FROM small) TO STDOUT (FORMAT csv, HEADER)";
const SLOW_PLAN: &str = "SELECT count(*) FROM big WHERE «x NOT IN (SELECT x + $i FROM big)¦ OR »";
const WIDE_SAMPLE: &str = "CREATE TABLE t AS SELECT x, «(repeat('%', 1213) || x) AS c$i¦,» FROM small WHERE x < 50 \
                           => SELECT * FROM t ORDER BY x";

type Known = (u64, fn() -> Attack);

/// Each has the seed that drew it then, and what is sent by how many clients, who end in which way after how many ms.
const KNOWN: [Known; 13] = [
    (5201399, || statement(MANY_KEYS, 3987, query).by(1, Timeout, 1500)),
    (5102003, || statement(ROLLUP, 6556, query).by(1, Leave, 500)),
    (5102003, || statement(ROLLUP, 539, query).by(1, Leave, 500)),
    (5201487, || flood_of_empty(b'H').by(128, Leave, 500)),
    (5301105, || flood_of_empty(b'H').by(128, Stall, 4000)),
    (5301473, || flood_of_empty(b'H').by(128, Leave, 1500)),
    (5302004, || flood_of_empty(b'd').by(128, Stall, 1500)),
    (5401684, || flood_of_empty(b'H').by(128, Leave, 1500)),
    (5001439, || statement(LONG_ROWS, 4, query).by(4, Timeout, 500)),
    (5401603, || statement(LONG_LINES, 1, |sql| extended(sql, false)).by(16, Timeout, 1500)),
    (1001680, || statement(SLOW_PLAN, 1120, query).by(16, Timeout, 12_000)),
    (7000329, || flood_of_portals().by(16, Leave, 4000)),
    (9164438, || statement(WIDE_SAMPLE, 732, query).by(4, Stall, 4000)),
];

pub const KNOWN_ATTACKS: usize = KNOWN.len();

/// With the seed that drew it.
pub fn attack(number: usize) -> (u64, Attack) {
    let (seed, make) = KNOWN[number];
    (seed, make())
}

fn statement(template: &str, times: usize, encode: fn(&str) -> Vec<u8>) -> Attack {
    let statement = unfold(template.into(), times);
    Attack { setup: statement.setup, ..named(statement.title, Script::Statement(encode(&statement.sql).into())) }
}

fn flood_of_empty(kind: u8) -> Attack {
    let one = message(kind, &[]);
    named(format!("a flood of {}", one.escape_ascii()), Script::Messages(one.repeat(FLOOD_BYTES / one.len()).into()))
}

fn flood_of_portals() -> Attack {
    let one = [bind("", "s", false, Some(b"1"), MOST_FIELDS), sync()].concat();
    let sent =
        [query("BEGIN"), parse("s", "SHOW timezone", TEXT_OID, MOST_FIELDS), one.repeat(FLOOD_BYTES / one.len())];
    named(format!("portals with {MOST_FIELDS} parameters"), Script::Messages(sent.concat().into()))
}

fn named(title: String, script: Script) -> Attack {
    Attack { title, ..Attack::alone(script, Duration::ZERO) }
}

impl Attack {
    fn by(self, clients: usize, ending: Ending, millis: u64) -> Self {
        Self { clients, ending, lasts: Duration::from_millis(millis), ..self }
    }
}
