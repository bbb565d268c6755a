//! What binding must remember of how a value was written: its collation, and the constants beside it.

use expression::marks;
use model::{Column, Error, Expr, Result, SqlState, Table, Type};
use sqlparser::ast;

use super::{QueryBinder, fail};
use crate::parse::Name;

/// Whether this collation of a value of type `ty` is C.
pub fn is_c(collation: &Name, ty: Type) -> Result<bool> {
    match collation.name.as_str() {
        _ if !ty.is_string() => fail(SqlState::DATATYPE_MISMATCH, format!("collations are not supported by type {ty}")),
        "C" | "POSIX" | "ucs_basic" => Ok(true),
        "default" | "C.utf8" => Ok(false),
        other => Err(Error::unsupported(format!("the collation \"{other}\""))),
    }
}

impl QueryBinder<'_> {
    pub fn collate(&mut self, value: &ast::Expr, collation: &ast::ObjectName) -> Result<Expr> {
        let value = self.expr(value).and_then(|value| self.typed(value))?;
        is_c(&Name::new(collation)?, value.ty()).map(|is_c| marks::collated(value, is_c))
    }

    /// For the columns of a scan.
    pub fn note_collations(&mut self, table: &Table, columns: &[(usize, Column)]) {
        let is_in_c =
            |(at, column): &&(usize, Column)| table.properties.in_c.contains(at) || column.ty.scalar() == Type::Name;
        self.builder.in_c.extend(columns.iter().filter(is_in_c).map(|it| it.1));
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
