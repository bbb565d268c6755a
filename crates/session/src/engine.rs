use std::{sync::Arc, time::Duration};

use access::Authenticator;
use catalog::{Catalog, Replication};
use coordinator::Coordinator;
use model::Error;
use scheduler::{ClientMemory, ClientQuotas, RequestLimiter};
use system::{System, Tally, Vitals};
use transport::Transport;

use crate::turns::Turns;

/// An unread answer may keep three spill files, so together they take a quarter of the process's descriptors at most.
const ANSWERS_DESCRIPTORS_DIVISOR: usize = 12;

/// What all sessions of a node share, and all that its frontends know of it.
pub struct Engine {
    pub(crate) coordinator: Arc<Coordinator>,
    pub(crate) system: Arc<System>,
    client_quotas: ClientQuotas,
    pub(crate) turns: Turns,
    pub(crate) lines: crate::lines::Lines,
    authenticator: Authenticator,
    limiter: Arc<RequestLimiter>,
}

impl Engine {
    pub fn start(transport: Transport, coordinator: Coordinator) -> Arc<Self> {
        let Coordinator { catalog, governor, .. } = &coordinator;
        let limiter = Arc::new(RequestLimiter::new(governor));
        let answers = transport::share_of_descriptors(ANSWERS_DESCRIPTORS_DIVISOR);
        let has_secret = transport.has_secret();
        let system = System::start(transport, catalog.clone(), governor.clone(), limiter.clone());
        let history = system.history.clone();
        let note_login = move |user: &str, from, error: Option<&model::Error>| history.note_login(user, from, error);
        Arc::new(Self {
            authenticator: Authenticator::new(catalog.clone(), has_secret, Box::new(note_login)),
            system: system.into(),
            client_quotas: ClientQuotas::new(governor, limiter.clone(), answers),
            turns: Turns::new(coordinator.workers),
            lines: Default::default(),
            limiter,
            coordinator: Arc::new(coordinator),
        })
    }

    /// From now on the node takes part in choosing derived tables and in keeping them up.
    pub fn start_deriving(&self, threads: &crate::SessionThreads) {
        derived::start(self.coordinator.clone(), &self.system, &threads.0);
    }

    /// From now on the node applies the changes of subscriptions whenever it leads the catalog.
    pub fn start_following(&self, threads: &crate::SessionThreads) {
        subscriptions::start(self.coordinator.clone(), self.system.clone(), &threads.0);
    }

    pub fn authenticator(&self) -> &Authenticator {
        &self.authenticator
    }

    /// All frontends share it.
    pub fn limiter(&self) -> &RequestLimiter {
        &self.limiter
    }

    /// A new part of the quota on what `user`'s sessions keep.
    pub fn client_memory(&self, user: &str) -> ClientMemory {
        self.client_quotas.for_session(user)
    }

    pub fn catalog(&self) -> &Catalog {
        &self.coordinator.catalog
    }

    pub fn keep_history_in(&self, dir: &std::path::Path) {
        self.system.keep_history_in(dir);
    }

    pub fn tally(&self) -> &Tally {
        &self.system.history.tally
    }

    pub fn vitals(&self) -> Vitals {
        Vitals::of(&self.coordinator.governor)
    }

    /// None unless this node leads the catalog.
    pub async fn replication(&self) -> Option<Arc<Replication>> {
        self.system.replication().await
    }

    /// The statements that this node coordinates just now.
    pub fn statements(&self) -> usize {
        self.system.history.running()
    }

    /// For how long the oldest of this node's transactions has had its snapshot.
    pub fn oldest_transaction(&self) -> Duration {
        self.system.transactions.oldest_age()
    }

    /// Whether any statement, of any node, has work here.
    pub fn is_busy(&self) -> bool {
        self.statements() > 0 || self.coordinator.executor.attempts() > 0
    }

    /// For a node that is stopping: other nodes' statements leave it, unless they are short or nearly done.
    pub async fn hand_work_back(&self) -> std::convert::Infallible {
        self.catalog().hand_work_back(|| self.coordinator.executor.queries()).await
    }

    /// The error as a user is to read it. A frontend does this once, when it passes the error on.
    pub fn with_node_names(&self, error: &Error) -> Error {
        system::with_node_names(error, &self.catalog().latest())
    }
}
