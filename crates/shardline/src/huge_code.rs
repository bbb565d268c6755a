//! Has the kernel map the program's code and constants in huge pages.
//!
//! A node that wakes for a small stage runs a little of very many functions, and each page of them is a miss in the
//! TLB. In a virtual machine those misses take more time than the instructions do (journal 1362).

use std::{fs, ops::Range, ptr::without_provenance_mut};

use memory::TheNode;

use crate::{arenas::HUGE_PAGE_BYTES, machine};

/// All of the program is then in the page cache, and not just the part that runs. A tight container has no room for that.
const LEAST_SPARE_BYTES: usize = 1 << 30;

/// The pages stay those of the file, which all nodes on a machine share. A kernel or a file system that cannot do this
/// refuses, and nothing changes.
#[expect(unsafe_code, reason = "nix has no MADV_COLLAPSE; neither advice changes what the memory holds")]
pub fn map_in_huge_pages(budget_bytes: usize) {
    if machine::memory().0 < budget_bytes.saturating_add(LEAST_SPARE_BYTES) {
        return;
    }
    let advise = || {
        for Range { start, end } in own_read_only_mappings().unwrap_or_default() {
            for page in (start.next_multiple_of(HUGE_PAGE_BYTES)..end / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES)
                .step_by(HUGE_PAGE_BYTES)
            {
                unsafe { libc::madvise(without_provenance_mut(page), HUGE_PAGE_BYTES, libc::MADV_HUGEPAGE) };
                // That is enough only for what the page cache does not hold yet.
                unsafe { libc::madvise(without_provenance_mut(page), HUGE_PAGE_BYTES, libc::MADV_COLLAPSE) };
            }
        }
    };
    // It may have to read the whole program from disk.
    memory::spawn_thread("huge-pages", TheNode, advise).ok();
}

fn own_read_only_mappings() -> Option<Vec<Range<usize>>> {
    let (maps, program) = (fs::read_to_string("/proc/self/maps").ok()?, std::env::current_exe().ok()?);
    let range = |line: &str| {
        let (range, rest) = line.split_once(' ')?;
        let (start, end) = range.split_once('-')?;
        let is_wanted = rest.starts_with("r-") && rest.ends_with(program.to_str()?);
        is_wanted.then_some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    Some(maps.lines().filter_map(range).collect())
}
