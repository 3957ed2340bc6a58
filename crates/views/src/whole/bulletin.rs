//! What partitions tell mergers.
//!
//! A *feed* is one worker's copy of some shards of one view, from its start to its end. Its bulletins
//! are numbered, and may be lost, doubled or reordered on their way: a merger that misses one asks the
//! feed for a snapshot.

use serde::{Deserialize, Serialize};
use weir_dataflow::Delta;
use weir_net::{Address, Request};
use weir_types::{HashMap, Position, ReaderId, Result, Row, ShardId};

/// Names a feed. Drawn at random, so a restarted worker's feeds are new ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeedId(pub u64);

/// A row of a partition, or an expression's failure in place of one.
pub type Line = (usize, Result<Row>);

/// With `changes` applied, a feed's shards are exact at every position from `since` to `upto`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exact {
    pub since: Position,
    pub upto: Position,
    pub changes: Vec<(ShardId, Line, i64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bulletin {
    pub reader: ReaderId,
    pub feed: FeedId,
    pub from: Address,
    pub number: u64,
    /// Shards that the feed no longer keeps.
    pub retired: Vec<ShardId>,
    pub exacts: Vec<Exact>,
}

/// The sum of a feed's bulletins up to `number`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub number: u64,
    pub shards: Vec<ShardId>,
    pub exact: Exact,
}

/// Asks a feed for a snapshot.
#[derive(Serialize, Deserialize)]
pub struct Resend(pub FeedId);

impl Request for Resend {
    const METHOD: &'static str = "views.resend";
    type Reply = Option<Snapshot>;
}

/// Lines with signed counts, none of them zero.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bag {
    counts: HashMap<Line, i64>,
    rows_bytes: usize,
}

impl Bag {
    pub fn add(&mut self, line: Line, diff: i64) {
        use std::collections::hash_map::Entry;
        let bytes = line.1.as_ref().map_or(0, Row::heap_size);
        match self.counts.entry(line) {
            Entry::Vacant(entry) => {
                self.rows_bytes += bytes;
                entry.insert(diff);
            }
            Entry::Occupied(entry) if *entry.get() + diff == 0 => {
                self.rows_bytes = self.rows_bytes.saturating_sub(bytes);
                entry.remove();
            }
            Entry::Occupied(mut entry) => *entry.get_mut() += diff,
        }
    }

    /// The memory that it takes. Rows that it shares count in full.
    pub fn bytes(&self) -> usize {
        // A hash table is taken to be two thirds full.
        self.rows_bytes + self.counts.len() * size_of::<(Line, i64)>() * 3 / 2
    }

    pub fn iter(&self) -> impl Iterator<Item = (Line, i64)> {
        self.counts.iter().map(|(line, &count)| (line.clone(), count))
    }
}

/// The lines of a delta of one partition.
pub fn lines(partition: usize, delta: Delta) -> impl Iterator<Item = (Line, i64)> {
    let rows = delta.rows.into_iter().map(move |(row, diff)| ((partition, Ok(row)), diff));
    rows.chain(delta.errors.into_iter().map(move |(error, diff)| ((partition, Err(error)), diff)))
}
