use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use catalog::{Change, Inlined, Intent, Overlaps, Segment, Snapshot, concurrent_update};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, join_all},
    stream::{self, FuturesUnordered},
};
use health::Resource;
use memory::Caller;
use model::{Error, Replica, Result, SegmentKind, SqlState, Table, TableId, Version};
use timeouts::{ABORT_COMMIT_WITH, Deadline, ERROR_DUE, STALL_LIMIT, STRAGGLER_WAIT};
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use transport::Service;

use crate::{
    Shards, Written,
    errand::{Done, Errand, other_answer},
    piece::starts,
    transfer::Request,
};

/// So many deletion vectors of each side are described and compared at once.
const COMPARED_VECTORS: usize = 128;

/// A deletion vector of up to this many rows is read whole, whatever it is compared with.
const SMALL_VECTOR_ROWS: u64 = 8192;

/// Refusals after which no segment gained or lost a holder, as when replicas stay out of reach.
const FRUITLESS_TRIES: usize = 8;

/// Each further try needs a shard to have moved or a holder to have restarted since the last one.
const COMMIT_TRIES: usize = 100;

/// Each further check needs another transaction to have changed rows among ours while we made the last one.
const DELETION_CHECKS: usize = 100;

/// After so many, the commit has the others wait.
const CHECKS_BEFORE_TURN: usize = 3;

/// What a commit keeps of `ABORT_COMMIT_WITH` if its error is overdue.
const LEAST_TIME_TO_ABORT: Duration = Duration::from_secs(2);

/// A commit that waits for the end of a rewrite tries again after half of its wait so far, but within these bounds.
const HELD_PAUSES: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(100));

/// About what a part of a commit takes when it is full of listings.
const INLINED_PIECE_BYTES: usize = 192 << 10;

/// Segments that are being topped up at once.
const TOP_UPS: usize = 8;

/// The side of a transaction that answers for its unique keys, which takes queries.
pub trait KeyChecker: Send {
    /// A `Change::ClaimKeys` for each table.
    fn claims(&self) -> Vec<Change>;

    /// Does what `UNCHECKED_KEYS` or `NOT_ITS_TURN` asks for.
    fn heed(&mut self, refusal: Error) -> BoxFuture<'_, Result<()>>;

    /// If the commit is overtaken again, others are to wait for another comparison like one that `took` this long.
    fn ask_for_turn(&mut self, took: Duration);
}

impl Shards {
    /// Makes the writes count, all together or not at all. `other` applies first, so it may create or truncate their
    /// tables. `read` is the version that the writer saw, which it must still pin. Errors mean what those of
    /// `Catalog::commit` do, but none asks for another try.
    pub async fn commit(
        &self,
        intent: &Intent,
        read: Version,
        writes: Vec<(Arc<Table>, Written)>,
        other: Vec<Change>,
    ) -> Result<Version> {
        self.commit_unless(intent, read, writes, other, None, std::future::pending).await
    }

