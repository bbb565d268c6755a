use catalog::Snapshot;
use model::{
    Type, Value,
    files::{Access, DeclaredLocation},
};
use sql::SystemTable;

use super::facts::{table, text};

/// Those that the role may use, and never their credentials.
pub fn locations(snapshot: &Snapshot, actor: &model::role::Actor) -> SystemTable {
    let is_shown = |location: &DeclaredLocation| {
        actor.is_admin() || Access::ALL.iter().any(|&access| location.allows(actor, access))
    };
    let granted = |location: &DeclaredLocation, access| {
        let has_own = |id| location.grants.iter().any(|grant| (grant.user, grant.access) == (id, access));
        let users = snapshot.users().filter(|user| has_own(Some(user.id))).map(|user| user.name.as_str());
        text(Vec::from_iter(has_own(None).then_some("PUBLIC").into_iter().chain(users)).join(", "))
    };
    let rows = snapshot.locations().iter().filter(|it| is_shown(it)).map(|it| {
        let endpoint = it.settings.get("endpoint").map_or(Value::Null, text);
        [text(&it.name), text(&it.url), endpoint, granted(it, Access::Read), granted(it, Access::Write)]
    });
    table(["name", "url", "endpoint", "readers", "writers"].map(|name| (name, Type::Text)), rows)
}
