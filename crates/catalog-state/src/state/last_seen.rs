//! What has become of an object of the version `since`, even if it has been dropped.
//! An open transaction still reads it, under its last grants.

use std::{io, sync::Arc};

use model::{FullName, Properties, Table, TableId, Version, View, acl::Acl};

use super::{
    objects::{NEWEST, ObjectKey, Overlay, entry},
    rows::{ReadRows, Space},
};
use crate::Change;

/// If one commit changes an object's rights and drops it, no version has the last rights. A mark then says so.
pub(super) fn before(change: &Change, rows: &impl ReadRows, draft: &mut Overlay) -> io::Result<()> {
    let view_id = match change {
        Change::DropView(name) => draft.over(rows, NEWEST).view(name)?.and_then(|view| view.id),
        _ => None,
    };
    let rights_in = |overlay: &Overlay| {
        let objects = overlay.over(rows, NEWEST);
        io::Result::Ok(match change {
            Change::DropTable(id) => objects
                .table(*id)?
                .map(|it| (ObjectKey::TableOrigin(it.origin), it.properties.acl(), it.properties.row_security.clone())),
            Change::DropView(_) if let Some(id) = view_id => {
                objects.view_by_id(id)?.map(|it| (ObjectKey::ViewId(id), it.properties.acl(), None))
            }
            Change::DropView(name) => {
                objects.view(name)?.map(|it| (ObjectKey::View(name.clone()), it.properties.acl(), None))
            }
            Change::DropSchema(name) => Some((ObjectKey::Schema(name.clone()), objects.acl(Some(name))?, None)),
            _ => None,
        })
    };
    if let Some((committed, last)) = rights_in(&Overlay::default())?.zip(rights_in(draft)?)
        && committed != last
    {
        draft.remove(ObjectKey::RightsEnded(Box::new(last.0)));
    }
    Ok(())
}

/// With the last version that has it.
pub fn table(
    rows: &impl ReadRows,
    origin: TableId,
    since: Version,
    now: Version,
) -> io::Result<Option<(Arc<Table>, Version)>> {
    let Some(last) = last_version(rows, &ObjectKey::TableOrigin(origin), since, now)? else { return Ok(None) };
    Ok(Overlay::default().over(rows, last).table_by_origin(origin)?.map(|table| (table, last)))
}

pub fn schema_acl(rows: &impl ReadRows, name: &str, since: Version, now: Version) -> io::Result<Option<Arc<Acl>>> {
    let last = last_version(rows, &ObjectKey::Schema(name.into()), since, now)?;
    last.map(|last| Overlay::default().over(rows, last).acl(Some(name))).transpose()
}

/// What is granted after its text has been replaced does not count for the old text.
/// It comes with a version in which it had its last name.
pub fn view(
    rows: &impl ReadRows,
    name: &FullName,
    mut since: Version,
    now: Version,
) -> io::Result<Option<(Arc<View>, Version)>> {
    let view_at = |name: &FullName, version| Overlay::default().over(rows, version).view(name);
    let Some(mut view) = view_at(name, since)? else { return Ok(None) };
    let mut before_replacement = None;
    'names: loop {
        let key = ObjectKey::View(view.name.clone());
        for (version, _) in entries_between(rows, &key, since, now)? {
            let next = view_at(&view.name, version)?;
            let keeps_text = next.as_ref().is_some_and(|it| it.sql == view.sql || view.id.is_none() && it.id.is_some());
            let (next, renamed, mark) = match view.id {
                Some(id) => {
                    let same = Overlay::default().over(rows, version).view_by_id(id)?;
                    let mark = same.is_none().then_some(ObjectKey::ViewId(id));
                    (same.clone(), same.filter(|it| it.name != view.name), mark)
                }
                None => (next, if keeps_text { None } else { renamed(rows, &view, version)? }, Some(key.clone())),
            };
            if let Some(renamed) = renamed {
                if renamed.sql != view.sql {
                    before_replacement.get_or_insert(view.properties.acl());
                }
                (view, since) = (renamed, version);
                continue 'names;
            } else if mark.map_or(Ok(false), |mark| have_rights_ended(rows, &mark, version))? {
                return Ok(None);
            }
            let Some(next) = next else { break };
            if !keeps_text {
                before_replacement.get_or_insert(view.properties.acl());
            }
            view = next;
        }
        if let Some(before) = before_replacement {
            Arc::make_mut(Arc::make_mut(&mut view).properties.acl.get_or_insert_default()).limit_to(&before);
        }
        return Ok(Some((view, since)));
    }
}

