//! Writing a file, which never takes the place of another.

use std::{
    hash::{BuildHasher, RandomState},
    io::Write,
    mem,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use object_store::{
    Attribute, Attributes, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutOptions, buffered::BufWriter,
    path::Path,
};
use tokio::{io::AsyncWriteExt, task::block_in_place};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    local::Unfinished,
    store::{Location, Place, REQUESTS},
};

/// A longer object is sent in parts.
const ONE_REQUEST_BYTES: usize = 10 << 20;

/// It has its name only once it is whole.
pub struct NewFile {
    location: Location,
    sink: Sink,
    pub bytes: u64,
    checksum: Box<Xxh3>,
}

enum Sink {
    Local(Unfinished, PathBuf),
    /// The bytes are held until there are too many for one request.
    S3 {
        store: Arc<dyn ObjectStore>,
        path: Path,
        held: Vec<u8>,
        parts: Option<Box<BufWriter>>,
    },
}

impl NewFile {
    pub fn create(location: Location) -> Result<Self> {
        let sink = match location.place.clone() {
            Place::Local(path) => Sink::Local(Unfinished::beside(&path).with_context(|| unwritten(&location))?, path),
            Place::S3(store, path) => Sink::S3 { store, path, held: Vec::new(), parts: None },
        };
        Ok(Self { location, sink, bytes: 0, checksum: Box::default() })
    }

    pub async fn write(&mut self, bytes: Vec<u8>) -> Result<()> {
        self.checksum.update(&bytes);
        self.bytes += bytes.len() as u64;
        let unwritten = || unwritten(&self.location);
        match &mut self.sink {
            Sink::Local(unfinished, _) => block_in_place(|| unfinished.file.write_all(&bytes)).with_context(unwritten),
            Sink::S3 { store, path, held, parts } => {
                held.extend(bytes);
                if parts.is_none() && held.len() < ONE_REQUEST_BYTES {
                    return Ok(());
                }
                let writer = || Box::new(BufWriter::new(store.clone(), path.clone()).with_max_concurrency(REQUESTS));
                parts.get_or_insert_with(writer).put(mem::take(held).into()).await.with_context(unwritten)
            }
        }
    }

    /// Makes it durable, and gives its checksum. It is added to `made` once its name is known to be ours.
    pub async fn finish(self, made: &mut Vec<Location>) -> Result<String> {
        let unwritten = || unwritten(&self.location);
        match self.sink {
            Sink::Local(unfinished, path) => {
                block_in_place(|| unfinished.finish(&path)).with_context(unwritten)?;
                made.push(self.location.clone());
            }
            Sink::S3 { store, path, held, parts } => {
                // An upload in parts cannot be made conditional, so there an empty object claims the name.
                if let Err(error) = create(&store, &path, held).await {
                    abort(parts).await;
                    match error {
                        object_store::Error::AlreadyExists { .. } => bail!("{} exists already", self.location),
                        error => return Err(error).with_context(unwritten),
                    }
                }
                made.push(self.location.clone());
                if let Some(mut parts) = parts {
                    parts.shutdown().await.with_context(unwritten)?;
                }
            }
        }
        Ok(format!("{:016x}", self.checksum.digest()))
    }

    pub async fn abandon(self) {
        if let Sink::S3 { parts, .. } = self.sink {
            abort(parts).await;
        }
    }
}

/// A request whose answer is lost may have made the object, and its repetition then finds the name taken. Another
/// writer's object may have the same bytes, so ours is known by a random mark.
async fn create(store: &Arc<dyn ObjectStore>, path: &Path, bytes: Vec<u8>) -> object_store::Result<()> {
    let (key, mark) = (Attribute::Metadata("shardline-writer".into()), RandomState::new().hash_one(()).to_string());
    let attributes = Attributes::from_iter([(key.clone(), mark.clone())]);
    let options = PutOptions { mode: PutMode::Create, attributes, ..Default::default() };
    let Err(error) = store.put_opts(path, bytes.into(), options).await else { return Ok(()) };
    match store.get_opts(path, GetOptions { head: true, ..Default::default() }).await {
        Ok(found) if found.attributes.get(&key).is_some_and(|value| **value == *mark) => Ok(()),
        _ => Err(error),
    }
}

/// As far as that is possible.
pub async fn delete(made: Vec<Location>) {
    for location in made {
        match &location.place {
            Place::Local(path) => drop(std::fs::remove_file(path)),
            Place::S3(store, path) => drop(store.delete(path).await),
        }
    }
}

async fn abort(parts: Option<Box<BufWriter>>) {
    if let Some(mut parts) = parts {
        parts.abort().await.ok();
    }
}

fn unwritten(location: &Location) -> String {
    format!("cannot write {location}")
}
