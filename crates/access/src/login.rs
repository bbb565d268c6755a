//! Who a session is, and what they may do. Every frontend comes through here.

use std::{net::IpAddr, sync::Arc, time::Duration};

use catalog::{Catalog, Snapshot, User, Verifier};
use memory::TheNode;
use model::{
    Error, Result, Right, SqlState,
    acl::{Kind, Privileges},
    role::{Actor, Attribute, Role, RoleId, Roles, denied},
};
use sql::rights::Identity;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout_at},
};

use crate::{password, throttle::Throttle};

/// For `CUT_OFF_LASTS` after a login has waited in vain, others wait only this long.
const CUT_OFF_TIMEOUT: Duration = Duration::from_secs(1);
const CUT_OFF_LASTS: Duration = Duration::from_secs(10);

/// As much as is logged of a name that a stranger gives.
const LOGGED_NAME_BYTES: usize = 64;

/// A client's proof of who it is. Rights are not part of it: they are looked up whenever they are needed.
#[derive(Clone, Debug)]
pub struct Login {
    name: Arc<str>,
    /// None if it was taken on trust, which lasts while the cluster needs no passwords.
    user: Option<Arc<User>>,
    /// The users may have changed unheard. Then no password is known to be wrong, and one that was right may be void.
    may_be_stale: bool,
}

/// What a client must prove that it knows. It looks the same whether or not there is such a user.
pub struct Challenge {
    login: Login,
    verifier: Verifier,
}

/// Checks passwords and rights for one node. Strangers, however many, cost the leader one call at a time and this node one thread.
pub struct Authenticator {
    catalog: Catalog,
    /// A cluster with a secret lets nobody in on trust, not even before it has users.
    has_secret: bool,
    /// When the last call that the leader answered began.
    refreshed: Mutex<Option<Instant>>,
    /// When a login last waited in vain, unless the leader has answered since.
    cut_off: parking_lot::Mutex<Option<Instant>>,
    hashing: Arc<Mutex<()>>,
    throttle: Throttle,
    on_attempt: OnAttempt,
}

/// It hears of each login with a password: the name that was given, the client's address, and why it was refused.
type OnAttempt = Box<dyn Fn(&str, IpAddr, Option<&Error>) + Send + Sync>;

impl Authenticator {
    pub fn new(catalog: Catalog, has_secret: bool, on_attempt: OnAttempt) -> Self {
        Self {
            catalog,
            has_secret,
            refreshed: Mutex::default(),
            cut_off: Default::default(),
            hashing: Arc::default(),
            throttle: Throttle::new(),
            on_attempt,
        }
    }

    /// False only on a cluster that has neither a secret nor users.
    pub fn needs_password(&self) -> bool {
        self.needs_password_at(&self.catalog.latest())
    }

    fn needs_password_at(&self, snapshot: &Snapshot) -> bool {
        self.has_secret || snapshot.users().any(|user| user.logs_in_with_password())
    }

    pub fn lets_nobody_in(&self) -> bool {
        self.has_secret && !self.catalog.latest().users().any(|user| user.logs_in_with_password())
    }

    /// For a frontend that is given the password itself.
    pub async fn log_in(&self, user: &str, password: &str, from: IpAddr) -> Result<Login> {
        let Some(Challenge { login, verifier }) = self.challenge(user).await else {
            return Ok(Login::on_trust(user));
        };
        let check = async {
            if password.len() > password::MAX_PASSWORD_BYTES {
                return Err(login.refusal());
            }
            let (lock, password) = (self.hashing.clone().lock_owned().await, password.to_owned());
            let hashed = memory::spawn_blocking(TheNode, move || (password::is_password(&verifier, &password), lock));
            match hashed.await.map_err(Error::internal)? {
                (true, _) if login.user.is_some() => Ok(login),
                _ => Err(login.refusal()),
            }
        };
        self.attempt_login(user, from, check).await
    }

