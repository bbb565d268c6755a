use std::{fmt, num::NonZeroU32, sync::Arc};

use model::{Error, Result, Right, SqlState};
use serde::{Deserialize, Serialize};

/// Every node keeps them all in memory, at about 300 bytes each.
const MAX_USERS: usize = 5000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct User {
    /// Random, so that a dropped user's sessions do not come back to life with a new user of that name.
    pub id: u64,
    pub name: String,
    pub right: Right,
    pub verifier: Verifier,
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
    Alter { name: String, id: u64, right: Option<Right>, verifier: Option<Verifier> },
    Drop { name: String, id: u64 },
}

/// In the order of their names. Every open transaction may have a list of its own, so it holds only pointers.
#[derive(Clone, Default, PartialEq)]
pub struct Users(pub Vec<Arc<User>>);

impl Users {
    pub fn get(&self, name: &str) -> Option<&Arc<User>> {
        self.0.binary_search_by_key(&name, |user| &user.name).ok().map(|at| &self.0[at])
    }

    pub fn replace(&mut self, name: &str, user: Option<Arc<User>>) {
        let start = self.0.partition_point(|other| other.name.as_str() < name);
        let end = start + usize::from(self.get(name).is_some());
        self.0.splice(start..end, user);
    }
}

impl UserChange {
    pub fn name(&self) -> &str {
        match self {
            Self::Create(User { name, .. }) | Self::Alter { name, .. } | Self::Drop { name, .. } => name,
        }
    }

    /// What becomes of the user. Unless there are no users yet, an admin always remains.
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
                right: right.unwrap_or(old.right),
                verifier: verifier.as_ref().unwrap_or(&old.verifier).clone(),
                ..User::clone(old)
            }),
            (Self::Drop { id, .. }, Some(old)) if old.id == *id => None,
            _ => return Err(no_such_user(name)),
        };
        let others = users.0.iter().map(Arc::as_ref).filter(|user| user.name != name);
        if !others.chain(&changed).any(|user| user.right == Right::Admin) {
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
