//! A file's names for its columns, as a table can have them.

use std::collections::{HashMap, HashSet};

use sql::MAX_NAME_BYTES;

/// As SQL would have it, if it is too long.
pub fn cut(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}

/// Cuts names that are too long, as PostgreSQL does, and numbers those that repeat: `amount`, `amount_2`.
pub fn distinct(written: &[String]) -> Vec<String> {
    let names: Vec<_> = written.iter().map(|name| cut(name).to_owned()).collect();
    let (mut taken, mut counts): (HashSet<_>, _) = (names.iter().cloned().collect(), HashMap::new());
    let numbered = |name: String| loop {
        let count = *counts.entry(name.clone()).and_modify(|count| *count += 1).or_insert(1);
        let suffix = format!("_{count}");
        let numbered = name[..name.floor_char_boundary(MAX_NAME_BYTES - suffix.len())].to_owned() + &suffix;
        if count == 1 {
            return name;
        } else if taken.insert(numbered.clone()) {
            return numbered;
        }
    };
    names.into_iter().map(numbered).collect()
}

/// In lower case, as SQL has names that are not in quotes, except those that only their case tells apart.
pub fn folded(names: &[String]) -> Vec<String> {
    let mut counts = HashMap::new();
    names.iter().for_each(|name| *counts.entry(name.to_lowercase()).or_insert(0) += 1);
    let is_usable = |lower: &String| counts[lower] == 1 && lower.len() <= MAX_NAME_BYTES;
    names.iter().map(|name| Some(name.to_lowercase()).filter(is_usable).unwrap_or_else(|| name.clone())).collect()
}
