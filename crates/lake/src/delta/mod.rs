//! Delta Lake, in its reader versions 1 to 3.
//!
//! The log is replayed from its newest commit back to a checkpoint. The first action that is met for a file decides.

mod add;
mod log;
mod schema;

use std::collections::HashSet;

use add::FileAction;
use anyhow::{Context, Result};
use log::Segment;
use schema::Table;
use serde_json::Value as Json;

use crate::{Moment, Snapshot, Store, parse_json, text_in, unsupported};

/// What is read of a checkpoint's actions.
const ADD: [&str; 5] = ["path", "partitionValues", "size", "stats", "deletionVector"];
const METADATA: [&str; 4] = ["format", "schemaString", "partitionColumns", "configuration"];
const PROTOCOL: [&str; 2] = ["minReaderVersion", "readerFeatures"];

/// With the number of its version. The listing may take `most_bytes`.
pub fn snapshot(store: &dyn Store, folder: &str, moment: &Moment, most_bytes: usize) -> Result<(Snapshot, i64)> {
    let wanted = match moment {
        Moment::Current => None,
        Moment::Number(version) => Some(*version),
        Moment::Named(_) | Moment::Time(_) => {
            return unsupported("choosing a Delta version by anything but its number");
        }
    };
    let Segment { version, checkpoint, mut commits } = Segment::find(store, folder, wanted)?;
    let found = Snapshot::new(most_bytes);
    let (protocol, metadata, decided, added, adds, sidecars) = Default::default();
    let mut replay = Replay { folder, found, protocol, metadata, decided, added, adds, sidecars };

    commits.reverse();
    let (in_json, mut in_parquet): (Vec<_>, _) = checkpoint.into_iter().partition(|path| path.ends_with(".json"));
    commits.extend(in_json);
    let unread = |path: &str| format!("cannot read {path}");
    store.read_each(&commits, &mut |at, text| replay.commit(&text).with_context(|| unread(&commits[at])))?;
    for path in &in_parquet {
        for (name, members) in [("protocol", &PROTOCOL[..]), ("metaData", &METADATA), ("sidecar", &["path"])] {
            let each = &mut |text: &[u8]| replay.note(name, parse_json(text)?);
            store.parquet_values(path, name, members, each).with_context(|| unread(path))?;
        }
    }

    let (protocol, metadata) =
        replay.protocol.take().zip(replay.metadata.take()).context("the log defines no table")?;
    let table = Table::parse(&protocol, &metadata)?;
    (replay.found.columns, replay.found.table.uses_ids) = (table.columns.clone(), table.uses_ids);
    for add in std::mem::take(&mut replay.adds) {
        add::list(store, folder, &table, &parse_json(add.as_bytes())?, &mut replay.found)?;
    }
    in_parquet.append(&mut replay.sidecars);
    for path in &in_parquet {
        let each = &mut |text: &[u8]| {
            let add = parse_json(text)?;
            match replay.is_live(&FileAction::of(folder, &add)?) {
                true => add::list(store, folder, &table, &add, &mut replay.found),
                false => Ok(()),
            }
        };
        store.parquet_values(path, "add", &ADD, each).with_context(|| unread(path))?;
    }
    Ok((replay.found, version))
}

struct Replay<'a> {
    folder: &'a str,
    found: Snapshot,
    protocol: Option<Json>,
    metadata: Option<Json>,
    /// The files that a newer commit has removed, and the paths that one has added.
    decided: HashSet<FileAction>,
    added: HashSet<String>,
    /// Live ones, as text. They wait for the schema, which may be older than they are.
    adds: Vec<String>,
    sidecars: Vec<String>,
}

impl Replay<'_> {
    fn is_live(&self, add: &FileAction) -> bool {
        !self.decided.contains(add) && !self.added.contains(&add.path)
    }

    /// Its actions have no order among themselves.
    fn commit(&mut self, text: &[u8]) -> Result<()> {
        anyhow::ensure!(!text.trim_ascii().is_empty(), "it is empty");
        let mut removed = Vec::new();
        for line in text.split(|&byte| byte == b'\n').filter(|line| !line.trim_ascii().is_empty()) {
            let Json::Object(actions) = parse_json(line)? else { anyhow::bail!("a line is no action") };
            for (name, action) in actions.into_iter().filter(|it| !it.1.is_null()) {
                match name.as_str() {
                    "add" => {
                        let file = FileAction::of(self.folder, &action)?;
                        if self.is_live(&file) {
                            self.found.charge(file.path.len() + line.len())?;
                            self.added.insert(file.path);
                            self.adds.push(action.to_string());
                        }
                    }
                    "remove" => {
                        let file = FileAction::of(self.folder, &action)?;
                        self.found.charge(file.path.len())?;
                        removed.push(file);
                    }
                    _ => self.note(&name, action)?,
                }
            }
        }
        self.decided.extend(removed);
        Ok(())
    }

    /// An action that a reader must know comes with a feature, so unknown ones are passed over.
    fn note(&mut self, name: &str, action: Json) -> Result<()> {
        match name {
            "protocol" => drop(self.protocol.get_or_insert(action)),
            "metaData" => drop(self.metadata.get_or_insert(action)),
            "sidecar" => {
                let path = add::resolved(&format!("{}/_delta_log/_sidecars", self.folder), text_in(&action, "path")?)?;
                self.found.charge(path.len())?;
                self.sidecars.push(path);
            }
            _ => {}
        }
        Ok(())
    }
}
