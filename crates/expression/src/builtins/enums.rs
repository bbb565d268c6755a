//! From labels to the values of an enum type. No SQL can call it.

use std::{collections::HashMap, sync::Arc};

use arrow::array::{ArrayRef, AsArray, StringArray};
use model::{
    Error, Expr, Function, Result, SqlState, Type,
    enums::{EnumId, label_of},
};

use super::Builtin;
use crate::{
    Environment,
    array::{from_bounded_elements, lower_bound, to_elements},
    run::{self, Call},
    typing::text,
};

/// Its arguments are a text or an array of texts, the name of the type, and each of that type's values.
pub const ENUM_IN: Builtin = Builtin::new("enum_in", &[], enum_in).failing(|_| true);

/// `labels` is a text, or an array of them if `to` is an array.
pub fn of_labels(labels: Expr, id: EnumId, to: Type, environment: &Environment) -> Result<Expr> {
    let definition =
        environment.enums.get(id).ok_or_else(|| Error::new(SqlState::UNDEFINED_OBJECT, "the enum type was dropped"))?;
    let values = definition.properties.labels.iter().flat_map(|labels| labels.values()).map(text);
    let (is_constant, args) = (matches!(labels, Expr::Literal(..)), [labels, text(definition.full_name())]);
    let call = Expr::call(Function::Builtin(ENUM_IN.id()), Vec::from_iter(args.into_iter().chain(values)), to);
    Ok(if is_constant { Expr::Literal(crate::evaluate_constant(&call)?, to) } else { call })
}

fn enum_in(call: &Call) -> Result<ArrayRef> {
    let constant = |at: usize| call.args[at].as_string::<i32>().value(0);
    let values: HashMap<_, _> = (2..call.args.len()).map(constant).map(|value| (label_of(value), value)).collect();
    let value = |label: &str| {
        let message = || format!("invalid input value for enum {}: \"{label}\"", constant(1));
        values.get(label).copied().ok_or_else(|| Error::new(SqlState::INVALID_TEXT, message()))
    };
    let convert = |labels: &ArrayRef| {
        let values = labels.as_string::<i32>().iter().map(|label| label.map(value).transpose());
        values.collect::<Result<StringArray>>().map(|values| Arc::new(values) as ArrayRef)
    };
    let given = run::spread(call.args[0].clone(), call.rows)?;
    if !call.ty.is_array() {
        return convert(&given);
    }
    let (labels, ends) = to_elements(&given, Type::Text);
    let arrays = given.as_binary::<i64>().iter().zip(ends.windows(2));
    let arrays = arrays.map(|(array, ends)| Some((ends[0] as usize..ends[1] as usize, lower_bound(array?))));
    Ok(from_bounded_elements(&convert(&labels)?, call.ty.scalar(), arrays))
}
