//! What stores ask of each other.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_cluster::Progress;
use weir_net::Request;
use weir_plan::{Lookup, Selection, Target};
use weir_types::{IndexId, Position, ShardId};

use crate::Priority;
use crate::large_pages::Allowance;
use crate::raw_page::RawPage;
use crate::read::Page;

/// A lookup, and where in it to resume.
pub type Question = (Lookup, Option<Bytes>);

/// Asks for a page of each of some lookups. The reply answers as many of them as one budget
/// allows, and at least the first.
#[derive(Serialize, Deserialize)]
pub struct Ask {
    /// Absent if it will not be [withdrawn](Withdraw).
    pub id: Option<RequestId>,
    pub at: Position,
    pub priority: Priority,
    pub runs: Vec<Run>,
    /// The asker has no room yet for more.
    pub allowance: Allowance,
}

/// Names an [`Ask`]. Each worker counts up from a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// Says that nobody waits for the answer to an [`Ask`] any more.
#[derive(Serialize, Deserialize)]
pub struct Withdraw(pub RequestId);

impl Request for Withdraw {
    const METHOD: &'static str = "store.withdraw";
    type Reply = ();
}

/// Consecutive questions that share an index and a selection, which are then sent once.
#[derive(Serialize, Deserialize)]
pub struct Run {
    index: IndexId,
    selection: Arc<Selection>,
    targets: Vec<(Target, Option<Bytes>)>,
}

impl Run {
    pub fn pack(questions: impl Iterator<Item = Question>) -> Vec<Run> {
        let mut runs: Vec<Run> = Vec::new();
        for (Lookup { index, target, selection }, resume) in questions {
            match runs.last_mut() {
                Some(run) if run.index == index && run.selection == selection => {
                    run.targets.push((target, resume));
                }
                _ => runs.push(Run { index, selection, targets: vec![(target, resume)] }),
            }
        }
        runs
    }

    pub fn unpack(self) -> impl Iterator<Item = Question> {
        let Run { index, selection, targets } = self;
        let question = move |(target, resume)| {
            (Lookup { index, target, selection: selection.clone() }, resume)
        };
        targets.into_iter().map(question)
    }
}

/// Why a replica gave no page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Declined {
    /// It has not reached the position.
    Behind,
    /// It no longer has the position.
    Forgotten,
    /// It did not hold the shard at the position.
    NotHeld,
    /// Its queue is full.
    Overloaded,
    /// Its disk failed the read.
    Unreadable,
    /// No replica will do better: there is no such index at the position.
    NoSuchIndex(IndexId),
    /// It has no memory for a value that the selection computes.
    TooLarge,
    /// It has not reached the position, but is at work on the entries before it, and on time. Or it has stepped over some
    /// deleted keys at the start of a range, and will go on from there when it is asked again.
    Applying,
    /// The reply would take this many bytes, or have a row, beyond what the asker has made room for.
    NeedsRoom(usize),
}

pub type Answers = Result<Vec<Result<Page, Declined>>, Declined>;

impl Request for Ask {
    const METHOD: &'static str = "store.ask";
    type Reply = Answers;

    fn is_quick(&self) -> bool {
        self.priority <= Priority::Miss
    }
}

/// Asks for the next page of a shard that is being copied.
#[derive(Clone, Serialize, Deserialize)]
pub struct CopyPage {
    pub at: Position,
    pub shard: ShardId,
    pub from: Bytes,
    /// The asker has every write to the shard after this, and so needs only the rows of a [baseline](crate::history::History::baseline).
    pub since: Option<Position>,
    /// The page ends once it has this much.
    pub full_bytes: usize,
    /// A larger page is withheld.
    pub max_bytes: Option<usize>,
}

impl CopyPage {
    /// Asks for a page of the usual size, which skips no row.
    pub fn new(at: Position, shard: ShardId, from: Bytes) -> CopyPage {
        let full_bytes = crate::raw_page::PAGE_BYTES;
        CopyPage { at, shard, from, since: None, full_bytes, max_bytes: None }
    }
}

impl Request for CopyPage {
    const METHOD: &'static str = "store.copy";
    type Reply = Result<RawPage, Declined>;
}

/// Says that long scans are still reading at these positions.
#[derive(Serialize, Deserialize)]
pub struct Keep(pub Vec<Position>);

impl Request for Keep {
    const METHOD: &'static str = "store.keep";
    type Reply = ();
}

/// Asks what a store holds.
#[derive(Serialize, Deserialize)]
pub struct Inventory;

impl Request for Inventory {
    const METHOD: &'static str = "store.inventory";
    type Reply = Stock;
}

/// What a store holds.
#[derive(Serialize, Deserialize)]
pub struct Stock {
    pub progress: Progress,
    /// The shards that a stale store has as of `progress.durable`, and that a restart could bring up to date.
    pub stale: Vec<ShardId>,
    /// The worker's shards that are not among those.
    pub missing: Vec<ShardId>,
    /// The shards that a damaged store has saved, and keeps up to date.
    pub damaged: Vec<ShardId>,
}
