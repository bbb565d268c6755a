use std::{collections::HashMap, sync::Arc, time::Duration};

use catalog::{Change, Class, Segment, Snapshot};
use memory::{Account, Allowance, Priority, Reservation, Spooled, Tenancy};
use model::{Assignment, Error, HeldId, NodeId, Result, SqlState, plan::Nodes};
use parking_lot::Mutex;
use timeouts::{Deadline, STAGE_CATCH_UP};

use crate::{ExecutorState, Progress, Terms, straggler::Pace};

/// About two thousand segments, which fit in the slack of the smallest node.
const SMALL_LISTINGS_BYTES: usize = 1 << 20;

/// What one node keeps for an attempt from one stage to the next. Dropping it frees all of it.
pub struct Participant {
    pub node: Arc<ExecutorState>,
    pub terms: Terms,
    pub snapshot: Arc<Snapshot>,
    pub assignment: Arc<Assignment>,
    pub account: Account,
    pub tenancy: Option<Arc<Tenancy>>,
    _allowance: Option<Arc<Allowance>>,
    pub exchanges: exchange::Attempt,
    pub progress: Progress,
    pub held: Mutex<HashMap<HeldId, Arc<Spooled>>>,
    /// For the uncommitted segments in `snapshot`. On the coordinator, their transaction pays for them.
    _listings: Option<Reservation>,
}

impl Participant {
    /// The one that an earlier stage made, or else a new one. It takes the uncommitted changes out of `terms`.
    pub async fn join(node: &Arc<ExecutorState>, terms: &mut Terms) -> Result<Arc<Self>> {
        let uncommitted = std::mem::take(&mut terms.uncommitted);
        if let Some(known) = node.participants.lock().get(&terms.id).and_then(|known| known.upgrade()) {
            return Ok(known);
        }
        Self::enter(node, terms, uncommitted).await
    }

    /// A new one, which sees these changes on top of the version of `terms`.
    pub async fn enter(node: &Arc<ExecutorState>, terms: &Terms, uncommitted: Vec<Change>) -> Result<Arc<Self>> {
        // The coordinator has this version, so a node that cannot get it is at fault, and other replicas will do better.
        let deadline = Deadline::with_left(STAGE_CATCH_UP.min(Duration::from_secs(terms.seconds_left.into())));
        let snapshot = deadline.within(node.catalog.at_in_history(terms.version, terms.history)).await.map_err(
            |error| match error.state {
                SqlState::NODE_UNAVAILABLE => error.blaming(node.catalog.me()),
                _ => error,
            },
        )?;
        let account = node.governor.account_within(terms.memory_kib);
        let listings = reserve_listings(&uncommitted, &account)?;
        let snapshot = snapshot.with_later_replicas(&terms.later_replicas);
        Self::new(node, terms.clone(), snapshot.with_uncommitted(&uncommitted)?, account, Some(listings))
    }

    pub fn new(
        node: &Arc<ExecutorState>,
        terms: Terms,
        snapshot: Arc<Snapshot>,
        account: Account,
        listings: Option<Reservation>,
    ) -> Result<Arc<Self>> {
        let assignment = node.assignments(&snapshot, &terms.avoided)?.named(&terms.owners)?;
        node.shards.suspect(&terms.avoided);
        if terms.class == Class::Short {
            node.governor.note_short_statement();
        }
        let priority = if terms.write.is_some() { Priority::Background } else { Priority::Foreground };
        if priority == Priority::Foreground && terms.class == Class::Short {
            node.governor.throttle().note_foreground();
        }
        let participant = Arc::new(Self {
            node: node.clone(),
            exchanges: node
                .exchanges
                .attempt(terms.id, account.clone(), assignment.clone())
                .at_version(snapshot.cluster_version()),
            tenancy: terms.tenant.as_ref().map(|tenant| account.join(tenant, priority)),
            _allowance: node.workers.allowance(terms.class, &account, priority),
            terms,
            snapshot,
            assignment,
            account,
            progress: Progress::default(),
            held: Mutex::default(),
            _listings: listings,
        });
        node.participants.lock().insert(participant.terms.id, Arc::downgrade(&participant));
        Ok(participant)
    }

    pub fn me(&self) -> NodeId {
        self.node.catalog.me()
    }

    pub fn pace(&self) -> Option<Pace> {
        let slowdown = self.tenancy.as_ref()?.pace.slowdown()?;
        Some(Pace { node: self.me(), slowdown, has_spilled: self.account.spilled_bytes() > 0 })
    }

    /// Whether a slow node owns shards, and other replicas could take all of them. On a crowded machine, the next would be as slow.
    pub fn is_worth_leaving(&self, node: NodeId) -> bool {
        self.assignment.owners().contains(&node)
            && !self.node.catalog.machine_loads().is_some_and(|loads| self.snapshot.is_on_crowded_machine(node, &loads))
            && Assignment::new(self.snapshot.shard_map(), &[&self.terms.avoided[..], &[node]].concat()).is_ok()
    }

    pub fn is_among(&self, nodes: &Nodes) -> bool {
        nodes.resolve(&self.assignment).binary_search(&self.me()).is_ok()
    }
}

/// They are copied on a thread that cannot wait for memory, so many of them must be known to fit.
fn reserve_listings(changes: &[Change], account: &Account) -> Result<Reservation> {
    let segments = changes.iter().flat_map(|change| match change {
        Change::AddSegments(segments) | Change::DeleteRows { vectors: segments, .. } => &segments[..],
        _ => &[],
    });
    let bytes = segments.map(|segment| 2 * size_of::<Segment>() + segment.summary.len()).sum();
    if bytes > SMALL_LISTINGS_BYTES && !account.governor().has_headroom(bytes) {
        let message = "a node has no memory for the list of files that this transaction has written";
        return Err(Error::new(SqlState::OUT_OF_MEMORY, message).with_hint("Commit before reading them."));
    }
    let mut listings = account.reservation();
    listings.resize(bytes);
    Ok(listings)
}

impl Drop for Participant {
    fn drop(&mut self) {
        self.node.participants.lock().remove(&self.terms.id);
    }
}
