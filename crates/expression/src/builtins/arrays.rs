//! Functions of arrays of any type. An element that is an argument comes as an array of one, so most never decode any.

use std::{cmp::Ordering, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, Int32Array, RecordBatch},
    buffer::{BooleanBuffer, NullBuffer},
};
use hashbrown::HashSet;
use model::{Column, ColumnId, Error, Expr, Result, SqlState, Value, schema_of};

use super::{Builtin, CAST_ELEMENTS, fallible, kinds::*, seeing_nulls, total};
use crate::{
    Coercion, Compiled, Environment,
    array::{ArrayWriter, Decoder, Draft, Encoder, Integers, Item, from_bounded_elements, items, keys, lower_bound},
    run::Call,
};

/// Where both arrays are longer than this, the elements of one are put into a table.
const SHORT_ARRAY_BYTES: usize = 256;

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    Builtin::new("array", &[], construct).seeing_nulls(),
    Builtin::new("subscript", &[], subscript),
    Builtin::new(CAST_ELEMENTS, &[], cast_elements).failing(|_| true),
    Builtin::new("array_to_string", &[], join).seeing_nulls(),
    total!("cardinality", (array: List) -> Int, count(array)),
    total!("from_zero", (array: List) -> List, filled(|out| out.start_at(0).extend(items(array)))),
    Builtin::new("array_length", &[List::TYPE, Int::TYPE], lengths).returning(|_| Int::TYPE),
    total!("array_lower", (array: List, dimension: Int) -> Int, bounds(array).filter(|_| dimension == 1).map(|it| it.0)),
    total!("array_upper", (array: List, dimension: Int) -> Int, bounds(array).filter(|_| dimension == 1).map(|it| it.1)),
    total!("array_ndims", (array: List) -> Int, items(array).next().map(|_| 1)),
    total!("array_dims", (array: List) -> Text, bounds(array).map(|(lower, upper)| format!("[{lower}:{upper}]"))),
    total!("slice", (array: List, from: Int, to: Int) -> List, filled(|out| {
        let before = |subscript: i64| (subscript - i64::from(lower_bound(array))).max(0) as usize;
        out.extend(items(array).take(before(i64::from(to) + 1)).skip(before(from.into())))
    })),
    fallible!("trim_array", (array: List, count: Int) -> List,
        filled(|out| out.extend(items(array).take(trimmed_length(array, count)?)))),
    seeing_nulls!("array_cat", (first: List, second: List) -> List, first.or(second).and(filled(|out| {
        let leading = first.filter(|first| keys(first).next().is_some()).or(second);
        concatenate([first, second], leading, out)
    }))),
    seeing_nulls!("array_prepend", (one: List, array: List) -> List, filled(|out| concatenate([one, array], array, out))),
    Builtin::new("array_position", &[List::TYPE, One::TYPE], first_positions).returning(|_| Int::TYPE),
    seeing_nulls!("array_position_from", (array: List, one: One, from: Int) -> Int, position_from(array, one, from)?)
        .failing(|_| true),
    total!("array_positions", (array: List, one: One) -> List, filled(|out| {
        positions(array, one).for_each(|position| out.push_integer(position.into()));
        Ok(())
    })),
    Builtin::new("bucket_among", &[One::TYPE, List::TYPE], buckets).returning(|_| Int::TYPE).failing(|args| {
        !matches!(&args[1], Expr::Literal(Value::LongNumeric(array), _) if !keys(array).any(Item::is_null))
    }),
    total!("array_remove", (array: List, one: One) -> List,
        filled(|out| out.start_at(lower_bound(array)).extend(items(array).filter(|it| !it.equals(one))))),
    total!("array_replace", (array: List, old: One, new: One) -> List,
        filled(|out| out.start_at(lower_bound(array)).extend(items(array).map(|item| if item.equals(old) { new } else { item })))),
    seeing_nulls!("array_fill", (one: One, lengths: List) -> List,
        filled(|out| out.extend(std::iter::repeat_n(one.unwrap_or(Item::NULL), filled_length(lengths)?))))
        .failing(|_| true),
    total!("@>", (outer: List, inner: List) -> Bool, !has_any(outer, inner, false)),
    total!("&&", (ours: List, theirs: List) -> Bool, has_any(ours, theirs, true)),
    Builtin::new("any_element", &[One::TYPE, List::TYPE, Int::TYPE], any_elements).returning(|_| Bool::TYPE),
    total!("bit_and_of", (array: List) -> Big, items(array).filter_map(Item::integer).reduce(|a, b| a & b)),
    total!("bit_or_of", (array: List) -> Big, items(array).filter_map(Item::integer).reduce(|a, b| a | b)),
    total!("bit_xor_of", (array: List) -> Big, items(array).filter_map(Item::integer).reduce(|a, b| a ^ b)),
    total!("array_of_parts", (parts: Bytea) -> List, filled(|out| out.extend_from_arrays(parts))),
];

