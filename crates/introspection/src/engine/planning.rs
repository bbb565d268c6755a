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
    physical_plan::ExecutionPlan,
    sql::planner::SqlToRel,
};
use datafusion_pg_catalog::pg_catalog::oid_type_planner::PgOidTypePlanner;
use model::{Error, SqlState};
use sqlparser::ast::{Query, Statement};

use super::{
    directory::Directory,
    emptiness::{self, Reach},
    functions,
    library::Library,
    output::raise,
    refusals,
    relations::{self, Definition},
    rewrite, subqueries, syntax,
};
use crate::Inventory;

pub struct Planner<'a> {
    library: &'a Library,
    directory: Arc<Directory>,
    /// The library's, with this statement's time.
    state: Arc<SessionState>,
}

impl<'a> Planner<'a> {
    pub fn new(library: &'a Library, inventory: Inventory) -> Self {
        let mut state = library.state.clone();
        state.mark_start_execution();
        Self {
            library,
            state: Arc::new(state),
            directory: Arc::new(Directory::new(inventory, &library.tables["pg_type"])),
        }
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
        let plan = subqueries::as_functions(self.logical(query, reach)?, &self.state)?;
        self.state.create_physical_plan(&plan).await
    }

    fn logical(&self, mut query: Query, reach: Reach) -> Result<LogicalPlan> {
        refusals::check(&query).map_err(raise)?;
        rewrite::name_columns(&mut query);
        emptiness::cut(&mut query, reach, self.library);
        SqlToRel::new(self).sql_statement_to_plan(rewrite::for_datafusion(Statement::Query(Box::new(query))))
    }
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
        let ours = functions::find(name, &self.directory).or_else(|| subqueries::array_marker(name));
        ours.map(Arc::new).or_else(|| self.state.scalar_functions().get(name).cloned())
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        self.state.aggregate_functions().get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.state.window_functions().get(name).cloned()
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        self.state.expr_planners()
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
