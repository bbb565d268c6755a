//! From a snapshot's manifests to its data files, each with the deletes that apply to it.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use model::{
    Type, Value,
    lake::{Bucket, DataFile, DeleteFile, DeletedRows, EqualityDeletes, FieldBounds, FieldKind, LakeField},
};

use super::{
    Metadata, Transform,
    avro::{self, Part},
    schema::{self, PartitionField},
    values,
};
use crate::{Moment, Snapshot, Store, missing, unsupported};

/// The status of an entry that only records what its snapshot has removed.
const DELETED: i64 = 2;

/// What an entry's file holds.
const DATA: i64 = 0;
const POSITION_DELETES: i64 = 1;
const EQUALITY_DELETES: i64 = 2;

/// The field id of the data files' paths in a file of position deletes.
const PATH_FIELD: i64 = 2_147_483_546;

/// The listing may take `most_bytes`.
pub fn snapshot(store: &dyn Store, metadata: &Metadata, moment: &Moment, most_bytes: usize) -> Result<Snapshot> {
    let version = metadata.version(moment)?;
    let mut found = Snapshot::new(most_bytes);
    (found.columns, found.table.uses_ids) = (metadata.columns(version.schema)?, true);
    let Some(id) = version.snapshot else { return Ok(found) };

    let mut manifests = Vec::new();
    each_manifest(store, metadata, id, |it| {
        found.charge(it.text("manifest_path")?.len())?;
        manifests.extend(Manifest::of(it)?);
        Ok(())
    })?;
    // Each data file is then matched with its deletes as it comes.
    manifests.sort_by_key(|it| !it.has_deletes);
    let (paths, specs) = (Vec::from_iter(manifests.iter().map(|it| it.path.clone())), metadata.specs()?);
    let mut lister = Lister::new(store, metadata, found);
    store.read_each(&paths, &mut |at, bytes| {
        let manifest = &manifests[at];
        let mut read = || {
            // Avro has no mark at its end.
            ensure!(bytes.len() as u64 >= manifest.bytes, "it is shorter than its manifest list says");
            let spec = specs.get(&manifest.spec).context("the table lacks its partition spec")?;
            avro::each_record(&bytes, |entry| lister.add(manifest, spec, entry))
        };
        read().with_context(|| format!("cannot read {}", manifest.path))
    })?;
    Ok(lister.found)
}

/// Gives `each` the records of a snapshot's manifest list.
pub(super) fn each_manifest(
    store: &dyn Store,
    metadata: &Metadata,
    snapshot: i64,
    mut each: impl FnMut(Part) -> Result<()>,
) -> Result<()> {
    let snapshot = metadata.snapshot(snapshot)?;
    let path = match snapshot["manifest-list"].as_str() {
        _ if !snapshot["key-id"].is_null() => return unsupported("an encrypted Iceberg table"),
        None => return unsupported("an Iceberg snapshot without a manifest list"),
        Some(path) => path,
    };
    let Some(list) = store.read(path)? else { return missing(format!("{path} does not exist")) };
    let mut listed = [Totals::NONE; 2];
    let each = |record: Part| {
        listed[usize::from(has_deletes(record))].add(record);
        each(record)
    };
    avro::each_record(&list, each).with_context(|| format!("cannot read {path}"))?;
    // Avro has no mark at its end, so only the snapshot's summary shows that a list was cut between two blocks.
    let total = |name: &str| snapshot["summary"][format!("total-{name}")].as_str()?.parse::<i64>().ok();
    let deleted_rows = total("position-deletes").zip(total("equality-deletes")).map(|it| it.0.saturating_add(it.1));
    let summarized = [Totals([total("data-files"), total("records")]), Totals([total("delete-files"), deleted_rows])];
    ensure!(
        !listed.iter().zip(&summarized).any(|(listed, summarized)| listed.fall_short_of(summarized)),
        "{path} lists fewer files and rows than the summary of its snapshot"
    );
    Ok(())
}

/// How many live files some manifests have, and how many rows those have, as far as that is told.
#[derive(Clone, Copy)]
struct Totals([Option<i64>; 2]);

impl Totals {
    const NONE: Self = Self([Some(0); 2]);

    fn add(&mut self, manifest: Part) {
        for (total, unit) in self.0.iter_mut().zip(["files", "rows"]) {
            let count = |kind| manifest.get(&format!("{kind}_{unit}_count")).as_number();
            *total = [count("added"), count("existing")].into_iter().fold(*total, |sum, it| sum?.checked_add(it?));
        }
    }

    /// Not all writers keep both totals exact, so one that is short is not enough if the other is known.
    fn fall_short_of(&self, other: &Self) -> bool {
        let are_short = self.0.iter().zip(other.0).filter_map(|(own, other)| Some((*own)? < other?));
        are_short.reduce(|one, other| one && other).unwrap_or(false)
    }
}

fn has_deletes(manifest: Part) -> bool {
    manifest.get("content").as_number().unwrap_or(DATA) != DATA
}

struct Manifest {
    path: String,
    bytes: u64,
    spec: i64,
    sequence: i64,
    has_deletes: bool,
}

