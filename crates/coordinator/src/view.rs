use std::sync::Arc;

use catalog::{Change, IntentId, Pin, Snapshot};
use model::{NodeId, SegmentKind, TableId};

/// What a statement sees: the pinned snapshot, and its transaction's earlier changes.
#[derive(Clone)]
pub struct View {
    pub snapshot: Arc<Snapshot>,
    pub intent: Option<IntentId>,
    pub uncommitted: Vec<Change>,
    pub(crate) pin: Arc<Pin>,
}

impl View {
    /// Roles go by the latest catalog, with the transaction's own changes.
    pub fn roles_in(&self, latest: &Arc<Snapshot>) -> model::Result<Arc<model::role::Roles>> {
        let own = Vec::from_iter(self.uncommitted.iter().filter(|it| matches!(it, Change::User(_))).cloned());
        Ok(latest.with_uncommitted(&own)?.roles().clone())
    }

    /// The nodes that were down when the snapshot was taken.
    pub fn down(&self) -> &[NodeId] {
        self.pin.down()
    }

    /// And those that were slow.
    pub fn slow(&self) -> &[NodeId] {
        self.pin.slow()
    }

    pub fn verdict(&self, node: NodeId) -> Option<&health::Verdict> {
        self.pin.verdict(node)
    }

    pub(crate) fn without_own_changes(&self) -> Self {
        Self {
            snapshot: self.pin.snapshot().clone(),
            intent: self.intent,
            uncommitted: Vec::new(),
            pin: self.pin.clone(),
        }
    }

    /// The transaction's changes that a node must know of to read these tables.
    ///
    /// Every node gets them with every stage, from any number of coordinators, so the segments' bounds are left out.
    pub fn uncommitted_in(&self, tables: &[TableId]) -> Vec<Change> {
        let matters = |change: &&Change| match change {
            Change::AddSegments(segments) => segments.iter().any(|segment| tables.contains(&segment.table)),
            Change::Location(_) => true,
            Change::ResourceGroup(_) | Change::Subscription(_) | Change::Purge(_) => false,
            Change::Inline { inlined, .. } => tables.contains(&inlined.table),
            Change::User(_) | Change::Expect(_) | Change::ExpectView(_) | Change::ExpectToDrop(_) => false,
            Change::CommentOnSchema { .. } | Change::FollowRename(_) => false,
            Change::CreateCounter { .. } | Change::SetCounter { .. } => false,
            _ => !tables.is_empty(),
        };
        let mut changes: Vec<_> = self.uncommitted.iter().filter(matters).cloned().collect();
        for change in &mut changes {
            let Change::AddSegments(segments) = change else { continue };
            for segment in segments.iter_mut().filter(|segment| segment.kind == SegmentKind::Loaded) {
                segment.summary = shards::without_bounds(&segment.summary);
            }
        }
        changes
    }
}
