//! Our types as a client sees them, and a client's arrays as our types.

use std::{collections::HashMap, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, IntervalMonthDayNanoArray, RecordBatch, StringArray, UInt32Array},
    compute::{CastOptions, cast_with_options, take},
    datatypes::*,
    temporal_conversions::MICROSECONDS_IN_DAY,
};
use model::{Error, Result, SqlState, Type};

use crate::lists;

/// Arrow's name for 16 bytes that are a uuid.
const UUID: &str = "arrow.uuid";
const JSON: &str = "arrow.json";
const PERIOD: &str = "pandas.period";
const EXTENSION_KEY: &str = "ARROW:extension:name";

/// A field has this key if Arrow has no word for its SQL type.
pub const TYPE_KEY: &str = "shardline.type";

const BYTES_KEY: &str = "shardline.bytes";
const TEXT: &str = "text";

/// The most that a value of fixed width takes, and more than the offset of any other.
pub const FIXED_BYTES: usize = 16;

pub fn schema(columns: impl IntoIterator<Item = (String, Type)>) -> Schema {
    Schema::new(columns.into_iter().map(|(name, ty)| field(name, ty)).collect::<Vec<_>>())
}

pub fn field(name: String, ty: Type) -> Field {
    match ty.unrounded() {
        Type::TimestampTz => Field::new(name, DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())), true),
        Type::Time => Field::new(name, DataType::Time64(TimeUnit::Microsecond), true),
        Type::Uuid => {
            Field::new(name, ty.arrow(), true).with_metadata(HashMap::from([(EXTENSION_KEY.into(), UUID.into())]))
        }
        // All values of an Arrow decimal have one scale, so only text keeps these as they are.
        Type::LongNumeric => {
            Field::new(name, DataType::Utf8, true).with_metadata(HashMap::from([(TYPE_KEY.into(), ty.to_string())]))
        }
        Type::Json | Type::Jsonb => {
            Field::new(name, DataType::Utf8, true).with_metadata(HashMap::from([(EXTENSION_KEY.into(), JSON.into())]))
        }
        Type::Bpchar | Type::Reg(_) => Field::new(name, DataType::Utf8, true),
        Type::Array(element) => lists::field(name, element.ty()),
        _ => Field::new(name, ty.arrow(), true),
    }
}

/// The field of bytes, marked so that `sql_type` takes them for a uuid or a text.
pub fn meaning(mut field: Field, ty: Type) -> Field {
    let (key, value) = if ty == Type::Uuid { (EXTENSION_KEY, UUID) } else { (BYTES_KEY, TEXT) };
    field.metadata_mut().insert(key.into(), value.into());
    field
}

/// That of a new table's column for the field, whose values are read as `ty`.
pub fn declared_type(field: &Field, ty: Type) -> Type {
    if ty == Type::Text && field.extension_type_name() == Some(JSON) { Type::Json } else { ty }
}

pub fn as_text(array: &ArrayRef, ty: Type) -> ArrayRef {
    expression::to_text(array, ty, expression::TimeZone::default())
}

/// A flat column in which an infinite date or timestamp is the greatest integer or its negative, as in DuckDB.
pub fn with_foreign_infinities(array: &ArrayRef) -> ArrayRef {
    expression::with_foreign_infinities(array).unwrap_or_else(|| array.clone())
}

/// Whether a client gets its values as they are printed.
pub fn is_sent_as_text(ty: Type) -> bool {
    matches!(ty, Type::LongNumeric | Type::Jsonb | Type::Reg(_) | Type::Enum(_)) || ty.is_padded()
}

/// Whether a column of a result may have a value that its Arrow type cannot hold.
pub fn may_not_fit(ty: Type) -> bool {
    matches!(ty.scalar().unrounded(), Type::Numeric(_) | Type::Time)
}

/// The batch in the layout that `field` promises. Padding can make it far larger, so it comes in pieces.
pub fn for_client(batch: RecordBatch, types: Arc<[Type]>) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut rest = Some(model::form::flatten_batch(batch));
    let padding_bytes = types.iter().map(|ty| if let Type::Char(length) = ty { *length as usize } else { 0 }).sum();
    let most_rows = model::BATCH_BYTES.checked_div(padding_bytes).unwrap_or(usize::MAX).max(1);
    std::iter::from_fn(move || {
        // The batch goes with its last piece, since a client may stop reading before it asks for more.
        let batch = rest.take()?;
        let rows = most_rows.min(batch.num_rows());
        rest = (rows < batch.num_rows()).then(|| batch.slice(rows, batch.num_rows() - rows));
        let mut each_type = types.iter();
        let piece = model::form::map_columns(&batch.slice(0, rows), |array| match each_type.next() {
            Some(&ty) if is_sent_as_text(ty) => as_text(array, ty),
            Some(Type::Array(element)) => lists::for_client(array, element.ty()),
            _ => with_foreign_infinities(array),
        });
        let mut times = piece.columns().iter().zip(&*types).filter(|(_, ty)| ty.scalar().unrounded() == Type::Time);
        if times.any(|(array, _)| has_end_of_day(array)) {
            let error = Error::new(SqlState::DATETIME_OVERFLOW, "the time 24:00:00 does not fit in an Arrow time");
            return Some(Err(error.with_hint("Cast it to interval or text.")));
        }
        Some(Ok(piece))
    })
}

