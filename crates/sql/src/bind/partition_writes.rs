//! A write to a partition is one to its parent, which sees and adds only rows within the bound.

use std::sync::Arc;

use expression::Constraint;
use itertools::Itertools;
use model::{
    Column, Expr, Properties, Result, SqlState, Table,
    acl::Privileges,
    logical::Logical,
    partitions::{PartitionEvent, PartitionUse},
};

use super::{
    Binder,
    effects::Target,
    fail,
    partitions::{Partition, positions_in_parent},
    refuse,
    scope::Scope,
    writes::targets,
};
use crate::{
    Parsed, Statement,
    lower::tree,
    parse::{self, Action, ColumnChange, Name, Syntax, names_after_only, relation_name},
};

impl Binder<'_> {
    pub fn written_table(&mut self, name: &Name) -> Result<Arc<Table>> {
        self.table(name).or_else(|error| {
            let partition = self.partition_named(name).ok_or(error)?;
            self.check_not_closed(&partition.view)?;
            self.rely_on_name_of(&partition);
            self.note_partition_use(&partition.parent, PartitionUse::Names(partition.bound.clone()));
            Ok(self.written_partition.insert(partition).parent.clone())
        })
    }

    fn rely_on_name_of(&self, Partition { view, .. }: &Partition) {
        self.rely_on_usage(&crate::rights::Secured::View(view.name.clone()), &view.name.schema);
    }

    /// In PostgreSQL a partitioned table has no rows of its own. Here it has all of them.
    pub fn refuse_only(&self, parsed: &Parsed) -> Result<()> {
        use Syntax::{Acl, AlterTable, CreateIndex, Policy};
        let only_defines = matches!(parsed.syntax(), Acl { .. } | CreateIndex(_) | Policy(..) | Syntax::Partition(_));
        let reaches_partitions = |text: String| {
            model::interrupt::poll();
            let found = relation_name(&text).ok().and_then(|name| self.look_up(&name));
            found.is_some_and(|(_, named)| match (&named.properties().partitioned, parsed.syntax()) {
                (Some(scheme), AlterTable { actions, .. }) => {
                    !scheme.bounds.is_empty() && actions.iter().any(|it| must_reach_partitions(it, &named.properties()))
                }
                (scheme, _) => scheme.is_some(),
            })
        };
        let may_matter = self.has_found_partitioned.get() && !only_defines;
        refuse(&[(
            may_matter && names_after_only(parsed.text()).any(reaches_partitions),
            "ONLY before a partitioned table",
        )])
    }

    pub fn written_alias(&self, alias: &Option<String>) -> Option<String> {
        alias.clone().or_else(|| Some(self.written_partition.as_ref()?.view.name.name.clone()))
    }

    /// As `targets`, but without a list, a partition's columns come in its own order.
    pub fn written_columns(&self, table: &Table, listed: Option<&[String]>) -> Result<Vec<usize>> {
        match (&self.written_partition, listed) {
            (Some(partition), None) => Ok(positions_in_parent(&partition.view)),
            _ => targets(table, listed),
        }
    }

    /// Makes `*` and the whole row do the same, in a scope that begins with the written table.
    pub fn in_written_order(&self, mut scope: Scope) -> Scope {
        if let Some(Partition { view, .. }) = &self.written_partition {
            let item = &mut scope.tables[0];
            for fields in [&mut scope.fields, &mut item.fields, &mut item.row] {
                let own = &mut fields[..view.columns.len()];
                own.sort_by_cached_key(|field| view.columns.iter().position(|column| column.name == field.name));
            }
        }
        scope
    }

    /// As `target`, for the table or the partition that a statement names.
    pub fn named_target(&mut self, name: &Name, alias: &Option<String>) -> Result<(Target, Logical)> {
        let table = self.written_table(name)?;
        let (target, scan) = self.target(table, alias);
        let Some(bound) = self.written_partition.as_ref().map(|partition| partition.bound.clone()) else {
            self.note_if_incomplete(&target.table);
            return Ok((target, scan));
        };
        let is_within = self.is_within(&target.table, Some(&bound), &target.row)?;
        Ok((target, tree::filter(scan, [is_within])))
    }

    /// `value`, with the side effect that `row` is refused unless it has a partition.
    pub fn checked_for_partition(&mut self, value: Expr, table: &Table, row: &[Column]) -> Result<Expr> {
        let (bound, message) = match (&table.properties.partitioned, &self.written_partition) {
            (Some(_), Some(Partition { view, bound, .. })) => (
                Some(bound.clone()),
                format!("new row for relation \"{}\" violates partition constraint", view.name.name),
            ),
            (Some(scheme), None) if !scheme.has_default() => {
                (None, format!("no partition of relation \"{}\" found for row", table.name))
            }
            _ => return Ok(value),
        };
        Ok(expression::checked(value, Constraint::Check, vec![(self.is_within(table, bound.as_ref(), row)?, message)]))
    }

    pub fn truncate(&self, names: &[Name], restarts: bool, referencing: parse::Referencing) -> Result<Statement> {
        let (partitions, names): (Vec<_>, Vec<_>) =
            names.iter().map(|name| self.partition_named(name).ok_or_else(|| name.clone())).partition_result();
        let mut tables = self.named_tables(&names, Self::table)?;
        if referencing == parse::Referencing::Cascade {
            refuse(&[(!partitions.is_empty(), "TRUNCATE .. CASCADE of a partition")])?;
        }
        self.add_referencing(&mut tables, referencing)?;
        if restarts {
            self.add_owned_sequences(&mut tables);
        }
        let mut truncate = Statement::Truncate { tables, restarts };
        if partitions.is_empty() {
            return Ok(truncate);
        }
        self.needs_of(&mut truncate)?;
        partitions.iter().for_each(|partition| self.need(&partition.parent, Privileges::TRUNCATE));
        partitions.iter().for_each(|partition| self.rely_on_name_of(partition));
        partitions.iter().for_each(|partition| self.note_partition_event(partition, PartitionEvent::Truncated));
        let steps = partitions.iter().map(|partition| self.emptying(partition)).chain([Ok(truncate)]).try_collect()?;
        Ok(Statement::Steps { tag: "TRUNCATE TABLE", steps })
    }

    /// For a column that is to be dropped or retyped. Views find the columns of a partition by their places.
    pub fn check_partitions_can_follow(&self, table: &Table, position: usize) -> Result<()> {
        let Some(scheme) = &table.properties.partitioned else { return Ok(()) };
        if scheme.columns.contains(&position) {
            let message = format!("column \"{}\" is part of the partition key", table.columns[position].name);
            return fail(SqlState::INVALID_TABLE_DEFINITION, message);
        }
        let partitions = self.partitions_of(table);
        let is_read = self.schema.views().any(|view| partitions.iter().any(|it| view.reads_view(&it.name)));
        let has_comments = partitions.iter().any(|it| it.properties.comments.keys().any(Option::is_some));
        refuse(&[
            (is_read, "dropping or retyping a column while a view reads one of the partitions"),
            (has_comments, "dropping or retyping a column while a partition's column has a comment"),
        ])
    }

    /// The statement, with what it takes to keep partitions, the counts of foreign keys and the constants of views in step with it.
    pub fn with_consequences(&self, statement: Statement) -> Result<Statement> {
        let (tag, before, after) = match &statement {
            Statement::Drop { tag, views, tables, .. } => (*tag, self.before_dropping(views, tables)?, Vec::new()),
            Statement::CreateTable { table, .. } => ("CREATE TABLE", Vec::new(), self.recounted(None, table)),
            Statement::AlterTable(Some(it)) => (
                it.tag,
                Vec::new(),
                [self.partitions_following(&it.new)?, self.recounted(Some((&it.old, &it.dependents)), &it.new)]
                    .concat(),
            ),
            Statement::RenameView { tag, old, .. } => {
                if let Some(partition) = self.as_partition(old.clone()) {
                    self.note_partition_event(&partition, PartitionEvent::Renamed);
                }
                (*tag, Vec::new(), Vec::new())
            }
            _ => return Ok(statement),
        };
        let (first, last) = self.constants_following(&statement)?;
        let (before, after) = ([first, before].concat(), [after, last].concat());
        Ok(match before.len() + after.len() {
            0 => statement,
            _ => Statement::Steps { tag, steps: before.into_iter().chain([statement]).chain(after).collect() },
        })
    }
}

/// Whether PostgreSQL refuses to do this to `ONLY` a table that has partitions.
fn must_reach_partitions(action: &Action, table: &Properties) -> bool {
    match action {
        Action::AddColumn { .. } | Action::DropColumn { .. } | Action::RenameColumn { .. } => true,
        Action::AlterColumn { change, .. } => matches!(change, ColumnChange::Type { .. } | ColumnChange::NotNull(_)),
        Action::AddConstraint(constraint) => matches!(constraint, parse::Constraint::Check(_)),
        Action::DropConstraint { name, .. } | Action::RenameConstraint { old: name, .. } => {
            table.checks.contains_key(name)
        }
        Action::Rename(_) | Action::SetSchema(_) | Action::Distribute(_) | Action::ClusterBy(_) => false,
    }
}
