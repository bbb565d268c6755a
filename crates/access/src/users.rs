//! CREATE, ALTER and DROP USER. They commit with their transaction, like any other change.

use catalog::{Snapshot, User, UserChange, no_such_user};
use model::{Result, Right};
use sql::{Password, UserCommand};

use crate::{Login, password::new_verifier};

/// Anybody may change their own password. All else is for administrators.
pub fn right_needed(command: &UserCommand, login: &Login) -> Right {
    let is_own = matches!(command, UserCommand::Alter { name, right: None, .. }
        if name.as_ref().is_none_or(|name| name == login.name()));
    if is_own { Right::Read } else { Right::Admin }
}

/// PostgreSQL's name for the command, and what it changes.
pub fn changes(command: UserCommand, login: &Login, snapshot: &Snapshot) -> Result<(&'static str, Vec<UserChange>)> {
    let id_of = |name: &str| snapshot.user(name).map(|user| user.id).ok_or_else(|| no_such_user(name));
    Ok(match command {
        UserCommand::Create { name, password: Password(text), right } => {
            let user = User { id: rand::random(), name, right, verifier: new_verifier(&text)? };
            ("CREATE ROLE", vec![UserChange::Create(user)])
        }
        UserCommand::Alter { name, password, right } => {
            let name = name.unwrap_or_else(|| login.name().into());
            let verifier = password.map(|Password(text)| new_verifier(&text)).transpose()?;
            ("ALTER ROLE", vec![UserChange::Alter { id: id_of(&name)?, name, right, verifier }])
        }
        UserCommand::Drop { names, if_exists } => {
            let names = names.into_iter().filter(|name| !if_exists || snapshot.user(name).is_some());
            let drop = |name: String| Ok(UserChange::Drop { id: id_of(&name)?, name });
            ("DROP ROLE", names.map(drop).collect::<Result<_>>()?)
        }
    })
}
