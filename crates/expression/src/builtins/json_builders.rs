//! The functions that make a `json` of values of any type, and the casts from `jsonb`.
//!
//! The last argument of a builder is the time zone.

use arrow::array::ArrayRef;
use model::{Error, Result, SqlState, Type, long_numeric};

use super::{Builtin, fallible, json::expect, kinds::*};
use crate::{
    array::{Item, items},
    json::{
        Node, Parser, Shape,
        binary::{Binary, NULL, NUMBER, OBJECT, STRING, TRUE, begin, open, set_count},
        text::Written,
        write::{JsonWriter, write_string},
    },
    run::Call,
};

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    Builtin::new("to_json", &[], |call| converted(call, |writer, row, out| writer.write(row, out))),
    Builtin::new("to_json_key", &[], |call| converted(call, |writer, row, out| writer.write_key(row, out))),
    Builtin::new("json_of_values", &[], |call| converted(call, |writer, row, out| writer.write_with(row, [b", ", b", "], out))),
    Builtin::new("json_of_rows", &[], |call| converted(call, |writer, row, out| writer.write_with(row, [b", \n ", b", "], out))),
    Builtin::new("json_build_array", &[], |call| built(call, ["[", ", ", ", ", "]"])).seeing_nulls(),
    Builtin::new("json_build_object", &[], |call| built(call, ["{", " : ", ", ", "}"])).seeing_nulls().failing(|_| true),
    Builtin::new("jsonb_build_object", &[], sorted_object).seeing_nulls().failing(|_| true),
    Builtin::new("row_to_json", &[], |call| built(call, ["{", ":", ",", "}"])).seeing_nulls(),
    fallible!("json_of_pairs", (pairs: List) -> Text, of_pairs(pairs)?),
    fallible!("json_object", (pairs: List) -> Text, of_texts(items(pairs).step_by(2), items(pairs).skip(1).step_by(2))?),
    fallible!("json_object_of_two", (keys: List, values: List) -> Text, of_texts(items(keys), items(values))?),
    fallible!("json_record", (it: Json) -> Json, Some(expect(it, Shape::Object, "make a row of")?)),
    fallible!("json_record_array", (it: Json) -> List, record_array(it)),
    fallible!("numeric_of_jsonb", (it: Jsonb) -> Numeric,
        expect(Binary(&open(it)), Shape::Number, "make a number of")?.number().unwrap_or_default()),
    fallible!("boolean_of_jsonb", (it: Jsonb) -> Bool, expect(Binary(&open(it)), Shape::Boolean, "make a boolean of")?.0 == [TRUE]),
];

fn writers(call: &Call) -> Vec<JsonWriter> {
    let (zone, values) = call.args.split_last().expect("typing adds the zone");
    let zone = Input::<Zone>::new(zone).get(0);
    values.iter().zip(call.types).map(|(column, &ty)| JsonWriter::new(column, ty, zone)).collect()
}

fn converted(call: &Call, write: impl Fn(&JsonWriter, usize, &mut Vec<u8>)) -> Result<ArrayRef> {
    let writer = &writers(call)[0];
    written(call, |row, out| Ok((!writer.is_null(row)).then(|| write(writer, row, out)).is_some()))
}

/// The arguments between brackets. The two separators take turns.
fn built(call: &Call, [opener, odd, even, closer]: [&str; 4]) -> Result<ArrayRef> {
    // One column may be an argument many times over, and each writer decodes its arrays.
    within_limit(call.args.iter().map(|arg| crate::values_bytes(arg)).sum())?;
    let writers = writers(call);
    written(call, |row, out| {
        out.extend_from_slice(opener.as_bytes());
        for (at, writer) in writers.iter().enumerate() {
            if at > 0 {
                out.extend_from_slice([even, odd][at % 2].as_bytes());
            }
            match opener == "{" && at % 2 == 0 {
                true if writer.is_null(row) => return Err(null_key()),
                true => writer.write_key(row, out),
                false => writer.write(row, out),
            }
        }
        out.extend_from_slice(closer.as_bytes());
        Ok(true)
    })
}

