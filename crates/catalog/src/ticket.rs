//! Admission tickets. A ticket lets a statement use memory on every node, and the leader grants it.
//!
//! A claim is a channel to the leader, and closing it gives the ticket back, so a dead node's tickets free themselves.
//! A short query usually needs no claim, because its pin came with a ticket on loan.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use catalog_copy::{
    claim::{Claim, Class, Room, TicketLimits, Word},
    node::CatalogNode,
    protocol::Request,
};
use memory::TheNode;
use model::{Error, NodeId, Result, SqlState};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use transport::{Channel, Service};

/// A borrower that is still running after this long makes a claim, before the leader forgets the loan.
const LOAN_LASTS: Duration = Duration::from_secs(1);

/// The tickets that one node may have taken without asking. They are for lookups, which need next to no memory.
///
/// Queries that wait for a silent node soon hold all of the cluster's tickets, and then these are all that lookups have.
pub(crate) fn tickets_on_credit(limits: TicketLimits) -> usize {
    CREDIT_FOR_WRITERS + LEAST_CREDIT_FOR_READERS.max(limits.short / SHORT_TICKETS_PER_CREDIT)
}

const LEAST_CREDIT_FOR_READERS: usize = 3;
const SHORT_TICKETS_PER_CREDIT: usize = 4;

/// Readers leave so many of them to transactions that write.
pub(crate) const CREDIT_FOR_WRITERS: usize = 7;

/// After a leader has dropped a claim, the voters need a moment to agree on the next.
const RECLAIM_PAUSE: Duration = Duration::from_millis(50);

/// How often a claim makes sure that it is still before the leader.
const LEADER_CHECK_EVERY: Duration = Duration::from_millis(200);

/// An admission ticket, which is given back when it is dropped. Tickets only bound the load: no answer's correctness
/// rests on them.
pub struct Ticket {
    class: Class,
    group: Option<u8>,
    /// For a loan that has yet to make its claim: the replica group that its query runs within.
    loan_group: Option<Arc<Mutex<Option<u8>>>>,
    wanted_back: CancellationToken,
    _keeper: AbortOnDropHandle<()>,
}

/// Counts as one of this node's loans, from before the pin is asked for.
pub struct Loan(Arc<CatalogNode>);

impl Ticket {
    pub fn class(&self) -> Class {
        self.class
    }

    /// The replica group that the leader has chosen for the query, if it asked for one.
    pub fn group(&self) -> Option<u8> {
        self.group
    }

    /// If this is a loan that lasts, the leader counts it only for this replica group.
    pub fn confine_loan(&self, group: Option<u8>) {
        self.loan_group.iter().for_each(|told| *told.lock() = group);
    }

    /// Completes when the holder has overstayed while others wait, if it said that it gives way.
    pub fn wanted_back(&self) -> impl Future<Output = ()> + Send + use<> {
        self.wanted_back.clone().cancelled_owned()
    }

    /// Completes `wanted_back` at once.
    pub fn want_back(&self) {
        self.wanted_back.cancel();
    }

    pub(crate) async fn wait_for(node: Arc<CatalogNode>, claim: Claim) -> Result<Self> {
        let (tell, outcome) = oneshot::channel();
        let ticket = Self::kept(node, claim, Some(tell));
        outcome.await.map_err(Error::internal)?.map(|group| Self { group, ..ticket })
    }

    /// Without a `waiter` it is not asked for, and the leader is only told of it.
    pub(crate) fn kept(node: Arc<CatalogNode>, claim: Claim, waiter: Option<Waiter>) -> Self {
        let (class, wanted_back) = (claim.class, CancellationToken::new());
        let keeper = Keeper { node, claim, waiter, wanted_back: wanted_back.clone() };
        let keeper = AbortOnDropHandle::new(memory::spawn(TheNode, keeper.run()));
        Self { class, group: None, loan_group: None, wanted_back, _keeper: keeper }
    }
}

/// Hears the ticket's replica group.
type Waiter = oneshot::Sender<Result<Option<u8>>>;

