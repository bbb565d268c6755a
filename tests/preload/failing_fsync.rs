//! Preloaded into a node, it makes every sync fail with EIO below a directory that has a file named `fsync-fails`.

use std::ffi::{c_char, c_int, c_void};

const EIO: c_int = 5;
const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;

unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
    fn dlsym(handle: *mut c_void, name: *const c_char) -> extern "C" fn(c_int) -> c_int;
}

#[unsafe(no_mangle)]
pub extern "C" fn fsync(descriptor: c_int) -> c_int {
    let path = std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    if path.ancestors().any(|dir| dir.join("fsync-fails").exists()) {
        unsafe { *__errno_location() = EIO };
        return -1;
    }
    unsafe { dlsym(RTLD_NEXT, c"fsync".as_ptr())(descriptor) }
}

#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
