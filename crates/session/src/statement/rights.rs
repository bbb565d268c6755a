//! Who runs a statement and whether they may, and the statements that change that.

use std::sync::Arc;

use access::{grants, locations, users};
use catalog::Snapshot;
use coordinator::{Outcome, View};
use model::{
    Error, Result, Right,
    acl::Privileges,
    files::{Access, DeclaredLocation},
};
use sql::{
    Bound, Parsed, Statement,
    rights::{AclCommand, Extent, Identity, Need, Secured, UserCommand},
};
use system::Authority;

use super::Request;
use crate::{
    settings::{SESSION_AUTHORIZATION, Settings},
    transaction::UserTransaction,
};

impl Request {
    /// To be asked only once the statement has its snapshot: before that, the node may not have heard of a demotion.
    pub(super) fn authority(&self, transaction: &UserTransaction, view: &View) -> Result<Authority> {
        let (pinned, latest) = (transaction.work.pinned().cloned(), self.engine.catalog().latest());
        Ok(Authority { identity: self.identity_in(&latest, view)?, pinned, latest })
    }

    /// For the statement that has taken the snapshot, which has every change that was confirmed before it began. Under the
    /// policies of a later catalog as well, it would get rows that no moment had.
    pub(super) fn authority_at(&self, latest: Arc<Snapshot>, view: &View) -> Result<Authority> {
        Ok(Authority { identity: self.identity_in(&latest, view)?, pinned: Some(latest.clone()), latest })
    }

    /// Whether it has any rights that could be taken away. A client of a cluster without users has none, unless it plays a role.
    pub fn has_role(&self) -> bool {
        self.role_ids != [None; 2] || !matches!(self.login.role(self.engine.authenticator()), Ok(None))
    }

    pub(super) fn identity(&self, view: &View) -> Result<Identity> {
        self.identity_in(&self.engine.catalog().latest(), view)
    }

    fn identity_in(&self, latest: &Arc<Snapshot>, view: &View) -> Result<Identity> {
        let environment = &self.caller.environment;
        let assumed = ([environment.session_user.as_deref(), environment.role.as_deref()], self.role_ids);
        let identity = self.login.identity(self.engine.authenticator(), &view.roles_in(latest)?, assumed)?;
        Ok(Identity { is_restoring: view.snapshot.is_staged(), ..identity })
    }

    /// The one check between binding a statement and doing anything with it.
    pub(super) fn authorize(
        &self,
        transaction: &mut UserTransaction,
        (identity @ Identity { actor, .. }, view): (&Identity, &View),
        parsed: &Parsed,
        bound @ Bound { statement, needs, .. }: &Bound,
    ) -> Result<()> {
        let relied_on = match statement {
            Statement::User(_) | Statement::Acl { .. } | Statement::Export { .. } => Right::Admin,
            _ if parsed.writes() => parsed.right().max(Right::Write),
            _ => Right::None,
        };
        // A user who is demoted before the commit must not commit what took more.
        let held = self.login.role(self.engine.authenticator())?.map_or(Right::Admin, |role| role.right);
        transaction.require(&self.engine, &self.login, relied_on.min(held))?;
        access::check(needs, actor, view.snapshot.roles())?;
        if parsed.writes() {
            model::interrupt::caught(|| transaction.relied.add(bound, identity, &self.engine.catalog().latest()))?;
        }
        let is_blind = |need: &Need| {
            let to_read = || [Need { privileges: Some(Privileges::SELECT), extent: Extent::Whole, ..need.clone() }];
            need.privileges != Some(Privileges::SELECT) && need.is_policed
                || need.privileges == Some(Privileges::UPDATE)
                    && access::check(&to_read(), actor, view.snapshot.roles()).is_err()
        };
        transaction.has_written_blindly |= needs.iter().any(is_blind);
        Ok(())
    }

    pub(super) fn locate(&self, view: &View, paths: &[String], access: Access) -> Result<Arc<DeclaredLocation>> {
        let snapshots = [&*view.snapshot, &self.engine.catalog().latest()];
        locations::allowed(&self.identity(view)?.actor, snapshots, paths, access)
    }

    pub(super) fn change_users(
        &self,
        view: &View,
        transaction: &mut UserTransaction,
        command: UserCommand,
    ) -> Result<Outcome> {
        match &command {
            UserCommand::Set { setting: Some(name), .. } if name == SESSION_AUTHORIZATION => {
                return Err(Error::unsupported(format!("{name} as the setting of a role")));
            }
            UserCommand::Set { setting: Some(name), value: Some(value), .. } => Settings::default().set(name, value)?,
            _ => {}
        }
        // No built-in role can be changed, so here a name means the user who has it.
        let identity = Identity { is_restoring: false, ..self.identity(view)? };
        let (tag, changes) = self.caller.scope.watched(|| users::changes(command, &identity, &view.snapshot))?;
        changes.into_iter().for_each(|change| transaction.work.change(change));
        Ok(Outcome::done(tag))
    }

    pub(super) fn change_grants(
        &self,
        view: &View,
        transaction: &mut UserTransaction,
        command: &AclCommand,
        objects: &[Secured],
    ) -> Result<()> {
        let authority = self.authority(transaction, view)?;
        let changes =
            || grants::changes(command, objects, &authority.identity, &view.snapshot, &|it| authority.newer(it));
        for change in self.caller.scope.watched(changes)? {
            match change {
                (Some(expected), change) => transaction.work.annotate(expected, change),
                (None, change) => transaction.work.change(change),
            }
        }
        Ok(())
    }
}
