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
use memory::TheNode;
use model::{Error, SqlState, files::ListedFile};
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, aws::AmazonS3, path::Path};
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    blocking::wait,
    fence::{self, Fence},
    local, s3_client, table_formats,
};

/// A request to S3 takes tens of milliseconds to begin, so each is large, and a few are under way at once.
pub const REQUEST_BYTES: u64 = 4 << 20;
pub const REQUESTS: usize = 4;

/// A file or a folder, which need not exist.
#[derive(Clone)]
pub struct Location {
    pub place: Place,
    pub(crate) shown: String,
    /// It was written with a `/` at its end.
    pub(crate) is_folder: bool,
    /// Only on a node.
    pub(crate) fence: Option<Arc<Fence>>,
}

#[derive(Clone)]
pub enum Place {
    /// An absolute path, with the links that it was written with.
    Local(PathBuf),
    S3(Arc<AmazonS3>, Path),
}

/// A file, as it was when we first saw it. Reading fails if it has changed since.
#[derive(Clone)]
pub struct File {
    pub location: Location,
    pub bytes: u64,
    /// Its path below the folder in which it was found. It is empty if the file itself was named.
    pub below: String,
    pub(crate) tag: Option<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Csv,
    Parquet,
    /// An object on each line. It is only read
    Json,
}

impl Format {
    pub(crate) fn is_compressed(name: &str) -> bool {
        [".gz", ".zst"].iter().any(|end| name.to_lowercase().ends_with(end))
    }

    pub fn of(name: &str) -> Option<Self> {
        let name = name.to_lowercase();
        match name.trim_end_matches(".gz").trim_end_matches(".zst").rsplit_once('.')?.1 {
            "csv" | "tsv" => Some(Self::Csv),
            "json" | "jsonl" | "ndjson" => Some(Self::Json),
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
            let place = Place::S3(s3_client::from_environment(bucket)?, Path::parse(key)?);
            return Ok(Self { place, shown, is_folder, fence: None });
        }
        ensure!(!text.contains("://"), "{text} is neither a path nor s3://bucket/key");
        Ok(Self {
            place: Place::Local(std::path::absolute(text)?.components().collect()),
            shown,
            is_folder,
            fence: None,
        })
    }

    fn local(path: PathBuf) -> Self {
        Self { shown: path.display().to_string(), place: Place::Local(path), is_folder: false, fence: None }
    }

    pub fn join(&self, below: &str) -> Result<Self> {
        let place = match &self.place {
            Place::Local(path) => Place::Local(path.join(below)),
            Place::S3(store, path) => Place::S3(store.clone(), Path::parse(format!("{path}/{below}"))?),
        };
        Ok(self.beside(place, format!("{self}/{below}")))
    }

    /// None for the root of a file system, a bucket or a declared location.
    pub fn parent(&self) -> Option<Self> {
        let place = match (&self.place, &self.fence) {
            (_, Some(fence)) if fence.url == self.shown => return None,
            (Place::Local(path), None) => return Some(Self::local(path.parent()?.into())),
            (Place::Local(path), Some(_)) => Place::Local(path.parent()?.into()),
            (Place::S3(_, path), _) if path.as_ref().is_empty() => return None,
            (Place::S3(store, path), _) => {
                Place::S3(store.clone(), Path::parse(path.as_ref().rsplit_once('/').map_or("", |it| it.0)).ok()?)
            }
        };
        Some(self.beside(place, self.shown.rsplit_once('/')?.0.into()))
    }

    /// Its path, if links on the way there are followed.
    fn with_links(&self) -> Option<&PathBuf> {
        if let (Place::Local(path), None) = (&self.place, &self.fence) { Some(path) } else { None }
    }

    /// Where it really is, and where each link on the way there lies.
    pub(crate) fn stations(&self) -> Vec<Self> {
        self.with_links()
            .map_or_else(|| vec![self.clone()], |path| local::stations(path).into_iter().map(Self::local).collect())
    }

    /// As it was written, but from the root.
    pub fn absolute(&self) -> String {
        self.with_links().map_or_else(|| self.shown.clone(), |path| path.display().to_string())
    }

    /// It does not depend on the working directory.
    pub fn address(&self) -> String {
        self.identity().display().to_string()
    }

    /// As `address`, but it also tells names apart that are not UTF-8.
    pub(crate) fn identity(&self) -> OsString {
        self.with_links().map_or_else(|| self.shown.clone().into(), |path| local::resolved(path).into())
    }

