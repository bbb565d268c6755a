//! Writing a file, which has its name only once it is whole, and never takes the place of another.

use std::{
    collections::{BTreeMap, VecDeque},
    fs,
    io::{self, ErrorKind, Write},
    os::unix::fs::PermissionsExt,
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use memory::{Tasks, TheNode};
use object_store::{
    Attributes, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutOptions, PutPayload,
    aws::AmazonS3,
    client::HttpError,
    multipart::{MultipartStore, PartId},
    path::Path,
};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    blocking::own_runtime,
    local::Unfinished,
    own_mark,
    store::{Location, Place, REQUESTS},
};

/// A longer object is sent in parts of this size. A node's are the smallest that S3 takes, and go one at a time.
const PART_BYTES: usize = 10 << 20;
const LEAST_PART_BYTES: usize = 5 << 20;

/// S3 takes 10,000 parts of up to 5 GiB. A part is held in memory, and some stores want all of one size. So only the last
/// fifth of them grow: they double ten times, which is enough for 2 TiB.
const EQUAL_PARTS: usize = 8000;
const PARTS_PER_DOUBLING: usize = 200;
const MOST_PART_BYTES: usize = 5 << 30;

/// The size of the part with this number, counted from zero.
fn part_bytes(first_bytes: usize, number: usize) -> usize {
    let doublings = number.checked_sub(EQUAL_PARTS).map_or(0, |later| 1 + later / PARTS_PER_DOUBLING);
    (first_bytes << doublings.min(16)).min(MOST_PART_BYTES)
}

/// The context of an error after which the file may have its name, or may yet get it.
#[derive(Debug)]
pub struct MayExist;

impl std::fmt::Display for MayExist {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("it may exist all the same")
    }
}

#[derive(Debug)]
struct NameTaken;

impl std::fmt::Display for NameTaken {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("it exists already")
    }
}

impl std::error::Error for NameTaken {}

/// Whether this cause of a failure is that somebody else has made a file of the name.
pub(crate) fn is_taken(cause: &(dyn std::error::Error + 'static)) -> bool {
    cause.is::<NameTaken>() || cause.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == ErrorKind::AlreadyExists)
}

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
        Self::of_export(location, 0)
    }

    /// `local::remove_unfinished` finds it by the id of its export.
    pub(crate) fn of_export(location: Location, export: u64) -> Result<Self> {
        let sink = match location.place.clone() {
            Place::Local(path) => {
                let (unfinished, file) =
                    Unfinished::beside(location.root(), path, export).with_context(|| unwritten(&location))?;
                Sink::Local(unfinished, Some(file))
            }
            Place::S3(store, path) => Sink::S3(Upload::new(store, path, &location)),
        };
        Ok(Self { location, sink, bytes: 0, checksum: Box::default() })
    }

    /// A local file is then for its owner and its group alone.
    pub fn hide_from_others(&self) -> Result<()> {
        if let Sink::Local(_, Some(file)) = &self.sink {
            let mode = file.metadata()?.permissions().mode();
            // Some file systems have no modes.
            file.set_permissions(fs::Permissions::from_mode(mode & !0o007)).ok();
        }
        Ok(())
    }

    pub async fn write(&mut self, bytes: Vec<u8>) -> Result<()> {
        self.checksum.update(&bytes);
        self.bytes += bytes.len() as u64;
        let written = match &mut self.sink {
            Sink::Local(_, file) => block_in_place(|| Ok(file.as_mut().context("it is closed")?.write_all(&bytes)?)),
            Sink::S3(upload) => upload.write(bytes).await,
        };
        written.with_context(|| unwritten(&self.location))
    }

    pub fn checksum(&self) -> String {
        format!("{:016x}", self.checksum.digest())
    }

    /// Stores what was written, so that little is left for `finish` to do. No reader sees it yet.
    pub async fn close(&mut self) -> Result<()> {
        let checksum = self.checksum();
        let store = |file: fs::File| {
            own_mark::put_on(&file, &checksum);
            file.sync_all()
        };
        let closed = match &mut self.sink {
            Sink::Local(_, file) => file.take().map_or(Ok(()), |file| Ok(block_in_place(|| store(file))?)),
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
        if let Sink::S3(mut upload) = self.sink {
            upload.sending.shutdown().await;
            if let Some(id) = upload.id.take() {
                upload.store.abort_multipart(&upload.path, &id).await.ok();
            }
        }
    }

    /// Leaves a closed file for another process to name.
    pub(crate) async fn hand_over(self) -> Result<Handover> {
        match self.sink {
            Sink::Local(unfinished, _) => Ok(Handover::Local { hidden_name: unfinished.hand_over() }),
            Sink::S3(mut upload) => {
                if upload.id.is_none() {
                    let sent = async { upload.send_part(upload.held_bytes).await.and(upload.close().await) };
                    sent.await.with_context(|| unwritten(&self.location))?;
                }
                let parts = upload.sent.values().map(|part| part.content_id.clone()).collect();
                Ok(Handover::S3 { id: upload.id.take().unwrap_or_default(), mark: upload.mark.clone(), parts })
            }
        }
    }

    pub(crate) fn take_over(location: Location, handover: Handover) -> Result<Self> {
        let sink = match (location.place.clone(), handover) {
            (Place::Local(path), Handover::Local { hidden_name }) => {
                Sink::Local(Unfinished::take_over(path, &hidden_name), None)
            }
            (Place::S3(store, path), Handover::S3 { id, mark, parts }) => {
                let mut upload = Upload::new(store, path, &location);
                upload.sent = parts.into_iter().map(|content_id| PartId { content_id }).enumerate().collect();
                (upload.id, upload.mark) = (Some(id), mark);
                Sink::S3(upload)
            }
            _ => bail!("{location} was written to another kind of store"),
        };
        Ok(Self { location, sink, bytes: 0, checksum: Box::default() })
    }

    /// The most that it holds of what was written.
    pub(crate) fn memory_bytes(&self) -> usize {
        match &self.sink {
            Sink::Local(..) => 0,
            Sink::S3(upload) => (upload.part_bytes() * (upload.most_sending + 1)).min(self.bytes as usize),
        }
    }
}

