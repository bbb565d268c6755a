//! Finds the files that this node's disk has lost or damaged, before a query or a second failure does.

use std::{convert::Infallible, time::Duration};

use catalog::{Segment, Step};
use model::{Error, Replica, Result, SqlState};
use tokio::time::sleep;

use crate::{Shards, place::FileId, repair::batches, throttle::Pace};

const RETRY_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(crate) enum Depth {
    /// Whether each file is there. It takes a moment, and finds what an old copy of the disk lacks.
    Names,
    Checksums(Pace),
}

impl Shards {
    pub(crate) async fn scrub(&self, every: Duration, depth: Depth) -> Infallible {
        loop {
            // Nodes that started together must not all read together.
            sleep(every.mul_f64(rand::random_range(0.5..1.0))).await;
            self.scrub_once(depth).await;
        }
    }

    pub(crate) async fn scrub_once(&self, depth: Depth) {
        while let Err(error) = self.check_files(depth).await {
            tracing::debug!(%error, "the scrub starts over");
            sleep(RETRY_AFTER).await;
        }
    }

    /// Only tells the catalog, so that nobody counts on a bad file while repair fetches it again.
    async fn check_files(&self, depth: Depth) -> Result<()> {
        let (catalog, latest) = (&self.0.catalog, self.0.catalog.latest());
        for (shard, replica) in self.own_replicas(&latest) {
            for batch in batches(catalog.kept_segments(shard.id).filter(|segment| segment.holders.contains(&replica))) {
                let mut segments = Vec::new();
                for segment in batch {
                    if !self.passes(FileId::in_replica(&segment, replica), &segment, depth).await {
                        segments.push((segment.table, segment.id));
                    }
                }
                if !segments.is_empty() {
                    tracing::warn!(shard = %shard.id, segments = segments.len(), "the scrub found files missing or damaged");
                    catalog.take_steps(vec![Step::Lose { shard: shard.id, replica, segments }]).await?;
                }
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// For a scan that could neither read a file nor fetch it. If the data is lost, the client hears of which table, and
    /// the catalog hears now what the scrub might find only tomorrow.
    pub(crate) fn unreadable(&self, file: FileId, segment: &Segment, error: Error) -> Error {
        if error.state != SqlState::DATA_CORRUPTED {
            return error;
        }
        let is_ours = |replica: &&Replica| replica.node == self.0.me && FileId::in_replica(segment, **replica) == file;
        if let Some(&replica) = segment.holders.iter().find(is_ours) {
            let lose = Step::Lose { shard: segment.shard, replica, segments: vec![(segment.table, segment.id)] };
            let catalog = self.0.catalog.clone();
            tokio::spawn(async move { catalog.take_steps(vec![lose]).await });
        }
        let latest = self.0.catalog.latest();
        let name = latest.table_by_id(segment.table).map(|table| format!("\"{}.{}\"", table.schema, table.name));
        let (name, shard) = (name.unwrap_or_else(|| segment.table.to_string()), segment.shard);
        Error::new(
            error.state,
            format!("table {name} has lost data: no node has a sound file for a part of shard {shard}"),
        )
        .with_detail(error.detail.clone().unwrap_or_else(|| error.message.clone()))
        .with_hint("See shardline.replication. Put the files back, or restore the table from a backup.")
    }

    async fn passes(&self, file: FileId, segment: &Segment, depth: Depth) -> bool {
        match depth {
            Depth::Names => file.path(&self.0.disk).metadata().is_ok_and(|found| found.len() == segment.bytes),
            Depth::Checksums(pace) => {
                self.0.throttle.pass(segment.bytes, pace).await;
                self.is_sound(file, segment).await
            }
        }
    }
}
