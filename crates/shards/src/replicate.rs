//! Makes a new segment durable on the replicas of its shard. `tally` decides, and this file sends and waits.

mod tally;

use std::sync::{Arc, OnceLock};

use catalog::{Segment, Snapshot};
use futures::{FutureExt, StreamExt, TryFutureExt, stream::FuturesUnordered};
use model::{Error, Replica, Result};
use storage::{NewFile, StoredFile};
use timeouts::{STALL_LIMIT, STRAGGLER_WAIT};
use tokio::time::{Instant, timeout_at};

use self::tally::{Shortfall, Tally};
use crate::{Shards, pacing::Unconfirmed, place::FileId, stand_in::time_after_majority_failed};

impl Shards {
    /// Returns the segment with the replicas that now hold it.
    pub(crate) async fn replicate(
        self,
        snapshot: Arc<Snapshot>,
        mut segment: Segment,
        file: NewFile,
        unconfirmed: Unconfirmed,
    ) -> Result<Segment> {
        let unknown = || Error::internal(format!("version {} has no shard {}", snapshot.version(), segment.shard));
        let shard = snapshot.shard(segment.shard).ok_or_else(unknown)?;
        let mut tally = Tally::new(shard, snapshot.incoming(shard.id), self.0.me, |node| self.0.is_unwell(node));
        let (source, began) = (file.reader()?, Instant::now());
        self.ask_replicas(&snapshot, &segment, (file, &source), &mut tally, unconfirmed).await?;
        match tally.shortfall() {
            Some(Shortfall::Majority) => {
                self.make_up_for_majority(&segment, &source, &mut tally.holders, began.elapsed()).await?
            }
            Some(Shortfall::ThirdCopy) => {
                let copy = |stand_in| self.store(&segment, &source, stand_in, || STRAGGLER_WAIT, || ());
                self.find_stand_ins(&segment, &mut tally.holders, copy).await?
            }
            None => {}
        }
        let latest = self.0.catalog.latest();
        let are_enough = |holders: &[Replica]| {
            tally::is_majority(shard, holders) || latest.are_enough(latest.shard_at(segment.hashes.0), holders)
        };
        let patience = time_after_majority_failed(began.elapsed());
        let copy = |replica| self.copy_to(&segment, &source, replica, move || patience, || ());
        let failure = self.wait_for_unwell(&tally.passed_over, &mut tally.holders, are_enough, copy).await;
        segment.holders = tally.finish(are_enough, failure)?;
        Ok(segment)
    }

    /// Ends when all replicas have answered, or the segment has its majority and the others are not worth a longer wait.
    async fn ask_replicas(
        &self,
        snapshot: &Snapshot,
        segment: &Segment,
        (file, source): (NewFile, &StoredFile),
        tally: &mut Tally<'_>,
        unconfirmed: Unconfirmed,
    ) -> Result<()> {
        let is_shunned = |it: &Replica| it.node != self.0.me && self.0.is_suspect(it.node);
        let shunned = Vec::from_iter(tally.waiting().iter().copied().filter(is_shunned));
        // Without a majority the statement makes no progress, and its client must hear of that in time.
        let (majority_at, mut unconfirmed) = (OnceLock::new(), Some(unconfirmed));
        let patience = || if majority_at.get().is_some() { STRAGGLER_WAIT } else { STALL_LIMIT };
        let store =
            |replica| self.store(segment, source, replica, patience, || ()).map(move |done| (replica, done)).boxed();
        let mut stores = FuturesUnordered::new();
        match tally.ours() {
            Some(replica) => stores
                .push(self.name(file, FileId::in_replica(segment, replica)).map(move |done| (replica, done)).boxed()),
            None => self.name(file, FileId::on(self.0.me, segment, snapshot)).await?,
        }
        stores.extend(tally.waiting().iter().copied().filter(|replica| replica.node != self.0.me).map(store));
        loop {
            if let Some(reserves) = tally.call_up_reserves() {
                // Or a write's segments would each wait for these in vain, one after the other.
                drop(unconfirmed.take());
                stores.extend(reserves.into_iter().map(store));
            }
            let next = match majority_at.get() {
                Some(&at) => tokio::select! {
                    biased;
                    next = stores.next() => next,
                    _ = timeout_at(at + STRAGGLER_WAIT, self.0.give_up_on(tally.waiting(), &shunned, at)) => None,
                    Some(stand_in) = self.overtake(segment, source, &tally.holders, tally.waiting(), at) => {
                        tally.holders.push(stand_in);
                        // The next segments go to the stand-in at once.
                        self.suspect(&Vec::from_iter(tally.waiting().iter().map(|replica| replica.node)));
                        None
                    }
                },
                None => stores.next().await,
            };
            let Some((replica, outcome)) = next else { break };
            let was_cut_short = outcome.as_ref().is_err_and(|error| self.0.was_cut_short(replica.node, error));
            tally.hear(replica, outcome, was_cut_short);
            if tally.has_majority() {
                majority_at.get_or_init(Instant::now);
            }
        }
        if majority_at.get().is_some_and(|at| at.elapsed() >= STRAGGLER_WAIT) {
            tally.waiting().iter().for_each(|replica| self.0.note_stall(replica.node));
        }
        Ok(())
    }

    /// The last resort of a segment that has too few holders, and no stand-in to make up for them. It waits for the
    /// replicas that were passed over for their verdicts, unless their progress stops. Gives the last failure, if any.
    pub(crate) async fn wait_for_unwell<F: Future<Output = Result<()>>>(
        &self,
        passed_over: &[Replica],
        holders: &mut Vec<Replica>,
        are_enough: impl Fn(&[Replica]) -> bool,
        copy: impl Fn(Replica) -> F,
    ) -> Option<Error> {
        let lacking = Vec::from_iter(passed_over.iter().copied().filter(|replica| !holders.contains(replica)));
        if are_enough(holders) || !are_enough(&[&holders[..], &lacking].concat()) {
            return None;
        }
        let insist = |it: Replica| self.0.insist(it.node, std::future::pending(), copy(it)).map_ok(move |()| it);
        let (mut copies, mut failure) = (FuturesUnordered::from_iter(lacking.into_iter().map(insist)), None);
        while !are_enough(holders)
            && let Some(copied) = copies.next().await
        {
            match copied {
                Ok(holder) => holders.push(holder),
                Err(error) => failure = Some(error),
            }
        }
        failure
    }
}
