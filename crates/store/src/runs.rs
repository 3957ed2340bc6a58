//! Keys and rows on their way to many replicas, sorted once for all of them.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use weir_types::ShardId;

/// The rows in one batch, which holds up the stream for about a millisecond.
const ROWS_AT_ONCE: usize = 1024;

/// For each shard, last first: two lengths, a key and a row, again and again in the keys' order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Runs(#[serde(with = "weir_types::shared::seconds")] Vec<(ShardId, Bytes)>);

impl Runs {
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.0.iter().rev().map(|(shard, _)| *shard)
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(_, run)| run.len()).sum()
    }

    /// The part that is for `shards`, which are in order.
    pub fn only(&self, shards: &[ShardId]) -> Self {
        let find = |wanted: &ShardId| self.0.binary_search_by(|(shard, _)| wanted.cmp(shard)).ok();
        Self(shards.iter().rev().filter_map(find).map(|at| self.0[at].clone()).collect())
    }

    /// Takes out a batch of rows, each with its shard and its key.
    pub fn drain(&mut self, mut visit: impl FnMut(ShardId, &[u8], &[u8])) {
        for _ in 0..ROWS_AT_ONCE {
            let Some((shard, run)) = self.0.last_mut() else { return };
            let (key, row) = (run.get_u32_le() as usize, run.get_u32_le() as usize);
            visit(*shard, &run[..key], &run[key..key + row]);
            run.advance(key + row);
            self.0.pop_if(|(_, run)| run.is_empty());
        }
    }

    pub fn is_drained(&self) -> bool {
        self.0.is_empty()
    }
}

/// Takes rows in any order, and makes [`Runs`] of them.
#[derive(Default)]
pub struct Sorter {
    bytes: Vec<u8>,
    /// Each row's shard, where its key starts in `bytes`, and where that and the row end.
    rows: Vec<(ShardId, [u32; 3])>,
}

impl Sorter {
    /// Adds a row, given the pieces of its key.
    pub fn push(&mut self, shard: ShardId, key: &[&[u8]], row: &[u8]) {
        let offset = |bytes: &Vec<u8>| u32::try_from(bytes.len()).expect("rows fit in a message");
        let start = offset(&self.bytes);
        key.iter().for_each(|piece| self.bytes.extend_from_slice(piece));
        let middle = offset(&self.bytes);
        self.bytes.extend_from_slice(row);
        self.rows.push((shard, [start, middle, offset(&self.bytes)]));
    }

    /// About the size of the runs that it would make.
    pub fn bytes(&self) -> usize {
        self.bytes.len() + 8 * self.rows.len()
    }

    pub fn sort(mut self) -> Runs {
        let between = |start: u32, end: u32| &self.bytes[start as usize..end as usize];
        self.rows.sort_unstable_by_key(|&(shard, [start, end, _])| (shard, between(start, end)));
        let run = |rows: &[(ShardId, [u32; 3])]| {
            let length = rows.iter().map(|(_, [start, _, end])| 8 + (end - start) as usize).sum();
            let mut run = Vec::with_capacity(length);
            for &(_, [start, middle, end]) in rows {
                run.put_u32_le(middle - start);
                run.put_u32_le(end - middle);
                run.put_slice(between(start, end));
            }
            (rows[0].0, run.into())
        };
        Runs(self.rows.chunk_by(|a, b| a.0 == b.0).rev().map(run).collect())
    }
}
