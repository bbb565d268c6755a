//! A batch as it lies in a spill file: its buffers, one after another, with no schema.
//!
//! Only the process that wrote a record reads it. Spilling by partitions makes records of a few hundred rows, so a
//! record must cost little beyond its values, and reading one copies nothing.

use arrow::{
    array::{Array, ArrayData, OffsetSizeTrait, RecordBatch, RecordBatchOptions, make_array},
    buffer::{BooleanBuffer, Buffer, NullBuffer},
    datatypes::{DataType, SchemaRef},
};
use model::{Error, Result};

/// What a decimal needs. Every part of a record starts at a multiple of it.
const ALIGNMENT_BYTES: usize = 16;

/// Appends `batch` to `out`, whose length must be, and stays, a multiple of 16.
pub fn write(batch: &RecordBatch, out: &mut Vec<u8>) -> Result<()> {
    let (batch, rows) = (model::form::flatten_batch(batch.clone()), batch.num_rows());
    out.extend((rows as u32).to_ne_bytes());
    out.extend(batch.columns().iter().map(|array| u8::from(array.null_count() > 0)));
    pad(out);
    for array in batch.columns() {
        let data = array.to_data();
        if let Some(nulls) = data.nulls().filter(|nulls| nulls.null_count() > 0) {
            put(out, &nulls.inner().sliced()[..rows.div_ceil(8)]);
        }
        let values = &data.buffers()[0];
        match data.data_type() {
            DataType::Boolean => put(out, &values.bit_slice(data.offset(), rows)[..rows.div_ceil(8)]),
            DataType::Utf8 | DataType::Binary => put_varying::<i32>(&data, out),
            DataType::LargeBinary => put_varying::<i64>(&data, out),
            other => {
                let width = width_bytes(other)?;
                put(out, &values[data.offset() * width..][..rows * width]);
            }
        }
    }
    Ok(())
}

/// No record of `batch` is larger.
pub fn most_bytes(batch: &RecordBatch) -> usize {
    crate::batch_bytes(batch) + (batch.num_columns() + 1) * 4 * ALIGNMENT_BYTES
}

/// The arrays share `record`, which must be aligned as `SpillFile::read` aligns it.
pub fn read(record: &Buffer, schema: &SchemaRef) -> Result<RecordBatch> {
    let mut at = 0;
    let mut next = |bytes: usize| {
        if at + bytes > record.len() {
            return Err(Error::internal("a record in a spill file is cut short"));
        }
        let part = record.slice_with_length(at, bytes);
        at += bytes.next_multiple_of(ALIGNMENT_BYTES);
        Ok(part)
    };
    let header = next(4 + schema.fields().len())?;
    let rows = u32::from_ne_bytes([header[0], header[1], header[2], header[3]]) as usize;
    let mut arrays = Vec::with_capacity(schema.fields().len());
    for (field, &has_nulls) in schema.fields().iter().zip(&header[4..]) {
        let nulls = (has_nulls != 0).then(|| next(rows.div_ceil(8))).transpose()?;
        let buffers = match field.data_type() {
            DataType::Boolean => vec![next(rows.div_ceil(8))?],
            DataType::Utf8 | DataType::Binary => {
                let offsets = next(4 * (rows + 1))?;
                let values = next(offsets.typed_data::<i32>()[rows] as usize)?;
                vec![offsets, values]
            }
            DataType::LargeBinary => {
                let offsets = next(8 * (rows + 1))?;
                let values = next(offsets.typed_data::<i64>()[rows] as usize)?;
                vec![offsets, values]
            }
            other => vec![next(rows * width_bytes(other)?)?],
        };
        let nulls = nulls.map(|bits| NullBuffer::new(BooleanBuffer::new(bits, 0, rows)));
        let data = ArrayData::builder(field.data_type().clone()).len(rows).nulls(nulls).buffers(buffers);
        arrays.push(make_array(data.build()?));
    }
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?)
}

fn width_bytes(ty: &DataType) -> Result<usize> {
    match ty {
        DataType::FixedSizeBinary(width) => Ok(*width as usize),
        _ => ty.primitive_width().ok_or_else(|| Error::internal(format!("{ty} is not the Arrow form of any SQL type"))),
    }
}

fn put_varying<O: OffsetSizeTrait>(data: &ArrayData, out: &mut Vec<u8>) {
    let offsets = &data.buffer::<O>(0)[..=data.len()];
    put(out, &Buffer::from_vec(offsets.iter().map(|&offset| offset - offsets[0]).collect()));
    put(out, &data.buffers()[1][offsets[0].as_usize()..offsets[data.len()].as_usize()]);
}

fn put(out: &mut Vec<u8>, part: &[u8]) {
    out.extend_from_slice(part);
    pad(out);
}

fn pad(out: &mut Vec<u8>) {
    out.resize(out.len().next_multiple_of(ALIGNMENT_BYTES), 0);
}

#[cfg(test)]
mod tests {
    use arrow::buffer::MutableBuffer;
    use model::{
        Type, Value,
        form::{Form, map_columns},
        schema_of,
    };

    use super::*;

    #[test]
    fn every_slice_of_every_layout_comes_back_as_it_was() {
        let column = |ty, value: fn(u8) -> Value| {
            let values: Vec<_> = (0..20).map(|n| if n % 7 == 3 { Value::Null } else { value(n) }).collect();
            (ty, Value::to_array(ty, &values))
        };
        let (types, arrays): (Vec<_>, Vec<_>) = [
            column(Type::Boolean, |n| Value::Boolean(n % 3 == 0)),
            column(Type::SmallInt, |n| Value::Int(n.into())),
            column(Type::LongNumeric, |n| Value::LongNumeric([vec![0x80, 0, 0], vec![2; n.into()]].concat())),
            column(Type::Text, |n| Value::Text("é".repeat(n.into()))),
            column(Type::numeric(38, 2), |n| Value::Numeric(n.into())),
            column(Type::Uuid, |n| Value::Bytes(vec![n; 16])),
        ]
        .into_iter()
        .unzip();
        let batch = RecordBatch::try_new(schema_of(types), arrays).unwrap();
        for batch in [batch.project(&[]).unwrap(), batch] {
            for (start, end) in (0..20).flat_map(|start| (start..=20).map(move |end| (start, end))) {
                let (slice, mut out) = (batch.slice(start, end - start), Vec::new());
                write(&map_columns(&slice, |array| Form::ALL[end % 3].example(array)), &mut out).unwrap();
                let mut aligned = MutableBuffer::new(out.len());
                aligned.extend_from_slice(&out);
                assert_eq!(read(&aligned.into(), batch.schema_ref()).unwrap(), slice);
            }
        }
    }
}
