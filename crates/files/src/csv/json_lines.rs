//! Files with a JSON object on each line. They are cut into blocks as CSV is, and each plain value is read as a field of CSV
//! would be.

use std::{borrow::Cow, collections::HashMap, fmt};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::ArrayRef;
use indicatif::ProgressBar;
use model::Type;
use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::value::RawValue;
use sql::MAX_NAME_BYTES;

use super::{
    Block, Reading,
    infer::{Guess, Judge},
    records::{Blocks, Quoting},
};
use crate::{
    File, explained, names,
    values::{Builder, Numbers, Target},
};

/// Far more than a table can have. Objects that are used as maps would otherwise give a column for each key.
const MOST_KEYS: usize = 4096;

/// This blocks, as reading the blocks does.
pub fn open(file: &File, reading: &Reading, progress: ProgressBar) -> Result<Blocks> {
    Blocks::open(file, &Reading { quoting: Some(Quoting::None), ..reading.clone() }, progress)
}

/// The keys of a block's objects, in the order in which they appear, each with what its values are. A line that is no
/// object is passed over. The load will name it.
pub fn survey(block: &Block) -> Result<Vec<(String, Guess)>> {
    let (mut found, mut positions, mut judge) = (Vec::<(String, Guess)>::new(), HashMap::new(), Judge::default());
    for (Text(key), value) in block.lines().filter_map(|(_, line)| members(line).ok()).flatten() {
        let guess = match value.get().as_bytes() {
            b"null" => Guess::OnlyNulls,
            [b'{' | b'[', ..] => Guess::Json,
            // A number in quotes was meant as a text.
            [b'"', text @ .., _] => Some(judge.guess(text))
                .filter(|guess| matches!(guess, Guess::Date | Guess::Timestamp | Guess::TimestampTz | Guess::Uuid))
                .unwrap_or(Guess::Text),
            plain => judge.guess(plain),
        };
        let at = *positions.entry(key.clone()).or_insert(found.len());
        if at == found.len() {
            let name = names::cut(&key);
            let is_clear = name.len() + size_of::<char>() <= MAX_NAME_BYTES || found.iter().all(|it| it.0 != name);
            ensure!(is_clear, "two keys are the same in their first {MAX_NAME_BYTES} bytes: \"{name}\"");
            found.push((name.into(), guess));
        }
        found[at].1 = found[at].1.and(guess);
        ensure!(found.len() <= MOST_KEYS, "the objects have more than {MOST_KEYS} different keys");
    }
    Ok(found)
}

/// Names the first line that is no object.
pub fn check(block: &Block, file: &File) -> Result<()> {
    let mut lines = block.lines().filter(|(_, line)| !line.trim_ascii().is_empty());
    lines.try_for_each(|(number, line)| {
        members(line).map(drop).with_context(|| format!("{}, line {number}", file.location))
    })
}

pub struct JsonConverter {
    pub file_name: String,
    /// Each key that may occur, with the place of its column in `columns` if it is wanted.
    pub keys: HashMap<String, Option<usize>>,
    /// The keys that are an error, in lower case. None if all others are.
    pub refused: Option<Vec<String>>,
    /// In order, each with its position among the file's names.
    pub columns: Vec<(usize, Target)>,
}

impl JsonConverter {
    /// Gives the columns, and the line of each row.
    pub fn convert(&self, block: Block) -> Result<(Vec<ArrayRef>, Vec<u64>)> {
        let (mut builders, mut lines) = (Vec::from_iter(self.columns.iter().map(|(_, to)| to.builder())), Vec::new());
        let mut values = vec![None; builders.len()];
        for (number, line) in block.lines().filter(|(_, line)| !line.trim_ascii().is_empty()) {
            let place = || format!("{}, line {number}", self.file_name);
            self.sort_out(line, &mut values).with_context(place)?;
            for (((_, Target { column, .. }), builder), value) in
                self.columns.iter().zip(&mut builders).zip(&mut values)
            {
                let value = value.take().filter(|value| *value != "null");
                append(value, column.ty, builder).with_context(|| format!("{}, column {}", place(), column.name))?;
            }
            lines.push(number);
        }
        Ok((builders.iter_mut().map(Builder::finish).collect(), lines))
    }

    fn sort_out<'a>(&self, line: &'a [u8], values: &mut [Option<&'a str>]) -> Result<()> {
        for (Text(key), value) in members(line)? {
            let key = names::cut(&key);
            match self.keys.get(key).or_else(|| self.keys.get(&key.to_lowercase())) {
                Some(&Some(at)) => ensure!(values[at].replace(value.get()).is_none(), "the key \"{key}\" occurs twice"),
                None if self.refused.as_ref().is_none_or(|refused| refused.contains(&key.to_lowercase())) => {
                    bail!("the key \"{key:.100}\" is in none of the file's first lines, and would be lost")
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn append(value: Option<&str>, ty: Type, builder: &mut Builder) -> Result<()> {
    let text = match (value, ty.element()) {
        (Some(list), Some(element)) if list.starts_with('[') => {
            let item = |item: &RawValue| match item.get() {
                "null" => Ok("NULL".into()),
                item => Ok(format!("\"{}\"", text_of(item, element)?.replace('\\', "\\\\").replace('"', "\\\""))),
            };
            let items = serde_json::from_str::<Vec<&RawValue>>(list)?.into_iter().map(item);
            Some(format!("{{{}}}", items.collect::<Result<Vec<String>>>()?.join(",")).into())
        }
        _ => value.map(|value| text_of(value, ty)).transpose()?,
    };
    let numbers = if value.is_some_and(|value| value.contains('"')) { Numbers::Local } else { Numbers::Standard };
    builder.append(text.as_deref().map(str::as_bytes), numbers).map_err(explained)
}

/// A string loses its quotes, unless it goes into a document.
fn text_of(value: &str, ty: Type) -> Result<Cow<'_, str>> {
    let is_string = value.starts_with('"') && !matches!(ty, Type::Json | Type::Jsonb);
    Ok(if is_string { serde_json::from_str::<Text>(value)?.0 } else { value.into() })
}

/// A string, which is copied only if it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// Those of an object, in order. Their values stay as they are written, so that no number passes through a float.
fn members(line: &[u8]) -> Result<Vec<(Text<'_>, &RawValue)>> {
    struct Members;

    impl<'a> Visitor<'a> for Members {
        type Value = Vec<(Text<'a>, &'a RawValue)>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<Map: MapAccess<'a>>(self, mut map: Map) -> Result<Self::Value, Map::Error> {
            std::iter::from_fn(|| map.next_entry().transpose()).collect()
        }
    }

    // A member or an item of two bytes takes some tens.
    memory::check_room(16 * line.len())?;
    let mut reader = serde_json::Deserializer::from_slice(line);
    let members = reader.deserialize_map(Members).and_then(|members| reader.end().map(|()| members));
    members.map_err(|error| anyhow!("it is not one JSON object: {}", error.to_string().replace("line 1 ", "")))
}
