//! Draws of sequences, which the leader hands out from blocks that it has reserved in the log.
//!
//! No draw is given twice: a block is committed before any of it is used, and only the leader that asked for it
//! ever uses it. Draws rise with real time, since only one leader gives any at one time.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use weir_net::Request;
use weir_types::{Position, SequenceId};

/// A block that lasts less than this is followed by one twice as large, up to `MAX_BLOCK`.
const BLOCK_LIFE: Duration = Duration::from_secs(2);
const MAX_BLOCK: u64 = 1 << 16;
/// The most draws of one sequence that a request may ask for.
pub(crate) const MAX_DRAWS: u64 = 1 << 40;

/// Asks for so many draws of each of some sequences. If the reply is lost, nobody has them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Draw {
    /// A committed position. No draw may be from before a restart of its sequence up to there.
    pub after: Position,
    pub counts: Vec<(SequenceId, u64)>,
}

impl Request for Draw {
    const METHOD: &'static str = "log.draw";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    /// For any that is missing, the caller must ask again.
    type Reply = Vec<Option<Drawn>>;
}

/// Consecutive draws of a sequence, counted from zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drawn {
    /// Their numbers.
    pub numbers: Range<u64>,
    /// How often the sequence had been restarted when they were reserved.
    pub restarts: u64,
}

impl Drawn {
    /// How many there are.
    pub fn count(&self) -> u64 {
        self.numbers.end.saturating_sub(self.numbers.start)
    }

    /// Takes the first `count`, if there are so many.
    pub(crate) fn take(&mut self, count: u64) -> Option<Drawn> {
        let start = (count <= self.count()).then_some(self.numbers.start)?;
        self.numbers.start += count;
        Some(Drawn { numbers: start..start + count, restarts: self.restarts })
    }
}

/// Blocks grow while they are used up quickly, so a busy sequence seldom waits and a quiet one leaves few gaps.
#[derive(Default)]
pub struct BlockSize {
    last: u64,
    chosen: Option<Instant>,
}

impl BlockSize {
    /// How many draws to reserve now, going by how long the last ones lasted.
    pub fn choose(&mut self) -> u64 {
        let is_busy =
            self.chosen.replace(Instant::now()).is_some_and(|at| at.elapsed() < BLOCK_LIFE);
        self.last = if is_busy { self.last * 2 } else { self.last / 2 }.clamp(1, MAX_BLOCK);
        self.last
    }

    pub(crate) fn last(&self) -> u64 {
        self.last
    }
}
