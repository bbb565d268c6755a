//! A worker keeps the buffers that it has just freed, and uses them for its next batch (journal 1721).
//!
//! Most are too large for jemalloc's own cache, so each would take an arena's lock, and be split off and merged back. The
//! one that was freed last is also the likeliest to be in the processor's cache. A thread keeps nothing while it sleeps.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr::null_mut,
};

use tikv_jemallocator::Jemalloc;

/// The blocks that are kept are larger than the first of these, and no larger than the second.
const SMALL_BYTES: usize = 16 << 10;
const LARGEST_BYTES: usize = 256 << 10;

/// Each class is this much larger than the last. jemalloc tells no two sizes of one class apart, so a block has room for
/// any of them, and may be freed as any.
const STEP_BYTES: usize = 4 << 10;
const CLASSES: usize = (LARGEST_BYTES - SMALL_BYTES) / STEP_BYTES;

/// Every block of these sizes has this alignment, whatever was asked for.
const ALIGN_BYTES: usize = 64;

/// More would not stay in the processor's cache.
const MOST_KEPT_BYTES: usize = 2 << 20;

struct Blocks {
    /// For each class, the block that was freed last. Each starts with the address of the one before it.
    latest: [Cell<*mut u8>; CLASSES],
    room_bytes: Cell<usize>,
    limit_bytes: Cell<usize>,
}

thread_local! {
    // It has no destructor, so it can be used at any point of a thread's life.
    static BLOCKS: Blocks = const {
        Blocks { latest: [const { Cell::new(null_mut()) }; CLASSES], room_bytes: Cell::new(0), limit_bytes: Cell::new(0) }
    };
}

/// Frees all that this thread keeps, and lets it keep so much from now on. It must say zero before it ends.
pub fn keep_at_most(bytes: usize) {
    BLOCKS.with(|blocks| blocks.reset(bytes.min(MOST_KEPT_BYTES)));
}

#[inline]
pub fn take(layout: Layout) -> Option<*mut u8> {
    let class = class_of(layout)?;
    BLOCKS.with(|blocks| blocks.pop(class))
}

/// False if the caller must free the block itself.
///
/// # Safety
///
/// As for giving it back to jemalloc.
#[inline]
pub unsafe fn keep(block: *mut u8, layout: Layout) -> bool {
    let Some(class) = class_of(layout) else { return false };
    BLOCKS.with(|blocks| {
        let (bytes, limit_bytes) = (bytes_of(class), blocks.limit_bytes.get());
        if bytes > limit_bytes / 4 {
            return false;
        }
        // Or sizes that are no longer asked for would keep all the room.
        if bytes > blocks.room_bytes.get() {
            blocks.reset(limit_bytes);
        }
        blocks.room_bytes.update(|room_bytes| room_bytes - bytes);
        // SAFETY: the block is ours, and is aligned and large enough for an address.
        unsafe { block.cast::<*mut u8>().write(blocks.latest[class].replace(block)) };
        true
    })
}

impl Blocks {
    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let block = Some(self.latest[class].get()).filter(|block| !block.is_null())?;
        // SAFETY: `keep` has written that address.
        self.latest[class].set(unsafe { block.cast::<*mut u8>().read() });
        self.room_bytes.update(|room_bytes| room_bytes + bytes_of(class));
        Some(block)
    }

    #[inline(never)]
    fn reset(&self, limit_bytes: usize) {
        for class in (0..CLASSES).take_while(|_| self.room_bytes.get() < self.limit_bytes.get()) {
            while let Some(block) = self.pop(class) {
                // SAFETY: it came from jemalloc, with a size of this class.
                unsafe { Jemalloc.dealloc(block, Layout::from_size_align_unchecked(bytes_of(class), 1)) };
            }
        }
        self.limit_bytes.set(limit_bytes);
        self.room_bytes.set(limit_bytes);
    }
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let last = layout.size().wrapping_sub(1);
    ((SMALL_BYTES..LARGEST_BYTES).contains(&last) && layout.align() <= ALIGN_BYTES)
        .then(|| (last - SMALL_BYTES) / STEP_BYTES)
}

#[inline]
fn bytes_of(class: usize) -> usize {
    SMALL_BYTES + (class + 1) * STEP_BYTES
}

#[cfg(test)]
mod tests {
    use tikv_jemalloc_sys::{MALLOCX_ALIGN, nallocx};

    use super::*;

    #[test]
    fn jemalloc_gives_all_sizes_of_a_class_the_same_aligned_block() {
        for bytes in SMALL_BYTES + 1..=LARGEST_BYTES {
            let class = class_of(Layout::array::<u8>(bytes).unwrap()).unwrap();
            assert!(class < CLASSES);
            assert_eq!(
                [0, MALLOCX_ALIGN(ALIGN_BYTES)].map(|flags| unsafe { nallocx(bytes, flags) }),
                [unsafe { nallocx(bytes_of(class), 0) }; 2]
            );
        }
        let blocks = Vec::from_iter((0..20 * CLASSES).map(|at| Vec::<u8>::with_capacity(bytes_of(at % CLASSES) - 9)));
        assert!(blocks.iter().all(|block| block.as_ptr().addr().is_multiple_of(ALIGN_BYTES)));
    }

    #[test]
    fn a_block_is_used_again_and_cleared_if_asked_and_no_more_than_the_limit_stays() {
        let layout = Layout::array::<u8>(64 << 10).unwrap();
        keep_at_most(4 * layout.size());
        let first = std::hint::black_box(vec![7_u8; 62_000]);
        let address = first.as_ptr();
        drop(first);
        let again = std::hint::black_box(vec![0_u8; 65_000]);
        assert!(again.as_ptr() == address && again.iter().all(|&byte| byte == 0));
        drop(std::hint::black_box(vec![again; 12]));
        let kept = || {
            Vec::from_iter(
                std::iter::from_fn(|| take(layout)).map(|it| unsafe { Vec::from_raw_parts(it, 0, layout.size()) }),
            )
        };
        assert_eq!(kept().len(), 4);
        keep_at_most(0);
        assert!(kept().is_empty());
    }
}
