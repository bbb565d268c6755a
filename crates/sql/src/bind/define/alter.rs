//! ALTER TABLE, as the table's definition before and after.

use std::sync::Arc;

use expression::Constraint;
use itertools::Itertools;
use model::{
    Column, Error, Expr, FullName, Result, SqlState, Table, Value, View,
    logical::{Logical, Source},
};

use super::{
    DefinitionBinder,
    cascade::Removal,
    create_table::{check_columns, cluster, distribute},
    fail,
    formulas::{duplicate_constraint, rename_in_checks},
    keys::{check_keys, distribute_by_key, take_constraint},
    materialized::check_actions,
};
use crate::{
    Alteration, Dependents, OldRows, Statement,
    bind::{
        resolve::{Named, only_of_parent, position},
        write::{Given, Values},
    },
    lower::tree,
    parse::{self, Action, ColumnChange, Distributed, Name, RelationKind},
};

/// A scan repeats it for each row of a batch.
const MISSING_VALUE_BYTES: usize = 64;

/// An ALTER TABLE, some of whose actions have been applied.
pub struct Altering<'a> {
    pub old: Arc<Table>,
    pub new: Table,
    /// What a scan of `old` delivers.
    pub row: Vec<Column>,
    /// What such a row has in the visible columns of `new`.
    pub values: Values,
    /// Whether the segments of `old` would not read as `values`.
    pub rewrites: bool,
    pub dependents: Dependents,
    /// The columns that are no longer serial, each with the named sequence that takes the place of its own.
    pub released: Vec<(usize, Table)>,
    /// They are added last, since each may name any new column.
    constraints: Vec<&'a parse::Constraint>,
}

impl Altering<'_> {
    /// Whether stored rows are to read with a wider number or a missing value.
    fn reads_anew(&self) -> bool {
        let mut added = self.new.properties.missing_values.range(self.old.columns.len()..);
        added.next().is_some() || (0..self.old.columns.len()).any(|at| self.is_widened(at))
    }

    fn is_widened(&self, at: usize) -> bool {
        self.old.columns.get(at).is_some_and(|old| old.ty.is_narrower_than(self.new.columns[at].ty))
    }

    fn tests_old_rows(&self) -> bool {
        let mut checked = self.new.properties.checks.values().flat_map(|check| &check.columns);
        !self.constraints.is_empty()
            || checked.any(|&at| self.is_widened(at))
            || self.old.columns.iter().zip(&self.new.columns).any(|(old, new)| new.not_null && !old.not_null)
    }
}

impl DefinitionBinder<'_, '_> {
    pub fn alter_table(
        &mut self,
        said: RelationKind,
        name: &Name,
        if_exists: bool,
        actions: &[Action],
    ) -> Result<Statement> {
        self.resolver().check_database(name)?;
        let tag = ["ALTER TABLE", "ALTER VIEW", "ALTER MATERIALIZED VIEW"][said as usize];
        if if_exists && self.resolver().look_up(name).is_none() {
            return Ok(Statement::Steps { tag, steps: Vec::new() });
        }
        if let Some((_, Named::View(view))) = self.resolver().look_up(name) {
            if self
                .resolver()
                .as_partition(view.clone())
                .is_some_and(|it| actions.iter().all(|action| it.has_already(action)))
            {
                return Ok(Statement::AlterTable(None));
            }
            return self.rename_view(tag, view, actions);
        }
        let old = self.resolver().stored_relation(name)?;
        check_actions(&old, actions)?;
        if matches!(said, RelationKind::View) {
            return fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a view"));
        }
        self.alteration(tag, old, actions)
    }

    pub fn alteration(&mut self, tag: &'static str, old: Arc<Table>, actions: &[Action]) -> Result<Statement> {
        let (new, row) = (Table::clone(&old), self.queries.row_of(&old, &old.name));
        let values = old.visible().map(|(at, _)| (at, row[at].into())).collect();
        let (dependents, released, constraints) = Default::default();
        let mut altering = Altering { old, new, row, values, rewrites: false, dependents, released, constraints };
        actions.iter().sorted_by_key(|action| pass(action)).try_for_each(|action| self.apply(action, &mut altering))?;
        if actions.iter().any(|it| matches!(it, Action::AlterColumn { change: ColumnChange::Type { .. }, .. })) {
            self.check_references_still_match(&altering.old, &altering.new, &altering.dependents)?;
        }
        self.add_constraints(&mut altering.new, &altering.constraints)?;
        let adds_key = altering.constraints.iter().any(|it| matches!(it, parse::Constraint::Key(_)));
        if adds_key || altering.new.distribution != altering.old.distribution {
            distribute_by_key(&mut altering.new, true);
        }
        distribute(&mut altering.new, &Distributed::Unsaid)?;
        check_keys(&altering.new)?;
        check_columns(&altering.new)?;
        self.keep_sequence_names(&altering.old, &mut altering.new);
        self.check_new_place(&altering.old, &altering.new)?;
        self.settle_sequences(&mut altering)?;
        self.record_needs(&mut altering.new);
        // Testing the old rows would fail beside writers, as a rewrite does not.
        altering.rewrites |= altering.reads_anew() && altering.tests_old_rows();
        let only_renames = matches!(actions, [Action::RenameColumn { .. } | Action::RenameConstraint { .. }]);
        let rows = if only_renames { OldRows::Keep } else { self.old_rows(&altering)? };
        let Altering { old, new, dependents, .. } = altering;
        Ok(Statement::AlterTable(Some(Box::new(Alteration { tag, old, new, rows, dependents }))))
    }

