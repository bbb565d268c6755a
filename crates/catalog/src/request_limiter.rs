//! Bounds the memory that a voter spends on other nodes' large requests and answers, however many ask at once.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use catalog_copy::protocol::{Answer, Request};
use futures::{Stream, StreamExt};
use model::{Result, Version};
use timeouts::VOTER_ANSWER;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};

/// Answers up to this size do not count against `UNSENT_BYTES`, so the feed of small writes never waits for it.
const SMALL_ANSWER_BYTES: usize = 16 << 10;

/// Large proposals that are in Raft at once, where each takes several times its size. The others wait with their
/// senders, but for one window of the channel.
const PROPOSALS: usize = 2;

/// Once it has been read, one that fits in this leaves its place to the next. The parts of loads' commits are barely large,
/// and two for each round of syncs would let the whole cluster commit only a few thousand segments a second.
const FURTHER_PROPOSALS_BYTES: usize = 1 << 20;

/// Of the proposals that came in a call's first message and are in Raft, such as commits with a few inlined rows. Beyond
/// it they are dropped, and their senders try again.
const SMALL_PROPOSALS_BYTES: usize = 4 << 20;

/// So much of each does not count, and so the commands that keep the cluster going always pass.
const UNCOUNTED_BYTES: usize = 2 << 10;

/// Answers that are being made at once. Each takes a thread that reads the disk.
const READS: usize = 2;

/// Reports on all segments take long, so they have a permit of their own and hold up no node's feed.
const SCANS: usize = 1;

/// Large answers that may wait for the network. Without a limit, every node that pulls has its own copy of the same
/// statistics waiting here.
const UNSENT_BYTES: usize = 8 << 20;

/// No answer counts for more, so that one node that has stopped reading does not hold up the others.
const LARGEST_SHARE_BYTES: usize = UNSENT_BYTES / 2;

/// A read that gets no permit in this time is sent to another voter.
const READ_WAIT: Duration = Duration::from_secs(2);

pub struct RequestLimiter {
    proposals: Semaphore,
    further_proposals: Semaphore,
    small_proposals: Semaphore,
    reads: Semaphore,
    scans: Semaphore,
    unsent: Arc<Semaphore>,
}

/// Counts against `UNSENT_BYTES` until the transport has dropped its last piece.
struct Unsent {
    message: Bytes,
    _share: OwnedSemaphorePermit,
}

impl RequestLimiter {
    pub fn new() -> Self {
        let unsent = Arc::new(Semaphore::new(UNSENT_BYTES));
        Self {
            proposals: Semaphore::new(PROPOSALS),
            further_proposals: Semaphore::new(FURTHER_PROPOSALS_BYTES),
            small_proposals: Semaphore::new(SMALL_PROPOSALS_BYTES),
            reads: Semaphore::new(READS),
            scans: Semaphore::new(SCANS),
            unsent,
        }
    }

    /// Takes a call's first message and the way to its second, and gives the answer as it is on the wire. A read takes
    /// its permit only once `reach` has waited for its version, so it holds up no read that could be answered now.
    /// A proposal is kept for as long as its caller gets signs of `progress`.
    pub async fn serve<R: Future<Output = bool>, F: Future<Output = Result<Answer>>>(
        &self,
        first: Bytes,
        second: impl Future<Output = Result<Option<Bytes>>>,
        reach: impl FnOnce(Version) -> R,
        answer: impl FnOnce(Request) -> F,
        mut progress: impl Stream<Item = ()> + Unpin,
    ) -> Bytes {
        let served = async {
            let (arrived, mut queued) = (Instant::now(), Duration::ZERO);
            let (permit, message) = match first.is_empty() {
                true => {
                    let permit = while_progressing(&mut progress, self.proposals.acquire()).await?;
                    queued = arrived.elapsed();
                    (permit.ok(), timeout(VOTER_ANSWER, second).await.ok()?.ok()??)
                }
                false => (None, first),
            };
            let mut request = match model::decode::<Request>(&message) {
                Ok(request) => request,
                Err(error) => return Some(model::encode(&Err::<Answer, _>(error))),
            };
            // Or a long queue would take nothing. A call that waits here ends with its connection.
            request.postpone_expiry(queued);
            let is_counted = request.is_proposal() && permit.is_none();
            let counted = if is_counted { message.len().saturating_sub(UNCOUNTED_BYTES) } else { 0 };
            let _share = self.small_proposals.try_acquire_many(counted as u32).ok()?;
            let may_leave = request.is_proposal() && permit.is_some();
            let further = may_leave.then(|| self.further_proposals.try_acquire_many(message.len() as u32).ok());
            let _permit = further.flatten().or(permit);
            drop(message);
            if request.is_proposal() {
                return Some(model::encode(&while_progressing(&mut progress, answer(request)).await?));
            }
            let answered = async {
                match request.needed_version() {
                    Some(version) if reach(version).await => {
                        let permits = if request.is_scan() { &self.scans } else { &self.reads };
                        self.read(permits, answer(request)).await
                    }
                    Some(_) => None,
                    None => Some(model::encode(&answer(request).await)),
                }
            };
            // By then the caller has sent the request again, and this copy of it must not stay as well.
            timeout(VOTER_ANSWER, answered).await.ok()?
        };
        served.await.unwrap_or_else(|| model::encode(&Result::<_>::Ok(Answer::AskAnother { leader: None })))
    }

