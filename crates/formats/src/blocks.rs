//! COPY's format `columns`, in which `shardline load` and `export` move whole columns instead of single values.
//!
//! It is framed as the binary format is. But each of its tuples is a block of rows, and each field is one column of them:
//!
//! | part | holds |
//! |---|---|
//! | 4 bytes | twice the number of rows, plus one if any is NULL |
//! | if so, a bit for each row | whether it has a value |
//! | numbers, dates and timestamps | each row's value. A numeric of up to 18 digits takes 8 bytes, and any other 16 |
//! | other types | where each row's value ends, in 4 bytes, and then the values as the binary format has them |
//!
//! Numbers are little-endian. Nothing in a block is believed: it is checked as any other input is (journal 1423).

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayData, ArrayRef, AsArray, Decimal128Array, RecordBatch, StringArray, make_array},
    buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer},
    datatypes::Decimal128Type,
};
use expression::{ColumnBuilder, ColumnWriter, TimeZone};
use model::{BATCH_BYTES, Error, Physical, Result, Type};
use sql::{CopyFormat, CopyOptions};

use crate::{
    columns::{add_sizes, with_foreign_infinities},
    fields::bad_format,
    parser::most_rows,
};

const _: () = assert!(cfg!(target_endian = "little"), "values are copied as they are in memory");

/// Refuses blocks of a type whose values may be far longer on one side than on the other, as the numeric `1e100000` is. A
/// block cannot be cut short as a chunk of rows can.
pub fn check_types(options: &CopyOptions, mut types: impl Iterator<Item = Type>) -> Result<()> {
    match types.find(|ty| options.format == CopyFormat::Columns && ty.physical() == Physical::KeyedBytes) {
        Some(ty) => Err(Error::unsupported(format!("a column of type {ty} in the format \"columns\""))),
        None => Ok(()),
    }
}

/// Cuts a flat batch into blocks. A long row is a block by itself, so that only such a row can be too long for a node.
pub fn blocks_of(batch: &RecordBatch, types: &[Type]) -> Vec<RecordBatch> {
    let (most_rows, mut row_bytes) = (most_rows(types.iter().copied()), vec![0; batch.num_rows()]);
    let varying = batch.columns().iter().zip(types).filter(|(_, ty)| ty.physical().varies_in_length());
    varying.for_each(|(array, _)| add_sizes(array, &mut row_bytes));
    let (mut blocks, mut start, mut bytes) = (Vec::new(), 0, 0);
    for (row, own) in row_bytes.into_iter().enumerate() {
        if row > start && (bytes + own > BATCH_BYTES / 2 || row - start == most_rows) {
            blocks.push(batch.slice(start, row - start));
            (start, bytes) = (row, 0);
        }
        bytes += own;
    }
    blocks.extend((start < batch.num_rows()).then(|| batch.slice(start, batch.num_rows() - start)));
    blocks
}

