//! What a plan by ranges must have beyond the right rows on each node: one order throughout, and one set of bounds.

use itertools::Itertools;
use model::{
    Result, SortKey,
    plan::{Exchange, Operator, Plan, Route, Scan, Source, Stage},
};

use crate::validate::require;

pub fn check(stage: &Stage) -> Result<()> {
    let operators = stage.operators();
    for plan in operators.iter().filter(|plan| plan.operator == Operator::Unpack) {
        require(restores_order(plan).is_some(), "packed rows could come out of order")?;
    }
    let cuts = operators.iter().filter_map(|plan| match &plan.operator {
        Operator::Ranges(ranges) => Some((ranges.output, (ranges, source(&plan.inputs[1])))),
        _ => None,
    });
    for alike in cuts.into_group_map().into_values().filter(|alike| alike.len() > 1) {
        let is_fixed = matches!(
            alike[0].1.operator,
            Operator::Held { .. } | Operator::Values(_) | Operator::Scan(Scan { source: Source::Kept(_), .. })
        );
        require(is_fixed && alike.iter().all_equal(), "two readings could cut their rows into different ranges")?;
    }
    Ok(())
}

/// Frames are in order if each node has sorted one range of that same order, and they are sorted by their positions.
fn restores_order(unpack: &Plan) -> Option<()> {
    let by_position = unpack.inputs.first()?;
    let pack = source(by_position.inputs.first()?);
    let sort = pack.inputs.first()?;
    let moved = sort.inputs.first()?;
    let Operator::Ranges(ranges) = &moved.inputs.first()?.operator else { return None };
    let is_sorted_by = |plan: &Plan, wanted: &[SortKey]| matches!(&plan.operator, Operator::Sort { order, count: None } if order == wanted);
    let &[column, frame] = &pack.columns[..] else { return None };
    let is_right = pack.operator == Operator::Pack
        && is_sorted_by(by_position, &[SortKey { column, descending: false, nulls_first: false }])
        && by_position.columns == [frame]
        && is_sorted_by(sort, &ranges.order)
        && sort.columns == unpack.columns
        && matches!(moved.operator, Operator::Exchange(Exchange { route: Route::ToRange(_), .. }));
    is_right.then_some(())
}

/// What an exchange reads, or else the plan itself.
fn source(plan: &Plan) -> &Plan {
    if let Operator::Exchange(_) = plan.operator { &plan.inputs[0] } else { plan }
}
