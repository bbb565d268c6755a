//! A new snapshot as a table's next metadata file, or as a request to its REST catalog.

use anyhow::Result;
use serde_json::{Value as Json, json, value::to_raw_value};

use super::{Metadata, NextSnapshot, Target};

/// How many earlier metadata files one names, unless the table says otherwise. It is the format's default.
const LOGGED_FILES: usize = 100;

impl Metadata {
    /// Whether the table has taken a try at a commit. None if the snapshots that would tell have expired.
    pub fn has_taken(&self, NextSnapshot { json: tried, .. }: &NextSnapshot) -> Result<Option<bool>> {
        let (id, sequence) = (&tried["snapshot-id"], &tried["sequence-number"]);
        if self.last_in("snapshots", |it| it["snapshot-id"] == *id || it["parent-snapshot-id"] == *id)?.is_some() {
            return Ok(Some(true));
        }
        // No two snapshots of a table have the same sequence number.
        let is_lost = self.get("last-sequence-number")?.as_i64() < sequence.as_i64()
            || self.last_in("snapshots", |it| it["sequence-number"] == *sequence)?.is_some();
        Ok(is_lost.then_some(false))
    }

    /// The text of the next file. All that an append does not change stays as it is written. `own_path` is None for a new table.
    pub fn followed_by(
        &self,
        NextSnapshot { json: snapshot, .. }: &NextSnapshot,
        own_path: Option<&str>,
    ) -> Result<Vec<u8>> {
        memory::check_room(3 * self.members.values().map(|it| it.get().len()).sum::<usize>())?;
        let (mut members, id, time) = (self.members.clone(), &snapshot["snapshot-id"], &snapshot["timestamp-ms"]);
        let most_files =
            self.get("properties")?["write.metadata.previous-versions-max"].as_str().and_then(|it| it.parse().ok());
        let mut added = vec![
            ("snapshots", snapshot.clone(), usize::MAX),
            ("snapshot-log", json!({ "snapshot-id": id, "timestamp-ms": time }), usize::MAX),
        ];
        if let Some(path) = own_path {
            let entry = json!({ "metadata-file": path, "timestamp-ms": self.get("last-updated-ms")? });
            added.push(("metadata-log", entry, most_files.unwrap_or(LOGGED_FILES)));
        }
        for (name, item, most) in added {
            let (mut list, item) = (self.list(name)?, to_raw_value(&item)?);
            list.push(&item);
            members.insert(name.into(), to_raw_value(&list[list.len().saturating_sub(most)..])?);
        }
        let mut refs = self.get("refs")?.as_object().cloned().unwrap_or_default();
        refs.insert("main".into(), self.main_at(id)?);
        let changed = [
            ("refs", &refs.into()),
            ("current-snapshot-id", id),
            ("last-sequence-number", &snapshot["sequence-number"]),
            ("last-updated-ms", time),
        ];
        for (name, value) in changed {
            members.insert(name.into(), to_raw_value::<Json>(value)?);
        }
        Ok(serde_json::to_vec(&members)?)
    }

    /// It keeps its rules for retention.
    fn main_at(&self, snapshot: &Json) -> Result<Json> {
        let mut main = self.get("refs")?["main"].as_object().cloned().unwrap_or_default();
        main.extend([("snapshot-id".into(), snapshot.clone()), ("type".into(), "branch".into())]);
        Ok(main.into())
    }

    /// For a REST catalog, which refuses it if the table has changed. If it `is_new`, this is what the catalog has staged.
    pub fn commit_request(
        &self,
        NextSnapshot { json: snapshot, .. }: &NextSnapshot,
        target: &Target,
        is_new: bool,
    ) -> Result<Json> {
        let (mut main, uuid) = (self.main_at(&snapshot["snapshot-id"])?, self.get("table-uuid")?);
        (main["action"], main["ref-name"]) = ("set-snapshot-ref".into(), "main".into());
        let mut updates = vec![json!({ "action": "add-snapshot", "snapshot": snapshot }), main];
        if !is_new {
            let requirements = json!([
                { "type": "assert-table-uuid", "uuid": uuid },
                { "type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": snapshot["parent-snapshot-id"] },
                { "type": "assert-current-schema-id", "current-schema-id": snapshot["schema-id"] },
            ]);
            return Ok(json!({ "requirements": requirements, "updates": updates }));
        }
        // The id -1 stands for what was added last.
        let definition = [
            json!({ "action": "assign-uuid", "uuid": uuid }),
            json!({ "action": "upgrade-format-version", "format-version": self.format()? }),
            json!({ "action": "add-schema", "schema": target.schema, "last-column-id": self.get("last-column-id")? }),
            json!({ "action": "set-current-schema", "schema-id": -1 }),
            json!({ "action": "add-spec", "spec": target.spec }),
            json!({ "action": "set-default-spec", "spec-id": -1 }),
            json!({ "action": "add-sort-order", "sort-order": { "order-id": 0, "fields": [] } }),
            json!({ "action": "set-default-sort-order", "sort-order-id": -1 }),
            json!({ "action": "set-location", "location": target.folder }),
            json!({ "action": "set-properties", "updates": self.get("properties")?.as_object().cloned().unwrap_or_default() }),
        ];
        updates.splice(..0, definition);
        Ok(json!({ "requirements": [{ "type": "assert-create" }], "updates": updates }))
    }
}
