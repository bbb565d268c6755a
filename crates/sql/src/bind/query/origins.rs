//! Which parameters a SELECT's expressions were written with.
//!
//! A parameter is bound as its value. So with `$1 = 1`, `k + $1` cannot be told from `k + 1`, and a grouping set that leaves
//! out one would make the other NULL too. Such a statement is refused.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
};

use itertools::Itertools;
use model::{Error, Expr, Result};
use sqlparser::ast;

use super::{QueryBinder, group_by::GroupBy};

#[derive(Default)]
pub struct Origins {
    /// In the order of binding: a parameter's name, or none for a literal.
    values: Vec<Option<String>>,
    exprs: Vec<Origin>,
}

struct Origin {
    /// Of the bound expression.
    hash: u64,
    is_constant: bool,
    /// Its part of `Origins::values`.
    values: Range<usize>,
}

impl QueryBinder<'_> {
    /// Binds `written` with `bind`, and notes its origin if the block keeps them.
    pub fn with_origin(&mut self, written: &ast::Expr, bind: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<Expr> {
        let origins =
            self.blocks.last().and_then(|block| block.origins.as_ref()).filter(|_| self.parameters.has_values());
        let starts = origins.map(|origins| (origins.values.len(), origins.exprs.len()));
        let bound = bind(self)?;
        if let Some((first_value, first_part)) = starts
            && let Some(Origins { values, exprs }) = &mut self.block().origins
        {
            if let ast::Expr::Value(value) = written {
                values.push(if let ast::Value::Placeholder(name) = &value.value { Some(name.clone()) } else { None });
            }
            // A constant is taken for a key only as a whole output. A part to which the whole was simplified is gone.
            let (hash, parts) = (hash_of(&bound), exprs.split_off(first_part));
            exprs.extend(parts.into_iter().filter(|part| !part.is_constant && part.hash != hash));
            exprs.push(Origin { hash, is_constant: bound.columns().is_empty(), values: first_value..values.len() });
        }
        Ok(bound)
    }

    /// For what is computed before the grouping, and so is never taken for a key.
    pub fn without_origins<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let origins = self.block().origins.take();
        let bound = bind(self);
        self.block().origins = origins;
        bound
    }

    pub fn check_origins(&mut self, by: &GroupBy) -> Result<()> {
        let Some(Origins { values, exprs }) = self.block().origins.take() else { return Ok(()) };
        let written = exprs.into_iter().map(|origin| (origin.hash, &values[origin.values])).into_group_map();
        let keys = by.optional_keys().map(|key| self.original(key)).filter(|key| !matches!(key, Expr::Column(_)));
        let mut ways = keys.filter_map(|key| written.get(&hash_of(key)));
        if ways.any(|ways| !ways.iter().all_equal() && ways.iter().copied().flatten().any(Option::is_some)) {
            let what = "a key of a grouping set that a parameter's value makes equal to another expression";
            return Err(Error::unsupported(what).with_hint("Compute the key in a subquery."));
        }
        Ok(())
    }
}

fn hash_of(expr: &Expr) -> u64 {
    let mut hasher = DefaultHasher::new();
    expr.hash(&mut hasher);
    hasher.finish()
}
