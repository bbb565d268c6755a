use std::{collections::BTreeMap, sync::Arc};

use expression::Environment;
use model::{Error, Result, Table, TableColumn, TableId, Value};

use crate::{Parameters, Statement, bind, parse};

/// What the names in a statement may refer to.
pub trait Schema {
    fn table(&self, name: &str) -> Option<Arc<Table>>;

    /// The text that `Statement::CreateView` gave.
    fn view(&self, name: &str) -> Option<String>;

    fn view_names(&self) -> Vec<String>;

    /// `shardline.<name>`.
    fn system_table(&self, name: &str) -> Option<SystemTable>;
}

#[derive(Clone, Debug)]
pub struct SystemTable {
    pub columns: Vec<TableColumn>,
    pub rows: Vec<Vec<Value>>,
}

/// Tables and views with no cluster behind them, for planning from statistics alone and for tests.
#[derive(Clone, Debug, Default)]
pub struct MemorySchema {
    pub tables: BTreeMap<String, Arc<Table>>,
    pub views: BTreeMap<String, String>,
}

impl MemorySchema {
    /// From CREATE TABLE and CREATE VIEW statements. The tables are numbered from one.
    pub fn new(definitions: &str, environment: &Environment) -> Result<Self> {
        let mut schema = Self::default();
        for parsed in parse(definitions)? {
            match bind(&parsed, &schema, environment, Parameters::NONE)?.statement {
                Statement::CreateTable { name, columns, distribution, .. } => {
                    let id = TableId(schema.tables.len() as u32 + 1);
                    schema.tables.insert(name.clone(), Arc::new(Table { id, name, columns, distribution }));
                }
                Statement::CreateView { name, text, .. } => drop(schema.views.insert(name, text)),
                _ => return Err(Error::unsupported("a statement that defines neither a table nor a view")),
            }
        }
        Ok(schema)
    }
}

impl Schema for MemorySchema {
    fn table(&self, name: &str) -> Option<Arc<Table>> {
        self.tables.get(name).cloned()
    }

    fn view(&self, name: &str) -> Option<String> {
        self.views.get(name).cloned()
    }

    fn view_names(&self) -> Vec<String> {
        self.views.keys().cloned().collect()
    }

    fn system_table(&self, _: &str) -> Option<SystemTable> {
        None
    }
}
