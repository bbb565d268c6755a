//! The privileges that a transaction's writes took, which must last until its commit.

use std::{collections::BTreeMap, sync::Arc};

use catalog::Snapshot;
use model::{
    Error, Result, Right, SqlState,
    acl::Privileges,
    role::{Actor, RoleId, Roles, denied},
};
use sql::{
    Bound, Statement,
    rights::{Extent, Identity, Need, Secured, Terms},
};

use crate::{
    check::{check_one, newer},
    policed::Policed,
};

/// Each need is kept once for each session user and role, with the roles as they were when it was first met.
#[derive(Default)]
pub struct Relied {
    needs: BTreeMap<Key, (Need, Arc<Roles>, Mark)>,
    /// Those who have changed grants or owners. That may have rested on any of their memberships.
    grantors: BTreeMap<[RoleId; 2], (Arc<Roles>, Mark)>,
    policed: Policed,
}

/// How many entries there were.
type Mark = usize;

type Key = ([RoleId; 2], Secured, Option<Privileges>, Extent);

impl Relied {
    /// For a statement that writes, and whose needs are met.
    pub fn add(&mut self, bound: &Bound, Identity { actor, session, .. }: &Identity, latest: &Snapshot) {
        let (mark, roles) = (self.mark(), latest.roles());
        self.policed.add(&bound.needs, actor, latest, mark);
        // Such a user needs no privilege, and the commit checks that they still have those rights.
        if actor.role.right >= Right::Write && actor.role.id == session.id {
            return;
        }
        if matches!(bound.statement, Statement::Acl { .. }) {
            self.grantors.entry([session.id, actor.role.id]).or_insert_with(|| (roles.clone(), mark));
        }
        // What it has read, it was allowed to know.
        let is_to_change = |need: &&Need| need.privileges != Some(Privileges::SELECT) && need.terms.role.is_none();
        for need in bound.needs.iter().filter(is_to_change) {
            let key = ([session.id, actor.role.id], need.object.clone(), need.privileges, need.extent);
            self.needs.entry(key).or_insert_with(|| (need.clone(), roles.clone(), mark));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.needs.is_empty() && self.grantors.is_empty() && !self.policed.has_row_security()
    }

    /// For a savepoint.
    pub fn mark(&self) -> usize {
        self.needs.len() + self.grantors.len() + self.policed.count()
    }

    pub fn go_back(&mut self, mark: usize) {
        self.needs.retain(|_, it| it.2 < mark);
        self.grantors.retain(|_, it| it.1 < mark);
        self.policed.go_back(mark);
    }

    /// For a commit that is asked for apart. A statement that is all of its transaction can count as earlier than the change.
    pub fn check_policies(&self, latest: &Snapshot) -> Result<()> {
        self.policed.check(latest)
    }

    /// Fails if others have taken one away. The transaction's own changes of rights do not count, since they came in its order.
    pub fn check(&self, pinned: &Snapshot, latest: &Snapshot) -> Result<()> {
        for (ids, (then, _)) in &self.grantors {
            let now = latest.roles();
            let keeps_all = |&id: &RoleId| {
                let keeps = |of: fn(&Roles, RoleId) -> Vec<RoleId>| {
                    let left = of(now, id);
                    of(then, id).iter().all(|role| left.contains(role))
                };
                let right = |roles: &Roles| roles.get(id).map(|it| it.right);
                keeps(Roles::containing) && keeps(Roles::inherited_by) && right(now) >= right(then)
            };
            if !ids.iter().all(keeps_all) {
                let message = "the rights of the role that changed privileges or owners were reduced meanwhile";
                return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
            }
        }
        for (([session, role], ..), (need, roles_then, _)) in &self.needs {
            model::interrupt::poll();
            let meets = |roles: &Arc<Roles>, terms: &Terms| {
                let anybody = Actor::trusted("", roles.clone());
                let (user, actor) = (anybody.other(*session), anybody.other(*role));
                // A client that is taken on trust has a built-in role, and may become any other.
                if session != role && *session != model::role::CLUSTER && !user.is_member_of(*role) {
                    return Err(denied(format!("permission denied to set role \"{}\"", actor.role.name)));
                }
                check_one(need, terms, &actor)
            };
            let then = need.newer_terms.as_ref().unwrap_or(&need.terms);
            let now = newer(&need.object, pinned, latest).map(|it| Terms { role: None, acl: it.acl });
            if meets(roles_then, then).is_ok() {
                let refusal = "It was revoked before the commit, so the transaction is undone.";
                meets(latest.roles(), now.as_ref().unwrap_or(then)).map_err(|error| error.with_detail(refusal))?;
            }
        }
        Ok(())
    }
}
