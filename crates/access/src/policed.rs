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

/// Each kind of write to a table is kept for each role, and again whenever its policies may have got looser. With it stands its
/// `Relied::mark`.
#[derive(Default)]
pub(crate) struct Policed(BTreeMap<Write, Vec<(Setting, usize)>>);

type Write = (RoleId, TableId, Privileges);

/// What decides on a write's policies, as it was at some time.
struct Setting {
    table: Arc<Table>,
    actor: Actor,
}

impl Policed {
    pub fn add(&mut self, needs: &[Need], actor: &Actor, latest: &Snapshot, mark: usize) {
        let writes = [Privileges::INSERT, Privileges::UPDATE, Privileges::DELETE];
        for need in needs.iter().filter(|need| need.terms.role.is_none() && !actor.is_admin()) {
            if let (&Secured::Table(origin), Some(command)) = (&need.object, need.privileges)
                && writes.contains(&command)
                && let Some(table) = latest.table_by_origin(origin)
            {
                let kept = self.0.entry((actor.role.id, origin, command)).or_default();
                let now = Setting { table, actor: actor.clone() };
                if !kept.iter().any(|(earlier, _)| earlier.is_as_loose_as(&now, command)) {
                    kept.push((now, mark));
                }
            }
        }
    }

    pub fn count(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    pub fn has_row_security(&self) -> bool {
        self.0.values().flatten().any(|(it, _)| it.table.properties.row_security.is_some())
    }

    pub fn go_back(&mut self, mark: usize) {
        self.0.values_mut().for_each(|kept| kept.retain(|it| it.1 < mark));
    }

    /// Nobody can tell whether another condition lets the same rows pass, so a second try must decide.
    pub fn check(&self, latest: &Snapshot) -> Result<()> {
        for (&(_, origin, command), kept) in &self.0 {
            let Some(table) = latest.table_by_origin(origin) else { continue };
            for (then, _) in kept {
                let now = Setting { table: table.clone(), actor: then.actor.among(latest.roles()) };
                if !now.is_as_loose_as(then, command) {
                    let name = &then.table.name;
                    let message = format!("the row policies for a write to table \"{name}\" were changed meanwhile");
                    return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
                }
            }
        }
        Ok(())
    }
}

impl Setting {
    /// Whether it surely lets all rows pass that `other` does.
    fn is_as_loose_as(&self, other: &Self, command: Privileges) -> bool {
        let (own, others) = (self.governing(command), other.governing(command));
        let keeps = |is_permissive, of: &[&Policy], among: &[&Policy]| {
            of.iter()
                .filter(|it| it.is_permissive == is_permissive)
                .all(|it| among.iter().any(|other| is_alike(it, other)))
        };
        !self.table.restricts(&self.actor)
            || other.table.restricts(&other.actor) && keeps(true, &others, &own) && keeps(false, &own, &others)
    }

    fn governing(&self, command: Privileges) -> Vec<&Policy> {
        self.table.policies().map(|it| it.1).filter(|it| it.governs(&self.actor, command)).collect()
    }
}

fn is_alike(one: &Policy, other: &Policy) -> bool {
    (one.is_permissive, &one.using, &one.with_check) == (other.is_permissive, &other.using, &other.with_check)
}
