//! Where the command's memory comes from. `journal/memory-0.4.md` has the measurements.
//!
//! Pieces are made on one thread and freed on another, at which mimalloc is far quicker than glibc. But
//! mimalloc keeps larger objects apart by size and by thread, so that what one frees is of little use to
//! another. Those are few, and go to glibc, where a node's threads share one heap.
//!
//! Both heaps lie on huge pages where the system allows that, because a node that shares its core finds the TLB cold
//! in each turn. `journal/work-by-the-run.md` has the gain.
#![expect(unsafe_code, reason = "an allocator, and glibc's settings, have no safe interface")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::time::Duration;

use mimalloc::MiMalloc;

/// The most that mimalloc puts into its small pages. No other system's allocator was measured, so none is used.
const MOST_SMALL: usize = if cfg!(target_env = "gnu") { 10 << 10 } else { usize::MAX };
/// How long a node keeps freed memory. Given back between blocks, it costs 2,000 page faults for each.
const KEEP: Duration = Duration::from_secs(600);
/// About what the heap grows by over the first few blocks of 8 MiB.
const WARM_MIB: usize = 40;

#[global_allocator]
static ALLOCATOR: BySize = BySize;

struct BySize;

fn is_small(size: usize) -> bool {
    size <= MOST_SMALL
}

// SAFETY: Callers give an object's present size with every call, so it always returns to the allocator that made it.
unsafe impl GlobalAlloc for BySize {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let small = is_small(layout.size());
        // SAFETY: Both have the contract that our caller keeps.
        unsafe { if small { MiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let small = is_small(layout.size());
        // SAFETY: Both have the contract that our caller keeps.
        unsafe { if small { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) } }
    }

    #[inline]
    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        let small = is_small(layout.size());
        // SAFETY: The size names the allocator that made the object.
        unsafe { if small { MiMalloc.dealloc(old, layout) } else { System.dealloc(old, layout) } }
    }

    #[inline]
    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: The old size names the allocator that made the object. The caller promises that the new size makes
        // a valid layout. The copy fits both objects, which are distinct, and the old one stays if there is no new one.
        unsafe {
            match (is_small(layout.size()), is_small(size)) {
                (true, true) => MiMalloc.realloc(old, layout, size),
                (false, false) => System.realloc(old, layout, size),
                _ => {
                    let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !new.is_null() {
                        new.copy_from_nonoverlapping(old, layout.size().min(size));
                        self.dealloc(old, layout);
                    }
                    new
                }
            }
        }
    }
}

/// Has all threads share one heap, and keep what they free. Call it before a second thread starts.
pub fn set_up_for_node() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, KEEP.as_millis() as _);
    // Objects of 32 MiB or more are mapped one by one. glibc allows no higher threshold.
    #[cfg(target_env = "gnu")]
    for (option, value) in
        [(libc::M_ARENA_MAX, 1), (libc::M_MMAP_THRESHOLD, 32 << 20), (libc::M_TRIM_THRESHOLD, -1)]
    {
        // SAFETY: It takes only numbers, and refuses those that it cannot use.
        unsafe { libc::mallopt(option, value) };
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    ask_for_huge_pages();
}

/// Grows glibc's heap by as much as a node at the target load needs, and asks for huge pages there. Only the part that
/// comes into use takes memory. mimalloc asks by itself.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn ask_for_huge_pages() {
    const HUGE_PAGE: usize = 2 << 20;
    // SAFETY: With an increment of zero `sbrk` only says where the heap ends.
    let heap_end = || unsafe { libc::sbrk(0) };
    let start = heap_end().map_addr(|end| end.next_multiple_of(HUGE_PAGE));
    // Larger objects would be mapped outside the heap.
    std::hint::black_box([(); 4].map(|()| Vec::<u8>::with_capacity(30 << 20)));
    let len = heap_end().addr().saturating_sub(start.addr());
    // SAFETY: This advice changes no byte. A kernel without huge pages refuses it.
    unsafe { libc::madvise(start, len, libc::MADV_HUGEPAGE) };
}

/// Touches the memory that the first blocks will need. On a new virtual machine a page's first use
/// faults in the host too, which takes seven times as long.
pub fn warm(max_block_size: usize) {
    let mib = (8 * max_block_size / (1 << 20)).min(WARM_MIB);
    std::hint::black_box(vec![vec![1u8; 1 << 20]; mib]);
}

/// Returns to the system what bursts have left free, for as long as it is polled. mimalloc does so by itself.
pub async fn give_back() {
    #[cfg(target_env = "gnu")]
    loop {
        tokio::time::sleep(KEEP).await;
        // SAFETY: It takes the heap's lock, and touches only memory that is free.
        unsafe { libc::malloc_trim(WARM_MIB << 20) };
    }
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use super::*;

    const LENS: [usize; 6] = [1, 100, MOST_SMALL - 1, MOST_SMALL, MOST_SMALL + 1, 1 << 20];

    #[test]
    fn an_object_keeps_its_bytes_as_it_grows_or_shrinks_into_the_other_heap() {
        let pattern = |len| (0..len).map(|at| (at % 251) as u8);
        for (from, to) in LENS.into_iter().flat_map(|from| LENS.map(|to| (from, to))) {
            let mut bytes = Vec::from_iter(pattern(from));
            bytes.truncate(to);
            bytes.shrink_to_fit();
            bytes.reserve_exact(to - bytes.len());
            assert_eq!(bytes.capacity(), to);
            assert!(bytes.into_iter().eq(pattern(from.min(to))), "from {from} to {to}");
        }
    }

    #[test]
    fn an_object_stays_aligned_as_it_moves() {
        #[repr(align(4096))]
        struct Page(u8);
        let mut pages = Vec::new();
        for len in [1, 2, 3, 64, 3, 2, 1] {
            pages.resize_with(len, || Page(7));
            pages.shrink_to_fit();
            assert_eq!(std::hint::black_box(pages.as_ptr()).addr() % 4096, 0);
            assert!(pages.iter().all(|page| page.0 == 7));
        }
    }

    #[test]
    fn zeroed_memory_shows_nothing_of_its_last_use() {
        for len in LENS {
            drop(std::hint::black_box(vec![1u8; len]));
            assert!(std::hint::black_box(vec![0u8; len]).iter().all(|&byte| byte == 0));
        }
    }
}
