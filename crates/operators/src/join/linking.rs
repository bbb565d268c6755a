//! A large table's index, filled by all workers at once.
//!
//! Each worker takes some rows, sorts them by the *region* of the index in which they fall, and locks one region at a
//! time. An atomic exchange for each row would need no sort, but takes several times as long as the two together. The
//! lists here are atomic only so that workers can share them: a lock or the end of a pass orders all that matters.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

use model::{BATCH_ROWS, Error, Result, interrupt::watched};
use parking_lot::Mutex;

use crate::{
    buckets::{NO_CODE, NONE, Spread, repeated, scatter, with_spread},
    workers::side_by_side,
};

/// Enough that two workers seldom want the same one, and few enough that each gets many rows of a step.
const REGIONS: usize = 256;
const STEP_ROWS: usize = 4 * BATCH_ROWS;

/// What is to be made.
pub struct Layout {
    pub rows: usize,
    /// How codes are spread over so many lists of rows.
    pub lists: Option<(Spread, usize)>,
    /// Whether a list may have several codes, as a bucket may.
    pub has_entries: bool,
    /// How codes are spread over the bits of so many words.
    pub filter: Option<(Spread, usize)>,
    /// It gives up at a list with more codes.
    pub most_codes_per_list: usize,
}

pub struct Linked {
    /// The first row of each list.
    pub heads: Vec<u32>,
    /// For each row: the halves of its code, and the first row of the list's next code.
    pub entries: Vec<[u32; 3]>,
    pub words: Vec<u64>,
    /// For each row, the next with the same code. Empty if all codes differ.
    pub next: Vec<u32>,
    /// How many other codes the rows have before them in their lists, in all. It is `usize::MAX` after giving up.
    pub passed: usize,
}

struct Shared {
    layout: Layout,
    heads: Vec<AtomicU32>,
    entries: Vec<[AtomicU32; 3]>,
    words: Vec<AtomicU64>,
    next: OnceLock<Result<Vec<AtomicU32>>>,
    locks: [Lock; REGIONS],
    has_given_up: AtomicBool,
}

/// It has a cache line to itself.
#[derive(Default)]
#[repr(align(64))]
struct Lock(Mutex<()>);

/// `codes_of` gives the codes of some rows.
pub async fn link(
    layout: Layout,
    workers: usize,
    codes_of: impl Fn(Range<usize>) -> Vec<u64> + Send + Sync + 'static,
) -> Result<Linked> {
    let (rows, length) = (layout.rows, |part: Option<(Spread, usize)>| part.map_or(0, |(_, length)| length));
    // Zeros are not written, so each page is first touched, and paid for, by the worker that fills it.
    let shared = Arc::new(Shared {
        heads: vec![0; length(layout.lists)].into_iter().map(AtomicU32::new).collect(),
        entries: vec![[0; 3]; if layout.has_entries { rows } else { 0 }]
            .into_iter()
            .map(|it| it.map(AtomicU32::new))
            .collect(),
        words: vec![0; length(layout.filter)].into_iter().map(AtomicU64::new).collect(),
        next: OnceLock::new(),
        locks: std::array::from_fn(|_| Lock::default()),
        has_given_up: AtomicBool::new(false),
        layout,
    });
    let clear = |shared: &Shared, lists: Range<usize>| {
        shared.heads[lists].iter().for_each(|head| head.store(NONE, Relaxed));
        Ok(())
    };
    pass(&shared, workers, shared.heads.len(), clear).await?;
    pass(&shared, workers, rows, move |shared, rows| shared.add(rows.start, &codes_of(rows))).await?;
    let passed = pass(&shared, workers, shared.entries.len(), Shared::chain_equal_codes).await?;

    let Shared { heads, entries, words, next, .. } =
        Arc::into_inner(shared).ok_or_else(|| Error::internal("a worker outlived its task"))?;
    Ok(Linked {
        heads: heads.into_iter().map(AtomicU32::into_inner).collect(),
        entries: entries.into_iter().map(|entry| entry.map(AtomicU32::into_inner)).collect(),
        words: words.into_iter().map(AtomicU64::into_inner).collect(),
        next: next.into_inner().transpose()?.unwrap_or_default().into_iter().map(AtomicU32::into_inner).collect(),
        passed: passed.into_iter().fold(0, usize::saturating_add),
    })
}

async fn pass<T: Send + 'static>(
    shared: &Arc<Shared>,
    workers: usize,
    count: usize,
    work: impl Fn(&Shared, Range<usize>) -> Result<T> + Send + Sync + 'static,
) -> Result<Vec<T>> {
    let (shared, steps) =
        (shared.clone(), (0..count).step_by(STEP_ROWS).map(|start| start..count.min(start + STEP_ROWS)).collect());
    side_by_side(workers, steps, move |step| work(&shared, step)).await
}