    /// As `commit`, but it gives up if `stop` ends while it compares deletions, or cuts or copies files. It gives that
    /// reason only once nothing can be saved. So a wait for the catalog's decision goes on.
    pub async fn commit_unless<Stop: Future<Output = Error>>(
        &self,
        intent: &Intent,
        read: Version,
        writes: Vec<(Arc<Table>, Written)>,
        other: Vec<Change>,
        mut keys: Option<Box<dyn KeyChecker>>,
        stop: impl Fn() -> Stop,
    ) -> Result<Version> {
        let (mut segments, mut loaded, mut tables) = (Vec::new(), Vec::new(), HashMap::new());
        let mut inlined = Vec::new();
        for (table, mut written) in writes {
            if let Some(mut whole) = std::mem::take(&mut written.kept).into_whole() {
                let statistics = self.statistics_if_material(&self.0.catalog.latest(), &table, &whole);
                whole.is_in_statistics = statistics.is_some();
                written.merge(Written { statistics, ..Written::default() });
                inlined.push(Arc::new(whole));
            }
            segments.extend(written.segments);
            loaded.extend(written.statistics.map(|statistics| (table.id, statistics)));
            tables.insert(table.id, table);
        }
        // A rewrite that loses a holder is given up, since the segments that it would replace still have theirs.
        let is_rewrite = other.iter().any(|change| matches!(change, Change::RemoveSegments { .. }));
        let is_upkeep = is_rewrite || other.iter().any(|change| matches!(change, Change::Flush { .. }));
        let is_spoiled = |segments: &[Segment], latest: &Snapshot| {
            is_rewrite && segments.iter().any(|segment| has_restarted_holder(segment, read, latest))
        };
        // A stand-in that this node has yet to hear of would pass for one that was dropped, and its copy for lost.
        let newest = segments.iter().flat_map(|segment| &segment.holders).map(|it| Version(it.generation)).max();
        if let Some(version) = newest.filter(|&version| version > *self.0.catalog.changes().borrow()) {
            unless(stop(), self.0.catalog.at(version)).await?;
        }
        let latest = self.0.catalog.latest();
        if is_spoiled(&segments, &latest) {
            return Err(too_few_holders());
        }
        // A node may have come back since a segment was written to two disks.
        let is_owed = |segment: &Segment, node| {
            segment.holders.len() < placement::REPLICAS && segment.holders.iter().all(|holder| holder.node != node)
        };
        let short: Vec<_> =
            segments.iter().filter(|it| !is_rewrite && it.holders.len() < placement::REPLICAS).collect();
        let in_reach = match short.is_empty() {
            true => Vec::new(),
            false => self.nodes_in_reach(&latest, |node| short.iter().any(|segment| is_owed(segment, node))).await,
        };
        // The catalog would accept two holders of three, but with only two failure domains they might share one.
        let is_overtaken = |segment: &Segment| {
            let is_new = |replica: &Replica| replica.generation > read.0 && !segment.holders.contains(replica);
            let shard = latest.shard_at(segment.hashes.0);
            let is_dropped = |holder: &Replica| latest.all_replicas(shard).all(|replica| replica != holder);
            shard.replicas.iter().any(is_new)
                || segment.holders.iter().any(is_dropped)
                || in_reach.iter().any(|&node| is_owed(segment, node))
                || has_restarted_holder(segment, read, &latest)
        };
        let mut overtaken: Vec<_> = segments.extract_if(.., |segment| is_overtaken(segment)).collect();
        if !overtaken.is_empty() {
            let followed = self.follow_moves(&mut overtaken, read, &latest, &tables, intent);
            unless(stop(), self.unless_lapsed(read, intent, followed)).await?;
            segments.extend(overtaken);
        }

        let (mut checked, mut confirmed, mut checks, mut tries) = (read, latest.version(), 0, 0);
        let (mut fruitless, mut held_since) = (0, None::<Instant>);
        drop(latest);
        let deadline = Deadline::current();
        let is_out_of_time = || deadline.left() <= ABORT_COMMIT_WITH;
        let version = loop {
            // Upkeep only restates deletions, which were compared with all others when they were committed.
            let is_new_deletion = |segment: &Segment| segment.kind == SegmentKind::Deletions && !is_upkeep;
            let (vectors, rows): (Vec<_>, Vec<_>) = segments.iter().cloned().partition(is_new_deletion);
            let mut changes = other.clone();
            changes.extend(held_since.map(|since| Change::Waited(since.elapsed().as_millis() as u32)));
            changes.extend(keys.iter().flat_map(|keys| keys.claims()));
            let pieces = inlined.iter().flat_map(|whole| self.in_pieces(whole));
            changes.extend(pieces.map(|inlined| Change::Inline { inlined, checked }));
            if !segments.is_empty() {
                changes.extend([Change::KeepThreeHolders, Change::ConfirmedAt(confirmed)]);
            }
            changes.extend((!rows.is_empty()).then_some(Change::AddSegments(rows)));
            changes.extend((!vectors.is_empty()).then(|| Change::DeleteRows { vectors: vectors.clone(), checked }));
            let mut was_stopped = false;
            let outcome = self.0.catalog.commit_unless(intent, changes, stop().inspect(|_| was_stopped = true)).await;
            let (began, before) = (Instant::now(), outcome.is_err().then(|| (checked, segments.clone())));
            let check_deletions = || {
                let (this, vectors, inlined) = (self.clone(), vectors.clone(), inlined.clone());
                async move { this.check_deletions(&vectors, &inlined, checked).await }
            };
            let prepared = match outcome {
                Err(error) if catalog::is_held(&error) => {
                    let pause = (held_since.get_or_insert(began).elapsed() / 2).clamp(HELD_PAUSES.0, HELD_PAUSES.1);
                    let Err(reason) = unless(stop(), sleep_until(began + pause).map(Ok)).await else { continue };
                    Err(reason)
                }
                Err(error) if error.state == SqlState::UNCHECKED_DELETIONS => {
                    checks += 1;
                    match checks > DELETION_CHECKS || is_out_of_time() {
                        true => Err(concurrent_update().with_detail("Rows among its own kept changing.")),
                        false => {
                            let check = self.compare_despite_own_disk(check_deletions);
                            let check = self.unless_lapsed(read, intent, check);
                            let compared = unless(stop(), check).await.map(|version| checked = version);
                            if let Some(keys) = keys.as_mut().filter(|_| checks >= CHECKS_BEFORE_TURN) {
                                keys.ask_for_turn(began.elapsed());
                            }
                            compared
                        }
                    }
                }
                Err(error)
                    if let (SqlState::UNCHECKED_KEYS | SqlState::NOT_ITS_TURN, Some(keys)) =
                        (error.state, &mut keys) =>
                {
                    let Err(error) = unless(stop(), keys.heed(error)).await else { continue };
                    // If both have replaced one row, that is the conflict, and the client may try again.
                    let check = self.compare_despite_own_disk(check_deletions);
                    if error.state == SqlState::UNIQUE_VIOLATION {
                        unless(stop(), check).await.and(Err(error))
                    } else {
                        Err(error)
                    }
                }
                Err(error) if error.state == SqlState::STALE_HOLDERS => {
                    tries += 1;
                    let latest = self.0.catalog.latest();
                    let earlier = std::mem::replace(&mut confirmed, latest.version());
                    match tries == COMMIT_TRIES
                        || fruitless == FRUITLESS_TRIES
                        || is_out_of_time()
                        || is_spoiled(&segments, &latest)
                    {
                        true => Err(too_few_holders()),
                        false => {
                            let followed = self.follow_moves(&mut segments, earlier, &latest, &tables, intent);
                            unless(stop(), self.unless_lapsed(read, intent, followed)).await
                        }
                    }
                }
                Err(error) if error.state == SqlState::TOO_MUCH_INLINED => {
                    let spill = async {
                        for kept in std::mem::take(&mut inlined) {
                            let (latest, table) = (self.0.catalog.latest(), &tables[&kept.table]);
                            let written = self.spill(latest, table.clone(), intent.id(), vec![kept]).await?;
                            segments.extend(written.segments);
                            loaded.extend(written.statistics.map(|statistics| (table.id, statistics)));
                        }
                        Ok(())
                    };
                    unless(stop(), spill).await
                }
                Err(reason) if was_stopped => Err(reason),
                outcome => break outcome?,
            };
            // Reading and copying files may take as long as they need, but a round that achieved nothing was lost time.
            if prepared.is_err() || before.is_some_and(|before| before.0 == checked && before.1 == segments) {
                fruitless += 1;
                deadline.lose(time_lost(began.elapsed(), deadline.left()));
            }
            if let Err(reason) = prepared {
                break self.0.catalog.give_up(intent, reason).await?;
            }
        };
        join_all(loaded.into_iter().map(|(table, rows)| self.report_load(table, version, rows))).await;
        Ok(version)
    }

