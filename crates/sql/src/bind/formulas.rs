//! Defaults and CHECK constraints: from their definitions to stored text, and from that to the plan of a write.

use std::{ops::ControlFlow, sync::atomic::Ordering::Relaxed};

use expression::Constraint;
use itertools::Itertools;
use model::{
    CheckConstraint, Column, Error, Expr, Formula, FullName, Result, SequenceId, SqlState, Table, TableColumn,
};
use sqlparser::{ast, tokenizer::Span};

use super::{
    Binder,
    draws::sequence_name_in,
    expr::{is_call, string, unnested},
    fail,
    function::plain_call,
    scope::{Clause, Field, Scope},
    sequences::Found,
    views::literal_clock,
};
use crate::{
    Schema,
    lower::tree,
    parse::{CheckDefinition, MAX_NAME_BYTES, expr_in, identifier, quote_name, respelled},
};

const IN_DEFAULT: Clause = Clause::Plain("DEFAULT expressions");
pub const IN_CHECK: Clause = Clause::Plain("check constraints");

/// What the hidden key of a table that is DISTRIBUTED RANDOMLY gets.
const RANDOM_KEY: &str = "(random() * 2147483647)::integer";

impl Binder<'_> {
    pub fn set_default(&mut self, table: &mut Table, position: usize, written: &Formula) -> Result<()> {
        let (syntax, column) = (expr_in(&written.sql)?, &table.columns[position]);
        if !names_in(&syntax, "DEFAULT expression")?.is_empty() {
            return Err(cannot_use("column reference", "DEFAULT expression"));
        }
        let literal = if let ast::Expr::Value(literal) = unnested(&syntax) { Some(&literal.value) } else { None };
        if literal == Some(&ast::Value::Null) {
            table.properties.defaults.remove(&position);
            return Ok(());
        }
        self.draws.meant = table.properties.drawn_from.get(&position).and_then(|&id| Found::by_id(self.schema, id));
        let ((value, mut formula), sequence) = self.define(written, |binder| binder.default(written, column))?;
        if let Some(found) = sequence {
            self.check_may_draw(table, &found)?;
            table
                .properties
                .drawn_from
                .insert(position, SequenceId { origin: found.table.origin, position: found.position });
        }
        // A quoted value must keep its meaning if the column gets another type.
        if literal.is_some_and(|literal| string(literal).is_ok()) {
            let typed = Formula { sql: format!("{}::{}", formula.sql, column.ty), ..formula.clone() };
            if self.default(&typed, column).is_ok_and(|(same, _)| same == value) {
                formula = typed;
            }
        }
        table.properties.defaults.insert(position, formula);
        Ok(())
    }

    /// Earlier releases let a type be dropped that a formula names. A restore keeps such a formula, which fails as it did.
    fn define(
        &mut self,
        written: &Formula,
        bind: impl FnOnce(&mut Self) -> Result<(Expr, Formula)>,
    ) -> Result<((Expr, Formula), Option<Found>)> {
        let lacks_type = |error: &Error| [SqlState::UNDEFINED_OBJECT, SqlState::INVALID_TEXT].contains(&error.state);
        match self.without_drawing(bind) {
            Err(error) if self.schema.is_being_restored() && lacks_type(&error) => {
                Ok(((Expr::FALSE, written.clone()), None))
            }
            bound => bound,
        }
    }

    /// What a new row has in a column that its statement leaves out. It may need `Binder::draw`.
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

    fn default(&mut self, formula: &Formula, column: &TableColumn) -> Result<(Expr, Formula)> {
        self.formula(formula, Scope::default(), IN_DEFAULT, |binder, syntax| {
            let value = binder.expr_for(syntax, column.ty)?;
            binder.assign(value, column)
        })
    }

    pub fn add_check(&mut self, table: &mut Table, definition: &CheckDefinition) -> Result<()> {
        let row = self.row_of(table, &table.name);
        let ((_, mut condition), sequence) =
            self.define(&definition.condition, |it| it.check(&definition.condition, table, &row))?;
        super::refuse(&[(sequence.is_some(), "nextval in a CHECK")])?;
        let named = names_in(&expr_in(&condition.sql)?, "check constraint")?;
        let columns = named.iter().filter_map(|named| table.position(&named.column)).unique().collect_vec();
        // Without the table's name, the text survives a change of that.
        let qualified = named.iter().filter(|named| named.is_qualified);
        condition.sql = respelled(&condition.sql, qualified.map(|named| (named.span, spelling(&named.column))));
        let name = definition.name.clone().unwrap_or_else(|| {
            let column = if let [only] = columns[..] { &table.columns[only].name } else { "" };
            free_name(&table.name, column, "check", |name| table.properties.checks.contains_key(name))
        });
        if table.properties.has_constraint(&name) {
            return duplicate_constraint(&name, table);
        }
        table.properties.checks.insert(name, CheckConstraint { condition, columns });
        Ok(())
    }

    /// `value`, with the side effect that `row` is refused unless it meets the table's constraints.
    pub fn checked(&mut self, value: Expr, table: &Table, row: &[Column]) -> Result<Expr> {
        let condition = |(name, check): (&String, &CheckConstraint)| {
            let message = format!("new row for relation \"{}\" violates check constraint \"{name}\"", table.name);
            Ok((self.check(&check.condition, table, row)?.0, message))
        };
        let conditions = table.properties.checks.iter().map(condition).collect::<Result<_>>()?;
        let value = self.checked_for_policies(value, table, row)?;
        self.checked_for_partition(expression::checked(value, Constraint::Check, conditions), table, row)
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
        let unread = std::mem::take(&mut self.rights.unread);
        self.is_in_formula = true;
        let bound = self.within(scope, clause, |binder| bind(binder, &syntax));
        self.is_in_formula = false;
        self.rights.unread = unread;
        self.environment.literal_clock = outer_clock;
        // `now()` counts as a reading too, but takes the time of each statement.
        let needs_clock = clock.was_read.load(Relaxed) && sql.contains(['\'', '$']);
        Ok((bound?, Formula { sql: sql.clone(), written: needs_clock.then_some(written) }))
    }

    /// A new column for each of the table's, hidden or not.
    pub fn row_of(&mut self, table: &Table, label: &str) -> Vec<Column> {
        table.columns.iter().map(|own| self.builder.names.column(format!("{label}.{}", own.name), own.ty)).collect()
    }
}

