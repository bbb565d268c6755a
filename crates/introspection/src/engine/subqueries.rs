//! Runs a subquery once for each combination of the outer values that it reads.
//!
//! DataFusion turns subqueries into joins. It refuses most of those that tools write, and gets some others wrong. With
//! tables this small we can afford what the standard says literally, so each becomes a function of its outer values.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use datafusion::{
    arrow::{
        array::{Array, ArrayRef, RecordBatch, new_empty_array},
        compute::{cast, concat},
        datatypes::{DataType, Schema},
    },
    common::{
        DFSchema, DataFusionError, ScalarValue,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
        utils::SingleRowListArrayBuilder,
    },
    error::Result,
    execution::SessionState,
    logical_expr::{
        ColumnarValue, Expr, LogicalPlan, LogicalPlanBuilder, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
        Subquery, expr_rewriter::NamePreserver, utils::merge_schema,
    },
    physical_plan::collect,
};
use model::{Error, SqlState};

use super::{
    block_on,
    calls::{Unkeyed, any_arguments, for_each_row},
    output::raise,
    scalars,
};
use crate::message::out_of_memory;

/// `ARRAY(SELECT ..)` is planned as this function of a scalar subquery.
pub const ARRAY_MARKER: &str = "array_of_subquery";

/// DataFusion's recursive functions find more for themselves when they need it.
const STACK_BYTES: usize = 1 << 20;

/// Settles the plan's calls, and turns its subqueries into functions.
pub fn runnable(plan: LogicalPlan, state: &Arc<SessionState>) -> Result<LogicalPlan> {
    let plan = rewrite_expressions(plan, |expr, inputs| {
        let function = |subquery, wanted| function(subquery, wanted, inputs, state);
        Ok(Some(match expr {
            Expr::ScalarFunction(marker) if marker.name() == ARRAY_MARKER => match &marker.args[..] {
                [Expr::ScalarSubquery(subquery)] => function(subquery, Wanted::Array)?,
                _ => return Ok(None),
            },
            Expr::ScalarSubquery(subquery) => function(subquery, Wanted::Value)?,
            Expr::Exists(exists) if exists.negated => !function(&exists.subquery, Wanted::Exists)?,
            Expr::Exists(exists) => function(&exists.subquery, Wanted::Exists)?,
            _ => return scalars::settle(expr, inputs),
        }))
    })?;
    // DataFusion leaves it to the rule that simplifies expressions to make a number of a LIMIT.
    let as_number = |expr| {
        let row = RecordBatch::try_new_with_options(
            Schema::empty().into(),
            Vec::new(),
            &datafusion::arrow::array::RecordBatchOptions::new().with_row_count(Some(1)),
        )?;
        let value = state.create_physical_expr(expr, &DFSchema::empty())?.evaluate(&row)?.into_array(1)?;
        Ok(Transformed::yes(Expr::Literal(ScalarValue::try_from_array(&value, 0)?, None)))
    };
    let plan = plan.transform_up(|node| match node {
        LogicalPlan::Limit(_) => node.map_expressions(as_number),
        // No condition is pushed below a limit. Below an aggregation that has a row even for no input, it would be wrong.
        LogicalPlan::Aggregate(ref aggregate) if matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]) => {
            LogicalPlanBuilder::from(node).limit(0, Some(i32::MAX as usize))?.build().map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(plan?.data)
}

/// Columns keep their names. `replace` also gets the columns that the expression can see.
fn rewrite_expressions(
    plan: LogicalPlan,
    replace: impl Fn(&Expr, &DFSchema) -> Result<Option<Expr>>,
) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up(|node| {
        let (names, inputs) = (NamePreserver::new(&node), merge_schema(&node.inputs()));
        let node = node.map_expressions(|expr| {
            let name = names.save(&expr);
            let step = |expr| Ok(replace(&expr, &inputs)?.map_or(Transformed::no(expr), Transformed::yes));
            Ok(expr.transform_down(step)?.update_data(|expr| name.restore(expr)))
        })?;
        if node.transformed { node.map_data(LogicalPlan::recompute_schema) } else { Ok(node) }
    });
    Ok(rewritten?.data)
}

