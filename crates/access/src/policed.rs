//! The row policies under which a transaction has written, which must not get stricter before its COMMIT.

use std::{collections::BTreeMap, sync::Arc};

use catalog::Snapshot;
use model::{
    Error, Result, SqlState, Table, TableId,
    acl::Privileges,
    policy::Policy,
    role::{Actor, RoleId},
};
use sql::rights::{Need, Secured};

/// Each kind of write to a table is kept once for each role, with both as they were then, and with its `Relied::mark`.
#[derive(Default)]
pub(crate) struct Policed(BTreeMap<Write, (Arc<Table>, Actor, usize)>);

type Write = (RoleId, TableId, Privileges);

impl Policed {
    pub fn add(&mut self, needs: &[Need], actor: &Actor, latest: &Snapshot, mark: usize) {
        let writes = [Privileges::INSERT, Privileges::UPDATE, Privileges::DELETE];
        for need in needs.iter().filter(|need| need.terms.role.is_none() && !actor.is_admin()) {
            if let (&Secured::Table(origin), Some(command)) = (&need.object, need.privileges)
                && writes.contains(&command)
                && !self.0.contains_key(&(actor.role.id, origin, command))
                && let Some(table) = latest.table_by_origin(origin)
            {
                self.0.insert((actor.role.id, origin, command), (table, actor.clone(), mark));
            }
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn has_row_security(&self) -> bool {
        self.0.values().any(|(table, ..)| table.properties.row_security.is_some())
    }

    pub fn go_back(&mut self, mark: usize) {
        self.0.retain(|_, it| it.2 < mark);
    }

    /// Nobody can tell whether another condition lets the same rows pass, so a second try must decide.
    pub fn check(&self, latest: &Snapshot) -> Result<()> {
        for (&(_, origin, command), (table, actor, _)) in &self.0 {
            let Some(new_table) = latest.table_by_origin(origin) else { continue };
            let new_actor = actor.among(latest.roles());
            let (then, now) = (governing(table, actor, command), governing(&new_table, &new_actor, command));
            let keeps = |is_permissive, of: &[&Policy], among: &[&Policy]| {
                of.iter()
                    .filter(|it| it.is_permissive == is_permissive)
                    .all(|it| among.iter().any(|other| is_alike(it, other)))
            };
            let is_as_loose = || table.restricts(actor) && keeps(true, &then, &now) && keeps(false, &now, &then);
            if new_table.restricts(&new_actor) && !is_as_loose() {
                let message =
                    format!("the row policies for a write to table \"{}\" were changed meanwhile", table.name);
                return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
            }
        }
        Ok(())
    }
}

fn governing<'a>(table: &'a Table, actor: &Actor, command: Privileges) -> Vec<&'a Policy> {
    table.policies().map(|it| it.1).filter(|it| it.governs(actor, command)).collect()
}

fn is_alike(one: &Policy, other: &Policy) -> bool {
    (one.is_permissive, &one.using, &one.with_check) == (other.is_permissive, &other.using, &other.with_check)
}
