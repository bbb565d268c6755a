//! The budget bounds what the kernel sees, so memory that is freed must go back to the kernel. It stays for some
//! seconds, since the next query would have to fault it in again, and the backstop returns it at once when that matters.

use std::{
    alloc::{GlobalAlloc, Layout},
    ptr::null_mut,
};

use memory::Backstop;
use nix::unistd::{SysconfVar, sysconf};
use tikv_jemallocator::Jemalloc;

/// Charges every allocation to the statement that is running on the thread.
struct Charging;

#[global_allocator]
static ALLOCATOR: Charging = Charging;

// SAFETY: every call is passed on unchanged, and the counting neither allocates nor unwinds.
#[expect(unsafe_code, reason = "an allocator has no safe interface")]
unsafe impl GlobalAlloc for Charging {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        memory::allocating(layout.size());
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        memory::allocating(layout.size());
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, old: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        // A block that grows may be moved, and for that moment its contents are there twice.
        let asked_bytes = new_bytes.checked_sub(layout.size()).map_or(0, |more_bytes| more_bytes.max(layout.size()));
        memory::allocating(asked_bytes);
        memory::freed(asked_bytes + layout.size() - new_bytes);
        unsafe { Jemalloc.realloc(old, layout, new_bytes) }
    }

    #[inline]
    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        memory::freed(layout.size());
        unsafe { Jemalloc.dealloc(old, layout) }
    }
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
    let page_bytes = sysconf(SysconfVar::PAGE_SIZE).ok()??;
    Backstop::for_process(budget_bytes, page_bytes as usize, release_free_pages)
}

#[expect(unsafe_code, reason = "the safe wrapper has no call for this; it reads and writes none of our memory")]
fn release_free_pages() {
    // Arena 4096 stands for all of them.
    unsafe { tikv_jemalloc_sys::mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}
