//! Finds the leaves that hold the keys of a changed row.
//!
//! A row costs one probe for each distinct way in which its table is keyed, however many leaves are
//! keyed that way, and is not unpacked to find out. Only hashes of keys are kept: a collision sends
//! a row to a leaf that does not hold its key, and the leaf drops it.

use std::hash::BuildHasher;

use weir_plan::{Flow, Leaf, LeafKey, Table};
use weir_types::{FixedState, HashMap, Key, PackedRow, TableId};

use crate::map::{Bag, Map, Weigh};
use crate::network::NodeId;

#[derive(Default)]
pub(crate) struct Routes {
    /// The ways in which each table is keyed, and by how many leaves.
    ways: HashMap<TableId, Vec<(LeafKey, usize)>>,
    held: Map<Fingerprint, Bag<NodeId>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Fingerprint(u64);

impl Fingerprint {
    fn of(table: TableId, by: &LeafKey, key: &Key) -> Fingerprint {
        Fingerprint(FixedState::default().hash_one((table, by, key)))
    }
}

impl Weigh for Fingerprint {}

impl Routes {
    pub fn add(&mut self, leaf: &Leaf) {
        let ways = self.ways.entry(leaf.table).or_default();
        match ways.iter_mut().find(|(by, _)| *by == leaf.by) {
            Some((_, leaves)) => *leaves += 1,
            None => ways.push((leaf.by.clone(), 1)),
        }
    }

    pub fn remove(&mut self, leaf: &Leaf) {
        let ways = self.ways.get_mut(&leaf.table).expect("a leaf that was added");
        ways.retain_mut(|(by, leaves)| {
            *leaves -= usize::from(*by == leaf.by);
            *leaves > 0
        });
        if ways.is_empty() {
            self.ways.remove(&leaf.table);
        }
    }

    /// Records that leaf `id` has begun (1) or ceased (-1) to hold `key`.
    pub fn record(&mut self, id: NodeId, leaf: &Leaf, key: &Key, diff: i64) {
        self.held.update(&Fingerprint::of(leaf.table, &leaf.by, key), |held| held.add(&id, diff));
    }

    pub fn reads(&self, table: TableId) -> bool {
        self.ways.contains_key(&table)
    }

    /// Adds to `found` each leaf that may hold a key of `row`, with that key.
    pub fn find(
        &self,
        table: &Table,
        row: &PackedRow,
        shards: u16,
        found: &mut Vec<(NodeId, Key)>,
    ) {
        let missing = |column: usize| table.columns[column].missing.clone();
        for (by, _) in &self.ways[&table.id] {
            let key = match by {
                LeafKey::Columns(columns) => row.key_or(columns, missing),
                LeafKey::Shard(column) => {
                    Flow::shard_key(row.key_or(&[*column], missing).shard(shards))
                }
            };
            if let Some(leaves) = self.held.get(&Fingerprint::of(table.id, by, &key)) {
                found.extend(leaves.keys().map(|&leaf| (leaf, key.clone())));
            }
        }
    }
}

impl Weigh for Routes {
    fn weight(&self) -> usize {
        self.held.weight()
    }
}
