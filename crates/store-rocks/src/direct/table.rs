//! One of RocksDB's files, with as much of its index and its filter as has been used and has found room.
//!
//! Each of those two is in *partitions* of a few kilobytes. Their list is read when the file is opened.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use super::block::{Block, Cursor, EVERYTHING, Extent, Format, number};
use super::fences::Fences;
use super::room::Room;
use super::source::Source;
use super::{Result, Span, Unread};
use crate::counts::Counts;
use crate::disk_watch::DiskWatch;
use crate::options::FILTERED_PREFIX;

/// How many blocks tell the share of a file's old versions.
const SAMPLED_BLOCKS: u64 = 32;

pub struct Table {
    /// No other of the database has the same.
    pub id: u64,
    path: PathBuf,
    file_bytes: u64,
    contents: OnceLock<Contents>,
    room: Arc<Room>,
    /// What it has taken of that.
    bytes: AtomicUsize,
}

pub struct Contents {
    pub source: Source,
    pub index_format: Format,
    pub index: Partitions,
    pub filter: Partitions,
    /// The spans that it deletes whole.
    deleted: Vec<Range<Vec<u8>>>,
}

#[derive(Default)]
pub struct Partitions {
    /// None has a key above its own of these, or below the one before.
    pub lasts: Fences,
    pub all: Vec<Partition>,
}

pub struct Partition {
    extent: Extent,
    pub kept: OnceLock<Block>,
}

impl Table {
    pub fn new(id: u64, path: PathBuf, file_bytes: u64, room: Arc<Room>) -> Table {
        Table { id, path, file_bytes, contents: OnceLock::new(), room, bytes: 0.into() }
    }

    #[inline]
    pub fn open(&self, disk: &DiskWatch) -> Result<&Contents> {
        if let Some(contents) = self.contents.get() {
            return Ok(contents);
        }
        self.room.allows_file().then_some(()).ok_or(Unread::Declined)?;
        let contents = Contents::read(&self.path, self.file_bytes, disk)?;
        Ok(self.contents.get_or_init(|| {
            self.room.files.fetch_add(1, Relaxed);
            self.charge(contents.bytes());
            contents
        }))
    }

    /// Reads one of its partitions, and keeps that if there is room.
    #[cold]
    pub fn load(&self, partition: &Partition, disk: &DiskWatch) -> Result<Block> {
        let block = self.open(disk)?.source.block(partition.extent, 0, disk)?;
        if self.room.allows_partition() && partition.kept.set(block.clone()).is_ok() {
            self.charge(block.len() + block.len() / 4);
        }
        Ok(block)
    }

    fn charge(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
        self.room.bytes.fetch_add(bytes, Relaxed);
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.room.bytes.fetch_sub(*self.bytes.get_mut(), Relaxed);
        self.room.files.fetch_sub(self.contents.get().is_some().into(), Relaxed);
    }
}

impl Contents {
    #[cold]
    fn read(path: &Path, file_bytes: u64, disk: &DiskWatch) -> Result<Contents> {
        let (source, names) = Source::open(path, file_bytes, disk)?;
        let cursor =
            |extent, format| Cursor::new(source.block(extent, 0, disk)?, format, EVERYTHING, false);
        let pairs = |extent, format| pairs(&source, extent, format, disk);
        let names = pairs(names, Format::Names)?;
        let part = |name| Extent::decode(&mut named(&names, name)?).filter(|it| it.bytes > 0);
        let properties = properties(&source, &names, disk)?;
        let property = |name| number(&mut named(&properties, name)?);
        let is_known = property("rocksdb.block.based.table.index.type") == Some(2)
            && property("rocksdb.index.value.is.delta.encoded") == Some(1)
            && named(&properties, "rocksdb.prefix.extractor.name")
                == Some(FILTERED_PREFIX.as_bytes());
        let index = part("rocksdb.index").filter(|_| is_known).ok_or(Unread::Declined)?;
        let has_versions = property("rocksdb.index.key.is.user.key").ok_or(Unread::Declined)? == 0;
        let index_format = Format::Index { has_versions };
        let partitions = |extent| {
            let (mut entries, mut partitions) =
                (cursor(extent, index_format)?, Partitions::default());
            while entries.advance()? {
                partitions.lasts.push(entries.key());
                partitions.all.push(Partition { extent: entries.extent(), kept: OnceLock::new() });
            }
            Ok(partitions)
        };
        let index = partitions(index)?;
        let filter = part("partitionedfilter.rocksdb.BuiltinBloomFilter").map(partitions);
        let filter = filter.transpose()?.unwrap_or_default();
        let deleted = part("rocksdb.range_del").map(|it| pairs(it, Format::Rows)).transpose()?;
        let deleted = deleted.into_iter().flatten().map(|(start, end)| start..end).collect();
        Ok(Contents { source, index_format, index, filter, deleted })
    }

