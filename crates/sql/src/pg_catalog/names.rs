//! The names and OIDs of a snapshot's relations and constraints. All nodes arrive at the same ones.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, Mutex},
};

use model::{FullName, Properties, Table, TableId, Version};

use super::directory::{FreeOids, oid_of_origin};
use crate::Schema;

/// What an entry of `Names` takes, with a name of the usual length.
const ENTRY_BYTES: usize = 128;

const MOST_KEPT_PARENTS: usize = 8;

/// Definitions are read one at a time, since they may not fit in memory together.
pub struct Names {
    pub relations: HashMap<FullName, u32>,
    /// By the OID of their table, and their name.
    pub constraints: HashMap<(u32, String), u32>,
    pub parts: HashMap<(u32, String), u32>,
    /// By the OID of a relation or of a part.
    pub owners: HashMap<u32, Owner>,
    /// The origins of the tables that have keys or sequences.
    pub with_parts: Vec<TableId>,
    /// Of those at either end of a foreign key.
    pub with_foreign_keys: BTreeSet<TableId>,
    pub enums: Vec<TableId>,
    /// Each with its names for the keys of its parent.
    pub partitions: BTreeMap<FullName, Vec<String>>,
    /// Those in SQL, by their OIDs.
    pub functions: BTreeMap<u32, FullName>,
}

/// The definition that describes a relation.
pub enum Owner {
    Table(TableId),
    View(FullName),
}

/// A node's latest `Names`, unless they are large. Working them out reads every definition, and a dump asks about each of its
/// relations in a statement of its own.
#[derive(Default)]
pub struct KeptNames(Mutex<Option<(Version, Arc<Names>)>>);

/// The partitioned tables that were read last. Each has the bounds of all of its partitions, and so is slow to read.
#[derive(Default)]
pub struct Parents(RefCell<HashMap<TableId, Arc<Table>>>);

impl Parents {
    pub fn get(&self, schema: &dyn Schema, origin: TableId) -> Option<Arc<Table>> {
        let mut known = self.0.borrow_mut();
        if !known.contains_key(&origin) {
            if known.len() == MOST_KEPT_PARENTS {
                known.clear();
            }
            known.insert(origin, schema.table_by_origin(origin)?);
        }
        known.get(&origin).cloned()
    }
}

impl Names {
    pub fn of(schema: &dyn Schema, parents: &Parents) -> Arc<Self> {
        let Some((KeptNames(kept), version)) = schema.kept_names() else { return Self::new(schema, parents).into() };
        let latest = kept.lock().ok().and_then(|kept| kept.clone());
        latest.filter(|(of, _)| *of == version).map(|(_, names)| names).unwrap_or_else(|| {
            let names = Arc::new(Self::new(schema, parents));
            if let Ok(mut kept) = kept.lock() {
                *kept = (names.bytes() <= expression::value_limit_bytes()).then(|| (version, names.clone()));
            }
            names
        })
    }

    fn bytes(&self) -> usize {
        let named = self.relations.len() + self.constraints.len() + self.parts.len();
        ENTRY_BYTES * (named + self.owners.len() + self.partitions.len() + self.functions.len())
    }

    fn new(schema: &dyn Schema, parents: &Parents) -> Self {
        let mut oids = FreeOids::default();
        let mut free_oid = |kind: char, name: &str| oids.take(kind, name);
        let (mut relations, mut constraints, mut owners) = (HashMap::new(), HashMap::new(), HashMap::new());
        let (mut parts, mut with_parts, mut enums) = (HashMap::new(), Vec::new(), Vec::new());
        let mut with_foreign_keys = BTreeSet::new();
        for table in schema.tables().inspect(|_| model::interrupt::poll()) {
            if table.properties.labels.is_some() {
                enums.push(table.origin);
                continue;
            }
            let oid = oid_of_origin(table.origin);
            owners.insert(oid, Owner::Table(table.origin));
            relations.insert(FullName::new(&table.schema, &table.name), oid);
            for name in super::keys::part_names(&table) {
                let own = free_oid('v', &format!("{oid} {name}"));
                relations.entry(FullName::new(&table.schema, &name)).or_insert(own);
                parts.insert((oid, name), own);
                owners.insert(own, Owner::Table(table.origin));
            }
            let Properties { checks, keys, sequences, owned_sequences, foreign_keys, .. } = &table.properties;
            let hints = super::keys::shown_hints(&table.properties).count();
            with_parts
                .extend((keys.len() + hints + sequences.len() + owned_sequences.len() > 0).then_some(table.origin));
            with_foreign_keys.extend(foreign_keys.values().flat_map(|key| key.table.into_iter().chain([table.origin])));
            for name in checks.keys().chain(keys.keys()).chain(foreign_keys.keys()) {
                constraints.insert((oid, name.clone()), free_oid('c', &format!("{oid}.{name}")));
            }
        }
        let (mut all_partitions, mut functions) = (Vec::new(), BTreeMap::new());
        for view in schema.views().inspect(|_| model::interrupt::poll()).filter(|view| view.is_plain()) {
            if view.is_function() {
                functions.extend(view.id.map(|id| (oid_of_origin(id), view.name.clone())));
                continue;
            }
            let by_name = || free_oid('v', &format!("{}.{}", view.name.schema, view.name.name));
            let oid = view.id.map_or_else(by_name, oid_of_origin);
            relations.insert(view.name.clone(), oid);
            owners.insert(oid, Owner::View(view.name.clone()));
            all_partitions
                .extend(view.properties.partition_bound.as_ref().map(|_| (view.name.clone(), view.sources[0].table)));
        }
        let mut partitions = BTreeMap::new();
        for (name, parent) in all_partitions.into_iter().inspect(|_| model::interrupt::poll()) {
            let Some(parent) = parent.and_then(|origin| parents.get(schema, origin)) else { continue };
            let (oid, beside) = (relations[&name], |own: &str| FullName::new(&name.schema, own));
            let keys = super::partitions::key_names(&name.name, &parent, |own| relations.contains_key(&beside(own)));
            for (own, _) in keys.iter().zip(parent.properties.keys.values()).filter(|it| it.1.is_enforced) {
                let index = free_oid('v', &format!("{oid} {own}"));
                relations.insert(beside(own), index);
                parts.insert((oid, own.clone()), index);
                owners.insert(index, Owner::View(name.clone()));
            }
            for own in parent.properties.checks.keys().chain(&keys) {
                constraints.insert((oid, own.clone()), free_oid('c', &format!("{oid}.{own}")));
            }
            partitions.insert(name, keys);
        }
        Self { relations, constraints, parts, owners, with_parts, with_foreign_keys, enums, partitions, functions }
    }
}
