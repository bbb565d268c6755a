use std::sync::Arc;

use catalog::{Catalog, Claim, Class, Room, Snapshot, Ticket};
use futures::FutureExt;
use memory::Governor;
use model::{Assignment, ClusterVersion, Error, Result, SqlState, Tenant};
use timeouts::{Deadline, QUEUE_CHECK_EVERY, RETRY_PAUSE, WAIT_TO_RUN_ALONE};
use tokio::time::Instant;

use crate::groups::tenant_of;

/// A statement is short if no thread is expected to handle more rows than this, which takes some tens of milliseconds.
const SHORT_ROWS_PER_WORKER: f64 = 1_000_000.0;

/// Memory that is short only makes statements spill, and a second one uses the cores while the first waits. So two always fit.
const MOST_MEMORY_PERCENT: f64 = 50.0;

/// Cursors and short statements hold room without a heavy ticket, so even a statement that runs alone may lack it.
const TRIES_ALONE: usize = 3;

/// After a long wait the leader lets it in beside statements that have yet to end. So many such tries count as one.
const LATE_TRIES_PER_TRY: usize = 10;

/// A short statement waits to run alone only with a plan of at most this size. It keeps its syntax tree meanwhile, in a line
/// that moves one at a time, and large ones would themselves be what fills the node.
const WAITING_PLAN_BYTES: usize = 400 << 10;

/// One statement's permission to run, kept across its attempts: it holds, or waits for, a `Ticket` from the catalog's
/// leader. It waits before its first stage, and so while it holds nothing on any other node.
pub struct AdmissionTicket {
    catalog: Catalog,
    user: Arc<str>,
    /// The threads that run queries on a node.
    workers: usize,
    granted: Option<Ticket>,
    /// Whatever its plan says, it has shown that it is not short.
    overstayed: bool,
    room: Room,
    /// For the next wait.
    planned_group: Option<u8>,
    /// Counted in late tries.
    tries_alone: usize,
    /// Its transaction writes.
    is_writer: bool,
    /// The statement waits in vain while a shard of this snapshot has no replica. None if it reads no table.
    pub needs: Option<Arc<Snapshot>>,
}

impl AdmissionTicket {
    /// `lent` is the ticket that came with the statement's snapshot, if any.
    pub fn new(
        catalog: Catalog,
        user: Arc<str>,
        workers: usize,
        lent: Option<Ticket>,
        snapshot: &Arc<Snapshot>,
        is_writer: bool,
    ) -> Self {
        let (room, needs) = (Room::Percent(0), Some(snapshot.clone()));
        Self {
            catalog,
            user,
            workers,
            granted: lent,
            overstayed: false,
            room,
            planned_group: None,
            tries_alone: 0,
            is_writer,
            needs,
        }
    }

    /// By the latest catalog, so that an open transaction cannot keep its user in a better group.
    pub fn tenant(&self) -> Tenant {
        tenant_of(&self.user, &self.catalog.latest())
    }

    /// Says what the plan would keep in each node's memory, and spill if that does not fit. This node stands for all.
    pub fn expect(&mut self, memory_bytes: f64, spill_bytes: f64, governor: &Governor, writes: bool) {
        let memory = 100.0 * memory_bytes / governor.pool_bytes() as f64;
        let spill = 100.0 * spill_bytes / governor.spill_quota_bytes() as f64;
        let percent = if memory > MOST_MEMORY_PERCENT { spill.clamp(MOST_MEMORY_PERCENT, 100.0) } else { memory };
        if !self.room.is_alone() {
            let is_background = writes && self.catalog.latest().cluster_version() >= ClusterVersion::V8;
            self.room = if is_background { Room::Background(percent as u8) } else { Room::Percent(percent as u8) };
        }
    }

    /// Says which replica group the plan runs within, if any. Its ticket and its room then count only on those nodes.
    pub fn expect_in_group(&mut self, group: Option<u8>) {
        self.planned_group = group.filter(|_| self.catalog.latest().cluster_version() >= ClusterVersion::V9);
        self.granted.iter().for_each(|ticket| ticket.confine_loan(self.planned_group));
    }

    /// The replica group that the ticket in hand is for.
    pub fn group(&self) -> Option<u8> {
        self.granted.as_ref()?.group()
    }

    /// Whether the statement has failed only for want of room beside others, and may still wait for them.
    pub fn could_run_alone(&self, error: &Error, plan_bytes: usize) -> bool {
        let may_wait =
            error.state == SqlState::DISK_FULL || self.holds(Class::Heavy) || plan_bytes <= WAITING_PLAN_BYTES;
        may_wait && memory::is_from_crowding(error) && self.tries_alone < TRIES_ALONE * LATE_TRIES_PER_TRY
    }

    /// Gives the ticket back. The next is one to run alone.
    pub fn run_alone(&mut self) {
        self.room = if self.room.is_alone() { Room::Exclusive } else { Room::Alone };
        // A COPY then ends its round, and so does not wait for its client while it runs alone.
        self.granted.iter().for_each(Ticket::want_back);
        self.give_way();
    }

