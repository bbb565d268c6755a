use std::{borrow::Cow, ops::RangeInclusive};

use arrow::array::{Array, ArrayRef};
use model::{Column, Comparison, Expr, Function, Physical, Type, Value, long_numeric};

use crate::index::Bounds;

const MICROS_PER_DAY: i64 = 86_400_000_000;

/// The part of a condition that bounds can answer. Columns go by their position in the table.
#[derive(Debug)]
pub(crate) enum Test {
    All(Vec<Test>),
    Any(Vec<Test>),
    Null(Operand),
    NotNull(Operand),
    Compare(Operand, Comparison, Value),
    /// The values are in order, and none is NULL.
    In(Operand, Vec<Value>),
    Constant(Holds),
}

/// For how many of some rows a condition is true. A NULL result is not true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Holds {
    Never,
    Perhaps,
    Always,
}

/// A column, perhaps cast in a way that keeps its order and multiplies its stored numbers by `factor`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Operand {
    position: usize,
    factor: i128,
    to_numeric: bool,
    /// The scale of the stored numbers, if they are cast to long numerics.
    long_from_scale: Option<u8>,
}

impl Test {
    /// `position_of` has no answer for a column that is not stored.
    pub fn new(condition: &Expr, position_of: &impl Fn(Column) -> Option<usize>) -> Self {
        Self::parse(condition, position_of).unwrap_or(Self::Constant(Holds::Perhaps))
    }

    /// For a column of type `ty` whose values must be among these. It never says that all rows pass.
    pub fn among(position: usize, ty: Type, values: &ArrayRef) -> Self {
        let (ours, theirs) = (ty.arrow(), values.data_type());
        if !(ours == *theirs || ours.is_integer() && theirs.is_integer()) || ty.physical() == Physical::KeyedBytes {
            return Self::Constant(Holds::Perhaps);
        }
        let rows = (0..values.len()).filter(|&row| values.is_valid(row));
        let mut values: Vec<_> = rows.map(|row| Value::from_array(values, row)).collect();
        values.sort_unstable();
        let operand = Operand { position, factor: 1, to_numeric: false, long_from_scale: None };
        Self::All(vec![Self::In(operand, values), Self::Constant(Holds::Perhaps)])
    }

    fn parse(condition: &Expr, position_of: &impl Fn(Column) -> Option<usize>) -> Option<Self> {
        let operand = |expr| Operand::parse(expr, position_of);
        let (function, args) = match condition {
            Expr::Literal(Value::Boolean(true), _) => return Some(Self::Constant(Holds::Always)),
            Expr::Literal(..) => return Some(Self::Constant(Holds::Never)),
            Expr::Column(_) => {
                return Some(Self::Compare(operand(condition)?, Comparison::Equal, Value::Boolean(true)));
            }
            Expr::Call { function, args, .. } => (function, args),
        };
        let parts = || args.iter().map(|arg| Self::new(arg, position_of)).collect();
        Some(match (function, &args[..]) {
            (Function::And, _) => Self::All(parts()),
            (Function::Or, _) => Self::Any(parts()),
            (Function::IsNull, [arg]) => Self::Null(operand(arg)?),
            (Function::Not, [Expr::Call { function: Function::IsNull, args, .. }]) => Self::NotNull(operand(&args[0])?),
            (Function::Compare(comparison), [left, right]) => {
                Self::Compare(operand(left).or_else(|| operand(right))?, facing(*comparison, left), {
                    literal(right, left.ty()).or_else(|| literal(left, right.ty()))?
                })
            }
            (Function::In, [first, list @ ..]) => {
                let mut values = list.iter().map(|item| literal(item, first.ty())).collect::<Option<Vec<_>>>()?;
                values.sort_unstable();
                Self::In(operand(first)?, values)
            }
            _ => return None,
        })
    }

    /// The stored integers that pass, if it compares a column of such with a constant and they are one range.
    pub fn stored_range(&self) -> Option<RangeInclusive<i64>> {
        let Self::Compare(Operand { factor, long_from_scale: None, .. }, comparison, value) = self else { return None };
        let number = match *value {
            Value::Int(number) if *factor == 1 => number.into(),
            Value::Numeric(digits) => digits,
            _ => return None,
        };
        let at_most = i64::try_from(number.div_euclid(*factor)).ok()?;
        let at_least = at_most.checked_add((number.rem_euclid(*factor) > 0).into())?;
        Some(match comparison {
            Comparison::Equal => at_least..=at_most,
            Comparison::Less => i64::MIN..=at_least.checked_sub(1)?,
            Comparison::LessOrEqual => i64::MIN..=at_most,
            Comparison::Greater => at_most.checked_add(1)?..=i64::MAX,
            Comparison::GreaterOrEqual => at_least..=i64::MAX,
            Comparison::NotEqual | Comparison::NotDistinct => return None,
        })
    }

