use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    CounterId, Properties, TableId, Type,
    stored::{StoredTable, StoredView},
};

/// The schema that every cluster has.
pub const PUBLIC: &str = "public";

/// The schemas in which the cluster describes itself. They are in no catalog, and nothing can be created in them.
pub const SYSTEM_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "shardline"];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredTable", into = "StoredTable")]
pub struct Table {
    /// Its segments and statistics go by this. A change of its distribution or of a stored type writes them anew, under another id.
    pub id: TableId,
    /// The id that it was created with, by which views know it.
    pub origin: TableId,
    pub schema: String,
    pub name: String,
    /// Columns are only ever added at the end, so an older segment holds the first few. Some may be hidden.
    pub columns: Vec<TableColumn>,
    pub distribution: Distribution,
    pub properties: Properties,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableColumn {
    pub name: String,
    pub ty: Type,
    pub not_null: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distribution {
    /// By the key hash of the columns at these positions, in this order.
    Hashed(Vec<usize>),
    /// Every node can read all rows.
    Replicated,
}

/// Of a table or a view. It prints without its schema if that is `public`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FullName {
    pub schema: String,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredView", into = "StoredView")]
pub struct View {
    /// Tables and views are numbered together. It stays through renames and replacements, and a table keeps its origin as a partition.
    /// The query of a materialized view has none, since its table stands for both. Nor has any view before cluster version 7.
    pub id: Option<TableId>,
    pub name: FullName,
    /// The query as it was written. Its names mean what `sources` says, and not what they would mean now.
    /// A partition's follows from its bound and its parent, so one with an id stores none.
    pub sql: String,
    pub columns: Vec<TableColumn>,
    pub sources: Vec<ViewSource>,
    /// There if its text has a literal whose value depends on it, such as `'now'` or a `timestamptz`.
    pub written: Option<ViewClock>,
    pub properties: Properties,
}

/// When a view was created, and under what time zone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewClock {
    /// Microseconds since 1970, UTC.
    pub now: i64,
    pub time_zone: String,
}

/// A table or a view that a view's text names, as it was when that view was created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSource {
    /// As the text has it. But that of a view without an id follows each rename: see `View::sources_as_written`.
    pub name: FullName,
    /// Whether the text gives the schema.
    pub is_qualified: bool,
    /// The origin of a table, or the id of a view or a partition. What has neither goes by `name`.
    pub table: Option<TableId>,
    /// What its columns were called. The view does not see those that were added since.
    pub columns: Vec<String>,
}

impl View {
    /// Whether it is a view in its own right, and not the query of a materialized one.
    pub fn is_plain(&self) -> bool {
        self.properties.materialized.is_none()
    }

    pub fn with_id(mut self, id: TableId) -> Self {
        if self.properties.partition_bound.is_some() {
            self.sql.clear();
        }
        Self { id: Some(id), ..self }
    }

    /// The origin of the table that it is a partition of.
    pub fn parent(&self) -> Option<TableId> {
        self.properties.partition_bound.as_ref().and(self.sources.first()?.table)
    }

    /// Each source, with the name by which the text knows it.
    pub fn sources_as_written(&self) -> impl Iterator<Item = (&FullName, &ViewSource)> {
        let sources = self.sources.iter().enumerate();
        sources.map(|(at, source)| (self.properties.written_names.get(&at).unwrap_or(&source.name), source))
    }

    /// What it becomes when the view `old`, which has no id, is renamed.
    pub fn following(&self, old: &FullName, new: &FullName) -> Self {
        let mut view = self.clone();
        for at in (0..self.sources.len()).filter(|&at| self.sources[at].is_view(old)) {
            view.redirect(at, new.clone());
        }
        view
    }

    /// Makes a source stand for the view `name`, and leaves the text as it is.
    pub fn redirect(&mut self, source: usize, name: FullName) {
        let before = std::mem::replace(&mut self.sources[source].name, name);
        let written = self.properties.written_names.remove(&source).unwrap_or(before);
        if written != self.sources[source].name {
            self.properties.written_names.insert(source, written);
        }
    }
}

impl ViewSource {
    fn is_view(&self, name: &FullName) -> bool {
        self.table.is_none() && self.name == *name
    }

    pub fn called(&self, name: &FullName) -> Self {
        Self { name: name.clone(), ..self.clone() }
    }
}

impl Table {
    pub fn new(id: TableId, name: FullName, columns: Vec<TableColumn>, distribution: Distribution) -> Self {
        Self {
            id,
            origin: id,
            schema: name.schema,
            name: name.name,
            columns,
            distribution,
            properties: Properties::default(),
        }
    }

    pub fn full_name(&self) -> FullName {
        FullName::new(&self.schema, &self.name)
    }

    pub fn is_called(&self, name: &FullName) -> bool {
        self.name == name.name && self.schema == name.schema
    }

