use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use expression::Environment;
use model::{
    ClusterVersion, CounterId, Error, FullName, PUBLIC, Result, Table, TableColumn, TableId, Value, Version, View,
    ViewSource,
    acl::Acl,
    dependencies::{Mention, Reference},
    files::{FileRequest, FoundFiles},
};

use crate::{
    KeptNames, Parameters, Statement, bind, parse,
    rights::{Identity, Newer, Secured},
};

/// What the names in a statement may refer to.
pub trait Schema {
    /// `public`, or one that a user has created.
    fn has_schema(&self, name: &str) -> bool;

    /// The session's, once it has created a temporary table.
    fn temporary_schema(&self) -> Option<&str> {
        None
    }

    /// There may be more than fit in memory together.
    fn tables(&self) -> Box<dyn Iterator<Item = Arc<Table>> + '_>;

    fn views(&self) -> Box<dyn Iterator<Item = Arc<View>> + '_>;

    /// As `views`, with other sessions' temporary ones.
    fn views_of_all_sessions(&self) -> Box<dyn Iterator<Item = Arc<View>> + '_> {
        self.views()
    }

    fn table(&self, name: &FullName) -> Option<Arc<Table>> {
        self.tables().find(|table| table.is_called(name))
    }

    fn table_by_origin(&self, origin: TableId) -> Option<Arc<Table>> {
        self.tables().find(|table| table.origin == origin)
    }

    fn view(&self, name: &FullName) -> Option<Arc<View>> {
        self.views().find(|view| view.name == *name)
    }

    fn view_by_id(&self, id: TableId) -> Option<Arc<View>> {
        self.views().find(|view| view.id == Some(id))
    }

    /// None if the source is a table, or is gone.
    fn view_read_by(&self, source: &ViewSource) -> Option<Arc<View>> {
        source.table.map_or_else(|| self.view(&source.name), |id| self.view_by_id(id))
    }

    /// The views that have one of the references.
    fn views_referring(&self, references: BTreeSet<Reference>) -> Box<dyn Iterator<Item = Arc<View>> + '_> {
        Box::new(self.views().filter(move |view| !view.references().is_disjoint(&references)))
    }

    /// Among those that need another, it also finds other sessions' temporary tables.
    fn tables_mentioning(&self, mention: Mention) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
        Box::new(self.tables().filter(move |table| table.mentions().contains(&mention)))
    }

    /// Those that may name relations in constants, other sessions' temporary tables too.
    fn tables_with_constants(&self) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
        Box::new(self.tables().filter(|table| table.properties.may_name_relations()))
    }

    /// False until all nodes' builds can store `Properties::needs`. Until then `tables_mentioning` reads all tables.
    fn records_needs(&self) -> bool {
        false
    }

    /// False until the cluster is at version 7.
    fn has_view_ids(&self) -> bool {
        false
    }

    /// Where `pg_catalog` may keep what it works out from these definitions, and their version. None if they are not all committed.
    fn kept_names(&self) -> Option<(&KeptNames, Version)> {
        None
    }

    /// False until all nodes' builds can read stored rows with a wider number, or with `Properties::missing_values`.
    fn reads_old_rows_anew(&self) -> bool {
        false
    }

    /// False until all nodes' builds have `Aggregate::BitOr` and its like. Until then a frame's values are gathered.
    fn has_bitwise_aggregates(&self) -> bool {
        false
    }

    /// What every node's build can read and compute.
    fn cluster_version(&self) -> ClusterVersion {
        ClusterVersion::NEWEST
    }

    /// False while a node's build could not store `Returns::RowsOfSource`.
    fn follows_returned_rows(&self) -> bool {
        true
    }

    fn schema_comment(&self, _name: &str) -> Option<String> {
        None
    }

    /// Who runs the statement. Where nobody does, every name may be used.
    fn identity(&self) -> Option<&Identity> {
        None
    }

    /// Those of the snapshot. The identity's may be newer.
    fn roles(&self) -> Option<&Arc<model::role::Roles>> {
        None
    }

    /// That of a schema, or else of the database.
    fn acl(&self, schema: Option<&str>) -> Arc<Acl> {
        Arc::new(Acl::unrecorded(schema))
    }

    /// None unless the object has changed since the snapshot.
    fn newer(&self, _object: &Secured) -> Option<Newer> {
        None
    }

    /// False until all nodes' builds can store them.
    fn records_owners(&self) -> bool {
        false
    }

    /// That of the statement's snapshot, which only a node has.
    fn version(&self) -> Option<Version> {
        None
    }

    fn bookmark(&self, _name: &str) -> Option<Version> {
        None
    }

    /// The oldest first.
    fn past_states(&self) -> Vec<model::history::PastState> {
        Vec::new()
    }

    fn past_notes(&self, _state: TableId) -> Option<Arc<model::history::PastNotes>> {
        None
    }

    /// Whether other transactions see this table or sequence, whatever the statement's own has done to it.
    fn is_committed(&self, _origin: TableId) -> bool {
        false
    }

    /// Whether the statement's transaction has dropped a table or a partition under this name.
    fn has_dropped(&self, _name: &FullName) -> bool {
        false
    }

    /// The hidden table that has the rows of this past state, and the definition that they had.
    fn past_tables(&self, _state: TableId) -> Option<(Arc<Table>, Arc<Table>)> {
        None
    }

    /// The time since which the table has been as the statement sees it, if that is known.
    fn unchanged_since(&self, _table: &Table) -> Result<Option<i64>> {
        Ok(None)
    }

    /// As `drawn`, with all draws since the snapshot too.
    fn drawn_by_now(&self, counter: CounterId) -> model::Counter {
        self.drawn(counter)
    }

    /// How many values a sequence had given out at the snapshot. A backup saves this, since it matches the rows.
    fn drawn(&self, _counter: CounterId) -> model::Counter {
        Default::default()
    }

    /// Whether the definitions and the rows come from a backup, and so were accepted once.
    fn is_being_restored(&self) -> bool {
        false
    }

    /// Whether the restore that is under way has made this table or view.
    fn is_restored(&self, _name: &FullName) -> bool {
        self.is_being_restored()
    }

    /// The rows of `shardline.objects(first, count)`, which only a node has.
    fn objects(&self, _first: usize, _count: usize) -> Option<SystemTable> {
        None
    }

    /// For `pg_catalog`.
    fn surroundings(&self) -> Surroundings {
        Surroundings::default()
    }

    /// For `pg_catalog`: a table's rows, and the bytes of one replica.
    fn size(&self, _table: TableId) -> (u64, u64) {
        (0, 0)
    }

    /// None if the statement will not be run, so that files which list their columns need not be looked for.
    fn files(&self, _request: &FileRequest) -> Result<Option<Arc<FoundFiles>>> {
        Ok(None)
    }

    /// Whether the user may read a location of this name that has an Iceberg catalog.
    fn is_lake_catalog(&self, _name: &str) -> bool {
        false
    }

    /// Its schema is one of `SYSTEM_SCHEMAS`.
    fn system_table(&self, name: &FullName) -> Option<SystemTable>;
}

