//! How a function of one row reads its arguments and writes its result.

use std::{borrow::Cow, marker::PhantomData};

use arrow::{array::*, buffer::NullBuffer, datatypes::*};
use model::{Error, Result, SqlState, Type};

pub use crate::limit::within_limit;
use crate::{
    Long, TimeZone,
    array::{Draft, Item, items},
    calendar::{self, Unit},
    decimal::{self, Decimal},
    json::{
        binary::{Binary, seal},
        text::Written,
    },
    run::Call,
};

/// A SQL type, as a function of one row sees it.
pub trait Kind {
    const TYPE: Type;
    type Array: Array + 'static;
    type Builder: ArrayBuilder;
    type Item<'a>: Copy;

    fn read(array: &Self::Array, row: usize) -> Self::Item<'_>;
    fn builder(call: &Call) -> Self::Builder;
    fn append_null(builder: &mut Self::Builder);
}

macro_rules! kinds {
    ($($(#[$doc:meta])* $name:ident: $ty:expr, $array:ty, $builder:ty = $new:expr, $item:ty = $read:expr;)*) => {$(
        $(#[$doc])*
        pub struct $name;

        impl Kind for $name {
            const TYPE: Type = $ty;
            type Array = $array;
            type Builder = $builder;
            type Item<'a> = $item;

            #[inline]
            fn read<'a>(array: &'a $array, row: usize) -> $item {
                let read: fn(&'a $array, usize) -> $item = $read;
                read(array, row)
            }

            fn builder(call: &Call) -> $builder {
                let new: fn(&Call) -> $builder = $new;
                new(call)
            }

            fn append_null(builder: &mut $builder) {
                builder.append_null();
            }
        }
    )*};
}

fn fixed<T: ArrowPrimitiveType>(call: &Call) -> PrimitiveBuilder<T> {
    PrimitiveBuilder::with_capacity(call.rows).with_data_type(call.ty.arrow())
}

fn varying<T: ByteArrayType>(call: &Call) -> GenericByteBuilder<T> {
    GenericByteBuilder::with_capacity(call.rows, 0)
}

kinds! {
    Bool: Type::Boolean, BooleanArray, BooleanBuilder = |call| BooleanBuilder::with_capacity(call.rows),
        bool = BooleanArray::value;
    Small: Type::SmallInt, Int16Array, Int16Builder = fixed, i16 = Int16Array::value;
    Int: Type::Integer, Int32Array, Int32Builder = fixed, i32 = Int32Array::value;
    Big: Type::BigInt, Int64Array, Int64Builder = fixed, i64 = Int64Array::value;
    Real: Type::Real, Float32Array, Float32Builder = fixed, f32 = Float32Array::value;
    Double: Type::Double, Float64Array, Float64Builder = fixed, f64 = Float64Array::value;
    /// Any numeric, as the bytes that `Long::read` takes.
    Numeric: Type::LongNumeric, LargeBinaryArray, LargeBinaryBuilder = varying, &'a [u8] = LargeBinaryArray::value;
    /// A numeric with a fixed scale.
    Fixed: Type::numeric(decimal::MAX_DIGITS, 0), Decimal128Array, Decimal128Builder = fixed,
        Decimal = |array, row| Decimal::new(array.value(row), array.scale() as u8);
    Text: Type::Text, StringArray, StringBuilder = varying, &'a str = StringArray::value;
    Bytea: Type::Bytea, BinaryArray, BinaryBuilder = varying, &'a [u8] = BinaryArray::value;
    Uuid: Type::Uuid, FixedSizeBinaryArray, FixedSizeBinaryBuilder = |call| FixedSizeBinaryBuilder::with_capacity(call.rows, 16),
        &'a [u8] = FixedSizeBinaryArray::value;
    Date: Type::Date, Date32Array, Date32Builder = fixed, i32 = Date32Array::value;
    Time: Type::Time, Int64Array, Int64Builder = fixed, i64 = Int64Array::value;
    Timestamp: Type::Timestamp, TimestampMicrosecondArray, TimestampMicrosecondBuilder = fixed,
        i64 = TimestampMicrosecondArray::value;
    Instant: Type::TimestampTz, TimestampMicrosecondArray, TimestampMicrosecondBuilder = fixed,
        i64 = TimestampMicrosecondArray::value;
    Interval: Type::Interval, IntervalMonthDayNanoArray, IntervalMonthDayNanoBuilder = fixed,
        calendar::Interval = |array, row| array.value(row).into();
    /// An array of texts, or of any type for a function that typing chooses itself.
    List: Type::TEXTS, LargeBinaryArray, LargeBinaryBuilder = varying, &'a [u8] = LargeBinaryArray::value;
    /// The only element of such an array.
    One: Type::TEXTS, LargeBinaryArray, LargeBinaryBuilder = varying,
        Item<'a> = |array, row| items(array.value(row)).next().unwrap_or(Item::NULL);
    Json: Type::Json, StringArray, StringBuilder = varying, Written<'a> = |array, row| Written::new(array.value(row));
    /// As it is stored.
    Jsonb: Type::Jsonb, LargeBinaryArray, LargeBinaryBuilder = varying, &'a [u8] = LargeBinaryArray::value;
    /// The connection's time zone.
    Zone: Type::Unknown, StringArray, StringBuilder = varying,
        TimeZone = |array, row| TimeZone::parse(array.value(row)).expect("a zone reads back from its own name");
    /// A text that should name a time zone, and else the text.
    ZoneName: Type::Text, StringArray, StringBuilder = varying,
        Result<TimeZone, &'a str> = |array, row| TimeZone::in_value(array.value(row)).ok_or(array.value(row));
    /// A text that should name a unit of time, with that unit.
    UnitName: Type::Text, StringArray, StringBuilder = varying,
        (&'a str, Option<Unit>) = |array, row| (array.value(row), Unit::parse(array.value(row)));
}

/// An argument. A constant is read once, which matters for those that must be parsed.
pub struct Input<'a, K: Kind> {
    array: &'a K::Array,
    nulls: Option<&'a NullBuffer>,
    constant: Option<K::Item<'a>>,
}

impl<'a, K: Kind> Input<'a, K> {
    /// A constant is not NULL: strict functions are not called then.
    pub fn new(array: &'a ArrayRef) -> Self {
        let array: &K::Array = array.as_any().downcast_ref().expect("typing gave each argument its parameter's type");
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        Self { array, nulls, constant: (array.len() == 1).then(|| K::read(array, 0)) }
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.is_some_and(|nulls| nulls.is_null(row))
    }

    /// For a function that sees NULLs, whose constants may be NULL too.
    #[inline(always)]
    pub fn optional(&self, row: usize) -> Option<K::Item<'a>> {
        (!self.is_null(if self.constant.is_some() { 0 } else { row })).then(|| self.get(row))
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> K::Item<'a> {
        self.constant.unwrap_or_else(|| K::read(self.array, row))
    }
}

pub struct Output<K: Kind> {
    builder: K::Builder,
    ty: Type,
    /// For the bytes of one value.
    scratch: Vec<u8>,
    draft: Draft,
    kind: PhantomData<K>,
}

impl<K: Kind> Output<K> {
    pub fn new(call: &Call) -> Self {
        Self { builder: K::builder(call), ty: call.ty, scratch: Vec::new(), draft: Draft::default(), kind: PhantomData }
    }

    pub fn push_null(&mut self) {
        K::append_null(&mut self.builder);
    }

    pub fn finish(mut self) -> ArrayRef {
        self.builder.finish()
    }
}

pub trait Push<V> {
    fn push(&mut self, value: V) -> Result<()>;
}

macro_rules! pushes {
    ($($kind:ty: $($value:ty),* => |$output:ident, $name:ident| $body:expr;)*) => {$(
        pushes!(@each $kind, $output, $name, $body; $($value),*);
    )*};
    (@each $kind:ty, $output:ident, $name:ident, $body:expr; $($value:ty),*) => {$(
        impl Push<$value> for Output<$kind> {
            #[inline]
            fn push(&mut self, $name: $value) -> Result<()> {
                let $output = self;
                $body;
                Ok(())
            }
        }
    )*};
}

pushes! {
    Bool: bool => |out, value| out.builder.append_value(value);
    Small: i16 => |out, value| out.builder.append_value(value);
    Int: i32 => |out, value| out.builder.append_value(value);
    Big: i64 => |out, value| out.builder.append_value(value);
    Real: f32 => |out, value| out.builder.append_value(value);
    Double: f64 => |out, value| out.builder.append_value(value);
    Double: Option<f64> => |out, value| out.builder.append_option(value);
    Date: i32 => |out, value| out.builder.append_value(value);
    Time: i64 => |out, value| out.builder.append_value(value);
    Timestamp: i64 => |out, value| out.builder.append_value(calendar::checked_or_infinite(value)?);
    Instant: i64 => |out, value| out.builder.append_value(calendar::checked_or_infinite(value)?);
    Interval: calendar::Interval => |out, value| out.builder.append_value(value.into());
    Uuid: [u8; 16] => |out, value| out.builder.append_value(value)?;
    Fixed: Decimal => |out, value| {
        let digits = decimal::shape(out.ty).and_then(|shape| value.rounded_to(shape));
        out.builder.append_value(digits.ok_or_else(decimal::overflow)?)
    };
    Fixed: Option<Decimal> => |out, value| match value {
        Some(value) => out.push(value)?,
        None => out.push_null(),
    };
    Numeric: Long => |out, value| {
        out.scratch.clear();
        value.write(&mut out.scratch)?;
        within_limit(out.builder.values_slice().len() + out.scratch.len())?;
        out.builder.append_value(&out.scratch)
    };
    Numeric: Option<Long> => |out, value| match value {
        Some(value) => out.push(value)?,
        None => out.push_null(),
    };
    Text: &str, String, Cow<'_, str> => |out, value| {
        within_limit(out.builder.values_slice().len() + value.len())?;
        out.builder.append_value(value)
    };
    Text: Option<&str>, Option<String>, Option<Cow<'_, str>> => |out, value| match value {
        Some(value) => out.push(value)?,
        None => out.push_null(),
    };
    Bool: Option<bool> => |out, value| out.builder.append_option(value);
    Int: Option<i32> => |out, value| out.builder.append_option(value);
    Big: Option<i64> => |out, value| out.builder.append_option(value);
    Numeric: &[u8] => |out, value| out.builder.append_value(value);
    Json: Option<Written<'_>> => |out, value| {
        out.builder.append_option(value.map(|node| node.0));
        within_limit(out.builder.values_slice().len())?
    };
    Jsonb: Binary<'_> => |out, value| {
        out.scratch.clear();
        seal(value.0, &mut out.scratch);
        within_limit(out.builder.values_slice().len() + out.scratch.len())?;
        out.builder.append_value(&out.scratch)
    };
    Jsonb: Option<Binary<'_>> => |out, value| match value {
        Some(value) => out.push(value)?,
        None => out.push_null(),
    };
    Bytea: Option<Vec<u8>> => |out, value| out.builder.append_option(value);
    Bytea: &[u8], Vec<u8> => |out, value| {
        within_limit(out.builder.values_slice().len() + value.len())?;
        out.builder.append_value(value)
    };
}