    /// The columns that statements can name, with their positions.
    pub fn visible(&self) -> impl Iterator<Item = (usize, &TableColumn)> {
        self.columns.iter().enumerate().filter(|(at, _)| !self.properties.hidden.contains(at))
    }

    /// What `SELECT *` gives.
    pub fn visible_columns(&self) -> Vec<TableColumn> {
        self.visible().map(|(_, column)| column.clone()).collect()
    }

    pub fn position(&self, name: &str) -> Option<usize> {
        self.visible().find(|(_, column)| column.name == name).map(|(at, _)| at)
    }

    /// The positions of its distribution key. A replicated table has none.
    pub fn key(&self) -> &[usize] {
        match &self.distribution {
            Distribution::Hashed(positions) => positions,
            Distribution::Replicated => &[],
        }
    }

    /// That of the sequence of the column at this position, in the table's schema.
    pub fn sequence_name(&self, position: usize) -> String {
        match self.properties.sequence_names.get(&position) {
            _ if self.properties.is_sequence => self.name.clone(),
            Some(name) => name.clone(),
            None => self.usual_sequence_name(position),
        }
    }

    pub fn usual_sequence_name(&self, position: usize) -> String {
        format!("{}_{}_seq", self.name, self.columns[position].name)
    }

    /// Whether all rows that are equal in these columns are in one shard.
    pub fn keeps_together(&self, columns: &[usize]) -> bool {
        self.key().iter().all(|at| columns.contains(at))
    }

    /// If it is DISTRIBUTED RANDOMLY, the hidden column of random numbers that is its key.
    pub fn random_key(&self) -> Option<usize> {
        self.key().first().copied().filter(|at| self.properties.hidden.contains(at))
    }

    /// Whether a write that was made for `earlier` is still the one that its statement means, and still valid. It is not
    /// after a change of a name, a column or a sequence, nor under a constraint that it was never tested against. A
    /// wider number is no such change, since the write's rows read as that.
    pub fn takes_writes_for(&self, earlier: &Self) -> bool {
        let (now, then) = (&self.properties, &earlier.properties);
        let takes = |(at, column): (usize, &TableColumn)| match earlier.columns.get(at) {
            Some(old) if old.ty.is_narrower_than(column.ty) => *column == TableColumn { ty: column.ty, ..old.clone() },
            Some(old) => column == old,
            None => !column.not_null || now.missing_values.contains_key(&at),
        };
        self.is_called(&earlier.full_name())
            && self.columns.len() >= earlier.columns.len()
            && self.columns.iter().enumerate().all(takes)
            && now.checks.iter().all(|(name, check)| then.checks.get(name) == Some(check))
            && now.sequences == then.sequences
            && now.partitioned.iter().zip(&then.partitioned).all(|(now, then)| now.covers(then))
            && now.enforced_keys().all(|(_, key)| then.keys.values().any(|old| old == key))
    }

    /// The origins of its columns' enum types, and of the tables whose sequences their defaults draw from. Each comes after
    /// the column's position.
    pub fn uses(&self) -> impl Iterator<Item = (usize, TableId)> {
        let types = self.visible().filter_map(|(at, column)| Some((at, column.enum_origin()?)));
        types.chain(self.properties.drawn_from.iter().map(|(&at, sequence)| (at, sequence.origin)))
    }

    /// Whether any segment gives the same rows under both definitions.
    pub fn reads_segments_as(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.properties, &other.properties);
        self.columns.iter().map(|it| it.ty).eq(other.columns.iter().map(|it| it.ty))
            && self.distribution == other.distribution
            && (&ours.hidden, &ours.missing_values) == (&theirs.hidden, &theirs.missing_values)
    }

    /// The counters of its sequences, each with that of the same column of `other`.
    pub fn counters_beside<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (CounterId, CounterId)> + 'a {
        let sequences = self.properties.sequences.iter();
        sequences.filter_map(|(at, own)| own.counter.zip(other.properties.sequences.get(at)?.counter))
    }

    /// Whether each column of `earlier` is still there with its type, whatever it is called.
    pub fn keeps_columns_of(&self, earlier: &Self) -> bool {
        earlier.visible().all(|(at, old)| {
            !self.properties.hidden.contains(&at) && self.columns.get(at).is_some_and(|new| new.ty == old.ty)
        })
    }
}

impl TableColumn {
    pub fn enum_origin(&self) -> Option<TableId> {
        if let Type::Enum(id) = self.ty.scalar() { Some(id.origin()) } else { None }
    }
}

impl FullName {
    pub fn new(schema: &str, name: &str) -> Self {
        Self { schema: schema.into(), name: name.into() }
    }

    pub fn public(name: &str) -> Self {
        Self::new(PUBLIC, name)
    }

    pub fn is_system(&self) -> bool {
        SYSTEM_SCHEMAS.contains(&self.schema.as_str())
    }
}

impl fmt::Display for FullName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.schema == PUBLIC { f.write_str(&self.name) } else { write!(f, "{}.{}", self.schema, self.name) }
    }
}
