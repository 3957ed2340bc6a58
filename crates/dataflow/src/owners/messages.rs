//! The request for another worker's keys.

use serde::{Deserialize, Serialize};
use weir_cluster::WorkerId;
use weir_format::Version;
use weir_net::Request;
use weir_plan::{Prefix, Range};
use weir_types::Position;

/// The first format that has [`GetKeys`]. Until the cluster has it, each [`Seek`] is sent alone, with a purpose that 0.3 knows.
pub const FORMAT: Version = Version(4);

/// Asks their owner for some keys. All are for one position, and have one purpose.
#[derive(Serialize, Deserialize)]
pub struct GetKeys(pub Vec<Seek>);

/// What is asked about one key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seek {
    pub range: Range,
    /// The head should be of this position, or of a later one if its purpose allows.
    pub at: Position,
    /// A cell with fewer rows will not do, unless it has all that its key has, or all that fit.
    pub least_rows: usize,
    pub purpose: Purpose,
    /// Absent if no reader waits for the key, which is then computed in idle time.
    pub asker: Option<WorkerId>,
    /// When a key that is to be backed up was last read, by the log's clock, if that is known.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub read_at: Option<i64>,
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
    /// Compute it if it is light. The head is of exactly the position, and has no reserve.
    Exact,
    /// Like [`Copy`](Self::Copy), but restore it if its checkpoint has it. That of the asker does not.
    Restore,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Reply {
    /// From a cell.
    Head(Head),
    /// It is at work on the key, and is to be asked again.
    Working,
    /// It has nothing, and will not have.
    Absent,
    /// An expression fails for the key.
    Failed,
    /// It had no cell, and has computed the key.
    Computed(Head),
    /// The key is heavy, and no cell has it at exactly that position.
    Heavy,
    /// It has the key that it was asked to back up.
    Held,
}

impl Reply {
    pub fn head(&self) -> Option<&Head> {
        let (Reply::Head(head) | Reply::Computed(head)) = self else { return None };
        Some(head)
    }
}

/// The first rows of a key at a position, and what computing them has cost.
#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    pub prefix: Prefix,
    pub at: Position,
    pub cost: u64,
}

impl Request for GetKeys {
    const METHOD: &'static str = "owner.get_keys";
    /// For the first of them, which may be none.
    type Reply = Vec<Reply>;

    fn is_quick(&self) -> bool {
        self.0.first().is_none_or(|seek| seek.purpose == Purpose::Exact)
    }
}

impl Request for Seek {
    const METHOD: &'static str = "keeper.seek";
    type Reply = Reply;
}
