//! The kinds of statements that clients run, and what they have moved: what advice is drawn from.
//!
//! Statements that differ only in their constants are one habit, so a flood of lookups pushes no report out.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use model::{TableId, Type, Value};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{statement::Scope, transaction::now_micros};

/// What a node keeps. The habit that was seen longest ago goes first.
const HABITS_BYTES: usize = 128 << 10;

/// A statement must be kept whole to be planned again, so one that is longer, with its parameters, is not kept.
const MAX_STATEMENT_BYTES: usize = 8 << 10;

#[derive(Default)]
pub struct Habits(Mutex<HashMap<u64, Habit>>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Habit {
    pub shape: u64,
    /// These four are of its latest run.
    pub text: String,
    pub parameters: Vec<(Value, Type)>,
    pub search_path: Vec<String>,
    pub seen_micros: i64,
    /// Those that it read. A change of distribution changes the id, and so begins another habit.
    pub tables: Vec<TableId>,
    pub runs: u64,
    pub wire_bytes: u64,
}

impl Habits {
    /// For a statement that has succeeded.
    pub fn note(&self, scope: &Scope, text: &str, parameters: &[(Value, Type)], tables: Vec<TableId>, wire_bytes: u64) {
        // A plan that was forced says little about the layout.
        let is_natural = !scope.is_hidden && scope.settings == planner::Settings::default();
        if tables.is_empty() || !is_natural || statement_bytes(text, parameters) > MAX_STATEMENT_BYTES {
            return;
        }
        let mut habit = Habit {
            shape: shape(text, &tables),
            text: text.into(),
            parameters: parameters.to_vec(),
            search_path: scope.environment.search_path.clone(),
            seen_micros: now_micros(),
            tables,
            runs: 1,
            wire_bytes,
        };
        let mut habits = self.0.lock();
        let before = habits.remove(&habit.shape);
        let grows = before.as_ref().is_none_or(|before| before.bytes() < habit.bytes());
        before.into_iter().for_each(|before| habit.add(before));
        habits.insert(habit.shape, habit);
        while grows && habits.values().map(Habit::bytes).sum::<usize>() > HABITS_BYTES {
            let oldest = habits.values().min_by_key(|habit| habit.seen_micros).map(|habit| habit.shape);
            habits.remove(&oldest.expect("there are too many"));
        }
    }

    pub fn latest(&self, limit_bytes: usize) -> Vec<Habit> {
        let (mut habits, mut bytes) = (Vec::from_iter(self.0.lock().values().cloned()), 0);
        habits.sort_by_key(|habit| -habit.seen_micros);
        habits.retain(|habit| {
            bytes += habit.bytes();
            bytes <= limit_bytes
        });
        habits
    }
}

impl Habit {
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
