//! Values that are meant for the columns of a table.

use expression::Coercion;
use model::{Error, Expr, Result, SqlState, Table, TableColumn, Type, Value};

use super::{
    QueryBinder,
    expr::{is_mismatch, number_for, quoted},
};
use crate::{lower::tree, parse::Cell};

impl QueryBinder<'_> {
    pub fn cell(&mut self, cell: &Cell, table: &Table, position: usize) -> Result<Expr> {
        let target = &table.columns[position];
        let value = match cell {
            Cell::Default => return self.default_of(table, position),
            Cell::Null => return Ok(tree::null(target.ty)),
            Cell::Number(digits) if let Some(value) = exact_number(digits, target.ty) => {
                Expr::Literal(value, target.ty)
            }
            Cell::Number(digits) => number_for(digits, target.ty)?,
            Cell::Text(text) => quoted(text),
            Cell::Expr(expr) => self.expr_for(expr, target.ty)?,
        };
        self.assign(value, target)
    }

    pub fn assign(&mut self, value: Expr, TableColumn { name, ty, .. }: &TableColumn) -> Result<Expr> {
        let found: Type = value.ty();
        self.cast(value, *ty, Coercion::Assignment).map_err(|error| match is_mismatch(&error) {
            true => {
                let message = format!("column \"{name}\" is of type {ty} but expression is of type {found}");
                Error::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_hint("You will need to rewrite or cast the expression.")
            }
            false => error,
        })
    }
}

/// The value of plain digits that the type holds as they are. Folding a cast gives the same, and takes ten times as long.
fn exact_number(digits: &str, ty: Type) -> Option<Value> {
    match ty {
        Type::SmallInt => digits.parse::<i16>().ok().map(|number| Value::Int(number.into())),
        Type::BigInt => digits.parse().ok().map(Value::Int),
        Type::Numeric(numeric) => {
            let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
            let zeros = u32::from(numeric.scale).checked_sub(fraction.len().try_into().ok()?)?;
            let scaled = [whole, fraction].concat().parse::<i128>().ok()?.checked_mul(10_i128.checked_pow(zeros)?)?;
            (scaled.unsigned_abs() < 10_u128.checked_pow(numeric.precision.into())?).then_some(Value::Numeric(scaled))
        }
        _ => None,
    }
}