    /// No entry of Raft's log may be long, and one change cannot span two of them.
    fn in_pieces(&self, whole: &Arc<Inlined>) -> Vec<Arc<Inlined>> {
        let is_long = whole.tally().bytes > self.inline_limit_bytes() as u64;
        let piece_bytes = INLINED_PIECE_BYTES.min(self.inline_limit_bytes());
        match is_long && self.0.catalog.latest().cluster_version() >= model::ClusterVersion::V10 {
            true => Inlined::clone(whole).divided(piece_bytes).into_iter().map(Arc::new).collect(),
            false => vec![whole.clone()],
        }
    }

    /// Files that are gone because the transaction's lease ran out are no lost data.
    async fn unless_lapsed<T>(
        &self,
        read: Version,
        intent: &Intent,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match work.await {
            Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                self.0.catalog.check_leases(read, Some(intent.id())).await.and(Err(error))
            }
            outcome => outcome,
        }
    }

    /// Nothing may drop a commit, so it must itself stop waiting for this node's disk. The work has a task of its own,
    /// since a call on a file holds its thread until it returns.
    pub(crate) async fn unless_disk_hangs<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let work = AbortOnDropHandle::new(memory::spawn_on(&self.0.workers, Caller, Deadline::current().within(work)));
        tokio::select! {
            biased;
            outcome = work => outcome.map_err(Error::internal)?,
            error = self.0.catalog.until_unfit(patience, |it| *it == Resource::Disk) => Err(error),
        }
    }

    /// Cuts the segments where shards have been split, and takes them to where their shards are now.
    async fn follow_moves(
        &self,
        segments: &mut Vec<Segment>,
        confirmed: Version,
        latest: &Snapshot,
        tables: &HashMap<TableId, Arc<Table>>,
        intent: &Intent,
    ) -> Result<()> {
        Deadline::current().advance();
        let (cuts, mut pieces) = (starts(latest), Vec::new());
        for segment in std::mem::take(segments) {
            match segment.straddles(&cuts) {
                true => {
                    let (this, table, cuts, id) =
                        (self.clone(), tables[&segment.table].clone(), cuts.clone(), intent.id());
                    let cut = async move { this.cut(&table, segment, &cuts, id).await };
                    pieces.extend(self.unless_disk_hangs(timeouts::UNWELL_GIVES_UP_AFTER, cut).await?)
                }
                false => pieces.push(segment),
            }
        }
        *segments = stream::iter(pieces)
            .map(|segment| self.top_up(segment, confirmed, latest, false))
            .buffered(TOP_UPS)
            .try_collect()
            .await?;
        Ok(())
    }

    /// Fails if another transaction has deleted one of our rows since `checked`. Gives the version up to which none has.
    async fn check_deletions(
        &self,
        ours: &[Segment],
        inlined: &[Arc<Inlined>],
        mut checked: Version,
    ) -> Result<Version> {
        crate::gate::pass("check_deletions").await;
        // An account of its own, or reads that hang in some commits would use up the files that all may open.
        let (latest, account) = (self.0.catalog.latest(), self.0.account.governor().account());
        self.check_inlined_deletions((ours, inlined), checked, &latest, &account).await?;
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        ours.iter().for_each(|vector| by_shard.entry((vector.table, vector.shard)).or_default().push(vector));
        while checked < latest.version() && !ours.is_empty() {
            let deletions = self.0.catalog.deletions(checked, latest.version()).await?;
            let overlaps = Overlaps::new(&deletions.vectors);
            for ours in by_shard.values().flat_map(|ours| ours.chunks(COMPARED_VECTORS)) {
                for (theirs, ours) in comparisons(ours, &deletions.vectors, &overlaps) {
                    let vectors = theirs.iter().chain(&ours).copied().cloned().collect();
                    match self
                        .here_or_elsewhere(Errand::ShareARow { vectors, count: theirs.len() }, &latest, &account)
                        .await?
                    {
                        Done::ShareARow(false) => {}
                        Done::ShareARow(true) => return Err(concurrent_update()),
                        _ => return Err(other_answer()),
                    }
                }
            }
            checked = deletions.through;
        }
        Ok(latest.version())
    }

    /// Asks the replicas that the shard has gained since the write to fetch the segment. The open intent keeps the old
    /// files. A holder that has restarted since version `confirmed` looks again, or is a holder no more.
    ///
    /// Unless it `insists`, a segment that has enough holders does not wait long for suspects: a lost node is why shards move.
    pub(crate) async fn top_up(
        &self,
        mut segment: Segment,
        confirmed: Version,
        latest: &Snapshot,
        insists: bool,
    ) -> Result<Segment> {
        let shard = latest.shard_at(segment.hashes.0);
        segment.shard = shard.id;
        // Those that have restarted are still worth asking for the file.
        let sources = segment.clone();
        let is_listed = |holder: &Replica| latest.all_replicas(shard).any(|replica| replica == holder);
        segment.holders.retain(|holder| latest.upholds(holder.node, confirmed) && is_listed(holder));
        let lacking = shard
            .replicas
            .iter()
            .chain(latest.incoming(segment.shard))
            .filter(|replica| !segment.holders.contains(replica));
        let mut lacking: Vec<_> = lacking.copied().filter(|replica| !self.0.has_stalled(replica.node)).collect();
        if !insists && segment.holders.len() >= placement::REPLICAS && latest.are_enough(shard, &segment.holders) {
            lacking.retain(|replica| !self.0.is_suspect(replica.node));
        }
        let call = |replica: Replica| {
            let request = Request::TopUp(sources.clone(), replica);
            async move { self.0.transport.call(replica.node, Service::Shards, &request).await }
        };
        let ask = |&replica: &Replica| self.0.request(replica.node, call(replica)).map(move |answer| (replica, answer));
        let mut answers: FuturesUnordered<_> = lacking.iter().map(ask).collect();
        let (began, mut passed_over) = (Instant::now(), Vec::new());
        // Whether those that answered are enough is for the catalog to say.
        loop {
            let may_give_up = !insists && latest.are_enough(shard, &segment.holders);
            let next = tokio::select! {
                biased;
                next = answers.next() => next,
                () = self.0.give_up_on(&lacking, &[], Instant::now()), if may_give_up => None,
                () = sleep_until(began + STRAGGLER_WAIT) => {
                    lacking.iter().for_each(|replica| self.0.note_stall(replica.node));
                    None
                }
            };
            if !lacking.is_empty() && !matches!(next, Some((_, Ok(())))) {
                waited_in_vain(began);
            }
            let Some((replica, answer)) = next else { break };
            lacking.retain(|&other| other != replica);
            match answer {
                Ok(()) => segment.holders.push(replica),
                // It has asked every node that could have the file.
                Err(error) if error.state == SqlState::DATA_CORRUPTED => return Err(too_few_holders()),
                Err(error) if self.0.was_cut_short(replica.node, &error) => passed_over.push(replica),
                Err(_) => {}
            }
        }
        drop(answers);
        let copy = async |stand_in| ask(&stand_in).await.1;
        // With nobody to fetch from, every node of the cluster would be tried in vain.
        let nodes = sources.holders.iter().chain(&segment.holders).map(|holder| holder.node).collect();
        tokio::select! {
            biased;
            searched = self.find_stand_ins(&sources, &mut segment.holders, copy) => searched?,
            () = self.until_out_of_reach(nodes) => {}
        }
        let are_enough = |holders: &[Replica]| latest.are_enough(shard, holders);
        let waited = self.wait_for_unwell(&passed_over, &mut segment.holders, are_enough, call);
        let _ = timeout_at(began + STRAGGLER_WAIT, waited).await;
        Ok(segment)
    }
}

