//! How large the catalog may grow.
//!
//! Memory does not depend on it. But every node copies all definitions when it starts, and DROP and the lists of tables
//! read all of them, so without a limit one user's mistake could make those take any time.

use std::io;

use model::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{
    objects::{self, NEWEST, Object, ObjectKey, Overlay},
    rows::ReadRows,
};
use crate::Limits;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    definitions: i64,
    bytes: i64,
}

impl Usage {
    /// The usage once the changes are made, unless they take it over a limit.
    pub fn after(self, rows: &impl ReadRows, changes: &Overlay, limits: &Limits) -> io::Result<Result<Self>> {
        let mut after = self;
        for (key, new) in changes.changes() {
            if matches!(
                key,
                ObjectKey::Table(_)
                    | ObjectKey::View(_)
                    | ObjectKey::Schema(_)
                    | ObjectKey::SchemaComment(_)
                    | ObjectKey::Bookmark(_)
            ) {
                after.count(key, objects::entry(rows, key, NEWEST)?.and_then(|(.., old)| old).as_ref(), -1);
                after.count(key, new.as_ref(), 1);
            }
        }
        let refusal = |limit: String| {
            let error = Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("the catalog can hold at most {limit}"));
            Err(error.with_hint("Drop the tables and views that are no longer needed."))
        };
        Ok(if after.definitions > limits.definitions.max(self.definitions) {
            refusal(format!("{} schemas, tables and views", limits.definitions))
        } else if after.bytes > limits.definition_bytes.max(self.bytes) {
            refusal(format!("{} MiB of definitions of tables and views", limits.definition_bytes >> 20))
        } else {
            Ok(after)
        })
    }

    pub(super) fn count(&mut self, key: &ObjectKey, object: Option<&Object>, sign: i64) {
        // Derived tables are few, and must not take the room of a user's.
        let is_derived = |object: &Object| matches!(object, Object::Table(it) if it.schema == crate::DERIVED_SCHEMA);
        if let Some(object) = object.filter(|object| !is_derived(object)) {
            self.definitions += sign;
            self.bytes += sign * model::encoded_len(&(key, object)) as i64;
        }
    }
}
