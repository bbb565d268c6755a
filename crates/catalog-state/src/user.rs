use std::{
    collections::BTreeSet,
    fmt,
    num::NonZeroU32,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use model::{
    Error, Result, Right, SqlState,
    role::{Attribute, Role, Roles},
};
use serde::{Deserialize, Serialize};

use crate::change::conflict;

/// Every node keeps them all in memory, at about 300 bytes each.
const MAX_USERS: usize = 5000;

/// Any role, whether or not it can log in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredUser", into = "StoredUser")]
pub struct User {
    pub role: Arc<Role>,
    /// It means nothing if the role has no password.
    pub verifier: Verifier,
}

#[derive(Serialize, Deserialize)]
struct StoredUser {
    id: u64,
    name: String,
    right: StoredRight,
    verifier: Verifier,
}

#[derive(Serialize, Deserialize)]
enum StoredRight {
    Read,
    Write,
    Admin,
    With(Right, BTreeSet<Attribute>),
}

impl From<StoredUser> for User {
    fn from(StoredUser { id, name, right, verifier }: StoredUser) -> Self {
        let (right, attributes) = match right {
            StoredRight::Read => (Right::Read, BTreeSet::new()),
            StoredRight::Write => (Right::Write, BTreeSet::new()),
            StoredRight::Admin => (Right::Admin, BTreeSet::new()),
            StoredRight::With(right, attributes) => (right, attributes),
        };
        Self { role: Arc::new(Role { id, name, right, attributes }), verifier }
    }
}

impl From<User> for StoredUser {
    fn from(User { role, verifier }: User) -> Self {
        let Role { id, name, right, attributes } = Arc::unwrap_or_clone(role);
        let right = match (right, attributes.is_empty()) {
            (Right::Read, true) => StoredRight::Read,
            (Right::Write, true) => StoredRight::Write,
            (Right::Admin, true) => StoredRight::Admin,
            _ => StoredRight::With(right, attributes),
        };
        Self { id, name, right, verifier }
    }
}

impl User {
    /// One who can log in, and is a member of nothing.
    pub fn new(id: u64, name: String, right: Right, verifier: Verifier) -> Self {
        Self { role: Arc::new(Role { id, name, right, attributes: BTreeSet::new() }), verifier }
    }
}

impl Deref for User {
    type Target = Role;

    fn deref(&self) -> &Role {
        &self.role
    }
}

/// What SCRAM-SHA-256 keeps of a password (RFC 5802). It can check one, and cannot stand in for one.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Verifier {
    pub iterations: NonZeroU32,
    pub salt: Vec<u8>,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum UserChange {
    Create(User),
    Alter {
        name: String,
        id: u64,
        right: Option<Right>,
        verifier: Option<Verifier>,
    },
    Drop {
        name: String,
        id: u64,
    },
    /// It fails with 40001 unless the role is still `old`. Both have one name and one id.
    Redefine {
        old: Arc<Role>,
        new: Arc<Role>,
        verifier: Option<Verifier>,
    },
}

/// In the order of their names. Every open transaction may have a list of its own, so it holds only pointers.
#[derive(Clone, Default)]
pub struct Users(Vec<Arc<User>>, OnceLock<Arc<Roles>>);

impl Users {
    pub fn new(all: Vec<Arc<User>>) -> Self {
        Self(all, OnceLock::new())
    }

    pub fn all(&self) -> &[Arc<User>] {
        &self.0
    }

    pub fn roles(&self) -> &Arc<Roles> {
        self.1.get_or_init(|| Arc::new(Roles::new(self.0.iter().map(|user| user.role.clone()))))
    }

    pub fn get(&self, name: &str) -> Option<&Arc<User>> {
        self.0.binary_search_by_key(&name, |user| &user.name).ok().map(|at| &self.0[at])
    }

    pub fn replace(&mut self, name: &str, user: Option<Arc<User>>) {
        let start = self.0.partition_point(|other| other.name.as_str() < name);
        let end = start + usize::from(self.get(name).is_some());
        self.0.splice(start..end, user);
        self.1.take();
    }
}

impl UserChange {
    pub fn name(&self) -> &str {
        match self {
            Self::Create(User { role, .. }) | Self::Redefine { new: role, .. } => &role.name,
            Self::Alter { name, .. } | Self::Drop { name, .. } => name,
        }
    }

    /// What becomes of the user. From the first password on, there is always an admin who can log in.
    pub fn outcome(&self, users: &Users) -> Result<Option<Arc<User>>> {
        let name = self.name();
        let changed = match (self, users.get(name)) {
            (Self::Create(_), Some(_)) => {
                return Err(Error::new(SqlState::DUPLICATE_OBJECT, format!("user \"{name}\" already exists")));
            }
            (Self::Create(_), None) if users.0.len() >= MAX_USERS => {
                let message = format!("a cluster can have at most {MAX_USERS} users");
                return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
            (Self::Create(user), None) => Some(user.clone()),
            (Self::Alter { id, right, verifier, .. }, Some(old)) if old.id == *id => Some(User {
                role: Arc::new(Role { right: right.unwrap_or(old.right), ..Role::clone(old) }),
                verifier: verifier.as_ref().unwrap_or(&old.verifier).clone(),
            }),
            (Self::Redefine { old, new, verifier }, Some(now)) if now.role == *old => {
                Some(User { role: new.clone(), verifier: verifier.as_ref().unwrap_or(&now.verifier).clone() })
            }
            (Self::Redefine { .. }, _) => {
                return Err(conflict(&format!("role \"{name}\" was changed by another statement")));
            }
            (Self::Drop { id, .. }, Some(old)) if old.id == *id => None,
            _ => return Err(no_such_user(name)),
        };
        let others = users.0.iter().map(Arc::as_ref).filter(|user| user.name != name);
        let matters = users.get(name).map(Arc::as_ref).into_iter().chain(&changed).any(|it| it.logs_in_with_password());
        if matters && !others.chain(&changed).any(|user| user.right == Right::Admin && user.logs_in_with_password()) {
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "the cluster would have no admin")
                .with_hint("First create a user with RIGHTS admin."));
        }
        Ok(changed.map(Arc::new))
    }
}

pub fn no_such_user(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, format!("user \"{name}\" does not exist"))
}

/// Whoever has it can try passwords at leisure, so it stays out of logs.
impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verifier")
    }
}
