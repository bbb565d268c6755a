//! Follows one subscription until it is dropped: connects, copies what is new, streams, and after any failure starts again
//! from the position in the catalog.

mod copying;
mod round;
mod streaming;
mod tables;
mod watch;

use std::{convert::Infallible, sync::Arc, time::Duration};

use catalog::subscription::{Lsn, Position, Subscription, SubscriptionAction, SubscriptionChange, Witness};
use memory::Account;
use model::{Error, Result, SqlState, interrupt};
use system::{Following, FollowingState};
use timeouts::Deadline;
use tokio::time::{Instant, sleep};

use self::{
    streaming::Start,
    watch::{Found, Stop, Watch},
};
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
    /// For the position that the open transaction would leave.
    witness: Witness,
    /// The cluster's version had them, and witnesses, at the last look.
    keeps_baselines: bool,
    /// A drift that the stream has shown, which the next attempt halts at.
    suspected: Option<Stop>,
    found: Found,
    /// New tables wait until the others have got so far.
    catch_up_to: Lsn,
    /// The snapshot of the tables that the open transaction has copied, if others must reach it.
    joins_at: Option<Lsn>,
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
            witness: Witness { at: Lsn(0), commit_micros: None },
            keeps_baselines: false,
            suspected: None,
            found: Found::default(),
            catch_up_to: Lsn(0),
            joins_at: None,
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
            self.target.restart(outcome.as_ref().err());
            if let Err(error) = outcome {
                sleep(self.after_failure(error)).await;
            }
        }
    }

    /// It ends without an error once it has tables to copy, or has found a drift.
    async fn attempt(&mut self) -> Result<()> {
        (self.taken, self.resumed, self.joins_at) = (Default::default(), Instant::now(), None);
        let suspected = self.suspected.take();
        let (subscription, Position { lsn: position, witness }) = self.read_catalog().await?;
        self.witness = witness.unwrap_or(Witness { at: position, commit_micros: None });
        let earlier = std::mem::replace(&mut self.subscription, Subscription::clone(&subscription)).tables;
        (self.position, self.has_changed_tables, self.keeps_baselines) = (position, false, false);
        // Until the catalog has a table's baseline, as during an upgrade, it is only here.
        for (table, earlier) in self.subscription.tables.iter_mut().zip(earlier) {
            if table.is_copied && table.baseline.is_none() {
                table.baseline = earlier.baseline;
            }
        }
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
        let address = Address::opened(&subscription.source)?;
        let mut watch = Watch::new(Connection::open_for_sql(&address, subscription.id, &self.account).await?);
        let mut stop = suspected.or(self.look(&mut watch).await?);
        if let Some(Stop { drift, .. }) = stop.take_if(|stop| stop.end <= position) {
            return Err(self.halt(drift).await);
        }

        // New tables join at a snapshot, and the others must reach that in the same commit. So those catch up first.
        let [has_old, has_new] =
            [true, false].map(|copied| subscription.tables.iter().any(|it| it.is_copied == copied));
        let caught_up = subscription.refreshed_at.max(self.catch_up_to);
        let copies = has_new && (!has_old || position >= caught_up && stop.is_none());
        let joining = if copies { Some(self.copy_new_tables().await?) } else { None };
        if let Some((snapshot, _)) = joining {
            // Even if there are no others, the stream is read up to the snapshot, which gives the position its witness.
            self.joins_at = has_old.then_some(snapshot);
            stop = self.look(&mut watch).await?.map(|stop| Stop { end: stop.end.max(snapshot), ..stop });
        }
        control.evict(slot, subscription.id).await?;
        // A slot that has heard of a position vouches for the log up to there. The rest is read again, and compared.
        let from = control.check_slot(&subscription, slot, position).await?.max(self.witness.at);
        let stream = Stream::start(self.connect().await?, slot, &subscription.publications, from).await?;
        // Until the stream held the slot, somebody else could have moved it.
        if control.check_slot(&subscription, slot, position).await? > from {
            return Ok(());
        }
        drop(control);
        let end = (has_new && !copies && stop.is_none()).then_some(caught_up);
        self.follow(Start { stream, from, watch, stop, joining }, end).await
    }

    /// The leader confirms the snapshot, so a node that has been replaced seldom gets as far as to disturb its successor.
    async fn read_catalog(&self) -> Result<(Arc<Subscription>, Position)> {
        let catalog = &self.node.coordinator.catalog;
        let pin = Deadline::default().within(catalog.pin()).await?;
        let is_own = |it: &Subscription| (it.id, it.generation) == (self.subscription.id, self.subscription.generation);
        let found = interrupt::caught(|| pin.snapshot().subscription(&self.name))?;
        found.filter(|(it, _)| is_own(it) && catalog.is_leader()).ok_or_else(catalog::concurrent_update)
    }

    async fn connect(&self) -> Result<Connection> {
        let connection =
            Connection::open(&Address::opened(&self.subscription.source)?, self.subscription.id, &self.account).await?;
        Ok(connection.sharing(&self.node.large_rows))
    }

    async fn commit(&mut self, to: Lsn) -> Result<()> {
        let (Subscription { id, generation, tables, .. }, from) = (&self.subscription, self.position);
        let (id, generation, mut tables) =
            (*id, *generation, std::mem::take(&mut self.has_changed_tables).then(|| tables.clone()));
        let action = if self.keeps_baselines {
            SubscriptionAction::AdvanceWith { generation, from, to, tables, witness: self.witness }
        } else {
            tables.iter_mut().flatten().for_each(|table| table.baseline = None);
            SubscriptionAction::Advance { generation, from, to, tables }
        };
        shards::pass_gate("advance").await;
        self.target.commit(SubscriptionChange { name: self.name.clone(), id, action }).await?;
        (self.position, self.taken, self.resumed, self.joins_at) = (to, Default::default(), Instant::now(), None);
        self.narrowed.take_if(|(_, failed)| *failed < to);
        if self.narrowed.is_none() {
            self.pause = PAUSES[0];
        }
        Ok(())
    }

    fn report_streaming(&self) {
        if self.narrowed.is_none() {
            self.report(|it| (it.state, it.error) = (FollowingState::Streaming, None));
        }
    }

    /// Gives the pause before the next attempt.
    fn after_failure(&mut self, mut error: Error) -> Duration {
        let ((transactions, last), passes) = (self.taken, passes_by_itself(&error));
        // Tables that are joining allow no commit before their snapshot. So the others get there first, or find what stops them.
        let is_joining = self.joins_at.inspect(|&snapshot| self.catch_up_to = snapshot).is_some();
        if self.suspected.is_some() || is_joining && !passes && transactions > 0 {
            return Duration::ZERO;
        }
        if !passes && transactions > 0 {
            self.narrowed = Some(((transactions / 2).max(1), last));
            if transactions > 1 {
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
