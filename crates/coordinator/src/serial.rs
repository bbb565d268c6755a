//! SERIALIZABLE and FOR UPDATE, by validation at the commit (journal 3360).
//!
//! A writer commits only if no table or definition that it has read has changed since its snapshot. It could then have run whole at its
//! commit. A transaction that writes nothing could have run whole at its snapshot, and needs no check.

use std::collections::BTreeSet;

use catalog::{Change, DERIVED_SCHEMA, Premise, Snapshot};
use model::{ClusterVersion, Error, FullName, Result, TableId, temporary::is_temporary};

#[derive(Default)]
pub struct Serial {
    /// Unknown until the transaction starts.
    pub is_asked_for: Option<bool>,
    /// It has read with FOR UPDATE or FOR SHARE. Its client may act on those rows elsewhere, so it is checked even if it
    /// writes nothing.
    pub has_locked: bool,
    /// As `has_locked`, for a statement that may turn out to be all of the transaction.
    pub has_locked_unless_alone: bool,
    /// The tables that its statements name, also through views, whether or not their plans then read them.
    named: BTreeSet<TableId>,
    /// These five are as in `sql::Premises`.
    views: BTreeSet<FullName>,
    absent_schemas: BTreeSet<String>,
    has_read_definitions: bool,
    rests_on_names: bool,
    has_read_unversioned: bool,
}

impl Serial {
    /// For a statement that has been bound. It fails if the transaction could not be checked.
    pub fn note(&mut self, premises: sql::Premises, is_writing: bool) -> Result<()> {
        self.named.extend(premises.tables);
        self.views.extend(premises.views.into_iter().filter(|name| !is_temporary(&name.schema)));
        self.absent_schemas.extend(premises.absent_schemas.into_iter().filter(|name| !is_temporary(name)));
        self.has_read_definitions |= premises.reads_definitions;
        self.rests_on_names |= premises.rests_on_names;
        self.has_read_unversioned |= premises.reads_unversioned;
        if is_writing && self.has_read_unversioned && self.is_asked_for == Some(true) {
            return Err(Error::unsupported(
                "a SERIALIZABLE transaction that writes, and reads files or a view in shardline,",
            )
            .with_detail("Its commit could not tell whether they have changed.")
            .with_hint("Use REPEATABLE READ, or COPY FROM."));
        }
        Ok(())
    }

    /// A name that could not be resolved tells of the catalog too, and a savepoint lets the transaction go on.
    pub fn note_unbound(&mut self, error: &Error) {
        self.rests_on_names |= ["42", "3F"].iter().any(|class| error.state.as_str().starts_with(class));
    }

    /// `snapshot` is without the transaction's own changes.
    pub(crate) fn premises(
        &self,
        snapshot: &Snapshot,
        (scanned, written): (&BTreeSet<TableId>, impl Iterator<Item = TableId>),
        has_written: bool,
    ) -> Vec<Change> {
        let is_serializable = self.is_asked_for == Some(true);
        if !(self.has_locked || has_written && is_serializable) {
            return Vec::new();
        }
        let require = |premise| Change::Require { premise, since: snapshot.version() };
        let read = &self.named | scanned;
        // The rows that it has written follow from their table's defaults and constraints.
        let tables = (&read | &written.collect()).into_iter().filter_map(|id| snapshot.table_by_id(id));
        let mut premises = Vec::new();
        for table in tables.filter(|table| table.schema != DERIVED_SCHEMA && !is_temporary(&table.schema)) {
            // A table that is dropped or rewritten passes the first of these.
            premises.extend(read.contains(&table.id).then(|| require(Premise::NotWritten(table.id))));
            premises.push(Change::ExpectToDrop(table));
        }
        premises.extend(self.views.iter().map(|name| require(Premise::SameView(name.clone()))));
        let absent_schemas = self.absent_schemas.iter().filter(|_| is_serializable);
        premises.extend(absent_schemas.map(|name| require(Premise::SameSchema(name.clone()))));
        // An older cluster refuses this premise. Names do not count for FOR UPDATE, which any definition anywhere would fail.
        let is_checkable = snapshot.cluster_version() >= ClusterVersion::V10;
        if self.has_read_definitions && (is_serializable || is_checkable)
            || self.rests_on_names && is_serializable && is_checkable
        {
            premises.push(require(Premise::SameDefinitions));
        }
        premises
    }
}
