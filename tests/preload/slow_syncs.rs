//! Preloaded into a node, it makes every sync take a second below a directory that has a file named `syncs-crawl`.

use std::ffi::{c_char, c_int, c_void};

const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> extern "C" fn(c_int) -> c_int;
}

#[unsafe(no_mangle)]
pub extern "C" fn fsync(descriptor: c_int) -> c_int {
    let path = std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    if path.ancestors().any(|dir| dir.join("syncs-crawl").exists()) {
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    unsafe { dlsym(RTLD_NEXT, c"fsync".as_ptr())(descriptor) }
}

#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
