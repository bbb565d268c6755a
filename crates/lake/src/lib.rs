//! The logs of Iceberg and Delta Lake tables: which files and rows a snapshot has, and what an append adds.
//!
//! It reaches files only through a `Store`, and never knows where they lie, who may read them, or how Parquet is decoded.

pub mod delta;
pub mod iceberg;
mod listing;
pub mod vector;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
pub use listing::Snapshot;
use model::{Error, SqlState, Type, Value};

/// One location. Paths are whole, as a log has them, and any that leads outside is refused. All of this blocks.
pub trait Store {
    /// The part of the path that is below the location.
    fn below(&self, path: &str) -> Result<String>;

    /// The names directly in the folder that sort after `after`, in any order.
    fn names(&self, folder: &str, after: &str) -> Result<Vec<String>>;

    /// None if there is no such file.
    fn read(&self, path: &str) -> Result<Option<Bytes>>;

    /// Gives `each` the files in order, with their indexes. All must exist.
    fn read_each(&self, paths: &[String], each: &mut dyn FnMut(usize, Bytes) -> Result<()>) -> Result<()>;

    /// Gives `each` the values of a Parquet file's column that are not NULL, as JSON. A struct has only the `members`.
    fn parquet_values(
        &self,
        path: &str,
        column: &str,
        members: &[&str],
        each: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()>;
}

/// Which state of a table is read.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Moment {
    #[default]
    Current,
    /// Delta's version, or the id of an Iceberg snapshot.
    Number(i64),
    /// A branch or a tag.
    Named(String),
    /// In microseconds since 1970.
    Time(i64),
}

/// The most that parsed JSON takes for an object, which has a node of a B-tree, and for each member or item.
const OBJECT_BYTES: usize = 640;
const MEMBER_BYTES: usize = 160;

/// The most that each takes where its own text stays unparsed.
const RAW_MEMBER_BYTES: usize = 96;

fn count(text: &[u8], signs: &[u8]) -> usize {
    text.iter().filter(|byte| signs.contains(byte)).count()
}

/// Fails unless the node has room to cut this JSON into its members, and those into theirs.
pub fn check_room_to_split(text: &[u8]) -> Result<()> {
    Ok(memory::check_room(2 * text.len() + RAW_MEMBER_BYTES * count(text, b","))?)
}

/// Short values take up to a hundred times their text, so the room goes by their number.
pub fn parse_json(text: &[u8]) -> Result<serde_json::Value> {
    memory::check_room(2 * text.len() + OBJECT_BYTES * count(text, b"{") + MEMBER_BYTES * count(text, b",["))?;
    Ok(serde_json::from_slice(text)?)
}

fn text_in<'a>(object: &'a serde_json::Value, key: &str) -> Result<&'a str> {
    object[key].as_str().with_context(|| format!("\"{key}\" is missing, or is no string"))
}

fn number_in(object: &serde_json::Value, key: &str) -> Result<i64> {
    object[key].as_i64().with_context(|| format!("\"{key}\" is missing, or is no integer"))
}

/// None only if there is none. Anything else that is no integer is an error.
fn optional_number(json: &serde_json::Value, what: &str) -> Result<Option<i64>> {
    let number = || json.as_i64().with_context(|| format!("the {what} {json} is no signed integer of 64 bits"));
    (!json.is_null()).then(number).transpose()
}

/// Those of an array. Anything else has none.
fn items(list: &serde_json::Value) -> &[serde_json::Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

/// A time that names no zone is in UTC.
fn parse_value(text: &str, ty: Type) -> Result<Value> {
    Ok(expression::parse_text(text.as_bytes(), ty, &Default::default())?)
}

/// Both formats write `decimal(9, 2)`.
fn decimal_type(name: &str) -> Option<Type> {
    let (precision, scale) = name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
    let (precision, scale) = (precision.trim().parse().ok()?, scale.trim().parse().ok()?);
    ((1..=38).contains(&precision) && scale <= precision).then(|| Type::numeric(precision, scale))
}

fn unsupported<T>(what: impl std::fmt::Display) -> Result<T> {
    bail!(Error::unsupported(what))
}

fn missing<T>(message: impl Into<String>) -> Result<T> {
    bail!(Error::new(SqlState::UNDEFINED_FILE, message))
}

/// The canonical text of a UUID.
fn uuid_text(number: u128) -> String {
    let hex = format!("{number:032x}");
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}
