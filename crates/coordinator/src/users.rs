//! CREATE, ALTER and DROP USER. They commit with their transaction, like any other change.

use catalog::{Change, User, UserChange, no_such_user};
use model::{Result, Right};
use sql::{Password, UserCommand};

use crate::{Outcome, password::new_verifier, query::Run, transaction::Transaction};

pub async fn perform(run: &Run, transaction: &mut Transaction, command: UserCommand) -> Result<Outcome> {
    let (scope, snapshot) = (&run.scope, &run.view.snapshot);
    // Anybody may change their own password.
    let is_own = matches!(&command, UserCommand::Alter { name, right: None, .. }
        if name.as_ref().is_none_or(|name| name == scope.login.name()));
    transaction.require(scope, if is_own { Right::Read } else { Right::Admin })?;

    let id_of = |name: &str| snapshot.user(name).map(|user| user.id).ok_or_else(|| no_such_user(name));
    let (tag, changes) = match command {
        UserCommand::Create { name, password: Password(text), right } => {
            let user = User { id: rand::random(), name, right, verifier: new_verifier(&text)? };
            ("CREATE ROLE", vec![UserChange::Create(user)])
        }
        UserCommand::Alter { name, password, right } => {
            let name = name.unwrap_or_else(|| scope.login.name().into());
            let verifier = password.map(|Password(text)| new_verifier(&text)).transpose()?;
            ("ALTER ROLE", vec![UserChange::Alter { id: id_of(&name)?, name, right, verifier }])
        }
        UserCommand::Drop { names, if_exists } => {
            let names = names.into_iter().filter(|name| !if_exists || snapshot.user(name).is_some());
            let drop = |name: String| Ok(UserChange::Drop { id: id_of(&name)?, name });
            ("DROP ROLE", names.map(drop).collect::<Result<_>>()?)
        }
    };
    changes.into_iter().for_each(|change| transaction.change(Change::User(change)));
    // Fails here as the commit would.
    transaction.peek(&scope.node).await?;
    Ok(Outcome::done(tag))
}
