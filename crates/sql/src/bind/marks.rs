//! What binding must remember of how a value was written: its collation, and the constants beside it.

use expression::marks;
use model::{Error, Expr, Result, SqlState, Type};
use sqlparser::ast;

use super::{Binder, fail};
use crate::parse::Name;

impl Binder<'_> {
    pub fn collate(&mut self, value: &ast::Expr, collation: &ast::ObjectName) -> Result<Expr> {
        let is_c = match Name::new(collation)?.name.as_str() {
            "C" | "POSIX" | "ucs_basic" => true,
            "default" | "C.utf8" => false,
            other => return Err(Error::unsupported(format!("the collation \"{other}\""))),
        };
        let value = self.expr(value).and_then(|value| self.typed(value))?;
        match value.ty() {
            ty if ty.is_string() => Ok(marks::collated(value, is_c)),
            other => fail(SqlState::DATATYPE_MISMATCH, format!("collations are not supported by type {other}")),
        }
    }

    /// Whether what is being bound may be taken for a key of a grouping set.
    pub fn may_be_optional_key(&self) -> bool {
        self.blocks.last().is_some_and(|block| block.origins.is_some())
    }

    /// Marks the operand of `operator` that is not a constant, if all others are.
    pub fn mark_constants(&self, operator: &str, operands: &mut Vec<Expr>) {
        if !self.may_be_optional_key() {
            return;
        }
        let mut variables = (0..operands.len()).filter(|&at| !is_constant(&operands[at]));
        if let (Some(at), None) = (variables.next(), variables.next()) {
            let marked = marks::beside_constants(operands.remove(at), operator, operands, &self.environment);
            operands.insert(at, marked);
        }
    }
}

/// A parameter that has no type yet stands as a column.
pub fn is_constant(expr: &Expr) -> bool {
    expr.ty() == Type::Unknown || expr.columns().is_empty()
}
