//! The records of manifests and of their lists.

use std::io;

use anyhow::{Context, Result, anyhow, ensure};
use apache_avro::{
    Codec, Schema, Writer,
    reader::datum::GenericDatumReader,
    schema::{Name, RecordField},
    types::Value as Datum,
    util::{DEFAULT_MAX_ALLOCATION_BYTES, max_allocation_bytes},
};

/// The library allocates what a file tells it to, up to this part of the memory for a table's listing.
const BLOCK_DIVISOR: usize = 8;

/// The most that Deflate makes of a byte, in a buffer that doubles.
const MOST_EXPANSION: usize = 2048;

const MAGIC: &[u8] = b"Obj\x01";
const MARKER_BYTES: usize = 16;
const DAMAGED: &str = "it is damaged";

/// Only the first call counts, and holds for the process. A node makes it when it starts.
pub fn limit_blocks(listing_bytes: usize) {
    max_allocation_bytes(listing_bytes / BLOCK_DIVISOR);
}

/// We cut the file into its blocks, so that the library decodes from a source that keeps watch on the node's memory.
pub fn each_record(file: &[u8], mut each: impl FnMut(Part) -> Result<()>) -> Result<()> {
    let mut rest = file.strip_prefix(MAGIC).context("it is no Avro file")?;
    let (mut schema, mut codec) = (None, Codec::Null);
    while let count @ (..=-1 | 1..) = number(&mut rest)? {
        // A negative count is followed by a size.
        (count < 0).then(|| number(&mut rest)).transpose()?;
        for _ in 0..count.unsigned_abs() {
            match (sized(&mut rest)?, sized(&mut rest)?) {
                (b"avro.schema", text) => schema = Some(crate::parse_json(text)?),
                (b"avro.codec", name) => {
                    let name = String::from_utf8_lossy(name);
                    codec =
                        name.parse().or_else(|_| crate::unsupported(format!("a manifest compressed with {name}")))?;
                }
                _ => {}
            }
        }
    }
    let mut schema = schema.context(DAMAGED)?;
    name_by_id(&mut schema);
    let schema = Schema::parse(schema).map_err(damaged)?;
    ensure!(takes_bytes(&schema, &mut Vec::new()), "its schema is not that of a manifest");
    let marker = rest.split_off(..MARKER_BYTES).context(DAMAGED)?;
    let reader = GenericDatumReader::builder(&schema).build().map_err(damaged)?;
    while !rest.is_empty() {
        let (count, packed) = (number(&mut rest)?, sized(&mut rest)?);
        ensure!(rest.split_off(..MARKER_BYTES) == Some(marker), DAMAGED);
        memory::check_room(
            packed.len().saturating_mul(MOST_EXPANSION).min(2 * max_allocation_bytes(DEFAULT_MAX_ALLOCATION_BYTES)),
        )?;
        let mut block = packed.to_vec();
        codec.decompress(&mut block).map_err(damaged)?;
        let mut source = Watched { rest: &block, failure: None };
        for _ in 0..count {
            let record = reader.read_value(&mut source);
            source.failure.take().map_or(Ok(()), Err)?;
            each(Part(&record.map_err(damaged)?))?;
        }
        ensure!(source.rest.is_empty(), DAMAGED);
    }
    Ok(())
}

/// The format fixes the ids of fields, and not their names. So each gets the name by which we ask for it.
fn name_by_id(schema: &mut serde_json::Value) {
    #[rustfmt::skip]
    const NAMES: [(i64, &str); 30] = [
        (0, "status"), (2, "data_file"), (3, "sequence_number"), (100, "file_path"), (101, "file_format"), (102, "partition"),
        (103, "record_count"), (104, "file_size_in_bytes"), (110, "null_value_counts"), (125, "lower_bounds"),
        (128, "upper_bounds"), (131, "key_metadata"), (134, "content"), (135, "equality_ids"), (143, "referenced_data_file"),
        (144, "content_offset"), (145, "content_size_in_bytes"), (500, "manifest_path"), (501, "manifest_length"),
        (502, "partition_spec_id"), (504, "added_files_count"), (505, "existing_files_count"), (506, "deleted_files_count"),
        (507, "partitions"), (512, "added_rows_count"), (513, "existing_rows_count"), (514, "deleted_rows_count"),
        (515, "sequence_number"), (517, "content"), (519, "key_metadata"),
    ];
    for field in schema.get_mut("fields").and_then(|it| it.as_array_mut()).into_iter().flatten() {
        let Some(&(_, name)) = NAMES.iter().find(|it| field["field-id"] == it.0) else { continue };
        field["name"] = name.into();
        if name == "data_file" {
            name_by_id(&mut field["type"]);
        }
    }
}

