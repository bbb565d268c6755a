//! A session's hold on its temporary tables.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use catalog::{Catalog, Change, Intent, IntentId, Snapshot};
use model::{Error, FullName, Result, SqlState, TableId, Version, dependencies::Reference, interrupt};
use parking_lot::Mutex;
use sql::OnCommit;

/// The transactions of a session share it. When its last copy is dropped, the catalog drops the schema and its tables.
#[derive(Clone, Default)]
pub struct TemporarySchema(Arc<OnceLock<Created>>);

struct Created {
    owner: IntentId,
    /// None once the session has given it up.
    hold: Mutex<Option<Intent>>,
    name: String,
    since: Version,
    /// By the tables' origins.
    on_commit: Mutex<BTreeMap<TableId, OnCommit>>,
}

impl TemporarySchema {
    /// It has none until its first table is created.
    pub fn name(&self) -> Option<&str> {
        self.0.get().map(|created| created.name.as_str())
    }

    /// Prepares for a new table, and gives the schema's name. The schema is created outside any transaction, so a
    /// rollback leaves it there, empty.
    pub(crate) async fn admit(
        &self,
        catalog: &Catalog,
        origin: TableId,
        on_commit: Option<OnCommit>,
    ) -> Result<String> {
        let created = match self.0.get() {
            Some(created) => created,
            None => {
                let (owner, write) = tokio::try_join!(catalog.begin_write(), catalog.begin_write())?;
                let since = catalog.commit(&write, vec![Change::TemporarySchema(owner.id())]).await?;
                let name = owner.id().temporary_schema();
                self.0.get_or_init(|| Created {
                    owner: owner.id(),
                    hold: Mutex::new(Some(owner)),
                    name,
                    since,
                    on_commit: Mutex::default(),
                })
            }
        };
        created.on_commit.lock().extend(on_commit.map(|action| (origin, action)));
        Ok(created.name.clone())
    }

    /// The change that shows the schema in `snapshot`. If the catalog has dropped it, the session must not go on: the
    /// name of a temporary table would find the permanent one that it used to hide.
    pub(crate) fn shown_in(&self, snapshot: &Snapshot) -> Result<Option<Change>> {
        let Some(Created { owner, hold, name, since, .. }) = self.0.get() else { return Ok(None) };
        let reason = if hold.lock().is_none() {
            "It has been without a connection."
        } else if snapshot.version() >= *since && !interrupt::caught(|| snapshot.stores_schema(name))? {
            "Its node was out of touch with the cluster for too long."
        } else {
            return Ok(Some(Change::TemporarySchema(*owner)));
        };
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "this session's temporary tables were dropped")
            .with_detail(reason)
            .with_hint("Connect again, or say DISCARD TEMP."))
    }

    /// Lets the catalog drop it, although the session may come back.
    pub fn give_up(&self) {
        self.0.get().into_iter().for_each(|created| drop(created.hold.lock().take()));
    }

    /// What the commit of a transaction must do to which tables, given its snapshot without and with its changes.
    pub(crate) fn due_at_commit(&self, before: &Snapshot, after: &Snapshot) -> Vec<(TableId, OnCommit)> {
        let Some(mut actions) = self.0.get().map(|created| created.on_commit.lock()) else { return Vec::new() };
        // A table that the transaction drops is back if the commit fails.
        actions.retain(|&origin, _| [before, after].iter().any(|it| it.table_by_origin(origin).is_some()));
        let tables = actions.iter().filter_map(|(&origin, &action)| Some((after.table_by_origin(origin)?, action)));
        let mut due = Vec::new();
        for (table, action) in tables {
            let owned = table.properties.owned_sequences.keys().filter_map(|&origin| after.table_by_origin(origin));
            due.extend(owned.map(|sequence| sequence.id).chain([table.id]).map(|id| (id, action)));
        }
        due
    }
}

/// The views that read a table which the commit drops, directly or not.
pub(crate) fn views_dropped_with(due: &[(TableId, OnCommit)], snapshot: &Snapshot) -> BTreeSet<FullName> {
    let dropped = due.iter().filter(|it| matches!(it.1, OnCommit::Drop)).filter_map(|it| snapshot.table_by_id(it.0));
    let (mut gone, mut names) = (BTreeSet::from_iter(dropped.map(|it| Reference::Id(it.origin))), BTreeSet::new());
    while !gone.is_empty() {
        let readers = snapshot.views_referring(gone).filter(|view| names.insert(view.name.clone()));
        gone = readers.map(|view| view.reference()).collect();
    }
    names
}

/// Whether the session has a view, or a table that may keep a type or a sequence from being dropped.
pub(crate) fn has_dependents(snapshot: &Snapshot) -> bool {
    let mut tables = snapshot.temporary_tables().into_iter().filter_map(|id| snapshot.table_by_id(id));
    !snapshot.temporary_views().is_empty()
        || tables.any(|it| {
            it.properties.may_name_relations() || it.dependencies().any(|(_, needed)| needed.origin() != it.origin)
        })
}
