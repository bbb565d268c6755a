//! Sorted rows on their way to the coordinator. An exchange keeps no order, so they travel as numbered frames, and the
//! coordinator sorts only those.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, Int64Array, RecordBatch},
    buffer::OffsetBuffer,
};
use exchange::Payload;
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use model::{Batches, ClusterVersion, Column, NodeId, Result, Type, schema_of};

/// A frame's position has its node above so many bits, and its number on that node within them.
const NUMBER_BITS: u32 = 31;

/// The rows of `Operator::Pack`.
pub fn pack(rows: Batches, me: NodeId, version: ClusterVersion) -> Batches {
    let schema = schema_of([Type::BigInt, Type::Bytea]);
    let mut encoder = exchange::Encoder::new(version, true);
    let packed = move |(number, batch): (usize, Result<RecordBatch>)| {
        let batch = batch?;
        memory::check_room_for(&batch)?;
        let frame = encoder.encode(&batch)?;
        let frame = BinaryArray::try_new(OffsetBuffer::from_lengths([frame.len()]), frame.into(), None)?;
        let position = Int64Array::from(vec![i64::from(me.0) << NUMBER_BITS | number as i64]);
        Ok(RecordBatch::try_new(schema.clone(), vec![Arc::new(position) as ArrayRef, Arc::new(frame)])?)
    };
    rows.enumerate().map(packed).boxed()
}

/// The frames in the only column of `packed`, in order.
pub fn frames(packed: Batches) -> BoxStream<'static, Result<Payload>> {
    let of_batch = |batch: RecordBatch| {
        let frames = batch.column(0).as_binary::<i32>().clone();
        stream::iter((0..frames.len()).map(move |row| Ok(Payload::Frame(frames.value(row).to_vec().into()))))
    };
    packed.map_ok(of_batch).try_flatten().boxed()
}

/// The rows of `Operator::Unpack`.
pub fn unpack(packed: Batches, columns: &[Column]) -> Batches {
    let schema = schema_of(columns.iter().map(|column| column.ty));
    let decode = move |payload| match payload? {
        Payload::Frame(frame) => exchange::decode(&frame, &schema),
        Payload::Rows(batch) => Ok(batch),
    };
    frames(packed).map(decode).boxed()
}
