//! The budget bounds what the kernel sees, so memory that is freed must go back to the kernel. It stays for some
//! seconds, since the next query would have to fault it in again, and the backstop returns it at once when that matters.

use std::{
    ffi::CStr,
    ptr::{null, null_mut},
};

use nix::unistd::{SysconfVar, sysconf};
use server::Backstop;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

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
    Backstop::for_process(budget_bytes, page_bytes as usize, release_free_pages, thread_bytes)
}

#[expect(unsafe_code, reason = "it is read for every expression that is planned, so it cannot be looked up by name")]
fn thread_bytes() -> i64 {
    fn counter(name: &CStr) -> *const u64 {
        let (mut counter, mut length) = (null::<u64>(), size_of::<*const u64>());
        // SAFETY: jemalloc documents both names as read-only pointers to 64-bit integers.
        let failure = unsafe {
            tikv_jemalloc_sys::mallctl(name.as_ptr(), (&raw mut counter).cast(), &raw mut length, null_mut(), 0)
        };
        assert_eq!(failure, 0, "jemalloc has no {name:?}");
        counter
    }
    thread_local! {
        static COUNTERS: [*const u64; 2] = [c"thread.allocatedp", c"thread.deallocatedp"].map(counter);
    }
    // SAFETY: the counters live as long as this thread, and no other thread writes them.
    COUNTERS.with(|[made, freed]| unsafe { made.read_volatile().wrapping_sub(freed.read_volatile()) as i64 })
}

#[expect(unsafe_code, reason = "the safe wrapper has no call for this; it reads and writes none of our memory")]
fn release_free_pages() {
    // Arena 4096 stands for all of them.
    unsafe { tikv_jemalloc_sys::mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}
