//! The indexes that find tables by the names of their parts, by what they need (`model::dependencies::Mention`), and by
//! their having constants.
//!
//! They follow from the definitions. Each is built in the step that takes the cluster to its version, and kept from then on.

use std::{collections::BTreeSet, io, sync::Arc};

use model::{ClusterVersion, Table, Version, dependencies::Mention};

use super::{
    objects::{self, Kind, NEWEST, Object, ObjectKey, Overlay},
    rows::Rows,
};

/// A table before and after a commit.
pub(super) struct Changed {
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
            Ok(Self { old, new: draft.over(rows, NEWEST).table_by_origin(origin)? })
        })
    }

    /// Before and after.
    pub fn mentions(&self) -> [BTreeSet<Mention>; 2] {
        [&self.old, &self.new].map(|table| table.as_ref().map(|table| table.mentions()).unwrap_or_default())
    }
}

/// The table's entries in a cluster of this version.
fn entries(table: Option<&Arc<Table>>, version: ClusterVersion) -> Vec<ObjectKey> {
    let Some(table) = table.filter(|_| version >= ClusterVersion::V4) else { return Vec::new() };
    let has_constants = version >= ClusterVersion::V7 && table.properties.may_name_relations();
    let mentions = table.mentions().into_iter().map(|mention| ObjectKey::Mention(mention, table.origin));
    mentions.chain(has_constants.then_some(ObjectKey::WithConstants(table.origin))).collect()
}

fn missing_from<'a>(others: &'a [ObjectKey], keys: &'a [ObjectKey]) -> impl Iterator<Item = ObjectKey> + 'a {
    let others = BTreeSet::from_iter(others.iter().map(ObjectKey::encoded));
    keys.iter().filter(move |key| !others.contains(&key.encoded())).cloned()
}

pub(super) fn follow(rows: &Rows, draft: &mut Overlay, cluster: ClusterVersion) -> io::Result<()> {
    let (mut removed, mut added) = (Vec::new(), Vec::new());
    for changed in Changed::all(rows, draft) {
        let changed = changed?;
        let [old, new] = [&changed.old, &changed.new].map(|table| entries(table.as_ref(), cluster));
        removed.extend(missing_from(&new, &old));
        added.extend(missing_from(&old, &new));
    }
    removed.into_iter().for_each(|key| draft.remove(key));
    added.into_iter().for_each(|key| draft.put(key, Object::Flag));
    Ok(())
}

/// Adds the entries that come with a rise of the cluster version. It holds one table in memory at a time.
pub(super) fn build(rows: &mut Rows, version: Version, [from, to]: [ClusterVersion; 2]) -> io::Result<()> {
    let mut last = None;
    while let Some((key, Object::Table(table))) =
        Overlay::default().over(rows, NEWEST).next(Kind::Table, last.as_ref())?
    {
        for key in missing_from(&entries(Some(&table), from), &entries(Some(&table), to)) {
            objects::write(rows, (key, version, Some(Object::Flag)))?;
        }
        last = Some(key);
    }
    Ok(())
}
