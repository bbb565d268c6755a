//! From rows that are to be inserted, updated or deleted, to the changes that `Write::query` delivers.
//!
//! UPDATE, DELETE, MERGE and ON CONFLICT DO UPDATE differ only in how they choose rows, and an effect for each.

use std::sync::Arc;

use itertools::{Itertools, izip};
use model::{
    Column, Error, Expr, Function, Generated, Result, SortKey, SqlState, Table, Type, Value,
    acl::Privileges,
    dependencies::Mention,
    logical::{JoinKind, Logical, Source},
};
use sqlparser::ast;

use super::{
    Values, WriteBinder, fail,
    insert::{generated_always, targets},
};
use crate::{
    KeyUse, Statement, Write,
    bind::{
        query::{Scope, scope_of},
        resolve::action_text,
    },
    lower::tree,
    parse::{Assignments, Cell},
};

/// The table that a statement changes, and what a scan of it delivers.
pub struct Target {
    pub table: Arc<Table>,
    alias: Option<String>,
    pub row: Vec<Column>,
    pub id: [Column; 2],
}

/// The rows to change. No row of the table is among them twice.
pub struct Chosen {
    pub plan: Logical,
    /// Each row meets exactly one of the conditions, which are cheap to repeat.
    pub effects: Vec<(Expr, Effect)>,
    /// That in which they draw from sequences, and are returned.
    pub order: Vec<SortKey>,
    /// They are about as many as the statement lists, so the coordinator had best look them up and write them itself.
    pub are_few: bool,
}

/// A new row has a value for each of the table's columns.
pub enum Effect {
    Insert(Vec<Expr>),
    Update(Vec<Expr>),
    Delete,
}

impl Target {
    pub fn scope(&self) -> Scope {
        scope_of(&self.table, self.alias.as_ref(), &self.row)
    }

    /// What it takes to delete a row: its id, and the columns that tell its shard.
    pub fn address(&self) -> Vec<Column> {
        self.id.into_iter().chain(self.table.key().iter().map(|&at| self.row[at])).collect()
    }

    /// Of a deleted row's values only the distribution key is needed.
    fn deleted_value(&self, at: usize) -> Expr {
        if self.table.key().contains(&at) { self.row[at].into() } else { tree::null(self.row[at].ty) }
    }
}

impl Effect {
    fn new_row(&self) -> Option<&[Expr]> {
        if let Self::Insert(row) | Self::Update(row) = self { Some(row) } else { None }
    }

    fn updates_any(&self, positions: &[usize], target: &Target) -> bool {
        matches!(self, Self::Update(new) if positions.iter().any(|&at| new[at] != target.row[at].into()))
    }
}

impl WriteBinder<'_, '_> {
    /// Also gives the scan.
    pub fn target(&mut self, table: Arc<Table>, alias: &Option<String>) -> (Target, Logical) {
        let alias = self.written_alias(alias);
        let label = alias.clone().unwrap_or_else(|| table.name.clone());
        let row = self.queries.row_of(&table, &label);
        self.queries.need_select_to_name(&table, &row);
        let id = ["row_write", "row_number"]
            .map(|name| self.queries.builder.names.column(format!("{label}.{name}"), Type::BigInt));
        let columns = row.iter().copied().chain(id).enumerate().collect();
        let scan = Logical::Scan { source: Source::Table(table.clone()), alias: label, columns };
        (Target { table, alias, row, id }, scan)
    }

    /// A condition for above an outer join, which holds where that has found no row of `scan`. It does not look at the row's
    /// id, since no condition on that may reach a scan.
    pub fn absence_from(&mut self, scan: &mut Logical) -> Expr {
        let matched = self.queries.builder.names.column("matched", Type::Boolean);
        *scan = tree::map(tree::take(scan), vec![(matched, Expr::TRUE)]);
        tree::is_null(matched.into())
    }

    pub fn update(&mut self, target: &Target, assignments: &Assignments) -> Result<Effect> {
        self.update_knowing(target, assignments, Values::new())
    }

