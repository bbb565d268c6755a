//! Follows one subscription until it is dropped: connects, copies what is new, streams, and after any failure starts again
//! from the position in the catalog.

mod round;
mod streaming;

use std::{convert::Infallible, sync::Arc, time::Duration};

use catalog::subscription::{Lsn, SubscribedTable, Subscription, SubscriptionAction, SubscriptionChange};
use memory::Account;
use model::{Error, Result, SqlState, interrupt};
use system::{Following, FollowingState};
use timeouts::Deadline;
use tokio::time::{Instant, sleep};

use crate::{
    source::{Address, Connection, Stream},
    target::{Node, Target},
};

/// The pause after a failure doubles from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(4)];

/// Work that is likely to fail again is also not repeated for as long as it took, up to this.
const LONGEST_REST: Duration = Duration::from_secs(60);

pub struct Applier {
    node: Node,
    name: String,
    /// With the tables as the open transaction would leave them.
    subscription: Subscription,
    has_changed_tables: bool,
    /// That in the catalog.
    position: Lsn,
    target: Target,
    account: Account,
    /// The source's transactions that the open one has begun to take, and the start of the last one's commit record.
    taken: (usize, Lsn),
    /// After a failure of several transactions together, so many go in one commit until this one has passed. It halves until
    /// the one that fails is alone, so that all before it are applied.
    narrowed: Option<(usize, Lsn)>,
    /// When it last connected or committed.
    resumed: Instant,
    pause: Duration,
}

impl Applier {
    pub fn new(node: Node, name: String, subscription: &Subscription) -> Self {
        Self {
            target: Target::new(node.clone()),
            account: node.coordinator.governor.account(),
            node,
            name,
            subscription: subscription.clone(),
            has_changed_tables: false,
            position: Lsn(0),
            taken: Default::default(),
            narrowed: None,
            resumed: Instant::now(),
            pause: PAUSES[0],
        }
    }

    pub async fn run(mut self) -> Infallible {
        self.report(|_| {});
        loop {
            let outcome = Box::pin(self.attempt()).await;
            self.target = Target::new(self.node.clone());
            if let Err(error) = outcome {
                sleep(self.after_failure(error)).await;
            }
        }
    }

    /// It ends without an error once it has tables to copy.
    async fn attempt(&mut self) -> Result<()> {
        (self.taken, self.resumed) = (Default::default(), Instant::now());
        let (subscription, position) = self.read_catalog().await?;
        (self.subscription, self.position, self.has_changed_tables) =
            (Subscription::clone(&subscription), position, false);
        let slot =
            subscription.slot.as_deref().ok_or_else(|| Error::internal("an enabled subscription has no slot"))?;
        if subscription.system.is_none() {
            return Err(Error::new(
                SqlState::NOT_IN_PREREQUISITE_STATE,
                "the subscription has not listed its tables yet",
            )
            .with_hint("Run ALTER SUBSCRIPTION .. REFRESH PUBLICATION."));
        }
        let mut control = self.connect().await?;
        control.check_slot(&subscription, slot, position).await?;

        // New tables join at a snapshot, and the others must reach that in the same commit. So those catch up first.
        let [has_old, has_new] =
            [true, false].map(|copied| subscription.tables.iter().any(|it| it.is_copied == copied));
        let copies = has_new && (!has_old || position >= subscription.refreshed_at);
        let joining = if copies { Some(self.copy_new_tables().await?) } else { None };
        if let (Some((snapshot, _)), false) = (&joining, has_old) {
            return self.commit(*snapshot).await;
        }
        control.evict(slot, subscription.id).await?;
        let stream = Stream::start(self.connect().await?, slot, &subscription.publications, position).await?;
        // Until the stream held the slot, somebody else could have moved it.
        control.check_slot(&subscription, slot, position).await?;
        drop(control);
        if self.narrowed.is_none() && !copies {
            self.report(|it| (it.state, it.error) = (FollowingState::Streaming, None));
        }
        self.follow(stream, joining, (has_new && !copies).then_some(subscription.refreshed_at)).await
    }

    /// The leader confirms the snapshot, so a node that has been replaced seldom gets as far as to disturb its successor.
    async fn read_catalog(&self) -> Result<(Arc<Subscription>, Lsn)> {
        let catalog = &self.node.coordinator.catalog;
        let pin = Deadline::default().within(catalog.pin()).await?;
        let is_own = |it: &Subscription| (it.id, it.generation) == (self.subscription.id, self.subscription.generation);
        let found = interrupt::caught(|| pin.snapshot().subscription(&self.name))?;
        found.filter(|(it, _)| is_own(it) && catalog.is_leader()).ok_or_else(catalog::concurrent_update)
    }

