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
    /// The latest version that was forgotten for lack of room.
    evicted: Version,
    /// The updates that left their commits out, oldest first: each was from after one version through another.
    gaps: VecDeque<(Version, Version)>,
    /// For each table, the version that last changed its `Unflushed`, and the `after` of that if it still has one.
    unflushed: BTreeMap<TableId, (Version, Option<Version>)>,
    /// The ranges of key hashes that the feed brings, each with the version after which it has done so.
    ranges: BTreeMap<(u64, u64), Version>,
    /// The versions that made clones. Those have commits of earlier versions, which the feed has not brought.
    clones: BTreeMap<TableId, Version>,
}

impl Recent {
    /// It must see all objects of each update. A clone begins as a truncated table does, and noting those too does no harm.
    pub fn note(&mut self, objects: &[ObjectEntry]) {
        for entry in objects {
            if let (ObjectKey::Unflushed(table), version, object) = entry {
                let after = if let Some(Object::Unflushed(it)) = object { Some(it.after) } else { None };
                let noted = self.unflushed.entry(*table).or_default();
                *noted = (*version, after).max(*noted);
            }
            if let (ObjectKey::Size(table), version, Some(Object::Size(size))) = entry
                && size.truncated == *version
            {
                let noted = self.clones.entry(*table).or_default();
                *noted = (*version).max(*noted);
            }
        }
    }

    /// Before an update that brings all objects anew. It does not say which have gone, nor which tables are clones.
    pub fn start_over(&mut self, version: Version) {
        self.forget_through(version);
        self.unflushed.clear();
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
        let Some(mut commits) = commits else { return self.gaps.push_back((since, version)) };
        commits.sort_by_key(|(version, _)| *version);
        for (version, inlined) in commits {
            self.bytes += inlined.memory_bytes();
            self.order.push_back((inlined.table, version));
            self.commits.insert((inlined.table, version), inlined);
        }
        while let Some(&(_, oldest)) = self.order.front().filter(|_| self.bytes > self.limit_bytes) {
            self.evicted = oldest;
            self.forget_through(oldest);
        }
    }

    /// A commit that waits for its flush stays, however old it is.
    pub fn forget_below(&mut self, gc_watermark: Version) {
        if gc_watermark > self.forgotten {
            self.unflushed.retain(|_, (made, after)| after.is_some() || *made > gc_watermark);
            self.forget_through(self.unflushed.values().filter_map(|it| it.1).fold(gc_watermark, Version::min));
        }
    }

    /// What it has of the table's commits after this version, as `Tally::bytes`. None if it had no room for some.
    pub fn tallied_bytes(&self, table: TableId, after: Version) -> Option<u64> {
        let commits = self.commits.range((table, Version(after.0 + 1))..=(table, Version(u64::MAX)));
        (self.evicted <= after).then(|| commits.map(|(_, inlined)| inlined.tally().bytes).sum())
    }

    fn forget_through(&mut self, version: Version) {
        while self.gaps.pop_front_if(|(_, through)| *through <= version).is_some() {}
        self.forgotten = self.forgotten.max(version);
        self.clones.retain(|_, made| *made > version);
        while let Some(key) = self.order.pop_front_if(|(_, oldest)| *oldest <= version) {
            self.bytes -= self.commits.remove(&key).map_or(0, |inlined| inlined.memory_bytes());
        }
    }

    /// The first page of what is wanted, if it has that. Otherwise what to ask a voter for.
    pub fn page(&self, wanted: Wanted, page_bytes: usize) -> Result<Page<Inlined>, Wanted> {
        let until = |version: Version| Wanted { through: version.min(wanted.through), ..wanted };
        let kept_after = self.kept_after(wanted.table, wanted.hashes).ok_or(wanted)?;
        match self.gaps.iter().find(|(_, through)| *through > wanted.after) {
            _ if kept_after > wanted.after => Err(until(kept_after)),
            Some(&(after, through)) if after <= wanted.after => Err(until(through)),
            Some(&(after, _)) => Ok(self.kept_page(until(after), page_bytes)),
            None => Ok(self.kept_page(wanted, page_bytes)),
        }
    }

    /// The version after which it has all commits within these hashes, but for the gaps.
    fn kept_after(&self, table: TableId, hashes: (u64, u64)) -> Option<Version> {
        let is_replicated = hashes == (home_hash(table), home_hash(table));
        let followed_after = if is_replicated { Version(0) } else { *self.ranges.get(&hashes)? };
        Some(followed_after.max(self.forgotten).max(self.clones.get(&table).copied().unwrap_or_default()))
    }

    fn kept_page(&self, Wanted { table, hashes, after, through, .. }: Wanted, page_bytes: usize) -> Page<Inlined> {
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
