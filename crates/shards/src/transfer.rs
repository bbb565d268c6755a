//! Files on their way between nodes. A file gets its name only once all of it has arrived and matches its checksum.

use std::{
    collections::VecDeque,
    io::Write,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use catalog::{MemberState, Segment};
use health::{Mark, Monitor};
use model::{ClusterVersion, Error, NodeId, Replica, Result, SqlState, TableId, Version, hash::range_of};
use serde::{Deserialize, Serialize};
use statistics::Collector;
use storage::{Disk, Fingerprint, NewFile, StoredFile};
use timeouts::{DEADLINE_TICK, ticks};
use tokio::time::{sleep, timeout};
use transport::{Channel, Service};

use crate::{
    Shards,
    cut::Cut,
    damage,
    errand::Errand,
    place::{FileId, Place, fingerprint, may_be_replicated},
    release::Release,
    throttle::Pace,
};

/// What a transfer holds at a time, beside its channel's window.
const CHUNK_BYTES: u64 = 32 << 10;

/// Files that a node fetches at once.
pub(crate) const FETCHES: usize = 16;

/// Caches that one fetch asks. The next asks others, so repair comes to all of them.
const CACHES_ASKED: usize = 8;

/// An idle disk has answered long before, and a writer's patience is several times as long.
const SYNCS_REPORTED_EVERY: Duration = Duration::from_secs(2);

/// The first message of a channel. The answer is a `Result<()>`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// The file's bytes follow. It is answered once they are durable. Until then, an empty message says that the
    /// disk has synced files that were ahead of it.
    Store(FileId, Fingerprint),
    /// The file's bytes follow the answer.
    Fetch(FileId, Fingerprint, Pace),
    /// Make the segment durable in this replica, which the receiver keeps, by fetching it from a holder.
    TopUp(Segment, Replica),
    /// The answer is a `Result<Vec<Segment>>`: the pieces, which are durable in the replica.
    Cut(Box<Cut>, Replica),
    /// Whether your disk and your threads work, and the catalog knows which files you lost before you started.
    Probe,
    /// To the node that keeps a table's statistics: these rows were committed at this version.
    Loaded(TableId, Version, Box<Collector>),
    /// The answer is a `Result<Vec<Replica>>`: those that can leave, now that this replica's files have been read.
    Verify(Box<Release>, Replica),
    /// Read this file, and tell the catalog if it is not sound. The answer is a `Result<bool>`: whether it is.
    Check(FileId, Segment),
    /// The answer is a `Result<Done>`. It needs `ClusterVersion::V4`.
    Errand(Box<Errand>, Version),
    /// To those that flush a table: the sender has too much of its commits after this version. It needs `ClusterVersion::V10`.
    Crowded(TableId, Version),
    /// The answer is a `Result<Vec<(ShardId, Readiness)>>`. It needs `ClusterVersion::V10`.
    Readiness,
}

impl Shards {
    pub(crate) async fn serve(&self, mut channel: Channel) {
        let Ok(Some(message)) = channel.recv().await else { return };
        let (request, mut wanted) = (model::decode(&message), None);
        if let Ok(Request::Errand(errand, version)) = request {
            return drop(channel.send(model::encode(&self.serve_errand(*errand, version).await)).await);
        }
        let with_value = match &request {
            Ok(Request::Cut(cut, replica)) => Some(model::encode(&self.cut_here(cut, *replica).await)),
            Ok(Request::Verify(release, replica)) => Some(model::encode(&self.verify_here(release, *replica).await)),
            Ok(Request::Check(file, segment)) => Some(model::encode(&self.check(*file, segment).await)),
            Ok(Request::Readiness) => Some(model::encode(&Result::<_>::Ok(self.0.ready.all()))),
            _ => None,
        };
        if let Some(answer) = with_value {
            return drop(channel.send(answer).await);
        }
        let answer = async {
            match request? {
                Request::Store(file, fingerprint) => {
                    let received = self.receive(&mut channel, fingerprint, Pace::Full).await?;
                    tokio::select! {
                        biased;
                        named = self.name(received, file) => named,
                        error = self.report_syncs(&mut channel) => Err(error),
                    }
                }
                Request::Fetch(file, fingerprint, pace) => {
                    wanted = Some((self.0.disk.open_segment(&file.path(&self.0.disk))?, fingerprint.bytes, pace));
                    Ok(())
                }
                Request::TopUp(segment, replica) => {
                    self.repair(FileId::in_replica(&segment, replica), &segment, Pace::Full).await
                }
                Request::Probe if !self.0.has_reported_losses.load(Ordering::SeqCst) => {
                    Err(Error::new(SqlState::NODE_UNAVAILABLE, "the node is still looking for lost files"))
                }
                Request::Probe => {
                    let symptom = self.0.transport.health().read(Monitor::symptom);
                    symptom.map_or(Ok(()), |symptom| Err(Error::unreachable(self.0.me, symptom)))
                }
                Request::Cut(..)
                | Request::Verify(..)
                | Request::Check(..)
                | Request::Errand(..)
                | Request::Readiness => {
                    unreachable!("it was answered above")
                }
                Request::Crowded(table, after) => {
                    self.0.inlining.crowded.lock().insert(table, after);
                    Ok(())
                }
                Request::Loaded(table, version, rows) => self.keep_statistics(table, version, *rows).await,
            }
        };
        let answer: Result<()> = answer.await;
        // If sending fails, the other end sees the channel end early.
        if channel.send(model::encode(&answer)).await.is_ok()
            && let Some((file, bytes, pace)) = wanted
        {
            let _ = self.send_file(&mut channel, &file, bytes, pace, || ()).await;
        }
    }

