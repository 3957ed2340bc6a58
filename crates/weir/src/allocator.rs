//! The allocator: jemalloc, set up to keep the resident size close to what is in use.
//!
//! One live block keeps its whole page resident. jemalloc's pages can be as small as the system's, and it
//! fills the oldest first, so the rest empty after a burst. See `journal/one-allocator.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{CStr, c_char};
use std::ptr::null_mut;

use tikv_jemallocator::Jemalloc;

/// It replaces `malloc` too, so that RocksDB and the rest reuse what each other has freed.
#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// A block of up to this size is resized by a copy. jemalloc would nearly always copy it too, but would first look up
/// its size, which takes two misses of the processor's cache.
const MAX_COPIED_BYTES: usize = 4 << 10;

struct Allocator;

#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: every block comes from jemalloc and goes back to it, with the layout that the caller vouches for.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches that `size` makes a layout with the old alignment. Both blocks have the bytes
        // that are copied, and the old one is kept if there is no new one.
        unsafe {
            if size.max(layout.size()) > MAX_COPIED_BYTES {
                return Jemalloc.realloc(block, layout, size);
            }
            let copy = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !copy.is_null() {
                copy.copy_from_nonoverlapping(block, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            copy
        }
    }
}

/// With one arena, any thread can use what another has freed. Free ranges of 4 MiB go back to the system
/// at once, or a few large entries, one after another, would all be resident together. The heap asks for huge pages,
/// and gets them while they are [allowed](allow_huge_pages).
#[cfg(target_os = "linux")]
const SETTINGS: &CStr = c"narenas:1,oversize_threshold:4194304,thp:always,metadata_thp:auto";
#[cfg(not(target_os = "linux"))]
const SETTINGS: &CStr = c"narenas:1,oversize_threshold:4194304";

#[expect(unsafe_code, reason = "jemalloc reads its settings from this symbol, before `main`")]
#[unsafe(export_name = "malloc_conf")]
// SAFETY: the pointer is to a static string, which is never written.
static SETTINGS_SYMBOL: &c_char = unsafe { &*SETTINGS.as_ptr() };

/// Says whether the system may give the process more huge pages. Those that it has stay.
///
/// They spare a read of a large cache most misses of the TLB. But each keeps 2 MiB resident for one live block, and the system
/// fills the gaps in them again, so they are only for a process with room to spare. See `journal/huge-pages.md`.
pub fn allow_huge_pages(are_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!are_allowed);
}

/// Gives all free pages back to the system. Left to itself, the allocator takes ten seconds.
pub fn return_free_pages() {
    // That number stands for all arenas.
    command(c"arena.4096.purge");
}

/// Frees the blocks that the calling thread keeps for its next allocations.
pub fn flush_thread_cache() {
    command(c"thread.tcache.flush");
}

/// Says whether the allocator knows the command, and has obeyed it.
#[expect(unsafe_code, reason = "jemalloc has only a C interface for these")]
fn command(name: &CStr) -> bool {
    // SAFETY: the name ends in a zero byte, and no value is read or written.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) == 0 }
}

#[test]
fn a_block_keeps_its_bytes_and_its_alignment_as_it_grows_and_shrinks() {
    #[repr(align(128))]
    struct Line(usize);
    let (mut lines, most) = (Vec::new(), 2 * MAX_COPIED_BYTES / size_of::<Line>());
    for count in (1..most).chain((1..most).rev()) {
        lines.resize_with(count, || Line(count));
        lines.shrink_to_fit();
        assert!(lines.as_ptr().is_aligned() && lines.iter().map(|line| line.0).eq(1..=count));
    }
}
