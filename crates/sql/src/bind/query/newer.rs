//! TRY_CAST and OVERLAPS, and the check that all nodes can compute such things.

use expression::Coercion;
use model::{ClusterVersion, Expr, Result, SqlState, Type};
use sqlparser::ast;

use super::{QueryBinder, comparison::row_items, expr::is_mismatch, fail, refuse};
use crate::lower::tree;

impl QueryBinder<'_> {
    /// Fails while a member's build would not know `feature`, in a plan or in the stored text of a definition.
    pub fn require_version_9(&self, feature: &str) -> Result<()> {
        self.schema.cluster_version().require(ClusterVersion::V9, feature)
    }

    /// Only the conversion's errors become NULL, and not those of `value` itself.
    pub fn try_cast(&mut self, value: Expr, ty: Type) -> Result<Expr> {
        self.require_version_9("TRY_CAST")?;
        let needs_catalog = [value.ty(), ty].iter().any(|ty| matches!(ty.scalar(), Type::Reg(_)));
        refuse(&[(needs_catalog, "TRY_CAST of a name in the catalog")])?;
        let value = match value {
            Expr::Literal(_, Type::Unknown) => {
                return self.cast(value, ty, Coercion::Explicit).or_else(|error| {
                    let is_of_value = !is_mismatch(&error) && matches!(&error.state.as_str()[..2], "22" | "0A");
                    if is_of_value { Ok(tree::null(ty)) } else { Err(error) }
                });
            }
            _ => self.typed(value)?,
        };
        refuse(&[(matches!(ty.scalar(), Type::Enum(_)), "TRY_CAST to an enum")])?;
        expression::try_cast(value, ty, &self.environment)
    }

    pub fn overlaps(&mut self, periods: [&ast::Expr; 2]) -> Result<Expr> {
        let mut ends = Vec::new();
        for (period, side) in periods.into_iter().zip(["left", "right"]) {
            let Some(&[start, end]) = row_items(period).as_deref() else {
                let message = format!("wrong number of parameters on {side} side of OVERLAPS expression");
                return fail(SqlState::SYNTAX_ERROR, message);
            };
            let (mut start, mut end) = (self.expr(start)?, self.expr(end)?);
            if end.ty() == Type::Interval {
                if matches!(start.ty(), Type::Date | Type::Unknown) {
                    start = self.cast(start, Type::TimestampTz, Coercion::Implicit)?;
                }
                start = self.once(start);
                end = self.call("+", vec![start.clone(), end])?;
            }
            ends.extend([start, end]);
        }
        self.call("overlaps", ends)
    }
}
