//! Preloaded into a node, it makes calls on files wait, for as long as a directory above the file has a marker.
//!
//! With `disk-hangs`, every write and sync waits. With `NAME-stuck`, the threads of that name wait when they read a
//! segment or append to one, which leaves the disk's probe alone. With `catalog-stuck` in the node's directory, the
//! catalog's threads do not wake once they have gone to sleep. With `reads-hang`, every read at an offset waits.
//! With `syncs-hang`, the syncs of files wait, but for those of the probe.

use std::{
    env,
    ffi::{CStr, c_char, c_int, c_void},
    fs, mem,
    path::Path,
    thread,
    time::Duration,
};

const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;

/// Each function ignores the arguments that it does not have, which are passed in registers.
type Call = extern "C" fn(c_int, *const c_void, usize, i64) -> isize;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> Call;
    fn pthread_self() -> usize;
    fn pthread_getname_np(thread: usize, name: *mut c_char, length: usize) -> c_int;
}

fn thread_name() -> String {
    let mut name = [0; 16];
    unsafe { pthread_getname_np(pthread_self(), name.as_mut_ptr(), name.len()) };
    unsafe { CStr::from_ptr(name.as_ptr()) }.to_string_lossy().into()
}

#[unsafe(no_mangle)]
pub extern "C" fn syscall(number: usize, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
    const FUTEX: usize = if cfg!(target_arch = "x86_64") { 202 } else { 98 };
    const WAITS: [usize; 2] = [0, 9];
    let real: extern "C" fn(usize, usize, usize, usize, usize, usize, usize) -> isize =
        unsafe { mem::transmute(dlsym(RTLD_NEXT, c"syscall".as_ptr())) };
    // They are the only threads of a node that go by tokio's default name.
    if number == FUTEX && WAITS.contains(&(b & 0x7f)) && thread_name().starts_with("tokio-") {
        while env::args_os().any(|argument| Path::new(&argument).join("catalog-stuck").exists()) {
            thread::sleep(Duration::from_millis(20));
        }
    }
    real(number, a, b, c, d, e, f)
}

fn after_wait(descriptor: c_int, name: &CStr, writes: bool) -> Call {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    let mut markers = Vec::from_iter(writes.then(|| "disk-hangs".to_owned()));
    if !path.ends_with("probe") && [c"write", c"pread64"].contains(&name) {
        markers.push(format!("{}-stuck", thread_name()));
    }
    markers.extend((name == c"pread64").then(|| "reads-hang".to_owned()));
    if [c"fsync", c"fdatasync"].contains(&name) && path.is_file() && !path.ends_with("probe") {
        markers.push("syncs-hang".to_owned());
    }
    while path.is_absolute() && path.ancestors().any(|dir| markers.iter().any(|marker| dir.join(marker).exists())) {
        thread::sleep(Duration::from_millis(20));
    }
    unsafe { dlsym(RTLD_NEXT, name.as_ptr()) }
}

macro_rules! calls {
    ($($function:ident $name:literal $writes:literal;)*) => {$(
        #[unsafe(no_mangle)]
        pub extern "C" fn $function(descriptor: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
            after_wait(descriptor, $name, $writes)(descriptor, bytes, length, offset)
        }
    )*};
}

calls! {
    write c"write" true;
    pwrite64 c"pwrite64" true;
    fsync c"fsync" true;
    fdatasync c"fdatasync" true;
    pread64 c"pread64" false;
}