    fn claim(&self, class: Class, can_pause: bool, group: Option<u8>) -> Claim {
        let (mut claim, tenant) = (Claim::new(&self.user, class, class == Class::Short || can_pause), self.tenant());
        match class {
            Class::Short => {
                claim.tenant.limits.weight = tenant.limits.weight;
                if self.is_writer && self.catalog.latest().cluster_version() >= ClusterVersion::V7 {
                    claim.room = Room::Writer;
                }
            }
            Class::Heavy => (claim.tenant, claim.room) = (tenant, self.room),
        }
        if let (Room::Percent(percent), Some(group)) = (claim.room, group) {
            claim.room = Room::InGroup { group, percent };
        }
        claim
    }

    pub fn class_for(&self, rows_per_node: f64) -> Class {
        let is_short = !self.overstayed && rows_per_node <= SHORT_ROWS_PER_WORKER * self.workers as f64;
        if is_short { Class::Short } else { Class::Heavy }
    }

    /// Whether `wait` would return at once.
    pub fn holds(&self, class: Class) -> bool {
        self.granted.as_ref().is_some_and(|ticket| ticket.class() == class)
    }

    /// A short statement gives way when it is asked to, and a heavy one only if it `can_pause`.
    pub async fn wait(&mut self, class: Class, can_pause: bool) -> Result<&Ticket> {
        let group = self.planned_group.take();
        let held = self.granted.take().filter(|ticket| ticket.class() == class);
        let ticket = match held {
            Some(ticket) => ticket,
            None => {
                // A statement that has just failed gives its ticket back a moment before its room.
                if self.room == Room::Exclusive {
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                let asked = Instant::now();
                let ticket = tokio::select! {
                    biased;
                    ticket = self.catalog.ticket(self.claim(class, can_pause, group)) => ticket?,
                    error = Box::pin(stalled_in_queue(&self.catalog, self.needs.as_deref())) => return Err(error),
                };
                if self.room.is_alone() {
                    self.tries_alone += if asked.elapsed() < WAIT_TO_RUN_ALONE / 2 { LATE_TRIES_PER_TRY } else { 1 };
                }
                ticket
            }
        };
        Ok(self.granted.insert(ticket))
    }

    /// For a load. If it finds no short ticket, it also queues among the heavy statements from the end of `after` on, and
    /// takes whichever ticket comes first. A large cluster has more of those for loads than it has short ones in all.
    pub async fn wait_in_both_lines(&mut self, after: impl Future<Output = ()>) -> Result<&Ticket> {
        let (catalog, claim, class) = (self.catalog.clone(), self.claim(Class::Heavy, true, None), self.class_for(0.0));
        let heavy = tokio::select! {
            biased;
            outcome = self.wait(class, true) => outcome.map(|_| None)?,
            Ok(ticket) = after.then(|()| catalog.ticket(claim)), if class == Class::Short => Some(ticket),
        };
        let ticket = heavy.or(self.granted.take()).ok_or_else(|| Error::internal("a load has got no ticket"))?;
        Ok(self.granted.insert(ticket))
    }

    /// Lets a lookup pass the queue, if the node has credit left. Most of that is for transactions that write: they would
    /// wait once for each of their statements, and conflict with more writers the longer they last.
    pub fn take_on_credit(&mut self) {
        if self.granted.is_none() && !self.overstayed {
            self.granted = self.catalog.ticket_on_credit(&self.user, self.is_writer);
        }
    }

    /// For a statement that may wait long before it has any work.
    pub fn release(&mut self) {
        self.granted = None;
    }

    /// As `give_way`, after a part of the work has succeeded. The rest need not run alone.
    pub fn end_round(&mut self) {
        (self.room, self.tries_alone) = (Room::Percent(0), 0);
        self.give_way();
    }

    /// Gives the ticket back. The next will be among the heavy statements.
    pub fn give_way(&mut self) {
        (self.granted, self.overstayed) = (None, true);
    }
}

/// Returns when the statement's deadline passes in the queue. Waiting there is progress for as long as the cluster can
/// serve the statement. During an outage it is not: those ahead keep their tickets until their own deadlines, and those
/// behind would hear of it one batch after the other.
async fn stalled_in_queue(catalog: &Catalog, needs: Option<&Snapshot>) -> Error {
    let (deadline, mut outage) = (Deadline::current(), None);
    loop {
        // The last checks come ever sooner, so that a node which is back just in time fails nobody.
        deadline.sleep((deadline.left() / 2).clamp(RETRY_PAUSE, QUEUE_CHECK_EVERY)).await;
        if deadline.left().is_zero()
            && let Some(outage) = outage
        {
            return outage;
        }
        outage = match catalog.pin().await {
            // A leader that was just elected knows less than this node, whose attempts may have failed.
            Ok(pin) => needs.and_then(|snapshot| {
                let stalled = pin.down().iter().copied().filter(|&node| !catalog.is_only_slow(node));
                Assignment::new(snapshot.shard_map(), &Vec::from_iter(stalled.chain(catalog.silent()))).err()
            }),
            Err(error) => return outage.unwrap_or(error),
        };
        if outage.is_none() {
            deadline.progress();
        }
    }
}