/// Without its causes, which would make a damaged file look like a store's failure.
fn damaged(error: apache_avro::Error) -> anyhow::Error {
    anyhow!("{error}")
}

fn number(bytes: &mut &[u8]) -> Result<i64> {
    let last = bytes.iter().take(10).position(|&byte| byte < 0x80);
    let own = last.and_then(|last| bytes.split_off(..=last)).context(DAMAGED)?;
    let zigzag = own.iter().rev().fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f));
    Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

fn sized<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = number(bytes)?;
    bytes.split_off(..length as usize).context(DAMAGED)
}

/// Whether each of its values reads a byte for the little that it allocates. `records` gets the names that it defines.
fn takes_bytes<'a>(schema: &'a Schema, records: &mut Vec<&'a Name>) -> bool {
    match schema {
        Schema::Null => false,
        Schema::Fixed(fixed) => fixed.size > 0,
        Schema::Array(array) => takes_bytes(&array.items, records),
        Schema::Map(map) => takes_bytes(&map.types, records),
        Schema::Union(union) => {
            union.variants().iter().all(|it| matches!(it, Schema::Null) || takes_bytes(it, records))
        }
        Schema::Ref { name } => !records.contains(&name),
        Schema::Record(record) => {
            records.push(&record.name);
            let is_sound = |field: &'a RecordField| match &field.schema {
                // That of a table without partitions.
                Schema::Record(tuple) if tuple.fields.is_empty() && field.name == "partition" => {
                    records.push(&tuple.name);
                    record.fields.len() > 1
                }
                other => takes_bytes(other, records),
            };
            !record.fields.is_empty() && record.fields.iter().all(is_sound)
        }
        _ => true,
    }
}

struct Watched<'a> {
    rest: &'a [u8],
    failure: Option<model::Error>,
}

impl io::Read for Watched<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.failure = self.failure.take().or_else(|| memory::check().err());
        if self.failure.is_some() { Err(io::Error::other("the statement has stopped")) } else { self.rest.read(buffer) }
    }
}

/// A file of the records that `fill` adds. Its header is our own, since the library's would leave out parts of the schema
/// that only Iceberg knows.
pub fn write(
    schema: &serde_json::Value,
    about: &[(&str, String)],
    fill: impl FnOnce(&mut dyn FnMut(Datum) -> Result<()>) -> Result<()>,
) -> Result<Vec<u8>> {
    fn put_count(bytes: &mut Vec<u8>, count: usize) {
        let mut zigzag = count << 1;
        while zigzag >= 0x80 {
            bytes.push(zigzag as u8 | 0x80);
            zigzag >>= 7;
        }
        bytes.push(zigzag as u8);
    }
    let (own, marker) =
        ([("avro.schema", schema.to_string()), ("avro.codec", "deflate".into())], rand::random::<[u8; MARKER_BYTES]>());
    let mut header = MAGIC.to_vec();
    put_count(&mut header, own.len() + about.len());
    for text in own.iter().chain(about).flat_map(|(key, value)| [*key, value]) {
        put_count(&mut header, text.len());
        header.extend(text.bytes());
    }
    put_count(&mut header, 0);
    header.extend(marker);
    let schema = Schema::parse_str(&own[0].1)?;
    let mut writer = Writer::append_to_with_codec(&schema, header, Codec::Deflate(Default::default()), marker)?;
    fill(&mut |record| Ok(writer.append_value(record).map(drop)?))?;
    Ok(writer.into_inner()?)
}