    /// Also gives the signature by which the client knows that we hold its verifier.
    pub async fn check_proof(
        &self,
        challenge: Challenge,
        conversation: &[u8],
        proof: &[u8; 32],
        from: IpAddr,
    ) -> Result<(Login, [u8; 32])> {
        let Challenge { login, verifier } = challenge;
        let check = async {
            match password::check_proof(&verifier, conversation, proof) {
                Some(signature) if login.user.is_some() => Ok((login.clone(), signature)),
                _ => Err(login.refusal()),
            }
        };
        self.attempt_login(login.name(), from, check).await
    }

    /// Every password is checked through here.
    async fn attempt_login<T>(&self, user: &str, from: IpAddr, check: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = self.throttle.attempt(from, user, check).await;
        let user = &user[..user.floor_char_boundary(LOGGED_NAME_BYTES)];
        (self.on_attempt)(user, from, outcome.as_ref().err());
        outcome.inspect_err(|error| {
            tracing::warn!(%from, ?user, state = error.state.as_str(), "a login was refused");
        })
    }

    /// For a frontend that speaks SCRAM. None if no password is needed.
    pub async fn challenge(&self, name: &str) -> Option<Challenge> {
        let may_be_stale = !self.refresh_users().await;
        let snapshot = self.catalog.latest();
        let user = snapshot.user(name).filter(|user| user.logs_in_with_password()).cloned();
        let decoy = password::decoy(self.catalog.cluster(), name);
        let verifier = user.as_ref().map_or(decoy, |user| user.verifier.clone());
        let login = Login { name: name.into(), user, may_be_stale };
        self.needs_password_at(&snapshot).then_some(Challenge { login, verifier })
    }

    /// Says whether this node now knows of every change that was acknowledged before the call.
    pub async fn refresh_users(&self) -> bool {
        let (arrived, Self { refreshed, cut_off, .. }) = (Instant::now(), self);
        let refresh = async {
            let mut refreshed = refreshed.lock().await;
            if refreshed.is_none_or(|began| began <= arrived) {
                let began = Instant::now();
                self.catalog.pin().await.ok()?;
                *refreshed = Some(began);
            }
            Some(())
        };
        let is_cut_off = cut_off.lock().is_some_and(|since| since.elapsed() < CUT_OFF_LASTS);
        let wait = if is_cut_off { CUT_OFF_TIMEOUT } else { timeouts::LOGIN_REFRESH };
        let is_fresh = timeout_at(arrived + wait, refresh).await.ok().flatten().is_some();
        *cut_off.lock() = (!is_fresh).then(Instant::now);
        is_fresh
    }
}

impl Challenge {
    pub fn salt_and_iterations(&self) -> (&[u8], u32) {
        (&self.verifier.salt, self.verifier.iterations.get())
    }
}

