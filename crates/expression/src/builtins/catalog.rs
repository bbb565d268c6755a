//! The casts between OIDs and integers, and what the functions of `pg_catalog` are made of.

use arrow::array::ArrayRef;
use hashbrown::HashMap;
use model::{Error, Result, SqlState, Type, acl::Privileges};

use super::{Builtin, fallible, kinds::*, quote_ident, seeing_nulls, total};
use crate::{
    array::items,
    formats::catalog::{MAX_NAME_BYTES, named_oid, oid_and_name},
    oids,
    run::Call,
};

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    total!("oid_of_integer", (number: Int) -> Big, i64::from(number.cast_unsigned())),
    fallible!("oid_of_bigint", (number: Big) -> Big,
        i64::from(u32::try_from(number).map_err(|_| Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "OID out of range"))?)),
    total!("integer_of_oid", (oid: Big) -> Int, oid as i32),
    total!("oid_of_name", (named: Bytea) -> Big, i64::from(oid_and_name(named).0)),
    Builtin::new("look_up", &[Type::Text, Type::Text, Type::TEXTS], look_up).returning(|_| Type::Text),
    seeing_nulls!("named", (oid: Big, name: Text) -> Bytea, oid.map(|oid| named_oid(oid as u32, name.unwrap_or_default()))),
    seeing_nulls!("found", (value: Text, name: Text, kind: Text) -> Text,
        name.map(|name| value.ok_or_else(|| missing(kind.unwrap_or_default(), name))).transpose()?).failing(|_| true),
    fallible!("plain_name", (name: Text) -> Text, plain_name(name)?),
    total!("plain_type", (name: Text) -> Text, plain_type(name)),
    seeing_nulls!("format_type", (oid: Big, modifier: Int, name: Text) -> Text,
        oid.map(|oid| format_type(oid as u32, modifier, name)).transpose()?).failing(|_| true),
    fallible!("holds", (holder: Text, object: Text, wanted: Text) -> Bool, holds(holder, object, wanted)?),
    fallible!("unsupported", (what: Text) -> Text, Err::<&str, _>(Error::unsupported(what))?),
];

/// Whether a role has any of the `wanted` privileges on an object. Each of the two is a list of `grantee:bits`, and the role
/// has the bits that both give to one grantee. The object's first item has all that can be asked about.
fn holds(holder: &str, object: &str, wanted: &str) -> Result<bool> {
    fn items(list: &str) -> impl Iterator<Item = (&str, Privileges)> {
        list.split(' ')
            .filter_map(|item| item.split_once(':'))
            .map(|(id, bits)| (id, Privileges(bits.parse().unwrap_or(0))))
    }
    let valid = items(object).next().unwrap_or_default().1;
    let asked = wanted.to_ascii_lowercase().split(',').map(str::trim).try_fold(Privileges::NONE, |all, text| {
        let name = text.strip_suffix(" with grant option").or(text.strip_suffix(" with admin option"));
        let one = name.map_or(Privileges::named(text), |name| Privileges::named(name).map(Privileges::options));
        let unknown =
            || Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("unrecognized privilege type: \"{text}\""));
        one.filter(|&one| valid.contains(one)).map(|one| all | one).ok_or_else(unknown)
    })?;
    Ok(items(object).any(|(id, given)| items(holder).any(|it| it.0 == id && !(it.1 & given & asked).is_empty())))
}

/// Its arguments are the map's name, which only EXPLAIN shows, the keys, and a constant array of keys and values in turn.
fn look_up(call: &Call) -> Result<ArrayRef> {
    let mut texts = items(Input::<List>::new(&call.args[2]).get(0)).filter_map(|item| item.text());
    let map: HashMap<_, _> = std::iter::from_fn(|| texts.next().zip(texts.next())).collect();
    let (keys, mut out) = (Input::<Text>::new(&call.args[1]), Output::<Text>::new(call));
    (0..call.rows).try_for_each(|row| out.push(keys.optional(row).and_then(|key| map.get(key).copied())))?;
    Ok(out.finish())
}

fn missing(kind: &str, name: &str) -> Error {
    let state = match kind {
        "relation" => SqlState::UNDEFINED_TABLE,
        "schema" => SqlState::INVALID_SCHEMA_NAME,
        "function" => SqlState::UNDEFINED_FUNCTION,
        _ => SqlState::UNDEFINED_OBJECT,
    };
    Error::new(state, format!("{kind} \"{name}\" does not exist"))
}

/// A name with dots, as SQL reads it, in the one spelling that `quote_ident` gives its parts.
fn plain_name(text: &str) -> Result<String> {
    let (mut parts, mut is_quoted, mut letters) = (vec![String::new()], false, text.trim().chars().peekable());
    while let Some(letter) = letters.next() {
        let (count, part) = (parts.len(), parts.last_mut().expect("there is a first part"));
        match letter {
            '"' if is_quoted && letters.next_if_eq(&'"').is_some() => part.push('"'),
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => part.push(letter),
            '.' if count == 3 => {
                return Err(Error::new(SqlState::SYNTAX_ERROR, format!("too many dotted names: {text}")));
            }
            '.' => parts.push(String::new()),
            _ if letter.is_whitespace()
                && (part.is_empty() || letters.peek().is_some_and(|&it| it == '.' || it.is_whitespace())) => {}
            _ => part.push(letter.to_ascii_lowercase()),
        }
    }
    // A cluster is one database, which goes by any name.
    let parts = parts[parts.len().saturating_sub(2)..].iter();
    Ok(parts.map(|part| quote_ident(&part[..part.floor_char_boundary(MAX_NAME_BYTES)])).collect::<Vec<_>>().join("."))
}

/// The name of a type without its schema and its modifier, which may stand in the middle: `timestamp(3) with time zone`.
fn plain_type(name: &str) -> String {
    let name = name.trim().to_lowercase();
    let name = name.strip_prefix("pg_catalog.").unwrap_or(&name);
    let (before, rest) = name.split_once('(').unwrap_or((name, ")"));
    let (modifier, after) = rest.split_once(')').unwrap_or(("", "("));
    let is_real = before.trim() == "float" && modifier.trim().parse().is_ok_and(|bits: u8| bits <= 24);
    let words = (if is_real { "real" } else { before }).split_whitespace().chain(after.split_whitespace());
    words.take(8).collect::<Vec<_>>().join(" ").replace(" [", "[")
}

fn format_type(oid: u32, modifier: Option<i32>, name: Option<&str>) -> Result<String> {
    Ok(match (name, modifier) {
        (None, _) => if oid == 0 { "-" } else { "???" }.into(),
        // Read back, a bare `character` would have a length of one.
        (Some(name @ ("character" | "character[]")), Some(..0)) => name.replace("character", "bpchar"),
        (Some(name), None | Some(..0)) => name.into(),
        (Some(name), Some(modifier)) => {
            let ty = oids::type_of(oid, modifier).filter(|&ty| ty != ty.unmodified());
            let ty = ty.ok_or_else(|| Error::unsupported("format_type of a modifier that no column can have"))?;
            let (start, rest) = name.split_at(name.find(" with").or(name.find('[')).unwrap_or(name.len()));
            [start, &ty.modifier_text(), rest].concat()
        }
    })
}
