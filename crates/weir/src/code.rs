//! Keeps the code that a small node does not run out of its resident size.
//!
//! At a fault on a file Linux maps 64 KiB or more around it, but never past the end of the mapping. A worker runs
//! about 20 MiB of code, so scattered that all 45 would be resident: a third of the smallest `--memory`. So its
//! mappings are cut into short ones. See `journal/resident-code.md`.

use std::ops::Range;

/// The pages of each piece. A piece takes about 200 bytes of the kernel's memory.
const PIECE_PAGES: usize = 2;

/// Unmaps the program's code and constants, which from then on come back a piece at a time.
#[expect(unsafe_code, reason = "the system has only a C interface for this")]
pub fn map_in_pieces() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let piece = PIECE_PAGES * rustix::param::page_size();
    for range in unwritten(&maps, (map_in_pieces as *const ()).addr()) {
        // SAFETY: the pages are those of the file, and have never been written, so they are the same when they come
        // back. The other advice only tells every second piece from its neighbours: no core dump has them anyway.
        unsafe {
            for start in range.clone().step_by(piece).skip(1).step_by(2) {
                libc::madvise(start as _, piece.min(range.end - start), libc::MADV_DONTDUMP);
            }
            libc::madvise(range.start as _, range.len(), libc::MADV_DONTNEED);
        }
    }
}

/// The mapping in `maps` that has the address `code`, and that of the start of its file. Others that are read-only
/// may have been written by the loader.
fn unwritten(maps: &str, code: usize) -> Vec<Range<usize>> {
    let number = |hex| usize::from_str_radix(hex, 16).ok();
    let mappings = maps.lines().filter_map(|line| {
        let [range, access, offset, device, inode, ..] = Vec::from_iter(line.split(' '))[..] else {
            return None;
        };
        let (start, end) =
            range.split_once('-').filter(|_| inode != "0" && !access.contains('w'))?;
        Some((number(start)?..number(end)?, number(offset)?, (device, inode)))
    });
    let program = mappings.clone().find(|(range, ..)| range.contains(&code)).map(|(.., file)| file);
    mappings
        .filter(|(range, offset, file)| {
            Some(*file) == program && (*offset == 0 || range.contains(&code))
        })
        .map(|(range, ..)| range)
        .collect()
}

#[test]
fn only_what_the_loader_has_left_alone_is_unmapped() {
    let maps = "1000-3000 r--p 00000000 fe:00 7    /weir\n\
                3000-8000 r-xp 00002000 fe:00 7    /weir\n\
                8000-9000 r--p 00007000 fe:00 7    /weir\n\
                9000-a000 rw-p 00008000 fe:00 7    /weir\n\
                a000-b000 r-xp 00000000 00:00 0 \n\
                b000-c000 r--p 00000000 fe:00 8    /libc.so\n";
    assert_eq!(unwritten(maps, 0x4000), [0x1000..0x3000, 0x3000..0x8000]);
    assert!(unwritten(maps, 0xa000).is_empty());
}

#[test]
fn a_program_goes_on_in_pieces() {
    let mappings = || std::fs::read_to_string("/proc/self/maps").unwrap().lines().count();
    map_in_pieces();
    assert!(mappings() > (1 << 20) / (PIECE_PAGES * rustix::param::page_size()));
}
