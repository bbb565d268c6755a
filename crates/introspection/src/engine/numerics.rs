//! Numerics that each have their own scale are mere bytes to DataFusion. Those sort nearly as their values do, but
//! tell 1.5 from 1.50. Likewise it compares intervals field by field, so that a day exceeds 25 hours.

use std::sync::Arc;

use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray},
        datatypes::{DataType, FieldRef},
    },
    common::{
        ScalarValue,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    functions_aggregate::expr_fn::min,
    logical_expr::{
        Accumulator, Aggregate, AggregateUDF, AggregateUDFImpl, ColumnarValue, Distinct, Expr, ExprSchemable,
        LogicalPlan, Projection, Signature, Union, Volatility, create_udf,
        function::{AccumulatorArgs, StateFieldsArgs},
        ident, lit,
        utils::merge_schema,
    },
};
use expression::{Environment, Long};
use model::{Type, long_numeric};

use super::{
    output::raise,
    refusals::refuse,
    scalars::{self, CAST, type_argument},
};

const LONG: DataType = DataType::LargeBinary;

fn is_miscompared(ty: &DataType) -> bool {
    *ty == LONG || matches!(ty, DataType::Interval(_))
}

/// Whether values of these types can keep their scales only as long numerics, and are not all such yet.
fn differ(types: Vec<DataType>) -> bool {
    let scale = |ty: &DataType| match *ty {
        DataType::Decimal128(_, scale) => Some(scale),
        _ => ty.is_integer().then_some(0),
    };
    let known = || types.iter().filter(|ty| !ty.is_null());
    known()
        .any(|a| known().any(|b| (*a == LONG) != (*b == LONG) || scale(a).zip(scale(b)).is_some_and(|(a, b)| a != b)))
}

/// Lets each branch of a UNION keep its own scale.
pub fn unite(plan: LogicalPlan, environment: &Arc<Environment>) -> Result<LogicalPlan> {
    let lengthened = |input: &Arc<LogicalPlan>, are_mixed: &[bool]| {
        let columns = input.schema().iter().zip(are_mixed).map(|((table, field), &is_mixed)| {
            let (column, to) = (Expr::Column((table, field).into()), type_argument(Type::LongNumeric));
            match is_mixed {
                true => scalars::function(CAST, environment)
                    .call(vec![column, lit(to)])
                    .alias_qualified(table.cloned(), field.name()),
                false => column,
            }
        });
        Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns.collect(), input.clone())?)))
    };
    let mut has_changed = false;
    let united = plan.transform_up_with_subqueries(|node| {
        if let LogicalPlan::Union(union) = &node {
            // DataFusion would flatten them later, and lose track of the casts between two of them.
            let inputs: Vec<_> = union.inputs.iter().flat_map(branches).collect();
            let is_mixed = |at| {
                let types: Vec<_> = inputs.iter().map(|it| it.schema().field(at).data_type().clone()).collect();
                types.iter().all(|ty| ty.is_integer() || ty.is_decimal() || ty.is_null() || *ty == LONG)
                    && differ(types)
            };
            let are_mixed: Vec<_> = (0..union.schema.fields().len()).map(is_mixed).collect();
            if has_changed || are_mixed.contains(&true) {
                has_changed = true;
                let inputs = inputs.iter().map(|input| lengthened(input, &are_mixed)).collect::<Result<_>>()?;
                return Ok(Transformed::yes(LogicalPlan::Union(Union::try_new_with_loose_types(inputs)?)));
            }
        }
        if has_changed { node.recompute_schema().map(Transformed::yes) } else { Ok(Transformed::no(node)) }
    });
    Ok(united?.data)
}

fn branches(plan: &Arc<LogicalPlan>) -> Vec<Arc<LogicalPlan>> {
    match &**plan {
        LogicalPlan::Union(union) => union.inputs.iter().flat_map(branches).collect(),
        _ => vec![plan.clone()],
    }
}

/// Refuses a plan in which DataFusion would compare them, or give numerics of several scales the same one.
pub fn check(plan: &LogicalPlan) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let has_type = |expr: &Expr, test: fn(&DataType) -> bool| expr.get_type(&schema).is_ok_and(|ty| test(&ty));
        let is_long = |expr: &Expr| has_type(expr, is_miscompared);
        let has_long = |plan: &LogicalPlan| plan.schema().fields().iter().any(|it| is_miscompared(it.data_type()));
        let mut columns = 0..node.schema().fields().len();
        let mut is_refused = match node {
            LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.iter().any(|key| match key {
                Expr::GroupingSet(sets) => sets.distinct_expr().into_iter().any(is_long),
                key => is_long(key),
            }),
            LogicalPlan::Distinct(Distinct::All(input)) => has_long(input),
            LogicalPlan::Distinct(Distinct::On(on)) => {
                on.on_expr.iter().chain(on.sort_expr.iter().flatten().map(|key| &key.expr)).any(is_long)
            }
            LogicalPlan::Join(join) => join.on.iter().any(|(left, right)| is_long(left) || is_long(right)),
            LogicalPlan::Union(union) => columns
                .any(|at| differ(union.inputs.iter().map(|it| it.schema().field(at).data_type().clone()).collect())),
            LogicalPlan::Values(values) => columns.any(|at| {
                let written = |row: &Vec<Expr>| match &row[at] {
                    Expr::Cast(cast) => cast.expr.get_type(&schema).ok(),
                    other => other.get_type(&schema).ok(),
                };
                differ(values.values.iter().filter_map(written).collect())
            }),
            _ => false,
        };
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                is_refused |= match expr {
                    Expr::BinaryExpr(both) => is_long(&both.left) || is_long(&both.right),
                    Expr::InSubquery(test) => is_long(&test.expr) || has_long(&test.subquery.subquery),
                    Expr::AggregateFunction(call) => {
                        let is_spelled = |arg: &Expr| is_long(arg) || has_type(arg, DataType::is_floating);
                        call.params.distinct && call.params.args.iter().any(is_spelled)
                            || call.params.order_by.iter().any(|key| is_long(&key.expr))
                    }
                    Expr::WindowFunction(call) => {
                        call.params
                            .partition_by
                            .iter()
                            .chain(call.params.order_by.iter().map(|key| &key.expr))
                            .any(is_long)
                            || call.params.args.len() > 2
                                && differ(
                                    call.params.args.iter().step_by(2).flat_map(|it| it.get_type(&schema)).collect(),
                                )
                    }
                    _ => false,
                };
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        match is_refused {
            true => {
                refuse("grouping, joining or listing intervals or numerics of no declared scale, or distinct floats,")
            }
            false => Ok(TreeNodeRecursion::Continue),
        }
    })
    .map(drop)
}

