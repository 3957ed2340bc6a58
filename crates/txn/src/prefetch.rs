//! Fetching in one round what several writes will ask for one after another.
//!
//! Writes that share a commit must run in order, and each would wait for its own lookups. So each is
//! first tried on a snapshot that notes the first keys that it asks for and then fails it.
//! Nothing rests on the guess: a key's rows at a position are the same whoever asked, and when.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use weir_exec::{Page, Snapshot};
use weir_plan::{Lookup, Prefix, Range};
use weir_types::{Error, HashMap, HashSet, Lease, Result};

/// A statement that asks for more keys than this at once has a batch of its own.
const MAX_KEYS: usize = 16;

/// A snapshot that gives nothing.
pub(crate) struct Prefetcher {
    shard_count: u16,
    asked: Mutex<HashSet<Range>>,
}

/// The first rows of some keys.
pub(crate) struct Prefetched {
    rows: HashMap<Range, Prefix>,
    _lease: Lease,
}

fn stop<T>() -> Result<T> {
    Err(Error::unsupported("reading while keys are being gathered"))
}

impl Prefetcher {
    pub fn new(shard_count: u16) -> Arc<Prefetcher> {
        Arc::new(Prefetcher { shard_count, asked: Mutex::default() })
    }

    /// Fetches from `snapshot` all that has been asked for.
    pub async fn fetch(&self, snapshot: &dyn Snapshot, mut lease: Lease) -> Result<Prefetched> {
        let ranges = Vec::from_iter(std::mem::take(&mut *self.asked.lock()));
        let prefixes = snapshot.ranges(ranges.clone()).await?;
        lease.grow(prefixes.iter().map(|prefix| prefix.rows.heap_size()).sum())?;
        Ok(Prefetched { rows: ranges.into_iter().zip(prefixes).collect(), _lease: lease })
    }
}

impl Prefetched {
    pub fn answer(&self, range: &Range) -> Option<Prefix> {
        self.rows.get(range).cloned()
    }
}

#[async_trait]
impl Snapshot for Prefetcher {
    fn shard_count(&self) -> u16 {
        self.shard_count
    }

    fn window_time(&self) -> i64 {
        0
    }

    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        if ranges.len() <= MAX_KEYS {
            self.asked.lock().extend(ranges.into_iter().filter(|range| !range.key.is_empty()));
        }
        stop()
    }

    async fn pages(&self, _: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        stop()
    }

    fn clock(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        0
    }
}
