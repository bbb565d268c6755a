//! The form in which inlined rows are stored. It goes row by row, since there are too few for columns to pay, and since
//! the catalog divides them among the shards without decoding them.
//!
//! A row is a bit for each column, set unless it is NULL, and then its other values. One of a fixed width is a signed
//! integer of variable length, whatever its bytes mean. Any other is its length, as such an integer, and its bytes.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayData, ArrayRef, NullArray, NullBufferBuilder, make_array},
    buffer::{BooleanBuffer, Buffer, MutableBuffer},
    datatypes::DataType,
    util::bit_util::{get_bit, set_bit},
};
use model::{Error, Physical, Result, SqlState, Table, Type, Value, form::flatten};

pub struct RowEncoder(Vec<(Layout, ArrayData)>);

/// Collects rows as the arrays of a table's columns.
pub struct RowDecoder {
    /// Those that are passed over have no decoder.
    columns: Vec<(Layout, Option<ColumnDecoder>)>,
    rows: usize,
}

struct ColumnDecoder {
    ty: DataType,
    nulls: NullBufferBuilder,
    /// A boolean takes a byte here.
    values: MutableBuffer,
    offsets: Vec<i64>,
    /// For the rows that lack the column, if it is not NULL in those: the encoding of the value.
    missing: Option<Vec<u8>>,
}

#[derive(Clone, Copy)]
enum Layout {
    Bit,
    /// So many bytes.
    Fixed(usize),
    ShortOffsets,
    LongOffsets,
}

impl Layout {
    fn of(physical: Physical) -> Self {
        match physical {
            Physical::Boolean => Self::Bit,
            Physical::Int16 => Self::Fixed(2),
            Physical::Int32 | Physical::Days | Physical::Float32 => Self::Fixed(4),
            Physical::Int64 | Physical::Timestamp { .. } | Physical::Float64 => Self::Fixed(8),
            Physical::Decimal(_) | Physical::Interval | Physical::Bytes16 => Self::Fixed(16),
            Physical::Utf8 | Physical::Bytes => Self::ShortOffsets,
            Physical::KeyedBytes => Self::LongOffsets,
        }
    }

    fn has_offsets(self) -> bool {
        matches!(self, Self::ShortOffsets | Self::LongOffsets)
    }
}

impl RowEncoder {
    pub fn new(columns: &[ArrayRef]) -> Self {
        let column = |array: ArrayRef| (Layout::of(Physical::of(array.data_type())), array.to_data());
        Self(columns.iter().map(flatten).map(column).collect())
    }

    pub fn encode(&self, row: usize, out: &mut Vec<u8>) {
        let start = out.len();
        out.resize(start + self.0.len().div_ceil(8), 0);
        for (position, (layout, data)) in self.0.iter().enumerate().filter(|(_, (_, data))| data.is_valid(row)) {
            set_bit(&mut out[start..], position);
            let (buffers, at) = (data.buffers(), data.offset() + row);
            let mut put_bytes = |first: usize, end: usize| {
                put_integer((end - first) as i128, out);
                out.extend_from_slice(&buffers[1][first..end]);
            };
            match *layout {
                Layout::Bit => put_integer(get_bit(&buffers[0], at).into(), out),
                Layout::Fixed(width) => {
                    let mut bytes = [0; 16];
                    bytes[16 - width..].copy_from_slice(&buffers[0][at * width..][..width]);
                    put_integer(i128::from_le_bytes(bytes) >> (8 * (16 - width)), out);
                }
                Layout::ShortOffsets => put_bytes(data.buffer::<i32>(0)[row] as _, data.buffer::<i32>(0)[row + 1] as _),
                Layout::LongOffsets => put_bytes(data.buffer::<i64>(0)[row] as _, data.buffer::<i64>(0)[row + 1] as _),
            }
        }
    }
}

impl RowDecoder {
    pub fn new(types: impl IntoIterator<Item = Type>) -> Self {
        Self::of_some_columns(types, |_| true, 0)
    }

    /// It gives the columns at other positions as untyped NULLs. It has room for `rows`, and grows beyond that.
    fn of_some_columns(types: impl IntoIterator<Item = Type>, is_read: impl Fn(usize) -> bool, rows: usize) -> Self {
        let column = |(position, ty): (usize, Type)| {
            let layout = Layout::of(ty.physical());
            (layout, is_read(position).then(|| ColumnDecoder::new(ty, layout, rows)))
        };
        Self { columns: types.into_iter().enumerate().map(column).collect(), rows: 0 }
    }

    /// As `of_some_columns`. Rows that lack a column get its missing value.
    pub fn of_table(table: &Table, is_read: impl Fn(usize) -> bool, rows: usize) -> Self {
        let mut decoder = Self::of_some_columns(table.columns.iter().map(|column| column.ty), is_read, rows);
        for (&position, value) in &table.properties.missing_values {
            if let (_, Some(column)) = &mut decoder.columns[position] {
                let mut row = Vec::new();
                RowEncoder::new(&[Value::to_array(table.columns[position].ty, [value])]).encode(0, &mut row);
                column.missing = Some(row.split_off(1));
            }
        }
        decoder
    }

