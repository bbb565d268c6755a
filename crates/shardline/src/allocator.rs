//! The budget bounds what the kernel sees, so memory that is freed must go back to the kernel promptly.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Each arena keeps free pages of its own, and the default is four arenas for each core of the machine, however
/// small the node. Without the background thread, an idle node would never give its free pages back.
/// A huge page would be resident whole for the sake of a few bytes.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "jemalloc reads this symbol before main, when no call could reach it")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: Option<&u8> =
    b"narenas:2,dirty_decay_ms:500,muzzy_decay_ms:0,thp:never,background_thread:true,max_background_threads:1\0"
        .first();
