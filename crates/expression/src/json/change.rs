//! What only a `jsonb` can do: contain another, and be changed. All documents here are open.

use hashbrown::HashSet;
use model::{Error, Result, SqlState};

use super::{Node, Shape, binary::*, deeper, index};
use crate::array::{Items, items};

/// From here on, the scalars of an array are looked up in a table.
const LONG_ARRAY_ELEMENTS: usize = 16;

/// `outer @> inner`.
pub fn contains(outer: Binary, inner: Binary) -> Result<bool> {
    // Only at the top does an array contain a scalar.
    match outer.shape() == Shape::Array && inner.shape().is_scalar() {
        true => Ok(outer.children().any(|element| element.scalar_key() == inner.scalar_key())),
        false => covers(outer, inner, 0),
    }
}

fn covers(outer: Binary, inner: Binary, depth: usize) -> Result<bool> {
    if inner.shape().is_scalar() || outer.shape() != inner.shape() {
        return Ok(outer.scalar_key() == inner.scalar_key());
    }
    let depth = deeper(depth)?;
    if inner.shape() == Shape::Object {
        let mut pairs = outer.pairs();
        for (key, wanted) in inner.pairs() {
            match pairs.find(|(own, _)| own.0 == key.0) {
                Some((_, value)) if covers(value, wanted, depth)? => {}
                _ => return Ok(false),
            }
        }
        return Ok(true);
    }
    let scalars = outer.children().filter(|element| element.shape().is_scalar()).map(Binary::scalar_key);
    let scalars: Option<HashSet<_>> = (inner.length() > LONG_ARRAY_ELEMENTS).then(|| scalars.collect());
    for wanted in inner.children() {
        memory::check()?;
        let is_found = match &scalars {
            Some(scalars) if wanted.shape().is_scalar() => scalars.contains(&wanted.scalar_key()),
            _ => {
                let mut answers = outer.children().map(|element| covers(element, wanted, depth));
                answers.find(|answer| !matches!(answer, Ok(false))).unwrap_or(Ok(false))?
            }
        };
        if !is_found {
            return Ok(false);
        }
    }
    Ok(true)
}

/// `document ? key`.
pub fn has(document: Binary, key: &str) -> bool {
    let is_it = |node: Binary| node.string() == Some(key.as_bytes());
    match document.shape() {
        Shape::Object => document.pairs().any(|(own, _)| is_it(own)),
        _ => is_it(document) || document.children().any(is_it),
    }
}

pub fn concatenate(left: Binary, right: Binary) -> Vec<u8> {
    fn elements(node: Binary<'_>) -> impl Iterator<Item = Binary<'_>> {
        let is_array = node.shape() == Shape::Array;
        node.children().take_while(move |_| is_array).chain((!is_array).then_some(node))
    }
    if left.shape() != Shape::Object || right.shape() != Shape::Object {
        return container(ARRAY, elements(left).chain(elements(right)));
    }
    let (mut ours, mut theirs) = (left.pairs().peekable(), right.pairs().peekable());
    let merged = std::iter::from_fn(|| {
        let Some(&(key, _)) = theirs.peek() else { return ours.next() };
        ours.next_if(|(own, _)| own.0 == key.0);
        ours.next_if(|(own, _)| key_order(own.0) < key_order(key.0)).or_else(|| theirs.next())
    });
    container(OBJECT, merged.flat_map(<[_; 2]>::from))
}

/// An object without some keys, or an array without some strings.
pub fn without(document: Binary, is_unwanted: impl Fn(&[u8]) -> bool) -> Result<Vec<u8>> {
    let stays = |node: &Binary| !node.string().is_some_and(&is_unwanted);
    match document.shape() {
        Shape::Object => Ok(container(OBJECT, document.pairs().filter(|(key, _)| stays(key)).flat_map(<[_; 2]>::from))),
        Shape::Array => Ok(container(ARRAY, document.children().filter(stays))),
        _ => Err(invalid("cannot delete from scalar")),
    }
}

pub fn without_element(document: Binary, index: i32) -> Result<Vec<u8>> {
    let at = i64::from(index) + if index < 0 { document.length() as i64 } else { 0 };
    match document.shape() {
        Shape::Array => Ok(container(ARRAY, document.children().zip(0..).filter(|it| it.1 != at).map(|it| it.0))),
        Shape::Object => Err(invalid("cannot delete from object using integer index")),
        _ => Err(invalid("cannot delete from scalar")),
    }
}

/// What to do where a path ends.
#[derive(Clone, Copy)]
pub enum Edit<'a> {
    Delete,
    Set { new: Binary<'a>, creates: bool },
    Insert { new: Binary<'a>, after: bool },
}

/// `path` is an array of texts.
pub fn edit(document: Binary, path: &[u8], edit: Edit) -> Result<Vec<u8>> {
    match edit {
        Edit::Delete if document.shape().is_scalar() => Err(invalid("cannot delete path in scalar")),
        _ if document.shape().is_scalar() => Err(invalid("cannot set path in scalar")),
        Edit::Delete | Edit::Set { creates: false, .. } if document.length() == 0 => Ok(document.0.into()),
        _ => edited(document, items(path), 0, edit),
    }
}

fn edited(node: Binary, mut path: Items, depth: usize, edit: Edit) -> Result<Vec<u8>> {
    let (Some(step), depth) = (path.next(), deeper(depth)?) else { return Ok(node.0.into()) };
    let fault = |state, what: &str| Error::new(state, format!("path element at position {depth} is {what}"));
    let step = step.text().ok_or_else(|| fault(SqlState::NULL_VALUE_NOT_ALLOWED, "null"))?;
    memory::check()?;
    let key = [&[STRING], step.as_bytes(), &[0]].concat();
    // Where the step's children are or would be, and whether they are there.
    let (at, is_found, key) = match node.shape() {
        Shape::Object => {
            let before = node.pairs().take_while(|(own, _)| key_order(own.0) < key_order(&key)).count();
            (2 * before, node.field(step)?.is_some(), Some(Binary(&key)))
        }
        Shape::Array => {
            let index =
                index(step).ok_or_else(|| fault(SqlState::INVALID_TEXT, &format!("not an integer: \"{step}\"")))?;
            let length = node.length() as i64;
            let at = i64::from(index) + if index < 0 { length } else { 0 };
            (at.clamp(0, length) as usize, (0..length).contains(&at), None)
        }
        _ => return Ok(node.0.into()),
    };
    let width = 1 + usize::from(key.is_some());
    let spliced = |at: usize, removed: usize, new: Option<Binary>| {
        let added = new.into_iter().flat_map(|new| key.into_iter().chain([new]));
        container(node.0[0], node.children().take(at).chain(added).chain(node.children().skip(at + removed)))
    };
    Ok(match (edit, is_found) {
        _ if path.clone().next().is_some() => match node.children().nth(at + width - 1).filter(|_| is_found) {
            Some(child) => spliced(at, width, Some(Binary(&edited(child, path, depth, edit)?))),
            None => node.0.into(),
        },
        (Edit::Delete | Edit::Set { creates: false, .. }, false) => node.0.into(),
        (Edit::Set { new, .. } | Edit::Insert { new, .. }, false) => spliced(at, 0, Some(new)),
        (Edit::Delete, true) => spliced(at, width, None),
        (Edit::Set { new, .. }, true) => spliced(at, width, Some(new)),
        (Edit::Insert { .. }, true) if key.is_some() => return Err(invalid("cannot replace existing key")),
        (Edit::Insert { new, after }, true) => spliced(at + usize::from(after), 0, Some(new)),
    })
}

fn invalid(message: &str) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
