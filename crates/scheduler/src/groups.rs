//! Resource groups: which one a user is in, and what their statements change.

use catalog::{GroupChange, Snapshot, no_such_user};
use model::{Result, Tenant};
use sql::GroupCommand;

pub fn tenant_of(user: &str, snapshot: &Snapshot) -> Tenant {
    let grouped = snapshot.user(user).and_then(|user| snapshot.resource_groups().tenant_of(user.id));
    grouped.unwrap_or_else(|| Tenant::ungrouped(user))
}

/// The command's tag, and what it changes.
pub fn change_of_groups(command: GroupCommand, snapshot: &Snapshot) -> Result<(&'static str, Option<GroupChange>)> {
    Ok(match command {
        GroupCommand::Create(name, settings) => ("CREATE RESOURCE GROUP", Some(GroupChange::Create(name, settings))),
        GroupCommand::Alter(name, settings) => ("ALTER RESOURCE GROUP", Some(GroupChange::Alter(name, settings))),
        GroupCommand::Drop { name, if_exists } => {
            let is_due = !if_exists || snapshot.resource_groups().groups.contains_key(&name);
            ("DROP RESOURCE GROUP", is_due.then_some(GroupChange::Drop(name)))
        }
        GroupCommand::Assign { user, group } => {
            let user = snapshot.user(&user).ok_or_else(|| no_such_user(&user))?.id;
            ("ALTER ROLE", Some(GroupChange::Assign { user, group }))
        }
    })
}
