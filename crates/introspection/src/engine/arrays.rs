//! Arrays in PostgreSQL's text form. The library's rule keeps the quotes and spaces of their elements.

use sqlparser::ast::{Expr, Value};

use super::syntax::{null, text, unnested};

/// `left = ANY ('{..}')` as a list, if `array` is such a literal of one dimension.
pub fn in_literal(left: &Expr, array: &Expr, negated: bool) -> Option<Expr> {
    let list = items(array)?;
    Some(match list.is_empty() {
        true => Expr::value(Value::Boolean(negated)),
        false => Expr::InList { expr: Box::new(left.clone()), list, negated },
    })
}

/// Of such a literal. DataFusion would cast it to an array of one item.
pub fn items(array: &Expr) -> Option<Vec<Expr>> {
    match unnested(array) {
        Expr::Cast { expr, .. } => items(expr),
        Expr::Value(value) => {
            let elements = elements(&value.value.clone().into_string()?)?;
            Some(elements.into_iter().map(|element| element.map_or_else(null, text)).collect())
        }
        _ => None,
    }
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