/// What it takes to name a file.
#[derive(Serialize, Deserialize)]
pub(crate) enum Handover {
    Local { hidden_name: String },
    S3 { id: String, mark: String, parts: Vec<String> },
}

struct Upload {
    store: Arc<AmazonS3>,
    path: Path,
    /// A request whose answer is lost may have made the object, and its repetition then finds the name taken. Another
    /// writer's object may have the same bytes, so ours is known by this random mark.
    mark: String,
    first_part_bytes: usize,
    most_sending: usize,
    /// Less than a part.
    held: VecDeque<Bytes>,
    held_bytes: usize,
    /// That of the upload in parts, while it is ours to complete or to abort.
    id: Option<String>,
    sending: Tasks<object_store::Result<(usize, PartId)>>,
    sent: BTreeMap<usize, PartId>,
}

impl Upload {
    fn new(store: Arc<AmazonS3>, path: Path, location: &Location) -> Self {
        let (first_part_bytes, most_sending) =
            if location.fence.is_some() { (LEAST_PART_BYTES, 1) } else { (PART_BYTES, REQUESTS) };
        let (mark, (held, held_bytes, id, sending, sent)) = (rand::random::<u64>().to_string(), Default::default());
        Self { store, path, mark, first_part_bytes, most_sending, held, held_bytes, id, sending, sent }
    }

    /// That of the next part.
    fn part_bytes(&self) -> usize {
        part_bytes(self.first_part_bytes, self.sent.len() + self.sending.len())
    }

    async fn write(&mut self, bytes: Vec<u8>) -> Result<()> {
        self.held_bytes += bytes.len();
        self.held.push_back(bytes.into_boxed_slice().into());
        while self.held_bytes >= self.part_bytes() {
            self.send_part(self.part_bytes()).await?;
        }
        Ok(())
    }

    async fn send_part(&mut self, bytes: usize) -> Result<()> {
        if bytes > self.first_part_bytes {
            self.most_sending = 1;
        }
        self.wait_until_sending(self.most_sending - 1).await?;
        let options = self.attributes().into();
        let id = match &mut self.id {
            Some(id) => id.clone(),
            none => none.insert(self.store.create_multipart_opts(&self.path, options).await?).clone(),
        };
        let (store, path, part) = (self.store.clone(), self.path.clone(), self.take(bytes));
        let number = self.sent.len() + self.sending.len();
        self.sending.spawn(TheNode, async move { Ok((number, store.put_part(&path, &id, number, part).await?)) });
        Ok(())
    }

    fn take(&mut self, mut bytes: usize) -> PutPayload {
        self.held_bytes -= bytes;
        let next = || {
            let first = self.held.front_mut().filter(|_| bytes > 0)?;
            let piece = first.split_to(bytes.min(first.len()));
            bytes -= piece.len();
            self.held.pop_front_if(|first| first.is_empty());
            Some(piece)
        };
        std::iter::from_fn(next).collect()
    }

    async fn wait_until_sending(&mut self, most_parts: usize) -> Result<()> {
        while self.sending.len() > most_parts {
            self.sent.extend([self.sending.join_next().await.expect("some are being sent")??]);
        }
        Ok(())
    }

    /// An object that fits in one request stays in memory, since that request would give it its name.
    async fn close(&mut self) -> Result<()> {
        if self.id.is_some() && self.held_bytes > 0 {
            self.send_part(self.held_bytes).await?;
        }
        self.wait_until_sending(0).await
    }

