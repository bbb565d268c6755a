//! Writes that are too small for files. Their rows and deletions are *inlined* in the commit's record.
//!
//! Until the commit they are `kept` by the coordinator. From then on scans `read` them beside the segments, until a `flush`
//! puts many commits' worth in segments of their own. `conflicts` compares their deletions with those in vectors.

mod conflicts;
mod decoded;
mod encoded;
mod flush;
mod kept;
mod read;
mod wide;

use std::sync::{
    OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use catalog::Catalog;
use memory::Account;

pub use kept::{Allowance, Kept, gather, keep};
pub(crate) use read::hashes_of;

use crate::Shards;

/// The share of the pool, and the most, that keeps the inlined commits which the feed has brought.
const RECENT_ONE_IN: usize = 64;
const RECENT_BYTES: usize = 48 << 20;

pub(crate) struct Inlining {
    /// As `Policy::inline_bytes`.
    pub limit_bytes: AtomicUsize,
    /// As `Policy::wide_shards`.
    pub wide_shards: OnceLock<usize>,
    pub crowded: flush::Crowded,
    decoded: decoded::DecodedCache,
}

impl Inlining {
    pub fn new(catalog: &Catalog, account: &Account) -> Self {
        let pool_bytes = account.governor().pool_bytes();
        catalog.keep_inlined(RECENT_BYTES.min(pool_bytes / RECENT_ONE_IN));
        let (limit_bytes, wide_shards, crowded) = Default::default();
        Self { limit_bytes, wide_shards, crowded, decoded: decoded::DecodedCache::new(pool_bytes, account) }
    }
}

impl Shards {
    /// The most that a commit which this node coordinates may inline.
    pub fn inline_limit_bytes(&self) -> usize {
        self.0.inlining.limit_bytes.load(Relaxed)
    }
}
