//! A session's temporary tables are ordinary ones, in a schema that belongs to an intent and ends with it.
//!
//! The session's node renews the intent's lease. So the tables also go if that node never comes back.

use std::io;

use model::{ClusterVersion, FullName, TableId};

use super::{
    Fault, State,
    commit::Commit,
    intents::{DROPPED_AT_ONCE, REMEMBERED_OUTCOMES},
    objects::{Kind, NEWEST, Object, ObjectKey, Objects, Overlay},
    rows::{ReadRows, Rows, Space},
};
use crate::IntentId;

impl IntentId {
    /// No id is given out twice, so neither is this name.
    pub fn temporary_schema(self) -> String {
        format!("{}_{}", model::temporary::ALIAS, self.0)
    }
}

impl<R: ReadRows> Objects<'_, R> {
    /// It reads nothing of other schemas' tables.
    pub fn tables_in(&self, schema: &str) -> io::Result<Vec<TableId>> {
        // The empty name sorts first in its schema.
        let mut last = ObjectKey::TableName(FullName::new(schema, ""));
        let mut tables = Vec::from_iter(self.table_id(&last)?);
        while let Some((key, Object::Id(id))) = self.next(Kind::TableName, Some(&last))?
            && matches!(&key, ObjectKey::TableName(name) if name.schema == schema)
        {
            tables.push(id);
            last = key;
        }
        Ok(tables)
    }

    pub fn views_in(&self, schema: &str) -> io::Result<Vec<FullName>> {
        let mut last = FullName::new(schema, "");
        let mut views = Vec::from_iter(self.view(&last)?.map(|_| last.clone()));
        while let Some((ObjectKey::View(name), _)) = self.next(Kind::View, Some(&ObjectKey::View(last)))?
            && name.schema == schema
        {
            views.push(name.clone());
            last = name;
        }
        Ok(views)
    }
}

impl State {
    /// For an intent that has ended, if it has one.
    pub(super) fn discard_temporary_schema(&mut self, rows: &mut Rows, owner: IntentId) -> io::Result<()> {
        let (unchanged, schema) = (Overlay::default(), owner.temporary_schema());
        if !unchanged.over(rows, NEWEST).has_schema(&schema)? {
            return Ok(());
        }
        // A session may outlast the moment at which `begin_write` forgets its intent's outcome.
        if owner.0 + REMEMBERED_OUTCOMES <= self.ledger.intents.last.0 {
            rows.erase(&Space::Outcome.key([owner.0]))?;
        }
        // The schema goes first, so that a snapshot which has it has all of its tables.
        let mut draft = Commit::new(&self.records, self.limits, owner).draft;
        draft.objects.remove(ObjectKey::Schema(schema.clone()));
        self.publish_drops(rows, draft)?;
        if self.cluster_version() >= ClusterVersion::V9 {
            for views in unchanged.over(rows, NEWEST).views_in(&schema)?.chunks(DROPPED_AT_ONCE) {
                let mut draft = Commit::new(&self.records, self.limits, owner).draft;
                views.iter().for_each(|name| draft.objects.remove(ObjectKey::View(name.clone())));
                self.publish_drops(rows, draft)?;
            }
        }
        for tables in unchanged.over(rows, NEWEST).tables_in(&schema)?.chunks(DROPPED_AT_ONCE) {
            let mut commit = Commit::new(&self.records, self.limits, owner);
            Fault::sort(tables.iter().try_for_each(|&id| commit.drop_table(rows, id)))?.map_err(io::Error::other)?;
            self.publish_drops(rows, commit.draft)?;
        }
        Ok(())
    }
}
