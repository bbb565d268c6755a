//! Finds groups in an array, where every key column is a dictionary or an integer of a small range.
//!
//! The columns' codes are the digits of one number, the row's *slot*. The array only remembers which group the hash table
//! gave to the first row in each slot. So it decides nothing about equality: two slots may have one group, and it can be
//! forgotten at any time. That happens whenever a batch brings another dictionary, whose codes mean something else.
//!
//! An integer has only one slot. So while the array knows all groups of integer keys, an empty slot is a new key, and
//! the hash table is not even built.
//!
//! If there are too many such numbers, those that occur get their slots from a hash table. That still saves reading texts.

use std::sync::{Arc, Weak};

use arrow::{
    array::{Array, ArrayRef},
    buffer::ScalarBuffer,
};
use model::form;

use crate::{
    buckets::{Buckets, NONE},
    cells::{bounds_of, map_integers, nulls_of},
};

/// Beyond this the array misses the cache as often as the hash table does.
const MOST_SLOTS: usize = 1 << 24;

/// Each row earns this much credit. Clearing `SLOTS_PER_CREDIT` costs one, and filling a slot costs `FILL_PRICE`. Without credit the array
/// is not used, so keys that it cannot help lose little to it.
const CREDIT_PER_ROW: isize = 2;
const SLOTS_PER_CREDIT: usize = 4;
const FILL_PRICE: isize = 4;

/// The first array costs this many times less once two batches agree on its digits, since it is then likely to last.
const FIRST_ARRAY_DISCOUNT: usize = 4;

/// A range of integers is widened by this part at each end, so that later batches seldom fall outside it.
const MARGIN_DIVISOR: u64 = 16;

#[derive(Default)]
pub struct DenseGroups {
    digits: Vec<Digit>,
    /// For each slot: its group, or `NONE`. Empty until there is credit and room for it.
    groups: Vec<u32>,
    /// From a row's number to its slot, if they are not the same.
    sparse: Option<Buckets>,
    credit: isize,
    filled_slots: usize,
    has_had_array: bool,
}

/// How one key column becomes a digit. NULL comes after all of its `values`.
enum Digit {
    /// The weak pointer keeps no entries alive, and yet no other dictionary can get their address.
    Code {
        entries: Weak<dyn Array>,
        values: usize,
    },
    /// Its codes are those of an earlier column, as when both come from one row of a join's table. It adds no digit.
    SameCode {
        entries: Weak<dyn Array>,
        column: usize,
    },
    Integer {
        least: i64,
        values: usize,
    },
}

impl DenseGroups {
    /// For so many rows whose integer keys are expected within these bounds, each less than 2^31 wide.
    pub fn expecting(bounds: &[(i64, i64)], rows: usize) -> Self {
        let digit =
            |&(least, greatest): &(i64, i64)| Digit::Integer { least, values: greatest.abs_diff(least) as usize + 1 };
        Self { digits: bounds.iter().map(digit).collect(), credit: rows as isize * CREDIT_PER_ROW, ..Self::default() }
    }

    pub fn held_bytes(&self) -> usize {
        self.groups.capacity() * size_of::<u32>() + self.sparse.as_ref().map_or(0, Buckets::held_bytes)
    }

    /// Each row's slot, if the array is to be used for these key columns. `has_room` is asked before it allocates.
    pub fn slots_of(&mut self, keys: &[ArrayRef], has_room: impl FnOnce(usize) -> bool) -> Option<ScalarBuffer<u32>> {
        self.credit += keys.first()?.len() as isize * CREDIT_PER_ROW;
        if self.credit < 0 {
            return None;
        }
        let are_new = !self.suits(keys);
        if are_new {
            let digits = (0..keys.len()).map(|at| Digit::new(keys, at, self.digits.get(at))).collect::<Option<_>>();
            (self.digits, self.groups, self.sparse) = (digits.unwrap_or_default(), Vec::new(), None);
            self.filled_slots = 0;
            self.digits.first()?;
        }
        let slots = self.digits.iter().try_fold(1_usize, |slots, digit| slots.checked_mul(digit.base()))?;
        if slots > MOST_SLOTS {
            let has_texts = self.digits.iter().any(|digit| matches!(digit, Digit::Code { .. }));
            return if has_texts && !are_new { self.sparse_slots_of(keys, has_room) } else { None };
        }
        if self.groups.is_empty() {
            let discount = if !are_new && !self.has_had_array { FIRST_ARRAY_DISCOUNT } else { 1 };
            let price = (slots / SLOTS_PER_CREDIT / discount) as isize;
            if price > self.credit || !has_room(slots * size_of::<u32>()) {
                return None;
            }
            (self.groups, self.credit, self.has_had_array) = (vec![NONE; slots], self.credit - price, true);
        }
        self.numbers_of(keys)
    }

