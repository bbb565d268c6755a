//! The net changes that a subscription makes to one table, as one write that reads them from `Logical::Input`.
//!
//! As in PostgreSQL's own subscribers, identity columns take the source's values, no foreign key acts, and a change to a row
//! that is not here is passed over.

use std::sync::Arc;

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{
    Column, Comparison, Expr, FullName, Result, Table, Type,
    logical::{JoinKind, Logical, WindowFunction},
};

use super::{
    WriteBinder,
    effects::{Chosen, Effect, Target},
    insert::{Given, Values, targets},
};
use crate::{KeyUse, Statement, Write, bind::query::Scope, lower::tree, parse::Name};

/// The input has the new value of each of `columns`. Unless all changes are inserts, there follow the old value of each of
/// `identity`, whether there is an old row, whether there is a new one, and whether each of `sometimes_kept` is kept.
#[derive(Clone, Debug)]
pub struct ReplicatedChanges {
    pub table: FullName,
    pub columns: Vec<String>,
    /// These three are places among `columns`.
    pub identity: Vec<usize>,
    pub sometimes_kept: Vec<usize>,
    /// No update changes them.
    pub always_kept: Vec<usize>,
    pub inserts: bool,
    pub updates: bool,
    pub deletes: bool,
    /// The old values may be NULL, and several changes may have the same. Each then takes one of the rows that have them.
    pub may_repeat: bool,
    /// It fails with 21000 if the old values of a change are those of several rows.
    pub counts_rows: bool,
    /// As `Chosen::are_few`.
    pub are_few: bool,
}

/// One reading of the input.
struct Changes {
    plan: Logical,
    new: Values,
    old: Vec<Expr>,
    has_old: Expr,
    has_new: Expr,
    is_kept: Vec<Column>,
}

impl WriteBinder<'_, '_> {
    pub fn replicate(&mut self, changes: &ReplicatedChanges) -> Result<Statement> {
        self.is_replicating = true;
        let FullName { schema, name } = changes.table.clone();
        let (target, scan) = self.named_target(&Name { database: None, schema: Some(schema), name }, &None)?;
        let positions = targets(&target.table, Some(&changes.columns))?;
        if !changes.updates && !changes.deletes {
            return self.replicate_inserts(target.table, &positions);
        }
        let mut input = self.read_changes(&target.table, &positions, changes)?;
        let identity = changes.identity.iter().map(|&at| Expr::from(target.row[positions[at]])).collect_vec();
        let (scan, on) = match changes.may_repeat {
            true => {
                let again = self.read_changes(&target.table, &positions, changes)?;
                self.pair_equal_rows((scan, identity), &mut input, again, changes.counts_rows)?
            }
            false => (scan, izip!(input.old.clone(), identity).map(|(old, own)| equal(old, own)).collect()),
        };
        let mut plan = self.join_changes(tree::take(&mut input.plan), scan, on, (changes.inserts, &input.has_old));
        if changes.counts_rows && !changes.may_repeat {
            let same_change = self.queries.compute(&mut plan, input.old.clone())?;
            plan = self.each_once(plan, same_change, tree::not(input.has_old.clone()));
        }
        let effects = self.effects_of(&target, &positions, changes, input)?;
        let chosen = Chosen { plan, effects, order: Vec::new(), are_few: changes.are_few };
        self.change_rows("MERGE", target, chosen, (&[], Scope::default()))
    }

    fn replicate_inserts(&mut self, table: Arc<Table>, positions: &[usize]) -> Result<Statement> {
        let (columns, values) = self.columns_from_outside(&table, positions)?;
        let given = Given { plan: Logical::Input { columns }, values, order: Vec::new() };
        let (steps, query) = self.numbered_rows(&table, given)?;
        let (tag, keys, returning) = ("INSERT", KeyUse::Adds, Vec::new());
        Ok(Statement::Write(Box::new(Write {
            tag,
            table,
            steps,
            query,
            keys,
            returning,
            rounds: None,
            if_several_rows: None,
        })))
    }

    fn read_changes(&mut self, table: &Table, positions: &[usize], changes: &ReplicatedChanges) -> Result<Changes> {
        let (new_columns, new) = self.columns_from_outside(table, positions)?;
        let identity = changes.identity.iter().map(|&at| positions[at]).collect_vec();
        let (old_columns, old) = self.columns_from_outside(table, &identity)?;
        let mut flag = |name: &str| self.queries.builder.names.column(name, Type::Boolean);
        let (has_old, has_new) = (flag("has_old"), flag("has_new"));
        let is_kept = changes.sometimes_kept.iter().map(|_| flag("is_kept")).collect_vec();
        let plan =
            Logical::Input { columns: [new_columns, old_columns, vec![has_old, has_new], is_kept.clone()].concat() };
        let old = identity.iter().map(|at| old[at].clone()).collect();
        Ok(Changes { plan, new, old, has_old: has_old.into(), has_new: has_new.into(), is_kept })
    }