/// An argument of `sorted_object`. The commonest types are written as they are, and the others by way of their text.
enum Child<'a> {
    Text(Input<'a, Text>),
    Int(Input<'a, Int>),
    Big(Input<'a, Big>),
    Other,
}

/// A `jsonb` of keys and values in turn. The keys are distinct texts, in the order that a `jsonb` keeps.
fn sorted_object(call: &Call) -> Result<ArrayRef> {
    within_limit(call.args.iter().map(|arg| crate::values_bytes(arg)).sum())?;
    let child = |(arg, ty): (_, &Type)| match ty {
        Type::Text | Type::Varchar(_) => Child::Text(Input::new(arg)),
        Type::Integer => Child::Int(Input::new(arg)),
        Type::BigInt => Child::Big(Input::new(arg)),
        _ => Child::Other,
    };
    let children = Vec::from_iter(writers(call).into_iter().zip(call.args.iter().zip(call.types).map(child)));
    let (mut out, mut parser, is_long) = (Output::<Jsonb>::new(call), Parser::default(), call.has_long_values());
    let (document, text) = (&mut Vec::new(), &mut Vec::new());
    let write_integer = |integer: i64, document: &mut Vec<u8>| {
        document.push(NUMBER);
        long_numeric::write_fixed(integer.into(), 0, document);
    };
    for row in 0..call.rows {
        document.clear();
        begin(OBJECT, document);
        set_count(0, children.len() / 2, document);
        for (writer, child) in &children {
            match child {
                _ if writer.is_null(row) => document.push(NULL),
                Child::Text(texts) => {
                    document.push(STRING);
                    document.extend_from_slice(texts.get(row).as_bytes());
                    document.push(0);
                }
                Child::Int(integers) => write_integer(integers.get(row).into(), document),
                Child::Big(integers) => write_integer(integers.get(row), document),
                Child::Other => {
                    // The brackets make the parser count the object's own level towards the limit of depth.
                    text.clear();
                    text.push(b'[');
                    writer.write(row, text);
                    text.push(b']');
                    within_limit(text.len())?;
                    document
                        .extend_from_slice(&open(parser.parse(str::from_utf8(text).map_err(Error::internal)?)?)[2..]);
                }
            }
            if is_long {
                memory::check()?;
            }
            within_limit(document.len())?;
        }
        out.push(Binary(document))?;
    }
    Ok(out.finish())
}

/// Finishes `json_object_agg`, from its keys and values in turn, which are JSON already.
fn of_pairs(pairs: &[u8]) -> Result<String> {
    let (mut text, mut pairs) = (String::from("{ "), items(pairs));
    while let Some((key, value)) = pairs.next().zip(pairs.next()) {
        text.extend([key.text().ok_or_else(null_key)?, " : ", value.text().unwrap_or("null"), ", "]);
    }
    text.truncate(text.len() - 2);
    Ok(text + " }")
}

fn of_texts<'a>(
    mut keys: impl Iterator<Item = Item<'a>>,
    mut values: impl Iterator<Item = Item<'a>>,
) -> Result<String> {
    let mut text = vec![b'{'];
    loop {
        let (key, value) = match (keys.next(), values.next()) {
            (Some(key), Some(value)) => (key.text().ok_or_else(null_key)?, value.text()),
            (None, None) => break,
            _ => return Err(Error::new(SqlState::SUBSCRIPT_ERROR, "there must be as many values as keys")),
        };
        text.extend_from_slice(if text.len() > 1 { b", " } else { b"" });
        write_string(key.as_bytes(), &mut text);
        text.extend_from_slice(if value.is_some() { b" : " } else { b" : null" });
        value.inspect(|value| write_string(value.as_bytes(), &mut text));
    }
    text.push(b'}');
    String::from_utf8(text).map_err(Error::internal)
}

/// The texts of the elements of a field that `json_to_record` makes an array of.
fn record_array(field: Written) -> Option<impl FnOnce(&mut crate::array::Draft) -> Result<()>> {
    let fill = filled(move |out| {
        expect(field, Shape::Array, "make an array of")?.children().try_for_each(|element| match element.shape() {
            Shape::Array => Err(crate::several_dimensions()),
            _ => element.text().map(|text| out.push_text(text.as_deref())),
        })
    });
    fill.filter(|_| field.shape() != Shape::Null)
}

fn null_key() -> Error {
    Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key")
}
