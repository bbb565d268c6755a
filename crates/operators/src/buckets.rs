//! The hash table under both join and aggregation: from a 64-bit code to the number of its entry.

/// No row, or no group.
pub const NONE: u32 = u32::MAX;

/// Four codes in five are then the first in their bucket.
const BUCKETS_PER_ENTRY: usize = 2;

/// Each bucket is a list of entries. It is never resized behind its owner's back.
///
/// Entries lie in the order of their numbers, and only the heads of the lists are spread out. So the part that is read
/// at random is small, and growing moves nothing else.
pub struct Buckets {
    spread: Spread,
    heads: Vec<u32>,
    /// For each entry, its code and the next entry in its bucket.
    codes: Vec<u64>,
    links: Vec<u32>,
}

/// How codes are spread over some places: buckets, or the bits of a sieve.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Spread {
    Scattered,
    /// By their high bits. Keys that come in order then walk through the table instead of jumping about in it. It is as
    /// good as a hash if they are spread evenly, as one shard's part of any series is.
    InOrder {
        shift_bits: u32,
    },
}

impl Spread {
    /// For all codes below `codes`, with the places that they need: at most so many, and one more for all other codes.
    pub fn in_order(codes: u64, most_places: usize) -> (Self, usize) {
        let greatest = codes.saturating_sub(1);
        let shift_bits = (0..63).find(|bits| greatest >> bits < most_places as u64).unwrap_or(63);
        (Self::InOrder { shift_bits }, (greatest >> shift_bits) as usize + 2)
    }

    #[inline(always)]
    pub fn place(self, code: u64, places: usize) -> usize {
        match self {
            Self::Scattered => model::hash::range_of(scatter(code), places),
            Self::InOrder { shift_bits } => ((code >> shift_bits) as usize).min(places - 1),
        }
    }
}

/// Spreads any pattern of codes over the high bits.
#[inline(always)]
pub fn scatter(code: u64) -> u64 {
    let product = u128::from(code ^ 0x2d35_8dcc_aa6c_78a5) * 0x8bb8_4b93_962e_acc9;
    (product as u64 ^ (product >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// The positions of the items that pass. It has no branch on `passes`, which is often a coin toss.
#[inline(always)]
pub fn positions_where<T>(items: impl ExactSizeIterator<Item = T>, mut passes: impl FnMut(T) -> bool) -> Vec<u32> {
    let (mut positions, mut count) = (vec![0; items.len()], 0);
    for (position, item) in items.enumerate() {
        positions[count] = position as u32;
        count += usize::from(passes(item));
    }
    positions.truncate(count);
    positions
}

impl Buckets {
    pub const ENTRY_BYTES: usize = (BUCKETS_PER_ENTRY + 1) * size_of::<u32>() + size_of::<u64>();

    /// Has room for no entry until it grows.
    pub fn empty() -> Self {
        Self::unlinked(0, (Spread::Scattered, 1))
    }

    /// With entries that are in no bucket until `link` puts them there.
    pub fn unlinked(entries: usize, (spread, buckets): (Spread, usize)) -> Self {
        Self { spread, heads: vec![NONE; buckets], codes: vec![0; entries], links: vec![0; entries] }
    }

    pub fn scattered_over(entries: usize) -> (Spread, usize) {
        (Spread::Scattered, entries * BUCKETS_PER_ENTRY + 1)
    }

    pub fn held_bytes(&self) -> usize {
        (self.heads.len() + self.links.capacity()) * size_of::<u32>() + self.codes.capacity() * size_of::<u64>()
    }

    /// Only for a table that is filled by `find_or_add`.
    pub fn grow(&mut self, entries: usize) {
        self.heads = Vec::new();
        self.codes.reserve_exact(entries - self.codes.len());
        self.links.reserve_exact(entries - self.links.len());
        let (spread, buckets) = Self::scattered_over(entries);
        let mut heads = vec![NONE; buckets];
        for (entry, (&code, link)) in self.codes.iter().zip(&mut self.links).enumerate() {
            *link = std::mem::replace(&mut heads[spread.place(code, buckets)], entry as u32);
        }
        self.heads = heads;
    }

    /// The first entry in each code's bucket. The loads do not depend on one another, so their cache misses overlap.
    pub fn heads(&self, codes: &[u64]) -> Vec<u32> {
        let (spread, heads) = (self.spread, self.heads.as_slice());
        codes.iter().map(move |&code| heads[spread.place(code, heads.len())]).collect()
    }

    /// Each code's entry, or `NONE`. The codes that have not arrived all take one step at a time, with no branch.
    pub fn find(&self, codes: &[u64]) -> Vec<u32> {
        let (mut found, stored) = (self.heads(codes), self.codes.as_slice());
        let Some(last) = stored.len().checked_sub(1) else { return found };
        let is_other = move |entry: u32, code: u64| (entry != NONE) & (stored[last.min(entry as usize)] != code);
        let mut open = positions_where(found.iter().zip(codes), |(&entry, &code)| is_other(entry, code));
        while !open.is_empty() {
            let mut count = 0;
            for at in 0..open.len() {
                let row = open[at] as usize;
                found[row] = self.links[found[row] as usize];
                open[count] = row as u32;
                count += usize::from(is_other(found[row], codes[row]));
            }
            open.truncate(count);
        }
        found
    }

    /// Each code's entry, and the rows whose codes were new. Those get the next entries, in order.
    pub fn find_or_add(&mut self, codes: &[u64]) -> (Vec<u32>, Vec<u32>) {
        let (mut found, first_new) = (self.find(codes), self.codes.len() as u32);
        if found.iter().fold(true, |all, &entry| all & (entry != NONE)) {
            return (found, Vec::new());
        }
        let (mut rows, buckets) = (positions_where(found.iter(), |&entry| entry == NONE), self.heads.len());
        rows.retain(|&row| {
            let code = codes[row as usize];
            let head = &mut self.heads[self.spread.place(code, buckets)];
            // Only the entries that this call has added are left to look at, and they come first. NONE wraps to zero.
            let mut entry = *head;
            while entry.wrapping_add(1) > first_new {
                if self.codes[entry as usize] == code {
                    found[row as usize] = entry;
                    return false;
                }
                entry = self.links[entry as usize];
            }
            found[row as usize] = self.codes.len() as u32;
            self.links.push(std::mem::replace(head, self.codes.len() as u32));
            self.codes.push(code);
            true
        });
        (found, rows)
    }

    /// Gives `entry` its code. Returns the entry that had the code until now, or `NONE`, and how many others it passed.
    #[inline(always)]
    pub fn link(&mut self, entry: u32, code: u64) -> (u32, usize) {
        let bucket = self.spread.place(code, self.heads.len());
        self.codes[entry as usize] = code;
        self.links[entry as usize] = std::mem::replace(&mut self.heads[bucket], entry);
        let (mut before, mut passed) = (entry, 0);
        loop {
            let other = self.links[before as usize];
            if other == NONE {
                return (NONE, passed);
            }
            if self.codes[other as usize] == code {
                self.links[before as usize] = self.links[other as usize];
                return (other, passed);
            }
            (before, passed) = (other, passed + 1);
        }
    }
}
