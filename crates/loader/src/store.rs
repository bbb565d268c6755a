//! Files, on this machine or in S3-compatible storage.

use std::{
    fmt, fs,
    io::{self, Read},
    ops::Range,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use indicatif::ProgressBar;
use object_store::{
    GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, aws::AmazonS3Builder, buffered::BufWriter,
    local::LocalFileSystem, path::Path,
};
use tokio::{io::AsyncWriteExt, runtime::Handle};
use xxhash_rust::xxh3::Xxh3;

use crate::table_formats;

/// A request to S3 takes tens of milliseconds to begin, so each is large, and a few are under way at once.
const REQUEST_BYTES: u64 = 4 << 20;
const REQUESTS: usize = 4;

/// A file or a folder, which need not exist.
#[derive(Clone)]
pub struct Location {
    store: Arc<dyn ObjectStore>,
    path: Path,
    /// Where it is, if it is on this machine.
    local: Option<std::path::PathBuf>,
    shown: String,
}

/// A file, as it was when we first saw it. Reading fails if it has changed since.
#[derive(Clone)]
pub struct File {
    pub location: Location,
    pub bytes: u64,
    /// Its path below the folder in which it was found.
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
        let shown = text.trim_end_matches('/').to_owned();
        if let Some(rest) = text.strip_prefix("s3://") {
            let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
            // The library's HTTP client takes the process's provider. This fails only if there is one already.
            transport::crypto_provider().install_default().ok();
            let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
            let endpoint = builder.get_config_value(&object_store::aws::AmazonS3ConfigKey::Endpoint);
            if endpoint.is_some_and(|url| url.starts_with("http://")) {
                builder = builder.with_allow_http(true);
            }
            return Ok(Self { store: Arc::new(builder.build()?), path: Path::parse(key)?, local: None, shown });
        }
        ensure!(!text.contains("://"), "{text} is neither a path nor s3://bucket/key");
        let local = resolved(&std::path::absolute(text)?);
        let path = Path::from_absolute_path(&local)?;
        Ok(Self { store: Arc::new(LocalFileSystem::new()), path, local: Some(local), shown })
    }

    pub fn join(&self, below: &str) -> Result<Self> {
        Ok(Self {
            store: self.store.clone(),
            path: Path::parse(format!("{}/{below}", self.path))?,
            local: self.local.as_ref().map(|local| local.join(below)),
            shown: format!("{}/{below}", self.shown),
        })
    }

    /// None for the root of a file system or a bucket.
    pub fn parent(&self) -> Option<Self> {
        let address = self.address();
        let local = self.local.as_ref().and_then(|local| Some(local.parent()?.to_owned()));
        let path = Path::parse(self.path.as_ref().rsplit_once('/').map_or("", |(parent, _)| parent)).ok()?;
        let shown = address.rsplit_once('/').filter(|_| path != self.path)?.0.into();
        Some(Self { store: self.store.clone(), path, local, shown })
    }

    /// It does not depend on the working directory.
    pub fn address(&self) -> String {
        self.local.as_ref().map_or_else(|| self.shown.clone(), |local| local.display().to_string())
    }

    /// Of the files in the folder and below it, in any order.
    pub fn file_names(&self) -> BoxStream<'static, object_store::Result<String>> {
        self.store.list(Some(&self.path)).map_ok(|meta| meta.location.filename().unwrap_or_default().into()).boxed()
    }

    pub async fn file(&self) -> Result<Option<File>> {
        if self.path.as_ref().is_empty() {
            return Ok(None);
        }
        let is_pipe = self.local.as_ref().is_some_and(|it| it.exists() && !it.is_file() && !it.is_dir());
        ensure!(!is_pipe, "{self} is not a regular file. For a pipe, use psql's \\copy");
        match self.store.head(&self.path).await {
            Ok(meta) => {
                Ok(Some(File { location: self.clone(), bytes: meta.size, below: String::new(), tag: meta.e_tag }))
            }
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot read {self}")),
        }
    }

    /// The file itself, or those in the folder and below it in the order of their names. Names that start with `_` or
    /// `.` are by custom not data. A folder with a table of Delta Lake or the like in it is refused.
    pub async fn files(&self) -> Result<Vec<File>> {
        if let Some(file) = self.file().await? {
            return Ok(vec![file]);
        }
        let listed = self.store.list(Some(&self.path)).try_collect().await;
        let (listed, mut files): (Vec<ObjectMeta>, _) =
            (listed.with_context(|| format!("cannot list {self}"))?, Vec::new());
        for meta in &listed {
            let below = meta.location.as_ref()[self.path.as_ref().len()..].trim_start_matches('/').to_owned();
            table_formats::check_listed(self, &below)?;
            // S3's consoles make an empty object to stand for a folder.
            let is_folder = meta.size == 0 && Format::of(&below).is_none();
            if !is_folder && !below.split('/').any(|part| part.starts_with(['_', '.'])) {
                files.push(File { location: self.join(&below)?, bytes: meta.size, below, tag: meta.e_tag.clone() });
            }
        }
        files.sort_by(|a, b| a.below.cmp(&b.below));
        Ok(files)
    }

    /// We never write over anything, nor among files that a later load would take for ours.
    pub async fn check_unused(&self) -> Result<()> {
        ensure!(self.file().await?.is_none(), "{self} exists already");
        let first = self.store.list(Some(&self.path)).try_next().await;
        ensure!(first.with_context(|| format!("cannot list {self}"))?.is_none(), "{self} is not empty");
        Ok(())
    }

    pub fn create(&self) -> NewFile {
        let writer = BufWriter::new(self.store.clone(), self.path.clone()).with_max_concurrency(REQUESTS);
        NewFile { location: self.clone(), writer, bytes: 0, checksum: Box::default() }
    }

    pub async fn delete(&self) -> Result<()> {
        Ok(self.store.delete(&self.path).await?)
    }
}

