//! Finds the files that this node's disk has lost or damaged, before a query or a second failure does.

use std::{convert::Infallible, time::Duration};

use catalog::{Segment, Step};
use model::Result;
use tokio::time::sleep;

use crate::{Shards, filler::batches, place::FileId, throttle::Pace};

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

    /// Only tells the catalog, so that nobody counts on a bad file while the filler fetches it again.
    async fn check_files(&self, depth: Depth) -> Result<()> {
        let (catalog, latest) = (&self.0.catalog, self.0.catalog.latest());
        for (shard, copy) in self.own_copies(&latest) {
            for batch in batches(catalog.kept_segments(shard.id).filter(|segment| segment.holders.contains(&copy))) {
                let mut segments = Vec::new();
                for segment in batch {
                    if !self.passes(FileId::in_copy(&segment, copy), &segment, depth).await {
                        segments.push((segment.table, segment.id));
                    }
                }
                if !segments.is_empty() {
                    tracing::warn!(shard = %shard.id, segments = segments.len(), "the scrub found files missing or damaged");
                    catalog.take_steps(vec![Step::Lose { shard: shard.id, copy, segments }]).await?;
                }
                tokio::task::yield_now().await;
            }
        }
        Ok(())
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