impl Loan {
    pub fn new(node: Arc<CatalogNode>) -> Self {
        node.loans.fetch_add(1, Relaxed);
        Self(node)
    }

    pub fn into_ticket(self, user: &str) -> Ticket {
        Ticket::borrowed(self.0.clone(), user, self)
    }
}

impl Ticket {
    /// It keeps `loan` until it makes its claim.
    pub(crate) fn borrowed(node: Arc<CatalogNode>, user: &str, loan: impl Send + 'static) -> Self {
        let (class, wanted_back) = (Class::Short, CancellationToken::new());
        let (user, cancel) = (user.to_owned(), wanted_back.clone());
        let group = Arc::<Mutex<Option<u8>>>::default();
        let loan_group = Some(group.clone());
        let keeper = memory::spawn(TheNode, async move {
            sleep(LOAN_LASTS).await;
            let room = group.lock().map_or(Room::Percent(0), |group| Room::InGroup { group, percent: 0 });
            let claim = Claim { room, ..Claim::new(&user, class, true) };
            let keeper = Keeper { node, claim, waiter: None, wanted_back: cancel };
            drop(loan);
            keeper.run().await;
        });
        Ticket { class, group: None, loan_group, wanted_back, _keeper: AbortOnDropHandle::new(keeper) }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.loans.fetch_sub(1, Relaxed);
    }
}

/// Keeps a claim before whichever node leads.
struct Keeper {
    node: Arc<CatalogNode>,
    claim: Claim,
    /// Until the ticket is granted.
    waiter: Option<Waiter>,
    wanted_back: CancellationToken,
}

impl Keeper {
    async fn run(mut self) {
        let (user, mut held_up) = (self.claim.user.clone(), self.node.held_up_users.subscribe());
        loop {
            held_up.wait_for(|users| !users.contains(&user)).await.ok();
            if let Some(leader) = self.node.client.leader() {
                let channel = self.node.transport.open(leader, Service::Tickets);
                let replaced = replaced(self.node.clone(), leader);
                tokio::select! {
                    biased;
                    ended = self.claim(channel) => if let Ok(Some(refusal)) = ended {
                        return self.tell(Err(refusal));
                    },
                    () = replaced => {}
                    _ = held_up.wait_for(|users| users.contains(&user)) => continue,
                }
                sleep(RECLAIM_PAUSE).await;
            }
            // Only a node that a majority still follows answers this.
            let found = self.node.client.ask::<()>(Request::Renew { oldest_pin: None, intents: Vec::new() }).await;
            if found.is_err() && self.waiter.is_some() {
                return self.tell(found.map(|()| None));
            }
        }
    }

    /// Returns when the leader refuses the claim, or is the leader no more.
    async fn claim(&mut self, mut channel: Channel) -> Result<Option<Error>> {
        let claim = Claim { held: self.waiter.is_none(), ..self.claim.clone() };
        channel.send(model::encode(&claim)).await?;
        while let Some(word) = channel.recv().await? {
            match model::decode(&word)? {
                Word::Wait => continue,
                Word::Granted => {}
                Word::GrantedIn(group) => self.claim.room = self.claim.room.in_group(group),
                Word::GiveWay => self.wanted_back.cancel(),
                Word::Full => {
                    let error = Error::new(SqlState::INSUFFICIENT_RESOURCES, "too many statements are waiting to run");
                    return Ok(Some(error.with_hint("Try again later, or give the nodes more memory.")));
                }
            }
            self.tell(Ok(self.claim.room.group()));
        }
        Ok(None)
    }

    fn tell(&mut self, outcome: Result<Option<u8>>) {
        if let Some(waiter) = self.waiter.take() {
            // A waiter that has left is about to end this task.
            let _ = waiter.send(outcome);
        }
    }
}

/// A deposed leader that cannot hear goes on talking, so its connection may outlive its term by seconds.
async fn replaced(node: Arc<CatalogNode>, leader: NodeId) {
    while node.client.leader().is_none_or(|latest| latest == leader) {
        sleep(LEADER_CHECK_EVERY).await;
    }
}
