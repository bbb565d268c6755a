//! Makes a new segment durable on the replicas of its shard.

use std::sync::{Arc, OnceLock};

use catalog::{Segment, Snapshot};
use futures::{FutureExt, StreamExt, TryFutureExt, stream::FuturesUnordered};
use model::{Error, Replica, Result, SqlState};
use storage::NewFile;
use timeouts::{STALL_LIMIT, STRAGGLER_WAIT};
use tokio::time::{Instant, timeout_at};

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
        let replicas = &snapshot.shard(segment.shard).ok_or_else(unknown)?.replicas;
        let majority = majority_of(replicas);
        let mut waiting = [replicas, snapshot.incoming(segment.shard)].concat();
        let (source, ours) = (file.reader()?, waiting.iter().find(|replica| replica.node == self.0.me).copied());
        let shunned: Vec<_> =
            waiting.iter().copied().filter(|it| it.node != self.0.me && self.0.is_suspect(it.node)).collect();

        // Without a majority the statement makes no progress, and its client must hear of that in time.
        let (began, majority_at) = (Instant::now(), OnceLock::new());
        let patience = || if majority_at.get().is_some() { STRAGGLER_WAIT } else { STALL_LIMIT };
        let mut stores = FuturesUnordered::new();
        match ours {
            Some(replica) => stores
                .push(self.name(file, FileId::in_replica(&segment, replica)).map(move |done| (replica, done)).boxed()),
            None => self.name(file, FileId::on(self.0.me, &segment, &snapshot)).await?,
        }
        // Whatever is sent to a node that is unwell may pile up there, so it is asked only if there is no majority without it.
        let mut reserves: Vec<_> =
            waiting.extract_if(.., |replica| Some(*replica) != ours && self.0.is_unwell(replica.node)).collect();
        let store =
            |replica| self.store(&segment, &source, replica, patience, || ()).map(move |done| (replica, done)).boxed();
        stores.extend(waiting.iter().copied().filter(|&replica| Some(replica) != ours).map(store));

        let (mut holders, mut passed_over, mut failure) = (Vec::new(), Vec::new(), None::<Error>);
        let mut unconfirmed = Some(unconfirmed);
        loop {
            if holders.iter().chain(&waiting).filter(|replica| replicas.contains(replica)).count() < majority {
                // Or a write's segments would each wait for these in vain, one after the other.
                drop(unconfirmed.take());
                stores.extend(reserves.iter().copied().map(store));
                waiting.append(&mut reserves);
            }
            let next = match majority_at.get() {
                Some(&at) => tokio::select! {
                    biased;
                    next = stores.next() => next,
                    _ = timeout_at(at + STRAGGLER_WAIT, self.0.give_up_on(&waiting, &shunned, at)) => None,
                    Some(stand_in) = self.overtake(&segment, &source, &holders, &waiting, at) => {
                        holders.push(stand_in);
                        // The next segments go to the stand-in at once.
                        self.suspect(&Vec::from_iter(waiting.iter().map(|replica| replica.node)));
                        None
                    }
                },
                None => stores.next().await,
            };
            let Some((replica, outcome)) = next else { break };
            waiting.retain(|&other| other != replica);
            if outcome.as_ref().is_err_and(|error| Some(replica) != ours && self.0.was_cut_short(replica.node, error)) {
                passed_over.push(replica);
            }
            match outcome {
                Ok(()) => holders.push(replica),
                Err(error) if error.is_overdue => failure = Some(error),
                // Whichever fails last, a replica that is out of reach is the cause that waiting may cure.
                Err(_) if failure.as_ref().is_some_and(|first| first.state == SqlState::NODE_UNAVAILABLE) => {}
                Err(error) => failure = Some(error),
            }
            if holders.iter().filter(|holder| replicas.contains(holder)).count() >= majority {
                majority_at.get_or_init(Instant::now);
            }
        }
        drop(stores);
        let copy = |stand_in| self.store(&segment, &source, stand_in, || STRAGGLER_WAIT, || ());
        let has_all = replicas.iter().filter(|replica| holders.contains(replica)).count()
            >= replicas.len().max(placement::REPLICAS);
        if majority_at.get().is_some_and(|at| at.elapsed() >= STRAGGLER_WAIT) {
            waiting.iter().for_each(|replica| self.0.note_stall(replica.node));
        }
        if majority_at.get().is_none() {
            self.make_up_for_majority(&segment, &source, &mut holders, began.elapsed()).await?;
        } else if !has_all {
            self.find_stand_ins(&segment, &mut holders, copy).await?;
        }
        let latest = self.0.catalog.latest();
        let are_enough = |holders: &[Replica]| {
            holders.iter().filter(|holder| replicas.contains(holder)).count() >= majority
                || latest.are_enough(latest.shard_at(segment.hashes.0), holders)
        };
        let patience = time_after_majority_failed(began.elapsed());
        let copy = |replica| self.copy_to(&segment, &source, replica, move || patience, || ());
        let failure = self.wait_for_unwell(&passed_over, &mut holders, are_enough, copy).await.or(failure);
        match (are_enough(&holders), failure) {
            (false, Some(error)) => Err(error.with_detail(format!(
                "A write needs {majority} of the {} replicas of shard {}.",
                replicas.len(),
                segment.shard
            ))),
            (false, None) => Err(unknown()),
            (true, _) => {
                holders.sort_by_key(|holder| holder.node);
                segment.holders = holders;
                Ok(segment)
            }
        }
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

/// How many of a shard's replicas a write needs.
fn majority_of(replicas: &[Replica]) -> usize {
    replicas.len().min(placement::REPLICAS) / 2 + 1
}