/// Arrow's times end before 24:00, and its readers would take that for the midnight at which the day starts.
fn has_end_of_day(times: &ArrayRef) -> bool {
    match times.as_list_opt::<i32>() {
        Some(lists) => has_end_of_day(lists.values()),
        None => arrow::compute::max(times.as_primitive::<Int64Type>()) >= Some(MICROSECONDS_IN_DAY),
    }
}

/// The narrowest of our types that holds every value of the field's.
pub fn sql_type(field: &Field) -> Result<Type> {
    use DataType::*;
    if field.extension_type_name() == Some(PERIOD) {
        return Err(Error::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            "a pandas Period is stored as a count of periods since 1970. Convert it with .dt.to_timestamp() or .astype(str)",
        ));
    }
    let values = match field.data_type() {
        // NULLs of a fixed width take all of it, even if the dictionary is empty.
        Dictionary(_, values) if !matches!(**values, FixedSizeBinary(17..)) => values,
        other => other,
    };
    Ok(match *values {
        Null => Type::Unknown,
        Boolean => Type::Boolean,
        Int8 | UInt8 | Int16 => Type::SmallInt,
        UInt16 | Int32 => Type::Integer,
        UInt32 | Int64 => Type::BigInt,
        UInt64 => Type::numeric(20, 0),
        Float16 | Float32 => Type::Real,
        Float64 => Type::Double,
        Decimal32(digits, scale) | Decimal64(digits, scale) | Decimal128(digits, scale) | Decimal256(digits, scale)
            if (1..=38).contains(&digits) && (0..=digits as i8).contains(&scale) =>
        {
            Type::numeric(digits, scale as u8)
        }
        Decimal256(digits @ 39..=76, scale) if (0..=digits as i8).contains(&scale) => Type::LongNumeric,
        Utf8 | LargeUtf8 | Utf8View if field.metadata().get(TYPE_KEY) == Some(&Type::LongNumeric.to_string()) => {
            Type::LongNumeric
        }
        Utf8 | LargeUtf8 | Utf8View => Type::Text,
        FixedSizeBinary(16) if field.extension_type_name() == Some(UUID) => Type::Uuid,
        Binary | BinaryView if field.metadata().get(BYTES_KEY).is_some_and(|it| it == TEXT) => Type::Text,
        Binary | LargeBinary | BinaryView | FixedSizeBinary(1..) => Type::Bytea,
        Date32 | Date64 => Type::Date,
        Time32(TimeUnit::Second | TimeUnit::Millisecond) | Time64(TimeUnit::Microsecond | TimeUnit::Nanosecond) => {
            Type::Time
        }
        Timestamp(_, None) => Type::Timestamp,
        Timestamp(_, Some(_)) => Type::TimestampTz,
        Duration(_) | Interval(_) => Type::Interval,
        List(ref item) | LargeList(ref item) | FixedSizeList(ref item, 1..) if values == field.data_type() => {
            lists::sql_type(item)?
        }
        _ => return Err(Error::unsupported(format!("the Arrow type {values}"))),
    })
}

/// Adds about what each value will take, once it is converted, to the size of its row.
pub fn add_sizes(array: &dyn Array, row_bytes: &mut [usize]) {
    if let Some(dictionary) = array.as_any_dictionary_opt() {
        let values = dictionary.values();
        if values.is_empty() {
            return add_sizes(&arrow::array::new_null_array(&DataType::Null, array.len()), row_bytes);
        }
        let keys = dictionary.normalized_keys();
        row_bytes.iter_mut().zip(keys).for_each(|(row, key)| *row += FIXED_BYTES + value_bytes(values, key));
    } else if let Some(width) = array.data_type().primitive_width() {
        row_bytes.iter_mut().for_each(|row| *row += width);
    } else {
        row_bytes.iter_mut().enumerate().for_each(|(at, row)| *row += FIXED_BYTES + value_bytes(array, at));
    }
}

