//! What tables and views need, worked out from their definitions. So it is known of those that any release has stored.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use model::{
    Table, TableColumn, View,
    dependencies::{Dependent, Needed},
    interrupt,
    temporary::is_temporary,
};
use sqlparser::ast;

use super::DefinitionBinder;
use crate::{
    bind::describe::grouped_keys,
    parse::{Syntax, expr_in, parse},
};

impl DefinitionBinder<'_, '_> {
    pub fn dependencies_of(&self, table: &Table) -> Vec<(Dependent, Needed)> {
        let named = table.properties.formulas().flat_map(|(dependent, formula)| {
            interrupt::poll();
            let types = expr_in(&formula.sql).map(|syntax| self.types_named_in(&syntax)).unwrap_or_default();
            types.into_iter().map(move |needed| (dependent.clone(), needed))
        });
        table.dependencies().chain(named).collect()
    }

    /// Writes down what the table needs of others, for the catalog to check at each commit.
    pub fn record_needs(&self, table: &mut Table) {
        if self.schema.records_needs() {
            let is_there = |needed: &Needed| {
                let other = self.schema.table_by_origin(needed.origin()).filter(|it| it.origin != table.origin);
                other.is_some_and(|other| needed.is_in(&other) && !is_temporary(&other.schema))
            };
            let stays_in_doubt = |dependent: &Dependent| matches!(dependent, Dependent::ForeignKey(it) if self.may_mean_own_table(table, &table.properties.foreign_keys[it]));
            let certain = self.dependencies_of(table).into_iter().filter(|(dependent, _)| !stays_in_doubt(dependent));
            table.properties.needs = certain.map(|it| it.1).filter(is_there).collect();
        }
    }

    /// The types of a view with these columns and this query.
    pub fn types_of_query(&self, columns: &[TableColumn], query: &ast::Query) -> BTreeSet<Needed> {
        columns
            .iter()
            .filter_map(TableColumn::enum_origin)
            .map(Needed::Type)
            .chain(self.types_named_in(query))
            .collect()
    }

    /// Whether the view needs one of these types and primary keys.
    pub fn view_needs_any(&self, view: &Arc<View>, lost: &BTreeSet<Needed>) -> bool {
        let has_type = || {
            parse(&view.sql).iter().flatten().any(|parsed| {
                matches!(parsed.syntax(), Syntax::Query(it) if !self.types_of_query(&view.columns, it).is_disjoint(lost))
            })
        };
        let mut tables = view.sources.iter().filter_map(|source| source.table);
        !view.properties.needs.is_disjoint(lost)
            || matches!(lost.first(), Some(Needed::Type(_))) && has_type()
            || tables.any(|origin| {
                lost.range(Needed::PrimaryKey(origin, Vec::new())..).next().is_some_and(|it| it.origin() == origin)
            }) && !grouped_keys(view, self.schema, &self.queries.environment).is_disjoint(lost)
    }

    fn types_named_in(&self, syntax: &impl ast::Visit) -> BTreeSet<Needed> {
        let mut types = BTreeSet::new();
        let _ = ast::visit_expressions(syntax, |expr| {
            if let ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) = expr
            {
                types.extend(self.resolver().stored_enum(data_type).map(|definition| Needed::Type(definition.origin)));
            }
            ControlFlow::<()>::Continue(())
        });
        types
    }
}
