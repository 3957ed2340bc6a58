//! Gather: the rows that its input has for every shard, under the key of no columns.
//!
//! This is how a keyed view reads a part that its key does not narrow down. All keys share the one
//! cell, which is a hole until every shard has answered, and goes when the last of them is evicted.

use weir_plan::Flow;
use weir_types::{Key, ShardId};

use crate::cell::{Cell, Cells};
use crate::delta::Update;
use crate::map::Weigh;
use crate::network::{Inbox, Network, Node, NodeId, Port};

pub(super) struct Gather {
    input: NodeId,
    shards: u16,
    cells: Cells<Nothing>,
}

/// The rows stay with the input.
#[derive(Default)]
struct Nothing;

impl Weigh for Nothing {}

impl Gather {
    pub fn new(input: NodeId, shards: u16) -> Gather {
        Gather { input, shards, cells: Cells::Empty }
    }

    fn shard_keys(&self) -> impl Iterator<Item = Key> + use<> {
        (0..self.shards).map(|shard| Flow::shard_key(ShardId(shard)))
    }

    fn pass(&mut self, updates: impl Iterator<Item = Update>) -> Update {
        let mut sum = Update::default();
        updates.for_each(|update| sum.add(update));
        self.cells.update(&Key::EMPTY, |cell| cell.pass(sum))
    }
}

impl Node for Gather {
    fn hold(&mut self, key: &Key, network: &mut Network) -> Update {
        if !self.cells.update(key, Cell::hold) {
            return self.contents(key, network);
        }
        let input = self.input;
        self.pass(self.shard_keys().map(|shard| network.hold(input, &shard)))
    }

    fn release(&mut self, key: &Key, network: &mut Network) {
        if self.cells.update(key, Cell::release) {
            self.shard_keys().for_each(|shard| network.release(self.input, &shard));
        }
    }

    fn contents(&self, key: &Key, network: &Network) -> Update {
        let rows = |shard| network.contents(self.input, &shard).delta.rows;
        let cell = self.cells.get(key).expect("a held key");
        cell.contents(self.shard_keys().flat_map(rows).collect())
    }

    fn consulted(&self, _: &Key, found: &mut Vec<(NodeId, Key)>) {
        found.extend(self.shard_keys().map(|shard| (self.input, shard)));
    }

    fn wants(&self, _: Port, _: &Key) -> Option<bool> {
        Some(self.cells.contains(&Key::EMPTY))
    }

    fn apply(&mut self, [input, ..]: Inbox, _: &mut Network) -> Vec<(Key, Update)> {
        vec![(Key::EMPTY, self.pass(input.into_values()))]
    }
}

impl Weigh for Gather {
    fn weight(&self) -> usize {
        self.cells.weight()
    }
}