    /// So a writer can tell a long queue for the disk from a disk that hangs. It ends once the writer has left.
    async fn report_syncs(&self, channel: &mut Channel) -> Error {
        let mut reported = self.0.disk.finished_syncs();
        loop {
            sleep(SYNCS_REPORTED_EVERY).await;
            if std::mem::replace(&mut reported, self.0.disk.finished_syncs()) != reported
                && let Err(error) = channel.send(Default::default()).await
            {
                return error;
            }
        }
    }

    pub(crate) async fn ask(&self, node: NodeId, request: &Request) -> Result<()> {
        self.0.request(node, self.0.transport.call(node, Service::Shards, request)).await
    }

    /// `copy_to` as a `request`, which does not wait for a node that is unwell.
    pub(crate) async fn store(
        &self,
        segment: &Segment,
        source: &StoredFile,
        replica: Replica,
        patience: impl Fn() -> Duration,
        on_progress: impl Fn(),
    ) -> Result<()> {
        self.0.request(replica.node, self.copy_to(segment, source, replica, patience, on_progress)).await
    }

    /// Returns once the segment is durable in the replica. It may take any time, but fails if the node stops taking bytes,
    /// or has them all and syncs nothing, for as long as its `patience` is by then.
    pub(crate) async fn copy_to(
        &self,
        segment: &Segment,
        source: &StoredFile,
        replica: Replica,
        patience: impl Fn() -> Duration,
        on_progress: impl Fn(),
    ) -> Result<()> {
        let has_moved = AtomicBool::new(false);
        let sending = self.send_to_store(segment, source, replica, || {
            has_moved.store(true, Ordering::Relaxed);
            on_progress()
        });
        let (mut sending, mut idle_ticks) = (pin!(sending), 0);
        while idle_ticks < ticks(patience(), DEADLINE_TICK) {
            match timeout(DEADLINE_TICK, &mut sending).await {
                Ok(outcome) => return outcome.inspect(|()| self.0.note_copy(replica.node)),
                Err(_) if has_moved.swap(false, Ordering::Relaxed) => idle_ticks = 0,
                Err(_) => idle_ticks += 1,
            }
        }
        self.0.note_stall(replica.node);
        Err(Error::unreachable(replica.node, "a copy to it has made no progress").overdue())
    }

    async fn send_to_store(
        &self,
        segment: &Segment,
        source: &StoredFile,
        replica: Replica,
        on_progress: impl Fn(),
    ) -> Result<()> {
        let mut channel = self.0.transport.open(replica.node, Service::Shards);
        let sending = async {
            channel
                .send(model::encode(&Request::Store(FileId::in_replica(segment, replica), fingerprint(segment))))
                .await?;
            self.send_file(&mut channel, source, segment.bytes, Pace::Full, &on_progress).await
        };
        let sent = sending.await;
        // A receiver that gave up, as on a full disk, has said why. Ending our side makes sure that it does not wait.
        let (_, mut answers) = channel.split();
        loop {
            match answers.recv().await {
                Ok(Some(progress)) if progress.is_empty() => on_progress(),
                Ok(Some(answer)) => return model::decode(&answer)?,
                ended => return sent.and(ended).and(Err(hung_up(replica.node))),
            }
        }
    }

