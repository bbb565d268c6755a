//! Conversations in PostgreSQL's protocol and in HTTP that no driver would hold.

use bytes::Bytes;

use super::{attack::Script, values::Values};
use crate::dice::Dice;

/// A flood of small messages has about this many bytes.
pub const FLOOD_BYTES: usize = 8 << 20;

/// A count in a message has 16 bits.
pub const MOST_FIELDS: usize = u16::MAX as usize;

pub const TEXT_OID: u32 = 25;

pub fn message(kind: u8, parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat()
}

pub fn query(sql: &str) -> Vec<u8> {
    message(b'Q', &[sql.as_bytes(), b"\0"])
}

pub fn startup(parameters: &str) -> Vec<u8> {
    message(0, &[&[0, 3, 0, 0], parameters.as_bytes(), b"\0"]).split_off(1)
}

pub fn parse(name: &str, sql: &str, oid: u32, parameters: usize) -> Vec<u8> {
    let types = [&(parameters as u16).to_be_bytes()[..], &oid.to_be_bytes().repeat(parameters)].concat();
    message(b'P', &[name.as_bytes(), b"\0", sql.as_bytes(), b"\0", &types])
}

/// Gives every parameter the same value.
pub fn bind(portal: &str, statement: &str, is_binary: bool, value: Option<&[u8]>, parameters: usize) -> Vec<u8> {
    let field = value.map_or(vec![0xff; 4], |value| [&(value.len() as u32).to_be_bytes(), value].concat());
    let (formats, count) = ([0, 1, 0, is_binary.into()], (parameters as u16).to_be_bytes());
    let names = format!("{portal}\0{statement}\0");
    message(b'B', &[names.as_bytes(), &formats, &count, &field.repeat(parameters), &formats])
}

fn execute(portal: &str, rows: u32) -> Vec<u8> {
    message(b'E', &[portal.as_bytes(), b"\0", &rows.to_be_bytes()])
}

pub fn sync() -> Vec<u8> {
    message(b'S', &[])
}

/// One statement, by the simple protocol or the extended one.
pub fn statement(dice: &Dice, sql: &str) -> Bytes {
    let (is_extended, is_binary) = (dice.chance(30), dice.chance(50));
    match is_extended && !sql.contains(';') {
        true => extended(sql, is_binary).into(),
        false => query(sql).into(),
    }
}

pub fn extended(sql: &str, is_binary: bool) -> Vec<u8> {
    [parse("", sql, 0, 0), bind("", "", is_binary, None, 0), execute("", 0), sync()].concat()
}

/// Repeats what `make` gives for 0, 1, 2 and so on, up to the size of a flood.
fn flood(values: &Values, make: impl Fn(usize) -> Vec<u8>) -> Vec<u8> {
    (0..values.size(FLOOD_BYTES / make(0).len()).max(2)).flat_map(make).collect()
}

