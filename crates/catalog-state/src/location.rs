use std::sync::Arc;

use model::{
    Error, Result, SqlState,
    files::{DeclaredLocation, Grant, StoreSettings},
};
use serde::{Deserialize, Serialize};

/// Every node keeps them all in memory, which these keep below three megabytes.
const MAX_LOCATIONS: usize = 100;
const MAX_GRANTS: usize = 1000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LocationChange {
    Create(DeclaredLocation),
    /// It fails if the location of that name has another URL by then.
    Alter {
        name: String,
        url: String,
        alteration: LocationAlteration,
    },
    Drop(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LocationAlteration {
    Settings(StoreSettings),
    Grant(Vec<Grant>),
    Revoke(Vec<Grant>),
}

impl LocationChange {
    pub fn name(&self) -> &str {
        match self {
            Self::Create(DeclaredLocation { name, .. }) | Self::Alter { name, .. } | Self::Drop(name) => name,
        }
    }

    /// What becomes of the location. `users` has the ids of all who exist.
    pub fn outcome(&self, all: &[Arc<DeclaredLocation>], users: &[u64]) -> Result<Option<Arc<DeclaredLocation>>> {
        let too_many = |message: String| Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        let (mut changed, alteration) = match (self, all.iter().find(|other| other.name == self.name())) {
            (Self::Create(new), Some(_)) => {
                return Err(Error::new(
                    SqlState::DUPLICATE_OBJECT,
                    format!("location \"{}\" already exists", new.name),
                ));
            }
            (Self::Create(_), None) if all.len() >= MAX_LOCATIONS => {
                return too_many(format!("a cluster can have at most {MAX_LOCATIONS} locations"));
            }
            (Self::Create(new), None) => return Ok(Some(Arc::new(new.clone()))),
            (Self::Drop(_), Some(_)) => return Ok(None),
            (Self::Alter { url, alteration, .. }, Some(old)) if old.url == *url => {
                (DeclaredLocation::clone(old), alteration)
            }
            _ => return Err(no_such_location(self.name())),
        };
        match alteration {
            LocationAlteration::Settings(settings) => changed.settings = settings.clone(),
            LocationAlteration::Revoke(grants) => changed.grants.retain(|old| !grants.contains(old)),
            LocationAlteration::Grant(grants) => {
                changed.grants.retain(|old| !grants.contains(old) && old.user.is_none_or(|id| users.contains(&id)));
                changed.grants.extend(grants);
            }
        }
        if changed.grants.len() > MAX_GRANTS {
            return too_many(format!("a location can have at most {MAX_GRANTS} grants"));
        }
        Ok(Some(Arc::new(changed)))
    }
}

pub fn no_such_location(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, format!("location \"{name}\" does not exist"))
}
