//! Tests on real node processes, through a PostgreSQL client. They are one binary because each binary costs a link.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "tests spawn as they like")]

mod absences;
mod activity;
mod admission;
mod advice;
mod alter;
mod backup;
mod benchmarks;
mod browsing;
mod bytes;
mod catalog_answers;
mod changes;
mod clones;
mod compaction;
mod copies;
mod copy;
mod crowds;
#[cfg(target_os = "linux")]
mod damage;
mod deadlocks;
mod definitions;
mod derived;
mod dumps_of_ours;
mod durability;
mod faults;
mod files;
mod gauge;
mod harness;
mod hostile;
mod hung_files;
mod identity;
mod inlining;
mod known_answers;
#[allow(dead_code)]
mod known_bug;
mod known_oddities;
mod lake;
mod large_catalog;
mod launcher;
mod lookups;
mod matching;
mod materialized;
mod memory;
mod monitoring;
mod moves;
mod oracles;
mod overruns;
mod pairs;
mod planning;
mod protocol;
mod raw_client;
mod regret;
mod repair;
mod restores;
mod rights;
mod routing;
mod scarcity;
mod searches;
mod security;
mod shapes;
mod shop;
mod spilling_cost;
mod sql_files;
mod stopping;
mod temporary;
mod transactions;
mod types;
mod unique_keys;
mod unwell;
#[cfg(target_os = "linux")]
mod upgrades;
mod users;
mod versions;
mod whole_loads;
mod writes;