pub fn conversation(values: &Values) -> (String, Script) {
    let dice = values.dice;
    let (bytes, fields, piece) = (values.message_bytes(), values.size(MOST_FIELDS), values.piece());
    let long = piece.repeat(bytes / piece.len());
    let (begin, copy_data) = (query("BEGIN"), |data: &[u8]| message(b'd', &[data]));
    let copy = |table: &str, format: &str| query(&format!("BEGIN; COPY {table} FROM STDIN (FORMAT {format})"));
    let stranger = |title: &str, sent: Vec<u8>| (format!("{title}, {bytes} bytes"), Script::Stranger(sent.into()));
    let (title, sent) = match dice.below(22) {
        0 => return stranger("a long startup message", startup(&format!("user\0a\0options\0{long}\0"))),
        1 => {
            return stranger(
                "a long SASL response",
                [startup("user\0a\0"), message(b'p', &[long.as_bytes()])].concat(),
            );
        }
        2 => {
            let kind = dice.pick(b"QPBDECFHSdcfpX");
            let mut unfinished = message(kind, &[long.as_bytes(), b"\0"]);
            unfinished.pop();
            (format!("a message {} that lacks its last byte", kind as char), vec![unfinished])
        }
        3 => {
            let (kind, lead) = dice.pick(&[(b'D', "S"), (b'D', "P"), (b'C', "S"), (b'E', ""), (b'F', ""), (b'f', "")]);
            let named = message(kind, &[lead.as_bytes(), long.as_bytes(), &[0; 5][..if kind == b'E' { 5 } else { 1 }]]);
            (
                format!("messages {} with a long name", kind as char),
                vec![flood(values, |_| [named.clone(), sync()].concat())],
            )
        }
        4 => {
            let one =
                dice.pick(&[sync(), message(b'H', &[]), query(""), query("x"), query("SHOW ALL"), copy_data(b"")]);
            (format!("a flood of {}", one.escape_ascii()), vec![flood(values, |_| one.clone())])
        }
        5 => {
            let sql = dice.pick(&["SELECT 1".into(), "SELECT * FROM wide".into(), format!("SELECT '{long}'")]);
            let parameters = dice.pick(&[0, fields]);
            let make = |at| [parse(&format!("s{at}"), &sql, TEXT_OID, parameters), sync()].concat();
            (format!("many statements of {sql:.20} with {parameters} parameters"), vec![flood(values, make)])
        }
        6 => {
            let name = &long[..long.floor_char_boundary(100_000)];
            let make = |at| [parse(&format!("{at}{name}"), "", 0, 0), sync()].concat();
            ("many statements with long names".into(), vec![flood(values, make)])
        }
        7 | 8 => {
            let (value, is_named) = (dice.pick(&[None, Some(&b""[..]), Some(b"1")]), dice.chance(50));
            let sql = dice.pick(&["SHOW timezone", "SELECT $1"]);
            let portal = |at| if is_named { format!("p{at}") } else { String::new() };
            let make = |at| [bind(&portal(at), "s", false, value, fields), sync()].concat();
            let title = format!("portals (named: {is_named}) of {sql} with {fields} parameters of {value:?}");
            (title, vec![begin, parse("s", sql, TEXT_OID, fields), flood(values, make)])
        }
        9 => {
            let (oid, is_binary) =
                (dice.pick(&[16, 17, 20, 25, 701, 1043, 1082, 1184, 1186, 1700, 2950]), dice.chance(50));
            let uses = dice.pick(&[1, 30, 1600]);
            let sql = format!("SELECT {} FROM small", vec!["$1"; uses].join(","));
            let bound = bind("", "", is_binary, Some(long.as_bytes()), 1);
            let title = format!("a long parameter of type {oid} (binary: {is_binary}), used {uses} times");
            (title, vec![parse("", &sql, oid, 1), bound, execute("", 0), sync()])
        }
        10 => {
            let table = dice.pick(&["long", "wide", "big"]);
            let make = |at| [bind(&format!("p{at}"), "s", false, None, 0), execute(&format!("p{at}"), 1)].concat();
            let select = parse("s", &format!("SELECT * FROM {table}"), 0, 0);
            (format!("many suspended portals on {table}"), vec![begin, select, flood(values, make), sync()])
        }
        11 => {
            let described = flood(values, |_| message(b'D', &[b"Ss\0"]));
            ("a flood of Describe".into(), vec![parse("s", "SELECT * FROM wide", TEXT_OID, fields), described, sync()])
        }
        12 => {
            let make = |_| [bind("", "s", false, Some(b"1"), 1), execute("", 0)].concat();
            let insert = parse("s", "INSERT INTO wide (c1) VALUES ($1)", 23, 1);
            ("a pipeline of inserts".into(), vec![begin, insert, flood(values, make)])
        }
        13 => {
            let (format, start) = (dice.pick(&["text", "csv"]), dice.pick(&["", "1\t", "1,\""]));
            let endless = flood(values, |_| copy_data(long.as_bytes()));
            (
                format!("COPY of one endless line of {format}"),
                vec![copy("long", format), copy_data(start.as_bytes()), endless],
            )
        }
        14 => {
            let line = copy_data(format!("1\t{}\n", "a".repeat(values.value_bytes())).as_bytes());
            ("COPY of long lines".into(), vec![copy("long", "text"), line.repeat(FLOOD_BYTES * 4 / line.len())])
        }
        15 => {
            let lines = copy_data(&b"1\n".repeat(bytes / 2 + 1));
            let done = if dice.chance(50) { message(b'c', &[]) } else { Vec::new() };
            ("COPY of short lines into a wide table".into(), vec![copy("wide (c1)", "text"), lines, done])
        }
        16 => {
            let length = dice.pick(&[i32::MAX, bytes as i32, -2]).to_be_bytes();
            let head =
                [&b"PGCOPY\n\xff\r\n\0\0\0\0\0"[..], dice.pick(&[&b""[..], b"\0\0\0\0\0\x01"]), &length].concat();
            let data = flood(values, |_| copy_data(long.as_bytes()));
            ("binary COPY with a huge header or field".into(), vec![copy("long (v)", "binary"), copy_data(&head), data])
        }
        18 => {
            let first = [&b"SCRAM-SHA-256\0\0\0\0\x0b"[..], b"n,,n=,r=abc"].concat();
            let (cancel, ask_for_tls) = (b"\0\0\0\x10\x04\xd2\x16\x2e12345678", b"\0\0\0\x08\x04\xd2\x16\x2f");
            let login = [startup("user\0attacker\0"), message(b'p', &[&first])].concat();
            let (title, sent) = dice.pick(&[
                ("a login that is never finished", login),
                ("cancel requests", cancel.repeat(1000)),
                ("requests for TLS", ask_for_tls.repeat(1000)),
            ]);
            return stranger(title, sent);
        }
        17 => {
            let value = "a".repeat(bytes.min(200_000));
            ("many settings".into(), vec![flood(values, |at| query(&format!("SET a.b{at} = '{value}'")))])
        }
        20 | 21 => {
            let (ty, columns) = (values.any_type(), values.size(1599));
            let definition: String = (1..=columns).map(|at| format!(", c{at} {ty}")).collect();
            let (listed, line) = dice.pick(&[("", format!("7{}\n", ",".repeat(columns))), ("(x)", "7\n".into())]);
            let start = format!("BEGIN; CREATE TABLE t (x int{definition}); COPY t {listed} FROM STDIN (FORMAT csv)");
            let lines = copy_data(line.repeat(bytes.min(1 << 20) / line.len() + 1).as_bytes());
            let title = format!("COPY {listed} of empty fields into {columns} columns of {ty}");
            (title, vec![query(&start), flood(values, |_| lines.clone()), message(b'c', &[])])
        }
        _ => {
            let statement = super::statements::shape(values);
            (format!("a pipeline of {}", statement.title), vec![begin, flood(values, |_| query(&statement.sql))])
        }
    };
    (format!("{title}; {bytes} bytes of {piece:?}"), Script::Messages(sent.concat().into()))
}

