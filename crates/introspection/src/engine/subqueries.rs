//! Runs a subquery once for each combination of the outer values that it reads.
//!
//! DataFusion turns subqueries into joins. It refuses most of those that tools write, and gets some others wrong. With
//! tables this small we can afford what the standard says literally, so each becomes a function of its outer values.

use std::{
    collections::HashMap,
    hash::{Hash, Hasher},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use datafusion::{
    arrow::{
        array::{Array, ArrayRef, new_empty_array},
        compute::{cast, concat},
        datatypes::DataType,
    },
    common::{
        DataFusionError, ScalarValue,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
        utils::SingleRowListArrayBuilder,
    },
    error::Result,
    execution::SessionState,
    logical_expr::{
        ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Subquery,
        expr_rewriter::NamePreserver,
    },
    physical_plan::collect,
};
use model::{Error, SqlState};

use super::{
    block_on,
    calls::{any_arguments, for_each_row},
    output::raise,
};
use crate::message::out_of_memory;

/// `ARRAY(SELECT ..)` is planned as this function of a scalar subquery.
pub const ARRAY_MARKER: &str = "array_of_subquery";

/// DataFusion's recursive functions find more for themselves when they need it.
const STACK_BYTES: usize = 1 << 20;

pub fn as_functions(plan: LogicalPlan, state: &Arc<SessionState>) -> Result<LogicalPlan> {
    rewrite_expressions(plan, |expr, node| {
        let function = |subquery, wanted, tested| function(subquery, wanted, tested, node, state);
        let negated_if = |negated: bool, expr: Expr| if negated { !expr } else { expr };
        Ok(Some(match expr {
            Expr::ScalarFunction(marker) if marker.name() == ARRAY_MARKER => match &marker.args[..] {
                [Expr::ScalarSubquery(subquery)] => function(subquery, Wanted::Array, None)?,
                _ => return Ok(None),
            },
            Expr::ScalarSubquery(subquery) => function(subquery, Wanted::Value, None)?,
            Expr::Exists(exists) => negated_if(exists.negated, function(&exists.subquery, Wanted::Exists, None)?),
            Expr::InSubquery(is_in) => {
                negated_if(is_in.negated, function(&is_in.subquery, Wanted::Contains, Some(&is_in.expr))?)
            }
            _ => return Ok(None),
        }))
    })
}

/// Columns keep their names. `replace` also gets the plan's node in which the expression stands.
fn rewrite_expressions(
    plan: LogicalPlan,
    replace: impl Fn(&Expr, &LogicalPlan) -> Result<Option<Expr>>,
) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up(|node| {
        let (names, before) = (NamePreserver::new(&node), node.clone());
        let node = node.map_expressions(|expr| {
            let name = names.save(&expr);
            let step = |expr| Ok(replace(&expr, &before)?.map_or(Transformed::no(expr), Transformed::yes));
            Ok(expr.transform_down(step)?.update_data(|expr| name.restore(expr)))
        })?;
        if node.transformed { node.map_data(LogicalPlan::recompute_schema) } else { Ok(node) }
    });
    Ok(rewritten?.data)
}

fn function(
    subquery: &Subquery,
    wanted: Wanted,
    tested: Option<&Expr>,
    node: &LogicalPlan,
    state: &Arc<SessionState>,
) -> Result<Expr> {
    static NUMBER: AtomicUsize = AtomicUsize::new(0);
    let plan = as_functions(LogicalPlan::clone(&subquery.subquery), state)?;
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
        Expr::OuterReferenceColumn(_, column)
            if node.inputs().iter().any(|input| input.schema().has_column(column)) =>
        {
            Expr::Column(column.clone())
        }
        _ => expr.clone(),
    });
    let args = args.chain(tested.cloned()).collect();
    let (name, state) = (format!("subquery_{}", NUMBER.fetch_add(1, Relaxed)), state.clone());
    let function = PerRow { name, signature: any_arguments(), plan, outer, wanted, state, known: Mutex::default() };
    Ok(ScalarUDF::from(function).call(args))
}

#[derive(Clone, Copy, Debug)]
enum Wanted {
    Value,
    Array,
    Exists,
    /// Whether the last argument is among the values.
    Contains,
}

#[derive(Debug)]
struct PerRow {
    /// No other has it.
    name: String,
    signature: Signature,
    plan: LogicalPlan,
    /// What the first arguments stand for in `plan`.
    outer: Vec<Expr>,
    wanted: Wanted,
    state: Arc<SessionState>,
    known: Mutex<HashMap<Vec<ScalarValue>, ArrayRef>>,
}

impl PerRow {
    fn value_type(&self) -> DataType {
        self.plan.schema().fields().first().map_or(DataType::Null, |field| field.data_type().clone())
    }

    fn answer(&self, args: &[ScalarValue]) -> Result<ScalarValue> {
        let (outer, tested) = args.split_at(self.outer.len());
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
            (Wanted::Contains, 0) => Ok(false.into()),
            (Wanted::Contains, _) => contains(values, &tested[0]).map(ScalarValue::from),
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

/// As `IN` does, it gives NULL if only a NULL could have been equal.
fn contains(values: &ArrayRef, tested: &ScalarValue) -> Result<Option<bool>> {
    let is_number = values.data_type().is_numeric() || tested.data_type().is_numeric();
    let ty = if is_number { DataType::Float64 } else { DataType::Utf8 };
    let equal = datafusion::arrow::compute::kernels::cmp::eq(&cast(values, &ty)?, &tested.cast_to(&ty)?.to_scalar()?)?;
    let found = equal.true_count() > 0;
    Ok((found || equal.null_count() == 0).then_some(found))
}

impl ScalarUDFImpl for PerRow {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.wanted {
            Wanted::Value => self.value_type(),
            Wanted::Array => DataType::new_list(self.value_type(), true),
            Wanted::Exists | Wanted::Contains => DataType::Boolean,
        })
    }

    /// On a thread of its own, because one that is running a plan cannot wait for another.
    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        thread::scope(|scope| {
            let work = || for_each_row(&args, |row| self.answer(row));
            let thread = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work);
            let thread = thread.map_err(|_| raise(out_of_memory()))?;
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

impl PartialEq for PerRow {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for PerRow {}

impl Hash for PerRow {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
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
