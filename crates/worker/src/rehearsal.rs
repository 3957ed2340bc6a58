//! Fetching in one round what several writes will ask for one after another.
//!
//! Writes that share a commit must run in order, and each would wait for its own lookups. So each is
//! first *rehearsed*, on a snapshot that notes the first keys that it asks for and then fails it.
//! Nothing rests on the guess: a key's rows at a position are the same whoever asked, and when.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use weir_exec::{Page, Snapshot};
use weir_plan::{Found, Lookup, Target};
use weir_types::{Error, HashMap, IndexId, Key, Lease, Result, Row, SequenceId};

/// A statement that asks for more keys than this at once has a batch of its own.
const MAX_KEYS: usize = 16;

/// A snapshot that gives nothing.
pub(crate) struct Rehearsal {
    shard_count: u16,
    asked: Mutex<BTreeSet<(IndexId, Key)>>,
}

/// The whole rows of some keys.
pub(crate) struct Foreseen {
    rows: HashMap<(IndexId, Key), Vec<Row>>,
    _lease: Lease,
}

fn key_of(lookup: &Lookup) -> Option<(IndexId, Key)> {
    match &lookup.target {
        Target::Key(key) => Some((lookup.index, key.clone())),
        Target::Shard(_) => None,
    }
}

fn curtain<T>() -> Result<T> {
    Err(Error::unsupported("reading in a rehearsal"))
}

impl Rehearsal {
    pub fn new(shard_count: u16) -> Arc<Rehearsal> {
        Arc::new(Rehearsal { shard_count, asked: Mutex::default() })
    }

    /// Fetches from `snapshot` all that has been asked for.
    pub async fn fetch(&self, snapshot: &dyn Snapshot, mut lease: Lease) -> Result<Foreseen> {
        let (keys, whole) = (std::mem::take(&mut *self.asked.lock()), Arc::default());
        let lookup = |(index, key): &(IndexId, Key)| Lookup {
            index: *index,
            target: Target::Key(key.clone()),
            selection: Arc::clone(&whole),
        };
        let answers = snapshot.lookup(keys.iter().map(lookup).collect()).await?;
        lease.grow(answers.iter().map(Found::heap_size).sum())?;
        let rows = keys.into_iter().zip(answers.into_iter().map(|found| found.rows)).collect();
        Ok(Foreseen { rows, _lease: lease })
    }
}

impl Foreseen {
    /// The answers, if all were foreseen.
    pub fn answer(&self, lookups: &[Lookup]) -> Option<Vec<Found>> {
        let answer = |lookup: &Lookup| {
            let mut collector = lookup.selection.collector();
            self.rows.get(&key_of(lookup)?)?.iter().for_each(|row| _ = collector.push(row));
            Some(collector.finish())
        };
        weir_types::fuel::attempt(weir_types::fuel::SLICE, || lookups.iter().map(answer).collect())?
    }
}

#[async_trait]
impl Snapshot for Rehearsal {
    fn shard_count(&self) -> u16 {
        self.shard_count
    }

    async fn lookup(&self, lookups: Vec<Lookup>) -> Result<Vec<Found>> {
        if lookups.len() <= MAX_KEYS {
            self.asked.lock().extend(lookups.iter().filter_map(key_of));
        }
        curtain()
    }

    async fn pages(&self, _: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        curtain()
    }

    async fn draw(&self, _: SequenceId, _: usize) -> Result<Vec<u64>> {
        curtain()
    }

    fn clock(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        0
    }
}
