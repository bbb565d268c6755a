//! `COPY .. TO` an Iceberg table. The nodes write data files as in any export. The coordinator then lists those in a
//! manifest, and adds one snapshot by compare-and-swap: in a REST catalog, or by making the next numbered file of a folder.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use lake::{
    Store,
    iceberg::{Addition, Definition, Metadata, NewDataFile, NextSnapshot, Numbered, Target},
};
use memory::TheNode;
use model::{
    BATCH_BYTES, Error, SqlState, TableColumn, Value,
    files::{DeclaredLocation, FileOptions},
    lake::FieldBounds,
};

use super::{
    columns::Wanted,
    layout::Layout,
    rest::{Committed, RestTable},
    store::{Tables, existing},
};
use crate::{
    Location, OpenFile, ReadOptions,
    blocking::{own_runtime, sleep, wait},
    errors::for_sql,
    new_file::{self, NewFile},
};

/// A commit that loses to others is tried again for this long, and at least so often, after random pauses.
const PATIENCE: Duration = Duration::from_secs(60);
const LEAST_TRIES: usize = 16;
const LONGEST_PAUSE: Duration = Duration::from_millis(300);

/// It gives up after this many tries that ended without a clear answer.
const UNANSWERED_TRIES: usize = 3;

/// Of a table's folder of metadata.
const MOST_LISTED_FILES: usize = 1 << 18;

/// Dropping it deletes the files that it has made, unless the table may have them.
pub struct Append {
    location: Arc<DeclaredLocation>,
    home: Home,
    target: Target,
    /// The empty table, if there was none at the start.
    staged: Option<Metadata>,
    addition: Option<Addition>,
    pub(crate) made: Vec<Location>,
}

enum Home {
    Folder(String),
    Catalog(RestTable),
}

/// A table's metadata. In a folder, it comes with the path and the number of its file.
type Current = (Metadata, Option<(String, u64)>);

impl Home {
    fn load(&self, store: &Tables) -> Result<Option<Current>> {
        match self {
            Self::Catalog(table) => Ok(table.load()?.map(|metadata| (metadata, None))),
            Self::Folder(folder) => match Metadata::newest_in(store, folder)? {
                None => Ok(None),
                Some((path, Numbered::InFolder(number))) => {
                    Ok(Some((Metadata::read(store, &path)?, Some((path, number)))))
                }
                Some((_, Numbered::InCatalog(_))) => bail!(Error::new(
                    SqlState::NOT_IN_PREREQUISITE_STATE,
                    format!(
                        "{folder} belongs to a catalog, which would not see the new rows\nAppend through that catalog."
                    )
                )),
            },
        }
    }
}

impl Append {
    /// Finds the table, or defines a new one with these columns. This blocks.
    pub(crate) fn open(
        location: Arc<DeclaredLocation>,
        path: &str,
        options: &FileOptions,
        given: &[TableColumn],
    ) -> Result<Self> {
        if let Some(name) = options.keys().find(|name| !["format", "partition_by"].contains(&name.as_str())) {
            bail!(Error::new(SqlState::SYNTAX_ERROR, format!("option \"{name}\" not recognized")));
        }
        let (store, partition_by) = (Tables::new(&location, MOST_LISTED_FILES)?, options.get("partition_by"));
        let home = match location.table_in_catalog(path) {
            Some(name) => Home::Catalog(RestTable::connect(&location, name)?),
            None if Metadata::is_file(path) => {
                bail!(Error::unsupported("appending to a metadata file, and not to a folder,"))
            }
            None => Home::Folder(path.strip_suffix('/').unwrap_or(path).into()),
        };
        let definition = |columns| Definition::new(columns, partition_by.map_or("", String::as_str));
        let (mut existing, mut staged) = (home.load(&store)?, None);
        match &home {
            _ if existing.is_some() => {}
            Home::Folder(folder) => {
                let is_free = store.names(folder, "")?.iter().all(|name| name == "data" || name == "metadata");
                ensure!(
                    is_free,
                    Error::new(SqlState::DUPLICATE_FILE, format!("{folder} is not empty, and is no Iceberg table"))
                );
                staged = Some(definition(given)?.metadata(folder)?);
            }
            Home::Catalog(table) => {
                staged = table.stage(&definition(given)?.staging_request(&table.name))?;
                existing = if staged.is_none() { home.load(&store)? } else { None };
            }
        }
        let metadata = staged.as_ref().or(existing.as_ref().map(|it| &it.0));
        let target = Target::of(metadata.context("the catalog neither has the table nor makes it")?, given)?;
        if partition_by.is_some() && !definition(&target.columns)?.has_partitions_of(&target)? {
            bail!(Error::new(SqlState::INVALID_PARAMETER_VALUE, "the table exists, and is partitioned otherwise"));
        }
        store.below(&format!("{}/metadata", target.folder))?;
        drop(store);
        Ok(Self { location, home, target, staged, addition: None, made: Vec::new() })
    }

