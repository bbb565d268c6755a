//! The steps of a commit that need files. If the coordinator cannot read or write any, another node takes them in its place.
//!
//! Each can be repeated: a comparison changes nothing, and files count only once the commit lists them (journal 2204).

use std::sync::Arc;

use catalog::{Inlined, IntentId, MemberState, Segment, Snapshot};
use memory::{Account, TheNode};
use model::{ClusterVersion, Error, NodeId, Result, RowId, Table, Version};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;
use transport::Service;

use crate::{Shards, Written, transfer::Request};

/// If so many others have failed too, it is not one disk that is at fault.
const NODES_ASKED: usize = 4;

#[derive(Serialize, Deserialize)]
pub(crate) enum Errand {
    /// Whether one of the first `count` deletion vectors names a row that one of the rest names too.
    ShareARow { vectors: Vec<Segment>, count: usize },
    /// Those of `ids`, which are in order, that the vectors name.
    NamedAmong { ids: Vec<RowId>, vectors: Vec<Segment> },
    /// Files for what a transaction has kept.
    Spill { table: Arc<Table>, intent: IntentId, kept: Vec<Arc<Inlined>> },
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
        let has_errands = || self.0.catalog.latest().cluster_version() >= ClusterVersion::V4;
        let own_error = match self.perform(&errand, snapshot, account).await {
            Err(error) if error.is_local_to_files() && has_errands() => error,
            outcome => return outcome,
        };
        let nodes = self.helpers(&errand);
        let request = Request::Errand(Box::new(errand), snapshot.version());
        for node in nodes {
            match self.0.request(node, self.0.transport.call(node, Service::Shards, &request)).await {
                Ok(done) => return Ok(done),
                Err(error) => tracing::warn!(%node, %error, "a node could not stand in for this one's disk"),
            }
        }
        Err(own_error)
    }

    /// The sound nodes with room come first, and of those the ones that have most of the files.
    fn helpers(&self, errand: &Errand) -> Vec<NodeId> {
        let vectors = match errand {
            Errand::ShareARow { vectors, .. } | Errand::NamedAmong { vectors, .. } => &vectors[..],
            Errand::Spill { .. } => &[],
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
            let snapshot = if latest.version() < version { this.0.catalog.at(version).await? } else { latest };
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
            Errand::Spill { table, intent, kept } => {
                Done::Spilled(Box::new(Box::pin(self.write_out(snapshot, table, *intent, kept, account)).await?))
            }
        })
    }
}