/// The first and the last subscript. An empty array has no dimension, and so has neither.
fn bounds(array: &[u8]) -> Option<(i32, i32)> {
    let (lower, length) = (lower_bound(array), count(array));
    (length > 0).then_some((lower, lower + length - 1))
}

/// The result takes the lower bound of `leading`.
#[inline]
fn concatenate(arrays: [Option<&[u8]>; 2], leading: Option<&[u8]>, out: &mut Draft) -> Result<()> {
    out.start_at(leading.map_or(1, lower_bound));
    arrays.into_iter().flatten().try_for_each(|array| out.extend(items(array)))
}

/// Unlike `Iterator::count`, it is inlined.
#[inline(always)]
fn count(array: &[u8]) -> i32 {
    let (mut keys, mut count) = (keys(array), 0);
    while keys.next().is_some() {
        count += 1;
    }
    count
}

/// A number or a NULL for each row. For these short functions, a builder would cost as much as they do.
#[inline(always)]
fn numbers(call: &Call, number: impl Fn(usize) -> Option<i32>) -> Result<(Vec<i32>, Option<NullBuffer>)> {
    const NULL: i32 = i32::MIN;
    let (mut numbers, is_long) = (vec![0; call.rows], call.has_long_values());
    for (row, place) in numbers.iter_mut().enumerate() {
        if is_long {
            memory::check()?;
        }
        *place = number(row).unwrap_or(NULL);
    }
    let nulls =
        numbers.contains(&NULL).then(|| BooleanBuffer::collect_bool(call.rows, |row| numbers[row] != NULL).into());
    Ok((numbers, nulls))
}

fn lengths(call: &Call) -> Result<ArrayRef> {
    let (arrays, dimensions) = (Input::<List>::new(&call.args[0]), Input::<Int>::new(&call.args[1]));
    let (lengths, nulls) = numbers(call, |row| {
        arrays.optional(row).filter(|_| dimensions.optional(row) == Some(1)).map(count).filter(|&it| it > 0)
    })?;
    Ok(Arc::new(Int32Array::new(lengths.into(), nulls)))
}

fn first_positions(call: &Call) -> Result<ArrayRef> {
    let (arrays, wanted) = (Input::<List>::new(&call.args[0]), Input::<One>::new(&call.args[1]));
    let (positions, nulls) = numbers(call, |row| first_position(arrays.optional(row)?, wanted.optional(row)?))?;
    Ok(Arc::new(Int32Array::new(positions.into(), nulls)))
}

/// Unlike the first of `positions`, it is inlined.
#[inline(always)]
fn first_position(array: &[u8], wanted: Item) -> Option<i32> {
    let (mut keys, mut position) = (keys(array), lower_bound(array));
    while !keys.next()?.equals(wanted) {
        position += 1;
    }
    Some(position)
}