/// A commit that follows moves has waited for a node `since` then, and got nothing. If that was long, its round so far counts
/// as lost, as a failed attempt does. Otherwise a whole wait for the catalog could follow, and its error would be late.
pub(crate) fn waited_in_vain(since: Instant) {
    if since.elapsed() >= timeouts::UNWELL_WAIT {
        Deadline::current().lose_since_advance(timeouts::LAST_TRY);
    }
}

/// How much of a fruitless `round` counts. With no time left for the catalog's answer, the client could only be told that
/// the outcome is unknown. So some is kept, but less once the error is due.
fn time_lost(round: Duration, left: Duration) -> Duration {
    let round = round.min(timeouts::LOST_COMMIT_ROUND);
    let until_due = (left + ERROR_DUE - STALL_LIMIT).saturating_sub(round);
    round.min(left.saturating_sub(until_due.clamp(LEAST_TIME_TO_ABORT, ABORT_COMMIT_WITH)))
}

async fn unless<T>(stop: impl Future<Output = Error>, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        outcome = work => outcome,
        reason = stop => Err(reason),
    }
}

fn has_restarted_holder(segment: &Segment, confirmed: Version, latest: &Snapshot) -> bool {
    !segment.holders.iter().all(|holder| latest.upholds(holder.node, confirmed))
}

