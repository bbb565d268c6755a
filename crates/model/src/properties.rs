//! What the definition of a table or a view says beyond its columns and its distribution.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    ClusterVersion, FullName, TableId, Type, Value, Version, ViewClock,
    acl::Acl,
    dependencies::Needed,
    enums::Labels,
    foreign_keys::ForeignKey,
    functions::Signature,
    partitions::{PartitionBound, PartitionScheme},
    policy::RowSecurity,
};

/// Columns go by their positions, which never change. A view has only comments, `written_names`, `acl`, `partition_bound`, `needs` and `signature`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Property>", into = "Vec<Property>")]
pub struct Properties {
    /// `None` stands for the table or the view itself.
    pub comments: BTreeMap<Option<usize>, String>,
    pub defaults: BTreeMap<usize, Formula>,
    /// Of identity and serial columns. These have no entry in `defaults`.
    pub sequences: BTreeMap<usize, Sequence>,
    /// By name, which is also the order in which they are tested.
    pub checks: BTreeMap<String, CheckConstraint>,
    pub indexes: BTreeMap<String, IndexHint>,
    /// The columns that no statement can name: those that were dropped, and the key of a random distribution.
    pub hidden: BTreeSet<usize>,
    /// What a view's text calls the views without an id that have been renamed since, by their positions among its sources.
    pub written_names: BTreeMap<usize, FullName>,
    /// The columns that loads and compaction sort rows by. No reader relies on it.
    pub cluster_by: Vec<usize>,
    /// Primary keys, unique constraints and unique indexes, by name.
    pub keys: BTreeMap<String, UniqueKey>,
    /// No statement has said how the table is distributed, so its keys may decide that.
    pub has_undeclared_distribution: bool,
    /// It is a named sequence, and no table to the user: it has no rows, and one column with a sequence.
    pub is_sequence: bool,
    /// Those of `sequences`, where they are not what `Table::sequence_name` would make up.
    pub sequence_names: BTreeMap<usize, String>,
    /// For each default that calls `nextval`, the sequence that it means. If that is gone, so is the default.
    pub drawn_from: BTreeMap<usize, SequenceId>,
    /// The origins of the named sequences that go with the table, each with the column that owns it.
    pub owned_sequences: BTreeMap<TableId, usize>,
    /// If it has these, it is an enum type, and no table to the user.
    pub labels: Option<Labels>,
    /// None stands for the default.
    pub acl: Option<Arc<Acl>>,
    pub materialized: Option<Materialized>,
    pub row_security: Option<Arc<RowSecurity>>,
    pub partitioned: Option<Arc<PartitionScheme>>,
    /// If a view has this, it is a partition of the table that it reads.
    pub partition_bound: Option<Arc<PartitionBound>>,
    pub foreign_keys: BTreeMap<String, ForeignKey>,
    /// At most so many foreign keys of other tables reference this one and have an action. With none, no write looks for them.
    pub acting_references: u32,
    /// The tables that a dump could not attach to this partitioned one. It lacks their rows, so it cannot be read.
    pub missing_partitions: BTreeSet<FullName>,
    /// What it needs of other definitions, for the catalog, which reads no SQL. It is empty in those from before cluster version 4.
    pub needs: BTreeSet<Needed>,
    /// The foreign keys that rest on a primary key although an older key has the same columns.
    pub to_primary_key: BTreeSet<String>,
    /// The columns whose collation is C, under which only ASCII has cases and classes.
    pub in_c: BTreeSet<usize>,
    /// For each column that was added with a constant default, what the rows that do not store it have in it. It is not NULL.
    pub missing_values: BTreeMap<usize, Value>,
    /// If a view has this, it is a function.
    pub signature: Option<Arc<Signature>>,
}

