//! The ways in which a frontend opens a session, and what ends one whose user is gone.

use std::{net::IpAddr, sync::Arc, time::Duration};

use access::Login;
use coordinator::Outcome;
use futures::StreamExt;
use model::{Error, Result, Right, SqlState};
use tokio::time::sleep;

use crate::{DATABASE, Engine, Session};

const LOOK_FOR_USER_EVERY: Duration = Duration::from_secs(2);

/// A session outlives its user by this long, so that a client that is at work hears why its statements fail.
const VOID_SESSION_LASTS: Duration = Duration::from_secs(20);

/// The one database has these names, and that of the user, which clients give by default. None tells two databases apart.
const DATABASE_NAMES: [&str; 3] = [DATABASE, "postgres", "db"];

/// For wherever a client names a database. If any name did, what it meant for `dev` would be done to `prod`.
pub fn check_database(name: &str, user: &str) -> Result<()> {
    if name == user || DATABASE_NAMES.contains(&name) {
        return Ok(());
    }
    Err(Error::new(SqlState::INVALID_CATALOG_NAME, format!("database \"{name}\" does not exist"))
        .with_hint(format!("A cluster has one database, \"{DATABASE}\". Use schemas to keep tables apart.")))
}

impl Engine {
    /// For a frontend that is given the password itself.
    pub async fn log_in(self: &Arc<Self>, user: &str, password: &str, database: &str, from: IpAddr) -> Result<Session> {
        let login = self.authenticator().log_in(user, password, from).await?;
        login.check_may_connect(self.authenticator()).map(|()| self.session_of(login, database))
    }

    /// Takes the client's word for who it is. The session can do nothing on a cluster that needs passwords.
    pub fn session(self: &Arc<Self>, user: &str, database: &str) -> Session {
        self.session_of(Login::on_trust(user), database)
    }

    pub fn session_of(self: &Arc<Self>, login: Login, database: &str) -> Session {
        let role = login.role(self.authenticator()).ok().flatten();
        let mut session = Session::new(self.clone(), login, database);
        for (name, value) in role.iter().flat_map(|role| role.settings()) {
            // It was valid when it was stored, and must not keep the user from logging in to change it.
            session.set(name, value).unwrap_or_else(|error| tracing::warn!(%error, "a role's setting was passed over"));
        }
        session
    }

    /// Completes when a frontend should close the login's connection, which would keep its place, snapshot and cursors.
    pub async fn until_void(&self, login: &Login) {
        while login.require(self.authenticator(), Right::None).is_ok() {
            sleep(LOOK_FOR_USER_EVERY).await;
        }
        sleep(VOID_SESSION_LASTS).await;
    }

    /// A client may take days to read an answer. Its rows end as soon as this node hears that the user was dropped.
    pub(crate) fn while_allowed(self: &Arc<Self>, login: &Login, outcome: Outcome) -> Outcome {
        let Outcome::Rows { columns, batches } = outcome else { return outcome };
        let (engine, login) = (self.clone(), login.clone());
        let batches = batches.map(move |batch| login.require(engine.authenticator(), Right::None).and(batch));
        Outcome::Rows { columns, batches: batches.boxed() }
    }
}
