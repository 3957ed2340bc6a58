//! Finds the damage to RocksDB's manifest that RocksDB itself would not report.
//!
//! RocksDB takes a record that is too long, zeroed or cut off for a write that a crash has torn. It then opens the
//! database as it was before that record, and deletes every newer table. The manifest alone cannot always tell the two apart.
//! So before anything is called durable, a *seal* is written beside it, with its length and its checksum.
//!
//! - Sealed bytes were synced first, and RocksDB only appends. So no crash breaks a seal: only damage does.
//! - What follows them has not been called durable, so the log still has it. (A compaction that is lost there
//!   either has its inputs still, or RocksDB reports them missing and deletes nothing.)
//! - A seal that is missing, torn or of another manifest proves nothing, and condemns nothing.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rust_rocksdb::ErrorKind;
use weir_store::EngineError;

const SEAL: &str = "SEAL";

const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
/// A manifest has whole records and the three kinds of fragment, after zero for padding.
const WHOLE_TYPE: u8 = 1;
const LAST_TYPE: u8 = 4;

/// Says that the manifest of this number begins with so many bytes, of this checksum.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Seal {
    number: u64,
    length: usize,
    checksum: u32,
}

impl Seal {
    /// Seals all the whole records that the manifest has now. It reads only those that are new.
    pub fn extend(&mut self, directory: &Path) -> io::Result<()> {
        let (number, path) = current(directory)?.ok_or(io::ErrorKind::InvalidData)?;
        let old = if self.number == number { *self } else { Self::default() };
        let (mut manifest, mut bytes) = (File::open(path)?, Vec::new());
        manifest.seek(SeekFrom::Start(old.length as u64))?;
        manifest.read_to_end(&mut bytes)?;
        // A compaction may be appending, and RocksDB may take back a record that it could not finish.
        let ends = records(&bytes, old.length)
            .filter(|&(kind, end)| matches!(kind, WHOLE_TYPE | LAST_TYPE) && end <= bytes.len());
        let Some((_, end)) = ends.last() else { return Ok(()) };
        manifest.sync_data()?;

        let mut checksum = crc32fast::Hasher::new_with_initial(old.checksum);
        checksum.update(&bytes[..end]);
        let new = Self { number, length: old.length + end, checksum: checksum.finalize() };
        // In place, which takes no room on a full disk.
        let file =
            File::options().write(true).create(true).truncate(false).open(directory.join(SEAL))?;
        file.write_all_at(&new.encode(), 0)?;
        file.sync_data()?;
        if *self == Self::default() {
            File::open(directory)?.sync_all()?;
        }
        *self = new;
        Ok(())
    }

    fn encode(self) -> Vec<u8> {
        let words = [self.number, self.length as u64, self.checksum.into()].map(u64::to_le_bytes);
        [words.as_flattened(), &crc32fast::hash(words.as_flattened()).to_le_bytes()].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let [number, length, checksum] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        Some(Self { number, length: length as usize, checksum: checksum as u32 })
            .filter(|seal| seal.encode() == bytes)
    }
}

/// Fails if RocksDB must not be given the database in `directory`.
pub fn check(directory: &Path) -> Result<(), EngineError> {
    let unreadable =
        |error| super::classify(ErrorKind::IOError, format!("reading the manifest: {error}"));
    // RocksDB reports a garbled name.
    let Some((number, path)) = current(directory).map_err(unreadable)? else { return Ok(()) };
    let bytes = fs::read(path).map_err(unreadable)?;
    let seal = fs::read(directory.join(SEAL)).ok().and_then(|bytes| Seal::decode(&bytes));
    let is_broken = seal.is_some_and(|seal| {
        seal.number == number
            && bytes.get(..seal.length).map(crc32fast::hash) != Some(seal.checksum)
    });
    // RocksDB looks at a record's type before its checksum, and reads one of a recycled log again for ever.
    if is_broken || records(&bytes, 0).any(|(kind, _)| kind > LAST_TYPE) {
        return Err(EngineError::Corrupt("the manifest has a damaged record".into()));
    }
    Ok(())
}

/// The number and the path of the manifest that is in use, unless its name is garbled.
fn current(directory: &Path) -> io::Result<Option<(u64, PathBuf)>> {
    let line = fs::read(directory.join("CURRENT"))?;
    let name = str::from_utf8(&line).unwrap_or_default().trim_end();
    let number = name.strip_prefix("MANIFEST-").and_then(|number| number.parse().ok());
    Ok(number.map(|number| (number, directory.join(name))))
}

/// The type of each record or fragment, and where in `bytes` it claims to end. Those start at `offset` in the manifest.
fn records(bytes: &[u8], offset: usize) -> impl Iterator<Item = (u8, usize)> {
    let mut at = 0;
    std::iter::from_fn(move || {
        let left_in_block = BLOCK_BYTES - (offset + at) % BLOCK_BYTES;
        at += if left_in_block < HEADER_BYTES { left_in_block } else { 0 };
        let &[.., low, high, kind] = bytes.get(at..)?.first_chunk::<HEADER_BYTES>()?;
        let end = at + HEADER_BYTES + usize::from(u16::from_le_bytes([low, high]));
        // Each block begins with a header, whatever a damaged length says.
        at = end.min((offset + at + 1).next_multiple_of(BLOCK_BYTES) - offset);
        Some((kind, end))
    })
}
