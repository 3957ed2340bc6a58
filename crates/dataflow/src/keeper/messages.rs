//! What workers ask of each other about heavy keys.

use serde::{Deserialize, Serialize};
use weir_cluster::WorkerId;
use weir_net::Request;
use weir_plan::{Prefix, Range};
use weir_types::{Position, ShardId};

use crate::upquery::Share;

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
    /// Likewise, and count it among the cold keys that may call for a pass. The asker's last key of that index had this cost.
    CopyFromPass(u64),
    /// Likewise for a key that has been counted, and whose readers have since waited for about this cost.
    StillCold(u64),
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

/// Asks for the first rows of some keys of one index, among those that come from some shards.
#[derive(Clone, Serialize, Deserialize)]
pub struct ScanShare {
    pub at: Position,
    /// Each with the most rows that are to be sent.
    pub ranges: Vec<(Range, usize)>,
    pub shards: Vec<ShardId>,
}

impl Request for ScanShare {
    const METHOD: &'static str = "keeper.scan_share";
    /// Absent if it could not be had there, for whatever reason.
    type Reply = Option<Share>;
}
