//! The casts between OIDs and integers.

use model::{Error, SqlState};

use super::{Builtin, fallible, kinds::*, total};
use crate::formats::catalog::oid_and_name;

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    total!("oid_of_integer", (number: Int) -> Big, i64::from(number.cast_unsigned())),
    fallible!("oid_of_bigint", (number: Big) -> Big,
        i64::from(u32::try_from(number).map_err(|_| Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "OID out of range"))?)),
    total!("integer_of_oid", (oid: Big) -> Int, oid as i32),
    total!("oid_of_name", (named: Bytea) -> Big, i64::from(oid_and_name(named).0)),
];