    /// The folder that the nodes write to, and what they write.
    pub(crate) fn for_nodes(&self) -> Result<(String, FileOptions, Vec<TableColumn>)> {
        let folder = Tables::new(&self.location, 0)?.locate(&self.target.data_folder)?.shown;
        Ok((folder, Layout::options(&self.target, self.staged.is_some()), self.target.columns.clone()))
    }

    /// Writes the manifest of the data files, which have these names. This blocks.
    pub(crate) fn list(&mut self, names: &[String]) -> Result<()> {
        let store = Tables::new(&self.location, 0)?;
        let files = names.iter().map(|name| described(&store, &self.target, name));
        let (addition, manifest) = Addition::new(&self.target, files)?;
        if !names.is_empty() {
            put(&store.locate(&addition.path)?, manifest, &mut self.made)?;
        }
        self.addition = Some(addition);
        Ok(())
    }

    /// Nothing cancels this, so that its answer is true. It is 40003 if that is not known.
    pub async fn commit(mut self) -> model::Result<()> {
        let commit = move || {
            let mut unanswered = 0;
            let outcome = self.add_snapshot(&mut unanswered).map_err(for_sql);
            if outcome.is_ok() || unanswered > 0 {
                self.made.clear();
            }
            outcome.map_err(|error| match unanswered {
                0 => error,
                _ => Error::new(SqlState::COMPLETION_UNKNOWN, "the Iceberg table may or may not have the new rows")
                    .with_detail(error.message.clone()),
            })
        };
        let ended = memory::spawn_blocking_on(own_runtime()?, TheNode, commit).await;
        ended.map_err(|error| Error::new(SqlState::COMPLETION_UNKNOWN, format!("the commit has stopped: {error}")))?
    }

    /// Every try has the same snapshot id, and succeeds only on the state that it has read. So at most one takes effect,
    /// however late it arrives.
    fn add_snapshot(&mut self, unanswered: &mut usize) -> Result<()> {
        let (location, began) = (self.location.clone(), Instant::now());
        let (store, addition) = (Tables::new(&location, MOST_LISTED_FILES)?, self.addition.take().context("no files")?);
        let (mut failure, mut lost, mut tries) = (None, None, 0);
        loop {
            let current = self.home.load(&store)?;
            let (table, file) = match (&current, &self.staged) {
                (Some((table, _)), _) if table.has_snapshot(addition.snapshot)? => return Ok(()),
                (Some((table, file)), _) => (table, file.as_ref()),
                (None, Some(staged)) => (staged, None),
                (None, None) => {
                    bail!(Error::new(SqlState::SERIALIZATION_FAILURE, "the Iceberg table has been dropped meanwhile"))
                }
            };
            if let Some(list) = lost.take() {
                *unanswered -= 1;
                wait(new_file::delete(&list)).ok();
            }
            self.target.check_unchanged(table, self.staged.is_some())?;
            if addition.rows() == 0 && current.is_some() {
                return Ok(());
            } else if let Some(failure) = failure.take().filter(|_| *unanswered >= UNANSWERED_TRIES) {
                return Err(failure);
            }
            let contested =
                Error::new(SqlState::SERIALIZATION_FAILURE, "other commits to the Iceberg table keep coming first");
            tries += 1;
            ensure!(began.elapsed() < PATIENCE || tries <= LEAST_TRIES, contested);

            let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64;
            let mut next = addition.after(&store, table, &self.target, now_ms)?;
            let list = store.locate(&next.list_path)?;
            put(&list, std::mem::take(&mut next.list), &mut self.made)?;
            let committed = match &self.home {
                Home::Catalog(rest) => rest.commit(&table.commit_request(&next, &self.target, current.is_none())?)?,
                Home::Folder(folder) => commit_in_folder(&store, folder, (table, file), &next)?,
            };
            match committed {
                Committed::Yes => return Ok(()),
                // A proxy may have repeated a request that had succeeded, so only the next look at the table is proof.
                Committed::Lost => (*unanswered, lost) = (*unanswered + 1, Some(list)),
                Committed::Unknown(error) => (*unanswered, failure) = (*unanswered + 1, Some(error)),
            }
            sleep(LONGEST_PAUSE.mul_f64(rand::random()))?;
        }
    }
}