/// Requests to the console. `client` puts a valid token in the place of TOKEN.
pub fn http(values: &Values) -> (String, Script) {
    let (dice, bytes) = (values.dice, values.size(FLOOD_BYTES));
    let long = "a".repeat(bytes);
    let request =
        |line: &str, rest: &str| format!("{line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer TOKEN\r\n{rest}");
    let (title, sent) = match dice.below(6) {
        0 => ("a long path".into(), request(&format!("GET /api/views/{long}"), "\r\n")),
        1 => ("an unfinished header".into(), request("GET /", &format!("A: {long}"))),
        2 => {
            ("a long body".into(), request("POST /api/login", &format!("Content-Length: {}\r\n\r\n{long}", bytes + 1)))
        }
        3 => {
            let login = "POST /api/login HTTP/1.1\r\nHost: a\r\nAuthorization: Basic YTpi\r\n\r\n";
            ("wrong passwords".into(), login.repeat(bytes / 1000 + 1))
        }
        _ => {
            let path =
                dice.pick(&["/metrics", "/ready", "/", "/api/views/queries", "/api/views/tables", "/api/views/advice"]);
            (format!("a pipeline of GET {path}"), request(&format!("GET {path}"), "\r\n").repeat(bytes / 1000 + 1))
        }
    };
    (format!("{title}; {bytes} bytes"), Script::Http(sent.into()))
}