/// `width_bucket` with sorted thresholds. Those of a constant are found once, and then searched by halves.
fn buckets(call: &Call) -> Result<ArrayRef> {
    let (values, arrays) = (Input::<One>::new(&call.args[0]), Input::<List>::new(&call.args[1]));
    let (mut thresholds, mut has_null, mut buckets) = (Vec::new(), false, Int32Array::builder(call.rows));
    for row in 0..call.rows {
        let array = arrays.optional(row);
        if row < call.args[1].len() {
            memory::check()?;
            thresholds = Vec::from_iter(array.into_iter().flat_map(keys));
            has_null = thresholds.iter().any(|it| it.is_null());
        }
        let value = values.optional(row).filter(|value| !value.is_null() && array.is_some());
        if value.is_some() && has_null {
            return Err(Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs"));
        }
        buckets.append_option(value.map(|value| thresholds.partition_point(|it| it.key <= value.key) as i32));
    }
    Ok(Arc::new(buckets.finish()))
}

fn any_elements(call: &Call) -> Result<ArrayRef> {
    let (values, arrays) = (Input::<One>::new(&call.args[0]), Input::<List>::new(&call.args[1]));
    let orders = Input::<Int>::new(&call.args[2]);
    let answer = |row| any_element(values.optional(row)?, arrays.optional(row)?, orders.get(row));
    let (answers, nulls) = numbers(call, |row| answer(row).map(|holds| if holds { 1 } else { -1 }))?;
    Ok(Arc::new(BooleanArray::new(BooleanBuffer::collect_bool(call.rows, |row| answers[row] > 0), nulls)))
}

fn trimmed_length(array: &[u8], count: i32) -> Result<usize> {
    let length = items(array).count();
    usize::try_from(count).ok().and_then(|count| length.checked_sub(count)).ok_or_else(|| {
        Error::new(SqlState::SUBSCRIPT_ERROR, format!("number of elements to trim must be between 0 and {length}"))
    })
}

fn filled_length(lengths: Option<&[u8]>) -> Result<usize> {
    let null = || Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "dimension values cannot be null");
    let mut lengths = items(lengths.ok_or_else(null)?);
    let length = lengths.next().map_or(Some(0), Item::integer).ok_or_else(null)?;
    if lengths.next().is_some() {
        return Err(crate::several_dimensions());
    }
    within_limit(length as usize).map(|()| length as usize)
}

#[inline]
fn positions<'a>(array: &'a [u8], wanted: Item<'a>) -> impl Iterator<Item = i32> {
    keys(array).zip(lower_bound(array)..).filter(move |(item, _)| item.equals(wanted)).map(|(_, position)| position)
}

fn position_from(array: Option<&[u8]>, one: Option<Item>, from: Option<i32>) -> Result<Option<i32>> {
    let (array, one) = (array.unwrap_or_default(), one.unwrap_or(Item::NULL));
    match from {
        Some(from) => Ok(positions(array, one).find(|&position| position >= from)),
        None if items(array).all(|item| one.is_null() && !item.is_null()) => Ok(None),
        None => Err(Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "initial position must not be null")),
    }
}

/// Whether some element of `wanted` is among those of `array` or, without `is_present`, is not. A NULL equals none.
#[inline]
fn has_any(array: &[u8], wanted: &[u8], is_present: bool) -> bool {
    if array.len().min(wanted.len()) <= SHORT_ARRAY_BYTES {
        return items(wanted).any(|item| (!item.is_null() && items(array).any(|own| own.equals(item))) == is_present);
    }
    let keys: HashSet<_> = items(array).map(|item| item.key).collect();
    items(wanted).any(|item| (!item.is_null() && keys.contains(item.key)) == is_present)
}

/// `value op ANY (array)`. The bits of `orders` say whether the operator holds for less, for equal and for greater.
#[inline(always)]
fn any_element(value: Item, array: &[u8], orders: i32) -> Option<bool> {
    let mut answer = Some(false);
    for item in keys(array) {
        let order = match orders {
            0b010 | 0b101 if value.equals(item) => Ordering::Equal,
            0b010 | 0b101 => Ordering::Less,
            _ => value.key.cmp(item.key),
        };
        if value.is_null() || item.is_null() {
            answer = None;
        } else if orders >> (1 - order as i32) & 1 == 1 {
            return Some(true);
        }
    }
    answer
}

fn construct(call: &Call) -> Result<ArrayRef> {
    let encoder = |(arg, &ty): (&ArrayRef, _)| (Encoder::new(arg, ty), arg.len() - 1);
    let mut encoders: Vec<_> = call.args.iter().zip(call.types).map(encoder).collect();
    if let [(encoder, last)] = &encoders[..]
        && last + 1 == call.rows
        && let Some(arrays) = encoder.arrays_of_one()
    {
        return Ok(arrays);
    }
    let mut out = Output::<List>::new(call);
    for row in 0..call.rows {
        out.push(filled(|draft| {
            encoders.iter_mut().try_for_each(|(encoder, last)| {
                encoder.push(row.min(*last), draft);
                draft.check()
            })
        }))?;
    }
    Ok(out.finish())
}

