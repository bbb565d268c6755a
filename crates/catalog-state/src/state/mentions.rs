//! The index that finds tables by the names of their parts, and by what they need: see `model::dependencies::Mention`.
//!
//! It follows from the definitions. It is built in the step that takes the cluster to version 4, and kept from then on.

use std::{collections::BTreeSet, io, sync::Arc};

use model::{Table, TableId, Version, dependencies::Mention};

use super::{
    objects::{self, Kind, NEWEST, Object, ObjectKey, Overlay},
    rows::Rows,
};

/// A table before and after a commit.
pub(super) struct Changed {
    pub origin: TableId,
    pub old: Option<Arc<Table>>,
    pub new: Option<Arc<Table>>,
}

impl Changed {
    pub fn all<'a>(rows: &'a Rows, draft: &'a Overlay) -> impl Iterator<Item = io::Result<Self>> + 'a {
        let origins = draft.changes().filter_map(|(key, _)| match key {
            ObjectKey::TableOrigin(origin) => Some(*origin),
            _ => None,
        });
        origins.map(move |origin| {
            let old = Overlay::default().over(rows, NEWEST).table_by_origin(origin)?;
            Ok(Self { origin, old, new: draft.over(rows, NEWEST).table_by_origin(origin)? })
        })
    }

    /// Before and after.
    pub fn mentions(&self) -> [BTreeSet<Mention>; 2] {
        [&self.old, &self.new].map(|table| table.as_ref().map(|table| table.mentions()).unwrap_or_default())
    }
}

pub(super) fn follow(rows: &Rows, draft: &mut Overlay) -> io::Result<()> {
    let (mut removed, mut added) = (Vec::new(), Vec::new());
    for changed in Changed::all(rows, draft) {
        let changed = changed?;
        let ([old, new], key) = (changed.mentions(), |it: &Mention| ObjectKey::Mention(it.clone(), changed.origin));
        removed.extend(old.difference(&new).map(key));
        added.extend(new.difference(&old).map(key));
    }
    removed.into_iter().for_each(|key| draft.remove(key));
    added.into_iter().for_each(|key| draft.put(key, Object::Flag));
    Ok(())
}

/// It holds one table in memory at a time.
pub(super) fn build(rows: &mut Rows, version: Version) -> io::Result<()> {
    let mut last = None;
    while let Some((key, Object::Table(table))) =
        Overlay::default().over(rows, NEWEST).next(Kind::Table, last.as_ref())?
    {
        for mention in table.mentions() {
            objects::write(rows, (ObjectKey::Mention(mention, table.origin), version, Some(Object::Flag)))?;
        }
        last = Some(key);
    }
    Ok(())
}