    /// After an action that has taken something from the table. `before` is the table as that action found it.
    pub fn cascade_from(&self, before: Table, altering: &mut Altering, mut removal: Removal) -> Result<()> {
        let origin = before.origin;
        removal.tables.insert(origin, (before.into(), Some(altering.new.clone())));
        self.cascade(&mut removal, &mut altering.dependents)?;
        altering.new = removal.tables.remove(&origin).and_then(|(_, left)| left).expect("the table stays");
        Ok(())
    }

    fn rename_view(&self, tag: &'static str, old: Arc<View>, actions: &[Action]) -> Result<Statement> {
        let name = match actions {
            [Action::Rename(name)] => FullName::new(&old.name.schema, name),
            [Action::SetSchema(schema)] if *schema == old.name.schema => {
                return Ok(Statement::Steps { tag, steps: Vec::new() });
            }
            [Action::SetSchema(schema)] => {
                self.resolver().check_permanent_schema(&old.name.schema, "moving a view out of")?;
                self.resolver().check_permanent_schema(schema, "moving a view into")?;
                FullName::new(schema, &old.name.name)
            }
            _ if old.properties.partition_bound.is_some() => return Err(only_of_parent(&old.name.name)),
            _ => return Err(Error::unsupported(format!("changing more than the name of the view \"{}\"", old.name))),
        };
        let by_name = old.id.is_none().then(|| old.reference());
        let readers =
            self.schema.views_referring(by_name.into_iter().collect()).map(|view| view.name.clone()).collect();
        Ok(Statement::RenameView { tag, new: Arc::new(View { name, ..View::clone(&old) }), old, readers })
    }

