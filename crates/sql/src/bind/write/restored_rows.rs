//! The constraints that the rows of a backup are not tested against again.

use std::{
    ops::ControlFlow,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use model::{Formula, Table};
use sqlparser::ast;

use super::WriteBinder;
use crate::{
    bind::query::built_in,
    parse::{expr_in, identifier},
};

impl WriteBinder<'_, '_> {
    /// The table with the constraints that a COPY tests. A restore says that it is one, and sends only binary formats.
    pub fn as_copied(&self, table: &Arc<Table>, is_binary: bool) -> Arc<Table> {
        let is_said = |(name, value): &(String, String)| name == "shardline.restores_rows" && value == "on";
        if !(is_binary && self.schema.is_being_restored() && self.schema.surroundings().settings.iter().any(is_said)) {
            return table.clone();
        }
        let mut copied = Table::clone(table);
        copied.properties.checks.retain(|_, check| self.depends_only_on_row(&check.condition, table));
        // Earlier builds saved the rows of a partition that they were told to leave out.
        copied.properties.partitioned.take_if(|_| self.written_partition.is_none());
        Arc::new(copied)
    }

    /// A condition that reads the clock, the time zone or the user might refuse a row now that it once accepted.
    fn depends_only_on_row(&self, condition: &Formula, table: &Table) -> bool {
        let mut binder = self.queries.apart();
        binder.environment.zone_was_used = Arc::default();
        binder.resolver.note_enums(&table.columns);
        let row = binder.row_of(table, &table.name);
        let (Ok((bound, _)), Ok(syntax)) = (binder.check(condition, table, &row), expr_in(&condition.sql)) else {
            return false;
        };
        // Such calls have become literals by now, so they are looked for in the text.
        let reads_connection = ast::visit_expressions(&syntax, |expr| {
            let name = match expr {
                ast::Expr::Function(call) => built_in(&call.name).ok(),
                ast::Expr::Identifier(name) => Some(identifier(name)).filter(|it| table.position(it).is_none()),
                _ => None,
            };
            match name.is_some_and(|name| expression::call(&name, Vec::new(), &binder.environment).is_ok()) {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        });
        !(reads_connection.is_break()
            || binder.environment.zone_was_used.load(Relaxed)
            || expression::is_volatile(&bound))
    }
}
