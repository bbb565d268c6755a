//! What a query names but hardly reads. A tool joins every part of its model, and counts ids only to count rows.

use std::collections::HashSet;

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Aggregate, Column, Comparison, Expr, Function, Physical, Type, Value,
    logical::{JoinKind, Logical, Source, WindowFunction},
};

use crate::prepare::{
    conditions::{is_not_null, join_key, restriction, substitute},
    tree::Lowering,
};

/// A left join keeps every left row. If nothing of its right side is `read`, it can only repeat some. So it goes if each has
/// at most one partner, or if repeats are not `counted`.
///
/// The right side's key must be compared as it is: `lower(r.name) = l.name` may hold for several groups by `r.name`.
pub fn drop_unread_join(node: &mut Logical, read: &HashSet<Column>, counted: bool) -> Option<()> {
    let Logical::Join { kind: JoinKind::Left, left, right, on } = node else { return None };
    let (lefts, rights) = (left.columns(), right.columns());
    (!rights.iter().any(|column| read.contains(column)) && !is_volatile(on)).then_some(())?;
    let conditions = on.clone().conjuncts();
    let keys = conditions.iter().filter_map(|it| join_key(it, &lefts, &rights));
    let fixed = keys.filter_map(|key| if let Expr::Column(column) = key.1 { Some(*column) } else { None });
    ((!counted || is_unique(right, &fixed.collect_vec())) && !draws(right)).then_some(())?;
    let input = std::mem::replace(left, Box::new(Logical::Input { columns: vec![] }));
    *node =
        Logical::Map { input, exprs: rights.into_iter().map(|it| (it, Expr::Literal(Value::Null, it.ty))).collect() };
    Some(())
}

/// Whether no two rows agree in all of `columns`, by the text of the query alone. NULLs agree.
fn is_unique(node: &Logical, columns: &[Column]) -> bool {
    let has_all = |keys: &[Column]| keys.iter().all(|key| columns.contains(key));
    let below = |renames: &[(Column, Expr)]| {
        let sources = columns.iter().map(|&column| substitute(&column.into(), renames));
        sources.filter_map(|it| if let Expr::Column(source) = it { Some(source) } else { None }).collect_vec()
    };
    match node {
        Logical::Aggregate { keys, .. } => has_all(keys),
        Logical::Filter { input, condition } => {
            let is_first = |number| condition.clone().conjuncts().iter().any(|it| keeps_only_one(it, number));
            let keeps_firsts = matches!(&**input, Logical::Window { window, .. } if has_all(&window.partition)
                && window.calls.iter().any(|it| it.function == WindowFunction::RowNumber && is_first(it.output)));
            keeps_firsts || is_unique(input, columns)
        }
        Logical::Map { input, exprs } => is_unique(input, &below(exprs)),
        Logical::Window { input, .. } | Logical::Limit { input, .. } => is_unique(input, columns),
        Logical::Union { inputs, columns: all } if let [(input, own)] = &inputs[..] => {
            let kept = all.iter().zip(own).filter(|it| columns.contains(it.0));
            is_unique(input, &kept.map(|it| *it.1).collect_vec())
        }
        _ => false,
    }
}

fn keeps_only_one(condition: &Expr, row_number: Column) -> bool {
    restriction(condition).is_some_and(|it| {
        *it.subject == row_number.into()
            && matches!(
                (it.comparison, &it.values[..]),
                (Comparison::Equal, [_]) | (Comparison::LessOrEqual, [Value::Int(1)])
            )
    })
}

/// Whether it evaluates something volatile, which may be wanted for its effect, as `nextval` is.
fn draws(node: &Logical) -> bool {
    let own = match node {
        Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } => is_volatile(condition),
        Logical::Map { exprs, .. } => exprs.iter().any(|(_, expr)| is_volatile(expr)),
        Logical::Shared { .. } | Logical::Input { .. } => true,
        _ => false,
    };
    own || node.inputs().into_iter().any(draws)
}

impl Lowering<'_> {
    /// `count(x)` asks only whether `x` is NULL. So a text or a UUID is counted by a flag, which is NULL where it is. An outer
    /// join pads both alike, so the flag can be made at the scan, and the value need not travel.
    pub fn count_flags(&mut self, node: &mut Logical) {
        let Logical::Aggregate { input, keys, calls } = node else { return };
        let others = calls.iter().filter(|call| call.function != Aggregate::Count).flat_map(|call| call.args.clone());
        let needed = others.chain(keys.iter().copied()).collect_vec();
        for call in calls.iter_mut().filter(|call| call.function == Aggregate::Count) {
            let [value] = call.args[..] else { continue };
            let is_wide = matches!(value.ty.physical(), Physical::Utf8 | Physical::Bytes16);
            let Some(scan) = scan_of(input, value).filter(|_| is_wide && !needed.contains(&value)) else { continue };
            let flag = self.names.column(self.names.of(value).to_owned(), Type::Boolean);
            let unknown = Expr::Literal(Value::Null, Type::Boolean);
            let is_there = Expr::call(Function::Or, [is_not_null(value), unknown], Type::Boolean);
            let expr = if is_never_null(scan, value) { Expr::TRUE } else { is_there };
            let input = Box::new(std::mem::replace(scan, Logical::Input { columns: vec![] }));
            (*scan, call.args) = (Logical::Map { input, exprs: vec![(flag, expr)] }, vec![flag]);
        }
    }
}

/// The scan or the reader of a shared result, with its filter, from which `column` comes through joins that do not read it.
fn scan_of(node: &mut Logical, column: Column) -> Option<&mut Logical> {
    let is_scan =
        |node: &Logical| matches!(node, Logical::Scan { source: Source::Table(_), .. } | Logical::Shared { .. });
    node.columns().contains(&column).then_some(())?;
    if is_scan(node) || matches!(node, Logical::Filter { input, .. } if is_scan(input)) {
        return Some(node);
    }
    match node {
        Logical::Join { left, right, on, .. } if !on.columns().contains(&column) => {
            scan_of(left, column).or_else(|| scan_of(right, column))
        }
        Logical::Filter { input, .. } | Logical::Map { input, .. } => scan_of(input, column),
        _ => None,
    }
}

fn is_never_null(node: &Logical, column: Column) -> bool {
    match node {
        Logical::Scan { source, columns, .. } => columns.iter().any(|it| it.1 == column && source.is_never_null(it.0)),
        _ => node.inputs().into_iter().any(|input| is_never_null(input, column)),
    }
}
