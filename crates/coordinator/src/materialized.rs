//! A materialized view is a table and a view of one name. What is done to either is done to the other here.

use std::sync::Arc;

use catalog::{Change, Snapshot};
use model::{Table, View};

/// `change`, and the drop of the other half if it drops one.
pub fn with_other_half(snapshot: &Snapshot, change: Change) -> Vec<Change> {
    let others = match &change {
        Change::DropView(name) | Change::DropDependent { name, .. } => {
            snapshot.table(name).map(|table| vec![Change::ExpectToDrop(table.clone()), Change::DropTable(table.id)])
        }
        Change::ExpectToDrop(table) => table.properties.materialized.map(|_| vec![Change::DropView(table.full_name())]),
        _ => None,
    };
    [change].into_iter().chain(others.into_iter().flatten()).collect()
}

/// What makes the view follow its table to another name.
pub fn renaming(snapshot: &Snapshot, old: &Table, new: &Table) -> Vec<Change> {
    let Some(query) = snapshot.view(&old.full_name()).filter(|view| !new.is_called(&view.name)) else {
        return Vec::new();
    };
    let view = Arc::new(View { name: new.full_name(), ..View::clone(&query) });
    vec![Change::ExpectView(query), Change::CreateView { view, replace: false }, Change::DropView(old.full_name())]
}

/// `replace`, which claims the table's name anew. If a view has that name too, it steps aside meanwhile.
pub fn rewriting(snapshot: &Snapshot, old: &Table, replace: Change) -> Vec<Change> {
    let Some(view) = snapshot.view(&old.full_name()) else { return vec![replace] };
    let (expect, drop) = (Change::ExpectView(view.clone()), Change::DropView(old.full_name()));
    vec![expect, drop, replace, Change::CreateView { view, replace: false }]
}
