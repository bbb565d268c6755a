//! TRY_CAST. The plan holds only the value and the type, so no rewrite can take the cast out of its protection.

use arrow::array::ArrayRef;
use model::{Column, ColumnId, Result};

use super::{
    Builtin,
    kinds::{Input, Zone},
};
use crate::{Coercion, Environment, run, run::Call};

pub const ALL: &[Builtin] = &[Builtin::new("try_cast", &[], try_cast)];

fn try_cast(call: &Call) -> Result<ArrayRef> {
    let environment = Environment { time_zone: Input::<Zone>::new(&call.args[1]).get(0), ..Environment::default() };
    let value = Column { id: ColumnId(0), ty: call.types[0] };
    run::null_where_it_fails(
        &crate::cast(value.into(), call.ty, Coercion::Explicit, &environment)?,
        value,
        &call.args[0],
    )
}
