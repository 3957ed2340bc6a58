//! Reads a shard's entries as they are stored, for a new replica.

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_types::{IndexId, ShardId};

use crate::Bucket;
use crate::chunks::{self, Chunks};
use crate::engine::{EngineError, PAGE_SKIP_BYTES, Snapshot};
use crate::history::Version;
use crate::keys;
use crate::read::ReadError;
use crate::sorter::Part;

/// A page ends once it has this much, unless its asker has room for more.
pub const PAGE_BYTES: usize = 256 << 10;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RawPage {
    pub chunks: Chunks<IndexId>,
    /// The indexes that were passed over, because they lack rows here.
    pub lacking: Vec<IndexId>,
    pub resume: Option<Bytes>,
}

/// A page that is being read.
#[derive(Default)]
struct Reading {
    chunks: Vec<(ShardId, IndexId, Vec<u8>)>,
    rows: usize,
    bytes: usize,
    /// It ends once it has so many.
    full_bytes: usize,
    skip_bytes: u64,
    resume: Option<Bytes>,
}

impl Version {
    /// The entries of every index of a shard, from the key `from` on, up to about `full_bytes`.
    pub fn raw_page(
        &self,
        shard: ShardId,
        from: &[u8],
        full_bytes: usize,
    ) -> Result<RawPage, ReadError> {
        if !self.holds(shard) {
            return Err(ReadError::NotHeld);
        }
        let (mut reading, mut lacking) = (Reading::up_to(full_bytes), Vec::new());
        for &index in self.schema.ids() {
            let prefix = &keys::shard_prefix(index, self.bucket(shard))[..];
            if from > prefix && !from.starts_with(prefix) {
                continue;
            }
            if self.debts.lacks(index, shard)
                || self.schema.may_be_abandoned(&*self.rows, (index, self.bucket(shard)))
            {
                lacking.push(index);
                continue;
            }
            let start = from.max(prefix);
            match reading.read(&*self.rows, (index, self.bucket(shard)), start) {
                // What comes before the damage may be wanted, and be on no other disk.
                Err(_) if start > from => reading.resume = Some(Bytes::copy_from_slice(start)),
                read => read?,
            }
            if reading.resume.is_some() {
                break;
            }
        }
        Ok(RawPage { lacking, ..reading.finish() })
    }
}

impl Reading {
    fn up_to(full_bytes: usize) -> Reading {
        Reading { full_bytes, skip_bytes: PAGE_SKIP_BYTES, ..Reading::default() }
    }

    /// Adds the entries of `part`, from the key `from` on, until the page is full or one cannot be read. It fails
    /// only if that is the first.
    fn read(&mut self, disk: &dyn Snapshot, part: Part, from: &[u8]) -> Result<(), EngineError> {
        let (prefix, most_rows) = (keys::shard_prefix(part.0, part.1), disk.rows_per_page());
        let mut chunk = Vec::new();
        let scanned = disk.scan_page(&prefix, from, &mut self.skip_bytes, &mut |key, value| {
            if self.bytes + chunk.len() >= self.full_bytes || self.rows == most_rows {
                self.resume = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            self.rows += 1;
            chunks::push(&mut chunk, &key[keys::HEADER..], value);
            ControlFlow::Continue(())
        });
        match scanned {
            Ok(None) => {}
            Ok(Some(stop)) => self.resume = Some(stop.into()),
            Err(error) => {
                let (last, _) = chunks::entries(&chunk).last().ok_or(error)?;
                self.resume = Some([&prefix[..], last, &[0]].concat().into());
            }
        }
        self.bytes += chunk.len();
        self.chunks.push((part.1.shard(), part.0, chunk));
        Ok(())
    }

    fn finish(self) -> RawPage {
        RawPage {
            chunks: self.chunks.into_iter().collect(),
            lacking: Vec::new(),
            resume: self.resume,
        }
    }
}

impl RawPage {
    /// A page of one `part` alone.
    pub fn of(disk: &dyn Snapshot, part: Part, from: &[u8]) -> Result<RawPage, EngineError> {
        let mut reading = Reading::up_to(PAGE_BYTES);
        reading.read(disk, part, from).map(|()| reading.finish())
    }

    /// The page up to the index `end`, where the next one is then to start.
    pub fn until(mut self, bucket: Bucket, end: IndexId) -> Self {
        let start = keys::shard_prefix(end, bucket);
        if self.resume.as_deref().is_none_or(|resume| resume > &start[..]) {
            self.chunks.retain(|index| index < end);
            self.lacking.retain(|&index| index < end);
            self.resume = Some(Bytes::copy_from_slice(&start));
        }
        self
    }

    pub fn rows(&self) -> u64 {
        self.chunks.iter().map(|(.., chunk)| chunks::entries(chunk).count() as u64).sum()
    }

    pub fn bytes(&self) -> usize {
        self.chunks.bytes()
    }
}
