//! Gets blocks from one of RocksDB's files: it reads them, checks them and decompresses them.
//!
//! An [attempt](fuel::attempt) never waits for the disk. It has the kernel start on what is not in its cache, and gives up.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use weir_types::fuel;

use super::block::{Block, Extent, TRAILER_BYTES, number};
use super::{Result, Unread};
use crate::disk_watch::DiskWatch;
use crate::options::FORMAT_VERSION;

/// A longer block has a large row, and is left to RocksDB.
const MAX_BLOCK_BYTES: usize = 128 << 10;

const FOOTER_BYTES: usize = 53;
const MAGIC: u64 = 0x88e2_41b7_85f4_cff7;
const XXH3: u8 = 4;

const UNCOMPRESSED: u8 = 0;
const LZ4: u8 = 4;
const LZ4HC: u8 = 5;

pub struct Source {
    file: File,
    /// It enters each checksum with the block's offset, so that a block in the wrong place is not believed.
    salt: u32,
}

impl Source {
    /// Opens a file of so many `bytes`. Also gives the extent of the block that names its other parts.
    pub fn open(path: &Path, bytes: u64, disk: &DiskWatch) -> Result<(Source, Extent)> {
        let file = File::open(path).map_err(|_| Unread::Declined)?;
        kernel::expect_random_reads(&file);
        let mut source = Source { file, salt: 0 };
        let offset = bytes.checked_sub(FOOTER_BYTES as u64).ok_or(Unread::Declined)?;
        let mut footer = [0; FOOTER_BYTES];
        source.read(&mut footer, offset, 0, disk)?;
        let [_, checksum, salt, names_bytes, .., version, _, _] =
            std::array::from_fn::<_, 13, _>(|nth| {
                u32::from_le_bytes(footer[1..].as_chunks().0[nth])
            });
        source.salt = salt;
        footer[5..9].fill(0);
        let is_known = (footer[0], version) == (XXH3, FORMAT_VERSION)
            && footer.ends_with(&MAGIC.to_le_bytes())
            && source.checksum(&footer, offset) == checksum;
        let offset =
            offset.checked_sub(u64::from(names_bytes) + TRAILER_BYTES as u64).filter(|_| is_known);
        Ok((
            source,
            Extent { offset: offset.ok_or(Unread::Declined)?, bytes: names_bytes as usize },
        ))
    }

    /// If the block is not in memory, so many `bytes_ahead` are fetched with it.
    pub fn block(&self, extent: Extent, bytes_ahead: usize, disk: &DiskWatch) -> Result<Block> {
        (extent.bytes <= MAX_BLOCK_BYTES).then_some(()).ok_or(Unread::Declined)?;
        let mut stored = vec![0; extent.bytes + TRAILER_BYTES];
        self.read(&mut stored, extent.offset, bytes_ahead, disk)?;
        self.unpack(&stored, extent.offset).ok_or(Unread::Declined)
    }

    fn unpack(&self, stored: &[u8], offset: u64) -> Option<Block> {
        let (checked, &checksum) = stored.split_last_chunk()?;
        (self.checksum(checked, offset) == u32::from_le_bytes(checksum)).then_some(())?;
        match checked.split_last()? {
            (&UNCOMPRESSED, block) => Some(block.into()),
            (&(LZ4 | LZ4HC), mut compressed) => {
                let bytes = number(&mut compressed).filter(|&it| it <= MAX_BLOCK_BYTES as u64)?;
                let mut block = Block::from_iter(std::iter::repeat_n(0, bytes as usize));
                let room = Arc::get_mut(&mut block)?;
                let made = lz4::block::decompress_to_buffer(compressed, Some(bytes as i32), room);
                (made.ok()? == block.len()).then_some(block)
            }
            _ => None,
        }
    }

    fn checksum(&self, bytes: &[u8], offset: u64) -> u32 {
        let (&last, rest) = bytes.split_last().expect("they include the kind of compression");
        let sum =
            xxhash_rust::xxh3::xxh3_64(rest) as u32 ^ u32::from(last).wrapping_mul(0x6b90_83d9);
        let place = (offset as u32).wrapping_add((offset >> u32::BITS) as u32);
        if self.salt == 0 { sum } else { sum.wrapping_add(self.salt ^ place) }
    }

    fn read(&self, bytes: &mut [u8], offset: u64, ahead: usize, disk: &DiskWatch) -> Result<()> {
        if ahead == 0 && !fuel::is_attempt() && !disk.is_waiting() {
            return self.file.read_exact_at(bytes, offset).map_err(|_| Unread::Declined);
        }
        let read = match kernel::read_from_cache(&self.file, bytes, offset, ahead) {
            Some(true) => Ok(()),
            Some(false) if fuel::is_attempt() => {
                disk.note_miss();
                return Err(Unread::Cold);
            }
            Some(false) => self.file.read_exact_at(bytes, offset),
            None if fuel::is_attempt() && disk.is_waiting() => return Err(Unread::Cold),
            None => disk.time(|| self.file.read_exact_at(bytes, offset)),
        };
        read.map_err(|_| Unread::Declined)
    }
}

#[cfg(target_os = "linux")]
mod kernel {
    use std::fs::File;
    use std::io::IoSliceMut;
    use std::num::NonZero;

    use rustix::fs::{Advice, fadvise};
    use rustix::io::{Errno, ReadWriteFlags, preadv2};

    pub fn expect_random_reads(file: &File) {
        let _ = fadvise(file, 0, None, Advice::Random);
    }

    /// Says whether it has filled `bytes`, unless the file system cannot tell. If not, they are on their way, with so many `ahead`.
    pub fn read_from_cache(
        file: &File,
        bytes: &mut [u8],
        offset: u64,
        ahead: usize,
    ) -> Option<bool> {
        match preadv2(file, &mut [IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT) {
            Ok(read) if read == bytes.len() => Some(true),
            Ok(_) | Err(Errno::AGAIN) => {
                let length = NonZero::new((bytes.len() + ahead) as u64);
                let _ = fadvise(file, offset, length, Advice::WillNeed);
                Some(false)
            }
            Err(_) => None,
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod kernel {
    use std::fs::File;

    pub fn expect_random_reads(_: &File) {}

    pub fn read_from_cache(_: &File, _: &mut [u8], _: u64, _: usize) -> Option<bool> {
        None
    }
}
