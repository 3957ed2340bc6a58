//! What workers ask of each other about heavy keys.

use serde::{Deserialize, Serialize};
use weir_cluster::WorkerId;
use weir_net::Request;
use weir_plan::{Prefix, Range};
use weir_types::Position;

use crate::upquery::Outcome;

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