    /// Numbers the changes and the table's rows within each group of equal old values, and gives the rows with the conditions
    /// that pair equal numbers. Only the rows that a second reading of the input names are numbered.
    fn pair_equal_rows(
        &mut self,
        (mut scan, identity): (Logical, Vec<Expr>),
        input: &mut Changes,
        mut again: Changes,
        counts_rows: bool,
    ) -> Result<(Logical, Vec<Expr>)> {
        let own = self.exact_values(&mut scan, identity)?;
        let named = self.exact_values(&mut again.plan, again.old)?;
        let are_same =
            |others: &[Column]| izip!(others, &own).map(|(&it, &own)| tree::same(it, own, false)).collect_vec();
        scan = tree::join(JoinKind::Semi, scan, tree::filter(again.plan, [again.has_old]), are_same(&named));
        if counts_rows {
            scan = self.each_once(scan, own.clone(), Expr::FALSE);
        }
        let old = self.exact_values(&mut input.plan, input.old.clone())?;
        let builder = &mut self.queries.builder;
        let group = [old.clone(), input.has_old.columns()].concat();
        let wanted = builder.number(&mut input.plan, WindowFunction::RowNumber, group, Vec::new());
        let number = builder.number(&mut scan, WindowFunction::RowNumber, own.clone(), Vec::new());
        Ok((scan, [are_same(&old), vec![equal(wanted.into(), number.into()), input.has_old.clone()]].concat()))
    }

    /// Columns that are equal only where the values are the same: 1.0 and 1.00 are different rows, and `json` has no equality.
    fn exact_values(&mut self, plan: &mut Logical, values: Vec<Expr>) -> Result<Vec<Column>> {
        let exact = |value: Expr| match value.ty().scalar() {
            Type::LongNumeric | Type::Real | Type::Double | Type::Interval | Type::Json | Type::Jsonb => {
                self.queries.cast(value, Type::Text, Coercion::Explicit)
            }
            Type::Bpchar if value.ty().is_array() => self.queries.cast(value, Type::Text, Coercion::Explicit),
            // A cast would drop its trailing spaces.
            Type::Bpchar => {
                let text = self.queries.call("concat", vec![value.clone()])?;
                Ok(tree::choose(tree::is_null(value), tree::null(Type::Text), text))
            }
            _ => Ok(value),
        };
        let values = values.into_iter().map(exact).try_collect()?;
        self.queries.compute(plan, values)
    }

    /// Keeps the inserts, and the other changes that have found their row.
    fn join_changes(
        &mut self,
        input: Logical,
        mut scan: Logical,
        on: Vec<Expr>,
        (inserts, has_old): (bool, &Expr),
    ) -> Logical {
        if !inserts {
            return tree::join(JoinKind::Inner, input, scan, on);
        }
        let is_absent = self.absence_from(&mut scan);
        let applies = tree::any([tree::not(has_old.clone()), tree::not(is_absent)]);
        tree::filter(tree::join(JoinKind::Left, input, scan, on), [applies])
    }

    fn effects_of(
        &mut self,
        Target { table, row, .. }: &Target,
        positions: &[usize],
        changes: &ReplicatedChanges,
        Changes { new, has_old, has_new, is_kept, .. }: Changes,
    ) -> Result<Vec<(Expr, Effect)>> {
        let mut effects = Vec::new();
        if changes.updates {
            let is_dropped = |at: usize| table.properties.hidden.contains(&at) && table.random_key() != Some(at);
            let kept =
                |(at, &column): (usize, &Column)| if is_dropped(at) { tree::null(column.ty) } else { column.into() };
            let mut updated = row.iter().enumerate().map(kept).collect_vec();
            for (place, &at) in positions.iter().enumerate().filter(|(place, _)| !changes.always_kept.contains(place)) {
                updated[at] = match changes.sometimes_kept.iter().position(|&it| it == place) {
                    Some(flag) => tree::choose(is_kept[flag].into(), row[at].into(), new[&at].clone()),
                    None => new[&at].clone(),
                };
            }
            effects.push((Expr::all([has_old.clone(), has_new.clone()]), Effect::Update(updated)));
        }
        if changes.deletes {
            effects.push((tree::not(has_new), Effect::Delete));
        }
        if changes.inserts {
            effects.push((tree::not(has_old), Effect::Insert(self.with_defaults(table, new)?)));
        }
        Ok(effects)
    }
}

fn equal(left: Expr, right: Expr) -> Expr {
    left.compare(Comparison::Equal, right)
}
