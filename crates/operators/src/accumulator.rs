//! What each aggregate keeps for a set of rows. Groups and window frames both use these.

use std::{cmp::Ordering, sync::Arc};

use arrow::{array::*, datatypes::*};
use expression::{CoMoments, DistinctSketch, LongPowerSums, Moments, PowerSums, QuantileSketch};
use model::{
    Aggregate, Error, Float, Physical, Result, SqlState, Type, Value,
    form::{Form, flatten},
    hash::interval_nanos,
};

use crate::{
    bitwise::Bitwise,
    cells::{CellStore, Cells, each_integer, is_integer, nulls_of},
    concatenation::Concatenation,
    few_groups::FewGroups,
    long_numerics::{LongExtreme, LongSum},
    sketches::Sketched,
};

/// The default value stands for no rows. Merging never fails: an overflow is remembered, and raised by `finish`.
pub trait Accumulator: Clone + Default + Send + Sync + 'static {
    /// Whether `heap_bytes` can be above zero.
    const USES_HEAP: bool = false;

    /// An argument of any form, in one that `add` can read.
    fn readable(arg: &ArrayRef) -> ArrayRef {
        flatten(arg)
    }

    /// Calls `visit` with the accumulator of each single row, NULL or not, and with that row's element of `beside`.
    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, visit: impl FnMut(B, Self));

    fn merge(&mut self, later: &Self);

    fn finish(accumulators: &[Self], ty: Type) -> Result<ArrayRef>;

    fn heap_bytes(&self) -> usize {
        0
    }

    /// As `add`, but a group at a time. False if it has no such way, and has done nothing.
    fn add_to_few(_: &mut [Self], _: &FewGroups, _arg: &ArrayRef) -> bool {
        false
    }

    /// Merges each row of `arg` into the accumulator of its group, and returns by how much their heap bytes grew.
    fn add(accumulators: &mut [Self], groups: &[u32], arg: &ArrayRef) -> isize {
        match nulls_of(arg) {
            // A copy stays in registers.
            None if let [only] = accumulators => {
                let mut copy = only.clone();
                Self::each(arg, 0..groups.len(), |_, one| copy.merge(&one));
                *only = copy;
            }
            None => Self::each(arg, groups.iter().enumerate(), |(row, &group), one| {
                prefetch_ahead(accumulators, groups, row);
                accumulators[group as usize].merge(&one);
            }),
            Some(nulls) => Self::each(arg, groups.iter().enumerate().zip(nulls), |((row, &group), valid), one| {
                prefetch_ahead(accumulators, groups, row);
                if valid {
                    accumulators[group as usize].merge(&one);
                }
            }),
        }
        0
    }
}

/// A processor overlaps loads that miss its cache by itself, but few loads that are each followed by stores.
#[inline(always)]
pub fn prefetch_ahead<A>(accumulators: &[A], groups: &[u32], row: usize) {
    const AHEAD_ROWS: usize = 32;
    vectors::prefetch(accumulators, groups.get(row + AHEAD_ROWS).map_or(0, |&group| group as usize));
}

/// Makes something that is generic over the accumulator.
pub trait WithAccumulator {
    type Made;

    fn with<A: Accumulator>(self) -> Self::Made;
}

