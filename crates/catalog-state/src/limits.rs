//! The sizes and times that bound the catalog's work. They are passed in, so that a test can reach each with little data.

use std::time::Duration;

/// All nodes of a cluster must have the same.
#[derive(Debug, PartialEq)]
pub struct Limits {
    /// Schemas, tables and views together. A commit's outcome depends on it, so a change needs a new cluster version.
    pub definitions: i64,
    /// Their names, columns and texts, encoded. The same goes for this.
    pub definition_bytes: i64,
    /// One table's inlined commits that wait for their flush, which every scan of it reads. The same goes for this.
    pub unflushed_bytes: u64,
    /// Those of all tables, with the flushed ones that old snapshots still read. They are on the voters' disks. And for this.
    pub inlined_bytes: u64,
    /// In one part of a large commit. Of a wide table they take 200 KB, which crosses a slow link to four voters within a
    /// heartbeat's time.
    pub part_segments: usize,
    /// Listings that are read, or sent to a node that asks for them, at a time. They take 2 KB each at most.
    pub page_segments: usize,
    /// A piece of the feed ends with the first item that takes it past this size.
    pub piece_bytes: usize,
    /// An update carries about this much of statistics, which is all of a few dozen tables'. They are most of a large
    /// catalog, so a node that starts is not sent the rest. It asks for those when it first plans a query on their table.
    pub statistics_bytes: usize,
    /// What a node's copy keeps in memory before it uses a file. It is enough for a few dozen large tables, with their statistics.
    pub resident_bytes: usize,
    /// Raft's log is cut back to this many entries whenever it has grown by as many. A voter further behind is sent the state.
    pub kept_log_entries: u64,
    /// Likewise in bytes, since an entry may have hundreds of kilobytes, and the same disk holds each again in the state.
    pub kept_log_bytes: usize,
    /// The rest between two readings of a voter's whole file.
    pub scrub_every: Duration,
    /// A voter that is out of service for this long gives its vote to another node.
    pub replace_voter_after: Duration,
}

/// From so many shards on, a table may have more than `Limits::unflushed_bytes`, in proportion, up to the second number.
const SHARDS_FOR_UNFLUSHED: (u64, u64) = (512, 1792);

impl Limits {
    /// What takes the place of `unflushed_bytes` from cluster version 10 on. Deletions alone must stay within that,
    /// since a scan holds all of its shards' at once.
    pub fn unflushed_bytes_over(&self, shards: usize) -> u64 {
        let (least, most) = SHARDS_FOR_UNFLUSHED;
        self.unflushed_bytes * (shards as u64).clamp(least, most) / least
    }

    pub const REAL: &Self = &Self {
        definitions: 20_000,
        definition_bytes: 256 << 20,
        unflushed_bytes: 16 << 20,
        inlined_bytes: 1 << 30,
        part_segments: 256,
        page_segments: 128,
        piece_bytes: 256 << 10,
        statistics_bytes: 8 << 20,
        resident_bytes: 4 << 20,
        kept_log_entries: 1024,
        kept_log_bytes: 24 << 20,
        scrub_every: Duration::from_secs(600),
        replace_voter_after: timeouts::REPLACE_VOTER_AFTER,
    };

    /// For tests.
    pub const SMALL: &Self = &Self {
        definitions: 400,
        definition_bytes: 4 << 20,
        unflushed_bytes: 16 << 10,
        inlined_bytes: 64 << 10,
        part_segments: 8,
        page_segments: 3,
        piece_bytes: 1 << 10,
        statistics_bytes: 256 << 10,
        resident_bytes: 128 << 10,
        kept_log_entries: 32,
        kept_log_bytes: 256 << 10,
        scrub_every: Duration::from_secs(2),
        replace_voter_after: Duration::from_secs(5),
    };
}
