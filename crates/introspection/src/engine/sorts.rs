//! Two rules that keep DataFusion from leaving out a sort that the query needs.

use std::{fmt, sync::Arc};

use datafusion::{
    common::{
        config::ConfigOptions,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    execution::{SendableRecordBatchStream, TaskContext},
    logical_expr::{FetchType, LogicalPlan, SkipType, Sort},
    optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule},
    physical_expr::{EquivalenceProperties, PhysicalExpr},
    physical_optimizer::PhysicalOptimizerRule,
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning, PlanProperties,
        aggregates::{AggregateExec, AggregateMode},
        sorts::sort::SortExec,
        windows::{BoundedWindowAggExec, WindowAggExec},
    },
};

/// More than any answer that fits in memory.
const ALL_ROWS: usize = i32::MAX as usize;

/// DataFusion drops a sort in a subquery if nothing above it reads its keys, even though a LIMIT or an OFFSET chooses
/// rows by it. It keeps only a sort that has a limit of its own. So each one under a limit is given that.
#[derive(Debug)]
pub struct KeepSorts;

impl OptimizerRule for KeepSorts {
    fn name(&self) -> &str {
        "keep_sorts"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Limit(mut limit) = plan else { return Ok(Transformed::no(plan)) };
        let rows = match (limit.get_skip_type()?, limit.get_fetch_type()?) {
            (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) => skip.saturating_add(fetch).clamp(1, ALL_ROWS),
            _ => ALL_ROWS,
        };
        let input = Arc::unwrap_or_clone(limit.input).transform_down(|node| {
            Ok(match node {
                LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => Transformed::no(node),
                LogicalPlan::Sort(sort) => Transformed::new(
                    LogicalPlan::Sort(Sort { fetch: Some(rows), ..sort }),
                    true,
                    TreeNodeRecursion::Stop,
                ),
                _ => Transformed::new(node, false, TreeNodeRecursion::Stop),
            })
        })?;
        limit.input = Arc::new(input.data);
        Ok(Transformed::yes(LogicalPlan::Limit(limit)))
    }
}

/// Tells sorts, windows and aggregations nothing about their input's order.
///
/// DataFusion takes a constant for one even after an outer join has padded it with NULLs, and then does not sort by it.
/// And it computes a window backwards over rows that are in the opposite order, which turns an `array_agg` around.
#[derive(Debug)]
pub struct HideOrders;

impl PhysicalOptimizerRule for HideOrders {
    fn name(&self) -> &str {
        "hide_orders"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let rewritten = plan.transform_up(|node| {
            let reads_rows = |it: &AggregateExec| matches!(it.mode(), AggregateMode::Partial | AggregateMode::Single);
            let uses_order = node.is::<SortExec>()
                || node.is::<WindowAggExec>()
                || node.is::<BoundedWindowAggExec>()
                || node.downcast_ref().is_some_and(reads_rows);
            match uses_order {
                true => node.map_children(|input| Ok(Transformed::yes(Unordered::over(input)))),
                false => Ok(Transformed::no(node)),
            }
        });
        rewritten.data()
    }
}

/// Passes its input's rows on as they come.
#[derive(Debug)]
struct Unordered {
    input: Arc<dyn ExecutionPlan>,
    properties: Arc<PlanProperties>,
}

impl Unordered {
    fn over(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::UnknownPartitioning(input.output_partitioning().partition_count()),
            input.pipeline_behavior(),
            input.boundedness(),
        );
        Arc::new(Self { input, properties: Arc::new(properties) })
    }
}

impl DisplayAs for Unordered {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Unordered {
    fn name(&self) -> &str {
        "Unordered"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut inputs: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(inputs.remove(0)))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        self.input.execute(partition, context)
    }
}
