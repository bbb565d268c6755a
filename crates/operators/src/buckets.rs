//! The hash table under both join and aggregation: from a 64-bit code to the number of its entry.

use vectors::Clamped;

/// So many are filled or linked in some tens of milliseconds.
const ENTRIES_PER_POLL: usize = 1 << 21;

/// No row, or no group.
pub const NONE: u32 = u32::MAX;

/// The code of a join key that can match nothing.
pub const NO_CODE: u64 = u64::MAX;

/// Four codes in five are then the first in their bucket.
const BUCKETS_PER_ENTRY: usize = 2;

const PREFETCHED_ROWS: usize = 16;

/// A larger table does not stay in a core's own cache, so its heads and entries are asked for this many rows ahead. Vectors
/// load eight at a time, but wait for each eight (journal 3222).
const CACHED_ENTRIES: usize = 1 << 15;
const FAR_AHEAD_ROWS: usize = 48;

/// So many rows tell whether a batch has runs.
const SAMPLED_ROWS: usize = 257;

/// Each bucket is a list of entries. It is never resized behind its owner's back.
///
/// Entries lie in the order of their numbers, and only the heads of the lists are spread out. So the part that is read
/// at random is small, and growing moves nothing else.
pub struct Buckets {
    spread: Spread,
    heads: Vec<u32>,
    entries: Vec<Entry>,
    /// How many of the first entries `find_or_add` has put in their buckets. It links the others when it is next called.
    linked: usize,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Entry {
    code: u64,
    /// The next in its bucket.
    link: u32,
}

/// How codes are spread over some places: buckets, or the bits of a Bloom filter.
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
            Self::Scattered => (((scatter(code) >> 32) * places.min(u32::MAX as usize) as u64) >> 32) as usize,
            Self::InOrder { shift_bits } => ((code >> shift_bits) as usize).min(places - 1),
        }
    }
}

/// Runs `$body` with `Spread::place`, compiled anew for each kind of spread, so that its loops have no branch.
macro_rules! with_spread {
    ($spread:expr, |$place:ident| $body:expr) => {
        match $spread {
            Spread::Scattered => {
                let $place = |code, places| Spread::Scattered.place(code, places);
                $body
            }
            Spread::InOrder { shift_bits } => {
                let $place = move |code, places| Spread::InOrder { shift_bits }.place(code, places);
                $body
            }
        }
    };
}

pub(crate) use with_spread;

