//! Every duration that decides when a node counts as failed, when something is tried again, and how long a lease or an
//! election lasts. They depend on each other, so they stand in one table, and the compiler checks their relations.
//!
//! None of them is in any safety argument: a wrong value costs time or an error, never a wrong answer. A duration that
//! only paces one loop, and that no other must fit, stays beside that loop.

mod deadline;

use std::time::Duration;

pub use deadline::{Deadline, timeout_in_ticks};

// What clients are promised.

/// The most that the failure of one node adds to a statement.
pub const PROMISED_DELAY: Duration = seconds(5);

/// A client hears within this time that its statement cannot be served.
pub const PROMISED_ERROR: Duration = seconds(30);

/// A node whose disk hangs, or whose threads are stuck, is avoided within this time.
pub const PROMISED_AVOIDANCE: Duration = seconds(10);

// Connections between nodes.

/// Silence is counted in ticks of this length, so that a process that was paused itself blames nobody.
pub const CONNECTION_TICK: Duration = millis(500);

/// A connection on which something is awaited is pinged after this much silence. A busy one costs no pings.
pub const PING_AFTER: Duration = millis(1500);

/// A connection is given up after this much silence, which leaves the peer two seconds to answer the ping.
pub const SILENCE_LIMIT: Duration = millis(3500);

/// The kernel ends a connection whose bytes go unacknowledged for this long. It is the last resort for a cut that only
/// one-way messages cross. It is long because a crowded link, too, leaves bytes unacknowledged for seconds.
pub const UNACKNOWLEDGED_LIMIT: Duration = seconds(15);

/// For a new connection to say who it is. Long, because a dialer that is merely stalled is better waited for.
pub const HANDSHAKE: Duration = seconds(10);

/// Each node calls the next in the ring this often. That is all that an idle node which does not vote ever sends.
pub const RING_PROBE_EVERY: Duration = seconds(2);

// Going around a lost link.

/// The search for another way to a silent peer starts this long after the first probe, which is usually answered.
pub const DETOUR_SEARCH_DELAY: Duration = millis(200);

/// For another node to say that it reaches the peer. That takes it milliseconds, if it can.
pub const RELAYED_PROBE: Duration = seconds(2);

/// A peer that another node has just reached gets this long to answer directly.
pub const DIRECT_PROBE: Duration = millis(700);

/// The links of a large cut do not all return at once, and the machines are busy then. So a peer on its far side gets this long.
pub const HEALING: Duration = seconds(5);

/// The rest after a search that found no need for a relay, or none that helps. It doubles while the peer stays away.
pub const DETOUR_SEARCH_REST_FIRST: Duration = seconds(1);
pub const DETOUR_SEARCH_REST_LONGEST: Duration = seconds(16);

/// A lost link is tried again this often. Each change of way ends connections, so a link that flaps must not set the pace.
pub const DETOUR_RECHECK_EVERY: Duration = seconds(10);

// Elections.

/// Heartbeats are most of an idle leader's traffic.
pub const RAFT_HEARTBEAT: Duration = millis(500);

/// A voter draws its election timeout between these two.
pub const ELECTION_TIMEOUT_MIN: Duration = millis(1100);
pub const ELECTION_TIMEOUT_MAX: Duration = millis(1600);

/// How long it takes to replace a lost leader: a voter waits out the leader's lease, and then its own timeout.
pub const ELECTION: Duration = ELECTION_TIMEOUT_MAX.saturating_mul(2);

/// For a voter's answer to another. The transport notices a dead peer: this is for a living one whose disk hangs.
pub const RAFT_ANSWER: Duration = seconds(30);

/// A voter whose write to its log has lasted this long counts as down. A leader hands over sooner, if others are faster.
pub const LOG_HANGS_AFTER: Duration = seconds(8);

/// A leader that no majority has answered for this long takes itself for cut off.
pub const MAJORITY_LOST_AFTER: Duration = seconds(5);

/// A voter that has been down this long loses its vote to another node. A restart takes far less.
pub const REPLACE_VOTER_AFTER: Duration = seconds(60);

/// How long one change of voters may take before it is planned anew.
pub const VOTER_CHANGE: Duration = seconds(10);

/// Raft stops on a node that the catalog does not list as a voter, once no leader has called on it for this long.
pub const RETIRE_VOTER_AFTER: Duration = seconds(30);