/// A column's default, if it has one, with the present name of the sequence that it draws from. `spell` writes that name.
pub fn default_as_written_now(
    table: &Table,
    position: usize,
    schema: &dyn Schema,
    spell: impl Fn(&FullName) -> String,
) -> Option<Formula> {
    let mut formula = table.properties.defaults.get(&position)?.clone();
    // In a column's definition, a COLLATE at its end would be the column's.
    if crate::parse::ends_in_collate(&formula.sql) {
        formula.sql = format!("({})", formula.sql);
    }
    let Some(&id) = table.properties.drawn_from.get(&position) else { return Some(formula) };
    let (owner, mut places) = (Found::by_id(schema, id)?.table, Vec::new());
    let name = spell(&FullName::new(&owner.schema, &owner.sequence_name(id.position))).replace('\'', "''");
    let _ = ast::visit_expressions(&expr_in(&formula.sql).ok()?, |part| {
        let args = plain_call(part, "nextval").into_iter().flatten().map(sequence_name_in);
        places.extend(args.filter_map(|arg| {
            if let ast::Expr::Value(it) = arg { Some((it.span, format!("'{name}'"))) } else { None }
        }));
        ControlFlow::<()>::Continue(())
    });
    Some(Formula { sql: respelled(&formula.sql, places.into_iter().sorted()), ..formula })
}

/// The names by which an expression reads `row`.
pub fn scope_of(table: &Table, alias: Option<&String>, row: &[Column]) -> Scope {
    let fields = table.visible().map(|(at, own)| Field { name: own.name.clone(), column: row[at] });
    let mut scope = Scope::of_table(alias.unwrap_or(&table.name).clone(), fields.collect());
    scope.tables[0].schema = alias.is_none().then(|| table.schema.clone());
    scope.tables[0].in_c = table.properties.in_c.iter().map(|&at| row[at]).collect();
    scope
}

pub fn rename_in_checks(table: &mut Table, old: &str, new: &str) -> Result<()> {
    for CheckConstraint { condition, .. } in table.properties.checks.values_mut() {
        let named = names_in(&expr_in(&condition.sql)?, "check constraint")?;
        let places = named.iter().filter(|named| named.column == old);
        condition.sql = respelled(&condition.sql, places.map(|named| (named.span, spelling(new))));
    }
    Ok(())
}

/// Within an expression any keyword may have a meaning, as `true` and `user` do.
fn spelling(column: &str) -> String {
    let is_keyword = sqlparser::keywords::ALL_KEYWORDS.binary_search(&column.to_uppercase().as_str()).is_ok();
    if is_keyword { crate::quote(column) } else { quote_name(column) }
}

pub fn duplicate_constraint<T>(name: &str, table: &Table) -> Result<T> {
    fail(SqlState::DUPLICATE_OBJECT, format!("constraint \"{name}\" for relation \"{}\" already exists", table.name))
}

/// The name that PostgreSQL would choose: `table_columns_label`, shortened to fit, with a number if that is taken.
pub fn free_name(table: &str, columns: &str, label: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let name = |number: usize| {
        model::interrupt::poll();
        let label = if number == 0 { label.into() } else { format!("{label}{number}") };
        let room = MAX_NAME_BYTES - label.len() - 1 - usize::from(!columns.is_empty());
        let for_columns = columns.len().min((room / 2).max(room.saturating_sub(table.len())));
        let parts = [(table, room - for_columns), (columns, for_columns), (&label, label.len())];
        parts
            .iter()
            .map(|(part, bytes)| &part[..part.floor_char_boundary(*bytes)])
            .filter(|it| !it.is_empty())
            .join("_")
    };
    (0..usize::MAX).map(name).find(|name| !is_taken(name)).expect("some number is free")
}

/// A place where a formula names a column.
pub struct Reference {
    span: Span,
    column: String,
    is_qualified: bool,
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

fn cannot_use(what: &str, place: &str) -> Error {
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, format!("cannot use {what} in {place}"))
}
