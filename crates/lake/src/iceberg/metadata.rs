//! A table's metadata file, and how the current one is found in a folder.

use std::{collections::BTreeMap, io::Read};

use anyhow::{Context, Result, bail};
use model::{
    Error, SqlState,
    lake::{LakeField, LakeVersion},
};
use serde_json::{Value as Json, value::RawValue};

use super::schema::{self, PartitionField};
use crate::{Moment, Store, items, missing, number_in, parse_json, unsupported};

const NEWEST_FORMAT: i64 = 3;

/// Its members are parsed when they are asked for, since a long history takes megabytes.
#[derive(Clone)]
pub struct Metadata {
    pub(super) members: BTreeMap<String, Box<RawValue>>,
}

/// What the name of a metadata file tells.
#[derive(Clone, Copy, PartialEq)]
pub enum Numbered {
    /// `v3.metadata.json`. Whoever makes that file has committed.
    InFolder(u64),
    /// `00003-<uuid>.metadata.json`. A catalog knows whether it was committed.
    InCatalog(u64),
}

impl Metadata {
    pub fn parse(text: &[u8]) -> Result<Self> {
        crate::check_room_to_split(text)?;
        let metadata = Self { members: serde_json::from_slice(text)? };
        match metadata.format()? {
            1..=NEWEST_FORMAT => Ok(metadata),
            other => unsupported(format!("version {other} of the Iceberg format")),
        }
    }

    /// `path` is a metadata file, or the folder of a table.
    pub fn at(store: &dyn Store, path: &str) -> Result<Self> {
        match Self::is_file(path) {
            true => Self::read(store, path),
            false if let Some((file, _)) = Self::newest_in(store, path)? => Self::read(store, &file),
            false => missing(format!("{path} is no Iceberg table: it has no metadata/*.metadata.json")),
        }
    }

    pub fn is_file(path: &str) -> bool {
        path.trim_end_matches(".gz").ends_with(".metadata.json")
    }

    pub fn read(store: &dyn Store, path: &str) -> Result<Self> {
        let Some(bytes) = store.read(path)? else { return missing(format!("{path} does not exist")) };
        let parsed =
            if bytes.starts_with(&[0x1f, 0x8b]) { Self::parse(&unzipped(&bytes)?) } else { Self::parse(&bytes) };
        parsed.with_context(|| format!("cannot read {path}"))
    }

    /// The path of the file with the highest number. It fails if the names leave any doubt.
    pub fn newest_in(store: &dyn Store, folder: &str) -> Result<Option<(String, Numbered)>> {
        let names = store.names(&format!("{folder}/metadata"), "")?;
        let files = Vec::from_iter(names.iter().filter(|name| Self::is_file(name)).map(|name| (name, numbered(name))));
        let number = |it: Option<Numbered>| it.map(|(Numbered::InFolder(it) | Numbered::InCatalog(it))| it);
        let Some(&(name, newest)) = files.iter().max_by_key(|it| number(it.1)) else { return Ok(None) };
        let count = |wanted| files.iter().filter(|it| it.1 == wanted).count();
        let kind = |it: Option<Numbered>| it.as_ref().map(std::mem::discriminant);
        // Two first files are two tables, of which the dropped one may have the higher numbers.
        let is_clear = count(newest) == 1
            && count(Some(Numbered::InCatalog(0))) <= 1
            && files.iter().all(|it| kind(it.1) == kind(newest));
        match newest.filter(|_| is_clear) {
            Some(newest) => Ok(Some((format!("{folder}/metadata/{name}"), newest))),
            None => bail!(Error::new(
                SqlState::NOT_IN_PREREQUISITE_STATE,
                format!(
                    "the names in {folder}/metadata do not show which file is current\nName the metadata file, or read \
                     the table through its catalog."
                )
            )),
        }
    }

    /// Null if it has no such member.
    pub fn get(&self, name: &str) -> Result<Json> {
        self.members.get(name).map_or(Ok(Json::Null), |raw| parse_json(raw.get().as_bytes()))
    }

    pub fn format(&self) -> Result<i64> {
        self.get("format-version")?.as_i64().context("it has no format-version")
    }

    /// The items of a long list, unparsed.
    pub(super) fn list(&self, name: &str) -> Result<Vec<&RawValue>> {
        let list = self.members.get(name).map(|raw| serde_json::from_str::<Option<_>>(raw.get())).transpose()?;
        Ok(list.flatten().unwrap_or_default())
    }

    /// The last item of a list that passes the test.
    pub(super) fn last_in(&self, name: &str, test: impl Fn(&Json) -> bool) -> Result<Option<Json>> {
        let mut parsed = self.list(name)?.into_iter().rev().map(|raw| parse_json(raw.get().as_bytes()));
        parsed.find(|it| it.as_ref().map_or(true, &test)).transpose()
    }