/// A table, with its origin, or else a partition.
pub struct Relation {
    pub origin: Option<TableId>,
    pub last_name: FullName,
    /// A version that has it. A partition has its last name there.
    pub since: Version,
}

/// ATTACH turns a table into a view of the same name, and DETACH the reverse. If that has happened, gives the last properties
/// of what the relation has become, or None within if no version has its last rights.
pub fn successor(rows: &impl ReadRows, mut it: Relation, now: Version) -> io::Result<Option<Option<Properties>>> {
    let (unchanged, mut found) = (Overlay::default(), None);
    loop {
        let key = it.origin.map_or_else(|| ObjectKey::View(it.last_name.clone()), ObjectKey::TableOrigin);
        let Some((ended, _)) = entries_between(rows, &key, it.since, now)?.into_iter().find(|(_, exists)| !exists)
        else {
            return Ok(found);
        };
        let (objects, name) = (unchanged.over(rows, ended), &it.last_name);
        let id = objects.table_id(&ObjectKey::TableName(name.clone()))?;
        let next = match (it.origin, id.map_or(Ok(None), |id| objects.table(id))?, objects.view(name)?) {
            (None, Some(new), _) => table(rows, new.origin, ended, now)?.map(|(last, _)| {
                (
                    Relation { origin: Some(last.origin), last_name: last.full_name(), since: ended },
                    last.properties.clone(),
                )
            }),
            (Some(_), _, Some(new)) if new.properties.partition_bound.is_some() => {
                view(rows, name, ended, now)?.map(|(last, since)| {
                    (Relation { origin: None, last_name: last.name.clone(), since }, last.properties.clone())
                })
            }
            _ => return Ok(found),
        };
        let Some((next, properties)) = next else { return Ok(Some(None)) };
        (it, found) = (next, Some(Some(properties)));
    }
}

/// A view without an id counts as renamed if a commit takes its text from its name, and gives that to another.
fn renamed(rows: &impl ReadRows, view: &View, version: Version) -> io::Result<Option<Arc<View>>> {
    let with_text = |name: &FullName, version| {
        io::Result::Ok(Overlay::default().over(rows, version).view(name)?.filter(|it| it.sql == view.sql))
    };
    let changes = Space::ObjectChange.key([version.0]);
    let changed: Vec<_> = rows.scan::<(ObjectKey, Version)>(changes.clone(), &changes)?.collect::<Result<_, _>>()?;
    for (_, (key, _)) in changed {
        if let ObjectKey::View(other) = key
            && let Some(renamed) = with_text(&other, version)?
            && with_text(&other, Version(version.0 - 1))?.is_none()
        {
            return Ok(Some(renamed));
        }
    }
    Ok(None)
}

/// The last that has the object, whatever has taken its name since. None if no version has its last rights.
fn last_version(rows: &impl ReadRows, key: &ObjectKey, since: Version, now: Version) -> io::Result<Option<Version>> {
    for (version, exists) in entries_between(rows, key, since, now)? {
        if have_rights_ended(rows, key, version)? {
            return Ok(None);
        } else if !exists {
            return Ok(Some(Version(version.0 - 1)));
        }
    }
    Ok(Some(now))
}

fn have_rights_ended(rows: &impl ReadRows, key: &ObjectKey, version: Version) -> io::Result<bool> {
    Ok(entry(rows, &ObjectKey::RightsEnded(Box::new(key.clone())), version)?
        .is_some_and(|(_, made, _)| made == version))
}

/// The oldest first, each with whether it has an object.
fn entries_between(
    rows: &impl ReadRows,
    key: &ObjectKey,
    since: Version,
    mut until: Version,
) -> io::Result<Vec<(Version, bool)>> {
    let mut entries = Vec::new();
    while let Some((_, made, object)) = entry(rows, key, until)?.filter(|(_, made, _)| *made > since) {
        entries.push((made, object.is_some()));
        until = Version(made.0 - 1);
    }
    entries.reverse();
    Ok(entries)
}
