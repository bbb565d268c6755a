use arrow::array::{ArrayRef, AsArray};
use model::{Type, hash::key_hashes, long_numeric::key};

use crate::{ColumnBuilder, ColumnWriter, TimeZone};

fn column(ty: Type, texts: &[&str]) -> ArrayRef {
    let mut builder = ColumnBuilder::new(ty, TimeZone::default());
    texts.iter().for_each(|text| builder.append_text(text.as_bytes()).expect(text));
    builder.finish()
}

/// `values` are in PostgreSQL's order and as it prints them, with ` < ` or ` = ` between them.
fn check(ty: Type, values: &str) {
    let ranked = values.split(" < ").enumerate().flat_map(|(rank, equal)| equal.split(" = ").map(move |it| (rank, it)));
    let (ranks, texts): (Vec<_>, Vec<_>) = ranked.unzip();
    let values = column(ty, &texts);
    let (writer, hashes) =
        (ColumnWriter::new(&values, ty, TimeZone::default()), key_hashes(std::slice::from_ref(&values), texts.len()));
    let mut read_back = ColumnBuilder::new(ty, TimeZone::default());
    for (at, text) in texts.iter().enumerate() {
        let (mut printed, mut binary) = (Vec::new(), Vec::new());
        writer.write_text(at, &mut printed);
        assert_eq!(str::from_utf8(&printed), Ok(*text));
        writer.write_binary(at, &mut binary);
        read_back.append_binary(&binary).unwrap();
        for other in 0..texts.len() {
            let [ours, theirs] = [at, other].map(|row| key(values.as_binary::<i64>().value(row)));
            assert_eq!(ours.cmp(theirs), ranks[at].cmp(&ranks[other]), "{text} and {}", texts[other]);
            assert!(ours != theirs || hashes[at] == hashes[other]);
        }
    }
    assert_eq!(&read_back.finish(), &values);
}

#[test]
fn arrays_sort_and_hash_by_their_values_and_keep_their_spellings() {
    let of = |ty: Type, values| check(ty.array().unwrap(), values);
    of(
        Type::BigInt,
        "{} < {-9223372036854775808} < {-257} < {-256} < {-1} < {0} < {1} < {1,2} < {1,NULL} < {2} < {256} < {9223372036854775807} < {NULL}",
    );
    of(Type::Boolean, "{f} < {f,t} < {t}");
    of(Type::Text, r#"{""} < {"",a} < {"NULL"} < {a} < {a,b} < {"a \"\\"} < {ab} < {é} < {NULL}"#);
    of(Type::Bytea, r#"{"\\x"} < {"\\x",NULL} < {"\\x00"} < {"\\x0001"} < {"\\x01"} < {"\\x02"} < {"\\xff"}"#);
    of(Type::LongNumeric, "{-10} < {-1.5,2} = {-1.50,2.000} < {0} = {0.0} < {0,NULL,1.10} = {0.00,NULL,1.1} < {0.1}");
    of(Type::numeric(9, 2), "{-1.50} < {0.00,NULL} < {100.01}");
    of(Type::Double, "{-Infinity} < {-1} < {-0,0} = {0,-0} < {1e-300} < {Infinity} < {NaN} < {NULL}");
    of(Type::Interval, r#"{"-1 mons"} = {"-30 days"} < {"1 day"} = {24:00:00} < {"1 year -1 days",NULL}"#);
    of(Type::Bpchar, r#"{a,b} = {"a  ","b "} < {ab}"#);
    of(Type::Jsonb, r#"{"null"} < {1.0,2} = {1,2.00} < {[1.50]} = {[1.5]} < {NULL}"#);
}

#[test]
fn so_do_documents() {
    check(
        Type::Jsonb,
        r#"[] < null < "" < "a" < -1 < 1 = 1.00 < false < true < [null] < [2] < [[]] < [1, 1.0] = [1.0, 1] < {} < {"aa": 1} < {"b": [0.10, {}]} = {"b": [0.1, {}]} < {"b": 1, "aa": 1}"#,
    );
}

/// Segments hold these bytes.
#[test]
fn the_bytes_never_change() {
    let bytes = |ty, text| column(ty, &[text]).as_binary::<i64>().value(0).to_vec();
    assert_eq!(bytes(Type::Integer.array().unwrap(), "{0,-2,256,NULL}"), [0, 0x80, 0x7e, 0xfe, 0x82, 1, 0, 0xff, 4]);
    assert_eq!(bytes(Type::TEXTS, "{a}"), [0, 0x10, b'a', 0, 4]);
    assert_eq!(bytes(Type::Double.array().unwrap(), "{-0}"), [0, 0x12, 0x80, 0, 0, 0, 0, 0, 0, 0, 4, 2, 1, 1, 1]);
    assert_eq!(
        bytes(Type::Jsonb, r#"{"a": [true, 1.0]}"#),
        [0, 10, 1, 5, b'a', 0, 9, 2, 8, 6, 0x80, 1, 2, 0, 2, 1, 1, 1]
    );
}
