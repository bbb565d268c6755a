//! Nested columns. A list of plain values is an array, and any other nesting is a `jsonb` document.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, StringBuilder, StructArray, UInt32Array},
    buffer::{NullBuffer, OffsetBuffer},
    compute::take,
    datatypes::{DataType, Field, FieldRef},
};
use expression::{JsonWriter, TimeZone};
use formats::columns::{self, FIXED_BYTES};
use model::{BATCH_BYTES, BATCH_ROWS, Error, Result, Type};

use super::{GroupReader, ParquetFile};

pub fn sql_type(field: &Field) -> Result<Type> {
    fn check(field: &Field) -> Result<()> {
        match field.data_type() {
            DataType::List(item) | DataType::Map(item, _) => check(item),
            DataType::Struct(fields) => fields.iter().try_for_each(|field| check(field)),
            _ => columns::sql_type(field).map(drop),
        }
    }
    let field = &map_leaves(field, &mut |leaf| match leaf.data_type() {
        DataType::Utf8View => leaf.with_data_type(DataType::Utf8),
        DataType::BinaryView => leaf.with_data_type(DataType::Binary),
        _ => leaf,
    });
    columns::sql_type(field).or_else(|_| check(field).map(|()| Type::Jsonb))
}

/// The field with `change` applied to each of its plain values in turn, and with only one kind of list.
pub fn map_leaves(field: &Field, change: &mut dyn FnMut(Field) -> Field) -> Field {
    let mut inner = |field: &FieldRef| Arc::new(map_leaves(field, change));
    let ty = match field.data_type() {
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::ListView(item)
        | DataType::LargeListView(item) => DataType::List(inner(item)),
        DataType::Map(entries, is_sorted) => DataType::Map(inner(entries), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(inner).collect()),
        // The library misreads a column that was once a dictionary of fixed-width bytes, if it is asked for one again.
        DataType::Dictionary(_, values) => return map_leaves(&field.clone().with_data_type(*values.clone()), change),
        _ => return change(field.clone()),
    };
    field.clone().with_data_type(ty)
}

/// Those of the `children` of an array of this type.
fn child_fields(ty: &DataType) -> &[FieldRef] {
    match ty {
        DataType::List(item) => std::slice::from_ref(item),
        DataType::Map(entries, _) => child_fields(entries.data_type()),
        DataType::Struct(fields) => fields,
        _ => &[],
    }
}

/// The arrays right below this one, and for a list or a map, where each row is in them.
fn children(array: &dyn Array) -> (&[ArrayRef], Option<&OffsetBuffer<i32>>) {
    match array.data_type() {
        DataType::List(_) => (std::slice::from_ref(array.as_list::<i32>().values()), Some(array.as_list().offsets())),
        DataType::Map(..) => (array.as_map().entries().columns(), Some(array.as_map().offsets())),
        DataType::Struct(_) => (array.as_struct().columns(), None),
        _ => (&[], None),
    }
}

/// The array, if it is plain, or else the plain ones within it.
pub fn leaves(array: &ArrayRef) -> Vec<ArrayRef> {
    if array.data_type().is_nested() {
        children(array).0.iter().flat_map(leaves).collect()
    } else {
        vec![array.clone()]
    }
}

/// About what these rows take once they are converted.
pub fn bytes(array: &dyn Array, rows: Range<usize>) -> usize {
    let lengths = |views: &[u128]| views[rows.clone()].iter().map(|&view| view as u32 as usize).sum();
    let own_bytes = match array.data_type() {
        DataType::Utf8View => lengths(array.as_string_view().views()),
        DataType::BinaryView => lengths(array.as_binary_view().views()),
        DataType::FixedSizeBinary(width) => rows.len() * *width as usize,
        DataType::Struct(fields) => rows.len() * fields.iter().map(|field| field.name().len()).sum::<usize>(),
        _ => 0,
    };
    let (children, offsets) = children(array);
    let inner = offsets.map_or(rows.clone(), |offsets| offsets[rows.start] as usize..offsets[rows.end] as usize);
    rows.len() * FIXED_BYTES + own_bytes + children.iter().map(|child| bytes(child, inner.clone())).sum::<usize>()
}

