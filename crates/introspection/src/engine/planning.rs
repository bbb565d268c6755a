//! A query to a plan that DataFusion can run.

use std::sync::Arc;

use datafusion::{
    arrow::{array::RecordBatch, datatypes::DataType},
    catalog::{MemTable, view::ViewTable},
    common::{DataFusionError, TableReference, config::ConfigOptions},
    datasource::provider_as_source,
    error::Result,
    execution::SessionState,
    logical_expr::{
        AggregateUDF, Expr, HigherOrderUDF, LogicalPlan, ScalarUDF, TableSource, WindowUDF,
        planner::{ContextProvider, ExprPlanner, TypePlanner},
    },
    optimizer::{AnalyzerRule, analyzer::type_coercion::TypeCoercion},
    physical_plan::ExecutionPlan,
    sql::planner::SqlToRel,
};
use datafusion_pg_catalog::pg_catalog::oid_type_planner::PgOidTypePlanner;
use expression::{Environment, TimeZone};
use model::{Error, SqlState};
use sqlparser::ast::{Query, Statement};

use super::{
    constructs,
    directory::Directory,
    emptiness::{self, Reach},
    extremes::Extreme,
    functions,
    library::Library,
    numerics,
    output::raise,
    refusals,
    relations::{self, Definition},
    rewrite, scalars, subqueries, syntax,
};
use crate::Inventory;

/// All that we take of DataFusion's functions. These mean what PostgreSQL's do.
const ARRAY_FUNCTIONS: &str = "array_element generate_series make_array";
const AGGREGATES: &str = "array_agg bit_and bit_or bool_and bool_or count grouping max min string_agg sum";
const WINDOW_FUNCTIONS: &str =
    "cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank rank row_number";

pub struct Planner<'a> {
    library: &'a Library,
    directory: Arc<Directory>,
    environment: Arc<Environment>,
    expr_planners: Vec<Arc<dyn ExprPlanner>>,
    state: &'a Arc<SessionState>,
}

impl<'a> Planner<'a> {
    pub fn new(library: &'a Library, inventory: Inventory) -> model::Result<Self> {
        let environment = Arc::new(Environment {
            decimals: false,
            now: inventory.now,
            statement_start: inventory.statement_start,
            literal_clock: None,
            time_zone: TimeZone::parse(&inventory.time_zone)?,
            zone_was_used: Arc::default(),
            user: inventory.user.clone(),
            database: inventory.database.clone(),
            backend_pid: inventory.backend_pid,
            search_path: inventory.search_path.clone(),
        });
        let (state, directory) = (&library.state, Arc::new(Directory::new(inventory, library)));
        let expr_planners = [&[Arc::new(scalars::Operators(environment.clone())) as _], state.expr_planners()].concat();
        Ok(Self { library, directory, environment, expr_planners, state })
    }

    /// A SELECT that can have no rows loses its columns' types if it is cut out, and hides mistakes. So that is done
    /// only if DataFusion cannot plan it.
    pub async fn plan(&self, query: Query) -> Result<Arc<dyn ExecutionPlan>> {
        match self.physical(query.clone(), Reach::Expressions).await {
            Err(error)
                if !matches!(error.find_root(), DataFusionError::External(_) | DataFusionError::SchemaError(..)) =>
            {
                self.physical(query, Reach::Everywhere).await
            }
            planned => planned,
        }
    }

    async fn physical(&self, query: Query, reach: Reach) -> Result<Arc<dyn ExecutionPlan>> {
        let plan = self.logical(query, reach)?;
        refusals::check_types(&plan)?;
        let plan = numerics::unite(plan, &self.environment)?;
        let plan = numerics::compare_by_value(plan)?;
        numerics::check(&plan)?;
        // Until now the columns of a UNION have had the types of its first branch.
        let plan = TypeCoercion::new().analyze(plan, self.state.config_options())?;
        self.state.create_physical_plan(&subqueries::runnable(plan, self.state)?).await
    }

    fn logical(&self, mut query: Query, reach: Reach) -> Result<LogicalPlan> {
        rewrite::name_columns(&mut query);
        emptiness::cut(&mut query, reach, self.library, &self.directory);
        refusals::check_syntax(&query)?;
        constructs::translate(&mut query)?;
        SqlToRel::new(self).sql_statement_to_plan(Statement::Query(Box::new(query)))
    }
}

fn is_among(names: &str, wanted: &str) -> bool {
    names.split(' ').any(|name| name == wanted)
}

fn source(rows: RecordBatch) -> Result<Arc<dyn TableSource>> {
    Ok(provider_as_source(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?)))
}

impl ContextProvider for Planner<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        match relations::find(&name.to_vec(), self.library, &self.directory)? {
            Some(Definition::Rows(rows)) => source(rows),
            Some(Definition::View(text)) => {
                let plan = self.logical(syntax::query(text), Reach::Expressions)?;
                Ok(provider_as_source(Arc::new(ViewTable::new(plan, None))))
            }
            None => Err(raise(Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist")))),
        }
    }

    fn get_table_function_source(&self, name: &str, _: Vec<Expr>) -> Result<Arc<dyn TableSource>> {
        match name {
            "pg_get_keywords" => source(self.library.keywords.clone()),
            _ => Err(DataFusionError::NotImplemented(format!("the function {name} in FROM"))),
        }
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        if name == "unnest" || is_among(AGGREGATES, name) || is_among(WINDOW_FUNCTIONS, name) {
            None
        } else if name == constructs::SORTED {
            self.state.scalar_functions().get("array_sort").cloned()
        } else if is_among(ARRAY_FUNCTIONS, name) {
            self.state.scalar_functions().get(name).cloned()
        } else {
            let known = functions::find(name, &self.directory).or_else(|| subqueries::array_marker(name));
            Some(Arc::new(known.unwrap_or_else(|| scalars::function(name, &self.environment))))
        }
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        let theirs = self.state.aggregate_functions().get(name).filter(|_| is_among(AGGREGATES, name)).cloned()?;
        Some(match name {
            "sum" => numerics::sum(theirs),
            "min" | "max" => Arc::new(Extreme(theirs).into()),
            _ => theirs,
        })
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.state.window_functions().get(name).cloned()
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &self.expr_planners
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(PgOidTypePlanner))
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.state.config_options()
    }

    // The lists of names only serve to suggest a spelling, which we do not pass on. They must not all be empty.
    fn udf_names(&self) -> Vec<String> {
        vec!["format_type".into()]
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udwf_names(&self) -> Vec<String> {
        vec!["rank".into()]
    }
}