fn value_bytes(array: &dyn Array, at: usize) -> usize {
    match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().value_length(at) as usize,
        DataType::LargeUtf8 => array.as_string::<i64>().value_length(at) as usize,
        DataType::Binary => array.as_binary::<i32>().value_length(at) as usize,
        DataType::LargeBinary => array.as_binary::<i64>().value_length(at) as usize,
        DataType::Utf8View => array.as_string_view().views()[at] as u32 as usize,
        DataType::BinaryView => array.as_binary_view().views()[at] as u32 as usize,
        DataType::FixedSizeBinary(bytes) => *bytes as usize,
        DataType::List(_) => lists::bytes(&array.as_list::<i32>().value(at)),
        DataType::LargeList(_) => lists::bytes(&array.as_list::<i64>().value(at)),
        DataType::FixedSizeList(..) => lists::bytes(&array.as_fixed_size_list().value(at)),
        _ => 0,
    }
}

/// A copy of the array in the Arrow form of `ty`, which is what `sql_type` gave for it. Times are rounded to microseconds.
pub fn convert(array: &ArrayRef, ty: Type) -> Result<ArrayRef> {
    if ty == Type::LongNumeric {
        return expression::admit(&convert(array, Type::Text)?, ty);
    }
    let array = match array.as_any_dictionary_opt() {
        Some(dictionary) => take(dictionary.values(), dictionary.keys(), None)?,
        None => take(array, &UInt32Array::from_iter_values(0..array.len() as u32), None)?,
    };
    let array: ArrayRef = match *array.data_type() {
        _ if let Some(element) = ty.element() => return lists::convert(&array, element),
        DataType::Timestamp(unit, _) => Arc::new(micros(&array, unit)?.with_data_type(ty.arrow())),
        DataType::Time32(unit) | DataType::Time64(unit) => {
            Arc::new(micros(&array, unit)?.reinterpret_cast::<Int64Type>())
        }
        DataType::Duration(unit) => {
            let nanos = |micros: i64| micros.checked_mul(1000).ok_or_else(|| out_of_range(ty));
            let interval = |micros| Ok::<_, Error>(IntervalMonthDayNano::new(0, 0, nanos(micros)?));
            Arc::<IntervalMonthDayNanoArray>::new(micros(&array, unit)?.try_unary(interval)?)
        }
        DataType::Interval(_) => {
            let round = |interval: IntervalMonthDayNano| {
                let nanoseconds = rounded(interval.nanoseconds).checked_mul(1000).ok_or_else(|| out_of_range(ty))?;
                Ok::<_, Error>(IntervalMonthDayNano { nanoseconds, ..interval })
            };
            let intervals = cast(&array, ty)?;
            Arc::<IntervalMonthDayNanoArray>::new(
                intervals.as_primitive::<IntervalMonthDayNanoType>().try_unary(round)?,
            )
        }
        // Text that has not been checked yet.
        DataType::BinaryView if ty == Type::Text => {
            let text = StringArray::try_from_binary(cast(&array, Type::Bytea)?.as_binary::<i32>().clone());
            let invalid =
                |_| Error::new(SqlState::INVALID_BINARY, "invalid Arrow data").with_detail("A text is not UTF-8.");
            Arc::new(text.map_err(invalid)?)
        }
        DataType::Date64 => {
            let day = |millis: i64| i32::try_from(millis.div_euclid(86_400_000)).map_err(|_| out_of_range(ty));
            Arc::new(array.as_primitive::<Date64Type>().try_unary::<_, Date32Type, _>(day)?)
        }
        _ => cast(&array, ty)?,
    };
    expression::admit(&array, ty)
}

fn micros(array: &ArrayRef, unit: TimeUnit) -> Result<arrow::array::TimestampMicrosecondArray> {
    let scale = |count: i64| match unit {
        TimeUnit::Second => count.checked_mul(1_000_000),
        TimeUnit::Millisecond => count.checked_mul(1000),
        TimeUnit::Microsecond => Some(count),
        TimeUnit::Nanosecond => Some(rounded(count)),
    };
    let counts = cast(array, Type::BigInt)?;
    counts.as_primitive::<Int64Type>().try_unary(|count| scale(count).ok_or_else(|| out_of_range(Type::Timestamp)))
}

fn rounded(nanos: i64) -> i64 {
    nanos.div_euclid(1000) + i64::from(nanos.rem_euclid(1000) >= 500)
}

fn cast(array: &ArrayRef, ty: Type) -> Result<ArrayRef> {
    cast_with_options(array, &ty.arrow(), &CastOptions { safe: false, ..Default::default() })
        .map_err(|_| out_of_range(ty))
}

fn out_of_range(ty: Type) -> Error {
    let is_number = matches!(ty, Type::Numeric(_));
    let state = if is_number { SqlState::NUMERIC_OUT_OF_RANGE } else { SqlState::DATETIME_OVERFLOW };
    Error::new(state, format!("value out of range for type {ty}"))
}
