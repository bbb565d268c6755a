//! The few values that a scan wants of one column: the literals of `=` and IN, or the keys of a join's small side.

use arrow::array::ArrayRef;
use model::{Column, Comparison, Expr, Function, Value, hash::key_hashes};

pub(crate) struct Keys {
    /// The column's index among those of the request.
    pub column: usize,
    /// In order, each once. A row whose value has another key hash is of no use.
    pub hashes: Vec<u64>,
}

impl Keys {
    pub fn new(column: usize, values: &ArrayRef) -> Self {
        let mut hashes = key_hashes(std::slice::from_ref(values), values.len());
        hashes.sort_unstable();
        hashes.dedup();
        Self { column, hashes }
    }

    /// Those from the lowest hash to the highest.
    pub fn within(&self, (low, high): (u64, u64)) -> &[u64] {
        let from_low = &self.hashes[self.hashes.partition_point(|&hash| hash < low)..];
        &from_low[..from_low.partition_point(|&hash| hash <= high)]
    }
}

/// The column that `condition` compares with a list of literals, and those. They may be of a wider type, which hashes alike.
pub(crate) fn listed(condition: &Expr) -> Option<(Column, ArrayRef)> {
    let mut pairs = Vec::new();
    alternatives(condition, &mut pairs)?;
    let subject = pairs.first()?.0;
    let column = subject.hashes_as()?;
    let values = pairs.iter().map(|&(of, item)| match item {
        Expr::Literal(value, ty) if of == subject && ty.physical() == subject.ty().physical() => Some(value),
        _ => None,
    });
    Some((column, Value::to_array(subject.ty(), values.collect::<Option<Vec<_>>>()?)))
}

/// Adds the two sides of each equality, if `condition` is true only where one of those is.
fn alternatives<'a>(condition: &'a Expr, pairs: &mut Vec<(&'a Expr, &'a Expr)>) -> Option<()> {
    let Expr::Call { function, args, .. } = condition else { return None };
    match (function, &args[..]) {
        (Function::Or, _) => return args.iter().try_for_each(|arg| alternatives(arg, pairs)),
        (Function::Compare(Comparison::Equal), [item @ Expr::Literal(..), subject] | [subject, item]) => {
            pairs.push((subject, item));
        }
        (Function::In, [subject, list @ ..]) => pairs.extend(list.iter().map(|item| (subject, item))),
        _ => return None,
    }
    Some(())
}