/// After this long without a leader, a voter asks the others again how far its log must reach before it may vote. The
/// entry that it waits for may never have been committed, and have been lost with its only holder.
pub const RELEARN_VOTE_FENCE_AFTER: Duration = seconds(4);

/// A voter for which this much less time has passed than for another may have been restored with its memory.
pub const MISSED_TIME_SHOWS: Duration = seconds(5);

/// So may one that has not run for this long: some machines count the time that they were away.
pub const LONGEST_VOTER_PAUSE: Duration = seconds(60);

/// A disk that says "you are the only voter" may be from before the others joined, and names nobody to ask. But if there
/// are others, a leader calls or a restarted member greets within this time.
pub const LONE_VOTER_LISTENS_FOR: Duration = millis(1500);

/// An operator's word that a node is gone for good counts for this long. It is meant for the voters that wait now.
pub const WORD_OF_LOSS_LASTS: Duration = seconds(60);

/// A node that no voter has answered for this long asks other nodes who the voters are now. It outlasts an election.
pub const LOOK_FOR_VOTERS_AFTER: Duration = seconds(4);

/// A node notes the latest version that it has seen on its disk at most this often, and waits no longer for the disk.
pub const MEMO_EVERY: Duration = seconds(1);

/// If it has seen nothing new for this much longer, it checks that the notes are there.
pub const MEMO_CHECK_AFTER: Duration = seconds(3);

/// A starting node greets the others at least this often, until one answers.
pub const GREETING_EVERY: Duration = seconds(1);

/// A node that is up answers a greeting from memory, after it has looked for an earlier process of the greeter's node.
pub const GREETING_ANSWER: Duration = seconds(1);

/// For that process to say who it is. If it does not, the new one takes its place.
pub const EARLIER_PROCESS_ANSWER: Duration = millis(600);

/// The address in a greeting counts for this long. A node that no longer greets is in the feed, or has given up.
pub const GREETING_LASTS: Duration = seconds(4);

/// An empty node takes the place of the voter that had its address only if no majority answers in this time.
pub const MAJORITY_SHOWS_WITHIN: Duration = seconds(8);

// A node's probes of its own disk, threads, CPU and link.

/// The pause between two probes of one resource. For the disk, each is a write and a sync.
pub const PROBE_EVERY: Duration = seconds(2);

/// A probe that has seen no progress for this long is reported. A busy disk or thread takes far less.
pub const PROBE_STALLED_AFTER: Duration = seconds(4);

/// The same for a disk whose probe has waited this long once already within `VITALS_WINDOW`.
pub const DISK_STALLED_AGAIN_AFTER: Duration = seconds(2);

/// A disk that has kept a probe waiting for a tick is probed this often for a while, to see its stalls in full length.
pub const SLOW_DISK_PROBE_EVERY: Duration = millis(250);

/// A disk that has finished no sync for this long hangs, however its peers fare. Its node then turns work away by itself,
/// since there may be no leader to give a verdict.
pub const DISK_HANGS_AFTER: Duration = seconds(16);

/// A node that is unwell ends its own clients' statements once what they need has finished nothing for this long. A
/// shorter stall may be an overload. It leaves a busy machine time to answer within the promised 20 seconds.
pub const UNWELL_GIVES_UP_AFTER: Duration = seconds(14);

/// The CPU's probe is a thread that is to wake about this often, and notes how late it does.
pub const WAKE_EVERY: Duration = millis(500);

/// A node is starved of CPU if nearly every wake is this late. A kernel wakes an idle thread in a few milliseconds.
pub const STARVED_DELAY: Duration = millis(50);

/// A late wake shows only the rest of one stop. So the probe then takes naps of this length, while each ends late too.
pub const SHORT_NAP: Duration = millis(10);

/// A node is starved if its short naps have lost this much of `VITALS_WINDOW`, and badly so if they have lost that much.
pub const STARVED_LOSS: Duration = seconds(3);
pub const BADLY_STARVED_LOSS: Duration = seconds(6);

/// Others avoid a starved node, but it turns its own clients away only if some wake was also this late.
pub const BADLY_STARVED_DELAY: Duration = millis(500);

/// Two wakes that are this late, close together, show a node that runs only between stops.
pub const LONG_STOP: Duration = millis(1500);

/// A badly starved node turns its clients away without a verdict if no leader has answered it for this long. Nor does it
/// go on with a statement that has not advanced for this long. A node that hardly runs ends any that is this old.
pub const STARVED_GIVES_UP_AFTER: Duration = seconds(12);

