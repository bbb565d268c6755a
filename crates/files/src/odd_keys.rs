//! Keys that S3 allows and `object_store` does not: those with a control character, or with a segment that is empty,
//! `.` or `..`.
//!
//! The library fails a whole listing for one such key. So each is given a mark in place of what is odd, and only a
//! statement that would read it fails.

use std::{borrow::Cow, sync::LazyLock};

use regex::{Captures, Regex};

/// Unicode reserves it for a program's own use.
const MARK: &str = "\u{fdd0}";

static KEY: LazyLock<Regex> = LazyLock::new(|| Regex::new("<Key>([^<]*)</Key>").expect("it is valid"));

/// As it stands, or as XML escapes it.
static CONTROL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)[\x00-\x1f\x7f]|&#x0*(1?[0-9a-f]|7f);|&#0*([12]?[0-9]|3[01]|127);").expect("it is valid")
});

/// A page of a listing, with its odd keys marked.
pub fn marked(page: &str) -> Cow<'_, str> {
    KEY.replace_all(page, |found: &Captures| {
        let key = CONTROL.replace_all(&found[1], MARK);
        let last = key.matches('/').count();
        let segments = key.split('/').enumerate().map(|(at, segment)| match segment {
            "" if at == 0 || at == last => segment,
            "" | "." | ".." => MARK,
            _ => segment,
        });
        format!("<Key>{}</Key>", Vec::from_iter(segments).join("/"))
    })
}

pub fn is_marked(key: &str) -> bool {
    key.contains(MARK)
}

/// The name that a user would take the key to have, such as `a/b` for `a//b`.
pub fn plain(key: &str) -> String {
    Vec::from_iter(key.split('/').filter(|&segment| segment != MARK)).join("/").replace(MARK, "")
}

#[cfg(test)]
mod tests {
    use object_store::path::Path;

    use super::*;

    #[test]
    fn only_keys_that_the_library_refuses_are_marked() {
        let cases = [
            ("a/b&amp;&#39;é.csv", None),
            ("/a/", None),
            ("a//b", Some("a/b")),
            ("a/./b///c", Some("a/b/c")),
            ("a/b\t&#x1;&#13;&#x7F;.csv", Some("a/b.csv")),
        ];
        for (key, meant) in cases {
            let page = marked(&format!("<Key>{key}</Key>")).into_owned();
            let listed = page.trim_start_matches("<Key>").trim_end_matches("</Key>");
            Path::parse(listed).unwrap();
            assert_eq!((is_marked(listed), plain(listed)), (meant.is_some(), meant.unwrap_or(key).to_owned()));
        }
    }
}
