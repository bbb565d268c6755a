//! The only way by which a node's copies of a shard are given up.
//!
//! What the catalog knows of a file may be as old as the last scrub. So a replica that is no longer wanted first becomes a
//! stand-in, which keeps its files. It is dropped once the nodes that stay have read their copies of those from disk.
//! Before and after that, it looks for files of its own of which the catalog does not know. None is dropped while the
//! nodes that stay lack any file of the shard.

use catalog::{Member, MemberState, Segment, Snapshot, Step, wanted_copies};
use futures::future::{join_all, try_join_all};
use memory::TheNode;
use model::{ClusterVersion, Error, NodeId, Replica, Result, Shard, ShardId, SqlState, Version};
use placement::REPLICAS;
use serde::{Deserialize, Serialize};
use transport::Service;

use crate::{
    Shards, gate,
    place::{FileId, fingerprint},
    repair::batches,
    throttle::Pace,
    transfer::Request,
};

/// Stand-ins that a shard could do without, if the files of those that stay are sound.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Release {
    version: Version,
    shard: ShardId,
    leaving: Vec<Replica>,
    staying: Vec<Replica>,
    /// Those of `leaving` whose nodes are down, and so cannot be asked for their files.
    silent: Vec<Replica>,
    pace: Pace,
}

impl Release {
    /// A stand-in that can take files stays for as long as some replica cannot.
    pub fn of(snapshot: &Snapshot, shard: &Shard, down: &[NodeId], pace: Pace) -> Option<Self> {
        let working = |replica: &Replica| {
            let works = |member: &&Member| member.state == MemberState::Active && !down.contains(&member.id);
            snapshot.member(replica.node).filter(works)
        };
        let takes_files = |replica: &Replica| working(replica).is_some_and(|member| !member.is_full);
        let is_whole = shard.replicas.iter().filter(|replica| takes_files(replica)).count() >= REPLICAS;
        // One that is full stays until a drain is over, which may need its copies.
        let is_draining = |it: &Replica| snapshot.member(it.node).is_some_and(|it| it.state == MemberState::Draining);
        let has_drain = snapshot.stand_ins(shard.id).iter().any(is_draining);
        let stays =
            |stand_in: &&Replica| !is_whole && (takes_files(stand_in) || has_drain && working(stand_in).is_some());
        let (mut staying, leaving): (Vec<Replica>, Vec<Replica>) = snapshot.stand_ins(shard.id).iter().partition(stays);
        staying.extend(shard.replicas.iter().filter(|replica| working(replica).is_some()));
        let (version, is_due) = (snapshot.version(), !leaving.is_empty() && !staying.is_empty());
        let silent = leaving.iter().filter(|replica| down.contains(&replica.node)).copied().collect();
        is_due.then_some(Self { version, shard: shard.id, leaving, staying, silent, pace })
    }
}

impl Shards {
    /// Gives the steps that drop those for which all the nodes that stay have vouched.
    pub(crate) async fn prepare_release(self, release: Release) -> Result<Vec<Step>> {
        gate::pass("release").await;
        let ask = async |&replica: &Replica| -> Result<Vec<Replica>> {
            let request = Request::Verify(Box::new(release.clone()), replica);
            self.0.request(replica.node, self.0.transport.call(replica.node, Service::Shards, &request)).await
        };
        let consents = async |leaving: Replica| {
            let is_silent = release.silent.contains(&leaving);
            (is_silent || ask(&leaving).await.is_ok_and(|spare| spare.contains(&leaving))).then_some(leaving)
        };
        let consenting = async |some: Vec<Replica>| {
            Vec::from_iter(join_all(some.into_iter().map(consents)).await.into_iter().flatten())
        };
        let mut spare = consenting(release.leaving.clone()).await;
        if !spare.is_empty() {
            let answers = try_join_all(release.staying.iter().map(ask)).await?;
            spare.retain(|leaving| answers.iter().all(|spare| spare.contains(leaving)));
        }
        // One of its files may have been written off meanwhile, and so have been passed over by those that stay.
        let spare = consenting(spare).await;
        let (shard, version) = (release.shard, self.0.catalog.latest().cluster_version());
        let step = |replica| match version >= ClusterVersion::V2 {
            true => Step::Release { shard, replica },
            false => Step::Drop { shard, replica },
        };
        Ok(spare.into_iter().map(step).collect())
    }

