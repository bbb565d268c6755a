//! Operators, casts and ordinary functions. The `expression` crate types and evaluates them, because DataFusion's own
//! have other meanings: its integers wrap around, its casts truncate, and it may drop the NULL from a NOT IN.
//!
//! While DataFusion plans, a call is `Untyped`: only a name. `settle` then fixes its types, before any optimizer can move
//! a constant into the place of a column and so change them.

use std::sync::Arc;

use datafusion::{
    arrow::{
        array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, StringArray},
        datatypes::{DataType, Field, FieldRef},
    },
    common::{DFSchema, DataFusionError, ScalarValue},
    error::Result,
    logical_expr::{
        Case, ColumnarValue, Expr, ExprSchemable, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
        Signature,
        planner::{ExprPlanner, PlannerResult, RawBinaryExpr},
    },
};
use expression::{Coercion, Compiled, Environment};
use model::{Column, ColumnId, Error, SqlState, Type, Value, schema_of};
use sqlparser::ast::BinaryOperator;

use super::{
    arrays,
    calls::{Unkeyed, any_arguments, for_each_row},
    output::raise,
    values::{Form, convert, our_type},
};

/// What is no function in SQL is called by a name that has a space.
/// The first takes a value, and its new `Type` as JSON.
pub const CAST: &str = "cast to";
/// Condition, result, condition, result, ..., and the result if none holds.
pub const CASE: &str = "case when";
pub const IN_LIST: &str = "in list";
/// Each takes a value, an array, and the name of an operator.
pub const ANY: &str = "any of";
pub const ALL: &str = "all of";
/// The argument of `sum` as the type of the sum, and `avg` from a sum and a count.
pub const SUMMAND: &str = "summand of";
pub const AVERAGE: &str = "average of";

/// DataFusion's sum wraps around at 128 bits, so a longer term is an error. It would take over a billion of these, which is
/// more than a query has time for.
const SUMMAND_DIGITS: u8 = 29;

pub fn function(name: &str, environment: &Arc<Environment>) -> ScalarUDF {
    Untyped { name: name.into(), signature: any_arguments(), environment: Unkeyed(environment.clone()) }.into()
}

/// Hands all operators to `function`, but for those by which DataFusion finds the keys of joins.
#[derive(Debug)]
pub struct Operators(pub Arc<Environment>);

impl ExprPlanner for Operators {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let are_both = |kind: fn(&DataType) -> bool| {
            [&expr.left, &expr.right].iter().all(|side| side.get_type(schema).is_ok_and(|ty| kind(&ty)))
        };
        let name = match &expr.op {
            BinaryOperator::And | BinaryOperator::Or => None,
            BinaryOperator::Eq if are_both(DataType::is_signed_integer) || are_both(DataType::is_string) => None,
            BinaryOperator::StringConcat if are_both(|ty| matches!(ty, DataType::List(_))) => None,
            op => Some(operator_name(op)),
        };
        Ok(match name {
            Some(name) => PlannerResult::Planned(function(&name, &self.0).call(vec![expr.left, expr.right])),
            None => PlannerResult::Original(expr),
        })
    }
}

pub fn operator_name(op: &BinaryOperator) -> String {
    match op {
        BinaryOperator::PGCustomBinaryOperator(path) => path.join(".").trim_start_matches("pg_catalog.").into(),
        _ => op.to_string(),
    }
}

/// What is to run in the place of `expr`, if that is an untyped call.
pub fn settle(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let Some(untyped) = call.func.inner().downcast_ref::<Untyped>() else { return Ok(None) };
    let argument = |arg: &Expr| Ok(Argument { ty: arg.get_type(schema)?, literal: arg.as_literal().cloned() });
    let arguments = call.args.iter().map(argument).collect::<Result<Vec<_>>>()?;
    let Some(results) = untyped.results(arguments.len()) else {
        return Ok(Some(ScalarUDF::from(untyped.typed(arguments)?).call(call.args.clone())));
    };
    // These become DataFusion's CASE, which evaluates a branch only for the rows that take it.
    let ty = our_type(&untyped.result_type(arguments.clone())?, Form::Value);
    let result = |at: usize| match ty.filter(|_| common_foreign_type(&arguments, &results).is_none()) {
        Some(ty) => {
            let to = Expr::Literal(type_argument(ty).into(), None);
            Box::new(function(CAST, &untyped.environment.0).call(vec![call.args[at].clone(), to]))
        }
        None => Box::new(call.args[at].clone()),
    };
    let condition = |at: usize| match untyped.name == CASE {
        true => call.args[at - 1].clone(),
        false => call.args[at].clone().is_not_null(),
    };
    let (&last, others) = results.split_last().expect("it has a type, so it has a result");
    let mut branches: Vec<_> = others.iter().map(|&at| (Box::new(condition(at)), result(at))).collect();
    branches.push((Box::new(Expr::Literal(true.into(), None)), result(last)));
    Ok(Some(Expr::Case(Case::new(None, branches, None))))
}

