//! Reads a page of one shard of a table, as rows of an index.
//!
//! The keys are made and sorted here, once for all the replicas that will store them.

use std::ops::ControlFlow;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use weir_net::{Address, Request};
use weir_types::{IndexId, PackedRow, Position, ShardId};

use crate::history::Version;
use crate::keys;
use crate::messages::Declined;
use crate::read::ReadError;

/// A page ends here, however few rows it has.
pub const PAGE_BYTES: usize = 1 << 20;

/// Asks for the next page of `source`, a shard of the table, for some shards of `index`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pull {
    pub asker: Address,
    pub index: IndexId,
    /// In order.
    pub shards: Vec<ShardId>,
    pub source: ShardId,
    pub from: Bytes,
    pub not_before: Position,
    pub max_rows: u64,
}

impl Request for Pull {
    const METHOD: &'static str = "store.pull";
    type Reply = Result<Rows, Declined>;
}

/// A page of a table as it was at one position.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rows {
    pub at: Position,
    /// The rows that the page covers, for these shards and for others.
    pub scanned: u64,
    pub resume: Option<Bytes>,
    /// For each shard of the index, last first: two lengths, a key and a row, in the keys' order.
    runs: Vec<(ShardId, Bytes)>,
}

impl Rows {
    /// The part of the page that is for `shards`.
    pub fn only(&self, shards: &[ShardId]) -> Self {
        let runs = self.runs.iter().filter(|(shard, _)| shards.binary_search(shard).is_ok());
        Self { runs: runs.cloned().collect(), resume: self.resume.clone(), ..*self }
    }

    /// Takes out up to `limit` rows, each with its shard and its key.
    pub fn drain(&mut self, limit: usize, mut visit: impl FnMut(ShardId, &[u8], &[u8])) {
        for _ in 0..limit {
            let Some((shard, run)) = self.runs.last_mut() else { return };
            let (key, row) = (run.get_u32_le() as usize, run.get_u32_le() as usize);
            visit(*shard, &run[..key], &run[key..key + row]);
            run.advance(key + row);
            self.runs.pop_if(|(_, run)| run.is_empty());
        }
    }

    pub fn is_drained(&self) -> bool {
        self.runs.is_empty()
    }
}

impl Version {
    /// The page that `pull` asks for, with the rows of the shards that are `wanted`.
    pub fn rows_for(
        &self,
        at: Position,
        pull: &Pull,
        wanted: impl Fn(ShardId) -> bool,
    ) -> Result<Rows, ReadError> {
        let layout = self.schema.index(pull.index).ok_or(ReadError::NoSuchIndex(pull.index))?;
        if !self.holds(pull.source) || self.debts.lacks(layout.table.primary, pull.source) {
            return Err(ReadError::NotHeld);
        }
        let prefix = &keys::shard_prefix(layout.table.primary, pull.source)[..];
        let mut page = Rows { at, scanned: 0, resume: None, runs: Vec::new() };
        let (mut rows, mut bytes) = (Vec::new(), 0);
        let max_rows = pull.max_rows.min(self.rows.rows_per_page() as u64);
        self.rows.scan(prefix, prefix.max(&pull.from), &mut |key, row| {
            if page.scanned >= max_rows || bytes >= PAGE_BYTES {
                page.resume = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            page.scanned += 1;
            let row = PackedRow::from_bytes(row.to_vec());
            let shard = layout.shard(&row, self.shard_count);
            if wanted(shard) {
                let key = layout.key(shard, &row);
                bytes += key.len() + row.as_bytes().len();
                rows.push((shard, key, row));
            }
            ControlFlow::Continue(())
        })?;
        rows.sort_unstable_by(|a, b| (a.0, &a.1).cmp(&(b.0, &b.1)));
        for same_shard in rows.chunk_by(|a, b| a.0 == b.0).rev() {
            let mut run = Vec::new();
            for (_, key, row) in same_shard {
                run.put_u32_le(key.len() as u32);
                run.put_u32_le(row.as_bytes().len() as u32);
                run.put_slice(key);
                run.put_slice(row.as_bytes());
            }
            page.runs.push((same_shard[0].0, run.into()));
        }
        Ok(page)
    }
}