    /// Whether the array is new, and telling it of so many older groups costs no more than clearing it did.
    pub fn wants_groups(&self, groups: usize) -> bool {
        self.knows_all(0) && groups * SLOTS_PER_CREDIT <= self.groups.len()
    }

    /// `keys` are those of the groups from `first` on.
    pub fn learn(&mut self, keys: &[ArrayRef], first: usize) {
        if self.suits(keys)
            && let Some(slots) = self.numbers_of(keys)
        {
            slots.iter().zip(first as u32..).for_each(|(&slot, group)| self.groups[slot as usize] = group);
            self.filled_slots += slots.len();
        }
    }

    fn suits(&self, keys: &[ArrayRef]) -> bool {
        !self.digits.is_empty() && self.digits.iter().enumerate().all(|(at, digit)| digit.suits(keys, at))
    }

    fn numbers_of(&self, keys: &[ArrayRef]) -> Option<ScalarBuffer<u32>> {
        let mut digits =
            self.digits.iter().zip(keys).filter_map(|(digit, key)| Some((digit.of(key)?, digit.base() as u32)));
        let (mut slots, _) = digits.next()?;
        for (digit, base) in digits {
            slots = vectors::zip_noting(&slots, &digit, move |slot, digit| (slot * base + digit, 0)).0.into();
        }
        Some(slots)
    }

    fn sparse_slots_of(
        &mut self,
        keys: &[ArrayRef],
        has_room: impl FnOnce(usize) -> bool,
    ) -> Option<ScalarBuffer<u32>> {
        let (rows, held_bytes) = (keys[0].len(), self.held_bytes());
        let sparse = self.sparse.get_or_insert_with(Buckets::empty);
        if self.groups.len() + rows > self.groups.capacity() {
            let capacity = 2 * (self.groups.len() + rows);
            if capacity > MOST_SLOTS || !has_room(held_bytes + capacity * (Buckets::ENTRY_BYTES + size_of::<u32>())) {
                return None;
            }
            sparse.grow(capacity);
            self.groups.reserve_exact(capacity - self.groups.len());
        }
        let mut numbers = vec![0; rows];
        for (digit, key) in self.digits.iter().zip(keys) {
            if let (Some(digits), base) = (digit.of(key), digit.base() as u64) {
                vectors::update(&mut numbers, &digits, move |number, digit| number * base + u64::from(digit));
            }
        }
        let (slots, added) = sparse.find_or_add(&numbers);
        self.groups.resize(self.groups.len() + added.len(), NONE);
        Some(slots.into())
    }

    /// Each slot's group, or `NONE` if it has not been told.
    pub fn groups_of(&self, slots: &[u32]) -> Vec<u32> {
        vectors::gather(&self.groups, slots)
    }

    /// The first row of each slot that has no group. `groups` are what `groups_of` gave, for at least one row.
    pub fn first_rows(&mut self, slots: &[u32], groups: &[u32]) -> Vec<u32> {
        // Where rows come in the order of their keys, most of a batch is new, and nearly all of that repeats its neighbour.
        let changes = vectors::bits_where(&slots[1..], &slots[..slots.len() - 1], |slot, before| slot != before);
        let (mut unknown, mut carried) = (vectors::bits_where(groups, groups, |it, _| it == NONE), 1);
        for (unknown, changes) in unknown.iter_mut().zip(changes.into_iter().chain([0])) {
            *unknown &= changes << 1 | std::mem::replace(&mut carried, changes >> 63);
        }
        let (mut rows, mut count) = (vectors::positions(&unknown), 0);
        for at in 0..rows.len() {
            rows[count] = rows[at];
            count += usize::from(std::mem::take(&mut self.groups[slots[rows[at] as usize] as usize]) == NONE);
        }
        rows.truncate(count);
        rows.iter().for_each(|&row| self.groups[slots[row as usize] as usize] = NONE);
        rows
    }