    async fn finish(&mut self) -> Result<()> {
        let options = PutOptions { mode: PutMode::Create, attributes: self.attributes(), ..Default::default() };
        let whole = self.take(self.held_bytes);
        let outcome = match &self.id {
            Some(id) => self.store.complete_multipart(&self.path, id, self.sent.values().cloned().collect()).await,
            None => self.store.put_opts(&self.path, whole, options).await,
        };
        self.id.take_if(|_| outcome.is_ok());
        let Err(error) = outcome.map_err(anyhow::Error::from) else { return Ok(()) };
        let was_answered = !error.chain().any(|cause| cause.is::<HttpError>());
        match self.store.get_opts(&self.path, GetOptions { head: true, ..Default::default() }).await {
            Ok(found) if found.attributes.get(&own_mark::IN_S3).is_some_and(|value| **value == *self.mark) => Ok(()),
            Ok(_) => bail!(NameTaken),
            Err(object_store::Error::NotFound { .. }) if was_answered => Err(error),
            Err(_) => Err(error.context(MayExist)),
        }
    }

    fn attributes(&self) -> Attributes {
        Attributes::from_iter([(own_mark::IN_S3, self.mark.clone())])
    }
}

/// A statement that fails or is cancelled just drops its files.
impl Drop for Upload {
    fn drop(&mut self) {
        if let Some(id) = self.id.take()
            && let Ok(runtime) = own_runtime()
        {
            let (store, path) = (self.store.clone(), self.path.clone());
            memory::spawn_on(runtime, TheNode, async move { store.abort_multipart(&path, &id).await.ok() });
        }
    }
}

/// For a small file that may exist. Readers see the old one or the new.
pub(crate) async fn replace(location: &Location, bytes: Bytes) -> Result<()> {
    match &location.place {
        Place::Local(path) => block_in_place(|| {
            let (unfinished, mut file) = Unfinished::beside(location.root(), path.clone(), 0)?;
            Ok(file.write_all(&bytes).and_then(|()| file.sync_all()).and_then(|()| unfinished.replace())?)
        }),
        Place::S3(store, path) => Ok(store.put(path, bytes.into()).await.map(drop)?),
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

/// Deletes a folder that has nothing but empty folders. S3 has no such thing.
pub fn delete_if_empty(folder: &Location) {
    fn delete_tree(folder: &std::path::Path) {
        let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
        entries.filter(|it| it.file_type().is_ok_and(|ty| ty.is_dir())).for_each(|it| delete_tree(&it.path()));
        std::fs::remove_dir(folder).ok();
    }
    if let Place::Local(path) = &folder.place {
        block_in_place(|| delete_tree(path));
    }
}

fn unwritten(location: &Location) -> String {
    format!("cannot write {location}")
}

#[cfg(test)]
mod tests {
    use axum::{Router, extract::Request, http::Method};
    use futures::future::select;
    use hyper_util::{rt::TokioIo, service::TowerToHyperService};
    use model::files::{DeclaredLocation, StoreSettings};
    use parking_lot::Mutex;

    use super::*;

    const MOST_PARTS: usize = 10_000;

    #[test]
    fn the_parts_that_s3_takes_hold_two_tebibytes() {
        for first_bytes in [LEAST_PART_BYTES, PART_BYTES] {
            let sizes = Vec::from_iter((0..MOST_PARTS).map(|number| part_bytes(first_bytes, number)));
            assert!(sizes.iter().sum::<usize>() > 1_950 << 30 && sizes.iter().all(|&bytes| bytes <= 5 << 30));
        }
    }

    /// Its first parts have one byte, so it is as a file of 200 GiB.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_file_of_four_times_as_many_first_parts_arrives_whole() {
        let parts = Arc::new(Mutex::new(BTreeMap::<usize, Bytes>::new()));
        let received = parts.clone();
        let answer = move |request: Request| async move {
            let (head, body) = request.into_parts();
            let number = head.uri.query().and_then(|it| it.split('&').find_map(|it| it.strip_prefix("partNumber=")));
            let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
            received.lock().extend(number.map(|it| (it.parse().unwrap(), body)));
            (
                [("etag", "e")],
                if head.method == Method::POST { "<R><UploadId>u</UploadId><ETag>e</ETag></R>" } else { "" },
            )
        };
        let (listener, service) =
            (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), Router::new().fallback(answer));
        let settings =
            StoreSettings([("endpoint".into(), format!("http://{}", listener.local_addr().unwrap()))].into());
        let serve = async {
            while let Ok((socket, _)) = listener.accept().await {
                let service = TowerToHyperService::new(service.clone());
                memory::spawn(
                    TheNode,
                    hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(socket), service),
                );
            }
        };
        let bytes = Vec::from_iter((0..4 * MOST_PARTS).map(|at| at as u8));
        let upload = async {
            let root = Location::declared(&DeclaredLocation::new("a".into(), "s3://a", settings).unwrap(), 0).unwrap();
            let mut file = NewFile::create(root.join("b").unwrap()).unwrap();
            if let Sink::S3(upload) = &mut file.sink {
                (upload.first_part_bytes, upload.most_sending) = (1, REQUESTS);
            }
            file.write(bytes.clone()).await.unwrap();
            file.finish(&mut Vec::new()).await.unwrap();
        };
        select(Box::pin(serve), Box::pin(upload)).await;
        let parts = parts.lock();
        assert!(parts.keys().copied().eq(1..=parts.len()) && parts.len() <= MOST_PARTS);
        assert!(parts.values().flatten().eq(&bytes));
    }
}
