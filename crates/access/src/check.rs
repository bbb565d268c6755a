//! Whether a statement may run. Every path to a table's rows or definition comes through here.

use std::{borrow::Cow, sync::Arc};

use catalog::Snapshot;
use model::{
    Result, Right, Table, TableId,
    acl::{Acl, Kind, Privileges},
    role::{Actor, EVERYBODY, RoleId, Roles, denied},
    temporary::is_temporary,
};
use sql::rights::{Extent, Need, Newer, Secured, Terms};

const NO_ROLE: RoleId = RoleId::MAX;

/// `actor` is of the newest catalog, and `snapshot_roles` of the statement's snapshot.
///
/// The newest catalog must allow the statement, so that a REVOKE does not wait for the end of a transaction. But the
/// statement is made of its snapshot's definitions. If one of those is outdated, the snapshot must allow it too: a new
/// member of a group may not read a view as it was before it was narrowed for that group.
pub fn check(needs: &[Need], actor: &Actor, snapshot_roles: &Arc<Roles>) -> Result<()> {
    needs.iter().try_for_each(|need| check_one(need, need.newer_terms.as_ref().unwrap_or(&need.terms), actor))?;
    if needs.iter().all(|need| need.newer_terms.is_none()) {
        return Ok(());
    }
    let actor = actor.among(snapshot_roles);
    needs.iter().try_for_each(|need| check_one(need, &need.terms, &actor))
}

/// Whether the statement reads, through a view or a partition, a table that the role could not read whole by itself.
/// Its plan, its estimates and its counts would then tell of rows that the view leaves out.
pub fn reads_hidden_rows(needs: &[Need], actor: &Actor, snapshots: [&Snapshot; 2]) -> bool {
    let may_use = |snapshot: &Snapshot, schema: &str| {
        let granted = || actor.privileges(Kind::Schema, &snapshot.acl(Some(schema)));
        actor.on_everything().contains(Privileges::USAGE)
            || is_temporary(schema)
            || granted().contains(Privileges::USAGE)
    };
    let may_read = |origin, snapshot: &Snapshot| {
        snapshot.table_by_origin(origin).is_none_or(|table| {
            let granted = || actor.privileges(Kind::Table, &table.properties.acl());
            (actor.on_everything().contains(Privileges::SELECT) || granted().contains(Privileges::SELECT))
                && may_use(snapshot, &table.schema)
                && !table.restricts(actor)
        })
    };
    let table_behind = |need: &Need| match &need.object {
        Secured::Table(origin) => need.terms.role.map(|_| *origin),
        Secured::View(name) => snapshots[0].view(name)?.parent(),
        _ => None,
    };
    !actor.is_admin()
        && needs.iter().filter_map(table_behind).any(|origin| !snapshots.iter().all(|it| may_read(origin, it)))
}

