//! A window over the result of another with the same partitions and order, as when gaps are found and then counted.
//!
//! Each stream of a window that sorts has whole partitions, one after another and each in order. A filter or an expression
//! leaves that so. The later window then needs neither to deal its rows out nor to sort them (journal 3222).

use model::{
    Column, Expr, SortKey,
    logical::Window,
    plan::{Operator, Plan},
};

use super::numbering;

/// Whether each stream of `input` has whole partitions of `window`, in its order.
///
/// The partitions must be the same: those by `a, b` would part the rows of one `a` among the streams.
pub fn suits(input: &Plan, window: &Window) -> bool {
    has_order(input, window.partition.clone(), window.order.clone()).is_some()
}

fn has_order(mut plan: &Plan, mut partition: Vec<Column>, mut order: Vec<SortKey>) -> Option<()> {
    loop {
        match &plan.operator {
            Operator::Filter(_) => {}
            Operator::Map(exprs) => {
                for key in partition.iter_mut().chain(order.iter_mut().map(|key| &mut key.column)) {
                    match exprs.iter().find(|(column, _)| column.id == key.id) {
                        Some((_, Expr::Column(source))) if source.ty == key.ty => *key = *source,
                        Some(_) => return None,
                        None => {}
                    }
                }
            }
            Operator::Window(earlier) => {
                let has_all = |all: &[Column], some: &[Column]| some.iter().all(|column| all.contains(column));
                let is_alike = has_all(&partition, &earlier.partition) && has_all(&earlier.partition, &partition);
                let sorts = !numbering::is_enough_for(earlier);
                return (is_alike && sorts && earlier.order.starts_with(&order)).then_some(());
            }
            _ => return None,
        }
        plan = &plan.inputs[0];
    }
}