    async fn connect(&self) -> Result<Connection> {
        Connection::open(&Address::opened(&self.subscription.source)?, self.subscription.id, &self.account).await
    }

    /// Gives the position of the snapshot, and the tables that were copied.
    async fn copy_new_tables(&mut self) -> Result<(Lsn, Vec<u32>)> {
        self.report(|it| it.state = FollowingState::Copying);
        let (mut source, mut copied) = (self.connect().await?, Vec::new());
        let snapshot = source.begin_snapshot().await?;
        let published = source.published(&self.subscription.publications).await?;
        for table in self.subscription.tables.iter_mut().filter(|table| !table.is_copied) {
            let Some(published) = published.iter().find(|it| it.table.oid == table.oid) else {
                let message = format!("the source no longer publishes table \"{}\"", table.name);
                return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
                    .with_hint("Run ALTER SUBSCRIPTION .. REFRESH PUBLICATION."));
            };
            self.target.copy(&mut source, published).await?;
            *table = SubscribedTable { is_copied: true, ..published.table.clone() };
            copied.push(table.oid);
        }
        self.has_changed_tables = true;
        Ok((snapshot, copied))
    }

    async fn commit(&mut self, to: Lsn) -> Result<()> {
        let Subscription { id, generation, ref tables, .. } = self.subscription;
        let tables = std::mem::take(&mut self.has_changed_tables).then(|| tables.clone());
        let action = SubscriptionAction::Advance { generation, from: self.position, to, tables };
        shards::pass_gate("advance").await;
        self.target.commit(SubscriptionChange { name: self.name.clone(), id, action }).await?;
        (self.position, self.taken, self.resumed) = (to, Default::default(), Instant::now());
        self.narrowed.take_if(|(_, failed)| *failed < to);
        if self.narrowed.is_none() {
            self.pause = PAUSES[0];
            self.report(|it| (it.state, it.error) = (FollowingState::Streaming, None));
        }
        Ok(())
    }

    /// Gives the pause before the next attempt.
    fn after_failure(&mut self, mut error: Error) -> Duration {
        let ((transactions, last), passes) = (self.taken, passes_by_itself(&error));
        if !passes && transactions > 0 {
            let earlier = self.narrowed.replace(((transactions / 2).max(1), last));
            // Tables that are joining allow no commit before their snapshot, however few transactions it should have.
            if transactions > 1 && earlier.is_none_or(|(most, _)| transactions <= most) {
                return Duration::ZERO;
            }
        }
        if !passes && transactions == 1 {
            let place = error.context.iter().map(|context| format!("{context}, ")).collect::<String>();
            error = error.with_context(format!("{place}in the source's transaction that finished at {last}"));
        }
        let state = if passes { FollowingState::Retrying } else { FollowingState::Stopped };
        self.report(|it| {
            if it.error.as_ref() != Some(&error) {
                tracing::warn!(subscription = %self.name, %error, "a subscription cannot go on for now");
            }
            (it.state, it.error) = (state, Some(error));
        });
        let pause = self.pause;
        self.pause = PAUSES[1].min(2 * pause);
        if passes { pause } else { pause.max(self.resumed.elapsed().min(LONGEST_REST)) }
    }

    fn report(&self, change: impl FnOnce(&mut Following)) {
        let (&Subscription { id, generation, .. }, node) = (&self.subscription, self.node.coordinator.catalog.me());
        self.node.system.following.send_modify(|all| {
            let at = all.iter().position(|it| (it.id, it.generation) == (id, generation)).unwrap_or_else(|| {
                all.push(Following {
                    id,
                    generation,
                    node,
                    state: FollowingState::Starting,
                    current_as_of: None,
                    error: None,
                });
                all.len() - 1
            });
            change(&mut all[at]);
        });
    }
}

/// A lost connection, a lost race, a lack of room, a slot that is still in use, or a node's failure.
fn passes_by_itself(error: &Error) -> bool {
    let is_of_class = |class: &&str| error.state.as_str().starts_with(class);
    ["08", "40", "53", "57", "58000"].iter().any(is_of_class) || error.state == SqlState::OBJECT_IN_USE
}