/// An array, by what adds its elements to a draft.
pub fn filled<F: FnOnce(&mut Draft) -> Result<()>>(fill: F) -> Option<F> {
    Some(fill)
}

impl<F: FnOnce(&mut Draft) -> Result<()>> Push<Option<F>> for Output<List> {
    #[inline]
    fn push(&mut self, fill: Option<F>) -> Result<()> {
        match fill {
            Some(fill) => {
                fill(&mut self.draft).map(|()| self.draft.finish(|array| self.builder.append_value(array)))?
            }
            None => self.push_null(),
        }
        within_limit(self.builder.values_slice().len())
    }
}

/// A column of texts, which `write` appends to. It returns false for a NULL.
pub fn written(call: &Call, mut write: impl FnMut(usize, &mut Vec<u8>) -> Result<bool>) -> Result<ArrayRef> {
    let (mut bytes, mut ends, mut nulls) = (Vec::new(), vec![0], NullBufferBuilder::new(call.rows));
    ends.reserve_exact(call.rows);
    let is_long = call.has_long_values();
    for row in 0..call.rows {
        if is_long {
            memory::check()?;
        }
        nulls.append(write(row, &mut bytes)?);
        within_limit(bytes.len())?;
        ends.push(bytes.len() as i32);
    }
    let ends = arrow::buffer::OffsetBuffer::new(ends.into());
    Ok(std::sync::Arc::new(model::checked_texts(ends, bytes.into(), nulls.finish())?))
}

pub fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