    /// The side of a node that leaves: whether it has a file that may be sound, and for which it is not listed, as after a
    /// read that failed once. Those that are sound get listed, so that the others' copies of them are read too.
    async fn has_unlisted_files(&self, release: &Release, replica: Replica) -> Result<bool> {
        let (catalog, mut has_some) = (&self.0.catalog, false);
        let confirmed = catalog.pin().await?.snapshot().version();
        for batch in batches(catalog.unheld_segments(release.shard)) {
            let disk = self.0.disk.clone();
            let read_all = move || {
                let read = |segment| (FileId::in_replica(&segment, replica).read_fingerprint(&disk), segment);
                let found = Vec::from_iter(batch.into_iter().map(read));
                disk.check_in_place().map(|()| found)
            };
            let found = memory::spawn_blocking(TheNode, read_all).await;
            let mut segments = Vec::new();
            for (found, segment) in found.map_err(Error::internal)?? {
                match found {
                    Ok(found) if found == fingerprint(&segment) => segments.push((segment.table, segment.id)),
                    Ok(_) => {}
                    Err(error) if error.state == SqlState::DATA_CORRUPTED => {}
                    Err(_) => has_some = has_some || !self.has_sound_copy_on(&release.staying, &segment).await,
                }
            }
            if !segments.is_empty() {
                has_some = true;
                catalog.take_steps(vec![Step::Hold { shard: release.shard, replica, segments, confirmed }]).await?;
            }
        }
        Ok(has_some)
    }

    async fn has_sound_copy_on(&self, replicas: &[Replica], segment: &Segment) -> bool {
        for &holder in segment.holders.iter().filter(|holder| replicas.contains(holder)) {
            if self.ask_to_check(holder.node, FileId::in_replica(segment, holder), segment).await == Ok(true) {
                return true;
            }
        }
        false
    }

    /// Gives those that can leave, as far as this node's own files go.
    pub(crate) async fn verify_here(&self, release: &Release, replica: Replica) -> Result<Vec<Replica>> {
        let catalog = &self.0.catalog;
        if catalog.latest().version() < release.version {
            catalog.pin().await?;
        }
        if release.leaving.contains(&replica) {
            let leaving = Vec::from_iter((!self.has_unlisted_files(release, replica).await?).then_some(replica));
            return Ok(self.spare(release, replica, leaving).await);
        }
        let _turn = self.0.verifying.lock().await;
        // Files are not read in vain while the catalog would refuse anyway.
        let mut spare = self.spare(release, replica, release.leaving.clone()).await;
        if spare.is_empty() {
            return Ok(spare);
        }
        let mut are_sound = true;
        // Whoever leaves may have any file, listed or not. But one that stood in for a few writes must not cost a read of
        // the whole shard. So its word that it lacks a file is taken if that has all of its copies elsewhere.
        let must_be_read = |segment: &Segment| {
            let may_have = |leaving| segment.holders.contains(leaving) || release.silent.contains(leaving);
            let is_short = segment.copies_on(&release.staying) < REPLICAS;
            segment.holders.contains(&replica) && (is_short || spare.iter().any(may_have)) && !self.is_repeated(segment)
        };
        for segment in catalog.kept_segments(release.shard).filter(must_be_read) {
            self.0.throttle.pass(segment.bytes, release.pace).await;
            are_sound &= self.check(FileId::in_replica(&segment, replica), &segment).await?;
        }
        spare.retain(|_| are_sound);
        Ok(self.spare(release, replica, spare).await)
    }

    /// Those of `leaving` that no segment needs, by what the catalog knows.
    async fn spare(&self, release: &Release, replica: Replica, mut leaving: Vec<Replica>) -> Vec<Replica> {
        let latest = self.0.catalog.latest();
        // Without the shard's manifest, this node would find nothing to object to.
        if latest.shard(release.shard).is_none_or(|shard| latest.all_replicas(shard).all(|&other| other != replica)) {
            return Vec::new();
        }
        let wanted = wanted_copies(latest.members());
        for segment in self.0.catalog.kept_segments(release.shard) {
            leaving.retain(|&it| !segment.needs(it, &release.staying, wanted));
            if leaving.is_empty() {
                break;
            }
            tokio::task::consume_budget().await;
        }
        leaving
    }
}
