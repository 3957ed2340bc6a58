//! Reads a page of one shard of a table, as rows of an index.
//!
//! The keys are made and sorted here, once for all the replicas that will store them.

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_net::{Address, Request};
use weir_types::{IndexId, Position, ShardId};

use crate::history::Version;
use crate::keys;
use crate::layout::Entry;
use crate::messages::Declined;
use crate::read::ReadError;
use crate::runs::{Runs, Sorter};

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
    pub runs: Runs,
}

impl Rows {
    /// The part of the page that is for `shards`.
    pub fn only(&self, shards: &[ShardId]) -> Self {
        Self { runs: self.runs.only(shards), resume: self.resume.clone(), ..*self }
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
        let layout = self.schema.stored(pull.index).ok_or(ReadError::NoSuchIndex(pull.index))?;
        if !self.holds(pull.source) || self.debts.lacks(layout.primary, pull.source) {
            return Err(ReadError::NotHeld);
        }
        let prefix = &keys::shard_prefix(layout.primary, pull.source)[..];
        let mut page = Rows { at, scanned: 0, resume: None, runs: Runs::default() };
        let primary = self.schema.stored(layout.primary).expect("a table has a primary key");
        let (mut rows, mut entry, mut buffer) = (Sorter::default(), Entry::default(), Vec::new());
        let max_rows = pull.max_rows.min(self.rows.rows_per_page() as u64);
        self.rows.scan(prefix, prefix.max(&pull.from), &mut |key, value| {
            if page.scanned >= max_rows || rows.bytes() >= PAGE_BYTES {
                page.resume = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            page.scanned += 1;
            let row = primary.row(key, value, &mut buffer);
            if layout.locate(row, self.shard_count, &mut entry) {
                for shard in entry.shards().filter(|&shard| wanted(shard)) {
                    layout.encode(row, &mut entry);
                    entry.move_to(shard);
                    rows.push(shard, &[&entry.key], &entry.value);
                }
            }
            ControlFlow::Continue(())
        })?;
        page.runs = rows.sort();
        Ok(page)
    }
}