impl Manifest {
    /// None if it has no live entry.
    fn of(record: Part) -> Result<Option<Self>> {
        check_not_encrypted(record)?;
        let is_none = |name| record.get(name).as_number() == Some(0);
        let manifest = Self {
            path: record.text("manifest_path")?.into(),
            bytes: record.count("manifest_length")?,
            spec: record.number("partition_spec_id")?,
            sequence: record.get("sequence_number").as_number().unwrap_or(0),
            has_deletes: has_deletes(record),
        };
        Ok((!is_none("added_files_count") || !is_none("existing_files_count")).then_some(manifest))
    }
}

pub(super) fn check_not_encrypted(record: Part) -> Result<()> {
    if record.get("key_metadata").is_null() { Ok(()) } else { unsupported("an encrypted Iceberg table") }
}

fn plain_type(field: &LakeField) -> Option<(i64, Type)> {
    if let FieldKind::Plain(ty) = field.kind { Some((field.id.into(), ty)) } else { None }
}

/// A spec's id and a tuple of values, encoded.
type Partition = Bytes;

/// The lowest and the highest path that a file of position deletes may name.
type Paths = Option<(Vec<u8>, Vec<u8>)>;

struct Lister<'a> {
    store: &'a dyn Store,
    metadata: &'a Metadata,
    found: Snapshot,
    /// Those of the plain columns, by id.
    types: BTreeMap<i64, Type>,
    /// Those of the plain members of structs. They too can be the source of a partition.
    member_types: BTreeMap<i64, Type>,
    /// Read when the first equality delete needs them.
    all_schemas: Vec<Vec<LakeField>>,
    /// By the data file's path, with their sequence numbers.
    vectors: HashMap<String, (i64, DeletedRows)>,
    /// These three have indexes into the lists of `found`.
    positions_of_file: HashMap<String, Vec<u32>>,
    positions_of_partition: HashMap<Partition, Vec<(u32, Paths)>>,
    /// Those under None apply to all partitions.
    equalities: HashMap<Option<Partition>, Vec<u32>>,
}

impl<'a> Lister<'a> {
    fn new(store: &'a dyn Store, metadata: &'a Metadata, found: Snapshot) -> Self {
        let types = found.columns.iter().filter_map(plain_type).collect();
        let member_types = found.columns.iter().flat_map(LakeField::members).filter_map(plain_type).collect();
        let (all_schemas, vectors, positions_of_file, positions_of_partition, equalities) = Default::default();
        Self {
            store,
            metadata,
            found,
            types,
            member_types,
            all_schemas,
            vectors,
            positions_of_file,
            positions_of_partition,
            equalities,
        }
    }

    fn add(&mut self, manifest: &Manifest, spec: &[PartitionField], entry: Part) -> Result<()> {
        if entry.number("status")? == DELETED {
            return Ok(());
        }
        let (file, sequence) = (entry.get("data_file"), entry.get("sequence_number").as_number());
        check_not_encrypted(file)?;
        let tuple =
            file.get("partition").items().map(|it| values::from_datum(it.datum())).collect::<Result<Vec<_>>>()?;
        ensure!(tuple.len() == spec.len(), "an entry's partition does not fit its spec");
        let partition = model::encode(&(manifest.spec, &tuple));
        let stored = DeleteFile {
            path: self.store.below(file.text("file_path")?)?,
            bytes: file.count("file_size_in_bytes")?,
            sequence: sequence.unwrap_or(manifest.sequence),
        };
        let content = file.get("content").as_number().unwrap_or(DATA);
        ensure!(manifest.has_deletes == (content != DATA), "it mixes data files and delete files");
        if content != DATA {
            self.found.charge(4 * stored.path.len() + partition.len())?;
        }
        match (content, file.text("file_format")?.to_uppercase().as_str()) {
            (DATA, "PARQUET") => {
                let data = self.described(file, spec, &tuple)?;
                let data = self.with_deletes(data, file.text("file_path")?, partition, stored.sequence);
                let bounds = self.bounds(file);
                self.found.add(stored.path, stored.bytes, data, &bounds)
            }
            (POSITION_DELETES, "PUFFIN") => self.add_vector(file, stored),
            (POSITION_DELETES, "PARQUET") => {
                self.add_positions(file, stored, partition);
                Ok(())
            }
            (EQUALITY_DELETES, "PARQUET") => {
                let is_partitioned = spec.iter().any(|it| it.transform != Transform::Void);
                self.add_equalities(file, stored, is_partitioned.then_some(partition))
            }
            (DATA..=EQUALITY_DELETES, format) => unsupported(format!("an Iceberg table with files in {format}")),
            _ => unsupported(format!("an Iceberg file with content of kind {content}")),
        }
    }

    fn add_vector(&mut self, file: Part, DeleteFile { path, sequence, .. }: DeleteFile) -> Result<()> {
        let (offset, bytes) = (file.count("content_offset")?, file.count("content_size_in_bytes")?);
        let vector = DeletedRows::Vector { path, offset, bytes, rows: file.count("record_count")? };
        match self.vectors.insert(file.text("referenced_data_file")?.into(), (sequence, vector)) {
            Some(_) => bail!("a data file has two deletion vectors"),
            None => Ok(()),
        }
    }

