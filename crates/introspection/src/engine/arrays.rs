//! Arrays of one dimension, in PostgreSQL's text form.

use model::{Error, Result};

pub fn print(items: &[Option<String>]) -> String {
    let is_plain = |text: &str| {
        let special = |c: char| c.is_ascii_whitespace() || "{},\"\\".contains(c);
        !text.is_empty() && !text.eq_ignore_ascii_case("null") && !text.contains(special)
    };
    let items = items.iter().map(|item| match item {
        None => "NULL".into(),
        Some(text) if is_plain(text) => text.clone(),
        Some(text) => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
    });
    format!("{{{}}}", items.collect::<Vec<String>>().join(","))
}

pub fn read(text: &str) -> Result<Vec<Option<String>>> {
    elements(text).ok_or_else(|| Error::unsupported(format_args!("the array \"{text:.100}\"")))
}

fn elements(literal: &str) -> Option<Vec<Option<String>>> {
    let inside = literal.trim().strip_prefix('{')?.strip_suffix('}')?.trim_start();
    let (mut letters, mut elements) = (inside.chars(), Vec::new());
    // Spaces at the end count only as far as they were quoted or escaped.
    let (mut element, mut in_quotes, mut protected_bytes) = (String::new(), false, None);
    if inside.is_empty() {
        return Some(elements);
    }
    loop {
        match letters.next() {
            end @ (None | Some(',')) if !in_quotes => {
                element.truncate(element.trim_end().len().max(protected_bytes.unwrap_or(0)));
                let is_null = protected_bytes.take().is_none() && element.eq_ignore_ascii_case("null");
                elements.push(Some(std::mem::take(&mut element)).filter(|_| !is_null));
                if end.is_none() {
                    return Some(elements);
                }
            }
            Some('"') => (in_quotes, protected_bytes) = (!in_quotes, Some(element.len())),
            Some('\\') => {
                element.push(letters.next()?);
                protected_bytes = Some(element.len());
            }
            Some('{' | '}') if !in_quotes => return None,
            Some(space) if space.is_ascii_whitespace() && !in_quotes && element.is_empty() => {}
            letter => element.push(letter?),
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn quotes_spaces_and_nulls_are_read_as_in_postgres() {
        let found = super::elements(r#"{"r", a b , " c,\"} ",NULL,"null",""}"#).unwrap();
        let expected = [Some("r"), Some("a b"), Some(" c,\"} "), None, Some("null"), Some("")];
        assert_eq!(found.iter().map(Option::as_deref).collect::<Vec<_>>(), expected);
        assert_eq!(super::elements("{ }"), Some(Vec::new()));
        assert_eq!(super::elements("{\"a}"), None);
    }
}