/// Each plain value is written as `to_jsonb` would.
pub fn to_jsonb(array: &ArrayRef) -> Result<ArrayRef> {
    // A slice of a list still has the items of all other rows.
    let array = take(array, &UInt32Array::from_iter_values(0..array.len() as u32), None)?;
    let (node, mut texts, mut text) = (Node::of(&array)?, StringBuilder::new(), Vec::new());
    for row in 0..array.len() {
        text.clear();
        node.write(row, &mut text);
        texts.append_option(array.is_valid(row).then(|| str::from_utf8(&text)).transpose().map_err(Error::internal)?);
    }
    expression::from_text(&(Arc::new(texts.finish()) as ArrayRef), Type::Jsonb, TimeZone::default())
}

/// Gives `each` the structs of a column that are not NULL, as JSON with only these members. The file may lack the column.
pub fn each_as_json(
    file: &Arc<ParquetFile>,
    column: &str,
    members: &[&str],
    each: &mut dyn FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (Some((own, _)), mut text) = (file.fields().find(column), Vec::new()) else { return Ok(()) };
    for group in file.groups() {
        let mut batches = GroupReader::new(file.clone(), group.index, vec![own], BATCH_ROWS, BATCH_BYTES);
        while let Some(batch) = batches.next_batch()? {
            let Some(whole) = batch.column(0).as_struct_opt() else {
                anyhow::bail!("its column {column} is no struct")
            };
            let parts = whole.fields().iter().cloned().zip(whole.columns().iter().cloned());
            let (fields, arrays): (Vec<_>, _) = parts.filter(|it| members.contains(&it.0.name().as_str())).unzip();
            let picked = StructArray::try_new_with_length(fields.into(), arrays, whole.nulls().cloned(), whole.len())?;
            let present =
                UInt32Array::from_iter_values((0..whole.len() as u32).filter(|&row| whole.is_valid(row as usize)));
            let node = Node::of(&take(&picked, &present, None)?)?;
            for row in 0..present.len() {
                text.clear();
                node.write(row, &mut text);
                each(&text)?;
            }
        }
    }
    Ok(())
}

struct Node {
    nulls: Option<NullBuffer>,
    kind: Kind,
    children: Vec<Node>,
}

enum Kind {
    Plain(Box<JsonWriter>),
    List(OffsetBuffer<i32>),
    Map(OffsetBuffer<i32>),
    /// With the names, in quotes.
    Struct(Vec<String>),
}

impl Node {
    fn of(array: &ArrayRef) -> Result<Self> {
        Self::of_field(array, &Field::new("", array.data_type().clone(), true))
    }

    fn of_field(array: &ArrayRef, field: &Field) -> Result<Self> {
        let (children, offsets) = children(array);
        let kind = match (array.data_type(), offsets.cloned()) {
            (DataType::Map(..), Some(offsets)) => Kind::Map(offsets),
            (_, Some(offsets)) => Kind::List(offsets),
            (DataType::Struct(fields), _) => Kind::Struct(fields.iter().map(|field| quoted(field.name())).collect()),
            _ => {
                let ty = columns::sql_type(field)?;
                Kind::Plain(Box::new(JsonWriter::new(&columns::convert(array, ty)?, ty, TimeZone::default())))
            }
        };
        let children =
            children.iter().zip(child_fields(array.data_type())).map(|(it, field)| Self::of_field(it, field));
        Ok(Self { nulls: array.logical_nulls(), kind, children: children.collect::<Result<_>>()? })
    }

    fn write(&self, row: usize, out: &mut Vec<u8>) {
        let (brackets, members) = match &self.kind {
            _ if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => return out.extend(b"null"),
            Kind::Plain(writer) => return writer.write(row, out),
            Kind::List(offsets) => (b"[]", offsets[row] as usize..offsets[row + 1] as usize),
            Kind::Map(offsets) => (b"{}", offsets[row] as usize..offsets[row + 1] as usize),
            Kind::Struct(names) => (b"{}", 0..names.len()),
        };
        out.push(brackets[0]);
        for member in members.clone() {
            out.extend((member > members.start).then_some(b','));
            match &self.kind {
                Kind::Struct(names) => {
                    out.extend(names[member].bytes().chain(*b":"));
                    self.children[member].write(row, out);
                }
                Kind::Map(_) => {
                    let mut key = Vec::new();
                    self.children[0].write(member, &mut key);
                    out.extend(if key.starts_with(b"\"") {
                        key
                    } else {
                        quoted(&String::from_utf8_lossy(&key)).into()
                    });
                    out.push(b':');
                    self.children[1].write(member, out);
                }
                Kind::List(_) | Kind::Plain(_) => self.children[0].write(member, out),
            }
        }
        out.push(brackets[1]);
    }
}

fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}