    fn bytes(&self) -> usize {
        let of = |it: &Partitions| it.lasts.bytes() + it.all.capacity() * size_of::<Partition>();
        let deleted =
            self.deleted.iter().map(|it| it.start.len() + it.end.len() + 2 * size_of_val(it));
        of(&self.index) + of(&self.filter) + deleted.sum::<usize>()
    }

    /// Whether it deletes all the keys of some part of a span.
    #[inline]
    pub fn deletes_within(&self, (start, end): Span) -> bool {
        self.deleted.iter().any(|deleted| *deleted.start < *end && *start < *deleted.end)
    }
}

type Pair = (Vec<u8>, Vec<u8>);

fn pairs(source: &Source, extent: Extent, format: Format, disk: &DiskWatch) -> Result<Vec<Pair>> {
    let mut entries = Cursor::new(source.block(extent, 0, disk)?, format, EVERYTHING, false)?;
    let mut pairs = Vec::new();
    while entries.advance()? {
        pairs.push((entries.key().to_vec(), entries.value().to_vec()));
    }
    Ok(pairs)
}

/// The properties of a file whose parts have these `names`.
fn properties(source: &Source, names: &[Pair], disk: &DiskWatch) -> Result<Vec<Pair>> {
    let extent = named(names, "rocksdb.properties").and_then(|mut it| Extent::decode(&mut it));
    pairs(source, extent.ok_or(Unread::Declined)?, Format::Names, disk)
}

/// What a file's properties say that it has.
pub fn read_counts(path: &Path, file_bytes: u64) -> Option<Counts> {
    let disk = &DiskWatch::default();
    let (source, names) = Source::open(path, file_bytes, disk).ok()?;
    let names = pairs(&source, names, Format::Names, disk).ok()?;
    let properties = properties(&source, &names, disk).ok()?;
    let property = |name| number(&mut named(&properties, name)?);
    let (entries, deletions) =
        (property("rocksdb.num.entries")?, property("rocksdb.deleted.keys")?);
    Some(Counts { entries, deletions })
}

fn named<'a>(pairs: &'a [Pair], name: &str) -> Option<&'a [u8]> {
    pairs.iter().find(|(key, _)| key == name.as_bytes()).map(|(_, value)| &value[..])
}

/// About what share of a file is deletions, and versions of rows that it has a newer one of.
pub fn share_of_old_versions(path: &Path, file_bytes: u64) -> Option<f64> {
    let disk = &DiskWatch::default();
    let Contents { source, index, index_format, deleted, .. } =
        Contents::read(path, file_bytes, disk).ok()?;
    let cursor = |extent, format| {
        Cursor::new(source.block(extent, 0, disk).ok()?, format, EVERYTHING, false).ok()
    };
    let (mut sampled_to, mut old_bytes, mut last) = (0, 0.0, Vec::new());
    for partition in &index.all {
        let mut blocks = cursor(partition.extent, index_format)?;
        while blocks.advance().ok()? {
            // A block stands for those since the last sample, so one that is large is never passed over.
            let end = blocks.extent().offset + blocks.extent().bytes as u64;
            if sampled_to > 0 && end < sampled_to + file_bytes / SAMPLED_BLOCKS {
                blocks.key().clone_into(&mut last);
                continue;
            }
            let (mut rows, mut old, mut all) = (cursor(blocks.extent(), Format::Rows)?, 0, 1);
            while rows.advance().ok()? {
                let bytes = rows.key().len() + rows.value().len();
                old += if rows.key() == last || rows.row().ok()?.is_none() { bytes } else { 0 };
                all += bytes;
                rows.key().clone_into(&mut last);
            }
            old_bytes += end.checked_sub(sampled_to)? as f64 * old as f64 / all as f64;
            sampled_to = end;
        }
    }
    (deleted.is_empty() && sampled_to > 0).then(|| old_bytes / sampled_to as f64)
}