/// A badly starved node hardly runs if its recent stops, of which there were several, add up to this.
pub const HARDLY_RUNS_AFTER: Duration = seconds(10);

/// A node remembers its probes for this long. They are what a stalled peer is compared with, and it is well again only
/// when all of them were prompt.
pub const VITALS_WINDOW: Duration = seconds(10);

/// A node reports this often while a probe is stalled, and until it is taken for well again.
pub const VITALS_EVERY: Duration = seconds(1);

/// For the vitals of the peers that a stalled node is compared with.
pub const SURVEY_TIMEOUT: Duration = millis(500);

// Verdicts on nodes.

/// The leader counts in ticks of this length when it judges nodes.
pub const JUDGE_TICK: Duration = millis(100);

/// A node that cannot reach a leader in this time is probably the one that is cut off, and should accuse nobody later.
pub const EVIDENCE_TIMEOUT: Duration = seconds(3);

/// A leader that no majority has answered for this long may be the one that cannot hear, and judges nobody.
pub const DEAF_AFTER: Duration = seconds(2);

/// A node that is said to be silent gets this long to answer the leader. It adds to what a lost node costs a query.
pub const HEARING: Duration = millis(300);

/// The leader's pause between two calls to a node that is down.
pub const CHECK_EVERY: Duration = seconds(1);

/// A node that is slower than this to take the leader's bulletin holds up the next one no longer.
pub const BULLETIN_TIMEOUT: Duration = seconds(1);

/// The leader tells all nodes at most this often which ones are back.
pub const RETURNS_EVERY: Duration = millis(500);

/// While some node is unwell, the leader tells all nodes so this often.
pub const BULLETIN_EVERY: Duration = seconds(3);

/// A node is taken for unwell for this long after the last word of it.
pub const BULLETIN_LASTS: Duration = seconds(10);

/// How long a node is suspected after it was found silent. By then the leader has checked, and pins list it as down.
pub const SUSPICION_LASTS: Duration = seconds(10);

/// After this long, a node that failed a request is waited for like any other.
pub const FAILURE_REMEMBERED: Duration = seconds(20);

/// How long a write that has its majority waits for replicas that are suspected. One that is back has time to show it.
pub const SUSPECT_WAIT: Duration = millis(100);

/// How long it waits for a replica that has no verdict against it, and yet does not finish.
pub const STRAGGLER_WAIT: Duration = seconds(30);

/// Work gets this long before it goes around a node that is unwell, since it may not need the part that is stuck.
pub const UNWELL_WAIT: Duration = seconds(2);

/// A leader that is unwell, or on a lossy link, tries this often to hand over to another voter.
pub const HAND_OVER_TIMEOUT: Duration = seconds(3);

/// A node's word that it is starting or stopping holds this long. By then it serves, or has been found down.
pub const NOTICE_LASTS: Duration = seconds(10);

/// A node whose replicas lack files says so this often. Statements avoid it until it has not said so for `BEHIND_LASTS`.
pub const BEHIND_EVERY: Duration = seconds(1);
pub const BEHIND_LASTS: Duration = BEHIND_EVERY.saturating_mul(3);

/// A leader that cannot commit within this time, again and again, looks for a voter that would be faster.
pub const SLOW_COMMIT: Duration = millis(600);

/// A node repeats that it is stopping, since only the leader remembers it, and the leader may change.
pub const NOTICE_EVERY: Duration = millis(250);

/// A node that is stopping tells all others which statements it still works for, this often. They believe it for that long.
pub const LEAVING_EVERY: Duration = seconds(1);
pub const LEAVING_LASTS: Duration = LEAVING_EVERY.saturating_mul(3);

/// A notice, or a handover before it, takes milliseconds. If it takes this long, there is no majority to hear it.
pub const NOTICE_TIMEOUT: Duration = seconds(1);

/// For a node's word that it now serves. If the leader never hears, it assumes the best after `NOTICE_LASTS`.
pub const SERVING_NOTICE_TIMEOUT: Duration = seconds(4);

// Quarantines of slow nodes and lossy links.

/// A node is late for a stage only if it is at least this far behind the median.
pub const LATE_MARGIN: Duration = millis(400);

/// How often a node was late within this time is compared with how often its peers were.
pub const LATENESS_WINDOW: Duration = seconds(30);

/// A straggler's first quarantine.
pub const STRAGGLER_QUARANTINE: Duration = seconds(60);

/// While statements come, the leader asks each machine this often how busy it is.
pub const LOADS_EVERY: Duration = seconds(1);