/// `ty` is the type of the result.
pub fn choose<W: WithAccumulator>(function: Aggregate, ty: Type, maker: W) -> W::Made {
    fn extreme<W: WithAccumulator, const GREATEST: bool>(ty: Type, maker: W) -> W::Made {
        match ty.physical() {
            _ if is_integer(ty) => maker.with::<Extreme<i64, GREATEST>>(),
            Physical::Decimal(_) => maker.with::<Extreme<i128, GREATEST>>(),
            Physical::KeyedBytes => maker.with::<LongExtreme<GREATEST>>(),
            Physical::Float32 | Physical::Float64 => maker.with::<Extreme<Float, GREATEST>>(),
            Physical::Interval => maker.with::<Extreme<Interval, GREATEST>>(),
            _ => maker.with::<ExtremeBytes<GREATEST>>(),
        }
    }
    match (function, ty.physical()) {
        (Aggregate::Count, _) => maker.with::<Count<false>>(),
        (Aggregate::SumCounts, _) => maker.with::<Count<true>>(),
        (Aggregate::Sum, Physical::Float32) => maker.with::<FloatSum<true>>(),
        (Aggregate::Sum, Physical::Float64) => maker.with::<FloatSum<false>>(),
        (Aggregate::Sum, Physical::Interval) => maker.with::<IntervalSum>(),
        (Aggregate::Sum, Physical::KeyedBytes) => maker.with::<LongSum>(),
        (Aggregate::Sum, _) => maker.with::<ExactSum>(),
        (Aggregate::Min, _) => extreme::<W, false>(ty, maker),
        (Aggregate::Max, _) => extreme::<W, true>(ty, maker),
        (Aggregate::Moments | Aggregate::MergeMoments, _) => maker.with::<Moments>(),
        (Aggregate::CoMoments, _) => maker.with::<CoMoments>(),
        (Aggregate::PowerSums, _) => maker.with::<PowerSums>(),
        (Aggregate::LongPowerSums, _) => maker.with::<LongPowerSums>(),
        (Aggregate::BitAnd, _) => maker.with::<Bitwise<'&'>>(),
        (Aggregate::BitOr, _) => maker.with::<Bitwise<'|'>>(),
        (Aggregate::BitXor, _) => maker.with::<Bitwise<'^'>>(),
        (Aggregate::DistinctSketch, _) => maker.with::<Sketched<DistinctSketch>>(),
        (Aggregate::QuantileSketch, _) => maker.with::<Sketched<QuantileSketch>>(),
        (Aggregate::StringAgg, _) => maker.with::<Concatenation>(),
    }
}

fn flat_or_narrow(array: &ArrayRef) -> ArrayRef {
    if Form::of(array) == Form::Narrow { array.clone() } else { flatten(array) }
}

/// The argument of `count(*)`: that many rows, none of them NULL.
pub fn no_argument(rows: usize) -> ArrayRef {
    Arc::new(StructArray::new_empty_fields(rows, None))
}

/// Counts rows, or adds up counts. No query lives long enough to count to 2^63, but counts can be multiplied.
#[derive(Clone, Default)]
struct Count<const OF_COUNTS: bool>(i64);

impl<const OF_COUNTS: bool> Accumulator for Count<OF_COUNTS> {
    fn readable(arg: &ArrayRef) -> ArrayRef {
        if OF_COUNTS { flatten(arg) } else { Arc::new(StructArray::new_empty_fields(arg.len(), arg.logical_nulls())) }
    }

    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        match OF_COUNTS {
            true => each_integer(arg, beside, |b, count| visit(b, Self(count))),
            false => beside.take(arg.len()).for_each(|b| visit(b, Self(1))),
        }
    }

    fn add_to_few(accumulators: &mut [Self], few: &FewGroups, arg: &ArrayRef) -> bool {
        let Some(counts) = (if OF_COUNTS { few.sums(arg) } else { Some(few.counts(arg)) }) else { return false };
        accumulators.iter_mut().zip(counts).for_each(|(total, count)| total.merge(&Self(count)));
        true
    }

    fn merge(&mut self, later: &Self) {
        self.0 = if OF_COUNTS { self.0.saturating_add(later.0) } else { self.0 + later.0 };
    }

    fn finish(accumulators: &[Self], _: Type) -> Result<ArrayRef> {
        match accumulators.iter().any(|it| it.0 == i64::MAX) {
            true => Err(out_of_range("bigint out of range")),
            false => Ok(Arc::new(Int64Array::from_iter_values(accumulators.iter().map(|it| it.0)))),
        }
    }
}

/// Counts its carries, so that whether it overflows does not depend on the order of the rows.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(8))]
struct ExactSum {
    sum: i128,
    carries: i32,
    any: bool,
}

