//! Version 1 of pgoutput's messages. In it the source sends a transaction only once that has committed, and in one piece.

use bytes::{BufMut, Bytes};
use catalog::subscription::{Lsn, SourceColumn};
use model::{FullName, Result};

use super::connection::{Reader, malformed};

pub enum Message {
    /// With the start of its commit record, the time of that, and its xid.
    Begin(Lsn, i64, u32),
    /// With the end of that record, and the time.
    Commit(Lsn, i64),
    Relation(Relation),
    Row(u32, RowChange),
    Truncate(Vec<u32>),
    /// The origin of a transaction, or the name of a type.
    Other,
}

/// It comes before a table's first change, and again whenever its definition may have changed.
#[derive(Clone, Debug, PartialEq)]
pub struct Relation {
    pub oid: u32,
    pub name: FullName,
    pub columns: Vec<SourceColumn>,
    /// The places of the columns of its replica identity. A partition may have another: see `identity`.
    pub identity: Vec<usize>,
    /// Then those are all columns, and several rows may agree in them.
    pub has_full_identity: bool,
}

#[derive(Clone, Debug)]
pub enum RowChange {
    Insert(Tuple),
    /// `old` is left out if the identity is a key, and the new row has the same.
    Update {
        old: Option<Tuple>,
        new: Tuple,
    },
    Delete(Tuple),
}

/// Fields as they are sent, one after the other.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tuple(Bytes);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Field<'a> {
    Null,
    /// A large value that the update has not changed.
    Kept,
    Text(&'a [u8]),
}

impl Message {
    pub fn read(bytes: &Bytes) -> Result<Self> {
        let reader = &mut Reader(bytes);
        Ok(match reader.u8()? {
            b'B' => Self::Begin(Lsn(reader.u64()?), reader.time()?, reader.u32()?),
            b'C' => {
                let (_flags, _start) = (reader.u8()?, reader.u64()?);
                Self::Commit(Lsn(reader.u64()?), reader.time()?)
            }
            b'R' => Self::Relation(Relation::read(reader)?),
            kind @ (b'I' | b'U' | b'D') => {
                let (oid, is_new, first) = (reader.u32()?, reader.u8()? == b'N', Tuple::read(bytes, reader)?);
                let change = match (kind, is_new) {
                    (b'I', true) => RowChange::Insert(first),
                    (b'D', false) => RowChange::Delete(first),
                    (b'U', true) => RowChange::Update { old: None, new: first },
                    (b'U', false) if reader.u8()? == b'N' => {
                        RowChange::Update { old: Some(first), new: Tuple::read(bytes, reader)? }
                    }
                    _ => return Err(malformed()),
                };
                Self::Row(oid, change)
            }
            b'T' => {
                let (count, _options) = (reader.u32()?, reader.u8()?);
                Self::Truncate((0..count).map(|_| reader.u32()).collect::<Result<_>>()?)
            }
            b'O' | b'Y' => Self::Other,
            _ => return Err(malformed()),
        })
    }
}

impl Relation {
    fn read(reader: &mut Reader) -> Result<Self> {
        let (oid, name) = (reader.u32()?, FullName { schema: reader.text()?, name: reader.text()? });
        let (has_full_identity, mut columns, mut identity) = (reader.u8()? == b'f', Vec::new(), Vec::new());
        for place in 0..reader.u16()?.into() {
            identity.extend((reader.u8()? & 1 == 1).then_some::<usize>(place));
            let (name, type_oid, type_modifier) = (reader.text()?, reader.u32()?, reader.u32()? as i32);
            columns.push(SourceColumn { name, type_oid, type_modifier });
        }
        Ok(Self { oid, name, columns, identity, has_full_identity })
    }
}

impl Tuple {
    fn read(message: &Bytes, reader: &mut Reader) -> Result<Self> {
        let (count, start) = (reader.u16()?, reader.0);
        (0..count).try_for_each(|_| Field::read(reader).map(drop))?;
        Ok(Self(message.slice_ref(&start[..start.len() - reader.0.len()])))
    }

    pub fn of<'a>(fields: impl IntoIterator<Item = Field<'a>>) -> Self {
        let mut bytes = Vec::new();
        for field in fields {
            match field {
                Field::Null => bytes.put_u8(b'n'),
                Field::Kept => bytes.put_u8(b'u'),
                Field::Text(text) => {
                    bytes.reserve(1 + size_of::<u32>() + text.len());
                    bytes.put_u8(b't');
                    bytes.put_u32(text.len() as u32);
                    bytes.put_slice(text);
                }
            }
        }
        Self(bytes.into_boxed_slice().into())
    }

    pub fn fields(&self) -> impl Iterator<Item = Field<'_>> {
        let mut reader = Reader(&self.0);
        std::iter::from_fn(move || if reader.0.is_empty() { None } else { Field::read(&mut reader).ok() })
    }

    /// Those at these places, which are in order.
    pub fn fields_at(&self, places: &[usize]) -> impl Iterator<Item = Field<'_>> {
        let (mut fields, mut next) = (self.fields(), 0);
        places.iter().map_while(move |&place| fields.nth(place - std::mem::replace(&mut next, place + 1)))
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl<'a> Field<'a> {
    fn read(reader: &mut Reader<'a>) -> Result<Self> {
        match reader.u8()? {
            b'n' => Ok(Self::Null),
            b'u' => Ok(Self::Kept),
            b't' => reader.u32().and_then(|length| reader.bytes(length as usize)).map(Self::Text),
            _ => Err(malformed()),
        }
    }
}