/// A node goes by the machines' loads that came with its last snapshot for this long.
pub const LOADS_LAST: Duration = seconds(10);

/// A complaint of lost packets counts for a few of the nodes' ticks, each of which looks at only some connections.
pub const PACKET_LOSS_WINDOW: Duration = seconds(2);

/// A lossy link's first quarantine, and the time between its tests.
pub const LINK_QUARANTINE: Duration = seconds(15);

/// For one timed transfer of such a test, and the noise that it may add.
pub const LINK_TEST_TIMEOUT: Duration = seconds(3);
pub const LINK_PASS_MARGIN: Duration = millis(10);

/// Quarantines double each time. A node or a link that has not needed one for this long starts afresh.
pub const QUARANTINE_FORGOTTEN_AFTER: Duration = seconds(600);

// Leases on snapshots and open writes.

/// The leader counts leases in ticks of this length, so that neither its pause nor a jump of its clock ends one.
pub const LEADER_TICK: Duration = seconds(1);

/// Outlasts an election and several lost renewals.
pub const LEASE: Duration = seconds(30);

/// A sixth of a lease. A statement that is shorter than this sends no renewal at all.
pub const RENEW_LEASE_EVERY: Duration = seconds(5);

// A statement's `Deadline`, and its retries.

/// The time that a statement may spend without progress. It outlasts several elections, or the restart of a node.
pub const STALL_LIMIT: Duration = seconds(20);

/// Waits are counted in ticks of this length. A sound cluster answers within one.
pub const DEADLINE_TICK: Duration = millis(500);

/// The most that one such tick counts, if it comes late. So a slow process keeps time, and a paused one loses little.
pub const LONGEST_DEADLINE_TICK: Duration = seconds(2);

/// An attempt finds out by itself within this time that a node is silent. An older one has also done too much to start
/// again on another node's word.
pub const FAILURE_NOTICED_WITHIN: Duration = seconds(4);

/// An attempt looks at least this often at what is known of other nodes.
pub const SUSPECTS_READ_EVERY: Duration = millis(200);

/// A statement that has waited this long for its ticket chooses its nodes again.
pub const VERDICTS_STALE_AFTER: Duration = seconds(1);

/// The most that one round of a commit counts as lost. It leaves time to give the commit up.
pub const LOST_COMMIT_ROUND: Duration = seconds(12);

/// Whatever a statement has lost so far, a step that it has not tried yet gets this long: other replicas, stand-ins, or
/// its commit. So a commit can still be refused once, and be mended.
pub const LAST_TRY: Duration = seconds(6);

/// What remains of `STALL_LIMIT` after a disk has been waited for until it was given up.
pub const LEFT_AFTER_A_HANG: Duration = STALL_LIMIT.saturating_sub(DISK_HANGS_AFTER);

/// A statement that has met a failure plans to give its error at this age. The rest is for a machine that is slow.
pub const ERROR_DUE: Duration = seconds(24);

/// When every replica of some shard has failed a statement, it waits this long before one of them gets another chance.
pub const RETRY_PAUSE: Duration = millis(500);

/// For the answer of a replica that a statement has avoided and now needs. The wait counts as time that it has lost.
pub const RETURN_PROBE: Duration = seconds(1);

/// A statement in the queue makes sure this often that every shard has a replica. Few statements wait as long.
pub const QUEUE_CHECK_EVERY: Duration = seconds(8);

/// A statement that has run out of room beside others waits for them to end. If none does for this long, it tries beside them again.
pub const WAIT_TO_RUN_ALONE: Duration = Duration::from_secs(30);

/// A commit that the catalog keeps refusing gives up with this much time left, to learn for certain that it failed.
pub const ABORT_COMMIT_WITH: Duration = seconds(5);

// Calls to the catalog.

/// For one voter's answer, or its next sign of progress. A leader that has lost its majority takes a proposal and gives neither.
pub const VOTER_ANSWER: Duration = seconds(8);

/// A read of the catalog is waited for this long, even if its statement has no time left.
pub const LEAST_CATALOG_WAIT: Duration = seconds(2);

/// A proposal gets no sign of progress from its first so much time, and then at most one in each such time.
pub const PROGRESS_SIGN_EVERY: Duration = seconds(1);

/// The end of a leader's own write is progress only if it took this long. Prompt ones go on while its followers hang.
pub const SLOW_LOG_WRITE: Duration = seconds(2);

