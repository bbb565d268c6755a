//! An OID for each schema, role, relation and constraint of a snapshot. All nodes arrive at the same ones.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use expression::Environment;
use model::{
    FullName, Properties, Result, Table, TableColumn, View,
    role::{Actor, Role, RoleId, Roles},
    temporary,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Schema, Surroundings};

const FIXED_SCHEMAS: [(u32, &str); 3] = [(11, "pg_catalog"), (2200, "public"), (13_000, "information_schema")];

/// PostgreSQL's own objects lie below this, and drivers know it.
const FIRST_TABLE_OID: u32 = 16_384;

/// What has no id is numbered by a hash of its name from here on, so that all nodes agree, now and later.
const FIRST_HASHED_OID: u32 = 1 << 30;

/// It holds only names. Definitions are read one at a time, since they may not fit in memory together.
pub struct Directory<'a> {
    pub(super) schema: &'a dyn Schema,
    pub(super) environment: Environment,
    pub(super) settings: Vec<(String, String)>,
    pub(super) cursors: Vec<(String, bool)>,
    pub(super) schemas: BTreeMap<String, u32>,
    pub(super) roles: BTreeMap<u32, Arc<Role>>,
    pub(super) role_oids: HashMap<RoleId, u32>,
    pub(super) actor: Actor,
    pub(super) relations: HashMap<FullName, u32>,
    /// By the OID of their table, and their name.
    pub(super) constraints: HashMap<(u32, String), u32>,
    pub(super) parts: HashMap<(u32, String), u32>,
    /// The origins of the tables that have keys or sequences.
    pub(super) with_parts: Vec<model::TableId>,
    /// Of those at either end of a foreign key.
    pub(super) with_foreign_keys: std::collections::BTreeSet<model::TableId>,
    pub(super) enums: Vec<model::TableId>,
    /// Each with its names for the keys of its parent.
    pub(super) partitions: BTreeMap<FullName, Vec<String>>,
}

/// A table or a view of the users'. A materialized view is both.
pub(super) struct Described<'a> {
    pub oid: u32,
    pub name: &'a FullName,
    pub columns: &'a [TableColumn],
    pub properties: &'a Properties,
    pub table: Option<&'a Table>,
    pub view: Option<&'a Arc<View>>,
    /// As `relkind`.
    pub kind: char,
}

