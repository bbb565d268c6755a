//! The operators and functions that read or change a `json` or a `jsonb`. Those whose names end in `_set` are as in `sets`.

use hashbrown::HashSet;
use model::{Element, Result, Type};

use super::{Builtin, fallible, kinds::*, total};
use crate::{
    array::{Draft, items},
    json::{
        Node, Parser, Shape,
        binary::{Binary, open},
        change::{self, Edit, edit},
        text::Written,
        write::write_without_nulls,
    },
};

const JSONS: Type = Type::Array(Element::Json);
const JSONBS: Type = Type::Array(Element::Jsonb);

/// The root of a stored `jsonb`, for the rest of the statement that it stands in.
macro_rules! root {
    ($stored:expr) => {
        Binary(&open($stored))
    };
}

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    fallible!("-> json_object_field", (it: Json, key: Text) -> Json, it.field(key)?),
    total!("-> json_array_element", (it: Json, index: Int) -> Json, it.element(index)),
    fallible!("#>", (it: Json, path: List) -> Json, it.follow(path)?),
    fallible!("->> json_object_field_text", (it: Json, key: Text) -> Text, text_of(it.field(key)?)?),
    fallible!("->> json_array_element_text", (it: Json, index: Int) -> Text, text_of(it.element(index))?),
    fallible!("#>>", (it: Json, path: List) -> Text, text_of(it.follow(path)?)?),
    total!("json_typeof", (it: Json) -> Text, it.shape().name()),
    fallible!("json_array_length", (it: Json) -> Int, expect(it, Shape::Array, "get the array length of")?.length() as i32),
    fallible!("json_strip_nulls", (it: Json) -> Json, Some(Written(&without_nulls(it)?))),

    total!("-> jsonb_object_field", (it: Jsonb, key: Text) -> Jsonb, root!(it).field(key)?),
    total!("-> jsonb_array_element", (it: Jsonb, index: Int) -> Jsonb, element_or_scalar(root!(it), index)),
    total!("#>", (it: Jsonb, path: List) -> Jsonb, root!(it).follow(path)?),
    total!("->> jsonb_object_field_text", (it: Jsonb, key: Text) -> Text, text_of(root!(it).field(key)?)?),
    total!("->> jsonb_array_element_text", (it: Jsonb, index: Int) -> Text, text_of(element_or_scalar(root!(it), index))?),
    total!("#>>", (it: Jsonb, path: List) -> Text, text_of(root!(it).follow(path)?)?),
    total!("jsonb_typeof", (it: Jsonb) -> Text, root!(it).shape().name()),
    fallible!("jsonb_array_length", (it: Jsonb) -> Int,
        expect(root!(it), Shape::Array, "get the array length of")?.length() as i32),
    fallible!("jsonb_strip_nulls", (it: Jsonb) -> Jsonb, root!(Parser::default().parse(&without_nulls(root!(it))?)?)),
    total!("jsonb_pretty", (it: Jsonb) -> Text, indented(root!(it))),

    total!("@> jsonb_contains", (outer: Jsonb, inner: Jsonb) -> Bool, change::contains(root!(outer), root!(inner))?),
    total!("<@ jsonb_contained", (inner: Jsonb, outer: Jsonb) -> Bool, change::contains(root!(outer), root!(inner))?),
    total!("? jsonb_exists", (it: Jsonb, key: Text) -> Bool, change::has(root!(it), key)),
    total!("?| jsonb_exists_any", (it: Jsonb, keys: List) -> Bool, has_any(root!(it), keys, true)?),
    total!("?& jsonb_exists_all", (it: Jsonb, keys: List) -> Bool, !has_any(root!(it), keys, false)?),
    total!("|| jsonb_concat", (left: Jsonb, right: Jsonb) -> Jsonb, Binary(&change::concatenate(root!(left), root!(right)))),
    fallible!("-", (it: Jsonb, key: Text) -> Jsonb, Binary(&change::without(root!(it), |own| own == key.as_bytes())?)),
    fallible!("-", (it: Jsonb, keys: List) -> Jsonb, Binary(&without_all(root!(it), keys)?)),
    fallible!("-", (it: Jsonb, index: Int) -> Jsonb, Binary(&change::without_element(root!(it), index)?)),
    fallible!("#- jsonb_delete_path", (it: Jsonb, path: List) -> Jsonb, Binary(&edit(root!(it), path, Edit::Delete)?)),
    fallible!("jsonb_set", (it: Jsonb, path: List, new: Jsonb, creates: Bool) -> Jsonb,
        Binary(&edit(root!(it), path, Edit::Set { new: root!(new), creates })?)),
    fallible!("jsonb_insert", (it: Jsonb, path: List, new: Jsonb, after: Bool) -> Jsonb,
        Binary(&edit(root!(it), path, Edit::Insert { new: root!(new), after })?)),

    fallible!("json_array_elements_set", (it: Json) -> List, filled(|out| nodes(elements(it)?, out))).returning(|_| JSONS),
    fallible!("json_array_elements_text_set", (it: Json) -> List, filled(|out| texts(elements(it)?, out))),
    fallible!("json_object_keys_set", (it: Json) -> List, filled(|out| texts(sides(it, 0)?, out))),
    fallible!("json_each_set", (it: Json) -> List, filled(|out| nodes(sides(it, 1)?, out))).returning(|_| JSONS),
    fallible!("json_each_text_set", (it: Json) -> List, filled(|out| texts(sides(it, 1)?, out))),
    fallible!("jsonb_array_elements_set", (it: Jsonb) -> List, filled(|out| nodes(elements(root!(it))?, out)))
        .returning(|_| JSONBS),
    fallible!("jsonb_array_elements_text_set", (it: Jsonb) -> List, filled(|out| texts(elements(root!(it))?, out))),
    fallible!("jsonb_object_keys_set", (it: Jsonb) -> List, filled(|out| texts(sides(root!(it), 0)?, out))),
    fallible!("jsonb_each_set", (it: Jsonb) -> List, filled(|out| nodes(sides(root!(it), 1)?, out))).returning(|_| JSONBS),
    fallible!("jsonb_each_text_set", (it: Jsonb) -> List, filled(|out| texts(sides(root!(it), 1)?, out))),
];

