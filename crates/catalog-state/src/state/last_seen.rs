//! What an object was last, even if it has been dropped. An open transaction still reads it, under its last grants.

use std::{io, sync::Arc};

use model::{FullName, Table, TableId, Version, View, acl::Acl};

use super::{
    objects::{NEWEST, ObjectKey, Overlay, entry},
    rows::{ReadRows, Space},
};
use crate::Change;

/// If one commit changes an object's rights and drops it, no version has the last rights. A mark then says so.
pub(super) fn before(change: &Change, rows: &impl ReadRows, draft: &mut Overlay) -> io::Result<()> {
    let rights_in = |overlay: &Overlay| {
        let objects = overlay.over(rows, NEWEST);
        io::Result::Ok(match change {
            Change::DropTable(id) => objects
                .table(*id)?
                .map(|it| (ObjectKey::TableOrigin(it.origin), it.properties.acl(), it.properties.row_security.clone())),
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

pub fn table(rows: &impl ReadRows, origin: TableId, now: Version) -> io::Result<Option<Arc<Table>>> {
    let Some(last) = last_version_with_rights(rows, &ObjectKey::TableOrigin(origin), now)? else { return Ok(None) };
    Overlay::default().over(rows, last).table_by_origin(origin)
}

pub fn schema_acl(rows: &impl ReadRows, name: &str, now: Version) -> io::Result<Option<Arc<Acl>>> {
    let key = ObjectKey::Schema(name.into());
    let last = if name == model::PUBLIC { Some(now) } else { last_version_with_rights(rows, &key, now)? };
    last.map(|last| Overlay::default().over(rows, last).acl(Some(name))).transpose()
}

/// A view has no id. It counts as renamed if the commit that dropped it gave its text to another name.
pub fn view(rows: &impl ReadRows, name: &FullName, now: Version) -> io::Result<Option<Arc<View>>> {
    let view_at = |name: &FullName, version| Overlay::default().over(rows, version).view(name);
    let mut name = name.clone();
    'renames: loop {
        let Some(last) = last_version_with(rows, &ObjectKey::View(name.clone()), now)? else { return Ok(None) };
        let view = view_at(&name, last)?;
        if last == now {
            return Ok(view);
        }
        let is_same = |other: Option<Arc<View>>| other.zip(view.as_ref()).is_some_and(|(it, view)| it.sql == view.sql);
        let changes = Space::ObjectChange.key([last.0 + 1]);
        let changed: Vec<_> =
            rows.scan::<(ObjectKey, Version)>(changes.clone(), &changes)?.collect::<Result<_, _>>()?;
        for (_, (key, dropped)) in changed {
            if let ObjectKey::View(other) = key
                && is_same(view_at(&other, dropped)?)
                && !is_same(view_at(&other, last)?)
            {
                name = other;
                continue 'renames;
            }
        }
        return Ok(last_version_with_rights(rows, &ObjectKey::View(name), now)?.and(view));
    }
}

/// None if no version has the object with its last rights.
fn last_version_with_rights(rows: &impl ReadRows, key: &ObjectKey, now: Version) -> io::Result<Option<Version>> {
    let Some(last) = last_version_with(rows, key, now)? else { return Ok(None) };
    let mark = if last < now { entry(rows, &ObjectKey::RightsEnded(Box::new(key.clone())), now)? } else { None };
    Ok(mark.is_none_or(|(_, made, _)| made <= last).then_some(last))
}

fn last_version_with(rows: &impl ReadRows, key: &ObjectKey, mut version: Version) -> io::Result<Option<Version>> {
    loop {
        match entry(rows, key, version)? {
            Some((.., Some(_))) => return Ok(Some(version)),
            Some((_, Version(dropped @ 1..), None)) => version = Version(dropped - 1),
            _ => return Ok(None),
        }
    }
}
