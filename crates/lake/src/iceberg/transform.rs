//! From a column's value to that of its partition.

use std::fmt;

use anyhow::{Context, Result};
use chrono::{Datelike, NaiveDate};
use model::{Type, Value};

use super::values::{MICROS_PER_DAY, bucket};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transform {
    Identity,
    Bucket(u32),
    Truncate(u32),
    Year,
    Month,
    Day,
    Hour,
    Void,
    /// A reader needs to know no transform.
    Unknown,
}

impl Transform {
    pub fn parse(name: &str) -> Self {
        let argument = |start| name.strip_prefix(start)?.strip_suffix(']')?.parse().ok().filter(|&it: &i32| it > 0);
        match name {
            "identity" => Self::Identity,
            "year" => Self::Year,
            "month" => Self::Month,
            "day" => Self::Day,
            "hour" => Self::Hour,
            "void" => Self::Void,
            _ if let Some(count) = argument("bucket[") => Self::Bucket(count as u32),
            _ => argument("truncate[").map_or(Self::Unknown, |width| Self::Truncate(width as u32)),
        }
    }

    pub(super) fn takes(self, ty: Type) -> bool {
        use Type::*;
        match self {
            Self::Identity | Self::Void => true,
            Self::Bucket(_) => !matches!(ty, Boolean | Real | Double),
            Self::Truncate(_) => matches!(ty, Integer | BigInt | Numeric(_) | Text | Bytea),
            Self::Year | Self::Month | Self::Day => matches!(ty, Date | Timestamp | TimestampTz),
            Self::Hour => matches!(ty, Timestamp | TimestampTz),
            Self::Unknown => false,
        }
    }

    pub(super) fn result_type(self, source: Type) -> Type {
        match self {
            Self::Bucket(_) | Self::Year | Self::Month | Self::Hour => Type::Integer,
            Self::Day => Type::Date,
            Self::Identity | Self::Truncate(_) | Self::Void | Self::Unknown => source,
        }
    }

    /// For a type that it `takes`.
    pub fn apply(self, value: Value, ty: Type) -> Result<Value> {
        let days = |number: i64| if ty == Type::Date { number } else { number.div_euclid(MICROS_PER_DAY) };
        let months = |number| {
            let date = NaiveDate::from_epoch_days(days(number).try_into().ok()?)?;
            Some(i64::from(date.year() - 1970) * 12 + i64::from(date.month0()))
        };
        let narrow = |number: i64| i32::try_from(number).ok().map(|_| Value::Int(number));
        let result = match (self, value) {
            (Self::Void, _) | (_, Value::Null) => Some(Value::Null),
            (Self::Identity, value) => Some(value),
            (Self::Bucket(count), value) => bucket(&value, count).map(|it| Value::Int(it.into())),
            (Self::Truncate(width), Value::Int(number)) => {
                let cut = number.checked_sub(number.rem_euclid(width.into()));
                cut.and_then(|cut| if ty == Type::Integer { narrow(cut) } else { Some(Value::Int(cut)) })
            }
            (Self::Truncate(width), Value::Numeric(digits)) => {
                Some(Value::Numeric(digits - digits.rem_euclid(width.into())))
            }
            (Self::Truncate(width), Value::Text(text)) => {
                Some(Value::Text(text.chars().take(width as usize).collect()))
            }
            (Self::Truncate(width), Value::Bytes(bytes)) => {
                Some(Value::Bytes(bytes.into_iter().take(width as usize).collect()))
            }
            (Self::Year, Value::Int(number)) => months(number).map(|months| Value::Int(months.div_euclid(12))),
            (Self::Month, Value::Int(number)) => months(number).map(Value::Int),
            (Self::Day, Value::Int(number)) => narrow(days(number)),
            (Self::Hour, Value::Int(micros)) => narrow(micros.div_euclid(MICROS_PER_DAY / 24)),
            _ => None,
        };
        result.with_context(|| format!("a value is out of the range of the partition transform {self}"))
    }
}

impl fmt::Display for Transform {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bucket(count) => write!(f, "bucket[{count}]"),
            Self::Truncate(width) => write!(f, "truncate[{width}]"),
            other => f.write_str(&format!("{other:?}").to_lowercase()),
        }
    }
}