impl Accumulator for ExactSum {
    fn readable(arg: &ArrayRef) -> ArrayRef {
        flat_or_narrow(arg)
    }

    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        let one = |sum| Self { sum, carries: 0, any: true };
        match arg.data_type() {
            DataType::Decimal64(..) | DataType::Decimal128(..) => {
                i128::each(arg, beside, |b, value| visit(b, one(value)))
            }
            _ => each_integer(arg, beside, |b, value| visit(b, one(value.into()))),
        }
    }

    fn add_to_few(accumulators: &mut [Self], few: &FewGroups, arg: &ArrayRef) -> bool {
        let Some(sums) = few.sums(arg) else { return false };
        for ((total, sum), count) in accumulators.iter_mut().zip(sums).zip(few.counts(arg)) {
            total.merge(&Self { sum: sum.into(), carries: 0, any: count > 0 });
        }
        true
    }

    #[inline(always)]
    fn merge(&mut self, later: &Self) {
        let (sum, carried) = self.sum.overflowing_add(later.sum);
        if carried || later.carries != 0 {
            std::hint::cold_path();
            let carry = if carried { later.sum.signum() as i32 } else { 0 };
            self.carries = self.carries.saturating_add(later.carries).saturating_add(carry);
        }
        self.sum = sum;
        self.any |= later.any;
    }

    fn finish(accumulators: &[Self], ty: Type) -> Result<ArrayRef> {
        let (range, overflow) = match ty.physical() {
            Physical::Decimal(numeric) => {
                let greatest = 10_i128.pow(numeric.precision.into()) - 1;
                (-greatest..=greatest, "numeric field overflow")
            }
            _ => (i64::MIN.into()..=i64::MAX.into(), "bigint out of range"),
        };
        if accumulators.iter().any(|it| it.carries != 0 || !range.contains(&{ it.sum })) {
            return Err(out_of_range(overflow));
        }
        let nulls = accumulators.iter().any(|it| !it.any).then(|| accumulators.iter().map(|it| it.any).collect());
        let sums = accumulators.iter().map(|it| it.sum);
        Ok(match ty.physical() {
            Physical::Decimal(_) => Arc::new(Decimal128Array::new(sums.collect(), nulls).with_data_type(ty.arrow())),
            _ => Arc::new(Int64Array::new(sums.map(|sum| sum as i64).collect(), nulls)),
        })
    }
}

/// Reals are rounded after every step, as in PostgreSQL.
#[derive(Clone, Default)]
struct FloatSum<const REAL: bool> {
    sum: Option<f64>,
    overflowed: bool,
}

impl<const REAL: bool> Accumulator for FloatSum<REAL> {
    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        Float::each(arg, beside, |b, value| visit(b, Self { sum: Some(value.0), overflowed: false }));
    }

    #[inline(always)]
    fn merge(&mut self, later: &Self) {
        self.overflowed |= later.overflowed;
        let (Some(a), Some(b)) = (self.sum, later.sum) else {
            self.sum = self.sum.or(later.sum);
            return;
        };
        let sum = if REAL { f64::from(a as f32 + b as f32) } else { a + b };
        self.overflowed |= sum.is_infinite() && a.is_finite() && b.is_finite();
        self.sum = Some(sum);
    }

    fn finish(accumulators: &[Self], ty: Type) -> Result<ArrayRef> {
        match accumulators.iter().any(|it| it.overflowed) {
            true => Err(out_of_range("value out of range: overflow")),
            false => Ok(array_of(ty, accumulators.iter().map(|it| it.sum.map(Float)))),
        }
    }
}

/// Months, days and nanoseconds, each too wide to overflow.
#[derive(Clone, Default)]
struct IntervalSum(Option<(i128, i128, i128)>);

impl Accumulator for IntervalSum {
    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        Interval::each(arg, beside, |b, Interval(value)| {
            visit(b, Self(Some((value.months.into(), value.days.into(), value.nanoseconds.into()))));
        });
    }

    fn merge(&mut self, later: &Self) {
        if let Some((months, days, nanos)) = later.0 {
            let sum = self.0.get_or_insert_default();
            *sum = (sum.0 + months, sum.1 + days, sum.2 + nanos);
        }
    }

    fn finish(accumulators: &[Self], ty: Type) -> Result<ArrayRef> {
        let narrow = |(months, days, nanos): (i128, i128, i128)| -> Result<_, std::num::TryFromIntError> {
            Ok(Interval(IntervalMonthDayNano::new(months.try_into()?, days.try_into()?, nanos.try_into()?)))
        };
        match accumulators.iter().map(|it| it.0.map(narrow).transpose()).collect::<Result<Vec<_>, _>>() {
            Ok(sums) => Ok(array_of(ty, sums.into_iter())),
            Err(_) => Err(Error::new(SqlState::DATETIME_OVERFLOW, "interval out of range")),
        }
    }
}

