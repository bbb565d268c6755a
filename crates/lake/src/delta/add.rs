//! What an `add` action says of its file.

use anyhow::{Context, Result, bail};
use model::{
    Numeric, Type, Value,
    lake::{DataFile, DeletedRows, FieldBounds, FieldKind, LakeField},
};
use serde_json::Value as Json;

use super::schema::Table;
use crate::{
    Snapshot, Store, number_in, optional_number, parse_json, parse_value, text_in, unsupported, uuid_text, vector,
};

/// Some writers pass a decimal's bounds through a double, which keeps this many digits.
const EXACT_DIGITS: u8 = 15;

/// A UUID in base 85.
const ENCODED_UUID_BYTES: usize = 20;

/// The same data file is another logical one with each deletion vector.
#[derive(PartialEq, Eq, Hash)]
pub struct FileAction {
    pub path: String,
    vector: Option<String>,
}

impl FileAction {
    pub fn of(folder: &str, action: &Json) -> Result<Self> {
        let id = |it: &Json| format!("{}{}@{}", it["storageType"], it["pathOrInlineDv"], it["offset"]);
        let vector = Some(&action["deletionVector"]).filter(|it| is_vector(it)).map(id);
        Ok(Self { path: resolved(folder, text_in(action, "path")?)?, vector })
    }
}

/// Some checkpoints have a struct of NULLs where there is none.
fn is_vector(descriptor: &Json) -> bool {
    descriptor["storageType"].as_str().is_some_and(|it| !it.is_empty())
}

/// The log's paths are URIs.
pub fn resolved(folder: &str, uri: &str) -> Result<String> {
    let path = percent_encoding::percent_decode_str(uri).decode_utf8()?;
    let has_scheme = uri.split_once(":/").is_some_and(|(start, _)| start.bytes().all(|it| it.is_ascii_alphanumeric()));
    Ok(if has_scheme || uri.starts_with('/') { path.into() } else { format!("{folder}/{path}") })
}

pub fn list(store: &dyn Store, folder: &str, table: &Table, add: &Json, found: &mut Snapshot) -> Result<()> {
    let stats = add["stats"].as_str().and_then(|text| parse_json(text.as_bytes()).ok()).unwrap_or_default();
    let constant = |&at: &usize| {
        let column = &table.columns[at];
        let value = partition_value(&add["partitionValues"], column);
        Ok((column.id, value.with_context(|| format!("the partition value of column \"{}\"", column.name))?))
    };
    let file = DataFile {
        rows: stats["numRecords"].as_u64(),
        constants: table.partition_columns.iter().map(constant).collect::<Result<_>>()?,
        deleted: deleted_rows(store, folder, &add["deletionVector"])?,
        ..DataFile::default()
    };
    let bounds = Vec::from_iter(table.columns.iter().filter_map(|column| bounds(&stats, column)));
    found.add(
        store.below(&resolved(folder, text_in(add, "path")?)?)?,
        number_in(add, "size")?.try_into()?,
        file,
        &bounds,
    )
}

fn partition_value(values: &Json, column: &LakeField) -> Result<Value> {
    let (FieldKind::Plain(ty), name) = (&column.kind, &column.stored_names[0]) else { bail!("it is of no plain type") };
    let in_any_case =
        || values.as_object()?.iter().find(|it| it.0.to_lowercase() == name.to_lowercase()).map(|it| it.1);
    let value = values.get(name).or_else(in_any_case).filter(|it| !it.is_null());
    match value.map(|it| it.as_str().context("it is no string")).transpose()? {
        None | Some("") => Ok(Value::Null),
        // Writers escape bytes in different ways, and nothing says which.
        Some(_) if *ty == Type::Bytea => unsupported("a Delta Lake table that is partitioned by a binary column"),
        Some(text) => parse_value(text, *ty),
    }
}

fn bounds(stats: &Json, column: &LakeField) -> Option<FieldBounds> {
    let (&FieldKind::Plain(ty), name) = (&column.kind, &column.stored_names[0]) else { return None };
    let range = bound(&stats["minValues"][name], ty, -1).zip(bound(&stats["maxValues"][name], ty, 1));
    let (nulls, range) = (stats["nullCount"][name].as_u64(), range.filter(|(lowest, highest)| lowest <= highest));
    (nulls.is_some() || range.is_some()).then_some(FieldBounds { field: column.id, nulls, range })
}

