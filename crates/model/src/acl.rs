//! Access control lists: who owns an object, and who has granted what on it to whom.

use std::{
    borrow::Cow,
    collections::BTreeMap,
    ops::{BitAnd, BitOr, Sub},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{
    PUBLIC,
    role::{CLUSTER, DATABASE_OWNER, EVERYBODY, RoleId},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredAcl", into = "StoredAcl")]
pub struct Acl {
    pub owner: RoleId,
    /// None until the first GRANT or REVOKE: see `Kind::first_grants`.
    pub grants: Option<Vec<AclItem>>,
    /// Only a schema and the database have any.
    pub defaults: Vec<DefaultGrants>,
    /// The grants on single columns of a table or a view, by their positions. No list is empty.
    pub columns: BTreeMap<usize, Vec<AclItem>>,
}

/// It was frozen before there were grants on columns.
#[derive(Serialize, Deserialize)]
struct StoredAcl {
    owner: RoleId,
    grants: StoredGrants,
    defaults: Vec<DefaultGrants>,
}

/// The first two variants were an `Option`.
#[derive(Serialize, Deserialize)]
enum StoredGrants {
    First,
    Listed(Vec<AclItem>),
    WithColumns(Option<Vec<AclItem>>, BTreeMap<usize, Vec<AclItem>>),
}

impl From<Acl> for StoredAcl {
    fn from(Acl { owner, grants, defaults, columns }: Acl) -> Self {
        let grants = match grants {
            _ if !columns.is_empty() => StoredGrants::WithColumns(grants, columns),
            None => StoredGrants::First,
            Some(items) => StoredGrants::Listed(items),
        };
        Self { owner, grants, defaults }
    }
}

impl From<StoredAcl> for Acl {
    fn from(StoredAcl { owner, grants, defaults }: StoredAcl) -> Self {
        let (grants, columns) = match grants {
            StoredGrants::First => (None, BTreeMap::new()),
            StoredGrants::Listed(items) => (Some(items), BTreeMap::new()),
            StoredGrants::WithColumns(grants, columns) => (grants, columns),
        };
        Self { owner, grants, defaults, columns }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AclItem {
    pub grantee: RoleId,
    pub grantor: RoleId,
    pub privileges: Privileges,
}

/// What ALTER DEFAULT PRIVILEGES has said. The database's take the place of `Kind::first_grants`, and a schema's add to that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultGrants {
    pub creator: RoleId,
    pub kind: Kind,
    pub grants: Vec<AclItem>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Or a view.
    Table,
    Schema,
    Database,
    Sequence,
    Function,
    Type,
}

/// A set, with PostgreSQL's bits. The upper half has the grant option for each privilege of the lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Privileges(pub u32);

const OPTION_SHIFT: u32 = 16;

impl Privileges {
    pub const NONE: Self = Self(0);
    pub const EVERY: Self = Self(u32::MAX);
    pub const INSERT: Self = Self(1);
    pub const SELECT: Self = Self(1 << 1);
    pub const UPDATE: Self = Self(1 << 2);
    pub const DELETE: Self = Self(1 << 3);
    pub const TRUNCATE: Self = Self(1 << 4);
    pub const REFERENCES: Self = Self(1 << 5);
    pub const TRIGGER: Self = Self(1 << 6);
    pub const EXECUTE: Self = Self(1 << 7);
    pub const USAGE: Self = Self(1 << 8);
    pub const CREATE: Self = Self(1 << 9);
    pub const TEMPORARY: Self = Self(1 << 10);
    pub const CONNECT: Self = Self(1 << 11);
    /// In a table's list, UPDATE on the sequences of its serial and identity columns. It is no privilege on the table.
    pub const SET_SEQUENCES: Self = Self(1 << 14);
    /// Of a role, as `pg_has_role` asks. No list has it.
    pub const MEMBER: Self = Self(1 << 15);

    /// Those that can be granted on single columns.
    pub const OF_COLUMNS: Self = Self(Self::INSERT.0 | Self::SELECT.0 | Self::UPDATE.0 | Self::REFERENCES.0);

    const NAMES: [(Self, &str, char); 13] = [
        (Self::INSERT, "INSERT", 'a'),
        (Self::SELECT, "SELECT", 'r'),
        (Self::UPDATE, "UPDATE", 'w'),
        (Self::DELETE, "DELETE", 'd'),
        (Self::TRUNCATE, "TRUNCATE", 'D'),
        (Self::REFERENCES, "REFERENCES", 'x'),
        (Self::TRIGGER, "TRIGGER", 't'),
        (Self::EXECUTE, "EXECUTE", 'X'),
        (Self::USAGE, "USAGE", 'U'),
        (Self::CREATE, "CREATE", 'C'),
        (Self::TEMPORARY, "TEMPORARY", 'T'),
        (Self::CONNECT, "CONNECT", 'c'),
        (Self::MEMBER, "MEMBER", 'm'),
    ];

    pub fn named(name: &str) -> Option<Self> {
        let name = if name.eq_ignore_ascii_case("temp") { "temporary" } else { name };
        Self::NAMES.iter().find(|it| it.1.eq_ignore_ascii_case(name)).map(|it| it.0)
    }

    /// The name and the letter of each, and whether its grant option is here too.
    pub fn each(self) -> impl Iterator<Item = (&'static str, char, bool)> {
        let held = Self::NAMES.into_iter().filter(move |it| self.contains(it.0));
        held.map(move |(one, name, letter)| (name, letter, self.contains(one.options())))
    }

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn contains(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    pub fn only_if(self, condition: bool) -> Self {
        if condition { self } else { Self::NONE }
    }

    /// The grant options for these privileges.
    pub fn options(self) -> Self {
        Self(self.0 << OPTION_SHIFT)
    }

    pub fn with_options(self) -> Self {
        self | self.options()
    }

    /// The privileges whose grant options are here.
    pub fn grantable(self) -> Self {
        Self(self.0 >> OPTION_SHIFT)
    }
}

impl BitOr for Privileges {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Privileges {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Privileges {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Table => "table",
            Self::Schema => "schema",
            Self::Database => "database",
            Self::Sequence => "sequence",
            Self::Function => "function",
            Self::Type => "type",
        }
    }

    /// What ALL PRIVILEGES means.
    pub fn privileges(self) -> Privileges {
        use Privileges as P;
        match self {
            Self::Table => P::INSERT | P::SELECT | P::UPDATE | P::DELETE | P::TRUNCATE | P::REFERENCES | P::TRIGGER,
            Self::Schema => P::USAGE | P::CREATE,
            Self::Database => P::CREATE | P::TEMPORARY | P::CONNECT,
            Self::Sequence => P::USAGE | P::SELECT | P::UPDATE,
            Self::Function => P::EXECUTE,
            Self::Type => P::USAGE,
        }
    }

    /// Those of an object on which nothing has been granted or revoked.
    pub fn first_grants(self, owner: RoleId) -> Vec<AclItem> {
        let public = match self {
            Self::Table | Self::Schema | Self::Sequence => Privileges::NONE,
            Self::Database | Self::Function | Self::Type => self.privileges() - Privileges::CREATE,
        };
        let grants = [(EVERYBODY, public), (owner, self.privileges())].into_iter().filter(|it| !it.1.is_empty());
        grants.map(|(grantee, privileges)| AclItem { grantee, grantor: owner, privileges }).collect()
    }
}

impl AclItem {
    /// A list has one item for each pair of a grantee and a grantor.
    pub fn add_to(self, grants: &mut Vec<Self>) {
        match grants.iter_mut().find(|it| (it.grantee, it.grantor) == (self.grantee, self.grantor)) {
            Some(earlier) => earlier.privileges = earlier.privileges | self.privileges,
            None => grants.push(self),
        }
    }
}

impl Default for Acl {
    fn default() -> Self {
        Self::owned_by(CLUSTER)
    }
}

impl Acl {
    pub fn owned_by(owner: RoleId) -> Self {
        Self { owner, grants: None, defaults: Vec::new(), columns: BTreeMap::new() }
    }

    /// That of a schema, or else of the database, for which the catalog has none.
    pub fn unrecorded(schema: Option<&str>) -> Self {
        if schema != Some(PUBLIC) {
            return Self::default();
        }
        let mut grants = Kind::Schema.first_grants(DATABASE_OWNER);
        grants.push(AclItem { grantee: EVERYBODY, grantor: DATABASE_OWNER, privileges: Privileges::USAGE });
        Self { grants: Some(grants), ..Self::owned_by(DATABASE_OWNER) }
    }

    /// That of a new object, given those of the database and of its schema. None if there is nothing to record.
    pub fn of_new(kind: Kind, owner: RoleId, database: &Self, schema: Option<&Self>) -> Option<Arc<Self>> {
        let first = kind.first_grants(owner);
        let mut grants = database.defaults_for(kind, owner).unwrap_or(&first).clone();
        schema.and_then(|it| it.defaults_for(kind, owner)).into_iter().flatten().for_each(|it| it.add_to(&mut grants));
        grants.sort_by_key(|it| (it.grantee != EVERYBODY, it.grantee != owner));
        let acl = Self { grants: (grants != first).then_some(grants), ..Self::owned_by(owner) };
        (acl != Self::default()).then(|| Arc::new(acl))
    }

    pub fn defaults_for(&self, kind: Kind, creator: RoleId) -> Option<&Vec<AclItem>> {
        self.defaults.iter().find(|it| (it.kind, it.creator) == (kind, creator)).map(|it| &it.grants)
    }

    pub fn items(&self, kind: Kind) -> Cow<'_, [AclItem]> {
        self.grants.as_deref().map_or_else(|| kind.first_grants(self.owner).into(), Cow::from)
    }

    /// Without what the role inherits. An owner can revoke its own privileges, but never loses the grant options.
    pub fn held_by(&self, kind: Kind, role: RoleId) -> Privileges {
        let implied = kind.privileges().options().only_if(role == self.owner);
        self.items(kind).iter().filter(|it| it.grantee == role).fold(implied, |all, it| all | it.privileges)
    }

    /// Takes from a table's or a view's grants what `other` does not grant too.
    pub fn limit_to(&mut self, other: &Self) {
        for item in self.grants.iter_mut().flatten() {
            item.privileges = item.privileges & other.held_by(Kind::Table, item.grantee);
        }
        for (at, items) in &mut self.columns {
            let allowed = other.of_column(*at);
            items.iter_mut().for_each(|it| it.privileges = it.privileges & allowed.held_by(Kind::Table, it.grantee));
        }
    }

    /// A table's grants, as if those on this column were on the table too.
    pub fn of_column(&self, position: usize) -> Cow<'_, Self> {
        self.with(self.columns.get(&position).into_iter())
    }

    /// As `of_column`, with the grants on all columns.
    pub fn of_any_column(&self) -> Cow<'_, Self> {
        self.with(self.columns.values())
    }

    fn with<'a>(&self, lists: impl Iterator<Item = &'a Vec<AclItem>>) -> Cow<'_, Self> {
        let mut added = lists.flatten().peekable();
        if added.peek().is_none() {
            return Cow::Borrowed(self);
        }
        let mut grants = self.items(Kind::Table).into_owned();
        added.for_each(|item| item.add_to(&mut grants));
        Cow::Owned(Self { grants: Some(grants), ..Self::owned_by(self.owner) })
    }

    /// The grants on the object, if it has recorded any, and those on its columns.
    pub fn recorded(&self) -> impl Iterator<Item = &AclItem> {
        self.grants.iter().chain(self.columns.values()).flatten()
    }

    /// Keeps those of `recorded` that pass.
    pub fn retain(&mut self, stays: impl Fn(&AclItem) -> bool) {
        self.grants.iter_mut().chain(self.columns.values_mut()).for_each(|items| items.retain(&stays));
        self.columns.retain(|_, items| !items.is_empty());
    }

    /// The new owner takes the old one's place in all grants.
    pub fn hand_to(&mut self, owner: RoleId) {
        let old = std::mem::replace(&mut self.owner, owner);
        let new = |id| if id == old { owner } else { id };
        for items in self.grants.iter_mut().chain(self.columns.values_mut()) {
            for item in std::mem::take(items) {
                AclItem { grantee: new(item.grantee), grantor: new(item.grantor), ..item }.add_to(items);
            }
        }
    }

    /// Those that cannot be dropped while it stands. Some come more than once.
    pub fn roles(&self) -> impl Iterator<Item = RoleId> {
        let items = self.recorded().chain(self.defaults.iter().flat_map(|it| &it.grants));
        let named = items.flat_map(|it| [it.grantee, it.grantor]).chain(self.defaults.iter().map(|it| it.creator));
        named.chain([self.owner]).filter(|&id| id != EVERYBODY)
    }
}
