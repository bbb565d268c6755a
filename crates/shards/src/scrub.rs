//! Finds the files that this node's disk has lost or damaged, before a query or a second failure does.

use std::{
    convert::Infallible,
    fs::{self, File},
    io::Write,
    time::{Duration, SystemTime},
};

use catalog::{Segment, Step};
use memory::TheNode;
use model::{Replica, Result};
use tokio::time::sleep;

use crate::{
    Shards, damage,
    place::FileId,
    repair::{RETRY_AFTER, batches},
    throttle::Pace,
};

/// Says how far the scrub has come, so that a restart does not set it back. If it cannot be read, a pass begins.
const BOOKMARK_FILE: &str = "scrub";

/// A segment's place in a pass: the start of its shard, and then its place among `Catalog::kept_segments_in_order`.
type Position = [u64; 6];

enum Bookmark {
    /// A pass is under way, and has checked all up to here.
    After(Position),
    /// The last pass ended this many seconds after 1970.
    Ended(u64),
}

impl Shards {
    /// Reads all files, with a rest of at most `every` between two passes.
    pub(crate) async fn scrub(&self, every: Duration, pace: Pace) -> Infallible {
        let mut bookmark = self.read_bookmark().await;
        loop {
            let mut after = match bookmark {
                Bookmark::After(position) => position,
                Bookmark::Ended(at) => {
                    // If the clock has been set back, nobody knows how long ago it was.
                    let rested = seconds_since_1970().checked_sub(at).map_or(every, Duration::from_secs);
                    sleep(staggered(every).saturating_sub(rested)).await;
                    Position::default()
                }
            };
            while let Err(error) = self.check_contents(&mut after, pace).await {
                tracing::debug!(%error, "the scrub is put off");
                sleep(RETRY_AFTER).await;
            }
            self.write_bookmark(Bookmark::Ended(seconds_since_1970())).await;
            self.mend_replaced(true, pace).await;
            sleep(staggered(every)).await;
            bookmark = Bookmark::After(Position::default());
        }
    }

    pub(crate) async fn check_contents(&self, after: &mut Position, pace: Pace) -> Result<()> {
        let catalog = &self.0.catalog;
        let next_replica = |start| {
            let latest = catalog.latest();
            let next = self.own_replicas(&latest).into_iter().find(|(shard, _)| shard.start >= start);
            next.map(|(shard, replica)| (shard.id, shard.start, replica))
        };
        while let Some((shard, start, replica)) = next_replica(after[0]) {
            let ours = catalog.kept_segments_in_order(shard).filter(|(_, segment)| segment.holders.contains(&replica));
            for (is_replicated, segment) in ours {
                let (table, id) = (segment.table.0.into(), segment.id);
                let position = [start, is_replicated.into(), table, id.intent.0, id.writer.0.into(), id.number];
                if position > *after && !self.is_repeated(&segment) {
                    self.check(FileId::in_replica(&segment, replica), &segment).await?;
                    *after = position;
                    self.write_bookmark(Bookmark::After(position)).await;
                    // Afterwards, so that even a short run of the node gets further.
                    self.0.throttle.pass(segment.bytes, pace).await;
                }
            }
            // If it has been split meanwhile, the rest of its segments are now those of its pieces.
            *after = [start + u64::from(catalog.latest().shard(shard).is_some()), 0, 0, 0, 0, 0];
        }
        Ok(())
    }

    async fn read_bookmark(&self) -> Bookmark {
        let path = self.0.disk.note_path(BOOKMARK_FILE);
        let Ok(Ok(text)) = memory::spawn_blocking(TheNode, move || fs::read(path)).await else {
            let is_new = self.own_replicas(&self.0.catalog.latest()).is_empty();
            if !is_new {
                return Bookmark::After(Position::default());
            }
            self.write_bookmark(Bookmark::Ended(seconds_since_1970())).await;
            return Bookmark::Ended(seconds_since_1970());
        };
        let numbers = String::from_utf8_lossy(&text).split_whitespace().map(str::parse).collect();
        match Result::<Vec<u64>, _>::unwrap_or_default(numbers)[..] {
            [at] => Bookmark::Ended(at),
            ref position => Bookmark::After(position.try_into().unwrap_or_default()),
        }
    }

