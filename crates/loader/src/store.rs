//! Files, on this machine or in S3-compatible storage.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fmt, fs,
    io::{self, ErrorKind, Read},
    ops::Range,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use indicatif::ProgressBar;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, aws::AmazonS3Builder, path::Path};
use tokio::{runtime::Handle, task::spawn_blocking};
use xxhash_rust::xxh3::Xxh3;

use crate::{local, s3_client::CheckingConnector, table_formats};

/// A request to S3 takes tens of milliseconds to begin, so each is large, and a few are under way at once.
const REQUEST_BYTES: u64 = 4 << 20;
pub const REQUESTS: usize = 4;

/// With an extension, the name of a file that lies in an export's folder while only some of its files are there.
pub const UNFINISHED_MARKER: &str = "export-is-unfinished.";

/// A file or a folder, which need not exist.
#[derive(Clone)]
pub struct Location {
    pub place: Place,
    shown: String,
    /// It was written with a `/` at its end.
    is_folder: bool,
}

#[derive(Clone)]
pub enum Place {
    /// An absolute path, with the links that it was written with.
    Local(PathBuf),
    S3(Arc<dyn ObjectStore>, Path),
}

/// A file, as it was when we first saw it. Reading fails if it has changed since.
#[derive(Clone)]
pub struct File {
    pub location: Location,
    pub bytes: u64,
    /// Its path below the folder in which it was found. It is empty if the file itself was named.
    pub below: String,
    tag: Option<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Csv,
    Parquet,
}

impl Format {
    pub fn of(name: &str) -> Option<Self> {
        let name = name.to_lowercase();
        match name.trim_end_matches(".gz").trim_end_matches(".zst").rsplit_once('.')?.1 {
            "csv" | "tsv" => Some(Self::Csv),
            "parquet" => Some(Self::Parquet),
            _ => None,
        }
    }
}

impl Location {
    /// A path, or `s3://bucket/key`.
    pub fn parse(text: &str) -> Result<Self> {
        let (shown, is_folder) = (text.trim_end_matches('/').to_owned(), text.ends_with('/'));
        if let Some(rest) = text.strip_prefix("s3://") {
            let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
            // The library's HTTP client takes the process's provider. This fails only if there is one already.
            transport::crypto_provider().install_default().ok();
            let mut builder =
                AmazonS3Builder::from_env().with_bucket_name(bucket).with_http_connector(CheckingConnector);
            let endpoint = builder.get_config_value(&object_store::aws::AmazonS3ConfigKey::Endpoint);
            if endpoint.is_some_and(|url| url.starts_with("http://")) {
                builder = builder.with_allow_http(true);
            }
            return Ok(Self { place: Place::S3(Arc::new(builder.build()?), Path::parse(key)?), shown, is_folder });
        }
        ensure!(!text.contains("://"), "{text} is neither a path nor s3://bucket/key");
        Ok(Self { place: Place::Local(std::path::absolute(text)?.components().collect()), shown, is_folder })
    }

    fn local(path: PathBuf) -> Self {
        Self { shown: path.display().to_string(), place: Place::Local(path), is_folder: false }
    }

    pub fn join(&self, below: &str) -> Result<Self> {
        let place = match &self.place {
            Place::Local(path) => Place::Local(path.join(below)),
            Place::S3(store, path) => Place::S3(store.clone(), Path::parse(format!("{path}/{below}"))?),
        };
        Ok(Self { place, shown: format!("{}/{below}", self.shown), is_folder: false })
    }

    /// None for the root of a file system or a bucket.
    pub fn parent(&self) -> Option<Self> {
        let (store, path) = match &self.place {
            Place::Local(path) => return Some(Self::local(path.parent()?.into())),
            Place::S3(store, path) => (store, path),
        };
        let parent = Path::parse(path.as_ref().rsplit_once('/').map_or("", |(parent, _)| parent)).ok()?;
        let shown = self.shown.rsplit_once('/').filter(|_| parent != *path)?.0.into();
        Some(Self { place: Place::S3(store.clone(), parent), shown, is_folder: false })
    }

    /// Where it really is, and where each link on the way there lies.
    pub fn stations(&self) -> Vec<Self> {
        match &self.place {
            Place::Local(path) => local::stations(path).into_iter().map(Self::local).collect(),
            Place::S3(..) => vec![self.clone()],
        }
    }

