//! Whole clusters of real nodes, from SQL text down to the files, in one process and in virtual time.
//!
//! A seed decides everything: every delay, every fault, every random number that a node draws. So a seed that fails
//! once fails every time, in the same way. It is all tests, and no node ever knows that it is simulated.
//!
//! ```text
//! cargo test --release -p simulation                                    what CI runs
//! SEEDS=1000..5000 cargo test --release -p simulation random_faults     more seeds
//! SEED=1234 SHARDLINE_LOG=info cargo test --release -p simulation random_faults -- --nocapture
//! ```
//!
//! `system` replaces the clocks and the entropy, `disk` knows what a loss of power takes, `network` stands in for TCP,
//! and `process` runs one node a step at a time. `cluster` puts them together. `chaos`, `scenarios`, `restarts`,
//! `clones`, `hung_disks` and the rest are the tests, which `runner` gives a process for each seed, and `history`
//! judges what clients saw.
#![cfg(all(test, target_os = "linux", target_env = "gnu"))]

mod addresses;
mod attempts;
mod chaos;
mod clones;
mod cluster;
mod convoys;
mod crashes;
mod deadlines;
mod disk;
mod drains;
mod first_node;
mod forgetting;
mod full_machines;
mod growth;
mod history;
mod history_at_risk;
mod hung_disks;
mod kept_work;
#[allow(dead_code)]
#[path = "../../../tests/known_bug.rs"]
mod known_bug;
mod large_cuts;
mod late_commits;
mod links;
mod logins;
mod lost_data;
mod lost_voters;
mod moved_votes;
mod network;
mod old_snapshots;
mod overload;
mod past_states;
mod process;
mod restarts;
mod restores;
mod returns;
mod runner;
mod scenarios;
mod single_files;
mod sluggish;
mod streams;
mod system;
mod throttling;
mod unfit;
mod views;
mod wide_flushes;