impl<'a> Directory<'a> {
    pub fn new(schema: &'a dyn Schema, environment: &Environment) -> Self {
        let Surroundings { schemas: names, settings, cursors } = schema.surroundings();
        let mut taken = std::collections::HashSet::new();
        let mut free_oid = |kind: char, name: &str| {
            (hashed_oid(name)..).find(|&oid| taken.insert((kind, oid))).expect("most of the range is beyond every hash")
        };
        let mut schemas = BTreeMap::from(FIXED_SCHEMAS.map(|(oid, name)| (name.to_owned(), oid)));
        for name in names {
            schemas.entry(name).or_insert_with_key(|name| free_oid('s', name));
        }
        let nobody = || Actor::trusted(&environment.user, Arc::new(Roles::new([])));
        let known = schema.identity().zip(schema.roles());
        let actor = known.map_or_else(nobody, |(identity, roles)| {
            // During a REFRESH, the current role is the view's owner.
            let other = environment.role.as_ref().filter(|name| **name != identity.actor.role.name);
            let role = other.and_then(|name| roles.named(name).ok()).unwrap_or(&identity.actor.role);
            Actor::new(role.clone(), roles.clone())
        });
        let mut oid_of = |role: &Role| if role.is_built_in() { role.id as u32 } else { free_oid('u', &role.name) };
        let mut roles = BTreeMap::from_iter(actor.roles.all().iter().map(|role| (oid_of(role), role.clone())));
        let role_oids = roles.iter().map(|(&oid, role)| (role.id, oid)).collect();
        // A client that is taken on trust finds itself listed too.
        if actor.roles.named(&environment.user).is_err() {
            roles.insert(free_oid('u', &environment.user), nobody().role);
        }
        let (mut relations, mut constraints) = (HashMap::new(), HashMap::new());
        let (mut parts, mut with_parts, mut enums) = (HashMap::new(), Vec::new(), Vec::new());
        let mut with_foreign_keys = std::collections::BTreeSet::new();
        for table in schema.tables().inspect(|_| model::interrupt::poll()) {
            if table.properties.labels.is_some() {
                enums.push(table.origin);
                continue;
            }
            let oid = table_oid(&table);
            relations.insert(FullName::new(&table.schema, &table.name), oid);
            for name in super::keys::part_names(&table) {
                let own = free_oid('v', &format!("{oid} {name}"));
                relations.entry(FullName::new(&table.schema, &name)).or_insert(own);
                parts.insert((oid, name), own);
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
        let mut parents = Vec::new();
        for view in schema.views().inspect(|_| model::interrupt::poll()).filter(|view| view.is_plain()) {
            relations.insert(view.name.clone(), free_oid('v', &format!("{}.{}", view.name.schema, view.name.name)));
            parents
                .extend(view.properties.partition_bound.as_ref().map(|_| (view.name.clone(), view.sources[0].table)));
        }
        let mut partitions = BTreeMap::new();
        for (name, parent) in parents.into_iter().inspect(|_| model::interrupt::poll()) {
            let Some(parent) = parent.and_then(|origin| schema.table_by_origin(origin)) else { continue };
            let (oid, beside) = (relations[&name], |own: &str| FullName::new(&name.schema, own));
            let keys = super::partitions::key_names(&name.name, &parent, |own| relations.contains_key(&beside(own)));
            for (own, _) in keys.iter().zip(parent.properties.keys.values()).filter(|it| it.1.is_enforced) {
                let index = free_oid('v', &format!("{oid} {own}"));
                relations.insert(beside(own), index);
                parts.insert((oid, own.clone()), index);
            }
            for own in parent.properties.checks.keys().chain(&keys) {
                constraints.insert((oid, own.clone()), free_oid('c', &format!("{oid}.{own}")));
            }
            partitions.insert(name, keys);
        }
        Self {
            schema,
            environment: environment.clone(),
            settings,
            cursors,
            schemas,
            roles,
            role_oids,
            actor,
            relations,
            constraints,
            parts,
            with_parts,
            with_foreign_keys,
            enums,
            partitions,
        }
    }

    pub(super) fn each_relation(&self, mut visit: impl FnMut(Described) -> Result<()>) -> Result<()> {
        for table in
            self.schema.tables().inspect(|_| model::interrupt::poll()).filter(|it| it.properties.labels.is_none())
        {
            let (name, Table { columns, properties, .. }) = (&FullName::new(&table.schema, &table.name), &*table);
            let query = properties.materialized.and_then(|_| self.schema.view(name));
            visit(Described {
                oid: table_oid(&table),
                name,
                columns,
                properties,
                table: Some(&table),
                view: query.as_ref(),
                kind: if properties.is_sequence {
                    'S'
                } else if properties.partitioned.is_some() {
                    'p'
                } else {
                    'r'
                },
            })?;
        }
        self.schema.views().inspect(|_| model::interrupt::poll()).filter(|view| view.is_plain()).try_for_each(|view| {
            let View { name, columns, properties, .. } = &*view;
            if let Some((table @ Table { columns, properties, .. }, _)) = &self.partition(name) {
                return visit(Described {
                    oid: table_oid(table),
                    name,
                    columns,
                    properties,
                    table: Some(table),
                    view: None,
                    kind: 'r',
                });
            }
            visit(Described {
                oid: self.relations[name],
                name,
                columns,
                properties,
                table: None,
                view: Some(&view),
                kind: 'v',
            })
        })
    }

    /// Those of the users, and the catalog's own.
    pub(super) fn all_relations(&self) -> impl Iterator<Item = (&FullName, u32)> {
        let own = super::RELATIONS.values().filter(|relation| relation.oid != 0).map(|it| (&it.name, it.oid));
        self.relations.iter().map(|(name, &oid)| (name, oid)).chain(own)
    }

    pub(super) fn lookup_path(&self) -> impl Iterator<Item = &str> {
        temporary::lookup_path(&self.environment.search_path, self.schema.temporary_schema())
    }

    /// Whether its name alone finds it.
    pub(super) fn is_visible(&self, name: &FullName) -> bool {
        let has_it = |schema: &&str| {
            let name = FullName::new(schema, &name.name);
            self.relations.contains_key(&name) || super::relation(&name).is_some()
        };
        self.lookup_path().find(has_it).unwrap_or("pg_catalog") == name.schema
    }
}

fn table_oid(table: &Table) -> u32 {
    oid_of_origin(table.origin)
}

pub(super) fn oid_of_origin(origin: model::TableId) -> u32 {
    FIRST_TABLE_OID + origin.0
}

/// For a partition, no stored table has it.
pub(super) fn origin_of_oid(oid: u32) -> model::TableId {
    model::TableId(oid - FIRST_TABLE_OID)
}

pub(super) fn hashed_oid(name: &str) -> u32 {
    FIRST_HASHED_OID + (xxh3_64(name.as_bytes()) >> 35) as u32
}