impl Drop for Append {
    fn drop(&mut self) {
        if let Ok(runtime) = own_runtime()
            && !self.made.is_empty()
        {
            let made = std::mem::take(&mut self.made);
            memory::spawn_blocking_on(runtime, TheNode, move || runtime.block_on(new_file::delete_all(&made)));
        }
    }
}

fn put(place: &Location, bytes: Vec<u8>, made: &mut Vec<Location>) -> Result<()> {
    let mut file = NewFile::create(place.clone())?;
    wait(async { file.write(bytes).await.and(Ok(file))?.finish(made).await })
}

fn commit_in_folder(
    store: &Tables,
    folder: &str,
    (table, file): (&Metadata, Option<&(String, u64)>),
    next: &NextSnapshot,
) -> Result<Committed> {
    let path = |number: u64| store.locate(&format!("{folder}/metadata/v{number}.metadata.json"));
    let (mut number, text) = (file.map_or(1, |it| it.1 + 1), table.followed_by(next, file.map(|it| it.0.as_str()))?);
    // Such a writer would not find the name taken.
    let is_compressed = file.is_some_and(|it| it.0.contains(".gz.metadata.json") || it.0.ends_with(".gz"));
    ensure!(!is_compressed, Error::unsupported("appending to a folder whose metadata files are compressed"));
    if let Err(error) = put(&path(number)?, text, &mut Vec::new()) {
        return Ok(if error.chain().any(new_file::is_taken) { Committed::Lost } else { Committed::Unknown(error) });
    }
    // Only other readers need the hint. A later commit may have written its own first.
    let hint = store.locate(&format!("{folder}/metadata/version-hint.text"));
    while hint.as_ref().is_ok_and(|hint| wait(new_file::replace(hint, number.to_string().into())).is_ok())
        && path(number + 1).is_ok_and(|later| existing(&later).is_ok())
    {
        number += 1;
    }
    Ok(Committed::Yes)
}

/// From its footer. All of its rows are in the partition of the first.
fn described(store: &Tables, target: &Target, name: &str) -> Result<NewDataFile> {
    let path = format!("{}/{name}", target.data_folder);
    let (file, all) = (store.file(&path)?, Vec::from_iter(0..target.fields.len()));
    let open =
        |read| OpenFile::of_table(file.clone(), Wanted::key(&target.fields, None), read, &ReadOptions::default());
    let (whole, _) = open(all.clone())?;
    let bounds = |at: usize| {
        let (footer, own, column) = whole.stored(at).filter(|_| !target.columns[at].ty.is_array())?;
        Some(FieldBounds {
            field: target.fields[at].id,
            nulls: footer.nulls(own),
            range: footer.whole_range(own, column),
        })
    };
    let rows = whole.stored(0).context("a file has no columns")?.0.groups().iter().map(|it| it.rows).sum();

    let (sources, mut first) = (Vec::from_iter(target.partitions.iter().filter_map(|it| it.0)), None);
    if !sources.is_empty() {
        let (open, mut pieces) = open(sources)?;
        first = open.decode(pieces.next().context("a file has no rows")??, BATCH_BYTES)?.next().transpose()?;
    }
    let value = |&(source, transform): &(Option<usize>, lake::iceberg::Transform)| {
        let Some(at) = source else { return Ok(Value::Null) };
        let column = first.as_ref().context("a file has no rows")?.column(at, None)?;
        transform.apply(Value::from_array(&column, 0), target.columns[at].ty)
    };
    let partition = target.partitions.iter().map(value).collect::<Result<_>>()?;
    Ok(NewDataFile { path, rows, bytes: file.bytes, partition, bounds: all.into_iter().filter_map(bounds).collect() })
}
