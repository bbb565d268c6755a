//! A LIMIT comes before the outer joins that cannot change it.
//!
//! A left join gives each of its left rows at least one row. So if the order reads only the left side, the first `n` rows
//! of the join come from the first `n` of that side. The LIMIT above stays, since a left row may have several matches.
//! An inner join, or a filter in between, may drop all of those `n`, and so stops it.

use expression::is_volatile;
use model::{
    SortKey,
    logical::{JoinKind, Logical},
};

/// The first rows meet on one node. More than this many are better joined where they are.
const MAX_ROWS: u64 = 10_000;

/// Limits `input` below its topmost outer joins, and says whether it has any.
pub fn limit_early(input: &mut Logical, order: &[SortKey], count: u64) -> bool {
    let decides = |side: &Logical| {
        let columns = side.columns();
        order.iter().all(|key| columns.contains(&key.column))
    };
    match input {
        _ if count > MAX_ROWS => false,
        Logical::Map { input, exprs } => {
            decides(input) && !exprs.iter().any(|(_, expr)| is_volatile(expr)) && limit_early(input, order, count)
        }
        Logical::Join { kind: JoinKind::Left | JoinKind::Mark(_), left, on, .. }
            if decides(left) && !is_volatile(on) =>
        {
            if !limit_early(left, order, count) {
                let input = Box::new(std::mem::replace(&mut **left, Logical::Input { columns: vec![] }));
                **left = Logical::Limit { input, order: order.to_vec(), offset: 0, count: Some(count) };
            }
            true
        }
        _ => false,
    }
}
