//! MERGE: a join of the source with the table, in which each row takes the first WHEN clause that fits it.

use expression::Constraint;
use itertools::izip;
use model::{
    Column, Comparison, Expr, Function, Result, Table, Type,
    logical::{Logical, WindowFunction},
};

use super::{
    WriteBinder,
    effects::{Chosen, Effect, Target},
    insert::{Values, fit, is_default, overridden},
};
use crate::{
    Statement,
    bind::query::{Clause, Kind, Scope, is_listed},
    lower::{bigint, tree},
    parse::{Cell, Merge, MergeAction, Overriding},
};

const IN_MERGE: Clause = Clause::Plain("MERGE");

impl WriteBinder<'_, '_> {
    pub fn merge(&mut self, merge: &Merge) -> Result<Statement> {
        merge.with.iter().try_for_each(|with| self.queries.with(with))?;
        let (target, mut scan) = self.named_target(&merge.table, &merge.alias)?;
        let (mut both, source) =
            (self.in_written_order(target.scope()), self.queries.joins(&merge.source, &Scope::default())?);
        both.append(source.scope.clone())?;
        let (are_few, order) = (is_listed(&source.plan), source.order.breaking_ties_of(&[]));

        let on = self.within(both.clone(), Clause::Plain("JOIN conditions"), |binder| {
            binder.queries.condition(&merge.on, "JOIN/ON")
        })?;
        let partners = self.partners_in(&on, &target);
        let inserts = merge.clauses.iter().any(|clause| !clause.is_matched);
        let is_absent = if inserts { self.absence_from(&mut scan) } else { Expr::FALSE };
        let mut plan =
            self.queries.join_plans(if inserts { Kind::Left } else { Kind::Inner }, source.plan, scan, on)?;

        // A CASE that gives the number of each row's effect, or NULL.
        let (mut choice, mut effects) = (Vec::new(), Vec::new());
        for clause in &merge.clauses {
            self.within(if clause.is_matched { both.clone() } else { source.scope.clone() }, IN_MERGE, |binder| {
                let fits = if clause.is_matched { tree::not(is_absent.clone()) } else { is_absent.clone() };
                choice.push(match &clause.condition {
                    Some(condition) => tree::choose(fits, binder.queries.condition(condition, "WHEN")?, Expr::FALSE),
                    None => fits,
                });
                let effect = binder.effect_of(&clause.action, &target)?;
                choice.push(if effect.is_some() { bigint(effects.len() as u64) } else { tree::null(Type::BigInt) });
                effects.extend(effect);
                Ok(())
            })?;
        }
        choice.push(tree::null(Type::BigInt));
        if effects.is_empty() {
            // No row has its number.
            effects.push(Effect::Delete);
        }

        self.within(both, IN_MERGE, |binder| {
            let number = Expr::from(
                binder.queries.compute(&mut plan, vec![Expr::call(Function::Case, choice, Type::BigInt)])?[0],
            );
            plan = tree::filter(plan, [tree::not(tree::is_null(number.clone()))]);
            if effects.iter().any(|effect| !matches!(effect, Effect::Insert(_))) {
                // Without the partners, all rows that match nothing would meet on one node.
                let partners = binder.queries.builder.compute(&mut plan, partners.into_iter().filter(|_| inserts));
                plan = binder.each_once(plan, [target.address(), partners].concat(), is_absent);
            }
            let applies = (0..).map(|own| number.clone().compare(Comparison::Equal, bigint(own)));
            let chosen = Chosen { plan, effects: applies.zip(effects).collect(), order, are_few };
            binder.change_rows("MERGE", target, chosen, (&[], Scope::default()))
        })
    }

    /// The values of the source that `on` equates with the target's. All rows that match one target row agree in them.
    fn partners_in(&self, on: &Expr, target: &Target) -> Vec<Expr> {
        let partner = |condition: Expr| {
            let is_plain = self.queries.placeholders(&condition).is_empty() && !expression::is_volatile(&condition);
            let Expr::Call { function: Function::Compare(Comparison::Equal | Comparison::NotDistinct), args, .. } =
                condition
            else {
                return None;
            };
            let (of_target, mut others): (Vec<_>, Vec<_>) =
                args.into_iter().partition(|side| side.columns().iter().all(|column| target.row.contains(column)));
            others.pop().filter(|other| is_plain && !of_target.is_empty() && tree::hazards(other).is_empty())
        };
        on.clone().conjuncts().into_iter().filter_map(partner).collect()
    }

    /// Fails if two rows that are not `absent` from the table agree in the columns of `same_row`.
    pub(super) fn each_once(&mut self, mut plan: Logical, same_row: Vec<Column>, absent: Expr) -> Logical {
        let number = self.queries.builder.number(&mut plan, WindowFunction::RowNumber, same_row, Vec::new());
        let is_first = Expr::from(number).compare(Comparison::Equal, bigint(1));
        let rule = (tree::any([absent, is_first]), "MERGE command cannot affect row a second time".into());
        tree::filter(plan, [expression::checked(Expr::TRUE, Constraint::Once, vec![rule])])
    }

    fn effect_of(&mut self, action: &MergeAction, target: &Target) -> Result<Option<Effect>> {
        Ok(Some(match action {
            MergeAction::Nothing => return Ok(None),
            MergeAction::Delete => Effect::Delete,
            MergeAction::Update(assignments) => self.update(target, assignments)?,
            MergeAction::Insert { columns, overriding, row } => {
                Effect::Insert(self.inserted_row(&target.table, columns.as_deref(), *overriding, row)?)
            }
        }))
    }

    fn inserted_row(
        &mut self,
        table: &Table,
        listed: Option<&[String]>,
        overriding: Overriding,
        row: &[Cell],
    ) -> Result<Vec<Expr>> {
        let (mut targets, mut given) = (self.written_columns(table, listed)?, Values::new());
        fit(&mut targets, row.len(), listed.is_some())?;
        self.queries.note_written(table, model::acl::Privileges::INSERT, &targets);
        for (cell, at) in izip!(row, targets).filter(|(cell, _)| !is_default(cell)) {
            let value = self.queries.cell(cell, table, at)?;
            if !overridden(table, at, overriding, || false)? {
                given.insert(at, value);
            }
        }
        self.with_defaults(table, given)
    }
}