impl Login {
    /// Takes the client's word for who it is. It has no rights on a cluster that needs passwords.
    pub fn on_trust(name: &str) -> Self {
        Self { name: name.into(), user: None, may_be_stale: false }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// It tells a user from an earlier one of the same name. A login on trust has none.
    pub fn user_id(&self) -> Option<u64> {
        self.user.as_ref().map(|user| user.id)
    }

    /// Goes by the latest catalog on this node. That is never older than a statement's snapshot, so a statement that
    /// starts a transaction heeds every change that was acknowledged before it.
    pub fn require(&self, authenticator: &Authenticator, needed: Right) -> Result<()> {
        self.role(authenticator)?.map_or(Right::Admin, |role| role.right).check_covers(needed, &self.name)
    }

    /// By the latest catalog too. A client that is taken on trust has none, unless it names a role that may log in.
    pub fn role(&self, authenticator: &Authenticator) -> Result<Option<Arc<Role>>> {
        let (snapshot, name) = (authenticator.catalog.latest(), &self.name);
        let void = |message: String| Error::new(SqlState::INVALID_AUTHORIZATION, message);
        match (&self.user, snapshot.user(name)) {
            (None, named) if !authenticator.needs_password_at(&snapshot) => {
                Ok(named.filter(|it| !it.has(Attribute::NoLogin)).map(|it| it.role.clone()))
            }
            (None, _) => Err(void("this cluster now needs a password".into()).with_hint("Connect again.")),
            (Some(then), Some(now))
                if self.may_be_stale && (then.verifier != now.verifier || !now.logs_in_with_password()) =>
            {
                Err(void(format!("the password of \"{name}\" has changed")).with_hint("Connect again."))
            }
            (Some(then), Some(now)) if then.id == now.id => Ok(Some(now.role.clone())),
            (Some(_), _) => Err(void(format!("user \"{name}\" was dropped"))),
        }
    }

    /// Who it is among `roles` after SET SESSION AUTHORIZATION and SET ROLE, each with a name and an id. Both must still be allowed.
    pub fn identity(
        &self,
        authenticator: &Authenticator,
        roles: &Arc<Roles>,
        ([session_user, role], ids): ([Option<&str>; 2], [Option<RoleId>; 2]),
    ) -> Result<Identity> {
        let mut actor = match self.role(authenticator)? {
            Some(own) => Actor::new(own, roles.clone()),
            None => Actor::trusted(&self.name, roles.clone()),
        };
        for (name, id) in [session_user, role].into_iter().zip(ids).filter_map(|(name, id)| name.zip(id)) {
            if roles.get(id).is_none() {
                return Err(Error::new(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" was dropped"))
                    .with_hint("Say RESET ROLE or RESET SESSION AUTHORIZATION."));
            }
        }
        if let Some(name) = session_user.filter(|name| *name != actor.role.name) {
            let other = roles.named(name)?.clone();
            actor = actor.require(Right::Admin).map(|()| Actor::new(other, roles.clone()))?;
        }
        let session = actor.role.clone();
        if let Some(name) = role.filter(|name| *name != actor.role.name) {
            actor = match roles.named(name)? {
                other if actor.is_member_of(other.id) => Actor::new(other.clone(), roles.clone()),
                _ => return Err(denied(format!("permission denied to set role \"{name}\""))),
            };
        }
        Ok(Identity { actor, session, is_restoring: false })
    }

    /// For a new connection, once its password has been accepted.
    pub fn check_may_connect(&self, authenticator: &Authenticator) -> Result<()> {
        let latest = authenticator.catalog.latest();
        let actor = self.identity(authenticator, latest.roles(), Default::default())?.actor;
        let granted = || model::interrupt::caught(|| actor.privileges(Kind::Database, &latest.acl(None)));
        if actor.on_everything().contains(Privileges::CONNECT) || granted()?.contains(Privileges::CONNECT) {
            return Ok(());
        }
        Err(denied(format!("permission denied for database {}", sql::rights::DATABASE))
            .with_detail("The user does not have the CONNECT privilege."))
    }

    /// For a token that comes on a new connection, and so stands for the password. It is good while that would be.
    pub fn check_may_return(&self, authenticator: &Authenticator) -> Result<()> {
        let latest = authenticator.catalog.latest();
        if let Some((then, now)) = self.user.as_ref().zip(latest.user(&self.name))
            && (then.verifier != now.verifier || !now.logs_in_with_password())
        {
            let message = format!("user \"{}\" has another password now, or may no longer log in", self.name);
            return Err(Error::new(SqlState::INVALID_PASSWORD, message));
        }
        self.check_may_connect(authenticator)
    }

    fn refusal(&self) -> Error {
        if self.may_be_stale {
            return Error::new(SqlState::NODE_UNAVAILABLE, "the catalog cannot be reached to check the password")
                .with_detail("It is not one that this node last knew.")
                .with_hint("Try again, or connect to another node.");
        }
        Error::new(SqlState::INVALID_PASSWORD, format!("password authentication failed for user \"{}\"", self.name))
    }
}