/// What has become of an object of the snapshot `pinned`, if that is something else. If the transaction has changed the
/// object too, it cannot commit, so its own grants do not count.
pub fn newer(object: &Secured, pinned: &Snapshot, latest: &Snapshot) -> Option<Newer> {
    let since = pinned.version();
    if since >= latest.version() {
        return None;
    }
    let (mut moved_to, mut view, mut successor) = (None, None, None);
    let mut note_place = |old: &str, new: &str, version| {
        let acl = || latest.last_seen_schema_acl(new, version).unwrap_or_default();
        moved_to = (old != new).then(|| (new.to_owned(), acl()));
    };
    let (is_same, last, mut table) = match object {
        Secured::Table(origin) | Secured::Sequence(origin) => {
            let old = pinned.table_by_origin(*origin)?;
            let is_same = latest.table_by_origin(*origin).as_ref() == Some(&old);
            let last = if is_same { None } else { latest.last_seen_table(*origin, since) };
            successor = last.as_ref().and_then(|(it, _)| latest.successor((Some(*origin), it.full_name(), since)));
            let last = last.inspect(|(it, version)| note_place(&old.schema, &it.schema, *version)).map(|it| it.0);
            let last = last.map(|it| live_or_dropped(latest, *origin).unwrap_or(it));
            (is_same, last.as_ref().map(|it| it.properties.acl()), last)
        }
        Secured::View(name) | Secured::Function(name) => {
            let is_same = Some(pinned.view(name)?) == latest.view(name);
            let last = latest.last_seen_view(name, since);
            let partition = last.as_ref().filter(|(it, _)| it.properties.partition_bound.is_some());
            successor = partition.and_then(|(it, named)| latest.successor((None, it.name.clone(), *named)));
            let last = last.inspect(|(it, version)| note_place(&name.schema, &it.name.schema, *version));
            view = last.map(|(it, _)| it);
            (is_same, view.as_ref().map(|it| it.properties.acl()), None)
        }
        Secured::Schema(name) => {
            let last = latest.last_seen_schema_acl(name, since);
            (Some(acl_of(pinned, object)?) == last, last, None)
        }
        Secured::Database => (pinned.acl(None) == latest.acl(None), Some(latest.acl(None)), None),
    };
    if is_same {
        return None;
    }
    // If its last grants are not known, it has none, and no owner either.
    let mut acl = last.filter(|_| successor != Some(None)).unwrap_or_else(|| Acl::owned_by(NO_ROLE).into());
    if let Some(other) = successor.flatten() {
        Arc::make_mut(&mut acl).limit_to(&other.acl());
        Arc::make_mut(&mut acl).owner = other.acl().owner;
        let of_table = table.iter_mut().map(|it| &mut Arc::make_mut(it).properties);
        for own in of_table.chain(view.iter_mut().map(|it| &mut Arc::make_mut(it).properties)) {
            (own.acl, own.row_security) = (Some(acl.clone()), other.row_security.clone());
        }
    }
    Some(Newer { acl, table, view, moved_to })
}

/// The definition of a table that a transaction sees as dropped, with the rights and the policies that it has by now.
pub fn under_latest_rights(mut dropped: Arc<Table>, latest: &Snapshot) -> Arc<Table> {
    let now = live_or_dropped(latest, dropped.origin);
    let own = &mut Arc::make_mut(&mut dropped).properties;
    match now {
        Some(now) => (own.acl, own.row_security) = (now.properties.acl.clone(), now.properties.row_security.clone()),
        None => own.acl = Some(Acl::owned_by(NO_ROLE).into()),
    }
    dropped
}

/// A dropped table's rights can still change, and it can come back.
fn live_or_dropped(snapshot: &Snapshot, origin: TableId) -> Option<Arc<Table>> {
    snapshot.table_by_origin(origin).or_else(|| snapshot.dropped_definition(origin))
}

pub(crate) fn check_one(need: &Need, Terms { role, acl }: &Terms, actor: &Actor) -> Result<()> {
    let owner_of_view = role.map(|id| actor.other(id));
    let (actor, kind, name) = (owner_of_view.as_ref().unwrap_or(actor), need.object.kind_name(), &need.name);
    let acl = &match need.extent {
        Extent::Whole => Cow::Borrowed(&**acl),
        Extent::AnyColumn => acl.of_any_column(),
        Extent::Column(position) => acl.of_column(position),
    };
    let (is_met, refusal) = match need.privileges {
        None => (actor.role.right >= Right::Write || actor.owns(acl), "must be owner of"),
        Some(wanted @ Privileges::SET_SEQUENCES) => {
            let mut grantees = actor.inherited.iter().chain([&EVERYBODY]);
            let is_granted = grantees.any(|&id| acl.held_by(need.object.kind(), id).contains(wanted));
            let sets_any = actor.owns(acl) || actor.on_everything().contains(Privileges::UPDATE);
            (is_granted || sets_any, "permission denied for the sequences of")
        }
        Some(wanted) => (
            actor.on_everything().contains(wanted) || actor.privileges(need.object.kind(), acl).contains(wanted),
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
        Secured::View(name) | Secured::Function(name) => snapshot.view(name).map(|view| view.properties.acl()),
        Secured::Schema(name) => snapshot.has_schema(name).then(|| snapshot.acl(Some(name))),
        Secured::Database => Some(snapshot.acl(None)),
    }
}
