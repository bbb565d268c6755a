//! Preloaded into a node, it takes away disk and memory.
//!
//! Every write fails with ENOSPC below a directory that has a file named `disk-full`. Below one with a file named
//! `no-space`, the disk says that it has no free blocks, or as many MiB of 1,600 as that file says. While there is a file named
//! `ballast.PID` among the gates, the process holds as many MiB as it says, of which the governor knows nothing.

use std::{
    env,
    ffi::{CStr, c_char, c_int, c_void},
    fs,
    path::PathBuf,
    process, thread,
    time::Duration,
};

const ENOSPC: c_int = 28;
const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;

/// `write` ignores the offset, which is passed in a register.
type Write = extern "C" fn(c_int, *const c_void, usize, i64) -> isize;

unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
    fn dlsym(handle: *mut c_void, name: *const c_char) -> Write;
}

fn unless_full(descriptor: c_int, name: &CStr, write: impl FnOnce(Write) -> isize) -> isize {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    if path.is_absolute() && path.ancestors().any(|dir| dir.join("disk-full").exists()) {
        unsafe { *__errno_location() = ENOSPC };
        return -1;
    }
    write(unsafe { dlsym(RTLD_NEXT, name.as_ptr()) })
}

#[unsafe(no_mangle)]
pub extern "C" fn write(descriptor: c_int, bytes: *const c_void, length: usize) -> isize {
    unless_full(descriptor, c"write", |write| write(descriptor, bytes, length, 0))
}

#[unsafe(no_mangle)]
pub extern "C" fn pwrite64(descriptor: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    unless_full(descriptor, c"pwrite64", |write| write(descriptor, bytes, length, offset))
}

#[unsafe(no_mangle)]
pub extern "C" fn statvfs(path: *const c_char, figures: *mut u64) -> c_int {
    const BLOCK_BYTES: usize = 1;
    const BLOCKS: usize = 2;
    const AVAILABLE_BLOCKS: usize = 4;
    let real: extern "C" fn(*const c_char, *mut u64) -> c_int =
        unsafe { std::mem::transmute(dlsym(RTLD_NEXT, c"statvfs".as_ptr())) };
    let (outcome, path) = (real(path, figures), PathBuf::from(unsafe { CStr::from_ptr(path) }.to_str().unwrap()));
    if let Some(free_mib) = path.ancestors().find_map(|dir| fs::read_to_string(dir.join("no-space")).ok()) {
        for (figure, value) in [(BLOCK_BYTES, 1 << 20), (BLOCKS, 1600), (AVAILABLE_BLOCKS, free_mib.parse().unwrap_or(0))] {
            unsafe { *figures.add(figure) = value };
        }
    }
    outcome
}

#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: extern "C" fn() = carry_ballast;

extern "C" fn carry_ballast() {
    let Some(gates) = env::var_os("SHARDLINE_GATES").map(PathBuf::from) else { return };
    thread::spawn(move || {
        let (marker, mut ballast) = (gates.join(format!("ballast.{}", process::id())), Vec::new());
        loop {
            let mib: usize = fs::read_to_string(&marker).ok().and_then(|text| text.parse().ok()).unwrap_or(0);
            if ballast.len() != mib << 20 {
                ballast = std::hint::black_box(vec![1u8; mib << 20]);
            }
            thread::sleep(Duration::from_millis(20));
        }
    });
}
