//! The allocator: jemalloc, set up to keep the resident size close to what is in use.
//!
//! One live block keeps its whole page resident. jemalloc's pages can be as small as the system's, and it
//! fills the oldest first, so the rest empty after a burst. See `journal/one-allocator.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{CStr, c_char};
use std::ptr::{from_mut, null_mut};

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
/// and gets them while they are [allowed](allow_huge_pages). A small block may be cut from a long free range, such as the [`Reserve`].
#[cfg(target_os = "linux")]
const SETTINGS: &CStr = c"narenas:1,oversize_threshold:4194304,thp:always,metadata_thp:auto,lg_extent_max_active_fit:32";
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

/// Free pages that are resident already, for a heap that is growing.
///
/// The first touch of a huge page takes 5 ms in a virtual machine whose host has yet to back it. A thread that serves
/// clients may hold a cache's lock meanwhile. So another thread touches them first.
#[derive(Default)]
pub struct Reserve {
    /// The resident size when it last counted as having grown.
    resident: usize,
    looks_left: u32,
}

const HUGE_PAGE_BYTES: usize = 2 << 20;
const RESERVED_HUGE_PAGES: usize = 8;
/// A smaller process keeps no reserve, and nor does one that has not grown for so many looks.
const LEAST_RESERVING_BYTES: usize = 256 << 20;
const RESERVE_LOOKS: u32 = 20;
/// The setting for how long free pages stay resident.
const KEEP_FREE_PAGES: &CStr = c"arena.0.dirty_decay_ms";
const USUAL_KEEP_MS: isize = 10_000;
const FOR_EVER: isize = -1;

impl Reserve {
    /// Makes it whole again if the process, which has so many bytes `resident`, has lately grown and `has_room` for more.
    pub fn look(&mut self, resident: usize, has_room: bool) {
        let was_kept = self.looks_left > 0;
        self.looks_left = self.looks_left.saturating_sub(1);
        if !has_room {
            self.looks_left = 0;
        } else if resident >= LEAST_RESERVING_BYTES.max(self.resident + HUGE_PAGE_BYTES) {
            (self.resident, self.looks_left) = (resident, RESERVE_LOOKS);
        }
        if was_kept != (self.looks_left > 0) {
            command(KEEP_FREE_PAGES, Some(if was_kept { USUAL_KEEP_MS } else { FOR_EVER }));
        }
        if self.looks_left > 0 {
            // The allocator hands out resident pages first, so only those that have been used up are new.
            let touched = |_| {
                let mut block = Vec::<u8>::with_capacity(HUGE_PAGE_BYTES);
                let pages =
                    block.spare_capacity_mut().iter_mut().step_by(rustix::param::page_size());
                pages.for_each(|byte| _ = byte.write(0));
                std::hint::black_box(block)
            };
            drop(std::array::from_fn::<_, RESERVED_HUGE_PAGES, _>(touched));
        }
    }
}

/// Gives all free pages back to the system. Left to itself, the allocator takes ten seconds.
pub fn return_free_pages() {
    // That number stands for all arenas.
    command(c"arena.4096.purge", None);
}

/// Frees the blocks that the calling thread keeps for its next allocations.
pub fn flush_thread_cache() {
    command(c"thread.tcache.flush", None);
}

/// Says whether the allocator knows the command, and has obeyed it.
#[expect(unsafe_code, reason = "jemalloc has only a C interface for these")]
fn command(name: &CStr, mut argument: Option<isize>) -> bool {
    let (value, size) =
        argument.as_mut().map_or((null_mut(), 0), |it| (from_mut(it).cast(), size_of::<isize>()));
    // SAFETY: the name ends in a zero byte. Nothing is written, and only `size` bytes of the value are read.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), value, size) == 0 }
}

#[test]
fn a_reserve_is_kept_only_while_a_large_heap_grows_and_has_room_to() {
    assert!(command(KEEP_FREE_PAGES, Some(USUAL_KEEP_MS)));
    let mut reserve = Reserve::default();
    let mut is_kept_after = |looks, resident, has_room| {
        (0..looks).for_each(|_| reserve.look(resident, has_room));
        reserve.looks_left > 0
    };
    let large = LEAST_RESERVING_BYTES;
    assert!(!is_kept_after(1, large / 2, true));
    assert!(is_kept_after(2, 2 * large, true));
    assert!(!is_kept_after(RESERVE_LOOKS, 2 * large, true));
    assert!(is_kept_after(1, 3 * large, true));
    assert!(!is_kept_after(1, 4 * large, false));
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
