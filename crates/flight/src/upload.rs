//! The Arrow data of a DoPut, as batches of our own types and sizes. None of it is believed before it is checked.

use std::{
    collections::HashMap,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
};

use arrow::{
    array::{ArrayRef, RecordBatch},
    buffer::{Buffer, MutableBuffer},
    datatypes::{DataType, Field, Schema, SchemaRef},
    error::ArrowError,
    ipc::{self, convert::fb_to_schema, reader},
};
use bytes::Bytes;
use flatbuffers::VerifierOptions;
use formats::{columns, in_column};
use model::{BATCH_BYTES, BATCH_ROWS, Error, Result, SqlState, Type, schema_of};
use prost::encoding::{WireType, decode_key, decode_varint};
use session::{ClientMemory, Held, MessageGrant};

use crate::{
    grpc::{Incoming, violation},
    service::small_copy,
};

/// The parts of a header may point at each other, so a small one can describe a huge schema. This bounds it unfolded.
const HEADER_BYTES: usize = 1 << 20;

/// Enough for the widest table, with metadata on every column.
const HEADER_TABLES: usize = 16_000;

/// A dictionary's column is the deepest that we take. This leaves room to name a nested type when it is refused.
const HEADER_DEPTH: usize = 16;

pub struct Upload<'a> {
    incoming: &'a mut Incoming,
    memory: &'a ClientMemory,
    schema: SchemaRef,
    /// `Type::Unknown` is a column of nothing but NULLs.
    pub columns: Vec<(String, Type)>,
    dictionaries: HashMap<i64, ArrayRef>,
    dictionary_memory: HashMap<i64, Held>,
    /// The rows of the last message that have not been given out.
    rest: Option<(RecordBatch, Option<MessageGrant>)>,
    _memory: Held,
}

impl<'a> Upload<'a> {
    /// Reads up to the schema, if there is one. Gives the call's descriptor too.
    pub async fn open(incoming: &'a mut Incoming, memory: &'a ClientMemory) -> Result<(Bytes, Self)> {
        let (mut descriptor, mut schema) = (None, Schema::empty());
        while let Some((message, _room)) = incoming.next(memory).await? {
            let parts = Parts::of(&message)?;
            descriptor.get_or_insert(small_copy(&message[parts.descriptor], memory)?);
            if !parts.header.is_empty() {
                let found = header(&message[parts.header])?.header_as_schema();
                let found = found.filter(|schema| schema.endianness().equals_to_target_endianness());
                schema =
                    checked(|| Ok(found.map(fb_to_schema)))?.ok_or_else(|| violation("a schema must come first"))?;
                break;
            }
        }
        let _memory = memory.hold(2 * schema.fields().size(), "this schema")?;
        let columns = schema.fields().iter().map(|field| {
            Ok((field.name().clone(), columns::sql_type(field).map_err(|error| in_column(error, field.name()))?))
        });
        let (columns, (dictionaries, dictionary_memory)) = (columns.collect::<Result<_>>()?, Default::default());
        let schema = SchemaRef::new(Schema::new(
            schema.fields().iter().map(|field| with_unchecked_text(field)).collect::<Vec<_>>(),
        ));
        let upload = Self { incoming, memory, schema, columns, dictionaries, dictionary_memory, rest: None, _memory };
        Ok((descriptor.ok_or_else(|| violation("a descriptor is missing"))?, upload))
    }

    /// As a table that is made for it has them.
    pub fn declared_columns(&self) -> Vec<(String, Type)> {
        let fields = self.columns.iter().zip(self.schema.fields());
        fields.map(|((name, ty), field)| (name.clone(), columns::declared_type(field, *ty))).collect()
    }

    pub fn is_untyped_list(&self, position: usize) -> bool {
        use arrow::datatypes::DataType::{LargeList, List};
        matches!(self.schema.field(position).data_type(), List(item) | LargeList(item) if item.data_type().is_null())
    }

    /// Waits until `next` has something to go on with. It may be dropped and called again.
    pub async fn has_more(&mut self) -> Result<bool> {
        Ok(self.rest.is_some() || self.incoming.has_more().await?)
    }

    /// Passes over the rest, for a statement that takes no parameters.
    pub async fn no_rows(&mut self) -> Result<()> {
        self.incoming.drain().await
    }

