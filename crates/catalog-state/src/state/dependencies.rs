//! A commit must leave every definition what it needs, every sequence one owner, and every name one meaning.
//!
//! The writer has made sure of that on its snapshot, so only a race makes these checks fail.

use std::{collections::BTreeSet, sync::Arc};

use model::{
    FullName, Table, TableId,
    dependencies::{Mention, Needed},
    temporary::is_temporary,
};

use super::{
    Fault,
    mentions::Changed,
    objects::{Kind, NEWEST, Object, ObjectKey, Overlay},
    rows::Rows,
};
use crate::change::conflict;

pub(super) fn check(rows: &Rows, draft: &Overlay, is_staged: bool) -> Result<(), Fault> {
    let (after, mut lost_to_views) = (After { rows, draft }, BTreeSet::new());
    for changed in Changed::all(rows, draft) {
        let changed = changed?;
        // Only its own session can come to need a temporary table.
        if let Some(old) = changed.old.as_ref().filter(|old| !is_temporary(&old.schema)) {
            let is_lost = |needed: &Needed| needed.is_lost(old, changed.new.as_deref());
            if let Some(other) = after.other(&Mention::Other(old.origin), |it| it.needs().any(|it| is_lost(&it)))? {
                return Err(lacks(&other.full_name()));
            }
            lost_to_views.extend(Some(Needed::by_views(old)).filter(is_lost));
        }
        // A restore takes names and owners as its backup has them.
        if !is_staged {
            after.check_claims(&changed)?;
        }
    }
    for (key, object) in draft.changes() {
        let (name, properties, name_key) = match object {
            Some(Object::Table(it)) => (it.full_name(), &it.properties, ObjectKey::TableName(it.full_name())),
            Some(Object::View(it)) => (it.name.clone(), &it.properties, key.clone()),
            _ => continue,
        };
        for needed in &properties.needs {
            if !after.table(needed.origin())?.is_some_and(|table| needed.is_in(&table)) {
                return Err(lacks(&name));
            }
        }
        let is_new = || Overlay::default().over(rows, NEWEST).get(&name_key).map(|old| old.is_none());
        let has_it = |other: &Table| properties.is_sequence || other.relation_parts().any(|part| part == name.name);
        if !is_staged
            && properties.labels.is_none()
            && is_new()?
            && after.other(&Mention::Part(name.clone()), has_it)?.is_some()
        {
            return Err(taken(&name));
        }
    }
    let objects = draft.over(rows, NEWEST);
    for found in (!lost_to_views.is_empty()).then(|| objects.all(Kind::View)).into_iter().flatten() {
        if let Some(view) = found?.1.into_view().filter(|view| !view.properties.needs.is_disjoint(&lost_to_views)) {
            return Err(lacks(&view.name));
        }
    }
    Ok(())
}

/// The definitions as the commit would leave them.
struct After<'a, 'rows> {
    rows: &'a Rows<'rows>,
    draft: &'a Overlay,
}

impl After<'_, '_> {
    fn table(&self, origin: TableId) -> Result<Option<Arc<Table>>, Fault> {
        Ok(self.draft.over(self.rows, NEWEST).table_by_origin(origin)?)
    }

    /// A table with this mention that the commit leaves as it is.
    fn other(&self, mention: &Mention, is_meant: impl Fn(&Table) -> bool) -> Result<Option<Arc<Table>>, Fault> {
        let origins = Overlay::default().over(self.rows, NEWEST).mentioning(mention)?;
        for origin in origins.into_iter().filter(|&origin| !self.draft.has(&ObjectKey::TableOrigin(origin))) {
            if let Some(table) = self.table(origin)?.filter(|table| is_meant(table)) {
                return Ok(Some(table));
            }
        }
        Ok(None)
    }

    /// The names of a table's new parts, and the sequences that it has come to own.
    fn check_claims(&self, changed: &Changed) -> Result<(), Fault> {
        let (Some(new), [before, now]) = (&changed.new, changed.mentions()) else { return Ok(()) };
        for mention in now.difference(&before) {
            let Mention::Part(name) = mention else { continue };
            let is_own = [ObjectKey::TableName, ObjectKey::View].iter().any(|key| self.draft.has(&key(name.clone())));
            if self.other(mention, |_| true)?.is_some()
                || !is_own && self.draft.over(self.rows, NEWEST).is_taken(name, false)?
            {
                return Err(taken(name));
            }
        }
        for &sequence in new.properties.owned_sequences.keys() {
            let owns = |table: &Table| table.properties.owned_sequences.contains_key(&sequence);
            if !changed.old.as_deref().is_some_and(owns) && self.other(&Mention::Other(sequence), owns)?.is_some() {
                return Err(conflict("another statement has given the sequence to a column").into());
            }
        }
        Ok(())
    }
}

fn lacks(name: &FullName) -> Fault {
    conflict(&format!("together with another statement, this would leave \"{name}\" without what it depends on")).into()
}

fn taken(name: &FullName) -> Fault {
    conflict(&format!("the name \"{name}\" was taken by another statement")).into()
}