/// What `pg_catalog` lists besides tables and views.
#[derive(Default)]
pub struct Surroundings {
    pub schemas: Vec<String>,
    pub settings: Vec<(String, String)>,
    /// Each with whether it outlives its transaction.
    pub cursors: Vec<(String, bool)>,
}

#[derive(Clone, Debug)]
pub struct SystemTable {
    pub columns: Vec<TableColumn>,
    pub rows: Vec<Vec<Value>>,
}

/// Tables and views in `public` with no cluster behind them, for planning from statistics alone and for tests.
#[derive(Clone, Debug, Default)]
pub struct MemorySchema {
    pub tables: BTreeMap<String, Arc<Table>>,
    pub views: BTreeMap<String, Arc<View>>,
}

impl MemorySchema {
    /// From CREATE TABLE and CREATE VIEW statements. The tables are numbered from one.
    pub fn new(definitions: &str, environment: &Environment) -> Result<Self> {
        let mut schema = Self::default();
        for parsed in parse(definitions)? {
            match bind(&parsed, &schema, environment, Parameters::NONE)?.statement {
                Statement::CreateTable { table, .. } => {
                    let id = TableId(schema.tables.len() as u32 + 1);
                    schema.tables.insert(table.name.clone(), Arc::new(Table { id, origin: id, ..table }));
                }
                Statement::CreateView { view, .. } => drop(schema.views.insert(view.name.name.clone(), view)),
                _ => return Err(Error::unsupported("a statement that defines neither a table nor a view")),
            }
        }
        Ok(schema)
    }
}

impl Schema for MemorySchema {
    fn has_schema(&self, name: &str) -> bool {
        name == PUBLIC
    }

    fn tables(&self) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
        Box::new(self.tables.values().cloned())
    }

    fn views(&self) -> Box<dyn Iterator<Item = Arc<View>> + '_> {
        Box::new(self.views.values().cloned())
    }

    fn system_table(&self, _: &FullName) -> Option<SystemTable> {
        None
    }
}