    pub fn holds<'a>(&self, bounds_of: &impl Fn(usize) -> &'a Bounds) -> Holds {
        let answer = |never, always| match (never, always) {
            (true, _) => Holds::Never,
            (_, true) => Holds::Always,
            _ => Holds::Perhaps,
        };
        let by_range = |operand: &Operand, judge: &dyn Fn(&Value, &Value) -> (bool, bool)| {
            let bounds = bounds_of(operand.position);
            let (never, always) = operand.range(bounds).map_or((false, false), |(min, max)| judge(&min, &max));
            answer(never || !bounds.has_values, always && !bounds.has_nulls)
        };
        match self {
            Self::Constant(holds) => *holds,
            Self::All(parts) => {
                // Each column's bounds are a miss of the processor's cache.
                let both =
                    |all: Holds, part: &Self| Some(all.min(part.holds(bounds_of))).filter(|&it| it != Holds::Never);
                parts.iter().try_fold(Holds::Always, both).unwrap_or(Holds::Never)
            }
            Self::Any(parts) => parts.iter().map(|part| part.holds(bounds_of)).max().unwrap_or(Holds::Never),
            Self::Null(of) => answer(!bounds_of(of.position).has_nulls, !bounds_of(of.position).has_values),
            Self::NotNull(of) => answer(!bounds_of(of.position).has_values, !bounds_of(of.position).has_nulls),
            Self::Compare(operand, comparison, value) => by_range(operand, &|min, max| {
                let (outside, only) = (value < min || value > max, value == min && value == max);
                match comparison {
                    Comparison::Equal | Comparison::NotDistinct => (outside, only),
                    Comparison::NotEqual => (only, outside),
                    Comparison::Less => (min >= value, max < value),
                    Comparison::LessOrEqual => (min > value, max <= value),
                    Comparison::Greater => (max <= value, min > value),
                    Comparison::GreaterOrEqual => (max < value, min >= value),
                }
            }),
            Self::In(operand, values) => by_range(operand, &|min, max| {
                let first_inside =
                    values.get(values.partition_point(|value| value < min)).filter(|value| *value <= max);
                (first_inside.is_none(), min == max)
            }),
        }
    }
}

impl Operand {
    fn parse(expr: &Expr, position_of: &impl Fn(Column) -> Option<usize>) -> Option<Self> {
        let (column, to) = match expr {
            Expr::Column(column) => (column, column.ty),
            Expr::Call { function: Function::Cast, args, ty } => match &args[..] {
                [Expr::Column(column)] if column.ty.widens_to(*ty) => (column, *ty),
                _ => return None,
            },
            _ => return None,
        };
        let (from, to) = (column.ty.physical(), to.physical());
        let factor = match (from, to) {
            (Physical::Days, Physical::Timestamp { is_utc: false }) => MICROS_PER_DAY.into(),
            (Physical::Decimal(from), Physical::Decimal(to)) => 10_i128.checked_pow((to.scale - from.scale).into())?,
            (_, Physical::Decimal(to)) => 10_i128.checked_pow(to.scale.into())?,
            _ => 1,
        };
        let long_from_scale = match (from, to) {
            (Physical::Decimal(from), Physical::KeyedBytes) => Some(from.scale),
            (from, _) => (from != to && to == Physical::KeyedBytes).then_some(0),
        };
        Some(Self {
            position: position_of(*column)?,
            factor,
            to_numeric: matches!(to, Physical::Decimal(_)),
            long_from_scale,
        })
    }

    fn range<'a>(self, bounds: &'a Bounds) -> Option<(Cow<'a, Value>, Cow<'a, Value>)> {
        let times = |number: i128| number.checked_mul(self.factor);
        let long = |digits: i128, scale: u8| {
            let mut bytes = Vec::new();
            long_numeric::write_fixed(digits, scale.into(), &mut bytes);
            Some(Cow::Owned(Value::LongNumeric(long_numeric::key(&bytes).into())))
        };
        let cast = |value: &'a Value| match *value {
            Value::Int(number) if let Some(scale) = self.long_from_scale => long(number.into(), scale),
            Value::Numeric(digits) if let Some(scale) = self.long_from_scale => long(digits, scale),
            Value::Int(number) if self.to_numeric => Some(Cow::Owned(Value::Numeric(times(number.into())?))),
            _ if self.factor == 1 => Some(Cow::Borrowed(value)),
            Value::Int(number) => Some(Cow::Owned(Value::Int(times(number.into())?.try_into().ok()?))),
            Value::Numeric(digits) => Some(Cow::Owned(Value::Numeric(times(digits)?))),
            _ => Some(Cow::Borrowed(value)),
        };
        let range = bounds.range.as_ref()?;
        Some((cast(&range.min)?, cast(&range.max)?))
    }
}

/// The value of a literal that is not NULL and can be compared with values of type `ty`.
fn literal(expr: &Expr, ty: Type) -> Option<Value> {
    match expr {
        // Bounds are keys, which know nothing of scales or padding.
        Expr::Literal(Value::LongNumeric(bytes), of) if of.physical() == ty.physical() => {
            Some(Value::LongNumeric(long_numeric::key(bytes).into()))
        }
        Expr::Literal(value, of) if *value != Value::Null && of.arrow() == ty.arrow() => Some(value.clone()),
        _ => None,
    }
}

/// The comparison as it reads with the literal on the right.
fn facing(comparison: Comparison, left: &Expr) -> Comparison {
    match (left, comparison) {
        (Expr::Literal(..), Comparison::Less) => Comparison::Greater,
        (Expr::Literal(..), Comparison::LessOrEqual) => Comparison::GreaterOrEqual,
        (Expr::Literal(..), Comparison::Greater) => Comparison::Less,
        (Expr::Literal(..), Comparison::GreaterOrEqual) => Comparison::LessOrEqual,
        _ => comparison,
    }
}
