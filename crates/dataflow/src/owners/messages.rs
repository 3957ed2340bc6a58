//! What workers ask of each other about heavy keys.

use serde::{Deserialize, Serialize};
use weir_cluster::WorkerId;
use weir_net::Request;
use weir_plan::{Prefix, Range};
use weir_types::Position;

use crate::upquery::{Outcome, Reduced, Task};

/// Asks for the head of a key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seek {
    pub range: Range,
    /// The head should be of this position or a later one.
    pub at: Position,
    /// A cell with fewer rows will not do, unless it has all that its key has, or all that fit.
    pub least_rows: usize,
    pub purpose: Purpose,
    pub asker: Option<WorkerId>,
}

/// What a worker is to do if it lacks the key.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Get it, by whatever means.
    Read,
    /// Nothing, but wait if it is computing it.
    Copy,
    /// Copy it from the asker, who does not wait.
    BackUp,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Reply {
    Head(Head),
    /// It is at work on the key, and is to be asked again.
    Working,
    /// It has nothing, and will not have.
    Absent,
    /// An expression fails for the key.
    Failed,
}

/// The first rows of a key at a position, and what computing them has cost.
#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    pub prefix: Prefix,
    pub at: Position,
    pub cost: u64,
}

impl Request for Seek {
    const METHOD: &'static str = "keeper.seek";
    type Reply = Reply;
}

/// Asks their home for the heads of some keys, at exactly one position.
#[derive(Serialize, Deserialize)]
pub struct Recall {
    pub at: Position,
    pub ranges: Vec<Range>,
    /// The asker, if it knows them to be heavy. They are then taken only from cells.
    pub taker: Option<WorkerId>,
}

/// The first rows of a key.
#[derive(Serialize, Deserialize)]
pub struct Recalled {
    pub prefix: Prefix,
    /// Whether its home had a cell of it, and whether it will for the next recall.
    pub was_held: bool,
    pub is_held: bool,
}

impl Request for Recall {
    const METHOD: &'static str = "keeper.recall";
    /// For the first of them, which may be none.
    type Reply = Vec<Outcome<Recalled>>;

    fn is_quick(&self) -> bool {
        true
    }
}

/// Asks for a portion of an upquery.
#[derive(Serialize, Deserialize)]
pub struct Help {
    pub at: Position,
    pub task: Task,
}

impl Request for Help {
    const METHOD: &'static str = "keeper.help";
    /// Absent if it could not be had there, for whatever reason.
    type Reply = Option<Outcome<Reduced>>;
}

/// Asks a worker how many cells it has.
#[derive(Serialize, Deserialize)]
pub struct CountCells;

/// Its cells, the sections of its cache that they are in, and the position that they have reached.
#[derive(Serialize, Deserialize)]
pub struct Stock {
    pub cells: u64,
    pub sections: u16,
    pub at: Position,
}

impl Request for CountCells {
    const METHOD: &'static str = "keeper.count_cells";
    type Reply = Stock;
}

/// Asks for the cells of one section that have been read again since they were fetched, or for the others.
#[derive(Serialize, Deserialize)]
pub struct Donate {
    pub section: u16,
    /// Zero, or the last reply's `next`.
    pub from: u32,
    pub are_reused: bool,
}

/// Some heads as they are at a position, each with what it has cost.
#[derive(Serialize, Deserialize)]
pub struct Donation {
    pub at: Position,
    pub cells: Vec<(Range, Prefix, u64)>,
    pub next: Option<u32>,
}

impl Request for Donate {
    const METHOD: &'static str = "keeper.donate";
    type Reply = Option<Donation>;
}
