//! Who runs a statement and whether they may, and the statements that change that.

use std::sync::Arc;

use access::{grants, locations, users};
use catalog::Change;
use coordinator::{Outcome, View};
use model::{
    Error, Result, Right,
    acl::{Kind, Privileges},
    files::{Access, DeclaredLocation},
};
use sql::{
    Bound, Parsed, Statement,
    rights::{AclCommand, Identity, Need, Secured, UserCommand},
};

use super::Request;
use crate::{
    settings::{SESSION_AUTHORIZATION, Settings},
    transaction::UserTransaction,
};

impl Request {
    /// Roles go by the latest catalog, with the transaction's own changes. To be asked only once the statement has its
    /// snapshot: before that, the node may not have heard of a demotion.
    pub(super) fn identity(&self, view: &View) -> Result<Identity> {
        let own = Vec::from_iter(view.uncommitted.iter().filter(|it| matches!(it, Change::User(_))).cloned());
        let (latest, environment) = (self.engine.catalog().latest().with_uncommitted(&own)?, &self.caller.environment);
        let names = [environment.session_user.as_deref(), environment.role.as_deref()];
        self.login.identity(self.engine.authenticator(), latest.roles(), names)
    }

    /// The one check between binding a statement and doing anything with it.
    pub(super) fn authorize(
        &self,
        transaction: &mut UserTransaction,
        Identity { actor, .. }: &Identity,
        parsed: &Parsed,
        Bound { statement, needs, .. }: &Bound,
    ) -> Result<()> {
        let relied_on = match statement {
            Statement::User(_) | Statement::Acl { .. } => Right::Admin,
            _ if parsed.writes() => parsed.right().max(Right::Write),
            _ => Right::None,
        };
        // A user who is demoted before the commit must not commit what took more.
        let held = self.login.role(self.engine.authenticator())?.map_or(Right::Admin, |role| role.right);
        transaction.require(&self.engine, &self.login, relied_on.min(held))?;
        access::check(needs, actor)?;
        let is_blind = |need: &Need| {
            need.privileges == Some(Privileges::UPDATE)
                && !actor.privileges(Kind::Table, &need.acl).contains(Privileges::SELECT)
        };
        transaction.has_written_blindly |= needs.iter().any(is_blind);
        let latest = self.engine.catalog().latest();
        match transaction.work.pinned().filter(|pinned| pinned.version() < latest.version()) {
            Some(pinned) => self.caller.scope.watched(|| access::check_again(needs, actor, pinned, &latest)),
            None => Ok(()),
        }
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
        let identity = self.identity(view)?;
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
        let identity = self.identity(view)?;
        for change in self.caller.scope.watched(|| grants::changes(command, objects, &identity, &view.snapshot))? {
            match change {
                (Some(expected), change) => transaction.work.annotate(expected, change),
                (None, change) => transaction.work.change(change),
            }
        }
        Ok(())
    }
}
