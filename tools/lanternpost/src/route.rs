//! Routing by key at the client, from what `weir_homes` publishes. See `docs/routing.md`.
//!
//! A read goes to the home of its key. A key that would burden one worker goes to any replica of its
//! shard, and one that would burden those, or a whole view, to any worker. Routing changes where a
//! read is sent, and never which reads there are or when they are due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use postgres::Client;
use rand::Rng;
use rand::seq::IndexedRandom;
use smallvec::SmallVec;
use weir_harness::wait_for;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::request::Operation;
use crate::target::Target;
use crate::trial::Stage;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Keys are counted over about this many reads, in so many counters that few share one.
const WINDOW: usize = 1 << 14;
const COUNTERS: usize = 1 << 16;
/// A key with this much of a worker's fair share of all reads is too much for its home alone,
const WARM: f64 = 0.15;
/// and with this much, for the replicas of its shard.
const HOT: f64 = 1.0;

/// Who does the routing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Route {
    /// Each thread connects to all the workers.
    Client,
    /// Each thread stands for an application server behind a balancer that routes by key: it has a
    /// few workers, and makes the reads that are theirs. Each worker must be given to one part.
    Front,
}

/// The map from keys to workers, at one time.
pub struct Homes {
    /// The live replicas of each shard.
    replicas: Vec<Vec<i32>>,
    /// Those of them that are its homes.
    homes: Vec<Vec<i32>>,
    workers: Vec<i32>,
}

impl Homes {
    /// Asks any worker for it.
    pub fn read(client: &mut Client) -> Result<Homes> {
        let rows = client.query("SELECT * FROM weir_homes", &[])?;
        let shards: i32 = rows.first().context("no shard has a replica")?.get(1);
        let mut replicas = vec![Vec::new(); shards as usize];
        rows.iter().for_each(|row| replicas[row.get::<_, i32>(0) as usize].push(row.get(2)));
        let mut homes = vec![Vec::new(); shards as usize];
        // Up to 0.3 every replica is a home.
        for row in rows.iter().filter(|row| row.try_get("is_home").unwrap_or(true)) {
            homes[row.get::<_, i32>(0) as usize].push(row.get(2));
        }
        let mut workers = replicas.concat();
        workers.sort_unstable();
        workers.dedup();
        Ok(Homes { replicas, homes, workers })
    }

    /// The id of the worker that `client` is connected to. It fails while that one serves no shard.
    pub fn worker_of(client: &mut Client) -> Result<i32> {
        Ok(client.query_one("SELECT worker FROM weir_homes WHERE is_here LIMIT 1", &[])?.get(0))
    }

    /// The home of the keys whose first column is `id`.
    pub fn of(&self, id: u64) -> Option<i32> {
        let key = encode(id);
        let lot = |&worker: &i32| xxh3_64_with_seed(&key, worker as u64);
        self.homes[self.shard_of(&key)].iter().copied().max_by_key(lot)
    }

    /// The workers that have the rows of those keys.
    pub fn replicas(&self, id: u64) -> &[i32] {
        self.replicas_of(&encode(id))
    }

    fn replicas_of(&self, key: &[u8]) -> &[i32] {
        &self.replicas[self.shard_of(key)]
    }

    fn shard_of(&self, key: &[u8]) -> usize {
        (xxh3_64(key) % self.replicas.len() as u64) as usize
    }
}

fn encode(id: u64) -> SmallVec<[u8; 9]> {
    let digits = &id.to_be_bytes()[id.leading_zeros() as usize / 8..];
    let mut key = SmallVec::from_slice(&[0x20 + digits.len() as u8]);
    key.extend_from_slice(digits);
    key
}

/// The latest map, and which of the target's servers each worker is.
pub(crate) struct Atlas {
    homes: Mutex<Arc<Homes>>,
    servers: BTreeMap<i32, usize>,
}

impl Atlas {
    pub(crate) fn survey(target: &Target) -> Result<Atlas> {
        let identify = |(server, &address)| {
            Ok((
                wait_for("a worker's id", || {
                    Homes::worker_of(&mut target.login.connect(address)?)
                })?,
                server,
            ))
        };
        let servers = target.sql.iter().enumerate().map(identify).collect::<Result<_>>()?;
        Ok(Atlas { homes: Arc::new(Homes::read(&mut target.connect()?)?).into(), servers })
    }

    /// Reads the map again and again, until the trial ends. An old one only costs hops.
    pub(crate) fn keep_fresh(&self, stage: &Stage) {
        let mut client = None;
        while Instant::now() < stage.end() && !stage.is_interrupted() {
            std::thread::sleep(REFRESH_INTERVAL);
            if let Some(mut open) = client.take().or_else(|| stage.load.target.connect().ok())
                && let Ok(homes) = Homes::read(&mut open)
            {
                (*self.homes.lock(), client) = (Arc::new(homes), Some(open));
            }
        }
    }
}

pub(crate) enum Destination {
    /// This thread makes the read, on that server if one is named.
    Ours(Option<usize>),
    /// Another thread or part does.
    Theirs,
}

/// One thread's routing.
pub(crate) struct Router<'a> {
    stage: &'a Stage<'a>,
    atlas: &'a Atlas,
    homes: Arc<Homes>,
    /// The servers that it connects to, by worker.
    servers: BTreeMap<i32, usize>,
    counts: Vec<u16>,
    reads: usize,
}

impl<'a> Router<'a> {
    pub(crate) fn of(stage: &'a Stage<'a>, thread: usize) -> Option<Router<'a>> {
        let atlas = stage.atlas.as_ref()?;
        let mut servers = atlas.servers.clone();
        if stage.load.mix.route == Some(Route::Front) {
            servers.retain(|_, server| *server % stage.trial.clients.threads == thread);
        }
        let homes = atlas.homes.lock().clone();
        Some(Router { stage, atlas, homes, servers, counts: vec![0; COUNTERS], reads: 0 })
    }

    pub(crate) fn servers(&self) -> Vec<usize> {
        self.servers.values().copied().collect()
    }

    pub(crate) fn refresh(&mut self) {
        self.homes = self.atlas.homes.lock().clone();
    }

    /// Counts a read of `key`, and says how many workers' shares of the reads it has lately had.
    fn count(&mut self, key: u64) -> f64 {
        self.reads += 1;
        if self.reads == WINDOW {
            self.reads /= 2;
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
        let count = &mut self.counts[key as usize % COUNTERS];
        *count += 1;
        f64::from(*count - 1) * self.homes.workers.len() as f64 / self.reads as f64
    }

    pub(crate) fn route(&mut self, read: Operation, rng: &mut impl Rng) -> Destination {
        let Operation::Read { view, key } = read else { unreachable!("only reads are routed") };
        let burden = if self.stage.views[view].is_keyed() { self.count(key) } else { HOT };
        let worker = match burden {
            ..WARM => self.homes.of(key),
            WARM..HOT => self.homes.replicas_of(&encode(key)).choose(rng).copied(),
            _ => None,
        };
        let workers = &self.homes.workers;
        let worker = worker.unwrap_or_else(|| workers[rng.random_range(0..workers.len())]);
        match self.servers.get(&worker).copied() {
            None if self.stage.load.mix.route == Some(Route::Front) => Destination::Theirs,
            server => Destination::Ours(server),
        }
    }
}
