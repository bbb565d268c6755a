//! Whether a statement may run. Every path to a table's rows or definition comes through here.

use std::sync::Arc;

use catalog::Snapshot;
use model::{
    Result, Right,
    acl::Acl,
    role::{Actor, denied},
};
use sql::rights::{Need, Secured};

pub fn check(needs: &[Need], actor: &Actor) -> Result<()> {
    needs.iter().try_for_each(|need| check_one(need, actor, || need.acl.clone()))
}

/// A REVOKE must not wait for the end of an open transaction. So its statements are checked again by the `latest` catalog,
/// except on objects that are gone there, or whose grants it has changed itself since its snapshot, `pinned`.
pub fn check_again(needs: &[Need], actor: &Actor, pinned: &Snapshot, latest: &Snapshot) -> Result<()> {
    needs.iter().try_for_each(|need| {
        let is_news = |now: &Arc<Acl>| *now != need.acl && acl_of(pinned, &need.object).as_ref() == Some(&need.acl);
        check_one(need, actor, || acl_of(latest, &need.object).filter(is_news).unwrap_or_else(|| need.acl.clone()))
    })
}

fn check_one(need: &Need, actor: &Actor, acl: impl FnOnce() -> Arc<Acl>) -> Result<()> {
    let owner_of_view = need.role.map(|id| actor.other(id));
    let (actor, kind, name) = (owner_of_view.as_ref().unwrap_or(actor), need.object.kind_name(), &need.name);
    let (is_met, refusal) = match need.privileges {
        None => (actor.role.right >= Right::Write || actor.owns(&acl()), "must be owner of"),
        Some(wanted) => (
            actor.on_everything().contains(wanted) || actor.privileges(need.object.kind(), &acl()).contains(wanted),
            "permission denied for",
        ),
    };
    if is_met { Ok(()) } else { Err(denied(format!("{refusal} {kind} {name}"))) }
}

pub fn acl_of(snapshot: &Snapshot, object: &Secured) -> Option<Arc<Acl>> {
    match object {
        Secured::Table(origin) | Secured::Sequence(origin) => {
            snapshot.table_by_origin(*origin).map(|table| table.properties.acl())
        }
        Secured::View(name) => snapshot.view(name).map(|view| view.properties.acl()),
        Secured::Schema(name) => snapshot.has_schema(name).then(|| snapshot.acl(Some(name))),
        Secured::Database => Some(snapshot.acl(None)),
    }
}
