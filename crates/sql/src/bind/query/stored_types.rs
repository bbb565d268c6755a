//! Which numerics have a declared scale.
//!
//! Many numeric expressions have a fixed scale here, but in PostgreSQL only a declared column, a cast to `numeric(p, s)`,
//! or a choice among such is described with one, and hands it on to a view or a new table.
//! Any other column keeps all that is written to it later, so ours must not round either.

use std::collections::HashMap;

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{Column, Expr, Result, Type, logical::Logical};
use sqlparser::ast;

use super::{QueryBinder, Rows, expr::unnested, function::plain_call};
use crate::{
    lower::{Scale, tree},
    parse::sql_type,
};

impl QueryBinder<'_> {
    /// What the text says of the scale of an item of a select list.
    pub fn written_scale(&self, item: &ast::Expr, bound: &Expr) -> Option<Scale> {
        match unnested(item) {
            ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) => self.scale_of(bound),
            ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
                sql_type(data_type)
                    .is_ok_and(|ty| ty != Type::LongNumeric && ty == bound.ty())
                    .then_some(Scale::Declared)
            }
            _ => self.picks_declared_numeric(item, bound).then_some(Scale::Declared),
        }
    }

    /// Whether `item` chooses among numerics that are all declared alike. No cast has then come between it and them.
    fn picks_declared_numeric(&self, item: &ast::Expr, bound: &Expr) -> bool {
        if !matches!(bound.ty(), Type::Numeric(_)) {
            return false;
        }
        let called = |name| plain_call(unnested(item), name);
        let choices: Vec<_> = match (unnested(item), bound) {
            (ast::Expr::Subquery(_), _) => return self.scale_of(bound) == Some(Scale::Declared),
            (ast::Expr::Case { conditions, else_result: Some(last), .. }, Expr::Call { args, .. }) => {
                let results = conditions.iter().map(|branch| &branch.result);
                results.zip(args.iter().skip(1).step_by(2)).chain(args.last().map(|arg| (&**last, arg))).collect()
            }
            // Its two sides may have been compared in a wider type.
            _ if let Some(written) = called("nullif") => {
                let firsts = std::iter::successors(Some(bound), |expr| match expr {
                    Expr::Call { args, .. } => args.first(),
                    _ => None,
                });
                let first = firsts.skip(1).take(3).find(|first| first.ty() == bound.ty());
                return self.is_declared(written[0], first.unwrap_or(bound));
            }
            (_, Expr::Call { args, .. }) => {
                ["coalesce", "greatest", "least"].into_iter().filter_map(called).flatten().zip(args).collect()
            }
            _ => return false,
        };
        !choices.is_empty() && choices.into_iter().all(|(written, choice)| self.is_declared(written, choice))
    }

    fn is_declared(&self, item: &ast::Expr, bound: &Expr) -> bool {
        model::interrupt::poll();
        self.written_scale(item, bound) == Some(Scale::Declared)
    }

    pub fn scale_of(&self, output: &Expr) -> Option<Scale> {
        let Expr::Column(column) = output else { return None };
        self.builder.scales.get(column).copied()
    }

    /// Notes the `scales` of a query's outputs, which are all that can be named of it from here on.
    /// `x` and `+x` are one column, so the second of them needs a copy.
    pub fn note_scales(&mut self, plan: &mut Logical, outputs: &mut [(String, Expr)], scales: Vec<Option<Scale>>) {
        let (mut noted, mut copies) = (HashMap::new(), Vec::new());
        for ((name, output), scale) in izip!(outputs, scales) {
            let Expr::Column(mut column) = *output else { continue };
            let matters = matches!(column.ty, Type::Numeric(_));
            if matters && *noted.entry(column).or_insert(scale) != scale {
                column = self.builder.names.column(&*name, column.ty);
                copies.push((column, std::mem::replace(output, column.into())));
            }
            self.builder.note_scale(column, scale.filter(|_| matters));
        }
        *plan = tree::map(tree::take(plan), copies);
    }

    pub fn note_declared(&mut self, columns: impl Iterator<Item = Column>) {
        let numerics = columns.filter(|column| matches!(column.ty, Type::Numeric(_)));
        numerics.for_each(|column| self.builder.note_scale(column, Some(Scale::Declared)));
    }

    /// The query of a CREATE TABLE AS, with its outputs in the types of the new columns.
    pub fn query_to_store(&mut self, query: &ast::Query) -> Result<Rows> {
        let mut rows = self.query(query)?;
        let types = rows.outputs.iter().map(|(_, it)| declared_type(it.ty(), self.scale_of(it))).collect_vec();
        for ((_, output), ty) in izip!(&mut rows.outputs, types) {
            *output = self.cast(output.clone(), ty, Coercion::Assignment)?;
        }
        Ok(rows)
    }
}

/// The type that PostgreSQL says a column has.
pub fn declared_type(ty: Type, scale: Option<Scale>) -> Type {
    if ty.is_numeric() && scale != Some(Scale::Declared) { Type::LongNumeric } else { ty }
}
