//! Finds and repairs damage to RocksDB's manifest, some of which RocksDB itself would not report.
//!
//! RocksDB takes a record that is too long, zeroed or cut off for a write that a crash has torn. It then opens the
//! database as it was before that record, and deletes every newer table. The manifest alone cannot always tell the two apart.
//! So before anything is called durable, a *seal* is written beside it, with its length and its checksum.
//!
//! - Sealed bytes were synced first, and RocksDB only appends. So no crash breaks a seal: only damage does.
//! - What follows them has not been called durable, so the log still has it. (A compaction that is lost there
//!   either has its inputs still, or RocksDB reports them missing and deletes nothing.)
//! - A seal that is missing, torn or of another manifest proves nothing, and condemns nothing.
//! - The sealed bytes have a copy. If that fits the seal, to put it back gives just the manifest that RocksDB wrote.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rust_rocksdb::ErrorKind;
use weir_store::EngineError;

const SEAL: &str = "SEAL";
const COPY: &str = "SEALED";
/// RocksDB's file that names the manifest.
const CURRENT: &str = "CURRENT";
/// A file on its way to replacing one that is damaged.
const REPAIRED: &str = "REPAIRED";

const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
/// A manifest has whole records and the three kinds of fragment, after zero for padding.
const WHOLE_TYPE: u8 = 1;
const LAST_TYPE: u8 = 4;

/// Keeps the seal and the copy up to date.
#[derive(Default)]
pub struct Sealer {
    sealed: Seal,
    /// The seal that the copy fits. It lags while the disk is full.
    copied: Seal,
}

impl Sealer {
    pub fn extend(&mut self, directory: &Path) -> io::Result<()> {
        let Some(new) = self.sealed.extended(directory)? else { return Ok(()) };
        // The copy comes first, so that no crash leaves a seal without one.
        let copied = if new == self.copied { Ok(()) } else { self.copy(directory, new) };
        if new != self.sealed {
            // In place, which takes no room on a full disk.
            write_at(&directory.join(SEAL), 0, &new.encode())?;
            if self.sealed == Seal::default() {
                File::open(directory)?.sync_all()?;
            }
            self.sealed = new;
        }
        copied
    }

    fn copy(&mut self, directory: &Path, new: Seal) -> io::Result<()> {
        let start = if self.copied.number == new.number { self.copied.length } else { 0 };
        let mut bytes = vec![0; new.length - start];
        File::open(directory.join(new.name()))?.read_exact_at(&mut bytes, start as u64)?;
        write_at(&directory.join(COPY), start, &bytes).map(|()| self.copied = new)
    }
}

/// Says that the manifest of this number begins with so many bytes, of this checksum.
#[derive(Clone, Copy, Default, PartialEq)]
struct Seal {
    number: u64,
    length: usize,
    checksum: u32,
}

impl Seal {
    /// The seal of all the whole records that the manifest has now, if it has any. It reads and syncs only those that are new.
    fn extended(self, directory: &Path) -> io::Result<Option<Self>> {
        let (number, path) = current(directory)?.ok_or(io::ErrorKind::InvalidData)?;
        let known = Some(self).filter(|seal| seal.number == number);
        let (old, manifest) = (known.unwrap_or_default(), File::open(path)?);
        let bytes = read_from(&manifest, old.length)?;
        // A compaction may be appending, and RocksDB may take back a record that it could not finish.
        let ends = records(&bytes, old.length)
            .filter(|&(kind, end)| matches!(kind, WHOLE_TYPE | LAST_TYPE) && end <= bytes.len());
        let Some((_, end)) = ends.last() else { return Ok(known) };
        manifest.sync_data()?;

        let mut checksum = crc32fast::Hasher::new_with_initial(old.checksum);
        checksum.update(&bytes[..end]);
        Ok(Some(Self { number, length: old.length + end, checksum: checksum.finalize() }))
    }

    fn name(self) -> String {
        format!("MANIFEST-{:06}", self.number)
    }

    fn fits(self, bytes: &[u8]) -> bool {
        bytes.get(..self.length).map(crc32fast::hash) == Some(self.checksum)
    }

    /// Puts back the manifest's name and its sealed bytes, if they are damaged and it can.
    fn repair(self, directory: &Path) -> io::Result<()> {
        let path = directory.join(self.name());
        let named = || current(directory).ok().flatten().map(|(_, path)| path);
        // RocksDB removes a manifest as soon as it has named the next.
        if path.exists() && !named().is_some_and(|named| named.exists()) {
            replace(directory, CURRENT, format!("{}\n", self.name()).as_bytes())?;
        }
        let intact = |path: &Path| fs::read(path).ok().filter(|bytes| self.fits(bytes));
        if named().as_ref() == Some(&path)
            && intact(&path).is_none()
            && let Some(copy) = intact(&directory.join(COPY))
        {
            let rest = match File::open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
                manifest => read_from(&manifest?, self.length)?,
            };
            replace(directory, &self.name(), &[&copy[..self.length], &rest].concat())?;
        }
        Ok(())
    }

    fn encode(self) -> Vec<u8> {
        let words = [self.number, self.length as u64, self.checksum.into()].map(u64::to_le_bytes);
        [words.as_flattened(), &crc32fast::hash(words.as_flattened()).to_le_bytes()].concat()
    }

    fn read(directory: &Path) -> Option<Self> {
        Self::decode(&fs::read(directory.join(SEAL)).ok()?)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let [number, length, checksum] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        Some(Self { number, length: length as usize, checksum: checksum as u32 })
            .filter(|seal| seal.encode() == bytes)
    }
}

/// Repairs what it can, and fails if RocksDB must not be given the database in `directory`.
pub fn check(directory: &Path) -> Result<(), EngineError> {
    Seal::read(directory).map_or(Ok(()), |seal| seal.repair(directory))?;
    verify(directory)
}

/// Likewise, but it repairs nothing.
pub fn verify(directory: &Path) -> Result<(), EngineError> {
    let unreadable =
        |error| super::classify(ErrorKind::IOError, format!("reading the manifest: {error}"));
    let seal = Seal::read(directory);
    // RocksDB reports a garbled name.
    let Some((number, path)) = current(directory).map_err(unreadable)? else { return Ok(()) };
    let bytes = fs::read(path).map_err(unreadable)?;
    let is_broken = seal.is_some_and(|seal| seal.number == number && !seal.fits(&bytes));
    // RocksDB looks at a record's type before its checksum, and reads one of a recycled log again for ever.
    if is_broken || records(&bytes, 0).any(|(kind, _)| kind > LAST_TYPE) {
        return Err(EngineError::Corrupt("the manifest has a damaged record".into()));
    }
    Ok(())
}

fn read_from(mut file: &File, offset: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(offset as u64))?;
    file.read_to_end(&mut bytes).map(|_| bytes)
}

fn write_at(path: &Path, offset: usize, bytes: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(bytes, offset as u64)?;
    file.sync_data()
}

fn replace(directory: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    tracing::warn!(name, "repairing a damaged file of the store");
    let mut file = File::create(directory.join(REPAIRED))?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(directory.join(REPAIRED), directory.join(name))?;
    File::open(directory)?.sync_all()
}

/// The number and the path of the manifest that is in use, unless its name is garbled.
fn current(directory: &Path) -> io::Result<Option<(u64, PathBuf)>> {
    let line = fs::read(directory.join(CURRENT))?;
    let name = str::from_utf8(&line).ok().and_then(|it| it.strip_suffix('\n')).unwrap_or_default();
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
