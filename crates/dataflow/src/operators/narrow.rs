//! Narrow: of the rows of a coarser key, those that agree with the rest of a finer one.
//!
//! This is how a key that the input cannot be asked for in full is served: a computed column, say,
//! or the right side of a left join. All fine keys of a coarse one share a cell, which keeps the
//! coarse key's rows sorted into buckets; so a second fine key costs only its own rows. They share
//! its holes and its failures too, since a missing or failed row might have been in any bucket.

use weir_types::{Key, Row};

use super::unary::split_by;
use crate::cell::{Cells, pick};
use crate::delta::{Batch, Update};
use crate::map::{Bag, Map, Weigh};
use crate::network::{Inbox, Network, Node, NodeId, Port};

pub(super) struct Narrow {
    input: NodeId,
    /// The columns of a fine key that make its coarse key.
    coarse: Vec<usize>,
    /// The columns of a fine key, and those of a row, that name a bucket.
    bucket_of_key: Vec<usize>,
    bucket_of_row: Vec<usize>,
    cells: Cells<Buckets>,
}

#[derive(Default)]
struct Buckets {
    rows: Map<Key, Bag<Row>>,
    /// The fine keys that read each bucket, and how many times each is held.
    readers: Map<Key, Bag<Key>>,
}

impl Narrow {
    pub fn new(spec: weir_plan::Narrow, input: NodeId) -> Narrow {
        let (bucket_of_key, bucket_of_row) = spec.matches.into_iter().unzip();
        Narrow { input, coarse: spec.coarse, bucket_of_key, bucket_of_row, cells: Cells::Empty }
    }

    /// A fine key's coarse key and bucket.
    fn locate(&self, key: &Key) -> (Key, Key) {
        (pick(key, self.coarse.iter().copied()), pick(key, self.bucket_of_key.iter().copied()))
    }

    fn change(&mut self, coarse: &Key, mut update: Update, batch: &mut Batch) {
        let by_bucket = split_by(update.take_rows(), |row| row.key(&self.bucket_of_row));
        self.cells.update(coarse, |cell| {
            let shared = cell.pass(update);
            let Buckets { rows, readers } = &mut cell.state;
            if !shared.is_empty() {
                for key in readers.iter().flat_map(|(_, keys)| keys.keys()) {
                    batch.entry(key.clone()).or_default().inherit(&shared, 1);
                }
            }
            for (bucket, changes) in by_bucket {
                rows.update(&bucket, |rows| changes.iter().for_each(|(row, n)| rows.add(row, *n)));
                for key in readers.get(&bucket).into_iter().flat_map(Bag::keys) {
                    batch.entry(key.clone()).or_default().delta.rows.extend_from_slice(&changes);
                }
            }
        });
    }
}

impl Node for Narrow {
    fn hold(&mut self, key: &Key, network: &mut Network) -> Update {
        let (coarse, bucket) = self.locate(key);
        if self.cells.update(&coarse, |cell| cell.hold()) {
            self.change(&coarse, network.hold(self.input, &coarse), &mut Batch::default());
        }
        self.cells.update(&coarse, |cell| cell.state.readers.update(&bucket, |r| r.add(key, 1)));
        self.contents(key, network)
    }

    fn release(&mut self, key: &Key, network: &mut Network) {
        let (coarse, bucket) = self.locate(key);
        let was_last = self.cells.update(&coarse, |cell| {
            cell.state.readers.update(&bucket, |readers| readers.add(key, -1));
            cell.release()
        });
        if was_last {
            network.release(self.input, &coarse);
        }
    }

    fn contents(&self, key: &Key, _: &Network) -> Update {
        let (coarse, bucket) = self.locate(key);
        let cell = self.cells.get(&coarse).expect("a held key");
        cell.contents(cell.state.rows.get(&bucket).into_iter().flat_map(Bag::counts).collect())
    }

    fn consulted(&self, key: &Key, found: &mut Vec<(NodeId, Key)>) {
        found.push((self.input, self.locate(key).0));
    }

    fn wants(&self, _: Port, coarse: &Key) -> Option<bool> {
        Some(self.cells.contains(coarse))
    }

    fn apply(&mut self, [input, ..]: Inbox, _: &mut Network) -> Vec<(Key, Update)> {
        let mut batch = Batch::default();
        for (coarse, update) in input {
            self.change(&coarse, update, &mut batch);
        }
        batch.into_iter().collect()
    }
}

impl Weigh for Narrow {
    fn weight(&self) -> usize {
        self.cells.weight()
    }
}

impl Weigh for Buckets {
    fn weight(&self) -> usize {
        self.rows.weight() + self.readers.weight()
    }
}
