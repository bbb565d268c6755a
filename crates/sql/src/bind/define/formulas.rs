//! Defaults and CHECK constraints, from their definitions to stored text.

use itertools::Itertools;
use model::{CheckConstraint, Error, Expr, Formula, Result, SequenceId, SqlState, Table};
use sqlparser::ast;

use super::{DefinitionBinder, fail};
use crate::{
    bind::{
        query::{QueryBinder, cannot_use, names_in, string, unnested},
        resolve::Found,
    },
    parse::{CheckDefinition, MAX_NAME_BYTES, expr_in, quote_name, respelled},
};

impl DefinitionBinder<'_, '_> {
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
        self.queries.draws.meant =
            table.properties.drawn_from.get(&position).and_then(|&id| Found::by_id(self.schema, id));
        let ((value, mut formula), sequence) = self.define(table, written, |binder, it| binder.default(it, column))?;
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
            if self.queries.default(&typed, column).is_ok_and(|(same, _)| same == value) {
                formula = typed;
            }
        }
        table.properties.defaults.insert(position, formula);
        Ok(())
    }

    /// Earlier releases let a type be dropped that a formula names. A restore keeps such a formula, which fails as it did.
    fn define(
        &mut self,
        table: &Table,
        written: &Formula,
        bind: impl FnOnce(&mut QueryBinder, &Formula) -> Result<(Expr, Formula)>,
    ) -> Result<((Expr, Formula), Option<Found>)> {
        let lacks_type = |error: &Error| [SqlState::UNDEFINED_OBJECT, SqlState::INVALID_TEXT].contains(&error.state);
        let (sql, tested) = self.stored_and_tested(table, written)?;
        match self.queries.without_drawing(|binder| bind(binder, &tested)) {
            Err(error) if self.schema.is_being_restored() && lacks_type(&error) => {
                Ok(((Expr::FALSE, written.clone()), None))
            }
            bound => bound.map(|((value, formula), sequence)| ((value, Formula { sql, ..formula }), sequence)),
        }
    }

    pub fn add_check(&mut self, table: &mut Table, definition: &CheckDefinition) -> Result<()> {
        let row = self.queries.row_of(table, &table.name);
        let ((_, mut condition), sequence) =
            self.define(table, &definition.condition, |binder, it| binder.check(it, table, &row))?;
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
