//! The kinds of statements that clients run, and what they have moved: what advice is drawn from.
//!
//! Statements that differ only in their constants have one query fingerprint, so a flood of lookups pushes no report out.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use coordinator::now_micros;
use model::{TableId, Type, Value};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Caller, Viewer};

/// What a node keeps. The fingerprint that was seen longest ago goes first.
const FINGERPRINTS_BYTES: usize = 128 << 10;

/// A statement must be kept whole to be planned again, so one that is longer, with its parameters, is not kept.
const MAX_STATEMENT_BYTES: usize = 8 << 10;

/// No user has this id.
const NOBODY: u64 = u64::MAX;

/// By their user's id and their hash.
#[derive(Default)]
pub struct Fingerprints(Mutex<HashMap<(Option<u64>, u64), QueryFingerprint>>);

#[derive(Clone, Serialize, Deserialize)]
pub struct QueryFingerprint {
    pub hash: u64,
    /// These four are of its latest run.
    pub text: String,
    pub parameters: Vec<(Value, Type)>,
    pub search_path: Vec<String>,
    pub seen_micros: i64,
    /// Those that it read. A change of distribution changes the id, and so makes another fingerprint.
    pub tables: Vec<TableId>,
    pub runs: u64,
    pub wire_bytes: u64,
}

impl Fingerprints {
    /// For a statement that has succeeded. One that `is_concealed` counts as nobody's, so only admins get advice from it.
    pub fn note(
        &self,
        (caller, is_concealed): (&Caller, bool),
        text: &str,
        parameters: &[(Value, Type)],
        tables: Vec<TableId>,
        wire_bytes: u64,
    ) {
        // A plan that was forced says little about the layout.
        let is_natural = !caller.is_hidden && caller.scope.settings == planner::Settings::default();
        if tables.is_empty() || !is_natural || statement_bytes(text, parameters) > MAX_STATEMENT_BYTES {
            return;
        }
        let mut fingerprint = QueryFingerprint {
            hash: shape(text, &tables),
            text: text.into(),
            parameters: parameters.to_vec(),
            search_path: caller.environment.search_path.clone(),
            seen_micros: now_micros(),
            tables,
            runs: 1,
            wire_bytes,
        };
        let (mut fingerprints, key) =
            (self.0.lock(), (if is_concealed { Some(NOBODY) } else { caller.user_id }, fingerprint.hash));
        let before = fingerprints.remove(&key);
        let grows = before.as_ref().is_none_or(|before| before.bytes() < fingerprint.bytes());
        before.into_iter().for_each(|before| fingerprint.add(before));
        fingerprints.insert(key, fingerprint);
        while grows && fingerprints.values().map(QueryFingerprint::bytes).sum::<usize>() > FINGERPRINTS_BYTES {
            let oldest = fingerprints.iter().min_by_key(|(_, it)| it.seen_micros).map(|(&key, _)| key);
            fingerprints.remove(&oldest.expect("there are too many"));
        }
    }

    pub fn latest(&self, viewer: Viewer, limit_bytes: usize) -> Vec<QueryFingerprint> {
        let visible = |(&(user_id, _), it): (&(_, _), &QueryFingerprint)| viewer.may_see(user_id).then(|| it.clone());
        let (mut fingerprints, mut bytes) = (Vec::from_iter(self.0.lock().iter().filter_map(visible)), 0);
        fingerprints.sort_by_key(|fingerprint| -fingerprint.seen_micros);
        fingerprints.retain(|fingerprint| {
            bytes += fingerprint.bytes();
            bytes <= limit_bytes
        });
        fingerprints
    }
}

impl QueryFingerprint {
    /// Counts other runs of the same shape.
    pub fn add(&mut self, other: Self) {
        self.runs += other.runs;
        self.wire_bytes += other.wire_bytes;
    }

    fn bytes(&self) -> usize {
        let path: usize = self.search_path.iter().map(|name| size_of_val(name) + name.len()).sum();
        size_of::<Self>() + statement_bytes(&self.text, &self.parameters) + path + size_of_val(&self.tables[..])
    }
}

fn statement_bytes(text: &str, parameters: &[(Value, Type)]) -> usize {
    let beside = |(value, _): &(Value, Type)| match value {
        Value::Text(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        _ => 0,
    };
    text.len() + size_of_val(parameters) + parameters.iter().map(beside).sum::<usize>()
}

/// A hash of the text without its strings and numbers.
fn shape(text: &str, tables: &[TableId]) -> u64 {
    let (mut kept, mut in_string, mut in_word) = (Vec::with_capacity(text.len()), false, false);
    for letter in text.bytes() {
        in_string ^= letter == b'\'';
        in_word = letter.is_ascii_alphabetic() || letter == b'_' || in_word && letter.is_ascii_digit();
        if !in_string && (in_word || !letter.is_ascii_digit()) {
            kept.push(letter);
        }
    }
    let mut hasher = DefaultHasher::new();
    (kept, tables).hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn constants_make_no_new_shape_but_names_and_tables_do() {
        let first = shape("SELECT c1 FROM t WHERE k = 15 AND s = 'it''s'", &[TableId(1)]);
        assert_eq!(first, shape("SELECT c1 FROM t WHERE k = 7 AND s = 'x''y'", &[TableId(1)]));
        assert_ne!(first, shape("SELECT c2 FROM t WHERE k = 15 AND s = 'it''s'", &[TableId(1)]));
        assert_ne!(first, shape("SELECT c1 FROM t WHERE k = 15 AND s = 'it''s'", &[TableId(2)]));
    }
}
