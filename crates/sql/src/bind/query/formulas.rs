//! Stored expressions: defaults, CHECK constraints, the conditions of policies and the bounds of partitions.

use std::{ops::ControlFlow, sync::atomic::Ordering::Relaxed};

use model::{Column, Error, Expr, Formula, Result, SqlState, Table, TableColumn, partitions::PartitionBound};
use sqlparser::{ast, tokenizer::Span};

use super::{
    QueryBinder,
    expr::is_call,
    scope::{Clause, Field, Scope},
    views::literal_clock,
};
use crate::{
    bind::resolve::Found,
    lower::tree,
    parse::{expr_in, identifier},
};

const IN_DEFAULT: Clause = Clause::Plain("DEFAULT expressions");

pub const IN_CHECK: Clause = Clause::Plain("check constraints");

/// What the hidden key of a table that is DISTRIBUTED RANDOMLY gets.
const RANDOM_KEY: &str = "(random() * 2147483647)::integer";

impl QueryBinder<'_> {
    /// What a new row has in a column that its statement leaves out. It may need `QueryBinder::draw`.
    pub fn default_of(&mut self, table: &Table, position: usize) -> Result<Expr> {
        if table.properties.sequences.contains_key(&position) {
            let next = self.own_next_value(table, position);
            return self.assign(next, &table.columns[position]);
        }
        let drawn_from = table.properties.drawn_from.get(&position).map(|&id| Found::by_id(self.schema, id));
        let random = (table.random_key() == Some(position)).then(|| Formula { sql: RANDOM_KEY.into(), written: None });
        match random.as_ref().or(table.properties.defaults.get(&position)) {
            Some(_) if matches!(drawn_from, Some(None)) => {
                let message = format!(
                    "the default of column \"{}\" draws from a sequence that was dropped",
                    table.columns[position].name
                );
                Err(Error::new(SqlState::UNDEFINED_TABLE, message).with_hint("Set another default, or drop it."))
            }
            Some(formula) => {
                self.draws.meant = drawn_from.flatten();
                let bound = self.default(formula, &table.columns[position]);
                self.draws.meant = None;
                Ok(bound?.0)
            }
            _ => Ok(tree::null(table.columns[position].ty)),
        }
    }

    pub fn default(&mut self, formula: &Formula, column: &TableColumn) -> Result<(Expr, Formula)> {
        self.formula(formula, Scope::default(), IN_DEFAULT, |binder, syntax| {
            let value = binder.expr_for(syntax, column.ty)?;
            binder.assign(value, column)
        })
    }

    pub fn check(&mut self, condition: &Formula, table: &Table, row: &[Column]) -> Result<(Expr, Formula)> {
        self.formula(condition, scope_of(table, None, row), IN_CHECK, |binder, syntax| {
            names_in(syntax, "check constraint")?;
            binder.condition(syntax, "CHECK")
        })
    }

    /// Also gives the formula as it is to be stored: with the clock that its literals were read by, if they needed one.
    pub fn formula(
        &mut self,
        Formula { sql, written }: &Formula,
        scope: Scope,
        clause: Clause,
        bind: impl FnOnce(&mut Self, &ast::Expr) -> Result<Expr>,
    ) -> Result<(Expr, Formula)> {
        self.write_out(sql.len())?;
        let (syntax, written) = (expr_in(sql)?, written.clone().unwrap_or_else(|| self.clock()));
        let clock = literal_clock(&written)?;
        let outer_clock = self.environment.literal_clock.replace(clock.clone());
        // What a constraint reads takes no privilege.
        let unread = std::mem::take(&mut self.unread);
        self.is_in_formula = true;
        let bound = self.within(scope, clause, |binder| bind(binder, &syntax));
        self.is_in_formula = false;
        self.unread = unread;
        self.environment.literal_clock = outer_clock;
        // `now()` counts as a reading too, but takes the time of each statement.
        let needs_clock = clock.was_read.load(Relaxed) && sql.contains(['\'', '$']);
        Ok((bound?, Formula { sql: sql.clone(), written: needs_clock.then_some(written) }))
    }

    /// A new column for each of the table's, hidden or not.
    pub fn row_of(&mut self, table: &Table, label: &str) -> Vec<Column> {
        table.columns.iter().map(|own| self.builder.names.column(format!("{label}.{}", own.name), own.ty)).collect()
    }

    /// Whether `row` lies within the bound, or without one, in any partition.
    pub fn is_within(&mut self, parent: &Table, bound: Option<&PartitionBound>, row: &[Column]) -> Result<Expr> {
        Ok(self.check(&Formula { sql: self.resolver.bound_condition(parent, bound)?, written: None }, parent, row)?.0)
    }
}

/// The names by which an expression reads `row`.
pub fn scope_of(table: &Table, alias: Option<&String>, row: &[Column]) -> Scope {
    let fields = table.visible().map(|(at, own)| Field { name: own.name.clone(), column: row[at] });
    let mut scope = Scope::of_table(alias.unwrap_or(&table.name).clone(), fields.collect());
    scope.tables[0].schema = alias.is_none().then(|| table.schema.clone());
    scope.tables[0].in_c = table.properties.in_c.iter().map(|&at| row[at]).collect();
    scope
}

/// A place where a formula names a column.
pub struct Reference {
    pub span: Span,
    pub column: String,
    pub is_qualified: bool,
}

/// In the order of the text. It fails if the expression has what no stored one may.
pub fn names_in(syntax: &ast::Expr, place: &str) -> Result<Vec<Reference>> {
    use ast::Expr as E;
    let mut found = Vec::new();
    let refusal = ast::visit_expressions(syntax, |expr| {
        let parts = match expr {
            E::Identifier(name) if !is_call(name) => std::slice::from_ref(name),
            E::CompoundIdentifier(parts) => parts,
            E::Subquery(_) | E::Exists { .. } | E::InSubquery { .. } => {
                return ControlFlow::Break(cannot_use("subquery", place));
            }
            E::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
                let message = format!("there is no parameter {name}");
                return ControlFlow::Break(Error::new(SqlState::UNDEFINED_PARAMETER, message));
            }
            _ => &[],
        };
        found.extend(parts.last().map(|last| Reference {
            span: last.span.union(&parts[0].span),
            column: identifier(last),
            is_qualified: parts.len() > 1,
        }));
        ControlFlow::Continue(())
    });
    found.sort_by_key(|reference| reference.span);
    found.dedup_by_key(|reference| reference.span);
    refusal.break_value().map_or(Ok(found), Err)
}

pub fn cannot_use(what: &str, place: &str) -> Error {
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, format!("cannot use {what} in {place}"))
}
