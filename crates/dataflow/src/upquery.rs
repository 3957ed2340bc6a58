//! Questions for the store: those that wait their turn, and those that are out.
//!
//! A question gets its position only when it is handed out, so a long wait costs no buffering and
//! never asks for a position that the store has forgotten. Leaves take turns, so that one key's
//! fan-out into thousands of lookups does not keep other views' misses waiting behind it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use weir_plan::Lookup;
use weir_types::{HashMap, Key, Position};

use crate::network::NodeId;

/// How many upqueries a graph has out at once. The rest wait until some are answered or retried.
pub const MAX_UPQUERIES_OUTSTANDING: usize = 4096;

/// Names one asking of an [`Upquery`]. Never reused within a graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UpqueryId(u64);

/// A question for the store. Each must be met with one `reply` or one `retry`.
#[derive(Clone, Debug)]
pub struct Upquery {
    /// What to quote when answering.
    pub id: UpqueryId,
    /// The position at which the answer must be true.
    pub at: Position,
    /// The question.
    pub lookup: Lookup,
}

#[derive(Default)]
pub(crate) struct Upqueries {
    waiting: BTreeMap<NodeId, VecDeque<Key>>,
    /// The leaf whose turn it last was.
    turn: NodeId,
    outstanding: HashMap<UpqueryId, (NodeId, Key)>,
    issued: u64,
}

impl Upqueries {
    pub fn enqueue(&mut self, leaf: NodeId, key: &Key) {
        self.waiting.entry(leaf).or_default().push_back(key.clone());
    }

    /// The next key to ask about, if there is room. It may have been evicted while it waited.
    pub fn dequeue(&mut self) -> Option<(NodeId, Key)> {
        if self.outstanding.len() >= MAX_UPQUERIES_OUTSTANDING {
            return None;
        }
        let later = self.waiting.range((Excluded(self.turn), Unbounded));
        self.turn = *later.chain(&self.waiting).next()?.0;
        let keys = self.waiting.get_mut(&self.turn)?;
        let key = keys.pop_front()?;
        if keys.is_empty() {
            self.waiting.remove(&self.turn);
        }
        Some((self.turn, key))
    }

    pub fn issue(&mut self, leaf: NodeId, key: &Key) -> UpqueryId {
        self.issued += 1;
        self.outstanding.insert(UpqueryId(self.issued), (leaf, key.clone()));
        UpqueryId(self.issued)
    }

    /// Who asked, if the question is open.
    pub fn asker(&self, id: UpqueryId) -> Option<(NodeId, Key)> {
        self.outstanding.get(&id).cloned()
    }

    /// Who asked, unless the question was closed before.
    pub fn close(&mut self, id: UpqueryId) -> Option<(NodeId, Key)> {
        self.outstanding.remove(&id)
    }

    /// Forgets every question. Their ids stay used, so late answers are ignored.
    pub fn clear(&mut self) {
        *self = Upqueries { issued: self.issued, ..Upqueries::default() };
    }

    pub fn outstanding(&self) -> usize {
        self.outstanding.len()
    }

    pub fn issued(&self) -> u64 {
        self.issued
    }
}