fn function(subquery: &Subquery, wanted: Wanted, inputs: &DFSchema, state: &Arc<SessionState>) -> Result<Expr> {
    static NUMBER: AtomicUsize = AtomicUsize::new(0);
    let plan = runnable(LogicalPlan::clone(&subquery.subquery), state)?;
    let mut outer = Vec::new();
    plan.apply(|node| {
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                if matches!(expr, Expr::OuterReferenceColumn(..)) && !outer.contains(expr) {
                    outer.push(expr.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    // A column that this node cannot see belongs to a query further out, and stays an outer one.
    let args = outer.iter().map(|expr| match expr {
        Expr::OuterReferenceColumn(_, column) if inputs.has_column(column) => Expr::Column(column.clone()),
        _ => expr.clone(),
    });
    let (args, name) = (args.collect(), format!("subquery_{}", NUMBER.fetch_add(1, Relaxed)));
    let runs = Unkeyed(PerRow { plan, outer, wanted, state: state.clone(), known: Mutex::default() });
    Ok(ScalarUDF::from(Function { name, signature: any_arguments(), runs }).call(args))
}

#[derive(Clone, Copy, Debug)]
enum Wanted {
    Value,
    Array,
    Exists,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function {
    /// No other has it.
    name: String,
    signature: Signature,
    runs: Unkeyed<PerRow>,
}

#[derive(Debug)]
struct PerRow {
    plan: LogicalPlan,
    /// What the arguments stand for in `plan`.
    outer: Vec<Expr>,
    wanted: Wanted,
    state: Arc<SessionState>,
    known: Mutex<HashMap<Vec<ScalarValue>, ArrayRef>>,
}

impl PerRow {
    fn value_type(&self) -> DataType {
        self.plan.schema().fields().first().map_or(DataType::Null, |field| field.data_type().clone())
    }

    fn answer(&self, outer: &[ScalarValue]) -> Result<ScalarValue> {
        let mut known = self.known.lock().expect("a panic ends the statement");
        if !known.contains_key(outer) {
            known.insert(outer.to_vec(), block_on(self.first_column(outer))??);
        }
        let values = &known[outer];
        match (self.wanted, values.len()) {
            (Wanted::Value, 0) => ScalarValue::try_from(values.data_type()),
            (Wanted::Value, 1) => ScalarValue::try_from_array(values, 0),
            (Wanted::Value, _) => Err(raise(Error::new(
                SqlState::CARDINALITY_VIOLATION,
                "more than one row returned by a subquery used as an expression",
            ))),
            (Wanted::Array, _) => Ok(SingleRowListArrayBuilder::new(values.clone()).build_list_scalar()),
            (Wanted::Exists, rows) => Ok((rows > 0).into()),
        }
    }

    async fn first_column(&self, outer: &[ScalarValue]) -> Result<ArrayRef> {
        let plan = rewrite_expressions(self.plan.clone(), |expr, _| {
            Ok(self.outer.iter().position(|outer| outer == expr).map(|at| Expr::Literal(outer[at].clone(), None)))
        })?;
        let batches = collect(self.state.create_physical_plan(&plan).await?, self.state.task_ctx()).await?;
        let ty = self.value_type();
        let mut parts = vec![new_empty_array(&ty)];
        for batch in batches {
            let none = || DataFusionError::NotImplemented("a subquery without columns".into());
            parts.push(cast(batch.columns().first().ok_or_else(none)?, &ty)?);
        }
        Ok(concat(&parts.iter().map(|part| &**part).collect::<Vec<_>>())?)
    }
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        let runs = &self.runs.0;
        Ok(match runs.wanted {
            Wanted::Value => runs.value_type(),
            Wanted::Array => DataType::new_list(runs.value_type(), true),
            Wanted::Exists => DataType::Boolean,
        })
    }

    /// On a thread of its own, because one that is running a plan cannot wait for another.
    #[expect(clippy::disallowed_methods, reason = "this runs in the child process, which the kernel bounds")]
    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        thread::scope(|scope| {
            let work = || for_each_row(&args, |row| self.runs.0.answer(row));
            let thread = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work);
            let thread = thread.map_err(|_| raise(out_of_memory()))?;
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

pub fn array_marker(name: &str) -> Option<ScalarUDF> {
    (name == ARRAY_MARKER).then(|| ArrayMarker(Signature::any(1, datafusion::logical_expr::Volatility::Stable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ArrayMarker(Signature);

impl ScalarUDFImpl for ArrayMarker {
    fn name(&self) -> &str {
        ARRAY_MARKER
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        Ok(DataType::new_list(args[0].clone(), true))
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Err(DataFusionError::NotImplemented(format!("{ARRAY_MARKER} of anything but a subquery")))
    }
}
