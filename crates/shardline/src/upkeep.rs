use std::{num::NonZeroU64, time::Duration};

use clap::Args;
use serde::{Deserialize, Serialize};
use server::Policy;

use crate::size::Size;

/// How replicas and the disk are looked after. The launcher hands these on to its nodes.
#[derive(Args, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Upkeep {
    /// A node that is down for this long has its replicas made again elsewhere [default: 300]
    #[arg(long, value_name = "SECONDS")]
    lost_after: Option<NonZeroU64>,
    /// What a node may move, split or scrub in a second [default: 64MiB]
    #[arg(long, value_name = "SIZE")]
    move_rate: Option<Size>,
    /// The longest rest between two checks of all of a node's files [default: 86400]
    #[arg(long, value_name = "SECONDS")]
    scrub_every: Option<NonZeroU64>,
    /// The most disk space that queries may spill to [default: half of what is free]
    #[arg(long, value_name = "SIZE")]
    pub spill: Option<Size>,
    /// How long running work may go on after SIGTERM [default: 15]
    #[arg(long, value_name = "SECONDS")]
    grace: Option<u32>,
    /// A commit of up to this much writes no file. 0 always writes files [default: 256KiB, and more from 32 nodes on]
    #[arg(long, value_name = "SIZE", value_parser = inline_limit)]
    inline_limit: Option<Size>,
    /// How long dropped tables and the earlier states of others are kept while there is room. 0 keeps none [default: 86400]
    #[arg(long, value_name = "SECONDS")]
    history: Option<u64>,
}

/// An entry of Raft's log that is slow to arrive costs the leader its office.
const MOST_INLINED: Size = Size(1 << 20);

/// Those of 32 nodes. With fewer, a file in every shard costs little.
const WIDE_SHARDS: usize = 128;

fn inline_limit(text: &str) -> Result<Size, String> {
    let size = if text.trim_end_matches(char::is_alphabetic) == "0" { Size(0) } else { text.parse()? };
    if size <= MOST_INLINED { Ok(size) } else { Err(format!("expected at most {MOST_INLINED}")) }
}

impl Upkeep {
    pub fn or(self, other: Self) -> Self {
        Self {
            lost_after: self.lost_after.or(other.lost_after),
            move_rate: self.move_rate.or(other.move_rate),
            scrub_every: self.scrub_every.or(other.scrub_every),
            spill: self.spill.or(other.spill),
            grace: self.grace.or(other.grace),
            inline_limit: self.inline_limit.or(other.inline_limit),
            history: self.history.or(other.history),
        }
    }

    pub fn arguments(self) -> impl Iterator<Item = String> {
        let arguments = [
            self.lost_after.map(|seconds| format!("--lost-after={seconds}")),
            self.move_rate.map(|size| format!("--move-rate={size}")),
            self.scrub_every.map(|seconds| format!("--scrub-every={seconds}")),
            self.spill.map(|size| format!("--spill={size}")),
            self.grace.map(|seconds| format!("--grace={seconds}")),
            self.inline_limit.map(|size| format!("--inline-limit={size}")),
            self.history.map(|seconds| format!("--history={seconds}")),
        ];
        arguments.into_iter().flatten()
    }

    /// Well within the 30 seconds after which Kubernetes kills a process.
    pub fn grace(self) -> Duration {
        Duration::from_secs(self.grace.unwrap_or(15).into())
    }

    /// Five minutes outlast a reboot, and the rate is half of a gigabit link.
    pub fn policy(self) -> Policy {
        Policy {
            lost_after: Duration::from_secs(self.lost_after.map_or(300, u64::from)),
            bytes_per_second: self.move_rate.map_or(64 << 20, |size| size.0 as u64),
            scrub_every: Duration::from_secs(self.scrub_every.map_or(86_400, u64::from)),
            inline_bytes: self.inline_limit.map_or(256 << 10, |size| size.0),
            wide_shards: self.inline_limit.is_none().then_some(WIDE_SHARDS),
            narrow_rows: None,
            history: Duration::from_secs(self.history.unwrap_or(86_400)),
        }
    }
}
