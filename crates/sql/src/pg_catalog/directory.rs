//! An OID for each schema, role, relation and constraint of a snapshot. All nodes arrive at the same ones.

use std::{
    cell::Cell,
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use expression::Environment;
use itertools::Either;
use model::{
    FullName, Properties, Result, Table, TableColumn, View,
    role::{Actor, Role, RoleId, Roles},
    temporary,
};
use xxhash_rust::xxh3::xxh3_64;

use super::names::{Names, Owner, Parents};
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
    pub(super) names: Arc<Names>,
    pub(super) parents: Parents,
    only: Cell<Option<u32>>,
}

/// The hashed OIDs that are taken, each within its kind of object.
#[derive(Default)]
pub(super) struct FreeOids(HashSet<(char, u32)>);

impl FreeOids {
    pub fn take(&mut self, kind: char, name: &str) -> u32 {
        (hashed_oid(name)..).find(|&oid| self.0.insert((kind, oid))).expect("most of the range is beyond every hash")
    }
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
        let mut oids = FreeOids::default();
        let mut free_oid = |kind: char, name: &str| oids.take(kind, name);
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
        let parents = Parents::default();
        let (names, environment, only) = (Names::of(schema, &parents), environment.clone(), Cell::new(None));
        Self { schema, environment, settings, cursors, schemas, roles, role_oids, actor, names, parents, only }
    }

    /// With an OID, `work` may pass over all definitions but the one that describes that relation.
    pub(super) fn narrowed<T>(&self, only: Option<u32>, work: impl FnOnce() -> T) -> T {
        self.only.set(only);
        let result = work();
        self.only.set(None);
        result
    }

    /// `all`, or if the work is narrowed, what `one` finds by its owner.
    pub(super) fn wanted<T, All: Iterator<Item = T>, F, G>(
        &self,
        all: F,
        one: G,
    ) -> impl Iterator<Item = T> + use<T, All, F, G>
    where
        F: FnOnce() -> All,
        G: FnOnce(&Owner) -> Option<T>,
    {
        match self.only.get() {
            None => Either::Left(all().inspect(|_| model::interrupt::poll())),
            Some(oid) => Either::Right(self.names.owners.get(&oid).and_then(one).into_iter()),
        }
    }

    pub(super) fn table_of(&self, owner: &Owner) -> Option<Arc<Table>> {
        if let Owner::Table(origin) = owner { self.schema.table_by_origin(*origin) } else { None }
    }

    pub(super) fn view_of(&self, owner: &Owner) -> Option<Arc<View>> {
        if let Owner::View(name) = owner { self.schema.view(name) } else { None }
    }

    pub(super) fn each_relation(&self, mut visit: impl FnMut(Described) -> Result<()>) -> Result<()> {
        for table in
            self.wanted(|| self.schema.tables(), |it| self.table_of(it)).filter(|it| it.properties.labels.is_none())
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
        self.wanted(|| self.schema.views(), |it| self.view_of(it))
            .filter(|view| view.is_plain() && !view.is_function())
            .try_for_each(|view| {
                let View { name, columns, properties, .. } = &*view;
                if let Some((table @ Table { columns, properties, .. }, _)) = &self.partition(&view) {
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
                    oid: self.names.relations[name],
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
        self.names.relations.iter().map(|(name, &oid)| (name, oid)).chain(own)
    }

    pub(super) fn lookup_path(&self) -> impl Iterator<Item = &str> {
        temporary::lookup_path(&self.environment.search_path, self.schema.temporary_schema())
    }

    /// Whether its name alone finds it.
    pub(super) fn is_visible(&self, name: &FullName) -> bool {
        let has_it = |schema: &&str| {
            let name = FullName::new(schema, &name.name);
            self.names.relations.contains_key(&name) || super::relation(&name).is_some()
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