pub fn type_argument(ty: Type) -> String {
    serde_json::to_string(&ty).expect("a type is plain data")
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Untyped {
    name: String,
    signature: Signature,
    environment: Unkeyed<Arc<Environment>>,
}

#[derive(Clone)]
struct Argument {
    ty: DataType,
    literal: Option<ScalarValue>,
}

impl Untyped {
    /// The arguments among which it chooses, if it is a CASE or a `coalesce`.
    fn results(&self, count: usize) -> Option<Vec<usize>> {
        match self.name.as_str() {
            CASE => Some((0..count).filter(|at| at % 2 == 1 || at + 1 == count).collect()),
            "coalesce" => Some((0..count).collect()),
            _ => None,
        }
    }

    fn result_type(&self, arguments: Vec<Argument>) -> Result<DataType> {
        match self.results(arguments.len()).and_then(|results| common_foreign_type(&arguments, &results)) {
            Some(ty) => Ok(ty),
            None => Ok(self.typed(arguments)?.expr.ty().arrow()),
        }
    }

    /// Types are less exact here than in PostgreSQL, since a name or a `"char"` is text. So arguments that do not fit
    /// may be no mistake of the user's, and are refused as what DataFusion cannot plan.
    fn typed(&self, arguments: Vec<Argument>) -> Result<Typed> {
        self.resolve(arguments).map_err(|error| match error.state.as_str().starts_with("22") {
            true => raise(error),
            false => DataFusionError::Plan(format!("In {}, {}.", self.name, error.message)),
        })
    }

    fn resolve(&self, arguments: Vec<Argument>) -> model::Result<Typed> {
        let (name, environment) = (self.name.as_str(), &*self.environment.0);
        let last_text = || arguments.last().and_then(|last| last.literal.as_ref()?.try_as_str()?).unwrap_or_default();
        let cast_type = serde_json::from_str::<Type>(last_text()).ok().filter(|_| name == CAST);
        let prints = matches!(cast_type, Some(Type::Text | Type::Varchar(_)))
            || matches!(name, "concat" | "concat_ws" | "format")
            || name == "||" && !arguments.iter().any(|argument| matches!(argument.ty, DataType::List(_)));
        let form = if prints { Form::Printed } else { Form::Value };
        let operand = |at: usize| arguments[at].operand(at, form);
        let operands = || (0..arguments.len()).map(operand).collect::<model::Result<Vec<_>>>();
        // The texts of PostgreSQL's catalog have the collation C.
        let call = |name, args| expression::marks::collated_call(name, args, &|_| true, environment);

        let expr = match (name, arguments.len(), cast_type) {
            (CAST, 2, Some(ty)) => expression::cast(operand(0)?, ty, Coercion::Explicit, environment)?,
            (CASE, 3.., _) => {
                let mut operands = operands()?;
                let otherwise = operands.pop();
                let branches = operands.chunks_exact(2).map(|pair| (pair[0].clone(), pair[1].clone()));
                expression::case(branches.collect(), otherwise, environment)?
            }
            (IN_LIST, 2.., _) => expression::in_list(operand(0)?, operands()?.split_off(1), environment)?,
            (ANY | ALL, 3, _) => {
                let (value, item) = (operand(0)?, arguments[1].item(1)?);
                // The items of an array that is written as text take the type of the value.
                let item = match arguments[1].ty.is_string() && value.ty() != Type::Unknown {
                    true => expression::cast(item, value.ty(), Coercion::Explicit, environment)?,
                    false => item,
                };
                call(last_text(), vec![value, item])?
            }
            (SUMMAND, 1, _) => {
                let value = operand(0)?;
                let ty = expression::sum_type(value.ty())?;
                let value = match value.ty() {
                    Type::Numeric(own) if own.precision > SUMMAND_DIGITS => {
                        let precision = SUMMAND_DIGITS.max(own.scale);
                        let narrow = Type::Numeric(model::Numeric { precision, ..own });
                        expression::cast(value, narrow, Coercion::Implicit, environment)?
                    }
                    _ => value,
                };
                expression::cast(value, ty, Coercion::Implicit, environment)?
            }
            (AVERAGE, 2, _) => expression::average(operand(0)?, operand(1)?)?,
            ("pg_typeof", ..) => return Err(Error::unsupported(name)),
            _ => call(name, operands()?)?,
        };
        // DataFusion runs a WITH query again for each of its readers.
        if expression::is_volatile(&expr) {
            return Err(Error::unsupported(name));
        }
        // Only an array's own type says here what its values are.
        if expr.ty().unrounded() == Type::Time || expr.ty().is_padded() {
            return Err(Error::unsupported(format!("the type {}", expr.ty())));
        }
        let types = arguments.into_iter().map(|argument| argument.ty).collect();
        Ok(Typed { name: name.into(), signature: any_arguments(), expr, types })
    }
}

/// The type of the arguments at `results`, if they are arrays or named OIDs of one type, or else NULL.
fn common_foreign_type(arguments: &[Argument], results: &[usize]) -> Option<DataType> {
    let mut types = results.iter().map(|&at| &arguments[at].ty).filter(|ty| !ty.is_null());
    types.next().filter(|first| first.is_nested() && types.all(|ty| ty.equals_datatype(first))).cloned()
}

impl Argument {
    /// A constant, typed as PostgreSQL types a literal, or else the column with this number.
    fn operand(&self, at: usize, form: Form) -> model::Result<model::Expr> {
        let ty = our_type(&self.ty, form).ok_or_else(|| Error::unsupported("an array"))?;
        Ok(match &self.literal {
            _ if ty == Type::Unknown => model::Expr::Literal(Value::Null, ty),
            Some(ScalarValue::Utf8(Some(text))) => model::Expr::Literal(Value::Text(text.clone()), Type::Unknown),
            Some(ScalarValue::Int64(Some(number))) => expression::number_literal(&number.to_string())?,
            _ => Column { id: ColumnId(at as u32), ty }.into(),
        })
    }

    /// Stands for each item of an array in turn.
    fn item(&self, at: usize) -> model::Result<model::Expr> {
        let ty = match &self.ty {
            DataType::List(item) => item.data_type().clone(),
            other if other.is_string() || other.is_null() => other.clone(),
            _ => return Err(Error::new(SqlState::DATATYPE_MISMATCH, "ANY and ALL take an array")),
        };
        Self { ty, literal: None }.operand(at, Form::Value)
    }
}

impl ScalarUDFImpl for Untyped {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Err(DataFusionError::Internal("the type depends on the constants among the arguments".into()))
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let arguments = args.arg_fields.iter().zip(args.scalar_arguments);
        let arguments =
            arguments.map(|(field, literal)| Argument { ty: field.data_type().clone(), literal: literal.cloned() });
        Ok(Field::new(&self.name, self.result_type(arguments.collect())?, true).into())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Err(DataFusionError::NotImplemented(format!("{} in this place", self.name)))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Typed {
    name: String,
    signature: Signature,
    /// Each of its columns has the number of an argument.
    expr: model::Expr,
    types: Vec<DataType>,
}

impl Typed {
    fn evaluate(&self, compiled: &Compiled, arrays: &[ArrayRef], rows: usize) -> model::Result<ArrayRef> {
        let columns = self.expr.columns();
        let arrays = columns.iter().map(|column| convert(&arrays[column.id.0 as usize], column.ty));
        let (schema, options) = (schema_of(columns.iter().map(|column| column.ty)), RecordBatchOptions::new());
        let arrays = arrays.collect::<model::Result<_>>()?;
        compiled.evaluate(&RecordBatch::try_new_with_options(schema, arrays, &options.with_row_count(Some(rows)))?)
    }

    /// ANY or ALL, for one row. A NULL counts only if no other item decides.
    fn quantify(&self, compiled: &Compiled, value: &ScalarValue, array: &ScalarValue) -> Result<Option<bool>> {
        let items: ArrayRef = match array {
            _ if array.is_null() => return Ok(None),
            ScalarValue::List(list) => list.value(0),
            text => Arc::new(StringArray::from(arrays::read(&text.to_string()).map_err(raise)?)),
        };
        let rows = items.len();
        let found = self.evaluate(compiled, &[value.to_array_of_size(rows)?, items], rows).map_err(raise)?;
        let found = found.as_boolean_opt().ok_or_else(|| DataFusionError::Plan("ANY or ALL of no condition".into()))?;
        let is_any = self.name == ANY;
        let is_decided = if is_any { found.true_count() } else { found.false_count() } > 0;
        Ok((is_decided || found.null_count() == 0).then_some(is_decided == is_any))
    }
}

impl ScalarUDFImpl for Typed {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        match types.iter().zip(&self.types).all(|(now, settled)| now.equals_datatype(settled)) {
            true => Ok(self.expr.ty().arrow()),
            false => Err(DataFusionError::Plan(format!("the arguments of {} have changed their types", self.name))),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let compiled = Compiled::new(&self.expr, &self.expr.columns()).map_err(raise)?;
        if matches!(self.name.as_str(), ANY | ALL) {
            return for_each_row(&call, |args| self.quantify(&compiled, &args[0], &args[1]).map(Into::into));
        }
        // Constants are part of `expr` already, and a list of thousands must not be spread over all rows.
        let read = self.expr.columns();
        let rows = |at: usize| if read.iter().any(|column| column.id.0 == at as u32) { call.number_rows } else { 0 };
        let array = |(at, arg): (usize, &ColumnarValue)| match arg {
            ColumnarValue::Array(array) => Ok(array.clone()),
            ColumnarValue::Scalar(value) => value.to_array_of_size(rows(at)),
        };
        let arrays = call.args.iter().enumerate().map(array).collect::<Result<Vec<_>>>()?;
        self.evaluate(&compiled, &arrays, call.number_rows).map(ColumnarValue::Array).map_err(raise)
    }
}
