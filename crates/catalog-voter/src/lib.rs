//! The part of the catalog that only the few voters run: Raft, the state on disk, and the leader's duties.
//!
//! It must never know who uses the catalog, or how a node starts.
//!
//! From the bottom up: the `disk` is a `log_file` for Raft's `log`, and a `state_file` for the state `machine`. The `network` carries
//! Raft's messages. A `voter` is a running Raft node that answers requests, and `leader` and `verdicts` are its duties while it leads.
//! `membership` starts and stops the voter, and `recovery` first finds out whom it may vote for.
//! A `standby` only copies the state and the log, and an operator can `recover` the catalog from that.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests spawn as they like"))]

mod absence;
mod appender;
mod backoff;
mod bookmarks;
mod clock;
mod confirm;
mod decisions;
mod delays;
mod disk;
#[cfg(test)]
mod disk_tests;
mod epochs;
mod file;
mod frame;
#[cfg(test)]
#[allow(dead_code)]
#[path = "../../../tests/known_bug.rs"]
mod known_bug;
mod leader;
mod leases;
mod loads;
mod log;
mod log_file;
mod log_tail;
mod machine;
mod membership;
mod network;
mod pairing;
mod queue;
mod raft;
mod recover;
mod recovery;
mod register;
#[cfg(test)]
mod replay_tests;
mod safeguard;
mod shrinking;
mod slowness;
mod standby;
mod standby_file;
mod state_file;
mod succession;
mod transfers;
mod trimming;
mod verdicts;
mod vote_fence;
mod voter;

pub use membership::Membership;
pub use pairing::{has_files, retire as retire_files};
pub use recover::Replayed;
pub use standby::standbys;
pub use voter::{Voter, skip_terms};