    /// Never an empty batch. It has its own copy of its rows, so it keeps no message alive.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let (rest, room) = loop {
            if let Some(rest) = self.rest.take() {
                break rest;
            }
            let Some((message, room)) = self.incoming.next(self.memory).await? else { return Ok(None) };
            let batch = self.decode(message)?.filter(|batch| batch.num_rows() > 0 && batch.num_columns() > 0);
            self.rest = batch.map(|batch| (batch, room));
        };
        // A value of one byte may be on its way to a column of the widest type.
        let most_rows = (BATCH_BYTES / (columns::FIXED_BYTES * rest.num_columns())).clamp(1, BATCH_ROWS);
        let rows = rows_that_fit(&rest.slice(0, rest.num_rows().min(most_rows)))?;
        let arrays = rest.columns().iter().zip(&self.columns).map(|(array, (name, ty))| {
            columns::convert(&array.slice(0, rows), *ty).map_err(|error| in_column(error, name))
        });
        let schema = schema_of(self.columns.iter().map(|(_, ty)| *ty));
        let batch = RecordBatch::try_new(schema, self.memory.watch_with(|_| Ok(())).run(|| arrays.collect())?)?;
        self.rest = (rows < rest.num_rows()).then(|| (rest.slice(rows, rest.num_rows() - rows), room));
        // A message may stand for any number of NULLs.
        tokio::task::coop::consume_budget().await;
        Ok(Some(batch))
    }

    /// Gives a batch, or keeps a dictionary.
    fn decode(&mut self, mut message: MutableBuffer) -> Result<Option<RecordBatch>> {
        let parts = Parts::of(&message)?;
        if parts.header.is_empty() {
            return Ok(None);
        }
        let (head, message_bytes) = (small_copy(&message[parts.header], self.memory)?, message.len());
        let head = header(&head)?;
        // At the start of the buffer the body is aligned, and its arrays need no copies.
        message.copy_within(parts.body.clone(), 0);
        message.truncate(parts.body.len());
        let (body, version) = (Buffer::from(message), head.version());

        if let Some(batch) = head.header_as_record_batch() {
            check_layout(batch, &body)?;
            let schema = self.schema.clone();
            return checked(|| reader::read_record_batch(&body, batch, schema, &self.dictionaries, None, &version))
                .map(Some);
        }
        let dictionary = head.header_as_dictionary_batch().ok_or_else(|| violation("expected a batch"))?;
        check_layout(dictionary.data().ok_or_else(|| violation("a dictionary has no values"))?, &body)?;
        let earlier = self.dictionary_memory.remove(&dictionary.id()).filter(|_| dictionary.isDelta());
        // Adding to a dictionary copies it.
        let bytes = 2 * message_bytes + earlier.map_or(0, |kept| kept.bytes());
        self.dictionary_memory.insert(dictionary.id(), self.memory.hold(bytes, "a dictionary")?);
        checked(|| reader::read_dictionary(&body, dictionary, &self.schema, &mut self.dictionaries, &version))?;
        Ok(None)
    }
}

/// Where the fields of a `FlightData` lie in its bytes.
#[derive(Default)]
struct Parts {
    descriptor: Range<usize>,
    header: Range<usize>,
    body: Range<usize>,
}

impl Parts {
    fn of(message: &[u8]) -> Result<Self> {
        let (mut parts, mut rest) = (Self::default(), message);
        while !rest.is_empty() {
            let (tag, kind) = decode_key(&mut rest).map_err(violation)?;
            let bytes = decode_varint(&mut rest).map_err(violation)? as usize;
            let start = message.len() - rest.len();
            let after = rest.get(bytes..).filter(|_| kind == WireType::LengthDelimited);
            rest = after.ok_or_else(|| violation("invalid FlightData"))?;
            match tag {
                1 => parts.descriptor = start..start + bytes,
                2 => parts.header = start..start + bytes,
                1000 => parts.body = start..start + bytes,
                _ => {}
            }
        }
        Ok(parts)
    }
}

fn header(bytes: &[u8]) -> Result<ipc::Message<'_>> {
    let (max_apparent_size, max_tables, max_depth) = (HEADER_BYTES, HEADER_TABLES, HEADER_DEPTH);
    let options = VerifierOptions { max_apparent_size, max_tables, max_depth, ..Default::default() };
    ipc::root_as_message_with_opts(&options, bytes).map_err(invalid)
}

/// Any number of views may point at the same bytes, and Arrow would check the UTF-8 of each: a terabyte, for a message of
/// 8 MB. So they are read as bytes, and checked when they are converted, a batch of bounded size at a time.
fn with_unchecked_text(field: &Field) -> Field {
    let data_type = match field.data_type() {
        DataType::Utf8View => DataType::BinaryView,
        DataType::Dictionary(keys, values) if **values == DataType::Utf8View => {
            DataType::Dictionary(keys.clone(), Box::new(DataType::BinaryView))
        }
        other => other.clone(),
    };
    field.clone().with_data_type(data_type)
}

/// Refuses the ways in which decoding could take much more memory than the message does.
fn check_layout(batch: ipc::RecordBatch, body: &Buffer) -> Result<()> {
    if batch.compression().is_some() {
        return Err(Error::unsupported("compressed Arrow data").with_hint("Turn the IPC writer's compression off."));
    }
    let lengths = batch.buffers().into_iter().flatten().map(|buffer| buffer.length() as u64);
    if lengths.fold(0, u64::saturating_add) > body.len() as u64 {
        return Err(invalid("its buffers are larger than its body"));
    }
    Ok(())
}

/// Views and dictionaries can make any number of rows out of one long value, so rows are measured before they are made.
fn rows_that_fit(batch: &RecordBatch) -> Result<usize> {
    let mut row_bytes = vec![0; batch.num_rows()];
    batch.columns().iter().for_each(|array| columns::add_sizes(array, &mut row_bytes));
    let mut bytes = 0;
    let fitting = row_bytes.iter().take_while(|&&row| {
        bytes += row;
        bytes <= BATCH_BYTES
    });
    let rows = fitting.count().max(1);
    row_bytes[..rows].iter().try_for_each(|&bytes| expression::within_limit(bytes))?;
    Ok(rows)
}

/// Arrow checks offsets, keys and UTF-8, but panics on some headers that make no sense.
fn checked<T>(decode: impl FnOnce() -> Result<T, ArrowError>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(decode)).map_err(|_| invalid("its header does not match its body"))?.map_err(invalid)
}

fn invalid(why: impl std::fmt::Display) -> Error {
    Error::new(SqlState::INVALID_BINARY, "invalid Arrow data").with_detail(why.to_string())
}
