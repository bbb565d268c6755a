//! Every duration that decides when a node counts as failed, when something is tried again, and how long a lease or an
//! election lasts. They depend on each other, so they stand in one table, and the compiler checks their relations.
//!
//! None of them is in any safety argument: a wrong value costs time or an error, never a wrong answer. A duration that
//! only paces one loop, and that no other must fit, stays beside that loop.

use std::time::Duration;

// What clients are promised.

/// The most that the failure of one node adds to a statement.
pub const PROMISED_DELAY: Duration = seconds(5);

/// A client hears within this time that its statement cannot be served.
pub const PROMISED_ERROR: Duration = seconds(30);

// Connections between nodes.

/// Silence is counted in ticks of this length, so that a process that was paused itself blames nobody.
pub const CONNECTION_TICK: Duration = millis(500);

/// A connection on which something is awaited is pinged after this much silence. A busy one costs no pings.
pub const PING_AFTER: Duration = millis(1500);

/// A connection is given up after this much silence, which leaves the peer two seconds to answer the ping.
pub const SILENCE_LIMIT: Duration = millis(3500);

/// The kernel ends a connection whose bytes go unacknowledged for this long. That finds a cut that only one-way messages
/// cross, without a single ping. It is long because a crowded link, too, leaves bytes unacknowledged for seconds.
pub const UNACKNOWLEDGED_LIMIT: Duration = seconds(15);

/// For a new connection to say who it is. Long, because a dialer that is merely stalled is better waited for.
pub const HANDSHAKE: Duration = seconds(10);

/// Each node calls the next in the ring this often. That is all that an idle node which does not vote ever sends.
pub const RING_PROBE_EVERY: Duration = seconds(2);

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

/// A disk that says "you are the only voter" may be from before the others joined, and names nobody to ask. But if there
/// are others, a leader calls or a restarted member greets within this time.
pub const LONE_VOTER_LISTENS_FOR: Duration = millis(1500);

/// A starting node greets the others at least this often, until one answers.
pub const GREETING_EVERY: Duration = seconds(1);

/// An empty node takes the place of the voter that had its address only if no majority answers in this time.
pub const MAJORITY_SHOWS_WITHIN: Duration = seconds(8);

// Leases on snapshots and open writes.

/// The leader counts leases in ticks of this length, so that neither its pause nor a jump of its clock ends one.
pub const LEADER_TICK: Duration = seconds(1);

/// Outlasts an election and several lost renewals.
pub const LEASE: Duration = seconds(30);

/// A sixth of a lease. A statement that is shorter than this sends no renewal at all.
pub const RENEW_LEASE_EVERY: Duration = seconds(5);

// Calls to the catalog.

/// How long a request looks for a voter that can answer it: several elections, yet short enough to tell the user.
pub const STALL_LIMIT: Duration = seconds(20);

/// For one voter's answer. A leader that has lost its majority takes a proposal and never answers.
pub const VOTER_ANSWER: Duration = seconds(8);

/// A voter hears of a commit a moment after the leader. One that takes longer is cut off, and the asker tries another.
pub const VOTER_CATCH_UP: Duration = seconds(1);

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
    // The loss of one node, even of the leader, stays within the promise.
    assert!(fits(&[SILENCE_LIMIT, CONNECTION_TICK, CATALOG_RETRY_LONGEST], PROMISED_DELAY));
    assert!(fits(&[ELECTION, CATALOG_RETRY_LONGEST], PROMISED_DELAY));

    // One lost heartbeat starts no election.
    assert!(fits(&[RAFT_HEARTBEAT, RAFT_HEARTBEAT], ELECTION_TIMEOUT_MIN));
    assert!(fits(&[ELECTION_TIMEOUT_MIN], ELECTION_TIMEOUT_MAX));
    assert!(fits(&[RAFT_HEARTBEAT], LONE_VOTER_LISTENS_FOR) && fits(&[GREETING_EVERY], LONE_VOTER_LISTENS_FOR));
    // Nobody draws conclusions from an ordinary election.
    assert!(fits(&[ELECTION], MAJORITY_LOST_AFTER) && fits(&[ELECTION], RELEARN_VOTE_FENCE_AFTER));
    assert!(fits(&[ELECTION, SILENCE_LIMIT], MAJORITY_SHOWS_WITHIN));
    assert!(fits(&[PROMISED_DELAY], LOGIN_REFRESH) && fits(&[PROMISED_DELAY], READINESS_CHECK));

    // A lease survives a renewal that is lost on a deposed leader, and another on a silent one.
    assert!(fits(&[RENEW_LEASE_EVERY, VOTER_ANSWER, SILENCE_LIMIT, ELECTION, RENEW_LEASE_EVERY], LEASE));
    // A leader that is cut off notices it before it would end anybody's lease.
    assert!(fits(&[RENEW_LEASE_EVERY, MAJORITY_LOST_AFTER], LEASE));

    // A request outlasts a deposed leader, a silent voter and an election, and its error still comes in time.
    assert!(fits(&[VOTER_ANSWER, SILENCE_LIMIT, ELECTION], STALL_LIMIT));
    assert!(fits(&[VOTER_CATCH_UP], VOTER_ANSWER));
    assert!(fits(&[STALL_LIMIT, SILENCE_LIMIT, SILENCE_LIMIT], PROMISED_ERROR));
};

/// How many ticks of length `tick` make `time`.
pub const fn ticks(time: Duration, tick: Duration) -> usize {
    assert!(time.as_millis().is_multiple_of(tick.as_millis()));
    (time.as_millis() / tick.as_millis()) as usize
}

/// Whether the steps, one after the other, take no longer than `limit`.
const fn fits(mut steps: &[Duration], limit: Duration) -> bool {
    let mut total_ms = 0;
    while let [step, rest @ ..] = steps {
        (total_ms, steps) = (total_ms + step.as_millis(), rest);
    }
    total_ms <= limit.as_millis()
}

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