    /// Makes sure that the file is there and sound.
    pub(crate) async fn repair(&self, file: FileId, segment: &Segment, pace: Pace) -> Result<()> {
        let asked = self.0.transport.health().read(Monitor::mark);
        // A scan must not wait for its turn behind a throttled fetch.
        let _turn = match pace {
            Pace::Full => Some(self.0.fetching[range_of(segment.checksum, FETCHES)].lock().await),
            Pace::BytesPerSecond(_) => None,
        };
        if self.is_sound(file, segment).await.unwrap_or(false) {
            // Whoever gave it its name may have failed to make that durable.
            return if file.place == Place::Cache {
                Ok(())
            } else {
                self.0.disk.sync_name(file.path(&self.0.disk)).await
            };
        }
        self.fetch(file, segment, pace, asked).await.inspect(|()| damage::forget(&self.0.disk, file))
    }

    async fn fetch(&self, file: FileId, segment: &Segment, pace: Pace, asked: Mark) -> Result<()> {
        let mut sources = segment.holders.clone();
        // Nodes that fetch at the same time share out the holders.
        let first = (self.0.me.0 as usize).wrapping_add(segment.checksum as usize) % sources.len().max(1);
        sources.rotate_left(first);
        // The shard may have moved since the manifest was read.
        let latest = self.0.catalog.latest();
        let replicas = latest.shard_at(segment.hashes.0).replicas.iter();
        sources.extend(replicas.filter(|replica| !segment.holders.contains(replica)));
        sources.retain(|&replica| replica.node != self.0.me || FileId::in_replica(segment, replica) != file);
        // A machine that is being drained has all of the shards that move, and queries still need it.
        let is_draining = |node| latest.member(node).is_some_and(|member| member.state == MemberState::Draining);
        sources.sort_by_cached_key(|replica| (self.0.is_suspect(replica.node), is_draining(replica.node)));

        // A source that is unwell gets a short try, and a patient one if no other has helped.
        let mut tries = VecDeque::from_iter(sources.into_iter().map(|source| (source, false)));
        let mut failures = Vec::new();
        while let Some((source, is_last_resort)) = tries.pop_front() {
            if latest.member(source.node).is_some_and(|member| member.state == MemberState::Superseded) {
                failures.push((source.node, Error::new(SqlState::DATA_CORRUPTED, "its disk has been replaced")));
                continue;
            }
            // Else every fetch in the queue would spend seconds on finding out what the one before it just did.
            let has_failed = self.0.transport.health().read(|monitor| monitor.has_failed_since(source.node, asked));
            let theirs = FileId::in_replica(segment, source);
            let fetching = self.fetch_from(source.node, theirs, segment, pace);
            let outcome = match (is_last_resort, has_failed) {
                (true, _) => self.0.insist(source.node, std::future::pending(), fetching).await,
                (false, true) => Err(Error::unreachable(source.node, "it has just failed another request")),
                (false, false) => self.0.request(source.node, fetching).await,
            };
            match outcome {
                Ok(fetched) => return self.name(fetched, file).await,
                Err(error) if !is_last_resort && self.0.was_cut_short(source.node, &error) => {
                    tries.push_back((source, true))
                }
                // It is our own disk, so no other source would help.
                Err(error) if error.state == SqlState::DISK_FULL => {
                    let context = format!("node {} fetches a segment of shard {}", self.0.me, segment.shard);
                    return Err(error.with_context(context).blaming(self.0.me));
                }
                Err(error) if error.state == SqlState::DATA_CORRUPTED && segment.holders.contains(&source) => {
                    failures.push((source.node, self.have_checked(source.node, theirs, segment, error).await))
                }
                Err(error) => failures.push((source.node, error)),
            }
        }
        if failures.iter().all(|(_, error)| error.state == SqlState::DATA_CORRUPTED)
            && let Some(fetched) = self.fetch_from_caches(segment, pace).await
        {
            return self.name(fetched, file).await;
        }
        let detail: Vec<_> =
            failures.iter().map(|(node, error)| format!("From node {node}: {}.", error.message)).collect();
        // While some holder may yet have it, the segment is not lost.
        let mut states = failures.iter().map(|(_, error)| error.state);
        let state = states.find(|&state| state != SqlState::DATA_CORRUPTED).unwrap_or(SqlState::DATA_CORRUPTED);
        let message = format!("node {} cannot get a sound copy of a segment of shard {}", self.0.me, segment.shard);
        Err(Error::new(state, message).with_detail(detail.join(" ")).blaming(self.0.me))
    }

    /// Has a holder look at a file that did not arrive sound, so that the catalog hears of a loss. Gives the fetch's error.
    async fn have_checked(&self, holder: NodeId, file: FileId, segment: &Segment, error: Error) -> Error {
        match self.ask_to_check(holder, file, segment).await {
            Ok(true) => Error::new(SqlState::IO_ERROR, "its file is sound now, but did not arrive so"),
            Ok(false) | Err(_) => error,
        }
    }