fn subscript(call: &Call) -> Result<ArrayRef> {
    let (arrays, positions) = (Input::<List>::new(&call.args[0]), Input::<Int>::new(&call.args[1]));
    let (column, last, is_integer) =
        (call.args[0].as_binary(), call.args[0].len() - 1, call.ty.physical().is_integer());
    let (mut decoder, is_long) = (Decoder::new(call.ty), call.has_long_values());
    for row in 0..call.rows {
        let wanted = arrays.optional(row).zip(positions.optional(row));
        match wanted.and_then(|(array, at)| Some((array, usize::try_from(at.checked_sub(lower_bound(array))?).ok()?))) {
            Some((_, at)) if is_integer => decoder.push_integer(nth(Integers::of(column, row.min(last)), at).flatten()),
            wanted => decoder.push(wanted.and_then(|(array, at)| nth(items(array), at)).unwrap_or(Item::NULL)),
        }
        if is_long {
            memory::check()?;
            within_limit(decoder.bytes())?;
        }
    }
    Ok(decoder.finish())
}

/// Unlike `Iterator::nth` it is inlined, so the elements that it passes over are not decoded.
#[inline(always)]
fn nth<T>(mut elements: impl Iterator<Item = T>, at: usize) -> Option<T> {
    for _ in 0..at {
        elements.next()?;
    }
    elements.next()
}

/// Its arguments are the arrays, whether the cast is explicit, and the time zone.
fn cast_elements(call: &Call) -> Result<ArrayRef> {
    let (arrays, to) = (Input::<List>::new(&call.args[0]), call.ty.scalar());
    let column = Column { id: ColumnId(0), ty: call.types[0].scalar() };
    let coercion = if Input::<Bool>::new(&call.args[1]).get(0) { Coercion::Explicit } else { Coercion::Assignment };
    let environment = Environment { time_zone: Input::<Zone>::new(&call.args[2]).get(0), ..Default::default() };
    let cast = Compiled::new(&crate::cast(column.into(), to, coercion, &environment)?, &[column])?;
    let padding_bytes = if let model::Type::Char(length) = to { length as usize } else { 0 };
    let (mut decoder, mut rows) = (Decoder::new(column.ty), Vec::with_capacity(call.rows));
    for row in 0..call.rows {
        let start = decoder.rows();
        for item in items(arrays.optional(row).unwrap_or_default()) {
            decoder.push(item);
            within_limit(decoder.bytes() / 4 + decoder.rows() * padding_bytes)?;
        }
        rows.push(arrays.optional(row).map(|array| (start..decoder.rows(), lower_bound(array))));
    }
    let elements = cast.evaluate(&RecordBatch::try_new(schema_of([column.ty]), vec![decoder.finish()])?)?;
    Ok(from_bounded_elements(&elements, to, rows.into_iter()))
}

/// Its arguments are the arrays, the separator, what stands for a NULL, and the time zone.
fn join(call: &Call) -> Result<ArrayRef> {
    let writer = ArrayWriter::new(&call.args[0], call.types[0].scalar(), Input::<Zone>::new(&call.args[3]).get(0));
    let (arrays, last) = (Input::<List>::new(&call.args[0]), call.args[0].len() - 1);
    let [separators, nulls] = [1, 2].map(|at| Input::<Text>::new(&call.args[at]));
    written(call, |row, out| {
        let Some((_, separator)) = arrays.optional(row).zip(separators.optional(row)) else { return Ok(false) };
        let (null, mut is_first) = (nulls.optional(row), true);
        writer.each(row.min(last), |elements, at| {
            if elements.is_null(at) && null.is_none() || out.len() > crate::value_limit_bytes() {
                return;
            }
            if !std::mem::take(&mut is_first) {
                out.extend_from_slice(separator.as_bytes());
            }
            match null.filter(|_| elements.is_null(at)) {
                Some(null) => out.extend_from_slice(null.as_bytes()),
                None => elements.write_text(at, out),
            }
        });
        Ok(true)
    })
}