/// The stored form of `Properties`. Unlike a struct it can grow, by a variant at its end.
#[derive(Serialize, Deserialize)]
enum Property {
    Comment(Option<usize>, String),
    Default(usize, Formula),
    Sequence(usize, Sequence),
    Check(String, CheckConstraint),
    Index(String, IndexHint),
    Hidden(usize),
    WrittenName(usize, FullName),
    ClusterBy(Vec<usize>),
    Key(String, UniqueKey),
    UndeclaredDistribution,
    Materialized(Materialized),
    IsSequence,
    SequenceName(usize, String),
    DrawnFrom(usize, SequenceId),
    OwnedSequence(TableId, usize),
    Labels(Labels),
    Acl(Arc<Acl>),
    RowSecurity(Arc<RowSecurity>),
    Partitioned(Arc<PartitionScheme>),
    PartitionBound(Arc<PartitionBound>),
    ForeignKey(String, ForeignKey),
    ActingReferences(u32),
    Needs(Needed),
    InC(usize),
    MissingPartition(FullName),
    ToPrimaryKey(String),
    MissingValue(usize, Value),
    Signature(Arc<Signature>),
}

/// A materialized view is a table and a view of one name. Neither exists without the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Materialized {
    Query,
    Rows { is_populated: bool },
}

/// An expression that is stored as text, as a view is, and bound anew by each statement that needs it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formula {
    /// It names columns as they are called now, and without their table.
    pub sql: String,
    /// There if it has a literal whose value depends on it, such as `'now'` or a `timestamptz`.
    pub written: Option<ViewClock>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckConstraint {
    pub condition: Formula,
    /// Those that the condition names.
    pub columns: Vec<usize>,
}

/// Columns in which no two rows are equal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UniqueKey {
    pub kind: KeyKind,
    pub columns: Vec<usize>,
    /// Whether a row with a NULL in one of the columns differs from every other row.
    pub nulls_distinct: bool,
    /// If not, it is only the user's word, and nothing may rely on it.
    pub is_enforced: bool,
    /// The snapshot of the transaction that made it. A key that was dropped and added again is another key, since the
    /// writes in between did not heed it.
    pub made_at: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyKind {
    Primary,
    Unique,
    /// Made by CREATE UNIQUE INDEX, and so no constraint to the statements that name one.
    Index,
}

/// What a CREATE INDEX asked for. No index is built.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexHint {
    /// As in `USING btree`.
    pub method: String,
    pub keys: Vec<(usize, IndexOrder)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexOrder {
    pub descending: bool,
    pub nulls_first: bool,
}

/// The values of an identity or serial column: `first`, `first + increment` and so on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    pub generated: Generated,
    /// None in a statement that makes or restarts the sequence, until the coordinator has reserved one.
    pub counter: Option<CounterId>,
    /// Where a RESTART without a value begins.
    pub start: i64,
    /// It lies beyond the limits if a sequence was restored after its last value.
    pub first: i128,
    pub increment: i64,
    /// None leaves each to the column's type.
    pub min: Option<i64>,
    pub max: Option<i64>,
}

/// A sequence, by the origin of its table and the position of its column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SequenceId {
    pub origin: TableId,
    pub position: usize,
}

/// Names the catalog's count of the values that a sequence has given out. A restart takes a new counter, so only `setval`
/// sets one back, and a restart that is rolled back leaves the old one as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CounterId(pub u32);