    /// It does not depend on the working directory.
    pub fn address(&self) -> String {
        match &self.place {
            Place::Local(path) => local::resolved(path).display().to_string(),
            Place::S3(..) => self.shown.clone(),
        }
    }

    /// As `address`, but it also tells names apart that are not UTF-8.
    pub fn identity(&self) -> OsString {
        match &self.place {
            Place::Local(path) => local::resolved(path).into(),
            Place::S3(..) => self.shown.clone().into(),
        }
    }

    /// Of what is in the folder, in any order. S3 adds what is below it.
    pub fn file_names(&self) -> BoxStream<'static, Result<String>> {
        match &self.place {
            Place::Local(path) => match fs::read_dir(path) {
                Ok(all) => stream::iter(all).map(|entry| Ok(entry?.file_name().to_string_lossy().into())).boxed(),
                Err(error) if [ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&error.kind()) => {
                    stream::empty().boxed()
                }
                Err(error) => stream::iter([Err(error.into())]).boxed(),
            },
            Place::S3(store, path) => {
                store.list(Some(path)).map(|meta| Ok(meta?.location.filename().unwrap_or_default().into())).boxed()
            }
        }
    }

    pub async fn file(&self) -> Result<Option<File>> {
        let unread = || format!("cannot read {self}");
        let (bytes, tag) = match &self.place {
            Place::Local(path) => match fs::metadata(path) {
                Ok(found) if found.is_file() => (found.len(), Some(local::tag(&found))),
                Ok(found) if found.is_dir() => return Ok(None),
                Ok(_) => bail!("{self} is not a regular file. For a pipe, use psql's \\copy"),
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                Err(error) => return Err(error).with_context(unread),
            },
            Place::S3(_, path) if self.is_folder || path.as_ref().is_empty() => return Ok(None),
            Place::S3(store, path) => match store.head(path).await {
                Ok(meta) => (meta.size, meta.e_tag),
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                Err(error) => return Err(error).with_context(unread),
            },
        };
        Ok(Some(File { location: self.clone(), bytes, below: String::new(), tag }))
    }

    /// The file itself, or those in the folder and below it in the order of their names. Names that start with `_` or
    /// `.` are by custom not data. A folder with a table of Delta Lake or the like in it is refused.
    pub async fn files(&self) -> Result<Vec<File>> {
        let mut hidden = Vec::new();
        let mut files = match (&self.place, self.file().await?) {
            (Place::Local(_), Some(file)) => return Ok(vec![file]),
            (Place::Local(path), None) if !path.exists() => Vec::new(),
            (Place::Local(path), None) => {
                let file = |(below, found): (PathBuf, fs::Metadata)| {
                    let (place, below) = (Place::Local(path.join(&below)), below.to_string_lossy().into_owned());
                    let location = Self { place, shown: format!("{self}/{below}"), is_folder: false };
                    File { location, bytes: found.len(), below, tag: Some(local::tag(&found)) }
                };
                let found = local::walk(path, &table_formats::LOG_FOLDERS, &mut hidden)?;
                found.into_iter().map(file).collect()
            }
            // S3 lets an object have the name of a folder, and some tools mark each folder with an empty one.
            (Place::S3(store, path), object) => match (self.objects(store, path).await, object) {
                (Ok(below), Some(object)) if below.is_empty() => return Ok(vec![object]),
                (Err(error), Some(object)) if object.bytes > 0 && table_formats::is_forbidden(&error) => {
                    return Ok(vec![object]);
                }
                (Ok(_), Some(object)) if object.bytes > 0 => {
                    bail!("{self} is both a file and a folder. End it with / to load the folder")
                }
                (below, _) => below?,
            },
        };
        files.iter().try_for_each(|file| table_formats::check_listed(self, &file.below))?;
        let is_marker = |file: &File| file.bytes == 0 && Format::of(&file.below).is_none();
        files.retain(|file| !is_marker(file));
        hidden.extend(files.extract_if(.., |file| file.below.split('/').any(local::is_hidden)).map(|file| file.below));
        // Markers and checksums, such as `_SUCCESS`, are not worth a word.
        hidden.retain(|below| below.ends_with('/') || Format::of(below).is_some());
        if let Some(first) = hidden.iter().min() {
            let others = if hidden.len() > 1 { format!(" and {} more", hidden.len() - 1) } else { String::new() };
            let why = "A name that starts with _ or . is loaded only if you name it";
            crate::report(io::stderr(), format_args!("warning: passed over {self}/{first}{others}. {why}."));
        }
        let is_unfinished = |file: &&File| file.below.split('/').any(|name| name.starts_with(UNFINISHED_MARKER));
        if let Some(marker) = files.iter().find(is_unfinished) {
            bail!("an export has not finished, so some of its files may be missing: see {}", marker.location);
        }
        files.sort_by(|a, b| a.below.cmp(&b.below));
        Ok(files)
    }

    /// Those below the folder, but for the empty ones that stand for folders.
    async fn objects(&self, store: &Arc<dyn ObjectStore>, path: &Path) -> Result<Vec<File>> {
        let listed: Vec<ObjectMeta> =
            store.list(Some(path)).try_collect().await.with_context(|| format!("cannot list {self}"))?;
        let names = || listed.iter().map(|meta| meta.location.as_ref()[path.as_ref().len()..].trim_start_matches('/'));
        let folders: BTreeSet<_> =
            names().flat_map(|name| name.match_indices('/').map(|(at, _)| &name[..at])).collect();
        let is_file =
            |(meta, below): &(&ObjectMeta, &str)| meta.size > 0 || !below.is_empty() && !folders.contains(below);
        let file = |(meta, below): (&ObjectMeta, &str)| {
            Ok(File { location: self.join(below)?, bytes: meta.size, below: below.into(), tag: meta.e_tag.clone() })
        };
        listed.iter().zip(names()).filter(is_file).map(file).collect()
    }

    /// We never write among files that a later load would take for ours. That none is written over is up to `NewFile`.
    pub async fn check_unused(&self) -> Result<()> {
        ensure!(Self { is_folder: false, ..self.clone() }.file().await?.is_none(), "{self} exists already");
        let unlisted = || format!("cannot list {self}");
        let is_empty = match &self.place {
            Place::Local(path) => local::is_empty(path).with_context(unlisted)?,
            Place::S3(store, path) => store.list(Some(path)).try_next().await.with_context(unlisted)?.is_none(),
        };
        ensure!(is_empty, "{self} is not empty");
        Ok(())
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.shown)
    }
}