    fn add_positions(&mut self, file: Part, stored: DeleteFile, partition: Partition) {
        let bound = |name| file.get(name).by_id().find(|it| it.0 == PATH_FIELD)?.1.as_bytes();
        let (paths, index) =
            (bound("lower_bounds").zip(bound("upper_bounds")), self.found.table.position_deletes.len() as u32);
        let only = paths.filter(|(lowest, highest)| lowest == highest).and_then(|it| str::from_utf8(it.0).ok());
        match file.get("referenced_data_file").as_text().or(only) {
            Some(path) => self.positions_of_file.entry(path.into()).or_default().push(index),
            None => {
                let paths = paths.map(|(lowest, highest)| (lowest.into(), highest.into()));
                self.positions_of_partition.entry(partition).or_default().push((index, paths));
            }
        }
        self.found.table.position_deletes.push(stored);
    }

    fn add_equalities(&mut self, file: Part, stored: DeleteFile, scope: Option<Partition>) -> Result<()> {
        let mut ids = Vec::from_iter(file.get("equality_ids").items().filter_map(Part::as_number));
        ensure!(!ids.is_empty(), "a file of equality deletes names no column");
        ids.sort_unstable();
        let (all, of_scope) = (&mut self.found.table.equality_deletes, self.equalities.entry(scope).or_default());
        let has_key = |&&at: &&u32| all[at as usize].key.iter().map(|it| i64::from(it.id)).eq(ids.iter().copied());
        if let Some(&at) = of_scope.iter().find(has_key) {
            all[at as usize].files.push(stored);
            return Ok(());
        } else if self.all_schemas.is_empty() {
            self.all_schemas = self.metadata.columns_of_all_schemas()?;
        }
        let key = ids.iter().map(|&id| schema::key_field(&self.all_schemas, id)).collect::<Result<_>>()?;
        of_scope.push(all.len() as u32);
        all.push(EqualityDeletes { key, files: vec![stored] });
        Ok(())
    }

    /// What the file's partition says of its values.
    fn described(&self, file: Part, spec: &[PartitionField], tuple: &[Value]) -> Result<DataFile> {
        let mut data = DataFile { rows: Some(file.count("record_count")?), ..DataFile::default() };
        for (PartitionField { source, transform }, value) in spec.iter().zip(tuple) {
            let type_of = |id: i32| self.types.get(&id.into()).or(self.member_types.get(&id.into()));
            let Some((field, &ty)) = source.and_then(|id| Some((id, type_of(id)?))) else { continue };
            match (*transform, value) {
                (Transform::Identity, _) => data.constants.push((field, values::typed(value, ty)?)),
                (Transform::Bucket(count), &Value::Int(number)) => {
                    data.buckets.push(Bucket { field, count, number: number as u32 })
                }
                _ => {}
            }
        }
        Ok(data)
    }

    fn bounds(&self, file: Part) -> Vec<FieldBounds> {
        let [nulls, lowest, highest] = ["null_value_counts", "lower_bounds", "upper_bounds"]
            .map(|name| BTreeMap::from_iter(file.get(name).by_id()));
        let bounds = |(id, &ty): (&i64, &Type)| {
            let bound = |all: &BTreeMap<i64, Part>| values::from_bound(all.get(id)?.as_bytes()?, ty);
            let nulls = nulls.get(id).and_then(|it| it.as_number()?.try_into().ok());
            let range = bound(&lowest).zip(bound(&highest)).filter(|(lowest, highest)| lowest <= highest);
            (nulls.is_some() || range.is_some()).then_some(FieldBounds { field: *id as i32, nulls, range })
        };
        self.types.iter().filter_map(bounds).collect()
    }

    /// Positions also delete rows of their own commit, and keys only those of earlier ones. A vector has all positions.
    fn with_deletes(&self, data: DataFile, name: &str, partition: Partition, sequence: i64) -> DataFile {
        let table = &self.found.table;
        let may_name =
            |paths: &Paths| paths.as_ref().is_none_or(|it| (&it.0[..]..=&it.1[..]).contains(&name.as_bytes()));
        let wide = self.positions_of_partition.get(&partition).into_iter().flatten().filter(|it| may_name(&it.1));
        let files = self.positions_of_file.get(name).into_iter().flatten().chain(wide.map(|it| &it.0)).copied();
        let files = Vec::from_iter(files.filter(|&at| table.position_deletes[at as usize].sequence >= sequence));
        let deleted = match self.vectors.get(name) {
            Some((own, vector)) if *own >= sequence => vector.clone(),
            _ if files.is_empty() => DeletedRows::None,
            _ => DeletedRows::Listed { name: name.into(), files },
        };
        let scopes = [None, Some(partition)];
        let equalities = scopes.iter().filter_map(|scope| self.equalities.get(scope)).flatten().copied();
        let has_later = |&at: &u32| table.equality_deletes[at as usize].files.iter().any(|it| it.sequence > sequence);
        DataFile { deleted, sequence, equality_deletes: equalities.filter(has_later).collect(), ..data }
    }
}