    /// It overwrites the last one in place, which works on a full disk too. A failure costs only a repeated check.
    async fn write_bookmark(&self, bookmark: Bookmark) {
        let text = match bookmark {
            Bookmark::After(position) => position.map(|number| number.to_string()).join(" "),
            Bookmark::Ended(at) => at.to_string(),
        };
        let (path, line) = (self.0.disk.note_path(BOOKMARK_FILE), format!("{text:127}\n"));
        let write =
            move || File::options().create(true).truncate(false).write(true).open(path)?.write_all(line.as_bytes());
        let _ = memory::spawn_blocking(TheNode, write).await;
    }

    pub(crate) async fn keep_checking_names(&self, every: Duration) -> Infallible {
        loop {
            sleep(staggered(every)).await;
            let disk = self.0.disk.clone();
            let _ = memory::spawn_blocking(TheNode, move || disk.look_for_packs()).await;
            self.check_names().await;
        }
    }

    /// Whether each file is there, and is sound if it was once found damaged. It takes a moment, and finds what an old copy
    /// of the disk lacks, and what an earlier process could not report.
    pub(crate) async fn check_names(&self) {
        while let Err(error) = self.report_missing_files().await {
            tracing::debug!(%error, "the scrub starts over");
            sleep(RETRY_AFTER).await;
        }
    }

    async fn report_missing_files(&self) -> Result<()> {
        let (catalog, latest) = (&self.0.catalog, self.0.catalog.latest());
        let noted = damage::noted(&self.0.disk);
        for (shard, replica) in self.own_replicas(&latest) {
            let is_missing = |segment: &&Segment| {
                FileId::in_replica(segment, replica).stored_bytes(&self.0.disk) != Some(segment.bytes)
            };
            for batch in batches(catalog.kept_segments(shard.id).filter(|segment| segment.holders.contains(&replica))) {
                let (missing, present): (Vec<_>, Vec<_>) = batch.iter().partition(is_missing);
                for (file, segment) in present.into_iter().map(|it| (FileId::in_replica(it, replica), it)) {
                    if noted.contains(&file) {
                        self.check(file, segment).await?;
                    }
                }
                let segments: Vec<_> = missing.iter().map(|it| (it.table, it.id)).collect();
                if !segments.is_empty() {
                    tracing::warn!(shard = %shard.id, segments = segments.len(), "the scrub found files missing or damaged");
                    catalog.take_steps(vec![Step::Lose { shard: shard.id, replica, segments }]).await?;
                }
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    pub(crate) async fn keep_mending_replaced(&self, every: Duration, pace: Pace) -> Infallible {
        loop {
            self.mend_replaced(false, pace).await;
            sleep(every).await;
        }
    }

    /// Fetches the missing files that only older snapshots read, and the damaged ones if it `reads_all`. The catalog
    /// records no loss of these, so repair never hears of them.
    pub(crate) async fn mend_replaced(&self, reads_all: bool, pace: Pace) {
        self.mend(self.0.catalog.replaced_segments(), reads_all, pace).await
    }

    pub(crate) async fn mend(&self, replaced: impl Iterator<Item = (Replica, Segment)>, reads_all: bool, pace: Pace) {
        for (replica, segment) in replaced {
            let file = FileId::in_replica(&segment, replica);
            let (disk, bytes) = (self.0.disk.clone(), segment.bytes);
            let is_there = move || file.stored_bytes(&disk) == Some(bytes);
            if reads_all {
                self.0.throttle.pass(bytes, pace).await;
            } else if memory::spawn_blocking(TheNode, is_there).await.unwrap_or(false) {
                continue;
            }
            // The sweep may have overtaken this pass.
            if self.is_needed(file)
                && let Err(error) = self.repair(file, &segment, pace).await
            {
                tracing::debug!(%error, "a file of an older snapshot is still missing or damaged");
            }
        }
    }
}

/// Nodes that started together must not all read together.
fn staggered(every: Duration) -> Duration {
    every.mul_f64(rand::random_range(0.5..1.0))
}

fn seconds_since_1970() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
}