#[inline]
fn text_of<'a>(node: Option<impl Node<'a>>) -> Result<Option<std::borrow::Cow<'a, str>>> {
    node.map_or(Ok(None), Node::text)
}

/// To PostgreSQL, a `jsonb` that is a scalar is an array of one.
fn element_or_scalar(node: Binary, index: i32) -> Option<Binary> {
    if node.shape().is_scalar() && matches!(index, 0 | -1) { Some(node) } else { node.element(index) }
}

pub fn expect<'a, N: Node<'a>>(node: N, shape: Shape, task: &str) -> Result<N> {
    if node.shape() == shape { Ok(node) } else { Err(invalid(format!("cannot {task} a JSON {}", node.shape().name()))) }
}

fn elements<'a, N: Node<'a>>(array: N) -> Result<impl Iterator<Item = N>> {
    Ok(expect(array, Shape::Array, "extract elements from")?.children())
}

/// An object's keys or, with `side` 1, its values.
fn sides<'a, N: Node<'a>>(object: N, side: usize) -> Result<impl Iterator<Item = N>> {
    Ok(expect(object, Shape::Object, "extract keys from")?.children().skip(side).step_by(2))
}

fn nodes<'a>(nodes: impl Iterator<Item = impl Node<'a>>, out: &mut Draft) -> Result<()> {
    let mut scratch = Vec::new();
    nodes.for_each(|node| node.push_to(out, &mut scratch));
    Ok(())
}

fn texts<'a>(mut nodes: impl Iterator<Item = impl Node<'a>>, out: &mut Draft) -> Result<()> {
    nodes.try_for_each(|node| node.text().map(|text| out.push_text(text.as_deref())))
}

fn without_nulls<'a>(node: impl Node<'a>) -> Result<String> {
    let mut text = Vec::new();
    write_without_nulls(node, 0, &mut text)?;
    String::from_utf8(text).map_err(model::Error::internal)
}

fn indented(node: Binary) -> Option<String> {
    let mut text = Vec::new();
    node.write(true, &mut text);
    String::from_utf8(text).ok()
}

/// Whether one of `keys` is in the document or, without `is_present`, is not.
fn has_any(document: Binary, keys: &[u8], is_present: bool) -> Result<bool> {
    for key in items(keys).filter_map(|key| key.text()) {
        memory::check()?;
        if change::has(document, key) == is_present {
            return Ok(true);
        }
    }
    Ok(false)
}

fn without_all(document: Binary, keys: &[u8]) -> Result<Vec<u8>> {
    let keys: HashSet<_> = items(keys).filter_map(|key| key.text()).map(str::as_bytes).collect();
    change::without(document, |own| keys.contains(own))
}
