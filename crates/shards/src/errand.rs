//! The steps of a commit that need files. If the coordinator cannot read or write any, another node takes them in its place.
//!
//! Each can be repeated: a comparison changes nothing, and files count only once the commit lists them (journal 2204).

use std::{sync::Arc, time::Duration};

use catalog::{Inlined, IntentId, MemberState, Segment, Snapshot, Wanted};
use futures::FutureExt;
use memory::{Account, TheNode};
use model::{ClusterVersion, Error, NodeId, Result, RowId, SqlState, Table, Version};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;
use transport::Service;

use crate::{Shards, Written, transfer::Request};

/// If so many others have failed too, it is not one disk that is at fault.
const NODES_ASKED: usize = 4;

/// A comparison leaves this node's disk once the node is unwell, and the disk has finished nothing for this long.
const COMPARISON_PATIENCE: Duration = timeouts::PROBE_STALLED_AFTER.saturating_add(timeouts::UNWELL_WAIT);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Errand {
    /// Whether one of the first `count` deletion vectors names a row that one of the rest names too.
    ShareARow { vectors: Vec<Segment>, count: usize },
    /// Those of `ids`, which are in order, that the vectors name.
    NamedAmong { ids: Vec<RowId>, vectors: Vec<Segment> },
    /// Files for what a transaction has kept.
    Spill { table: Arc<Table>, intent: IntentId, kept: Vec<Arc<Inlined>> },
    /// Narrow segments for what a statement has kept, whose rows have no ids yet.
    WriteNarrow { table: Arc<Table>, intent: IntentId, kept: Vec<Arc<Inlined>> },
    /// Fewer files for some that the intent has written. It needs `ClusterVersion::V7`.
    Merge { version: Version, table: Arc<Table>, intent: IntentId, segments: Vec<Segment> },
    /// Files for a range of a table's inlined commits. It needs `ClusterVersion::V10`.
    Flush { table: Arc<Table>, intent: IntentId, wanted: Wanted },
}

/// One for each `Errand`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Done {
    ShareARow(bool),
    Named(Vec<RowId>),
    Spilled(Box<Written>),
}

pub(crate) fn other_answer() -> Error {
    Error::internal("a node has answered another errand than it was given")
}

impl Shards {
    pub(crate) async fn here_or_elsewhere(
        &self,
        errand: Errand,
        snapshot: &Arc<Snapshot>,
        account: &Account,
    ) -> Result<Done> {
        let own_error = match self.disk_stalls()
            && !matches!(errand, Errand::Spill { .. } | Errand::WriteNarrow { .. })
            && self.has_errands()
        {
            true => None,
            false => match self.perform(&errand, snapshot, account).boxed().await {
                Err(error) if error.is_local_to_files() && self.has_errands() => Some(error),
                outcome => return outcome,
            },
        };
        let nodes = self.helpers(&errand);
        let request = Request::Errand(Box::new(errand.clone()), snapshot.version());
        for node in nodes {
            match self.0.request(node, self.0.transport.call(node, Service::Shards, &request)).await {
                Ok(done) => return Ok(done),
                Err(error) => tracing::warn!(%node, %error, "a node could not stand in for this one's disk"),
            }
        }
        match own_error {
            Some(error) => Err(error),
            None => self.perform(&errand, snapshot, account).boxed().await,
        }
    }

    /// A comparison that waits for this node's stalled disk is begun again, and its errands then go to other nodes first.
    pub(crate) async fn compare_despite_own_disk<F>(&self, compare: impl Fn() -> F) -> Result<Version>
    where
        F: Future<Output = Result<Version>> + Send + 'static,
    {
        let has_time = || self.disk_stalls() && !self.0.transport.health().read(|it| it.own_disk_hangs(self.0.me));
        match self.unless_disk_hangs(COMPARISON_PATIENCE, compare()).await {
            Err(error) if error.state == SqlState::NODE_UNAVAILABLE && has_time() => {
                self.unless_disk_hangs(timeouts::UNWELL_GIVES_UP_AFTER, compare()).await
            }
            outcome => outcome,
        }
    }

    fn disk_stalls(&self) -> bool {
        self.0.transport.health().read(|monitor| monitor.own_disk_stalls(self.0.me))
    }

    fn has_errands(&self) -> bool {
        self.0.catalog.latest().cluster_version() >= ClusterVersion::V4
    }

    /// The sound nodes with room come first, and of those the ones that have most of the files.
    fn helpers(&self, errand: &Errand) -> Vec<NodeId> {
        let vectors = match errand {
            Errand::ShareARow { vectors, .. } | Errand::NamedAmong { vectors, .. } => &vectors[..],
            Errand::Spill { .. } | Errand::WriteNarrow { .. } | Errand::Merge { .. } | Errand::Flush { .. } => &[],
        };
        let lacked = |node| vectors.iter().filter(|it| it.holders.iter().all(|holder| holder.node != node)).count();
        let latest = self.0.catalog.latest();
        let serving =
            latest.members().iter().filter(|it| matches!(it.state, MemberState::Active | MemberState::Draining));
        let mut others = Vec::from_iter(serving.filter(|member| member.id != self.0.me));
        others.sort_by_cached_key(|it| (self.0.is_suspect(it.id), it.is_full, lacked(it.id)));
        others.iter().take(NODES_ASKED).map(|member| member.id).collect()
    }

    /// For another node, which has the snapshot of this version.
    pub(crate) async fn serve_errand(&self, errand: Errand, version: Version) -> Result<Done> {
        let this = self.clone();
        let work = async move {
            let latest = this.0.catalog.latest();
            // A transaction finds its own files by the shards of its snapshot, which may have been split since.
            let is_exact = matches!(errand, Errand::Spill { .. } | Errand::WriteNarrow { .. });
            let snapshot =
                if is_exact || latest.version() < version { this.0.catalog.at(version).await? } else { latest };
            this.charged(async |account| this.perform(&errand, &snapshot, &account).await).await
        };
        AbortOnDropHandle::new(memory::spawn_on(&self.0.workers, TheNode, work)).await.map_err(Error::internal)?
    }

    async fn perform(&self, errand: &Errand, snapshot: &Arc<Snapshot>, account: &Account) -> Result<Done> {
        Ok(match errand {
            Errand::ShareARow { vectors, count } => {
                let (files, repair) = self.files(self.placed(snapshot, vectors), 0);
                Done::ShareARow(self.0.scanner.share_a_row(files, *count, account, repair).await?)
            }
            Errand::NamedAmong { ids, vectors } => {
                Done::Named(self.named_among(ids, vectors, snapshot, account).await?)
            }
            Errand::WriteNarrow { table, intent, kept } => Done::Spilled(Box::new(
                Box::pin(self.write_narrow_here(snapshot, table, *intent, kept, account)).await?,
            )),
            Errand::Merge { version, table, intent, segments } => {
                Done::Spilled(Box::new(Box::pin(self.merge_here(*version, table, *intent, segments, account)).await?))
            }
            Errand::Flush { table, intent, wanted } => {
                Done::Spilled(Box::new(Box::pin(self.flush_range(snapshot, table, *intent, *wanted, account)).await?))
            }
            Errand::Spill { table, intent, kept } => {
                Done::Spilled(Box::new(Box::pin(self.write_out(snapshot, table, *intent, kept, account)).await?))
            }
        })
    }
}