/// Without `..` or links, as far as it exists.
fn resolved(path: &std::path::Path) -> std::path::PathBuf {
    fs::canonicalize(path).unwrap_or_else(|_| match path.parent().zip(path.file_name()) {
        Some((parent, name)) => resolved(parent).join(name),
        None => path.into(),
    })
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.shown)
    }
}

impl File {
    pub async fn range(&self, range: Range<u64>) -> object_store::Result<Bytes> {
        let options = GetOptions { range: Some(range.into()), if_match: self.tag.clone(), ..Default::default() };
        self.location.store.get_opts(&self.location.path, options).await?.bytes().await
    }

    pub fn pieces(&self) -> BoxStream<'static, io::Result<Bytes>> {
        let file = self.clone();
        let fetch = move |start: u64| {
            let file = file.clone();
            let piece = tokio::spawn(async move { file.range(start..file.bytes.min(start + REQUEST_BYTES)).await });
            async { Ok(piece.await??) }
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

/// It has its name only once it is whole.
pub struct NewFile {
    location: Location,
    writer: BufWriter,
    pub bytes: u64,
    checksum: Box<Xxh3>,
}

impl NewFile {
    pub async fn write(&mut self, bytes: Vec<u8>) -> Result<()> {
        self.checksum.update(&bytes);
        self.bytes += bytes.len() as u64;
        self.writer.put(bytes.into()).await.with_context(|| format!("cannot write {}", self.location))
    }

    /// Makes it durable, and gives its checksum.
    pub async fn finish(mut self) -> Result<String> {
        let unwritten = || format!("cannot write {}", self.location);
        self.writer.shutdown().await.with_context(unwritten)?;
        if let Some(local) = &self.location.local {
            fs::File::open(local).and_then(|file| file.sync_all()).with_context(unwritten)?;
            // Any of the folders above may be new. One that we cannot open is not.
            for folder in local.ancestors().skip(1).map_while(|folder| fs::File::open(folder).ok()) {
                folder.sync_all().or_else(|error| match error.kind() {
                    io::ErrorKind::InvalidInput | io::ErrorKind::ReadOnlyFilesystem => Ok(()),
                    _ => Err(error),
                })?;
            }
        }
        Ok(format!("{:016x}", self.checksum.digest()))
    }

    pub async fn abandon(mut self) {
        self.writer.abort().await.ok();
    }
}
