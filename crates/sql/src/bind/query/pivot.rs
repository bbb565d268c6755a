//! PIVOT with listed values. It is a GROUP BY of all columns that it does not name, with a filtered aggregate for each value.

use itertools::Itertools;
use model::{Error, Expr, Result, SqlState};
use sqlparser::ast;

use super::{
    QueryBinder, Rows, aggregate,
    expr::{signed_number, string, unnested},
    fail,
    from::Relation,
    function::built_in,
    group_by::GroupBy,
    refuse,
    row_order::RowOrder,
    scope::{Clause, Scope},
};
use crate::{limits::MAX_COLUMNS, lower::Columns, parse::identifier};

impl QueryBinder<'_> {
    pub fn pivot(&mut self, factor: &ast::TableFactor, to_left: &Scope) -> Result<Relation> {
        let ast::TableFactor::Pivot { table, aggregate_functions, value_column, value_source, default_on_null, alias } =
            factor
        else {
            return Err(Error::internal("the item is no PIVOT"));
        };
        self.require_version_9("PIVOT")?;
        refuse(&[(default_on_null.is_some(), "DEFAULT ON NULL in a PIVOT")])?;
        let ast::PivotValueSource::List(values) = value_source else {
            return Err(Error::unsupported("a PIVOT whose values are not listed"));
        };
        if values.len() * aggregate_functions.len() > MAX_COLUMNS {
            return fail(SqlState::TOO_MANY_COLUMNS, format!("a PIVOT can have at most {MAX_COLUMNS} columns"));
        }
        // Nothing outside can name the input, so a subquery needs no alias here.
        let Relation { mut plan, scope, order } = match &**table {
            ast::TableFactor::Derived { lateral: false, subquery, alias: None, sample: None } => {
                self.query(subquery).and_then(|rows| self.relation(rows, "", &None))?
            }
            other => self.table_factor(other, to_left)?,
        };
        let fields = scope.fields.clone();
        self.note_use(fields.iter().map(|field| field.column));
        self.note_implied_columns();
        let outputs = self.within(scope, Clause::Grouped("PIVOT"), |binder| {
            let (first_mention, mut cells) = (binder.mentions.len(), Vec::new());
            for (value, call) in values.iter().cartesian_product(aggregate_functions) {
                let own = call.alias.as_ref().map(identifier);
                let own = own.or_else(|| (aggregate_functions.len() > 1).then(|| call.expr.to_string()));
                let of_value = value.alias.as_ref().map_or_else(|| name_of(&value.expr), |it| Ok(identifier(it)))?;
                let name = ast::Ident::with_quote('"', [of_value].into_iter().chain(own).join("_"));
                let (cell, bytes) = filtered(&call.expr, value_column, &value.expr)?;
                binder.write_out(bytes)?;
                cells.push((identifier(&name), binder.expr(&cell)?));
            }
            let named: Columns = binder.mentions[first_mention..].iter().copied().collect();
            let keys = fields.into_iter().filter(|field| !named.contains(&field.column));
            let keys = keys.map(|field| (field.name, Expr::from(field.column))).collect_vec();
            keys.iter().try_for_each(|(_, key)| expression::require_order(key.ty()))?;
            let mut grouped =
                binder.group(&mut plan, GroupBy::of(keys.iter().map(|it| it.1.clone()).collect()), &order)?;
            keys.into_iter()
                .chain(cells)
                .map(|(name, value)| Ok((name, binder.regroup(&value, &mut grouped)?)))
                .collect()
        })?;
        self.relation(Rows { plan, outputs, order: RowOrder::default() }, "pivot", alias)
    }
}

/// The call, for only those rows whose `columns` have this value. Also gives the length of its text.
fn filtered(call: &ast::Expr, columns: &[ast::Expr], value: &ast::Expr) -> Result<(ast::Expr, usize)> {
    let mut call = match call {
        ast::Expr::Function(it) if it.over.is_none() && is_aggregate(it) => it.clone(),
        other => return fail(SqlState::GROUPING_ERROR, format!("PIVOT needs an aggregate, which {other} is not")),
    };
    let values = if let ast::Expr::Tuple(all) = value { all } else { std::slice::from_ref(value) };
    if values.len() != columns.len() {
        return fail(SqlState::SYNTAX_ERROR, format!("{value} in PIVOT must have one value for each column after FOR"));
    }
    let has = |(column, value): (&ast::Expr, &ast::Expr)| {
        ast::Expr::IsNotDistinctFrom(column.clone().into(), value.clone().into())
    };
    let both = |left, right| ast::Expr::BinaryOp { left, op: ast::BinaryOperator::And, right }.into();
    call.filter = columns.iter().zip(values).map(has).map(Box::new).chain(call.filter.take()).tree_reduce(both);
    let bytes = call.to_string().len();
    Ok((ast::Expr::Function(call), bytes))
}

fn is_aggregate(call: &ast::Function) -> bool {
    !call.within_group.is_empty() || built_in(&call.name).is_ok_and(|name| aggregate::NAMES.contains(&name.as_str()))
}

/// That of the column for a value without an alias.
fn name_of(value: &ast::Expr) -> Result<String> {
    match unnested(value) {
        _ if let Some(digits) = signed_number(value) => Ok(digits),
        ast::Expr::Tuple(parts) => parts.iter().map(name_of).process_results(|mut names| names.join("_")),
        ast::Expr::Cast { expr, .. } => name_of(expr),
        ast::Expr::Value(it) if matches!(it.value, ast::Value::Null | ast::Value::Boolean(_)) => Ok(it.to_string()),
        ast::Expr::Value(it) | ast::Expr::TypedString(ast::TypedString { value: it, .. })
            if let Ok(text) = string(&it.value)
                && !text.is_empty() =>
        {
            Ok(text.into())
        }
        other => fail(SqlState::SYNTAX_ERROR, format!("the value {other} in PIVOT needs an alias")),
    }
}
