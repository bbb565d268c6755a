//! The latest inlined commits, as far as they concern this node's replicas.
//!
//! It is only a cache. What the feed has not brought, or what had no room, is fetched from a voter when a scan needs it.

use std::collections::{BTreeMap, VecDeque};

use catalog_state::{
    Inlined, Page,
    inlined::home_hash,
    state::{
        inlined::Wanted,
        objects::{Object, ObjectEntry, ObjectKey},
    },
};
use model::{TableId, Version};

#[derive(Default)]
pub struct Recent {
    commits: BTreeMap<(TableId, Version), Inlined>,
    /// The same, oldest first.
    order: VecDeque<(TableId, Version)>,
    bytes: usize,
    pub limit_bytes: usize,
    /// Nothing is known of this version and earlier ones.
    forgotten: Version,
    /// The ranges of key hashes that the feed brings, each with the version after which it has done so.
    ranges: BTreeMap<(u64, u64), Version>,
    /// The versions that made clones. Those have commits of earlier versions, which the feed has not brought.
    clones: BTreeMap<TableId, Version>,
}

impl Recent {
    /// It must see all objects of each update. A clone begins as a truncated table does, and noting those too does no harm.
    pub fn note_clones(&mut self, objects: &[ObjectEntry]) {
        for entry in objects {
            if let (ObjectKey::Size(table), version, Some(Object::Size(size))) = entry
                && size.truncated == *version
            {
                let noted = self.clones.entry(*table).or_default();
                *noted = (*version).max(*noted);
            }
        }
    }

    /// Takes what an update from `since` to `version` brought for these ranges, or None if it left the commits out.
    pub fn extend(
        &mut self,
        (since, version): (Version, Version),
        ranges: Vec<(u64, u64)>,
        commits: Option<Vec<(Version, Inlined)>>,
    ) {
        self.ranges.retain(|range, _| ranges.contains(range));
        for range in ranges {
            self.ranges.entry(range).or_insert(since);
        }
        let Some(mut commits) = commits else { return self.forget_through(version) };
        commits.sort_by_key(|(version, _)| *version);
        for (version, inlined) in commits {
            self.bytes += inlined.memory_bytes();
            self.order.push_back((inlined.table, version));
            self.commits.insert((inlined.table, version), inlined);
        }
        while let Some(&(_, oldest)) = self.order.front().filter(|_| self.bytes > self.limit_bytes) {
            self.forget_through(oldest);
        }
    }

    pub fn forget_through(&mut self, version: Version) {
        self.forgotten = self.forgotten.max(version);
        self.clones.retain(|_, made| *made > version);
        while let Some(key) = self.order.pop_front_if(|(_, oldest)| *oldest <= version) {
            self.bytes -= self.commits.remove(&key).map_or(0, |inlined| inlined.memory_bytes());
        }
    }

    /// The version after which it has all commits within these hashes, through the mirror's.
    pub fn complete_after(&self, table: TableId, hashes: (u64, u64)) -> Option<Version> {
        let is_replicated = hashes == (home_hash(table), home_hash(table));
        let followed_after = if is_replicated { Version(0) } else { *self.ranges.get(&hashes)? };
        Some(followed_after.max(self.forgotten).max(self.clones.get(&table).copied().unwrap_or_default()))
    }

    /// It must be complete after `wanted.after`.
    pub fn page(&self, Wanted { table, hashes, after, through, .. }: Wanted, page_bytes: usize) -> Page<Inlined> {
        let (mut commits, mut bytes) = (Vec::new(), 0);
        for (&(_, version), whole) in self.commits.range((table, Version(after.0 + 1))..=(table, through)) {
            let Some(part) = whole.part(|hash| hash.is_within(hashes)) else { continue };
            bytes += part.memory_bytes();
            commits.push((version, part));
            if bytes >= page_bytes {
                return Page { commits, through: version };
            }
        }
        Page { commits, through }
    }
}
