//! Room on the local disk for derived state that is too large for memory.
//!
//! It has an engine of its own, which starts empty and is never flushed: nothing here outlives the
//! process. A disk that fails loses things, but never without saying so.

mod bag;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use prometheus_client::metrics::counter::Counter;
use weir_types::{IndexId, Key, ShardId, Value};

pub use self::bag::{Bag, Counted};
use crate::engine::{Batch, Engine, EngineError, Write};
use crate::keys;

const MAX_BUFFERED_WRITES: usize = 1024;

/// The room. Clones share it.
#[derive(Clone)]
pub struct Scratch {
    engine: Arc<dyn Engine>,
    places: Arc<AtomicU32>,
    allowance: usize,
    bags_bytes: Arc<AtomicUsize>,
    spilled: Counter,
}

impl Scratch {
    /// Uses `engine`, which must be empty. Its bags have about `allowance` bytes of memory between
    /// them, and count in `spilled` the items that they write.
    pub fn new(engine: Arc<dyn Engine>, allowance: usize, spilled: Counter) -> Scratch {
        Scratch { engine, places: Arc::default(), allowance, bags_bytes: Arc::default(), spilled }
    }

    /// The memory that its bags have between them.
    pub fn allowance(&self) -> usize {
        self.allowance
    }

    /// A new, empty set.
    pub fn pairs(&self) -> Pairs {
        let (id, unwritten) = (self.new_place(), Batch::default());
        Pairs { scratch: self.clone(), id, unwritten, written: Ok(false) }
    }

    /// A new, empty bag.
    pub fn bag(&self) -> Bag {
        Bag::new(self.clone())
    }

    fn is_crowded(&self) -> bool {
        self.bags_bytes.load(Ordering::Relaxed) > self.allowance / 8 * 7
    }

    fn new_place(&self) -> IndexId {
        IndexId(self.places.fetch_add(1, Ordering::Relaxed) + 1)
    }

    fn erase(&self, place: IndexId) {
        let all = Batch::from_iter([Write::DeletePrefix(&keys::index_prefix(place))]);
        // What a failing disk keeps goes at the next start.
        let _ = self.engine.write(&all);
    }
}

/// A set of pairs of a number and a key, laid out like an index. Its calls may wait for the disk.
pub struct Pairs {
    scratch: Scratch,
    id: IndexId,
    unwritten: Batch,
    /// Whether the engine has any of it, unless some of it was lost.
    written: Result<bool, EngineError>,
}

impl Pairs {
    /// Adds a pair.
    pub fn insert(&mut self, number: u64, key: &Key) {
        self.push(Write::Put(&[&self.prefix(number), key.as_bytes()].concat(), &[]));
    }

    /// Removes a pair.
    pub fn remove(&mut self, number: u64, key: &Key) {
        self.push(Write::Delete(&[&self.prefix(number), key.as_bytes()].concat()));
    }

    /// Up to `limit` of the keys paired with `number`. After an error the set is empty.
    pub fn keys(&mut self, number: u64, limit: usize) -> Result<Vec<Key>, EngineError> {
        self.write();
        let (prefix, mut found) = (self.prefix(number), Vec::new());
        let mut visit = |pair: &[u8], _: &[u8]| {
            found.push(Key::from_bytes(&pair[prefix.len()..]));
            if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let scan = |_| self.scratch.engine.snapshot().scan(&prefix, &prefix, &mut visit);
        self.written.clone().and_then(scan).inspect_err(|_| *self = self.scratch.pairs())?;
        Ok(found)
    }

    fn prefix(&self, number: u64) -> Vec<u8> {
        keys::key_prefix(self.id, ShardId(0), &Key::of([Value::Int(number as i64)]))
    }

    fn push(&mut self, write: Write) {
        self.unwritten.push(write);
        if self.unwritten.len() >= MAX_BUFFERED_WRITES {
            self.write();
        }
    }

    fn write(&mut self) {
        let batch = std::mem::take(&mut self.unwritten);
        if !batch.is_empty() && self.written.is_ok() {
            self.written = self.scratch.engine.write(&batch).map(|()| true);
        }
    }
}

impl Drop for Pairs {
    fn drop(&mut self) {
        if self.written != Ok(false) {
            self.scratch.erase(self.id);
        }
    }
}