    async fn read(&self, permits: &Semaphore, answer: impl Future<Output = Result<Answer>>) -> Option<Bytes> {
        let _permit = timeout(READ_WAIT, permits.acquire()).await.ok()?;
        let message = model::encode(&answer.await);
        if message.len() <= SMALL_ANSWER_BYTES {
            return Some(message);
        }
        let share = self.unsent.clone().acquire_many_owned(message.len().min(LARGEST_SHARE_BYTES) as u32).await.ok()?;
        Some(Bytes::from_owner(Unsent { message, _share: share }))
    }
}

async fn while_progressing<T>(
    progress: &mut (impl Stream<Item = ()> + Unpin),
    work: impl Future<Output = T>,
) -> Option<T> {
    let stalls = async { while let Ok(Some(())) = timeout(VOTER_ANSWER, progress.next()).await {} };
    tokio::select! {
        biased;
        done = work => Some(done),
        () = stalls => None,
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.message
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use catalog_state::{IntentId, state::Command};
    use futures::{
        FutureExt,
        stream::{self, FuturesUnordered},
    };

    use super::*;

    #[tokio::test]
    async fn answers_are_made_no_faster_than_the_network_takes_them() {
        for (answer_bytes, most_bytes) in [(250_000, 10 << 20), (3 << 20, 16 << 20)] {
            answer_all(answer_bytes, most_bytes).await;
        }
    }

    async fn answer_all(answer_bytes: usize, most_bytes: usize) {
        let (limiter, made) = (RequestLimiter::new(), &Cell::new(0));
        let request = model::encode(&Request::Deletions { after: Version(0), through: Version(0) });
        let answer = |_| async move {
            made.set(made.get() + 1);
            Ok(Answer::Done(vec![0; answer_bytes].into()))
        };
        let mut calls: FuturesUnordered<_> = (0..100_000_000 / answer_bytes)
            .map(|_| {
                tokio::task::unconstrained(limiter.serve(
                    request.clone(),
                    pending(),
                    |_| async { true },
                    answer,
                    stream::pending(),
                ))
            })
            .collect();
        let unsent: Vec<_> = std::iter::from_fn(|| calls.next().now_or_never().flatten()).collect();
        assert!(made.get() * answer_bytes < most_bytes, "{} answers are in memory", made.get());
        drop(unsent);
        assert!(calls.all(async |answer| answer.len() > answer_bytes).await);
    }

    #[tokio::test]
    async fn large_requests_are_read_a_few_at_a_time_and_small_ones_pass_them() {
        let (limiter, read) = (RequestLimiter::new(), Cell::new(0));
        let request = model::encode(&Request::Writes);
        let large = |_| {
            let second = async {
                read.set(read.get() + 1);
                Ok(Some(request.clone()))
            };
            limiter.serve(Bytes::new(), second, |_| pending(), |_| pending(), stream::pending())
        };
        let mut calls: FuturesUnordered<_> = (0..20).map(large).collect();
        assert!(calls.next().now_or_never().is_none());
        assert_eq!(read.get(), PROPOSALS);
        let small = limiter.serve(
            request.clone(),
            pending(),
            |_| pending(),
            |_| async { Ok(Answer::done(&())) },
            stream::pending(),
        );
        assert!(small.now_or_never().is_some());
    }

    #[tokio::test]
    async fn large_proposals_in_raft_are_bounded_by_their_bytes() {
        for (bytes, further) in [(100_000, 10), (600_000, 1), (2_000_000, 0)] {
            let (limiter, in_raft) = (RequestLimiter::new(), &Cell::new(0));
            let request = model::encode(&Request::Propose(Command::Abort(vec![IntentId(1); bytes])));
            let propose = |_| {
                let answer = |_| {
                    in_raft.set(in_raft.get() + 1);
                    pending()
                };
                let second = async { Ok(Some(request.clone())) };
                limiter.serve(Bytes::new(), second, |_| pending(), answer, stream::pending())
            };
            let mut calls: FuturesUnordered<_> = (0..20).map(propose).collect();
            assert!(calls.next().now_or_never().is_none());
            assert_eq!(in_raft.get(), PROPOSALS + further);
        }
    }

    #[tokio::test]
    async fn small_proposals_in_raft_are_bounded_and_the_smallest_pass_them() {
        let (limiter, in_raft) = (RequestLimiter::new(), &Cell::new(0));
        let propose = |intents| {
            let proposal = Request::Propose(Command::Abort(vec![IntentId(1); intents]));
            let request = model::encode(&Request::After(Default::default(), Box::new(proposal)));
            let answer = |_| {
                in_raft.set(in_raft.get() + 1);
                pending()
            };
            tokio::task::unconstrained(limiter.serve(request, pending(), |_| pending(), answer, stream::pending()))
        };
        let mut calls = Vec::from_iter((0..1000).map(|_| Box::pin(propose(12_000))));
        calls.retain_mut(|call| call.now_or_never().is_none());
        assert!((20..500).contains(&calls.len()), "{} wait", calls.len());
        assert!(propose(1).now_or_never().is_none());
        assert_eq!(in_raft.get(), calls.len() + 1);
    }

    #[tokio::test]
    async fn other_reads_pass_reports_on_all_segments() {
        let (limiter, report) = (RequestLimiter::new(), model::encode(&Request::Progress(Version(0))));
        let report = |_| limiter.serve(report.clone(), pending(), |_| async { true }, |_| pending(), stream::pending());
        let mut reports: FuturesUnordered<_> = (0..20).map(report).collect();
        assert!(reports.next().now_or_never().is_none());
        let read = model::encode(&Request::Deletions { after: Version(0), through: Version(0) });
        let read =
            limiter.serve(read, pending(), |_| async { true }, |_| async { Ok(Answer::done(&())) }, stream::pending());
        assert!(read.now_or_never().is_some());
    }
}
