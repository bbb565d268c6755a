use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use model::{Error, NodeId, Result, SqlState};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use timeouts::Deadline;
use tokio::{
    sync::watch,
    time::{Instant, error::Elapsed, sleep, timeout},
};
use transport::{Service, Transport};

use crate::{
    HistoryMark,
    directory::Directory,
    expiry::Reading,
    history::other_history,
    protocol::{Answer, Request, SMALL_REQUEST_BYTES},
};

/// How long a suspected voter is waited for before the others are asked. They go on naming it as their leader until
/// they have a new one. Its call stays open meanwhile, since it may be merely slow, and stay the leader.
const SUSPECTED_VOTER_TIMEOUT: Duration = Duration::from_millis(200);

/// A node whose voter was behind or busy reads from another for this long. If it stayed, all nodes would end up with the
/// leader, which is never behind. Coming back to a voter that is still cut off costs a second.
const DETOUR: Duration = Duration::from_secs(if cfg!(test) { 2 } else { 30 });

/// Finds a voter that can answer a request.
pub struct Client {
    me: NodeId,
    transport: Transport,
    directory: Arc<Directory>,
    /// The latest version that this node has been sent, which goes with every request.
    pub seen: watch::Sender<HistoryMark>,
    /// Why this node must not go on.
    pub halted: watch::Sender<Option<Error>>,
    /// Whether all known voters have been asked in vain since this was last taken.
    pub is_lost: AtomicBool,
    /// Who answered last: as the leader, and in place of our own voter.
    leader: Mutex<Option<NodeId>>,
    source: Mutex<Option<NodeId>>,
    /// When a read first went elsewhere.
    detour_began: Mutex<Option<Instant>>,
    /// Who last failed to answer. Finding out that a node is paused takes seconds, so it is asked last.
    silent: Mutex<Option<NodeId>>,
    /// When a request that needs a majority was first made, since the last answer to one.
    unanswered_since: Mutex<Option<Instant>>,
    leaders_clock: Mutex<Option<Reading>>,
}

impl Client {
    pub fn new(me: NodeId, transport: Transport, directory: Arc<Directory>) -> Self {
        let (leader, source, detour_began, silent, unanswered_since) = Default::default();
        let (seen, halted, is_lost, leaders_clock) = Default::default();
        Self {
            me,
            transport,
            directory,
            seen,
            halted,
            is_lost,
            leader,
            source,
            detour_began,
            silent,
            unanswered_since,
            leaders_clock,
        }
    }