    /// `known` has the values of some of the assignments.
    pub fn update_knowing(
        &mut self,
        Target { table, row, .. }: &Target,
        assignments: &Assignments,
        mut known: Values,
    ) -> Result<Effect> {
        if let Some(name) = assignments.iter().map(|(name, _)| name).duplicates().next() {
            return fail(SqlState::SYNTAX_ERROR, format!("multiple assignments to same column \"{name}\""));
        }
        let names = assignments.iter().map(|(name, _)| name.clone()).collect_vec();
        let kept = |(at, &column): (usize, &Column)| {
            let is_dropped = table.properties.hidden.contains(&at) && table.random_key() != Some(at);
            if is_dropped { tree::null(column.ty) } else { column.into() }
        };
        let mut new = row.iter().enumerate().map(kept).collect_vec();
        let positions = targets(table, Some(&names))?;
        self.queries.note_written(table, Privileges::UPDATE, &positions);
        self.queries.own_writes.updated.extend(&positions);
        let cells = izip!(assignments.iter().map(|(_, cell)| cell), positions);
        self.queries.widen_for_row(table, cells.clone());
        for (cell, position) in cells {
            let generated = table.properties.sequences.get(&position).map(|sequence| sequence.generated);
            if generated == Some(Generated::Always) && !matches!(cell, Cell::Default) {
                return Err(generated_always("cannot update", &table.columns[position].name));
            }
            new[position] = known.remove(&position).map_or_else(|| self.queries.cell(cell, table, position), Ok)?;
        }
        Ok(Effect::Update(new))
    }

    /// RETURNING can name the `others` beside the target.
    pub fn change_rows(
        &mut self,
        tag: &'static str,
        target: Target,
        Chosen { mut plan, effects, order, are_few }: Chosen,
        (returning, others): (&[ast::SelectItem], Scope),
    ) -> Result<Statement> {
        let table = &target.table;
        for (_, effect) in &effects {
            self.queries.need_to_write(
                table,
                match effect {
                    Effect::Insert(_) => Privileges::INSERT,
                    Effect::Update(..) => Privileges::UPDATE,
                    Effect::Delete => Privileges::DELETE,
                },
            );
        }
        let deletes = effects.iter().any(|(_, effect)| matches!(effect, Effect::Delete));
        let updates = |columns: &[usize]| effects.iter().any(|(_, effect)| effect.updates_any(columns, &target));
        if !self.is_replicating {
            self.check_no_action_follows(table, deletes, updates)?;
        }
        let value = |at: usize| {
            by_effect(&effects, |it| it.new_row().map_or_else(|| target.deleted_value(at), |new| new[at].clone()))
        };
        let mut values = (0..table.columns.len()).map(value).collect_vec();
        let adds = by_effect(&effects, |effect| boolean(effect.new_row().is_some()));

        let mut kept = [target.address(), adds.columns(), order.iter().map(|key| key.column).collect()].concat();
        if !returning.is_empty() {
            kept.extend(plan.columns().into_iter().filter(|&column| others.has(column)));
        }
        self.queries.draw_in_order_of(values.iter());
        self.queries.draw(&mut plan, values.iter_mut(), (&kept, &order))?;
        let new = self.compute_row(table, &mut plan, values)?;
        let only_deletes = adds == Expr::FALSE;
        let is_added =
            if only_deletes { adds } else { tree::choose(adds, self.checked(Expr::TRUE, table, &new)?, Expr::FALSE) };
        let is_added = self.queries.compute(&mut plan, vec![is_added])?[0];

        let (written, mut returned) = ([&new[..], &target.address(), &[is_added]].concat(), Vec::new());
        if !returning.is_empty() {
            let mut scope = scope_of(table, target.alias.as_ref(), if only_deletes { &target.row } else { &new });
            scope.append(others)?;
            self.queries.need_select_to_name(table, &new);
            returned = self.returned(returning, scope, &mut plan, (&written, &order))?;
        } else if are_few {
            returned = self.end_listed_step(&mut plan, written, &order)?;
        }

        let output = match effects.iter().any(|(_, effect)| effect.updates_any(table.key(), &target)) {
            true => self.in_two_changes(&target, &mut plan, &new, is_added)?,
            false => new.into_iter().chain(target.id).chain([is_added]).collect(),
        };
        let adds_keys = |(_, effect): &(_, Effect)| {
            matches!(effect, Effect::Insert(_))
                || table.properties.enforced_keys().any(|(_, key)| effect.updates_any(&key.columns, &target))
        };
        let keys = if effects.iter().any(adds_keys) { KeyUse::Adds } else { KeyUse::Keeps };
        let (steps, query) =
            (std::mem::take(&mut self.queries.steps), self.queries.builder.finish(plan, output, Vec::new())?);
        Ok(Statement::Write(Box::new(Write {
            tag,
            table: target.table,
            steps,
            query,
            keys,
            returning: returned,
            rounds: None,
            if_several_rows: None,
        })))
    }

