//! The memory for the listings of the segments that open transactions have written, which cannot be spilled.
//!
//! Once half of it is used, a write has its small segments merged. If it is still short, it gives up their columns' bounds.

use std::sync::Arc;

use catalog::{IntentId, Segment, Snapshot};
use memory::{Account, Reservation};
use model::{Error, Result, SegmentKind, SqlState, Table};
use shards::Written;

use crate::{Coordinator, Run};

/// What a segment takes beside its summary, with the copies that statements and the commit make of it.
const SEGMENT_BYTES: usize = 4 * size_of::<Segment>();

/// The share of the pool that the segments of all open transactions may take. Their statistics have what is left of it:
/// with more, the node would stop admitting the very statements that end those transactions.
const SEGMENTS_ONE_IN: usize = 2;

pub fn most_segments_bytes(account: &Account) -> usize {
    account.governor().pool_bytes() / SEGMENTS_ONE_IN
}

pub fn reserve_for<'a>(
    memory: &mut Reservation,
    segments: impl IntoIterator<Item = &'a Segment>,
    kept_bytes: usize,
) -> Result<()> {
    let bytes = listed_bytes(segments) + kept_bytes;
    let of_others = memory.account().used_bytes() - memory.bytes();
    if of_others + bytes > most_segments_bytes(memory.account()) {
        let error = Error::new(
            SqlState::OUT_OF_MEMORY,
            "this node's open transactions have written too many files for its memory",
        );
        return Err(error.with_hint("Commit more often, or load through several nodes."));
    }
    memory.resize(bytes);
    Ok(())
}

fn listed_bytes<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> usize {
    segments.into_iter().map(|segment| SEGMENT_BYTES + segment.summary.len()).sum()
}

impl Coordinator {
    /// Makes the listings of `written` take less memory, if that is short. `uncounted_bytes` are yet to be reserved.
    pub(crate) async fn shrink_listings(
        &self,
        (snapshot, intent): (&Snapshot, IntentId),
        table: &Arc<Table>,
        written: &mut Written,
        uncounted_bytes: usize,
    ) {
        let (most_bytes, before) = (most_segments_bytes(&self.uncommitted), listed_bytes(&written.segments));
        let used_bytes = self.uncommitted.used_bytes() + uncounted_bytes;
        // A savepoint and a statement's plan each copy the listings, so the merge must come well before the limit.
        if used_bytes <= most_bytes / 4 {
            return;
        }
        self.shards.merge_uncommitted(snapshot, table, intent, &mut written.segments).await;
        // A scan then prunes by the segment's index, which has the same bounds.
        if (used_bytes + listed_bytes(&written.segments)).saturating_sub(before) > most_bytes / 4 * 3 {
            for segment in written.segments.iter_mut().filter(|segment| segment.kind == SegmentKind::Loaded) {
                segment.summary = shards::without_bounds(&segment.summary);
            }
        }
    }
}

impl Run {
    /// For a statement that writes in several steps, after each. `memory` is for all that it has `written` so far.
    pub(crate) async fn keep_listings(
        &self,
        table: &Arc<Table>,
        written: &mut Written,
        memory: &mut Reservation,
    ) -> Result<()> {
        if let Some(intent) = self.view.intent {
            let (node, new_bytes) = (&self.scope.node, listed_bytes(&written.segments).saturating_sub(memory.bytes()));
            Box::pin(node.shrink_listings((&self.view.snapshot, intent), table, written, new_bytes)).await;
        }
        reserve_for(memory, &written.segments, 0)
    }
}
