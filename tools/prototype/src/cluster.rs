//! What both experiments assume of a cluster, and how they time its nodes. The figures are Weir's.

use std::sync::LazyLock;

use rustix::time::{ClockId, clock_gettime};

pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
pub type Set<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

const STATEMENTS_PER_WORKER_SECOND: f64 = 5000.0;
pub const SHARDS: u64 = 256;
const ZONES: usize = 3;
const FANOUT: usize = 8;

#[derive(Clone, Copy)]
pub struct Cluster {
    pub workers: usize,
    pub reads_per_write: u32,
}

fn scramble(value: u64) -> u64 {
    let value = (value ^ (value >> 31)).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (value ^ (value >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32
}

pub fn shard(key: u32) -> usize {
    (scramble(key.into()) % SHARDS) as usize
}

impl Cluster {
    /// The time between two entries of the log, when the workers are busy.
    pub fn interval_micros(self) -> u64 {
        (300 * self.workers.saturating_sub(10) as u64).clamp(6000, 10_000)
    }

    pub fn writes_per_entry(self) -> f64 {
        let seconds = self.interval_micros() as f64 / 1e6;
        let statements = STATEMENTS_PER_WORKER_SECOND * self.workers as f64 * seconds;
        statements / f64::from(self.reads_per_write + 1)
    }

    /// The workers that store the rows whose first column is `key`: one in each zone, if there are enough.
    pub fn replicas(self, key: u32) -> [usize; ZONES] {
        self.replicas_of_shard(shard(key))
    }

    pub fn replicas_of_shard(self, shard: usize) -> [usize; ZONES] {
        std::array::from_fn(|zone| {
            if self.workers < 2 * ZONES {
                return (shard + zone) % self.workers;
            }
            let size = (self.workers - zone).div_ceil(ZONES);
            zone + ZONES * ((shard + zone * (shard / size)) % size)
        })
    }

    pub fn home(self, key: u32) -> usize {
        self.replicas(key)[(scramble(key.into()) / SHARDS) as usize % ZONES]
    }

    /// The replica that worker `me` asks: itself, or else the one in its zone.
    pub fn nearest(self, me: usize, key: u32) -> usize {
        let replicas = self.replicas(key);
        if replicas.contains(&me) { me } else { replicas[me % ZONES] }
    }
}

/// A worker's parent in the stream's tree, unless that is the leader.
pub fn parent(worker: usize) -> Option<usize> {
    (worker / FANOUT).checked_sub(1)
}

/// How many hops the stream takes to reach a worker.
pub fn depth(worker: usize) -> u64 {
    1 + parent(worker).map_or(0, depth)
}

fn thread_nanos() -> i64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// What reading the clock adds to each timing: the median of many timings of nothing.
static CLOCK_NANOS: LazyLock<i64> = LazyLock::new(|| {
    let mut timings = Vec::from_iter((0..10_001).map(|_| -thread_nanos() + thread_nanos()));
    *timings.select_nth_unstable(5000).1
});

/// Does `work`, and gives the nanoseconds of processor time that this thread spent on it.
pub fn timed(work: impl FnOnce()) -> i64 {
    let (overhead, start) = (*CLOCK_NANOS, thread_nanos());
    work();
    thread_nanos() - start - overhead
}

pub fn encode(message: &impl serde::Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(message, bytes).expect("a message can be encoded");
}

/// The messages that were [`encode`]d one after another.
pub fn decode<'a, T: serde::Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| {
            let (message, rest) = postcard::take_from_bytes(bytes).expect("a message is whole");
            bytes = rest;
            message
        })
    })
}

/// The memory that a map's table takes.
pub fn map_bytes<K, V>(map: &Map<K, V>) -> usize {
    map.capacity() * 8 / 7 * (size_of::<(K, V)>() + 1)
}