/// A log's bounds are cut short, so they are widened by as much in the direction of `side`, which is 1 or -1.
fn bound(json: &Json, ty: Type, side: i8) -> Option<Value> {
    const MICROS_PER_MILLI: i64 = 1000;
    Some(match ty {
        Type::Boolean => Value::Boolean(json.as_bool()?),
        Type::SmallInt | Type::Integer | Type::BigInt => Value::Int(json.as_i64()?),
        Type::Numeric(Numeric { precision: ..=EXACT_DIGITS, scale }) => {
            let digits = (json.as_f64()? * 10_f64.powi(scale.into())).round() as i128;
            Value::Numeric(digits.checked_add(side.into())?)
        }
        Type::Date => parse_value(json.as_str()?, ty).ok()?,
        Type::Timestamp | Type::TimestampTz => {
            let Value::Int(micros) = parse_value(json.as_str()?, ty).ok()? else { return None };
            Value::Int(micros.checked_add(i64::from(side) * MICROS_PER_MILLI)?)
        }
        Type::Text if side < 0 => Value::Text(json.as_str()?.into()),
        Type::Text => Value::Text(above_all_with_prefix(json.as_str()?)?),
        _ => return None,
    })
}

/// Spark ends a text that it has cut with a letter that it takes for the highest, and that may not be.
fn above_all_with_prefix(prefix: &str) -> Option<String> {
    let mut text = prefix.trim_end_matches(['\x7f', '\u{fffd}', char::MAX]).to_owned();
    let next = (text.pop()?..=char::MAX).nth(1)?;
    Some(text + next.encode_utf8(&mut [0; 4]))
}

fn deleted_rows(store: &dyn Store, folder: &str, descriptor: &Json) -> Result<DeletedRows> {
    if !is_vector(descriptor) {
        return Ok(DeletedRows::None);
    }
    let count = |name| anyhow::Ok(u64::try_from(number_in(descriptor, name)?)?);
    let (text, bytes, rows) = (text_in(descriptor, "pathOrInlineDv")?, count("sizeInBytes")?, count("cardinality")?);
    let damaged = "a deletion vector's descriptor is damaged";
    let path = match text_in(descriptor, "storageType")? {
        "i" => {
            let vector = base85(text).and_then(|all| Some(all.get(..bytes as usize)?.to_vec())).context(damaged)?;
            return Ok(DeletedRows::InlineVector { vector, rows });
        }
        "p" => resolved(folder, text)?,
        "u" => format!("{folder}/{}", vector_name(text).context(damaged)?),
        other => return unsupported(format!("a deletion vector of storage type \"{other}\"")),
    };
    // A file's first byte is its version.
    let offset = u64::try_from(optional_number(&descriptor["offset"], "offset")?.unwrap_or(0))?.max(1);
    Ok(DeletedRows::Vector { path: store.below(&path)?, offset, bytes: bytes + vector::FRAME_BYTES, rows })
}

fn vector_name(text: &str) -> Option<String> {
    let (prefix, uuid) = text.split_at_checked(text.len().checked_sub(ENCODED_UUID_BYTES)?)?;
    let (uuid, slash) = (u128::from_be_bytes(base85(uuid)?.try_into().ok()?), if prefix.is_empty() { "" } else { "/" });
    Some(format!("{prefix}{slash}deletion_vector_{}.bin", uuid_text(uuid)))
}

/// In the alphabet of Z85.
fn base85(text: &str) -> Option<Vec<u8>> {
    const DIGITS: &[u8] = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#";
    let add =
        |word: u32, letter: &u8| word.checked_mul(85)?.checked_add(DIGITS.iter().position(|it| it == letter)? as u32);
    let (groups, []) = text.as_bytes().as_chunks::<5>() else { return None };
    let words = groups.iter().map(|group| group.iter().try_fold(0, add).map(u32::to_be_bytes));
    words.collect::<Option<Vec<_>>>().map(|words| words.concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vector_is_named_as_the_protocol_says() {
        let name = vector_name("ab^-aqEH.-t@S}K{vb[*k^").unwrap();
        assert_eq!(name, "ab/deletion_vector_d2c639aa-8816-431a-aaf6-d3fe2512ff61.bin");
    }

    #[test]
    fn an_upper_bound_covers_what_was_cut_off() {
        for (bound, value) in [("ab", "abz"), ("ab\u{fffd}", "ab🦀"), ("a\u{d7ff}", "a\u{d7ff}z")] {
            assert!(above_all_with_prefix(bound).unwrap().as_str() > value);
        }
        assert_eq!(above_all_with_prefix(""), None);
    }
}