/// A voter hears of a commit a moment after the leader. One that takes longer is cut off, and the asker tries another.
pub const VOTER_CATCH_UP: Duration = seconds(1);

/// A node that is sent a stage, and gets no nearer to its version in this time, leaves the work to other replicas.
/// Each piece of a large update that does arrive gives it `STALL_LIMIT` for the next.
pub const STAGE_CATCH_UP: Duration = seconds(10);

/// The pause after every voter was tried starts short, for a change of leaders that is nearly done, and doubles.
pub const CATALOG_RETRY_FIRST: Duration = millis(10);
pub const CATALOG_RETRY_LONGEST: Duration = millis(250);

/// Without word from the leader in this time, a login goes by the users that its node last heard of. It is less than
/// the 10 seconds after which many drivers give up.
pub const LOGIN_REFRESH: Duration = seconds(7);

/// For the answer of `/ready`. A load balancer should not give up on all nodes at once during an election.
pub const READINESS_CHECK: Duration = seconds(5);

const _: () = {
    // A ping has time to be answered, and silence is noticed before the kernel gives up.
    assert!(fits(&[PING_AFTER, CONNECTION_TICK, CONNECTION_TICK], SILENCE_LIMIT));
    assert!(fits(&[SILENCE_LIMIT], UNACKNOWLEDGED_LIMIT));
    // A relay is found before the peer would be given up, and so before anybody suspects it.
    assert!(fits(&[PING_AFTER, CONNECTION_TICK, DETOUR_SEARCH_DELAY, DIRECT_PROBE, CONNECTION_TICK], SILENCE_LIMIT));
    // The loss of one node, even of the leader, stays within the promise.
    assert!(fits(&[SILENCE_LIMIT, CONNECTION_TICK, CATALOG_RETRY_LONGEST], PROMISED_DELAY));
    assert!(fits(&[ELECTION, CATALOG_RETRY_LONGEST], PROMISED_DELAY));

    // One lost heartbeat starts no election.
    assert!(fits(&[RAFT_HEARTBEAT, RAFT_HEARTBEAT], ELECTION_TIMEOUT_MIN));
    assert!(fits(&[ELECTION_TIMEOUT_MIN], ELECTION_TIMEOUT_MAX));
    assert!(fits(&[RAFT_HEARTBEAT], LONE_VOTER_LISTENS_FOR) && fits(&[GREETING_EVERY], LONE_VOTER_LISTENS_FOR));
    assert!(fits(&[EARLIER_PROCESS_ANSWER], GREETING_ANSWER));
    assert!(fits(&[GREETING_EVERY, GREETING_ANSWER, GREETING_EVERY, GREETING_ANSWER], GREETING_LASTS));
    // Nobody draws conclusions from an ordinary election.
    assert!(fits(&[ELECTION], MAJORITY_LOST_AFTER) && fits(&[ELECTION], RELEARN_VOTE_FENCE_AFTER));
    assert!(fits(&[ELECTION, SILENCE_LIMIT], MAJORITY_SHOWS_WITHIN));
    assert!(fits(&[PROMISED_DELAY], LOGIN_REFRESH) && fits(&[PROMISED_DELAY], READINESS_CHECK));

    // From the hang to the bulletin, and then a handover if it was the leader. Or else an election, and then the rest.
    let detection = [PROBE_EVERY, PROBE_STALLED_AFTER, CONNECTION_TICK];
    assert!(fits(&[sum(&detection), SURVEY_TIMEOUT, BULLETIN_TIMEOUT, UNWELL_WAIT], PROMISED_AVOIDANCE));
    assert!(fits(&[ELECTION], sum(&detection)) && fits(&[DEAF_AFTER], ELECTION));
    // A leader that cannot hear knows it before it finds anybody silent.
    assert!(fits(&[RAFT_HEARTBEAT; 3], DEAF_AFTER) && fits(&[DEAF_AFTER, HEARING], SILENCE_LIMIT));
    assert!(fits(&[SILENCE_LIMIT, CONNECTION_TICK, HEARING, JUDGE_TICK, JUDGE_TICK], PROMISED_DELAY));
    // A verdict outlasts an election between two bulletins, and a suspicion lasts until there is a verdict.
    assert!(fits(&[BULLETIN_EVERY, ELECTION, BULLETIN_TIMEOUT], BULLETIN_LASTS));
    assert!(fits(&[VITALS_EVERY, EVIDENCE_TIMEOUT, ELECTION], BULLETIN_LASTS));
    assert!(fits(&[CHECK_EVERY, SILENCE_LIMIT, CONNECTION_TICK], SUSPICION_LASTS));
    assert!(fits(&[PROBE_EVERY, PROBE_STALLED_AFTER], VITALS_WINDOW) && fits(&[ELECTION], SERVING_NOTICE_TIMEOUT));

    // A lease survives a renewal that is lost on a deposed leader, and another on a silent one.
    assert!(fits(&[RENEW_LEASE_EVERY, VOTER_ANSWER, SILENCE_LIMIT, ELECTION, RENEW_LEASE_EVERY], LEASE));
    // A leader that is cut off notices it before it would end anybody's lease.
    assert!(fits(&[RENEW_LEASE_EVERY, MAJORITY_LOST_AFTER], LEASE));

    // A request outlasts a deposed leader, a silent voter and an election, and its error still comes in time.
    assert!(fits(&[VOTER_ANSWER, SILENCE_LIMIT, ELECTION], STALL_LIMIT));
    assert!(fits(&[VOTER_CATCH_UP], VOTER_ANSWER) && fits(&[VOTER_ANSWER, ELECTION], STARVED_GIVES_UP_AFTER));
    // A stage outlasts one voter that does not answer, and its wait is not taken for work.
    assert!(fits(&[VOTER_ANSWER, VOTER_CATCH_UP], STAGE_CATCH_UP));
    assert!(fits(&[STAGE_CATCH_UP], PROMISED_AVOIDANCE));
    assert!(fits(&[STALL_LIMIT, FAILURE_NOTICED_WITHIN, FAILURE_NOTICED_WITHIN, RETURN_PROBE], PROMISED_ERROR));

    assert!(fits(&[SILENCE_LIMIT, CONNECTION_TICK], FAILURE_NOTICED_WITHIN));
    assert!(fits(&[LOST_COMMIT_ROUND, ABORT_COMMIT_WITH], STALL_LIMIT));
    // After the fault that takes longest to notice, the error still comes in time.
    let hang_noticed = sum(&[PROBE_EVERY, DISK_HANGS_AFTER, CONNECTION_TICK]);
    assert!(fits(&[PROMISED_AVOIDANCE], UNWELL_GIVES_UP_AFTER) && fits(&[UNWELL_GIVES_UP_AFTER], DISK_HANGS_AFTER));
    let two_more_replicas = sum(&[CONNECTION_TICK; 2]);
    assert!(fits(&[hang_noticed, two_more_replicas, LEFT_AFTER_A_HANG, RETRY_PAUSE], ERROR_DUE));
    assert!(fits(&[ELECTION, CATALOG_RETRY_LONGEST], LEFT_AFTER_A_HANG));
    // A last try outlasts the failure of one more node, and does not make the error late.
    assert!(fits(&[PROMISED_DELAY], ABORT_COMMIT_WITH) && fits(&[ABORT_COMMIT_WITH, DEADLINE_TICK], LAST_TRY));
    assert!(fits(&[STALL_LIMIT, LAST_TRY, DEADLINE_TICK, DEADLINE_TICK], PROMISED_ERROR));
    assert!(
        fits(&[STALL_LIMIT, FAILURE_NOTICED_WITHIN], ERROR_DUE) && fits(&[ERROR_DUE, PROMISED_DELAY], PROMISED_ERROR)
    );
    // The leader knows by the first check of an outage that began before a statement was queued.
    assert!(fits(&[SILENCE_LIMIT, SILENCE_LIMIT, LEADER_TICK], QUEUE_CHECK_EVERY));
    // A statement that leaves the queue just before a check still has time to fail over.
    assert!(fits(&[QUEUE_CHECK_EVERY, FAILURE_NOTICED_WITHIN, LAST_TRY], STALL_LIMIT));
};

/// How many ticks of length `tick` make `time`.
pub const fn ticks(time: Duration, tick: Duration) -> usize {
    assert!(time.as_millis().is_multiple_of(tick.as_millis()));
    (time.as_millis() / tick.as_millis()) as usize
}

/// Whether the steps, one after the other, take no longer than `limit`.
const fn fits(steps: &[Duration], limit: Duration) -> bool {
    sum(steps).as_millis() <= limit.as_millis()
}

const fn sum(steps: &[Duration]) -> Duration {
    match steps {
        [] => Duration::ZERO,
        [first, rest @ ..] => first.saturating_add(sum(rest)),
    }
}

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