impl File {
    pub async fn range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let tag = self.tag.clone();
        match self.location.place.clone() {
            Place::Local(path) => spawn_blocking(move || local::read(&path, tag.as_deref(), range)).await?,
            Place::S3(store, path) => {
                let options = GetOptions { range: Some(range.into()), if_match: tag, ..Default::default() };
                Ok(store.get_opts(&path, options).await?.bytes().await?)
            }
        }
    }

    pub fn pieces(&self) -> BoxStream<'static, io::Result<Bytes>> {
        let file = self.clone();
        let fetch = move |start: u64| {
            let file = file.clone();
            let piece = tokio::spawn(async move { file.range(start..file.bytes.min(start + REQUEST_BYTES)).await });
            async { piece.await? }
        };
        stream::iter((0..self.bytes).step_by(REQUEST_BYTES as usize)).map(fetch).buffered(REQUESTS).boxed()
    }

    /// For a thread that may block.
    pub fn reader(&self, progress: ProgressBar) -> impl Read + use<> {
        progress.wrap_read(Reader { pieces: self.pieces(), piece: Bytes::new() })
    }

    pub async fn checksum(&self, progress: &ProgressBar) -> Result<String> {
        let (mut pieces, mut checksum) = (self.pieces(), Box::new(Xxh3::new()));
        while let Some(piece) = pieces.try_next().await.with_context(|| format!("cannot read {}", self.location))? {
            checksum.update(&piece);
            progress.inc(piece.len() as u64);
        }
        Ok(format!("{:016x}", checksum.digest()))
    }
}

struct Reader {
    pieces: BoxStream<'static, io::Result<Bytes>>,
    piece: Bytes,
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.is_empty() {
            self.piece = Handle::current().block_on(self.pieces.try_next())?.unwrap_or_default();
        }
        (&mut self.piece).reader().read(buffer)
    }
}
