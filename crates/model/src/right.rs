use std::{cmp::Ordering, fmt};

use serde::{Deserialize, Serialize};

use crate::{Result, role::denied};

/// What a role may do in the whole cluster, whatever it has been granted. Each of `ALL` includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Right {
    /// Query every table and view.
    Read,
    /// Do with every object what its owner may.
    Write,
    /// Manage users and nodes, and cancel others' statements.
    Admin,
    /// Only what it owns or has been granted.
    None,
}

impl Right {
    pub const ALL: [Self; 4] = [Self::None, Self::Read, Self::Write, Self::Admin];

    pub fn name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }

    /// `name` is the role that has this right.
    pub fn check_covers(self, needed: Self, name: &str) -> Result<()> {
        if self >= needed {
            return Ok(());
        }
        Err(denied(format!("permission denied: this needs {needed} rights, and \"{name}\" has {self} rights"))
            .with_hint(format!("An admin can run ALTER USER {name} RIGHTS {needed}.")))
    }
}

/// Stored variants cannot move, so their order is not that of the declaration.
impl Ord for Right {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |right| Self::ALL.iter().position(|it| it == right);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Right {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
