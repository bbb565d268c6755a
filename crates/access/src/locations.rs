//! The places where nodes may read and write files, and who may have them do so.

use std::sync::Arc;

use catalog::{Change, LocationAlteration, LocationChange, Snapshot, no_such_user};
use model::{
    Error, Result, SqlState,
    files::{Access, DeclaredLocation, Grant},
    role::{Actor, RoleId},
};
use sql::LocationCommand;

/// PostgreSQL's kind of name for the command, and what it changes.
pub fn change(command: LocationCommand, snapshot: &Snapshot) -> Result<(&'static str, Option<LocationChange>)> {
    let (tag, name, alteration) = match command {
        LocationCommand::Create(mut location) => {
            files::seal(&mut location.settings, snapshot.cluster_version())?;
            return Ok(("CREATE LOCATION", Some(LocationChange::Create(location))));
        }
        LocationCommand::Drop { name, if_exists } => {
            let is_due = !if_exists || snapshot.location(&name).is_ok();
            return Ok(("DROP LOCATION", is_due.then_some(LocationChange::Drop(name))));
        }
        LocationCommand::Alter { name, settings } => {
            let mut altered = DeclaredLocation { settings, ..DeclaredLocation::clone(&*snapshot.location(&name)?) };
            altered.check_settings()?;
            files::seal(&mut altered.settings, snapshot.cluster_version())?;
            ("ALTER LOCATION", name, LocationAlteration::Settings(altered.settings))
        }
        LocationCommand::Grant { name, revokes, accesses, users } => {
            let mut grants = Vec::new();
            for user in users {
                let id_of = |name: String| snapshot.user(&name).map(|user| user.id).ok_or_else(|| no_such_user(&name));
                let user = user.map(id_of).transpose()?;
                grants.extend(
                    Access::ALL.into_iter().filter(|it| accesses.contains(it)).map(|access| Grant { user, access }),
                );
            }
            match revokes {
                true => ("REVOKE", name, LocationAlteration::Revoke(grants)),
                false => ("GRANT", name, LocationAlteration::Grant(grants)),
            }
        }
    };
    Ok((tag, Some(LocationChange::Alter { url: snapshot.location(&name)?.url.clone(), name, alteration })))
}

/// For DROP OWNED.
pub(crate) fn revoking_all(snapshot: &Snapshot, roles: &[RoleId]) -> impl Iterator<Item = Change> {
    snapshot.locations().iter().filter_map(move |location| {
        let is_theirs = |grant: &&Grant| grant.user.is_some_and(|id| roles.contains(&id));
        let grants =
            Some(Vec::from_iter(location.grants.iter().filter(is_theirs).copied())).filter(|it| !it.is_empty())?;
        let (name, url, alteration) = (location.name.clone(), location.url.clone(), LocationAlteration::Revoke(grants));
        Some(Change::Location(Box::new(LocationChange::Alter { name, url, alteration })))
    })
}

/// The narrowest location of `snapshot` that holds all of `paths`, and that the user may use so. Grants go by `latest`, as
/// other rights do. The error is the same whether or not there is such a location for somebody else.
pub fn allowed(
    actor: &Actor,
    [snapshot, latest]: [&Snapshot; 2],
    paths: &[String],
    access: Access,
) -> Result<Arc<DeclaredLocation>> {
    let is_admin = actor.is_admin();
    let is_granted = |then: &DeclaredLocation| {
        latest.location(&then.name).is_ok_and(|now| now.url == then.url && now.allows(actor, access))
            && then.allows(actor, access)
    };
    let holding = snapshot.locations().iter().filter(|location| paths.iter().all(|it| location.holds(it)));
    holding.filter(|location| is_admin || is_granted(location)).max_by_key(|it| it.url.len()).cloned().ok_or_else(
        || {
            // A path that is in no location may be a URL with a password or a signature in it.
            let message = format!(
                "permission denied: the path is in no location that \"{}\" may {}",
                actor.role.name,
                access.name()
            );
            Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(
            "An admin can run CREATE LOCATION, and GRANT .. ON LOCATION. For files on your own machine, use shardline \
             load or export, or psql's \\copy.",
        )
        },
    )
}