/// Spreads any pattern of codes over the high bits. Vectors have no product of 128 bits, so it uses none.
#[inline(always)]
pub fn scatter(code: u64) -> u64 {
    let product = (code ^ code >> 31 ^ 0x2d35_8dcc_aa6c_78a5).wrapping_mul(0x8bb8_4b93_962e_acc9);
    (product ^ product >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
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

/// Each of the `positions`, some time after that one of the `values` was asked for. There is at least one value.
#[inline(always)]
fn asked_ahead<T>(values: &[T], positions: &[u32]) -> impl ExactSizeIterator<Item = u32> {
    positions.iter().enumerate().map(move |(row, &at)| {
        let later = positions[(row + FAR_AHEAD_ROWS).min(positions.len() - 1)];
        vectors::prefetch(values, (later as usize).min(values.len() - 1));
        at
    })
}

impl Buckets {
    pub const ENTRY_BYTES: usize = BUCKETS_PER_ENTRY * size_of::<u32>() + size_of::<Entry>();

    /// Has room for no entry until it grows.
    pub fn empty() -> Self {
        Self::unlinked(0, Self::scattered_over(0))
    }

    /// With entries that are in no bucket until `link` puts them there.
    pub fn unlinked(entries: usize, (spread, buckets): (Spread, usize)) -> Self {
        Self {
            spread,
            heads: repeated(NONE, buckets),
            entries: repeated(Entry { code: 0, link: 0 }, entries),
            linked: 0,
        }
    }

    /// Each entry has the halves of its code, and its link.
    pub fn linked(spread: Spread, heads: Vec<u32>, entries: Vec<[u32; 3]>) -> Self {
        let entry = |[low, high, link]: [u32; 3]| Entry { code: u64::from(low) | u64::from(high) << 32, link };
        Self { spread, heads, entries: entries.into_iter().map(entry).collect(), linked: 0 }
    }

    pub fn scattered_over(entries: usize) -> (Spread, usize) {
        (Spread::Scattered, entries * BUCKETS_PER_ENTRY + 1)
    }

    pub fn held_bytes(&self) -> usize {
        let buckets =
            if self.heads.is_empty() { Self::scattered_over(self.entries.capacity()).1 } else { self.heads.len() };
        buckets * size_of::<u32>() + self.entries.capacity() * size_of::<Entry>()
    }

    /// Only for a table that is filled by `find_or_add` and `add_new`.
    pub fn grow(&mut self, entries: usize) {
        (self.heads, self.linked) = (Vec::new(), 0);
        self.entries.reserve_exact(entries - self.entries.len());
    }

    /// Gives the next entries to codes that are known to be new. A table that gets no others never has buckets at all.
    pub fn add_new(&mut self, codes: &[u64]) {
        self.entries.extend(codes.iter().map(|&code| Entry { code, link: NONE }));
    }

    /// If it is interrupted, the table is of no more use.
    fn link_all(&mut self) {
        if self.heads.is_empty() {
            self.heads = repeated(NONE, Self::scattered_over(self.entries.capacity()).1);
        }
        let heads = &mut self.heads[..];
        for (number, entry) in (self.linked..).zip(&mut self.entries[self.linked..]) {
            if number % ENTRIES_PER_POLL == ENTRIES_PER_POLL - 1 {
                model::interrupt::poll();
            }
            entry.link = std::mem::replace(&mut heads[Spread::Scattered.place(entry.code, heads.len())], number as u32);
        }
    }

    /// Each code's entry, or `NONE`.
    pub fn find(&self, codes: &[u64]) -> Vec<u32> {
        match Runs::of(codes) {
            Some(runs) => runs.for_each_row(&self.find_each(&vectors::gather(codes, &runs.starts))),
            None => self.find_each(codes),
        }
    }

    /// All codes that have not arrived take one step at a time. No load waits for another, so cache misses overlap.
    fn find_each(&self, codes: &[u64]) -> Vec<u32> {
        let (spread, heads, entries) = (self.spread, self.heads.as_slice(), self.entries.as_slice());
        let (firsts, buckets) = (Clamped::new(heads), heads.len());
        let is_far = spread == Spread::Scattered && entries.len() > CACHED_ENTRIES;
        let mut found = match is_far {
            true => {
                let places = vectors::map(codes, move |code| Spread::Scattered.place(code, buckets) as u32);
                Vec::from_iter(asked_ahead(heads, &places).map(|place| firsts.at(place)))
            }
            false => with_spread!(spread, |place| vectors::map(codes, move |code| firsts
                .at_wide(place(code, buckets) as u64))),
        };
        let Some(last) = entries.len().checked_sub(1) else { return found };
        let is_other = move |at: u32, code: u64| (at != NONE) & ({ entries[last.min(at as usize)].code } != code);
        let all = Clamped::new(entries);
        let mut open = match is_far {
            true => positions_where(asked_ahead(entries, &found).zip(codes), |(at, &code)| is_other(at, code)),
            false => vectors::positions(&vectors::bits_where(&found, codes, move |at, code| {
                (at != NONE) & ({ all.at(at).code } != code)
            })),
        };
        while !open.is_empty() {
            let (rows, found, mut count) = (open.as_mut_slice(), &mut found[..codes.len()], 0);
            for at in 0..rows.len() {
                let row = rows[at] as usize;
                found[row] = entries[found[row] as usize].link;
                rows[count] = row as u32;
                count += usize::from(is_other(found[row], codes[row]));
            }
            open.truncate(count);
        }
        found
    }

    /// Each code's entry, and the rows whose codes were new. Those get the next entries, in order.
    pub fn find_or_add(&mut self, codes: &[u64]) -> (Vec<u32>, Vec<u32>) {
        self.link_all();
        let found_and_added = match Runs::of(codes) {
            Some(runs) => {
                let (found, added) = self.find_or_add_each(&vectors::gather(codes, &runs.starts));
                (runs.for_each_row(&found), vectors::gather(&runs.starts, &added))
            }
            None => self.find_or_add_each(codes),
        };
        self.linked = self.entries.len();
        found_and_added
    }

    fn find_or_add_each(&mut self, codes: &[u64]) -> (Vec<u32>, Vec<u32>) {
        let first_new = self.entries.len() as u32;
        let mut found = if first_new == 0 { vec![NONE; codes.len()] } else { self.find_each(codes) };
        if !has_none(&found) {
            return (found, Vec::new());
        }
        let (mut rows, buckets) =
            (vectors::positions(&vectors::bits_where(&found, &found, |at, _| at == NONE)), self.heads.len());
        let codes = vectors::gather(codes, &rows);
        let places = vectors::map(&codes, move |code| Spread::Scattered.place(code, buckets) as u32);
        let (heads, mut entries, mut added) = (&mut self.heads[..], std::mem::take(&mut self.entries), 0);
        'rows: for (at, (&code, &place)) in codes.iter().zip(&places).enumerate() {
            vectors::prefetch(heads, places.get(at + PREFETCHED_ROWS).map_or(0, |&place| place as usize));
            let (row, head) = (rows[at], &mut heads[place as usize]);
            // Only the entries that this call has added are left to look at, and they come first. NONE wraps to zero.
            let mut number = *head;
            while number.wrapping_add(1) > first_new {
                let entry = entries[number as usize];
                if entry.code == code {
                    found[row as usize] = number;
                    continue 'rows;
                }
                number = entry.link;
            }
            let number = entries.len() as u32;
            entries.push(Entry { code, link: std::mem::replace(head, number) });
            (found[row as usize], rows[added]) = (number, row);
            added += 1;
        }
        self.entries = entries;
        rows.truncate(added);
        (found, rows)
    }

    /// Gives codes to the entries from `first` on, the last one first, and leaves out those with `NO_CODE`. Each takes
    /// the place of the entry that had its code, and for each that one or `NONE` is returned.
    ///
    /// `is_crowded` hears how many other codes each entry passed, and may end it all.
    pub fn link(&mut self, first: usize, codes: &[u64], mut is_crowded: impl FnMut(usize) -> bool) -> Option<Vec<u32>> {
        let (spread, heads, entries) = (self.spread, self.heads.as_mut_slice(), self.entries.as_mut_slice());
        for (at, (entry, &code)) in entries[first..][..codes.len()].iter_mut().zip(codes).enumerate().rev() {
            let head = &mut heads[spread.place(code, heads.len())];
            *entry =
                Entry { code, link: if code == NO_CODE { NONE } else { std::mem::replace(head, (first + at) as u32) } };
        }
        let mut replaced = vec![NONE; codes.len()];
        for at in positions_where(entries[first..][..codes.len()].iter(), |entry| entry.link != NONE).into_iter().rev()
        {
            let (mut before, code, mut passed) = (first + at as usize, codes[at as usize], 0);
            while let other = entries[before].link
                && other != NONE
            {
                if entries[other as usize].code == code {
                    (entries[before].link, replaced[at as usize]) = (entries[other as usize].link, other);
                    break;
                }
                (before, passed) = (other as usize, passed + 1);
            }
            if is_crowded(passed) {
                return None;
            }
        }
        Some(replaced)
    }
}

/// Rows often come in runs of one key, as the lines of an order do. Only the first of each is then looked up.
struct Runs {
    starts: Vec<u32>,
    /// A bit for each row, set if the next one starts a run.
    ends: Vec<u64>,
    rows: usize,
}

impl Runs {
    /// None unless they are at least two rows long on average. The first rows spare most batches a pass over all.
    fn of(codes: &[u64]) -> Option<Self> {
        let ends_if_few = |codes: &[u64]| {
            let ends = vectors::bits_where(codes.get(1..)?, &codes[..codes.len() - 1], |next, code| next != code);
            (ends.iter().map(|word| word.count_ones() as usize).sum::<usize>() <= codes.len() / 2).then_some(ends)
        };
        ends_if_few(&codes[..codes.len().min(SAMPLED_ROWS)])?;
        let mut ends = ends_if_few(codes)?;
        let starts = [0].into_iter().chain(vectors::positions(&ends).into_iter().map(|end| end + 1)).collect();
        ends.push(0);
        Some(Self { starts, ends, rows: codes.len() })
    }

    fn for_each_row(&self, of_runs: &[u32]) -> Vec<u32> {
        vectors::gather(of_runs, &vectors::ranks(&self.ends)[..self.rows])
    }
}

/// Unlike `contains`, it is done a vector at a time.
pub fn has_none(numbers: &[u32]) -> bool {
    vectors::fold(numbers, 0, u32::max) == NONE
}

/// As `vec![value; count]`, which would take seconds on a large node without a poll.
pub fn repeated<T: Clone>(value: T, count: usize) -> Vec<T> {
    let mut values = Vec::with_capacity(count);
    while count - values.len() > ENTRIES_PER_POLL {
        values.resize(values.len() + ENTRIES_PER_POLL, value.clone());
        model::interrupt::poll();
    }
    values.resize(count, value);
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_finds_its_own_codes_and_no_others_on_both_sides_of_the_size_of_the_cache() {
        let (mut buckets, step) = (Buckets::empty(), CACHED_ENTRIES as u32 / 3);
        buckets.grow(6 * step as usize);
        for end in (1..=6).map(|steps| steps * step) {
            let codes = Vec::from_iter((0..u64::from(end)).map(|number| 2 * number));
            assert_eq!(buckets.find_or_add(&codes), (Vec::from_iter(0..end), Vec::from_iter(end - step..end)));
            let found = buckets.find(&Vec::from_iter(0..2 * u64::from(end)));
            assert!(found.into_iter().eq((0..end).flat_map(|entry| [entry, NONE])));
            assert!(buckets.find(&[]).is_empty());
        }
    }
}
