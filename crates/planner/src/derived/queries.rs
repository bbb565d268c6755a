//! The whole queries that fill a derived table and keep it up, and its definition as text.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Expr, Table,
    derived::{Definition, Lag},
    logical::{JoinKind, Names, Query, Source},
};

use super::algebra::{Algebra, width};
use crate::prepare::conditions::substitute;

/// All rows of the table `stored`. `bases` has the definition's tables, in any order.
pub fn build(definition: &Definition, bases: &[Arc<Table>], stored: &Arc<Table>) -> Query {
    let mut algebra = Algebra { definition, bases, names: &mut Names::default() };
    let rows = match definition.is_copy() {
        true => algebra.copied(Source::Table(algebra.base(0))),
        false => algebra.rolled_up().0,
    };
    let rows = algebra.as_stored(rows, stored);
    algebra.query(rows)
}

/// The write that makes `stored` complete through `lag.through`, which must be its snapshot. `None` if only a new build can.
///
/// For a rollup these are rows to append. For a copy they are changes, as those of an UPDATE.
pub fn upkeep(definition: &Definition, bases: &[Arc<Table>], stored: &Arc<Table>, lag: &Lag) -> Option<Query> {
    let mut algebra = Algebra { definition, bases, names: &mut Names::default() };
    let rows = if definition.is_copy() {
        algebra.changes_of_copy(stored, lag)
    } else {
        let difference = algebra.difference(lag)?;
        let net = algebra.netted(difference);
        algebra.as_stored(net, stored)
    };
    Some(algebra.query(rows))
}

/// One row for each group of a rollup, to replace all that `stored` has.
pub fn consolidate(definition: &Definition, stored: &Arc<Table>) -> Query {
    let mut algebra = Algebra { definition, bases: &[], names: &mut Names::default() };
    let columns = stored.columns.iter().take(width(definition)).map(|it| algebra.names.column(&it.name, it.ty));
    let columns = columns.collect_vec();
    let rows = (algebra.stored(stored, columns.iter().copied().enumerate().collect()), columns);
    let rows = if definition.is_copy() { rows } else { algebra.netted(rows) };
    let rows = algebra.as_stored(rows, stored);
    algebra.query(rows)
}

/// For people to read. It looks like SQL, but leaves out casts and quotes.
pub fn describe(definition: &Definition, bases: &[Arc<Table>]) -> String {
    let mut algebra = Algebra { definition, bases, names: &mut Names::default() };
    let (labels, binding) = (algebra.labels(), algebra.bound());
    let all = |conditions: &[Expr]| {
        expression::display(&substitute(&Expr::all(conditions.to_vec()), &binding), algebra.names)
    };
    let mut text = format!("SELECT {} FROM", labels.join(", "));
    for side in definition.sides() {
        let name = |at| [algebra.base(at).full_name().to_string(), algebra.alias(at)].into_iter().dedup().join(" ");
        let (first, names) = (&definition.relations[side.start], side.clone().map(name).join(" CROSS JOIN "));
        text += &match first.kind() {
            JoinKind::Inner => format!("{} {names}", if side.start == 0 { "" } else { "," }),
            kind => format!(" {} JOIN {names} ON {}", format!("{kind:?}").to_uppercase(), all(first.on())),
        };
    }
    if !definition.conditions.is_empty() {
        text += &format!(" WHERE {}", all(&definition.conditions));
    }
    if !definition.is_copy() && !definition.keys.is_empty() {
        text += &format!(" GROUP BY {}", (1..=definition.keys.len()).join(", "));
    }
    text
}