/// Sorts and groups them by their values alone. Keys become plain bytes, which `check` lets pass.
pub fn compare_by_value(plan: LogicalPlan) -> Result<LogicalPlan> {
    let keys = |args: &[ColumnarValue]| {
        let keys = expression::canonical(&ColumnarValue::values_to_arrays(args)?[0]);
        Ok(ColumnarValue::Array(Arc::new(long_numeric::to_bytes(keys.as_binary()))))
    };
    let value_of = create_udf("value of", vec![LONG], DataType::Binary, Volatility::Immutable, Arc::new(keys));
    let compared = plan.transform_up_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let is_long =
            |key: &Expr| !matches!(key, Expr::GroupingSet(_)) && key.get_type(&schema).is_ok_and(|it| it == LONG);
        let by_value = |key: &mut Expr| {
            if is_long(key) {
                *key = value_of.call(vec![key.clone()]);
            }
        };
        let group = |input: &Arc<LogicalPlan>, keys: &[Expr], calls: &[Expr]| {
            // The least of its equal values stands for a group, and goes back to where the key was.
            let mut values = keys.to_vec();
            values.iter_mut().for_each(by_value);
            let chosen = keys.iter().enumerate().filter(|(_, key)| is_long(key));
            let chosen = chosen.map(|(at, key)| min(key.clone()).alias(format!("long key {at}")));
            let grouped = Aggregate::try_new(input.clone(), values, calls.iter().cloned().chain(chosen).collect())?;
            let columns = grouped.schema.columns().into_iter().zip(node.schema().iter()).enumerate();
            let columns = columns.map(|(at, (column, (table, field)))| match keys.get(at).is_some_and(is_long) {
                true => ident(format!("long key {at}")).alias_qualified(table.cloned(), field.name()),
                false => Expr::Column(column),
            });
            let shown = Projection::try_new(columns.collect(), Arc::new(LogicalPlan::Aggregate(grouped)))?;
            Ok(Transformed::yes(LogicalPlan::Projection(shown)))
        };
        match &node {
            LogicalPlan::Sort(sort) => {
                if sort.expr.iter().any(|key| matches!(key.expr.get_type(&schema), Ok(DataType::Interval(_)))) {
                    return refuse("sorting by an interval");
                }
                let mut sort = sort.clone();
                sort.expr.iter_mut().for_each(|key| by_value(&mut key.expr));
                Ok(Transformed::yes(LogicalPlan::Sort(sort)))
            }
            LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, .. })
                if group_expr.iter().any(is_long) =>
            {
                group(input, group_expr, aggr_expr)
            }
            LogicalPlan::Distinct(Distinct::All(input)) if schema.fields().iter().any(|it| *it.data_type() == LONG) => {
                group(input, &input.schema().columns().into_iter().map(Expr::Column).collect::<Vec<_>>(), &[])
            }
            _ => Ok(Transformed::no(node.clone())),
        }
    });
    Ok(compared?.data)
}

/// DataFusion's `sum`, which also takes them.
pub fn sum(theirs: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    Arc::new(Sum { theirs, signature: Signature::user_defined(Volatility::Immutable) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Sum {
    theirs: Arc<AggregateUDF>,
    signature: Signature,
}

impl AggregateUDFImpl for Sum {
    fn name(&self) -> &str {
        "sum"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    /// `SUMMAND` has done the rest.
    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        match types {
            [ty] => Ok(vec![if ty.is_floating() { DataType::Float64 } else { ty.clone() }]),
            _ => refuse("a sum of several arguments"),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        if types == [LONG] { Ok(LONG) } else { self.theirs.return_type(types) }
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.theirs.state_fields(args)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if *args.return_type() == LONG { Ok(Box::new(LongSum(None))) } else { self.theirs.accumulator(args) }
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.theirs.create_sliding_accumulator(args)
    }
}

#[derive(Debug)]
struct LongSum(Option<Long>);

impl Accumulator for LongSum {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let terms = values[0].as_binary::<i64>().iter().flatten();
        terms.for_each(|term| self.0.get_or_insert_default().add(&Long::read(term)));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut bytes = Vec::new();
        let written = self.0.as_ref().map(|sum| sum.write(&mut bytes)).transpose().map_err(raise)?;
        Ok(ScalarValue::LargeBinary(written.map(|()| bytes)))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.0.as_ref().map_or(0, Long::heap_bytes)
    }
}
