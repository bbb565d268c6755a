//! The budget bounds what the kernel sees, so memory that is freed must go back to the kernel. It stays for some
//! seconds, since the next query would have to fault it in again, and the backstop returns it at once when that matters.

#[expect(unsafe_code, reason = "an allocator has no safe interface")]
pub mod recent_blocks;

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ffi::CStr,
    ptr::null_mut,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use memory::{Allocator, Backstop};
use nix::unistd::{SysconfVar, sysconf};
use tikv_jemalloc_sys::{MALLOCX_ALIGN, MALLOCX_ARENA, MALLOCX_TCACHE_NONE, MALLOCX_ZERO};
use tikv_jemallocator::Jemalloc;

/// Blocks of this size come from one arena, whichever thread asks. The next table then finds the pages of the last, which
/// it would seldom do among one arena for each worker (journal 2842).
const LARGE_BYTES: usize = 1 << 20;

/// It is the first arena, unless the node is large enough to make one for them.
pub static LARGE_ARENA: AtomicU32 = AtomicU32::new(0);

/// Charges every allocation to the statement that is running on the thread.
struct Charging;

#[global_allocator]
static ALLOCATOR: Charging = Charging;

// SAFETY: every block is one of jemalloc's, of the class that was asked for, and the counting neither allocates nor unwinds.
#[expect(unsafe_code, reason = "an allocator has no safe interface")]
unsafe impl GlobalAlloc for Charging {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        memory::allocating(layout.size());
        recent_blocks::take(layout)
            .or_else(|| large_block(layout, 0))
            .unwrap_or_else(|| unsafe { Jemalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        memory::allocating(layout.size());
        let Some(block) = recent_blocks::take(layout) else {
            return large_block(layout, MALLOCX_ZERO).unwrap_or_else(|| unsafe { Jemalloc.alloc_zeroed(layout) });
        };
        unsafe { block.write_bytes(0, layout.size()) };
        block
    }

    #[inline]
    unsafe fn realloc(&self, old: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        // A block that grows may be moved, and for that moment its contents are there twice.
        let asked_bytes = new_bytes.checked_sub(layout.size()).map_or(0, |more_bytes| more_bytes.max(layout.size()));
        memory::allocating(asked_bytes);
        memory::freed(asked_bytes + layout.size() - new_bytes);
        match large_flags(new_bytes, layout.align()) {
            Some(flags) => unsafe { tikv_jemalloc_sys::rallocx(old.cast(), new_bytes, flags).cast() },
            None => unsafe { Jemalloc.realloc(old, layout, new_bytes) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        memory::freed(layout.size());
        if !unsafe { recent_blocks::keep(old, layout) } {
            unsafe { Jemalloc.dealloc(old, layout) }
        }
    }
}

#[inline]
fn large_flags(bytes: usize, align_bytes: usize) -> Option<i32> {
    (bytes >= LARGE_BYTES)
        .then(|| MALLOCX_ARENA(LARGE_ARENA.load(Relaxed) as usize) | MALLOCX_ALIGN(align_bytes) | MALLOCX_TCACHE_NONE)
}

#[inline]
#[expect(unsafe_code, reason = "the size is not zero, and the arena exists")]
fn large_block(layout: Layout, more_flags: i32) -> Option<*mut u8> {
    let flags = large_flags(layout.size(), layout.align())?;
    Some(unsafe { tikv_jemalloc_sys::mallocx(layout.size(), flags | more_flags).cast() })
}

/// Each arena keeps free pages of its own, and the default is four arenas for each core of the machine, however
/// small the node. Without the background thread, an idle node would never give its free pages back.
/// A huge page would be resident whole for the sake of a few bytes.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "jemalloc reads this symbol before main, when no call could reach it")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: Option<&u8> =
    b"narenas:2,dirty_decay_ms:10000,muzzy_decay_ms:0,thp:never,background_thread:true,max_background_threads:1\0"
        .first();

pub fn backstop(budget_bytes: usize) -> Option<Backstop> {
    #[cfg(target_env = "gnu")]
    restrain_malloc();
    let page_bytes = sysconf(SysconfVar::PAGE_SIZE).ok()??;
    Backstop::for_process(budget_bytes, page_bytes as usize, Allocator { free_bytes, release_free_pages })
}

/// jemalloc also counts pages that were never touched, both as free and as in use. So the lower of two figures is taken.
#[expect(unsafe_code, reason = "jemalloc is told the size of what it may read")]
fn free_bytes(resident_bytes: usize) -> usize {
    // Its statistics are those of the last epoch.
    let mut epoch = 1_u64;
    unsafe {
        tikv_jemalloc_sys::mallctl(c"epoch".as_ptr(), null_mut(), null_mut(), (&raw mut epoch).cast(), size_of::<u64>())
    };
    let [page_bytes, free_pages, used_pages] =
        [c"arenas.page", c"stats.arenas.4096.pdirty", c"stats.arenas.4096.pactive"].map(read_word);
    (free_pages * page_bytes).min(resident_bytes.saturating_sub(used_pages * page_bytes))
}

/// Libraries in C, such as Zstandard, use glibc's allocator. Once that has freed a large block, it keeps blocks of that size
/// for good, in an arena for each thread. Limits that are set stay as they are.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "it only sets numbers, under the allocator's lock")]
fn restrain_malloc() {
    for (limit, value) in [(libc::M_ARENA_MAX, 2), (libc::M_MMAP_THRESHOLD, 2 << 20), (libc::M_TRIM_THRESHOLD, 2 << 20)]
    {
        unsafe { libc::mallopt(limit, value) };
    }
}

#[expect(unsafe_code, reason = "the safe wrapper has no call for this; it reads and writes none of our memory")]
fn release_free_pages() {
    // Arena 4096 stands for all of them.
    unsafe { tikv_jemalloc_sys::mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// After a burst, a thread may not reach its limit for minutes. So it gives back even this little after this long.
const TRICKLE_BYTES: u64 = 32 << 10;
const KEPT_FOR: Duration = Duration::from_secs(5);

/// For a thread that is about to sleep. The blocks in its cache and the used part of its stack stay resident for as long as it
/// does, and no other thread can give them back. So it does, if it has allocated and freed more than this since the last time.
#[expect(unsafe_code, reason = "the safe wrapper has no call for this; it reads and writes none of our memory")]
pub fn release_thread_memory(after_bytes: usize) {
    thread_local!(static RELEASED_AT_BYTES: Cell<u64> = const { Cell::new(0) });
    thread_local!(static RELEASED_AT: Cell<Instant> = Cell::new(Instant::now()));
    // Asking jemalloc by name at every sleep took longer than a small message does.
    thread_local!(static COUNTERS: [*const u64; 2] = [c"thread.allocatedp", c"thread.deallocatedp"].map(counter));
    // SAFETY: the counters are this thread's own, and live as long as it does.
    let read = |&counter: &*const u64| if counter.is_null() { 0 } else { unsafe { counter.read_volatile() } };
    let moved_bytes: u64 = COUNTERS.with(|counters| counters.iter().map(read).sum());
    let since_bytes = moved_bytes - RELEASED_AT_BYTES.get();
    if since_bytes > after_bytes as u64 || since_bytes > TRICKLE_BYTES && RELEASED_AT.get().elapsed() > KEPT_FOR {
        RELEASED_AT.set(Instant::now());
        RELEASED_AT_BYTES.set(moved_bytes);
        unsafe { tikv_jemalloc_sys::mallctl(c"thread.tcache.flush".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
        release_stack();
    }
}

fn counter(name: &CStr) -> *const u64 {
    std::ptr::with_exposed_provenance(read_word(name))
}

/// A size or an address, or zero if jemalloc has none by that name.
#[expect(unsafe_code, reason = "jemalloc is told the size of what it may write")]
fn read_word(name: &CStr) -> usize {
    let (mut value, mut size) = (0, size_of::<usize>());
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), (&raw mut value).cast(), &raw mut size, null_mut(), 0) };
    value
}

#[expect(unsafe_code, reason = "the pages are this thread's own, and no frame is in them")]
fn release_stack() {
    /// A multiple of every page size, and far more than this function and a signal handler use below `here`.
    const MARGIN_BYTES: usize = 64 << 10;
    let Some(left_bytes) = stacker::remaining_stack() else { return };
    let here = (&raw const left_bytes).addr();
    let start = (here - left_bytes + MARGIN_BYTES).next_multiple_of(MARGIN_BYTES);
    let end = (here - MARGIN_BYTES) / MARGIN_BYTES * MARGIN_BYTES;
    if start < end {
        unsafe { libc::madvise(std::ptr::without_provenance_mut(start), end - start, libc::MADV_DONTNEED) };
    }
}
