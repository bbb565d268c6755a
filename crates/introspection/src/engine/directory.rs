use std::collections::{BTreeMap, HashMap};

use datafusion::arrow::{array::AsArray, datatypes::Int32Type};
use model::temporary;
use xxhash_rust::xxh3::xxh3_64;

use super::{library::Library, types::SQL_NAMES};
use crate::{Inventory, Kind, Relation, Role};

/// Rights are given for the whole cluster, so nothing has an owner of its own. This role stands in, under the OID
/// that the library's rows name. Nobody can log in as it.
pub const OWNER: (i32, &str) = (10, "cluster");

pub const DATABASE_OID: i32 = 5;

const FIXED_SCHEMAS: [(i32, &str); 3] = [(11, "pg_catalog"), (2200, "public"), (13_000, "information_schema")];

/// PostgreSQL's own objects lie below this, and drivers know it.
const FIRST_TABLE_OID: i32 = 16_384;

/// What has no id is numbered by a hash of its name from here on, so that all nodes agree, now and later.
const FIRST_HASHED_OID: i32 = 1 << 30;

/// The inventory, with an OID for everything.
#[derive(Debug)]
pub struct Directory {
    pub user: String,
    pub database: String,
    pub settings: Vec<(String, String)>,
    pub cursors: Vec<(String, bool)>,
    pub search_path: Vec<String>,
    pub schemas: BTreeMap<i32, String>,
    pub roles: BTreeMap<i32, Role>,
    pub relations: BTreeMap<i32, Relation>,
    pub schema_comments: BTreeMap<String, String>,
    /// The table and the name of each.
    pub constraints: BTreeMap<i32, (i32, String)>,
    /// As `pg_type` names them.
    pub types: BTreeMap<i32, String>,
    by_name: HashMap<(String, String), i32>,
    pub temporary_schema: Option<String>,
}

impl Directory {
    pub fn new(inventory: Inventory, library: &Library) -> Self {
        let Inventory { user, database, settings, cursors, search_path, schema_comments, .. } = inventory;
        let mut schemas = BTreeMap::from(FIXED_SCHEMAS.map(|(oid, name)| (oid, name.to_owned())));
        for name in inventory.schemas.into_iter().filter(|name| FIXED_SCHEMAS.iter().all(|(_, fixed)| fixed != name)) {
            schemas.insert(free_oid(&schemas, &name), name);
        }
        let mut roles = BTreeMap::new();
        for role in inventory.roles {
            roles.insert(free_oid(&roles, &role.name), role);
        }
        let (mut relations, mut by_name, mut constraints) = (BTreeMap::new(), HashMap::new(), BTreeMap::new());
        for relation in inventory.relations {
            let oid = match relation.kind {
                Kind::Table { id, .. } => FIRST_TABLE_OID + id.0 as i32,
                Kind::View { .. } => free_oid(&relations, &format!("{}.{}", relation.schema, relation.name)),
            };
            by_name.insert((relation.schema.clone(), relation.name.clone()), oid);
            for name in relation.properties.checks.keys() {
                constraints.insert(free_oid(&constraints, &format!("{oid}.{name}")), (oid, name.clone()));
            }
            relations.insert(oid, relation);
        }
        let pg_type = &library.tables["pg_type"];
        let names = pg_type["typname"].as_string::<i32>().iter().map(|name| name.unwrap_or_default().to_owned());
        let types = pg_type["oid"].as_primitive::<Int32Type>().values().iter().copied().zip(names).collect();
        Self {
            temporary_schema: schemas.values().find(|name| temporary::is_temporary(name)).cloned(),
            user,
            database,
            settings,
            cursors,
            search_path,
            schemas,
            roles,
            relations,
            schema_comments,
            constraints,
            types,
            by_name,
        }
    }

    /// As PostgreSQL's `quote_ident`.
    pub fn quote(&self, name: &str) -> String {
        expression::quote_ident(name).into()
    }

    pub fn schema_oid(&self, name: &str) -> Option<i32> {
        self.schemas.iter().find(|(_, schema)| *schema == name).map(|(oid, _)| *oid)
    }

    pub fn relation_oid(&self, name: &[String]) -> Option<i32> {
        let within = |schema: &str, name: &String| self.by_name.get(&(schema.into(), name.clone())).copied();
        let own = self.temporary_schema.as_deref();
        match name {
            [name] => temporary::lookup_path(&self.search_path, own).find_map(|schema| within(schema, name)),
            [.., schema, name] => within(temporary::resolve(schema, own), name),
            [] => None,
        }
    }

    /// Whether its name alone finds it.
    pub fn is_visible(&self, oid: i32) -> Option<bool> {
        Some(self.relation_oid(std::slice::from_ref(&self.relations.get(&oid)?.name)) == Some(oid))
    }

    /// As SQL spells it.
    pub fn type_name(&self, oid: i32) -> Option<String> {
        let name = self.types.get(&oid)?;
        let (element, brackets) = name.strip_prefix('_').map_or((name.as_str(), ""), |element| (element, "[]"));
        let spelled = SQL_NAMES.iter().find(|(short, _)| *short == element).map_or(element, |(_, long)| long);
        Some(format!("{spelled}{brackets}"))
    }

    pub fn type_oid(&self, name: &str) -> Option<i32> {
        let name = name.trim().to_lowercase();
        let name = name.strip_prefix("pg_catalog.").unwrap_or(&name);
        if let Some(item) = name.strip_suffix("[]") {
            return self.type_oid(&format!("_{}", self.types.get(&self.type_oid(item)?)?));
        }
        // A modifier may stand in the middle, as in `timestamp(3) with time zone`.
        let (before, rest) = name.split_once('(').unwrap_or((name, ")"));
        let (modifier, after) = rest.split_once(')')?;
        let words = before.split_whitespace().chain(after.split_whitespace()).collect::<Vec<_>>().join(" ");
        let name = match words.as_str() {
            "int" => "int4",
            "decimal" | "dec" => "numeric",
            "char" => "bpchar",
            "float" if modifier.trim().parse().is_ok_and(|bits: u8| bits <= 24) => "float4",
            "float" => "float8",
            other => other,
        };
        self.types
            .iter()
            .find(|(oid, short)| *short == name || self.type_name(**oid).as_deref() == Some(name))
            .map(|(oid, _)| *oid)
    }
}

pub fn hashed_oid(name: &str) -> i32 {
    FIRST_HASHED_OID + (xxh3_64(name.as_bytes()) >> 35) as i32
}

fn free_oid<T>(taken: &BTreeMap<i32, T>, name: &str) -> i32 {
    (hashed_oid(name)..).find(|oid| !taken.contains_key(oid)).expect("half of the range is beyond every hash")
}
