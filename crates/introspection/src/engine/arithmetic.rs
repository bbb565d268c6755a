//! DataFusion's integers wrap around. These fail instead, as PostgreSQL's do.

use datafusion::{
    arrow::{
        compute::{cast, kernels::numeric},
        datatypes::DataType,
    },
    common::DFSchema,
    error::Result,
    logical_expr::{
        ColumnarValue, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
        planner::{ExprPlanner, PlannerResult, RawBinaryExpr},
    },
};
use sqlparser::ast::BinaryOperator;

use super::calls::any_arguments;

#[derive(Debug)]
pub struct CheckedIntegers;

impl ExprPlanner for CheckedIntegers {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let name = match expr.op {
            BinaryOperator::Plus => "plus",
            BinaryOperator::Minus => "minus",
            BinaryOperator::Multiply => "times",
            _ => return Ok(PlannerResult::Original(expr)),
        };
        if ![&expr.left, &expr.right].iter().all(|side| side.get_type(schema).is_ok_and(|ty| ty.is_signed_integer())) {
            return Ok(PlannerResult::Original(expr));
        }
        let function = ScalarUDF::from(Checked { name, signature: any_arguments() });
        Ok(PlannerResult::Planned(function.call(vec![expr.left, expr.right])))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked {
    name: &'static str,
    signature: Signature,
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        Ok(args.iter().max_by_key(|ty| ty.primitive_width()).cloned().unwrap_or(DataType::Int64))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let sides = ColumnarValue::values_to_arrays(&call.args)?;
        let (left, right) = (cast(&sides[0], call.return_type())?, cast(&sides[1], call.return_type())?);
        Ok(ColumnarValue::Array(match self.name {
            "plus" => numeric::add(&left, &right)?,
            "minus" => numeric::sub(&left, &right)?,
            _ => numeric::mul(&left, &right)?,
        }))
    }
}
