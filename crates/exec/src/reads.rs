//! What a transaction has read. It may say more than was read, which costs a retry, but never less.

use std::collections::BTreeSet;

use weir_plan::{Index, Read};
use weir_types::{Key, TableId};

/// Past this many keys, a query's reads are recorded as reads of whole tables.
const MAX_QUERY_KEYS: usize = 20_000;

#[derive(Default)]
pub(crate) struct Reads {
    reads: BTreeSet<Read>,
    query_keys: usize,
}

impl Reads {
    pub fn table(&mut self, table: TableId) {
        self.reads.insert(Read::Table(table));
    }

    /// Keys that a query looked up.
    pub fn keys(&mut self, index: &Index, keys: &[Key]) {
        if self.query_keys + keys.len() > MAX_QUERY_KEYS {
            return self.table(index.table);
        }
        let before = self.reads.len();
        keys.iter().for_each(|key| self.key(index, key));
        self.query_keys += self.reads.len() - before;
    }

    /// A key that a constraint looked up. These are as few as the writes, and stay exact so that
    /// bulk loads into one table do not conflict with each other.
    pub fn key(&mut self, index: &Index, key: &Key) {
        if !self.reads.contains(&Read::Table(index.table)) {
            self.reads.insert(Read::Key(index.id, key.clone()));
        }
    }

    pub fn list(&self) -> Vec<Read> {
        self.reads.iter().cloned().collect()
    }
}
