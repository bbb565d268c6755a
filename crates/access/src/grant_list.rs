//! The grants on one object. Each must go back to the owner through a chain of grant options.

use model::{
    Error, Result, SqlState,
    acl::{AclItem, Privileges},
    role::{Actor, EVERYBODY, RoleId},
};

/// Each statement on an object reads all of its grants. It also bounds the depth of a cascade.
const MAX_GRANTS: usize = 500;

#[derive(Clone)]
pub struct GrantList<'a> {
    pub items: Vec<AclItem>,
    pub owner: RoleId,
    /// Who is changing it.
    pub actor: &'a Actor,
}

impl GrantList<'_> {
    /// The one of the actor's roles that may grant most of `wanted`, and what of that it may.
    pub fn best_grantor(&self, wanted: Privileges) -> (RoleId, Privileges) {
        if self.actor.role.right >= model::Right::Write {
            return (self.owner, wanted);
        }
        let candidates = self.actor.inherited.iter().map(|&id| (id, self.grantable(|grantee| grantee == id) & wanted));
        candidates.min_by_key(|(_, grantable)| grantable.0.count_zeros()).expect("a role inherits from itself")
    }

    fn grantable(&self, counts: impl Fn(RoleId) -> bool) -> Privileges {
        let held = self.items.iter().filter(|item| counts(item.grantee)).map(|item| item.privileges);
        held.fold(Privileges::EVERY.only_if(counts(self.owner)), |all, one| all | one).grantable()
    }

    /// With what the role inherits.
    fn grantable_by(&self, role: RoleId) -> Privileges {
        let holder = self.actor.other(role);
        self.grantable(|grantee| holder.has_privileges_of(grantee))
    }

    pub fn grant(&mut self, item: AclItem) -> Result<()> {
        let invalid = |message| Err(Error::new(SqlState::INVALID_GRANT_OPERATION, message));
        let options = item.privileges.grantable();
        if !options.is_empty() && item.grantee == EVERYBODY {
            return invalid("grant options can only be granted to roles");
        }
        if !options.is_empty() && item.grantor != self.owner {
            // Two who hold the option from each other could not lose it.
            let mut without = self.clone();
            let has_option = |it: &&AclItem| it.grantee == item.grantee && !it.privileges.grantable().is_empty();
            while let Some(&held) = without.items.iter().find(has_option) {
                without.revoke(held, true)?;
            }
            if !without.grantable_by(item.grantor).contains(options) {
                return invalid("grant options cannot be granted back to your own grantor");
            }
        }
        self.add(item)
    }

    /// Without asking whether the grantor may.
    pub fn add(&mut self, item: AclItem) -> Result<()> {
        item.add_to(&mut self.items);
        if self.items.len() > MAX_GRANTS {
            return Err(Error::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                format!("an object can have at most {MAX_GRANTS} grants"),
            )
            .with_hint("Grant the privileges to one role, and that role to the others."));
        }
        Ok(())
    }

    pub fn revoke(&mut self, item: AclItem, cascade: bool) -> Result<()> {
        model::interrupt::poll();
        let is_same = |it: &&mut AclItem| (it.grantee, it.grantor) == (item.grantee, item.grantor);
        let Some(held) = self.items.iter_mut().find(is_same) else { return Ok(()) };
        let taken = (held.privileges & item.privileges).grantable();
        held.privileges = held.privileges - item.privileges;
        self.items.retain(|it| !it.privileges.is_empty());
        let lost = (taken - self.grantable_by(item.grantee)).with_options();
        let depends = |it: &&AclItem| it.grantor == item.grantee && !(it.privileges & lost).is_empty();
        while let Some(&dependent) = self.items.iter().find(depends) {
            if !cascade {
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, "dependent privileges exist")
                    .with_hint("Use CASCADE to revoke them too."));
            }
            self.revoke(AclItem { privileges: lost, ..dependent }, true)?;
        }
        Ok(())
    }
}