    /// For so many slots whose groups had to be looked up in the hash table.
    pub fn charge(&mut self, slots: usize) {
        self.credit -= slots as isize * FILL_PRICE;
    }

    /// Whether a slot without a group is surely a new key, in a table of so many groups. An integer has only one slot.
    pub fn knows_all(&self, groups: usize) -> bool {
        self.filled_slots == groups && self.digits.iter().all(|digit| matches!(digit, Digit::Integer { .. }))
    }

    pub fn remember(&mut self, slots: &[u32], rows: &[u32], groups: &[u32]) {
        self.filled_slots += rows.len();
        rows.iter().zip(groups).for_each(|(&row, &group)| self.groups[slots[row as usize] as usize] = group);
    }
}

impl Digit {
    /// For the column at `at`. A range also covers that of the `earlier` digit.
    fn new(keys: &[ArrayRef], at: usize, earlier: Option<&Self>) -> Option<Self> {
        if let Some((_, entries)) = form::as_dictionary(&keys[at]) {
            let (values, entries) = (entries.len(), Arc::downgrade(entries));
            return Some(match (0..at).find(|&column| have_same_codes(&keys[column], &keys[at])) {
                Some(column) => Self::SameCode { entries, column },
                None => Self::Code { entries, values },
            });
        }
        let (mut least, mut greatest) = match (bounds_of(&keys[at]), earlier) {
            (_, Some(digit @ &Self::Integer { least, values })) if digit.suits(keys, at) => {
                return Some(Self::Integer { least, values });
            }
            (bounds, _) => bounds?,
        };
        if let Some(&Self::Integer { least: earlier, values }) = earlier {
            (least, greatest) = (least.min(earlier), greatest.max(earlier + (values as i64 - 1)));
        }
        let margin = greatest.abs_diff(least) / MARGIN_DIVISOR;
        let (least, greatest) = (least.saturating_sub_unsigned(margin), greatest.saturating_add_unsigned(margin));
        let span = Some(greatest.abs_diff(least) as usize).filter(|&span| span < i32::MAX as usize)?;
        Some(Self::Integer { least, values: span + 1 })
    }

    fn suits(&self, keys: &[ArrayRef], at: usize) -> bool {
        let has_entries = |known: &Weak<dyn Array>| {
            form::as_dictionary(&keys[at]).is_some_and(|(_, own)| std::ptr::addr_eq(known.as_ptr(), Arc::as_ptr(own)))
        };
        match *self {
            Self::Code { ref entries, .. } => has_entries(entries),
            Self::SameCode { ref entries, column } => has_entries(entries) && have_same_codes(&keys[column], &keys[at]),
            Self::Integer { least, values } => {
                bounds_of(&keys[at]).is_some_and(|own| own.0 >= least && own.1.abs_diff(least) < values as u64)
            }
        }
    }

    fn base(&self) -> usize {
        match self {
            Self::Code { values, .. } | Self::Integer { values, .. } => values + 1,
            Self::SameCode { .. } => 1,
        }
    }

    /// For a column that it suits.
    fn of(&self, key: &ArrayRef) -> Option<ScalarBuffer<u32>> {
        let digits = match *self {
            Self::Code { .. } => form::as_dictionary(key)?.0.values().clone(),
            Self::SameCode { .. } => return None,
            Self::Integer { least, .. } => map_integers(key, move |value| value.wrapping_sub(least) as u32).into(),
        };
        let Some(nulls) = nulls_of(key) else { return Some(digits) };
        let mut digits = Vec::from(digits);
        form::positions(&!nulls.inner()).into_iter().for_each(|row| digits[row as usize] = self.base() as u32 - 1);
        Some(digits.into())
    }
}

fn have_same_codes(left: &ArrayRef, right: &ArrayRef) -> bool {
    let both = form::as_dictionary(left).zip(form::as_dictionary(right));
    both.is_some_and(|((left, _), (right, _))| left.values() == right.values() && nulls_of(left) == nulls_of(right))
}
