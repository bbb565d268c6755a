//! `COPY .. TO` an Iceberg table. The nodes write data files as in any export. The coordinator then lists those in a
//! manifest, and adds one snapshot by compare-and-swap: in a REST catalog, or by making the next numbered file of a folder.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use futures::{FutureExt, TryStreamExt};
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
                Some((table, path, Numbered::InFolder(number))) => Ok(Some((table, Some((path, number))))),
                Some((.., Numbered::InCatalog(_))) => bail!(Error::new(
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
                let is_own = |name: String| std::future::ready(["data", "metadata", ""].contains(&name.as_str()));
                let is_free = wait(store.locate(folder)?.file_names().try_all(is_own))?;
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
        // The tries that may yet take effect, and the files of the last one, if the next look at the table decides it.
        let (mut failure, mut open, mut decided, mut tries) = (None, Vec::new(), None::<Vec<Location>>, 0);
        let mut last_number = None;
        loop {
            let current = self.home.load(&store)?;
            let (table, file) = match (&current, &self.staged) {
                (Some((table, file)), _) => (table, file.as_ref()),
                (None, Some(staged)) => (staged, None),
                (None, None) => {
                    bail!(Error::new(SqlState::SERIALIZATION_FAILURE, "the Iceberg table has been dropped meanwhile"))
                }
            };
            ensure!(file.map(|it| it.1) >= last_number, "the folder does not list the commit's file");
            let are_taken = open.iter().map(|tried| table.has_taken(tried)).collect::<Result<Vec<_>>>()?;
            if are_taken.contains(&Some(true)) {
                if let (Home::Folder(folder), Some((_, number))) = (&self.home, file) {
                    write_hint(&store, folder, *number);
                }
                return Ok(());
            }
            ensure!(!are_taken.contains(&None), "the table's snapshots have expired since the commit was sent");
            if let Some(files) = decided.take() {
                *unanswered -= 1;
                open.pop();
                wait(new_file::delete_all(&files).map(anyhow::Ok)).ok();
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
            let mut files = vec![list];
            let committed = match &self.home {
                Home::Catalog(rest) => rest.commit(&table.commit_request(&next, &self.target, current.is_none())?)?,
                Home::Folder(folder) => commit_in_folder(&store, folder, (table, file), &next, &mut files)?,
            };
            let is_accepted = matches!(committed, Committed::Yes);
            match committed {
                Committed::Yes if matches!(self.home, Home::Catalog(_)) => return Ok(()),
                // Only the next look at the table is proof. A folder's name may have been free because later commits had
                // cleaned it up, and a proxy may have repeated a request that had succeeded.
                Committed::Yes | Committed::Lost => decided = Some(files),
                Committed::Unknown(error) => failure = Some(error),
            }
            *unanswered += 1;
            open.push(next);
            if is_accepted {
                last_number = Some(file.map_or(1, |it| it.1 + 1));
            } else {
                sleep(LONGEST_PAUSE.mul_f64(rand::random()))?;
            }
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
    made: &mut Vec<Location>,
) -> Result<Committed> {
    let (number, text) = (file.map_or(1, |it| it.1 + 1), table.followed_by(next, file.map(|it| it.0.as_str()))?);
    // Such a writer would not find the name taken.
    let is_compressed = file.is_some_and(|it| it.0.contains(".gz.metadata.json") || it.0.ends_with(".gz"));
    ensure!(!is_compressed, Error::unsupported("appending to a folder whose metadata files are compressed"));
    let place = numbered_file(store, folder, number)?;
    Ok(match put(&place, text, &mut Vec::new()) {
        Ok(()) => {
            made.push(place);
            Committed::Yes
        }
        Err(error) if error.chain().any(new_file::is_taken) => Committed::Lost,
        Err(error) => Committed::Unknown(error),
    })
}

fn numbered_file(store: &Tables, folder: &str, number: u64) -> Result<Location> {
    store.locate(&format!("{folder}/metadata/v{number}.metadata.json"))
}

/// Only other readers need it. A later commit may have written its own first.
fn write_hint(store: &Tables, folder: &str, mut number: u64) {
    let hint = store.locate(&format!("{folder}/metadata/version-hint.text"));
    while hint.as_ref().is_ok_and(|hint| wait(new_file::replace(hint, number.to_string().into())).is_ok())
        && numbered_file(store, folder, number + 1).is_ok_and(|later| existing(&later).is_ok())
    {
        number += 1;
    }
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
