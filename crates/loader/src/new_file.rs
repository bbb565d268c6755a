//! Writing a file, which has its name only once it is whole, and never takes the place of another.

use std::{
    fs,
    hash::{BuildHasher, RandomState},
    io::Write,
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use bytes::BytesMut;
use object_store::{
    Attribute, Attributes, GetOptions, MultipartUpload, ObjectStore, ObjectStoreExt, PutMode, PutOptions, path::Path,
};
use tokio::task::{JoinSet, block_in_place};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    local::Unfinished,
    store::{Location, Place, REQUESTS},
};

/// A longer object is sent in parts of this size.
const PART_BYTES: usize = 10 << 20;

const MARK: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("shardline-writer"));

pub struct NewFile {
    location: Location,
    sink: Sink,
    pub bytes: u64,
    checksum: Box<Xxh3>,
}

enum Sink {
    /// With the open file, until that is closed.
    Local(Unfinished, Option<fs::File>),
    S3(Upload),
}

impl NewFile {
    pub fn create(location: Location) -> Result<Self> {
        let sink = match location.place.clone() {
            Place::Local(path) => {
                let (unfinished, file) = Unfinished::beside(path).with_context(|| unwritten(&location))?;
                Sink::Local(unfinished, Some(file))
            }
            Place::S3(store, path) => {
                let (mark, (held, parts, sending)) = (RandomState::new().hash_one(()).to_string(), Default::default());
                Sink::S3(Upload { store, path, mark, held, parts, sending })
            }
        };
        Ok(Self { location, sink, bytes: 0, checksum: Box::default() })
    }

    pub async fn write(&mut self, bytes: Vec<u8>) -> Result<()> {
        self.checksum.update(&bytes);
        self.bytes += bytes.len() as u64;
        let written = match &mut self.sink {
            Sink::Local(_, file) => block_in_place(|| Ok(file.as_mut().context("it is closed")?.write_all(&bytes)?)),
            Sink::S3(upload) => upload.write(&bytes).await,
        };
        written.with_context(|| unwritten(&self.location))
    }

    pub fn checksum(&self) -> String {
        format!("{:016x}", self.checksum.digest())
    }

    /// Stores what was written, so that little is left for `finish` to do. No reader sees it yet.
    pub async fn close(&mut self) -> Result<()> {
        let closed = match &mut self.sink {
            Sink::Local(_, file) => file.take().map_or(Ok(()), |file| Ok(block_in_place(|| file.sync_all())?)),
            Sink::S3(upload) => upload.close().await,
        };
        closed.with_context(|| unwritten(&self.location))
    }

    /// Gives it its name, durably. It is added to `made` once that name is known to be ours.
    pub async fn finish(mut self, made: &mut Vec<Location>) -> Result<()> {
        let named = async {
            self.close().await?;
            let named = match &mut self.sink {
                Sink::Local(unfinished, _) => block_in_place(|| Ok(unfinished.finish()?)),
                Sink::S3(upload) => upload.finish().await,
            };
            named.with_context(|| unwritten(&self.location))
        };
        let named = named.await;
        match named {
            Ok(()) => made.push(self.location),
            Err(_) => self.abandon().await,
        }
        named
    }

    pub async fn abandon(self) {
        if let Sink::S3(Upload { parts: Some(mut parts), mut sending, .. }) = self.sink {
            sending.shutdown().await;
            parts.abort().await.ok();
        }
    }
}

struct Upload {
    store: Arc<dyn ObjectStore>,
    path: Path,
    /// A request whose answer is lost may have made the object, and its repetition then finds the name taken. Another
    /// writer's object may have the same bytes, so ours is known by this random mark.
    mark: String,
    /// Less than a part.
    held: BytesMut,
    parts: Option<Box<dyn MultipartUpload>>,
    sending: JoinSet<object_store::Result<()>>,
}

impl Upload {
    async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.held.extend_from_slice(bytes);
        while self.held.len() >= PART_BYTES {
            self.send_part(PART_BYTES).await?;
        }
        Ok(())
    }

    async fn send_part(&mut self, bytes: usize) -> Result<()> {
        self.wait_until_sending(REQUESTS - 1).await?;
        let options = self.attributes().into();
        let parts = match &mut self.parts {
            Some(parts) => parts,
            none => none.insert(self.store.put_multipart_opts(&self.path, options).await?),
        };
        self.sending.spawn(parts.put_part(self.held.split_to(bytes).freeze().into()));
        Ok(())
    }

    async fn wait_until_sending(&mut self, most_parts: usize) -> Result<()> {
        while self.sending.len() > most_parts {
            self.sending.join_next().await.expect("some are being sent")??;
        }
        Ok(())
    }

    /// An object that fits in one request stays in memory, since that request would give it its name.
    async fn close(&mut self) -> Result<()> {
        if self.parts.is_some() {
            if !self.held.is_empty() {
                self.send_part(self.held.len()).await?;
            }
            self.held = BytesMut::new();
        }
        self.wait_until_sending(0).await
    }

    async fn finish(&mut self) -> Result<()> {
        let options = PutOptions { mode: PutMode::Create, attributes: self.attributes(), ..Default::default() };
        let outcome = match &mut self.parts {
            Some(parts) => parts.complete().await,
            None => self.store.put_opts(&self.path, self.held.split().freeze().into(), options).await,
        };
        let Err(error) = outcome else { return Ok(()) };
        match self.store.get_opts(&self.path, GetOptions { head: true, ..Default::default() }).await {
            Ok(found) if found.attributes.get(&MARK).is_some_and(|value| **value == *self.mark) => Ok(()),
            Ok(_) => bail!("it exists already"),
            Err(_) => Err(error.into()),
        }
    }

    fn attributes(&self) -> Attributes {
        Attributes::from_iter([(MARK, self.mark.clone())])
    }
}

pub async fn delete(location: &Location) -> Result<()> {
    let deleted = match &location.place {
        Place::Local(path) => block_in_place(|| crate::local::delete(path)).map_err(anyhow::Error::from),
        Place::S3(store, path) => store.delete(path).await.map_err(Into::into),
    };
    deleted.with_context(|| format!("cannot delete {location}"))
}

/// Deletes as many as it can, and tells whether that was all.
pub async fn delete_all(made: &[Location]) -> bool {
    let mut are_gone = true;
    for location in made {
        are_gone &= delete(location).await.is_ok();
    }
    are_gone
}

fn unwritten(location: &Location) -> String {
    format!("cannot write {location}")
}
