//! A location as the logs of tables see it. Every path that a log names passes through `Tables::below`.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lake::Store;
use model::{Error, SqlState, files::DeclaredLocation};
use object_store::{ObjectStore, ObjectStoreExt};

use crate::{
    File, Location, Place,
    blocking::wait,
    parquet::{self, ParquetFile},
};

/// A log has many small files, and a request to S3 takes tens of milliseconds.
const FILES_FETCHED_AT_ONCE: usize = 16;

pub struct Tables<'a> {
    pub declared: &'a DeclaredLocation,
    pub root: Location,
}

impl<'a> Tables<'a> {
    /// A folder may have `most_files`.
    pub fn new(declared: &'a DeclaredLocation, most_files: usize) -> Result<Self> {
        Ok(Self { declared, root: Location::declared(declared, most_files)? })
    }

    pub fn locate(&self, path: &str) -> Result<Location> {
        if path == self.declared.url { Ok(self.root.clone()) } else { self.root.join(&self.below(path)?) }
    }

    /// Fails unless it exists.
    pub fn file(&self, path: &str) -> Result<File> {
        existing(&self.locate(path)?)
    }

    /// Begins to fetch a file, and gives the rest of that work. So many can be asked for, and only one be in memory.
    async fn begin(&self, path: &str) -> Result<Option<Begun>> {
        let location = self.locate(path)?;
        let Place::S3(store, key) = &location.place else { return Ok(location.file().await?.map(Begun::Local)) };
        match store.get(key).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(Begun::S3(found.with_context(|| format!("cannot read {location}"))?))),
        }
    }
}

enum Begun {
    Local(File),
    S3(object_store::GetResult),
}

impl Begun {
    fn finish(self, path: &str) -> Result<Bytes> {
        let bytes = match self {
            Self::Local(file) => {
                memory::check_room(file.bytes as usize)?;
                file.read(0..file.bytes).map_err(anyhow::Error::from)
            }
            Self::S3(answer) => {
                memory::check_room(answer.meta.size as usize)?;
                wait(async { Ok(answer.bytes().await?) })
            }
        };
        bytes.with_context(|| format!("cannot read {path}"))
    }
}

pub fn existing(location: &Location) -> Result<File> {
    wait(location.file())?.ok_or_else(|| gone(&location.shown))
}

fn gone(path: &str) -> anyhow::Error {
    Error::new(SqlState::UNDEFINED_FILE, format!("{path} does not exist")).into()
}

/// Hadoop's spellings of the two kinds of path.
pub fn respelled(path: &str) -> String {
    match path.split_once(':') {
        Some(("s3a" | "s3n", rest)) => format!("s3:{rest}"),
        Some(("file", rest)) if rest.starts_with("///") => rest[2..].into(),
        Some(("file", rest)) if !rest.starts_with("//") => rest.into(),
        _ => path.into(),
    }
}

impl Store for Tables<'_> {
    fn below(&self, path: &str) -> Result<String> {
        match self.declared.below(&respelled(path)) {
            Some(below) if !below.is_empty() => Ok(below.into()),
            _ => {
                let message = format!("the table names {path:?}, which is not in location \"{}\"", self.declared.name);
                bail!(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
            }
        }
    }

    fn names(&self, folder: &str, after: &str) -> Result<Vec<String>> {
        let folder = self.locate(folder)?;
        let mut listing = match &folder.place {
            Place::Local(_) => folder.file_names(),
            Place::S3(store, key) => {
                let (first, start) =
                    (key.clone().join(after), if key.as_ref().is_empty() { String::new() } else { format!("{key}/") });
                let all =
                    if after.is_empty() { store.list(Some(key)) } else { store.list_with_offset(Some(key), &first) };
                all.map(move |it| Ok(it?.location.as_ref().strip_prefix(&start).unwrap_or_default().into())).boxed()
            }
        };
        let mut names = Vec::new();
        while let Some(name) = wait(listing.try_next()).with_context(|| format!("cannot list {folder}"))? {
            names.extend((name.as_str() > after && !name.contains('/')).then_some(name));
            folder.check_count(names.len())?;
        }
        Ok(names)
    }

    fn read(&self, path: &str) -> Result<Option<Bytes>> {
        wait(self.begin(path))?.map(|begun| begun.finish(path)).transpose()
    }

    fn read_each(&self, paths: &[String], each: &mut dyn FnMut(usize, Bytes) -> Result<()>) -> Result<()> {
        let at_once = if self.declared.is_in_s3() { FILES_FETCHED_AT_ONCE } else { 1 };
        let mut begun = stream::iter(paths).map(|path| self.begin(path)).buffered(at_once);
        for (at, path) in paths.iter().enumerate() {
            each(at, wait(begun.try_next())?.flatten().ok_or_else(|| gone(path))?.finish(path)?)?;
        }
        Ok(())
    }

    fn parquet_values(
        &self,
        path: &str,
        column: &str,
        members: &[&str],
        each: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        parquet::each_as_json(&Arc::new(ParquetFile::of_table(self.file(path)?)?), column, members, each)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_host_or_scheme_is_in_no_location() {
        let location = DeclaredLocation::new("lake".into(), "/data", Default::default()).unwrap();
        for path in ["/data/a", "file:/data/a", "file:///data/a"] {
            assert_eq!(location.below(&respelled(path)), Some("a"));
        }
        for path in ["file://data/a", "file://host/data/a", "hdfs:///data/a", "file:///data/../a", "data/a"] {
            assert_eq!(location.below(&respelled(path)), None, "{path}");
        }
    }
}