impl Shared {
    /// Puts each of the rows from `first` on at the front of its list.
    fn add(&self, first: usize, codes: &[u64]) -> Result<()> {
        if let Some((spread, words)) = self.layout.filter {
            self.by_regions(codes, spread, words * 64, |_, bit| {
                self.words[bit / 64].store(self.words[bit / 64].load(Relaxed) | 1 << (bit % 64), Relaxed);
            });
        }
        let Some((spread, lists)) = self.layout.lists else { return Ok(()) };
        let mut links = vec![NONE; codes.len()];
        self.by_regions(codes, spread, lists, |at, list| {
            links[at] = self.heads[list].load(Relaxed);
            self.heads[list].store((first + at) as u32, Relaxed);
        });
        if self.layout.has_entries {
            for ((entry, &code), link) in self.entries[first..].iter().zip(codes).zip(links) {
                entry
                    .iter()
                    .zip([code as u32, (code >> 32) as u32, link])
                    .for_each(|(slot, it)| slot.store(it, Relaxed));
            }
        } else if vectors::fold(&links, NONE, u32::min) != NONE {
            self.next()?[first..].iter().zip(links).for_each(|(next, link)| next.store(link, Relaxed));
        }
        Ok(())
    }

    /// Calls `visit` with the position and the place of each code but `NO_CODE`, while nobody else visits its region.
    /// A region starts at a multiple of 64 places.
    fn by_regions(&self, codes: &[u64], spread: Spread, count: usize, mut visit: impl FnMut(usize, usize)) {
        let places = with_spread!(spread, |place| vectors::map(codes, move |code| place(code, count)));
        let shift_bits = (count.next_power_of_two() / REGIONS).max(64).ilog2();
        let region = |at: u32| places[at as usize] >> shift_bits;
        let changes =
            vectors::bits_where(&places[1..], &places[..places.len() - 1], move |a, b| (a ^ b) >> shift_bits != 0);
        // Rows are visited from the last, so that a chain leads forward through memory.
        if vectors::count_ones(&changes) <= 2 * REGIONS {
            let mut end = codes.len();
            for start in vectors::positions(&changes).into_iter().rev().map(|last| last + 1).chain([0]) {
                let _alone = self.locks[region(start)].0.lock();
                let run = start as usize..std::mem::replace(&mut end, start as usize);
                run.rev().filter(|&at| codes[at] != NO_CODE).for_each(|at| visit(at, places[at]));
            }
            return;
        }
        let rows = vectors::positions(&vectors::bits_where(codes, codes, |code, _| code != NO_CODE));
        let (mut order, mut ends) = (vec![0; rows.len()], [0; REGIONS]);
        rows.iter().for_each(|&at| ends[region(at)] += 1);
        ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let starts = ends;
        for at in rows {
            order[ends[region(at)]] = at;
            ends[region(at)] += 1;
        }
        // Workers that all began at one region would queue behind the slowest.
        let first = (scatter(codes[0] ^ codes[codes.len() / 2]) >> 32) as usize;
        for region in (first..first + REGIONS).map(|at| at % REGIONS).filter(|&at| starts[at] < ends[at]) {
            let _alone = self.locks[region].0.lock();
            order[starts[region]..ends[region]].iter().rev().for_each(|&at| visit(at as usize, places[at as usize]));
        }
    }

    /// In each list that starts at one of these rows, leaves one row of each code, and chains the others to it.
    fn chain_equal_codes(&self, rows: Range<usize>) -> Result<usize> {
        let Some((spread, lists)) = self.layout.lists else { return Ok(0) };
        if self.has_given_up.load(Relaxed) {
            return Ok(usize::MAX);
        }
        let link = |row: u32| &self.entries[row as usize][2];
        let code = |row: u32| {
            let [low, high, _] = &self.entries[row as usize];
            u64::from(low.load(Relaxed)) | u64::from(high.load(Relaxed)) << 32
        };
        let mut heads: Vec<_> = (rows.start as u32..rows.end as u32).collect();
        keep(&mut heads, |row| link(row).load(Relaxed) != NONE);
        keep(&mut heads, |row| self.heads[spread.place(code(row), lists)].load(Relaxed) == row);
        // Each code of a list, with its first row and its last so far.
        let (mut codes, mut passed, mut steps) = (Vec::<(u64, u32, u32)>::new(), 0, 0);
        for mut row in heads {
            codes.clear();
            while row != NONE {
                let known = codes.iter().position(|known| known.0 == code(row));
                (passed, steps) = (passed + known.unwrap_or(codes.len()), steps + 1);
                memory::check_every(steps)?;
                match known {
                    Some(at) => self.next()?[std::mem::replace(&mut codes[at].2, row) as usize].store(row, Relaxed),
                    None if codes.len() == self.layout.most_codes_per_list => {
                        self.has_given_up.store(true, Relaxed);
                        return Ok(usize::MAX);
                    }
                    None => codes.push((code(row), row, row)),
                }
                row = link(row).load(Relaxed);
            }
            codes.iter().rfold(NONE, |later, &(_, first, _)| {
                link(first).store(later, Relaxed);
                first
            });
        }
        Ok(passed)
    }

    fn next(&self) -> Result<&[AtomicU32]> {
        let make = || {
            watched(memory::check, || Ok(repeated(NONE, self.layout.rows).into_iter().map(AtomicU32::new).collect()))
        };
        self.next.get_or_init(make).as_deref().map_err(Error::clone)
    }
}

/// As `Vec::retain`, with no branch on `passes`, so that its loads overlap.
fn keep(rows: &mut Vec<u32>, passes: impl Fn(u32) -> bool) {
    *rows = vectors::gather(rows, &crate::buckets::positions_where(rows.iter(), |&row| passes(row)));
}
