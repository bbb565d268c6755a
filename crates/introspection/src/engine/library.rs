//! What we take from DataFusion and datafusion-pg-catalog, once for the life of the process.

use std::{collections::HashMap, sync::Arc};

use datafusion::{
    arrow::{
        array::{AsArray, BooleanArray, RecordBatch},
        compute::{concat_batches, filter_record_batch},
        datatypes::Int32Type,
    },
    catalog::{CatalogProviderList, MemoryCatalogProviderList},
    error::Result,
    execution::{
        SessionState, SessionStateBuilder, SessionStateDefaults as Defaults,
        disk_manager::{DiskManagerBuilder, DiskManagerMode},
        runtime_env::RuntimeEnvBuilder,
    },
    optimizer::Optimizer,
    physical_optimizer::optimizer::PhysicalOptimizer,
    prelude::SessionConfig,
};
use datafusion_pg_catalog::pg_catalog::{
    PG_CATALOG_TABLES, PgCatalogSchemaProvider, PgCatalogStaticTables, PgCatalogTable, context::EmptyContextProvider,
};

use super::sorts::{HideOrders, KeepSorts};

/// A cross join makes a batch of this many rows at a time.
const BATCH_ROWS: usize = 1024;

/// The library's rows are a dump of a PostgreSQL server. We keep, by their OIDs, those that describe what is built in
/// and that drivers look up. The rest would tell of that server's tables, roles and indexes.
const KEPT: [(&str, Keep); 6] = [
    ("pg_am", |_| true),
    ("pg_collation", |oid| oid == 100 || oid == 950),
    ("pg_language", |oid| oid < 100),
    ("pg_proc", |oid| oid < 10_000),
    ("pg_tablespace", |_| true),
    ("pg_type", |oid| oid < 10_000),
];

type Keep = fn(i32) -> bool;

/// Only those without which a plan would not run, or would join every row to every other. The rule that simplifies
/// expressions is the one that matters among the rest: it gets NULLs wrong.
const OPTIMIZER_RULES: [&str; 7] = [
    "optimize_unions",
    "replace_distinct_aggregate",
    "extract_equijoin_predicate",
    "eliminate_duplicated_expr",
    "eliminate_cross_join",
    "push_down_filter",
    "optimize_projections",
];

pub struct Library {
    /// It knows no table, file format or table function.
    pub state: Arc<SessionState>,
    /// Every relation of `pg_catalog` with its columns, and most of them with no rows.
    pub tables: HashMap<&'static str, RecordBatch>,
    pub keywords: RecordBatch,
}

impl Library {
    pub fn load() -> Result<Self> {
        let dump = Arc::new(PgCatalogStaticTables::try_new()?);
        let keywords = concat_batches(&dump.pg_get_keywords.schema(), dump.pg_get_keywords.data())?;
        let nothing: Arc<dyn CatalogProviderList> = Arc::new(MemoryCatalogProviderList::new());
        let provider = PgCatalogSchemaProvider::try_new(nothing, dump, EmptyContextProvider)?;
        let mut tables = HashMap::new();
        for &name in PG_CATALOG_TABLES {
            let Some(table) = provider.build_table_by_name(name)? else { continue };
            let rows = match (&table, KEPT.iter().find(|(kept, _)| *kept == name)) {
                (PgCatalogTable::Static(table), Some((_, keep))) => {
                    let all = concat_batches(&table.schema(), table.data())?;
                    filter_record_batch(&all, &BooleanArray::from_unary(all["oid"].as_primitive::<Int32Type>(), keep))?
                }
                _ => RecordBatch::new_empty(table.schema()),
            };
            tables.insert(name, rows);
        }
        Ok(Self { state: Arc::new(state()?), tables, keywords })
    }
}

fn state() -> Result<SessionState> {
    let mut config = SessionConfig::new().with_target_partitions(1).with_batch_size(BATCH_ROWS);
    let options = config.options_mut();
    options.execution.skip_physical_aggregate_schema_check = true;
    options.execution.enable_recursive_ctes = false;
    options.sql_parser.map_string_types_to_utf8view = false;
    // The tables are tiny, so planning is most of the work.
    options.optimizer.max_passes = 1;
    let no_files = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
    let mut rules = Optimizer::new().rules;
    rules.retain(|rule| OPTIMIZER_RULES.contains(&rule.name()));
    assert_eq!(rules.len(), OPTIMIZER_RULES.len(), "DataFusion has renamed a rule");
    rules.push(Arc::new(KeepSorts));
    // These move a filter by the names of its columns, so that one above a join can end up on the wrong side of it.
    let mut physical_rules = PhysicalOptimizer::new().rules;
    let moves_filters = physical_rules.extract_if(.., |rule| rule.name().starts_with("FilterPushdown"));
    assert_eq!(moves_filters.count(), 2, "DataFusion has renamed a rule");
    physical_rules.insert(0, Arc::new(HideOrders));
    Ok(SessionStateBuilder::new()
        .with_config(config)
        .with_runtime_env(RuntimeEnvBuilder::new().with_disk_manager_builder(no_files).build_arc()?)
        .with_optimizer_rules(rules)
        .with_physical_optimizer_rules(physical_rules)
        .with_expr_planners(Defaults::default_expr_planners())
        .with_scalar_functions(Defaults::default_scalar_functions())
        .with_aggregate_functions(Defaults::default_aggregate_functions())
        .with_window_functions(Defaults::default_window_functions())
        .build())
}
