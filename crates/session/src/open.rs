//! The ways in which a frontend opens a session.

use std::{net::IpAddr, sync::Arc};

use access::Login;
use model::Result;

use crate::{Engine, Session};

impl Engine {
    /// For a frontend that is given the password itself.
    pub async fn log_in(self: &Arc<Self>, user: &str, password: &str, database: &str, from: IpAddr) -> Result<Session> {
        Ok(self.session_of(self.authenticator().log_in(user, password, from).await?, database))
    }

    /// Takes the client's word for who it is. The session can do nothing on a cluster that needs passwords.
    pub fn session(self: &Arc<Self>, user: &str, database: &str) -> Session {
        self.session_of(Login::on_trust(user), database)
    }

    pub fn session_of(self: &Arc<Self>, login: Login, database: &str) -> Session {
        Session::new(self.clone(), login, database)
    }
}