    /// Of the files and folders in the folder, in any order. S3 repeats a folder's name for each file below it.
    pub fn file_names(&self) -> BoxStream<'static, Result<String>> {
        match &self.place {
            Place::Local(path) => match fence::metadata(self.root(), path).and_then(|_| fs::read_dir(path)) {
                Ok(all) => stream::iter(all).map(|entry| Ok(entry?.file_name().to_string_lossy().into())).boxed(),
                Err(error) if [ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&error.kind()) => {
                    stream::empty().boxed()
                }
                Err(error) => stream::iter([Err(error.into())]).boxed(),
            },
            Place::S3(store, path) => {
                let depth = path.parts().count();
                let name = move |key: &object_store::path::Path| {
                    key.parts().nth(depth).map(|it| it.as_ref().into()).unwrap_or_default()
                };
                store.list(Some(path)).map(move |meta| Ok(name(&meta?.location))).boxed()
            }
        }
    }

    pub async fn file(&self) -> Result<Option<File>> {
        let unread = || format!("cannot read {self}");
        let (bytes, tag) = match &self.place {
            Place::Local(path) => match fence::metadata(self.root(), path) {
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

    pub(crate) async fn exists(&self) -> bool {
        matches!(self.file().await, Ok(Some(_))) || matches!(self.file_names().try_next().await, Ok(Some(_)))
    }

    /// The file itself, or those in the folder and below it. `hidden` gets the names that were passed over unseen.
    pub(crate) async fn all_files(&self, hidden: &mut Vec<String>) -> Result<Vec<File>> {
        match (&self.place, self.file().await?) {
            (Place::Local(_), Some(file)) => Ok(vec![file]),
            (Place::Local(path), None) if !path.exists() => Ok(Vec::new()),
            (Place::Local(path), None) => {
                let mut files = Vec::new();
                local::walk(self.root(), path, &table_formats::LOG_FOLDERS, hidden, |below, found| {
                    let (place, below) = (Place::Local(path.join(&below)), below.to_string_lossy().into_owned());
                    let location = self.beside(place, format!("{self}/{below}"));
                    files.push(File { location, bytes: found.len(), below, tag: Some(local::tag(&found)) });
                    self.check_count(files.len())
                })?;
                Ok(files)
            }
            // S3 lets an object have the name of a folder, and some tools mark each folder with an empty one.
            (Place::S3(store, path), object) => match (self.objects(store, path).await, object) {
                (Ok(below), Some(object)) if below.is_empty() => Ok(vec![object]),
                (Err(error), Some(object)) if object.bytes > 0 && table_formats::is_forbidden(&error) => {
                    Ok(vec![object])
                }
                (Ok(_), Some(object)) if object.bytes > 0 => {
                    bail!("{self} is both a file and a folder. End it with / to load the folder")
                }
                (below, _) => below,
            },
        }
    }

    pub(crate) fn check_count(&self, files: usize) -> Result<()> {
        self.fence.iter().try_for_each(|fence| fence.check_count(files))
    }

    /// The folder below which no link is followed.
    pub(crate) fn root(&self) -> Option<&std::path::Path> {
        self.fence.as_ref()?.root.as_deref()
    }

    /// Another place within the same fence.
    fn beside(&self, place: Place, shown: String) -> Self {
        Self { place, shown, is_folder: false, fence: self.fence.clone() }
    }

    /// Those below the folder, but for the empty ones that stand for folders.
    async fn objects(&self, store: &AmazonS3, path: &Path) -> Result<Vec<File>> {
        let (mut listing, mut listed) = (store.list(Some(path)), Vec::new());
        while let Some(object) = listing.try_next().await.with_context(|| format!("cannot list {self}"))? {
            ensure!(object.location.prefix_matches(path), "the listing of {self} has {}", object.location);
            listed.push(object);
            self.check_count(listed.len())?;
        }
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
        ensure!(
            Self { is_folder: false, ..self.clone() }.file().await?.is_none(),
            Error::new(SqlState::DUPLICATE_FILE, format!("{self} exists already"))
        );
        let unlisted = || format!("cannot list {self}");
        let is_empty = match &self.place {
            Place::Local(path) => local::is_empty(path).with_context(unlisted)?,
            Place::S3(store, path) => store.list(Some(path)).try_next().await.with_context(unlisted)?.is_none(),
        };
        ensure!(is_empty, self.not_empty());
        Ok(())
    }

    pub(crate) fn not_empty(&self) -> Error {
        Error::new(SqlState::DUPLICATE_FILE, format!("{self} is not empty"))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.shown)
    }
}

impl File {
    /// As the coordinator of a statement has listed it, in the location whose own folder is `root`.
    pub(crate) fn listed(
        root: &Location,
        ListedFile { path, below_bytes, bytes, tag, .. }: &ListedFile,
    ) -> Result<Self> {
        let below = path.get(path.len().saturating_sub(*below_bytes as usize)..).unwrap_or_default().into();
        let location = if path.is_empty() { root.clone() } else { root.join(path)? };
        Ok(Self { location, bytes: *bytes, below, tag: Some(tag.clone()).filter(|tag| !tag.is_empty()) })
    }

    pub async fn range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let Place::S3(store, path) = &self.location.place else {
            let file = self.clone();
            return memory::spawn_blocking(TheNode, move || file.read(range)).await?;
        };
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let options =
            GetOptions { range: Some(range.clone().into()), if_match: self.tag.clone(), ..Default::default() };
        let bytes = match store.get_opts(path, options).await {
            Err(object_store::Error::Precondition { .. }) => return Err(local::changed()),
            // Some stores ignore the condition.
            Ok(found) if is_other_tag(&found.meta.e_tag, &self.tag) || found.meta.size != self.bytes => {
                return Err(local::changed());
            }
            found => found?.bytes().await?,
        };
        if bytes.len() as u64 == range.end - range.start { Ok(bytes) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }

    /// As `range`, for a thread that may block.
    pub(crate) fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        match &self.location.place {
            Place::Local(path) => {
                local::read(self.location.root(), path, self.tag.as_deref().unwrap_or_default(), range)
            }
            Place::S3(..) => wait(self.range(range)),
        }
    }

    /// Reads them side by side, and those that touch in one request. They are in order.
    pub(crate) fn read_all(&self, ranges: Vec<Range<u64>>) -> io::Result<Vec<Bytes>> {
        let fetch = async |run: &[Range<u64>]| {
            let mut bytes = self.range(run[0].start..run[run.len() - 1].end).await?;
            io::Result::Ok(Vec::from_iter(run.iter().map(|range| bytes.split_to((range.end - range.start) as usize))))
        };
        let touch = |one: &Range<u64>, next: &Range<u64>| {
            one.end == next.start && one.start / REQUEST_BYTES == next.end / REQUEST_BYTES
        };
        wait(stream::iter(ranges.chunk_by(touch)).map(fetch).buffered(2 * REQUESTS).try_concat())
    }

    /// The size of the requests that read it from start to end. A node's are smaller, as its memory may be.
    fn request_bytes(&self) -> u64 {
        match (&self.location.place, &self.location.fence) {
            (_, None) => REQUEST_BYTES,
            (Place::S3(..), Some(_)) => REQUEST_BYTES / 4,
            (Place::Local(_), Some(_)) => REQUEST_BYTES / 16,
        }
    }

    fn pieces(&self) -> BoxStream<'static, io::Result<Bytes>> {
        let (file, step) = (self.clone(), self.request_bytes());
        let fetch = move |start: u64| {
            let file = file.clone();
            let piece = memory::spawn(TheNode, async move { file.range(start..file.bytes.min(start + step)).await });
            let piece = AbortOnDropHandle::new(piece);
            async { piece.await? }
        };
        stream::iter((0..self.bytes).step_by(step as usize)).map(fetch).buffered(REQUESTS).boxed()
    }

    /// The most that `reader` holds.
    pub(crate) fn read_ahead_bytes(&self) -> usize {
        (self.request_bytes() * (REQUESTS as u64 + 1)).min(self.bytes) as usize
    }

    /// For a thread that may block.
    pub(crate) fn reader(&self, progress: ProgressBar) -> Result<impl Read + use<>> {
        // Other threads fetch the pieces, and those never ask for room.
        memory::check_room(self.read_ahead_bytes())?;
        Ok(progress.wrap_read(Reader { pieces: self.pieces(), piece: Bytes::new() }))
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

/// Some stores put a tag in quotes in one answer and not in another.
fn is_other_tag(one: &Option<String>, other: &Option<String>) -> bool {
    one.as_ref().zip(other.as_ref()).is_some_and(|(one, other)| one.trim_matches('"') != other.trim_matches('"'))
}

struct Reader {
    pieces: BoxStream<'static, io::Result<Bytes>>,
    piece: Bytes,
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.is_empty() {
            self.piece = wait(self.pieces.try_next())?.unwrap_or_default();
        }
        (&mut self.piece).reader().read(buffer)
    }
}
