//! What passes between a flow and its caller: what it reads of the cells, the lookups that it asks for, and its patches.

use std::sync::Arc;

use smallvec::SmallVec;
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_types::{Digest, IndexId, Key, PackedRows, Position, TableId, Value};

use crate::far::{Hop, Links};
use crate::keys::{Amended, Patch, Probe, Shape};
use crate::limits::ROW_COST;

/// What a flow needs to know of the cells.
pub trait Kept {
    /// Whether a key with this digest may have a cell, in the shape with this `probe`. It may have changed up to `at`.
    fn may_have(&self, probe: Probe, digest: Digest, at: Position) -> bool;

    /// Says that a value will soon be [tested](Self::may_have).
    fn prefetch_test(&self, _: Probe, _: Digest) {}

    /// Where some `hops` lead throughout the entries of all `steps` but the first.
    fn links(&self, steps: &[Arc<Step>], hops: &[Hop]) -> Links;

    /// The last place in the order of `shape` at which anything wants the rows of a key that it [may have](Self::may_have).
    fn floor(&self, shape: &Shape, key: &Key) -> Option<Key>;

    /// The group with a primary `key` `at` a position, if a cell of `shape` has it. Or that there is none, if that has all the
    /// groups that it could be among.
    fn listed_group(&self, shape: &Shape, key: &Key, at: Position) -> Option<PackedRows>;

    /// What computing the dearest of a materialization's open holes is known to cost.
    fn awaited_cost(&self, _: TableId) -> u64 {
        0
    }

    /// What computing the cells of a materialization again would cost.
    fn worth(&self, _: TableId) -> u64 {
        0
    }

    /// What following a key of `shape` may still cost before it is read again, unless there is no limit.
    fn upkeep_left(&self, _: &Shape, _: &Key) -> Option<u64> {
        None
    }

    /// A group `at` a position, if a cell has it. Its own operator asks, which does not count as a read.
    fn own_row(&self, _: &Range, _: Position) -> Option<Prefix> {
        None
    }

    /// What is done for a key of `shape` that may have lost its `min` or `max` after a position.
    fn next_extreme(&self, _: &Shape, _: &Key, _: Position) -> NextExtreme {
        NextExtreme::ByRow
    }

    /// Whether a key of a ranking of counts had better get a difference with this `gain` than have its group looked up.
    fn prefers_difference(&self, _: &Shape, _: &Key, _gain: i64) -> bool {
        false
    }

    /// Says that some keys of an index will soon be asked for.
    fn prefetch(&self, _: IndexId, _: &[Key]) {}

    /// Whether it is one key that is being moved to another position. Its own groups are then not looked up for
    /// their extremes, which would take moving it.
    fn is_private(&self) -> bool {
        false
    }

    /// Whether the entry at a position is the log's. Nothing can be looked up at one that is made up.
    fn is_real(&self, _: Position) -> bool {
        true
    }

    /// Whether its patches will be applied in reverse.
    fn is_undoing(&self) -> bool {
        false
    }

    /// The first rows of a range `at` a position, if they can be had without waiting.
    fn at_hand(&self, range: &Range, at: Position) -> Option<Prefix>;
}

/// Something that must be looked up.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Question {
    /// The row that has a primary key, before the flow's entries.
    Row(Range),
    /// All the rows of a range at a position, unless they are more than so many.
    List(Range, Position, usize),
    /// That the first rows of a span be at hand, from before the flow's entries on. It has no answer.
    Ahead(Range),
    /// The primary keys of the rows of a join that have a key for the part with this number, at a position, unless
    /// they are more than so many.
    Referrers(TableId, usize, Key, Position, usize),
    /// The value of the `min` or `max` with this number, for a group at a position.
    Extreme(TableId, usize, Amended, Position),
}

/// The answer to a [`Question`].
#[derive(Clone, Debug)]
pub enum Fact {
    /// The rows, in pages.
    Rows(SmallVec<[PackedRows; 1]>),
    Extreme(Value),
    /// It would cost more than the key that was to [pay](super::accounts) for it has left. Another key may still ask.
    TooDear,
    /// There is none to be had.
    Unknown,
}

/// What the entries mean for the cells of one shape.
#[derive(Default)]
pub struct Patches {
    pub all: Vec<Patch>,
    /// What some keys have cost besides: for lookups, and for rows that proved to be below their floors.
    pub charges: Vec<(Key, u64)>,
}

impl Patches {
    /// How many visits to cells they make at most.
    pub fn rows(&self) -> usize {
        self.all.len() + self.charges.len()
    }

    /// What its keys are charged for working them out.
    pub fn cost(&self) -> u64 {
        ROW_COST * self.all.len() as u64 + self.charges.iter().map(|(_, cost)| cost).sum::<u64>()
    }

    /// Adds to the charge of a `key`, whose `place` among them this keeps.
    pub(super) fn charge(&mut self, key: &Key, place: &mut Option<usize>, cost: u64) {
        match place.and_then(|place| self.charges.get_mut(place)) {
            Some((_, sum)) => *sum += cost,
            None => {
                *place = Some(self.charges.len());
                self.charges.push((key.clone(), cost));
            }
        }
    }
}

/// All that the entries mean for the cells of one table.
pub struct Finished {
    pub table: TableId,
    /// The patches of each shape. They are absent if it cannot be told which keys have changed.
    pub patches: Option<Vec<Patches>>,
    /// What following the entries has cost.
    pub cost: u64,
}

/// What following some entries may cost each operator, beyond the [worth](Kept::worth) of its cells, and the memory that all
/// may hold.
#[derive(Clone, Copy)]
pub struct Allowance {
    pub cost: u64,
    pub bytes: usize,
}

/// How a key gets its next `min` or `max`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NextExtreme {
    /// It gets the difference, and is evicted if the value really was its extreme.
    Unwanted,
    /// Its row tells whether the value was, and only then is the next looked up.
    ByRow,
    /// It has no row yet. The next is looked up in any case, and goes with the difference.
    WithDifference,
}
