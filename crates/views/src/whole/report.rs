//! What workers tell mergers.
//!
//! A *feed* is one worker's copy of some shards of some partitions, from its start to its end. Its
//! life is a numbered series of [`Event`]s. While nothing touches it, it has none: it stays exact up to
//! the *mark* of each [`Report`] of its worker, which is one position for all that worker's feeds.
//!
//! Reports may be lost, doubled or reordered on their way. A mark counts only once all the reports
//! before it have come.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_dataflow::Delta;
use weir_net::{Address, Request};
use weir_plan::Operator;
use weir_store::Counted;
use weir_types::{HashMap, Position, Result, Row, ShardId};

/// Names one life of a worker. Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Reporter(#[serde(with = "postcard::fixint::le")] pub u64);

/// How far each worker's open feeds are exact.
pub type Marks = HashMap<Reporter, Position>;

/// Names a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeedId(pub Reporter, pub u32);

/// Names some partitions by what they are, so that views which have the same share their feeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Source(#[serde(with = "postcard::fixint::le")] pub u64);

impl Source {
    pub fn of(partitions: &[Arc<Operator>]) -> Source {
        Source(xxhash_rust::xxh3::xxh3_64(&encode(&partitions)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// With these changes to its lines, the feed is exact from this position until it is closed.
    Open(Position, Vec<Counted>),
    /// It was exact up to here. Of later positions nothing is known yet.
    Close(Position),
    /// It no longer keeps this shard.
    Retire(ShardId),
    End,
}

/// The positions at which a feed's lines are exact.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub since: Position,
    /// `None` while it grows with its worker's mark.
    pub upto: Option<Position>,
}

/// A feed's next events. With none, it only makes the feed known.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub source: Source,
    pub feed: u32,
    /// How many events came before.
    pub after: u64,
    /// Encoded, so that relays need not look. `None` if they were left out as of no use to the receiver.
    pub events: Option<Bytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub reporter: Reporter,
    pub from: Address,
    pub number: u64,
    pub mark: Position,
    pub notes: Vec<Note>,
}

impl Report {
    pub fn bytes(&self) -> usize {
        let events = self.notes.iter().flat_map(|note| &note.events).map(Bytes::len);
        size_of::<Report>() + size_of_val(&self.notes[..]) + events.sum::<usize>()
    }
}

/// Asks a worker for its reports from this number on, or as many of them as it still has.
#[derive(Serialize, Deserialize)]
pub struct Resend(pub Reporter, pub u64);

impl Request for Resend {
    const METHOD: &'static str = "views.resend";
    type Reply = Vec<Report>;
}

/// Asks a feed for its first lines that are at least these bytes.
#[derive(Serialize, Deserialize)]
pub struct Recite(pub FeedId, pub Vec<u8>);

impl Request for Recite {
    const METHOD: &'static str = "views.recite";
    type Reply = Option<Recital>;
}

/// Some lines of a feed, as they were after so many `events`. The feed goes on between two of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recital {
    pub events: u64,
    pub span: Span,
    pub shards: Vec<ShardId>,
    pub lines: Vec<Counted>,
    pub is_last: bool,
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("anything can be encoded")
}

/// The least bytes that sort after `item`.
pub fn after(item: &[u8]) -> Vec<u8> {
    [item, &[0]].concat()
}

/// A *line* is a row of a shard of a partition, or an expression's failure in place of one. It stays
/// encoded until it is merged, and lines sort by shard.
pub fn lines(shard: ShardId, partition: usize, delta: Delta) -> impl Iterator<Item = Counted> {
    let rows = delta.rows.into_iter().map(|(row, diff)| (Ok(row), diff));
    let errors = delta.errors.into_iter().map(|(error, diff)| (Err(error), diff));
    rows.chain(errors).map(move |(outcome, diff)| {
        let mut line = Vec::with_capacity(64);
        line.extend(shard.0.to_be_bytes());
        let line = postcard::to_extend(&(partition, outcome), line);
        (line.expect("anything can be encoded").into(), diff)
    })
}

pub fn shard_of(line: &[u8]) -> ShardId {
    ShardId(u16::from_be_bytes([line[0], line[1]]))
}

/// A line's partition, and its row.
pub fn read_line(line: &[u8]) -> (usize, Result<Row>) {
    postcard::from_bytes(&line[2..]).expect("a feed encoded it")
}