/// A record or any value within it. A field that is missing is NULL.
#[derive(Clone, Copy)]
pub struct Part<'a>(&'a Datum);

impl<'a> Part<'a> {
    fn of(datum: &'a Datum) -> Self {
        if let Datum::Union(_, chosen) = datum { Self(chosen) } else { Self(datum) }
    }

    pub fn datum(self) -> &'a Datum {
        self.0
    }

    pub fn get(self, name: &str) -> Self {
        let Datum::Record(fields) = self.0 else { return Self(&Datum::Null) };
        fields.iter().find(|it| it.0 == name).map_or(Self(&Datum::Null), |it| Self::of(&it.1))
    }

    pub fn is_null(self) -> bool {
        matches!(self.0, Datum::Null)
    }

    pub fn as_number(self) -> Option<i64> {
        match *self.0 {
            Datum::Int(number) => Some(number.into()),
            Datum::Long(number) => Some(number),
            _ => None,
        }
    }

    pub fn as_text(self) -> Option<&'a str> {
        if let Datum::String(text) = self.0 { Some(text) } else { None }
    }

    pub fn as_bytes(self) -> Option<&'a [u8]> {
        if let Datum::Bytes(bytes) = self.0 { Some(bytes) } else { None }
    }

    pub fn number(self, name: &str) -> Result<i64> {
        self.get(name).as_number().with_context(|| format!("a record has no {name}"))
    }

    pub fn count(self, name: &str) -> Result<u64> {
        u64::try_from(self.number(name)?).with_context(|| format!("a record's {name} is negative"))
    }

    pub fn text(self, name: &str) -> Result<&'a str> {
        self.get(name).as_text().with_context(|| format!("a record has no {name}"))
    }

    /// Those of an array, or the fields of a record.
    pub fn items(self) -> impl Iterator<Item = Self> {
        let (items, fields): (&[_], &[_]) = match self.0 {
            Datum::Array(items) => (items, &[]),
            Datum::Record(fields) => (&[], fields),
            _ => (&[], &[]),
        };
        items.iter().chain(fields.iter().map(|it| &it.1)).map(Self::of)
    }

    /// Those of a map from field ids, which is stored as an array.
    pub fn by_id(self) -> impl Iterator<Item = (i64, Self)> {
        self.items().filter_map(|entry| Some((entry.get("key").as_number()?, entry.get("value"))))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn count_in(file: &[u8]) -> Result<i64> {
        let mut sum = 0;
        each_record(file, |record| record.number("n").map(|n| sum += n)).map(|()| sum)
    }

    #[test]
    fn a_file_is_read_whole_or_fails_unless_it_is_cut_between_blocks() {
        let empty = json!({ "name": "partition", "type": { "type": "record", "name": "e", "fields": [] } });
        let schema = json!({ "type": "record", "name": "r", "fields": [{ "name": "n", "type": "long" }, empty] });
        let record =
            |n| Datum::Record(vec![("n".into(), Datum::Long(n)), ("partition".into(), Datum::Record(Vec::new()))]);
        let file = write(&schema, &[], |add| (0..20_000).try_for_each(|n| add(record(n)))).unwrap();
        assert_eq!(count_in(&file).unwrap(), (0..20_000).sum::<i64>());
        for cut in (0..file.len()).step_by(997) {
            assert!(count_in(&file[..cut]).is_err() || file[..cut].ends_with(&file[file.len() - MARKER_BYTES..]));
        }
    }

    #[test]
    fn values_that_take_no_bytes_are_refused() {
        for items in [json!("null"), json!("r"), json!({ "type": "record", "name": "e", "fields": [] })] {
            let list = json!({ "name": "n", "type": { "type": "array", "items": items } });
            let file = write(&json!({ "type": "record", "name": "r", "fields": [list] }), &[], |_| Ok(())).unwrap();
            assert!(count_in(&file).is_err());
        }
    }
}
