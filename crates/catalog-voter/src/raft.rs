//! The types and settings that Raft runs with.

use std::{fmt, time::Duration};

use catalog_state::state::{Command, Outcome};
use model::NodeId;
use openraft::{EmptyNode, SnapshotPolicy, type_config::alias};
use serde::{Deserialize, Serialize};

/// The pause between rounds of asking, and between looks at the running Raft.
pub const PAUSE: Duration = Duration::from_millis(250);

openraft::declare_raft_types!(pub Types: D = Proposal, R = Outcome, NodeId = NodeId, Node = EmptyNode);

pub type LogEntry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Voters = alias::StoredMembershipOf<Types>;
pub type Progress = alias::SnapshotMetaOf<Types>;

pub fn raft_config() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: timeouts::RAFT_HEARTBEAT.as_millis() as u64,
        election_timeout_min: timeouts::ELECTION_TIMEOUT_MIN.as_millis() as u64,
        election_timeout_max: timeouts::ELECTION_TIMEOUT_MAX.as_millis() as u64,
        enable_pre_vote: Some(true),
        // Elections start once the log has reached the vote fence, and that goes for a former leader too.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        // See `trimming`.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        install_snapshot_timeout: 600_000,
        backoff: Some("100ms ...1s".into()),
        api_channel_size: Some(1024),
        notification_channel_size: Some(1024),
        ..Default::default()
    }
}

/// A command in Raft's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// Drawn whenever a voter starts. A leader that has forgotten may get the same term again, but not this.
    pub draw: u64,
    pub command: Command,
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.command.fmt(f)
    }
}
