//! Finds the leaves that hold the keys of a changed row.
//!
//! A row costs one probe for each distinct way in which its table is keyed, however many leaves are
//! keyed that way, and only its columns' digests are looked at. Only hashes of keys are kept: a collision sends
//! a row to a leaf that does not hold its key, and the leaf drops it.

use std::hash::BuildHasher;

use serde::{Deserialize, Serialize};
use weir_plan::{ChangedRows, Flow, Leaf, LeafKey, Table};
use weir_types::{Change, Digest, FixedState, HashMap, Key, PackedRow, TableId, Value};

use crate::map::{Bag, Map, Weigh};
use crate::network::NodeId;
use crate::output::OutputId;

#[derive(Default)]
pub(crate) struct Routes {
    /// The ways in which each table is keyed, and by how many leaves.
    ways: HashMap<TableId, Vec<(LeafKey, usize)>>,
    held: Map<Fingerprint, Bag<NodeId>>,
}

/// A hash of a key, its table, and the way in which it keys that.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Fingerprint(pub u64);

impl Fingerprint {
    pub fn of(table: TableId, by: &LeafKey, key: &Key) -> Fingerprint {
        let way = Fingerprint::of_way(table, by);
        match by {
            LeafKey::Columns(_) => key.columns().fold(way, |sum, c| sum.and(Digest::of(c).0)),
            LeafKey::Shard(_) => {
                way.and(key.values()[0].as_int().expect("a shard's number") as u64)
            }
        }
    }

    /// That of each row's key, in order.
    pub fn of_rows(rows: ChangedRows, by: &LeafKey, shards: u16) -> Vec<Fingerprint> {
        let mut all = vec![Fingerprint::of_way(rows.table.id, by); rows.numbers().len()];
        match by {
            LeafKey::Columns(columns) => {
                for &column in columns {
                    let each = all.iter_mut().zip(rows.digests(column));
                    each.for_each(|(sum, digest)| *sum = sum.and(digest.0));
                }
            }
            LeafKey::Shard(column) => {
                let each = all.iter_mut().zip(rows.digests(*column));
                each.for_each(|(sum, digest)| *sum = sum.and(digest.shard(shards).0.into()));
            }
        }
        all
    }

    fn of_way(table: TableId, by: &LeafKey) -> Fingerprint {
        Fingerprint(FixedState::default().hash_one((table, by)))
    }

    /// A fingerprint of this one and `part`.
    pub fn and(self, part: u64) -> Fingerprint {
        let product = u128::from(self.0 ^ part) * 0x9e37_79b9_7f4a_7c15;
        Fingerprint(product as u64 ^ (product >> 64) as u64)
    }

    /// A shorter one, for tripwires.
    pub fn mark(self) -> u32 {
        self.0 as u32
    }
}

/// Stands for one key of a table as one output reads it, and for the few others with the same mark.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Tripwire {
    pub mark: u32,
    pub output: OutputId,
}

impl Tripwire {
    pub fn on(output: OutputId, leaf: &Leaf, key: &Key) -> Tripwire {
        Tripwire { mark: Fingerprint::of(leaf.table, &leaf.by, key).mark(), output }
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

    /// The ways in which a table that it [reads](Self::reads) is keyed.
    pub fn ways(&self, table: TableId) -> impl Iterator<Item = &LeafKey> {
        self.ways[&table].iter().map(|(by, _)| by)
    }

    pub fn is_held(&self, fingerprint: Fingerprint) -> bool {
        self.held.contains(&fingerprint)
    }

    /// The leaves that may hold a key with this fingerprint.
    pub fn holders(&self, fingerprint: Fingerprint) -> impl Iterator<Item = NodeId> {
        self.held.get(&fingerprint).into_iter().flat_map(Bag::keys).copied()
    }
}

/// The key under which a leaf that is keyed `by` something has `row`.
pub(crate) fn key_of(table: &Table, row: &PackedRow, by: &LeafKey, shards: u16) -> Key {
    let missing = |column: usize| table.columns[column].missing.clone();
    match by {
        LeafKey::Columns(columns) => row.key_or(columns, missing),
        LeafKey::Shard(column) => Flow::shard_key(row.key_or(&[*column], missing).shard(shards)),
    }
}

/// Whether a change to `table` adds or takes away any of the rows that `leaf` selects.
pub(crate) fn matters(change: &Change, table: &Table, leaf: &Leaf, shards: u16) -> bool {
    let selected = |row: &Option<PackedRow>| {
        let row = row.as_ref()?;
        let outcome = leaf.selection.select(&unpack(table, row)).transpose()?;
        Some((key_of(table, row, &leaf.by, shards), outcome))
    };
    leaf.table == table.id && selected(&change.before) != selected(&change.after)
}

/// A row with a value for every column, those added since it was written included.
pub(crate) fn unpack(table: &Table, row: &PackedRow) -> Vec<Value> {
    let mut values = Vec::with_capacity(table.columns.len());
    PackedRow::unpack_into(row.as_bytes(), &mut values);
    values.extend(table.columns.iter().skip(values.len()).map(|column| column.missing.clone()));
    values
}

impl Weigh for Routes {
    fn weight(&self) -> usize {
        self.held.weight()
    }
}
