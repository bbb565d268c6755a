//! Keeps a REVOKE in force for open transactions, if its own transaction has first renamed a view without an id.
//! Only a cluster that is being upgraded to version 7 has such views.
//!
//! Those find a renamed view by its text (`last_seen` in the catalog). If the same commit also drops or replaces it, they
//! see only that the old name was dropped, and go by the grants that it had then. So those must be the last ones.

use std::{collections::BTreeMap, sync::Arc};

use catalog::{Change, Snapshot};
use model::{FullName, View, acl::Acl};

struct Renamed {
    /// As it was before its first rename.
    old: Arc<View>,
    acl: Arc<Acl>,
}

/// Gives each view that has lost a grant under a new name its last grants, just before its old name is dropped.
pub fn with_last_grants(snapshot: &Snapshot, mut changes: Vec<Change>) -> Vec<Change> {
    // Both go by the position of that drop.
    let (mut renamed, mut by_name) = (BTreeMap::<usize, Renamed>::new(), BTreeMap::<&FullName, usize>::new());
    for at in 0..changes.len() {
        match &changes[at..] {
            [Change::ExpectView(old), Change::CreateView { view, replace: false }, Change::DropView(name), ..]
                if *name == old.name && old.id.is_none() =>
            {
                let first = by_name.remove(name).unwrap_or(at + 2);
                renamed.entry(first).or_insert_with(|| Renamed { old: old.clone(), acl: old.properties.acl() });
                by_name.insert(&view.name, first);
            }
            [Change::CreateView { view, .. }, ..] if let Some(&first) = by_name.get(&view.name) => {
                renamed.entry(first).and_modify(|it| it.acl = view.properties.acl());
            }
            [Change::DropView(name) | Change::DropDependent { name, .. }, ..] => drop(by_name.remove(name)),
            _ => {}
        }
    }
    for (at, Renamed { mut old, acl }) in renamed.into_iter().rev() {
        let mut kept = Acl { owner: acl.owner, ..Acl::clone(&old.properties.acl()) };
        kept.limit_to(&acl);
        if kept != *old.properties.acl() && snapshot.view(&old.name).is_some() {
            Arc::make_mut(&mut old).properties.acl = Some(acl);
            changes.insert(at, Change::CreateView { view: old, replace: true });
        }
    }
    changes
}