    fn apply<'a>(&mut self, action: &'a Action, altering: &mut Altering<'a>) -> Result<()> {
        let table = &mut altering.new;
        let taken = |name: &String, table: &Table| {
            let message = format!("column \"{name}\" of relation \"{}\" already exists", table.name);
            fail(SqlState::DUPLICATE_COLUMN, message)
        };
        let no_constraint = |name: &String, table: &Table| {
            let message = format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name);
            fail(SqlState::UNDEFINED_OBJECT, message)
        };
        match action {
            Action::Rename(name) if *name == table.name => {
                return fail(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"));
            }
            Action::Rename(name) => table.name.clone_from(name),
            Action::SetSchema(schema) => {
                self.resolver().check_permanent_schema(&table.schema, "moving a table out of")?;
                self.resolver().check_permanent_schema(schema, "moving a table into")?;
                table.schema.clone_from(schema);
            }
            Action::RenameColumn { old, new } => match (table.position(old), table.position(new)) {
                (None, _) => return fail(SqlState::UNDEFINED_COLUMN, format!("column \"{old}\" does not exist")),
                (_, Some(_)) => return taken(new, table),
                (Some(at), None) => {
                    table.columns[at].name.clone_from(new);
                    rename_in_checks(table, old, new)?;
                }
            },
            Action::RenameConstraint { new, .. } if table.properties.has_constraint(new) => {
                return duplicate_constraint(new, table);
            }
            Action::RenameConstraint { old, new } => match table.properties.checks.remove(old) {
                Some(check) => drop(table.properties.checks.insert(new.clone(), check)),
                None if let Some(key) = table.properties.foreign_keys.remove(old) => {
                    table.properties.foreign_keys.insert(new.clone(), key);
                    let marked = &mut table.properties.to_primary_key;
                    if marked.remove(old) {
                        marked.insert(new.clone())
                    } else {
                        marked.remove(new)
                    };
                }
                None => {
                    let Some(key) = take_constraint(table, old) else { return no_constraint(old, table) };
                    let name = self.index_name(table, Some(new.clone()), &[], "")?;
                    table.properties.keys.insert(name, key);
                }
            },
            Action::AddColumn { definition, if_not_exists } => match table.position(&definition.column.name) {
                Some(_) if *if_not_exists => {}
                Some(_) => return taken(&definition.column.name, table),
                None => {
                    let at = table.columns.len();
                    self.add_column(table, definition)?;
                    let default = self.queries.default_of(table, at)?;
                    match expression::fold(default.clone()) {
                        // A segment that lacks a column reads as NULL in it, unless it has a missing value.
                        Expr::Literal(Value::Null, _) => {}
                        Expr::Literal(value, _)
                            if self.schema.reads_old_rows_anew()
                                && model::encoded_len(&value) <= MISSING_VALUE_BYTES =>
                        {
                            table.properties.missing_values.insert(at, value);
                        }
                        _ => altering.rewrites = true,
                    }
                    altering.values.insert(at, default);
                    altering.constraints.extend(&definition.constraints);
                }
            },
            Action::DropColumn { name, if_exists: true, .. } if table.position(name).is_none() => {}
            Action::DropColumn { name, cascade, .. } => {
                let at = position(table, name)?;
                let (before, what) = (table.clone(), format!("column {name} of table {}", table.name));
                let readers = self.views_using(table, at)?;
                self.drop_column(altering, at);
                self.cascade_from(
                    before,
                    altering,
                    Removal { what, cascades: *cascade, readers, ..Removal::default() },
                )?;
            }
            Action::AlterColumn { name, change } => {
                let at = position(table, name)?;
                self.alter_column(altering, at, change)?;
            }
            Action::AddConstraint(constraint) => altering.constraints.push(constraint),
            Action::DropConstraint { name, if_exists, cascade } => {
                let (before, what) = (table.clone(), format!("constraint {name} on table {}", table.name));
                if table.properties.checks.remove(name).is_none()
                    && take_constraint(table, name).is_none()
                    && table.properties.foreign_keys.remove(name).is_none()
                    && !if_exists
                {
                    return no_constraint(name, table);
                }
                self.cascade_from(before, altering, Removal { what, cascades: *cascade, ..Removal::default() })?;
            }
            Action::Distribute(distributed) => distribute(table, distributed)?,
            Action::ClusterBy(names) => {
                cluster(table, names)?;
                altering.rewrites |= !names.is_empty();
            }
        }
        Ok(())
    }

    fn old_rows(&mut self, Altering { old, new, row, values, rewrites, .. }: &Altering) -> Result<OldRows> {
        let columns = old.visible().map(|(at, _)| (at, row[at])).collect();
        let mut plan = Logical::Scan { source: Source::Table(old.clone()), alias: old.name.clone(), columns };
        if *rewrites || new.distribution != old.distribution {
            let given = Given { plan, values: values.clone(), order: Vec::new() };
            return self.writer().numbered_rows(new, given).map(|(steps, query)| OldRows::Rewrite(steps, query));
        }
        let value = |at: usize| values.get(&at).cloned().unwrap_or_else(|| tree::null(new.columns[at].ty));
        let row = self.queries.compute(&mut plan, (0..new.columns.len()).map(value).collect())?;
        let (mut not_null, mut checks) = (Vec::new(), Vec::new());
        for (at, column) in new.visible().filter(|(_, column)| column.not_null) {
            if old.columns.get(at).map_or(!new.properties.missing_values.contains_key(&at), |old| !old.not_null) {
                let message = format!("column \"{}\" of relation \"{}\" contains null values", column.name, new.name);
                not_null.push((tree::not(tree::is_null(row[at].into())), message));
            }
        }
        let is_retyped = |&at: &usize| old.columns.get(at).is_none_or(|old| old.ty != new.columns[at].ty);
        for (name, check) in &new.properties.checks {
            if old.properties.checks.get(name) != Some(check) || check.columns.iter().any(is_retyped) {
                let message =
                    format!("check constraint \"{name}\" of relation \"{}\" is violated by some row", new.name);
                checks.push((self.queries.check(&check.condition, new, &row)?.0, message));
            }
        }
        if not_null.is_empty() && checks.is_empty() {
            return Ok(OldRows::Keep);
        }
        let never = expression::checked(Expr::FALSE, Constraint::NotNull, not_null);
        let never = self.queries.compute(&mut plan, vec![expression::checked(never, Constraint::Check, checks)])?;
        self.queries.builder.finish(tree::filter(plan, [never[0].into()]), never, Vec::new()).map(OldRows::Validate)
    }
}

/// PostgreSQL does the actions of one statement in this order, and not in the one in which they are written.
fn pass(action: &Action) -> u8 {
    use ColumnChange::{Default, DropIdentity, NotNull, Type};
    match action {
        Action::DropColumn { .. }
        | Action::DropConstraint { .. }
        | Action::AlterColumn { change: Default(None) | NotNull(false) | DropIdentity { .. }, .. } => 0,
        Action::AlterColumn { change: Type { .. }, .. } => 1,
        Action::AddColumn { .. } => 2,
        Action::AlterColumn { change: NotNull(true), .. } => 3,
        _ => 4,
    }
}
