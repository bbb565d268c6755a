//! Names as they are written outside a statement's grammar: in a setting, or in SQL that we write.

use model::Result;
use sqlparser::keywords::{ALL_KEYWORDS, ALL_KEYWORDS_INDEX, RESERVED_FOR_COLUMN_ALIAS, RESERVED_FOR_TABLE_ALIAS};

use super::reader::{Name, read_all};

/// Reads the name of a table or a view that is given as text.
pub fn relation_name(text: &str) -> Result<Name> {
    read_all(text, |reader| reader.name())
}

/// Reads the value of `search_path`.
pub fn names_in_list(text: &str) -> Result<Vec<String>> {
    let name = |item: &str| match item.trim() {
        "$user" => Ok("$user".into()),
        "\"\"" => Ok(String::new()),
        item => read_all(item, |reader| reader.word()),
    };
    let mut is_quoted = false;
    let is_separator = |letter| {
        is_quoted ^= letter == '"';
        letter == ',' && !is_quoted
    };
    if text.trim().is_empty() { Ok(Vec::new()) } else { text.split(is_separator).map(name).collect() }
}

/// In quotes, unless it reads the same without.
pub fn quote_name(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|letter| matches!(letter, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    let keyword = ALL_KEYWORDS.binary_search(&name.to_uppercase().as_str()).map(|at| ALL_KEYWORDS_INDEX[at]);
    let is_reserved =
        keyword.is_ok_and(|it| RESERVED_FOR_TABLE_ALIAS.contains(&it) || RESERVED_FOR_COLUMN_ALIAS.contains(&it));
    if is_plain && !is_reserved { name.into() } else { crate::quote(name) }
}