    /// Fails with `NODE_UNAVAILABLE` if there was no answer before the caller's deadline, and otherwise with the catalog's refusal.
    pub async fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        let (deadline, is_proposal) = (Deadline::current(), request.is_proposal());
        let answer = Box::pin(deadline.clone().within(self.keep_asking(request)));
        if is_proposal {
            deadline.wait_for(answer).await.ok_or_else(no_majority)?
        } else {
            self.wait_for(answer).await?
        }
    }

    /// Waits for the catalog until the caller's deadline. A statement may have spent that on other troubles. A catalog
    /// that has kept nobody waiting then still gets a moment, and is not blamed for them.
    pub async fn wait_for<T>(&self, answer: impl Future<Output = T>) -> Result<T> {
        let (began, mut answer) = (Instant::now(), pin!(answer));
        if let Some(answer) = Deadline::current().wait_for(&mut answer).await {
            return Ok(answer);
        }
        let waited = began.elapsed().max(self.leaderless_for());
        timeout(timeouts::LEAST_CATALOG_WAIT.saturating_sub(waited), answer).await.map_err(|_| no_majority())
    }

    /// As `ask`, without a deadline.
    pub async fn keep_asking<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        let any_voter = request.needed_version().is_some();
        let answered = if any_voter { &self.source } else { &self.leader };
        // The later pieces of an update come from whoever gave the first. This node's own voter may never get that far.
        let is_continued = matches!(&request, Request::Pull { position, .. } if position.cursor.is_some());
        let own_voter_first = any_voter && !is_continued;
        if self.detour_began.lock().take_if(|began| began.elapsed() >= DETOUR).is_some() {
            *self.source.lock() = None;
        }
        if request.needs_majority() {
            self.unanswered_since.lock().get_or_insert_with(Instant::now);
        }
        let (began, seen) = (Instant::now(), *self.seen.borrow());
        // Evidence must reach a leader whose disk hangs, and changes nothing.
        let request = match request {
            Request::Evidence(_) => request,
            _ => Request::After(seen, Box::new(request)),
        };
        let (mut pause, mut open_calls) = (timeouts::CATALOG_RETRY_FIRST, BTreeMap::new());
        loop {
            let mut untried = self.candidates(*answered.lock(), own_voter_first);
            let mut tried = Vec::new();
            // A connection also ends when its detour changes. If the others still name the first choice as their leader, it gets
            // one more call, before one of them that has died unnoticed is waited for.
            let (mut hung_up, mut second_chance) = (None, None);
            while let Some(voter) = untried.pop() {
                if second_chance.take().is_none() && tried.contains(&voter) {
                    continue;
                }
                tried.push(voter);
                let new_call = || Box::pin(self.send(voter, &request));
                let mut call = open_calls.remove(&voter).unwrap_or_else(new_call);
                let answer = tokio::select! {
                    biased;
                    answer = &mut call => {
                        if matches!(answer, Ok(Err(_))) && tried.len() == 1 && !self.transport.health().is_suspected(voter) {
                            hung_up = Some(voter);
                        }
                        answer.ok().and_then(Result::ok).flatten()
                    }
                    () = self.until_suspected(voter, any_voter) => {
                        open_calls.insert(voter, call);
                        None
                    }
                };
                let result = match answer {
                    Some(Answer::Done(bytes)) => model::decode(&bytes),
                    Some(Answer::Refused(error)) => Err(error),
                    Some(Answer::OtherHistory) => Err(self.halt(other_history(seen))),
                    Some(Answer::AskAnother { leader }) => {
                        second_chance = hung_up.take_if(|hung_up| Some(*hung_up) == leader);
                        untried.extend(leader);
                        continue;
                    }
                    Some(Answer::Clock(now)) => {
                        *self.leaders_clock.lock() = Some(Reading::of(now));
                        if tried.iter().filter(|&&it| it == voter).count() <= 2 {
                            second_chance = Some(voter);
                            untried.push(voter);
                        }
                        continue;
                    }
                    None => {
                        answered.lock().take_if(|last| *last == voter);
                        *self.silent.lock() = Some(voter);
                        continue;
                    }
                };
                // A first choice is not remembered as a source: while the cluster starts, it is the founder for everybody.
                if !any_voter || tried.len() > 1 {
                    *answered.lock() = Some(voter);
                } else {
                    answered.lock().take_if(|last| *last != voter);
                }
                if any_voter && tried.len() > 1 {
                    self.detour_began.lock().get_or_insert_with(Instant::now);
                }
                self.silent.lock().take_if(|silent| *silent == voter);
                self.unanswered_since.lock().take_if(|_| request.needs_majority());
                return result;
            }
            if began.elapsed() > timeouts::LOOK_FOR_VOTERS_AFTER {
                self.is_lost.store(true, Ordering::Relaxed);
            }
            sleep(pause).await;
            pause = timeouts::CATALOG_RETRY_LONGEST.min(pause * 2);
        }
    }

    /// As `ask`, for a read that any voter can answer. If that takes longer than `patience`, the leader is asked as well.
    pub async fn ask_in_haste<T: DeserializeOwned>(&self, request: Request, patience: Duration) -> Result<T> {
        let from_leader = async {
            sleep(patience).await;
            let request = Request::After(*self.seen.borrow(), Box::new(request.clone()));
            match Box::pin(self.send(self.leader()?, &request)).await {
                Ok(Ok(Some(Answer::Done(bytes)))) => Some(model::decode(&bytes)),
                _ => None,
            }
        };
        tokio::select! {
            biased;
            answer = self.ask(request.clone()) => answer,
            Some(answer) = from_leader => answer,
        }
    }

    /// Ends the node, for this reason unless there is an earlier one.
    pub fn halt(&self, reason: Error) -> Error {
        self.halted.send_modify(|halted| *halted = halted.take().or(Some(reason.clone())));
        reason
    }

    /// Without a majority no verdict comes. So a read that `any_voter` can answer also goes by this node's own probes.
    async fn until_suspected(&self, voter: NodeId, any_voter: bool) {
        let health = self.transport.health();
        let is_stalled_here = || any_voter && voter == self.me && health.read(|monitor| monitor.symptom().is_some());
        sleep(SUSPECTED_VOTER_TIMEOUT).await;
        while !health.is_suspected(voter) && !is_stalled_here() {
            sleep(SUSPECTED_VOTER_TIMEOUT).await;
        }
    }

    async fn send(&self, voter: NodeId, request: &Request) -> Result<Result<Option<Answer>>, Elapsed> {
        let (mut sender, mut receiver) = self.transport.open(voter, request.service()).split();
        let first = async {
            let expiry = || self.leaders_clock.lock().map(|clock| clock.expiry(Deadline::current().left()));
            let message = model::encode(request.expiring_at(expiry).as_ref().unwrap_or(request));
            if message.len() > SMALL_REQUEST_BYTES && request.service() == Service::Catalog {
                sender.send(Bytes::new()).await?;
            }
            transport::writing_here(sender.send_last(message)).await
        };
        let mut sending = pin!(first.fuse());
        loop {
            let next = async {
                tokio::select! {
                    biased;
                    Err(error) = &mut sending => Err(error),
                    received = receiver.recv() => received,
                }
            };
            match timeout(timeouts::VOTER_ANSWER, next).await? {
                Ok(Some(sign)) if sign.is_empty() => Deadline::current().progress(),
                received => return Ok(received.and_then(|it| it.map(|answer| model::decode(&answer)?).transpose())),
            }
        }
    }

    /// The voters, the most promising last.
    fn candidates(&self, answered: Option<NodeId>, own_voter_first: bool) -> Vec<NodeId> {
        let mut voters = self.directory.voters();
        // Nodes start at different voters, which spreads the feed over them.
        let turn = (self.me.0 as usize).checked_rem(voters.len()).unwrap_or(0);
        voters.rotate_left(turn);
        let silent = *self.silent.lock();
        voters.sort_by_key(|&voter| {
            (Some(voter) != silent && !self.transport.health().is_suspected(voter), voter == self.me)
        });
        if !(own_voter_first && voters.contains(&self.me)) {
            voters.extend(answered);
        }
        voters
    }

    pub fn leaderless_for(&self) -> Duration {
        self.unanswered_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn leader(&self) -> Option<NodeId> {
        *self.leader.lock()
    }
}

