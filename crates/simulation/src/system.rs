//! The few calls into the C library through which chance reaches a node, and through which it makes data durable.
//!
//! Defining them here catches every caller: our code, tokio's timers and `select!`, Raft's election timeouts, the order
//! of a `HashMap`, redb. Seams in our own crates could reach only the first, and each new call would be a leak.
#![expect(unsafe_code, reason = "the C library can only be replaced through its own interface")]

use std::{
    collections::BTreeMap,
    ffi::{CStr, OsStr},
    fs::File,
    mem::ManuallyDrop,
    os::{fd::FromRawFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use model::hash::remix;
use nix::libc::{self, c_char, c_int, c_uint, c_void, clockid_t, off64_t, timespec};
use parking_lot::Mutex;

use crate::disk;

/// Until this is set, as in the process that runs the seeds, every call goes to the kernel.
static SIMULATED: AtomicBool = AtomicBool::new(false);
static SEED: AtomicU64 = AtomicU64::new(0);
static BYTES_DRAWN: AtomicU64 = AtomicU64::new(0);
static STEADY_MICROS: AtomicU64 = AtomicU64::new(0);
static WALL_MICROS: AtomicU64 = AtomicU64::new(0);

/// There is no way back, which is why each seed has a process.
pub fn take_over(seed: u64) {
    SEED.store(seed, SeqCst);
    SIMULATED.store(true, SeqCst);
}

/// What `Instant` and `SystemTime` read from now on.
pub fn set_clocks(steady: Duration, wall: Duration) {
    STEADY_MICROS.store(steady.as_micros() as u64, SeqCst);
    WALL_MICROS.store(wall.as_micros() as u64, SeqCst);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    if !SIMULATED.load(SeqCst) {
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, time) } as c_int;
    }
    let micros = if clock == libc::CLOCK_REALTIME { &WALL_MICROS } else { &STEADY_MICROS }.load(SeqCst) as i64;
    unsafe { time.write(timespec { tv_sec: micros / 1_000_000, tv_nsec: micros % 1_000_000 * 1000 }) };
    0
}

/// The disk of each of these folders says that it has so many bytes free, of `SMALL_DISK_BYTES`.
pub static FREE_BYTES: Mutex<BTreeMap<PathBuf, u64>> = Mutex::new(BTreeMap::new());
pub const SMALL_DISK_BYTES: u64 = 400 << 20;

#[unsafe(no_mangle)]
unsafe extern "C" fn statvfs(path: *const c_char, figures: *mut libc::statvfs) -> c_int {
    let outcome = unsafe { libc::statvfs64(path, figures.cast()) };
    let path = Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()));
    if let Some((_, &free_bytes)) = FREE_BYTES.lock().iter().find(|(dir, _)| outcome == 0 && path.starts_with(dir)) {
        let figures = unsafe { &mut *figures };
        (figures.f_frsize, figures.f_blocks, figures.f_bavail) = (1, SMALL_DISK_BYTES, free_bytes);
    }
    outcome
}

/// In virtual time, computing takes none.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrusage(who: c_int, usage: *mut libc::rusage) -> c_int {
    if !SIMULATED.load(SeqCst) {
        return unsafe { libc::syscall(libc::SYS_getrusage, who, usage) } as c_int;
    }
    unsafe { usage.write_bytes(0, 1) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, length: usize, flags: c_uint) -> isize {
    if !SIMULATED.load(SeqCst) {
        return unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) } as isize;
    }
    for at in 0..length {
        let byte = remix(remix(BYTES_DRAWN.fetch_add(1, SeqCst), 0), SEED.load(SeqCst)) as u8;
        unsafe { buffer.cast::<u8>().add(at).write(byte) };
    }
    length as isize
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fsync(descriptor: c_int) -> c_int {
    if !SIMULATED.load(SeqCst) {
        return unsafe { libc::syscall(libc::SYS_fsync, descriptor) } as c_int;
    }
    if disk::sync(&ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) })) {
        return 0;
    }
    nix::errno::Errno::EIO.set();
    -1
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    unsafe { fsync(descriptor) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, bytes: *const c_void, length: usize, offset: off64_t) -> isize {
    if SIMULATED.load(SeqCst) {
        disk::overwriting(&ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) }), offset as u64, length);
    }
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, bytes, length, offset) as isize }
}
