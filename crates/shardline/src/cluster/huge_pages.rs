//! Has the kernel keep the program's code in huge pages, for all nodes that are started from the same file.
//!
//! Where many nodes share a core, each wakes to find its pages gone from the TLB, and a small stage runs a little of very
//! many functions (journal 1701).

use std::{fs, ops::Range, ptr::without_provenance_mut};

use crate::arenas::HUGE_PAGE_BYTES;

/// Fewer nodes gain little, and `top` counts about 20 MB more of these shared pages for each.
const LEAST_NODES: usize = 64;

/// A kernel or a file system that cannot do this refuses, and nothing changes.
#[expect(unsafe_code, reason = "nix has no MADV_COLLAPSE; the advice does not change what the memory holds")]
pub fn prepare_for(nodes: usize) {
    if nodes >= LEAST_NODES
        && let Some(code) = fs::read_to_string("/proc/self/maps").ok().and_then(|maps| own_code(&maps))
    {
        for page in code.start.div_ceil(HUGE_PAGE_BYTES)..code.end / HUGE_PAGE_BYTES {
            let page = without_provenance_mut(page * HUGE_PAGE_BYTES);
            unsafe { libc::madvise(page, HUGE_PAGE_BYTES, libc::MADV_COLLAPSE) };
        }
    }
}

/// The mapping that holds this function.
fn own_code(maps: &str) -> Option<Range<usize>> {
    let addresses = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    maps.lines().filter_map(addresses).find(|mapping| mapping.contains(&(own_code as *const ()).addr()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_the_code_among_the_mappings() {
        let code = own_code(&fs::read_to_string("/proc/self/maps").unwrap()).unwrap();
        assert!(code.contains(&(it_finds_the_code_among_the_mappings as *const ()).addr()));
        assert_eq!(own_code("1000-2000 r-xp 00000000 00:00 0\nnonsense"), None);
    }
}