pub fn no_majority() -> Error {
    Error::new(SqlState::NODE_UNAVAILABLE, "the catalog cannot be reached")
        .with_detail("No majority of the catalog's voters answered.")
        .with_hint("Start the nodes that are down, or connect to a node on the other side of the network fault.")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use health::{Ailment, Bulletin, Resource};
    use model::Version;

    use super::*;

    #[tokio::test]
    async fn a_node_reads_from_the_leader_only_while_it_must() {
        let [leader, own, me] = [1, 2, 4].map(|id| {
            let transport = Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
            transport.identify(1, NodeId(id));
            transport
        });
        let is_behind = Arc::new(AtomicBool::new(false));
        let behind = is_behind.clone();
        leader.serve_calls(Service::Catalog, |_, _: Request| async { Ok(Answer::done(&"leader")) });
        own.serve_calls(Service::Catalog, move |_, _: Request| {
            let elsewhere = Answer::AskAnother { leader: Some(NodeId(1)) };
            std::future::ready(Ok(if behind.load(Relaxed) { elsewhere } else { Answer::done(&"own") }))
        });
        let voters = [&leader, &own].map(|voter| (voter.me(), voter.local_address()));
        let directory = Arc::new(Directory::new(me.me(), me.clone(), &voters[..1]));
        let client = Client::new(me.me(), me, directory.clone());
        let source = async || client.ask::<String>(Request::Deletions { after: Version(0), through: Version(0) }).await;
        assert_eq!(source().await.unwrap(), "leader");
        directory.hear_of_voters(&voters);
        assert_eq!(source().await.unwrap(), "own", "the founder was the only voter at first");
        is_behind.store(true, Relaxed);
        assert_eq!(source().await.unwrap(), "leader");
        is_behind.store(false, Relaxed);
        sleep(DETOUR).await;
        assert_eq!(source().await.unwrap(), "own");
    }

    #[tokio::test]
    async fn a_statement_that_has_spent_its_time_elsewhere_does_not_blame_the_catalog() {
        let me = Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let client = Client::new(me.me(), me.clone(), Arc::new(Directory::new(me.me(), me, &[])));
        let spent = Deadline::with_left(Duration::ZERO);
        assert_eq!(spent.clone().within(client.wait_for(sleep(Duration::from_millis(20)))).await, Ok(()));
        assert_eq!(spent.within(client.wait_for(std::future::pending::<()>())).await, Err(no_majority()));
    }

    #[tokio::test]
    async fn a_detour_ends_when_the_nodes_own_voter_answers_again() {
        let [other, me] = [1, 2].map(|id| {
            let transport = Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
            transport.identify(1, NodeId(id));
            transport
        });
        let is_behind = Arc::new(AtomicBool::new(true));
        other.serve_calls(Service::Catalog, |_, _: Request| async { Ok(Answer::done(&())) });
        me.serve_calls(Service::Catalog, move |_, _: Request| {
            let elsewhere = Answer::AskAnother { leader: Some(NodeId(1)) };
            std::future::ready(Ok(if is_behind.swap(false, Relaxed) { elsewhere } else { Answer::done(&()) }))
        });
        let voters = [&other, &me].map(|voter| (voter.me(), voter.local_address()));
        let client = Client::new(me.me(), me.clone(), Arc::new(Directory::new(me.me(), me.clone(), &voters)));
        for giver in [&other, &me] {
            client.ask::<()>(Request::Deletions { after: Version(0), through: Version(0) }).await.unwrap();
            let asked_for_later_pieces = client.candidates(*client.source.lock(), false).pop();
            assert_eq!(asked_for_later_pieces, Some(giver.me()));
        }
    }

    #[tokio::test]
    async fn a_leader_whose_call_broke_off_is_called_again_before_a_silent_voter() {
        let [silent, other, leader, me] = [1, 2, 3, 6].map(|id| {
            let transport = Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
            transport.identify(1, NodeId(id));
            transport
        });
        let (has_failed, was_waited_for) = (AtomicBool::new(false), Arc::new(AtomicBool::new(false)));
        leader.serve_calls(Service::Catalog, move |_, _: Request| {
            std::future::ready(if has_failed.swap(true, Relaxed) { Ok(Answer::done(&())) } else { Err(no_majority()) })
        });
        other.serve_calls(Service::Catalog, |_, _: Request| async {
            Ok(Answer::AskAnother { leader: Some(NodeId(3)) })
        });
        let is_waited_for = was_waited_for.clone();
        silent.serve_calls(Service::Catalog, move |_, _: Request| {
            is_waited_for.store(true, Relaxed);
            std::future::pending::<Result<Answer>>()
        });
        let voters = [&silent, &other, &leader].map(|voter| (voter.me(), voter.local_address()));
        let client = Client::new(me.me(), me.clone(), Arc::new(Directory::new(me.me(), me, &voters)));
        client.ask::<()>(Request::Writes).await.unwrap();
        assert!(!was_waited_for.load(Relaxed));
    }

    #[tokio::test]
    async fn a_slow_leader_that_is_unwell_and_has_no_successor_is_asked_once_and_heard() {
        let [leader, other, me] = [1, 2, 4].map(|id| {
            let transport = Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
            transport.identify(1, NodeId(id));
            transport
        });
        let calls = Arc::new(AtomicUsize::new(0));
        let counted = calls.clone();
        leader.serve_calls(Service::Catalog, move |_, _: Request| {
            counted.fetch_add(1, Relaxed);
            async {
                sleep(4 * SUSPECTED_VOTER_TIMEOUT).await;
                Ok(Answer::done(&()))
            }
        });
        other.serve_calls(Service::Catalog, |_, _: Request| async {
            Ok(Answer::AskAnother { leader: Some(NodeId(1)) })
        });
        let bulletin =
            Bulletin { unwell: vec![(leader.me(), Ailment::Stalled(Resource::Disk))], ..Bulletin::default() };
        me.health().update(|monitor| monitor.hear(NodeId(4), bulletin));
        let voters = [&leader, &other].map(|voter| (voter.me(), voter.local_address()));
        let client = Client::new(me.me(), me.clone(), Arc::new(Directory::new(me.me(), me, &voters)));
        client.ask::<()>(Request::Writes).await.unwrap();
        assert_eq!(calls.load(Relaxed), 1);
    }
}