/// One of `blocks_of`, as a tuple.
pub fn write_block(block: &RecordBatch, types: &[Type], out: &mut Vec<u8>) {
    out.extend((types.len() as i16).to_be_bytes());
    for (array, &ty) in block.columns().iter().zip(types) {
        let start = out.len();
        out.extend([0; 4]);
        write_column(array, ty, out);
        let length = (out.len() - start - 4) as u32;
        out[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }
}

enum Layout {
    /// As in memory, with so many bytes for each row.
    Fixed(usize),
    ShortNumeric,
    Varying,
}

fn layout(ty: Type) -> Layout {
    use Type::*;
    match (ty, ty.arrow().primitive_width()) {
        (Numeric(numeric), _) if numeric.precision <= 18 => Layout::ShortNumeric,
        (SmallInt | Integer | BigInt | Real | Double | Numeric(_) | Date | Timestamp | TimestampTz, Some(bytes)) => {
            Layout::Fixed(bytes)
        }
        _ => Layout::Varying,
    }
}

fn write_column(array: &ArrayRef, ty: Type, out: &mut Vec<u8>) {
    let (rows, nulls) = (array.len(), array.nulls().filter(|nulls| nulls.null_count() > 0));
    out.extend((2 * rows as u32 + u32::from(nulls.is_some())).to_le_bytes());
    if let Some(nulls) = nulls {
        out.extend_from_slice(&nulls.inner().sliced()[..rows.div_ceil(8)]);
    }
    match layout(ty) {
        Layout::Fixed(bytes) => {
            let data = with_foreign_infinities(array).to_data();
            out.extend_from_slice(&data.buffers()[0][data.offset() * bytes..][..rows * bytes]);
        }
        Layout::ShortNumeric => {
            out.extend(
                array.as_primitive::<Decimal128Type>().values().iter().flat_map(|&it| (it as i64).to_le_bytes()),
            );
        }
        // A `char` goes without its padding.
        Layout::Varying if matches!(ty, Type::Text | Type::Varchar(_) | Type::Char(_)) => {
            let (texts, offsets) = (array.as_string::<i32>().value_data(), array.as_string::<i32>().value_offsets());
            out.extend(offsets[1..].iter().flat_map(|end| (end - offsets[0]).to_le_bytes()));
            out.extend_from_slice(&texts[offsets[0] as usize..offsets[rows] as usize]);
        }
        Layout::Varying => {
            let (writer, ends) = (ColumnWriter::new(array, ty, TimeZone::default()), out.len());
            out.resize(ends + 4 * rows, 0);
            for row in 0..rows {
                if !writer.is_null(row) {
                    writer.write_binary(row, out);
                }
                let end = (out.len() - ends - 4 * rows) as u32;
                out[ends + 4 * row..][..4].copy_from_slice(&end.to_le_bytes());
            }
        }
    }
}

/// A field of a block, which may have `most_rows`.
pub(crate) fn read_column(mut field: &[u8], ty: Type, most_rows: usize) -> Result<ArrayRef> {
    let mut take = |bytes: usize| field.split_off(..bytes).ok_or_else(malformed);
    let head = u32::from_le_bytes(take(4)?.as_chunks().0[0]) as usize;
    let rows = Some(head / 2).filter(|&rows| rows <= most_rows).ok_or_else(malformed)?;
    let valid = (head % 2 == 1).then(|| take(rows.div_ceil(8))).transpose()?;
    let nulls = valid.map(|bits| NullBuffer::new(BooleanBuffer::new(Buffer::from_slice_ref(bits), 0, rows)));
    let array = match layout(ty) {
        Layout::Fixed(bytes) => {
            let values = Buffer::from_slice_ref(take(rows * bytes)?);
            let array = make_array(ArrayData::builder(ty.arrow()).len(rows).nulls(nulls).add_buffer(values).build()?);
            expression::admit(&array, ty)?
        }
        Layout::ShortNumeric => {
            let digits = take(rows * 8)?.as_chunks().0.iter().map(|&bytes| i128::from(i64::from_le_bytes(bytes)));
            let array: ArrayRef = Arc::new(Decimal128Array::new(digits.collect(), nulls).with_data_type(ty.arrow()));
            expression::admit(&array, ty)?
        }
        Layout::Varying => {
            let ends = take(rows * 4)?.as_chunks().0.iter().map(|&bytes| i32::from_le_bytes(bytes));
            let offsets = Some(Vec::from_iter([0].into_iter().chain(ends))).filter(|it| it.is_sorted());
            let offsets = OffsetBuffer::new(offsets.ok_or_else(malformed)?.into());
            read_varying(take(offsets[rows] as usize)?, offsets, nulls, ty)?
        }
    };
    if field.is_empty() { Ok(array) } else { Err(malformed()) }
}

fn read_varying(bytes: &[u8], offsets: OffsetBuffer<i32>, nulls: Option<NullBuffer>, ty: Type) -> Result<ArrayRef> {
    let is_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
    if nulls.is_some() && offsets.lengths().enumerate().any(|(row, length)| length > 0 && is_null(row)) {
        return Err(malformed());
    }
    // If a text is not UTF-8, the loop below says so.
    if ty == Type::Text
        && let Ok(texts) = StringArray::try_new(offsets.clone(), Buffer::from_slice_ref(bytes), nulls.clone())
    {
        return expression::admit(&(Arc::new(texts) as ArrayRef), ty);
    }
    let mut builder = ColumnBuilder::new(ty, TimeZone::default());
    for (row, ends) in offsets.windows(2).enumerate() {
        match is_null(row) {
            true => builder.append_null(),
            false => builder.append_binary(&bytes[ends[0] as usize..ends[1] as usize])?,
        }
    }
    Ok(builder.finish())
}

pub(crate) fn malformed() -> Error {
    bad_format("a block of columns is malformed")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_comes_back_as_it_was_and_a_damaged_one_gives_an_error_or_values_of_its_type() {
        let cases = [
            (Type::SmallInt, "-32768"),
            (Type::Double, "NaN"),
            (Type::numeric(18, 2), "-9999999999999999.99"),
            (Type::numeric(38, 0), "1e37"),
            (Type::Date, "4713-01-01 BC"),
            (Type::TimestampTz, "2024-03-31 02:30+02"),
            (Type::Text, "héllo"),
            (Type::Char(3), "é"),
            (Type::Boolean, "t"),
            (Type::Interval, "-1 year 2 days"),
        ];
        for (ty, text) in cases {
            let mut builder = ColumnBuilder::new(ty, TimeZone::default());
            (0..12).for_each(|row| {
                if row % 3 == 0 { builder.append_null() } else { builder.append_text(text.as_bytes()).unwrap() }
            });
            let (array, mut field) = (builder.finish().slice(1, 10), Vec::new());
            write_column(&array, ty, &mut field);
            assert_eq!(&read_column(&field, ty, 10).unwrap(), &array);
            read_column(&field, ty, 9).unwrap_err();
            for at in 0..field.len() {
                read_column(&field[..at], ty, 10).unwrap_err();
                for byte in [0, 0x7f, 0xff] {
                    let damaged = [&field[..at], &[byte], &field[at + 1..]].concat();
                    let Ok(read) = read_column(&damaged, ty, 10) else { continue };
                    for text in crate::columns::as_text(&read, ty).as_string::<i32>().iter().flatten() {
                        builder.append_text(text.as_bytes()).unwrap();
                    }
                }
            }
        }
    }
}
