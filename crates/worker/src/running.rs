//! Bounds how many statements run at once, by the memory that they hold on no lease: their futures,
//! their trees and plans, and the first step of each lease.
//!
//! Up to an assured amount they just run. Beyond it they start in turn, while the process has room to
//! spare. A statement grows after it starts, so for a while its estimate is taken off that room too.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use weir_types::{Memory, Result};

use crate::grant::crowded;

/// How long a statement waits to start, and how often the first in line looks for room.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(2);
/// How long a statement takes to show in the size of the process.
const GROWING: Duration = Duration::from_secs(1);

/// A worker's running statements, and the line of those that have yet to start.
pub(crate) struct RunningStatements {
    pool: Memory,
    assured: usize,
    line: Semaphore,
    /// The sum of their estimates.
    bytes: AtomicUsize,
    /// As much of that as is in the size of the process by now.
    grown: AtomicUsize,
    /// The least that it has been since `marked`.
    least: AtomicUsize,
    marked: Mutex<Instant>,
}

/// One session's part of the [`RunningStatements`], until it is dropped.
pub(crate) struct RunningStatement {
    all: Arc<RunningStatements>,
    bytes: usize,
}

impl RunningStatements {
    /// Statements of up to `assured` bytes in all run however large the process is.
    pub fn new(pool: &Memory, assured: usize) -> Arc<RunningStatements> {
        let (pool, line, marked) = (pool.clone(), Semaphore::new(1), Mutex::new(Instant::now()));
        let (bytes, grown, least) = Default::default();
        Arc::new(RunningStatements { pool, assured, line, bytes, grown, least, marked })
    }

    /// Counts a statement of `bytes`, if there is room and nobody is waiting for it.
    pub fn try_start(self: &Arc<Self>, bytes: usize) -> Option<RunningStatement> {
        (self.line.available_permits() > 0 && self.has_room(bytes)).then(|| self.count(bytes))
    }

    /// Waits for room for a statement of `bytes`. Fails with `57P03` if there has been none for long.
    pub async fn start(self: &Arc<Self>, bytes: usize) -> Result<RunningStatement> {
        let turn = async {
            let _first = self.line.acquire().await;
            while !self.has_room(bytes) {
                sleep(POLL).await;
            }
            self.count(bytes)
        };
        timeout(PATIENCE, turn).await.map_err(|_| crowded())
    }

    fn count(self: &Arc<Self>, bytes: usize) -> RunningStatement {
        self.bytes.fetch_add(bytes, Relaxed);
        RunningStatement { all: self.clone(), bytes }
    }

    fn has_room(&self, bytes: usize) -> bool {
        let running = self.bytes.load(Relaxed);
        if running + bytes <= self.assured {
            return true;
        }
        let mut marked = self.marked.lock();
        if marked.elapsed() >= GROWING {
            self.grown.store(self.least.swap(running, Relaxed), Relaxed);
            *marked = Instant::now();
        }
        running.saturating_sub(self.grown.load(Relaxed)) + bytes <= self.pool.spare()
    }
}

impl RunningStatement {
    /// Whether it is counted at `bytes` or more.
    pub fn covers(&self, bytes: usize) -> bool {
        self.bytes >= bytes
    }
}

impl Drop for RunningStatement {
    fn drop(&mut self) {
        let left = self.all.bytes.fetch_sub(self.bytes, Relaxed) - self.bytes;
        for level in [&self.all.grown, &self.all.least] {
            if level.load(Relaxed) > left {
                level.fetch_min(left, Relaxed);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn beyond_what_is_assured_statements_start_as_the_process_has_room() {
    const MIB: usize = 1 << 20;
    let pool = Memory::new(64 * MIB);
    let measure = |mebibytes: isize| {
        let [for_growth, for_caches, for_leases, for_floor] = [mebibytes << 20; 4];
        pool.observe(weir_types::Headroom { for_growth, for_caches, for_leases, for_floor });
    };
    let all = RunningStatements::new(&pool, 4 * MIB);
    let burst = || Vec::from_iter(std::iter::from_fn(|| all.try_start(MIB)));
    measure(-5);
    assert_eq!(burst().len(), 4);

    // None of these has grown yet, so the same room is not given out again.
    measure(10);
    let mut running = burst();
    measure(10);
    assert_eq!((running.len(), burst().len()), (10, 0));
    // They turn out to have taken less than was thought.
    measure(3);
    running.push(all.start(MIB).await.unwrap());
    running.extend(burst());
    assert_eq!(running.len(), 13);

    measure(0);
    assert_eq!(all.start(MIB).await.err(), Some(crowded()));
    let mut next = Box::pin(all.start(MIB));
    assert!(futures::poll!(&mut next).is_pending());
    running.clear();
    assert!(all.try_start(MIB).is_none() && next.await.is_ok());
    // Those that have ended say nothing of those that come next.
    measure(6);
    assert_eq!(burst().len(), 6);
}
