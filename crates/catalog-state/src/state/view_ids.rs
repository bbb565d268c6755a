//! The ids of views, and the indexes that find a view by its id and by what it refers to.
//!
//! The step that takes the cluster to version 7 converts the views that it has. From then on, writers give each new one its id.

use std::{collections::BTreeMap, io, sync::Arc};

use model::{FullName, TableId, Version, View};

use super::{
    Fault, State,
    objects::{self, Kind, NEWEST, Object, ObjectKey, Overlay},
    rows::Rows,
};
use crate::change::conflict;

fn entries(view: Option<&Arc<View>>) -> Vec<(ObjectKey, Object)> {
    let Some(view) = view else { return Vec::new() };
    let references =
        view.references().into_iter().map(|it| (ObjectKey::Reference(it, view.name.clone()), Object::Flag));
    references.chain(view.id.map(|id| (ObjectKey::ViewId(id), Object::Name(view.name.clone())))).collect()
}

pub(super) fn follow(rows: &Rows, draft: &mut Overlay) -> io::Result<()> {
    let (mut removed, mut added) = (Vec::new(), Vec::new());
    for (key, object) in draft.changes() {
        let ObjectKey::View(name) = key else { continue };
        let old = Overlay::default().over(rows, NEWEST).view(name)?;
        let [old, new] = [old, object.clone().and_then(Object::into_view)].map(|view| entries(view.as_ref()));
        if old != new {
            removed.extend(old);
            added.extend(new);
        }
    }
    // A renamed view's id is among both.
    removed.into_iter().for_each(|(key, _)| draft.remove(key));
    added.into_iter().for_each(|(key, object)| draft.put(key, object));
    Ok(())
}

/// Only a transaction whose snapshot is older than the conversion makes a view without an id.
pub(super) fn check(view: &View) -> Result<(), Fault> {
    match view.is_plain() && view.id.is_none() {
        true => Err(conflict("the cluster was upgraded during this transaction").into()),
        false => Ok(()),
    }
}

fn next_view(rows: &Rows, after: Option<&FullName>) -> io::Result<Option<Arc<View>>> {
    let (unchanged, after) = (Overlay::default(), after.cloned().map(ObjectKey::View));
    Ok(unchanged.over(rows, NEWEST).next(Kind::View, after.as_ref())?.and_then(|(_, object)| object.into_view()))
}

impl State {
    /// Numbers the views in the order of their names, and makes those that read others do so by id. It holds one definition in
    /// memory at a time.
    pub(super) fn give_views_ids(&mut self, rows: &mut Rows, version: Version) -> io::Result<()> {
        let (mut ids, mut last) = (BTreeMap::new(), None);
        while let Some(view) = next_view(rows, last.as_ref())? {
            if view.is_plain() {
                self.ledger.last_table += 1;
                ids.insert(view.name.clone(), TableId(self.ledger.last_table));
            }
            last = Some(view.name.clone());
        }
        last = None;
        while let Some(old) = next_view(rows, last.as_ref())? {
            let (key, new) = (ObjectKey::View(old.name.clone()), Arc::new(converted(&old, &ids)));
            last = Some(old.name.clone());
            for (key, object) in entries(Some(&new)) {
                objects::write(rows, (key, version, Some(object)))?;
            }
            let [old, new] = [old, new].map(Object::View);
            self.ledger.usage.count(&key, Some(&old), -1);
            self.ledger.usage.count(&key, Some(&new), 1);
            objects::write(rows, (key, version, Some(new)))?;
        }
        Ok(())
    }
}

fn converted(old: &View, ids: &BTreeMap<FullName, TableId>) -> View {
    let mut view = old.clone();
    for (at, source) in view.sources.iter_mut().enumerate().filter(|(_, source)| source.table.is_none()) {
        let Some(&id) = ids.get(&source.name) else { continue };
        source.table = Some(id);
        if let Some(written) = view.properties.written_names.remove(&at) {
            source.name = written;
        }
    }
    match ids.get(&old.name) {
        Some(&id) => view.with_id(id),
        None => view,
    }
}
