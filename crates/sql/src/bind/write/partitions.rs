//! A write to a partition is one to its parent, which sees and adds only rows within the bound.

use std::sync::Arc;

use expression::{Constraint, Environment};
use itertools::Itertools;
use model::{
    Column, Expr, Formula, Result, SortKey, Table,
    logical::{Logical, Query, Source},
    partitions::{PartitionBound, PartitionUse},
    plan::Changes,
};
use sqlparser::ast;

use super::{WriteBinder, effects::Target, insert::targets};
use crate::{
    MemorySchema, Parameters,
    bind::{
        query::{QueryBinder, Returned, Scope},
        resolve::{Partition, any_of, positions_in_parent, scheme_of},
    },
    limits::on_large_stack,
    lower::tree,
    parse::Name,
};

impl WriteBinder<'_, '_> {
    pub fn written_table(&mut self, name: &Name) -> Result<Arc<Table>> {
        let table = self.resolver().table(name).or_else(|error| -> Result<_> {
            let partition = self.resolver().partition_named(name).ok_or(error)?;
            self.queries.check_not_closed(&partition.view)?;
            self.resolver().rely_on_name_of(&partition);
            self.resolver().note_partition_use(&partition.parent, PartitionUse::Names(partition.bound.clone()));
            Ok(self.written_partition.insert(partition).parent.clone())
        })?;
        // Even a write that fails tells of the keys that the table has.
        self.queries.reads.premises.tables.extend(table.properties.enforced_keys().next().map(|_| table.id));
        Ok(table)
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
            self.queries.note_if_incomplete(&target.table);
            return Ok((target, scan));
        };
        self.written_partition.iter().for_each(|partition| self.resolver().need_to_choose_by_bound(partition));
        let is_within = self.queries.is_within(&target.table, Some(&bound), &target.row)?;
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
        Ok(expression::checked(
            value,
            Constraint::Check,
            vec![(self.queries.is_within(table, bound.as_ref(), row)?, message)],
        ))
    }

    /// The list of RETURNING, in which `*` has a partition's order too.
    pub fn returned(
        &mut self,
        items: &[ast::SelectItem],
        scope: Scope,
        plan: &mut Logical,
        written: (&[Column], &[SortKey]),
    ) -> Result<Returned> {
        let scope = self.in_written_order(scope);
        self.queries.returning(items, scope, plan, written)
    }
}

/// A query that has a row if one of these changed rows lies within one of the bounds. `types` are the table's enum types.
pub fn any_change_within(
    table: &Arc<Table>,
    changes: Changes,
    bounds: &[PartitionBound],
    types: impl Iterator<Item = Arc<Table>>,
) -> Result<Query> {
    on_large_stack(|| {
        let schema = MemorySchema::default();
        let mut binder = QueryBinder::new(&schema, &Environment::default(), Parameters::NONE);
        types.for_each(|definition| binder.environment.enums.add(definition));
        let (row, key) = (binder.row_of(table, &table.name), &scheme_of(table)?.columns);
        let is_within = binder.check(&Formula { sql: any_of(table, bounds)?, written: None }, table, &row)?.0;
        let columns = key.iter().sorted().map(|&at| (at, row[at])).collect();
        let scan =
            Logical::Scan { source: Source::Changes(table.clone(), changes), alias: table.name.clone(), columns };
        let input = Box::new(tree::filter(scan, [is_within]));
        let first = Logical::Limit { input, order: Vec::new(), offset: 0, count: Some(1) };
        binder.builder.finish(first, vec![row[key[0]]], Vec::new())
    })
}
