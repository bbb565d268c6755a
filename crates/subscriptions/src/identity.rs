//! By which columns a change names its row.
//!
//! The source logs a change with the replica identity of the partition that has the row. But it describes the table by that of
//! the published root, and also marks the old tuple by that. It does describe each partition before its first change, so a change
//! comes from one of those, and its old tuple tells which: that of a key has values in just the key's columns.

use std::{collections::BTreeMap, sync::Arc};

use catalog::Snapshot;
use model::{Error, Result, SqlState};

use crate::{
    relations,
    source::{
        Seen,
        pgoutput::{Field, Relation, RowChange, Tuple},
    },
};

#[derive(Debug, PartialEq)]
pub struct Identity {
    /// Among the relation's columns, in order.
    pub places: Vec<usize>,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// All columns. Rows that agree in them stand for each other.
    Whole,
    Unique,
    /// Other rows of the source may agree in them: they are a key only within a partition, or with a generated column.
    Partial,
}

/// The replica identities of a table's partitions, by their oids: the names of a key's columns, or None for all columns.
#[derive(Default)]
pub struct Partitions(BTreeMap<u32, Option<Vec<String>>>);

/// Those that a table's changes may have.
pub struct Identities {
    keys: Vec<Arc<Identity>>,
    whole: Option<Arc<Identity>>,
    /// In place of `whole`, for deletes.
    own_key: Option<Arc<Identity>>,
    /// What all of the keys have, and so what an update without an old tuple has surely kept.
    common: Arc<Identity>,
}

impl Partitions {
    pub fn add(&mut self, root: &Relation, partition: &Relation) {
        // The source picks a partition's columns by the numbers in the root's column list, which may be other ones there.
        let is_sound = root.columns.iter().all(|it| partition.columns.iter().any(|own| own.name == it.name));
        self.0.insert(partition.oid, key_names(if is_sound { partition } else { root }));
    }
}

fn key_names(relation: &Relation) -> Option<Vec<String>> {
    let names = relation.identity.iter().map(|&at| relation.columns[at].name.clone());
    (!relation.has_full_identity).then(|| names.collect())
}

impl Identities {
    /// `seen` is the table in the source's catalog.
    pub fn new(relation: &Relation, partitions: &Partitions, seen: Option<&Seen>) -> Self {
        let key = |places: Vec<usize>| {
            let is_unique = seen.is_some_and(|seen| {
                let numbers = places.iter().filter_map(|&at| Some(seen.column(&relation.columns[at].name)?.number));
                let numbers = Vec::from_iter(numbers);
                seen.keys.iter().any(|key| key.iter().all(|number| numbers.contains(number)))
            });
            Arc::new(Identity { places, kind: if is_unique { Kind::Unique } else { Kind::Partial } })
        };
        let (all, own) = (0..relation.columns.len(), partitions.0.is_empty().then(|| key_names(relation)));
        let (mut keys, mut whole) = (Vec::new(), None);
        for names in partitions.0.values().chain(&own) {
            match names {
                Some(names) => {
                    keys.push(Vec::from_iter(all.clone().filter(|&at| names.contains(&relation.columns[at].name))))
                }
                None => whole = Some(Arc::new(Identity { places: all.clone().collect(), kind: Kind::Whole })),
            }
        }
        // A partition without an identity has only inserts.
        keys.retain(|key| !key.is_empty());
        keys.sort();
        keys.dedup();
        let common = keys.first().into_iter().flatten().copied().filter(|at| keys.iter().all(|key| key.contains(at)));
        Self { common: key(common.collect()), keys: keys.into_iter().map(key).collect(), whole, own_key: None }
    }

    /// For a stream that may leave updates out. A delete's whole old tuple may then differ from the row that was inserted, so it
    /// goes by the key that will find the row here.
    pub fn delete_by_own_key(&mut self, relation: &Relation, ours: &Snapshot) -> Result<()> {
        let Some(whole) = &self.whole else { return Ok(()) };
        let key = relations::own_key(ours, relation, whole)?;
        self.own_key = key.map(|places| Arc::new(Identity { places, kind: Kind::Partial }));
        Ok(())
    }

    /// For an insert, it is the one that later changes are likely to have.
    pub fn of(&self, relation: &Relation, change: &RowChange) -> Result<&Arc<Identity>> {
        let found = match change {
            RowChange::Insert(_) => {
                return Ok(self
                    .own_key
                    .as_ref()
                    .or(self.whole.as_ref())
                    .filter(|_| self.keys.is_empty())
                    .unwrap_or(&self.common));
            }
            RowChange::Update { old: None, .. } => Some(&self.common),
            RowChange::Update { old: Some(old), .. } => self.of_old(old),
            RowChange::Delete(old) => {
                self.of_old(old).map(|it| self.own_key.as_ref().filter(|_| it.kind == Kind::Whole).unwrap_or(it))
            }
        };
        found.filter(|it| !it.places.is_empty()).ok_or_else(|| {
            let message =
                format!("the source has sent a change of table \"{}\" that does not name its row", relation.name);
            Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(hint_at_clearer_identity())
        })
    }

    fn of_old(&self, old: &Tuple) -> Option<&Arc<Identity>> {
        let has_values = |key: &&Arc<Identity>| old.fields_at(&key.places).all(|it| matches!(it, Field::Text(_)));
        let (values, fitting) =
            (old.fields().filter(|it| *it != Field::Null).count(), self.keys.iter().filter(has_values));
        // A unique key serves for a whole tuple too, so that the changes of all partitions fold together.
        let best = fitting.clone().find(|key| key.kind == Kind::Unique);
        best.or_else(|| fitting.clone().find(|key| key.places.len() == values)).or(self.whole.as_ref())
    }
}

pub fn hint_at_clearer_identity() -> String {
    format!(
        "If the source's key has a generated column, or is only that of a partition, give the table and each partition \
         REPLICA IDENTITY FULL. If a type here merges keys, give it the source's. Either needs a new copy. {}",
        relations::COPY_BY_HAND
    )
}