    /// Whether the holder has read the file and found it sound.
    pub(crate) async fn ask_to_check(&self, holder: NodeId, file: FileId, segment: &Segment) -> Result<bool> {
        let request = Request::Check(file, segment.clone());
        self.0.request(holder, self.0.transport.call(holder, Service::Shards, &request)).await
    }

    /// The last resort for a replicated table's segment, which every node may have.
    async fn fetch_from_caches(&self, segment: &Segment, pace: Pace) -> Option<NewFile> {
        if !may_be_replicated(segment) {
            return None;
        }
        let latest = self.0.catalog.latest();
        let members =
            latest.members().iter().filter(|it| matches!(it.state, MemberState::Active | MemberState::Draining));
        let mut nodes: Vec<_> = members.map(|member| member.id).filter(|&node| !self.0.is_suspect(node)).collect();
        nodes.sort_by_cached_key(|&node| (node != self.0.me, rand::random::<u32>()));
        let cached = FileId { place: Place::Cache, segment: segment.id };
        for node in nodes.into_iter().take(CACHES_ASKED) {
            if let Ok(fetched) = self.0.request(node, self.fetch_from(node, cached, segment, pace)).await {
                return Some(fetched);
            }
        }
        None
    }

    async fn fetch_from(&self, source: NodeId, file: FileId, segment: &Segment, pace: Pace) -> Result<NewFile> {
        let mut channel = self.0.transport.open(source, Service::Shards);
        channel.send(model::encode(&Request::Fetch(file, fingerprint(segment), pace))).await?;
        model::decode::<Result<()>>(&channel.recv().await?.ok_or_else(|| hung_up(source))?)??;
        self.receive(&mut channel, fingerprint(segment), pace).await
    }

    async fn receive(&self, channel: &mut Channel, expected: Fingerprint, pace: Pace) -> Result<NewFile> {
        let (mut file, mut bytes) = (self.disk_for_new_files().create()?, 0);
        self.0.disk.check_room(expected.bytes)?;
        while bytes < expected.bytes
            && let Some(chunk) = channel.recv().await?
        {
            file.write_all(&chunk)?;
            bytes += chunk.len() as u64;
            self.0.throttle.pass(chunk.len() as u64, pace).await;
        }
        if file.fingerprint() != expected {
            return Err(Error::new(SqlState::DATA_CORRUPTED, "the segment that arrived does not match its checksum"));
        }
        Ok(file)
    }

    pub(crate) async fn name(&self, new: NewFile, file: FileId) -> Result<()> {
        let path = file.path(&self.0.disk);
        if file.place == Place::Cache {
            return new.rename(&path);
        }
        // The statements that this node turns away are tried again and again, and each file would stay open in the queue.
        let health = self.0.transport.health();
        if let Some(ailment) = health.read(Monitor::certain_ailment) {
            return Err(Error::unreachable(self.0.me, ailment));
        }
        let persisted = if self.uses_packs() { new.persist_in_pack(path).await } else { new.persist(path).await };
        persisted.inspect(|()| health.update_quietly(Monitor::synced))
    }

    pub(crate) fn disk_for_new_files(&self) -> Disk {
        if self.uses_packs() { self.0.disk.for_packs() } else { self.0.disk.clone() }
    }

    /// An older build would not find a segment in a pack, and can come back until the cluster version has risen.
    fn uses_packs(&self) -> bool {
        self.0.running.has_parallel_load() && self.0.catalog.latest().cluster_version() >= ClusterVersion::V6
    }

    async fn send_file(
        &self,
        channel: &mut Channel,
        file: &StoredFile,
        bytes: u64,
        pace: Pace,
        on_progress: impl Fn(),
    ) -> Result<()> {
        for offset in (0..bytes).step_by(CHUNK_BYTES as usize) {
            let mut chunk = vec![0; CHUNK_BYTES.min(bytes - offset) as usize];
            memory::file_call(|| file.read_exact_at(&mut chunk, offset))?;
            self.0.throttle.pass(chunk.len() as u64, pace).await;
            if let Some(throttle) = memory::Throttle::of_caller() {
                channel.pace(&throttle, chunk.len()).await;
            }
            channel.send(chunk.into()).await?;
            on_progress();
        }
        Ok(())
    }
}

pub(crate) fn hung_up(node: NodeId) -> Error {
    Error::unreachable(node, "it ended a transfer without an answer")
}
