//! Preloaded into a node, it plays a disk that has gone bad below the kernel's cache.
//!
//! A file `NAME.disk` has what the disk holds for `NAME`. Readers see that only once the cache has been told to forget `NAME`.

use std::{ffi::c_int, fs};

const POSIX_FADV_DONTNEED: c_int = 4;

#[unsafe(no_mangle)]
pub extern "C" fn posix_fadvise(descriptor: c_int, _offset: i64, _length: i64, advice: c_int) -> c_int {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    if advice == POSIX_FADV_DONTNEED && let Ok(on_disk) = fs::read(path.with_extension("disk")) {
        fs::write(&path, on_disk).and_then(|()| fs::remove_file(path.with_extension("disk"))).unwrap();
    }
    0
}