    /// `encoded` must be exactly so many rows of the first `columns` columns.
    pub fn push(&mut self, encoded: &[u8], rows: usize, columns: usize) -> Result<()> {
        if self.push_first(encoded, rows, columns)?.is_empty() { Ok(()) } else { Err(misfit()) }
    }

    /// As `push`, but more rows may follow. It gives those.
    pub fn push_first<'a>(&mut self, mut encoded: &'a [u8], rows: usize, columns: usize) -> Result<&'a [u8]> {
        let mut push_row = || {
            let valid = encoded.split_off(..columns.div_ceil(8))?;
            for (position, (layout, column)) in self.columns.iter_mut().enumerate() {
                if position >= columns
                    && let Some(column) = column
                    && let Some(missing) = column.missing.take()
                {
                    let mut bytes = &missing[..];
                    let integer = take_integer(&mut bytes)?;
                    column.nulls.append(true);
                    column.push(*layout, integer, bytes);
                    column.missing = Some(missing);
                    continue;
                }
                let is_valid = position < columns && get_bit(valid, position);
                let integer = if is_valid { take_integer(&mut encoded)? } else { 0 };
                let bytes =
                    if layout.has_offsets() { encoded.split_off(..usize::try_from(integer).ok()?)? } else { &[] };
                if let Some(column) = column {
                    column.nulls.append(is_valid);
                    column.push(*layout, integer, bytes);
                }
            }
            Some(())
        };
        if (0..rows).try_for_each(|_| push_row()).is_none() || columns > self.columns.len() {
            return Err(misfit());
        }
        self.rows += rows;
        Ok(encoded)
    }

    pub fn finish(self) -> Result<Vec<ArrayRef>> {
        let unread: ArrayRef = Arc::new(NullArray::new(self.rows));
        let array = |(layout, column)| {
            let Some(ColumnDecoder { ty, mut nulls, values, offsets, .. }) = column else { return Ok(unread.clone()) };
            let buffers = match layout {
                Layout::Bit => vec![BooleanBuffer::collect_bool(self.rows, |row| values[row] != 0).into_inner()],
                Layout::Fixed(_) => vec![values.into()],
                Layout::ShortOffsets => vec![offsets.into_iter().map(|offset| offset as i32).collect(), values.into()],
                Layout::LongOffsets => vec![Buffer::from_vec(offsets), values.into()],
            };
            Ok(make_array(ArrayData::builder(ty).len(self.rows).nulls(nulls.finish()).buffers(buffers).build()?))
        };
        self.columns.into_iter().map(array).collect()
    }
}

fn misfit() -> Error {
    Error::new(SqlState::DATA_CORRUPTED, "inlined rows do not fit the columns of their table")
}

impl ColumnDecoder {
    fn new(ty: Type, layout: Layout, rows: usize) -> Self {
        let mut offsets = Vec::new();
        if layout.has_offsets() {
            offsets.reserve(rows + 1);
            offsets.push(0);
        }
        let values = MutableBuffer::new(rows * if let Layout::Fixed(width) = layout { width } else { 1 });
        Self { ty: ty.arrow(), nulls: NullBufferBuilder::new(rows), values, offsets, missing: None }
    }

    fn push(&mut self, layout: Layout, integer: i128, bytes: &[u8]) {
        match layout {
            Layout::Bit => self.values.push(integer as u8),
            Layout::Fixed(2) => self.values.push(integer as i16),
            Layout::Fixed(4) => self.values.push(integer as i32),
            Layout::Fixed(8) => self.values.push(integer as i64),
            Layout::Fixed(width) => self.values.extend_from_slice(&integer.to_le_bytes()[..width]),
            Layout::ShortOffsets | Layout::LongOffsets => {
                self.values.extend_from_slice(bytes);
                self.offsets.push(self.values.len() as i64);
            }
        }
    }
}

/// Seven bits to a byte, lowest first, after the sign has been moved to the lowest bit.
fn put_integer(value: i128, out: &mut Vec<u8>) {
    let mut bits = (value << 1 ^ value >> 127) as u128;
    while bits >= 0x80 {
        out.push(bits as u8 | 0x80);
        bits >>= 7;
    }
    out.push(bits as u8);
}

fn take_integer(encoded: &mut &[u8]) -> Option<i128> {
    // Nine bytes fit in a machine word, and nearly all values have fewer.
    let mut word = 0;
    for (at, &byte) in encoded.iter().take(9).enumerate() {
        word |= u64::from(byte & 0x7f) << (7 * at);
        if byte < 0x80 {
            *encoded = &encoded[at + 1..];
            return Some(((word >> 1) as i64 ^ -((word & 1) as i64)).into());
        }
    }
    let mut bits = 0;
    for shift in (0..u128::BITS).step_by(7) {
        let byte = *encoded.split_off_first()?;
        bits |= u128::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((bits >> 1) as i128 ^ -((bits & 1) as i128));
        }
    }
    None
}
