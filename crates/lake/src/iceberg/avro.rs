//! The records of manifests and of their lists.

use anyhow::{Context, Result, anyhow};
use apache_avro::{Codec, Reader, Schema, Writer, types::Value as Datum};

/// The library allocates what a file tells it to, up to this part of the memory for a table's listing.
const BLOCK_DIVISOR: usize = 4;

/// The first call holds for the process, all of whose listings have one limit.
pub fn limit_blocks(listing_bytes: usize) {
    apache_avro::util::max_allocation_bytes(listing_bytes / BLOCK_DIVISOR);
}

pub fn each_record(file: &[u8], mut each: impl FnMut(Part) -> Result<()>) -> Result<()> {
    // Without its causes, which would make a damaged file look like a store's failure.
    let damaged = |error| anyhow!("{error}");
    for record in Reader::new(file).map_err(damaged)? {
        memory::check()?;
        each(Part(&record.map_err(damaged)?))?;
    }
    Ok(())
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
        ([("avro.schema", schema.to_string()), ("avro.codec", "deflate".into())], rand::random::<[u8; 16]>());
    let mut header = b"Obj\x01".to_vec();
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