impl CounterId {
    /// The named sequence that takes it over if its column stops being serial. Counters and tables are numbered together, so
    /// no other has this id.
    pub fn heir(self) -> TableId {
        TableId(self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Generated {
    Always,
    ByDefault,
    Serial,
}

impl Properties {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn since(&self) -> ClusterVersion {
        // Every field is named, so that a new one cannot be added without its version.
        let Self {
            comments: _,
            defaults: _,
            sequences: _,
            checks: _,
            indexes: _,
            hidden: _,
            written_names: _,
            cluster_by,
            keys,
            has_undeclared_distribution,
            acl,
            is_sequence,
            sequence_names,
            drawn_from,
            owned_sequences,
            labels,
            materialized,
            row_security,
            partitioned,
            partition_bound,
            foreign_keys,
            acting_references,
            needs,
            to_primary_key,
            in_c,
            missing_partitions,
            missing_values,
            signature,
        } = self;
        if signature.as_ref().is_some_and(|it| it.returns == crate::functions::Returns::RowsOfSource) {
            return ClusterVersion::V10;
        }
        if signature.is_some() || acl.as_ref().is_some_and(|acl| !acl.columns.is_empty()) {
            return ClusterVersion::V9;
        }
        if !missing_values.is_empty() {
            return ClusterVersion::V7;
        }
        if !missing_partitions.is_empty() || row_security.is_some() && partition_bound.is_some() {
            return ClusterVersion::V4;
        }
        if !needs.is_empty()
            || !to_primary_key.is_empty()
            || labels.as_ref().is_some_and(Labels::has_further_ranks)
            || !in_c.is_empty()
        {
            return ClusterVersion::V4;
        }
        let names_sequences = *is_sequence || sequence_names.len() + drawn_from.len() + owned_sequences.len() > 0;
        if names_sequences
            || labels.is_some()
            || !cluster_by.is_empty()
            || !keys.is_empty()
            || *has_undeclared_distribution
            || acl.is_some()
            || materialized.is_some()
            || row_security.is_some()
            || partitioned.is_some()
            || partition_bound.is_some()
            || !foreign_keys.is_empty()
            || *acting_references > 0
        {
            return ClusterVersion::V3;
        }
        if self.is_empty() { ClusterVersion::V1 } else { ClusterVersion::V2 }
    }

    pub fn acl(&self) -> Arc<Acl> {
        self.acl.clone().unwrap_or_default()
    }

    /// Whether the column gets anything but NULL where a statement leaves it out.
    pub fn fills(&self, position: usize) -> bool {
        self.defaults.contains_key(&position) || self.sequences.contains_key(&position)
    }

    /// Whether the definition is not that of a named sequence or of a type.
    pub fn is_of_table(&self) -> bool {
        !self.is_sequence && self.labels.is_none()
    }

    pub fn has_constraint(&self, name: &str) -> bool {
        self.checks.contains_key(name) || self.keys.contains_key(name) || self.foreign_keys.contains_key(name)
    }

    /// With their names. The primary key comes first.
    pub fn enforced_keys(&self) -> impl Iterator<Item = (&String, &UniqueKey)> {
        self.keys.iter().filter(|(_, key)| key.is_enforced).sorted_by_key(|(_, key)| key.kind)
    }

    pub fn counters(&self) -> impl Iterator<Item = CounterId> {
        self.sequences.values().filter_map(|sequence| sequence.counter)
    }
}

impl Sequence {
    pub fn new(generated: Generated) -> Self {
        Self { generated, counter: None, start: 1, first: 1, increment: 1, min: None, max: None }
    }

    /// The value that follows `drawn` others. The count has a sign, since `setval` can go back beyond the first.
    pub fn value(&self, drawn: u64) -> i128 {
        self.first.saturating_add(i128::from(drawn as i64) * i128::from(self.increment))
    }

    pub fn restart(&mut self, first: Option<i128>) {
        (self.counter, self.first) = (None, first.unwrap_or(self.start.into()));
    }

    /// The least and the greatest value of a type that a sequence may have.
    pub fn range_of(ty: Type) -> Option<(i64, i64)> {
        match ty {
            Type::SmallInt => Some((i16::MIN.into(), i16::MAX.into())),
            Type::Integer => Some((i32::MIN.into(), i32::MAX.into())),
            Type::BigInt => Some((i64::MIN, i64::MAX)),
            _ => None,
        }
    }

    /// Its least and its greatest value, in a column of this type.
    pub fn limits(&self, ty: Type) -> (i64, i64) {
        let (least, greatest) = Self::range_of(ty).unwrap_or_default();
        let (min, max) = if self.increment > 0 { (1, greatest) } else { (least, -1) };
        (self.min.unwrap_or(min), self.max.unwrap_or(max))
    }
}

impl From<Vec<Property>> for Properties {
    fn from(stored: Vec<Property>) -> Self {
        let mut all = Self::default();
        for property in stored {
            match property {
                Property::Comment(on, text) => drop(all.comments.insert(on, text)),
                Property::Default(column, value) => drop(all.defaults.insert(column, value)),
                Property::Sequence(column, sequence) => drop(all.sequences.insert(column, sequence)),
                Property::Check(name, check) => drop(all.checks.insert(name, check)),
                Property::Index(name, index) => drop(all.indexes.insert(name, index)),
                Property::Hidden(column) => drop(all.hidden.insert(column)),
                Property::WrittenName(source, name) => drop(all.written_names.insert(source, name)),
                Property::ClusterBy(columns) => all.cluster_by = columns,
                Property::Key(name, key) => drop(all.keys.insert(name, key)),
                Property::UndeclaredDistribution => all.has_undeclared_distribution = true,
                Property::IsSequence => all.is_sequence = true,
                Property::Labels(labels) => all.labels = Some(labels),
                Property::SequenceName(column, name) => drop(all.sequence_names.insert(column, name)),
                Property::DrawnFrom(column, sequence) => drop(all.drawn_from.insert(column, sequence)),
                Property::OwnedSequence(origin, column) => drop(all.owned_sequences.insert(origin, column)),
                Property::Acl(acl) => all.acl = Some(acl),
                Property::Materialized(part) => all.materialized = Some(part),
                Property::RowSecurity(security) => all.row_security = Some(security),
                Property::Partitioned(scheme) => all.partitioned = Some(scheme),
                Property::PartitionBound(bound) => all.partition_bound = Some(bound),
                Property::ForeignKey(name, key) => drop(all.foreign_keys.insert(name, key)),
                Property::MissingPartition(name) => drop(all.missing_partitions.insert(name)),
                Property::ActingReferences(count) => all.acting_references = count,
                Property::Needs(needed) => drop(all.needs.insert(needed)),
                Property::ToPrimaryKey(name) => drop(all.to_primary_key.insert(name)),
                Property::MissingValue(column, value) => drop(all.missing_values.insert(column, value)),
                Property::Signature(signature) => all.signature = Some(signature),
                Property::InC(column) => drop(all.in_c.insert(column)),
            }
        }
        all
    }
}

impl From<Properties> for Vec<Property> {
    fn from(
        Properties {
            comments,
            defaults,
            sequences,
            checks,
            indexes,
            hidden,
            written_names,
            cluster_by,
            keys,
            has_undeclared_distribution,
            acl,
            is_sequence,
            sequence_names,
            drawn_from,
            owned_sequences,
            labels,
            materialized,
            row_security,
            partitioned,
            partition_bound,
            foreign_keys,
            acting_references,
            needs,
            to_primary_key,
            in_c,
            missing_partitions,
            missing_values,
            signature,
        }: Properties,
    ) -> Self {
        let mut stored = Self::from_iter(comments.into_iter().map(|(on, text)| Property::Comment(on, text)));
        stored.extend(defaults.into_iter().map(|(column, value)| Property::Default(column, value)));
        stored.extend(sequences.into_iter().map(|(column, sequence)| Property::Sequence(column, sequence)));
        stored.extend(checks.into_iter().map(|(name, check)| Property::Check(name, check)));
        stored.extend(indexes.into_iter().map(|(name, index)| Property::Index(name, index)));
        stored.extend(hidden.into_iter().map(Property::Hidden));
        stored.extend(written_names.into_iter().map(|(source, name)| Property::WrittenName(source, name)));
        stored.extend((!cluster_by.is_empty()).then_some(Property::ClusterBy(cluster_by)));
        stored.extend(keys.into_iter().map(|(name, key)| Property::Key(name, key)));
        stored.extend(has_undeclared_distribution.then_some(Property::UndeclaredDistribution));
        stored.extend(labels.map(Property::Labels));
        stored.extend(is_sequence.then_some(Property::IsSequence));
        stored.extend(sequence_names.into_iter().map(|(column, name)| Property::SequenceName(column, name)));
        stored.extend(drawn_from.into_iter().map(|(column, sequence)| Property::DrawnFrom(column, sequence)));
        stored.extend(owned_sequences.into_iter().map(|(origin, column)| Property::OwnedSequence(origin, column)));
        stored.extend(acl.map(Property::Acl));
        stored.extend(materialized.map(Property::Materialized));
        stored.extend(row_security.map(Property::RowSecurity));
        stored.extend(partitioned.map(Property::Partitioned));
        stored.extend(partition_bound.map(Property::PartitionBound));
        stored.extend(foreign_keys.into_iter().map(|(name, key)| Property::ForeignKey(name, key)));
        stored.extend((acting_references > 0).then_some(Property::ActingReferences(acting_references)));
        stored.extend(needs.into_iter().map(Property::Needs));
        stored.extend(to_primary_key.into_iter().map(Property::ToPrimaryKey));
        stored.extend(in_c.into_iter().map(Property::InC));
        stored.extend(missing_partitions.into_iter().map(Property::MissingPartition));
        stored.extend(missing_values.into_iter().map(|(column, value)| Property::MissingValue(column, value)));
        stored.extend(signature.map(Property::Signature));
        stored
    }
}