    pub(super) fn snapshot(&self, id: i64) -> Result<Json> {
        let found = self.last_in("snapshots", |it| it["snapshot-id"] == id)?;
        found.ok_or_else(|| gone(format!("the table has no snapshot {id}")))
    }

    /// A branch is read with the table's schema, and any other snapshot with the one that it was made with.
    pub(super) fn version(&self, moment: &Moment) -> Result<LakeVersion> {
        let schema = self.get("current-schema-id")?.as_i64().or(self.get("schema")?["schema-id"].as_i64()).unwrap_or(0);
        let as_made = |id| {
            let schema = self.snapshot(id)?["schema-id"].as_i64().unwrap_or(schema);
            Ok(LakeVersion { snapshot: Some(id), schema })
        };
        match moment {
            Moment::Fixed(version) => Ok(*version),
            Moment::Current => {
                Ok(LakeVersion { snapshot: self.get("current-snapshot-id")?.as_i64().filter(|&id| id != -1), schema })
            }
            Moment::Number(id) => as_made(*id),
            Moment::Named(name) => match &self.get("refs")?[name] {
                Json::Null if name == "main" => self.version(&Moment::Current),
                Json::Null => Err(gone(format!("the table has no branch or tag \"{name}\""))),
                named if named["type"] == "tag" => as_made(number_in(named, "snapshot-id")?),
                named => Ok(LakeVersion { snapshot: Some(number_in(named, "snapshot-id")?), schema }),
            },
            Moment::Time(micros) => {
                let is_by_then =
                    |it: &Json| it["timestamp-ms"].as_i64().is_some_and(|ms| ms <= micros.div_euclid(1000));
                let entry = self.last_in("snapshot-log", is_by_then)?;
                as_made(number_in(
                    &entry.ok_or_else(|| gone("the table has no snapshot that old".into()))?,
                    "snapshot-id",
                )?)
            }
        }
    }

    /// Version 1 may have only a single one.
    fn schemas(&self) -> Result<Vec<Json>> {
        let Json::Array(mut all) = self.get("schemas")? else { return Ok(vec![self.get("schema")?]) };
        all.sort_by_key(|it| std::cmp::Reverse(it["schema-id"].as_i64()));
        Ok(all)
    }

    pub(super) fn schema(&self, id: i64) -> Result<Json> {
        let found = self.schemas()?.into_iter().find(|it| it["schema-id"].as_i64().unwrap_or(0) == id);
        found.with_context(|| format!("the table has no schema {id}"))
    }

    fn name_mapping(&self) -> Result<Json> {
        let properties = self.get("properties")?;
        properties["schema.name-mapping.default"].as_str().map_or(Ok(Json::Null), |text| parse_json(text.as_bytes()))
    }

    pub(super) fn columns(&self, schema: i64) -> Result<Vec<LakeField>> {
        schema::fields(&self.schema(schema)?, &self.name_mapping()?)
    }

    /// The newest come first.
    pub(super) fn columns_of_all_schemas(&self) -> Result<Vec<Vec<LakeField>>> {
        let mapping = self.name_mapping()?;
        self.schemas()?.iter().map(|it| schema::fields(it, &mapping)).collect()
    }

    /// By their ids.
    pub(super) fn specs(&self) -> Result<BTreeMap<i64, Vec<PartitionField>>> {
        let parse = |fields: &Json| items(fields).iter().map(PartitionField::parse).collect::<Result<_>>();
        match self.get("partition-specs")? {
            Json::Array(all) => all.iter().map(|it| Ok((number_in(it, "spec-id")?, parse(&it["fields"])?))).collect(),
            _ => Ok(BTreeMap::from([(0, parse(&self.get("partition-spec")?)?)])),
        }
    }
}

fn gone(message: String) -> anyhow::Error {
    Error::new(SqlState::UNDEFINED_OBJECT, message).into()
}

fn numbered(name: &str) -> Option<Numbered> {
    match name.strip_prefix('v') {
        Some(rest) => rest.split_once('.')?.0.parse().ok().map(Numbered::InFolder),
        None => name.split_once('-')?.0.parse().ok().map(Numbered::InCatalog),
    }
}

fn unzipped(bytes: &[u8]) -> Result<Vec<u8>> {
    const STEP_BYTES: u64 = 1 << 20;
    let (mut decoder, mut text) = (flate2::read::MultiGzDecoder::new(bytes), Vec::new());
    while (&mut decoder)
        .take(STEP_BYTES)
        .read_to_end(&mut text)
        .ok()
        .context("a compressed metadata file is damaged")?
        > 0
    {
        memory::check_room(2 * text.len())?;
    }
    Ok(text)
}
