//! The cluster version that each function needs. A test holds this against the functions that each release had.

use std::{collections::HashMap, sync::LazyLock};

use model::{ClusterVersion, Expr, Function, FunctionId, Value};

use super::{Builtin, arrays, number_picture, numerics, pattern, periods, picture, similarity, summaries, try_cast};

/// Of the functions that came after cluster version 5.
static SINCE: LazyLock<HashMap<FunctionId, ClusterVersion>> = LazyLock::new(|| {
    let of_arrays = arrays::ALL.iter().filter_map(|builtin| match builtin.name() {
        "array_prepend" | "array_upper" | "from_zero" => Some((builtin, ClusterVersion::V6)),
        "bucket_among" => Some((builtin, ClusterVersion::V7)),
        _ => None,
    });
    let of_version_9: [&[Builtin]; _] = [
        periods::ALL,
        number_picture::ALL,
        numerics::SCALES,
        picture::OF_INTERVALS,
        similarity::ALL,
        summaries::ALL,
        try_cast::ALL,
    ];
    let of_version_9 = of_version_9.into_iter().flatten().map(|builtin| (builtin, ClusterVersion::V9));
    of_arrays.chain(of_version_9).map(|(builtin, since)| (builtin.id(), since)).collect()
});

pub fn function_since(id: FunctionId) -> ClusterVersion {
    SINCE.get(&id).copied().unwrap_or_default()
}

/// It leaves the call's arguments aside.
pub fn call_since(call: &Expr) -> ClusterVersion {
    match call {
        Expr::Call { function: Function::Builtin(id), .. } => function_since(*id),
        _ => ClusterVersion::V1,
    }
}

/// For a call that an older build cannot read in a stored text, although it has every function that the call becomes.
pub fn spelling_since(name: &str, args: &[Expr]) -> ClusterVersion {
    let takes_pattern = matches!(name, "~" | "~*" | "!~" | "!~*" | "substring") || name.starts_with("regexp_");
    let looks_around = takes_pattern
        && matches!(args, [_, Expr::Literal(Value::Text(pattern), _), ..] if pattern::has_lookaround(pattern));
    if looks_around || matches!(name, "num_nulls" | "num_nonnulls") { ClusterVersion::V9 } else { ClusterVersion::V1 }
}
