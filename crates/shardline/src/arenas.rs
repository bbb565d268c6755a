//! A large node gives its workers arenas of their own, which begin in huge pages (journal 1362).

use std::{
    ffi::{CStr, CString},
    ptr::null_mut,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use tikv_jemalloc_sys::{MALLOCX_ALIGN, MALLOCX_ARENA, MALLOCX_TCACHE_NONE, dallocx, mallctl, mallocx};

use crate::allocator::LARGE_ARENA;

pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Each arena keeps free pages of its own. A smaller node cannot spare those, and all its threads share two arenas.
const LEAST_BUDGET_BYTES: usize = 1 << 30;
const BUDGET_BYTES_PER_ARENA: usize = 128 << 20;

/// A huge page is resident whole, though the allocator may believe most of it to be given back. No purge reaches that
/// rest, so only this part of the budget is ever in huge pages. Half of it is for the arena of large blocks.
const HUGE_DIVISOR: usize = 16;

/// Enough for a worker's batches and its smaller hash tables.
const MOST_HUGE_BYTES_PER_ARENA: usize = 128 << 20;

#[derive(Clone)]
pub struct Arenas(Vec<u32>);

impl Arenas {
    pub fn new(threads: usize, budget_bytes: usize) -> Self {
        let count =
            if budget_bytes < LEAST_BUDGET_BYTES { 0 } else { threads.min(budget_bytes / BUDGET_BYTES_PER_ARENA) };
        let half_bytes = budget_bytes / HUGE_DIVISOR / 2;
        if let Some(arena) = (count > 0).then(|| create(half_bytes)).flatten() {
            LARGE_ARENA.store(arena, Relaxed);
        }
        let huge_bytes = |_| (half_bytes / count).min(MOST_HUGE_BYTES_PER_ARENA);
        Self((0..count).map(huge_bytes).filter_map(create).collect())
    }

    /// Gives a function for each of a pool's threads to call when it starts. They take the arenas in turn.
    pub fn dealer(&self) -> impl Fn() + use<> {
        let (arenas, next) = (self.0.clone(), AtomicUsize::new(0));
        move || {
            if !arenas.is_empty() {
                control(c"thread.arena", Some(arenas[next.fetch_add(1, Relaxed) % arenas.len()]));
            }
        }
    }
}

/// An arena prefers its oldest addresses. So those of its first block, which is never touched, serve most later ones.
#[expect(unsafe_code, reason = "jemalloc's safe wrapper has no arenas; the block is ours until it is freed")]
fn create(huge_bytes: usize) -> Option<u32> {
    let arena = control(c"arenas.create", None)?;
    let flags = MALLOCX_ARENA(arena as usize) | MALLOCX_ALIGN(HUGE_PAGE_BYTES) | MALLOCX_TCACHE_NONE;
    let block = unsafe { mallocx(huge_bytes, flags) };
    if !block.is_null() {
        #[cfg(target_os = "linux")]
        unsafe {
            libc::madvise(block, huge_bytes, libc::MADV_HUGEPAGE)
        };
        unsafe { dallocx(block, flags) };
        // Until it is purged, so large a block is not cut up for small ones.
        let purge = CString::new(format!("arena.{arena}.purge")).ok()?;
        unsafe { mallctl(purge.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
    }
    Some(arena)
}

/// Reads one of jemalloc's numbers, and may set it.
#[expect(unsafe_code, reason = "jemalloc is told the size of what it may read and write")]
fn control(name: &CStr, mut new: Option<u32>) -> Option<u32> {
    let (mut old, mut old_bytes) = (0_u32, size_of::<u32>());
    let (new, new_bytes) = new.as_mut().map_or((null_mut(), 0), |new| (std::ptr::from_mut(new), size_of::<u32>()));
    let status = unsafe { mallctl(name.as_ptr(), (&raw mut old).cast(), &raw mut old_bytes, new.cast(), new_bytes) };
    (status == 0).then_some(old)
}
