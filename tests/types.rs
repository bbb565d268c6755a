//! Every type goes in and comes out unchanged, in text and in binary, by way of a segment and another node.

use bytes::BytesMut;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type};

use crate::harness::Cluster;

/// Each value as PostgreSQL 15 prints it, and as it sends it in binary.
const VALUES: &[(&str, &[(&str, &str)])] = &[
    ("boolean", &[("t", "01"), ("f", "00")]),
    ("smallint", &[("-32768", "8000"), ("32767", "7fff")]),
    ("integer", &[("-2147483648", "80000000"), ("0", "00000000")]),
    ("bigint", &[("-9223372036854775808", "8000000000000000"), ("9007199254740993", "0020000000000001")]),
    (
        "numeric(38,4)",
        &[
            ("0.0000", "0000000000000004"),
            ("-0.0010", "0001ffff40000004000a"),
            ("9999999999999999999999999999999999.9999", "000a0008000000040063270f270f270f270f270f270f270f270f270f"),
            ("10000.0000", "00010001000000040001"),
        ],
    ),
    ("real", &[("1.5", "3fc00000"), ("-3.4028235e+38", "ff7fffff"), ("NaN", "7fc00000")]),
    (
        "double precision",
        &[
            ("0.1", "3fb999999999999a"),
            ("-0", "8000000000000000"),
            ("1e+100", "54b249ad2594c37d"),
            ("-Infinity", "fff0000000000000"),
        ],
    ),
    ("text", &[("", ""), ("naïve, 雪", "6e61c3af76652c20e99baa")]),
    ("varchar(3)", &[("é雪x", "c3a9e99baa78")]),
    ("char(3)", &[("é  ", "c3a92020"), ("   ", "202020"), (" ab", "206162")]),
    ("bpchar", &[("a ", "6120"), ("", "")]),
    ("bytea", &[("\\x", ""), ("\\x00ff5c", "00ff5c")]),
    ("date", &[("1969-12-31", "ffffd532"), ("2024-02-29", "00002279"), ("0001-01-01", "fff4dbf9")]),
    ("timestamp", &[("1999-12-31 23:59:59.999999", "ffffffffffffffff"), ("2038-01-19 03:14:08", "0004441ec4c82000")]),
    ("timestamptz", &[("2024-06-30 12:00:00.5+00", "0002bf18fd237120")]),
    ("date", &[("infinity", "7fffffff"), ("-infinity", "80000000")]),
    ("timestamptz(2)", &[("infinity", "7fffffffffffffff"), ("-infinity", "8000000000000000")]),
    ("timestamp(0)", &[("2038-01-19 03:14:08", "0004441ec4c82000")]),
    ("timestamptz(1)", &[("2024-06-30 12:00:00.5+00", "0002bf18fd237120")]),
    ("time", &[("00:00:00.000001", "0000000000000001"), ("24:00:00", "000000141dd76000")]),
    (
        "smallint[]",
        &[
            ("{}", "000000000000000000000015"),
            ("{-2,NULL}", "000000010000000100000015000000020000000100000002fffeffffffff"),
        ],
    ),
    ("char(2)[]", &[("{ab}", "0000000100000000000004120000000100000001000000026162")]),
    ("jsonb", &[("[1.0, {}]", "015b312e302c207b7d5d"), ("null", "016e756c6c")]),
    ("oid", &[("4294967295", "ffffffff")]),
    ("name", &[("é", "c3a9")]),
    ("\"char\"", &[("r", "72"), ("\\351", "e9")]),
    ("uuid", &[("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "a0eebc999c0b4ef8bb6d6bb9bd380a11")]),
];

#[tokio::test]
async fn every_type_survives_text_and_binary() {
    let cluster = Cluster::on_files(3).await;
    let (writer, reader) = (cluster.connect(1).await, cluster.connect(2).await);
    for (ty, values) in VALUES {
        writer.run(&format!("CREATE TABLE t (id integer, v {ty}) DISTRIBUTED BY (v)")).await;
        let mut lines = String::from("-1,\n");
        for (id, (text, binary)) in (0_i32..).zip(*values) {
            writer.run(&format!("INSERT INTO t VALUES ({id}, '{text}')")).await;
            writer.execute("INSERT INTO t VALUES ($1, $2)", &[&id, &Hex(binary.to_string())]).await.unwrap();
            lines += &format!("{id},\"{text}\"\n");
        }
        writer.copy("COPY t FROM STDIN (FORMAT csv)", lines).await.unwrap();

        let thrice = || values.iter().flat_map(|value| [value; 3]);
        let texts: Vec<_> = ["NULL"].into_iter().chain(thrice().map(|value| value.0)).collect();
        assert_eq!(reader.rows("SELECT v FROM t ORDER BY id").await, texts, "{ty}");
        let binaries: Vec<_> = [None].into_iter().chain(thrice().map(|value| Some(Hex(value.1.into())))).collect();
        let rows = reader.query("SELECT v FROM t ORDER BY id", &[]).await.unwrap();
        assert_eq!(rows.iter().map(|row| row.get(0)).collect::<Vec<Option<Hex>>>(), binaries, "{ty}");

        for (text, binary) in *values {
            let found = reader.query("SELECT id FROM t WHERE v = $1", &[&Hex(binary.to_string())]).await.unwrap();
            assert_eq!(found.len(), 3, "{ty} {text}");
        }
        writer.run("DROP TABLE t").await;
    }
}

/// A value of any type in binary format.
#[derive(Debug, PartialEq)]
struct Hex(String);

type Outcome<T> = Result<T, Box<dyn std::error::Error + Sync + Send>>;

impl FromSql<'_> for Hex {
    fn from_sql(_: &Type, bytes: &[u8]) -> Outcome<Self> {
        Ok(Self(bytes.iter().map(|byte| format!("{byte:02x}")).collect()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl ToSql for Hex {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Outcome<IsNull> {
        out.extend((0..self.0.len()).step_by(2).map(|at| u8::from_str_radix(&self.0[at..at + 2], 16).unwrap()));
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    tokio_postgres::types::to_sql_checked!();
}