impl Accumulator for Moments {
    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        match arg.as_binary_opt::<i32>() {
            Some(states) => beside.zip(states).for_each(|(b, it)| visit(b, Self::from_bytes(it.unwrap_or_default()))),
            None => Float::each(arg, beside, |b, Float(value)| visit(b, Self::of(value))),
        }
    }

    fn merge(&mut self, later: &Self) {
        self.add(later);
    }

    fn finish(accumulators: &[Self], _: Type) -> Result<ArrayRef> {
        match accumulators.iter().any(Self::has_overflowed) {
            true => Err(out_of_range("value out of range: overflow")),
            false => Ok(Arc::new(accumulators.iter().map(|it| it.to_bytes()).collect::<BinaryArray>())),
        }
    }
}

impl Accumulator for PowerSums {
    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        match (arg.as_binary_opt::<i32>(), arg.data_type()) {
            (Some(states), _) => {
                beside.zip(states).for_each(|(b, it)| visit(b, Self::from_bytes(it.unwrap_or_default())))
            }
            (_, DataType::Decimal128(..)) => i128::each(arg, beside, |b, digits| visit(b, Self::of(digits))),
            _ => each_integer(arg, beside, |b, value| visit(b, Self::of(value.into()))),
        }
    }

    fn merge(&mut self, later: &Self) {
        self.add(later);
    }

    fn finish(accumulators: &[Self], _: Type) -> Result<ArrayRef> {
        Ok(Arc::new(accumulators.iter().map(|it| it.to_bytes()).collect::<BinaryArray>()))
    }
}

/// A value of fixed size, in PostgreSQL's order.
trait Scalar: Copy + Send + Sync + 'static {
    fn each<B>(array: &ArrayRef, beside: impl Iterator<Item = B>, visit: impl FnMut(B, Self));

    fn compare(&self, other: &Self) -> Ordering;

    fn value(self, ty: Type) -> Value;
}

impl Scalar for i64 {
    fn each<B>(array: &ArrayRef, beside: impl Iterator<Item = B>, visit: impl FnMut(B, Self)) {
        each_integer(array, beside, visit);
    }

    fn compare(&self, other: &Self) -> Ordering {
        self.cmp(other)
    }

    fn value(self, ty: Type) -> Value {
        if ty.physical() == Physical::Boolean { Value::Boolean(self != 0) } else { Value::Int(self) }
    }
}

impl Scalar for i128 {
    fn each<B>(array: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        match array.as_primitive_opt::<Decimal64Type>() {
            Some(narrow) => beside.zip(narrow.values()).for_each(|(b, &value)| visit(b, value.into())),
            None => beside.zip(array.as_primitive::<Decimal128Type>().values()).for_each(|(b, &value)| visit(b, value)),
        }
    }

    fn compare(&self, other: &Self) -> Ordering {
        self.cmp(other)
    }

    fn value(self, _: Type) -> Value {
        Value::Numeric(self)
    }
}

impl Scalar for Float {
    fn each<B>(array: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        match array.as_primitive_opt::<Float32Type>() {
            Some(reals) => beside.zip(reals.values()).for_each(|(b, &value)| visit(b, Self(value.into()))),
            None => beside.zip(array.as_primitive::<Float64Type>().values()).for_each(|(b, &v)| visit(b, Self(v))),
        }
    }

    fn compare(&self, other: &Self) -> Ordering {
        self.cmp(other)
    }

    fn value(self, _: Type) -> Value {
        Value::Float(self)
    }
}

#[derive(Clone, Copy)]
struct Interval(IntervalMonthDayNano);

impl Scalar for Interval {
    fn each<B>(array: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        beside.zip(array.as_primitive::<IntervalMonthDayNanoType>().values()).for_each(|(b, &v)| visit(b, Self(v)));
    }

