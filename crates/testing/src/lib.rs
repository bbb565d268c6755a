//! What the tests of several crates need from the machine: folders that never stall, and a share of its cores and memory.
//!
//! No program depends on it.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests spawn as they like"))]

mod admission;

use std::{
    env,
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
    sync::LazyLock,
};

pub use admission::{Claim, Demand};
use nix::sys::statvfs::{Statvfs, statvfs};
use tempfile::TempDir;

const MEMORY_BACKED: &str = "/dev/shm";

/// The clusters that run at once keep a few GiB there. Containers often have only 64 MiB.
const LEAST_FREE_BYTES: u64 = 8 << 30;

/// A temporary folder for a node's data, in memory if there is room and `TMPDIR` names no other place.
///
/// Where many clusters share a disk, a sync can take seconds. A node then rightly counts as unwell, and a test sees
/// retries and errors that it did not cause.
pub fn scratch_dir() -> TempDir {
    static ROOT: LazyLock<PathBuf> = LazyLock::new(|| {
        let is_usable = env::var_os("TMPDIR").is_none()
            && statvfs(MEMORY_BACKED).is_ok_and(|it| free_bytes(&it) >= LEAST_FREE_BYTES)
            && TempDir::new_in(MEMORY_BACKED).is_ok();
        if is_usable { MEMORY_BACKED.into() } else { env::temp_dir() }
    });
    TempDir::with_prefix_in("shardline-", &*ROOT).unwrap()
}

#[allow(clippy::unnecessary_cast, reason = "the types differ between systems")]
fn free_bytes(of: &Statvfs) -> u64 {
    of.blocks_available() as u64 * of.fragment_size() as u64
}

/// Unpacks a `.tar.xz`, with the permissions of its files.
pub fn unpack(archive: &Path, into: &Path) {
    let mut bytes = Vec::new();
    lzma_rs::xz_decompress(&mut BufReader::new(File::open(archive).unwrap()), &mut bytes).unwrap();
    tar::Archive::new(&bytes[..]).unpack(into).unwrap();
}