    /// The old row and the new one may belong to different shards, so they travel apart. Where there is only one of them, the
    /// other change does nothing.
    fn in_two_changes(
        &mut self,
        target: &Target,
        plan: &mut Logical,
        new: &[Column],
        is_added: Column,
    ) -> Result<Vec<Column>> {
        let adds = self.queries.builder.names.column("adds", Type::Boolean);
        let both =
            Logical::Values { columns: vec![adds], rows: [false, true].map(|it| vec![Value::Boolean(it)]).into() };
        *plan = tree::join(JoinKind::Inner, tree::take(plan), both, []);
        let no_id = target.id.map(|column| tree::null(column.ty));
        let addition = new.iter().copied().map(Expr::from).chain(no_id).chain([is_added.into()]);
        let old = (0..new.len()).map(|at| target.deleted_value(at));
        let deletion = old.chain(target.id.map(Expr::from)).chain([tree::null(Type::Boolean)]);
        self.queries
            .compute(plan, izip!(addition, deletion).map(|(new, old)| tree::choose(adds.into(), new, old)).collect())
    }

    /// Fails if a foreign key's action would follow from the statement. `updates` says whether it sets one of some columns.
    pub fn check_no_action_follows(
        &self,
        table: &Arc<Table>,
        deletes: bool,
        updates: impl Fn(&[usize]) -> bool,
    ) -> Result<()> {
        let others = (table.properties.acting_references > 0)
            .then(|| self.schema.tables_mentioning(Mention::Other(table.origin)));
        for other in [table.clone()].into_iter().chain(others.into_iter().flatten()) {
            for (name, key) in
                other.properties.foreign_keys.iter().filter(|(_, key)| self.resolver().refers(&other, key, table))
            {
                let on_delete = key.on_delete.filter(|_| deletes).map(|action| action_text("DELETE", action));
                let on_update = key.on_update.filter(|_| updates(&key.referenced)).map(|it| action_text("UPDATE", it));
                if let Some(action) = on_delete.or(on_update) {
                    return Err(Error::unsupported(action)
                        .with_detail(format!("Foreign key \"{name}\" of table {} asks for it.", other.full_name()))
                        .with_hint("Drop that constraint, and change the referencing rows yourself."));
                }
            }
        }
        Ok(())
    }
}

/// In each row, the `value` of its effect.
fn by_effect(effects: &[(Expr, Effect)], value: impl Fn(&Effect) -> Expr) -> Expr {
    let mut args = effects.iter().flat_map(|(applies, effect)| [applies.clone(), value(effect)]).collect_vec();
    if args.iter().skip(1).step_by(2).all_equal() {
        return args.swap_remove(1);
    }
    // The last needs no condition.
    args.remove(args.len() - 2);
    let ty = args[1].ty();
    Expr::call(Function::Case, args, ty)
}

fn boolean(value: bool) -> Expr {
    Expr::Literal(Value::Boolean(value), Type::Boolean)
}