    fn compare(&self, other: &Self) -> Ordering {
        interval_nanos(self.0).cmp(&interval_nanos(other.0))
    }

    fn value(self, _: Type) -> Value {
        Value::Interval { months: self.0.months, days: self.0.days, nanos: self.0.nanoseconds }
    }
}

fn array_of<T: Scalar>(ty: Type, values: impl Iterator<Item = Option<T>>) -> ArrayRef {
    Value::to_array(ty, &values.map(|value| value.map_or(Value::Null, |value| value.value(ty))).collect::<Vec<_>>())
}

/// The least or the greatest value. Of equal ones it keeps the last, as PostgreSQL does.
#[derive(Clone)]
struct Extreme<T, const GREATEST: bool>(Option<T>);

impl<T, const GREATEST: bool> Default for Extreme<T, GREATEST> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Scalar, const GREATEST: bool> Accumulator for Extreme<T, GREATEST> {
    fn readable(arg: &ArrayRef) -> ArrayRef {
        flat_or_narrow(arg)
    }

    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        T::each(arg, beside, |b, value| visit(b, Self(Some(value))));
    }

    #[inline(always)]
    fn merge(&mut self, later: &Self) {
        let worse = if GREATEST { Ordering::Less } else { Ordering::Greater };
        if later.0.is_some_and(|later| self.0.is_none_or(|best| later.compare(&best) != worse)) {
            self.0 = later.0;
        }
    }

    fn finish(accumulators: &[Self], ty: Type) -> Result<ArrayRef> {
        Ok(array_of(ty, accumulators.iter().map(|it| it.0)))
    }
}

/// The value is shared, because many window frames have the same one.
#[derive(Clone, Default)]
struct ExtremeBytes<const GREATEST: bool>(Option<Arc<[u8]>>);

impl<const GREATEST: bool> ExtremeBytes<GREATEST> {
    fn is_beaten_by(&self, value: &[u8]) -> bool {
        self.0.as_deref().is_none_or(|best| if GREATEST { value > best } else { value < best })
    }
}

impl<const GREATEST: bool> Accumulator for ExtremeBytes<GREATEST> {
    const USES_HEAP: bool = true;

    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        let cells = Cells::new(arg);
        beside.zip(0..arg.len()).for_each(|(b, row)| visit(b, Self(Some(cells.get(row).into()))));
    }

    fn merge(&mut self, later: &Self) {
        if later.0.as_deref().is_some_and(|value| self.is_beaten_by(value)) {
            self.clone_from(later);
        }
    }

    fn finish(accumulators: &[Self], ty: Type) -> Result<ArrayRef> {
        let mut cells = CellStore::new(ty);
        accumulators.iter().for_each(|accumulator| cells.push(accumulator.0.as_deref()));
        cells.array(0..accumulators.len())
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |value| value.len() + ALLOCATION_BYTES)
    }

    fn add(accumulators: &mut [Self], groups: &[u32], arg: &ArrayRef) -> isize {
        add_cells(accumulators, groups, arg, |accumulator, value| {
            if accumulator.is_beaten_by(value) {
                accumulator.0 = Some(value.into());
            }
        })
    }
}

/// Reference counts, and what the allocator rounds up.
pub const ALLOCATION_BYTES: usize = 24;

pub(crate) fn add_cells<A: Accumulator>(
    accumulators: &mut [A],
    groups: &[u32],
    arg: &ArrayRef,
    add: impl Fn(&mut A, &[u8]),
) -> isize {
    let (cells, nulls, mut grown_bytes) = (Cells::new(arg), nulls_of(arg), 0);
    for (row, &group) in groups.iter().enumerate().filter(|(row, _)| nulls.is_none_or(|nulls| nulls.is_valid(*row))) {
        let accumulator = &mut accumulators[group as usize];
        grown_bytes -= accumulator.heap_bytes() as isize;
        add(accumulator, cells.get(row));
        grown_bytes += accumulator.heap_bytes() as isize;
    }
    grown_bytes
}

pub(crate) fn out_of_range(message: &str) -> Error {
    Error::new(SqlState::NUMERIC_OUT_OF_RANGE, message)
}
