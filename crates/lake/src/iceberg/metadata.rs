//! A table's metadata file, and how the current one is found in a folder.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Read,
};

use anyhow::{Context, Result, bail, ensure};
use model::{Error, SqlState, lake::LakeField};
use serde_json::{Value as Json, value::RawValue};

use super::schema::{self, PartitionField};
use crate::{Moment, Store, items, missing, number_in, optional_number, parse_json, unsupported};

const NEWEST_FORMAT: i64 = 3;

/// Its members are parsed when they are asked for, since a long history takes megabytes.
#[derive(Clone)]
pub struct Metadata {
    pub(super) members: BTreeMap<String, Box<RawValue>>,
}

/// The members that say which state a branch, a tag or a time means.
const HEAD: [&str; 4] = ["current-snapshot-id", "current-schema-id", "refs", "snapshot-log"];

pub(super) struct Version {
    /// None if the table has never had rows.
    pub snapshot: Option<i64>,
    pub schema: i64,
}

/// What the name of a metadata file tells.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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
            false if let Some((newest, ..)) = Self::newest_in(store, path)? => Ok(newest),
            false => missing(format!("{path} is no Iceberg table: it has no metadata/*.metadata.json")),
        }
    }

    pub fn is_file(path: &str) -> bool {
        path.trim_end_matches(".gz").ends_with(".metadata.json")
    }

    fn read(store: &dyn Store, path: &str) -> Result<Self> {
        Self::read_if_any(store, path)?.map_or_else(|| missing(format!("{path} does not exist")), Ok)
    }

    fn read_if_any(store: &dyn Store, path: &str) -> Result<Option<Self>> {
        let Some(bytes) = store.read(path)? else { return Ok(None) };
        let parsed =
            if bytes.starts_with(&[0x1f, 0x8b]) { Self::parse(&unzipped(&bytes)?) } else { Self::parse(&bytes) };
        parsed.map(Some).with_context(|| format!("cannot read {path}"))
    }

    /// The file with the highest number, and its path. It fails if the folder leaves any doubt.
    pub fn newest_in(store: &dyn Store, folder: &str) -> Result<Option<(Self, String, Numbered)>> {
        let (names, path) =
            (store.names(&format!("{folder}/metadata"), "")?, |name| format!("{folder}/metadata/{name}"));
        let unclear = |why: &str| {
            let message =
                format!("{folder}/metadata {why}\nName the metadata file, or read the table through its catalog.");
            Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        };
        let mut by_number = BTreeMap::<_, Vec<_>>::new();
        names
            .iter()
            .filter(|name| Self::is_file(name))
            .for_each(|name| by_number.entry(numbered(name)).or_default().push(name));
        let Some((newest, last)) = by_number.pop_last() else { return Ok(None) };
        let kind = |it: &Option<Numbered>| it.as_ref().map(std::mem::discriminant);
        let (Some(number), [name], true) = (newest, &last[..], by_number.keys().all(|it| kind(it) == kind(&newest)))
        else {
            bail!(unclear("has names that do not show which file is current"));
        };
        let metadata = Self::read(store, &path(name))?;

        // A table that a catalog has dropped may leave its files, with higher numbers than its successor's. The files of each
        // table have consecutive numbers, so the other table has the lowest one, or shares a number.
        if let Numbered::InCatalog(_) = number {
            let (log, uuid) = (metadata.get("metadata-log")?, metadata.get("table-uuid")?);
            let own = items(&log).iter().filter_map(|it| it["metadata-file"].as_str()?.rsplit('/').next());
            let own = BTreeSet::from_iter(own);
            let suspects = by_number.values().enumerate().filter(|(at, names)| *at == 0 || names.len() > 1);
            for name in suspects.flat_map(|it| it.1).filter(|name| !own.contains(name.as_str())) {
                // Early files of version 1 have none.
                let other = Self::read_if_any(store, &path(name))?.map_or(Ok(Json::Null), |it| it.get("table-uuid"))?;
                ensure!(other == uuid || other.is_null(), unclear("has the files of two tables"));
            }
            let firsts = by_number.get(&Some(Numbered::InCatalog(0))).map_or(0, Vec::len);
            ensure!(firsts <= 1, unclear("has the files of two tables"));
        }
        Ok(Some((metadata, path(name), number)))
    }

    /// What `go_back_to` takes.
    pub fn head(&self) -> Result<String> {
        Ok(serde_json::to_string(&HEAD.map(|name| self.members.get(name)))?)
    }

    /// Makes every branch, tag and time mean what it did in an earlier file of the same table.
    pub fn go_back_to(&mut self, head: &str) -> Result<()> {
        for (name, member) in HEAD.into_iter().zip(serde_json::from_str::<Vec<Option<Box<RawValue>>>>(head)?) {
            self.members.remove(name);
            self.members.extend(member.map(|member| (name.into(), member)));
        }
        Ok(())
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
    pub(super) fn version(&self, moment: &Moment) -> Result<Version> {
        let schema_in = |json: &Json| optional_number(json, "schema id");
        let schema =
            schema_in(&self.get("current-schema-id")?)?.or(schema_in(&self.get("schema")?["schema-id"])?).unwrap_or(0);
        let as_made = |id| {
            let schema = schema_in(&self.snapshot(id)?["schema-id"])?.unwrap_or(schema);
            Ok(Version { snapshot: Some(id), schema })
        };
        match moment {
            Moment::Current => {
                let id_in =
                    |json: &Json| Ok::<_, anyhow::Error>(optional_number(json, "snapshot id")?.filter(|&id| id != -1));
                let current = id_in(&self.get("current-snapshot-id")?)?;
                let main = id_in(&self.get("refs")?["main"]["snapshot-id"])?;
                ensure!(
                    current.zip(main).is_none_or(|it| it.0 == it.1),
                    "the table's current snapshot is not that of its main branch"
                );
                Ok(Version { snapshot: current.or(main), schema })
            }
            Moment::Number(id) => as_made(*id),
            Moment::Named(name) => match &self.get("refs")?[name] {
                Json::Null if name == "main" => self.version(&Moment::Current),
                Json::Null => Err(gone(format!("the table has no branch or tag \"{name}\""))),
                named if named["type"] == "tag" => as_made(number_in(named, "snapshot-id")?),
                named => Ok(Version { snapshot: Some(number_in(named, "snapshot-id")?), schema }),
            },
            Moment::Time(micros) => {
                let is_by_then = |it: &Json| it["timestamp-ms"].as_i64().is_none_or(|ms| ms <= micros.div_euclid(1000));
                let entry = self.last_in("snapshot-log", is_by_then)?;
                let entry = entry.ok_or_else(|| gone("the table has no snapshot that old".into()))?;
                number_in(&entry, "timestamp-ms").and_then(|_| as_made(number_in(&entry, "snapshot-id")?))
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
