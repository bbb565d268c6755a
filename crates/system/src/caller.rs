use coordinator::Scope;
use expression::Environment;
use serde::{Deserialize, Serialize};

/// A statement, with what the history and the views need to know of its session.
pub struct Caller {
    pub scope: Scope,
    pub environment: Environment,
    /// Unlike the name, it never passes from a dropped user to a new one. None on a cluster without users.
    pub user_id: Option<u64>,
    /// It is kept out of the history.
    pub is_hidden: bool,
    /// What `pg_settings` and `pg_cursors` list. Few statements ask.
    pub settings: Box<dyn Fn() -> Vec<(String, String)> + Send + Sync>,
    pub cursors: Vec<(String, bool)>,
    /// None if the client's protocol has no warnings.
    pub warn: Option<files::Warn>,
}

impl Caller {
    /// For work that no client has asked for. Only admins see it.
    pub fn of_upkeep(scope: Scope, is_hidden: bool) -> Self {
        let environment = Environment { user: scope.user.to_string(), ..Environment::default() };
        Self {
            scope,
            environment,
            user_id: None,
            is_hidden,
            settings: Box::new(Vec::new),
            cursors: Vec::new(),
            warn: Some(std::sync::Arc::new(|_| ())),
        }
    }

    pub fn viewer(&self, identity: &sql::rights::Identity) -> Viewer {
        Viewer { user_id: self.user_id, is_admin: identity.actor.is_admin() }
    }
}

/// Who asks about statements. It goes with each question to other nodes, which send nothing that it may not see.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Viewer {
    pub user_id: Option<u64>,
    pub is_admin: bool,
}

impl Viewer {
    /// Whether it may read and cancel the statements of the user with this id.
    pub fn may_see(self, user_id: Option<u64>) -> bool {
        self.is_admin || user_id.is_some() && user_id == self.user_id
    }
}