fn too_few_holders() -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "the write was not saved, because too few replicas have its files")
        .with_detail("Its shards have moved or their nodes have restarted, and the files could not be copied again.")
        .with_hint("Run it again.")
}

/// Some of `theirs` and some of `ours`, such that each pair that overlaps is in one. `overlaps` is of `theirs`.
///
/// Small vectors go together, or two transactions of N statements would make N times N comparisons for each shard. A large
/// one is compared with one other at a time, since only its row groups within that one's ids must then be read.
fn comparisons<'a>(
    ours: &'a [&'a Segment],
    theirs: &'a [Segment],
    overlaps: &'a Overlaps,
) -> Box<dyn Iterator<Item = (Vec<&'a Segment>, Vec<&'a Segment>)> + Send + 'a> {
    let pairs = move || {
        let near = move |&vector: &&'a Segment| overlaps.among_first(theirs.len(), vector).map(move |at| (at, vector));
        ours.iter().flat_map(near)
    };
    let are_small = move |&(at, vector): &(usize, &Segment)| theirs[at].rows.max(vector.rows) <= SMALL_VECTOR_ROWS;
    let (mut their_small, mut our_small) = (BTreeSet::new(), Vec::<&Segment>::new());
    for (at, vector) in pairs().filter(are_small) {
        their_small.insert(at);
        if our_small.last().is_none_or(|&last| !std::ptr::eq(last, vector)) {
            our_small.push(vector);
        }
    }
    let their_small = Vec::from_iter(their_small.into_iter().map(|at| &theirs[at]));
    let together = Vec::from_iter(their_small.chunks(COMPARED_VECTORS).map(|some| (some.to_vec(), our_small.clone())));
    let alone = pairs().filter(move |pair| !are_small(pair)).map(move |(at, vector)| (vec![&theirs[at]], vec![vector]));
    Box::new(together.into_iter().chain(alone))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_vectors_are_compared_together_and_a_large_one_with_each_other_alone() {
        let vector = |rows: u64| {
            let (intent, writer, table, shard, hashes, kind, ids, holders, summary) = Default::default();
            let (id, part_of) = (catalog::SegmentId { intent, writer, number: 0 }, None);
            Segment { id, table, shard, hashes, part_of, kind, ids, rows, bytes: 0, checksum: 0, holders, summary }
        };
        let (ours, theirs) = ([1, 2, 1_000_000].map(vector), [3, 4, 2_000_000].map(vector));
        let (ours, overlaps) = (ours.each_ref(), Overlaps::new(&theirs));
        let rows = |vectors: Vec<&Segment>| Vec::from_iter(vectors.iter().map(|vector| vector.rows));
        let made = comparisons(&ours, &theirs, &overlaps).map(|(theirs, ours)| (rows(theirs), rows(ours)));
        let mut made = Vec::from_iter(made);
        made.sort();
        let expected = [
            (vec![3], vec![1_000_000]),
            (vec![3, 4], vec![1, 2]),
            (vec![4], vec![1_000_000]),
            (vec![2_000_000], vec![1]),
            (vec![2_000_000], vec![2]),
            (vec![2_000_000], vec![1_000_000]),
        ];
        assert_eq!(made, expected);
    }

    /// A round is begun with more than `ABORT_COMMIT_WITH` left, and may then wait for three silent holders in turn.
    #[test]
    fn a_round_that_finds_all_holders_silent_leaves_time_to_give_up_within_the_promise() {
        let round = 3 * timeouts::SILENCE_LIMIT;
        for left in (ABORT_COMMIT_WITH.as_secs()..=STALL_LIMIT.as_secs()).map(Duration::from_secs) {
            let kept = left - time_lost(round, left);
            assert!(kept >= LEAST_TIME_TO_ABORT);
            assert!(STALL_LIMIT - left + round + kept + Duration::from_secs(2) <= timeouts::PROMISED_ERROR, "{left:?}");
        }
        assert_eq!(time_lost(Duration::MAX, STALL_LIMIT), timeouts::LOST_COMMIT_ROUND);
    }
}
